//! The table in which one of a rank's further threads combines a tile, for whichever stage. It has limbs and a short list, so
//! wide sums are left to the first thread.

use super::context::Context;
use super::threads::Scratch;
use crate::combine::{Accumulator, NEW_SLOT_BYTES, NoMemory, Run};
use coscatter_base::{Bug, Op, Type};

/// What it may take for a slot, and the words that its sums may have for each.
const SLOT_BYTES: usize = NEW_SLOT_BYTES + 8;
const SLOT_WORDS: usize = 2;

#[derive(Default)]
pub(crate) struct Slim {
    table: Option<((Op, Type, usize), Accumulator)>,
    run: Run,
}

impl Slim {
    /// How many threads can combine, the first among them. An entry may be in a run, and in a source's two lists.
    pub fn threads(context: &Context) -> usize {
        let bytes = Slim::most_table_bytes(context) + Slim::most_entries(context) * (12 + 16);
        context.threads_within(Scratch::Combining, bytes)
    }

    /// A table that has more must be drained.
    pub fn most_table_bytes(context: &Context) -> usize {
        context.routes.tiling.slots() * SLOT_BYTES
    }

    /// The most that its thread holds outside the table and the pages.
    pub fn most_entries(context: &Context) -> usize {
        context.settings.job_config.scratch_entries().min(SLOT_WORDS * context.routes.tiling.slots())
    }

    /// Lends `work` an empty table and a run. Unless that fails, it must leave the table empty.
    pub fn with<R, E: From<NoMemory>>(
        &mut self,
        context: &Context,
        work: impl FnOnce(&mut Accumulator, &mut Run) -> Result<R, E>,
    ) -> Result<R, E> {
        let kind @ (op, ty, slots) = (context.spec.op, context.spec.ty, context.routes.tiling.slots());
        let mut table = match self.table.take() {
            Some((its, table)) if its == kind => table,
            _ => Accumulator::new(op, ty, slots, NEW_SLOT_BYTES, context.settings.has(Bug::InexactSum))?,
        };
        let outcome = work(&mut table, &mut self.run)?;
        self.table = (table.bytes() <= Slim::most_table_bytes(context)).then_some((kind, table));
        Ok(outcome)
    }
}
