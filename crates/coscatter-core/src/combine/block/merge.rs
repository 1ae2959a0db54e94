//! Folds a block's touched values into an array of the caller's.

use super::Block;
use super::dense::View;
use crate::combine::element::Element;
use crate::model::cpu::at_full_speed;
use crate::model::{Op, Type};

/// The operations on floats. A NaN comes out as the one NaN, and -0 is less than +0.
macro_rules! merge_floats {
    ($block:expr, $op:expr, $into:expr, $T:ty) => {{
        let (into, nan) = (bytemuck::cast_slice_mut::<_, $T>($into), <$T>::from_word(<$T>::NAN.to_word()));
        // Of two equal values, the bits differ only for zeros.
        let pick = move |a: $T, b: $T, takes_b: bool, if_equal| match () {
            _ if a.is_nan() | b.is_nan() => nan,
            _ if a == b => <$T>::from_bits(if_equal),
            _ if takes_b => b,
            _ => a,
        };
        match $op {
            Op::Sum => $block.fold(into, move |a, b| if (a + b).is_nan() { nan } else { a + b }),
            Op::Max => $block.fold(into, move |a, b| pick(a, b, b > a, a.to_bits() & b.to_bits())),
            Op::Min => $block.fold(into, move |a, b| pick(a, b, b < a, a.to_bits() | b.to_bits())),
            Op::Or => panic!("no round takes the bitwise or of floats"),
        }
    }};
}

macro_rules! merge_integers {
    ($block:expr, $op:expr, $into:expr, $T:ty) => {{
        let into = bytemuck::cast_slice_mut::<_, $T>($into);
        match $op {
            Op::Sum => $block.fold(into, <$T>::wrapping_add),
            Op::Max => $block.fold(into, <$T>::max),
            Op::Min => $block.fold(into, <$T>::min),
            Op::Or => $block.fold(into, |a, b| a | b),
        }
    }};
}

impl Block {
    /// Replaces each value of `into` that was touched here with `op` of the two. The others keep their bits.
    ///
    /// # Panics
    /// If `into` has not the block's shape, or `op` does not apply to its type.
    pub fn merge_into<T: Element>(&self, op: Op, into: &mut [T]) {
        assert_eq!((T::TYPE, into.len() as u64), self.shape());
        match T::TYPE {
            Type::F32 => merge_floats!(self, op, into, f32),
            Type::F64 => merge_floats!(self, op, into, f64),
            Type::I32 => merge_integers!(self, op, into, i32),
            Type::I64 => merge_integers!(self, op, into, i64),
            Type::U32 => merge_integers!(self, op, into, u32),
            Type::U64 => merge_integers!(self, op, into, u64),
        }
    }

    fn fold<T: Element>(&self, into: &mut [T], op: impl Fn(T, T) -> T + Copy) {
        for (&start, &span) in &self.spans {
            let into = &mut into[start as usize..];
            self.view(start, span, |view| match view {
                View::Thin(slots, values) => {
                    for (nth, &slot) in slots.iter().enumerate() {
                        into[usize::from(slot)] = op(into[usize::from(slot)], values.get(nth));
                    }
                }
                View::Thick(bits, values) => at_full_speed(
                    #[inline(always)]
                    move || fold_marked(into, bits, values, op),
                ),
            });
        }
    }
}

/// It selects instead of branching, so that it vectorises.
#[inline(always)]
fn fold_marked<T: Element>(into: &mut [T], bits: &[u64], values: &[T], op: impl Fn(T, T) -> T) {
    for ((into, values), &marks) in into.chunks_mut(64).zip(values.chunks(64)).zip(bits) {
        if marks != 0 {
            for (nth, (old, &value)) in into.iter_mut().zip(values).enumerate() {
                *old = std::hint::select_unpredictable(marks >> nth & 1 == 1, op(*old, value), *old);
            }
        }
    }
}
