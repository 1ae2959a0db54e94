//! A sum that is held exactly in two doubles.

use super::Vectors;
use super::wide::round_to_f32;
use crate::combine::element::SIGN;
use crate::model::Type;
use bytemuck::{Pod, Zeroable};

/// The rounded sum, and exactly what the rounding lost. The latter is NaN if anything is not finite.
#[inline(always)]
pub(super) fn two_sum(a: f64, b: f64) -> (f64, f64) {
    let sum = a + b;
    let b_part = sum - a;
    (sum, (a - (sum - b_part)) + (b - b_part))
}

#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Pair {
    pub high: f64,
    pub low: f64,
}

impl Pair {
    /// Marks a slot that has gone wide. No term fits it, so the common path needs no test of its own.
    pub const WIDE: Pair = Pair { high: f64::NAN, low: 0.0 };

    /// Adds `term` if the sum still fits a pair, and says whether it did.
    #[inline(always)]
    pub fn try_add(&mut self, term: f64) -> bool {
        let (high, remainder) = two_sum(self.high, term);
        let (low, lost) = two_sum(self.low, remainder);
        if lost == 0.0 {
            *self = Pair { high, low };
        }
        lost == 0.0
    }

    /// Adds a term to each of four pairs if all the sums still fit, and says whether it did. It may refuse.
    #[inline(always)]
    pub fn try_add_four(vectors: Option<Vectors>, pairs: [&mut Pair; 4], terms: [u64; 4]) -> bool {
        match vectors {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: only a processor with AVX2 gives out `Vectors`.
            Some(_) => unsafe { try_add_with_avx2(pairs, terms) },
            _ => false,
        }
    }

    /// The word of the sum, rounded once to the nearest value of `ty`.
    #[inline(always)]
    pub fn round(self, ty: Type) -> u64 {
        let (sum, lost) = two_sum(self.high, self.low);
        if ty == Type::F64 {
            return sum.to_bits();
        }
        let inexact = lost.abs() > 0.0;
        let overshot = inexact && (sum.to_bits() ^ lost.to_bits()) & SIGN != 0;
        round_to_f32(sum.to_bits() - u64::from(overshot), inexact)
    }
}

/// [`Pair::try_add`] in four lanes. The compiler does not find this by itself.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
#[inline]
fn try_add_with_avx2([a, b, c, d]: [&mut Pair; 4], terms: [u64; 4]) -> bool {
    use bytemuck::cast;
    use std::arch::x86_64::{
        __m256d, _CMP_EQ_OQ, _mm256_add_pd as add, _mm256_and_pd as and,
        _mm256_castpd256_pd128 as first_half, _mm256_cmp_pd as compare, _mm256_extractf128_pd as half,
        _mm256_movemask_pd as signs, _mm256_set_m128d as join, _mm256_sub_pd as sub,
        _mm256_unpackhi_pd as odd, _mm256_unpacklo_pd as even,
    };
    let (ac, bd, terms) = (join(cast(*c), cast(*a)), join(cast(*d), cast(*b)), cast::<_, __m256d>(terms));
    let (old_high, old_low) = (even(ac, bd), odd(ac, bd));
    let high = add(old_high, terms);
    let term_part = sub(high, old_high);
    let remainder = add(sub(old_high, sub(high, term_part)), sub(terms, term_part));
    let low = add(old_low, remainder);
    // Taking the larger term from a rounded sum is exact, so one of these shows any rounding, or a NaN.
    let exact = and(
        compare::<_CMP_EQ_OQ>(sub(low, old_low), remainder),
        compare::<_CMP_EQ_OQ>(sub(low, remainder), old_low),
    );
    if signs(exact) != 0b1111 {
        return false;
    }
    let (ac, bd) = (even(high, low), odd(high, low));
    (*a, *b, *c, *d) = (cast(first_half(ac)), cast(first_half(bd)), cast(half::<1>(ac)), cast(half::<1>(bd)));
    true
}
