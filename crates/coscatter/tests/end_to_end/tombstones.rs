//! Temporary stores of a job that has closed: those that the close has missed, and backups.

use crate::harness::processes::Job;
use crate::harness::rank::Got;
use crate::harness::wait_until;
use coscatter::Round;
use std::fs;
use std::path::{Path, PathBuf};

const AFRESH: Got = Got::Joined { restarted: false };
const RESUMED: Got = Got::Joined { restarted: true };
const TOMBSTONE: &str = ".coscatter-closed-";

/// A job of one rank for each host, with one commit. Each has a `TMPDIR` of its own, as on so many machines.
fn with_a_commit(size: usize) -> (Job, Round) {
    let mut job = Job::new(&vec![1; size], &[("COSCATTER_STORE", "")]);
    assert_eq!(start(&mut job), AFRESH);
    let round = job.commit(1);
    (job, round)
}

fn spawn_on(job: &mut Job, rank: usize, machine: usize) {
    fs::create_dir_all(job.store(machine)).unwrap();
    job.set("TMPDIR", job.store(machine).display().to_string());
    job.spawn(rank);
}

fn spawn_all(job: &mut Job) {
    job.all().into_iter().for_each(|rank| spawn_on(job, rank, rank));
}

fn start(job: &mut Job) -> Got {
    spawn_all(job);
    job.agreed(&job.all())
}

fn entries(folder: &Path, with: &str) -> Vec<PathBuf> {
    let all = fs::read_dir(folder).unwrap().flatten();
    all.filter(|it| it.file_name().to_string_lossy().contains(with)).map(|it| it.path()).collect()
}

fn store_of(job: &Job, rank: usize) -> PathBuf {
    entries(&job.store(rank), "-rank-").pop().unwrap()
}

fn copy(from: &Path, to: &Path) {
    assert!(std::process::Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}

/// Copies of some ranks' stores, each with the place of its original.
struct Backup(Vec<(PathBuf, PathBuf)>);

impl Backup {
    fn of(job: &Job, ranks: &[usize]) -> Backup {
        let places =
            ranks.iter().map(|&rank| (store_of(job, rank), job.store(rank).with_extension("backup")));
        Backup(places.inspect(|(store, backup)| copy(store, backup)).collect())
    }

    fn restore(&self) {
        self.0.iter().for_each(|(store, backup)| copy(backup, store));
    }

    /// Has the very folders outlast the close, as if their ranks were killed in it. The library leaves others' files.
    fn pin(self) -> Backup {
        self.0.iter().for_each(|(store, _)| fs::write(store.join("pin"), "").unwrap());
        self
    }
}

fn close_and_restore(job: &mut Job, backup: &Backup) {
    job.close();
    job.kill(&job.all());
    backup.restore();
}

/// Closes the job, and leaves what these ranks would if they were killed after their votes for that.
fn miss_the_close(job: &mut Job, ranks: &[usize]) {
    let backup = Backup::of(job, ranks).pin();
    close_and_restore(job, &backup);
    remove_tombstones(job, ranks);
}

fn remove_tombstones(job: &Job, machines: &[usize]) {
    let all = machines.iter().flat_map(|&rank| entries(&job.store(rank), TOMBSTONE));
    all.for_each(|it| fs::remove_file(it).unwrap());
}

/// Checks that `rank` stops, and names its store and the tombstone, and that the job resumes once that is deleted.
fn check_stop_and_way_out(job: &mut Job, rank: usize, round: Round) {
    let store = store_of(job, rank);
    let state = fs::read(store.join("state")).unwrap();
    spawn_all(job);
    let got = job.got(rank);
    job.kill(&job.all());
    let tombstone = job.all().into_iter().flat_map(|it| entries(&job.store(it), TOMBSTONE)).next().unwrap();
    let names = [store.to_str().unwrap(), tombstone.file_name().unwrap().to_str().unwrap()];
    assert!(matches!(&got, Got::Other(error) if names.iter().all(|it| error.contains(it))), "{got:?}");
    assert!(fs::read(store.join("state")).unwrap() == state);

    remove_tombstones(job, &job.all());
    assert_eq!(start(job), RESUMED);
    job.check_kept(round, 1);
}

#[test]
fn the_temporary_store_of_a_rank_that_missed_the_close_does_not_bring_the_job_back() {
    let mut job = Job::start(&[1, 1], &[("COSCATTER_STORE", "")]);
    job.commit(1);
    let store = entries(job.folder.path(), "-rank-1").pop().unwrap();
    let backup = job.folder.path().join("backup");
    copy(&store, &backup);
    close_and_restore(&mut job, &Backup(vec![(store, backup)]).pin());
    job.all().into_iter().for_each(|rank| job.spawn(rank));
    assert_eq!(job.agreed(&job.all()), AFRESH);
}

#[test]
fn one_machine_that_saw_the_close_keeps_the_next_run_from_the_stores_on_all_others() {
    // The last rank of the largest job is two steps from the root of the tree.
    for (size, closed) in [(2, 0..1), (2, 1..2), (3, 0..2), (11, 10..11)] {
        let (mut job, _) = with_a_commit(size);
        let missed = job.all_but(&Vec::from_iter(closed));
        miss_the_close(&mut job, &missed);
        assert_eq!(start(&mut job), AFRESH, "{size} ranks");
        for &rank in &missed {
            assert!(entries(&job.store(rank), ".closed-")[0].join("state").exists());
        }

        // The tombstone is not that of this run.
        let round = job.commit(2);
        job.kill(&job.all());
        assert_eq!(start(&mut job), RESUMED);
        job.check_kept(round, 2);
    }
}

#[test]
fn a_closed_job_is_not_resumed_though_no_rank_got_to_remove_its_store() {
    let (mut job, _) = with_a_commit(2);
    let stores = Backup::of(&job, &[0, 1]).pin();
    close_and_restore(&mut job, &stores);
    assert_eq!(start(&mut job), AFRESH);
}

#[test]
fn a_backup_of_a_closed_job_stops_the_join_whole_or_in_part_and_resumes_without_the_tombstone() {
    for restored in [&[0, 1][..], &[1, 2], &[0, 1, 2]] {
        let (mut job, round) = with_a_commit(3);
        let backup = Backup::of(&job, restored);
        close_and_restore(&mut job, &backup);
        check_stop_and_way_out(&mut job, 1, round);
    }
}

#[test]
fn a_backup_whose_first_start_was_killed_is_not_set_aside() {
    let (mut job, round) = with_a_commit(3);
    let backup = Backup::of(&job, &job.all());
    close_and_restore(&mut job, &backup);
    // The first start finds no tombstone. It is killed as it waits for rank 1, which cannot save.
    let tombstone = entries(&job.store(0), TOMBSTONE).pop().unwrap();
    remove_tombstones(&job, &job.all());
    let obstacle = store_of(&job, 1).join("coscatter-replacement");
    fs::create_dir(&obstacle).unwrap();
    fs::hard_link(store_of(&job, 1).join("state"), job.folder.path().join("link")).unwrap();
    let [state, restored] = [&backup.0[2].0, &backup.0[2].1].map(|it| it.join("state"));
    spawn_all(&mut job);
    wait_until(|| fs::read(&state).unwrap() != fs::read(&restored).unwrap());
    job.kill(&job.all());
    fs::remove_dir(obstacle).unwrap();
    fs::write(tombstone, "").unwrap();
    check_stop_and_way_out(&mut job, 2, round);
}

#[test]
fn a_backup_of_a_closed_job_is_named_if_the_machines_have_changed_places() {
    let (mut job, _) = with_a_commit(2);
    let backup = Backup::of(&job, &job.all());
    close_and_restore(&mut job, &backup);
    (0..2).for_each(|rank| spawn_on(&mut job, rank, 1 - rank));
    let got = job.got(0);
    assert!(matches!(&got, Got::Other(error) if error.contains("has results of this job in")), "{got:?}");
}

#[test]
fn a_tombstone_is_in_the_way_of_no_store_of_an_earlier_epoch() {
    let (mut job, round) = with_a_commit(3);
    let backup = Backup::of(&job, &[0, 1]);
    job.kill(&job.all());
    start(&mut job);
    close_and_restore(&mut job, &backup);
    assert_eq!(start(&mut job), RESUMED);
    job.check_kept(round, 1);
}

#[test]
#[should_panic(expected = "resumed")]
fn known_issue_a_run_that_finds_no_tombstone_resumes_a_store_that_missed_the_close() {
    let (mut job, _) = with_a_commit(2);
    miss_the_close(&mut job, &[1]);
    remove_tombstones(&job, &job.all());
    assert!(start(&mut job) == AFRESH, "the closed job was resumed, or is in the way");
}

#[test]
#[should_panic(expected = "resumed")]
fn known_issue_a_store_that_missed_the_close_is_resumed_after_16_more_runs() {
    let (mut job, _) = with_a_commit(2);
    miss_the_close(&mut job, &[1]);
    // It must be the oldest, however coarse the clock.
    let tombstone = fs::File::open(&entries(&job.store(0), TOMBSTONE)[0]).unwrap();
    tombstone.set_modified(std::time::UNIX_EPOCH).unwrap();
    for _ in 0..16 {
        (0..2).for_each(|rank| spawn_on(&mut job, rank, 2 * rank));
        assert_eq!(job.agreed(&job.all()), AFRESH);
        job.close();
        job.kill(&job.all());
    }
    assert!(start(&mut job) == AFRESH, "the closed job was resumed, or is in the way");
}

#[test]
#[should_panic(expected = "resumed")]
fn known_issue_a_store_that_missed_the_last_epoch_and_the_close_is_resumed() {
    let (mut job, _) = with_a_commit(2);
    let stalled = Backup::of(&job, &[1]).pin();
    job.kill(&job.all());
    start(&mut job);
    close_and_restore(&mut job, &stalled);
    assert!(start(&mut job) == AFRESH, "the closed job was resumed, or is in the way");
}

#[test]
#[should_panic(expected = "has results of this job in")]
fn known_issue_a_store_that_missed_the_close_stops_a_run_whose_machines_have_changed_places() {
    let (mut job, _) = with_a_commit(2);
    miss_the_close(&mut job, &[1]);
    (0..2).for_each(|rank| spawn_on(&mut job, rank, 1 - rank));
    assert_eq!(job.got(0), AFRESH);
}

#[test]
#[should_panic(expected = "opening the store")]
fn known_issue_a_store_that_missed_the_close_stops_another_program() {
    let (mut job, _) = with_a_commit(2);
    miss_the_close(&mut job, &[1]);
    job.set("COSCATTER_JOB", "another".into());
    spawn_all(&mut job);
    assert_eq!(job.got(1), AFRESH);
}

#[test]
#[should_panic(expected = "it is of another run")]
fn known_issue_a_store_that_missed_the_close_stops_a_rank_that_restarts_into_the_next_run() {
    let (mut job, _) = with_a_commit(3);
    miss_the_close(&mut job, &[2]);
    [0, 1, 3].into_iter().enumerate().for_each(|(rank, machine)| spawn_on(&mut job, rank, machine));
    assert_eq!(job.agreed(&job.all()), AFRESH);
    job.commit(2);
    job.kill(&[2]);
    spawn_on(&mut job, 2, 2);
    assert_eq!(job.got(2), RESUMED);
}

/// The folders have outlasted the close, so they pass for stores that it has missed.
#[test]
#[should_panic(expected = "it starts from nothing")]
fn known_issue_a_backup_that_is_restored_into_the_very_folders_of_a_closed_job_is_set_aside() {
    let (mut job, _) = with_a_commit(2);
    let backup = Backup::of(&job, &[0, 1]).pin();
    close_and_restore(&mut job, &backup);
    assert_ne!(start(&mut job), AFRESH, "it starts from nothing");
}
