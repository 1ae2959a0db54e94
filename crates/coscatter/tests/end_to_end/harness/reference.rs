//! Inputs, and their sequential combine by means that share nothing with the library's.

use coscatter::{Element, Op};
use num_bigint::BigInt;
use std::hash::{DefaultHasher, Hash, Hasher};

/// Bits that look random, and depend only on `seed`.
pub fn noise(seed: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    seed.hash(&mut hasher);
    hasher.finish()
}

/// `count` cells below `cells`. A third of them are in one narrow hot range.
pub fn skewed_cells(seed: u64, count: usize, cells: u64) -> Vec<u64> {
    let cell = |at| match noise((seed, "cell", at)) {
        bits if at % 3 == 0 => cells / 2 + bits % cells.div_ceil(100),
        bits => bits % cells,
    };
    (0..count).map(cell).collect()
}

/// Masses of both signs over 60 binades: almost no sum of them is exact in floating point.
pub fn masses(seed: u64, count: usize) -> Vec<f64> {
    let mass = |bits: u64| (bits as i64 >> 10) as f64 * 2_f64.powi((bits % 60) as i32 - 80);
    (0..count).map(|at| mass(noise((seed, "mass", at)))).collect()
}

pub trait Value: Element {
    /// A value that is often an awkward one.
    fn awkward(bits: u64) -> Self;
    /// What the contract says that a cell holds after these writes.
    fn combine(op: Op, values: &[Self]) -> Self;
    fn bits(self) -> u64;
}

macro_rules! integers {
    ($($ty:ty),*) => {$(
        impl Value for $ty {
            fn awkward(bits: u64) -> Self {
                let few = [0, 1, <$ty>::MAX, <$ty>::MIN, 1 << (bits % <$ty>::BITS as u64)];
                few.get((bits >> 8) as usize % 8).copied().unwrap_or(noise(bits) as $ty)
            }
            fn combine(op: Op, values: &[Self]) -> Self {
                match op {
                    Op::Sum => values.iter().map(|&value| i128::from(value)).sum::<i128>() as $ty,
                    Op::Max => values.iter().copied().max().unwrap_or(<$ty>::MIN),
                    Op::Min => values.iter().copied().min().unwrap_or(<$ty>::MAX),
                    Op::Or => values.iter().fold(0, |all, value| all | value),
                    Op::And => values.iter().fold(!0, |all, value| all & value),
                    Op::Xor => values.iter().fold(0, |all, value| all ^ value),
                    Op::MinLoc | Op::MaxLoc => panic!("{op:?} takes pairs"),
                }
            }
            fn bits(self) -> u64 {
                self as u64
            }
        }
    )*};
}
integers!(i32, i64, u32, u64);

macro_rules! floats {
    ($($ty:ty: $nan:literal),*) => {$(
        impl Value for $ty {
            fn awkward(bits: u64) -> Self {
                let other = noise(bits);
                let few = [0.0, 1.0, <$ty>::EPSILON / 2.0, <$ty>::EPSILON.powi(4), <$ty>::from_bits(1)];
                let magnitude = match (bits >> 8) % 200 {
                    0 => <$ty>::from_bits($nan | 5),
                    1..=2 => <$ty>::INFINITY,
                    3..=12 => <$ty>::MAX,
                    13..=22 => <$ty>::from_bits(other as _),
                    23..=150 => few[other as usize % few.len()],
                    _ => (other >> 11) as $ty / (1_u64 << 50) as $ty,
                };
                if bits % 2 == 0 { magnitude } else { -magnitude }
            }
            fn combine(op: Op, values: &[Self]) -> Self {
                let unbounded: $ty = values.iter().filter(|value| !value.is_finite()).sum();
                let each = values.iter().copied();
                match op {
                    _ if values.iter().any(|value| value.is_nan()) => <$ty>::from_bits($nan),
                    Op::Max => each.max_by(<$ty>::total_cmp).unwrap_or(<$ty>::NEG_INFINITY),
                    Op::Min => each.min_by(<$ty>::total_cmp).unwrap_or(<$ty>::INFINITY),
                    _ if unbounded.is_nan() => <$ty>::from_bits($nan),
                    _ if unbounded.is_infinite() => unbounded,
                    // Parsing rounds to nearest even, once, straight to the type.
                    _ => decimal_sum(each.map(f64::from)).parse().unwrap(),
                }
            }
            fn bits(self) -> u64 {
                self.to_bits().into()
            }
        }
    )*};
}
floats!(f32: 0x7fc0_0000, f64: 0x7ff8_0000_0000_0000);

/// The sum of finite values, with all its digits.
fn decimal_sum(values: impl Iterator<Item = f64>) -> String {
    let split = |value: f64| {
        let (exponent, fraction) =
            ((value.to_bits() >> 52 & 0x7ff) as i32, value.to_bits() & ((1 << 52) - 1));
        let digits = BigInt::from(fraction | u64::from(exponent > 0) << 52);
        (if value < 0.0 { -digits } else { digits }, exponent.max(1) - 1075)
    };
    let terms: Vec<_> = values.filter(|&value| value != 0.0).map(split).collect();
    let least = terms.iter().map(|(_, exponent)| *exponent).min().unwrap_or(0).min(0);
    let sum: BigInt = terms.into_iter().map(|(digits, exponent)| digits << (exponent - least)).sum();
    format!("{}e{least}", sum * BigInt::from(5).pow(least.unsigned_abs()))
}

/// The bits of the whole array after these writes, each of `values.len() / cells.len()` components.
pub fn combine<T: Value>(op: Op, array_cells: u64, cells: &[u64], values: &[T]) -> Vec<u64> {
    let components = values.len() / cells.len();
    let mut aimed = vec![Vec::new(); array_cells as usize * components];
    for (at, &value) in values.iter().enumerate() {
        aimed[cells[at / components] as usize * components + at % components].push(value);
    }
    aimed.iter().map(|values| T::combine(op, values).bits()).collect()
}

pub fn bits<T: Value>(values: &[T]) -> Vec<u64> {
    values.iter().map(|value| value.bits()).collect()
}

/// Like `assert_eq`, but it shows only the first difference.
#[track_caller]
pub fn assert_same(found: &[u64], expected: &[u64], what: &str) {
    assert_eq!(found.len(), expected.len(), "{what}: the number of values");
    if let Some(at) = found.iter().zip(expected).position(|(found, expected)| found != expected) {
        panic!("{what}: value {at} is {:#x}, not {:#x}", found[at], expected[at]);
    }
}

#[test]
fn the_reference_rounds_once_and_forgives_overflow_on_the_way() {
    let half = f32::EPSILON / 2.0;
    assert_eq!(f32::combine(Op::Sum, &[1.0, half]), 1.0);
    assert_eq!(f32::combine(Op::Sum, &[1.0, half, 1e-40]), 1.0 + f32::EPSILON);
    assert_eq!(f64::combine(Op::Sum, &[f64::MAX, f64::MAX, -f64::MAX]), f64::MAX);
    assert_eq!(f64::combine(Op::Sum, &[f64::MAX, f64::MAX]), f64::INFINITY);
    assert_eq!(f64::combine(Op::Sum, &[1e300, 5e-324, -1e300]), 5e-324);
    assert_eq!(f64::combine(Op::Sum, &[-0.0]).bits(), 0);
}
