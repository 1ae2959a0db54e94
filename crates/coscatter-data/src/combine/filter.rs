//! A range filter over two columns, by branch-free compaction in place.

use coscatter_os::cpu::Simd;
use std::ops::Range;

/// The room that the columns need beyond their entries, since a vector is loaded and stored whole.
pub const FILTER_SLACK: usize = 8;

/// Moves those of the first `count` entries whose positions lie in `window` to the front, and says how many. Positions have 63 bits.
#[inline(always)]
pub fn filter(
    simd: Simd,
    positions: &mut [u64],
    words: &mut [u64],
    count: usize,
    window: &Range<u64>,
) -> usize {
    debug_assert!(simd <= Simd::best());
    match simd {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: `with_simd` names this set only where the processor has it.
        Simd::Avx512 => unsafe { compact_with_avx512(positions, words, count, window) },
        #[cfg(target_arch = "x86_64")]
        // SAFETY: likewise.
        Simd::Avx2 => unsafe { compact_with_avx2(positions, words, count, window) },
        _ => compact(positions, words, count, window),
    }
}

/// Which entries stay is a coin toss, so there is no branch.
#[inline(always)]
fn compact(positions: &mut [u64], words: &mut [u64], count: usize, window: &Range<u64>) -> usize {
    let (positions, words, mut kept) = (&mut positions[..count], &mut words[..count], 0);
    for at in 0..count {
        let position = positions[at];
        (positions[kept], words[kept]) = (position, words[at]);
        kept += usize::from(position.wrapping_sub(window.start) < window.end - window.start);
    }
    kept
}

/// [`compact`], four at a time.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,popcnt")]
fn compact_with_avx2(positions: &mut [u64], words: &mut [u64], count: usize, window: &Range<u64>) -> usize {
    use bytemuck::cast;
    use std::arch::x86_64::{
        _mm256_andnot_si256, _mm256_movemask_pd, _mm256_permutevar8x32_epi32, _mm256_sub_epi64,
    };
    /// For each choice of lanes, the numbers of their halves.
    const ORDERS: [[u32; 8]; 16] = {
        let (mut orders, mut at) = ([[0; 8]; 16], 0u32);
        while at < 16 * 8 {
            let (choice, half) = (at / 8, at % 8);
            let lanes_before = (choice % (1 << (half / 2))).count_ones();
            orders[choice as usize][(2 * lanes_before + half % 2) as usize] = half;
            at += 1;
        }
        orders
    };
    let (start, end, mut kept) = (cast([window.start; 4]), cast([window.end; 4]), 0);
    positions[count..count + 4].fill(window.end);
    let (positions, words) = (&mut positions[..count + 4], &mut words[..count + 4]);
    for at in (0..count).step_by(4) {
        let load = |all: &[u64]| bytemuck::pod_read_unaligned(bytemuck::cast_slice(&all[at..at + 4]));
        let (four, their_words) = (load(positions), load(words));
        let signs = _mm256_andnot_si256(_mm256_sub_epi64(four, start), _mm256_sub_epi64(four, end));
        let keep = _mm256_movemask_pd(cast(signs)) as usize;
        for (all, vector) in [(&mut *positions, four), (&mut *words, their_words)] {
            let packed = _mm256_permutevar8x32_epi32(vector, cast(ORDERS[keep % 16]));
            all[kept..kept + 4].copy_from_slice(&cast::<_, [u64; 4]>(packed));
        }
        kept += keep.count_ones() as usize;
    }
    kept
}

/// [`compact`], eight at a time.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f,popcnt")]
fn compact_with_avx512(positions: &mut [u64], words: &mut [u64], count: usize, window: &Range<u64>) -> usize {
    use bytemuck::cast;
    use std::arch::x86_64::{
        __m512i, _mm512_cmplt_epu64_mask, _mm512_maskz_compress_epi64, _mm512_sub_epi64,
    };
    let (start, width, mut kept) = (cast([window.start; 8]), cast([window.end - window.start; 8]), 0);
    for at in (0..count).step_by(8) {
        let load =
            |all: &[u64]| -> __m512i { bytemuck::pod_read_unaligned(bytemuck::cast_slice(&all[at..at + 8])) };
        let (eight, their_words) = (load(positions), load(words));
        let present = (0xffu32 >> (at + 8).saturating_sub(count)) as u8;
        let keep = _mm512_cmplt_epu64_mask(_mm512_sub_epi64(eight, start), width) & present;
        for (all, vector) in [(&mut *positions, eight), (&mut *words, their_words)] {
            all[kept..kept + 8]
                .copy_from_slice(&cast::<_, [u64; 8]>(_mm512_maskz_compress_epi64(keep, vector)));
        }
        kept += keep.count_ones() as usize;
    }
    kept
}
