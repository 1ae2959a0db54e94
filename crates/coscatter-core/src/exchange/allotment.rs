//! Shares out the staging memory: which lots make up the next pass, and in which rooms.

use super::census::Census;
use super::marks::{MOST_PLANES, Marks};
use super::pages::{self, Pages};
use super::rooms::{Dense, MOST_BUNDLED_LOTS, Room};
use super::schedule::{Schedule, Trouble};
use crate::model::memory::Freed;
use std::ops::Range;

/// A dense lot collects at least this many entries before it adds them to its accumulators.
const DENSE_BUFFER_ENTRIES: usize = 512;
/// Where a pass has room it collects more, so that accumulators are fetched into cache less often.
const SPARE_ENTRIES_A_SLOT: usize = 2;
/// What a slot takes while no sum has outgrown its pair of doubles.
pub(super) const USUAL_SLOT_BYTES: usize = 17;
/// The same, with its place in the table of those that have.
const TABLED_SLOT_BYTES: usize = USUAL_SLOT_BYTES + 8;
/// A pass with more rooms than this would not find them in the cache.
const MOST_ROOMS: usize = 2 << 10;
/// A bundle is sorted within the cache.
const MOST_BUNDLED_ENTRIES: usize = 12 << 10;
const PAGES_A_ROOM: usize = 8;
/// A pass that overlaps the one before leaves it one part in so many, to feed the link until the pass is complete.
const OVERLAP: usize = 8;
/// Sampled counts may be a little low, so one part in so many is kept free.
const MARGIN: usize = 32;

/// The marks may take one part in so many.
const MARKS: usize = 4;

/// What the census says of the memory.
#[derive(Clone, Copy, Default)]
pub(super) struct Allotment {
    /// For pages, and for dense lots at `slot_bytes` a slot.
    limit_bytes: usize,
    slot_bytes: usize,
    /// The rank's own lots are never dense: its merger adds them up anyway. This must not cost a pass.
    keeps_own_raw: bool,
    pub page_bytes: usize,
    /// The most that a bundle is expected to get: none if every lot has its own room.
    bundled_entries: usize,
    /// The longest lot that there is memory to combine.
    pub combined_entries: usize,
    /// For how many later passes one that sifts marks the writes.
    pub planes: usize,
}

/// What a lot takes in a pass.
#[derive(Clone, Copy)]
struct Need {
    entries: usize,
    dense_slots: usize,
}

/// A pass, before it has any memory.
pub(super) struct Draft {
    pub turns: Range<usize>,
    rooms: Vec<(Room, Need)>,
    pub dense_bytes: usize,
    /// What the pages must have together, and what they may.
    pub least_bytes: usize,
    pub most_bytes: usize,
    /// The further entries that each dense lot may collect.
    spare_entries: usize,
}

impl Allotment {
    pub fn new(schedule: &Schedule, census: &Census, slot_bytes: usize) -> Allotment {
        let usual = Allotment::with(schedule, census, slot_bytes, false);
        if !usual.needs(schedule, census, 0).any(|(turn, need)| need.dense_slots > 0 && schedule.is_own(turn))
        {
            return usual;
        }
        let raw = Allotment::with(schedule, census, slot_bytes, true);
        let draft = raw.draft(schedule, census, 0);
        if draft.turns.end == schedule.turns() && draft.least_bytes <= draft.most_bytes { raw } else { usual }
    }

    fn with(schedule: &Schedule, census: &Census, slot_bytes: usize, keeps_own_raw: bool) -> Allotment {
        let (own_bytes, entry_bytes) = (own_bytes(schedule), schedule.packing.bytes());
        let mut it = Allotment { slot_bytes, keeps_own_raw, ..Allotment::default() };
        let (mut lots, mut bytes, mut longest, mut has_dense) = (0, 0, 0, false);
        for (turn, need) in it.needs(schedule, census, 0) {
            (lots, bytes) = (lots + 1, bytes + need.entries * entry_bytes + need.dense_slots * slot_bytes);
            longest = longest.max(if schedule.is_own(turn) { 0 } else { need.entries });
            has_dense |= need.dense_slots > 0;
        }
        let feeds = schedule.neighbours().len();
        if lots > MOST_ROOMS * bytes.div_ceil(own_bytes).max(1) {
            it.bundled_entries = MOST_BUNDLED_ENTRIES.min(own_bytes / 16 / feeds / entry_bytes);
        }
        // Pages of a power of two would compete for the same lines of the cache.
        let page_bytes = bytes.min(own_bytes) / lots.clamp(1, MOST_ROOMS) / PAGES_A_ROOM;
        it.page_bytes = 64 + (1 << page_bytes.clamp(128, 32 << 10).ilog2());
        it.combined_entries = (2 * longest).min(own_bytes / 4 / entry_bytes);
        // With no dense lot, one accumulator is used, and only for entries that fall on a third as many slots.
        // What that cannot need of the source's share, whatever the values, is borrowed. It saves passes.
        let (slots, widest) = (schedule.widest_lot, schedule.widest_slot_bytes());
        let scratch = slots * TABLED_SLOT_BYTES + slots.min(it.combined_entries / 3) * widest;
        let loan = if has_dense { 0 } else { schedule.source_accumulator_bytes.saturating_sub(scratch) };
        let beside = (it.combined_entries + feeds * it.tray_entries()) * entry_bytes;
        it.limit_bytes = (own_bytes - beside).saturating_add(loan).min(Pages::MOST_BYTES);
        // Where a write has several values, sifting is a small part of staging it.
        if bytes > it.limit_bytes && schedule.spec.components == 1 {
            it.set_planes_aside(bytes, Marks::plane_bytes(census.all));
        }
        it
    }

    /// Gives a plane to each pass after the first, as far as the memory allows. `bytes` are those of all entries.
    fn set_planes_aside(&mut self, bytes: usize, plane_bytes: usize) {
        let most = (self.limit_bytes / MARKS / plane_bytes).min(MOST_PLANES);
        let is_enough = |planes: &usize| {
            let left = self.limit_bytes - planes * plane_bytes;
            // A first pass can be of half the memory, and the others of about four fifths.
            left / 2 + planes * (left / 5 * 4) >= bytes
        };
        self.planes = (1..most).find(is_enough).unwrap_or(most);
        self.limit_bytes -= self.planes * plane_bytes;
    }

    /// Makes do with the memory that is there, if that is nearly as much. The limit moves a little with each
    /// round's sample, and fresh pages cost more than filling them does.
    pub fn settle_for(&mut self, bytes: usize) {
        if (self.limit_bytes - self.limit_bytes / MARGIN..self.limit_bytes).contains(&bytes) {
            self.limit_bytes = bytes;
        }
    }

    /// The most that a bundle may turn out to have.
    pub fn tray_entries(&self) -> usize {
        2 * self.bundled_entries
    }

    /// The turns from `first` on that may have writes, and the least that each needs.
    fn needs(
        &self,
        schedule: &Schedule,
        census: &Census,
        first: usize,
    ) -> impl Iterator<Item = (usize, Need)> {
        let (entry_bytes, Allotment { slot_bytes, keeps_own_raw, .. }) = (schedule.packing.bytes(), *self);
        schedule.lots_from(first).filter(|&(.., lot)| census.may_have_writes(lot)).map(
            move |(turn, merger, lot)| {
                let entries = census.writes(lot) as usize * schedule.spec.components as usize;
                let slots = schedule.routes.lot_slots(merger);
                let dense_bytes = DENSE_BUFFER_ENTRIES * entry_bytes + slots * slot_bytes;
                let is_long = entries * entry_bytes > (2 * dense_bytes).min(own_bytes(schedule) / 2);
                match is_long && !(keeps_own_raw && merger == schedule.me()) {
                    true => (turn, Need { entries: DENSE_BUFFER_ENTRIES, dense_slots: slots }),
                    false => (turn, Need { entries, dense_slots: 0 }),
                }
            },
        )
    }

    /// How many entries the pass from `first` on should get, if `capacity` fit the memory.
    fn share(&self, schedule: &Schedule, census: &Census, first: usize, capacity: usize) -> usize {
        let sparse =
            |all: usize, (_, need): (usize, Need)| (need.dense_slots == 0).then(|| all + need.entries);
        // Accumulators don't live in pages, so their passes cannot overlap, and may as well be full.
        let Some(all) = self.needs(schedule, census, first).try_fold(0, sparse) else { return usize::MAX };
        let most = (capacity - capacity / OVERLAP).max(1);
        match first {
            0 if all <= capacity => usize::MAX,
            // The link is idle during the first pass, so that is as short as it can be without adding another.
            0 => all.saturating_sub((all - capacity / 2).div_ceil(most) * most).max(capacity / 4),
            _ if all <= most => usize::MAX,
            _ => all.div_ceil(all.div_ceil(most)),
        }
    }

    /// The pass that begins with turn `first`.
    pub fn draft(&self, schedule: &Schedule, census: &Census, first: usize) -> Draft {
        let entry_bytes = schedule.packing.bytes() + usize::from(self.bundled_entries > 0);
        let in_page = pages::entries_in(self.page_bytes, entry_bytes);
        let capacity = (self.limit_bytes / self.page_bytes).saturating_sub(2) * in_page;
        let margin = |entries: usize| if census.is_exact() { 0 } else { entries / MARGIN };
        let capacity = capacity - margin(capacity);
        let share = self.share(schedule, census, first, capacity);
        let (mut rooms, mut open) = (Vec::<(Room, Need)>::new(), vec![None; schedule.neighbours().len()]);
        let (mut end, mut entries, mut dense_bytes, mut dense_lots) = (schedule.turns(), 0, 0, 0);
        for (turn, need) in self.needs(schedule, census, first) {
            // Each room leaves a page partly empty.
            let (dense, pages) = (dense_bytes + need.dense_slots * self.slot_bytes, rooms.len() + 1);
            let taken = entries + need.entries + pages * in_page + dense.div_ceil(entry_bytes);
            if !rooms.is_empty() && (entries >= share || taken > capacity) {
                end = turn;
                break;
            }
            (entries, dense_bytes) = (entries + need.entries, dense);
            dense_lots += usize::from(need.dense_slots > 0);
            self.house(&mut rooms, &mut open, (turn, schedule.seat_of(turn), need));
        }
        let taken = entries + rooms.len() * in_page;
        let spare = capacity.saturating_sub(taken + dense_bytes.div_ceil(entry_bytes)) / dense_lots.max(1);
        let spare_entries = spare.min(SPARE_ENTRIES_A_SLOT * schedule.widest_lot);
        let taken = taken + dense_lots * spare_entries;
        let bytes = (1 + (taken + margin(taken)).div_ceil(in_page)) * self.page_bytes;
        let most_bytes = self.limit_bytes.saturating_sub(dense_bytes);
        // Later passes may begin in the same pages.
        let may_overlap = end < schedule.turns() && dense_bytes == 0;
        let least_bytes = if may_overlap { bytes.max(most_bytes) } else { bytes };
        Draft { turns: first..end, rooms, dense_bytes, least_bytes, most_bytes, spare_entries }
    }

    /// Adds a turn to the bundle that is `open` for its speaker, or gives it a new room.
    fn house(
        &self,
        rooms: &mut Vec<(Room, Need)>,
        open: &mut [Option<usize>],
        (turn, seat, need): (usize, usize, Need),
    ) {
        let may_share = self.bundled_entries > 0 && need.dense_slots == 0;
        let has_space = |&at: &usize| {
            let (room, so_far) = &rooms[at];
            may_share
                && room.turns.len() < MOST_BUNDLED_LOTS
                && so_far.entries + need.entries <= self.bundled_entries
        };
        if let Some(at) = open[seat].filter(has_space) {
            rooms[at].0.turns.push(turn as u32);
            rooms[at].1.entries += need.entries;
        } else {
            open[seat] = may_share.then_some(rooms.len());
            rooms.push((
                Room { seat, turns: vec![turn as u32], chain: Default::default(), dense: None },
                need,
            ));
        }
    }

    /// The rooms of a draft, with their accumulators.
    pub fn rooms(&self, schedule: &Schedule, draft: Draft) -> Result<Vec<Room>, Trouble> {
        let in_page = pages::entries_in(self.page_bytes, schedule.packing.bytes());
        let furnish = |(mut room, need): (Room, Need)| {
            if need.dense_slots > 0 {
                let most_pages = (need.entries + draft.spare_entries).div_ceil(in_page);
                // Its share of the budget is the pages' too, and those could not use what the allocator would keep.
                let accumulator = schedule.accumulator_with(need.dense_slots, Freed::GoesToKernel)?;
                room.dense = Some(Dense { accumulator, most_pages });
            }
            Ok(room)
        };
        draft.rooms.into_iter().map(furnish).collect()
    }
}

fn own_bytes(schedule: &Schedule) -> usize {
    schedule.settings.terms.staging_bytes().min(Pages::MOST_BYTES)
}
