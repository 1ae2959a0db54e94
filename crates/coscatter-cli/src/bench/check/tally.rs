//! One cell's exact answer in the making, as a few integers that can be combined in any order.

use crate::bench::workload::{Operation, Values, untouched};
use coscatter::Op;

const SIGN: u64 = 1 << 63;

/// The meaning of a cell's words. All zero is a cell without writes.
#[derive(Clone, Copy)]
pub enum Tally {
    /// A fixed-point sum: word `i` is a signed count of 2^(`unit` + 32 i), with room for 2^31 terms.
    Limbs { unit: i32, words: usize },
    /// The greatest of the keys `order(value) ^ flip`.
    Extreme { flip: u64, untouched: u64 },
    /// How often each bit was set, for a bitwise operation. Each write has one bit.
    BitCounts(Operation),
}

impl Tally {
    pub fn new(op: Operation, values: Values) -> Tally {
        let (unit, highest) = values.last_bits().into_inner();
        match op {
            Operation::Sum => Tally::Limbs { unit, words: (highest - unit) as usize / 32 + 3 },
            Operation::Max => Tally::Extreme { flip: 0, untouched: untouched(op) },
            Operation::Min => Tally::Extreme { flip: !0, untouched: untouched(op) },
            Operation::Or | Operation::And | Operation::Xor => Tally::BitCounts(op),
        }
    }

    pub fn words(self) -> usize {
        match self {
            Tally::Limbs { words, .. } => words,
            Tally::Extreme { .. } => 1,
            Tally::BitCounts(_) => 64,
        }
    }

    /// How the words of several ranks combine.
    pub fn op(self) -> Op {
        if matches!(self, Tally::Extreme { .. }) { Op::Max } else { Op::Sum }
    }

    pub fn add(self, words: &mut [u64], value: u64) {
        match self {
            Tally::Limbs { unit, .. } => add_float(bytemuck::cast_slice_mut(words), unit, value),
            Tally::Extreme { flip, .. } => {
                let order = if value & SIGN == 0 { value | SIGN } else { !value };
                words[0] = words[0].max(order ^ flip);
            }
            Tally::BitCounts(_) => words[value.trailing_zeros() as usize] += 1,
        }
    }

    /// Makes room, so that the words of 2^31 ranks can be added.
    pub fn settle(self, words: &mut [u64]) {
        if let Tally::Limbs { .. } = self {
            // Limbs of either sign keep the high ones of a negative sum at 0.
            carry(bytemuck::cast_slice_mut(words), 1 << 31);
        }
    }

    /// The bits that the cell must hold. It spoils the words.
    pub fn answer(self, words: &mut [u64]) -> u64 {
        match self {
            Tally::Limbs { unit, .. } => round(bytemuck::cast_slice_mut(words), unit).to_bits(),
            Tally::Extreme { untouched, .. } if words[0] == 0 => untouched,
            Tally::Extreme { flip, .. } => match words[0] ^ flip {
                order if order & SIGN == 0 => !order,
                order => order & !SIGN,
            },
            Tally::BitCounts(op) => {
                let writes: u64 = words.iter().sum();
                let is_set = |count: u64| match op {
                    Operation::And => count == writes,
                    Operation::Xor => count % 2 == 1,
                    _ => count != 0,
                };
                words.iter().rev().fold(0, |bits, &count| bits << 1 | u64::from(is_set(count)))
            }
        }
    }
}

/// `value` is zero or a normal float whose last bit is worth 2^`unit` or more.
fn add_float(limbs: &mut [i64], unit: i32, value: u64) {
    let biased = (value << 1 >> 53) as i32;
    if biased == 0 {
        return;
    }
    let shift = (biased - 1075 - unit) as usize;
    let mut digits = u128::from(value << 12 >> 12 | 1 << 52) << (shift % 32);
    let sign = if value & SIGN == 0 { 1 } else { -1 };
    for limb in &mut limbs[shift / 32..][..3] {
        *limb += sign * i64::from(digits as u32);
        digits >>= 32;
    }
}

/// Brings every limb but the last into `-offset..2^32 - offset`. It wraps, because limbs that
/// came from a broken library can be anything.
fn carry(limbs: &mut [i64], offset: i64) {
    for at in 1..limbs.len() {
        let carried = limbs[at - 1].wrapping_add(offset) >> 32;
        limbs[at - 1] = limbs[at - 1].wrapping_sub(carried << 32);
        limbs[at] = limbs[at].wrapping_add(carried);
    }
}

/// The nearest float, ties to even.
fn round(limbs: &mut [i64], unit: i32) -> f64 {
    carry(limbs, 0);
    let negative = limbs.last().is_some_and(|&top| top < 0);
    if negative {
        limbs.iter_mut().for_each(|limb| *limb = limb.wrapping_neg());
        carry(limbs, 0);
    }
    let (mut head, mut left) = (0u128, limbs.len());
    while left > 0 && head < 1 << 64 {
        left -= 1;
        head = head << 32 | limbs[left] as u128;
    }
    // The head has 65 bits or all there are, so its last bit can stand for everything below it.
    head |= u128::from(limbs[..left].iter().any(|&limb| limb != 0));
    // Scaling by halves can't leave the range of floats on the way. It is exact: the cast has rounded.
    let scale = unit + 32 * left as i32;
    let power_of_two = |exponent: i32| f64::from_bits(((1023 + exponent) as u64) << 52);
    let size = head as f64 * power_of_two(scale / 2) * power_of_two(scale - scale / 2);
    if negative { -size } else { size }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::random::Random;

    /// Tallies each half by itself, and combines their words as a scatter would.
    fn answer(op: Operation, values: Values, terms: &[f64]) -> f64 {
        let tally = Tally::new(op, values);
        let halves = <[_; 2]>::from(terms.split_at(terms.len() / 2)).map(|half| {
            let mut words = vec![0; tally.words()];
            half.iter().for_each(|term| tally.add(&mut words, term.to_bits()));
            tally.settle(&mut words);
            words
        });
        let combine = if tally.op() == Op::Max { u64::max } else { u64::wrapping_add };
        let mut words: Vec<u64> = halves[0].iter().zip(&halves[1]).map(|(&a, &b)| combine(a, b)).collect();
        f64::from_bits(tally.answer(&mut words))
    }

    #[test]
    fn a_sum_is_rounded_once_with_ties_to_even() {
        let sum = |terms: &[f64]| answer(Operation::Sum, Values::Binades, terms);
        let half_ulp = f64::EPSILON / 2.0;
        assert_eq!(sum(&[1.0, half_ulp]), 1.0);
        assert_eq!(sum(&[1.0, half_ulp, 1e-300]), 1.0 + f64::EPSILON);
        assert_eq!(sum(&[-1.0, -f64::EPSILON, -half_ulp]), -1.0 - 2.0 * f64::EPSILON);
        assert_eq!(sum(&[-1.0, -f64::EPSILON, -half_ulp, 1e-300]), -1.0 - f64::EPSILON);
        assert_eq!(sum(&[1e300, 1e-300, -1e300]), 1e-300);
        assert_eq!(sum(&[1e300, 1e300]), 2e300);
        assert_eq!(sum(&[-3.0, 3.0]).to_bits(), 0);
    }

    #[test]
    fn sums_of_masses_equal_those_made_in_wide_integers() {
        let mut random = Random::new(1);
        for count in 0..300 {
            let terms: Vec<f64> =
                (0..count).map(|_| random.unit() * (1 << random.below(11)) as f64).collect();
            let scale = (1u64 << 53) as f64;
            let exact: i128 = terms.iter().map(|term| (term * scale) as i128).sum();
            assert_eq!(answer(Operation::Sum, Values::Masses, &terms), exact as f64 / scale);
        }
    }

    #[test]
    fn extremes_heed_the_sign_and_an_empty_cell_holds_the_identity() {
        let extremes =
            |terms: &[f64]| [Operation::Min, Operation::Max].map(|op| answer(op, Values::Binades, terms));
        assert_eq!(extremes(&[-2.0, 5.0, -7.0, 1.0]), [-7.0, 5.0]);
        assert_eq!(extremes(&[-2.0, -3.0]), [-3.0, -2.0]);
        assert_eq!(extremes(&[]), [f64::INFINITY, f64::NEG_INFINITY]);
    }
}
