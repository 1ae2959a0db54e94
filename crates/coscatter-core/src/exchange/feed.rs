//! What a source has staged for one speaker, and how it is taken out again, lot by lot.

use super::pages::{Give, Pages};
use super::rooms::{MOST_BUNDLED_LOTS, Room};
use super::schedule::{Schedule, Trouble};
use crate::combine::{NARROW, OldAccumulator, Packing, Run, WIDE};
use crate::model::cpu::{LATER, prefetch};
use std::collections::VecDeque;
use std::ops::Range;

#[derive(Default)]
pub(super) struct Feed {
    pub rooms: VecDeque<Room>,
    /// Whether the first of them has been looked at for combining.
    begun: bool,
    /// The entries of the last bundle, sorted by lot, and where those of the turns that are left lie.
    tray: Vec<u8>,
    sorted: VecDeque<(u32, Range<usize>)>,
}

impl Feed {
    pub fn next_turn(&self) -> Option<u32> {
        self.sorted.front().map(|(turn, _)| *turn).or(self.rooms.front().map(|room| room.turns[0]))
    }

    /// Gives at most `most` (64 or more) entries of the next turn, and says whether they are its last.
    pub fn take(
        &mut self,
        (schedule, pages, combiner): (&Schedule, &mut Pages, &mut Combiner),
        most: usize,
        give: &mut Give,
    ) -> Result<bool, Trouble> {
        if let Some(bundle) = self.rooms.pop_front_if(|room| self.sorted.is_empty() && room.is_bundle()) {
            self.unbundle((schedule, pages, combiner), bundle)?;
        }
        let most_bytes = most * schedule.packing.bytes();
        if let Some((_, span)) = self.sorted.front_mut() {
            let start = span.start;
            span.start = span.end.min(start + most_bytes);
            give(&self.tray[start..span.start])?;
            return Ok(self.sorted.pop_front_if(|(_, span)| span.start == span.end).is_some());
        }
        let Some(Room { chain, dense, turns, .. }) = self.rooms.front_mut() else { return Ok(true) };
        let is_last = if let Some(dense) = dense {
            let is_last = dense.accumulator.drain(most, &mut combiner.run);
            combiner.merged.clear();
            combiner.run.pack(schedule.packing, &mut combiner.merged);
            give(&combiner.merged)?;
            is_last
        } else {
            if !self.begun
                && !schedule.is_own(turns[0] as usize)
                && let Some(fewer) = combiner.combine(schedule, chain.parts(pages), chain.bytes)?
            {
                chain.replace(pages, fewer);
            }
            chain.take(pages, most_bytes, give)?;
            chain.pages.is_empty()
        };
        self.begun = !is_last;
        self.rooms.pop_front_if(|_| is_last);
        Ok(is_last)
    }

    fn unbundle(
        &mut self,
        (schedule, pages, combiner): (&Schedule, &mut Pages, &mut Combiner),
        Room { turns, mut chain, .. }: Room,
    ) -> Result<(), Trouble> {
        let ends = match schedule.packing {
            Packing::Narrow => sort::<NARROW, { NARROW + 1 }>(chain.parts(pages), &mut self.tray),
            Packing::Wide => sort::<WIDE, { WIDE + 1 }>(chain.parts(pages), &mut self.tray),
        };
        chain.clear(pages);
        let mut start = 0;
        for (turn, end) in turns.into_iter().zip(ends) {
            let end = end as usize * schedule.packing.bytes();
            let entries = &mut self.tray[start..end];
            let fewer = combiner.combine(schedule, [&*entries].into_iter(), entries.len())?;
            let fewer = fewer.inspect(|fewer| entries[..fewer.len()].copy_from_slice(fewer));
            self.sorted.push_back((turn, start..fewer.map_or(end, |fewer| start + fewer.len())));
            start = end;
        }
        Ok(())
    }

    pub fn tray_bytes(&self) -> usize {
        self.tray.len()
    }
}

/// Sorts entries into `tray` by the place that follows each, and says where the entries of each place end.
fn sort<'a, const N: usize, const PLACED: usize>(
    parts: impl Iterator<Item = &'a [u8]> + Clone,
    tray: &mut Vec<u8>,
) -> [u32; MOST_BUNDLED_LOTS] {
    let (mut next, mut all) = ([0u32; MOST_BUNDLED_LOTS], 0);
    for (part, coming) in parts.clone().zip(parts.clone().skip(1).chain([&[][..]])) {
        // About a line at a time, while the same line of the next page is fetched.
        let (lines, rest) = part.as_chunks::<PLACED>().0.as_chunks::<5>();
        let mut count = |entry: &[u8; PLACED]| next[usize::from(entry[N])] += 1;
        for (at, line) in (0..).step_by(5 * PLACED).zip(lines) {
            prefetch::<LATER, _>(coming.as_ptr(), at);
            line.iter().for_each(&mut count);
        }
        rest.iter().for_each(count);
    }
    for count in &mut next {
        all += std::mem::replace(count, all);
    }
    if tray.len() < all as usize * N {
        *tray = vec![0; all as usize * N];
    }
    let sorted = tray.as_chunks_mut::<N>().0;
    for part in parts {
        for entry in part.as_chunks::<PLACED>().0 {
            let at = &mut next[usize::from(entry[N])];
            sorted[*at as usize].copy_from_slice(&entry[..N]);
            *at += 1;
        }
    }
    next
}

/// Merges the entries of one lot at a time, if a glance at them says that it pays.
#[derive(Default)]
pub(super) struct Combiner {
    /// There is memory for lots of up to so many entries.
    most_entries: usize,
    scratch: Option<Box<dyn OldAccumulator>>,
    run: Run,
    merged: Vec<u8>,
}

impl Combiner {
    pub fn new(most_entries: usize) -> Combiner {
        Combiner { most_entries, ..Combiner::default() }
    }

    /// Fewer entries with the same result as `parts`, which have so many `bytes`.
    fn combine<'a>(
        &mut self,
        schedule: &Schedule,
        parts: impl Iterator<Item = &'a [u8]> + Clone,
        bytes: usize,
    ) -> Result<Option<&[u8]>, Trouble> {
        let (packing, entries) = (schedule.packing, bytes / schedule.packing.bytes());
        if entries > self.most_entries
            || !packing.has_many_repeats(parts.clone(), entries, schedule.widest_lot)
        {
            return Ok(None);
        }
        let scratch = schedule.scratch(&mut self.scratch)?;
        parts.into_iter().try_for_each(|part| scratch.add_packed(packing, part))?;
        self.merged.clear();
        let (mut left, mut done) = (0, false);
        while !done {
            done = scratch.drain(4096, &mut self.run);
            left += self.run.entries();
            // Sums over very many binades can come out longer than their terms.
            if left < entries {
                self.merged.reserve_exact(bytes - self.merged.len());
                self.run.pack(packing, &mut self.merged);
            }
        }
        Ok((left < entries).then_some(&self.merged))
    }

    pub fn bytes(&self) -> usize {
        self.merged.capacity() + self.scratch.as_ref().map_or(0, |scratch| scratch.bytes())
    }
}
