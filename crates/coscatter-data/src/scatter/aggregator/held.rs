//! The sums that a host holds while its sources stream, so that a cell crosses the link once however many lots write to it.
//!
//! It is a cache of tables by bucket. When the room is full, the table with the fewest entries for its size gives way to a bucket
//! that has twice as many in one lot. So a hot range stays, whenever it turns up. journal/long-inputs.md has the figures.
//!
//! Invariant: a table leaves in its turn once no source can add to it, and so before any record of a later lap.

use crate::combine::Accumulator;
use crate::flow::accumulators::Accumulators;
use crate::flow::context::Context;
use crate::flow::inbox::Turn;
use std::collections::{BTreeMap, BTreeSet};

/// A bucket's table, and the entries that it stands for.
pub(super) struct Sums {
    pub table: Accumulator,
    pub added: u64,
}

/// The entries for each 1,024 slots.
fn density(entries: u64, slots: usize) -> u64 {
    entries.saturating_mul(1024) / slots as u64
}

#[derive(Default)]
pub(super) struct Held {
    by_turn: BTreeMap<Turn, Sums>,
    by_density: BTreeSet<(u64, Turn)>,
    by_sweep: BTreeSet<(u32, Turn)>,
    bytes: usize,
}

impl Held {
    pub fn put(&mut self, turn: Turn, sums: Sums, context: &Context, accumulators: &mut Accumulators) {
        accumulators.park(context, &sums.table);
        self.bytes += sums.table.bytes();
        self.by_density.insert((density(sums.added, sums.table.slots()), turn));
        self.by_sweep.insert((turn.sweep, turn));
        self.by_turn.insert(turn, sums);
    }

    pub fn take(&mut self, turn: Turn, context: &Context, accumulators: &mut Accumulators) -> Option<Sums> {
        let sums = self.by_turn.remove(&turn)?;
        accumulators.unpark(context, &sums.table);
        self.bytes -= sums.table.bytes();
        self.by_density.remove(&(density(sums.added, sums.table.slots()), turn));
        self.by_sweep.remove(&(turn.sweep, turn));
        Some(sums)
    }

    pub fn has(&self, turn: Turn) -> bool {
        self.by_turn.contains_key(&turn)
    }

    /// The first turn of the sweeps before `until`.
    pub fn first(&self, until: u32) -> Option<Turn> {
        self.by_sweep.first().filter(|&&(sweep, _)| sweep < until)?;
        self.by_turn.keys().copied().find(|turn| turn.sweep < until)
    }

    /// The one that must give way to a table of so many `slots`, if it has `entries`. They are counted up to the number given.
    pub fn rival(&self, slots: usize, entries: impl FnOnce(usize) -> usize) -> Option<Turn> {
        let &(least, turn) = self.by_density.first()?;
        let needed = usize::try_from((2 * least + 1).saturating_mul(slots as u64).div_ceil(1024)).ok()?;
        (entries(needed) >= needed).then_some(turn)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}
