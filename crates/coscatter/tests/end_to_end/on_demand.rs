//! Writes that a callback makes on demand. Whatever it does, no rank hangs, and no round commits other writes.

use crate::harness::processes::Job;
use crate::harness::rank::{Got, Order};
use crate::harness::reference::{assert_same, bits, masses, skewed_cells};
use crate::harness::threads::{job, job_with};
use crate::harness::wait_until;
use coscatter::{BadInput, Chunk, Config, Durability, Error, Fault, Layout, Options, Rank, Sum, World};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

/// A pool of 262,144 entries.
fn small(config: &mut Config) {
    (config.budget_bytes, config.durability) = (9 << 20, Durability::Bare);
}

const CELLS: u64 = 40_000;
/// With a write each, they take several readings.
const MANY: usize = 700_000;

fn ones(range: Range<usize>, out: &mut Chunk<u32, u32>) {
    range.for_each(|item| out.push((item as u64 * 7 % CELLS) as u32, 1));
}

/// A round of ones commits, and counts each of them once.
fn assert_is_usable(world: &World) {
    let result = world.scatter_from(&Layout::blocks(CELLS, world.size()), Sum, CELLS as usize, ones).unwrap();
    assert!(result.local().iter().all(|&sum| sum as usize == world.size()));
}

fn bad_input_of_rank_1(error: &Error) -> &BadInput {
    match error.fault() {
        Some(Fault::BadInput { rank: Rank(1), what }) => what,
        _ => panic!("{error}"),
    }
}

#[test]
fn writes_on_demand_give_the_bits_of_a_scatter_and_are_made_once_a_pass_on_the_callers_thread() {
    job_with(&[2, 1], small, |world| {
        // The first items have no writes, or nearly all of them, so that the first chunk misleads.
        let bounds: [fn(usize, usize) -> usize; 3] = [
            |item, writes| writes * item / 5000,
            |item, writes| writes * item.saturating_sub(4900) / 100,
            |item, writes| writes * item.min(3) / 3,
        ];
        for (case, writes) in
            [0, 10, 60_000, 60_000, 60_000, 500_000, 500_000, 1_500_000].into_iter().enumerate()
        {
            let (components, bound) = (1 + case % 2 * 2, bounds[case % 3]);
            let (layout, writes) =
                (Layout::blocks(CELLS, 3).with_components(components as u32), writes / components);
            let seed = (case * 3 + world.rank()) as u64;
            let (cells, values) = (skewed_cells(seed, writes, CELLS), masses(seed, writes * components));
            let (mut asked, caller) = (vec![0; 5000], thread::current().id());
            let made = world.scatter_from(&layout, Sum, 5000, |range, out| {
                assert_eq!(thread::current().id(), caller);
                asked[range.clone()].iter_mut().for_each(|times| *times += 1);
                let (start, end) = (bound(range.start, writes), bound(range.end, writes));
                out.extend(&cells[start..end], &values[start * components..end * components]);
            });
            let (made, given) = (made.unwrap(), world.scatter(&layout, Sum, &cells, &values).unwrap());
            assert_same(&bits(made.local()), &bits(given.local()), &format!("case {case}"));
            let passes = made.stats().passes;
            assert_eq!((made.stats().writes, passes == 1), (values.len() as u64, values.len() <= 60_000));
            assert!(asked.iter().all(|&times| times == passes), "case {case}: {passes} passes");
        }
    });
}

#[test]
fn a_callback_that_fails_or_panics_at_any_point_fails_the_round_everywhere_and_names_its_rank() {
    job_with(&[2, 1], small, |world| {
        let layout = Layout::blocks(CELLS, 3);
        for (panics, items_before) in
            [0, MANY / 2, MANY + 1000].into_iter().flat_map(|it| [(false, it), (true, it)])
        {
            let mut asked = 0;
            let callback = |range: Range<usize>, out: &mut Chunk<u32, u32>| {
                asked += range.len();
                ones(range, out);
                match world.rank() == 1 && asked > items_before {
                    true if panics => std::panic::resume_unwind(Box::new("out of sand")),
                    true => Err("out of sand"),
                    false => Ok(()),
                }
            };
            match catch_unwind(AssertUnwindSafe(|| world.scatter_from(&layout, Sum, MANY, callback))) {
                Err(payload) => assert!(panics && world.rank() == 1 && payload.is::<&str>()),
                Ok(result) => {
                    assert!(bad_input_of_rank_1(&result.unwrap_err()).to_string().contains("out of sand"));
                    assert!(!panics || world.rank() != 1, "the panic goes on");
                }
            }
            assert_is_usable(world);
        }
    });
}

#[test]
fn a_bad_write_of_a_callback_is_named_with_its_position_among_all() {
    job_with(&[1, 1], small, |world| {
        let (layout, is_bad) = (Layout::blocks(CELLS, 2), world.rank() == 1);
        let outside = world.scatter_from(&layout, Sum, MANY, |range, out| {
            range.for_each(|item| out.push(if is_bad && item == 77_777 { -1 } else { 0 }, 1))
        });
        let expected = BadInput::IndexOutOfRange { position: 77_777, index: -1, cells: CELLS };
        assert_eq!(bad_input_of_rank_1(&outside.unwrap_err()), &expected);
        let unequal =
            world.scatter_from(&layout, Sum, 1, |_, out| out.extend(&[0, 0][world.rank()..], &[1, 1]));
        assert!(matches!(bad_input_of_rank_1(&unequal.unwrap_err()), BadInput::UnequalLengths { .. }));
        assert_is_usable(world);
    });
}

#[test]
fn a_callback_that_gives_other_writes_when_it_is_asked_again_is_bad_input() {
    let changes: [fn(Range<usize>) -> Range<usize>; 4] =
        [|it| it.start + 1..it.end + 1, |it| it.start..it.end - 1, |it| it.start..it.end + 1, |_| 0..0];
    job_with(&[1, 1], small, |world| {
        for change in changes {
            let mut readings = 0;
            let result = world.scatter_from(&Layout::blocks(CELLS, 2), Sum, MANY, |range, out| {
                readings += usize::from(range.start == 0);
                ones(
                    if world.rank() == 1 && readings > 1 && range.end == MANY {
                        change(range)
                    } else {
                        range
                    },
                    out,
                )
            });
            assert_eq!(bad_input_of_rank_1(&result.unwrap_err()), &BadInput::Changed);
        }
        assert_is_usable(world);
    });
}

#[test]
fn a_callback_that_calls_the_world_gets_a_usage_error_and_its_round_commits() {
    job(&[1, 1], |world| {
        let layout = Layout::blocks(CELLS, 2);
        let result = world.scatter_from(&layout, Sum, 200_000, |range, out| {
            let errors = [
                world.scatter(&layout, Sum, &[0], &[1]).err(),
                world.begin(&layout, Sum, [0], [1], Options::new()).err(),
                world.scatter_from(&layout, Sum, 1, ones).err(),
                world.outcome(coscatter::Round(1), None).err(),
                Some(world.refuse("no")),
                world.close().err(),
            ];
            assert!(errors.iter().all(|error| matches!(error, Some(Error::Usage(_)))), "{errors:?}");
            ones(range, out)
        });
        assert!(result.unwrap().local().iter().all(|&sum| sum == 10));
    });
}

#[test]
fn a_wait_in_a_callback_is_refused_and_its_failure_is_not_missed() {
    job(&[1, 1], |world| {
        let layout = Layout::blocks(CELLS, 2);
        let mut earlier = Some(world.begin(&layout, Sum, [-1], [1], Options::new()).unwrap());
        let result = world.scatter_from(&layout, Sum, 1, |range, out| {
            assert!(earlier.take().is_none_or(|it| matches!(it.wait(), Err(Error::Usage(_)))));
            ones(range, out)
        });
        assert!(matches!(result, Err(Error::Cancelled { .. })), "{result:?}");
        assert_is_usable(world);
    });
}

#[test]
fn a_failure_that_a_panic_would_hide_is_given_by_the_next_call() {
    job(&[1, 1], |world| {
        let layout = Layout::blocks(CELLS, 2);
        // Round 1 fails as a mismatch, which the call that panics is the first to be given.
        drop(world.begin(&layout, Sum, [0], [1], Options::new().tag(world.rank() as u64)));
        let panics = |_, _: &mut Chunk<u32, u32>| -> () { std::panic::resume_unwind(Box::new(())) };
        assert!(catch_unwind(AssertUnwindSafe(|| world.scatter_from(&layout, Sum, 1, panics))).is_err());
        let next = world.scatter(&layout, Sum, &[0], &[1]);
        assert!(matches!(next, Err(Error::Cancelled { fault: Fault::Mismatch { .. }, .. })), "{next:?}");
        assert_is_usable(world);
    });
}

#[test]
fn a_panic_does_not_hide_another_ranks_bad_input_and_panics_on_all_ranks_cancel_nothing() {
    let (step, names_index) = (std::sync::Barrier::new(2), AtomicUsize::new(0));
    job(&[1, 1], |world| {
        let layout = Layout::blocks(CELLS, 2);
        let panics = |_, _: &mut Chunk<u32, u32>| -> () { std::panic::resume_unwind(Box::new(())) };
        let call = || catch_unwind(AssertUnwindSafe(|| world.scatter_from(&layout, Sum, 1, panics))).is_err();
        // Both inputs are bad, and the round names one of them.
        for panicker in [0, 1] {
            if world.rank() == panicker {
                assert!(call());
            } else {
                let error = world.scatter(&layout, Sum, &[-1], &[1_u32]).unwrap_err();
                let is_own = error.fault().unwrap().ranks() == [Rank(world.rank() as u32)];
                names_index.store(is_own.into(), Relaxed);
            }
            step.wait();
            if world.rank() == panicker && names_index.load(Relaxed) == 1 {
                let next = world.scatter_with(
                    &layout,
                    Sum,
                    &[0],
                    &[1],
                    Options::new().deadline(Duration::from_secs(10)),
                );
                assert!(
                    matches!(next, Err(Error::Cancelled { fault: Fault::BadInput { .. }, .. })),
                    "{next:?}"
                );
            }
            assert_is_usable(world);
        }
        assert!(call());
        assert_is_usable(world);
    });
}

#[test]
fn a_rank_whose_callback_is_blocked_answers_and_only_delays_the_round() {
    job_with(&[1, 1, 1], small, |world| {
        let layout = Layout::blocks(CELLS, 3);
        let result = world.scatter_from(&layout, Sum, 5 * CELLS as usize, |range, out| {
            if world.rank() == 1 && range.contains(&100_000) {
                // The engine answers this, so it is running, in the round.
                wait_until(|| world.status().unwrap().stage != "idle");
                thread::sleep(Duration::from_millis(300));
            }
            ones(range, out)
        });
        assert!(result.unwrap().local().iter().all(|&sum| sum == 15));
    });
}

#[test]
fn a_deadline_gives_a_caller_its_thread_back_in_its_callbacks_or_between_readings() {
    let given_up = AtomicUsize::new(0);
    job_with(&[1, 1], small, |world| {
        let (layout, options) =
            (Layout::blocks(CELLS, 2), Options::new().deadline(Duration::from_millis(100)));
        for (nth, items) in [usize::MAX, MANY].into_iter().enumerate() {
            let error = if world.rank() == 1 {
                let result = world.scatter_from_with(&layout, Sum, items, ones, options);
                given_up.fetch_add(1, Relaxed);
                match result.unwrap_err() {
                    Error::InDoubt { round, .. } => world.outcome(round, None).unwrap_err(),
                    other => panic!("{other}"),
                }
            } else {
                wait_until(|| given_up.load(Relaxed) > nth);
                world.scatter_from(&layout, Sum, MANY, ones).unwrap_err()
            };
            assert_eq!(error.fault(), Some(&Fault::GaveUp { rank: Rank(1) }));
        }
        assert_is_usable(world);
    });
}

#[test]
fn memory_stays_within_its_bound_when_writes_on_demand_are_many_times_the_budget() {
    // Arrays of them would take 16 budgets.
    const WRITES: usize = 16 << 20;
    let job = Job::start(&[1, 1], &[("COSCATTER_BUDGET", "16MiB")]);
    job.order(&job.all(), Order::Deposit(WRITES));
    let sums = job.all().into_iter().map(|rank| match job.got(rank) {
        Got::Memory { grown_bytes, bound_bytes, sum } if grown_bytes <= bound_bytes => sum,
        other => panic!("rank {rank} got {other:?}"),
    });
    assert_eq!(sums.sum::<u64>(), 2 * WRITES as u64);
    job.close();
}

#[test]
fn sums_on_demand_that_stay_at_home_on_a_grid_have_the_bits_of_a_scatter() {
    job(&[1, 1], |world| {
        let grid = Layout::even_grid([400, 100], [2, 1], coscatter::Order::C).unwrap().periodic([true; 2]);
        let (first_row, values) = (200 * world.rank() as i32, masses(world.rank() as u64, 600_000));
        let cell = |item: usize| [first_row + item as i32 / 2990, item as i32 % 7 - 3];
        let made = world.scatter_from(&grid, Sum, values.len(), |range, out| {
            range.for_each(|item| out.extend(&cell(item), &[values[item]]))
        });
        let cells = Vec::from_iter((0..values.len()).flat_map(cell));
        let (made, given) = (made.unwrap(), world.scatter(&grid, Sum, &cells, &values).unwrap());
        assert_same(&bits(made.local()), &bits(given.local()), "the block");
        assert_eq!((made.stats().passes, made.stats().writes), (1, 600_000));
    });
}

#[test]
fn a_panic_after_another_ranks_callback_has_failed_the_round_cancels_nothing() {
    let is_reading_again = AtomicUsize::new(0);
    job_with(&[1, 1], small, |world| {
        let mut readings = 0;
        let callback = |range: Range<usize>, out: &mut Chunk<u32, u32>| {
            readings += u32::from(range.start == 0);
            if readings == 1 {
                return ones(range, out);
            } else if world.rank() == 1 {
                is_reading_again.store(1, Relaxed);
                wait_until(|| world.status().unwrap().decided.0 > 0);
                ones(0..MANY, out);
            }
            wait_until(|| is_reading_again.load(Relaxed) == 1);
            std::panic::resume_unwind(Box::new(()))
        };
        let layout = Layout::blocks(CELLS, 2);
        assert!(catch_unwind(AssertUnwindSafe(|| world.scatter_from(&layout, Sum, MANY, callback))).is_err());
        assert_is_usable(world);
    });
}
