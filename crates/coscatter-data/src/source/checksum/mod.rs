//! The checksum of a pass, which shows whether the caller has changed the input since the first one.
//!
//! The cells and the values are two streams of 64-bit words, as they lie in memory. Each block of a stream is hashed with
//! NH (Black et al., "UMAC", 1999) under two sets of keys, and added up. The three sums are mixed, one to one, before the
//! next block is added to them.
//!
//! So a change to a single write always shows, in the plain sums. Other changes, unless they were chosen to suit the
//! keys, get past each NH by a chance of 2^-32, and past both by 2^-64. See journal/pass-checksum.md.

#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
pub(super) mod x86;

use coscatter_base::mix;

/// The words that have keys of their own. More would take room in the first-level cache, and fewer are mixed more often.
const BLOCK: usize = 128;

/// For the cells and the values of the first NH, and then of the second. An unused block spares the loops a test of the bounds.
#[repr(align(64))]
struct Keys([[u64; BLOCK]; 5]);

/// The outputs of SplitMix64.
static KEYS: Keys = {
    let (mut keys, mut nth) = ([[0; BLOCK]; 5], 0);
    while nth < 4 * BLOCK {
        keys[nth / BLOCK][nth % BLOCK] = mix((nth as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        nth += 1;
    }
    Keys(keys)
};

/// Of the cells, and of the values. The order of the writes counts, but not how they were cut into batches.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Checksum([Stream; 2]);

#[derive(Clone, Copy, Default, PartialEq)]
struct Stream {
    sums: [u64; 3],
    /// How many words of the last block they hold.
    filled: usize,
    /// The first half of a word, after an odd number of 32-bit items.
    half: Option<[u8; 4]>,
}

impl Checksum {
    /// Takes items of 4 or 8 bytes.
    #[inline(always)]
    pub fn add(&mut self, cells: &[u8], values: &[u8]) {
        for (nth, (stream, bytes)) in self.0.iter_mut().zip([cells, values]).enumerate() {
            let (keys, mut halves) = ([&KEYS.0[nth], &KEYS.0[2 + nth]], bytes.as_chunks::<4>().0);
            if let Some((&second, rest)) = halves.split_first()
                && let Some(first) = stream.half.take()
            {
                stream.add(keys, &[bytemuck::cast([first, second])]);
                halves = rest;
            }
            let (words, odd) = halves.as_chunks::<2>();
            stream.add(keys, bytemuck::cast_slice(words));
            stream.half = stream.half.or(odd.first().copied());
        }
    }
}

impl Stream {
    /// No product waits for another, and each is one 32-bit multiplication of a vector lane.
    #[inline(always)]
    fn add(&mut self, keys: [&[u64; BLOCK]; 2], mut words: &[[u8; 8]]) {
        let product = |word: u64, key: u64| {
            let keyed = word.wrapping_add(key);
            (keyed >> 32) * (keyed & 0xffff_ffff)
        };
        while !words.is_empty() {
            let ((some, rest), mut sums) = (words.split_at(words.len().min(BLOCK - self.filled)), self.sums);
            let keys = keys[0][self.filled..].iter().zip(&keys[1][self.filled..]);
            for (word, (&one, &other)) in some.iter().map(|&word| u64::from_ne_bytes(word)).zip(keys) {
                let terms = [product(word, one), product(word, other), word];
                sums = std::array::from_fn(|nth| sums[nth].wrapping_add(terms[nth]));
            }
            self.advance(sums, some.len());
            words = rest;
        }
    }

    /// Takes the sums with so many more words, which lie in one block.
    #[inline(always)]
    fn advance(&mut self, sums: [u64; 3], words: usize) {
        self.filled = (self.filled + words) % BLOCK;
        self.sums = if self.filled == 0 { sums.map(mix) } else { sums };
    }
}
