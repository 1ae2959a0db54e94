//! Folds a block's touched values into an array of the caller's.

use super::view::View;
use super::{Block, SPAN_VALUES};
use crate::combine::element::Element;
use crate::combine::fold::{Add, And, Extreme, Fold, Or, Xor};
use crate::combine::located::Order;
use coscatter_base::Op;
use coscatter_os::cpu::at_full_speed;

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
            (Op::Or | Op::And | Op::Xor, true) => panic!("no round combines floats bitwise"),
            (Op::Or, false) => self.fold(into, Or),
            (Op::And, false) => self.fold(into, And),
            (Op::Xor, false) => self.fold(into, Xor),
            (Op::MinLoc | Op::MaxLoc, _) => self.fold_pairs(into, Order::new(op, T::TYPE)),
        }
    }

    fn fold_pairs<T: Element>(&self, into: &mut [T], order: Order) {
        let (pairs, mut touched) = (into.as_chunks_mut::<2>().0, self.touched::<T>(0));
        while let (Some((at, value)), Some((next, payload))) = (touched.next(), touched.next()) {
            debug_assert!(at % 2 == 0 && next == at + 1, "a pair is touched whole");
            let old = &mut pairs[at as usize / 2];
            *old = order.winner(old.map(T::to_raw), [value, payload].map(T::to_raw)).map(T::from_raw);
        }
    }

    fn fold<T: Element>(&self, into: &mut [T], fold: impl Fold) {
        let op = move |a: T, b: T| T::from_word(fold.pair(a.to_word(), b.to_word()));
        for (&start, &span) in &self.spans {
            let into = &mut into[start as usize..];
            self.view(start, span, |view| match view {
                View::Thin(slots, values) => {
                    slots.iter().for_each(|(nth, slot)| into[slot] = op(into[slot], values.get(nth)))
                }
                View::Marked(marked) => at_full_speed(
                    #[inline(always)]
                    move || marked.for_each(0..SPAN_VALUES, |slot, value| into[slot] = op(into[slot], value)),
                ),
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
