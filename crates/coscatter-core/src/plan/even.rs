//! Locates cells by arithmetic alone, in the usual case of equal blocks that stay with their owners.
//!
//! The arithmetic is on doubles, which vector units can multiply, and is exact for these sizes.

use crate::model::Layout;

/// A double from here to twice this has no fraction, and its low bits are an integer's.
const WHOLE: f64 = (3u64 << 51) as f64;
const MOST_CELLS: u64 = 1 << 48;

/// Divides whole numbers below [`MOST_CELLS`].
#[derive(Clone, Copy, Debug)]
struct Divisor {
    by: f64,
    reciprocal: f64,
    bias: f64,
}

impl Divisor {
    fn new(by: u64) -> Divisor {
        Divisor { by: by as f64, reciprocal: 1.0 / by as f64, bias: 0.5 - 0.5 * by as f64 }
    }

    /// The quotient plus [`WHOLE`], and the remainder.
    ///
    /// The quotient is the whole number nearest to `(number + 1/2) / by - 1/2`. That is at least
    /// `1 / (2 by)` from a tie, which is more than the reciprocal's rounding can make up.
    #[inline(always)]
    fn divide(self, number: f64) -> (f64, f64) {
        let raised = (number + self.bias).mul_add(self.reciprocal, WHOLE);
        (raised, (raised - WHOLE).mul_add(-self.by, number))
    }
}

/// Equal blocks that stay with their owners. The last may be shorter, but has buckets as wide.
#[derive(Clone, Copy, Debug)]
pub(super) struct Even {
    block: Divisor,
    bucket: Divisor,
    ranks: f64,
    components: f64,
    last_cell: f64,
}

impl Even {
    pub fn new(layout: &Layout, sweeps: u64) -> Option<Even> {
        let (block, width) = (layout.largest_block(), layout.largest_block().div_ceil(sweeps));
        let in_place =
            |rank: usize| layout.block(rank).start == block.saturating_mul(rank as u64).min(layout.cells());
        ((1..=MOST_CELLS).contains(&layout.cells()) && (0..layout.ranks()).all(in_place)).then(|| Even {
            block: Divisor::new(block),
            bucket: Divisor::new(width),
            ranks: layout.ranks() as f64,
            components: layout.components().into(),
            last_cell: (layout.cells() - 1) as f64,
        })
    }

    /// A cell's owner, lot and slot. It is slow unless the processor can fuse a multiply and an add.
    #[inline(always)]
    pub fn locate(self, cell: u64) -> (u32, u32, u32) {
        let narrow = |raised: f64| raised.to_bits() as u32;
        let cell = f64::from_bits(WHOLE.to_bits() | (cell % MOST_CELLS)) - WHOLE;
        let (owner, offset) = self.block.divide(if cell < self.last_cell { cell } else { self.last_cell });
        let (sweep, within) = self.bucket.divide(offset);
        let lot = (sweep - WHOLE).mul_add(self.ranks, owner);
        (narrow(owner), narrow(lot), narrow(within.mul_add(self.components, WHOLE)))
    }
}
