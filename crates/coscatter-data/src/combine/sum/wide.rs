//! Fixed-point numbers wide enough for the exact sum of any doubles: a Kulisch accumulator, in base 2^56.
//!
//! Bit 0 is worth 2^-1074. A partial sum can pass the largest double and still come back. The part at or beyond
//! 2^1024 then travels as an *overflow word*: a NaN whose payload says how many times 2^1024 it stands for.

use crate::combine::element::{Element, FRACTION, NAN_WORD, SIGN};
use coscatter_base::Type;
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

/// Rounds `N` numbers side by side, without branches. It is given their uncarried digits, lowest first.
///
/// Carrying makes each digit at most half the base in size. Then the highest two that count have 55 bits
/// or more, and all below them matter only by their sign, which is that of the highest that is not zero.
pub(super) struct Rounding<const N: usize> {
    place: i64,
    carry: [i64; N],
    /// Twice the last digit, plus the sign of what lies below it.
    tail: [i64; N],
    /// The highest digit that is not zero, its place, and the tail below it.
    top: [i64; N],
    top_place: [i64; N],
    top_tail: [i64; N],
}

impl<const N: usize> Rounding<N> {
    #[inline(always)]
    pub fn from(lowest_place: usize) -> Self {
        let zero = [0; N];
        Rounding {
            place: lowest_place as i64,
            carry: zero,
            tail: zero,
            top: zero,
            top_place: zero,
            top_tail: zero,
        }
    }

    #[inline(always)]
    pub fn push(&mut self, uncarried: &[i64; N]) {
        const HALF: i64 = 1 << (DIGIT_BITS - 1);
        for (at, uncarried) in uncarried.iter().enumerate() {
            let biased = (uncarried & DIGIT_MASK) + self.carry[at] + HALF;
            let (digit, tail) = ((biased & DIGIT_MASK) - HALF, self.tail[at]);
            self.carry[at] = (uncarried >> DIGIT_BITS) + (biased >> DIGIT_BITS);
            self.top[at] = select(digit != 0, digit, self.top[at]);
            self.top_place[at] = select(digit != 0, self.place, self.top_place[at]);
            self.top_tail[at] = select(digit != 0, tail, self.top_tail[at]);
            self.tail[at] = 2 * digit + tail.signum();
        }
        self.place += 1;
    }

    /// The words of the nearest values of `ty`.
    #[inline(always)]
    pub fn words(mut self, ty: Type) -> [u64; N] {
        const TAIL_BITS: u64 = DIGIT_BITS as u64 + 1;
        self.push(&[0; N]);
        let mut words = [0; N];
        for (at, word) in words.iter_mut().enumerate() {
            let (top, sign) = (self.top[at], self.top[at] as u64 & SIGN);
            let tail = select(top < 0, -self.top_tail[at], self.top_tail[at]);
            // The magnitude is `high * 2^57 + low`. If `high` is zero, `low` still has 56 bits.
            let (high, low) =
                ((top.abs() + (tail >> TAIL_BITS)) as u64, tail as u64 & ((1 << TAIL_BITS) - 1));
            let dropped = u64::from(64 - high.leading_zeros());
            let leading = high << (TAIL_BITS - dropped) << 7 | (low << 7) >> dropped;
            let sticky = u64::from((low << 7) & ((1 << dropped) - 1) != 0);
            let zeros = u64::from((leading | 1).leading_zeros());
            let leading = leading << zeros | sticky;
            // The bit at which the leading 53 end. Below zero, the sum is a subnormal and exact.
            let bit = (self.top_place[at] - 1) * DIGIT_BITS as i64 + 3 + dropped as i64 - zeros as i64;
            let toward_zero = double(leading >> 11 >> (-bit).clamp(0, 63), bit.clamp(0, 2046) as usize);
            let toward_zero = select(bit > 2045, f64::INFINITY.to_bits(), toward_zero);
            let rest = select(bit > 2045, 0, leading & 0x7ff);
            // A carry out of the fraction raises the exponent, up to infinity, just as it should.
            let nearest = sign | (toward_zero + u64::from(rest + (toward_zero & 1) > 0x400));
            let nearest = if ty == Type::F32 { round_to_f32(sign | toward_zero, rest != 0) } else { nearest };
            *word = select(top == 0, 0, nearest);
        }
        words
    }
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
        let mut rounding = Rounding::from(places.start);
        magnitude[places].iter().for_each(|digit| rounding.push(&[signed(digit)]));
        rounding.words(ty)[0]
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
