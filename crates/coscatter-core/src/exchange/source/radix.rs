//! One-pass radix partitioning with software write-combining (Balkesen et al., ICDE 2013).
//!
//! Entries go to a small buffer for each tile. A full buffer is written to the tile's chain of pages as whole cache
//! lines, which the processor need not read first.

use super::pool::Pool;
use crate::combine::{Entry, NoMemory};
use crate::exchange::message::{Extent, Span};
use crate::model::cpu::{SOON, Simd, prefetch};
use crate::model::memory::{self, Freed};
use bytemuck::{Pod, Zeroable};
use std::ops::Range;

/// So many entries are five cache lines exactly.
pub(super) const BUFFER_ENTRIES: usize = 32;
/// What a partition takes beside its pages.
pub(super) const PARTITION_BYTES: usize = size_of::<Buffer>() + size_of::<u32>() + size_of::<Chain>();
/// The most buffers that wait for their pages. A batch fills four on average.
const SPARES: usize = 16;
const MOST_PLACED: usize = 256;

/// The write-combining buffers, which are kept from round to round.
pub(in crate::exchange) type Buffers = memory::Buffer<Buffer>;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(in crate::exchange) struct Buffer([Entry; BUFFER_ENTRIES]);

/// The pages of a partition. Each links to the end of the one before, and all but the last are full.
#[derive(Clone, Copy, Default)]
struct Chain {
    end: u32,
    entries: u32,
}

/// A buffer that is no partition's: its first entry, and while it waits for its page, the partition that filled it.
#[derive(Clone, Copy, Default)]
struct Spare {
    start: u32,
    partition: u32,
}

pub(super) struct Radix {
    shift: u32,
    first_tile: u64,
    pub buffers: Buffers,
    /// By partition: where its next entry goes, among the entries of all buffers.
    cursors: Vec<u32>,
    chains: Vec<Chain>,
    /// The first `full` of these wait for their pages, and the rest are empty.
    spares: [Spare; SPARES],
    full: usize,
    /// Where each entry of a batch goes.
    places: [u32; MOST_PLACED],
    /// Whether pages are written past the cache, since they would leave it before they are read.
    bypasses_cache: bool,
}

impl Radix {
    /// For windows of up to so many `partitions`.
    pub fn new(
        mut buffers: Buffers,
        (shift, partitions): (u32, usize),
        bypasses_cache: bool,
    ) -> Result<Radix, NoMemory> {
        let needed = partitions + SPARES;
        if buffers.len() < needed {
            drop(buffers);
            buffers =
                Buffers::zeroed(needed, Freed::MayBeCached).ok_or(NoMemory(needed * size_of::<Buffer>()))?;
        }
        let (cursors, chains, spares, places) = (Vec::new(), Vec::new(), [Spare::default(); _], [0; _]);
        Ok(Radix { shift, first_tile: 0, buffers, cursors, chains, spares, full: 0, places, bypasses_cache })
    }

    /// Begins a pass with a partition for each tile of `window`.
    pub fn begin(&mut self, window: &Range<u64>) {
        let partitions = ((window.end - window.start) >> self.shift) as usize;
        assert!(partitions + SPARES <= self.buffers.len() && self.full == 0);
        let start = |buffer: usize| (buffer * BUFFER_ENTRIES) as u32;
        self.first_tile = window.start >> self.shift;
        self.spares = std::array::from_fn(|nth| Spare { start: start(nth), partition: 0 });
        self.cursors = (SPARES..SPARES + partitions).map(start).collect();
        self.chains = vec![Chain::default(); partitions];
    }

    /// Takes entries, whose positions lie in the window, until the pool has no page for one. Says how many.
    #[inline(always)]
    pub fn put(&mut self, simd: Simd, pool: &mut Pool, positions: &[u64], words: &[u64]) -> usize {
        let mut taken = 0;
        while taken < positions.len() && self.flush(simd, pool) {
            let count = self.place(&positions[taken..]);
            let (entries, mask) = (self.buffers.as_mut_ptr().cast::<Entry>(), (1 << self.shift) - 1);
            for ((&place, &position), &word) in
                self.places[..count].iter().zip(&positions[taken..]).zip(&words[taken..])
            {
                // SAFETY: a place is the value of a cursor, which lies in a buffer.
                unsafe { entries.add(place as usize).write(Entry { slot: (position & mask) as u16, word }) };
            }
            taken += count;
        }
        taken
    }

    /// Gives the first entries their places, until the spares run out. Says how many.
    #[inline(always)]
    fn place(&mut self, positions: &[u64]) -> usize {
        let (shift, first_tile, cursors) = (self.shift & 31, self.first_tile, &mut self.cursors[..]);
        let entries = self.buffers.as_ptr().cast::<Entry>();
        for (at, (&position, place)) in positions.iter().zip(&mut self.places).enumerate() {
            let partition = ((position >> shift) - first_tile) as usize;
            let cursor = cursors[partition];
            (*place, cursors[partition]) = (cursor, cursor + 1);
            prefetch::<SOON, _>(entries, cursor as usize + 1);
            if (cursor as usize + 1).is_multiple_of(BUFFER_ENTRIES) {
                let full = Spare { start: cursor + 1 - BUFFER_ENTRIES as u32, partition: partition as u32 };
                cursors[partition] = std::mem::replace(&mut self.spares[self.full], full).start;
                (0..4).for_each(|line| {
                    prefetch::<SOON, u8>(entries.wrapping_add(full.start as usize).cast(), 64 * line)
                });
                prefetch::<SOON, _>(self.chains.as_ptr(), partition);
                self.full += 1;
                if self.full == SPARES {
                    return at + 1;
                }
            }
        }
        positions.len().min(MOST_PLACED)
    }

    /// Writes the full buffers to their pages. False if the pool ran out first.
    #[inline(always)]
    fn flush(&mut self, simd: Simd, pool: &mut Pool) -> bool {
        while let Some(&Spare { start, partition }) = self.spares[..self.full].last() {
            let Some(to) = self.chains[partition as usize].extend(pool, BUFFER_ENTRIES as u32) else {
                return false;
            };
            let buffer = &self.buffers[start as usize / BUFFER_ENTRIES];
            write_lines(simd, buffer, pool.entries(to), self.bypasses_cache);
            self.full -= 1;
        }
        true
    }

    /// Empties the buffers into the pages. False if the pool ran out first.
    pub fn close(&mut self, pool: &mut Pool) -> bool {
        if !self.flush(Simd::Plain, pool) {
            return false;
        }
        for (cursor, chain) in self.cursors.iter_mut().zip(&mut self.chains) {
            let count = *cursor % BUFFER_ENTRIES as u32;
            if count > 0 {
                let Some(to) = chain.extend(pool, count) else { return false };
                let Buffer(buffer) = &self.buffers[*cursor as usize / BUFFER_ENTRIES];
                pool.entries(to).copy_from_slice(&buffer[..count as usize]);
                *cursor -= count;
            }
        }
        true
    }

    /// The position of each tile, and its entries in pages.
    pub fn counts(&self) -> impl Iterator<Item = (u64, usize)> {
        (self.first_tile..)
            .zip(&self.chains)
            .map(|(tile, chain)| (tile << self.shift, chain.entries as usize))
    }

    /// Gives up the pages of the tiles from position `from` on, in order.
    pub fn take(&mut self, pool: &mut Pool, from: u64, spans: &mut Vec<Span>) {
        finish_writing();
        for (tile, chain) in (self.first_tile..).zip(&mut self.chains) {
            if tile << self.shift >= from {
                chain.take(pool, |extent| spans.push(Span { position: tile << self.shift, extent }));
            }
        }
    }

    /// Ends the window at position `end`. The pages beyond it must have been taken.
    pub fn truncate(&mut self, end: u64) {
        let partitions = ((end >> self.shift) - self.first_tile) as usize;
        for at in (0..self.full).rev() {
            if self.spares[at].partition as usize >= partitions {
                self.full -= 1;
                self.spares.swap(at, self.full);
            }
        }
        self.cursors.truncate(partitions);
        self.chains.truncate(partitions);
    }
}

impl Chain {
    /// Room for `len` more entries. Only the last call may ask for less than a whole buffer.
    #[inline(always)]
    fn extend(&mut self, pool: &mut Pool, len: u32) -> Option<Extent> {
        if self.end & (pool.page_entries() - 1) == 0 {
            self.end = pool.allocate(self.end)?.start;
        }
        (self.end, self.entries) = (self.end + len, self.entries + len);
        Some(Extent { start: self.end - len, len })
    }

    fn take(&mut self, pool: &mut Pool, mut each: impl FnMut(Extent)) {
        let (Chain { mut end, mut entries }, page) = (std::mem::take(self), pool.page_entries());
        pool.release(Extent { start: end, len: end.next_multiple_of(page) - end });
        while entries > 0 {
            let start = (end - 1) & !(page - 1);
            each(Extent { start, len: end - start });
            (entries, end) = (entries - (end - start), pool.link(start));
        }
    }
}

#[inline(always)]
fn write_lines(simd: Simd, Buffer(from): &Buffer, to: &mut [Entry], bypasses_cache: bool) {
    #[cfg(target_arch = "x86_64")]
    macro_rules! stream {
        ($store:ident) => {
            for (to, &from) in bytemuck::cast_slice_mut(to).iter_mut().zip(bytemuck::cast_slice(from)) {
                // SAFETY: the processor has `simd`, and `finish_writing` comes before any other access.
                unsafe { std::arch::x86_64::$store(to, from) };
            }
        };
    }
    match (simd, bypasses_cache) {
        #[cfg(target_arch = "x86_64")]
        (Simd::Avx512, true) => stream!(_mm512_stream_si512),
        #[cfg(target_arch = "x86_64")]
        (Simd::Avx2, true) => stream!(_mm256_stream_si256),
        _ => to.copy_from_slice(from),
    }
}

/// Orders the stores that bypass the cache, which no fence of the language does. It ends every quantum, too.
pub(super) fn finish_writing() {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has the instruction.
    unsafe {
        std::arch::x86_64::_mm_sfence()
    };
}
