//! One-pass radix partitioning with software write-combining (Balkesen et al., ICDE 2013).
//!
//! Entries go to a small buffer for each tile. A full buffer is written to the tile's chain of pages as whole cache
//! lines, which the processor need not read first.
//!
//! Where tiles outnumber the buffers, partitions are *coarse*: each has several tiles of one sweep, and a write takes a
//! second entry there, for its position. The `refiner` sorts them by tile.

use super::pool::Pool;
use crate::combine::Entry;
use crate::flow::message::{Extent, Span};
use crate::plan::{Lane, Tiling};
use bytemuck::{Pod, Zeroable};
use coscatter_os::cpu::{Simd, with_simd};
use std::ops::Range;

/// So many entries are five cache lines exactly.
pub(super) const BUFFER_ENTRIES: usize = 32;
/// More buffers than these would gain nothing, whatever the budget. A cursor counts the entries of them all in 32 bits.
pub(super) const MOST_PARTITIONS: usize = 1 << 20;
const _: () = assert!(MOST_PARTITIONS * BUFFER_ENTRIES <= u32::MAX as usize);
/// What a partition takes beside its pages.
pub(super) const PARTITION_BYTES: usize = size_of::<Buffer>() + size_of::<u32>() + size_of::<Chain>();

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Buffer([Entry; BUFFER_ENTRIES]);

/// The pages of a partition. Each links to the end of the one before, and all but the last are full.
struct Chain {
    end: u32,
    entries: u32,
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
    /// By partition: where its next entry goes, among the entries of all buffers.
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
        assert!(partitions <= MOST_PARTITIONS, "a cursor can't count {partitions} buffers");
        self.first_tile = u64::from(sweeps.start) * self.sweep_tiles;
        self.buffers.reserve_exact(partitions.saturating_sub(self.buffers.len()));
        self.buffers.resize(self.buffers.len().max(partitions), Buffer::zeroed());
        self.cursors = (0..partitions).map(|partition| (partition * BUFFER_ENTRIES) as u32).collect();
        // A coarse partition has every reader's entries.
        let reader = |partition| if self.is_coarse() { 0 } else { reader(self.start(partition)) as u32 };
        self.chains = (0..partitions).map(|it| Chain { end: 0, entries: 0, reader: reader(it) }).collect();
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
                    true => self.append(simd, pool, positions, words),
                    // SAFETY: that has just been checked.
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
        if coscatter_os::cpu::knob(3) >= 2 { unsafe {
            let chains = self.chains.as_mut_ptr().wrapping_sub(self.first_tile as usize);
            let (base, pm) = (pool.entries(Extent::EMPTY).as_mut_ptr(), pool.page_entries() - 1);
            if coscatter_os::cpu::knob(3) == 3 { for &p in positions { coscatter_os::cpu::prefetch(base, (*chains.wrapping_add((p.into() >> shift) as usize)).end as usize); } }
            for (at, (&p, &word)) in positions.iter().zip(words).enumerate() {
                let p: u64 = p.into();
                let chain = &mut *chains.wrapping_add((p >> shift) as usize);
                let mut end = chain.end;
                if end & pm == 0 { std::hint::cold_path(); let Some(page) = pool.allocate(chain.reader as usize, end) else { return at }; end = page.start; coscatter_os::cpu::prefetch(base, end as usize); }
                chain.end = end + 1; chain.entries += 1;
                base.add(end as usize).write(Entry { slot: (p & mask) as u16, word });
                std::arch::x86_64::_mm_prefetch::<{std::arch::x86_64::_MM_HINT_T1}>(base.add(end as usize).cast::<i8>().wrapping_add(24));
            }
            return positions.len();
        } }
        if coscatter_os::cpu::knob(3) == 1 { for &p in positions { unsafe { let c = *cursors.wrapping_add((p.into() >> shift) as usize); coscatter_os::cpu::prefetch(entries.cast::<u8>(), c as usize * 10 + 9); } } }
        for (at, (&position, &word)) in positions.iter().zip(words).enumerate() {
            if let Some(partition) = store(position.into(), word) {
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
        self.first_filled = 0;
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

    /// The position of each partition, and its entries in pages.
    pub fn counts(&self) -> impl Iterator<Item = (u64, usize)> {
        self.chains
            .iter()
            .enumerate()
            .map(|(partition, chain)| (self.start(partition), chain.entries as usize))
    }

    /// Gives up the pages of the partitions from position `from` on, in order.
    pub fn take(&mut self, pool: &mut Pool, from: u64) -> Vec<Span> {
        let mut spans = Vec::new();
        for partition in self.partition(from)..self.chains.len() {
            let position = self.start(partition);
            self.chains[partition].take(pool, usize::MAX, |extent| spans.push(Span { position, extent }));
        }
        spans
    }

    /// The positions of the first coarse partition that has pages, and the writes in those.
    pub fn first_filled(&mut self) -> Option<(Range<u64>, usize)> {
        self.first_filled += self.chains.get(self.first_filled..)?.iter().position(|it| it.entries > 0)?;
        let positions = self.start(self.first_filled)..self.start(self.first_filled + 1);
        Some((positions, self.chains[self.first_filled].entries as usize / 2))
    }

    /// Gives up some of its pages, with up to `most` writes.
    pub fn take_first(&mut self, pool: &mut Pool, most: usize, pages: &mut Vec<Span>) {
        let position = self.start(self.first_filled);
        self.chains[self.first_filled].take(pool, 2 * most, |extent| pages.push(Span { position, extent }));
    }

    /// Ends the window at the sweep that begins at position `end`. The pages beyond it must have been taken.
    pub fn truncate(&mut self, end: u64) {
        let partitions = self.partition(end);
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

    /// Gives up pages, from the last, with up to `most` entries.
    fn take(&mut self, pool: &mut Pool, mut most: usize, mut each: impl FnMut(Extent)) {
        let page = pool.page_entries();
        debug_assert!(most >= page as usize, "it gives up at least one page");
        pool.release(Extent { start: self.end, len: self.end.next_multiple_of(page) - self.end });
        while self.entries > 0 {
            let start = (self.end - 1) & !(page - 1);
            let len = self.end - start;
            let Some(left) = most.checked_sub(len as usize) else { break };
            each(Extent { start, len });
            (self.entries, self.end, most) = (self.entries - len, pool.link(start), left);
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
