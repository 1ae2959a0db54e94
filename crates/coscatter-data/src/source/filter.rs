//! A range filter, by branch-free compaction in place.

use crate::plan::Lane;
use coscatter_os::cpu::Simd;
use std::ops::Range;
#[cfg(target_arch = "x86_64")]
use {bytemuck::cast, std::arch::x86_64::*};

/// Puts the `positions` of the `cells` that lie in none of some `ranges` beyond any window. Each cell has as many.
#[inline(always)]
pub(super) fn exclude_others<L: Lane>(ranges: &[Range<u64>], cells: &[L], positions: &mut [L]) {
    const GROUP: usize = 64;
    let components = positions.len() / cells.len();
    for (cells, positions) in cells.chunks(GROUP).zip(positions.chunks_mut(GROUP * components)) {
        let mut least = [L::truncate(u64::MAX); GROUP];
        for [start, end] in ranges.iter().map(|range| [range.start, range.end].map(L::truncate)) {
            for (least, &cell) in least.iter_mut().zip(cells) {
                *least = if (start <= cell) & (cell < end) { L::from(0) } else { *least };
            }
        }
        match components {
            1 => positions.iter_mut().zip(least).for_each(|(it, least)| *it = least.max(*it)),
            _ => positions.chunks_mut(components).zip(least).for_each(|(all, least)| {
                all.iter_mut().for_each(|it| *it = least.max(*it));
            }),
        }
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

/// All ones in the lanes of the `positions` that lie within the [`bounds`].
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
#[inline]
pub(super) fn are_within(positions: __m256i, [start, width]: [__m256i; 2]) -> __m256i {
    _mm256_cmpgt_epi32(width, _mm256_sub_epi32(positions, start))
}

/// A bit for each lane that `stays`, and the numbers of those.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
#[inline]
pub(super) fn choose(stays: __m256i) -> (usize, __m256i) {
    let choice = _mm256_movemask_ps(cast(stays)) as usize % 256;
    (choice, _mm256_cvtepu8_epi32(cast([CHOSEN[choice], [0; 8]])))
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
            let (choice, lanes) = choose(are_within(eight, bounds));
            let packed = _mm256_permutevar8x32_epi32(eight, lanes);
            _mm256_storeu_si256(positions.as_mut_ptr().add(kept).cast(), packed);
            _mm256_storeu_si256(places.as_mut_ptr().add(kept).cast(), _mm256_add_epi32(lanes, first));
            (kept, first) = (kept + choice.count_ones() as usize, _mm256_add_epi32(first, cast([8; 8])));
        }
    }
    (count, kept)
}
