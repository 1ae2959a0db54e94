//! The sequential combine. It shares no code or method with the library: sums are of big integers.

use crate::workload::Batch;
use coscatter_core::model::{Op, Spec, Type};
use num_bigint::{BigInt, Sign};
use std::ops::Range;

/// What a round must give.
pub struct Expected {
    /// The position and bits of each value that was written to, in order.
    touched: Vec<(u64, u64)>,
    /// The bits of all others.
    fill: u64,
}

impl Expected {
    pub fn touched(&self, places: &Range<u64>) -> &[(u64, u64)] {
        let nth = |place| self.touched.partition_point(|&(at, _)| at < place);
        &self.touched[nth(places.start)..nth(places.end)]
    }

    /// The bits of every value in `places`.
    pub fn bits(&self, places: Range<u64>) -> impl Iterator<Item = u64> {
        let mut touched = self.touched(&places).iter().peekable();
        places.map(move |place| touched.next_if(|(at, _)| *at == place).map_or(self.fill, |(_, bits)| *bits))
    }
}

pub fn combine<'a>(spec: &Spec, batches: impl Iterator<Item = &'a Batch>) -> Expected {
    let width = u64::from(spec.components);
    let mut writes: Vec<(u64, u64)> = Vec::new();
    for batch in batches {
        let places = batch.cells.iter().flat_map(|cell| cell * width..(cell + 1) * width);
        writes.extend(places.zip(batch.bits.iter().copied()));
    }
    writes.sort_unstable();
    let mut touched = Vec::new();
    for same in writes.chunk_by(|a, b| a.0 == b.0) {
        let terms = same.iter().map(|(_, bits)| *bits);
        let bits = match spec.ty {
            Type::F32 => Format { digits: 23, top: 255 }.combine(spec.op, terms),
            Type::F64 => Format { digits: 52, top: 2047 }.combine(spec.op, terms),
            ty => integers(spec.op, ty, terms),
        };
        touched.push((same[0].0, bits));
    }
    Expected { touched, fill: spec.fill }
}

fn integers(op: Op, ty: Type, terms: impl Iterator<Item = u64>) -> u64 {
    let mask = u64::MAX >> (64 - 8 * ty.bytes());
    let sign = if matches!(ty, Type::I32 | Type::I64) { mask / 2 + 1 } else { 0 };
    let value = terms.reduce(|a, b| match op {
        Op::Sum => a.wrapping_add(b) & mask,
        Op::Max => (a ^ sign).max(b ^ sign) ^ sign,
        Op::Min => (a ^ sign).min(b ^ sign) ^ sign,
        Op::Or => a | b,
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
                (false, false) => self.nearest(&terms.map(|bits| self.units(bits)).sum()),
            },
        }
    }

    /// A finite float as a multiple of the least one.
    fn units(&self, bits: u64) -> BigInt {
        let (exponent, fraction) = (bits >> self.digits & self.top, bits % (1 << self.digits));
        let units =
            BigInt::from(fraction | u64::from(exponent > 0) << self.digits) << exponent.saturating_sub(1);
        if bits >> self.digits > self.top { -units } else { units }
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
