//! The range of the exponents of some floats. It bounds the digits of any sum of them, and so a merger's memory.

use serde::{Deserialize, Serialize};

/// The least and the greatest magnitude of some floats' words, without zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exponents {
    least: u16,
    greatest: u16,
    /// Whether more values will come, of any size and for any cell, from an input that can be read only once.
    pub is_open: bool,
}

impl Default for Exponents {
    /// Of no floats.
    fn default() -> Exponents {
        Exponents { least: 0x7ff, greatest: 0, is_open: false }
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
        self.merge(Exponents {
            least: (least >> 21) as u16,
            greatest: (greatest >> 21) as u16,
            is_open: false,
        });
    }

    /// Takes in the range of others.
    pub fn merge(&mut self, other: Exponents) {
        (self.least, self.greatest) = (self.least.min(other.least), self.greatest.max(other.greatest));
        self.is_open |= other.is_open;
    }

    /// How many of these words have digits that may lie beyond it.
    #[inline(always)]
    pub fn count_outliers(&self, words: &[u64]) -> usize {
        // Most batches have none, which the exponents alone show in a third of the instructions.
        let above =
            |word: &u64| ((word >> 32) as u32 & 0x7ff << 20).wrapping_sub(u32::from(self.least) << 20);
        if words.iter().map(above).fold(0, u32::max) >> 20
            < u32::from((self.greatest + 1).saturating_sub(self.least))
        {
            return 0;
        }
        let [least, end, special] =
            [self.least.into(), i64::from(self.greatest) + 1, 0x7ff].map(|it| it << 52);
        let mut count = 0;
        for word in words {
            let size = (word << 1 >> 1) as i64;
            count += usize::from(((size > 0) & (size < least)) | ((size >= end) & (size < special)));
        }
        count
    }

    /// Whether any is an infinity or a NaN.
    pub fn has_special(&self) -> bool {
        self.greatest == 0x7ff
    }

    /// The first place of the [`span`](Self::span), counted from that of the least double.
    pub fn first_place(&self) -> u32 {
        self.least.saturating_sub(1).into()
    }

    /// The binary places within which all their digits lie.
    pub fn span(&self) -> u32 {
        (u32::from(self.greatest.saturating_sub(self.least)) + f64::MANTISSA_DIGITS)
            .min(Exponents::WIDEST_SPAN)
    }
}
