//! The same sums in four lanes, for a loop that has the words in its registers anyway.

use super::{BLOCK, Checksum, KEYS};
use bytemuck::cast;
use std::arch::x86_64::*;

/// The cells, of 32 bits, and the values of so many writes never cross the end of a block.
pub(in crate::source) const GROUP: usize = BLOCK;

/// What one group adds to one stream.
pub(in crate::source) struct Lanes {
    sums: [__m256i; 3],
    /// Those of the first NH from the group's start on. The second's lie two blocks further.
    keys: &'static [[u64; 4]; 3 * BLOCK / 4],
    /// In fours of words.
    filled: usize,
}

impl Checksum {
    /// How many more writes it takes to end a group.
    pub(in crate::source) fn rest_of_group(&self) -> usize {
        (2 * self.0[0].filled + usize::from(self.0[0].half.is_some())).wrapping_neg() % GROUP
    }

    /// For the cells and the values of a group that begins here.
    #[inline(always)]
    pub(in crate::source) fn begin_group(&self) -> [Lanes; 2] {
        let of = |nth: usize| Lanes {
            sums: bytemuck::Zeroable::zeroed(),
            keys: KEYS.0.as_flattened()[nth * BLOCK + self.0[nth].filled % BLOCK..]
                .as_chunks()
                .0
                .first_chunk()
                .expect("a block follows the keys"),
            filled: 0,
        };
        [of(0), of(1)]
    }

    #[inline(always)]
    pub(in crate::source) fn end_group(&mut self, lanes: [Lanes; 2]) {
        for (stream, lanes) in self.0.iter_mut().zip(lanes) {
            let mut sums = stream.sums;
            for (sum, [a, b, c, d]) in sums.iter_mut().zip(cast::<_, [[u64; 4]; 3]>(lanes.sums)) {
                *sum = sum.wrapping_add(a.wrapping_add(c).wrapping_add(b.wrapping_add(d)));
            }
            if lanes.filled > 0 {
                stream.advance(sums, 4 * lanes.filled);
            }
        }
    }
}

impl Lanes {
    #[target_feature(enable = "avx2")]
    #[inline]
    pub fn add(&mut self, words: __m256i) {
        for nth in 0..2 {
            let keyed = _mm256_add_epi64(words, cast(self.keys[nth * BLOCK / 2 + self.filled]));
            let product = _mm256_mul_epu32(keyed, _mm256_shuffle_epi32::<0xf5>(keyed));
            self.sums[nth] = _mm256_add_epi64(self.sums[nth], product);
        }
        (self.sums[2], self.filled) = (_mm256_add_epi64(self.sums[2], words), self.filled + 1);
    }
}
