//! Values of every type travel as 64-bit *words*, so that only the two ends of a round know the type.
//!
//! A float's word is its `f64`, with one NaN. A signed integer's is its `i64`, an unsigned one's its `u64`.

use coscatter_base::{Op, Type, Values, ValuesMut};

/// The word of the one NaN. Other NaNs never come from a caller, and are free for other meanings.
pub(super) const NAN_WORD: u64 = 0x7ff8_0000_0000_0000;
/// The sign bit of a word.
pub(super) const SIGN: u64 = 1 << 63;
/// The bits of a float's word that lie below its exponent.
pub(super) const FRACTION: u64 = (1 << 52) - 1;

/// A type whose values can be scattered: `f32`, `f64`, `i32`, `i64`, `u32` or `u64`.
pub trait Element: bytemuck::Pod + PartialEq + std::fmt::Debug + Send + Sync + sealed::Sealed {
    /// The name of this type.
    const TYPE: Type;
    /// The signed integer of the same width, which goes with it in a [`Located`](super::Located).
    type Payload: Element;
    #[doc(hidden)]
    fn to_word(self) -> u64;
    #[doc(hidden)]
    fn from_word(word: u64) -> Self;
    /// The value's own bits, in the low half for a 32-bit type.
    #[doc(hidden)]
    fn to_raw(self) -> u64;
    #[doc(hidden)]
    fn from_raw(bits: u64) -> Self;
    #[doc(hidden)]
    fn values(values: &[Self]) -> Values<'_>;
    #[doc(hidden)]
    fn values_mut(values: &mut [Self]) -> ValuesMut<'_>;
}

mod sealed {
    pub trait Sealed {}
}

macro_rules! element {
    ($ty:ty, $name:ident, $bits:ty, $payload:ty, $to_word:expr, $from_word:expr) => {
        impl sealed::Sealed for $ty {}
        impl Element for $ty {
            const TYPE: Type = Type::$name;
            type Payload = $payload;
            #[inline(always)]
            fn to_word(self) -> u64 {
                $to_word(self)
            }
            #[inline(always)]
            fn from_word(word: u64) -> Self {
                $from_word(word)
            }
            fn to_raw(self) -> u64 {
                bytemuck::cast::<$ty, $bits>(self).into()
            }
            fn from_raw(bits: u64) -> Self {
                bytemuck::cast(bits as $bits)
            }
            fn values(values: &[Self]) -> Values<'_> {
                Values::$name(values)
            }
            fn values_mut(values: &mut [Self]) -> ValuesMut<'_> {
                ValuesMut::$name(values)
            }
        }
    };
}

#[inline(always)]
fn float_word(x: f64) -> u64 {
    if x.is_nan() { NAN_WORD } else { x.to_bits() }
}

#[inline(always)]
fn narrow_float(word: u64) -> f32 {
    if word == NAN_WORD { f32::from_bits(0x7fc0_0000) } else { f64::from_bits(word) as f32 }
}

element!(f32, F32, u32, i32, |x: f32| float_word(x.into()), narrow_float);
element!(f64, F64, u64, i64, float_word, f64::from_bits);
element!(i32, I32, u32, i32, |x| x as u64, |word| word as i32);
element!(i64, I64, u64, i64, |x| x as u64, |word| word as i64);
element!(u32, U32, u32, i32, u64::from, |word| word as u32);
element!(u64, U64, u64, i64, |x| x, |word| word);

/// The bits of what an untouched cell holds when the caller gives no fill.
pub fn identity(op: Op, ty: Type) -> u64 {
    let (least, greatest) = match ty {
        Type::F32 => (f32::NEG_INFINITY.to_raw(), f32::INFINITY.to_raw()),
        Type::F64 => (f64::NEG_INFINITY.to_raw(), f64::INFINITY.to_raw()),
        Type::I32 => (i32::MIN.to_raw(), i32::MAX.to_raw()),
        Type::I64 => (i64::MIN.to_raw(), i64::MAX.to_raw()),
        Type::U32 => (0, u32::MAX.to_raw()),
        Type::U64 => (0, u64::MAX),
    };
    match op {
        Op::Sum | Op::Or | Op::Xor => 0,
        Op::And => u64::MAX >> (64 - 8 * ty.bytes()),
        Op::Max | Op::MaxLoc => least,
        Op::Min | Op::MinLoc => greatest,
    }
}

/// The bits of untouched values at even and at odd places. An untouched payload is the one that loses every tie.
pub fn fills(op: Op, ty: Type, fill: u64) -> [u64; 2] {
    [fill, if op.takes_pairs() { u64::MAX >> (65 - 8 * ty.bytes()) } else { fill }]
}
