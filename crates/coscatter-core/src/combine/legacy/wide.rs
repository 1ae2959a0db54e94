//! A fixed-point number wide enough for the exact sum of any doubles.
//!
//! A partial sum can pass the largest double and still come back. The part at or beyond 2^1024 then
//! travels as an *overflow word*: a NaN whose payload says how many times 2^1024 it stands for.

use crate::combine::element::{Element, FRACTION, NAN_WORD, SIGN};
use crate::model::Type;
use bytemuck::Zeroable;

const LIMBS: usize = 34;
/// Bit 0 is worth 2^-1074, so this one is worth 2^1024. The 78 from here up hold any 2^64 terms.
const OVERFLOW_BIT: usize = 2098;
/// An overflow word holds half of those 78 bits, and one more bit that says which half.
const OVERFLOW_WIDTH: usize = 39;

/// The most words that one sum splits into.
pub(super) const MOST_WORDS: usize = 2 + 1 + OVERFLOW_BIT.div_ceil(53);

#[derive(Clone, Copy, Zeroable)]
pub(super) struct Wide {
    /// The sum of the finite terms, in two's complement, lowest limb first.
    limbs: [u64; LIMBS],
    /// The IEEE sum of the infinities and NaNs, or zero if there were none.
    special: f64,
}

impl Wide {
    pub fn add(&mut self, word: u64) {
        let (exponent, fraction) = ((word >> 52) as usize & 0x7ff, word & FRACTION);
        let payload = fraction & ((1 << OVERFLOW_WIDTH) - 1);
        let (digits, bit) = match exponent {
            0 => (fraction, 0),
            0x7ff if payload == 0 => return self.special += f64::from_bits(word),
            0x7ff => (payload, OVERFLOW_BIT + (fraction >> OVERFLOW_WIDTH & 1) as usize * OVERFLOW_WIDTH),
            _ => (fraction | 1 << 52, exponent - 1),
        };
        let term = i128::from(digits) << (bit % 64);
        let mut carry = if word & SIGN == 0 { term } else { -term };
        for limb in &mut self.limbs[bit / 64..] {
            carry += i128::from(*limb);
            *limb = carry as u64;
            carry >>= 64;
            if carry == 0 {
                break;
            }
        }
    }

    /// Gives `each` at least one word and at most [`MOST_WORDS`], largest first, which add up to this sum.
    ///
    /// The first that is a number has at most `main_digits` significant bits.
    pub fn split(&self, main_digits: usize, mut each: impl FnMut(u64)) {
        let (sign, mut rest) = self.sign_and_magnitude();
        if self.special != 0.0 || rest.len() == 0 {
            return each(self.special.to_word());
        }
        for half in [1, 0] {
            let payload = rest.take_from(OVERFLOW_BIT + half * OVERFLOW_WIDTH);
            if payload != 0 {
                each(sign | NAN_WORD | (half as u64) << OVERFLOW_WIDTH | payload);
            }
        }
        let mut digits = main_digits;
        while let len @ 1.. = rest.len() {
            let bit = len.saturating_sub(53);
            let cut = len.saturating_sub(digits);
            each(sign | double(rest.take_from(cut) << (cut - bit), bit));
            digits = 53;
        }
    }

    /// The word of the sum, rounded once to the nearest value of `ty`.
    pub fn round(&self, ty: Type) -> u64 {
        if self.special != 0.0 {
            return self.special.to_word();
        }
        let (sign, mut rest) = self.sign_and_magnitude();
        if rest.len() > OVERFLOW_BIT {
            return sign | f64::INFINITY.to_bits();
        }
        let bit = rest.len().saturating_sub(53);
        let toward_zero = sign | double(rest.take_from(bit), bit);
        if ty == Type::F32 {
            return round_to_f32(toward_zero, rest.len() != 0);
        }
        let half = bit > 0 && rest.take_from(bit - 1) == 1;
        // A carry out of the fraction raises the exponent, up to infinity, just as it should.
        toward_zero + u64::from(half && (rest.len() != 0 || toward_zero & 1 == 1))
    }

    fn sign_and_magnitude(&self) -> (u64, Magnitude) {
        let (sign, mut limbs) = (self.limbs[LIMBS - 1] & SIGN, self.limbs);
        if sign != 0 {
            let mut carry = true;
            for limb in &mut limbs {
                (*limb, carry) = (!*limb).overflowing_add(carry.into());
            }
        }
        (sign, Magnitude(limbs))
    }
}

/// The word of the `f32` nearest to a sum, from the double next to it on zero's side.
///
/// Rounding to the nearest double first could land on a tie between two `f32` that the sum itself is
/// not on. An odd double is never such a tie, so an inexact one is made odd.
pub(super) fn round_to_f32(toward_zero: u64, inexact: bool) -> u64 {
    (f64::from_bits(toward_zero | u64::from(inexact)) as f32).to_word()
}

/// The word of `digits`, shifted up by `bit`. There are exactly 53 digits, or else `bit` is zero.
fn double(digits: u64, bit: usize) -> u64 {
    // The leading digit, if there is one, lands in the exponent and adds the missing one.
    ((bit as u64) << 52) + digits
}

struct Magnitude([u64; LIMBS]);

impl Magnitude {
    /// The number of bits, up to the highest one set.
    fn len(&self) -> usize {
        let top = self.0.iter().rposition(|&limb| limb != 0);
        top.map_or(0, |top| 64 * (top + 1) - self.0[top].leading_zeros() as usize)
    }

    /// Removes and returns everything from `bit` up, which must fit in a word.
    fn take_from(&mut self, bit: usize) -> u64 {
        let (at, shift) = (bit / 64, bit % 64);
        let above = self.0.get_mut(at + 1).map_or(0, std::mem::take);
        let both = u128::from(above) << 64 | u128::from(self.0[at]);
        self.0[at] &= (1 << shift) - 1;
        (both >> shift) as u64
    }
}
