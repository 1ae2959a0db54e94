//! Writes that are added as they are made. The bindings' tests check their bits and their mistakes.

use crate::harness::processes::Job;
use crate::harness::rank::{Got, Order};
use crate::harness::threads::{each, job, job_with};
use coscatter::{Error, Fault, Layout, Options, Rank, Round, Sum};
use std::sync::Barrier;
use std::time::Duration;

#[test]
fn memory_stays_within_its_bound_when_an_accumulation_is_many_times_the_budget() {
    const WRITES: usize = 16 << 20;
    let job = Job::start(&[1, 1], &[("COSCATTER_BUDGET", "16MiB")]);
    job.order(&job.all(), Order::Accumulate(WRITES));
    let sums = job.all().into_iter().map(|rank| match job.got(rank) {
        Got::Memory { grown_bytes, bound_bytes, sum } if grown_bytes <= bound_bytes => sum,
        other => panic!("rank {rank} got {other:?}"),
    });
    assert_eq!(sums.sum::<u64>(), 2 * WRITES as u64);
    job.close();
}

#[test]
fn terms_a_hundred_binades_apart_on_a_large_block_are_exact_and_within_the_memory_bound() {
    accumulate_wide(100);
}

#[test]
fn terms_of_any_sizes_on_a_large_block_are_exact_and_within_the_memory_bound() {
    accumulate_wide(2000);
}

fn accumulate_wide(binades: u64) {
    const BLOCK: u64 = 1 << 19;
    let job = Job::start(&[1, 1], &[("COSCATTER_BUDGET", "16MiB"), ("COSCATTER_KEEP", "2")]);
    // Until the last round the kept blocks leave room in the bound.
    for binades in [100, 100, 100, binades] {
        job.order(&job.all(), Order::AccumulateWide(BLOCK, binades));
        for got in job.all().into_iter().map(|rank| job.got(rank)) {
            let Got::Memory { grown_bytes, bound_bytes, sum } = got else { panic!("{got:?}") };
            assert!(grown_bytes <= bound_bytes && sum == 2 * BLOCK, "{got:?}");
        }
    }
    job.close();
}

#[test]
fn an_add_that_waits_for_a_late_rank_ends_at_its_deadline_and_the_retry_counts_each_write_once() {
    let (barrier, layout, cells) = (Barrier::new(2), Layout::blocks(100_000, 2), Vec::from_iter(0..100_000));
    job_with(
        &[1, 1],
        |config| config.budget_bytes = 16 << 20,
        |world| {
            let add_all = |options| {
                let writes = world.accumulate(&layout, Sum, options)?;
                (0..40).try_for_each(|_| writes.add(&cells, &cells)).and_then(|()| writes.finish())
            };
            if world.rank() == 0 {
                let error = add_all(Options::new().deadline(Duration::from_millis(100))).unwrap_err();
                assert!(matches!(error, Error::InDoubt { round: Round(1), .. }), "{error}");
            }
            barrier.wait();
            let error = if world.rank() == 0 {
                world.outcome(Round(1), None).err()
            } else {
                add_all(Options::new()).err()
            };
            assert_eq!(error.unwrap().fault(), Some(&Fault::GaveUp { rank: Rank(0) }));
            let sums = add_all(Options::new()).unwrap();
            assert!(sums.touched().eq(sums.local_cells().map(|cell| (cell, 80 * cell as i32))));
        },
    );
}

#[test]
fn the_adds_of_many_threads_count_once_each_whether_short_or_long() {
    // There are more threads than trays.
    const THREADS: u64 = 70;
    let (layout, long) = (Layout::blocks(1000, 2).with_components(2), Vec::from_iter(0..1000_u64));
    job(&[1, 1], |world| {
        let writes = world.accumulate(&layout, Sum, Options::new()).unwrap();
        each(Vec::from_iter(0..THREADS), |thread| {
            for _ in 0..5 {
                (0..1000).for_each(|cell| writes.add(&[cell], &[1, thread]).unwrap());
                writes.add(&long, &[1; 2000]).unwrap();
            }
        });
        let sums = [20 * THREADS, 10 * THREADS + 10 * (0..THREADS).sum::<u64>()];
        assert_eq!(writes.finish().unwrap().local(), sums.repeat(500));
    });
}

#[test]
fn one_threads_bad_add_fails_the_round_and_every_later_add_of_the_others() {
    job(&[1], |world| {
        let writes = world.accumulate(&Layout::blocks(10, 1), Sum, Options::new()).unwrap();
        let barrier = Barrier::new(4);
        let errors = each(vec![true, false, false, false], |is_bad| {
            (0..100_000).for_each(|_| _ = writes.add(&[1], &[1.0]));
            let own = is_bad.then(|| writes.add(&[1, 2], &[1.0]).unwrap_err());
            barrier.wait();
            own.or_else(|| writes.add(&[1], &[1.0]).err())
        });
        let error = writes.finish().unwrap_err();
        assert!(matches!(error.fault(), Some(Fault::BadInput { .. })), "{error}");
        assert_eq!(errors, vec![Some(error); 4]);
    });
}

fn assert_that_a_late_hot_block_is_moved_in_step(steps: usize) {
    const BLOCK: u64 = 200_000;
    let step = |world: &coscatter::World| {
        let writes = world.accumulate(&Layout::blocks(6 * BLOCK, 6), Sum, Options::new()).unwrap();
        // More than the budget holds, for a twentieth of the other blocks' cells, and then all of the last one's.
        let calm = Vec::from_iter((0..5 * BLOCK).step_by(20));
        (0..40).for_each(|_| writes.add(&calm, &calm).unwrap());
        let hot = Vec::from_iter(5 * BLOCK..6 * BLOCK);
        writes.add(&hot, &hot).unwrap();
        writes.finish().unwrap().stats().hot_ranges.iter().any(|range| range.start >= 5 * BLOCK)
    };
    let moved = job_with(
        &[1; 6],
        |config| config.budget_bytes = 16 << 20,
        |world| (0..steps).fold(false, |_, _| step(world)),
    );
    assert!(moved.contains(&true), "nothing was moved away from the hot owner");
}

#[test]
fn a_later_accumulation_relieves_an_owner_whose_hot_writes_come_late() {
    assert_that_a_late_hot_block_is_moved_in_step(2);
}

#[test]
#[should_panic(expected = "nothing was moved away from the hot owner")]
fn known_issue_a_first_accumulation_does_not_relieve_an_owner_whose_hot_writes_come_late() {
    assert_that_a_late_hot_block_is_moved_in_step(1);
}
