//! What a pass keeps: a range of positions, by branch-free compaction in place, and some grains of cells, by a bitmap.

use crate::plan::Lane;
use coscatter_os::cpu::Simd;
use std::ops::Range;
#[cfg(target_arch = "x86_64")]
use {bytemuck::cast, std::arch::x86_64::*};

/// Some of the equal parts of an array.
pub(super) struct Grains {
    /// The logarithm of the cells in each.
    pub shift: u32,
    pub bits: Vec<u32>,
}

impl Grains {
    /// None of so many.
    pub fn new(shift: u32, count: usize) -> Grains {
        Grains { shift, bits: vec![0; count.div_ceil(32)] }
    }

    /// Takes whether it has each.
    pub fn choose(&mut self, chosen: impl Iterator<Item = bool>) {
        self.bits.fill(0);
        chosen.enumerate().for_each(|(grain, has)| self.bits[grain / 32] |= u32::from(has) << (grain % 32));
    }

    /// Puts the `positions` of the `cells` that it lacks beyond any window. Each cell has as many.
    #[inline(always)]
    pub fn exclude_others<L: Lane>(&self, cells: &[L], positions: &mut [L]) {
        let components = positions.len() / cells.len();
        for (positions, &cell) in positions.chunks_exact_mut(components).zip(cells) {
            let grain = (cell.into() >> self.shift) as usize;
            let beyond = L::truncate(u64::from(self.bits[grain / 32] >> (grain % 32) & 1).wrapping_sub(1));
            positions.iter_mut().for_each(|position| *position = beyond.max(*position));
        }
    }

    /// A bit for each of the `cells` that it has. Those beyond the array may have either.
    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2")]
    #[inline]
    pub fn choice(&self, cells: __m256i) -> usize {
        let grains = _mm256_srl_epi32(cells, _mm_cvtsi32_si128(self.shift as i32));
        let words = _mm256_min_epu32(_mm256_srli_epi32::<5>(grains), cast([self.bits.len() as u32 - 1; 8]));
        // SAFETY: an array has a cell, and so `bits` has a word. No index lies beyond the last.
        let words = unsafe { _mm256_i32gather_epi32::<4>(self.bits.as_ptr().cast(), words) };
        _mm256_movemask_ps(cast(_mm256_sllv_epi32(words, _mm256_andnot_si256(grains, cast([31; 8])))))
            as usize
    }
}

/// Moves the positions that lie in `window` to the front, lists the `places` that they had, and counts them.
#[inline(always)]
pub(super) fn filter<L: Lane>(
    simd: Simd,
    positions: &mut [L],
    window: &Range<u64>,
    places: &mut [u32],
) -> usize {
    debug_assert!(simd <= Simd::best());
    let places = &mut places[..positions.len()];
    let (read, mut kept) = match simd {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: `with_simd` names a set only where the processor has it, and both include AVX2.
        Simd::Avx2 | Simd::Avx512 if size_of::<L>() == 4 => unsafe {
            filter_eights(bytemuck::cast_slice_mut(positions), window, places)
        },
        _ => (0, 0),
    };
    // Which positions stay is a coin toss, so there is no branch.
    for at in read..positions.len() {
        let position = positions[at];
        (positions[kept], places[kept]) = (position, at as u32);
        kept += usize::from(position.into().wrapping_sub(window.start) < window.end - window.start);
    }
    kept
}

/// For each choice of lanes, their numbers.
#[cfg(target_arch = "x86_64")]
pub(super) static CHOSEN: [[u8; 8]; 256] = {
    let (mut chosen, mut at) = ([[0; 8]; 256], 0usize);
    while at < 256 * 8 {
        let (choice, lane) = (at / 8, at % 8);
        chosen[choice][(choice % (1 << lane)).count_ones() as usize] = lane as u8;
        at += 1;
    }
    chosen
};

/// A window's start and width. AVX2 compares only signed numbers, so both have their top bits flipped.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub(super) fn bounds(window: &Range<u64>) -> [__m256i; 2] {
    cast([[window.start as u32 ^ 1 << 31; 8], [(window.end - window.start) as u32 ^ 1 << 31; 8]])
}

/// A bit for each of the `positions` that lies within the [`bounds`].
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
#[inline]
pub(super) fn choice(positions: __m256i, [start, width]: [__m256i; 2]) -> usize {
    _mm256_movemask_ps(cast(_mm256_cmpgt_epi32(width, _mm256_sub_epi32(positions, start)))) as usize % 256
}

/// The numbers of the lanes of a choice.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
#[inline]
pub(super) fn lanes(choice: usize) -> __m256i {
    _mm256_cvtepu8_epi32(cast([CHOSEN[choice % 256], [0; 8]]))
}

/// [`filter`] for all whole groups of eight. Says how many it has read, and kept.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,popcnt")]
fn filter_eights(positions: &mut [u32], window: &Range<u64>, places: &mut [u32]) -> (usize, usize) {
    let (count, mut kept, mut first) = (positions.len().min(places.len()) / 8 * 8, 0, _mm256_setzero_si256());
    let bounds = bounds(window);
    for at in (0..count).step_by(8) {
        // SAFETY: `kept <= at`, and both slices have eight items from `at` on.
        unsafe {
            let eight = _mm256_loadu_si256(positions.as_ptr().add(at).cast());
            let choice = choice(eight, bounds);
            let lanes = lanes(choice);
            let packed = _mm256_permutevar8x32_epi32(eight, lanes);
            _mm256_storeu_si256(positions.as_mut_ptr().add(kept).cast(), packed);
            _mm256_storeu_si256(places.as_mut_ptr().add(kept).cast(), _mm256_add_epi32(lanes, first));
            (kept, first) = (kept + choice.count_ones() as usize, _mm256_add_epi32(first, cast([8; 8])));
        }
    }
    (count, kept)
}
