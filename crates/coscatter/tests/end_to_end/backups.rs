//! Jobs on copies of their stores, and a host that comes back on a backup which has been started.

use crate::harness::new_seed;
use crate::harness::processes::Job;
use crate::harness::rank::{Got, Order, SAVES};
use coscatter::{Round, restore_stores};
use coscatter_base::codec::decode_prefix;
use coscatter_control::history::state::Memory;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

/// A saved state has two slots of this size, each with a header.
const SLOT_BYTES: usize = 64 << 10;
const HEADER_BYTES: usize = 40;

fn copy_into(store: &Path, folder: &Path) {
    assert!(Command::new("cp").arg("-a").arg(store).arg(folder).status().unwrap().success());
}

/// The first of these `saves` that has the commit of `round` in its log.
pub fn first_with(saves: &Path, round: Round) -> Vec<u8> {
    let has_logged = |slot: &[u8]| {
        let memory = slot.get(HEADER_BYTES..).and_then(|it| decode_prefix::<Memory>(it).ok());
        memory.is_some_and(|(it, _)| it.tail.commit_state.last_commit() == round)
    };
    let mut all = (0..).map(|nth| fs::read(saves.join(nth.to_string())).unwrap());
    all.find(|state| state.chunks(SLOT_BYTES).any(has_logged)).unwrap()
}

fn assert_stops(job: &mut Job, ranks: &[usize], complaint: &str) {
    ranks.iter().for_each(|&rank| job.spawn(rank));
    let got = job.agreed(ranks);
    assert!(matches!(&got, Got::Other(text) if text.contains(complaint)), "{got:?}");
    job.kill(ranks);
}

#[test]
fn a_job_starts_on_copies_of_its_stores_only_after_a_restore_whatever_has_become_of_the_originals() {
    const OLDER: [usize; 3] = [100, 101, 102];
    for are_dead in [false, true] {
        let mut job = Job::start(&[2, 1], &[]);
        let (round, copies) = (job.commit(1), tempfile::tempdir().unwrap());
        job.all().into_iter().for_each(|rank| job.pause(rank));
        for rank in job.all() {
            copy_into(&job.store(rank), copies.path());
            job.move_aside(rank, OLDER[rank]);
        }
        if are_dead {
            job.kill(&OLDER);
        }
        // A paused process keeps its seed's address.
        job.set("COSCATTER_SEEDS", new_seed().to_string());
        job.set("COSCATTER_STORE", copies.path().display().to_string());
        assert_stops(&mut job, &[0, 1, 2], "coscatter store restore");
        restore_stores(&[&copies], "copy").unwrap();
        job.restart(&[0, 1, 2]);
        job.check_kept(round, 1);
    }
}

#[test]
fn a_job_that_is_moved_within_its_file_system_resumes_unasked_and_to_another_after_a_restore() {
    let mut job = Job::start(&[2, 1], &[]);
    let round = job.commit(1);
    let mut from = job.folder.path().to_owned();
    let (near, far) = (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
    for to in [near.path(), far.path()] {
        job.kill(&[0, 1, 2]);
        let stores = (0..3).map(|rank| from.join(format!("rank-{rank}")));
        assert!(Command::new("mv").args(stores).arg(to).status().unwrap().success());
        job.set("COSCATTER_STORE", to.display().to_string());
        if to.metadata().unwrap().dev() != from.metadata().unwrap().dev() {
            assert_stops(&mut job, &[0, 1, 2], "coscatter store restore");
            restore_stores(&[to], "moved").unwrap();
        }
        job.restart(&[0, 1, 2]);
        job.check_kept(round, 1);
        from = to.to_owned();
    }
}

#[test]
fn the_stores_of_a_job_are_not_restored_while_any_of_its_ranks_runs() {
    let mut job = Job::start(&[2, 1], &[]);
    let round = job.commit(1);
    job.kill(&[0]);
    let error = restore_stores(&[&job.folder], "too early").unwrap_err().to_string();
    assert!(error.contains("rank-1") && error.contains("another process holds its lock"), "{error}");
    job.kill(&[1, 2]);
    job.restart(&[0, 1, 2]);
    job.check_kept(round, 1);
}

#[test]
fn a_host_on_a_backup_that_was_tested_with_a_scatter_does_not_drop_a_gather_that_the_other_has_only_logged() {
    test_a_backup(true, "the stores of rank 0 are of another job than those of rank 1");
}

#[test]
fn a_host_on_a_snapshot_that_was_tested_in_the_place_of_its_original_does_not_drop_such_a_gather() {
    test_a_backup(false, "rank 1 logged one, and rank 0 went on without that, as far as a commit of round 3");
}

/// Gives the folder `store` the files of `other`, as a volume that is rolled back has them.
fn roll_back(store: &Path, other: &Path) {
    fs::read_dir(store).unwrap().for_each(|file| fs::remove_file(file.unwrap().path()).unwrap());
    copy_into(&other.join("."), store);
}

fn test_a_backup(is_restored: bool, complaint: &str) {
    let (mut job, [saves, backup]) = (Job::new(&[1, 1], &[]), [(); 2].map(|()| tempfile::tempdir().unwrap()));
    job.spawn(0);
    job.set(SAVES, saves.path().display().to_string());
    job.spawn(1);
    assert_eq!(job.agreed(&[0, 1]), Got::Joined { restarted: false });
    let scatter = job.commit(1);
    (0..2).for_each(|rank| job.pause(rank));
    (0..2).for_each(|rank| copy_into(&job.store(rank), backup.path()));
    (0..2).for_each(|rank| job.resume(rank));
    assert_eq!(job.ask(&[0, 1], Order::Gather(2)), Got::Done);
    // As if rank 1 had lost its power just after it had logged the gather.
    job.kill(&[0, 1]);
    fs::write(job.store(1).join("state"), first_with(saves.path(), scatter.next())).unwrap();

    let own = tempfile::tempdir().unwrap();
    copy_into(&job.store(1), own.path());
    let place = if is_restored {
        restore_stores(&[&backup], "test").unwrap();
        backup.path()
    } else {
        (0..2).for_each(|rank| roll_back(&job.store(rank), &backup.path().join(format!("rank-{rank}"))));
        job.folder.path()
    };
    let (store, seed) = (place.display().to_string(), new_seed().to_string());
    let mut test = Job::new(&[1, 1], &[("COSCATTER_STORE", &store[..]), ("COSCATTER_SEEDS", &seed)]);
    test.set("COSCATTER_JOB", job.setting("COSCATTER_JOB").into());
    test.restart(&[0, 1]);
    test.commit(3);
    test.kill(&[0, 1]);

    if is_restored {
        fs::remove_dir_all(job.store(0)).unwrap();
        copy_into(&backup.path().join("rank-0"), job.folder.path());
    } else {
        roll_back(&job.store(1), &own.path().join("rank-1"));
    }
    assert_stops(&mut job, &[0, 1], complaint);
    fs::remove_dir_all(job.store(0)).unwrap();
    job.restart_declaring(&[0, 1]);
    assert_eq!(job.ask(&[0, 1], Order::Outcome(scatter.next())), Got::Done);
    job.check_kept(scatter, 1);
}
