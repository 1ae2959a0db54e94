//! Empty tables of accumulators, kept from bucket to bucket and from round to round, so that a steady job maps no memory.
//!
//! Invariant: a spare table is kept only while there is room for it beside the most that those in use can grow to.

use super::budget::{COMBINING_SLOT_BYTES, LISTED_SLOT_BYTES};
use super::context::Context;
use super::trouble::Trouble;
use crate::combine::{Accumulator, REMEMBERED_ROUNDS, Run};
use crate::model::{Allowance, Bug, Op, Type};
use std::collections::BTreeMap;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Use {
    /// Before the merger, where it can stop at any time.
    Combining,
    /// Holds any sum.
    Merging,
}

/// The spare tables of one kind and size.
#[derive(Default)]
struct Spares {
    tables: Vec<Accumulator>,
    last_round: usize,
    /// The buckets that have needed one before their end: in this round, and in the round with the most.
    filled: usize,
    most_filled: usize,
    /// So many more are made though there are spares: behind a slow host, all those buckets would be open at once.
    lacking: usize,
}

#[derive(Default)]
pub(super) struct Accumulators {
    spare: BTreeMap<(usize, Use, Op, Type), Spares>,
    spare_bytes: usize,
    /// By [`Use`].
    used_slots: [usize; 2],
    round: usize,
    /// The room that each of the last rounds had. The memory bound is that of the largest blocks.
    rooms: [u64; REMEMBERED_ROUNDS],
}

/// An empty table keeps the digits that it has grown, which may be more than this round's values leave room for.
fn is_too_wide(context: &Context, table: &Accumulator) -> bool {
    table.bytes() as u64 > table.slots() as u64 * (context.budget.slot_bytes - LISTED_SLOT_BYTES as u64)
}

impl Accumulators {
    pub fn begin_round(&mut self, context: &Context) {
        let (terms, layout) = (&context.settings.terms, context.routes.tiling.layout());
        let room = terms.accumulator_bytes(layout.largest_block().saturating_mul(layout.components().into()));
        // A failed round does not return the tables that it was using.
        (self.round, self.used_slots) = (self.round + 1, [0; 2]);
        self.rooms[self.round % REMEMBERED_ROUNDS] = room.saturating_add(terms.spare_bytes() as u64);
        for spares in self.spare.values_mut().filter(|spares| spares.filled > 0) {
            if spares.filled > spares.most_filled {
                spares.lacking = spares.filled.saturating_sub(spares.tables.len());
            }
            spares.most_filled = spares.most_filled.max(std::mem::take(&mut spares.filled));
        }
    }

    /// Frees spares until they leave a gather half of the room.
    pub fn make_room(&mut self, context: &Context) {
        let (terms, layout) = (&context.settings.terms, context.routes.tiling.layout());
        let room = terms.accumulator_bytes(layout.largest_block() * u64::from(layout.components())) / 2;
        while self.spare_bytes as u64 > room + terms.spare_bytes() as u64 {
            self.free_oldest();
        }
    }

    pub fn take(&mut self, context: &Context, slots: usize, usage: Use) -> Result<Accumulator, Trouble> {
        self.used_slots[usage as usize] += slots;
        let (has_room, round, used) = (self.has_room(context), self.round, self.used_slots[usage as usize]);
        let spares = self.spares(context, slots, usage);
        let fits_band = spares.tables.len() * slots + used <= context.band_slots() as usize;
        let stocks = spares.lacking > 0 && has_room && fits_band && Allowance::is_unlimited();
        (spares.lacking, spares.last_round) = (spares.lacking.saturating_sub(1), round);
        let spare = spares.tables.pop_if(|_| !stocks).inspect(|table| self.spare_bytes -= table.bytes());
        self.shed(context);
        if let Some(table) = spare.filter(|table| usage == Use::Combining || !is_too_wide(context, table)) {
            return Ok(table);
        }
        let most_slot_bytes = if usage == Use::Combining { COMBINING_SLOT_BYTES / 4 * 3 } else { usize::MAX };
        let is_inexact = context.settings.has(Bug::InexactSum);
        Ok(Accumulator::new(context.spec.op, context.spec.ty, slots, most_slot_bytes, is_inexact)?)
    }

    /// Moves the sums of a merger's table into another, if it is wider than the plan allows. `run` is scratch.
    pub fn narrow(
        &mut self,
        context: &Context,
        table: &mut Accumulator,
        run: &mut Run,
    ) -> Result<(), Trouble> {
        if !is_too_wide(context, table) {
            return Ok(());
        }
        self.used_slots[Use::Merging as usize] -= table.slots();
        let mut wide = std::mem::replace(table, self.take(context, table.slots(), Use::Merging)?);
        let (mut entries, mut is_empty) = (Vec::new(), false);
        while !is_empty {
            is_empty = wide.drain(context.settings.terms.scratch_entries(), run);
            entries.clear();
            run.append_to(&mut entries);
            table.add(&entries)?;
        }
        Ok(())
    }

    /// Takes back an empty table. It `was_filled` if its bucket had it while more entries could come.
    pub fn put(&mut self, context: &Context, table: Accumulator, usage: Use, was_filled: bool) {
        self.used_slots[usage as usize] -= table.slots();
        self.spare_bytes += table.bytes();
        let spares = self.spares(context, table.slots(), usage);
        spares.filled += usize::from(was_filled);
        spares.tables.push(table);
    }

    fn spares(&mut self, context: &Context, slots: usize, usage: Use) -> &mut Spares {
        self.spare.entry((slots, usage, context.spec.op, context.spec.ty)).or_default()
    }

    fn has_room(&self, context: &Context) -> bool {
        let ([combining, merging], listed) = (self.used_slots.map(|it| it as u64), LISTED_SLOT_BYTES as u64);
        let slot_bytes = context.budget.slot_bytes - listed;
        let tables = combining * COMBINING_SLOT_BYTES as u64 + merging * slot_bytes;
        let bytes = (tables + self.spare_bytes as u64).saturating_add(context.band_slots() * listed);
        self.rooms.iter().any(|&room| bytes <= room)
    }

    /// Frees spares until the invariant holds: those that have been idle longest, and of those the smallest.
    pub fn shed(&mut self, context: &Context) {
        while self.spare_bytes > 0 && !self.has_room(context) {
            self.free_oldest();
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
