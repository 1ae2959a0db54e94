//! The hard cases by name, and what accumulators promise about entries, memory and bad input.

use crate::any_route::scatter;
use crate::values::{OPS, TYPES, config, drained, loaded, packed, terms};
use coscatter_core::combine::{Element, Packing, Run, accumulator, widest_slot_bytes};
use coscatter_core::model::{Op, Type, mix};
use proptest::prelude::*;
use proptest::sample::select;

/// Checks one cell's answer, bit for bit, by many routes.
#[track_caller]
fn assert_gives<T: Element>(op: Op, terms: &[T], expected: T) {
    let cells = [(7, terms.iter().map(|term| term.to_word()).collect())].into();
    for seed in 0..200 {
        let word = scatter(op, T::TYPE, &cells, seed)[&7];
        assert_eq!(word, expected.to_word(), "got {:?} by route {seed}", T::from_word(word));
    }
}

#[test]
fn cancellation_leaves_the_smallest_term() {
    assert_gives(Op::Sum, &[1e300, 1.0, 5e-324, -1e300, -1.0], 5e-324);
    assert_gives(Op::Sum, &[f64::MIN_POSITIVE, -5e-324], f64::MIN_POSITIVE.next_down());
}

#[test]
fn a_tie_goes_to_even_unless_any_term_breaks_it() {
    let (odd, half) = (1.0 + f64::EPSILON, f64::EPSILON / 2.0);
    assert_gives(Op::Sum, &[1.0, half], 1.0);
    assert_gives(Op::Sum, &[odd, half], odd.next_up());
    assert_gives(Op::Sum, &[1.0, half, 5e-324], odd);
    assert_gives(Op::Sum, &[odd, half, -5e-324], odd);
}

#[test]
fn an_f32_sum_is_not_rounded_to_f64_first() {
    let (odd, half) = (1.0 + f32::EPSILON, f32::EPSILON / 2.0);
    for tiny in [1e-20, 1e-45] {
        assert_gives(Op::Sum, &[1.0, half, tiny], odd);
        assert_gives(Op::Sum, &[odd, half, -tiny], odd);
        assert_gives(Op::Sum, &[-1.0, -half, -tiny, 1e38, -1e38], -odd);
    }
}

#[test]
fn overflow_on_the_way_does_not_count() {
    assert_gives(Op::Sum, &[&[f64::MAX; 9][..], &[f64::MIN; 9], &[5e-324]].concat(), 5e-324);
    assert_gives(Op::Sum, &[f32::MAX, f32::MAX, f32::MIN], f32::MAX);
}

#[test]
fn a_sum_overflows_from_half_a_step_beyond_the_largest_value() {
    let half = (f64::MAX - f64::MAX.next_down()) / 2.0;
    assert_gives(Op::Sum, &[f64::MAX, half / 2.0, half / 2.0], f64::INFINITY);
    assert_gives(Op::Sum, &[f64::MAX, half, -5e-324], f64::MAX);
    assert_gives(Op::Sum, &[f32::MIN, f32::MIN], f32::NEG_INFINITY);
}

#[test]
fn a_partial_sum_of_2_to_the_60_largest_values_still_cancels() {
    let mut total = loaded(Op::Sum, Type::F64, 1, &[(0, 1.5f64.to_word())]);
    for term in [f64::MAX, f64::MIN] {
        let mut part = loaded(Op::Sum, Type::F64, 1, &[(0, term.to_word())]);
        for _ in 0..60 {
            let run = drained(&mut *part, 64).remove(0);
            (0..2).for_each(|_| part.add_run(&run).unwrap());
        }
        total.add_run(&drained(&mut *part, 64)[0]).unwrap();
    }
    assert_eq!(
        drained(&mut *total, 64),
        [Run { slots: vec![0], words: vec![1.5f64.to_word()], ..Run::default() }]
    );
}

#[test]
fn infinities_and_nans_follow_ieee() {
    assert_gives(Op::Sum, &[f64::INFINITY, f64::MIN, f64::MIN], f64::INFINITY);
    assert_gives(Op::Sum, &[f64::INFINITY, 1.0, f64::NEG_INFINITY], f64::NAN);
    for op in [Op::Sum, Op::Max, Op::Min] {
        assert_gives(op, &[f64::INFINITY, -f64::NAN, 1.0], f64::NAN);
    }
}

#[test]
fn a_zero_sum_is_positive_and_negative_zero_is_the_lesser() {
    assert_gives(Op::Sum, &[-0.0f64, -0.0], 0.0);
    assert_gives(Op::Sum, &[-1e30f32, -1e-30, -1.0, 1.0, 1e30, 1e-30], 0.0);
    assert_gives(Op::Max, &[-0.0f64, 0.0], 0.0);
    assert_gives(Op::Min, &[-0.0f32, 0.0], -0.0);
}

#[test]
fn integer_sums_wrap_at_their_own_width() {
    assert_gives(Op::Sum, &[i32::MAX, 1], i32::MIN);
    assert_gives(Op::Sum, &[u32::MAX, 2], 1);
    assert_gives(Op::Sum, &[i64::MIN, -1], i64::MAX);
}

proptest! {
    #![proptest_config(config(500))]

    #[test]
    fn a_slot_written_once_drains_as_one_entry(
        (ty, words) in select(&TYPES[..]).prop_flat_map(|ty| (Just(ty), terms(ty)))
    ) {
        let writes: Vec<_> = (0..).zip(words).collect();
        let runs = drained(&mut *loaded(Op::Sum, ty, writes.len(), &writes), 64);
        prop_assert_eq!(runs.iter().map(Run::entries).sum::<usize>(), writes.len());
    }

    #[test]
    fn the_main_word_of_an_f32_sum_is_as_short_as_an_f32(words in terms(Type::F32)) {
        let writes: Vec<_> = words.into_iter().map(|word| (0, word)).collect();
        let runs = drained(&mut *loaded(Op::Sum, Type::F32, 1, &writes), 64);
        prop_assert!(runs[0].words[0].trailing_zeros() >= 29);
    }

    #[test]
    fn words_that_no_caller_could_send_cause_no_panic(
        op in select(&OPS[..3]),
        ty in select(&TYPES[..]),
        words in prop::collection::vec(any::<u64>().prop_map(|word| word | 0x7ff << (word % 53)), 0..200),
        nans in prop::collection::vec(any::<u64>().prop_map(|word| word | 0x7ff << 52), 0..4),
    ) {
        let writes: Vec<_> = words.into_iter().chain(nans).map(|word| (0, word)).collect();
        drained(&mut *loaded(op, ty, 1, &writes), 64);
        loaded(op, ty, 1, &writes).finish(0..u32::MAX, &mut Run::default());
    }
}

#[test]
fn memory_stays_within_its_claim_and_returns_after_a_drain() {
    const SLOTS: usize = 1000;
    let over_all_binades = |i: u64| ((i as usize % SLOTS) as u32, mix(i) % f64::MAX.to_bits());
    let writes: Vec<_> = (0..200 * SLOTS as u64).map(over_all_binades).collect();
    for (op, ty) in [(Op::Sum, Type::F64), (Op::Max, Type::F64), (Op::Sum, Type::U64)] {
        let (mut accumulator, claim) = (loaded(op, ty, SLOTS, &writes), widest_slot_bytes(op, ty));
        assert!(claim <= 320);
        assert!(((claim - 1) * SLOTS..=claim * SLOTS).contains(&accumulator.bytes()));
        let runs = drained(&mut *accumulator, 64);
        assert!(runs.iter().flat_map(|run| run.slots.iter().copied()).eq(0..SLOTS as u32));
        assert!(accumulator.bytes() <= 25 * SLOTS);
    }
}

#[test]
fn few_sums_of_12000_ordinary_masses_outgrow_a_pair() {
    let mass = |i| 1025.0 * (mix(i) as f64 / u64::MAX as f64).powi(2);
    let writes: Vec<_> = (0..1_200_000).map(|i| (i as u32 % 100, mass(i).to_word())).collect();
    let (narrow, wide) = (25, widest_slot_bytes(Op::Sum, Type::F64));
    assert!(loaded(Op::Sum, Type::F64, 100, &writes).bytes() <= 95 * narrow + 5 * wide);
}

#[test]
fn a_reused_accumulator_remembers_nothing() {
    let spread = [1e300, 1.0, 1e-300, f64::NAN].map(f64::to_word);
    let first = [(3, spread[0]), (3, spread[1]), (3, spread[2]), (70, spread[3]), (99, spread[0])];
    let second = [3, 70, 99].map(|slot| (slot, 2f64.to_word()));
    for (op, by_finishing) in OPS[..3].iter().flat_map(|&op| [(op, false), (op, true)]) {
        let mut accumulator = loaded(op, Type::F64, 100, &first);
        if by_finishing {
            accumulator.finish(0..100, &mut Run::default());
        }
        drained(&mut *accumulator, 64);
        accumulator.add_packed(Packing::Wide, &packed(&second)).unwrap();
        assert_eq!(drained(&mut *accumulator, 64), drained(&mut *loaded(op, Type::F64, 100, &second), 64));
    }
}

#[test]
fn entries_outside_the_lot_or_cut_short_are_refused() {
    for ty in TYPES {
        let mut accumulator = loaded(Op::Sum, ty, 10, &[]);
        assert!(accumulator.add_packed(Packing::Wide, &packed(&[(10, 0)])).is_err());
        assert!(accumulator.add_packed(Packing::Wide, &[0; 13]).is_err());
        assert!(accumulator.add_run(&Run { slots: vec![10], words: vec![0], ..Run::default() }).is_err());
        assert!(accumulator.add_run(&Run { slots: vec![1], ..Run::default() }).is_err());
    }
}

#[test]
fn an_impossible_accumulator_is_none() {
    assert!(accumulator(Op::Or, Type::F64, 1, false).is_none());
    assert!(accumulator(Op::Sum, Type::F64, usize::MAX, false).is_none());
}

#[test]
fn the_planted_bug_loses_a_term_in_debug_builds_only() {
    let mut accumulator = accumulator(Op::Sum, Type::F64, 1, true).unwrap();
    accumulator
        .add_packed(Packing::Wide, &packed(&[1e20, 1.0, -1e20].map(|term: f64| (0, term.to_word()))))
        .unwrap();
    let expected: f64 = if cfg!(debug_assertions) { 0.0 } else { 1.0 };
    assert_eq!(drained(&mut *accumulator, 64)[0].words, [expected.to_word()]);
}

proptest! {
    #![proptest_config(config(2048))]

    /// A lone entry is added by plain code, and four to different slots by vectors.
    #[test]
    fn sums_added_four_at_a_time_equal_those_added_one_by_one(
        cells in prop::collection::vec(terms(Type::F64), 4),
    ) {
        let longest = cells.iter().map(Vec::len).max().unwrap();
        let term = |at: usize| (at as u32 % 4, cells[at % 4].get(at / 4).copied().unwrap_or(0));
        let writes: Vec<_> = (0..4 * longest).map(term).collect();
        let mut singly = loaded(Op::Sum, Type::F64, 4, &[]);
        writes.chunks(1).for_each(|one| singly.add_packed(Packing::Wide, &packed(one)).unwrap());
        let [together, singly] = [loaded(Op::Sum, Type::F64, 4, &writes), singly].map(|mut sums| {
            let mut run = Run::default();
            sums.finish(0..4, &mut run);
            run
        });
        prop_assert_eq!(together, singly);
    }
}
