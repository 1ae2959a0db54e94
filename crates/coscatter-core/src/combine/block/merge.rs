//! Folds a block's touched values into an array of the caller's.

use super::Block;
use super::dense::View;
use crate::combine::element::Element;
use crate::combine::fold::{Add, Extreme, Fold, Or};
use crate::model::Op;
use crate::model::cpu::at_full_speed;

impl Block {
    /// Replaces each value of `into` that was touched here with `op` of the two. The others keep their bits.
    ///
    /// # Panics
    /// If `into` has not the block's shape, or `op` does not apply to its type.
    pub fn merge_into<T: Element>(&self, op: Op, into: &mut [T]) {
        assert_eq!((T::TYPE, into.len() as u64), self.shape());
        match (op, T::TYPE.is_float()) {
            // A double has over twice the digits of an `f32`, so rounding to one and then to the other does no harm.
            (Op::Sum, true) => self.fold(into, Add::<true>(T::TYPE)),
            (Op::Sum, false) => self.fold(into, Add::<false>(T::TYPE)),
            (Op::Max | Op::Min, true) => self.fold(into, Extreme::<true>::new(op, T::TYPE)),
            (Op::Max | Op::Min, false) => self.fold(into, Extreme::<false>::new(op, T::TYPE)),
            (Op::Or, true) => panic!("no round takes the bitwise or of floats"),
            (Op::Or, false) => self.fold(into, Or),
        }
    }

    fn fold<T: Element>(&self, into: &mut [T], fold: impl Fold) {
        let op = move |a: T, b: T| T::from_word(fold.pair(a.to_word(), b.to_word()));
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
