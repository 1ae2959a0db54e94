//! One-pass radix partitioning with software write-combining (Balkesen et al., ICDE 2013).
//!
//! Entries go to a small buffer for each tile. A full buffer is written to the tile's chain of pages as whole cache
//! lines, which the processor need not read first. If the buffers would not stay in the cache, entries go straight to the pages.
//!
//! Where tiles outnumber the buffers, partitions are *coarse*: each has several tiles of one sweep, and a write takes a
//! second entry there, for its position. The `refiner` sorts them by tile.

mod bundles;
mod partitions;

pub(super) use partitions::Partitions;

use super::pool::{Pages, Pool};
use crate::combine::Entry;
use crate::flow::message::{Extent, Span};
use crate::plan::{Lane, Tiling};
use bytemuck::{Pod, Zeroable};
use coscatter_os::cpu::{Simd, prefetch, with_simd};
use std::ops::Range;

/// So many entries are five cache lines exactly.
pub(super) const BUFFER_ENTRIES: usize = 32;
/// More buffers than these would gain nothing, whatever the budget.
pub(super) const MOST_PARTITIONS: usize = 1 << 20;
/// So many buffers stay in the second-level cache.
pub(super) const MOST_CACHED_BUFFERS: usize = 1024;
/// Longer pages would only waste more of the last of each partition.
pub(super) const MOST_PAGE_ENTRIES: usize = 2048;
/// What a partition takes beside its pages: with a buffer, and without.
pub(super) const PARTITION_BYTES: usize = size_of::<Buffer>() + CURSOR_BYTES;
pub(super) const CURSOR_BYTES: usize = size_of::<u32>() + size_of::<Chain>();

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Buffer([Entry; BUFFER_ENTRIES]);

/// The pages of a partition. Each links to the end of the one before, and all but the last are full.
struct Chain {
    /// The entries that they have room for, and those that a buffer has left in the last without being full.
    room: u32,
    tail: u32,
    /// The local rank that is expected to read them.
    reader: u32,
}

pub(in crate::source) struct Radix {
    shift: u32,
    first_tile: u64,
    /// The tiles and the partitions of a sweep, and the logarithm of the tiles in a partition.
    sweep_tiles: u64,
    sweep_partitions: u64,
    coarseness: u32,
    /// No earlier partition has pages.
    first_filled: usize,
    pub buffers: Vec<Buffer>,
    is_buffered: bool,
    /// By partition: where the last whole buffer in its pages ends, plus the entries since.
    ///
    /// So a full buffer finds its place in a line that is in the cache. Only a new page needs the chain.
    cursors: Vec<u32>,
    chains: Vec<Chain>,
    /// Whether pages are written past the cache, since they would leave it before they are read.
    bypasses_cache: bool,
}

impl Radix {
    /// With at most `sweep_partitions` for each sweep.
    pub fn new(buffers: Vec<Buffer>, tiling: &Tiling, sweep_partitions: u64, bypasses_cache: bool) -> Radix {
        let sweep_tiles = tiling.tiles_a_sweep();
        let coarseness = sweep_tiles.div_ceil(sweep_partitions).next_power_of_two().ilog2();
        Radix {
            shift: tiling.shift(),
            first_tile: 0,
            sweep_tiles,
            sweep_partitions: sweep_tiles.div_ceil(1 << coarseness),
            coarseness,
            first_filled: 0,
            buffers,
            is_buffered: true,
            cursors: Vec::new(),
            chains: Vec::new(),
            bypasses_cache,
        }
    }

    pub fn is_coarse(&self) -> bool {
        self.coarseness > 0
    }

    /// Begins a pass over some sweeps. `reader` gives a local rank for a tile's position.
    pub fn begin(&mut self, sweeps: &Range<u32>, reader: impl Fn(u64) -> usize) {
        let partitions = sweeps.len() * self.sweep_partitions as usize;
        self.first_tile = u64::from(sweeps.start) * self.sweep_tiles;
        self.is_buffered = partitions <= MOST_CACHED_BUFFERS || self.is_coarse();
        let buffers = if self.is_buffered { partitions } else { 0 };
        self.buffers.reserve_exact(buffers.saturating_sub(self.buffers.len()));
        self.buffers.resize(self.buffers.len().max(buffers), Buffer::zeroed());
        self.cursors = vec![0; partitions];
        // A coarse partition has every reader's entries.
        let reader = |partition| if self.is_coarse() { 0 } else { reader(self.start(partition)) as u32 };
        self.chains = (0..partitions).map(|it| Chain { room: 0, tail: 0, reader: reader(it) }).collect();
    }

    /// The first position of a partition.
    fn start(&self, partition: usize) -> u64 {
        let (sweep, nth) =
            (partition as u64 / self.sweep_partitions, partition as u64 % self.sweep_partitions);
        (self.first_tile + sweep * self.sweep_tiles + (nth << self.coarseness)) << self.shift
    }

    #[inline(always)]
    fn partition(&self, position: u64) -> usize {
        let tile = (position >> self.shift) - self.first_tile;
        (tile / self.sweep_tiles * self.sweep_partitions + ((tile % self.sweep_tiles) >> self.coarseness))
            as usize
    }

    /// Takes entries, whose positions lie in the window, until the pool has no page for one. Says how many.
    #[inline(never)]
    pub fn put<L: Lane>(&mut self, pool: &mut Pages, positions: &[L], words: &[u64]) -> usize {
        let Some(&first) = positions.first() else { return 0 };
        with_simd(
            #[inline(always)]
            move |simd| {
                if self.is_coarse() {
                    return self.put_with_positions(simd, pool, positions, words);
                }
                // One loop that vectorises, in place of a branch for each entry.
                let ends =
                    positions.iter().fold((first, first), |ends, &at| (ends.0.min(at), ends.1.max(at)));
                let [least, greatest] = [ends.0, ends.1].map(|position| position.into() >> self.shift);
                let is_inside =
                    least >= self.first_tile && greatest - self.first_tile < self.cursors.len() as u64;
                assert!(is_inside, "a position lies outside the window");
                match least == greatest {
                    // SAFETY: that has just been checked.
                    _ if !self.is_buffered => unsafe { self.scatter_to_pages(pool, positions, words) },
                    true => self.append(simd, pool, positions, words),
                    false => {
                        let (shift, first_tile) = (self.shift & 31, self.first_tile as usize);
                        let entries = positions.iter().zip(words).map(|(&position, &word)| {
                            let (tile, slot) =
                                (position.into() >> shift, position.into() & ((1 << shift) - 1));
                            (tile as usize - first_tile, Entry { slot: slot as u16, word })
                        });
                        // SAFETY: likewise.
                        unsafe { self.scatter(simd, pool, entries) }
                    }
                }
            },
        )
    }

    /// [`put`](Self::put) for coarse partitions.
    #[inline(always)]
    fn put_with_positions<L: Lane>(
        &mut self,
        simd: Simd,
        pool: &mut Pages,
        positions: &[L],
        words: &[u64],
    ) -> usize {
        self.first_filled = 0;
        for (at, (&position, &word)) in positions.iter().zip(words).enumerate() {
            let position = position.into();
            let partition = self.partition(position);
            let place = self.cursors[partition] as usize % BUFFER_ENTRIES;
            let pair = [word, position].map(|word| Entry { slot: 0, word });
            self.buffers[partition].0[place..place + 2].copy_from_slice(&pair);
            self.cursors[partition] += 2;
            if place + 2 == BUFFER_ENTRIES && !self.flush(simd, pool, partition) {
                self.cursors[partition] -= 1;
                return at;
            }
        }
        positions.len()
    }

    /// [`put`](Self::put) for entries of one tile, as sorted input has them. None waits for the cursor of the one before.
    #[inline(always)]
    fn append<L: Lane>(&mut self, simd: Simd, pool: &mut Pages, positions: &[L], words: &[u64]) -> usize {
        let partition = ((positions[0].into() >> self.shift) - self.first_tile) as usize;
        let (mask, mut taken) = ((1 << self.shift) - 1, 0);
        while taken < positions.len() {
            let room = &mut self.buffers[partition].0[self.cursors[partition] as usize % BUFFER_ENTRIES..];
            let count = room.len().min(positions.len() - taken);
            for ((entry, &position), &word) in room.iter_mut().zip(&positions[taken..]).zip(&words[taken..]) {
                *entry = Entry { slot: (position.into() & mask) as u16, word };
            }
            self.cursors[partition] += count as u32;
            taken += count;
            if count == room.len() && !self.flush(simd, pool, partition) {
                return taken - 1;
            }
        }
        taken
    }

    /// [`put`](Self::put) for any entries, each with its partition.
    ///
    /// # Safety
    /// There are such partitions, and they have buffers.
    #[inline(always)]
    unsafe fn scatter(
        &mut self,
        simd: Simd,
        pool: &mut Pages,
        entries: impl ExactSizeIterator<Item = (usize, Entry)>,
    ) -> usize {
        let (cursors, buffers, count) = (self.cursors.as_mut_ptr(), self.buffers.as_mut_ptr(), entries.len());
        for (at, (partition, entry)) in entries.enumerate() {
            // SAFETY: the caller vouches for the cursor and the buffer.
            let place = unsafe {
                let cursor = cursors.add(partition);
                let place = cursor.replace(*cursor + 1) as usize % BUFFER_ENTRIES;
                buffers.add(partition).cast::<Entry>().add(place).write(entry);
                place
            };
            if place == BUFFER_ENTRIES - 1 {
                std::hint::cold_path();
                if !self.flush(simd, pool, partition) {
                    return at;
                }
            }
        }
        count
    }

    /// [`put`](Self::put) without buffers. Each entry fetches the line after its own.
    ///
    /// # Safety
    /// The positions lie in the window.
    #[inline(always)]
    unsafe fn scatter_to_pages<L: Lane>(
        &mut self,
        pool: &mut Pages,
        positions: &[L],
        words: &[u64],
    ) -> usize {
        let (shift, words) = (self.shift & 31, &words[..positions.len()]);
        let cursors = self.cursors.as_mut_ptr().wrapping_sub(self.first_tile as usize);
        let (mask, page_mask, pages) = ((1 << shift) - 1, pool.page_entries() - 1, pool.as_ptr());
        for (at, (&position, word)) in positions.iter().zip(words).enumerate() {
            let (tile, slot) = (position.into() >> shift, (position.into() & mask) as u16);
            // SAFETY: each tile of the window has a cursor. Unless that is at the end of a page, it lies in one that the tile holds.
            unsafe {
                let cursor = cursors.wrapping_add(tile as usize);
                let mut place = *cursor;
                if place & page_mask == 0 {
                    std::hint::cold_path();
                    let chain = &mut self.chains[(tile - self.first_tile) as usize];
                    let Some(start) = chain.extend(pool, place) else { return at };
                    place = start;
                }
                *cursor = place + 1;
                pages.add(place as usize).write(Entry { slot, word: *word });
                prefetch(pages, place as usize + 64usize.div_ceil(size_of::<Entry>()));
            }
        }
        positions.len()
    }

    /// Empties a full buffer into its page. Without a page, it drops the last entry instead, and says so with false.
    #[inline(always)]
    fn flush(&mut self, simd: Simd, pool: &mut Pages, partition: usize) -> bool {
        let (cursor, len) = (&mut self.cursors[partition], BUFFER_ENTRIES as u32);
        let Some(start) = self.chains[partition].extend(pool, *cursor - len) else {
            *cursor -= 1;
            return false;
        };
        *cursor = start + len;
        write_lines(simd, &self.buffers[partition], pool.entries(Extent { start, len }), self.bypasses_cache);
        if !self.bypasses_cache {
            pool.prefetch_after(Extent { start, len });
        }
        true
    }

    /// Empties the buffers into the pages, after the last entry. False if the pool ran out first.
    pub fn close(&mut self, pool: &mut Pool) -> bool {
        self.first_filled = 0;
        let buffers = if self.is_buffered { &self.buffers[..] } else { &[] };
        for ((cursor, chain), Buffer(buffer)) in self.cursors.iter_mut().zip(&mut self.chains).zip(buffers) {
            let len = *cursor % BUFFER_ENTRIES as u32;
            if len > 0 {
                let Some(start) = chain.extend(&mut pool.pages(), *cursor - len) else { return false };
                pool.entries(Extent { start, len }).copy_from_slice(&buffer[..len as usize]);
                (*cursor, chain.tail) = (start, len);
            }
        }
        true
    }

    fn count(&self, pool: &Pool, partition: usize) -> usize {
        let (chain, cursor) = (&self.chains[partition], self.cursors[partition]);
        (chain.room - chain.unused(pool, cursor - self.buffered(partition)).len) as usize
    }

    /// The entries in a partition's buffer.
    fn buffered(&self, partition: usize) -> u32 {
        if self.is_buffered { self.cursors[partition] % BUFFER_ENTRIES as u32 } else { 0 }
    }

    /// Gives up the pages of the partitions from position `from` on, in order.
    pub fn take(&mut self, pool: &mut Pool, from: u64) -> Vec<Span> {
        let mut spans = Vec::new();
        for partition in self.partition(from)..self.chains.len() {
            self.cursors.get(partition + 4).inspect(|end| pool.prefetch_account(end.wrapping_sub(1)));
            self.take_of(partition, pool, usize::MAX, &mut spans);
        }
        spans
    }

    /// The positions of the first coarse partition that has pages, and the writes in those.
    pub fn first_filled(&mut self, pool: &Pool) -> Option<(Range<u64>, usize)> {
        self.first_filled += self.chains.get(self.first_filled..)?.iter().position(|it| it.room > 0)?;
        let positions = self.start(self.first_filled)..self.start(self.first_filled + 1);
        Some((positions, self.count(pool, self.first_filled) / 2))
    }

    /// Gives up some of its pages, with up to `most` writes.
    pub fn take_first(&mut self, pool: &mut Pool, most: usize, pages: &mut Vec<Span>) {
        self.take_of(self.first_filled, pool, 2 * most, pages);
    }

    /// Gives up a partition's pages, from the last, with up to `most` entries.
    fn take_of(&mut self, partition: usize, pool: &mut Pool, mut most: usize, spans: &mut Vec<Span>) {
        let (position, buffered) = (self.start(partition), self.buffered(partition));
        let (chain, cursor) = (&mut self.chains[partition], &mut self.cursors[partition]);
        let (page, unused @ Extent { start: mut end, .. }) =
            (pool.page_entries(), chain.unused(pool, *cursor - buffered));
        debug_assert!(most >= page as usize, "it gives up at least one page");
        pool.release(unused);
        while chain.room > 0 {
            let start = (end - 1) & !(page - 1);
            let Some(left) = most.checked_sub((end - start) as usize) else { break };
            spans.push(Span { position, extent: Extent { start, len: end - start } });
            (chain.room, end, most) = (chain.room - page, pool.link(start), left);
        }
        (*cursor, chain.tail) = (end + buffered, 0);
    }
}

impl Chain {
    /// Where the entries go that follow those up to `end`: there, or in a new page.
    #[inline(always)]
    fn extend(&mut self, pool: &mut Pages, end: u32) -> Option<u32> {
        if end & (pool.page_entries() - 1) != 0 {
            return Some(end);
        }
        pool.allocate(self.reader as usize, end).inspect(|page| self.room += page.len).map(|page| page.start)
    }

    /// What is left of its last page, if all but its tail lies before `end`.
    fn unused(&self, pool: &Pool, end: u32) -> Extent {
        let start = end + self.tail;
        Extent { start, len: start.wrapping_neg() & (pool.page_entries() - 1) }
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
