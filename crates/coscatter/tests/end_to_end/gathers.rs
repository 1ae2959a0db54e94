//! A gather gives the very values that the owners gave to that call, or fails everywhere, and keeps nothing.

use crate::harness::processes::Job;
use crate::harness::rank::{Got, Order};
use crate::harness::reference::{Value, assert_same, bits, noise, skewed_cells};
use crate::harness::threads::{job, job_with};
use coscatter::{
    BadInput, Config, Error, Fault, Field, Index, Layout, Options, Policy, Rank, Round, Stats, Sum, World,
};
use std::sync::Barrier;
use std::thread::sleep;
use std::time::Duration;

/// The values of these cells in the array of a step. Among them are NaNs with payloads, and zeros of both signs.
fn values<T: Value>(step: u64, layout: &Layout, cells: impl IntoIterator<Item = u64>) -> Vec<T> {
    let width = u64::from(layout.components());
    let positions = cells.into_iter().flat_map(|cell| cell * width..(cell + 1) * width);
    positions.map(|at| T::awkward(noise((step, at)))).collect()
}

/// Gathers `cells` from the array of a step, and checks every bit.
fn check<I: Index + TryFrom<u64>, T: Value>(
    world: &World,
    (step, layout): (u64, &Layout),
    cells: &[u64],
    first_index: u64,
) -> Stats {
    let block = values::<T>(step, layout, layout.block(world.rank()));
    let indices: Vec<I> = cells.iter().map(|cell| I::try_from(cell + first_index).ok().unwrap()).collect();
    let (expected, options) =
        (values::<T>(step, layout, cells.to_vec()), Options::new().first_index(first_index));
    let mut out = vec![T::awkward(step); expected.len()];
    let stats = world.gather_into(layout, &block, &indices, &mut out, options).unwrap();
    assert_same(&bits(&out), &bits(&expected), &format!("rank {}, step {step}", world.rank()));
    stats
}

/// A small gather that must commit.
fn small(world: &World, step: u64) {
    check::<u64, f64>(world, (step, &Layout::blocks(100, world.size())), &[99, 0, step % 100, 0], 0);
}

#[test]
fn every_type_is_gathered_bit_for_bit_with_any_indices_components_and_policy() {
    let jobs = [(&[1][..], Policy::Adaptive), (&[3], Policy::Adaptive), (&[2, 1, 2], Policy::Adaptive)];
    for (shape, policy) in jobs.into_iter().chain([(&[2, 2][..], Policy::Direct), (&[1, 2], Policy::Dealt)]) {
        let body = |world: &World| {
            for (step, components, count) in [
                (0, 1, 30_000),
                (10, 3, 4000),
                (20, 1, 5),
                (30, 1024, 20),
                (40, 2, 9000),
                (50, 257, 90),
                (60, 4096, 20),
            ] {
                let array = 60_000 / u64::from(components);
                let layout = Layout::blocks(array, world.size()).with_components(components);
                let (rank, cells) = (world.rank() as u64, skewed_cells(world.rank() as u64, count, array));
                check::<u32, f32>(world, (step, &layout), &cells, 0);
                check::<i32, f64>(world, (step + 1, &layout), &cells, 1);
                check::<u64, i32>(world, (step + 2, &layout), &cells, rank);
                check::<i64, i64>(world, (step + 3, &layout), &cells, 0);
                check::<usize, u32>(world, (step + 4, &layout), &cells, 1);
                check::<u32, u64>(world, (step + 5, &layout), &cells, 0);
            }
        };
        job_with(shape, |config| config.policy = policy, body);
    }
}

#[test]
fn a_rank_may_own_nothing_or_ask_for_nothing_and_so_may_all() {
    job(&[2, 2], |world| {
        let layout = Layout::ranges([0..0, 0..700, 700..700, 700..701]).unwrap();
        let cells = skewed_cells(1, [500, 0, 0, 500][world.rank()], 701);
        check::<u32, f64>(world, (1, &layout), &cells, 0);
        check::<u32, f64>(world, (2, &layout), &[700; 3], 0);
        check::<u32, f64>(world, (3, &layout), &[], 0);
        assert!(world.gather::<u32, f64>(&Layout::blocks(0, 4), &[], &[]).unwrap().is_empty());
    });
}

#[test]
fn a_gather_of_many_times_the_budget_keeps_to_it() {
    const BUDGET_BYTES: u64 = 9 << 20;
    let adjust = |config: &mut Config| config.budget_bytes = BUDGET_BYTES;
    job_with(&[2, 1], adjust, |world| {
        let (layout, rank) = (Layout::blocks(9_000_000, 3), world.rank() as u64);
        let block = Vec::from_iter(layout.block(world.rank()).map(|cell| !cell));
        // Values of five budgets: from everywhere, and then all from one rank.
        for from in [layout.cells(), layout.block(0).end] {
            let cells = Vec::from_iter((0..5 * BUDGET_BYTES / 8).map(|at| (at + rank) * 1_000_003 % from));
            let mut out = vec![0; cells.len()];
            let stats = world.gather_into(&layout, &block, &cells, &mut out, Options::new()).unwrap();
            assert!(out.iter().zip(&cells).all(|(value, cell)| *value == !cell));
            assert!((1..=BUDGET_BYTES).contains(&stats.peak_buffer_bytes), "{stats:?}");
        }
    });
}

#[test]
fn gathers_are_numbered_rounds_that_expire_no_result_and_keep_none() {
    let body = |world: &World| {
        let layout = Layout::blocks(100, 3);
        let mass = world.scatter(&layout, Sum, &[7], &[1.0]).unwrap();
        (0..200).for_each(|step| small(world, step));
        assert_eq!(world.gather(&layout, mass.local(), &[7, 8]).unwrap(), [3.0, 0.0]);
        assert_eq!(Vec::from_iter(world.kept().iter().map(|commit| commit.round)), [Round(1)]);
        assert_eq!(mass.read(&[7]).unwrap(), [3.0]);
        assert_eq!([2, 202].map(|round| world.outcome(Round(round), None)), [Ok(None), Ok(None)]);
        assert!(
            matches!(world.open::<f64>(Round(2), &layout), Err(Error::Usage(why)) if why.contains("gather"))
        );
        assert_eq!(world.scatter(&layout, Sum, &[7], &[1.0]).unwrap().round(), Round(203));
    };
    job_with(&[2, 1], |config| config.keep = 2, body);
}

#[test]
fn a_bad_gather_on_one_rank_fails_everywhere_and_names_it() {
    let (rank, layout, block) = (Rank(3), Layout::blocks(100, 4), [0.5; 25]);
    let bad = |what| Fault::BadInput { rank, what };
    let odd = |field, its: &str, others: &str| Fault::Mismatch {
        rank,
        field,
        its: its.into(),
        other: Rank(0),
        others: others.into(),
    };
    let outside = |index| bad(BadInput::IndexOutOfRange { position: 1, index, cells: 100 });
    type Call<'a> = &'a (dyn Fn(&World) -> Option<Error> + Sync);
    let into = |world: &World, room: usize, options| {
        world.gather_into(&layout, &block, &[1, 0], &mut vec![0.0; room], options).err()
    };
    let cases: [(Call, Fault); 9] = [
        (&|world| world.gather(&layout, &block, &[5, 100]).err(), outside(100)),
        (&|world| world.gather(&layout, &block, &[5, -1]).err(), outside(-1)),
        (&|world| into(world, 2, Options::new().first_index(1)), outside(0)),
        (
            &|world| world.gather(&layout, &block[1..], &[5]).err(),
            bad(BadInput::BlockLength { values: 24, expected: 25 }),
        ),
        (
            &|world| into(world, 3, Options::new()),
            bad(BadInput::OutputLength { indices: 2, values: 3, components: 1 }),
        ),
        (&|world| into(world, 2, Options::new().tag(4)), odd(Field::Tag, "4", "0")),
        (&|world| world.gather(&layout, &[1_u64; 25], &[5]).err(), odd(Field::Type, "U64", "F64")),
        (&|world| world.scatter(&layout, Sum, &[5], &[1.0]).err(), odd(Field::Call, "scatter", "gather")),
        (&|world| world.close().err(), odd(Field::Call, "close", "gather")),
    ];
    job(&[2, 2], |world| {
        // Rank 0 asks only itself, so it has its values before it hears of the fault.
        let cells = [1, if world.rank() == 0 { 2 } else { 99 }];
        // Each comes once after a failure, and once after a commit, when small rounds set off before calls are compared.
        for (step, (call, fault)) in (0..).zip(&cases) {
            for _ in 0..2 {
                let error =
                    if world.rank() == 3 { call(world) } else { world.gather(&layout, &block, &cells).err() };
                assert_eq!(error.as_ref().and_then(Error::fault), Some(fault));
            }
            small(world, step);
        }
    });
}

#[test]
fn a_rank_that_gives_up_on_a_gather_has_its_arrays_back_and_the_retry_commits() {
    let (barrier, layout) = (Barrier::new(3), Layout::blocks(3, 3));
    job(&[1, 1, 1], |world| {
        small(world, 0);
        if world.rank() == 0 {
            let options = Options::new().deadline(Duration::from_millis(100));
            let error = world.gather_into(&layout, &[1.0], &[2], &mut [0.0], options).unwrap_err();
            assert!(matches!(error, Error::InDoubt { round: Round(2), .. }), "{error}");
        }
        barrier.wait();
        let error = match world.rank() {
            0 => world.outcome(Round(2), None).err(),
            _ => world.gather(&layout, &[1.0], &[0]).err(),
        };
        assert_eq!(error.unwrap().fault(), Some(&Fault::GaveUp { rank: Rank(0) }));
        small(world, 1);
    });
}

#[test]
fn a_rank_killed_at_any_moment_of_a_gather_leaves_one_outcome_which_its_successor_hears_too() {
    for (nth, delay_ms) in [0, 2, 4, 7, 12, 25, 60, 150].into_iter().enumerate() {
        let mut job = Job::start(&[2, 2, 2], &[]);
        let (victim, survivors) = (nth % 6, job.all_but(&[nth % 6]));
        job.order(&job.all(), Order::Gather(1));
        sleep(Duration::from_millis(delay_ms));
        job.kill(&[victim]);
        let got = job.agreed(&survivors);
        let unreachable = Fault::Unreachable { rank: Rank(victim as u32) };
        assert!(
            matches!(&got, Got::Failed { fault, .. } if *fault == unreachable) || got == Got::Done,
            "{got:?}"
        );
        job.restart(&[victim]);
        assert_eq!(job.ask(&[victim], Order::Outcome(Round(1))), got);
        job.hear_of_restart(&[victim], Round(1));
        assert_eq!(job.ask(&job.all(), Order::Gather(2)), Got::Done);
    }
}

#[test]
fn a_gather_that_committed_is_no_failure_after_the_whole_job_has_crashed() {
    let mut job = Job::start(&[2, 1], &[]);
    let round = job.commit(1);
    for step in 2..5 {
        assert_eq!(job.ask(&job.all(), Order::Gather(step)), Got::Done);
    }
    job.kill(&job.all());
    job.restart(&job.all());
    for gather in (2..5).map(Round) {
        assert_eq!(job.ask(&job.all(), Order::Outcome(gather)), Got::Done);
    }
    job.check_kept(round, 1);
}

#[test]
fn a_gather_that_skips_leaves_those_outputs_alone_in_any_number_of_passes() {
    let adjust = |config: &mut coscatter::Config| config.budget_bytes = 16 << 20;
    crate::harness::threads::job_with(&[1, 1, 1], adjust, |world| {
        for (cells, components, count) in
            [(0, 1, 300), (50, 1024, 40), (900, 3, 5000), (600_000, 1, 3_000_000)]
        {
            let layout = Layout::blocks(cells, 3).with_components(components as u32);
            let own = layout.block(world.rank());
            let block = Vec::from_iter(own.start * components..own.end * components);
            // Stretches with no index beyond the array take turns with others that have many.
            let index =
                |at: u64| crate::harness::reference::noise(at) % (cells + (1 + at / 1000) % 3 * cells).max(1);
            let (asked, mut out) =
                (Vec::from_iter((0..count).map(index)), vec![u64::MAX; (count * components) as usize]);
            world.gather_into(&layout, &block, &asked, &mut out, Options::new().skip_outside(true)).unwrap();
            let due = |&cell: &u64| {
                (0..components).map(move |nth| if cell < cells { cell * components + nth } else { u64::MAX })
            };
            assert!(out.into_iter().eq(asked.iter().flat_map(due)), "{cells} cells");
        }
    });
}
