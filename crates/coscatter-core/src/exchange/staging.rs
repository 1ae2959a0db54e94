//! Groups a rank's writes by lot, as many lots at a time as the budget holds.
//!
//! The writes are counted first, so each lot gets exactly the room that it needs, whatever the skew.
//! A lot with several writes for each of its slots gets accumulators instead, which need less.
//! An input that does not fit is read once for each *pass*: a run of turns that do.
//! While the link is the limit, a pass is read into the memory that the one before has already freed.

use super::pass::{Berth, Pass};
use super::rooms::Cursor;
use super::scan::{self, CHUNK};
use super::schedule::{Schedule, Trouble};
use super::tally::Tally;
use crate::combine::{self, Packing};
use crate::model::{Malformed, Writes, cpu};
use std::borrow::Cow;
use std::collections::VecDeque;
use std::ops::Range;

/// A dense lot collects at least this many entries before it adds them to its accumulators.
const DENSE_BUFFER_ENTRIES: u64 = 512;
/// Where a pass has room it collects more, so that accumulators are fetched into cache less often.
const SPARE_ENTRIES_A_SLOT: u64 = 2;
/// What a slot takes while no sum has outgrown its pair of doubles.
const USUAL_SLOT_BYTES: u64 = 17;
/// The same, with its place in the table of those that have.
const TABLED_SLOT_BYTES: u64 = USUAL_SLOT_BYTES + 8;
/// A pass with more rooms than this would not find them in the cache.
const MOST_ROOMS: u64 = 2 << 10;
/// Entries are counted in 32 bits.
const MOST_BYTES: u64 = 16 << 30;
/// A pass that begins early leaves at least one part in so many to the one before, which feeds the link meanwhile.
const OVERLAP: u64 = 5;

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

/// The pass after those that have been planned.
#[derive(Clone, Copy)]
struct Next {
    first: usize,
    /// It may begin early once so many entries are free. Never if a lot is dense: those need other memory.
    early_entries: Option<u64>,
}

pub(super) struct Staging {
    tally: Tally,
    /// How far the count has come.
    position: usize,
    memory: Vec<u8>,
    limit_bytes: u64,
    packing: Packing,
    slot_bytes: u64,
    /// The complete passes that have turns left, oldest first.
    ready: VecDeque<Pass>,
    filling: Option<Pass>,
    next: Option<Next>,
}

impl Staging {
    pub fn new(schedule: &Schedule, tally: Option<Tally>, mut memory: Vec<u8>) -> Staging {
        let limit_bytes = MOST_BYTES.min(schedule.settings.terms.staging_bytes() as u64);
        if memory.len() as u64 > limit_bytes.saturating_add(schedule.source_accumulator_bytes) {
            // The last round borrowed what this one's merger may need.
            memory = Vec::new();
        }
        Staging {
            position: if tally.is_some() { usize::MAX } else { 0 },
            tally: tally.unwrap_or_else(|| Tally::new(schedule.lots())),
            memory,
            limit_bytes,
            packing: schedule.packing,
            slot_bytes: USUAL_SLOT_BYTES,
            ready: VecDeque::new(),
            filling: None,
            next: None,
        }
    }

    /// Counts one quantum. True when all are counted.
    pub fn count(&mut self, schedule: &Schedule, writes: &Writes) -> bool {
        let mut buffer = [0; CHUNK];
        for chunk in scan::chunks(scan::quantum(writes, &mut self.position, 1), CHUNK) {
            self.tally.add(&schedule.routes, scan::cells(writes, chunk, &mut buffer));
        }
        if self.position < writes.cells.count() {
            return false;
        }
        if self.needs_bundles(schedule) {
            self.packing = Packing::Wide;
        }
        self.limit_bytes = MOST_BYTES.min(self.limit_bytes.saturating_add(self.loan_bytes(schedule)));
        self.next = self.first_with_writes(schedule, 0).map(|first| Next { first, early_entries: None });
        true
    }

    pub fn has_writes(&self, schedule: &Schedule, turn: usize) -> bool {
        self.tally.counts[schedule.lot(turn)] > 0
    }

    fn first_with_writes(&self, schedule: &Schedule, from: usize) -> Option<usize> {
        (from..schedule.turns()).find(|&turn| self.has_writes(schedule, turn))
    }

    /// The least that a turn needs.
    fn need(&self, schedule: &Schedule, turn: usize) -> Need {
        let entries = self.tally.counts[schedule.lot(turn)] * u64::from(schedule.spec.components);
        let slots = schedule.routes.lot_slots(schedule.visit(turn).1) as u64;
        let raw = Need { entries, accumulator_bytes: 0 };
        let dense = Need { entries: DENSE_BUFFER_ENTRIES, accumulator_bytes: slots * self.slot_bytes };
        if raw.bytes(self.packing) > self.limit_bytes.min(2 * dense.bytes(self.packing)) {
            dense
        } else {
            raw
        }
    }

    /// Whether the average pass has too many lots to give each a room.
    fn needs_bundles(&self, schedule: &Schedule) -> bool {
        let lots = self.tally.counts.iter().filter(|&&count| count > 0).count() as u64;
        let bytes = (0..schedule.turns()).map(|turn| self.need(schedule, turn).bytes(Packing::Wide));
        lots > MOST_ROOMS && lots > MOST_ROOMS * bytes.sum::<u64>() / self.limit_bytes
    }

    /// What the counts show that the source's accumulators cannot need, whatever the values. It saves passes.
    fn loan_bytes(&self, schedule: &Schedule) -> u64 {
        let Some((_, longest)) = self.raw_entries(schedule, 0) else { return 0 };
        // With no dense lot, one accumulator is used, and only for entries that fall on a third as many slots.
        let slots = schedule.widest_lot as u64;
        let scratch = slots * TABLED_SLOT_BYTES + slots.min(longest / 3) * widest_slot_bytes(schedule);
        schedule.source_accumulator_bytes.saturating_sub(scratch)
    }

    /// The entries of the turns from `first` on, and of the longest, unless one of them is dense.
    fn raw_entries(&self, schedule: &Schedule, first: usize) -> Option<(u64, u64)> {
        (first..schedule.turns()).map(|turn| self.need(schedule, turn)).try_fold(
            (0, 0),
            |(all, longest), need| {
                (need.accumulator_bytes == 0).then_some((all + need.entries, need.entries.max(longest)))
            },
        )
    }

    /// Forgets the turns before `oldest`, and says whether that lets another pass begin.
    pub fn advance(
        &mut self,
        schedule: &Schedule,
        oldest: usize,
        may_overlap: bool,
    ) -> Result<bool, Trouble> {
        self.ready.retain(|pass| pass.turns.end > oldest);
        let Some(next) = self.next.filter(|_| self.filling.is_none()) else { return Ok(false) };
        match (self.ready.front(), next.early_entries) {
            (None, _) => self.plan_pass(schedule, next.first)?,
            (Some(last), Some(enough)) if may_overlap && self.ready.len() == 1 => {
                let (live, entries) =
                    (last.start_of(oldest)..last.end, self.memory.len() / self.packing.bytes());
                let free = match live.is_empty() {
                    false => [live.end..entries as u32, Cursor::SINK.end..live.start],
                    true => [live.end..live.start, live.start..live.start],
                };
                if (free.iter().map(Range::len).sum::<usize>() as u64) < enough {
                    return Ok(false);
                }
                self.begin(schedule, next.first, self.berths_in(schedule, next.first, free))?;
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// Berths for as many turns from `first` on as these stretches of memory hold.
    fn berths_in(&self, schedule: &Schedule, first: usize, [mut free, later]: [Range<u32>; 2]) -> Vec<Berth> {
        let mut later = Some(later);
        let berth = |turn| {
            let entries = self.need(schedule, turn).entries as usize;
            if entries > free.len() {
                free = later.take().filter(|later| entries <= later.len())?;
            }
            let start = free.start;
            free.start += entries as u32;
            Some(Berth { entries: start..free.start, is_dense: false })
        };
        (first..schedule.turns()).map_while(berth).collect()
    }

    /// Begins a pass with as many turns from `first` on as the budget holds. No other is left.
    fn plan_pass(&mut self, schedule: &Schedule, first: usize) -> Result<(), Trouble> {
        let (limit, entry_bytes) = (self.limit_bytes, self.packing.bytes() as u64);
        let (mut least, mut needs) = (0, Vec::new());
        for need in (first..schedule.turns()).map(|turn| self.need(schedule, turn)) {
            let bytes = need.bytes(self.packing);
            if !needs.is_empty() && bytes > 0 && least + bytes > limit {
                break;
            }
            least += bytes;
            needs.push(need);
        }
        let dense = needs.iter().map(|need| need.accumulator_bytes).sum::<u64>();
        let dense_lots = needs.iter().filter(|need| need.accumulator_bytes > 0).count() as u64;
        let spare_entries = limit.saturating_sub(least) / dense_lots.max(1) / entry_bytes;
        let mut end = Cursor::SINK.end;
        let berth = |need: Need| {
            let (start, slots) = (end, need.accumulator_bytes / self.slot_bytes);
            end += (need.entries + spare_entries.min(SPARE_ENTRIES_A_SLOT * slots)) as u32;
            Berth { entries: start..end, is_dense: slots > 0 }
        };
        let (berths, raw) = (needs.into_iter().map(berth).collect(), u64::from(end) * entry_bytes);
        if self.memory.len() < raw as usize || self.memory.len() as u64 + dense > limit.max(raw + dense) {
            // Untouched pages cost nothing, so leave slack for the next pass or round.
            let bytes = (raw + raw / 4).min(limit.saturating_sub(dense)).max(raw) as usize;
            self.memory = Vec::new();
            self.memory = cpu::zeroed(bytes).ok_or(Trouble::NoMemory(bytes))?;
        }
        self.begin(schedule, first, berths)
    }

    fn begin(&mut self, schedule: &Schedule, first: usize, berths: Vec<Berth>) -> Result<(), Trouble> {
        let has_dense = berths.iter().any(|berth| berth.is_dense);
        self.next = self.first_with_writes(schedule, first + berths.len()).map(|first| Next {
            first,
            early_entries: self.early_entries(schedule, first).filter(|_| !has_dense),
        });
        let is_the_only_one = self.next.is_none() && self.first_with_writes(schedule, 0) == Some(first);
        let pass = self.filling.insert(Pass::new(schedule, self.packing, (first, berths), is_the_only_one)?);
        if self.slot_bytes < widest_slot_bytes(schedule) {
            pass.watch_growth(schedule);
        }
        Ok(())
    }

    /// An equal share of the turns from `first` on, for the fewest passes that can overlap.
    fn early_entries(&self, schedule: &Schedule, first: usize) -> Option<u64> {
        let (all, longest) = self.raw_entries(schedule, first)?;
        let most = self.limit_bytes / self.packing.bytes() as u64 / OVERLAP * (OVERLAP - 1);
        // Less than a lot is wasted at the end of each of the two free stretches.
        Some(all.div_ceil(all.div_ceil(most.max(1))) + 2 * longest)
    }

    /// Stages one quantum, if a pass is being read.
    pub fn fill(&mut self, schedule: &Schedule, writes: &Writes) -> Result<bool, Trouble> {
        let Some(pass) = &mut self.filling else { return Ok(false) };
        let complete = pass.fill(schedule, writes, &mut self.memory)?;
        if pass.is_outgrown() {
            let first = pass.turns.start;
            (self.filling, self.slot_bytes) = (None, widest_slot_bytes(schedule));
            self.plan_pass(schedule, first)?;
        } else if complete {
            self.ready.extend(self.filling.take());
        }
        Ok(true)
    }

    pub fn needs_input(&self) -> bool {
        self.filling.is_some() || self.next.is_some()
    }

    pub fn is_staged(&self, turn: usize) -> bool {
        self.ready.back().is_some_and(|pass| turn < pass.turns.end)
    }

    /// The pass that has staged a turn, and the memory.
    fn pass_of(&mut self, turn: usize) -> (&mut Pass, &mut [u8]) {
        let at = self.ready.partition_point(|pass| pass.turns.end <= turn);
        (&mut self.ready[at], &mut self.memory)
    }

    /// See [`Pass::open`].
    pub fn open(&mut self, schedule: &Schedule, turn: usize) -> Result<&mut [u8], Malformed> {
        let (pass, memory) = self.pass_of(turn);
        pass.open(schedule.lot(turn), turn, memory)
    }

    /// See [`Pass::shorten`].
    pub fn shorten(&mut self, turn: usize, bytes: usize) {
        self.pass_of(turn).0.shorten(turn, bytes);
    }

    /// See [`Pass::take`].
    pub fn take(&mut self, schedule: &Schedule, turn: usize, most: usize) -> (Cow<'_, [u8]>, bool) {
        let (pass, memory) = self.pass_of(turn);
        pass.take(schedule, memory, turn, most)
    }

    pub fn bytes(&self) -> usize {
        let passes = self.ready.iter().chain(&self.filling).map(Pass::bytes).sum::<usize>();
        self.memory.len() + size_of_val(&self.tally.counts[..]) + passes
    }

    #[cfg(test)]
    pub fn is_bundled(&self) -> bool {
        self.packing == Packing::Wide
    }

    /// The number of passes that hold memory.
    #[cfg(test)]
    pub fn passes(&self) -> usize {
        self.ready.len() + usize::from(self.filling.is_some())
    }

    pub fn take_memory(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.memory)
    }
}

fn widest_slot_bytes(schedule: &Schedule) -> u64 {
    combine::widest_slot_bytes(schedule.spec.op, schedule.spec.ty) as u64
}
