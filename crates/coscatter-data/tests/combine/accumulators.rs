//! The hard cases by name, and what accumulators promise about entries, memory and bad input.

use crate::any_route::scatter;
use crate::values::{OPS, TYPES, config, drained, entries, entries_of, loaded, terms, with_each_simd};
use coscatter_base::{Op, Type, mix};
use coscatter_data::combine::{Accumulator, Block, Element, NEW_SLOT_BYTES, Run, Scale, slot_bytes};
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
            let run = drained(&mut part, 64).remove(0);
            (0..2).for_each(|_| part.add(&entries_of(&run)).unwrap());
        }
        total.add(&entries_of(&drained(&mut part, 64)[0])).unwrap();
    }
    assert_eq!(
        drained(&mut total, 64),
        [Run { slots: vec![0], words: vec![1.5f64.to_word()], ..Run::default() }]
    );
}

#[test]
fn millions_of_the_largest_terms_that_limbs_take_stay_exact() {
    // The first term sets the scale, and its last digit is all that the others leave.
    for (scale, sign) in [1.0, 1e-305, 1e295].into_iter().flat_map(|scale| [(scale, 1.0), (scale, -1.0)]) {
        let first = f64::from_bits(f64::to_bits(scale) >> 52 << 52 | 1);
        let large = sign * (256.0 * first.next_down()).next_down();
        let words = with_each_simd(|| {
            let mut sums = loaded(Op::Sum, Type::F64, SLOTS, &[(3, first.to_word())]);
            for write in [(3, large), (4, large), (3, -large)] {
                sums.add(&entries(&vec![(write.0, write.1.to_word()); 1 << 21])).unwrap();
            }
            let mut run = Run::default();
            sums.finish(&mut run);
            run.words
        });
        assert_eq!(words, [first, large * f64::from(1 << 21)].map(f64::to_word));
    }
}

#[test]
fn a_table_of_a_whole_block_takes_columns_under_every_operation() {
    let slots: Vec<u32> = (0..3000).map(|at| (mix(at % 1000) % (1 << 20)) as u32).collect();
    for (op, ty) in OPS.into_iter().map(|op| (op, Type::U64)).chain([(Op::Sum, Type::F64)]) {
        let words: Vec<u64> = (0..3000).map(|at| (1000 << 52) + mix(!at) % (40 << 52)).collect();
        let (mut table, mut run) = (Accumulator::new(op, ty, 1 << 20, 64, false).unwrap(), Run::default());
        table.add_columns(&slots, &words).unwrap();
        table.finish(&mut run);
        let mut cells = std::collections::BTreeMap::<u32, Vec<u64>>::new();
        slots.iter().zip(words).for_each(|(&slot, word)| cells.entry(slot).or_default().push(word));
        let expected = cells.iter().map(|(&slot, words)| (slot, crate::reference::combine(op, ty, words)));
        assert!(run.slots.into_iter().zip(run.words).eq(expected), "{op:?}");
    }
}

#[test]
fn wide_sums_are_exact_however_few_of_a_tiles_slots_they_fill_and_however_they_leave() {
    const SLOTS: usize = 1 << 13;
    for ty in [Type::F64, Type::F32] {
        let (mut table, mut run) = (loaded(Op::Sum, ty, SLOTS, &[]), Run::default());
        for (count, odd) in
            [(40, -0.0), (900, -0.0), (900, f64::INFINITY), (2040, 0.0), (2100, f64::NAN), (9000, 0.0)]
        {
            let write = |at: u64| {
                let term = f64::from_bits(mix(!at) << 63 | ((920 << 52) + mix(at) % (200 << 52)));
                let term = if at % 97 == 30 { odd } else { term };
                (
                    (mix(at + count) % SLOTS as u64) as u32,
                    if ty == Type::F32 { (term as f32).to_word() } else { term.to_word() },
                )
            };
            let (writes, mut cells) = (Vec::from_iter((0..count).map(write)), vec![Vec::new(); SLOTS]);
            writes.iter().for_each(|&(slot, word)| cells[slot as usize].push(word));
            let sums = (0..).zip(&cells).filter(|(_, words)| !words.is_empty());
            let (slots, words) =
                sums.map(|(slot, words)| (slot, crate::reference::combine(Op::Sum, ty, words))).unzip();
            let expected = Run { slots, words, ..Run::default() };
            let fill = |table: &mut Accumulator| {
                writes.chunks(100).for_each(|page| table.add(&entries(page)).unwrap())
            };
            for is_drained in [false, true] {
                fill(&mut table);
                if is_drained {
                    drained(&mut table, 300).iter().for_each(|run| table.add_run(run).unwrap());
                }
                table.finish(&mut run);
                assert!(run == expected, "{count} of {ty:?}");
            }
            let mut block = Block::new(ty, SLOTS as u64, 0, &Default::default());
            fill(&mut table);
            block.insert_dense(0, SLOTS, |values, touched| table.finish_dense(values, 0, touched)).unwrap();
            block.extract(0, SLOTS, &mut run);
            assert!(run == expected, "{count} of {ty:?}, dense");
        }
    }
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
        let runs = drained(&mut loaded(Op::Sum, ty, writes.len(), &writes), 64);
        prop_assert_eq!(runs.iter().map(Run::entries).sum::<usize>(), writes.len());
    }

    #[test]
    fn the_main_word_of_an_f32_sum_is_as_short_as_an_f32(words in terms(Type::F32)) {
        let writes: Vec<_> = words.into_iter().map(|word| (0, word)).collect();
        let runs = drained(&mut loaded(Op::Sum, Type::F32, 1, &writes), 64);
        prop_assert!(runs[0].words[0].trailing_zeros() >= 29);
    }

    #[test]
    fn words_that_no_caller_could_send_cause_no_panic(
        op in select(&OPS[..3]),
        ty in select(&TYPES[..]),
        words in prop::collection::vec(any::<u64>().prop_map(|word| word | 0x7ff << (word % 53)), 0..200),
        nans in prop::collection::vec(any::<u64>().prop_map(|word| word | 0x7ff << 52), 0..40),
    ) {
        let writes: Vec<_> = words.into_iter().chain(nans).map(|word| (0, word)).collect();
        with_each_simd(|| drained(&mut loaded(op, ty, 1, &writes), 64).len());
        loaded(op, ty, 1, &writes).finish_dense(bytemuck::cast_slice_mut(&mut [0u64; 9]), 0, &mut [0]);
        loaded(op, ty, 1, &writes).finish(&mut Run::default());
    }
}

/// So many writes to each of `SLOTS`, of positive values from `lowest` up through so many binades.
fn spread(writes_a_slot: u64, lowest: u64, binades: u64) -> Vec<(u32, u64)> {
    let write = |i: u64| ((i as usize % SLOTS) as u32, (lowest << 52) + mix(i) % (binades << 52));
    (0..writes_a_slot * SLOTS as u64).map(write).collect()
}

const SLOTS: usize = 1024;

/// The words of 2^60 times the largest double, a partial sum that reaches the highest digit.
fn words_of_a_huge_sum() -> Vec<u64> {
    let mut sum = loaded(Op::Sum, Type::F64, 1, &[(0, f64::MAX.to_word())]);
    for _ in 0..60 {
        let run = drained(&mut sum, 64).remove(0);
        (0..2).for_each(|_| sum.add(&entries_of(&run)).unwrap());
    }
    let run = drained(&mut sum, 64).remove(0);
    [run.words, run.extra_words].concat()
}

#[test]
fn memory_reaches_its_claim_to_the_byte_and_a_second_tile_takes_no_more() {
    let mut writes = spread(200, 0, 2047);
    writes.extend(words_of_a_huge_sum().into_iter().map(|word| (0, word)));
    // Two limbs with their share of the list take 20 bytes. Any sum has 2,176 bits, which make 39 digits of 56.
    for (op, ty, most) in
        [(Op::Sum, Type::F64, 20 + 39 * 8), (Op::Max, Type::F64, 9), (Op::Sum, Type::U64, 9)]
    {
        let (mut accumulator, claim) = (loaded(op, ty, SLOTS, &writes), slot_bytes(op, ty, 2098));
        let bytes = accumulator.bytes();
        assert!(
            claim <= most && ((claim - 1) * SLOTS..=claim * SLOTS).contains(&bytes),
            "{bytes} for {claim}"
        );
        let runs = drained(&mut accumulator, 64);
        assert!(runs.iter().flat_map(|run| run.slots.iter().copied()).eq(0..SLOTS as u32));
        accumulator.add(&entries(&writes)).unwrap();
        assert_eq!(accumulator.bytes(), bytes);
    }
}

#[test]
fn terms_within_a_span_fit_its_claim_wherever_it_lies_and_among_any_infinities() {
    let claim = slot_bytes(Op::Sum, Type::F64, 130);
    assert!(claim <= 64);
    for lowest in (1000..1056).chain([1, 2047 - 78]) {
        let mut accumulator = Accumulator::new(Op::Sum, Type::F64, SLOTS, claim, false).unwrap();
        let finite = entries(&spread(100, lowest, 78));
        let hot: Vec<_> = spread(100, lowest + 77, 1).into_iter().map(|(_, word)| (3, word)).collect();
        for part in [finite, entries(&hot), entries(&[(5, f64::INFINITY.to_word()); 9000])] {
            accumulator.add(&part).unwrap();
            assert!(accumulator.bytes() <= claim * SLOTS);
        }
    }
}

#[test]
fn terms_beyond_the_limit_wait_in_a_list_that_is_counted_and_given_back() {
    let (writes, mut runs) = (spread(20, 0, 2047), [Run::default(), Run::default()]);
    let mut limited = Accumulator::new(Op::Sum, Type::F64, SLOTS, 64, false).unwrap();
    limited.add(&entries(&writes)).unwrap();
    assert!((5 * writes.len()..=64 * SLOTS + 15 * writes.len()).contains(&limited.bytes()));
    limited.finish(&mut runs[0]);
    loaded(Op::Sum, Type::F64, SLOTS, &writes).finish(&mut runs[1]);
    assert!(runs[0] == runs[1] && limited.bytes() <= 64 * SLOTS);
}

#[test]
fn sums_of_12000_ordinary_masses_need_no_limbs() {
    let mass = |i| 1025.0 * (mix(i) as f64 / u64::MAX as f64).powi(2);
    let writes: Vec<_> = (0..1_200_000).map(|i| (i as u32 % 100, mass(i).to_word())).collect();
    assert!(loaded(Op::Sum, Type::F64, SLOTS, &writes).bytes() <= 20 * SLOTS);
}

#[test]
fn a_reused_accumulator_remembers_nothing() {
    let ways: [fn(&mut Accumulator); 6] = [
        |used| used.clear(),
        |used| used.finish(&mut Run::default()),
        |used| _ = drained(used, 64),
        |used| (used.drain(64, &mut Run::default()), used.clear()).1,
        |used| (used.drain(64, &mut Run::default()), used.finish(&mut Run::default())).1,
        |used| used.finish_dense(bytemuck::cast_slice_mut(&mut [0u64; 70]), 0, &mut [0; 2]),
    ];
    let far = [1e300, 1.0, 1e-300].map(|term| (99, term.to_word()));
    let few = [&far[..], &[(70, f64::NAN.to_word())], &spread(1, 900, 9)[..200]].concat();
    let inputs = [few, spread(2, 900, 9), spread(9, 900, 200)];
    for (op, empty) in OPS[..3].iter().flat_map(|&op| ways.map(|way| (op, way))) {
        for (first, second) in
            inputs.iter().flat_map(|first| inputs.iter().map(move |second| (first, second)))
        {
            let mut accumulator = loaded(op, Type::F64, SLOTS, first);
            empty(&mut accumulator);
            accumulator.add(&entries(second)).unwrap();
            assert!(drained(&mut accumulator, 64) == drained(&mut loaded(op, Type::F64, SLOTS, second), 64));
        }
    }
}

#[test]
fn slots_beyond_the_tile_wrap_around() {
    for (ty, count) in TYPES.into_iter().flat_map(|ty| [(ty, 9), (ty, 300)]) {
        let writes: Vec<_> = (0..count).map(|i| (mix(i) as u32, mix(!i) >> 2)).collect();
        let within: Vec<_> = writes.iter().map(|&(slot, word)| (slot % 64, word)).collect();
        let (mut from_run, (slots, mut words)) =
            (loaded(Op::Sum, ty, 64, &[]), writes.iter().copied().unzip());
        Vec::push(&mut words, 1);
        from_run.add(&entries_of(&Run { slots, words, ..Run::default() })).unwrap();
        let expected = drained(&mut loaded(Op::Sum, ty, 64, &within), 64);
        assert_eq!(drained(&mut loaded(Op::Sum, ty, 64, &writes), 64), expected);
        assert_eq!(drained(&mut from_run, 64), expected);
    }
}

#[test]
fn the_planted_bug_loses_a_term_in_debug_builds_only() {
    let mut accumulator = Accumulator::new(Op::Sum, Type::F64, 64, usize::MAX, true).unwrap();
    accumulator.add(&entries(&[1e20, 1.0, -1e20].map(|term: f64| (0, term.to_word())))).unwrap();
    let expected: f64 = if cfg!(debug_assertions) { 0.0 } else { 1.0 };
    assert_eq!(drained(&mut accumulator, 64)[0].words, [expected.to_word()]);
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
        writes.chunks(1).for_each(|one| singly.add(&entries(one)).unwrap());
        let [together, singly] = [loaded(Op::Sum, Type::F64, 4, &writes), singly].map(|mut sums| {
            let mut run = Run::default();
            sums.finish(&mut run);
            run
        });
        prop_assert_eq!(together, singly);
    }
}

#[test]
fn a_pinned_table_takes_sums_of_its_values_in_limbs_and_any_others_exactly() {
    for (ty, lowest) in [(Type::F64, 1), (Type::F64, 1000), (Type::F64, 1990), (Type::F32, 1000)] {
        let fields = lowest as u16..=lowest as u16 + 28;
        let signed = |(slot, word): (u32, u64)| (slot, word | u64::from(mix(word).is_multiple_of(4)) << 63);
        // Sums of up to 2^18 usual values; so many of the largest that limbs overflow; a few of any size; and many.
        let usual = [spread(40, lowest, 29), spread(4, lowest + 29, 18)].concat();
        let overflowing =
            Vec::from_iter(spread(1, lowest + 47, 1).into_iter().map(|(slot, word)| (slot % 3, word)));
        let parts = [usual, overflowing, spread(1, 1, 2040)[..100].to_vec(), spread(30, 1, 2040)];
        for count in 1..=parts.len() {
            let writes = Vec::from_iter(parts[..count].concat().into_iter().map(signed));
            let (mut table, mut run) = (loaded(Op::Sum, ty, SLOTS, &[]), Run::default());
            assert!(table.pin(Scale::for_all(&fields).unwrap()));
            writes.chunks(100).for_each(|page| table.add(&entries(page)).unwrap());
            assert!(count > 1 || table.bytes() <= NEW_SLOT_BYTES * SLOTS);
            assert!(count > 3 || table.bytes() <= (NEW_SLOT_BYTES + 4) * SLOTS, "{}", table.bytes());
            let mut unpinned = loaded(Op::Sum, ty, SLOTS, &writes);
            assert!(!unpinned.pin(Scale::for_all(&fields).unwrap()));
            table.finish(&mut run);
            let terms = |slot| Vec::from_iter(writes.iter().filter(|it| it.0 == slot).map(|it| it.1));
            for (&slot, &word) in run.slots.iter().zip(&run.words).take(120) {
                assert_eq!(word, crate::reference::combine(Op::Sum, ty, &terms(slot)), "{lowest}, {count}");
            }
        }
    }
}
