//! Which stores an export takes together. `bindings/tests/test_export.py` checks the arrays.

use crate::formats::{contents, copy_of};
use crate::harness::threads::job_with;
use coscatter::{Config, Export, Layout, Sum, restore_stores};
use std::path::Path;

#[test]
fn an_export_refuses_an_original_together_with_a_restored_copy_that_has_gone_on() {
    let commit = |root: &Path, value: i32| {
        job_with(
            &[1, 1],
            |config: &mut Config| config.store = Some(root.into()),
            |world| drop(world.scatter(&Layout::blocks(2, 2), Sum, &[0], &[value]).unwrap()),
        )
    };
    let original = tempfile::tempdir().unwrap();
    commit(original.path(), 1);
    let copy = copy_of(&contents(original.path()));
    restore_stores(&[&copy], "trial").unwrap();
    commit(copy.path(), 666);
    let mixed = [original.path().join("rank-0"), copy.path().join("rank-1")];
    let error = Export::find(&mixed, 0, None).err().expect("it gives the trial's values").to_string();
    assert!(error.contains("different runs"), "{error}");
    assert!([original, copy].iter().all(|root| Export::find(&[root], 0, None).is_ok()));
}

/// Runs a job of three voters for so many rounds. Gives each round, and a copy of the stores from just after it.
fn backups(root: &Path, rounds: usize) -> Vec<(coscatter::Round, tempfile::TempDir)> {
    let (all, copies) = (std::sync::Barrier::new(3), std::sync::Mutex::new(Vec::new()));
    job_with(
        &[1, 1, 1],
        |config: &mut Config| config.store = Some(root.into()),
        |world| {
            for _ in 0..rounds {
                let round = world.scatter(&Layout::blocks(3, 3), Sum, &[0], &[1]).unwrap().round();
                if all.wait().is_leader() {
                    copies.lock().unwrap().push((round, copy_of(&contents(root))));
                }
                all.wait();
            }
        },
    );
    copies.into_inner().unwrap()
}

fn shell(script: &str, folder: &Path, other: &Path) {
    let mut command = std::process::Command::new("sh");
    assert!(command.args(["-c", script]).arg(other).current_dir(folder).status().unwrap().success());
}

fn add_blocks(from: &Path, to: &Path) {
    shell(r#"cp rank-0/block-* "$0/rank-0""#, from, to);
}

/// The round that an export takes, unless a later one may have committed.
fn exported(stores: &[impl AsRef<Path>]) -> Option<coscatter::Round> {
    let found = Export::find(stores, 0, None).map(|it| it.round());
    found.inspect_err(|error| assert!(error.to_string().contains("may have committed"), "{error}")).ok()
}

#[test]
fn an_export_counts_the_log_of_a_voter_whose_store_was_moved() {
    let root = tempfile::tempdir().unwrap();
    backups(root.path(), 1);
    shell("cp -a rank-2 moved && rm -r rank-2 && mv moved rank-2", root.path(), root.path());
    let [(round, earlier), (_, later)] = &backups(root.path(), 2)[..] else { unreachable!() };
    // As after a crash amid the next round. It takes two logs to show that this has not committed.
    add_blocks(later.path(), earlier.path());
    let stores = ["rank-0", "rank-2"].map(|name| earlier.path().join(name));
    assert_eq!([exported(&stores[..1]), exported(&stores)], [None, Some(*round)]);
}

#[test]
fn an_export_refuses_logs_from_before_the_epoch_of_a_block() {
    let root = tempfile::tempdir().unwrap();
    let [earlier, later] = [(); 2].map(|()| backups(root.path(), 1).remove(0).1);
    add_blocks(later.path(), earlier.path());
    assert_eq!(exported(&[earlier]), None);
}

#[test]
fn an_export_refuses_logs_that_lack_a_commit_which_a_blocks_writer_had_heard() {
    let root = tempfile::tempdir().unwrap();
    let copies = backups(root.path(), 3);
    add_blocks(copies[2].1.path(), copies[0].1.path());
    assert_eq!(exported(&[&copies[0].1]), None);
}

#[test]
fn old_disks_of_most_voters_do_not_show_an_export_that_a_round_has_failed() {
    let root = tempfile::tempdir().unwrap();
    let copies = backups(root.path(), 3);
    // Rank 0 has died before it heard of the last commit.
    add_blocks(copies[2].1.path(), copies[1].1.path());
    let stores = [(1, "rank-0"), (0, "rank-1"), (0, "rank-2")];
    assert_eq!(exported(&stores.map(|(nth, name)| copies[nth].1.path().join(name))), None);
}
