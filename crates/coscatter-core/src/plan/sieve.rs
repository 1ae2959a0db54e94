//! Tells cheaply which cells may lie in some ranges, so that only those need be located.
//!
//! An input that does not fit the budget is read several times, and most of its writes are passed over
//! each time. The cells are cut into *grains*, each with a byte that says which *layers* of ranges it meets. The bytes must stay
//! in cache, so grains are fine only in those parts of the array where ranges are crowded.

use std::ops::Range;

const PARTS: usize = 256;
const GRAINS_A_RANGE: Range<usize> = 8..64;
/// Where there are very many ranges, each gets fewer grains, to keep to about so many.
const ALL_GRAINS: usize = 512 << 10;

/// One of the equal parts of the array. A cell's grain is `(cell >> shift) + offset`, wrapping.
#[derive(Clone, Copy, Debug)]
struct Part {
    shift: u32,
    offset: u32,
}

/// Tells the layers of every cell in their ranges, and wrongly of a few beside them.
#[derive(Clone, Debug)]
pub struct Sieve {
    part_shift: u32,
    parts: Box<[Part; PARTS]>,
    /// A power of two of them.
    grains: Vec<u8>,
}

impl Sieve {
    /// For up to eight layers of ranges, none empty, in an array of `cells` cells. They should all be spread alike.
    pub(super) fn new(
        cells: u64,
        layers: impl Iterator<Item = impl Iterator<Item = Range<u64>>> + Clone,
    ) -> Sieve {
        let part_shift = (u64::BITS - cells.saturating_sub(1).leading_zeros()).saturating_sub(PARTS.ilog2());
        let mut crowds = [1; PARTS];
        for ranges in layers.clone() {
            let mut counts = [1; PARTS];
            ranges.for_each(|range| counts[(range.start >> part_shift) as usize] += 1);
            crowds = std::array::from_fn(|part| crowds[part].max(counts[part]));
        }
        let grains_each =
            (ALL_GRAINS / crowds.iter().sum::<usize>()).clamp(GRAINS_A_RANGE.start, GRAINS_A_RANGE.end);
        let mut count = 0u32;
        let parts = Box::new(std::array::from_fn(|part| {
            let shift = part_shift.saturating_sub((grains_each * crowds[part]).ilog2());
            let offset = count.wrapping_sub(((part as u64) << part_shift >> shift) as u32);
            count += 1 << (part_shift - shift);
            Part { shift, offset }
        }));
        let mut grains = vec![0; (count as usize).next_power_of_two()];
        for (layer, ranges) in layers.enumerate() {
            for range in ranges {
                let [first, last] = [range.start, range.end - 1].map(|cell| grain(&parts, part_shift, cell));
                grains[first..=last].iter_mut().for_each(|layers| *layers |= 1 << layer);
            }
        }
        Sieve { part_shift, parts, grains }
    }

    /// A function that gives a bit for each layer that a cell may be in. It has no branch.
    #[inline(always)]
    pub fn layers(&self) -> impl Fn(u64) -> u8 {
        let (parts, part_shift, mask) = (&*self.parts, self.part_shift, self.grains.len() - 1);
        let grains = &self.grains[..=mask];
        move |cell| grains[grain(parts, part_shift, cell) & mask]
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.parts) + self.grains.len()
    }
}

#[inline(always)]
fn grain(parts: &[Part; PARTS], part_shift: u32, cell: u64) -> usize {
    let part = &parts[(cell >> part_shift) as usize % PARTS];
    ((cell >> part.shift) as u32).wrapping_add(part.offset) as usize
}
