//! Stores that somebody else gets at: a purge, a careless user, or a job that is refused.

use crate::harness::processes::Job;
use crate::harness::rank::{Got, Order};
use crate::harness::threads::{configs, job_with};
use crate::harness::wait_until;
use coscatter::{Config, Layout, Sum, World};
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
        job.restart(&job.all());
        (1..).zip(rounds).for_each(|(step, round)| job.check_kept(round, step));
    }
}

#[test]
fn a_rank_that_waits_in_a_round_stores_its_deleted_block_again_for_a_partner_that_needs_it_first() {
    let job = Job::start(&[1, 1], &[]);
    job.commit(1);
    job.order(&[0], Order::Step(2));
    wait_until(|| job.ask(&[1], Order::Late) == Got::Ranks(vec![coscatter::Rank(1)]));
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
    wait_until(|| job.ask(&[1], Order::Late) == Got::Ranks(vec![coscatter::Rank(1)]));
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
    let files = entries(root).flat_map(|store| entries(&store));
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
    for config in configs(&[2], on_root) {
        assert!(World::join(config).unwrap_err().to_string().contains("a job of 3 ranks"));
    }
    assert!(contents(root.path()) == before);
}
