//! [`Pair::add`] in four lanes. The compiler does not find this by itself.

use super::pair::{Pair, add_one};
use crate::combine::run::Entry;
use crate::combine::writes::{Writes, slot_mask};
use crate::model::cpu::{SOON, prefetch};
use bytemuck::cast;
use std::arch::x86_64::{
    __m256d, _CMP_EQ_OQ, _mm256_add_pd as add, _mm256_and_pd as and, _mm256_castpd256_pd128 as first_half,
    _mm256_cmp_pd as compare, _mm256_extractf128_pd as half, _mm256_movemask_pd as signs,
    _mm256_set_m128d as join, _mm256_set1_pd as all, _mm256_sub_pd as sub, _mm256_unpackhi_pd as odd,
    _mm256_unpacklo_pd as even, _mm256_xor_pd as xor,
};

/// How many writes ahead a pair is fetched. A tile's pairs lie in the second-level cache at best.
const PAIRS_AHEAD: usize = 32;

/// Adds the writes four at a time, and returns the rest.
#[target_feature(enable = "avx2,bmi1,bmi2")]
#[inline]
pub(super) fn add_fours<W: Writes>(pairs: &mut [Pair], mut writes: W, leftover: &mut dyn FnMut(Entry)) -> W {
    let mask = slot_mask(pairs);
    while let Some(four) = writes.take::<4>() {
        if writes.len() >= PAIRS_AHEAD {
            (PAIRS_AHEAD - 4..PAIRS_AHEAD)
                .for_each(|at| prefetch::<SOON, _>(pairs.as_ptr(), writes.get(at).0 & mask));
        }
        let [a, b, c, d] = four.map(|(slot, _)| slot & mask);
        if a != b && a != c && a != d && b != c && b != d && c != d {
            let (ac, bd) = (join(cast(pairs[c]), cast(pairs[a])), join(cast(pairs[d]), cast(pairs[b])));
            if let Some((high, low)) = try_add((even(ac, bd), odd(ac, bd)), four.map(|(_, word)| word)) {
                let (ac, bd) = (even(high, low), odd(high, low));
                (pairs[a], pairs[b]) = (cast(first_half(ac)), cast(first_half(bd)));
                (pairs[c], pairs[d]) = (cast(half::<1>(ac)), cast(half::<1>(bd)));
                continue;
            }
        } else if writes.len() >= PAIRS_AHEAD && (a ^ d) | (a ^ writes.get(PAIRS_AHEAD - 1).0 & mask) == 0 {
            writes = add_streak(pairs, a, writes, leftover);
        }
        four.into_iter().for_each(|write| add_one(pairs, write, leftover));
    }
    writes
}

/// Adds the first writes while they are all to `slot`, and returns the rest.
///
/// In memory each would wait for the one before. Four sums in registers don't.
#[target_feature(enable = "avx2")]
#[inline(never)]
fn add_streak<W: Writes>(
    pairs: &mut [Pair],
    slot: usize,
    mut writes: W,
    leftover: &mut dyn FnMut(Entry),
) -> W {
    let (mask, mut sums, mut rest) = (slot_mask(pairs), (all(0.0), all(0.0)), writes);
    while let Some(four) = rest.take::<4>()
        && four.iter().fold(0, |differ, write| differ | write.0 ^ slot) & mask == 0
        && let Some(more) = try_add(sums, four.map(|(_, word)| word))
    {
        (sums, writes) = (more, rest);
    }
    // A lane has no more parts than it had terms, so there are no more leftovers than writes.
    for part in cast::<_, [f64; 8]>([sums.0, xor(sums.1, all(-0.0))]).into_iter().filter(|&part| part != 0.0)
    {
        add_one(pairs, (slot, part.to_bits()), leftover);
    }
    writes
}

/// The four pairs after one more term each, unless any would have a leftover.
#[target_feature(enable = "avx2")]
#[inline]
fn try_add((old_high, minus_low): (__m256d, __m256d), terms: [u64; 4]) -> Option<(__m256d, __m256d)> {
    let terms = cast::<_, __m256d>(terms);
    let high = add(old_high, terms);
    let term_part = sub(high, old_high);
    let remainder = add(sub(old_high, sub(high, term_part)), sub(terms, term_part));
    let low = sub(remainder, minus_low);
    let exact = and(
        compare::<_CMP_EQ_OQ>(add(low, minus_low), remainder),
        compare::<_CMP_EQ_OQ>(sub(remainder, low), minus_low),
    );
    (signs(exact) == 0b1111).then_some((high, xor(low, all(-0.0))))
}
