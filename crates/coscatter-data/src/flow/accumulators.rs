//! Empty tables of accumulators, kept from bucket to bucket and from round to round, so that a steady job maps no memory.
//!
//! How many are open at once is up to the scheduler, and their sizes are up to the plan. So after a round that has filled
//! tables, the next *prefaults* what any such round may need.
//!
//! Invariant: a spare table is kept only while there is room for it beside the most that those in use can grow to before
//! the next look. Few tables ever outgrow their limbs, so until one does, that is the growth of those that are being added to.

use super::budget::{COMBINING_SLOT_BYTES, LISTED_SLOT_BYTES, own_slot_bytes};
use super::context::{Context, QUANTUM};
use super::error::ExchangeError;
use super::slim::Slim;
use crate::combine::{Accumulator, NEW_SLOT_BYTES, REMEMBERED_ROUNDS, Run, WIDEST_SLOT_BYTES};
use crate::plan::FEWEST_SLOTS;
use coscatter_base::{Bug, JobConfig, Op, Policy, Type};
use coscatter_os::Allowance;
use std::collections::BTreeMap;

/// A moved range cuts the tiles at its ends into buckets of any size. So many of each size are stocked, beside those that were seen.
const CUT_TABLES: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Use {
    /// Before the merger, where it can stop at any time.
    Combining,
    /// The same, and it may wait from lot to lot in the room that the pool has given up.
    Holding,
    /// Combines a part of a tile, and holds any sum.
    Part,
    /// Holds any sum of the plan's values.
    Merging,
    /// Takes a rank's own writes, in any sweep. It can grow only once it lies in the merger's band.
    /// Whoever takes it must [`zero`](Accumulator::zero) it.
    Own,
}

impl Use {
    /// That of the tables which wait from lot to lot.
    pub fn for_holding(context: &Context) -> Use {
        if context.budget.aggregates_wide_sums { Use::Merging } else { Use::Holding }
    }

    /// Whether it must be drained once it [is crowded](Accumulators::is_crowded).
    pub fn may_be_crowded(self) -> bool {
        matches!(self, Use::Combining | Use::Holding)
    }

    /// Whether its room lies beside a merger's.
    fn is_for_combining(self) -> bool {
        matches!(self, Use::Combining | Use::Part)
    }
}

/// Tables of one kind can stand in for each other. The number is that of their slots.
type Kind = (usize, Use, Op, Type);

/// The spare tables of one kind.
#[derive(Default)]
struct Spares {
    tables: Vec<Accumulator>,
    last_round: usize,
    /// The buckets of this round that have needed one before their end. Behind a slow host, all would be open at once.
    filled: usize,
    /// How many there should be, and how many of those are still to be made.
    wanted: usize,
    lacking: usize,
}

/// What a round had for tables.
#[derive(Clone, Copy, Default)]
struct Room {
    bytes: u64,
    /// What results lent beside that, and what they [kept](Context::transit_bytes).
    lent_bytes: u64,
    transit_bytes: u64,
}

impl Room {
    /// What it leaves to the tables of a round that is the same or later.
    fn left_to(&self, later: &Room) -> u64 {
        let taken_back = later.transit_bytes.saturating_sub(self.transit_bytes);
        self.bytes.saturating_add(self.lent_bytes.saturating_sub(taken_back))
    }
}

#[derive(Default)]
pub(crate) struct Accumulators {
    spare: BTreeMap<Kind, Spares>,
    spare_bytes: usize,
    /// By [`Use`].
    used_slots: [usize; 5],
    /// What the tables take that wait for the next lot. They cannot grow meanwhile.
    parked_bytes: usize,
    /// Whether a merger's table has been seen with planes in this round.
    has_grown: bool,
    round: usize,
    /// Whether [`prefault`](Self::prefault) has work left.
    is_stocking: bool,
    /// The room that each of the last rounds had. The memory bound is that of the largest blocks.
    rooms: [Room; REMEMBERED_ROUNDS],
    /// What the pool adds to that room in this round.
    pub ceded_bytes: usize,
    /// The scratch of the last scatter's merger. Mapping it again would cost a short round more than filling it does.
    pub run: Run,
    /// Those of the further threads, which have room of their own.
    slims: Vec<Slim>,
}

/// An empty table keeps the digits that it has grown, which may be more than this round's values leave room for.
fn is_too_wide(context: &Context, table: &Accumulator) -> bool {
    table.bytes() as u64 > table.slots() as u64 * (context.budget.slot_bytes - LISTED_SLOT_BYTES as u64)
}

fn new_table(context: &Context, (slots, usage, op, ty): Kind) -> Result<Accumulator, ExchangeError> {
    let most_slot_bytes = if usage.may_be_crowded() { COMBINING_SLOT_BYTES / 4 * 3 } else { usize::MAX };
    Ok(Accumulator::new(op, ty, slots, most_slot_bytes, context.settings.has(Bug::InexactSum))?)
}

impl Accumulators {
    pub fn begin_round(&mut self, context: &Context) {
        let (job_config, layout) = (&context.settings.job_config, context.routes.tiling.layout());
        let room =
            job_config.accumulator_bytes(layout.largest_block().saturating_mul(layout.components().into()));
        // A rank has fewer threads once its host has more ranks, and its pool then has their memory.
        self.slims.truncate(context.crew.threads() - 1);
        // A failed round does not return the tables that it was using.
        (self.round, self.used_slots, self.parked_bytes, self.has_grown) = (self.round + 1, [0; _], 0, false);
        let bytes = room.saturating_add(job_config.spare_bytes() as u64);
        self.rooms[self.round % REMEMBERED_ROUNDS] =
            Room { bytes, lent_bytes: context.lent_bytes(), transit_bytes: context.transit_bytes() };
    }

    /// Says what is to be stocked. Rounds that differ by less than twice want the same, so a steady job prefaults once.
    pub fn end_round(&mut self, context: &Context) {
        let is_small = self.rooms.iter().all(|room| room.bytes <= JobConfig::UNSTOCKED_BYTES as u64);
        if is_small || self.spare.values().all(|spares| spares.filled == 0) {
            return;
        }
        let may_move = context.topology().size() > 1 && context.settings.job_config.policy != Policy::Direct;
        let (tile, cut) = (context.routes.tiling.slots(), if may_move { CUT_TABLES } else { 0 });
        let sizes = (FEWEST_SLOTS.ilog2()..=tile.ilog2()).map(|shift| (1 << shift, Use::Merging, cut));
        // The source has one, and the aggregator another while the link is slow.
        let combining = 1 + usize::from(context.topology().hosts() > 1);
        for (slots, usage, more) in sizes.chain([(tile, Use::Combining, combining)]) {
            let most = if usage == Use::Merging { context.band_slots() as usize / slots } else { more };
            let spares = self.spares(context, slots, usage);
            let needed = (std::mem::take(&mut spares.filled) + more).min(most);
            if needed > 2 * spares.wanted {
                (spares.wanted, spares.lacking) = (needed, needed.saturating_sub(spares.tables.len()));
                self.is_stocking = true;
            }
        }
        self.spare.values_mut().for_each(|spares| spares.filled = 0);
    }

    /// Makes and populates a quantum of tables ahead of need, if there is room, and address space is not scarce.
    pub fn prefault(&mut self, context: &Context) -> Result<(), ExchangeError> {
        if !self.is_stocking || !Allowance::is_unlimited() {
            return Ok(());
        }
        let mut effort = 0;
        let tables = self.spare.values_mut().filter(|it| it.wanted > 0).flat_map(|it| &mut it.tables);
        for table in tables.filter(|table| !table.is_populated()) {
            table.populate()?;
            effort += table.slots();
            if effort >= QUANTUM {
                break;
            }
        }
        while self.is_stocking && effort < QUANTUM {
            if let Some((&kind, spares)) = self.spare.iter_mut().find(|(_, it)| it.lacking > 0) {
                (spares.lacking, spares.last_round) = (spares.lacking - 1, self.round);
                let mut table = new_table(context, kind)?;
                let is_real = self.spare_bytes < context.real_room_bytes();
                if is_real && self.has_room(context, table.bytes() + JobConfig::UNSTOCKED_BYTES) {
                    table.populate()?;
                    effort += table.slots();
                    self.spare_bytes += table.bytes();
                    self.spare.entry(kind).or_default().tables.push(table);
                } else {
                    self.spare.entry(kind).or_default().lacking = 0;
                }
            } else {
                self.is_stocking = false;
            }
        }
        Ok(())
    }

    /// Frees spares until they leave a gather half of the room.
    pub fn make_room(&mut self, context: &Context) {
        let (job_config, layout) = (&context.settings.job_config, context.routes.tiling.layout());
        let room = job_config.accumulator_bytes(layout.largest_block() * u64::from(layout.components())) / 2;
        self.run = Run::default();
        while self.spare_bytes as u64 > room + job_config.spare_bytes() as u64 {
            self.free_oldest();
        }
    }

    pub fn take(
        &mut self,
        context: &Context,
        slots: usize,
        usage: Use,
    ) -> Result<Accumulator, ExchangeError> {
        self.used_slots[usage as usize] += slots;
        let (round, spares) = (self.round, self.spares(context, slots, usage));
        spares.last_round = round;
        let spare = spares.tables.pop().inspect(|table| self.spare_bytes -= table.bytes());
        self.shed(context);
        let mut table = match spare.filter(|table| usage.is_for_combining() || !is_too_wide(context, table)) {
            Some(table) => table,
            None => new_table(context, (slots, usage, context.spec.op, context.spec.ty))?,
        };
        debug_assert!(
            usage.is_for_combining() || !is_too_wide(context, &table),
            "the budget has room for a new table"
        );
        if !matches!(usage, Use::Part | Use::Holding) {
            self.notice_growth(context, &table);
        }
        table.confine(&context.budget.places);
        if let Some(scale) = context.budget.scale.filter(|_| usage == Use::Merging) {
            table.pin(scale);
        }
        Ok(table)
    }

    /// One for each of so many further threads.
    pub fn slims(&mut self, count: usize) -> &mut [Slim] {
        self.slims.resize_with(self.slims.len().max(count), Slim::default);
        &mut self.slims[..count]
    }

    /// Lends `work` those, beside the other tables.
    pub fn with_slims<R>(
        &mut self,
        count: usize,
        work: impl FnOnce(&mut Accumulators, &mut [Slim]) -> R,
    ) -> R {
        self.slims(count);
        let mut slims = std::mem::take(&mut self.slims);
        (work(self, &mut slims[..count]), self.slims = slims).0
    }

    /// Must follow each addition to one of a merger's tables.
    pub fn notice_growth(&mut self, context: &Context, table: &Accumulator) {
        if !self.has_grown && table.bytes() > table.slots() * NEW_SLOT_BYTES {
            self.has_grown = true;
            self.shed(context);
        }
    }

    /// Moves the sums of a merger's table into another, if it is wider than the plan allows, or of another scale. `run` is scratch.
    pub fn narrow(
        &mut self,
        context: &Context,
        table: &mut Accumulator,
        run: &mut Run,
    ) -> Result<(), ExchangeError> {
        if !is_too_wide(context, table) && context.budget.scale.is_none_or(|scale| table.pin(scale)) {
            return Ok(());
        }
        self.used_slots[Use::Merging as usize] -= table.slots();
        let mut wide = std::mem::replace(table, self.take(context, table.slots(), Use::Merging)?);
        let (mut entries, mut is_empty) = (Vec::new(), false);
        while !is_empty {
            is_empty = wide.drain(context.settings.job_config.scratch_entries(), run);
            entries.clear();
            run.append_to(&mut entries);
            table.add(&entries)?;
        }
        Ok(())
    }

    /// Takes back an empty table. It `was_filled` if its bucket had it while more entries could come.
    pub fn put(&mut self, context: &Context, table: Accumulator, usage: Use, was_filled: bool) {
        self.used_slots[usage as usize] -= table.slots();
        assert!(usage == Use::Own || !table.is_zeroed_first(), "its next user would find old sums");
        // The next tile has a table already, so those that have grown would pile up.
        if usage == Use::Own && table.bytes() as u64 > table.slots() as u64 * own_slot_bytes(&context.spec) {
            return;
        }
        self.spare_bytes += table.bytes();
        let spares = self.spares(context, table.slots(), usage);
        spares.filled += usize::from(was_filled);
        spares.tables.push(table);
    }

    /// A table of so many `slots` has been freed by its user.
    pub fn forget(&mut self, slots: usize, usage: Use) {
        self.used_slots[usage as usize] -= slots;
    }

    /// A table for [holding](Use::for_holding) begins to wait.
    pub fn park(&mut self, context: &Context, table: &Accumulator) {
        self.used_slots[Use::for_holding(context) as usize] -= table.slots();
        self.parked_bytes += table.bytes();
    }

    /// It is added to again, or drained.
    pub fn unpark(&mut self, context: &Context, table: &Accumulator) {
        self.used_slots[Use::for_holding(context) as usize] += table.slots();
        self.parked_bytes -= table.bytes();
    }

    fn spares(&mut self, context: &Context, slots: usize, usage: Use) -> &mut Spares {
        self.spare.entry((slots, usage, context.spec.op, context.spec.ty)).or_default()
    }

    fn has_room(&self, context: &Context, more_bytes: usize) -> bool {
        let ([combining, holding, parts, merging, own], listed) =
            (self.used_slots.map(|it| it as u64), LISTED_SLOT_BYTES as u64);
        let slot_bytes = context.budget.slot_bytes - listed;
        let merging = merging + own;
        let growing = if self.has_grown {
            merging
        } else {
            merging.min(((1 + context.crew.threads()) * context.routes.tiling.slots()) as u64)
        };
        let merging_bytes =
            growing * slot_bytes + (merging - growing) * slot_bytes.min(NEW_SLOT_BYTES as u64);
        let tables = (combining + holding) * COMBINING_SLOT_BYTES as u64
            + parts * WIDEST_SLOT_BYTES as u64
            + merging_bytes;
        let lists = context.band_slots().saturating_mul(listed).saturating_add(context.budget.rare_bytes);
        let bytes =
            (tables + (self.spare_bytes + self.parked_bytes + more_bytes) as u64).saturating_add(lists);
        let now = &self.rooms[self.round % REMEMBERED_ROUNDS];
        self.rooms.iter().any(|room| bytes <= room.left_to(now).saturating_add(self.ceded_bytes as u64))
    }

    /// Frees spares until the invariant holds: those that have been idle longest, and of those the smallest.
    pub fn shed(&mut self, context: &Context) {
        while self.spare_bytes > 0 && !self.has_room(context, 0) {
            self.free_oldest();
        }
    }

    /// What the spares take of this round's room for merging. They fill all other room first: their own, that for combining,
    /// and what a recent round of larger blocks has had.
    pub fn mergers_spare_bytes(&self, context: &Context) -> usize {
        let now = &self.rooms[self.round % REMEMBERED_ROUNDS];
        let larger = self.rooms.iter().map(|room| room.left_to(now)).max().unwrap_or(0) - now.left_to(now);
        let beside = context.settings.job_config.spare_bytes()
            + 2 * context.routes.tiling.slots() * COMBINING_SLOT_BYTES;
        (self.spare_bytes as u64).saturating_sub(larger).saturating_sub(beside as u64) as usize
    }

    /// Frees all spares but those for combining, which have a share of their own.
    pub fn free_mergers_spares(&mut self) {
        for (_, spares) in self.spare.iter_mut().filter(|(kind, _)| !kind.1.is_for_combining()) {
            self.spare_bytes -= spares.tables.drain(..).map(|table| table.bytes()).sum::<usize>();
            spares.lacking = 0;
        }
    }

    fn free_oldest(&mut self) {
        let oldest =
            self.spare.values_mut().filter(|it| !it.tables.is_empty()).min_by_key(|it| it.last_round);
        self.spare_bytes -= oldest.and_then(|it| it.tables.pop()).expect("spares have those bytes").bytes();
    }

    /// Whether a table for combining must be drained before more is added.
    pub fn is_crowded(table: &Accumulator) -> bool {
        table.bytes() > table.slots() * COMBINING_SLOT_BYTES
    }

    pub fn bytes(&self) -> usize {
        self.spare_bytes
    }
}
