//! Brings a gather's values from the order of their cells back into the order in which they were asked for.
//!
//! A tile's places lie all over the output, so in a large one each value would fetch a cache line. That is a scatter's problem, and has
//! its cure: the values are partitioned by tiles of the output, into the pages that their entries leave, and each tile is filled in the cache.
//!
//! Invariant: any value may be written directly instead, so a lack of pages costs only time.

use super::pool::Pool;
use super::radix::{Buffer, PARTITION_BYTES, Radix};
use crate::combine::Entry;
use crate::exchange::context::{Context, QUANTUM};
use crate::exchange::message::{Extent, Span};
use crate::model::Layout;
use crate::model::cpu::{prefetch, with_simd};
use crate::plan::Tiling;

/// Such a tile of the output fits the second-level cache. An output of a few is written directly.
const SHIFT: u32 = 15;
const FEWEST_TILES: usize = 8;
/// With fewer than one value for so many places, a cache line would take too few of them to repay the partitioning.
const SPARSEST: usize = 4;
/// How many entries ahead the output is fetched, where it is written directly.
const AHEAD: usize = 32;
const BATCH: usize = 128;

#[derive(Default)]
pub(super) struct Output {
    /// Until it is closed.
    radix: Option<Radix>,
    /// Then its pages, last first, and its buffers.
    pages: Vec<Span>,
    pub buffers: Vec<Buffer>,
    /// The values that have been written from those. It paces the fetching of the next tile.
    written: usize,
}

impl Output {
    /// For the last `entries` of an output of so many `values`, when no pass needs pages or `buffers` any more.
    pub fn new(context: &Context, buffers: Vec<Buffer>, [entries, values]: [usize; 2]) -> Output {
        let tiles = FEWEST_TILES..=context.settings.terms.partition_bytes() / PARTITION_BYTES;
        let pays = tiles.contains(&values.div_ceil(1 << SHIFT)) && SPARSEST * entries >= values;
        let Some(tiling) = Tiling::new(&Layout::blocks(values as u64, 1), SHIFT).filter(|_| pays) else {
            return Output { buffers, ..Output::default() };
        };
        let mut radix = Radix::new(buffers, &tiling, tiling.tiles_a_sweep(), true);
        radix.begin(&(0..tiling.sweeps()), |_| 0);
        Output { radix: Some(radix), ..Output::default() }
    }

    /// Gives some entries their values from their tile's table. Shared memory is never trusted with an index, not even our own.
    pub fn put<const BYTES: usize>(
        &mut self,
        pool: &mut Pool,
        mut extent: Extent,
        table: &[u8],
        output: &mut [u8],
    ) {
        let (table, output) = (table.as_chunks::<BYTES>().0, output.as_chunks_mut::<BYTES>().0);
        let (mask, last) = (table.len() - 1, output.len() - 1);
        let entries = pool.entries(extent);
        let is_dense =
            entries[entries.len() - 1].word.wrapping_sub(entries[0].word) < (SPARSEST * entries.len()) as u64;
        if let Some(radix) = self.radix.as_mut().filter(|_| !is_dense) {
            with_simd(
                #[inline(always)]
                |simd| {
                    let (mut places, mut words, mut has_room) = ([0; BATCH], [0; BATCH], true);
                    while extent.len > 0 && has_room {
                        let count = BATCH.min(extent.len as usize);
                        let entries = &pool.entries(extent)[..count];
                        (0..count).step_by(6).for_each(|at| prefetch(entries.as_ptr(), at + 2 * BATCH));
                        for ((place, word), entry) in places.iter_mut().zip(&mut words).zip(entries) {
                            let mut bytes = [0; 8];
                            bytes[..BYTES].copy_from_slice(&table[usize::from(entry.slot) & mask]);
                            (*place, *word) = (entry.word.min(last as u64), u64::from_ne_bytes(bytes));
                        }
                        let taken = radix.put(simd, pool, &places[..count], &words[..count]);
                        extent.split_off(taken as u32);
                        has_room = taken == count;
                    }
                },
            );
        }
        let entries = pool.entries(extent);
        entries.iter().take(AHEAD).for_each(|entry| prefetch(output.as_ptr(), entry.word as usize));
        for (at, &Entry { slot, word }) in entries.iter().enumerate() {
            entries.get(at + AHEAD).inspect(|later| prefetch(output.as_ptr(), later.word as usize));
            output[last.min(word as usize)] = table[usize::from(slot) & mask];
        }
    }

    /// Writes one quantum of what has been partitioned, once all has been [`put`](Self::put).
    pub fn fill<const BYTES: usize>(&mut self, pool: &mut Pool, output: &mut [u8]) {
        if let Some(radix) = self.radix.as_mut().filter(|_| self.pages.is_empty()) {
            // The buffers that find no page wait for those that have been written.
            let is_closed = radix.close(pool);
            self.pages = radix.take(pool, 0);
            self.pages.reverse();
            self.radix.take_if(|_| is_closed).into_iter().for_each(|radix| self.buffers = radix.buffers);
        }
        let (output, mut effort) = (output.as_chunks_mut::<BYTES>().0, 0);
        while effort < 2 * QUANTUM
            && let Some(Span { position, extent }) = self.pages.pop()
        {
            let next = self.pages.last().map(|next| pool.entries(next.extent).as_ptr());
            let (entries, tile) = (pool.entries(extent), &mut output[position as usize..]);
            let (last, start) = (tile.len() - 1, tile.as_ptr());
            for (nth, some) in entries.chunks(6).enumerate() {
                next.inspect(|&next| prefetch(next, 6 * nth));
                prefetch(start, (1 << SHIFT) + (self.written + 6 * nth) % (1 << SHIFT));
                for &Entry { slot, word } in some {
                    tile[last.min(slot.into())].copy_from_slice(&word.to_ne_bytes()[..BYTES]);
                }
            }
            (effort, self.written) = (effort + entries.len(), self.written + entries.len());
            pool.release(extent);
        }
    }

    pub fn is_whole(&self) -> bool {
        self.radix.is_none() && self.pages.is_empty()
    }
}
