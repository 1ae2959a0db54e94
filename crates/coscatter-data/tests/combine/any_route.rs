//! One answer, whatever the route: writes are merged through random trees of accumulators.

use crate::reference;
use crate::values::{OPS, TYPES, config, drained, entries, entries_of, terms, with_each_simd};
use coscatter_base::{Op, Type, mix};
use coscatter_data::combine::{Accumulator, Element, Run};
use proptest::prelude::*;
use proptest::test_runner::TestRunner;
use std::collections::BTreeMap;

const SLOTS: u32 = 150;

/// Moves a run to `to`, as entries or encoded.
fn forward(ty: Type, run: &Run, to: &mut Accumulator, dice: u64) {
    let (mut entries, mut bytes, mut received) = (Vec::new(), Vec::new(), Run::default());
    if dice >> 63 == 0 {
        run.append_to(&mut entries);
        to.add(&entries).unwrap();
    } else {
        run.encode(ty, &mut bytes);
        received.decode(ty, &bytes).unwrap();
        assert_eq!(received, *run);
        to.add(&entries_of(&received)).unwrap();
    }
}

/// The touched values of a dense finish, once the others have been seen to hold the fill.
fn finish_dense<T: Element>(op: Op, accumulator: &mut Accumulator, len: usize) -> BTreeMap<u32, u64> {
    let (mut values, mut touched) = (vec![T::from_raw(1); len], vec![!0; len.div_ceil(64)]);
    accumulator.finish_dense(bytemuck::cast_slice_mut(&mut values), 77, &mut touched);
    let is_touched = |at: &usize| touched[at / 64] >> (at % 64) & 1 == 1;
    let fill = [77, if op.takes_pairs() { u64::MAX >> (65 - 8 * size_of::<T>()) } else { 77 }];
    assert!((0..len).all(|at| is_touched(&at) || values[at].to_raw() == fill[at % 2]));
    let word = |at: usize| {
        assert_eq!(T::from_word(values[at].to_word()).to_raw(), values[at].to_raw(), "there is one NaN");
        (at as u32, values[at].to_word())
    };
    (0..64 * touched.len()).filter(is_touched).map(word).collect()
}

/// The final word of each written slot, by the route that `seed` picks.
///
/// The sizes of the tiles, and the limits on their memory, decide which stages their sums go through.
pub fn scatter(op: Op, ty: Type, cells: &BTreeMap<u32, Vec<u64>>, seed: u64) -> BTreeMap<u32, u64> {
    let mut rolls = (0..).map(|i| mix(mix(seed).wrapping_add(i)));
    let mut roll = || rolls.next().unwrap();
    // The words of a pair's slot are values and payloads by turns.
    let width = 1 + usize::from(op.takes_pairs());
    let mut writes: Vec<Vec<_>> = cells
        .iter()
        .flat_map(|(&at, words)| words.chunks(width).map(move |write| (at..).zip(write.to_vec()).collect()))
        .collect();
    if roll() % 4 != 0 {
        writes.sort_by_cached_key(|_| roll());
    }
    let least_slots = cells.keys().last().map_or(0, |&last| last as usize + width);
    let node = |dice: u64| {
        let slots = least_slots.next_power_of_two().max(64) << [0, 0, 1, 4][dice as usize % 4];
        let most_slot_bytes = [usize::MAX, usize::MAX, 64, 0][dice as usize / 4 % 4];
        Accumulator::new(op, ty, slots, most_slot_bytes, false).unwrap()
    };
    let mut nodes: Vec<_> = (0..=roll() % 8).map(|_| node(roll())).collect();
    let mut run = Run::default();
    for page in writes.chunks(1 << (roll() % 8)) {
        let node = roll() as usize % nodes.len();
        nodes[node].add(&entries(&page.concat())).unwrap();
        if roll() % 32 == 0 {
            nodes[node].drain(64, &mut run);
            let other = roll() as usize % nodes.len();
            forward(ty, &run, &mut nodes[other], roll());
        }
    }
    let mut owner = nodes.pop().unwrap();
    while !nodes.is_empty() {
        let parent = roll() as usize % nodes.len();
        for run in drained(&mut owner, 64 + roll() as usize % 50) {
            forward(ty, &run, &mut nodes[parent], roll());
        }
        owner = nodes.pop().unwrap();
    }
    // Some slots leave and come back, so that the rest is finished from the middle of a drain.
    if roll() % 4 == 0 {
        owner.drain(64, &mut run);
        forward(ty, &run, &mut owner, roll());
    }
    let bits = if ty.bytes() == 4 { Type::U32 } else { Type::U64 };
    let result = match (roll() % 2, if op.takes_pairs() { bits } else { ty }) {
        (0, _) => {
            owner.finish(&mut run);
            assert!(run.extra_slots.is_empty() && run.slots.is_sorted_by(|a, b| a < b));
            run.slots.into_iter().zip(run.words).collect()
        }
        (_, Type::F32) => finish_dense::<f32>(op, &mut owner, least_slots),
        (_, Type::F64) => finish_dense::<f64>(op, &mut owner, least_slots),
        (_, Type::I32) => finish_dense::<i32>(op, &mut owner, least_slots),
        (_, Type::U32) => finish_dense::<u32>(op, &mut owner, least_slots),
        (_, Type::I64 | Type::U64) => finish_dense::<u64>(op, &mut owner, least_slots),
    };
    assert_eq!(drained(&mut owner, 64), [Run::default()]);
    result
}

fn check(op: Op, ty: Type, cases: u32) {
    let inputs = (prop::collection::btree_map(0..SLOTS, terms(ty), 0..40), any::<u64>());
    let outcome = TestRunner::new(config(cases)).run(&inputs, |(cells, seed)| {
        let expected = cells.iter().map(|(&slot, words)| (slot, reference::combine(op, ty, words))).collect();
        prop_assert_eq!(with_each_simd(|| scatter(op, ty, &cells, seed)), expected);
        Ok(())
    });
    outcome.unwrap_or_else(|failure| panic!("{op:?} of {ty:?}: {failure}"));
}

#[test]
fn f64_sums_are_the_exact_sum_rounded_once() {
    check(Op::Sum, Type::F64, 2000);
}

#[test]
fn f32_sums_are_the_exact_sum_rounded_once() {
    check(Op::Sum, Type::F32, 2000);
}

#[test]
fn every_operation_on_every_type_gives_the_sequential_combine() {
    for (op, ty) in OPS.into_iter().flat_map(|op| TYPES.map(|ty| (op, ty))) {
        if !op.is_bitwise() || !ty.is_float() {
            check(op, ty, 100);
        }
    }
}

#[test]
fn the_winning_value_keeps_its_payload_and_the_least_payload_wins_a_tie() {
    for (op, ty) in [Op::MinLoc, Op::MaxLoc].into_iter().flat_map(|op| TYPES.map(|ty| (op, ty))) {
        let unused_bits = 64 - 8 * ty.bytes();
        let bits = |(word, payload): (u64, i64)| {
            let value = if ty == Type::F32 { f32::from_word(word).to_raw() } else { word };
            [value, payload as u64].map(|bits| bits << unused_bits >> unused_bits)
        };
        let inputs = (prop::collection::btree_map(0..SLOTS, terms(ty), 0..80), any::<u64>());
        let outcome = TestRunner::new(config(60)).run(&inputs, |(terms, seed)| {
            let (mut cells, mut expected) = (BTreeMap::new(), BTreeMap::new());
            for (nth, words) in terms {
                let payload = |at: u64| mix(seed ^ at) as i64 >> [unused_bits, 62][nth as usize % 2];
                // Each value comes twice, so that there are ties.
                let pairs = Vec::from_iter(words.repeat(2).into_iter().zip((0..).map(payload)));
                expected.extend((2 * nth..).zip(bits(reference::winner(op, ty, &pairs))));
                cells.insert(2 * nth, pairs.into_iter().flat_map(bits).collect());
            }
            prop_assert_eq!(scatter(op, ty, &cells, seed), expected);
            Ok(())
        });
        outcome.unwrap_or_else(|failure| panic!("{op:?} of {ty:?}: {failure}"));
    }
}

/// Enough terms that streaks form, limbs carry, and the bitmap is read in each of its ways.
#[test]
fn long_sums_and_full_tiles_are_exact_too() {
    let shapes = [(2, 3000, 1), (3, 3000, 150), (3, 3000, 2046), (400, 1, 1), (400, 3, 150), (150, 8, 60)];
    for (slots, terms, binades) in shapes {
        for sign in [0, 1 << 63] {
            let word = |dice: u64| (2046 - mix(dice) % binades) << 52 | dice >> 12 | dice << 63 & sign;
            // The first two slots overflow.
            let cell = |slot: u32| {
                let shift = if slot < 2 || binades > 1000 { 0 } else { 900 << 52 };
                (0..terms).map(|i| word(mix(u64::from(slot) << 32 | i)) - shift).collect::<Vec<_>>()
            };
            let cells: BTreeMap<_, _> = (0..slots).map(|slot| (slot + slot / 2, cell(slot))).collect();
            let expected: BTreeMap<_, _> = cells
                .iter()
                .map(|(&slot, words)| (slot, reference::combine(Op::Sum, Type::F64, words)))
                .collect();
            for seed in 0..40 {
                assert_eq!(with_each_simd(|| scatter(Op::Sum, Type::F64, &cells, seed)), expected);
            }
        }
    }
}
