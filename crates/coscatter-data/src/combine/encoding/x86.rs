//! The loops that the compiler does not vectorise. Each does groups of eight, and plain code the rest.
//!
//! Eight numbers of one width take whole bytes, so all groups have them at the same places.

use super::bits::{Number, STEP, WINDOW_BYTES, mask};
use bytemuck::{cast, pod_read_unaligned};
use std::arch::x86_64::*;
use std::array::from_fn;

/// The bytes at which eight numbers begin, and the bits in those.
#[inline(always)]
fn places(first_bit: u32, bits: u32) -> ([usize; 8], [u64; 8]) {
    debug_assert!(first_bit < 8 && (8..=STEP).contains(&bits));
    let place = |nth: usize| (first_bit + nth as u32 * bits) as usize;
    (from_fn(|nth| place(nth) / 8 % 64), from_fn(|nth| place(nth) as u64 % 8))
}

/// Writes the low `bits` of the numbers after the first, which has ended at `first_bit` of `bytes`. Returns the groups done.
///
/// A number fills a byte at least, so each store needs only its own number and the one before, and none waits for another.
#[target_feature(enable = "avx2")]
pub(super) fn pack<N: Number>(mut numbers: &[N], bits: u32, mut bytes: &mut [u8], first_bit: u32) -> usize {
    let ((starts, shifts), groups) = (places(first_bit, bits), numbers.len().saturating_sub(1) / 8);
    let [up, down]: [[__m256i; 2]; 2] = cast([shifts, shifts.map(|shift| u64::from(bits) - shift)]);
    let mask = _mm256_set1_epi64x(mask(bits) as i64);
    let four = |at: &[N]| {
        _mm256_and_si256(cast::<[u64; 4], _>([at[0].into(), at[1].into(), at[2].into(), at[3].into()]), mask)
    };
    while let Some(nine) = numbers.first_chunk::<9>() {
        let window = &mut bytes[..WINDOW_BYTES];
        for half in 0..2 {
            let before = _mm256_srlv_epi64(four(&nine[4 * half..]), down[half]);
            let words: [u64; 4] =
                cast(_mm256_or_si256(_mm256_sllv_epi64(four(&nine[4 * half + 1..]), up[half]), before));
            for nth in 0..4 {
                window[starts[4 * half + nth]..][..8].copy_from_slice(&words[nth].to_le_bytes());
            }
        }
        (numbers, bytes) = (&numbers[8..], &mut bytes[bits as usize..]);
    }
    groups
}

/// Reads `bits` for each number, from `first_bit` of `bytes` on. Returns the groups done.
#[target_feature(enable = "avx2")]
pub(super) fn unpack<N: Number>(mut bytes: &[u8], first_bit: u32, numbers: &mut [N], bits: u32) -> usize {
    let ((starts, shifts), mask, mut groups) =
        (places(first_bit, bits), _mm256_set1_epi64x(mask(bits) as i64), 0);
    // Two numbers lie within sixteen bytes.
    let order =
        from_fn(|nth| 0x0706_0504_0302_0100 + (starts[nth] - starts[nth & !1]) as u64 * (u64::MAX / 0xff));
    let [order, down]: [[__m256i; 2]; 2] = cast([order, shifts]);
    for group in numbers.as_chunks_mut::<8>().0 {
        let Some(window) = bytes.first_chunk::<WINDOW_BYTES>() else { break };
        for half in 0..2 {
            let two = |nth: usize| pod_read_unaligned(&window[starts[4 * half + nth]..][..16]);
            let four = _mm256_shuffle_epi8(_mm256_set_m128i(two(2), two(0)), order[half]);
            let words: [u64; 4] = cast(_mm256_and_si256(_mm256_srlv_epi64(four, down[half]), mask));
            for nth in 0..4 {
                group[4 * half + nth] = N::cut(words[nth]);
            }
        }
        (bytes, groups) = (&bytes[bits as usize..], groups + 1);
    }
    groups
}

/// Replaces the gaps before positions with the positions. Returns the groups done.
#[target_feature(enable = "avx2")]
pub(super) fn add_up(gaps: &mut [u32]) -> usize {
    let (mut before, one, last) = (_mm256_set1_epi32(-1), _mm256_set1_epi32(1), _mm256_set1_epi32(7));
    for group in gaps.as_chunks_mut::<8>().0 {
        let mut sums = _mm256_add_epi32(cast(*group), one);
        sums = _mm256_add_epi32(sums, _mm256_slli_si256::<4>(sums));
        sums = _mm256_add_epi32(sums, _mm256_slli_si256::<8>(sums));
        sums =
            _mm256_add_epi32(sums, _mm256_shuffle_epi32::<0xff>(_mm256_permute2x128_si256::<8>(sums, sums)));
        *group = cast(_mm256_add_epi32(sums, before));
        before = _mm256_add_epi32(before, _mm256_permutevar8x32_epi32(sums, last));
    }
    gaps.len() / 8
}
