//! What one cell must hold, worked out from the words of docs/guarantees.md with big integers.

use chaos_workload::{Op, Type};
use num_bigint::{BigInt, Sign};

pub fn identity(op: Op, ty: Type) -> u64 {
    let infinity = ty.float_bits().map(|(fraction, exponent)| ((1 << exponent) - 1) << fraction);
    let least = if matches!(ty, Type::I32 | Type::I64) { sign_bit(ty) } else { 0 };
    match op {
        Op::Sum | Op::Or | Op::Xor => 0,
        Op::And => ty.mask(),
        Op::Max | Op::MaxLoc => infinity.map_or(least, |infinity| infinity | sign_bit(ty)),
        Op::Min | Op::MinLoc => infinity.unwrap_or(least ^ ty.mask()),
    }
}

pub fn combine(op: Op, ty: Type, values: &[u64]) -> u64 {
    let all = values.iter().copied();
    if let Some((fraction, _)) = ty.float_bits() {
        let (up, down) = (identity(Op::Min, ty), identity(Op::Max, ty));
        let opposed = op == Op::Sum && values.contains(&up) && values.contains(&down);
        if opposed || all.clone().any(|value| value & !sign_bit(ty) > up) {
            return up | 1 << (fraction - 1);
        }
        if op == Op::Sum {
            let infinite = all.clone().find(|&value| value == up || value == down);
            return infinite.unwrap_or_else(|| float_sum(ty, fraction, values));
        }
    }
    match op {
        Op::Sum => all.fold(0, u64::wrapping_add) & ty.mask(),
        Op::Or => all.fold(0, |a, b| a | b),
        Op::And => all.fold(ty.mask(), |a, b| a & b),
        Op::Xor => all.fold(0, |a, b| a ^ b),
        Op::Max | Op::MaxLoc => {
            all.max_by_key(|&value| place_in_order(ty, value)).unwrap_or(identity(op, ty))
        }
        Op::Min | Op::MinLoc => {
            all.min_by_key(|&value| place_in_order(ty, value)).unwrap_or(identity(op, ty))
        }
    }
}

/// The least payload among the pairs that have the winning value. With no pairs, it is the greatest integer.
pub fn payload(op: Op, ty: Type, winner: u64, pairs: impl Iterator<Item = (u64, u64)>) -> u64 {
    // Combining a value alone makes all NaNs one.
    let tied = pairs.filter(|&(value, _)| combine(op, ty, &[value]) == winner).map(|pair| pair.1);
    tied.min_by_key(|payload| payload ^ sign_bit(ty)).unwrap_or(ty.mask() / 2)
}

fn sign_bit(ty: Type) -> u64 {
    ty.mask() / 2 + 1
}

fn place_in_order(ty: Type, value: u64) -> u64 {
    match ty {
        Type::U32 | Type::U64 => value,
        Type::F32 | Type::F64 if value & sign_bit(ty) != 0 => value ^ ty.mask(),
        _ => value ^ sign_bit(ty),
    }
}

/// Adds finite floats as multiples of the least subnormal, and rounds once to nearest even.
fn float_sum(ty: Type, fraction: u64, values: &[u64]) -> u64 {
    let mut sum = BigInt::ZERO;
    for &value in values {
        let magnitude = value & !sign_bit(ty);
        let shift = (magnitude >> fraction).saturating_sub(1);
        let units = BigInt::from(magnitude - (shift << fraction)) << shift;
        sum += if value == magnitude { units } else { -units };
    }
    let (sign, units) = sum.into_parts();
    let shift = units.bits().saturating_sub(fraction + 1);
    let kept = (&units >> shift).iter_u64_digits().next().unwrap_or(0);
    let half = shift > 0 && units.bit(shift - 1);
    let up = half && (kept % 2 == 1 || units.trailing_zeros() < Some(shift - 1));
    // A carry out of the fraction lands in the exponent, as it should.
    let magnitude = ((shift << fraction) + kept + u64::from(up)).min(identity(Op::Min, ty));
    if sign == Sign::Minus { magnitude | sign_bit(ty) } else { magnitude }
}

#[cfg(test)]
mod tests {
    use super::*;
    use chaos_workload::Dice;

    fn of(op: Op, values: &[f64]) -> u64 {
        combine(op, Type::F64, &values.iter().map(|value| value.to_bits()).collect::<Vec<_>>())
    }

    #[test]
    fn a_sum_of_two_is_what_the_processor_gives() {
        let mut dice = Dice::new(&[1]);
        for _ in 0..200_000 {
            let a = dice.bits();
            let b = a ^ dice.bits() >> dice.below(64) ^ dice.below(2) << 63;
            let double = f64::from_bits(a) + f64::from_bits(b) + 0.0;
            let expected = if double.is_nan() { f64::NAN } else { double };
            assert_eq!(combine(Op::Sum, Type::F64, &[a, b]), expected.to_bits());
            let single = f32::from_bits((a >> 32) as u32) + f32::from_bits((b >> 32) as u32) + 0.0;
            let expected = if single.is_nan() { f32::NAN } else { single };
            assert_eq!(combine(Op::Sum, Type::F32, &[a >> 32, b >> 32]), u64::from(expected.to_bits()));
        }
    }

    #[test]
    fn nothing_is_rounded_on_the_way() {
        assert_eq!(of(Op::Sum, &[f64::MAX, f64::MAX, 1e-300, -f64::MAX, -f64::MAX]), 1e-300_f64.to_bits());
        assert_eq!(of(Op::Sum, &[1.0, f64::EPSILON / 2.0, 1e-200]), (1.0 + f64::EPSILON).to_bits());
    }

    #[test]
    fn zeros_and_nans_follow_the_documents() {
        assert_eq!(of(Op::Sum, &[-0.0]), 0);
        assert_eq!(of(Op::Min, &[0.0, -0.0]), (-0.0_f64).to_bits());
        assert_eq!(of(Op::Max, &[1.0, -f64::NAN]), f64::NAN.to_bits());
        assert_eq!(of(Op::Sum, &[f64::INFINITY, f64::NEG_INFINITY]), f64::NAN.to_bits());
    }
}
