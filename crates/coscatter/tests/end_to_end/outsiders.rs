//! Stores that somebody else gets at: a purge, a careless user, or a job that is refused.

use crate::harness::processes::Job;
use crate::harness::rank::{Got, Order};
use crate::harness::threads::{configs, each, job_with};
use crate::harness::wait_until;
use coscatter::{Config, Fault, Layout, Rank, Sum, World};
use std::fs;
use std::path::{Path, PathBuf};
use tempfile::tempdir;

fn block_files(job: &Job, rank: usize) -> Vec<PathBuf> {
    let paths = job.files(rank).into_iter().map(|(path, _)| path);
    paths.filter(|path| path.file_name().unwrap().to_str().unwrap().starts_with("block-")).collect()
}

/// Waits until the rank has as many block files as it had, and has stored them.
fn delete_blocks_and_wait(job: &Job, ranks: &[usize]) {
    let before = Vec::from_iter(ranks.iter().map(|&rank| block_files(job, rank)));
    before.iter().flatten().for_each(|path| fs::remove_file(path).unwrap());
    for (&rank, files) in ranks.iter().zip(before) {
        wait_until(|| block_files(job, rank).len() == files.len());
        wait_until(|| job.ask(&[rank], Order::Shortage) == Got::Ranks(vec![]));
    }
}

#[test]
fn blocks_that_are_deleted_under_a_running_rank_are_stored_again_even_if_only_memory_has_them() {
    for victims in [&[1][..], &[0, 1]] {
        let mut job = Job::start(&[1, 1], &[]);
        let rounds = [1, 2].map(|step| job.commit(step));
        delete_blocks_and_wait(&job, victims);
        // No rank votes while it lacks a block.
        job.commit(3);
        job.kill(&job.all());
        fs::remove_dir_all(job.store(0)).unwrap();
        job.restart_declaring(&job.all());
        (1..).zip(rounds).for_each(|(step, round)| job.check_kept(round, step));
    }
}

#[test]
fn a_rank_that_waits_in_a_round_stores_its_deleted_block_again_for_a_partner_that_needs_it_first() {
    let job = Job::start(&[1, 1], &[]);
    job.commit(1);
    job.order(&[0], Order::Step(2));
    wait_until(|| job.ask(&[1], Order::Late) == Got::Ranks(vec![Rank(1)]));
    [0, 1].iter().flat_map(|&rank| block_files(&job, rank)).for_each(|path| fs::remove_file(path).unwrap());
    wait_until(|| job.log(1).contains("a copy short"));
    job.order(&[1], Order::Step(2));
    job.committed(2);
    wait_until(|| job.ask(&[1], Order::Shortage) == Got::Ranks(vec![]));
}

#[test]
fn a_close_stores_deleted_blocks_again_from_memory() {
    let mut job = Job::start(&[1, 1], &[]);
    let round = job.commit(1);
    [0, 1].iter().flat_map(|&rank| block_files(&job, rank)).for_each(|path| fs::remove_file(path).unwrap());
    job.close();
    job.kill(&job.all());
    job.restart(&job.all());
    job.check_kept(round, 1);
}

#[test]
fn a_rank_that_waits_for_a_slow_caller_stores_its_deleted_block_again() {
    let job = Job::start(&[1, 1], &[]);
    job.commit(1);
    job.order(&[0], Order::Close);
    wait_until(|| job.ask(&[1], Order::Late) == Got::Ranks(vec![Rank(1)]));
    block_files(&job, 0).iter().for_each(|path| fs::remove_file(path).unwrap());
    wait_until(|| !block_files(&job, 0).is_empty());
}

#[test]
fn a_job_goes_on_after_a_purge_of_its_states_and_names_and_resumes_from_those_that_it_wrote_again() {
    let mut job = Job::start(&[2, 2, 2], &[]);
    job.commit(1);
    let files = Vec::from_iter(
        job.all().into_iter().flat_map(|it| ["state", "job"].map(|name| job.store(it).join(name))),
    );
    files.iter().for_each(|file| fs::remove_file(file).unwrap());
    wait_until(|| files.iter().all(|file| file.metadata().is_ok_and(|about| about.len() > 0)));
    let round = job.commit(2);
    job.kill(&job.all());
    job.restart(&job.all());
    job.check_kept(round, 2);
}

#[test]
fn no_round_commits_into_a_store_that_has_been_moved_away_and_the_job_goes_on_once_it_is_back() {
    for (shape, victim) in [(&[1][..], 0), (&[1, 1, 1], 0), (&[2, 2, 2], 5)] {
        let mut job = Job::start(shape, &[]);
        let (first, trash) = (job.commit(1), job.store(victim).with_file_name("purged"));
        fs::rename(job.store(victim), &trash).unwrap();
        let fault = job.fail(&job.all(), 2);
        assert!(matches!(fault, Fault::Disk { rank, .. } if rank == Rank(victim as u32)), "{fault}");
        job.check_read(&job.all(), first, 1);
        fs::rename(&trash, job.store(victim)).unwrap();
        let second = job.commit(2);
        job.kill(&job.all());
        job.restart(&job.all());
        job.check_kept(first, 1);
        job.check_kept(second, 2);
    }
}

/// Small writes to a store in memory take another way than those to a disk.
#[test]
fn no_round_commits_after_a_folder_above_the_store_is_renamed_or_swapped() {
    for (parent, is_swapped) in [(std::env::temp_dir(), false), ("/dev/shm".into(), true)] {
        let root = tempfile::tempdir_in(parent).unwrap();
        let (run, layout) = (root.path().join("run"), Layout::blocks(1, 1));
        let world = World::join(configs(&[1], |it| it.store = Some(run.join("store"))).remove(0)).unwrap();
        world.scatter(&layout, Sum, &[0], &[1]).unwrap();
        fs::rename(&run, root.path().join("old")).unwrap();
        if is_swapped {
            fs::create_dir_all(run.join("store/rank-0")).unwrap();
        }
        let error = world.scatter(&layout, Sum, &[0], &[2]).map(drop).unwrap_err().to_string();
        assert!(error.contains("moved away"), "{error}");
    }
}

#[test]
fn a_store_does_not_count_as_moved_when_a_folder_that_its_path_only_leaves_is_removed() {
    let root = tempdir().unwrap();
    let (build, layout) = (root.path().join("build"), Layout::blocks(1, 1));
    fs::create_dir(&build).unwrap();
    let world = World::join(configs(&[1], |it| it.store = Some(build.join("../results"))).remove(0)).unwrap();
    fs::remove_dir(&build).unwrap();
    assert_eq!(world.scatter(&layout, Sum, &[0], &[1]).unwrap().local(), [1]);
}

#[test]
fn a_world_of_one_with_a_key_that_is_dropped_keeps_its_commits_for_the_next_start() {
    let config = configs(&[1], |_| {}).remove(0);
    let world = World::join(config.clone()).unwrap();
    let round = world.scatter(&Layout::blocks(1, 1), Sum, &[0], &[1]).unwrap().round();
    drop(world);
    drop(World::join(config.clone()).unwrap());
    let world = World::join(config).unwrap();
    assert_eq!(world.last_committed().map(|commit| commit.round), Some(round));
    world.close().unwrap();
}

fn contents(root: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let entries = |folder: &Path| fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let files = entries(root).flat_map(|it| if it.is_dir() { entries(&it).collect() } else { vec![it] });
    let mut all = Vec::from_iter(files.map(|path| (path.clone(), fs::read(path).unwrap())));
    all.sort();
    all
}

#[test]
fn a_job_that_is_refused_for_its_size_changes_no_byte() {
    let root = tempdir().unwrap();
    let on_root = |config: &mut Config| config.store = Some(root.path().into());
    job_with(&[3], on_root, |world| drop(world.scatter(&Layout::blocks(3, 3), Sum, &[0], &[1]).unwrap()));
    let before = contents(root.path());
    each(configs(&[2], on_root), |config| {
        assert!(World::join(config).unwrap_err().to_string().contains("a job of 3 ranks"));
    });
    assert!(contents(root.path()) == before);
}
