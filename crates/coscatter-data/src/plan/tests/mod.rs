//! Plans are judged by the loads that they really give, counted from the whole input.

mod balance;
mod jobs;
mod level;
mod open_blocks;
mod routing;
mod sampling;
pub mod tidewater;
mod timing;
mod weights;

use coscatter_base::{HotRange, Rank, mix};

/// SplitMix64.
pub struct Rng(u64);

impl Rng {
    fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        mix(self.0)
    }

    fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.next()) * u128::from(bound)) >> 64) as u64
    }

    fn unit(&mut self) -> f64 {
        (self.next() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// A number of up to `bits` bits, as likely to be short as long.
    fn any_size(&mut self, bits: u64) -> u64 {
        self.next() >> (63 - self.below(bits))
    }
}

/// The plan that has `merger` merge these cells of one block.
pub fn plan_that_moves(cells: std::ops::Range<u64>, merger: Rank) -> super::Plan {
    super::Plan::listing(&[HotRange { start: cells.start, end: cells.end, merger }])
}
