//! Merging without a table, where all terms are at hand: as rows, with a column for each value. The bits are those that an accumulator gives.

use super::element::Element;
use super::fold::{Add, And, Extreme, Fold, Or, Xor};
use super::located::Order;
use super::sum::sum_of;
use coscatter_base::{Op, Type};
use coscatter_os::cpu::at_full_speed;

/// Replaces the first row of `bits` with `op` of each of the `columns`. The high half of a 32-bit result may be anything.
pub fn merge_rows(op: Op, ty: Type, bits: &mut [u64], columns: usize) {
    #[inline(always)]
    fn to_words<T: Element>(all: &mut [u64]) {
        all.iter_mut().for_each(|it| *it = T::from_raw(*it).to_word());
    }
    #[inline(always)]
    fn each(fold: impl Fold, words: &mut [u64], rows: &[u64]) {
        for row in rows.chunks_exact(words.len()) {
            for (word, &term) in words.iter_mut().zip(row) {
                *word = fold.word(fold.add(fold.add(0, *word), term));
            }
        }
    }
    at_full_speed(
        #[inline(always)]
        || {
            match op.word_type(ty) {
                Type::F32 => to_words::<f32>(bits),
                Type::F64 if op != Op::Sum => to_words::<f64>(bits),
                Type::I32 => to_words::<i32>(bits),
                Type::F64 | Type::I64 | Type::U32 | Type::U64 => {}
            }
            let (words, rows) = bits.split_at_mut(columns);
            match (op, ty.is_float()) {
                // One addition is the exact sum, rounded once. A double has over twice the digits of an `f32`, so that holds for both.
                (Op::Sum, true) if rows.len() == columns => each(Add::<true>(Type::F64), words, rows),
                (Op::Sum, true) => sum_exactly(ty, words, rows),
                (Op::Sum, false) => each(Add::<false>(Type::U64), words, rows),
                (Op::Max | Op::Min, true) => each(Extreme::<true>::new(op, ty), words, rows),
                (Op::Max | Op::Min, false) => each(Extreme::<false>::new(op, ty), words, rows),
                (Op::Or, _) => each(Or, words, rows),
                (Op::And, _) => each(And, words, rows),
                (Op::Xor, _) => each(Xor, words, rows),
                (Op::MinLoc | Op::MaxLoc, _) => {
                    let order = Order::new(op, ty);
                    for row in rows.chunks_exact(columns) {
                        for (pair, &other) in words.as_chunks_mut().0.iter_mut().zip(row.as_chunks().0) {
                            *pair = order.winner(*pair, other);
                        }
                    }
                }
            }
            if op.word_type(ty) == Type::F32 {
                words.iter_mut().for_each(|it| *it = f32::from_word(*it).to_raw());
            }
        },
    )
}

/// The nearest double to `a + b`, and exactly what that lacks (Knuth's TwoSum). After an overflow the latter is no number.
#[inline(always)]
fn two_sum(a: f64, b: f64) -> (f64, f64) {
    let sum = a + b;
    let of_b = sum - a;
    (sum, (a - (sum - of_b)) + (b - of_b))
}

/// Adds up the rounding errors beside each sum. If that has no error itself, the two make the exact sum. The rest go the slow way.
#[inline(always)]
fn sum_exactly(ty: Type, words: &mut [u64], rows: &[u64]) {
    const LANES: usize = 64;
    let rows = rows.chunks_exact(words.len());
    for (words, first) in words.chunks_mut(LANES).zip((0..).step_by(LANES)) {
        let ([mut sums, mut errors, mut lost], count) = ([[0.0; LANES]; 3], words.len().min(LANES));
        sums[..count].copy_from_slice(bytemuck::cast_slice(words));
        for terms in rows.clone().map(|row| &row[first..][..count]) {
            for at in 0..count {
                let (sum, error) = two_sum(sums[at], f64::from_bits(terms[at]));
                let (error, rest) = two_sum(errors[at], error);
                (sums[at], errors[at], lost[at]) = (sum, error, lost[at] + rest.abs());
            }
        }
        let mut is_doubtful = false;
        for at in 0..count {
            // An `f32` would be rounded twice.
            lost[at] += if ty == Type::F32 { errors[at].abs() } else { 0.0 };
            words[at] = if lost[at] == 0.0 { (sums[at] + errors[at]).to_bits() } else { words[at] };
            is_doubtful |= lost[at] != 0.0;
        }
        for at in (0..if is_doubtful { count } else { 0 }).filter(|&at| lost[at] != 0.0) {
            words[at] = sum_of(ty, &mut rows.clone().map(|row| row[first + at]).chain([words[at]]));
        }
    }
}

#[test]
fn rows_merge_to_the_bits_of_an_accumulator_whatever_the_terms() {
    use super::{Accumulator, Run};
    use coscatter_base::mix;
    fn check<T: Element>(op: Op, seed: u64) {
        let (rows, columns) = (2 + mix(seed) as usize % 9, 1 + mix(!seed) as usize % 200);
        let (digits, top) = if size_of::<T>() == 4 { (23, 256) } else { (52, 2048) };
        let binades = [1, 3, 30, 60, 120, top][seed as usize % 6];
        let least =
            [0, (top - binades) / 2, top - binades, (top - binades).max(1) - 1][seed as usize / 6 % 4];
        // Short fractions make ties, zeros, infinities, and sums that cancel.
        let term = |it: u64| {
            let fraction = (mix(it) >> (64 - digits)) >> [0, digits - 1, digits][(it >> 8) as usize % 3];
            (it % 2 * top + least + (it >> 16) % binades) << digits | fraction
        };
        let mut bits = Vec::from_iter((0..rows * columns).map(|at| term(mix(seed << 16 | at as u64))));
        let (mut table, mut run) =
            (Accumulator::new(op, T::TYPE, 256, usize::MAX, false).unwrap(), Run::default());
        let slots = Vec::from_iter((0..bits.len()).map(|at| (at % columns) as u32));
        table.add_columns(&slots, &Vec::from_iter(bits.iter().map(|&it| T::from_raw(it).to_word()))).unwrap();
        table.finish(&mut run);
        merge_rows(op, T::TYPE, &mut bits, columns);
        let merged = bits[..columns].iter().map(|&it| T::from_raw(it).to_raw());
        assert!(
            merged.eq(run.words.iter().map(|&it| T::from_word(it).to_raw())),
            "{op:?} {:?} {seed}",
            T::TYPE
        );
    }
    for (seed, op) in (0..2400).flat_map(|seed| [Op::Sum, Op::Min, Op::Max].map(|op| (seed, op))) {
        [check::<f64>, check::<f32>, check::<i32>, check::<u64>].iter().for_each(|check| check(op, seed));
    }
}
