//! A linear fingerprint of a sum: give each cell a random 32-bit weight, and the weighted total of
//! the writes must equal the weighted total of the result. Each rank weighs what it has, in integers.
//!
//! Whole masses must balance exactly. Ordinary ones may be off by the rounding that a correct result
//! is entitled to: half a unit in the last place of each cell.

use crate::bench::random::scramble;
use crate::bench::workload::{MAX_MASS, Operation, Purpose, Values, Writes};
use serde::Serialize;

/// Masses are weighed in these parts of 1, so that one write fits in an `i64`.
const PARTS: f64 = (1u64 << 52) as f64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Verdict {
    Exact,
    WithinRounding,
    /// The operation is not a sum, or the values are so far apart that rounding hides most of them.
    NotApplicable,
    Wrong,
}

/// One rank's weighed writes less its weighed block.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Imbalance {
    /// An `i128` that wraps.
    parts: [u64; 2],
    allowed_parts: f64,
}

pub struct Fingerprint {
    writes: Writes,
    applies: bool,
    salt: u64,
    parts: i128,
    count: u64,
}

impl Fingerprint {
    pub fn new(op: Operation, writes: &Writes) -> Fingerprint {
        let applies = op == Operation::Sum && writes.values != Values::Binades;
        let salt = writes.shared_random(Purpose::Fingerprint).bits();
        Fingerprint { writes: *writes, applies, salt, parts: 0, count: 0 }
    }

    /// Never 0, so that no cell goes unseen.
    #[inline]
    fn weight(&self, cell: u64) -> u32 {
        scramble(cell ^ self.salt) as u32 | 1
    }

    pub fn add(&mut self, writes: &[(u64, u64)]) {
        let weighed = writes.iter().map(|&(cell, value)| {
            i128::from((f64::from_bits(value) * PARTS) as i64) * i128::from(self.weight(cell))
        });
        self.parts = weighed.fold(self.parts, i128::wrapping_add);
        self.count += writes.len() as u64;
    }

    pub fn less_block(&self, block: impl Iterator<Item = (u64, u64)>) -> Imbalance {
        // Both writes and cells lose less than one part when they are made integers.
        let (mut parts, mut allowed_parts) = (self.parts, self.count as f64 * f64::from(u32::MAX));
        let possible = 0.0..=MAX_MASS * self.writes.total_count() as f64;
        for (cell, bits) in block.filter(|&(_, bits)| self.applies && bits != 0) {
            let (mass, weight) = (f64::from_bits(bits), self.weight(cell));
            parts = parts.wrapping_sub(((mass * PARTS) as i128).wrapping_mul(weight.into()));
            allowed_parts += (mass * PARTS * (f64::EPSILON / 2.0) + 1.0) * f64::from(weight);
            if !possible.contains(&mass) {
                // A NaN would weigh nothing, and an absurd mass would buy itself an absurd allowance.
                allowed_parts = f64::NAN;
            }
        }
        Imbalance { parts: bytemuck::cast(parts), allowed_parts }
    }

    pub fn judge(&self, ranks: impl Iterator<Item = Imbalance>) -> Verdict {
        let (parts, allowed_parts) = ranks.fold((0i128, 0.0), |(parts, allowed), rank| {
            (parts.wrapping_add(bytemuck::cast(rank.parts)), allowed + rank.allowed_parts)
        });
        match self.writes.values {
            _ if !self.applies => Verdict::NotApplicable,
            Values::WholeMasses if parts == 0 && !allowed_parts.is_nan() => Verdict::Exact,
            Values::Masses if parts.unsigned_abs() as f64 <= allowed_parts => Verdict::WithinRounding,
            _ => Verdict::Wrong,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::check::tally::Tally;
    use crate::bench::workload::{Workload, tests::writes};

    fn verdict(values: Values, spoil: impl Fn(&mut [f64])) -> Verdict {
        let writes = Writes { cells: 1000, ranks: 1, ..writes(Workload::Calm, values) };
        let (mut fingerprint, tally) =
            (Fingerprint::new(Operation::Sum, &writes), Tally::new(Operation::Sum, values));
        let mut tallies = vec![vec![0; tally.words()]; 1000];
        for (cell, value) in writes.of_rank(0) {
            fingerprint.add(&[(cell, value)]);
            tally.add(&mut tallies[cell as usize], value);
        }
        let mut block: Vec<u64> = tallies.iter_mut().map(|words| tally.answer(words)).collect();
        spoil(bytemuck::cast_slice_mut(&mut block));
        fingerprint.judge([fingerprint.less_block((0..).zip(block))].into_iter())
    }

    #[test]
    fn a_right_answer_balances() {
        assert_eq!(verdict(Values::WholeMasses, |_| ()), Verdict::Exact);
        assert_eq!(verdict(Values::Masses, |_| ()), Verdict::WithinRounding);
    }

    #[test]
    fn mass_that_is_lost_moved_or_absurd_does_not() {
        for values in [Values::WholeMasses, Values::Masses] {
            assert_eq!(verdict(values, |block| block[7] -= 1e-6), Verdict::Wrong);
            assert_eq!(verdict(values, |block| block.swap(7, 8)), Verdict::Wrong);
            for absurd in [f64::NAN, f64::INFINITY, 1e200] {
                assert_eq!(verdict(values, |block| block[7] = absurd), Verdict::Wrong);
            }
        }
        assert_eq!(verdict(Values::WholeMasses, |block| block[7] = block[7].next_up()), Verdict::Wrong);
    }
}
