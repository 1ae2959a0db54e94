//! One reading of the input: the writes of a run of turns, from their staging until they are handed over.

use super::bundles::Bundles;
use super::rooms::{Cursor, Rooms};
use super::scan;
use super::schedule::{Schedule, Trouble};
use crate::combine::{self, Packing, Run};
use crate::model::{Malformed, Writes};
use crate::plan::Sieve;
use std::borrow::Cow;
use std::ops::Range;

/// Where a turn's entries go.
pub(super) struct Berth {
    /// In the staging memory, counted in entries.
    pub entries: Range<u32>,
    /// They are only a buffer in front of accumulators.
    pub is_dense: bool,
}

pub(super) struct Pass {
    pub turns: Range<usize>,
    /// The entry after its last berth.
    pub end: u32,
    /// The bytes in memory that each turn has left. A dense one has none.
    spans: Vec<Range<usize>>,
    rooms: Rooms,
    /// Picks out the writes of this pass, unless they are simply all the values.
    sieve: Option<Sieve>,
    position: usize,
}

impl Pass {
    /// A pass with a berth for each turn from `first` on. Entries are bundled if `packing` is not the round's.
    pub fn new(
        schedule: &Schedule,
        packing: Packing,
        (first, berths): (usize, Vec<Berth>),
        is_the_only_one: bool,
    ) -> Result<Pass, Trouble> {
        let (turns, lots) = (first..first + berths.len(), schedule.lots());
        let bundles = (packing != schedule.packing).then(|| Bundles::new(lots));
        let cursors = vec![Cursor::SINK; if bundles.is_some() { berths.len() + 1 } else { lots }];
        let headroom_bytes = Some(usize::MAX);
        let mut rooms = Rooms { packing, bundles, cursors, dense: Default::default(), headroom_bytes };
        let (mut spans, mut end) = (Vec::with_capacity(berths.len()), 0);
        for (turn, Berth { entries, is_dense }) in turns.clone().zip(berths) {
            let lot = schedule.lot(turn);
            let room =
                rooms.bundles.as_mut().map_or(lot, |bundles| bundles.add(lot, entries.clone(), is_dense));
            if is_dense {
                let slots = schedule.routes.lot_slots(schedule.visit(turn).1);
                rooms.dense.insert(room, (schedule.accumulator(slots)?, entries.start));
            }
            let start = entries.start as usize * packing.bytes();
            spans.push(start..if is_dense { start } else { entries.end as usize * packing.bytes() });
            let cursor = &mut rooms.cursors[room];
            if cursor.at == Cursor::SINK.at {
                cursor.at = entries.start;
            }
            (cursor.end, end) = (entries.end, entries.end);
        }
        let sieve = (!is_the_only_one || schedule.spec.components > 1).then(|| schedule.sieve(turns.clone()));
        Ok(Pass { turns, end, spans, rooms, sieve, position: 0 })
    }

    /// Its accumulators were given room as if few sums were wide, so they must not grow much.
    pub fn watch_growth(&mut self, schedule: &Schedule) {
        let widest = schedule.widest_lot * combine::widest_slot_bytes(schedule.spec.op, schedule.spec.ty);
        self.rooms.headroom_bytes = Some(widest.saturating_sub(self.rooms.dense_bytes()).max(widest / 2));
    }

    /// Whether they did. The pass has then dropped entries, and is of no use.
    pub fn is_outgrown(&self) -> bool {
        self.rooms.headroom_bytes.is_none()
    }

    /// Stages one quantum. True when the pass is complete.
    pub fn fill(
        &mut self,
        schedule: &Schedule,
        writes: &Writes,
        memory: &mut [u8],
    ) -> Result<bool, Malformed> {
        let span = scan::quantum(writes, &mut self.position, schedule.spec.components as usize);
        self.rooms.fill(schedule, memory, (writes, span), self.sieve.as_ref())?;
        if self.position < writes.cells.count() {
            return Ok(false);
        }
        // The dense lots' buffers are emptied a quantum at a time too.
        let mut flushed = 0;
        for turn in self.turns.clone() {
            if flushed >= scan::QUANTUM {
                return Ok(false);
            }
            flushed += self.rooms.close(schedule.lot(turn), memory)?;
        }
        (self.sieve, self.rooms.cursors) = (None, Vec::new());
        Ok(true)
    }

    /// The entry before which nothing is left of this turn, or of later ones in the same stretch of memory.
    pub fn start_of(&self, turn: usize) -> u32 {
        (self.spans[turn - self.turns.start].start / self.rooms.packing.bytes()) as u32
    }

    /// The staged entries of a turn, to be combined in place. This comes before any of them are taken.
    pub fn open<'a>(
        &mut self,
        lot: usize,
        turn: usize,
        memory: &'a mut [u8],
    ) -> Result<&'a mut [u8], Malformed> {
        if let Some(bundles) = &mut self.rooms.bundles {
            bundles.sort(lot, memory, &mut self.spans)?;
        }
        Ok(&mut memory[self.spans[turn - self.turns.start].clone()])
    }

    /// Keeps only the first `bytes` of a turn's entries.
    pub fn shorten(&mut self, turn: usize, bytes: usize) {
        let span = &mut self.spans[turn - self.turns.start];
        span.end = span.start + bytes;
    }

    /// At most `most` (64 or more) of a turn's entries, and whether they are its last.
    pub fn take<'a>(
        &mut self,
        schedule: &Schedule,
        memory: &'a [u8],
        turn: usize,
        most: usize,
    ) -> (Cow<'a, [u8]>, bool) {
        let room = self.rooms.room(schedule.lot(turn));
        if let Some((accumulator, _)) = self.rooms.dense.get_mut(&room) {
            let (mut run, mut packed) = (Run::default(), Vec::new());
            let last = accumulator.drain(most, &mut run);
            run.pack(schedule.packing, &mut packed);
            return (packed.into(), last);
        }
        let span = &mut self.spans[turn - self.turns.start];
        let taken = span.start..span.end.min(span.start + most * schedule.packing.bytes());
        span.start = taken.end;
        (memory[taken].into(), span.start == span.end)
    }

    /// What it holds beside the staging memory.
    pub fn bytes(&self) -> usize {
        let tables = size_of_val(&self.rooms.cursors[..]) + size_of_val(&self.spans[..]);
        let sieve = self.sieve.as_ref().map_or(0, Sieve::bytes);
        tables + sieve + self.rooms.bundles.as_ref().map_or(0, Bundles::bytes) + self.rooms.dense_bytes()
    }
}
