//! One answer, whatever the route: writes are merged through random trees of accumulators.

use crate::reference;
use crate::values::{OPS, TYPES, config, drained, loaded, packed, terms};
use coscatter_core::combine::{OldAccumulator, Packing, Run};
use coscatter_core::model::{Op, Type, mix};
use proptest::prelude::*;
use proptest::test_runner::TestRunner;
use std::collections::BTreeMap;

const SLOTS: u32 = 150;

/// Moves everything in `from` to `to`, over a link or within a host.
fn forward(ty: Type, from: &mut dyn OldAccumulator, to: &mut dyn OldAccumulator, dice: u64) {
    for run in drained(from, 64 + dice as usize % 50) {
        let (mut bytes, mut received) = (Vec::new(), Run::default());
        if dice >> 63 == 0 {
            let packing = if dice >> 62 == 0 { Packing::Narrow } else { Packing::Wide };
            run.pack(packing, &mut bytes);
            to.add_packed(packing, &bytes).unwrap();
        } else {
            run.encode(ty, &mut bytes);
            received.decode(ty, &bytes).unwrap();
            assert_eq!(received, run);
            to.add_run(&received).unwrap();
        }
    }
}

/// The final word of each written slot, by the route that `seed` picks.
pub fn scatter(op: Op, ty: Type, cells: &BTreeMap<u32, Vec<u64>>, seed: u64) -> BTreeMap<u32, u64> {
    let mut rolls = (0..).map(|i| mix(mix(seed).wrapping_add(i)));
    let mut roll = || rolls.next().unwrap();
    let mut writes: Vec<_> =
        cells.iter().flat_map(|(&at, words)| words.iter().map(move |&w| (at, w))).collect();
    writes.sort_by_cached_key(|_| roll());
    let mut nodes: Vec<_> = (0..=roll() % 8).map(|_| loaded(op, ty, SLOTS as usize, &[])).collect();
    for write in writes {
        let node = roll() as usize % nodes.len();
        nodes[node].add_packed(Packing::Wide, &packed(&[write])).unwrap();
    }
    let mut owner = nodes.pop().unwrap();
    while !nodes.is_empty() {
        let parent = roll() as usize % nodes.len();
        forward(ty, &mut *owner, &mut *nodes[parent], roll());
        owner = nodes.pop().unwrap();
    }
    let (cut, mut run, mut result) = (roll() as u32 % SLOTS, Run::default(), BTreeMap::new());
    for span in [cut..SLOTS, 0..cut] {
        owner.finish(span.clone(), &mut run);
        assert!(run.extra_slots.is_empty() && run.slots.iter().all(|&slot| (slot as usize) < span.len()));
        result.extend(run.slots.iter().map(|slot| slot + span.start).zip(run.words.iter().copied()));
    }
    assert_eq!(drained(&mut *owner, 64), [Run::default()]);
    result
}

fn check(op: Op, ty: Type, cases: u32) {
    let inputs = (prop::collection::btree_map(0..SLOTS, terms(ty), 0..40), any::<u64>());
    let outcome = TestRunner::new(config(cases)).run(&inputs, |(cells, seed)| {
        let expected = cells.iter().map(|(&slot, words)| (slot, reference::combine(op, ty, words))).collect();
        prop_assert_eq!(scatter(op, ty, &cells, seed), expected);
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
        if op != Op::Or || !ty.is_float() {
            check(op, ty, 100);
        }
    }
}
