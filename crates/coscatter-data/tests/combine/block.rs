//! A block against a plain map, whichever way it keeps its values.

use coscatter_base::{Op, Type, mix};
use coscatter_data::combine::{Block, BlockError, Element, Piece, Recycler, Run};
use std::collections::BTreeMap;
use std::sync::Barrier;

const FILL: u64 = 0x0123_4567;

struct Dice(u64);

impl Dice {
    fn below(&mut self, limit: u64) -> u64 {
        self.0 += 1;
        mix(self.0) % limit
    }

    fn pick<T: Copy>(&mut self, from: &[T]) -> T {
        from[self.below(from.len() as u64) as usize]
    }

    /// Any bits, or one of the floats with rules of their own, in the form that a round gives them.
    fn value<T: Element>(&mut self) -> T {
        let special = self.pick(&[0.0, -0.0, f64::NAN, f64::INFINITY, f64::NEG_INFINITY, 1.0]);
        let value = match self.below(2) {
            0 => T::from_word(special.to_word()),
            _ => T::from_raw(self.below(u64::MAX)),
        };
        T::from_word(value.to_word())
    }
}

fn run_of<T: Element>(entries: impl IntoIterator<Item = (u64, T)>) -> Run {
    let (slots, words) = entries.into_iter().map(|(slot, value)| (slot as u32, value.to_word())).unzip();
    Run { slots, words, ..Run::default() }
}

fn every(step: usize, width: u64) -> Run {
    run_of((0..width).step_by(step).map(|slot| (slot, slot + 1)))
}

/// Ranges of all widths and densities, with gaps, in a shuffled order.
fn random_block<T: Element>(dice: &mut Dice, fill: u64, recycler: &Recycler) -> (Block, BTreeMap<u64, T>) {
    let len = 300_001;
    let (mut block, mut model) = (Block::new(T::TYPE, len, fill, recycler), BTreeMap::new());
    let (mut ranges, mut offset, wide_ratio) = (Vec::new(), 0, dice.pick(&[3, 17, 100_000]));
    while offset < len {
        let width = dice.pick(&[0, 1, 63, 64, 1001, 4096, 65_536, 140_000]).min(len - offset);
        ranges.insert(dice.below(ranges.len() as u64 + 1) as usize, (offset, width));
        offset += width + dice.pick(&[0, 0, 5, 3000]);
    }
    for (offset, width) in ranges {
        let ratio = if width > 4096 { wide_ratio } else { dice.pick(&[1, 2, 16, 100, 5000]) };
        let slots: Vec<u64> = (0..width).filter(|_| dice.below(ratio) == 0).collect();
        let entries: Vec<(u64, T)> = slots.into_iter().map(|slot| (slot, dice.value())).collect();
        model.extend(entries.iter().map(|&(slot, value)| (offset + slot, value)));
        let write = |bytes: &mut [u8], bits: &mut [u64]| {
            let values = bytemuck::cast_slice_mut(bytes);
            values.fill(T::from_raw(fill));
            for &(slot, value) in &entries {
                values[slot as usize] = value;
                bits[slot as usize / 64] |= 1 << (slot % 64);
            }
        };
        match width <= 4096 && dice.below(3) == 0 {
            true => block.insert_dense(offset, width as usize, write).unwrap(),
            false => block.insert(offset, width, &run_of(entries)).unwrap(),
        }
    }
    (block, model)
}

fn assert_reads<T: Element>(dice: &mut Dice, block: &Block, model: &BTreeMap<u64, T>, fill: u64) {
    let (len, mut run) = (block.shape().1, Run::default());
    let raw = |(at, value): (u64, T)| (at, value.to_raw());
    assert_eq!(block.touched_count(), model.len() as u64);
    for (from, until) in [(0, len), (len, len)].into_iter().chain((0..4).map(|_| {
        let from = dice.below(len);
        (from, from + dice.pick(&[0, 1, 100, 70_000]))
    })) {
        let entries = |until| model.range(from..until).map(|(&at, &value)| (at, value));
        assert!(block.touched::<T>(from).map(raw).eq(entries(len).map(raw)));
        block.extract(from, (until - from) as usize, &mut run);
        assert!(run == run_of(entries(until).map(|(at, value)| (at - from, value))));
    }
    for at in model.keys().step_by(7).flat_map(|&at| [at.saturating_sub(1), at, at + 1, at + 65_536]) {
        assert_eq!(block.raw(at), (at < len).then(|| model.get(&at).map_or(fill, |it| it.to_raw())));
    }
    let near = model.keys().step_by(7).flat_map(|&at| [at.saturating_sub(1), at, at + 1, at + 65_536]);
    let places = Vec::from_iter(near.filter(|&at| at < len));
    let mut found = places.clone();
    assert!(block.look_up(&mut found) && !block.look_up(&mut [len]));
    assert!(places.iter().zip(found).all(|(&at, bits)| block.raw(at) == Some(bits)));
}

fn check_against_a_map<T: Element>() {
    let (recycler, dice) = (Recycler::default(), &mut Dice((T::TYPE as u64) << 32));
    for case in 0..16 {
        let (fill, fresh) = (dice.pick(&[0, FILL]), Recycler::default());
        let (block, model) = random_block::<T>(dice, fill, if case % 3 == 0 { &fresh } else { &recycler });
        assert_reads(dice, &block, &model, fill);
        let mut dense = vec![fill; block.shape().1 as usize];
        model.iter().for_each(|(&at, value)| dense[at as usize] = value.to_raw());
        let mut out = vec![T::from_raw(1); dense.len()];
        block.write_all(&mut out);
        assert!(out.iter().map(|value| value.to_raw()).eq(dense.iter().copied()));
        assert!(block.values::<T>().unwrap().iter().map(|value| value.to_raw()).eq(dense));
        assert_reads(dice, &block, &model, fill);
    }
}

#[test]
fn every_way_to_read_a_block_gives_what_was_inserted_before_and_after_its_dense_slice_is_made() {
    check_against_a_map::<f32>();
    check_against_a_map::<f64>();
    check_against_a_map::<i32>();
    check_against_a_map::<u64>();
}

/// Doubles are wide enough that a sum of two `f32` is not changed by being rounded twice.
fn merged<T: Element>(op: Op, a: T, b: T) -> T {
    let (a, b) = (a.to_word(), b.to_word());
    let (x, y) = (f64::from_bits(a), f64::from_bits(b));
    let a_is_less = match T::TYPE {
        Type::F32 | Type::F64 => x.total_cmp(&y).is_lt(),
        Type::I32 | Type::I64 => (a as i64) < b as i64,
        Type::U32 | Type::U64 => a < b,
    };
    T::from_word(match op {
        _ if T::TYPE.is_float() && (x.is_nan() || y.is_nan()) => f64::NAN.to_word(),
        Op::Sum if T::TYPE.is_float() => (x + y).to_word(),
        Op::Sum => a.wrapping_add(b),
        Op::Or => a | b,
        Op::And => a & b,
        Op::Xor => a ^ b,
        Op::MinLoc | Op::MaxLoc => panic!("{op:?} takes pairs"),
        Op::Max | Op::Min if a_is_less == (op == Op::Max) => b,
        Op::Max | Op::Min => a,
    })
}

fn check_merge<T: Element>(ops: &[Op]) {
    let dice = &mut Dice((T::TYPE as u64) << 40);
    for &op in ops.iter().chain(ops) {
        let (block, model) = random_block::<T>(dice, FILL, &Recycler::default());
        let len = block.shape().1 as usize;
        let mut mine: Vec<T> = (0..len).map(|_| dice.value()).collect();
        let mut expected = mine.clone();
        model.iter().for_each(|(&at, &value)| expected[at as usize] = merged(op, mine[at as usize], value));
        block.merge_into(op, &mut mine);
        assert!(mine.iter().map(|it| it.to_raw()).eq(expected.iter().map(|it| it.to_raw())), "{op:?}");
    }
}

#[test]
fn a_merge_folds_the_touched_values_with_the_operation_and_leaves_the_others() {
    let ops = [Op::Sum, Op::Max, Op::Min, Op::Or, Op::And, Op::Xor];
    check_merge::<f32>(&ops[..3]);
    check_merge::<f64>(&ops[..3]);
    check_merge::<i32>(&ops);
    check_merge::<i64>(&ops);
    check_merge::<u32>(&ops);
    check_merge::<u64>(&ops);
}

#[test]
fn a_block_of_2_to_the_50_holds_thin_and_thick_ranges_and_refuses_only_its_dense_slice() {
    let (len, mut run) = (1 << 50, Run::default());
    let mut block = Block::new(Type::U64, len, FILL, &Recycler::default());
    block.insert(len - 1000, 1000, &every(1, 1000)).unwrap();
    block.insert(0, len - 1000, &run_of([(3, 4_u64), (u32::MAX.into(), 5)])).unwrap();
    assert!(block.is_covered());
    assert_eq!(block.values::<u64>(), Err(BlockError::NoMemory(1 << 53)));
    let raw = [3, 4, u32::MAX.into(), len - 1, len].map(|at| block.raw(at));
    assert_eq!(raw, [Some(4), Some(FILL), Some(5), Some(1000), None]);
    assert_eq!(block.touched::<u64>(4).take(2).collect::<Vec<_>>(), [(u32::MAX.into(), 5), (len - 1000, 1)]);
    block.extract(len - 1000, 1000, &mut run);
    assert_eq!(run, every(1, 1000));
}

#[test]
fn unsound_ranges_and_runs_are_refused_and_change_nothing() {
    let mut block = Block::new(Type::U64, 100, 0, &Recycler::default());
    block.insert(10, 10, &every(3, 10)).unwrap();
    block.insert(40, 10, &Run::default()).unwrap();
    for (offset, width) in [(10, 10), (0, 11), (19, 1), (0, 30), (45, 1), (99, 2), (101, 0), (2, u64::MAX)] {
        assert!(block.insert(offset, width, &Run::default()).is_err(), "{offset} + {width}");
        assert!(block.insert_dense(offset, width as usize, |_, _| unreachable!()).is_err());
    }
    let run = |slots: &[u32], words| Run { slots: slots.into(), words: vec![1; words], ..Run::default() };
    let with_extras = Run { extra_slots: vec![1], extra_words: vec![1], ..run(&[1], 1) };
    for run in [run(&[10], 1), run(&[2, 2], 2), run(&[50, 1], 2), run(&[1, 2], 1), with_extras] {
        assert!(block.insert(0, 10, &run).is_err(), "{run:?}");
    }
    for (offset, width) in [(50, 50), (0, 10), (20, 20)] {
        assert!(!block.is_covered());
        block.insert(offset, width, &Run::default()).unwrap();
    }
    assert!(block.is_covered() && block.touched::<u64>(0).eq([(10, 1), (13, 4), (16, 7), (19, 10)]));
}

#[test]
fn marks_beyond_a_dense_range_are_dropped() {
    let mut block = Block::new(Type::U32, 100, 0, &Recycler::default());
    block.insert_dense(1, 70, |_, bits| bits.fill(u64::MAX)).unwrap();
    assert_eq!(block.touched_count(), 70);
}

#[test]
fn the_next_block_of_the_same_size_gets_a_dropped_one_s_array_and_another_size_that_needs_the_room_frees_it()
{
    let recycler = Recycler::default();
    let finds_old_values = |len| {
        let (mut block, mut found) = (Block::new(Type::U64, len, 0, &recycler), false);
        block.insert_dense(0, 1000, |bytes, _| (found, _) = (bytes[0] == 7, bytes.fill(7))).unwrap();
        found
    };
    assert_eq!([1000, 1000, 2000, 2000].map(finds_old_values), [false, true, false, true]);
    drop(Block::new(Type::U64, 1 << 50, 0, &recycler));
    assert!(!finds_old_values(2000));
}

#[test]
fn reads_stay_right_while_other_threads_make_the_dense_slice() {
    for case in 0..12 {
        let (block, model) = random_block::<u64>(&mut Dice(case << 32), FILL, &Recycler::default());
        let (start, len) = (Barrier::new(3), block.shape().1);
        let expected: Vec<u64> = (0..len).map(|at| model.get(&at).map_or(FILL, |&it| it)).collect();
        std::thread::scope(|scope| {
            for _ in 0..2 {
                scope.spawn(|| (start.wait(), assert!(block.values::<u64>().unwrap() == expected)));
            }
            start.wait();
            let mut found = Vec::from_iter(0..len);
            assert!(found.chunks_mut(5000).all(|places| block.look_up(places)) && found == expected);
            assert!(block.touched(0).eq(model.clone()));
            assert!((0..len).step_by(5).all(|at| block.raw(at) == Some(expected[at as usize])));
        });
    }
}

#[test]
fn values_with_places_survive_a_piece_and_are_found_in_every_way() {
    for gap in [300, 1 << 40] {
        let places = Vec::from_iter((0..700).map(|nth| nth * gap + nth % 7));
        let run = Run { slots: (0..700).collect(), words: (1..=700).collect(), places, ..Run::default() };
        let (width, mut bytes, mut read) = (700 * gap, Vec::new(), Run::default());
        Piece { offset: 9, width }.encode(Type::U64, &run, &mut bytes);
        assert!(Piece::decode(Type::U64, &bytes[..bytes.len() / 2], &mut read).is_err());
        assert!(Piece::decode(Type::U64, &bytes, &mut read).is_ok() && read == run);
        let mut block = Block::new(Type::U64, 9 + width, 0, &Recycler::default());
        assert!(block.insert(9, 699 * gap, &run).is_err());
        block.insert(9, width, &run).unwrap();
        let expected = Vec::from_iter(run.places.iter().map(|place| 9 + place).zip(1..));
        assert!(block.touched::<u64>(expected[299].0 + 1).eq(expected[300..].iter().copied()));
        for &(at, value) in &expected {
            block.extract(at - 5, 100, &mut read);
            assert_eq!((&read.slots[..], &read.words[..]), (&[5][..], &[value][..]));
            assert_eq!([block.raw(at), block.raw(at + 1)], [Some(value), Some(0)]);
            assert_eq!(block.untouched_until(at - 9), at);
        }
        let mut found = Vec::from_iter(expected.iter().flat_map(|&(at, _)| [at - 1, at, at + 1]));
        assert!(
            block.look_up(&mut found) && found.into_iter().eq(expected.iter().flat_map(|it| [0, it.1, 0]))
        );
        if gap == 300 {
            let mut merged = vec![0u64; 9 + width as usize];
            block.merge_into(Op::Sum, &mut merged);
            assert!(block.values::<u64>().unwrap() == merged);
            assert!((0..).zip(merged).filter(|it| it.1 != 0).eq(expected));
        }
    }
}

#[test]
fn a_large_output_gets_every_value_and_the_fill_however_it_is_aligned_and_nothing_beside_it() {
    const LEN: usize = 700_001;
    let (mut block, mut expected) =
        (Block::new(Type::U32, LEN as u64, 7, &Recycler::default()), vec![7; LEN]);
    // Thick and thin spans, with gaps of a few values and of many.
    for (offset, width, step) in [(1, 1001, 1), (1003, 65_536, 3), (70_001, 60_000, 999), (LEN - 9, 7, 1)] {
        let slots = Vec::from_iter((0..width).step_by(step));
        let words = Vec::from_iter(slots.iter().map(|&slot| u64::from(slot) + offset as u64 + 10));
        slots.iter().zip(&words).for_each(|(&slot, &word)| expected[offset + slot as usize] = word as u32);
        let mut run = Run::default();
        (run.slots, run.words) = (slots, words);
        block.insert(offset as u64, width.into(), &run).unwrap();
    }
    for skipped in 1..=4 {
        let mut all = vec![1_u32; skipped + LEN + 4];
        block.write_all(&mut all[skipped..][..LEN]);
        assert!(all == [&[1; 4][..skipped], &expected, &[1; 4]].concat());
    }
}
