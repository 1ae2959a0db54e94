//! Fixed-point numbers wide enough for the exact sum of any doubles: a Kulisch accumulator, in base 2^56.
//!
//! Bit 0 is worth 2^-1074. A partial sum can pass the largest double and still come back. The part at or beyond
//! 2^1024 then travels as an *overflow word*: a NaN whose payload says how many times 2^1024 it stands for.

use crate::combine::element::{Element, FRACTION, NAN_WORD, SIGN};
use crate::model::Type;
use std::hint::select_unpredictable as select;
use std::ops::Range;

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
    let (exponent, fraction) = ((word >> 52) as u32 & 0x7ff, word & FRACTION);
    let (magnitude, bit) = match exponent {
        1..0x7ff => (fraction | 1 << 52, exponent - 1),
        0 => (fraction, 0),
        _ => (word & PAYLOAD, (OVERFLOW_BIT + (word >> OVERFLOW_WIDTH & 1) as usize * OVERFLOW_WIDTH) as u32),
    };
    let (place, shift, sign) = (bit / DIGIT_BITS as u32, bit % DIGIT_BITS as u32, word as i64 >> 63);
    let digits =
        [(magnitude << shift) as i64 & DIGIT_MASK, (magnitude >> (DIGIT_BITS as u32 - shift)) as i64];
    (place as usize, digits.map(|digit| (digit ^ sign) - sign))
}

/// The word of the value of `ty` nearest to a number, whose uncarried digits start at the place `lowest`.
///
/// Carrying makes each digit at most half the base in size. Then the highest two that count have 55 bits
/// or more, and all below them matter only by their sign.
#[inline(always)]
pub(super) fn round(lowest: usize, digits: impl Iterator<Item = i64>, ty: Type) -> u64 {
    const HALF: i64 = 1 << (DIGIT_BITS - 1);
    let (mut carry, mut previous, mut below, mut place) = (0, 0, 0, lowest as i64);
    let mut top = (0, 0, 0, 0);
    let mut step = |uncarried: i64| {
        let biased = (uncarried & DIGIT_MASK) + carry + HALF;
        let digit = (biased & DIGIT_MASK) - HALF;
        carry = (uncarried >> DIGIT_BITS) + (biased >> DIGIT_BITS);
        let counts = digit != 0;
        top = (
            select(counts, digit, top.0),
            select(counts, previous, top.1),
            select(counts, below, top.2),
            select(counts, place, top.3),
        );
        (below, previous, place) = (select(previous != 0, previous, below), digit, place + 1);
    };
    digits.for_each(&mut step);
    step(0);
    let (first, second, below, place) = top;
    if first == 0 {
        return 0;
    }
    let doubled = (i128::from(first) << (DIGIT_BITS + 1)) + i128::from(2 * second + below.signum());
    let (sign, zeros) = (first as u64 & SIGN, doubled.unsigned_abs().leading_zeros());
    let aligned = doubled.unsigned_abs() << zeros;
    let leading = (aligned >> 64) as u64 | u64::from(aligned as u64 != 0);
    // The bit at which the leading 53 end.
    let bit = (place - 1) * DIGIT_BITS as i64 - 1 + (128 - 53 - i64::from(zeros));
    let (toward_zero, rest) = match bit {
        ..0 => (leading >> 11 >> -bit, 0),
        0..=2045 => (double(leading >> 11, bit as usize), leading & 0x7ff),
        _ => return sign | f64::INFINITY.to_bits(),
    };
    if ty == Type::F32 {
        return round_to_f32(sign | toward_zero, rest != 0);
    }
    // A carry out of the fraction raises the exponent, up to infinity, just as it should.
    sign | (toward_zero + u64::from(rest + (toward_zero & 1) > 0x400))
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

/// One sum, gathered from wherever its parts lie. Rounding or splitting it leaves zero, ready for the next.
pub(super) struct Wide {
    /// Lowest first, with room for a term's upper digit and two more of carries.
    digits: [i128; DIGITS + 3],
    /// All digits outside are zero.
    used: Range<usize>,
}

impl Wide {
    const UNUSED: Range<usize> = Range { start: DIGITS, end: 0 };
    pub const ZERO: Wide = Wide { digits: [0; _], used: Wide::UNUSED };

    pub fn add(&mut self, word: u64) {
        if word << 1 != 0 {
            let (place, digits) = digits_of(word);
            self.add_digits(place..place + 2, digits.into_iter());
        }
    }

    #[inline(always)]
    pub fn add_digits(&mut self, places: Range<usize>, digits: impl Iterator<Item = i64>) {
        self.used = self.used.start.min(places.start)..self.used.end.max(places.end);
        self.digits[places].iter_mut().zip(digits).for_each(|(sum, digit)| *sum += i128::from(digit));
    }

    /// The word of the sum, rounded once to the nearest value of `ty`.
    pub fn round(&mut self, ty: Type) -> u64 {
        let (sign, places, magnitude) = self.take();
        let signed = |&digit: &u64| if sign == 0 { digit as i64 } else { -(digit as i64) };
        round(places.start, magnitude[places].iter().map(signed), ty)
    }

    /// Gives `each` at least one word and at most [`MOST_WORDS`], largest first, which add up to the sum.
    ///
    /// The first that is a number has at most `main_bits` significant bits.
    #[inline(always)]
    pub fn split(&mut self, main_bits: usize, mut each: impl FnMut(u64)) {
        let (sign, mut places, mut rest) = self.take();
        let (mut bits, mut any) = (main_bits, false);
        // Only forged overflow words reach further.
        places.end = places.end.min(DIGITS);
        rest[DIGITS] = 0;
        while let Some(top) = places.clone().rfind(|&place| rest[place] != 0) {
            places.end = top + 1;
            let len = top * DIGIT_BITS + 64 - rest[top].leading_zeros() as usize;
            let mut take_from = |bit: usize| {
                let (place, shift) = (bit / DIGIT_BITS, bit % DIGIT_BITS);
                let taken =
                    std::mem::take(&mut rest[place + 1]) << (DIGIT_BITS - shift) | rest[place] >> shift;
                rest[place] &= (1 << shift) - 1;
                taken
            };
            if len > OVERFLOW_BIT {
                let half = usize::from(len > OVERFLOW_BIT + OVERFLOW_WIDTH);
                let payload = take_from(OVERFLOW_BIT + half * OVERFLOW_WIDTH) & PAYLOAD;
                each(sign | NAN_WORD | (half as u64) << OVERFLOW_WIDTH | payload);
            } else {
                let (bit, cut) = (len.saturating_sub(53), len.saturating_sub(bits));
                each(sign | double(take_from(cut) << (cut - bit), bit));
                bits = 53;
            }
            any = true;
        }
        if !any {
            each(0);
        }
    }

    /// The sign bit, the places in use and the carried digits of the magnitude.
    #[inline(always)]
    fn take(&mut self) -> (u64, Range<usize>, [u64; DIGITS + 3]) {
        let used = std::mem::replace(&mut self.used, Wide::UNUSED);
        let (places, mut magnitude, mut carry) = (used.start.min(used.end)..used.end + 2, [0; _], 0);
        for place in places.clone() {
            carry += std::mem::take(&mut self.digits[place]);
            magnitude[place] = (carry as i64 & DIGIT_MASK) as u64;
            carry >>= DIGIT_BITS;
        }
        // What is left is 0, or -1 for a negative sum, whose two's complement is then undone.
        let (negative, mut carry) = (carry as u64, carry as u64 & 1);
        for digit in &mut magnitude[places.clone()] {
            carry += (*digit ^ negative) & DIGIT_MASK as u64;
            (*digit, carry) = (carry & DIGIT_MASK as u64, carry >> DIGIT_BITS);
        }
        (negative & SIGN, places, magnitude)
    }
}
