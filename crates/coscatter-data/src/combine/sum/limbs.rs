//! A fixed-point sum in two integer limbs, `high * 2^44 + low` units. A write is one 128-bit addition.
//!
//! A term is split by adding two constants to it, each of which rounds it to a limb's last place (Rump's error-free
//! extraction). Each term also moves one unit from the high limb to the low one. So the low limb counts the terms:
//! it is zero exactly while its slot is untouched, and it shows when the slot must carry.
//!
//! Invariant: a sum is below 2^102 units after a carry, and below 2^103 always. So it is exactly two doubles.

use super::wide::round_to_f32;
use crate::combine::element::SIGN;
use crate::combine::touched::signs;
use coscatter_base::Type;
use std::ops::RangeInclusive;

/// The high limb, and the low one.
pub type Limbs = [i64; 2];

const LOW_BITS: i32 = 44;
const LOW_MASK: i64 = (1 << LOW_BITS) - 1;
/// A term must be below so many bits of units. Doubles of [`LIMB_BINADES`] then always fit.
const TERM_BITS: i32 = 84;
pub const LIMB_BINADES: u16 = TERM_BITS as u16 - 52;
/// A term may be so many bits larger, if it is [added the slow way](Scale::split_large).
pub const LIMB_SPARE_BITS: u16 = 16;
/// A low limb is full from this bit on. A term adds at least 2^43 to it, so until then it has had under 2^17.
const FULL_BIT: i32 = 60;
/// How many more terms a full slot can take before it carries.
pub const MOST_UNCHECKED_TERMS: usize = 1 << 16;
const CARRIED_BITS: i32 = 102;
const _: () = assert!(TERM_BITS + (FULL_BIT - (LOW_BITS - 1)) + 1 == CARRIED_BITS);

const _: () = assert!(TERM_BITS + LIMB_SPARE_BITS as i32 + 2 == CARRIED_BITS);
/// The unit is no less than the least double, and the greatest constant of `parts` is finite.
const TOPS: RangeInclusive<i32> = TERM_BITS - 51..=2046 + TERM_BITS - 104;

/// How many terms decide a scale.
pub(super) const SAMPLE: usize = 15;

/// The term zero, which only marks its slot as touched.
pub const ZERO_TERM: Limbs = [-1, 1 << LOW_BITS];

/// What a table's unit is worth. A bad one costs only time and memory.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Scale {
    /// Adding one of these to a term leaves that limb's digits in the low bits of the sum.
    pub(super) high: f64,
    pub(super) low: f64,
    /// Terms must be smaller.
    pub(super) limit: f64,
}

impl Scale {
    /// For terms of about one.
    pub const UNIT: Scale = Scale::below(1023 + 8);

    /// For terms whose exponent's field is less than `top`.
    const fn below(top: i32) -> Scale {
        const fn power(field: i32) -> f64 {
            f64::from_bits((field as u64) << 52)
        }
        let low = top - TERM_BITS + 52;
        Scale { high: 1.5 * power(low + LOW_BITS), low: 1.5 * power(low), limit: power(top) }
    }

    /// One that suits the first few of some words, unless none is finite and other than zero.
    ///
    /// It leaves room for terms that are sums of many such, but does not follow one outlier.
    pub fn of(words: impl Iterator<Item = u64>) -> Option<Scale> {
        let (mut sample, mut count) = ([0; SAMPLE], 0);
        let fields = words.filter(|word| word << 1 != 0).map(|word| (word >> 52) as i32 & 0x7ff);
        for (place, field) in sample.iter_mut().zip(fields.filter(|&field| field != 0x7ff)) {
            (*place, count) = (field, count + 1);
        }
        sample[..count].sort_unstable();
        let top = (sample[..count].last()? + 8).min(sample[count / 2] + 16);
        Some(Scale::below(top.clamp(*TOPS.start(), *TOPS.end())))
    }

    /// One that all doubles fit whose exponents have these fields, with as much room above them as is of any use.
    pub fn for_all(fields: &RangeInclusive<u16>) -> Option<Scale> {
        let (least, greatest) = (i32::from(*fields.start()), i32::from(*fields.end()));
        let top = (least + i32::from(LIMB_BINADES)).min(greatest + 16).max(*TOPS.start());
        (top > greatest && TOPS.contains(&top)).then(|| Scale::below(top))
    }

    /// The double whose last place is the unit, and the one that terms stay below.
    pub fn extremes(self) -> [f64; 2] {
        [self.low, self.limit]
    }

    /// What a term adds to its slot, and whether that is right. It is not for a term that is too large, has digits below the unit, or is no number.
    #[inline(always)]
    pub fn split(self, term: f64) -> (Limbs, bool) {
        let upper = term + self.high;
        let rest = term - (upper - self.high);
        let lower = rest + self.low;
        let [high, low] = self.offsets();
        let limbs = [(upper.to_bits() as i64).wrapping_sub(high), (lower.to_bits() as i64).wrapping_sub(low)];
        (limbs, (lower - self.low == rest) & (term.abs() < self.limit))
    }

    /// What a term adds to its slot, if it is up to [`LIMB_SPARE_BITS`] too large to be [`split`](Self::split). The slot must then [`carry`].
    pub(super) fn split_large(self, term: f64) -> Option<Limbs> {
        let size = (term / self.limit).abs();
        (1.0..f64::from(1 << LIMB_SPARE_BITS)).contains(&size).then(|| {
            let units = (term / self.limit * (1u128 << TERM_BITS) as f64) as i128;
            [(units >> LOW_BITS) as i64 + ZERO_TERM[0], (units as i64 & LOW_MASK) + ZERO_TERM[1]]
        })
    }

    /// What is taken from the bits of the two sums in [`split`](Self::split).
    #[inline(always)]
    pub(super) fn offsets(self) -> [i64; 2] {
        [self.high.to_bits() as i64 - ZERO_TERM[0], self.low.to_bits() as i64 - ZERO_TERM[1]]
    }

    /// Two doubles that add up to the sum: its digits from the 52nd up, and those below.
    #[inline(always)]
    pub(super) fn parts(self, [high, low]: Limbs) -> [f64; 2] {
        const SHIFT: i32 = 52 - LOW_BITS;
        // Biased, since AVX2 has no signed shift of 64 bits.
        let high = (high + (low as u64 >> LOW_BITS) as i64 + (1 << (51 + SHIFT))) as u64;
        let below = (high & ((1 << SHIFT) - 1)) << LOW_BITS | (low & LOW_MASK) as u64;
        let (unit, raise) = (self.low.to_bits() & 0x7ff << 52, 52 << 52);
        let above =
            f64::from_bits((unit + raise) | high >> SHIFT) - f64::from_bits(self.low.to_bits() + raise);
        [above, f64::from_bits(unit | below) - f64::from_bits(unit)]
    }

    /// The nearest double to the sum, and exactly what that lacks (Dekker's FastTwoSum).
    #[inline(always)]
    pub(super) fn nearest(self, limbs: Limbs) -> (f64, f64) {
        let [above, below] = self.parts(limbs);
        let sum = above + below;
        (sum, below - (sum - above))
    }

    /// The word of the sum, rounded once to the nearest value of `ty`.
    #[inline(always)]
    pub(super) fn round(self, limbs: Limbs, ty: Type) -> u64 {
        let (sum, lost) = self.nearest(limbs);
        if ty != Type::F32 {
            return sum.to_bits();
        }
        let overshot = (lost != 0.0) & ((sum.to_bits() ^ lost.to_bits()) & SIGN != 0);
        round_to_f32(sum.to_bits() - u64::from(overshot), lost != 0.0)
    }
}

/// Adds a split term, and returns the low limb.
#[inline(always)]
pub fn add(sum: &mut Limbs, term: Limbs) -> i64 {
    *sum = [sum[0] + term[0], sum[1] + term[1]];
    sum[1]
}

/// Whether a slot must carry, by its low limb. Given the `|` of several, whether any must.
#[inline(always)]
pub fn is_full(low: i64) -> bool {
    low >> FULL_BIT != 0
}

/// Makes room in a touched slot for more terms, unless its sum is too large for that. Says whether it is.
pub(super) fn carry([high, low]: &mut Limbs) -> bool {
    let up = (*low - 1) >> LOW_BITS;
    (*high, *low) = (*high + up, *low - (up << LOW_BITS));
    (high.abs() + 1) >> (CARRIED_BITS - LOW_BITS) != 0
}

/// A bit for each slot that is touched.
#[inline(always)]
pub(super) fn touched(sums: &[Limbs; 64]) -> u64 {
    let mut flags = [0; 64];
    flags.iter_mut().zip(sums).for_each(|(flag, [_, low])| *flag = -low as u64);
    signs(&flags)
}
