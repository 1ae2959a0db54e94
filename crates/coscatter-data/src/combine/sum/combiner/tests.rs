//! Holds the combiner to its invariant, with every set of instructions that the processor has.

use super::*;
use crate::combine::{Accumulator, Element, Entry, FILTER_SLACK, Run};
use coscatter_base::{Op, Type, mix};

const CELLS: u64 = 1 << 16;

/// The writes that it leaves or gives, in order.
fn shortened(simd: Simd, writes: &[(u64, u64)]) -> Vec<(u64, u64)> {
    let (mut combiner, mut out, mut batches) = (Combiner::default(), Vec::new(), writes.chunks(2 * GROUP));
    let [mut cells, mut words] = [[0; 2 * GROUP + FILTER_SLACK]; 2];
    combiner.prepare(1024, usize::MAX, 0..CELLS);
    loop {
        if batches.len() == 0 {
            combiner.close();
        }
        let count = if let Some(count) = combiner.give(simd, &mut cells, &mut words) {
            count
        } else if let Some(batch) = batches.next() {
            batch.iter().enumerate().for_each(|(at, &write)| (cells[at], words[at]) = write);
            combiner.take(simd, &mut cells[..batch.len()], &mut words[..batch.len()])
        } else {
            return out;
        };
        out.extend(cells.into_iter().zip(words).take(count));
    }
}

/// The touched cells, and their rounded sums.
fn sums(writes: impl Iterator<Item = (u64, u64)>) -> (Vec<u32>, Vec<u64>) {
    let mut table = Accumulator::new(Op::Sum, Type::F64, CELLS as usize, usize::MAX, false).unwrap();
    table.add(&Vec::from_iter(writes.map(|(cell, word)| Entry { slot: cell as u16, word }))).unwrap();
    let mut run = Run::default();
    table.finish(&mut run);
    (run.slots, run.words)
}

/// Checks that no bit of any sum is lost, and gives the writes that are left.
fn check(count: u64, cell: fn(u64) -> u64, value: fn(u64) -> f64) -> usize {
    let writes = Vec::from_iter((0..count).map(|n| (cell(n) % CELLS, value(n).to_word())));
    let [left, others @ ..] = Simd::ALL.map(|simd| shortened(simd.min(Simd::best()), &writes));
    assert!(others.iter().all(|other| *other == left) && left.len() <= writes.len());
    assert!(sums(left.iter().copied()) == sums(writes.iter().copied()));
    let finite = |&(_, word): &(u64, u64)| f64::from_bits(word).is_finite();
    let negated = left.iter().map(|&(cell, word)| (cell, word ^ SIGN));
    assert!(sums(writes.iter().copied().chain(negated).filter(finite)).1.iter().all(|&word| word == 0));
    left.len()
}

/// Of 53 bits and either sign, within so many binades of one.
fn spread(n: u64, binades: u64) -> f64 {
    f64::from_bits(mix(!n) & (SIGN | ((1 << 52) - 1)) | (1023 - binades / 2 + mix(n << 1) % binades) << 52)
}

#[test]
fn writes_that_stay_close_together_leave_two_words_a_cell_whichever_way_they_move() {
    let cells: [fn(u64) -> u64; 4] = [
        |n| n / 16 + mix(n) % 300,
        |n| 60_000 - n / 16,
        |n| n / 20_000 * 7000 + mix(n) % 500,
        |n| if mix(n).is_multiple_of(100) { mix(!n) } else { n / 16 },
    ];
    for cell in cells {
        assert!(check(100_001, cell, |n| spread(n, 10)) < 15_000);
    }
    assert_eq!(check(100_001, mix, |n| spread(n, 10)), 100_001);
}

#[test]
fn sums_stay_exact_whatever_the_values() {
    let values: [fn(u64) -> f64; 8] = [
        |n| spread(n, 18),
        |n| spread(n, 2046),
        |n| spread(n, if mix(n).is_multiple_of(20) { 120 } else { 2 }),
        |n| spread(n, 2) * (n as f64 / 700.0).exp2(),
        |n| spread(n, 2) * f64::MAX / 2.0,
        |n| spread(n, 40) * f64::MIN_POSITIVE,
        |n| [0.0, -0.0, 1.0, -1.0][n as usize / 2 % 4],
        |n| *[f64::NAN, f64::INFINITY, f64::NEG_INFINITY].get(mix(n) as usize % 100).unwrap_or(&1.5),
    ];
    for value in values {
        check(50_000, |n| n / 8 + mix(n) % 100, value);
        check(50_000, |n| n / 2, value);
    }
}

#[test]
fn one_cell_holds_the_largest_parts_and_the_finest_for_as_long_as_a_window_is_open() {
    // The first batch sets the top at 8. The last places are then 2^-31 and 2^-66, and the low parts are nearly the greatest.
    let value = |n| match n % 1024 {
        _ if n % (1 << HEADROOM) < 1024 => 1.0,
        0..3 => 2f64.powi(-66 - (n % 1024) as i32),
        3 => 2f64.powi(-31),
        _ => 8.0 - 2f64.powi(-31) + 2f64.powi(-32) - 2f64.powi(-45),
    };
    assert!(check(3 << HEADROOM, |_| 7, value) < 4000);
}
