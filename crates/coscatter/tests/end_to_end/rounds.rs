//! Rounds are decided in order, all ranks see the same outcomes, and a read gives its round's values.

use crate::harness::PATIENCE;
use crate::harness::threads::{configs, each, job, job_with};
use coscatter::{
    Config, Durability, Error, Fault, Layout, Options, Pending, Rank, Round, Scattered, Sum, World,
};
use std::sync::{Arc, Barrier};
use std::time::Duration;

fn grid(world: &World) -> Layout {
    Layout::blocks(12, world.size())
}

/// Every rank adds `step` to cells 0 and 11.
fn begin(world: &World, step: u64) -> Result<Pending<u64>, Error> {
    world.begin(&grid(world), Sum, vec![0, 11], [step; 2], Options::new().tag(step))
}

fn step(world: &World, step: u64) -> Result<Scattered<u64>, Error> {
    world.scatter_with(&grid(world), Sum, &[0, 11], &[step; 2], Options::new().tag(step))
}

#[track_caller]
fn check(world: &World, result: &Scattered<u64>, round: u64, step: u64) {
    let sum = step * world.size() as u64;
    assert_eq!((result.round(), result.tag()), (Round(round), step));
    assert_eq!(result.read(&[11, 5, 0, 11]).unwrap(), [sum, 0, sum, sum]);
}

fn is_usage<T>(result: Result<T, Error>, word: &str) -> bool {
    matches!(result, Err(Error::Usage(why)) if why.contains(word))
}

#[test]
fn handles_can_be_shared_between_threads() {
    fn shareable<T: Send + Sync + 'static>() {}
    shareable::<(World, Pending<f64>, Scattered<f64>, Error, Config)>();
}

#[test]
fn every_rank_knows_the_hosts() {
    job(&[2, 1], |world| {
        assert_eq!((world.size(), world.hosts(), world.restarted()), (3, 2, false));
        assert_eq!([0, 1, 2, 3].map(|rank| world.host_of(rank)), [Some(0), Some(0), Some(1), None]);
        assert_eq!([2, 3].map(|rank| world.host_name(rank)), [Some("host1".into()), None]);
    });
}

#[test]
fn open_rounds_commit_in_the_order_begun_whatever_the_order_waited_for() {
    job(&[2, 2], |world| {
        let open = [10, 20, 30].map(|step| begin(world, step).unwrap());
        assert!(is_usage(begin(world, 40), "COSCATTER_KEEP"));
        for (at, pending) in open.into_iter().enumerate().rev() {
            check(world, &pending.wait().unwrap(), at as u64 + 1, 10 * (at as u64 + 1));
        }
        check(world, &begin(world, 40).unwrap().wait().unwrap(), 4, 40);
    });
}

#[test]
fn a_round_goes_on_while_its_caller_does_not_wait_and_gives_its_input_back() {
    let barrier = Barrier::new(2);
    job(&[1, 1], |world| {
        let values: Arc<[u64]> = [3, 3].into();
        let begin =
            || world.begin(&grid(world), Sum, [0, 11], values.clone(), Options::new().tag(3)).unwrap();
        let result = if world.rank() == 0 {
            let pending = begin();
            assert!(!pending.ready_within(Duration::from_millis(50)));
            barrier.wait();
            barrier.wait();
            assert!(pending.ready_within(PATIENCE));
            pending.wait()
        } else {
            barrier.wait();
            let result = begin().wait();
            barrier.wait();
            result
        };
        check(world, &result.unwrap(), 1, 3);
        assert_eq!(Arc::strong_count(&values), 1);
    });
}

#[test]
fn a_failure_cancels_what_was_begun_behind_it_and_all_ranks_go_on_from_one_place() {
    job(&[2, 1], |world| {
        let cell = if world.rank() == 1 { 12 } else { 0 };
        let bad = world.begin(&grid(world), Sum, [cell], [1_u64], Options::new()).unwrap();
        // Rank 2 begins more only once the failure is decided, but before its caller has heard.
        assert!(world.rank() != 2 || bad.ready_within(PATIENCE));
        let behind: Vec<_> = (0..world.rank()).map(|_| begin(world, 5).unwrap()).collect();
        let Err(Error::Failed { round: Round(1), fault, .. }) = bad.wait() else { panic!("not failed") };
        for pending in behind {
            assert_eq!(
                pending.wait().unwrap_err(),
                Error::Cancelled { behind: Round(1), fault: fault.clone() }
            );
        }
        check(world, &step(world, 6).unwrap(), 2, 6);
    });
}

#[test]
fn a_cancelled_call_gives_the_failure_though_the_failed_round_has_not_been_waited_for() {
    job(&[1, 1], |world| {
        let bad = world.begin(&grid(world), Sum, [12], [1_u64], Options::new()).unwrap();
        if world.rank() == 0 {
            assert!(matches!(bad.wait(), Err(Error::Failed { round: Round(1), .. })));
            return check(world, &step(world, 6).unwrap(), 2, 6);
        }
        let Err(Error::Cancelled { behind: Round(1), fault }) = step(world, 7) else {
            panic!("not cancelled")
        };
        let retry = begin(world, 6).unwrap();
        // To hear of that failure a second time cancels nothing.
        assert!(matches!(bad.wait(), Err(Error::Failed { round: Round(1), fault: its, .. }) if its == fault));
        check(world, &retry.wait().unwrap(), 2, 6);
    });
}

#[test]
fn asking_about_a_failed_round_does_not_let_a_call_behind_it_through() {
    job(&[1, 1], |world| {
        let bad = world.begin(&grid(world), Sum, [12], [1_u64], Options::new()).unwrap();
        assert!(matches!(world.outcome(Round(1), None), Err(Error::Failed { .. })));
        assert!(matches!(world.open::<u64>(Round(1), &grid(world)), Err(Error::Failed { .. })));
        let behind = (world.rank() == 1).then(|| begin(world, 5).unwrap());
        assert!(matches!(bad.wait(), Err(Error::Failed { .. })));
        assert!(behind.is_none_or(|pending| matches!(pending.wait(), Err(Error::Cancelled { .. }))));
        check(world, &step(world, 6).unwrap(), 2, 6);
    });
}

#[test]
fn a_dropped_round_goes_on_and_its_failure_is_not_missed() {
    job_with(
        &[1, 1],
        |config| config.keep = 2,
        |world| {
            drop(begin(world, 1).unwrap());
            assert_eq!(world.outcome(Round(1), None).unwrap().unwrap().tag, 1);
            check(world, &step(world, 2).unwrap(), 2, 2);
            drop(world.begin(&grid(world), Sum, [12], [1_u64], Options::new()).unwrap());
            assert!(matches!(step(world, 3), Err(Error::Cancelled { behind: Round(3), .. })));
            check(world, &step(world, 3).unwrap(), 4, 3);
        },
    );
}

#[test]
fn a_begin_that_waits_for_a_dropped_round_until_its_deadline_is_a_round_in_doubt() {
    let barrier = Barrier::new(2);
    job_with(
        &[1, 1],
        |config| config.keep = 2,
        |world| {
            if world.rank() == 0 {
                drop(begin(world, 1).unwrap());
                let options = Options::new().tag(2).deadline(Duration::from_millis(10));
                let late = world.begin(&grid(world), Sum, [0], [1_u64], options);
                barrier.wait();
                assert!(matches!(late, Err(Error::InDoubt { round: Round(2), .. })), "{late:?}");
                assert!(matches!(step(world, 3), Err(Error::Cancelled { behind: Round(2), .. })));
            } else {
                barrier.wait();
                check(world, &step(world, 1).unwrap(), 1, 1);
                assert_eq!(step(world, 2).unwrap_err().fault(), Some(&Fault::GaveUp { rank: Rank(0) }));
            }
            check(world, &step(world, 2).unwrap(), 3, 2);
        },
    );
}

#[test]
fn the_last_commits_stay_readable_and_older_ones_expire() {
    job_with(
        &[2, 2],
        |config| config.keep = 2,
        |world| {
            let results = [1, 2, 3].map(|number| step(world, number).unwrap());
            world.refuse("a failure takes no place among those kept");
            check(world, &results[1], 2, 2);
            check(world, &results[2], 3, 3);
            assert_eq!(world.kept().iter().map(|commit| commit.tag).collect::<Vec<_>>(), [2, 3]);

            let expired = Error::Expired { round: Round(1) };
            assert_eq!(results[0].read(&[0]).unwrap_err(), expired);
            assert_eq!(world.outcome(Round(1), None).unwrap_err(), expired);
            assert_eq!(world.open::<u64>(Round(1), &grid(world)).unwrap_err(), expired);
            assert_eq!(results[0].local().iter().sum::<u64>(), [4, 0, 0, 4][world.rank()]);
        },
    );
}

#[test]
fn a_kept_round_opens_only_as_what_it_is() {
    job(&[1, 1], |world| {
        let made = step(world, 9).unwrap();
        let commit = world.last_committed().unwrap();
        assert_eq!((commit.round, commit.tag, commit.op, commit.cells), (Round(1), 9, Sum, 12));
        let opened = world.open(commit.round, &grid(world)).unwrap();
        check(world, &opened, 1, 9);
        assert_eq!(opened.local(), made.local());

        assert!(is_usage(world.open::<i64>(Round(1), &grid(world)), "U64"));
        assert!(is_usage(world.open::<u64>(Round(1), &Layout::ranges([0..1, 1..12]).unwrap()), "layout"));
        assert!(is_usage(world.open::<u64>(Round(7), &grid(world)), "no outcome"));
        assert!(is_usage(made.read(&[0, 12]), "index 12 at position 1"));
    });
}

#[test]
fn other_threads_can_read_while_rounds_are_made() {
    job_with(
        &[1, 2],
        |config| config.keep = 64,
        |world| {
            let first = step(world, 1).unwrap();
            std::thread::scope(|scope| {
                for _ in 0..3 {
                    scope.spawn(|| (0..200).for_each(|_| check(world, &first, 1, 1)));
                }
                (2..50).for_each(|round| check(world, &step(world, round).unwrap(), round, round));
            });
        },
    );
}

#[test]
fn a_rank_that_gives_up_on_a_late_one_votes_no_and_the_retry_commits() {
    let barrier = Barrier::new(3);
    job(&[1, 1, 1], |world| {
        if world.rank() == 0 {
            let options = Options::new().tag(1).deadline(Duration::from_millis(300));
            let error = world.scatter_with(&grid(world), Sum, &[0, 11], &[1_u64; 2], options).unwrap_err();
            assert!(
                matches!(error, Error::InDoubt { round: Round(1), .. } | Error::Failed { .. }),
                "{error}"
            );
        }
        barrier.wait();
        let error =
            if world.rank() == 0 { world.outcome(Round(1), None).err() } else { step(world, 1).err() };
        assert_eq!(error.unwrap().fault(), Some(&Fault::GaveUp { rank: Rank(0) }));
        check(world, &step(world, 1).unwrap(), 2, 1);
    });
}

#[test]
fn a_bare_job_touches_no_disk() {
    let folder = tempfile::tempdir().unwrap();
    let adjust = |config: &mut Config| {
        (config.durability, config.store) = (Durability::Bare, Some(folder.path().into()));
    };
    job_with(&[2, 1], adjust, |world| check(world, &step(world, 4).unwrap(), 1, 4));
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
}

#[test]
fn after_close_only_local_blocks_remain() {
    job(&[1, 2], |world| {
        let open = begin(world, 2).unwrap();
        world.close().unwrap();
        let result = open.wait().unwrap();
        assert_eq!(result.local().iter().sum::<u64>(), [6, 0, 6][world.rank()]);
        assert!(is_usage(result.read(&[0]), "closed") && is_usage(step(world, 3), "closed"));
    });
}

#[test]
fn dropping_a_world_is_no_collective_and_leaves_its_results_valid() {
    let mut worlds = each(configs(&[1, 1, 1], |_| {}), |config| World::join(config).unwrap());
    let results = each(worlds.iter().collect(), |world| step(world, 2).unwrap());
    let open = begin(&worlds[2], 3).unwrap();
    drop(worlds.pop());
    assert!(is_usage(open.wait(), "dropped") && is_usage(results[2].read(&[0]), "dropped"));
    assert_eq!(results[2].local(), [0, 0, 0, 6]);
    for error in each(worlds.iter().collect(), |world| step(world, 3).unwrap_err()) {
        assert_eq!(error.fault(), Some(&Fault::Unreachable { rank: Rank(2) }));
    }
}

/// Rank 0's gather ends in doubt as round 2, behind a scatter that then fails. So the next call is round 2 as well.
fn cancel_a_gather_in_doubt(world: &World, barrier: &Barrier) {
    let first = (world.rank() == 0).then(|| {
        let first = begin(world, 1).unwrap();
        let options = Options::new().deadline(Duration::ZERO);
        let gathered = world.gather_into(&grid(world), &[5_u64; 6], &[11], &mut [0], options);
        assert!(matches!(gathered, Err(Error::InDoubt { round: Round(2), .. })), "{gathered:?}");
        first
    });
    barrier.wait();
    let failure = first.map_or_else(|| world.refuse("on purpose"), |first| first.wait().unwrap_err());
    assert!(matches!(failure, Error::Failed { round: Round(1), .. }), "{failure}");
}

#[test]
fn a_cancelled_call_in_doubt_is_not_given_the_commit_of_the_call_that_took_its_number() {
    let barrier = Barrier::new(2);
    job(&[1, 1], |world| {
        cancel_a_gather_in_doubt(world, &barrier);
        check(world, &step(world, 6).unwrap(), 2, 6);
        check(world, &world.open(Round(2), &grid(world)).unwrap(), 2, 6);
        check(world, &step(world, 7).unwrap(), 3, 7);
        for _ in 0..2 {
            match world.outcome(Round(2), None) {
                Err(Error::Cancelled { behind: Round(1), .. }) if world.rank() == 0 => {}
                Ok(Some(commit)) if world.rank() == 1 => assert_eq!(commit.tag, 6),
                other => panic!("rank {} got {other:?}", world.rank()),
            }
        }
        check(world, &step(world, 8).unwrap(), 4, 8);
        assert_eq!(world.outcome(Round(2), None).unwrap().unwrap().tag, 6, "the caller knows by now");
    });
}

#[test]
fn a_cancelled_call_in_doubt_does_not_pass_for_the_close_that_took_its_number() {
    let barrier = Barrier::new(2);
    job(&[1, 1], |world| {
        cancel_a_gather_in_doubt(world, &barrier);
        world.close().unwrap();
        assert_eq!(world.outcome(Round(2), None).ok(), [None, Some(None)][world.rank()]);
    });
}

#[test]
fn of_two_calls_in_doubt_under_one_number_the_later_is_asked_about() {
    let barrier = Barrier::new(2);
    job(&[1, 1], |world| {
        cancel_a_gather_in_doubt(world, &barrier);
        if world.rank() == 0 {
            let retry = begin(world, 6).unwrap().wait_for(Duration::ZERO);
            assert!(matches!(retry, Err(Error::InDoubt { round: Round(2), .. })));
        }
        barrier.wait();
        let tag = match world.rank() {
            0 => world.outcome(Round(2), None).map(|commit| commit.unwrap().tag),
            _ => step(world, 6).map(|result| result.tag()),
        };
        assert!(matches!(tag, Ok(6) | Err(Error::Failed { round: Round(2), .. })), "{tag:?}");
    });
}

#[test]
fn asking_about_a_failure_from_before_the_join_does_not_cancel_the_retry_of_a_call_in_doubt() {
    let (folder, barrier) = (tempfile::tempdir().unwrap(), Barrier::new(2));
    let adjust = |config: &mut Config| config.store = Some(folder.path().into());
    let worlds = each(configs(&[1, 1], adjust), |config| World::join(config).unwrap());
    each(worlds.iter().collect(), |world| step(world, 1).map(drop).unwrap());
    drop(worlds);
    job_with(&[1, 1], adjust, |world| {
        let restart = world.status().unwrap().decided;
        let doubted = restart.next();
        // Rank 0 is about to fail that round alone.
        barrier.wait();
        if world.rank() == 0 {
            let bad = world.begin(&grid(world), Sum, [0], [1_u64], Options::new().tag(99)).unwrap();
            assert!(
                matches!(bad.wait_for(Duration::ZERO), Err(Error::InDoubt { round, .. }) if round == doubted)
            );
        }
        barrier.wait();
        let failures = match world.rank() {
            0 => [restart, doubted].map(|round| world.outcome(round, None).unwrap_err()).to_vec(),
            _ => vec![step(world, 2).unwrap_err()],
        };
        assert!(failures.iter().all(|error| matches!(error, Error::Failed { .. })), "{failures:?}");
        check(world, &step(world, 2).unwrap(), doubted.0 + 1, 2);
    });
}
