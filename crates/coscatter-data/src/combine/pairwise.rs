//! Merging without a table, where each value has just two terms. The bits are those that an accumulator gives.

use super::element::Element;
use super::fold::{Add, And, Extreme, Fold, Or, Xor};
use super::located::Order;
use coscatter_base::{Op, Type};

/// Turns the bits of values into their words.
pub fn to_words(op: Op, ty: Type, all: &mut [u64]) {
    fn convert<T: Element>(all: &mut [u64]) {
        all.iter_mut().for_each(|it| *it = T::from_raw(*it).to_word());
    }
    match op.word_type(ty) {
        Type::F32 => convert::<f32>(all),
        Type::F64 => convert::<f64>(all),
        Type::I32 => convert::<i32>(all),
        Type::I64 | Type::U32 | Type::U64 => {}
    }
}

/// Turns words into the bits of their values. The high half of a 32-bit value's may be anything.
pub fn from_words(op: Op, ty: Type, all: &mut [u64]) {
    if op.word_type(ty) == Type::F32 {
        all.iter_mut().for_each(|it| *it = f32::from_word(*it).to_raw());
    }
}

/// Replaces each of the `words` with `op` of it and its term.
pub fn merge_words(op: Op, ty: Type, words: &mut [u64], terms: &[u64]) {
    fn each(fold: impl Fold, words: &mut [u64], terms: &[u64]) {
        for (word, &term) in words.iter_mut().zip(terms) {
            *word = fold.word(fold.add(fold.add(0, *word), term));
        }
    }
    match (op, ty.is_float()) {
        // One addition is the exact sum, rounded once. A double has over twice the digits of an `f32`, so that holds for both.
        (Op::Sum, true) => each(Add::<true>(ty), words, terms),
        (Op::Sum, false) => each(Add::<false>(ty), words, terms),
        (Op::Max | Op::Min, true) => each(Extreme::<true>::new(op, ty), words, terms),
        (Op::Max | Op::Min, false) => each(Extreme::<false>::new(op, ty), words, terms),
        (Op::Or, _) => each(Or, words, terms),
        (Op::And, _) => each(And, words, terms),
        (Op::Xor, _) => each(Xor, words, terms),
        (Op::MinLoc | Op::MaxLoc, _) => {
            let order = Order::new(op, ty);
            for (pair, &other) in words.as_chunks_mut().0.iter_mut().zip(terms.as_chunks().0) {
                *pair = order.winner(*pair, other);
            }
        }
    }
}
