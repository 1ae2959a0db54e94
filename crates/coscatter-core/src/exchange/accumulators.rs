//! Empty tables of accumulators, kept from bucket to bucket and from round to round, so that a steady job maps no memory.

use super::budget::COMBINING_SLOT_BYTES;
use super::context::Context;
use super::trouble::Trouble;
use crate::combine::Accumulator;
use crate::model::{Bug, Op, Type};
use std::collections::BTreeMap;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Use {
    /// Before the merger, where it can stop at any time.
    Combining,
    /// Holds any sum.
    Merging,
}

#[derive(Default)]
pub(super) struct Accumulators {
    /// What they are for: an operation, a type, and the slots of a tile and a sweep.
    purpose: Option<(Op, Type, usize, u64)>,
    spare: BTreeMap<(Use, usize), Vec<Accumulator>>,
    spare_bytes: usize,
    /// The slots of all tables for merging, spare or in use.
    merging_slots: usize,
    /// Whether they fill the source's room too.
    have_source_room: bool,
    /// What a slot could take in the round that last merged.
    slot_bytes: u64,
}

impl Accumulators {
    /// Drops those that a round with this context has no use for.
    pub fn prepare(&mut self, context: &Context) {
        let (spec, tiling) = (&context.spec, &context.routes.tiling);
        let purpose = Some((spec.op, spec.ty, tiling.slots(), tiling.layout().largest_block()));
        if purpose != self.purpose {
            *self = Accumulators { purpose, ..Accumulators::default() };
        }
        // A failed round does not return the tables that it was using.
        self.merging_slots = self.spare_merging_slots();
    }

    pub fn take(&mut self, context: &Context, slots: usize, usage: Use) -> Result<Accumulator, Trouble> {
        // Those of a round that shared the room out otherwise would add to this one's.
        if self.have_source_room != context.budget.source_has_no_table {
            self.merging_slots -= self.spare_merging_slots();
            self.spare.clear();
            (self.spare_bytes, self.have_source_room) = (0, context.budget.source_has_no_table);
        }
        if usage == Use::Merging && self.slot_bytes != context.budget.slot_bytes {
            self.refit(context);
        }
        if let Some(table) = self.spare.get_mut(&(usage, slots)).and_then(Vec::pop) {
            self.spare_bytes -= table.bytes();
            return Ok(table);
        }
        if usage == Use::Merging {
            self.merging_slots += slots;
            self.shed(context, context.settings.terms.spare_bytes());
        }
        let most_slot_bytes = if usage == Use::Combining { COMBINING_SLOT_BYTES / 4 * 3 } else { usize::MAX };
        let is_inexact = context.settings.has(Bug::InexactSum);
        Ok(Accumulator::new(context.spec.op, context.spec.ty, slots, most_slot_bytes, is_inexact)?)
    }

    /// An empty table keeps the digits that it has grown. So a round keeps only the tables that it could have made itself:
    /// none wider than its values need, and no more than it has room for.
    fn refit(&mut self, context: &Context) {
        for (&(_, slots), tables) in self.spare.range_mut((Use::Merging, 0)..) {
            let too_wide = tables
                .extract_if(.., |table| table.bytes() as u64 > slots as u64 * context.budget.slot_bytes);
            for table in too_wide {
                (self.spare_bytes, self.merging_slots) =
                    (self.spare_bytes - table.bytes(), self.merging_slots - slots);
            }
        }
        self.shed(context, 0);
        self.slot_bytes = context.budget.slot_bytes;
    }

    /// Frees spare tables, the smallest first, until all fit the room of a band and an aggregator or the spares fit `slack_bytes`.
    fn shed(&mut self, context: &Context, slack_bytes: usize) {
        let room = context.budget.band as usize * context.routes.sweep_slots() as usize
            + context.routes.tiling.slots();
        for (&(_, slots), tables) in self.spare.range_mut((Use::Merging, 0)..) {
            while let Some(table) =
                tables.pop_if(|_| self.merging_slots > room && self.spare_bytes > slack_bytes)
            {
                (self.spare_bytes, self.merging_slots) =
                    (self.spare_bytes - table.bytes(), self.merging_slots - slots);
            }
        }
    }

    fn spare_merging_slots(&self) -> usize {
        self.spare.range((Use::Merging, 0)..).map(|((_, slots), tables)| slots * tables.len()).sum()
    }

    /// Takes back an empty table.
    pub fn put(&mut self, table: Accumulator, usage: Use) {
        self.spare_bytes += table.bytes();
        self.spare.entry((usage, table.slots())).or_default().push(table);
    }

    /// Whether a table for combining must be drained before more is added.
    pub fn is_crowded(table: &Accumulator) -> bool {
        table.bytes() > table.slots() * COMBINING_SLOT_BYTES
    }

    pub fn bytes(&self) -> usize {
        self.spare_bytes
    }
}
