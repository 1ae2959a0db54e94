//! The range of the exponents of some floats. It bounds the digits of any sum of them, and so a merger's memory.

use serde::{Deserialize, Serialize};

/// The least and the greatest magnitude of some floats' words, without zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exponents {
    least: u16,
    greatest: u16,
}

impl Default for Exponents {
    /// Of no floats.
    fn default() -> Exponents {
        Exponents { least: 0x7ff, greatest: 0 }
    }
}

impl Exponents {
    /// The binary places from the last of the least double to the first of the greatest.
    pub const WIDEST_SPAN: u32 = 2098;

    /// Takes in the words of more floats.
    #[inline(always)]
    pub fn add_all(&mut self, words: &[u64]) {
        // Less one, a zero's magnitude is the greatest of all. Only its high half is compared, in 32-bit lanes.
        let (mut least, mut greatest) = (u32::MAX, 0);
        for word in words {
            least = least.min(((word << 1).wrapping_sub(1) >> 32) as u32);
            greatest = greatest.max((word << 1 >> 32) as u32);
        }
        self.merge(Exponents { least: (least >> 21) as u16, greatest: (greatest >> 21) as u16 });
    }

    /// Takes in the range of others.
    pub fn merge(&mut self, other: Exponents) {
        (self.least, self.greatest) = (self.least.min(other.least), self.greatest.max(other.greatest));
    }

    /// Whether any is an infinity or a NaN.
    pub fn has_special(&self) -> bool {
        self.greatest == 0x7ff
    }

    /// The binary places within which all their digits lie.
    pub fn span(&self) -> u32 {
        (u32::from(self.greatest.saturating_sub(self.least)) + f64::MANTISSA_DIGITS)
            .min(Exponents::WIDEST_SPAN)
    }
}
