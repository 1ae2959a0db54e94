//! Tells cheaply which cells may lie in some ranges, so that only those need be located.
//!
//! An input that does not fit the budget is read several times, and most of its writes are passed over
//! each time. The cells are cut into *grains*, with a bit for each that meets a range. The bits must stay
//! in cache, so grains are fine only in those parts of the array where ranges are crowded.

use std::ops::Range;

const PARTS: usize = 256;
const GRAINS_A_RANGE: usize = 64;

/// One of the equal parts of the array. A cell's grain is `(cell >> shift) + offset`, wrapping.
#[derive(Clone, Copy, Debug)]
struct Part {
    shift: u32,
    offset: u32,
}

/// Passes every cell of some ranges, and a few beside them.
#[derive(Clone, Debug)]
pub struct Sieve {
    part_shift: u32,
    parts: Box<[Part; PARTS]>,
    /// A power of two of them.
    words: Vec<u64>,
}

impl Sieve {
    /// For ranges of an array of `cells` cells.
    pub(super) fn new(cells: u64, ranges: impl Iterator<Item = Range<u64>> + Clone) -> Sieve {
        let part_shift = (u64::BITS - cells.saturating_sub(1).leading_zeros()).saturating_sub(PARTS.ilog2());
        let ranges = ranges.filter(|range| !range.is_empty()).map(|range| (range.start, range.end - 1));
        let mut crowds = [1; PARTS];
        ranges.clone().for_each(|(first, _)| crowds[(first >> part_shift) as usize] += 1);
        let mut grains = 0u32;
        let parts = Box::new(std::array::from_fn(|part| {
            let shift = part_shift.saturating_sub((GRAINS_A_RANGE * crowds[part]).ilog2());
            let offset = grains.wrapping_sub(((part as u64) << part_shift >> shift) as u32);
            grains += 1 << (part_shift - shift);
            Part { shift, offset }
        }));
        let mut sieve =
            Sieve { part_shift, parts, words: vec![0; (grains as usize).div_ceil(64).next_power_of_two()] };
        for (first, last) in ranges {
            let [first, last] = [first, last].map(|cell| grain(&sieve.parts, part_shift, cell));
            for (at, word) in (first / 64..).zip(&mut sieve.words[first / 64..=last / 64]) {
                let (low, high) = (first.saturating_sub(64 * at), (last - 64 * at).min(63));
                *word |= u64::MAX << low & u64::MAX >> (63 - high);
            }
        }
        sieve
    }

    /// A function that says whether a cell passes. It has no branch, since that would be a coin toss.
    #[inline(always)]
    pub fn passes(&self) -> impl Fn(u64) -> bool {
        let (parts, part_shift, mask) = (&*self.parts, self.part_shift, self.words.len() - 1);
        let words = &self.words[..=mask];
        move |cell| {
            let grain = grain(parts, part_shift, cell);
            words[(grain / 64) & mask] >> (grain % 64) & 1 == 1
        }
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.parts) + size_of_val(&self.words[..])
    }
}

#[inline(always)]
fn grain(parts: &[Part; PARTS], part_shift: u32, cell: u64) -> usize {
    let part = &parts[(cell >> part_shift) as usize % PARTS];
    ((cell >> part.shift) as u32).wrapping_add(part.offset) as usize
}
