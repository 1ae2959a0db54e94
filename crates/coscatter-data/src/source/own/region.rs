//! The writes of some arrays that fall in one part of the rank's block, as an input of its own.
//!
//! Where a local input is in no order, each slice of it would need all the block's tables. So each thread reads all the indices,
//! and takes the writes of its *region*. Those for other blocks are dealt round by their batch.
//!
//! Invariant: each write is taken by one region, if all have read the same indices. Their checksums show that.

use super::reader::Leftovers;
use crate::combine::BATCH_WRITES;
use crate::flow::context::Context;
use crate::flow::error::ExchangeError;
use crate::source::checksum::Checksum;
use coscatter_base::{BadInput, Input, Next, Writes};
use coscatter_os::cpu::at_full_speed;
use std::ops::Range;

/// So many writes tell where the regions should end.
const GLANCED_WRITES: usize = 1024;
/// A reader judges its input by the first chunk, which should have about so many values.
const FEWEST_VALUES: usize = 4096;

pub(super) struct Region {
    cells: Range<u64>,
    /// Which it is, of how many.
    nth: usize,
    count: usize,
    /// The next write to look at, and those that it has taken since the last chunk.
    next: usize,
    chunk: Leftovers,
    checksum: Checksum,
    /// That of the last whole reading.
    pub last_checksum: Checksum,
}

impl Region {
    /// So many with about as many `writes` each, and their first chunks in hand. None if an index is bad.
    pub fn all(context: &Context, writes: Writes, count: usize) -> Option<Vec<Region>> {
        let (layout, mut cells) = (context.routes.tiling.layout(), [0; GLANCED_WRITES]);
        let (block, all) = (layout.block(context.me().index()), layout.count(writes.cells));
        for (nth, cell) in cells.chunks_mut(1).enumerate() {
            layout.number(writes.cells, writes.first_index, nth * all / GLANCED_WRITES, cell).ok()?;
        }
        let mut own = Vec::from_iter(cells.into_iter().filter(|cell| block.contains(cell)));
        if 2 * own.len() < GLANCED_WRITES {
            return None;
        }
        own.sort_unstable();
        let start = |nth: usize| {
            if nth == 0 { block.start } else { own.get(nth * own.len() / count).map_or(block.end, |&it| it) }
        };
        let region = |nth| {
            let (chunk, checksum, last_checksum) = Default::default();
            let mut region = Region {
                cells: start(nth)..start(nth + 1),
                nth,
                count,
                next: 0,
                chunk,
                checksum,
                last_checksum,
            };
            region.fill(context, writes).ok().map(|()| region)
        };
        (0..count).map(region).collect()
    }

    pub fn chunk(&self, writes: Writes) -> Writes<'_> {
        self.chunk.like(writes)
    }

    pub fn over<'a>(&'a mut self, context: &'a Context, writes: Writes<'a>) -> impl Input {
        Reading { region: self, context, writes }
    }

    /// Replaces the chunk with its writes among the next few slices.
    fn fill(&mut self, context: &Context, writes: Writes) -> Result<(), ExchangeError> {
        let (layout, me) = (context.routes.tiling.layout(), context.me().index());
        let (block, Range { start, end }) = (layout.block(me), self.cells.clone());
        let most = (self.count * context.slice_values().max(FEWEST_VALUES) / layout.components() as usize)
            .next_multiple_of(BATCH_WRITES)
            .max(BATCH_WRITES);
        let (last, mut cells, mut places) =
            (layout.count(writes.cells).min(self.next + most), [0; BATCH_WRITES], [0; BATCH_WRITES]);
        self.chunk.clear();
        for first in (self.next..last).step_by(BATCH_WRITES) {
            let (cells, takes_others) =
                (&mut cells[..BATCH_WRITES.min(last - first)], first / BATCH_WRITES % self.count == self.nth);
            let taken = at_full_speed(
                #[inline(always)]
                || {
                    layout.number_near(me, writes.cells, writes.first_index, first, cells)?;
                    self.checksum.add(bytemuck::cast_slice(cells), &[]);
                    let mut taken = 0;
                    for (at, cell) in (0..=u8::MAX).zip(cells) {
                        let is_others = cell.wrapping_sub(block.start) >= block.end - block.start;
                        places[taken % BATCH_WRITES] = at;
                        taken += usize::from(
                            (cell.wrapping_sub(start) < end - start) | (is_others & takes_others),
                        );
                    }
                    Ok::<_, BadInput>(taken)
                },
            )?;
            self.chunk.extend((writes, layout), first, &places[..taken])?;
        }
        self.next = last;
        Ok(())
    }
}

struct Reading<'a> {
    region: &'a mut Region,
    context: &'a Context,
    writes: Writes<'a>,
}

impl Input for Reading<'_> {
    fn writes(&self) -> Writes<'_> {
        self.region.chunk(self.writes)
    }

    fn expected_values(&self) -> Option<usize> {
        Some(self.writes.values.shape().1 / self.region.count)
    }

    fn next_chunk(&mut self) -> Result<Next, BadInput> {
        let Reading { region, context, writes } = self;
        if region.next < context.routes.tiling.layout().count(writes.cells) {
            return super::next_or(region.fill(context, *writes).map(|()| Next::Chunk));
        }
        (region.next, region.last_checksum) = (0, std::mem::take(&mut region.checksum));
        region.chunk.clear();
        Ok(Next::End)
    }
}
