//! [`Pair::add`] in four lanes. The compiler does not find this by itself, and eight lanes were slower.
//!
//! A group with a repeated slot or a leftover changes nothing, and is then added one by one.

use super::pair::{Pair, add_one};
use crate::combine::run::Entry;
use crate::combine::writes::{Writes, slot_mask};
use bytemuck::cast;
use coscatter_os::cpu::prefetch;
use std::arch::x86_64::*;

/// So many writes to one slot, judged by the first and the last, are worth adding in registers.
const STREAK: usize = 32;
/// How many writes ahead their pairs are fetched. Between two messages, the network's copies push a table out of the cache.
const TABLE_AHEAD: usize = 40;

/// Adds the writes four at a time, and returns how many it added.
#[target_feature(enable = "avx2,bmi1,bmi2")]
pub(super) fn add_fours(pairs: &mut [Pair], all: impl Writes, leftover: &mut dyn FnMut(Entry)) -> usize {
    // A copy that no other function sees, so that it stays in registers.
    let (mask, mut writes) = (slot_mask(pairs), all.split_at(0).1);
    while let Some(four) = writes.take::<4>() {
        if writes.len() >= TABLE_AHEAD + 4 {
            (TABLE_AHEAD..TABLE_AHEAD + 4).for_each(|at| prefetch(pairs.as_ptr(), writes.get(at).0 & mask));
        }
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
        for write in four {
            add_one(pairs, write, leftover);
        }
        if writes.len() >= STREAK && ((a ^ d) | (a ^ writes.get(STREAK - 1).0)) & mask == 0 {
            let done = all.len() - writes.len();
            writes = all.split_at(done + add_streak(pairs, a, all.split_at(done).1, leftover)).1;
        }
    }
    all.len() - writes.len()
}

/// Adds the first writes while they are all to `slot`, which is touched already. Returns how many it added.
///
/// In memory each would wait for the one before. Four sums in registers don't.
#[target_feature(enable = "avx2,bmi1,bmi2")]
#[inline(never)]
fn add_streak(pairs: &mut [Pair], slot: usize, all: impl Writes, leftover: &mut dyn FnMut(Entry)) -> usize {
    let (mask, mut writes, mut count) = (slot_mask(pairs), all.split_at(0).1, 0);
    let mut sums = (_mm256_setzero_pd(), _mm256_setzero_pd());
    while let Some(four) = writes.take::<4>()
        && four.iter().fold(0, |differ, write| differ | write.0 ^ slot) & mask == 0
        && let Some(more) = try_add(sums, four.map(|(_, word)| word))
    {
        (sums, count) = (more, count + 4);
    }
    // A lane has no more parts than it had terms, so there are no more leftovers than writes.
    let parts: [f64; 8] = cast([sums.0, _mm256_xor_pd(sums.1, _mm256_set1_pd(-0.0))]);
    for part in parts.into_iter().filter(|&part| part != 0.0) {
        add_one(pairs, (slot, part.to_bits()), leftover);
    }
    count
}

/// The four pairs after one more term each, unless any would have a leftover.
#[target_feature(enable = "avx2")]
#[inline]
fn try_add((old_high, minus_low): (__m256d, __m256d), terms: [u64; 4]) -> Option<(__m256d, __m256d)> {
    use _mm256_add_pd as add;
    use _mm256_cmp_pd as compare;
    use _mm256_sub_pd as sub;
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
