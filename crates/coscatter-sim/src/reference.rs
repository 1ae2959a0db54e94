//! The reference combine. It shares no code or method with the library: sums are of big integers.

use coscatter_base::{Op, Spec, Type};
use num_bigint::{BigInt, BigUint, Sign};
use std::ops::Range;

/// A round of more writes is sorted in parts, on a few threads. A copy of all would take gigabytes at 1,000 hosts.
const PART_WRITES: usize = 4 << 20;
const PART_SAMPLES: usize = 64;
const THREADS: usize = 4;

/// Cells counted from 0, and the bits of their values.
pub struct Batch {
    pub cells: Vec<u64>,
    pub bits: Vec<u64>,
    /// What the caller adds to each cell. `Loan::new` draws it.
    pub first_index: u64,
}

/// What a round must give.
pub struct Expected {
    /// The position and bits of each value that was written to, in order.
    touched: Vec<(u64, u64)>,
    /// The bits of all others, at even and at odd places.
    fill: [u64; 2],
}

impl Expected {
    pub fn touched(&self, places: &Range<u64>) -> &[(u64, u64)] {
        let nth = |place| self.touched.partition_point(|&(at, _)| at < place);
        &self.touched[nth(places.start)..nth(places.end)]
    }

    /// The bits of every value in `places`.
    pub fn bits(&self, places: Range<u64>) -> impl Iterator<Item = u64> {
        let mut touched = self.touched(&places).iter().peekable();
        places.map(move |place| {
            touched.next_if(|(at, _)| *at == place).map_or(self.fill[place as usize % 2], |(_, bits)| *bits)
        })
    }
}

pub fn combine(spec: &Spec, batches: &[&Batch]) -> Expected {
    let odd = if spec.op.takes_pairs() { (1 << (8 * spec.ty.bytes() - 1)) - 1 } else { spec.fill };
    Expected { touched: combine_in_parts(spec, batches, PART_WRITES), fill: [spec.fill, odd] }
}

/// Cuts the cells into ranges of about so many writes, by a sample, and combines a few ranges at a time.
fn combine_in_parts(spec: &Spec, batches: &[&Batch], part_writes: usize) -> Vec<(u64, u64)> {
    let cells = batches.iter().flat_map(|batch| &batch.cells);
    let mut sample = Vec::from_iter(cells.step_by(part_writes / PART_SAMPLES).copied());
    if sample.len() <= PART_SAMPLES {
        return combine_range(spec, batches, 0..u64::MAX);
    }
    sample.sort_unstable();
    let cuts = sample.into_iter().step_by(PART_SAMPLES).skip(1);
    let bounds = Vec::from_iter([0].into_iter().chain(cuts).chain([u64::MAX]));
    let mut touched = Vec::new();
    for few in Vec::from_iter(bounds.windows(2)).chunks(THREADS) {
        std::thread::scope(|scope| {
            let parts = few.iter().map(|ends| scope.spawn(|| combine_range(spec, batches, ends[0]..ends[1])));
            for part in Vec::from_iter(parts) {
                touched.extend(part.join().expect("the reference does not panic"));
            }
        });
    }
    touched
}

fn combine_range(spec: &Spec, batches: &[&Batch], cells: Range<u64>) -> Vec<(u64, u64)> {
    if spec.op.takes_pairs() {
        return winners(spec, batches, cells);
    }
    let width = u64::from(spec.components);
    let mut writes: Vec<(u64, u64)> = Vec::new();
    for batch in batches {
        let all = batch.cells.iter().zip(batch.bits.chunks_exact(width as usize));
        for (cell, bits) in all.filter(|(cell, _)| cells.contains(cell)) {
            writes.extend((cell * width..).zip(bits.iter().copied()));
        }
    }
    writes.sort_unstable_by_key(|&(place, _)| place);
    let mut touched = Vec::new();
    for same in writes.chunk_by(|a, b| a.0 == b.0) {
        touched.push((same[0].0, values(spec.op, spec.ty, same.iter().map(|(_, bits)| *bits))));
    }
    touched
}

/// In two steps: the best value of each cell, and then the least payload among the writes that have it.
fn winners(spec: &Spec, batches: &[&Batch], cells: Range<u64>) -> Vec<(u64, u64)> {
    assert_eq!(spec.components, 2);
    let plain = if spec.op == Op::MinLoc { Op::Min } else { Op::Max };
    let signed = if spec.ty.bytes() == 4 { Type::I32 } else { Type::I64 };
    let all = batches.iter().flat_map(|batch| batch.cells.iter().zip(batch.bits.as_chunks::<2>().0));
    let mut writes = Vec::from_iter(all.filter(|(cell, _)| cells.contains(cell)));
    writes.sort_unstable_by_key(|&(cell, _)| cell);
    let mut touched = Vec::new();
    for same in writes.chunk_by(|a, b| a.0 == b.0) {
        let best = values(plain, spec.ty, same.iter().map(|(_, [value, _])| *value));
        let ties = same.iter().filter(|(_, [value, _])| values(plain, spec.ty, [*value].into_iter()) == best);
        let payload = integers(Op::Min, signed, ties.map(|(_, [_, payload])| *payload));
        touched.extend([(2 * same[0].0, best), (2 * same[0].0 + 1, payload)]);
    }
    touched
}

fn values(op: Op, ty: Type, terms: impl Iterator<Item = u64> + Clone) -> u64 {
    match ty {
        Type::F32 => Format { digits: 23, top: 255 }.combine(op, terms),
        Type::F64 => Format { digits: 52, top: 2047 }.combine(op, terms),
        ty => integers(op, ty, terms),
    }
}

fn integers(op: Op, ty: Type, terms: impl Iterator<Item = u64>) -> u64 {
    let mask = u64::MAX >> (64 - 8 * ty.bytes());
    let sign = if matches!(ty, Type::I32 | Type::I64) { mask / 2 + 1 } else { 0 };
    let value = terms.reduce(|a, b| match op {
        Op::Sum => a.wrapping_add(b) & mask,
        Op::Max => (a ^ sign).max(b ^ sign) ^ sign,
        Op::Min => (a ^ sign).min(b ^ sign) ^ sign,
        Op::Or => a | b,
        Op::And => a & b,
        Op::Xor => a ^ b,
        Op::MinLoc | Op::MaxLoc => unreachable!("`winners` takes the pairs"),
    });
    value.unwrap_or(0)
}

/// A type of float: the bits of its fraction, and the exponent of its infinities.
struct Format {
    digits: u64,
    top: u64,
}

impl Format {
    fn combine(&self, op: Op, terms: impl Iterator<Item = u64> + Clone) -> u64 {
        let (infinity, sign) = (self.top << self.digits, (self.top + 1) << self.digits);
        let has = |bits: u64| terms.clone().any(|term| term == bits);
        let order = |bits: &u64| if bits & sign == 0 { *bits as i64 } else { !((bits ^ sign) as i64) };
        let nan = infinity | 1 << (self.digits - 1);
        match op {
            _ if terms.clone().any(|bits| bits & !sign > infinity) => nan,
            Op::Max => terms.max_by_key(order).unwrap_or(0),
            Op::Min => terms.min_by_key(order).unwrap_or(0),
            _ => match (has(infinity), has(sign | infinity)) {
                (true, true) => nan,
                (true, false) => infinity,
                (false, true) => sign | infinity,
                (false, false) => self.nearest(&self.sum(terms)),
            },
        }
    }

    /// The sum of finite floats, as a multiple of the least float. The power of two that all share is put in last.
    fn sum(&self, terms: impl Iterator<Item = u64> + Clone) -> BigInt {
        let exponent = |bits: u64| bits >> self.digits & self.top;
        let scale = |bits: u64| exponent(bits).saturating_sub(1);
        let shared = terms.clone().map(scale).min().unwrap_or(0);
        let (mut positive, mut negative) = (BigUint::ZERO, BigUint::ZERO);
        for bits in terms {
            let digits = (bits % (1 << self.digits)) | u64::from(exponent(bits) > 0) << self.digits;
            let sum = if bits >> self.digits > self.top { &mut negative } else { &mut positive };
            *sum += BigUint::from(digits) << (scale(bits) - shared);
        }
        (BigInt::from(positive) - BigInt::from(negative)) << shared
    }

    fn nearest(&self, units: &BigInt) -> u64 {
        let size = units.magnitude();
        let dropped = size.bits().saturating_sub(self.digits + 1);
        let kept = u64::try_from(size >> dropped).expect("at most 53 bits are kept");
        let is_tie = size.trailing_zeros().is_some_and(|zeros| zeros + 1 == dropped);
        let up = dropped > 0 && size.bit(dropped - 1) && (!is_tie || kept % 2 == 1);
        // The leading bit of `kept`, and a carry out of it, add to the exponent.
        let bits = ((dropped << self.digits) + kept + u64::from(up)).min(self.top << self.digits);
        bits | (u64::from(units.sign() == Sign::Minus) * (self.top + 1)) << self.digits
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::{Pattern, Shape};
    use coscatter_base::Rank;

    #[test]
    fn a_round_in_parts_gives_what_it_does_whole() {
        // With 10 cells, one of them has several parts' worth of writes.
        for cells in [10, 5000] {
            let (shape, mut rng) =
                (Shape::sum(Pattern::Storm(40), 1000, cells, 3), fastrand::Rng::with_seed(1));
            let batches = [0, 1, 2].map(|rank| shape.draw(Rank(rank), &mut rng));
            let in_parts = |writes| combine_in_parts(&shape.spec, &batches.each_ref(), writes);
            assert_eq!(in_parts(2 * PART_SAMPLES), in_parts(PART_WRITES));
        }
    }
}
