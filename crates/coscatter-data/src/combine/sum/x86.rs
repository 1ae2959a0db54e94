//! [`Scale::split`] in four lanes, and the additions that follow it. The compiler does not find these by itself.

use super::limbs::{Limbs, Scale};
use crate::combine::writes::{Writes, slot_mask};
use bytemuck::cast;
use coscatter_os::cpu::prefetch;
use std::arch::x86_64::*;

/// What each of four terms adds to its slot, and a bit for each for which that is right.
#[target_feature(enable = "avx2")]
#[inline]
pub fn split_four(scale: Scale, terms: __m256d) -> ([__m128i; 4], i32) {
    let (high, low, offsets) = (_mm256_set1_pd(scale.high), _mm256_set1_pd(scale.low), scale.offsets());
    let upper = _mm256_add_pd(terms, high);
    let rest = _mm256_sub_pd(terms, _mm256_sub_pd(upper, high));
    let lower = _mm256_add_pd(rest, low);
    let fits = _mm256_and_pd(
        _mm256_cmp_pd::<_CMP_EQ_OQ>(_mm256_sub_pd(lower, low), rest),
        _mm256_cmp_pd::<_CMP_LT_OQ>(
            _mm256_andnot_pd(_mm256_set1_pd(-0.0), terms),
            _mm256_set1_pd(scale.limit),
        ),
    );
    let highs = _mm256_sub_epi64(cast(upper), _mm256_set1_epi64x(offsets[0]));
    let lows = _mm256_sub_epi64(cast(lower), _mm256_set1_epi64x(offsets[1]));
    let [a, c]: [__m128i; 2] = cast(_mm256_unpacklo_epi64(highs, lows));
    let [b, d]: [__m128i; 2] = cast(_mm256_unpackhi_epi64(highs, lows));
    ([a, b, c, d], _mm256_movemask_pd(fits))
}

/// Adds the writes four at a time, up to the first four of which any does not fit. Returns how many, and the `|` of their low limbs.
#[target_feature(enable = "avx2,bmi1,bmi2")]
pub(super) fn add_fours(
    sums: &mut [Limbs],
    scale: Scale,
    writes: impl Writes,
    mut mark: impl FnMut(usize),
) -> (usize, i64) {
    let (mask, start, mut any) = (slot_mask(sums), sums.as_ptr(), _mm_setzero_si128());
    let count = writes.in_groups(
        |slot| prefetch(start, slot & mask),
        |four: [_; 4]| {
            let (terms, 0b1111) = split_four(scale, cast([four[0].1, four[1].1, four[2].1, four[3].1]))
            else {
                return false;
            };
            let mut add = |slot: usize, term| {
                let more = _mm_add_epi64(cast(sums[slot & mask]), term);
                (sums[slot & mask], any) = (cast(more), _mm_or_si128(any, more));
                mark(slot & mask);
            };
            // In one slot, each addition would wait for the store of the last.
            if four[0].0 == four[3].0 && four[0].0 == four[1].0 && four[0].0 == four[2].0 {
                std::hint::cold_path();
                add(
                    four[0].0,
                    _mm_add_epi64(_mm_add_epi64(terms[0], terms[1]), _mm_add_epi64(terms[2], terms[3])),
                );
            } else {
                for at in 0..4 {
                    add(four[at].0, terms[at]);
                }
            }
            true
        },
    );
    (count, _mm_extract_epi64::<1>(any))
}

/// Splits all but the last few `values`. Returns how many, and whether all of those fit.
#[target_feature(enable = "avx2")]
pub fn split_fours<T: Copy + Into<f64>>(scale: Scale, values: &[T], terms: &mut [Limbs]) -> (usize, bool) {
    let mut all_fit = 0b1111;
    for (values, terms) in values.as_chunks::<4>().0.iter().zip(terms.as_chunks_mut::<4>().0) {
        let (four, fit) = split_four(
            scale,
            cast::<[f64; 4], _>([values[0].into(), values[1].into(), values[2].into(), values[3].into()]),
        );
        (*terms, all_fit) = (cast(four), all_fit & fit);
    }
    (values.len() / 4 * 4, all_fit == 0b1111)
}

/// The same, eight at a time.
#[target_feature(enable = "avx512f,avx512dq")]
#[inline]
pub fn split_eights<T: Copy + Into<f64>>(scale: Scale, values: &[T], terms: &mut [Limbs]) -> (usize, bool) {
    let [high, low, limit] =
        [_mm512_set1_pd(scale.high), _mm512_set1_pd(scale.low), _mm512_set1_pd(scale.limit)];
    let (offsets, mut all_fit) = (scale.offsets(), u8::MAX);
    let halves: [__m512i; 2] = cast([0_i64, 8, 1, 9, 2, 10, 3, 11, 4, 12, 5, 13, 6, 14, 7, 15]);
    for (values, terms) in values.as_chunks::<8>().0.iter().zip(terms.as_chunks_mut::<8>().0) {
        let mut wide = [0.0; 8];
        (0..8).for_each(|at| wide[at] = values[at].into());
        let eight: __m512d = cast(wide);
        let upper = _mm512_add_pd(eight, high);
        let rest = _mm512_sub_pd(eight, _mm512_sub_pd(upper, high));
        let lower = _mm512_add_pd(rest, low);
        let is_exact = _mm512_cmp_pd_mask::<_CMP_EQ_OQ>(_mm512_sub_pd(lower, low), rest);
        all_fit &= _mm512_mask_cmp_pd_mask::<_CMP_LT_OQ>(is_exact, _mm512_abs_pd(eight), limit);
        let highs = _mm512_sub_epi64(cast(upper), _mm512_set1_epi64(offsets[0]));
        let lows = _mm512_sub_epi64(cast(lower), _mm512_set1_epi64(offsets[1]));
        *terms = cast([
            _mm512_permutex2var_epi64(highs, halves[0], lows),
            _mm512_permutex2var_epi64(highs, halves[1], lows),
        ]);
    }
    (values.len() / 8 * 8, all_fit == u8::MAX)
}
