//! The checksum of a pass, which shows whether the caller has changed the input since the first one.
//!
//! Each block of entries is hashed with NH (Black et al., "UMAC", 1999) under two sets of keys, and its positions and its
//! words are added up. The four sums are mixed, one to one, before the next block is added to them.
//!
//! So a change to a single entry always shows, in the plain sums. Other changes, unless they were chosen to suit the
//! keys, get past each NH by a chance of 2^-32, and past both by 2^-64. See journal/pass-checksum.md.

#[cfg(test)]
mod tests;

use coscatter_base::mix;

/// The entries that have keys of their own. More would take room in the first-level cache, and fewer are mixed more often.
const BLOCK: usize = 128;

/// For the positions and the words of the first NH, and then of the second.
#[repr(align(64))]
struct Keys([[u64; BLOCK]; 4]);

/// The outputs of SplitMix64.
static KEYS: Keys = {
    let (mut keys, mut nth) = ([[0; BLOCK]; 4], 0);
    while nth < 4 * BLOCK {
        keys[nth / BLOCK][nth % BLOCK] = mix((nth as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        nth += 1;
    }
    Keys(keys)
};

/// The four sums, and how many entries of the last block they hold. The order of the entries counts, but not how they
/// were cut into batches.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Checksum([u64; 4], usize);

impl Checksum {
    #[inline(always)]
    pub fn add(&mut self, mut positions: &[u64], mut words: &[u64]) {
        let Checksum(sums, filled) = self;
        while !positions.is_empty() {
            let count = positions.len().min(BLOCK - *filled);
            *sums = add_to_block(*sums, *filled, &positions[..count], &words[..count]);
            (positions, words, *filled) = (&positions[count..], &words[count..], (*filled + count) % BLOCK);
            if *filled == 0 {
                *sums = sums.map(mix);
            }
        }
    }
}

/// Adds the entries from `first` on. No product waits for another, and each is one 32-bit multiplication of a vector lane.
#[inline(always)]
fn add_to_block(mut sums: [u64; 4], first: usize, positions: &[u64], words: &[u64]) -> [u64; 4] {
    let product = |term: u64, key: u64| {
        let keyed = term.wrapping_add(key);
        (keyed >> 32) * (keyed & 0xffff_ffff)
    };
    let keys = |nth: usize| KEYS.0[2 * nth][first..].iter().zip(&KEYS.0[2 * nth + 1][first..]);
    for ((&position, &word), (one, other)) in positions.iter().zip(words).zip(keys(0).zip(keys(1))) {
        let nh = |keys: (&u64, &u64)| product(position, *keys.0).wrapping_add(product(word, *keys.1));
        let terms = [nh(one), nh(other), position, word];
        sums = std::array::from_fn(|nth| sums[nth].wrapping_add(terms[nth]));
    }
    sums
}
