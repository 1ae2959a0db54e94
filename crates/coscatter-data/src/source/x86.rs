//! Checks, hashes and locates flat indices in one loop, where blocks are equal and a cell has one value.
//!
//! It fetches a line of the input with every few instructions, so the work is done while the memory is read. Loops of
//! their own fetch many lines at once, wait for them, and take twice as long.

use super::checksum::Checksum;
pub(super) use super::checksum::x86::GROUP;
use crate::plan::Tiling;
use bytemuck::{cast, cast_slice, pod_read_unaligned};
use coscatter_base::{Cells, Writes};
use coscatter_os::cpu::{Simd, prefetch_far};
use std::arch::x86_64::*;

const WRITES_AHEAD: usize = 768;

/// Some writes that the loop can read.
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
        let read = match self.columns.map(|(_, bytes)| bytes) {
            [4, 0] => Self::read_groups::<4, 0>,
            [4, 4] => Self::read_groups::<4, 4>,
            [4, _] => Self::read_groups::<4, 8>,
            [_, 0] => Self::read_groups::<8, 0>,
            [_, 4] => Self::read_groups::<8, 4>,
            [_, _] => Self::read_groups::<8, 8>,
        };
        // SAFETY: there is a `Flat` only where the processor has AVX2.
        unsafe { read(self, first, checksum, cells, positions) }
    }

    #[target_feature(enable = "avx2")]
    fn read_groups<const INDEX_BYTES: usize, const VALUE_BYTES: usize>(
        &self,
        first: usize,
        mut checksum: Option<&mut Checksum>,
        cells: &mut [u32],
        positions: &mut [u32],
    ) -> usize {
        let mut next = first;
        for to in cells.as_chunks_mut().0.iter_mut().zip(positions.as_chunks_mut().0) {
            // SAFETY: this function has AVX2.
            let is_sound = unsafe {
                if let Some(checksum) = &mut checksum {
                    let mut lanes = checksum.begin_group();
                    let is_sound = self.read_group::<INDEX_BYTES, VALUE_BYTES>(
                        next,
                        to,
                        #[inline(always)]
                        |column, words| lanes[column].add(words),
                    );
                    is_sound.then(|| checksum.end_group(lanes)).is_some()
                } else {
                    self.read_group::<INDEX_BYTES, VALUE_BYTES>(next, to, |_, _| {})
                }
            };
            if !is_sound {
                break;
            }
            next += GROUP;
        }
        next - first
    }

    /// Gives `hash` the cells as column 0, and the values as column 1. False if any index is bad.
    ///
    /// # Safety
    /// The processor has AVX2.
    #[inline(always)]
    unsafe fn read_group<const INDEX_BYTES: usize, const VALUE_BYTES: usize>(
        &self,
        first: usize,
        (cells, positions): (&mut [u32; GROUP], &mut [u32; GROUP]),
        mut hash: impl FnMut(usize, __m256i),
    ) -> bool {
        let indices = &self.columns[0].0[first * INDEX_BYTES..][..GROUP * INDEX_BYTES];
        let values = &self.columns[1].0[first * VALUE_BYTES..][..GROUP * VALUE_BYTES];
        let all = |number: u32| cast::<_, __m256i>([number; 8]);
        let load = |bytes: &[u8], nth: usize| pod_read_unaligned::<__m256i>(&bytes[32 * nth..][..32]);
        let (mut greatest, mut highs, shift) = (all(0), all(0), all((self.block - 1).ilog2()));
        for at in 0..GROUP / 8 {
            prefetch_far(indices.as_ptr(), (8 * at + WRITES_AHEAD) * INDEX_BYTES);
            if VALUE_BYTES > 0 {
                prefetch_far(values.as_ptr(), (8 * at + WRITES_AHEAD) * VALUE_BYTES);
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
                for nth in 0..VALUE_BYTES / 4 {
                    hash(1, load(values, at * VALUE_BYTES / 4 + nth));
                }
                let even = _mm256_shuffle_epi32::<0xf5>(_mm256_mul_epu32(cell, all(self.reciprocal)));
                let odd = _mm256_mul_epu32(_mm256_shuffle_epi32::<0xf5>(cell), all(self.reciprocal));
                let owner = _mm256_srlv_epi32(_mm256_blend_epi32::<0xaa>(even, odd), shift);
                let offset = _mm256_sub_epi32(cell, _mm256_mullo_epi32(owner, all(self.block)));
                let tiles = _mm256_and_si256(offset, all(u32::MAX << self.slot_bits));
                let before = _mm256_add_epi32(
                    _mm256_mullo_epi32(tiles, all(self.ranks - 1)),
                    _mm256_sllv_epi32(owner, all(self.slot_bits)),
                );
                cells.as_chunks_mut::<8>().0[at] = cast(cell);
                positions.as_chunks_mut::<8>().0[at] = cast(_mm256_add_epi32(before, offset));
            }
        }
        cast::<_, [u32; 8]>(greatest).into_iter().fold(0, u32::max) < self.cells
            && cast::<_, [u64; 4]>(highs).into_iter().fold(0, |all, it| all | it) >> 32 == 0
    }
}
