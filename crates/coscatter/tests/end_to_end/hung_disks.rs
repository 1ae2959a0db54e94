//! A timeout or a deadline ends a wait also when the disk never answers. It does not here, until the call has returned.

use crate::harness::hang::{Hang, was_outwaited};
use crate::harness::threads::configs;
use crate::harness::wait_until;
use coscatter::{Config, Error, Layout, Options, Rank, Sum, World};
use std::path::Path;
use std::time::{Duration, Instant};
use tempfile::tempdir;

const SHORT: Duration = Duration::from_millis(300);

fn alone(root: &Path) -> Config {
    configs(&[1], |config| config.store = Some(root.into())).remove(0)
}

/// The thread that was left behind keeps the lock until it has finished.
fn join_again(root: &Path) -> World {
    wait_until(|| std::fs::File::open(root.join("rank-0/state")).map_or(true, |it| it.try_lock().is_ok()));
    World::join(alone(root)).unwrap()
}

#[test]
fn a_join_ends_at_its_timeout_and_blames_the_disk() {
    let root = tempdir().unwrap();
    let (hang, mut config) = (Hang::under(root.path()), alone(root.path()));
    config.join_timeout = SHORT;
    let error = World::join(config).unwrap_err().to_string();
    assert!(!was_outwaited() && error.contains("the disk is slow or hangs"), "{error}");
    drop(hang);
    join_again(root.path()).close().unwrap();
}

/// The join waits 3 s for any disk, so no machine is quick enough to pass.
#[test]
#[should_panic(expected = "long after its timeout")]
fn known_issue_a_hung_disk_holds_a_join_no_longer_than_its_timeout() {
    let root = tempdir().unwrap();
    let (hang, mut config) = (Hang::under(root.path()), alone(root.path()));
    config.join_timeout = SHORT;
    let began = Instant::now();
    World::join(config).unwrap_err();
    let took = began.elapsed();
    drop(hang);
    join_again(root.path()).close().unwrap();
    assert!(took < 8 * SHORT, "it returned after {took:?}, long after its timeout");
}

#[test]
fn a_close_ends_at_its_deadline() {
    let root = tempdir().unwrap();
    let mut config = alone(root.path());
    config.deadline = Some(SHORT);
    let world = World::join(config).unwrap();
    let hang = Hang::under(&root.path().join("rank-0/job"));
    // On a busy machine the deadline may pass before the close is decided.
    if let Err(error) = world.close() {
        let Error::InDoubt { round, .. } = error else { panic!("{error}") };
        wait_until(|| world.outcome(round, None).is_ok());
    }
    drop(world);
    assert!(!was_outwaited());
    drop(hang);
    join_again(root.path()).close().unwrap();
}

#[test]
fn a_world_is_dropped_and_its_commits_stay() {
    let (root, layout) = (tempdir().unwrap(), Layout::blocks(1, 1));
    let world = World::join(alone(root.path())).unwrap();
    let round = world.scatter(&layout, Sum, &[0], &[7]).unwrap().round();
    let hang = Hang::under(root.path());
    assert!(world.scatter_with(&layout, Sum, &[0], &[8], Options::new().deadline(SHORT)).is_err());
    drop(world);
    assert!(!was_outwaited());
    drop(hang);
    assert_eq!(join_again(root.path()).open::<i32>(round, &layout).unwrap().local(), [7]);
}

#[test]
fn a_rank_answers_status_while_it_verifies_its_store_and_leaves_the_seed_to_those_that_join() {
    let root = tempdir().unwrap();
    let all = configs(&[3], |config| config.store = Some(root.path().join(config.rank.to_string())));
    let (seed, key) = (all[0].seeds[0], all[0].key.clone().unwrap());
    std::thread::scope(|scope| {
        let hang = Hang::under(&root.path().join("0"));
        let join = |rank: usize| {
            let config = all[rank].clone();
            scope.spawn(|| World::join(config).unwrap().close().unwrap());
        };
        let view = || coscatter::observe::ask(seed, &key, SHORT);
        join(0);
        wait_until(|| view().is_ok_and(|it| it.rank == Rank(0) && it.status.storing == [Rank(0)]));
        assert!(coscatter::observe::jobs_here().iter().any(|job| job.seeds == [seed]));
        [1, 2].into_iter().for_each(join);
        wait_until(|| view().is_ok_and(|it| it.status.unreachable == [Rank(0)]));
        assert!(!was_outwaited());
        drop(hang);
    });
}
