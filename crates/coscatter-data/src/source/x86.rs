//! Checks, hashes, and locates or filters flat indices in one loop, where blocks are equal and a cell has one value.
//!
//! It fetches a line of the input with every few instructions, so the work is done while the memory is read. Loops of
//! their own fetch many lines at once, wait for them, and take twice as long.

use super::checksum::Checksum;
pub(super) use super::checksum::x86::GROUP;
use super::filter::{self, CHOSEN};
use super::rotation::MOST_RANGES;
use crate::plan::Tiling;
use bytemuck::{cast, cast_slice, pod_read_unaligned};
use coscatter_base::{Cells, Writes};
use coscatter_os::cpu::{Simd, prefetch_ahead};
use std::arch::x86_64::*;
use std::ops::Range;

#[inline(always)]
fn all(number: u32) -> __m256i {
    cast([number; 8])
}

/// Some writes that the loop can read.
#[derive(Clone, Copy)]
pub(super) struct Flat<'a> {
    /// The indices and the values, with the bytes of each.
    columns: [(&'a [u8], usize); 2],
    first_index: u32,
    cells: u32,
    block: u32,
    reciprocal: u32,
    ranks: u32,
    slot_bits: u32,
}

impl<'a> Flat<'a> {
    pub fn of(writes: &Writes<'a>, tiling: &Tiling) -> Option<Flat<'a>> {
        let (layout, (block, reciprocal)) = (tiling.layout(), tiling.short_divisor()?);
        let is_flat = tiling.is_narrow() && !layout.is_grid() && layout.components() == 1;
        // Sound indices of all four types then have the same low halves.
        let is_short = layout.cells().saturating_add(writes.first_index) <= 1 << 31;
        let indices = match writes.cells {
            Cells::U32(all) => (cast_slice(all), 4),
            Cells::I32(all) => (cast_slice(all), 4),
            Cells::U64(all) => (cast_slice(all), 8),
            Cells::I64(all) => (cast_slice(all), 8),
        };
        let values = writes.values.bytes();
        (is_flat && is_short && Simd::current() >= Simd::Avx2).then(|| Flat {
            columns: [indices, (values, values.len() / writes.values.shape().1.max(1))],
            first_index: writes.first_index as u32,
            cells: layout.cells() as u32,
            block,
            reciprocal,
            ranks: layout.ranks() as u32,
            slot_bits: tiling.shift(),
        })
    }

    /// Reads whole groups from write `first` on, until it has filled the `cells` or one has a bad index. Says how many writes.
    pub fn read(
        &self,
        first: usize,
        checksum: Option<&mut Checksum>,
        (cells, positions): (&mut [u32], &mut [u32]),
    ) -> usize {
        let end = first + cells.len().min(positions.len());
        self.read_into(first..end, checksum, All { flat: *self, cells, positions, count: 0 }).0
    }

    /// Likewise, but keeps only some cells and values, until another group might not fit. Also says how many it has kept.
    ///
    /// Those are all at these `offsets` of their blocks, and a few next to them, that lie in any `ranges` of cells. The `values` keep their width.
    pub fn read_window(
        &self,
        (writes, offsets): (Range<usize>, [u64; 2]),
        ranges: Option<&[Range<u64>]>,
        checksum: Option<&mut Checksum>,
        (cells, values): (&mut [u32], &mut [u64]),
    ) -> (usize, usize) {
        let block = u64::from(self.block);
        let [start, end] = offsets.map(|offset| (offset.min(block) << 32) / block + (1 << 32));
        let (fractions, reciprocal) = (start - SHORTFALL..end + 1, (1 << 48) / block);
        let reciprocal = cast([[(reciprocal >> 16) as u32; 8], [reciprocal as u32 & 0xffff; 8]]);
        let by_offset = Offsets { reciprocal, bounds: filter::bounds(&fractions) };
        let values = &mut values[..cells.len()];
        match (fractions.end - fractions.start <= u32::MAX.into(), ranges) {
            (true, None) => {
                self.read_into(writes, checksum, Window { chooser: by_offset, cells, values, count: 0 })
            }
            (is_part, Some(ranges)) => {
                let mut bounds = [[all(0); 2]; MOST_RANGES];
                bounds.iter_mut().zip(ranges).for_each(|(bounds, range)| *bounds = filter::bounds(range));
                let chooser = (is_part.then_some(by_offset), &bounds[..ranges.len()]);
                self.read_into(writes, checksum, Window { chooser, cells, values, count: 0 })
            }
            (false, None) => (0, 0),
        }
    }

    fn read_into<S: Sink>(
        &self,
        writes: Range<usize>,
        checksum: Option<&mut Checksum>,
        sink: S,
    ) -> (usize, usize) {
        let read = match self.columns.map(|(_, bytes)| bytes) {
            [4, 0] => Self::read_groups::<4, 0, S>,
            [4, 4] => Self::read_groups::<4, 4, S>,
            [4, _] => Self::read_groups::<4, 8, S>,
            [_, 0] => Self::read_groups::<8, 0, S>,
            [_, 4] => Self::read_groups::<8, 4, S>,
            [_, _] => Self::read_groups::<8, 8, S>,
        };
        // SAFETY: there is a `Flat` only where the processor has AVX2, and what comes with it.
        unsafe { read(self, writes, checksum, sink) }
    }

    #[target_feature(enable = "avx2,bmi2,popcnt")]
    fn read_groups<const INDEX_BYTES: usize, const VALUE_BYTES: usize, S: Sink>(
        &self,
        writes: Range<usize>,
        mut checksum: Option<&mut Checksum>,
        mut sink: S,
    ) -> (usize, usize) {
        let (mut next, mut kept) = (writes.start, 0);
        while next + GROUP <= writes.end && kept + GROUP <= sink.fill().end {
            // SAFETY: this function has AVX2, and the sink has room.
            let is_sound = unsafe {
                if let Some(checksum) = &mut checksum {
                    let mut lanes = checksum.begin_group();
                    let is_sound = self.read_group::<INDEX_BYTES, VALUE_BYTES>(
                        next,
                        &mut sink,
                        #[inline(always)]
                        |column, words| lanes[column].add(words),
                    );
                    is_sound.then(|| checksum.end_group(lanes)).is_some()
                } else {
                    self.read_group::<INDEX_BYTES, VALUE_BYTES>(next, &mut sink, |_, _| {})
                }
            };
            if !is_sound {
                break;
            }
            (next, kept) = (next + GROUP, sink.fill().start);
        }
        (next - writes.start, kept)
    }

    /// Gives `hash` the cells as column 0, and the values as column 1. False if any index is bad.
    ///
    /// # Safety
    /// The processor has AVX2, and the `sink` has room for a group.
    #[inline(always)]
    unsafe fn read_group<const INDEX_BYTES: usize, const VALUE_BYTES: usize>(
        &self,
        first: usize,
        sink: &mut impl Sink,
        mut hash: impl FnMut(usize, __m256i),
    ) -> bool {
        let indices = &self.columns[0].0[first * INDEX_BYTES..][..GROUP * INDEX_BYTES];
        let values = &self.columns[1].0[first * VALUE_BYTES..][..GROUP * VALUE_BYTES];
        let load = |bytes: &[u8], nth: usize| pod_read_unaligned::<__m256i>(&bytes[32 * nth..][..32]);
        let (mut greatest, mut highs) = (all(0), all(0));
        for at in 0..GROUP / 8 {
            prefetch_ahead(indices.as_chunks::<INDEX_BYTES>().0, 8 * at..8 * at + 1);
            match VALUE_BYTES {
                4 => prefetch_ahead(values.as_chunks::<4>().0, 8 * at..8 * at + 1),
                8 => prefetch_ahead(values.as_chunks::<8>().0, 8 * at..8 * at + 1),
                _ => {}
            }
            // SAFETY: the caller vouches for the instructions, which touch no memory.
            unsafe {
                let mut index = load(indices, at * INDEX_BYTES / 4);
                if INDEX_BYTES == 8 {
                    let others = load(indices, 2 * at + 1);
                    highs = _mm256_or_si256(highs, _mm256_or_si256(index, others));
                    index = _mm256_permute4x64_epi64::<0xd8>(cast(_mm256_shuffle_ps::<0x88>(
                        cast(index),
                        cast(others),
                    )));
                }
                let cell = _mm256_sub_epi32(index, all(self.first_index));
                greatest = _mm256_max_epu32(greatest, cell);
                hash(0, cell);
                let mut eight = [all(0); 2];
                for (nth, part) in eight[..VALUE_BYTES / 4].iter_mut().enumerate() {
                    *part = load(values, at * VALUE_BYTES / 4 + nth);
                    hash(1, *part);
                }
                sink.take::<VALUE_BYTES>(cell, eight);
            }
        }
        cast::<_, [u32; 8]>(greatest).into_iter().fold(0, u32::max) < self.cells
            && cast::<_, [u64; 4]>(highs).into_iter().fold(0, |all, it| all | it) >> 32 == 0
    }
}

/// What becomes of the writes that have been read.
trait Sink {
    /// How many it holds, up to how many it can.
    fn fill(&self) -> Range<usize>;

    /// Takes eight writes.
    ///
    /// # Safety
    /// The processor has AVX2, and there is room for all eight.
    unsafe fn take<const VALUE_BYTES: usize>(&mut self, cells: __m256i, values: [__m256i; 2]);
}

struct All<'a> {
    flat: Flat<'a>,
    cells: &'a mut [u32],
    positions: &'a mut [u32],
    count: usize,
}

impl Sink for All<'_> {
    #[inline(always)]
    fn fill(&self) -> Range<usize> {
        self.count..self.cells.len().min(self.positions.len())
    }

    #[inline(always)]
    unsafe fn take<const VALUE_BYTES: usize>(&mut self, cell: __m256i, _: [__m256i; 2]) {
        let flat = &self.flat;
        // SAFETY: the caller vouches for the instructions and the room.
        unsafe {
            let even = _mm256_shuffle_epi32::<0xf5>(_mm256_mul_epu32(cell, all(flat.reciprocal)));
            let odd = _mm256_mul_epu32(_mm256_shuffle_epi32::<0xf5>(cell), all(flat.reciprocal));
            let owner =
                _mm256_srlv_epi32(_mm256_blend_epi32::<0xaa>(even, odd), all((flat.block - 1).ilog2()));
            let offset = _mm256_sub_epi32(cell, _mm256_mullo_epi32(owner, all(flat.block)));
            let tiles = _mm256_and_si256(offset, all(u32::MAX << flat.slot_bits));
            let before = _mm256_add_epi32(
                _mm256_mullo_epi32(tiles, all(flat.ranks - 1)),
                _mm256_sllv_epi32(owner, all(flat.slot_bits)),
            );
            _mm256_storeu_si256(self.cells.as_mut_ptr().add(self.count).cast(), cell);
            _mm256_storeu_si256(
                self.positions.as_mut_ptr().add(self.count).cast(),
                _mm256_add_epi32(before, offset),
            );
        }
        self.count += 8;
    }
}

/// A cell times 48 bits of the reciprocal, without the least of the partial products, is its offset as a fraction of the block.
/// In units of 2^-32, that falls short by under 2^15 for the reciprocal's rounding, and under 2^16 for that product.
const SHORTFALL: u64 = 1 << 17;

trait Chooser {
    /// All ones in the lanes of the `cells` that a window has.
    ///
    /// # Safety
    /// The processor has AVX2.
    unsafe fn stays(&self, cells: __m256i) -> __m256i;
}

struct Offsets {
    /// Its first 32 bits, and the next 16.
    reciprocal: [__m256i; 2],
    bounds: [__m256i; 2],
}

impl Chooser for Offsets {
    #[inline(always)]
    unsafe fn stays(&self, cells: __m256i) -> __m256i {
        // SAFETY: the caller vouches for the instructions.
        unsafe {
            let fraction = _mm256_add_epi32(
                _mm256_mullo_epi32(cells, self.reciprocal[0]),
                _mm256_mullo_epi32(_mm256_srli_epi32::<16>(cells), self.reciprocal[1]),
            );
            filter::are_within(fraction, self.bounds)
        }
    }
}

/// With the bounds of some ranges of cells.
impl Chooser for (Option<Offsets>, &[[__m256i; 2]]) {
    #[inline(always)]
    unsafe fn stays(&self, cells: __m256i) -> __m256i {
        // SAFETY: the caller vouches for the instructions.
        unsafe {
            let mut stays = all(0);
            for &bounds in self.1 {
                stays = _mm256_or_si256(stays, filter::are_within(cells, bounds));
            }
            if let Some(offsets) = &self.0 { _mm256_and_si256(stays, offsets.stays(cells)) } else { stays }
        }
    }
}

struct Window<'a, C> {
    chooser: C,
    cells: &'a mut [u32],
    /// As many as cells.
    values: &'a mut [u64],
    count: usize,
}

/// For each choice of four lanes of 64 bits, the numbers of their halves.
static CHOSEN_HALVES: [[u32; 8]; 16] = {
    let (mut halves, mut at) = ([[0; 8]; 16], 0);
    while at < 16 * 8 {
        halves[at / 8][at % 8] = 2 * CHOSEN[at / 8][at % 8 / 2] as u32 + at as u32 % 2;
        at += 1;
    }
    halves
};

impl<C: Chooser> Sink for Window<'_, C> {
    #[inline(always)]
    fn fill(&self) -> Range<usize> {
        self.count..self.cells.len()
    }

    #[inline(always)]
    unsafe fn take<const VALUE_BYTES: usize>(&mut self, cells: __m256i, values: [__m256i; 2]) {
        // SAFETY: the caller vouches for the instructions and the room.
        unsafe {
            let (choice, lanes) = filter::choose(self.chooser.stays(cells));
            let pack = |to: *mut u8, all, lanes| {
                _mm256_storeu_si256(to.cast(), _mm256_permutevar8x32_epi32(all, lanes))
            };
            pack(self.cells.as_mut_ptr().add(self.count).cast(), cells, lanes);
            let to = self.values.as_mut_ptr().cast::<u8>().add(self.count * VALUE_BYTES);
            if VALUE_BYTES == 4 {
                pack(to, values[0], lanes);
            } else if VALUE_BYTES == 8 {
                pack(to, values[0], cast(CHOSEN_HALVES[choice % 16]));
                pack(
                    to.add(8 * (choice % 16).count_ones() as usize),
                    values[1],
                    cast(CHOSEN_HALVES[choice / 16]),
                );
            }
            self.count += choice.count_ones() as usize;
        }
    }
}
