//! Fixed-point numbers wide enough for the exact sum of any doubles: a Kulisch accumulator, in base 2^56.
//!
//! Bit 0 is worth 2^-1074. A partial sum can pass the largest double and still come back. The part at or beyond
//! 2^1024 then travels as an *overflow word*: a NaN whose payload says how many times 2^1024 it stands for.

use crate::combine::element::{Element, FRACTION, NAN_WORD, SIGN};
use coscatter_base::Type;
use std::hint::select_unpredictable as select;

/// Any double lies in two digits, and an `i64` takes 127 of them before it must carry.
pub(super) const DIGIT_BITS: usize = 56;
pub(super) const DIGIT_MASK: i64 = (1 << DIGIT_BITS) - 1;
/// This bit is worth 2^1024. The 78 from here up hold any 2^64 terms.
const OVERFLOW_BIT: usize = 2098;
/// An overflow word holds half of those 78 bits, and one more bit that says which half.
const OVERFLOW_WIDTH: usize = 39;
const PAYLOAD: u64 = (1 << OVERFLOW_WIDTH) - 1;
/// The digits of any sum.
pub(super) const DIGITS: usize = (OVERFLOW_BIT + 2 * OVERFLOW_WIDTH).div_ceil(DIGIT_BITS);
/// The most words that one sum splits into.
pub(super) const MOST_WORDS: usize = 2 + 1 + OVERFLOW_BIT.div_ceil(53);

/// Whether a word is an infinity, or a NaN that is no overflow word.
#[inline(always)]
pub(super) fn is_special(word: u64) -> bool {
    word & (0x7ff << 52 | PAYLOAD) == 0x7ff << 52
}

/// The place of a term's lower digit, and its two digits, both with its sign. Those of a special word are zero.
#[inline(always)]
pub(super) fn digits_of(word: u64) -> (usize, [i64; 2]) {
    match word >> 52 & 0x7ff {
        1..0x7ff => digits_of_normal(word),
        0 => digits_at(word, word & FRACTION, 0),
        _ => digits_at(
            word,
            word & PAYLOAD,
            OVERFLOW_BIT as u64 + (word >> OVERFLOW_WIDTH & 1) * OVERFLOW_WIDTH as u64,
        ),
    }
}

/// The same for a normal number. For any other word it means nothing.
#[inline(always)]
pub(super) fn digits_of_normal(word: u64) -> (usize, [i64; 2]) {
    digits_at(word, word & FRACTION | 1 << 52, (word >> 52).wrapping_sub(1) & 0x7ff)
}

/// The same for a `magnitude` that is shifted up by `bit`, with the sign of `word`.
#[inline(always)]
fn digits_at(word: u64, magnitude: u64, bit: u64) -> (usize, [i64; 2]) {
    const WIDTH: u64 = DIGIT_BITS as u64;
    // A division in one vector instruction, which is exact below 2^12.
    let place = (bit * (1u64 << 20).div_ceil(WIDTH)) >> 20;
    let (shift, sign) = ((bit - place * WIDTH) % 64, word as i64 >> 63);
    let digits = [(magnitude << shift) as i64 & DIGIT_MASK, (magnitude >> ((WIDTH - shift) % 64)) as i64];
    (place as usize, digits.map(|digit| (digit ^ sign) - sign))
}

/// Rounds uncarried digits by their highest three, from place `top` down. Gives a NaN if that leaves any doubt (Ziv's test).
///
/// It does near a tie, where digits cancel, and at the ends of the range of doubles.
#[inline(always)]
pub(super) fn round_if_clear(top: u64, [a, b, c]: [i64; 3], ty: Type) -> u64 {
    const fn power(exponent: i64) -> f64 {
        f64::from_bits(((1023 + exponent) as u64) << 52)
    }
    /// The nearest double, and what that lacks. AVX2 converts no integer of 64 bits.
    #[inline(always)]
    fn convert(digit: i64) -> (f64, f64) {
        let high =
            f64::from_bits(power(84).to_bits() | (digit as u64 ^ SIGN) >> 32) - (power(84) + power(63));
        let low = f64::from_bits(power(52).to_bits() | u64::from(digit as u32)) - power(52);
        (high + low, low - ((high + low) - high))
    }
    // In units of `b`. Knuth's TwoSum adds the doubles of `a` and `b`.
    let (base, (a, a_lacks), (second, b_lacks)) = (power(DIGIT_BITS as i64), convert(a), convert(b));
    let first = a * base;
    let sum = first + second;
    let lost = (first - (sum - (sum - first))) + (second - (sum - first));
    let rest = (lost + a_lacks * base) + (b_lacks + convert(c).0 / base);
    // The terms of `rest` are 2^-52 of the doubles, and `c` is below 2^7. Lower digits come to less than 2^-48.
    let doubt = (first.abs() + second.abs()) * power(if ty == Type::F32 { -50 } else { -100 }) + power(-40);
    let unit = power((top as i64 - 1) * DIGIT_BITS as i64 - 1074);
    let word = |sum: f64| if ty == Type::F32 { f64::from((sum * unit) as f32) } else { sum * unit }.to_bits();
    let least = word(sum + (rest - doubt));
    select(
        (least == word(sum + (rest + doubt))) & (2..DIGITS as i64 - 2).contains(&(top as i64)),
        least,
        NAN_WORD,
    )
}

/// The word of the `f32` nearest to a sum, from the double next to it on zero's side.
///
/// Rounding to the nearest double first could land on a tie between two `f32` that the sum itself is
/// not on. An odd double is never such a tie, so an inexact one is made odd.
#[inline(always)]
pub(super) fn round_to_f32(toward_zero: u64, inexact: bool) -> u64 {
    (f64::from_bits(toward_zero | u64::from(inexact)) as f32).to_word()
}

/// The word of `digits`, shifted up by `bit`. There are exactly 53 digits, or else `bit` is zero.
fn double(digits: u64, bit: usize) -> u64 {
    // The leading digit, if there is one, lands in the exponent and adds the missing one.
    ((bit as u64) << 52) + digits
}

/// One sum on its way out. Rounding or splitting it leaves zero, ready for the next.
///
/// Invariant: no digit is more than half the base in size. So the highest that is not zero and the next have 55 bits
/// or more, and all below them matter to rounding only by their sign, which is that of the highest that is not zero.
pub(super) struct Wide {
    /// Each lies one above its place, so that the lowest has a zero below it.
    digits: [i64; 64],
    /// A bit for each digit that is not zero. The others may hold anything.
    nonzero: u64,
}

impl Wide {
    pub const ZERO: Wide = Wide { digits: [0; _], nonzero: 0 };

    #[inline(always)]
    fn get(&self, at: usize) -> i64 {
        select(self.nonzero >> at & 1 == 1, self.digits[at % 64], 0)
    }

    /// Sets a digit that was zero to what it can hold of `uncarried + carry`, and returns the carry for the next.
    #[inline(always)]
    fn set(&mut self, at: usize, uncarried: i64, carry: i64) -> i64 {
        const HALF: i64 = 1 << (DIGIT_BITS - 1);
        let biased = (uncarried & DIGIT_MASK) + HALF + carry;
        let digit = (biased & DIGIT_MASK) - HALF;
        (self.digits[at % 64], self.nonzero) = (digit, self.nonzero | u64::from(digit != 0) << at);
        (uncarried >> DIGIT_BITS) + (biased >> DIGIT_BITS)
    }

    /// Replaces zero with the uncarried `digits` from `place` on.
    #[inline(always)]
    pub fn load(&mut self, place: usize, digits: &[i64]) {
        let mut carry = 0;
        for (at, &digit) in (place + 1..).zip(digits) {
            carry = self.set(at, digit, carry);
        }
        self.set(place + 1 + digits.len(), 0, carry);
    }

    /// Adds a term that is not special.
    pub fn add(&mut self, word: u64) {
        let (place, digits) = digits_of(word);
        for (mut at, mut carry) in (place + 1..).zip(digits) {
            while carry != 0 {
                let digit = self.get(at);
                self.nonzero &= !(1 << at);
                (carry, at) = (self.set(at, digit, carry), at + 1);
            }
        }
    }

    /// Removes the two highest digits of a sum that is not zero. Gives the number that they make, and where the lower one lay.
    #[inline(always)]
    fn take_top(&mut self) -> (i128, usize) {
        let lower = (self.nonzero | 2).ilog2() as usize - 1;
        let top = (i128::from(self.digits[lower + 1]) << DIGIT_BITS) + i128::from(self.get(lower));
        self.nonzero &= (1 << lower) - 1;
        (top, lower)
    }

    /// The word of the sum, rounded once to the nearest value of `ty`.
    #[inline(always)]
    pub fn round(&mut self, ty: Type) -> u64 {
        if self.nonzero == 0 {
            return 0;
        }
        let (top, lower) = self.take_top();
        let below = self.get((self.nonzero | 1).ilog2() as usize).signum();
        let (sign, size) = ((top >> 64) as u64 & SIGN, (2 * top + i128::from(below)).unsigned_abs());
        let shifted = size << (size.leading_zeros() % 128);
        let leading = (shifted >> 64) as u64 | u64::from(shifted as u64 != 0);
        // The bit at which the leading 53 end. Below zero, the sum is a subnormal and exact.
        let bit = (lower as i64 - 1) * DIGIT_BITS as i64 + (127 - 53) - i64::from(size.leading_zeros());
        let (toward_zero, rest) = match bit {
            0..2046 => (double(leading >> 11, bit as usize), leading & 0x7ff),
            ..0 => (leading >> 11 >> -bit, 0),
            _ => (f64::INFINITY.to_bits(), 0),
        };
        self.nonzero = 0;
        // A carry out of the fraction raises the exponent, up to infinity, just as it should.
        let nearest = sign | (toward_zero + u64::from(rest + (toward_zero & 1) > 0x400));
        if ty == Type::F32 { round_to_f32(sign | toward_zero, rest != 0) } else { nearest }
    }

    /// Gives `each` at least one word and at most [`MOST_WORDS`], largest first, which add up to the sum.
    ///
    /// The first that is a number has at most `main_bits` significant bits.
    #[inline(always)]
    pub fn split(&mut self, main_bits: usize, mut each: impl FnMut(u64)) {
        let mut bits = main_bits;
        if self.nonzero == 0 {
            each(0);
        }
        while self.nonzero != 0 {
            let (top, lower) = self.take_top();
            let (sign, size) = ((top >> 64) as u64 & SIGN, top.unsigned_abs());
            let len = lower * DIGIT_BITS + 128 - size.leading_zeros() as usize - DIGIT_BITS;
            let (bit, half) = (len.saturating_sub(53), usize::from(len > OVERFLOW_BIT + OVERFLOW_WIDTH));
            // Only forged overflow words reach beyond the second half.
            let cut = if len > OVERFLOW_BIT {
                bit.max(OVERFLOW_BIT + half * OVERFLOW_WIDTH)
            } else {
                len.saturating_sub(bits)
            };
            let shift = cut + DIGIT_BITS - lower * DIGIT_BITS;
            let (taken, rest) = ((size >> shift) as u64, (size & ((1 << shift) - 1)) as i128);
            if len > OVERFLOW_BIT {
                each(sign | NAN_WORD | (half as u64) << OVERFLOW_WIDTH | taken & PAYLOAD);
            } else {
                each(sign | double(taken << (cut - bit), bit));
                bits = 53;
            }
            let rest = select(sign == 0, rest, -rest);
            let carry = self.set(lower, rest as i64 & DIGIT_MASK, 0);
            let upper = (rest >> DIGIT_BITS) as i64 + carry;
            (self.digits[lower + 1], self.nonzero) =
                (upper, self.nonzero | u64::from(upper != 0) << (lower + 1));
        }
    }
}

#[test]
fn rounding_by_the_highest_digits_agrees_with_rounding_by_all_and_mostly_suffices() {
    use coscatter_base::mix;
    let (cases, mut clear) = (1_000_000, 0);
    for case in 0..cases {
        // Few ones make ties, and a digit may cancel the one above it.
        let mut digits = [0; 5];
        for (at, dice) in (0..5).rev().map(|at| (at, mix(case << 3 | at as u64))) {
            digits[at] = (mix(dice) as i64 >> (dice % 64).max((dice >> 6) % 2 * 62)) << ((dice >> 8) % 64);
            if at < 4 && (dice >> 16) % 8 == 0 {
                digits[at + 1] = -(digits[at] >> DIGIT_BITS);
            }
        }
        let (ty, place) = [(Type::F64, mix(!case) % 35), (Type::F32, 12 + mix(!case) % 6)][case as usize % 2];
        let mut wide = Wide::ZERO;
        wide.load(place as usize, &digits);
        let top = digits.iter().rposition(|&digit| digit != 0).unwrap_or(0);
        let highest = [0, 1, 2].map(|below| top.checked_sub(below).map_or(0, |at| digits[at]));
        let word = round_if_clear(place + top as u64, highest, ty);
        if word != NAN_WORD {
            assert_eq!(word, wide.round(ty), "{digits:x?} at {place} as {ty:?}");
            clear += 1;
        }
    }
    assert!(2 * clear > cases, "{clear}");
}
