//! One-pass radix partitioning with software write-combining (Balkesen et al., ICDE 2013).
//!
//! Entries go to a small buffer for each tile. A full buffer is written to the tile's chain of pages as whole cache
//! lines, which the processor need not read first.

use super::pool::Pool;
use crate::combine::Entry;
use crate::exchange::message::{Extent, Span};
use crate::model::cpu::Simd;
use bytemuck::{Pod, Zeroable};
use std::ops::Range;

/// So many entries are five cache lines exactly.
pub(super) const BUFFER_ENTRIES: usize = 32;
/// What a partition takes beside its pages.
pub(super) const PARTITION_BYTES: usize = size_of::<Buffer>() + size_of::<u32>() + size_of::<Chain>();

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(in crate::exchange) struct Buffer([Entry; BUFFER_ENTRIES]);

/// The pages of a partition. Each links to the end of the one before, and all but the last are full.
struct Chain {
    end: u32,
    entries: u32,
    /// The seat that is expected to read them.
    reader: u32,
}

pub(super) struct Radix {
    shift: u32,
    first_tile: u64,
    pub buffers: Vec<Buffer>,
    /// By partition: where its next entry goes, among the entries of all buffers.
    cursors: Vec<u32>,
    chains: Vec<Chain>,
    /// Whether pages are written past the cache, since they would leave it before they are read.
    bypasses_cache: bool,
}

impl Radix {
    pub fn new(buffers: Vec<Buffer>, shift: u32, bypasses_cache: bool) -> Radix {
        Radix { shift, first_tile: 0, buffers, cursors: Vec::new(), chains: Vec::new(), bypasses_cache }
    }

    /// Begins a pass with a partition for each tile of `window`. `reader` gives a seat for a tile's position.
    pub fn begin(&mut self, window: &Range<u64>, reader: impl Fn(u64) -> usize) {
        let partitions = ((window.end - window.start) >> self.shift) as usize;
        self.first_tile = window.start >> self.shift;
        self.buffers.reserve_exact(partitions.saturating_sub(self.buffers.len()));
        self.buffers.resize(self.buffers.len().max(partitions), Buffer::zeroed());
        self.cursors = (0..partitions).map(|partition| (partition * BUFFER_ENTRIES) as u32).collect();
        let chain = |tile: u64| Chain { end: 0, entries: 0, reader: reader(tile << self.shift) as u32 };
        self.chains = (self.first_tile..window.end >> self.shift).map(chain).collect();
    }

    /// Takes entries, whose positions lie in the window, until the pool has no page for one. Says how many.
    #[inline(always)]
    pub fn put(&mut self, simd: Simd, pool: &mut Pool, positions: &[u64], words: &[u64]) -> usize {
        let Some(&first) = positions.first() else { return 0 };
        let (start, width) = (self.first_tile << self.shift, (self.cursors.len() as u64) << self.shift);
        // One loop that vectorises, in place of a branch for each entry. Outside the window, a difference is negative.
        let (signs, differences) = positions.iter().fold((0, 0), |(signs, differences), &position| {
            let at = position.wrapping_sub(start);
            (signs | at | width.wrapping_sub(1).wrapping_sub(at), differences | position ^ first)
        });
        assert!(signs as i64 >= 0, "a position lies outside the window");
        match differences >> self.shift {
            0 => self.append(simd, pool, positions, words),
            // SAFETY: that has just been checked.
            _ => unsafe { self.scatter(simd, pool, positions, words) },
        }
    }

    /// [`put`](Self::put) for entries of one tile, as sorted input has them. None waits for the cursor of the one before.
    #[inline(always)]
    fn append(&mut self, simd: Simd, pool: &mut Pool, positions: &[u64], words: &[u64]) -> usize {
        let partition = ((positions[0] >> self.shift) - self.first_tile) as usize;
        let (mask, mut taken) = ((1 << self.shift) - 1, 0);
        while taken < positions.len() {
            let room = &mut self.buffers[partition].0[self.cursors[partition] as usize % BUFFER_ENTRIES..];
            let count = room.len().min(positions.len() - taken);
            for ((entry, &position), &word) in room.iter_mut().zip(&positions[taken..]).zip(&words[taken..]) {
                *entry = Entry { slot: (position & mask) as u16, word };
            }
            self.cursors[partition] += count as u32;
            taken += count;
            if count == room.len() && !self.flush(simd, pool, partition) {
                return taken - 1;
            }
        }
        taken
    }

    /// [`put`](Self::put) for any entries.
    ///
    /// # Safety
    /// The positions lie in the window.
    #[inline(always)]
    unsafe fn scatter(&mut self, simd: Simd, pool: &mut Pool, positions: &[u64], words: &[u64]) -> usize {
        let (shift, words) = (self.shift & 31, &words[..positions.len()]);
        let cursors = self.cursors.as_mut_ptr().wrapping_sub(self.first_tile as usize);
        let (entries, mask) = (self.buffers.as_mut_ptr().cast::<Entry>(), (1 << shift) - 1);
        // The buffer that the entry has filled, if any.
        let store = |position: u64, word: u64| {
            // SAFETY: each tile of the window has a cursor and a buffer, and `flush` takes back a cursor that leaves it.
            let place = unsafe {
                let cursor = cursors.wrapping_add((position >> shift) as usize);
                let place = cursor.replace(*cursor + 1) as usize;
                entries.add(place).write(Entry { slot: (position & mask) as u16, word });
                place
            };
            (place + 1).is_multiple_of(BUFFER_ENTRIES).then_some(place / BUFFER_ENTRIES)
        };
        for (at, (&position, &word)) in positions.iter().zip(words).enumerate() {
            if let Some(partition) = store(position, word) {
                std::hint::cold_path();
                if !self.flush(simd, pool, partition) {
                    return at;
                }
            }
        }
        positions.len()
    }

    /// Empties a full buffer into its page. Without a page, it drops the last entry instead, and says so with false.
    #[inline(always)]
    fn flush(&mut self, simd: Simd, pool: &mut Pool, partition: usize) -> bool {
        let Some(to) = self.chains[partition].extend(pool, BUFFER_ENTRIES as u32) else {
            self.cursors[partition] -= 1;
            return false;
        };
        self.cursors[partition] -= BUFFER_ENTRIES as u32;
        write_lines(simd, &self.buffers[partition], pool.entries(to), self.bypasses_cache);
        if !self.bypasses_cache {
            pool.prefetch_after(to);
        }
        true
    }

    /// Empties the buffers into the pages. False if the pool ran out first.
    pub fn close(&mut self, pool: &mut Pool) -> bool {
        for ((cursor, chain), Buffer(buffer)) in
            self.cursors.iter_mut().zip(&mut self.chains).zip(&self.buffers)
        {
            let count = *cursor % BUFFER_ENTRIES as u32;
            if count > 0 {
                let Some(to) = chain.extend(pool, count) else { return false };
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
        self.cursors.truncate(partitions);
        self.chains.truncate(partitions);
    }
}

impl Chain {
    /// Room for `len` more entries. Only the last call may ask for less than a whole buffer.
    #[inline(always)]
    fn extend(&mut self, pool: &mut Pool, len: u32) -> Option<Extent> {
        if self.end & (pool.page_entries() - 1) == 0 {
            self.end = pool.allocate(self.reader as usize, self.end)?.start;
        }
        (self.end, self.entries) = (self.end + len, self.entries + len);
        Some(Extent { start: self.end - len, len })
    }

    fn take(&mut self, pool: &mut Pool, mut each: impl FnMut(Extent)) {
        let (mut end, mut entries) = (std::mem::take(&mut self.end), std::mem::take(&mut self.entries));
        let page = pool.page_entries();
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
