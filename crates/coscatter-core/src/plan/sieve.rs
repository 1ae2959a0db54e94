//! Tells cheaply which cells may lie in some ranges, so that only those need be located.
//!
//! An input that does not fit the budget is read several times, and most of its writes are passed over
//! each time. The cells are cut into equal *grains*, with a bit for each that meets a range.

use std::ops::Range;

/// Passes every cell of some ranges, and a few beside them.
#[derive(Clone, Debug)]
pub struct Sieve {
    shift: u32,
    /// A power of two of them.
    words: Vec<u64>,
}

impl Sieve {
    /// For ranges of an array of `cells` cells, in at most about `bytes` bytes.
    pub(super) fn new(cells: u64, ranges: impl Iterator<Item = Range<u64>>, bytes: usize) -> Sieve {
        let mut words = vec![0; 1 << (bytes / 8).max(1).ilog2()];
        let cell_bits = u64::BITS - cells.saturating_sub(1).leading_zeros();
        let shift = cell_bits.saturating_sub((64 * words.len()).ilog2());
        for range in ranges.filter(|range| !range.is_empty()) {
            let (first, last) = ((range.start >> shift) as usize, ((range.end - 1) >> shift) as usize);
            for (at, word) in (first / 64..).zip(&mut words[first / 64..=last / 64]) {
                let (low, high) = (first.saturating_sub(64 * at), (last - 64 * at).min(63));
                *word |= u64::MAX << low & u64::MAX >> (63 - high);
            }
        }
        Sieve { shift, words }
    }

    /// A function that says whether a cell passes. It has no branch, since that would be a coin toss.
    #[inline(always)]
    pub fn passes(&self) -> impl Fn(u64) -> bool {
        let (shift, mask) = (self.shift, self.words.len() - 1);
        let words = &self.words[..=mask];
        move |cell| words[(cell >> shift >> 6) as usize & mask] >> ((cell >> shift) % 64) & 1 == 1
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.words[..])
    }
}
