//! The first stage: a rank combines its own writes as far as that pays, and hands them to its host's speakers.

use super::message::{Message, Segment};
use super::outbox::Outbox;
use super::scan::QUANTUM;
use super::schedule::{Schedule, Trouble};
use super::staging::Staging;
use super::tally::Tally;
use crate::combine::{Accumulator, Run};
use crate::model::{Bug, Input};
use std::borrow::Cow;
use std::collections::VecDeque;

const MAX_BATCH_BYTES: usize = 128 << 10;
/// The credit that is enough to keep a slow link busy.
const SLOW_CREDIT_BYTES: usize = 2 * MAX_BATCH_BYTES;
/// The fewest entries for which a segment is begun.
const MIN_SEGMENT_ENTRIES: usize = 64;

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Counting,
    /// Reading passes, and handing them over.
    Feeding,
    Done,
}

/// Packed entries of one turn, and whether they are its last.
type Entries<'a> = (Cow<'a, [u8]>, bool);

/// What is on its way to one speaker.
struct Feed {
    /// The turns with writes that are still to be handed over.
    turns: VecDeque<u32>,
    /// Whether the first of them has been looked at for combining.
    begun: bool,
    credit: usize,
}

pub(super) struct Source {
    input: Option<Box<dyn Input>>,
    staging: Staging,
    phase: Phase,
    /// By the speaker's seat.
    feeds: Vec<Feed>,
    scratch: Option<Box<dyn Accumulator>>,
}

impl Source {
    /// There is a `tally` if the writes have been counted already.
    pub fn new(schedule: &Schedule, input: Box<dyn Input>, tally: Option<Tally>, memory: Vec<u8>) -> Source {
        let credit =
            if schedule.settings.has(Bug::NoCredit) { usize::MAX / 2 } else { schedule.local_credit() };
        let feed = |_| Feed { turns: VecDeque::new(), begun: false, credit };
        Source {
            input: Some(input),
            staging: Staging::new(schedule, tally, memory),
            phase: Phase::Counting,
            feeds: schedule.neighbours().iter().map(feed).collect(),
            scratch: None,
        }
    }

    /// Does one quantum of work, if there is any.
    pub fn work(&mut self, schedule: &Schedule, outbox: &mut Outbox) -> Result<bool, Trouble> {
        let writes = self.input.as_ref().map(|input| input.writes());
        let worked = match (self.phase, writes) {
            (Phase::Counting, Some(writes)) => {
                if !self.staging.count(schedule, &writes) {
                    return Ok(true);
                }
                (self.phase, outbox.stats.writes) = (Phase::Feeding, writes.values.shape().1 as u64);
                self.announce(schedule, outbox);
                true
            }
            (Phase::Feeding, Some(writes)) => self.staging.fill(schedule, &writes)?,
            (Phase::Feeding, None) => false,
            _ => return Ok(false),
        };
        self.input.take_if(|_| !self.staging.needs_input());
        Ok(worked | self.hand_over(schedule, outbox)? | self.advance(schedule, outbox)?)
    }

    /// Tells each speaker what to expect, so that nobody waits for, or sends, an empty lot.
    fn announce(&mut self, schedule: &Schedule, outbox: &mut Outbox) {
        for turn in (0..schedule.turns()).filter(|&turn| self.staging.has_writes(schedule, turn)) {
            let seat = schedule.topology().seat(schedule.speaker(schedule.visit(turn).1));
            self.feeds[seat].turns.push_back(turn as u32);
        }
        // Running far ahead of a slow link only takes cores from ranks that have yet to start theirs.
        // But a large input is read several times, and what waits at the speakers covers the gaps.
        let bytes = outbox.stats.writes.saturating_mul(schedule.packing.bytes() as u64);
        let is_slow = schedule.topology().hosts() > 1 && !outbox.link_is_fast;
        let holds_back = is_slow && bytes <= schedule.settings.terms.staging_bytes() as u64;
        let credit = schedule.local_credit().min(if holds_back { SLOW_CREDIT_BYTES } else { usize::MAX });
        for (feed, &speaker) in self.feeds.iter_mut().zip(schedule.neighbours()) {
            feed.credit -= schedule.local_credit() - credit;
            let manifest =
                Message::Manifest { turns: feed.turns.iter().copied().collect(), credit: credit as u32 };
            outbox.share(speaker, outbox.begin(&manifest, 0));
        }
    }

    /// Begins another pass, or ends, if enough has been handed over.
    fn advance(&mut self, schedule: &Schedule, outbox: &mut Outbox) -> Result<bool, Trouble> {
        let oldest = self.feeds.iter().filter_map(|feed| feed.turns.front()).min().map(|&turn| turn as usize);
        // Overlapping takes more passes, which is a loss where the cores are the limit.
        let begun = self.staging.advance(schedule, oldest.unwrap_or(usize::MAX), !outbox.link_is_fast)?;
        outbox.stats.passes += u64::from(begun);
        if oldest.is_none() {
            (self.phase, self.scratch) = (Phase::Done, None);
        }
        Ok(begun || oldest.is_none())
    }

    fn has_staged(&self, seat: usize) -> bool {
        self.feeds[seat].turns.front().is_some_and(|&turn| self.staging.is_staged(turn as usize))
    }

    fn hand_over(&mut self, schedule: &Schedule, outbox: &mut Outbox) -> Result<bool, Trouble> {
        let batch_bytes = (schedule.local_credit() / 2).min(MAX_BATCH_BYTES);
        let (mut handed, fetcher) = (0, self.fetcher(schedule, outbox));
        // The speaker that is furthest behind goes first: the others can't finish a sweep without it.
        while handed < QUANTUM * schedule.packing.bytes() / 4 {
            let able = (0..self.feeds.len())
                .filter(|&seat| Some(seat) != fetcher)
                .filter(|&seat| self.has_staged(seat) && self.feeds[seat].credit >= batch_bytes);
            let Some(seat) = able.min_by_key(|&seat| self.feeds[seat].turns.front()) else { break };
            handed += self.send_batch(schedule, outbox, seat, batch_bytes)?;
            outbox.stats.credit_stalls += u64::from(self.feeds[seat].credit < batch_bytes);
        }
        Ok(handed > 0)
    }

    fn send_batch(
        &mut self,
        schedule: &Schedule,
        outbox: &mut Outbox,
        seat: usize,
        most: usize,
    ) -> Result<usize, Trouble> {
        let speaker = schedule.neighbours()[seat];
        let mut batch = outbox.begin(&Message::Batch, most);
        let start = batch.len();
        while let Some(&turn) = self.feeds[seat].turns.front().filter(|_| self.has_staged(seat)) {
            let room =
                (start + most).saturating_sub(batch.len() + Segment::HEADER_BYTES) / schedule.packing.bytes();
            if room < MIN_SEGMENT_ENTRIES {
                break;
            }
            let (packed, last) = self.take(schedule, outbox, (seat, turn), room)?;
            Segment::write(&mut batch, turn, last, &packed);
            outbox.count_sent(speaker, turn.into(), packed.len());
        }
        let bytes = batch.len() - start;
        if bytes < most / 2 {
            batch.shrink_to_fit();
        }
        self.feeds[seat].credit -= bytes;
        outbox.share(speaker, batch);
        Ok(bytes)
    }

    /// The next entries of `turn` for this rank's own speaker, if it is to fetch them itself.
    pub fn lend(
        &mut self,
        schedule: &Schedule,
        outbox: &mut Outbox,
        turn: u32,
    ) -> Result<Option<Entries<'_>>, Trouble> {
        let has_turn = |&seat: &usize| self.feeds[seat].turns.front() == Some(&turn) && self.has_staged(seat);
        let Some(seat) = self.fetcher(schedule, outbox).filter(has_turn) else { return Ok(None) };
        self.take(schedule, outbox, (seat, turn), MAX_BATCH_BYTES / schedule.packing.bytes()).map(Some)
    }

    /// Our own seat, if there is only one pass: its speaker then needs no batches, which saves a copy.
    /// Otherwise it could hold up the next pass, while it waits for a neighbour that is reading its own.
    fn fetcher(&self, schedule: &Schedule, outbox: &Outbox) -> Option<usize> {
        (outbox.stats.passes == 1 && !self.holds_input()).then(|| schedule.topology().seat(schedule.me()))
    }

    fn take(
        &mut self,
        schedule: &Schedule,
        outbox: &mut Outbox,
        (seat, turn): (usize, u32),
        most: usize,
    ) -> Result<Entries<'_>, Trouble> {
        if !self.feeds[seat].begun {
            self.combine(schedule, turn as usize)?;
        }
        let (packed, last) = self.staging.take(schedule, turn as usize, most);
        outbox.stats.entries_combined += (packed.len() / schedule.packing.bytes()) as u64;
        self.feeds[seat].begun = !last;
        self.feeds[seat].turns.pop_front_if(|_| last);
        Ok((packed, last))
    }

    /// Readies the staged entries of a turn, and merges them in place if a glance at them says that it pays.
    fn combine(&mut self, schedule: &Schedule, turn: usize) -> Result<(), Trouble> {
        let entries = self.staging.open(schedule, turn)?;
        if !schedule.packing.has_many_repeats(entries, schedule.widest_lot) {
            return Ok(());
        }
        let scratch = match &mut self.scratch {
            Some(scratch) => scratch,
            none => none.insert(schedule.accumulator(schedule.widest_lot)?),
        };
        scratch.add_packed(schedule.packing, entries)?;
        let (mut run, mut merged, mut done) = (Run::default(), Vec::new(), false);
        while !done {
            done = scratch.drain(4096, &mut run);
            // Sums over very many binades can come out longer than their terms.
            if merged.len() < entries.len() {
                run.pack(schedule.packing, &mut merged);
            }
        }
        if merged.len() < entries.len() {
            entries[..merged.len()].copy_from_slice(&merged);
            self.staging.shorten(turn, merged.len());
        }
        Ok(())
    }

    pub fn credit(&mut self, seat: usize, bytes: usize) {
        self.feeds[seat].credit = self.feeds[seat].credit.saturating_add(bytes);
    }

    pub fn holds_input(&self) -> bool {
        self.input.is_some()
    }

    #[cfg(test)]
    pub fn staging(&self) -> &Staging {
        &self.staging
    }

    pub fn is_done(&self) -> bool {
        self.phase == Phase::Done
    }

    pub fn bytes(&self) -> usize {
        self.staging.bytes() + self.scratch.as_ref().map_or(0, |scratch| scratch.bytes())
    }

    pub fn take_memory(&mut self) -> Vec<u8> {
        self.staging.take_memory()
    }
}
