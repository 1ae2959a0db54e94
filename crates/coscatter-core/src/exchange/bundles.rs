//! Staging in two steps, for passes with thousands of lots.
//!
//! So many rooms cannot all have a line in the cache, and each write would wait for memory. So the lots
//! of consecutive turns share the room of a *bundle*. It is sorted when it is handed over, within the cache.

use crate::combine::{NARROW, WIDE};
use crate::model::Malformed;

pub(super) const CHANGED: Malformed = Malformed("the input changed while the round was open");
use std::ops::Range;

/// A bundle of several lots has at most this many entries.
const MOST_ENTRIES: usize = 12 << 10;
const MOST_LOTS: usize = 256;

/// Which lots share a room. Staged entries are wide: above a narrow slot is the lot's place in its bundle.
pub(super) struct Bundles {
    /// By lot: its room, times [`MOST_LOTS`], and its place there. Room 0 is for the lots of other passes.
    places: Vec<u32>,
    /// By room: its lots, as places in the pass, until it has been sorted.
    unsorted: Vec<Range<usize>>,
    /// The entries of the last room, unless it is for one lot alone.
    entries: Option<Range<u32>>,
    copy: Vec<u8>,
}

impl Bundles {
    pub fn new(lots: usize) -> Bundles {
        Bundles { places: vec![0; lots], unsorted: vec![Range::default()], entries: None, copy: Vec::new() }
    }

    /// Gives the next lot of the pass a room that has its `entries`.
    pub fn add(&mut self, lot: usize, entries: Range<u32>, is_alone: bool) -> usize {
        let last = self.unsorted[self.unsorted.len() - 1].clone();
        let before = self.entries.take().filter(|before| before.end == entries.start && !is_alone);
        let shared = before.map(|before| before.start..entries.end);
        let shared = shared.filter(|all| all.len() <= MOST_ENTRIES && last.len() < MOST_LOTS);
        if shared.is_none() {
            self.unsorted.push(last.end..last.end);
        }
        self.entries = shared.or(Some(entries)).filter(|_| !is_alone);
        let room = self.unsorted.len() - 1;
        self.places[lot] = (room * MOST_LOTS + self.unsorted[room].len()) as u32;
        self.unsorted[room].end += 1;
        room
    }

    pub fn room(&self, lot: usize) -> usize {
        self.places[lot] as usize / MOST_LOTS
    }

    /// Turns lots and their slots into rooms and theirs.
    #[inline(always)]
    pub fn redirect(&self, lots: &mut [u32], slots: &mut [u32]) {
        let places = &self.places[..];
        for (lot, slot) in lots.iter_mut().zip(slots) {
            let place = places[*lot as usize];
            (*lot, *slot) = (place / MOST_LOTS as u32, *slot | (place % MOST_LOTS as u32) << 16);
        }
    }

    /// Sorts the bundle of `lot` into narrow entries, unless that has been done.
    ///
    /// `spans` has the bytes of `memory` for each lot of the pass, and is brought up to date.
    pub fn sort(
        &mut self,
        lot: usize,
        memory: &mut [u8],
        spans: &mut [Range<usize>],
    ) -> Result<(), Malformed> {
        let room = self.room(lot);
        let spans = &mut spans[std::mem::take(&mut self.unsorted[room])];
        let (Some(first), Some(last)) = (spans.first(), spans.last()) else { return Ok(()) };
        let (start, memory) = (first.start, &mut memory[first.start..last.end]);
        let mut cursors = [(0, 0); MOST_LOTS];
        for (span, cursor) in spans.iter_mut().zip(&mut cursors) {
            *cursor = ((span.start - start) / WIDE, (span.end - start) / WIDE);
            *span = start + cursor.0 * NARROW..start + cursor.1 * NARROW;
        }
        // Only a lone lot takes more than one step, and its entries never move forwards.
        for at in (0..memory.len()).step_by(MOST_ENTRIES * WIDE) {
            self.copy.clear();
            self.copy.extend_from_slice(&memory[at..memory.len().min(at + MOST_ENTRIES * WIDE)]);
            let sorted = memory.as_chunks_mut::<NARROW>().0;
            for entry in self.copy.as_chunks::<WIDE>().0 {
                let (next, end) = &mut cursors[usize::from(entry[2])];
                if next == end {
                    return Err(CHANGED);
                }
                let (slot, word) = sorted[*next].split_at_mut(2);
                slot.copy_from_slice(&entry[..2]);
                word.copy_from_slice(&entry[4..]);
                *next += 1;
            }
        }
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.places[..]) + size_of_val(&self.unsorted[..]) + self.copy.capacity()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::combine::pack;

    /// Stages a write to each of `written` in one bundle of lots that have `counts`, and sorts it.
    fn sorted(counts: &[usize], written: &[u32]) -> Result<Vec<Vec<u8>>, Malformed> {
        let (mut bundles, mut spans, mut end) = (Bundles::new(counts.len()), Vec::new(), 0);
        for (lot, &count) in counts.iter().enumerate() {
            assert_eq!(bundles.add(lot, (end / WIDE) as u32..(end / WIDE + count) as u32, false), 1);
            spans.push(end..end + count * WIDE);
            end += count * WIDE;
        }
        let mut memory = vec![0; end];
        for (at, (entry, &lot)) in (0..).zip(memory.as_chunks_mut::<WIDE>().0.iter_mut().zip(written)) {
            let mut slot = [at];
            bundles.redirect(&mut [lot], &mut slot);
            pack(entry, slot[0], !u64::from(at));
        }
        (0..counts.len()).try_for_each(|lot| bundles.sort(lot, &mut memory, &mut spans))?;
        Ok(spans.into_iter().map(|span| memory[span].to_vec()).collect())
    }

    fn narrow(positions: impl IntoIterator<Item = u16>) -> Vec<u8> {
        let entry = |at: u16| [&at.to_le_bytes()[..], &(!u64::from(at)).to_le_bytes()].concat();
        positions.into_iter().flat_map(entry).collect()
    }

    #[test]
    fn a_bundle_is_sorted_once_and_a_lone_lot_may_be_of_any_length() {
        assert_eq!(sorted(&[2, 0, 1], &[0, 2, 0]), Ok(vec![narrow([0, 2]), Vec::new(), narrow([1])]));
        assert_eq!(sorted(&[60_000], &vec![0; 60_000]), Ok(vec![narrow(0..60_000)]));
    }

    #[test]
    fn a_write_that_moved_to_another_lot_after_it_was_counted_is_noticed() {
        assert_eq!(sorted(&[2, 1], &[0, 1, 1]), Err(CHANGED));
    }
}
