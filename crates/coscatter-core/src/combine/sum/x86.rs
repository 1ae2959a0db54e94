//! [`Pair::add`] in four and eight lanes. The compiler does not find this by itself.
//!
//! A group with a repeated slot or a leftover changes nothing, and is then added one by one.

use super::pair::{Pair, add_one};
use crate::combine::run::Entry;
use crate::combine::writes::{Writes, slot_mask};
use bytemuck::cast;
use std::arch::x86_64::*;

/// So many writes to one slot, judged by the first and the last, are worth adding in registers.
const STREAK: usize = 32;

/// Adds the writes four at a time, and returns how many it added.
#[target_feature(enable = "avx2,bmi1,bmi2")]
pub(super) fn add_fours(pairs: &mut [Pair], all: impl Writes, leftover: &mut dyn FnMut(Entry)) -> usize {
    let (mask, mut writes) = (slot_mask(pairs), all.split_at(0).1);
    while let Some(four) = writes.take::<4>() {
        let [a, b, c, d] = four.map(|(slot, _)| slot & mask);
        if a != b && a != c && a != d && b != c && b != d && c != d {
            let ac = _mm256_set_m128d(cast(pairs[c]), cast(pairs[a]));
            let bd = _mm256_set_m128d(cast(pairs[d]), cast(pairs[b]));
            let old = (_mm256_unpacklo_pd(ac, bd), _mm256_unpackhi_pd(ac, bd));
            if let Some((high, low)) = try_add(old, four.map(|(_, word)| word)) {
                [pairs[a], pairs[c]] = cast(_mm256_unpacklo_pd(high, low));
                [pairs[b], pairs[d]] = cast(_mm256_unpackhi_pd(high, low));
                continue;
            }
        }
        let done = all.len() - writes.len() - 4;
        writes = all.split_at(done + add_slowly::<4>(pairs, all.split_at(done).1, leftover)).1;
    }
    all.len() - writes.len()
}

/// Adds the writes eight at a time, and returns how many it added.
#[target_feature(enable = "avx2,bmi1,bmi2,avx512f,avx512bw,avx512cd,avx512dq,avx512vl")]
pub(super) fn add_eights(pairs: &mut [Pair], all: impl Writes, leftover: &mut dyn FnMut(Entry)) -> usize {
    let (mask, mut writes) = (slot_mask(pairs), all.split_at(0).1);
    while let Some(eight) = writes.take_part::<8>() {
        // SAFETY: this function has the features.
        let (slots, terms) = unsafe { eight.vectors() };
        let repeats = _mm256_conflict_epi32(_mm256_and_si256(slots, _mm256_set1_epi32(mask as i32)));
        let [a, b, c, d, e, f, g, h] = [0, 1, 2, 3, 4, 5, 6, 7].map(|at| eight.get(at).0 & mask);
        let (evens, odds) =
            (cast([pairs[a], pairs[c], pairs[e], pairs[g]]), cast([pairs[b], pairs[d], pairs[f], pairs[h]]));
        let (old_high, minus_low) = (_mm512_unpacklo_pd(evens, odds), _mm512_unpackhi_pd(evens, odds));
        let high = _mm512_add_pd(old_high, terms);
        let term_part = _mm512_sub_pd(high, old_high);
        let remainder = _mm512_add_pd(
            _mm512_sub_pd(old_high, _mm512_sub_pd(high, term_part)),
            _mm512_sub_pd(terms, term_part),
        );
        let low = _mm512_sub_pd(remainder, minus_low);
        let fits = _mm512_cmpeq_pd_mask(_mm512_add_pd(low, minus_low), remainder)
            & _mm512_cmpeq_pd_mask(_mm512_sub_pd(remainder, low), minus_low);
        if _mm256_testz_si256(repeats, repeats) == 1 && fits == u8::MAX {
            let minus_low = _mm512_xor_pd(low, _mm512_set1_pd(-0.0));
            [pairs[a], pairs[c], pairs[e], pairs[g]] = cast(_mm512_unpacklo_pd(high, minus_low));
            [pairs[b], pairs[d], pairs[f], pairs[h]] = cast(_mm512_unpackhi_pd(high, minus_low));
        } else {
            let done = all.len() - writes.len() - 8;
            writes = all.split_at(done + add_slowly::<8>(pairs, all.split_at(done).1, leftover)).1;
        }
    }
    all.len() - writes.len()
}

/// Adds the first `N` writes one by one, or a longer streak to one slot. Returns how many it added.
#[target_feature(enable = "avx2,bmi1,bmi2")]
#[inline(never)]
fn add_slowly<const N: usize>(
    pairs: &mut [Pair],
    all: impl Writes,
    leftover: &mut dyn FnMut(Entry),
) -> usize {
    let (mask, mut writes) = (slot_mask(pairs), all.split_at(0).1);
    let slot = all.get(0).0;
    if all.len() >= STREAK && ((slot ^ all.get(1).0) | (slot ^ all.get(STREAK - 1).0)) & mask == 0 {
        // In memory each write would wait for the one before. Four sums in registers don't.
        let (mut sums, mut rest) = ((_mm256_setzero_pd(), _mm256_setzero_pd()), writes);
        while let Some(four) = rest.take::<4>()
            && four.iter().fold(0, |differ, write| differ | write.0 ^ slot) & mask == 0
            && let Some(more) = try_add(sums, four.map(|(_, word)| word))
        {
            (sums, writes) = (more, rest);
        }
        // A lane has no more parts than it had terms, so there are no more leftovers than writes.
        let parts: [f64; 8] = cast([sums.0, _mm256_xor_pd(sums.1, _mm256_set1_pd(-0.0))]);
        for part in parts.into_iter().filter(|&part| part != 0.0) {
            add_one(pairs, (slot, part.to_bits()), leftover);
        }
        if writes.len() < all.len() {
            // The streak may have cancelled, and has touched its slot all the same.
            pairs[slot & mask].add(0);
        }
    }
    if let Some(group) = writes.take::<N>() {
        for write in group {
            add_one(pairs, write, leftover);
        }
    }
    all.len() - writes.len()
}

/// The four pairs after one more term each, unless any would have a leftover.
#[target_feature(enable = "avx2")]
#[inline]
fn try_add((old_high, minus_low): (__m256d, __m256d), terms: [u64; 4]) -> Option<(__m256d, __m256d)> {
    use {_mm256_add_pd as add, _mm256_cmp_pd as compare, _mm256_sub_pd as sub};
    let terms = cast::<_, __m256d>(terms);
    let high = add(old_high, terms);
    let term_part = sub(high, old_high);
    let remainder = add(sub(old_high, sub(high, term_part)), sub(terms, term_part));
    let low = sub(remainder, minus_low);
    let exact = _mm256_and_pd(
        compare::<_CMP_EQ_OQ>(add(low, minus_low), remainder),
        compare::<_CMP_EQ_OQ>(sub(remainder, low), minus_low),
    );
    (_mm256_movemask_pd(exact) == 0b1111).then_some((high, _mm256_xor_pd(low, _mm256_set1_pd(-0.0))))
}
