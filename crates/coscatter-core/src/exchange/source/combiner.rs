//! Adaptive pre-aggregation (Larson, ICDE 2002), between the input and the partitioner.
//!
//! A tile that takes much of a batch gets an accumulator, which takes that tile's writes until the input has moved on.
//! Its sums then go to the partitioner as any writes do. So a mesh's writes are added while they are in the cache,
//! and only the sums pass through memory.
//!
//! Invariant: every write that is taken from a batch is in a table, or in the entries that it has been drained to.

use super::buckets::LEAST_REPEATS;
use super::input::Batch;
use crate::combine::{Accumulator, NoMemory, Run};
use crate::exchange::context::Context;
use crate::model::cpu::Simd;
use crate::model::{Bug, Op, Type};
use std::ops::Range;

/// Each table costs a look at every batch. So a tile needs one write in so many to get one, and there are no more tables.
const MOST_TABLES: usize = 4;
/// The input has left a tile that has had under half of that share in so many batches in a row.
const IDLE_BATCHES: u32 = 8;
/// A table that has left a third of its writes was a loss. So many times as many then pass by, which bounds such losses.
const BYPASSED_RATIO: usize = 16;
/// A table has no limbs. It is drained once its list of leftovers has had to grow.
const SLOT_BYTES: usize = 24;

struct Open {
    tile: Range<u64>,
    table: Accumulator,
    empty_bytes: usize,
    /// The writes that it has taken, and the entries that it has given.
    taken: usize,
    given: usize,
    idle_batches: u32,
}

/// It is kept from round to round, for its empty tables.
#[derive(Default)]
pub(super) struct Combiner {
    /// The operation, the type and the slots of the tables.
    purpose: Option<(Op, Type, usize)>,
    most_tables: usize,
    open: Vec<Open>,
    spare: Vec<Accumulator>,
    /// How many more writes pass by before a table is opened.
    bypassed: usize,
    part: Option<Box<Batch>>,
    run: Run,
}

impl Combiner {
    /// Begins a round, in which it may take `room_bytes`.
    pub fn prepare(&mut self, context: &Context, room_bytes: usize) {
        let slots = context.routes.tiling.slots();
        let purpose = Some((context.spec.op, context.spec.ty, slots));
        self.most_tables = (room_bytes / (slots * SLOT_BYTES + size_of::<Batch>())).min(MOST_TABLES);
        self.spare.truncate(if self.purpose == purpose { self.most_tables } else { 0 });
        (self.purpose, self.bypassed, self.open) = (purpose, 0, Vec::new());
    }

    /// Moves the writes of the open tiles from `batch` to their tables. Says how many.
    #[inline(always)]
    pub fn take(&mut self, (context, simd): (&Context, Simd), batch: &mut Batch) -> Result<usize, NoMemory> {
        let (len, slots) = (batch.len(), context.routes.tiling.slots() as u64);
        self.bypassed = self.bypassed.saturating_sub(len);
        for open in &mut self.open {
            let count = batch.count(&open.tile);
            if count > 0 {
                let part = self.part.get_or_insert_with(Batch::new);
                let (positions, words) = batch.split_off(simd, (&open.tile, count), part);
                open.table.add_columns(positions, words)?;
            }
            open.taken += count;
            open.idle_batches = if 2 * MOST_TABLES * count < len { open.idle_batches + 1 } else { 0 };
            if open.table.bytes() > open.empty_bytes {
                open.idle_batches = IDLE_BATCHES;
            }
        }
        if self.bypassed == 0
            && self.open.len() < self.most_tables
            && let Some(tile) = batch.last().map(|it| it & !(slots - 1)).map(|start| start..start + slots)
            && MOST_TABLES * batch.count(&tile) >= len
        {
            let (spec, is_inexact) = (&context.spec, context.settings.has(Bug::InexactSum));
            let new = || Accumulator::new(spec.op, spec.ty, slots as usize, 0, is_inexact);
            let table = self.spare.pop().map_or_else(new, Ok)?;
            let empty_bytes = table.bytes();
            self.open.push(Open { tile, table, empty_bytes, taken: 0, given: 0, idle_batches: 0 });
        }
        Ok(len - batch.len())
    }

    /// Fills an empty `batch` from a table that the input has left, if there is one. Says with how many entries.
    #[inline(always)]
    pub fn give(&mut self, simd: Simd, batch: &mut Batch, input_has_ended: bool) -> Option<usize> {
        let at = self.open.iter().position(|open| input_has_ended || open.idle_batches >= IDLE_BATCHES)?;
        let open = &mut self.open[at];
        let is_empty = batch.drain(simd, &mut open.table, &mut open.tile, &mut self.run);
        open.given += batch.len();
        if is_empty {
            let Open { table, taken, given, .. } = self.open.remove(at);
            self.bypassed += if LEAST_REPEATS * given >= taken { BYPASSED_RATIO * taken } else { 0 };
            self.spare.push(table);
        }
        Some(batch.len())
    }

    pub fn bytes(&self) -> usize {
        self.open.iter().map(|open| &open.table).chain(&self.spare).map(Accumulator::bytes).sum()
    }
}
