//! A timeout or a deadline ends a wait also when the disk never answers. It does not here, until the call has returned.

use crate::harness::hang::{Hang, was_outwaited};
use crate::harness::threads::configs;
use crate::harness::wait_until;
use coscatter::{Config, Error, Layout, Options, Sum, World};
use std::path::Path;
use std::time::Duration;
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
#[should_panic(expected = "no status before the store is verified")]
fn known_issue_a_rank_answers_status_while_it_verifies_its_store() {
    let root = tempdir().unwrap();
    let config = configs(&[2], |config| config.store = Some(root.path().into())).remove(0);
    let (seed, key, hang) = (config.seeds[0], config.key.clone().unwrap(), Hang::under(root.path()));
    let answers = std::thread::scope(|scope| {
        let mut config = config;
        config.join_timeout = Duration::from_secs(3);
        let joining = scope.spawn(|| World::join(config));
        let mut answers = false;
        wait_until(|| joining.is_finished() || root.path().join("rank-0/state").exists());
        while !joining.is_finished() {
            answers |= coscatter::observe::ask(seed, &key, SHORT).is_ok();
            std::thread::sleep(SHORT);
        }
        answers
    });
    drop(hang);
    assert!(answers, "no status before the store is verified");
}
