//! One-pass radix partitioning with software write-combining (Balkesen et al., ICDE 2013).
//!
//! Entries go to a small buffer for each tile. A full buffer is written to the tile's chain of pages as whole cache
//! lines, which the processor need not read first. Of many buffers each is a single line, so that all stay in the cache.
//! An entry may then end in the next line.
//!
//! Where tiles outnumber the buffers, partitions are *coarse*: each has several tiles of one sweep, and a write takes a
//! second entry there, for its position. The `refiner` sorts them by tile.

use super::pool::Pool;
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
const MOST_CACHED_BUFFERS: usize = 1024;
const LINE_BYTES: usize = 64;
/// So many entries leave a line short of full.
const LINE_ENTRIES: u32 = (LINE_BYTES / size_of::<Entry>()) as u32;
/// How many entries ahead such a line is fetched.
const AHEAD: usize = 16;
/// What a partition takes beside its pages.
pub(super) const PARTITION_BYTES: usize = size_of::<Buffer>() + size_of::<u32>() + size_of::<Chain>();

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Buffer([Entry; BUFFER_ENTRIES]);

type Line = [u8; LINE_BYTES];

/// Where the entry at a cursor begins in its line.
#[inline(always)]
fn line_offset(cursor: u32) -> usize {
    cursor as usize * size_of::<Entry>() % LINE_BYTES
}

/// The pages of a partition. Each links to the end of the one before, and all but the last are full.
struct Chain {
    /// The entries that they have room for, and those that a buffer has left in the last without being full.
    room: u32,
    tail: u32,
    /// The local rank that is expected to read them.
    reader: u32,
}

pub(super) struct Radix {
    shift: u32,
    first_tile: u64,
    /// The tiles and the partitions of a sweep, and the logarithm of the tiles in a partition.
    sweep_tiles: u64,
    sweep_partitions: u64,
    coarseness: u32,
    /// No earlier partition has pages.
    first_filled: usize,
    pub buffers: Vec<Buffer>,
    /// Whether they are cut into a [`Line`] for each partition.
    has_lines: bool,
    /// By partition: where its next entry goes. A page that it has yet to get counts from the end of the last.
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
            has_lines: false,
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
        self.has_lines = partitions > MOST_CACHED_BUFFERS && !self.is_coarse();
        let buffers = partitions.div_ceil(if self.has_lines { size_of::<Buffer>() / LINE_BYTES } else { 1 });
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
    pub fn put<L: Lane>(&mut self, pool: &mut Pool, positions: &[L], words: &[u64]) -> usize {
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
                    _ if self.has_lines => unsafe { self.scatter_to_lines(simd, pool, positions, words) },
                    true => self.append(simd, pool, positions, words),
                    // SAFETY: likewise.
                    false => unsafe { self.scatter(simd, pool, positions, words) },
                }
            },
        )
    }

    /// [`put`](Self::put) for coarse partitions.
    #[inline(always)]
    fn put_with_positions<L: Lane>(
        &mut self,
        simd: Simd,
        pool: &mut Pool,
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
    fn append<L: Lane>(&mut self, simd: Simd, pool: &mut Pool, positions: &[L], words: &[u64]) -> usize {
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

    /// [`put`](Self::put) for any entries.
    ///
    /// # Safety
    /// The positions lie in the window.
    #[inline(always)]
    unsafe fn scatter<L: Lane>(
        &mut self,
        simd: Simd,
        pool: &mut Pool,
        positions: &[L],
        words: &[u64],
    ) -> usize {
        let (shift, words, first_tile) =
            (self.shift & 31, &words[..positions.len()], self.first_tile as usize);
        let cursors = self.cursors.as_mut_ptr().wrapping_sub(first_tile);
        let (buffers, mask) = (self.buffers.as_mut_ptr().wrapping_sub(first_tile), (1 << shift) - 1);
        for (at, (&position, &word)) in positions.iter().zip(words).enumerate() {
            let (tile, slot) = ((position.into() >> shift) as usize, (position.into() & mask) as u16);
            // SAFETY: each tile of the window has a cursor and a buffer.
            let place = unsafe {
                let cursor = cursors.wrapping_add(tile);
                let place = cursor.replace(*cursor + 1) as usize % BUFFER_ENTRIES;
                let buffer = buffers.wrapping_add(tile);
                buffer.cast::<Entry>().add(place).write(Entry { slot, word });
                place
            };
            if place == BUFFER_ENTRIES - 1 {
                std::hint::cold_path();
                if !self.flush(simd, pool, tile - first_tile) {
                    return at;
                }
            }
        }
        positions.len()
    }

    /// [`put`](Self::put) where each buffer is one line.
    ///
    /// # Safety
    /// The positions lie in the window.
    #[inline(always)]
    unsafe fn scatter_to_lines<L: Lane>(
        &mut self,
        simd: Simd,
        pool: &mut Pool,
        positions: &[L],
        words: &[u64],
    ) -> usize {
        let (mut at, mut has_page) = (0, false);
        loop {
            let rest = (&positions[at..], &words[at..]);
            // SAFETY: the caller vouches for the positions.
            at += unsafe {
                match self.bypasses_cache {
                    true => self.fill_lines(simd, pool, rest, has_page),
                    false => self.fill_lines(Simd::Plain, pool, rest, has_page),
                }
            };
            let Some(&position) = positions.get(at) else { return at };
            let partition = ((position.into() >> self.shift) - self.first_tile) as usize;
            let cursor = &mut self.cursors[partition];
            let Some(start) = self.chains[partition].extend(pool, *cursor - LINE_ENTRIES) else { return at };
            (*cursor, has_page) = (start + LINE_ENTRIES, true);
        }
    }

    /// Its inner loop, which calls nothing and so keeps its registers. It stops at an entry that needs a page, unless that is the first and `has_page`.
    ///
    /// # Safety
    /// The positions lie in the window.
    #[inline(always)]
    unsafe fn fill_lines<L: Lane>(
        &mut self,
        simd: Simd,
        pool: &mut Pool,
        (positions, words): (&[L], &[u64]),
        has_page: bool,
    ) -> usize {
        let (shift, first_tile) = (self.shift & 31, self.first_tile as usize);
        let tile = |position: L| (position.into() >> shift) as usize;
        let cursors = self.cursors.as_mut_ptr().wrapping_sub(first_tile);
        let lines = self.buffers.as_mut_ptr().cast::<Line>().wrapping_sub(first_tile);
        let (mask, page_mask, pages) = ((1 << shift) - 1, pool.page_entries() - 1, pool.as_ptr());
        for (at, (&position, &word)) in positions.iter().zip(&words[..positions.len()]).enumerate() {
            positions.get(at + AHEAD).inspect(|&&later| prefetch(lines, tile(later)));
            let (tile, slot) = (tile(position), (position.into() & mask) as u16);
            // SAFETY: each tile of the window has a cursor and a line. Beyond its first line, a cursor lies in a page
            // that the partition holds, and a page is whole lines.
            unsafe {
                let (cursor, line) = (cursors.wrapping_add(tile), lines.wrapping_add(tile));
                let (place, offset) = (*cursor, line_offset(*cursor));
                *cursor = place + 1;
                if offset + size_of::<Entry>() < LINE_BYTES {
                    line.byte_add(offset).cast::<Entry>().write(Entry { slot, word });
                } else if place & page_mask != LINE_ENTRIES || (at == 0 && has_page) {
                    let to = pages.add(place as usize).byte_sub(offset).cast();
                    write_line(simd, (&mut *line, offset), (slot, word), &mut *to);
                } else {
                    *cursor = place;
                    return at;
                }
            }
        }
        positions.len()
    }

    /// Empties a full buffer into its page. Without a page, it drops the last entry instead, and says so with false.
    #[inline(always)]
    fn flush(&mut self, simd: Simd, pool: &mut Pool, partition: usize) -> bool {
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
        (0..self.chains.len()).all(|partition| self.empty_buffer(pool, partition))
    }

    /// Whether a page has some of the entries since the last multiple of [`BUFFER_ENTRIES`], and so has room for the rest.
    fn has_begun_page(&self, partition: usize) -> bool {
        self.has_lines && self.cursors[partition] % BUFFER_ENTRIES as u32 > LINE_ENTRIES
    }

    /// False if that needs a page, and there is none. Otherwise its pages must be taken before more is put.
    #[inline(always)]
    fn empty_buffer(&mut self, pool: &mut Pool, partition: usize) -> bool {
        let cursor = self.cursors[partition];
        let len = cursor % BUFFER_ENTRIES as u32;
        if len == 0 {
            return true;
        }
        let stride = if self.has_lines { LINE_BYTES } else { size_of::<Buffer>() };
        let (buffer, mut start) = (&bytemuck::cast_slice(&self.buffers)[partition * stride..], cursor - len);
        let to = if self.has_begun_page(partition) {
            &mut pool.line(cursor)[..line_offset(cursor)]
        } else {
            let Some(place) = self.chains[partition].extend(pool, start) else { return false };
            start = place;
            bytemuck::cast_slice_mut(pool.entries(Extent { start, len }))
        };
        to.copy_from_slice(&buffer[..to.len()]);
        (self.cursors[partition], self.chains[partition].tail) = (start, len);
        true
    }

    /// The position of each partition, and its entries in pages.
    pub fn counts(&self, pool: &Pool) -> impl Iterator<Item = (u64, usize)> {
        (0..self.chains.len()).map(|partition| (self.start(partition), self.count(pool, partition)))
    }

    fn count(&self, pool: &Pool, partition: usize) -> usize {
        let (chain, cursor) = (&self.chains[partition], self.cursors[partition]);
        let unused = match self.has_begun_page(partition) {
            true => cursor.wrapping_neg() & (pool.page_entries() - 1),
            false => chain.unused(pool, cursor).len,
        };
        (chain.room - unused) as usize
    }

    /// Gives up the pages of the partitions from position `from` on, in order.
    pub fn take(&mut self, pool: &mut Pool, from: u64) -> Vec<Span> {
        let mut spans = Vec::new();
        for partition in self.partition(from)..self.chains.len() {
            if self.has_begun_page(partition) {
                self.empty_buffer(pool, partition);
            }
            let position = self.start(partition);
            let from = (&mut *pool, &mut self.cursors[partition]);
            self.chains[partition].take(from, usize::MAX, |extent| spans.push(Span { position, extent }));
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
        let position = self.start(self.first_filled);
        let from = (pool, &mut self.cursors[self.first_filled]);
        self.chains[self.first_filled].take(from, 2 * most, |extent| pages.push(Span { position, extent }));
    }

    /// Ends the window at the sweep that begins at position `end`. The pages beyond it must have been taken.
    pub fn truncate(&mut self, end: u64) {
        let partitions = self.partition(end);
        self.cursors.truncate(partitions);
        self.chains.truncate(partitions);
    }
}

impl Chain {
    /// Where the entries go that follow those up to `end`: there, or in a new page.
    #[inline(always)]
    fn extend(&mut self, pool: &mut Pool, end: u32) -> Option<u32> {
        if end & (pool.page_entries() - 1) != 0 {
            return Some(end);
        }
        pool.allocate(self.reader as usize, end).inspect(|page| self.room += page.len).map(|page| page.start)
    }

    /// What is left of its last page.
    fn unused(&self, pool: &Pool, cursor: u32) -> Extent {
        let start = cursor - cursor % BUFFER_ENTRIES as u32 + self.tail;
        Extent { start, len: start.wrapping_neg() & (pool.page_entries() - 1) }
    }

    /// Gives up pages, from the last, with up to `most` entries.
    fn take(&mut self, (pool, cursor): (&mut Pool, &mut u32), mut most: usize, mut each: impl FnMut(Extent)) {
        let (page, unused @ Extent { start: mut end, .. }) =
            (pool.page_entries(), self.unused(pool, *cursor));
        debug_assert!(most >= page as usize, "it gives up at least one page");
        pool.release(unused);
        while self.room > 0 {
            let start = (end - 1) & !(page - 1);
            let Some(left) = most.checked_sub((end - start) as usize) else { break };
            each(Extent { start, len: end - start });
            (self.room, end, most) = (self.room - page, pool.link(start), left);
        }
        (*cursor, self.tail) = (end + *cursor % BUFFER_ENTRIES as u32, 0);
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

/// Fills a `line` from `offset` on with the start of an `entry`, writes it out, and begins it again with the rest.
#[inline(always)]
fn write_line(simd: Simd, (line, offset): (&mut Line, usize), (slot, word): (u16, u64), to: &mut Line) {
    #[cfg(target_arch = "x86_64")]
    if simd >= Simd::Avx2 {
        use bytemuck::{cast, pod_read_unaligned};
        use std::arch::x86_64::*;
        /// The orders that move a vector's bytes up or down. Reading back what has just been stored would wait for all earlier stores.
        static SLIDE: [[i8; 16]; 3] = [[-1; 16], [-1, -1, -1, -1, -1, -1, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15], [-1; 16]];
        let order = |from: usize| pod_read_unaligned(&bytemuck::bytes_of(&SLIDE)[from + 22 - offset..][..16]);
        let ([first, _], [_, _, third, last]): ([__m256i; 2], [__m128i; 4]) = (cast(*line), cast(*line));
        // The entry lies at the end of the vector.
        let entry = cast([u64::from(slot) << 48, word]);
        // SAFETY: the processor has `simd`, a pool's lines are aligned, and `finish_writing` comes before any other access.
        return unsafe {
            let last = _mm_blendv_epi8(_mm_shuffle_epi8(entry, order(48)), last, order(48));
            _mm256_stream_si256(to.as_mut_ptr().cast(), first);
            _mm256_stream_si256(to[32..].as_mut_ptr().cast(), _mm256_set_m128i(last, third));
            line.as_chunks_mut::<16>().0[0] = cast(_mm_shuffle_epi8(entry, order(64)));
        };
    }
    let (_, mut both) = (simd, [*line; 2]);
    *bytemuck::from_bytes_mut(&mut both.as_flattened_mut()[offset..][..size_of::<Entry>()]) = Entry { slot, word };
    [*to, *line] = both;
}

/// Orders the stores that bypass the cache, which no fence of the language does. It ends every quantum, too.
pub(super) fn finish_writing() {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has the instruction.
    unsafe {
        std::arch::x86_64::_mm_sfence()
    };
}
