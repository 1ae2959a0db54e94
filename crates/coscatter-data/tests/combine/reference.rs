//! The sequential combine, written to be obviously right. It shares no code or method with the library.

use coscatter_base::{Op, Type};
use coscatter_data::combine::Element;
use num_bigint::{BigInt, Sign};

/// The word of a cell that received `words`, of which there is at least one.
pub fn combine(op: Op, ty: Type, words: &[u64]) -> u64 {
    if ty.is_float() { floats(op, ty, words).to_word() } else { integers(op, ty, words) }
}

/// The value's word and the payload of the pair that wins, among at least one.
pub fn winner(op: Op, ty: Type, pairs: &[(u64, i64)]) -> (u64, i64) {
    let plain = if op == Op::MinLoc { Op::Min } else { Op::Max };
    let best = combine(plain, ty, &Vec::from_iter(pairs.iter().map(|pair| pair.0)));
    *pairs.iter().filter(|pair| pair.0 == best).min().unwrap()
}

fn integers(op: Op, ty: Type, words: &[u64]) -> u64 {
    let signed = matches!(ty, Type::I32 | Type::I64);
    let values = words.iter().map(|&word| if signed { BigInt::from(word as i64) } else { word.into() });
    let value = match op {
        Op::Sum => values.sum(),
        Op::Max => values.max().unwrap(),
        Op::Min => values.min().unwrap(),
        Op::Or => values.reduce(|a, b| a | b).unwrap(),
        Op::And => values.reduce(|a, b| a & b).unwrap(),
        Op::Xor => values.reduce(|a, b| a ^ b).unwrap(),
        Op::MinLoc | Op::MaxLoc => panic!("{op:?} takes pairs"),
    };
    let modulus = BigInt::from(1) << (8 * ty.bytes());
    let mut value = (value % &modulus + &modulus) % &modulus;
    if signed && &value * 2 >= modulus {
        value -= modulus;
    }
    i128::try_from(value).unwrap() as u64
}

fn floats(op: Op, ty: Type, words: &[u64]) -> f64 {
    let values = words.iter().map(|&word| f64::from_bits(word));
    if values.clone().any(f64::is_nan) {
        return f64::NAN;
    }
    match op {
        Op::Max => values.max_by(f64::total_cmp).unwrap(),
        Op::Min => values.min_by(f64::total_cmp).unwrap(),
        _ if values.clone().any(f64::is_infinite) => values.filter(|value| value.is_infinite()).sum(),
        _ => nearest(ty, values.map(units).sum()),
    }
}

/// A finite double as a multiple of 2^-1074.
fn units(value: f64) -> BigInt {
    let (exponent, fraction) = (value.abs().to_bits() >> 52, value.to_bits() % (1 << 52));
    let units = match exponent {
        0 => BigInt::from(fraction),
        _ => BigInt::from(fraction + (1 << 52)) << (exponent - 1),
    };
    if value < 0.0 { -units } else { units }
}

/// Leaves the rounding to the standard library's parser, by writing the sum out in decimal, exactly.
fn nearest(ty: Type, units: BigInt) -> f64 {
    let sign = if units.sign() == Sign::Minus { "-" } else { "" };
    let text = format!("{sign}{}e-1074", units.magnitude() * BigInt::from(5).pow(1074).magnitude());
    if ty == Type::F32 { text.parse::<f32>().unwrap().into() } else { text.parse().unwrap() }
}
