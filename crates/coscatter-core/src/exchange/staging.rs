//! Groups a rank's writes by lot, as many lots at a time as the budget holds.
//!
//! An input that does not fit is read once for each *pass*: a run of turns that do. A pass is read into the
//! pages that the one before gives up, as it gives them up. So reading keeps step with the link, and never stops it.
//! Passes are planned from a sample of the writes. If that proves wrong, all are counted and the pass begins again.

use super::allotment::{Allotment, Draft, USUAL_SLOT_BYTES};
use super::census::Census;
use super::feed::{Combiner, Feed};
use super::marks::{Marks, Picker};
use super::pages::{Give, Pages};
use super::pass::{CHANGED, Pass};
use super::rooms::Room;
use super::schedule::{Schedule, Trouble};
use crate::model::Writes;
use crate::model::memory::Buffer;
use std::ops::Range;

/// A pass that ran out of pages goes on when one part in so many is free. Each start finds the cache cold.
const RESUMES_AT: usize = 32;

/// What one round leaves to the next. It changes only how long that takes: fresh pages cost more than filling them does.
#[derive(Default)]
pub(crate) struct Legacy {
    pub(super) memory: Buffer<u8>,
    marks: Marks,
}

enum Next {
    /// The census must be completed, for a pass from this turn on.
    Count(usize),
    Begin(Draft),
    Fill(Box<Pass>),
    Nothing,
}

pub(super) struct Staging {
    census: Census,
    allotment: Allotment,
    /// What a dense lot's slot is expected to take.
    slot_bytes: usize,
    pages: Pages,
    marks: Marks,
    /// The planes of the coming passes, as far as their writes are marked.
    marked: Range<usize>,
    next: Next,
    /// The last pass had no dense lot, and all the pages that there can be.
    may_overlap: bool,
    /// By the speaker's seat.
    feeds: Vec<Feed>,
    combiner: Combiner,
    /// The values that no complete pass has staged.
    unstaged: u64,
    pub passes: u64,
}

impl Staging {
    pub fn new(schedule: &Schedule, writes: &Writes, legacy: Legacy) -> Staging {
        // The last round may have borrowed what this one's merger needs.
        let most = schedule.settings.terms.staging_bytes().saturating_add(schedule.source_accumulator_bytes);
        let Legacy { memory, marks } =
            if legacy.memory.len() + legacy.marks.bytes() <= most { legacy } else { Legacy::default() };
        Staging {
            census: Census::new(schedule.lots(), writes.cells.count()),
            allotment: Allotment::default(),
            slot_bytes: USUAL_SLOT_BYTES,
            pages: Pages::new(memory),
            marks,
            marked: 0..0,
            next: Next::Count(0),
            may_overlap: false,
            feeds: schedule.neighbours().iter().map(|_| Feed::default()).collect(),
            combiner: Combiner::default(),
            unstaged: writes.values.shape().1 as u64,
            passes: 0,
        }
    }

    /// Does one quantum of counting or reading, if there is memory for it.
    pub fn work(&mut self, schedule: &Schedule, writes: &Writes) -> Result<bool, Trouble> {
        let can_go_on = match &self.next {
            Next::Nothing => return Ok(false),
            Next::Count(_) => false,
            Next::Begin(draft) => {
                self.may_overlap && draft.dense_bytes == 0 && draft.least_bytes <= self.pages.memory.len()
            }
            Next::Fill(pass) => !pass.is_held_up() || self.pages.has_free(RESUMES_AT),
        };
        if !can_go_on && !self.is_empty() {
            return Ok(false);
        }
        self.next = match std::mem::replace(&mut self.next, Next::Nothing) {
            Next::Count(first) if self.census.work(schedule, writes) => self.allot(schedule, first),
            Next::Begin(draft) => {
                self.begin(schedule, draft).and_then(|pass| self.fill(schedule, writes, pass))?
            }
            Next::Fill(pass) => self.fill(schedule, writes, pass)?,
            unchanged => unchanged,
        };
        Ok(true)
    }

    fn allot(&mut self, schedule: &Schedule, first: usize) -> Next {
        self.allotment = Allotment::new(schedule, &self.census, self.slot_bytes);
        self.allotment.settle_for(self.pages.memory.len());
        (self.may_overlap, self.marked) = (false, 0..0);
        self.combiner = Combiner::new(self.allotment.combined_entries);
        Next::Begin(self.allotment.draft(schedule, &self.census, first))
    }

    fn begin(&mut self, schedule: &Schedule, draft: Draft) -> Result<Box<Pass>, Trouble> {
        if self.is_empty() {
            // Whichever shrinks must do so before the other grows.
            self.marks.trim(self.allotment.planes, self.census.all);
            self.pages.reset(self.allotment.page_bytes, draft.least_bytes, draft.most_bytes)?;
            self.marks.extend(self.allotment.planes)?;
        }
        (self.may_overlap, self.passes) = (draft.dense_bytes == 0, self.passes + 1);
        let turns = draft.turns.clone();
        let (picker, rooms) = (self.picker(schedule, &turns), self.allotment.rooms(schedule, draft)?);
        let mut pass = Pass::new(schedule, &self.pages, turns, rooms, picker);
        if self.slot_bytes < schedule.widest_slot_bytes() {
            // Its accumulators were given room as if few sums were wide, so they must not grow much.
            let widest = schedule.widest_lot * schedule.widest_slot_bytes();
            pass.rooms.headroom_bytes = Some(widest.saturating_sub(pass.rooms.dense_bytes()).max(widest / 2));
        }
        Ok(Box::new(pass))
    }

    /// How the pass for `turns` finds its writes. The same census and allotment give the same later passes.
    fn picker(&mut self, schedule: &Schedule, turns: &Range<usize>) -> Option<Picker> {
        if *turns == (0..schedule.turns()) && schedule.spec.components == 1 {
            return None;
        } else if let Some(plane) = self.marked.next() {
            return Some(Picker::Plane(plane));
        }
        let next = |last: &Range<usize>| {
            (last.end < schedule.turns())
                .then(|| self.allotment.draft(schedule, &self.census, last.end).turns)
        };
        let mut passes = vec![turns.clone()];
        while let Some(turns) = passes.last().filter(|_| passes.len() <= self.allotment.planes).and_then(next)
        {
            passes.push(turns);
        }
        self.marked = 0..passes.len() - 1;
        Some(Picker::Sieve(schedule.sieve(&passes), self.marked.end))
    }

    fn fill(&mut self, schedule: &Schedule, writes: &Writes, mut pass: Box<Pass>) -> Result<Next, Trouble> {
        let is_complete = pass.fill(schedule, writes, (&mut self.pages, &mut self.marks))?;
        let tray_bytes = self.allotment.tray_entries() * (schedule.packing.bytes() + 1);
        let is_too_long = |room: &Room| room.is_bundle() && room.chain.bytes > tray_bytes;
        if pass.rooms.headroom_bytes.is_none() {
            self.slot_bytes = schedule.widest_slot_bytes();
            return Ok(self.allot(schedule, pass.turns.start));
        } else if (pass.is_held_up() && self.is_empty())
            || (is_complete && pass.rooms.rooms.iter().any(is_too_long))
        {
            if self.census.is_exact() {
                return Err(CHANGED.into());
            }
            self.census.count_all();
            return Ok(Next::Count(pass.turns.start));
        } else if !is_complete {
            return Ok(Next::Fill(pass));
        }
        self.unstaged = self.unstaged.wrapping_sub(pass.rooms.entries);
        pass.rooms.rooms.into_iter().for_each(|room| self.feeds[room.seat].rooms.push_back(room));
        if pass.turns.end < schedule.turns() {
            return Ok(Next::Begin(self.allotment.draft(schedule, &self.census, pass.turns.end)));
        }
        if self.unstaged == 0 { Ok(Next::Nothing) } else { Err(CHANGED.into()) }
    }

    /// The turns that will be staged, once that is known.
    pub fn turns(&self, schedule: &Schedule) -> Option<impl Iterator<Item = usize>> {
        let turns = schedule.lots_from(0).filter(|&(.., lot)| self.census.may_have_writes(lot));
        (!matches!(self.next, Next::Count(_))).then(|| turns.map(|(turn, ..)| turn))
    }

    pub fn needs_input(&self) -> bool {
        !matches!(self.next, Next::Nothing)
    }

    /// Whether the complete passes have all been taken.
    pub fn is_empty(&self) -> bool {
        self.feeds.iter().all(|feed| feed.next_turn().is_none())
    }

    /// The next turn of a speaker's, if it is staged.
    pub fn next_turn(&self, seat: usize) -> Option<u32> {
        self.feeds[seat].next_turn()
    }

    /// See [`Feed::take`].
    pub fn take(
        &mut self,
        schedule: &Schedule,
        seat: usize,
        most: usize,
        give: &mut Give,
    ) -> Result<bool, Trouble> {
        self.feeds[seat].take((schedule, &mut self.pages, &mut self.combiner), most, give)
    }

    pub fn bytes(&self) -> usize {
        let pass = if let Next::Fill(pass) = &self.next { pass.bytes() } else { 0 };
        let rooms = self.feeds.iter().filter(|_| !self.may_overlap).flat_map(|feed| &feed.rooms);
        let fed = rooms.map(Room::dense_bytes).chain(self.feeds.iter().map(Feed::tray_bytes)).sum::<usize>();
        self.pages.memory.len()
            + self.marks.bytes()
            + self.census.bytes()
            + self.combiner.bytes()
            + pass
            + fed
    }

    #[cfg(test)]
    pub fn has_counted_all(&self) -> bool {
        self.census.is_exact()
    }

    #[cfg(test)]
    pub fn has_sifted(&self) -> bool {
        self.marked.start == 0
    }

    #[cfg(test)]
    pub fn bundles(&self) -> bool {
        self.allotment.tray_entries() > 0
    }

    pub fn into_legacy(self) -> Legacy {
        Legacy { memory: self.pages.memory, marks: self.marks }
    }
}
