//! A pattern gives the bits of a scatter that is given its indices, and from its second round on moves only values.

use crate::harness::PATIENCE;
use crate::harness::reference::{Value, assert_same, bits, masses, noise, skewed_cells};
use crate::harness::threads::{configs, each, job, job_with};
use coscatter::{
    BadInput, Config, Durability, Error, Fault, Layout, Max, Min, Op, Options, Or, Order, Pattern, Rank,
    Stats, Sum, World,
};
use std::sync::Barrier;
use std::time::Instant;

fn bare(config: &mut Config) {
    config.durability = Durability::Bare;
}

fn cells_of(world: &World, seed: u64, count: usize, layout: &Layout) -> Vec<u64> {
    skewed_cells(noise((seed, world.rank())), count, layout.cells())
}

/// One round of `pattern`, and one that is given its `cells`.
fn compare<T: Value>(world: &World, (pattern, cells): (&Pattern, &[u64]), op: Op, values: &[T]) -> Stats {
    let found = pattern.scatter(op, values).unwrap();
    let expected = world.scatter(pattern.layout(), op, cells, values).unwrap();
    assert_same(&bits(found.local()), &bits(expected.local()), &format!("{op:?} of {:?}", T::TYPE));
    assert!(found.touched().map(|(cell, _)| cell).eq(expected.touched().map(|(cell, _)| cell)));
    found.stats().clone()
}

/// A gather of `pattern`, from an array in which every value differs.
fn check_gather<T: Value>(world: &World, (pattern, cells): (&Pattern, &[u64]), seed: u64) {
    let k = u64::from(pattern.layout().components());
    let values = |cell: u64| (0..k).map(move |nth| T::awkward(noise((seed, cell, nth))));
    let block = Vec::from_iter(pattern.layout().block(world.rank()).flat_map(values));
    let expected = Vec::from_iter(cells.iter().copied().flat_map(values));
    assert_same(&bits(&pattern.gather(&block).unwrap()), &bits(&expected), "a gather");
}

fn compare_awkward<T: Value>(world: &World, (pattern, cells): (&Pattern, &[u64]), op: Op) {
    let count = cells.len() * pattern.layout().components() as usize;
    let values = Vec::from_iter((0..count).map(|at| T::awkward(noise((world.rank(), op, at)))));
    compare(world, (pattern, cells), op, &values);
}

#[test]
fn one_pattern_serves_every_operation_and_type_with_the_bits_of_a_plain_scatter() {
    job(&[2, 1, 2], |world| {
        let uneven = Layout::ranges([0..0, 0..70_000, 70_000..70_001, 70_001..90_000, 0..0]).unwrap();
        for layout in [Layout::blocks(9001, 5).with_components(3), uneven] {
            let cells = cells_of(world, 1, [9000, 0, 70_000, 1, 9000][world.rank()], &layout);
            let it = (&world.pattern(&layout, &cells).unwrap(), &cells[..]);
            compare_awkward::<f64>(world, it, Sum);
            compare_awkward::<f32>(world, it, Sum);
            compare_awkward::<i32>(world, it, Min);
            compare_awkward::<f64>(world, it, Max);
            compare_awkward::<u64>(world, it, Or);
            compare_awkward::<i64>(world, it, Sum);
            (0..2).for_each(|seed| check_gather::<f64>(world, it, seed));
            check_gather::<i32>(world, it, 2);
            let pairs = (&it.0.with_components(2), it.1);
            (0..2).for_each(|_| compare_awkward::<f32>(world, pairs, Op::MinLoc));
        }
    });
}

#[test]
fn a_pattern_far_beyond_the_budget_or_in_a_vast_array_gives_the_same_bits() {
    let least = |config: &mut Config| (config.budget_bytes, config.durability) = (9 << 20, Durability::Bare);
    job_with(&[2, 1], least, |world| {
        let layout = Layout::blocks(600_000, 3);
        let cells = cells_of(world, 2, 700_000, &layout);
        let pattern = world.pattern(&layout, &cells).unwrap();
        for step in 0..2 {
            let stats = compare(world, (&pattern, &cells), Sum, &masses(step, cells.len()));
            assert!(stats.entries_streamed > 0, "the hot sweep is larger than a lot");
            compare_awkward::<u32>(world, (&pattern, &cells), Max);
            check_gather::<f64>(world, (&pattern, &cells), step);
        }

        let layout = Layout::blocks(1 << 40, 3);
        let cells = cells_of(world, 3, 20_000, &layout);
        let (pattern, values) = (world.pattern(&layout, &cells).unwrap(), masses(0, cells.len()));
        let expected = world.scatter(&layout, Sum, &cells, &values).unwrap();
        for _ in 0..2 {
            assert!(pattern.scatter(Sum, &values).unwrap().touched().eq(expected.touched()));
            assert!(pattern.bytes() <= (28 + 8) * cells.len() + (64 << 10), "{pattern:?}");
        }
    });
}

/// What crosses a real link depends on how fast that seems, so the simulator's `scenarios::data::patterns` counts the positions.
#[test]
fn the_second_round_of_a_pattern_sends_no_sample_and_no_plan_and_its_size_is_as_stated() {
    const WRITES: usize = 600_000;
    // A probe of the links would count as planning, in any round.
    let unprobed = |config: &mut Config| {
        bare(config);
        config.links = Some(coscatter::LinkSpeed::Slow);
    };
    let plan_bytes = job_with(&[1, 1, 1], unprobed, |world| {
        let layout = Layout::blocks(3 << 20, 3);
        let (cells, values) = (cells_of(world, 6, WRITES, &layout), vec![1_u64; WRITES]);
        let pattern = world.pattern(&layout, &cells).unwrap();
        let before = pattern.bytes();
        assert!((4 * WRITES..4 * WRITES + (100 << 10)).contains(&before), "{before}");
        let plan_bytes = [(); 2].map(|()| pattern.scatter(Or, &values).unwrap().stats().plan_bytes);
        assert!((before + 1..=before + 8 * (WRITES + (1 << 20))).contains(&pattern.bytes()), "{pattern:?}");
        plan_bytes
    });
    // What is left says who called what, and how soon the host finished the round before.
    // If that was slow, its pace takes 49 bytes more, and stalls 5 for each host.
    assert!(plan_bytes[1..].iter().all(|&[first, second]| first > 600 && second < 260), "{plan_bytes:?}");
}

#[test]
fn ranks_that_use_other_patterns_or_none_and_failed_rounds_change_no_answer() {
    job_with(&[2, 2], bare, |world| {
        let layout = Layout::blocks(100_000, 4);
        let cells = [4, 5].map(|seed| cells_of(world, seed, 270_000, &layout));
        let mut patterns = cells.each_ref().map(|cells| world.pattern(&layout, cells).unwrap());
        let is_odd_one = world.rank() == 2;
        for (step, usual) in [0, 1, 0, 1, 0, 0, 0, 0, 0, 0, 1, 1].into_iter().enumerate() {
            let (values, mut which) = (masses(noise((step, world.rank())), 270_000), usual);
            match step {
                4 if is_odd_one => which = 1,
                6 if is_odd_one => patterns[0] = world.pattern(&layout, &cells[0]).unwrap(),
                8 => _ = patterns[0].scatter(Sum, &values[usize::from(is_odd_one)..]).unwrap_err(),
                10 if is_odd_one => {
                    (0..2).for_each(|_| _ = world.scatter(&layout, Sum, &cells[1], &values).unwrap());
                    check_gather::<u32>(world, (&patterns[0], &cells[0]), 0);
                    continue;
                }
                _ => {}
            }
            compare(world, (&patterns[which], &cells[which]), Sum, &values);
            check_gather::<u32>(
                world,
                (&patterns[which], &cells[which]),
                if step == 10 { 0 } else { step as u64 },
            );
        }
    });
}

#[test]
fn a_bad_index_fails_every_round_of_its_pattern_everywhere_and_names_the_rank() {
    job(&[2, 1], |world| {
        let layout = Layout::blocks(10, 3);
        let bad = world.pattern_with(&layout, &[1, if world.rank() == 1 { 0 } else { 10 }], 1).unwrap();
        let what = BadInput::IndexOutOfRange { position: 1, index: 0, cells: 10 };
        for _ in 0..2 {
            let error = bad.scatter(Sum, &[1.0, 2.0]).unwrap_err();
            assert_eq!(error.fault(), Some(&Fault::BadInput { rank: Rank(1), what: what.clone() }));
            assert_eq!(
                bad.gather(&vec![0.0; layout.block(world.rank()).count()]).unwrap_err().fault(),
                error.fault()
            );
        }
        let good = world.pattern_with(&layout, &[1, 10], 1).unwrap();
        let error = good.scatter(Sum, &[1.0, 2.0][usize::from(world.rank() == 2)..]).unwrap_err();
        assert_eq!(error.fault().unwrap().ranks(), [Rank(2)]);
        let sum = good.scatter_with(Sum, &[1.0, 2.0], Options::new().fill(-1.0)).unwrap();
        assert_eq!(sum.read(&[1, 2, 10]).unwrap(), [3.0, -1.0, 6.0]);
    });
}

#[test]
fn a_pattern_on_a_periodic_grid_takes_an_index_for_each_axis() {
    job(&[1, 1], |world| {
        let grid =
            Layout::grid([4, 3], [[0..2, 0..3], [2..4, 0..3]], Order::C).unwrap().periodic([true, false]);
        let pattern = world.pattern(&grid, &[-1, 2, 0, 1, 3, 2]).unwrap();
        let sum = pattern.scatter(Sum, &[1, 10, 100]).unwrap();
        assert_eq!(sum.local(), [[0, 20, 0, 0, 0, 0], [0, 0, 0, 0, 0, 202]][world.rank()]);
        assert_eq!(pattern.gather(sum.local()).unwrap(), [202, 20, 202]);
    });
}

#[test]
fn a_restarted_rank_makes_another_pattern_while_the_others_keep_theirs() {
    let all_have_heard = Barrier::new(3);
    each(configs(&[1, 1, 1], bare), |mut config| {
        let (layout, values) = (Layout::blocks(90_000, 3), masses(config.rank as u64, 270_000));
        let mut world = World::join(config.clone()).unwrap();
        let mut cells = cells_of(&world, 7, values.len(), &layout);
        let mut pattern = world.pattern(&layout, &cells).unwrap();
        (0..2).for_each(|_| _ = compare(&world, (&pattern, &cells), Sum, &values));
        all_have_heard.wait();
        if config.rank == 1 {
            drop(world);
            config.restarts += 1;
            world = World::join(config).unwrap();
            cells.iter_mut().for_each(|cell| *cell ^= 1);
            pattern = world.pattern(&layout, &cells).unwrap();
        }
        // The survivors may hear of the death, for as long as it lasts. Then they hear of the restart, once.
        let (mut is_told, began) = (world.rank() == 1, Instant::now());
        while !is_told {
            match pattern.scatter(Sum, &values).map(drop) {
                Err(Error::Failed { fault: Fault::Unreachable { rank: Rank(1) }, .. })
                    if began.elapsed() < PATIENCE => {}
                Err(Error::Failed { fault: Fault::Restarted { ranks }, .. }) if ranks == [Rank(1)] => {
                    is_told = true
                }
                other => panic!("after {:?}, a survivor got {other:?}", began.elapsed()),
            }
        }
        let first = pattern.scatter(Sum, &values).unwrap();
        let expected = world.scatter(&layout, Sum, &cells, &values).unwrap();
        assert_same(&bits(first.local()), &bits(expected.local()), "the first round after the restart");
        compare(&world, (&pattern, &cells), Sum, &values);
        world.close().unwrap();
    });
}
