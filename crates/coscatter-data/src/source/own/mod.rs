//! A rank's writes to its own block go straight into the accumulators of their tiles, and never into the pool.
//!
//! `reader` does that for arrays and callbacks, and `replay` for patterns. The tables then wait until the routes are final.
//! The merger adopts those whose tiles stay here. The others are drained into pages, and their sums go the way of any write.
//! journal/own-writes.md has the options.
//!
//! Invariant: a table holds nothing but this rank's writes until it is adopted or drained, and no lot closes its sweep before it is drained.

mod picked;
mod reader;
mod readers;

pub(super) use picked::Picked;
pub(super) use reader::Leftovers;
pub(super) use readers::Readers;

use super::passes::Staged;
use super::pool::Pool;
use crate::combine::{Accumulator, Entry, Run};
use crate::flow::accumulators::{Accumulators, Use};
use crate::flow::budget;
use crate::flow::context::{Context, QUANTUM};
use crate::flow::message::{Extent, Span};
use crate::plan::Bucket;
use std::collections::VecDeque;

/// A table that waits outside the cache is worth that if it has a write for so many slots. Many need one for each.
pub(super) const SLOTS_A_WRITE: usize = 2;

/// The memory for tables: first what the merger can spare, and then up to half of the pool, which their writes don't need.
pub(super) struct Room {
    table_bytes: usize,
    spared_bytes: usize,
    pool_bytes: usize,
}

impl Room {
    pub fn new(context: &Context, pool_bytes: usize) -> Room {
        let (tiling, spec) = (&context.routes.tiling, &context.spec);
        let spared_bytes =
            budget::own_bytes(&context.settings.job_config, spec, tiling).min(isize::MAX as u64 / 2) as usize;
        Room { table_bytes: tiling.slots() * budget::own_slot_bytes(spec) as usize, spared_bytes, pool_bytes }
    }

    pub fn tables(&self) -> usize {
        (self.spared_bytes + self.pool_bytes / 2) / self.table_bytes
    }

    pub fn bytes_from_pool(&self, tables: usize) -> usize {
        (tables * self.table_bytes).saturating_sub(self.spared_bytes)
    }
}

#[derive(Default)]
pub(super) struct Own {
    /// In order, each with its tile's position: those for the merger, and those of tiles that the plan moves or cuts.
    staying: Vec<(u64, Accumulator)>,
    moved: VecDeque<(u64, Accumulator)>,
    /// Whether they are still being filled.
    pub is_expecting: bool,
    /// The values that they have taken.
    pub values: usize,
    /// A page that is held back, so that sums can leave however full the pool is.
    reserve: Option<Extent>,
    /// What has been drained of the first moved table and has no page yet, and whether that was its last.
    drained: (Vec<Entry>, bool),
    run: Run,
}

impl Own {
    /// Says that it will [`hold`](Self::hold) some. This comes before the pool is used.
    pub fn expect_tables(&mut self, context: &Context, pool: &mut Pool) {
        self.is_expecting = true;
        self.reserve_page(context, pool);
    }

    /// False if it has none, and must wait for lent ones.
    pub fn reserve_page(&mut self, context: &Context, pool: &mut Pool) -> bool {
        let reader = self
            .moved
            .front()
            .map_or_else(|| context.topology().local_rank(context.me()), |it| context.reader(it.0));
        self.reserve = self.reserve.or_else(|| pool.allocate(reader, 0));
        self.reserve.is_some()
    }

    /// Takes the tables, in order, each with where its tile begins in the block.
    pub fn hold(
        &mut self,
        context: &Context,
        tables: impl Iterator<Item = (u64, Accumulator)>,
        values: usize,
    ) {
        let position = |offset| context.routes.tiling.position(context.me(), offset);
        (self.is_expecting, self.values) = (false, values);
        self.staying.extend(tables.map(|(offset, table)| (position(offset), table)));
    }

    /// The plan has moved something.
    pub fn reroute(&mut self, context: &Context) {
        let is_whole =
            |it: Bucket| it.merger == context.me() && context.routes.buckets(it.position).count() == 1;
        let moves = |(position, _): &mut (u64, _)| !context.routes.bucket(*position).is_some_and(is_whole);
        self.moved.extend(self.staying.extract_if(.., moves));
    }

    pub fn has_staying(&self) -> bool {
        self.is_expecting || !self.staying.is_empty()
    }

    pub fn has_moved(&self) -> bool {
        !self.moved.is_empty()
    }

    /// The tables for the merger. The routes must be final.
    pub fn take_staying(&mut self) -> impl Iterator<Item = (u64, Accumulator)> {
        self.staying.drain(..)
    }

    /// Adds to a lot the sums of the moved tiles whose sweeps it closes.
    ///
    /// If pages or time run out, the lot ends with the sweep that it has reached, which it leaves open. The rest is given back.
    pub fn drain_into(
        &mut self,
        context: &Context,
        (pool, accumulators): (&mut Pool, &mut Accumulators),
        lot: &mut Staged,
    ) -> Option<Staged> {
        let (sweep, mut effort) = (|position| context.routes.tiling.sweep(position), 0);
        let reached = loop {
            self.reserve_page(context, pool);
            let (entries, is_empty) = &mut self.drained;
            let Some(&mut (position, ref mut table)) = self.moved.front_mut() else { break None };
            if entries.is_empty() && std::mem::take(is_empty) {
                self.moved
                    .pop_front()
                    .into_iter()
                    .for_each(|it| accumulators.put(context, it.1, Use::Own, false));
            } else if self.reserve.is_some() && sweep(position) >= lot.until {
                break None;
            } else if self.reserve.is_none() || effort >= 4 * QUANTUM {
                break Some(sweep(position).min(lot.until));
            } else if entries.is_empty() {
                *is_empty = table.drain((pool.page_entries() as usize).max(64), &mut self.run);
                self.run.append_to(entries);
                effort += 64 + entries.len();
            } else if let Some(mut page) = self.reserve.take() {
                let extent = page.split_off(page.len.min(entries.len() as u32));
                pool.release(page);
                pool.entries(extent).copy_from_slice(entries.drain(..extent.len as usize).as_slice());
                lot.spans.push(Span { position, extent });
            }
        };
        lot.spans.sort_by_key(Span::order);
        let open = reached?;
        let spans = lot.spans.split_off(lot.spans.partition_point(|span| sweep(span.position) <= open));
        Some(Staged { spans, until: std::mem::replace(&mut lot.until, open) })
    }

    /// The memory of its tables.
    pub fn bytes(&self) -> usize {
        self.staying.iter().chain(&self.moved).map(|(_, table)| table.bytes()).sum()
    }
}
