//! A sum in two doubles, added to with Knuth's TwoSum. What two cannot hold is handed back as a *leftover*.

use super::wide::{is_special, round_to_f32};
use crate::combine::element::{Element, SIGN};
use crate::combine::run::Entry;
use crate::combine::writes::{Write, slot_mask};
use bytemuck::{Pod, Zeroable};
use coscatter_base::Type;

/// The rounded sum, and exactly what the rounding lost. The latter is NaN if anything is not finite.
#[inline(always)]
pub(super) fn two_sum(a: f64, b: f64) -> (f64, f64) {
    let sum = a + b;
    let b_part = sum - a;
    (sum, (a - (sum - b_part)) + (b - b_part))
}

/// The sum `high - minus_low`. If `high` is an infinity or NaN, that is the sum, whatever finite terms lie elsewhere.
///
/// TwoSum never loses -0, so after any addition `minus_low` is not +0. All-zero bits thus mean an untouched slot,
/// and adding needs no bitmap.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Pair {
    pub high: f64,
    pub minus_low: f64,
}

impl Pair {
    pub fn of(word: u64) -> Pair {
        Pair { high: f64::from_bits(word), minus_low: -0.0 }
    }

    #[inline(always)]
    pub fn is_touched(self) -> bool {
        self.minus_low.to_bits() != 0
    }

    /// Adds a term, and returns the word of the leftover if there is one.
    #[inline(always)]
    pub fn add(&mut self, word: u64) -> Option<u64> {
        let (high, remainder) = two_sum(self.high, f64::from_bits(word));
        let low = remainder - self.minus_low;
        // Taking the larger term from a rounded sum is exact, so one of these shows any rounding, or a NaN.
        if low + self.minus_low == remainder && remainder - low == self.minus_low {
            *self = Pair { high, minus_low: -low };
            return None;
        }
        self.add_with_leftover(word)
    }

    #[cold]
    fn add_with_leftover(&mut self, word: u64) -> Option<u64> {
        if is_special(word) {
            *self = Pair::of((self.high + f64::from_bits(word)).to_word());
        }
        if !self.high.is_finite() {
            return None;
        }
        let (high, remainder) = two_sum(self.high, f64::from_bits(word));
        let (low, lost) = two_sum(remainder, -self.minus_low);
        if lost.is_nan() {
            // The sum overflows, or the term is an overflow word. It is left over whole, but it touches the slot.
            self.minus_low = -(0.0 - self.minus_low);
            return Some(word);
        }
        *self = Pair { high, minus_low: -low };
        (lost != 0.0).then_some(lost.to_bits())
    }

    /// The word of the sum, rounded once to the nearest value of `ty`.
    #[inline(always)]
    pub fn round(self, ty: Type) -> u64 {
        let (sum, lost) = two_sum(self.high, -self.minus_low);
        if ty != Type::F32 {
            return sum.to_word();
        }
        let inexact = lost.abs() > 0.0;
        let overshot = inexact & ((sum.to_bits() ^ lost.to_bits()) & SIGN != 0);
        round_to_f32(sum.to_bits() - u64::from(overshot), inexact)
    }
}

/// A bit for each pair that is touched.
#[inline(always)]
pub(super) fn touched(pairs: &[Pair; 64]) -> u64 {
    let mut bits = 0;
    for (at, pair) in pairs.iter().enumerate() {
        bits |= u64::from(pair.is_touched()) << at;
    }
    bits
}

#[inline(always)]
pub(super) fn add_one(pairs: &mut [Pair], (slot, word): Write, leftover: &mut dyn FnMut(Entry)) {
    let slot = slot & slot_mask(pairs);
    if let Some(word) = pairs[slot].add(word) {
        leftover(Entry { slot: slot as u16, word });
    }
}
