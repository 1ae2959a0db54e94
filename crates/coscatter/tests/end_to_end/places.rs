//! A call has one place among the calls and one outcome, however many rounds it takes and however it ends.

use crate::harness::threads::{job, job_with};
use crate::harness::{PATIENCE, wait_until};
use coscatter::{Error, Fault, Layout, Options, Or, Order, Rank, Result, Round, Sum, World};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Barrier;
use std::time::Duration;

#[track_caller]
fn assert_in_step(world: &World) {
    assert_eq!(world.allreduce(Sum, &[100]).unwrap(), [100 * world.size() as i32]);
}

#[track_caller]
fn assert_mismatch(result: Result<()>, words: &str) {
    let error = result.unwrap_err();
    assert!(matches!(error.fault(), Some(Fault::Mismatch { .. })), "{error}");
    assert!(error.to_string().contains(words), "{error}");
}

#[test]
fn an_accumulation_behind_a_failure_is_cancelled_however_little_was_added() {
    job(&[1, 1], |world| {
        let layout = Layout::blocks(2, 2);
        for is_finished in [true, false] {
            let failing = world.begin(&layout, Sum, [2_u32], [1.0], Options::new()).unwrap();
            let writes = world.accumulate(&layout, Sum, Options::new()).unwrap();
            let count = [1 << 20, 1][world.rank()];
            drop(writes.add(&vec![0_u32; count], &vec![1.0; count]));
            let Err(Error::Failed { round, fault, .. }) = failing.wait() else { panic!("it must fail") };
            if is_finished {
                assert_eq!(writes.finish().unwrap_err(), Error::Cancelled { behind: round, fault });
            } else {
                drop(writes);
            }
            assert_in_step(world);
        }
    });
}

#[test]
fn a_callbacks_round_is_cancelled_behind_a_failure_that_another_thread_hears_meanwhile() {
    job(&[1], |world| {
        let layout = Layout::blocks(1, 1);
        let mut failing = world.begin(&layout, Sum, [1_u32], [1.0], Options::new()).ok();
        let result = world.scatter_from(&layout, Sum, 1, |_, out| {
            let failing = failing.take().unwrap();
            std::thread::spawn(|| failing.wait().unwrap_err()).join().unwrap();
            out.push(0_u32, 1.0);
        });
        assert!(matches!(result, Err(Error::Cancelled { behind: Round(1), .. })), "{result:?}");
    });
}

#[test]
fn a_panic_in_the_drop_of_an_input_leaves_the_failure_to_the_next_call() {
    struct Panicking;
    impl AsRef<[u32]> for Panicking {
        fn as_ref(&self) -> &[u32] {
            &[7]
        }
    }
    impl Drop for Panicking {
        fn drop(&mut self) {
            resume_unwind(Box::new(()));
        }
    }
    job(&[1], |world| {
        let pending = world.begin(&Layout::blocks(1, 1), Sum, Panicking, [1.0], Options::new()).unwrap();
        assert!(catch_unwind(AssertUnwindSafe(|| pending.wait())).is_err());
        assert!(matches!(world.allreduce(Sum, &[1]), Err(Error::Cancelled { behind: Round(1), .. })));
        assert_in_step(world);
    });
}

#[test]
fn a_call_that_is_given_up_before_its_last_round_names_a_round_that_fails() {
    type Call = fn(&World) -> Result<()>;
    let calls: [Call; 2] =
        [|world| world.allreduce(Sum, &[1; 2000]).map(drop), |world| world.shared(&[7]).map(drop)];
    let barrier = Barrier::new(2);
    let named_round = |call: Call| {
        let named = job(&[1, 1], |world| {
            let (error, named) = if world.rank() == 1 {
                let doubt = coscatter::while_wanted(|| false, || call(world));
                barrier.wait();
                let Err(Error::InDoubt { round, .. }) = doubt else { panic!("{doubt:?}") };
                (world.outcome(round, None).unwrap_err(), Some(round))
            } else {
                barrier.wait();
                (call(world).unwrap_err(), None)
            };
            assert_eq!(error.fault(), Some(&Fault::GaveUp { rank: Rank(1) }));
            assert_in_step(world);
            named
        });
        named[1]
    };
    // A rank that gives up before its engine has read the input fails the first round already.
    calls.into_iter().for_each(|call| wait_until(|| named_round(call) == Some(Round(2))));
}

#[test]
fn an_allreduce_has_the_same_outcome_on_all_ranks_wherever_its_deadline_passes() {
    let outcomes = job(&[1, 1], |world| {
        let mut patience = Duration::from_micros(100);
        Vec::from_iter((0..300).map(|step| {
            let options = Options::new().deadline([PATIENCE, patience][world.rank()]);
            let outcome = match world.allreduce_with(Sum, &[step; 2000], options) {
                Err(Error::InDoubt { round, .. }) => world.outcome(round, None).map(drop),
                other => other.map(|sums| assert_eq!(sums, [2 * step; 2000])),
            };
            patience = patience.mul_f64(if outcome.is_ok() { 0.7 } else { 1.2 }).min(PATIENCE);
            outcome
                .err()
                .inspect(|it| assert_eq!(it.fault(), Some(&Fault::GaveUp { rank: Rank(1) })))
                .is_none()
        }))
    });
    assert_eq!(outcomes[0], outcomes[1]);
}

#[test]
fn different_calls_are_a_mismatch_though_their_rounds_are_alike() {
    job(&[1, 1], |world| {
        let (layout, unstored, is_odd) =
            (Layout::blocks(2, 2), Options::new().stored(false), world.rank() == 1);
        let allreduce = || world.allreduce(Or, &[1_u32]).map(drop);
        let scatter = || world.scatter_with(&layout, Or, &[0, 1], &[1_u32, 1], unstored).map(drop);
        assert_mismatch(
            if is_odd { world.wants_checkpoint().map(drop) } else { allreduce() },
            "wants_checkpoint",
        );
        assert_mismatch(if is_odd { scatter() } else { allreduce() }, "allreduce of 1 value");
        let gather = || world.gather(&layout.clone().with_components(20), &[0_u64; 20], &[0, 1]).map(drop);
        let grid = || world.grid([1, 1], [0..1, 0..1], Order::C, [false; 2]).map(drop);
        assert_mismatch(if is_odd { gather() } else { grid() }, "grid");
    });
}

#[test]
fn an_accumulation_that_a_panic_drops_is_a_crash_if_the_rank_ends_and_otherwise_bad_input() {
    let (layout, barrier) = (Layout::blocks(3, 3), Barrier::new(3));
    let accumulate = |world: &World| {
        let writes = world.accumulate::<f64>(&layout, Sum, Options::new()).unwrap();
        if world.rank() == 2 { resume_unwind(Box::new(())) } else { writes.finish().unwrap_err() }
    };
    let caught = |world: &World| catch_unwind(AssertUnwindSafe(|| accumulate(world))).ok();
    for is_idle in [false, true] {
        let adjust = |config: &mut coscatter::Config| {
            config.timeout = if is_idle { config.timeout } else { 2 * PATIENCE }
        };
        job_with(&[3], adjust, |world| {
            let error = caught(world);
            is_idle.then(|| barrier.wait());
            let error = error.unwrap_or_else(|| world.close().unwrap_err());
            assert!(matches!(error.fault(), Some(Fault::BadInput { rank: Rank(2), .. })), "{error}");
        });
    }
    let configs = crate::harness::threads::configs(&[3], |config| config.timeout = PATIENCE);
    let survivors = Barrier::new(2);
    crate::harness::threads::each(configs, |config| {
        let world = World::join(config).unwrap();
        if let Some(error) = caught(&world) {
            survivors.wait();
            assert_eq!(error.fault(), Some(&Fault::Unreachable { rank: Rank(2) }));
        } else {
            // A program takes a while to unwind.
            let began = std::time::Instant::now();
            wait_until(|| world.status().unwrap().decided > Round(0) || began.elapsed().as_secs() > 0);
        }
    });
}

#[test]
fn an_interruption_within_a_brief_wait_leaves_the_call_to_be_made_again() {
    job(&[1, 1], |world| {
        if world.rank() == 0 {
            // It is asked only after a slice of the wait, or at its end.
            let ended = coscatter::while_wanted(|| false, || world.wants_checkpoint());
            assert!(matches!(ended, Err(Error::InDoubt { .. })), "{ended:?}");
        }
        // Given up before its answer, the first call has failed on both ranks.
        drop(world.wants_checkpoint());
        assert_in_step(world);
    });
}

#[test]
fn an_interrupted_open_leaves_its_number_to_the_cancelled_call() {
    let is_in_doubt = Barrier::new(2);
    job(&[1, 1], |world| {
        let (layout, at_once) = (Layout::blocks(2, 2), Options::new().deadline(Duration::ZERO));
        if world.rank() == 0 {
            let first = world.begin(&layout, Sum, [0_u32], [1], Options::new()).unwrap();
            world.scatter_with(&layout, Sum, &[0_u32], &[1], at_once).unwrap_err();
            is_in_doubt.wait();
            first.wait().unwrap_err();
        } else {
            is_in_doubt.wait();
            world.refuse("it has no input");
        }
        assert_eq!(world.scatter(&layout, Sum, &[0_u32], &[1]).unwrap().round(), Round(2));
        drop(coscatter::while_wanted(|| false, || world.open::<i32>(Round(2), &layout)));
        let is_cancelled = matches!(world.outcome(Round(2), None), Err(Error::Cancelled { .. }));
        assert_eq!(world.allreduce(Sum, &[u32::from(is_cancelled)]).unwrap(), [1]);
    });
}
