//! Groups a rank's writes by lot, as many lots at a time as the budget holds.
//!
//! The writes are counted first, so each lot gets exactly the room that it needs, whatever the skew.
//! A lot with several writes for each of its slots gets accumulators instead, which need less.
//! An input that does not fit is read once for each *pass*: a run of turns that do.

use super::bundles::Bundles;
use super::rooms::{Cursor, Rooms};
use super::scan::{self, CHUNK};
use super::schedule::{Schedule, Trouble};
use super::tally::Tally;
use crate::combine::{self, Packing, Run};
use crate::model::{Malformed, Writes, cpu};
use crate::plan::Sieve;
use std::ops::Range;

/// A dense lot collects at least this many entries before it adds them to its accumulators.
const DENSE_BUFFER_ENTRIES: u64 = 512;
/// Where a pass has room it collects more, so that accumulators are fetched into cache less often.
const SPARE_ENTRIES_A_SLOT: u64 = 2;
/// What a slot takes while no sum has outgrown its pair of doubles.
const USUAL_SLOT_BYTES: u64 = 17;
/// A pass with more rooms than this would not find them in the cache.
const MOST_ROOMS: u64 = 2 << 10;
/// Entries are counted in 32 bits.
const MOST_BYTES: u64 = 16 << 30;

/// What a lot takes in a pass.
struct Need {
    entries: u64,
    accumulator_bytes: u64,
}

impl Need {
    fn bytes(&self, packing: Packing) -> u64 {
        self.entries * packing.bytes() as u64 + self.accumulator_bytes
    }
}

pub(super) struct Staging {
    tally: Tally,
    rooms: Rooms,
    /// Picks out the writes of this pass, unless they are simply all the values.
    sieve: Option<Sieve>,
    /// The turns of this pass, and the bytes in memory that each has left. A dense one has none.
    turns: Range<usize>,
    spans: Vec<Range<usize>>,
    slot_bytes: u64,
    position: usize,
}

impl Staging {
    pub fn new(schedule: &Schedule, tally: Option<Tally>, memory: Vec<u8>) -> Staging {
        let lots = schedule.routes.sweeps() * schedule.topology().size();
        let cursors = vec![Cursor::SINK; lots + 1];
        Staging {
            position: if tally.is_some() { usize::MAX } else { 0 },
            tally: tally.unwrap_or_else(|| Tally::new(lots)),
            rooms: Rooms {
                memory,
                packing: schedule.packing,
                bundles: None,
                cursors,
                dense: Default::default(),
                headroom_bytes: None,
            },
            sieve: None,
            turns: 0..0,
            spans: Vec::new(),
            slot_bytes: USUAL_SLOT_BYTES,
        }
    }

    /// Counts one quantum. True when all are counted.
    pub fn count(&mut self, schedule: &Schedule, writes: &Writes) -> bool {
        let mut buffer = [0; CHUNK];
        for chunk in scan::chunks(scan::quantum(writes, &mut self.position, 1), CHUNK) {
            self.tally.add(&schedule.routes, scan::cells(writes, chunk, &mut buffer));
        }
        self.position >= writes.cells.count()
    }

    pub fn has_writes(&self, schedule: &Schedule, turn: usize) -> bool {
        self.tally.counts[schedule.lot(turn)] > 0
    }

    /// The turns of this pass.
    pub fn turns(&self) -> Range<usize> {
        self.turns.clone()
    }

    /// Whether no writes belong to later passes.
    pub fn is_last_pass(&self, schedule: &Schedule) -> bool {
        self.turns.end == schedule.turns()
    }

    /// The least that a turn needs, if a pass has `limit` bytes.
    fn need(&self, schedule: &Schedule, turn: usize, limit: u64) -> Need {
        let entries = self.tally.counts[schedule.lot(turn)] * u64::from(schedule.spec.components);
        let slots = schedule.routes.lot_slots(schedule.visit(turn).1) as u64;
        let raw = Need { entries, accumulator_bytes: 0 };
        let dense = Need { entries: DENSE_BUFFER_ENTRIES, accumulator_bytes: slots * self.slot_bytes };
        if raw.bytes(self.rooms.packing) > limit.min(2 * dense.bytes(self.rooms.packing)) {
            dense
        } else {
            raw
        }
    }

    /// Whether the average pass has too many lots to give each a room.
    fn needs_bundles(&self, schedule: &Schedule, limit: u64) -> bool {
        let lots = self.tally.counts.iter().filter(|&&count| count > 0).count() as u64;
        let bytes = (0..schedule.turns()).map(|turn| self.need(schedule, turn, limit).bytes(Packing::Wide));
        lots > MOST_ROOMS && lots > MOST_ROOMS * bytes.sum::<u64>() / limit
    }

    /// Makes room for as many turns from `first` on as the budget holds.
    pub fn plan_pass(&mut self, schedule: &Schedule, first: usize) -> Result<(), Trouble> {
        let limit = MOST_BYTES.min(schedule.settings.terms.staging_bytes() as u64);
        if self.turns.end == 0 && self.needs_bundles(schedule, limit) {
            self.rooms.packing = Packing::Wide;
        }
        let (mut least, mut needs) = (0, Vec::new());
        for turn in first..schedule.turns() {
            let need = self.need(schedule, turn, limit);
            if turn > first
                && need.bytes(self.rooms.packing) > 0
                && least + need.bytes(self.rooms.packing) > limit
            {
                break;
            }
            least += need.bytes(self.rooms.packing);
            needs.push(need);
        }
        (self.turns, self.position) = (first..first + needs.len(), 0);
        let takes_all =
            self.is_last_pass(schedule) && !(0..first).any(|turn| self.has_writes(schedule, turn));
        self.sieve = (!takes_all || schedule.spec.components > 1).then(|| schedule.sieve(self.turns()));

        let dense = needs.iter().map(|need| need.accumulator_bytes).sum::<u64>();
        let raw = self.lay_out(schedule, needs, limit.saturating_sub(least))?;
        let widest_slot = combine::widest_slot_bytes(schedule.spec.op, schedule.spec.ty);
        let widest = schedule.widest_lot * widest_slot;
        let most = widest.max(dense as usize + widest / 2);
        let may_outgrow = self.slot_bytes < widest_slot as u64;
        self.rooms.headroom_bytes =
            Some(if may_outgrow { most.saturating_sub(self.rooms.dense_bytes()) } else { usize::MAX });
        let memory = &mut self.rooms.memory;
        if memory.len() < raw as usize || memory.len() as u64 + dense > limit.max(raw + dense) {
            // Untouched pages cost nothing, so leave slack for the next pass or round.
            let bytes = (raw + raw / 4).min(limit.saturating_sub(dense)).max(raw) as usize;
            *memory = Vec::new();
            *memory = cpu::zeroed(bytes).ok_or(Trouble::NoMemory(bytes))?;
        }
        Ok(())
    }

    /// Gives each turn of the pass its room, and the dense ones `spare_bytes` more. Says what the rooms take.
    fn lay_out(&mut self, schedule: &Schedule, needs: Vec<Need>, spare_bytes: u64) -> Result<u64, Trouble> {
        self.rooms.cursors.fill(Cursor::SINK);
        self.rooms.dense.clear();
        self.spans.clear();
        let is_bundled = self.rooms.packing != schedule.packing;
        self.rooms.bundles = is_bundled.then(|| Bundles::new(self.tally.counts.len()));
        let entry_bytes = self.rooms.packing.bytes() as u64;
        let dense_lots = needs.iter().filter(|need| need.accumulator_bytes > 0).count() as u64;
        let spare_entries = spare_bytes / dense_lots.max(1) / entry_bytes;
        let mut at = Cursor::SINK.end;
        for (turn, mut need) in self.turns().zip(needs) {
            let (lot, slots) = (schedule.lot(turn), schedule.routes.lot_slots(schedule.visit(turn).1));
            let raw = (need.accumulator_bytes == 0).then_some(need.entries as usize);
            let room = self.rooms.bundles.as_mut().map_or(lot, |bundles| bundles.add(lot, raw));
            if raw.is_none() {
                need.entries += spare_entries.min(SPARE_ENTRIES_A_SLOT * slots as u64);
                self.rooms.dense.insert(room, (schedule.accumulator(slots)?, at));
            }
            let start = (u64::from(at) * entry_bytes) as usize;
            self.spans.push(start..start + raw.unwrap_or(0) * entry_bytes as usize);
            let cursor = &mut self.rooms.cursors[room];
            if cursor.at == Cursor::SINK.at {
                cursor.at = at;
            }
            at += need.entries as u32;
            cursor.end = at;
        }
        Ok(u64::from(at) * entry_bytes)
    }

    /// Stages one quantum. True when the pass is complete.
    pub fn fill(&mut self, schedule: &Schedule, writes: &Writes) -> Result<bool, Trouble> {
        let span = scan::quantum(writes, &mut self.position, schedule.spec.components as usize);
        self.rooms.fill(schedule, writes, span, self.sieve.as_ref())?;
        let complete = self.position >= writes.cells.count() && self.close_some(schedule)?;
        if self.rooms.headroom_bytes.is_none() {
            self.slot_bytes = combine::widest_slot_bytes(schedule.spec.op, schedule.spec.ty) as u64;
            return self.plan_pass(schedule, self.turns.start).map(|()| false);
        }
        Ok(complete)
    }

    /// After the last write, empties one quantum of the dense lots' buffers. True when all are empty.
    fn close_some(&mut self, schedule: &Schedule) -> Result<bool, Malformed> {
        let mut flushed = 0;
        for turn in self.turns() {
            if flushed >= scan::QUANTUM {
                return Ok(false);
            }
            flushed += self.rooms.close(schedule.lot(turn))?;
        }
        Ok(true)
    }

    /// The staged entries of a turn, to be combined in place. This comes before any of them are taken.
    pub fn open(&mut self, schedule: &Schedule, turn: usize) -> Result<&mut [u8], Malformed> {
        if let Some(bundles) = &mut self.rooms.bundles {
            bundles.sort(schedule.lot(turn), &mut self.rooms.memory, &mut self.spans)?;
        }
        Ok(&mut self.rooms.memory[self.spans[turn - self.turns.start].clone()])
    }

    /// Keeps only the first `bytes` of a turn's entries.
    pub fn shorten(&mut self, turn: usize, bytes: usize) {
        let span = &mut self.spans[turn - self.turns.start];
        span.end = span.start + bytes;
    }

    /// Hands at most `most` (64 or more) of a turn's entries to `take`, with whether they are its last.
    pub fn take(&mut self, schedule: &Schedule, turn: usize, most: usize, take: impl FnOnce(&[u8], bool)) {
        let room = self.rooms.room(schedule.lot(turn));
        if let Some((accumulator, _)) = self.rooms.dense.get_mut(&room) {
            let (mut run, mut packed) = (Run::default(), Vec::new());
            let last = accumulator.drain(most, &mut run);
            run.pack(schedule.packing, &mut packed);
            return take(&packed, last);
        }
        let span = &mut self.spans[turn - self.turns.start];
        let taken = span.start..span.end.min(span.start + most * schedule.packing.bytes());
        span.start = taken.end;
        take(&self.rooms.memory[taken], span.start == span.end);
    }

    pub fn bytes(&self) -> usize {
        let tables = self.tally.counts.len() * (8 + size_of::<Cursor>())
            + size_of_val(&self.spans[..])
            + self.sieve.as_ref().map_or(0, Sieve::bytes)
            + self.rooms.bundles.as_ref().map_or(0, Bundles::bytes);
        self.rooms.memory.len() + self.rooms.dense_bytes() + tables
    }

    #[cfg(test)]
    pub fn is_bundled(&self) -> bool {
        self.rooms.bundles.is_some()
    }

    pub fn take_memory(&mut self) -> Vec<u8> {
        self.rooms.dense.clear();
        std::mem::take(&mut self.rooms.memory)
    }
}
