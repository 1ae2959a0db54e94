//! The files that a resize, a move or an old checkpoint leaves behind stay as long as the job may need them, and no longer.

use crate::harness::processes::Job;
use crate::harness::rank::{Got, Order};
use crate::harness::saving::Saving;
use crate::harness::wait_until;
use rustix::process::Resource;
use std::fs;

/// A job of four ranks that has committed a round and crashed, and is set to resume with three.
fn about_to_shrink() -> Job {
    let mut job = Job::start(&[1; 4], &[]);
    job.commit(1);
    job.kill(&job.all());
    job.hosts.pop();
    job.set("COSCATTER_SIZE", "3".into());
    job.set("COSCATTER_RESIZE", "yes".into());
    job
}

/// How many files of blocks a rank's store has, whole or set aside.
fn block_files(job: &Job, rank: usize) -> usize {
    job.files(rank)
        .iter()
        .filter(|(path, _)| path.file_name().unwrap().to_str().unwrap().contains("block-"))
        .count()
}

/// The same job, which has resumed but for rank 1. That cannot store its copy of rank 3's block.
fn shrinking() -> Job {
    let mut job = about_to_shrink();
    // Rank 1 has a folder of its own, so it is not the one to annex.
    let (shared, apart) = (job.setting("COSCATTER_STORE").to_owned(), job.folder.path().join("apart"));
    fs::create_dir(&apart).and_then(|()| fs::rename(job.store(1), apart.join("rank-1"))).unwrap();
    job.set("COSCATTER_STORE", apart.display().to_string());
    job.spawn(1);
    // The limit leaves room for the saved state, and not for a block.
    job.limit(&[1], Resource::Fsize, Some(128 << 10));
    job.set("COSCATTER_STORE", shared);
    job.spawn(0);
    job.spawn(2);
    wait_until(|| job.log(1).contains("cannot store them"));
    // Rank 2's block is with its two holders. Rank 3's own is not, since it falls to ranks 0 and 1.
    wait_until(|| block_files(&job, 3) < 2);
    assert_eq!(block_files(&job, 3), 1);
    job
}

#[test]
fn a_rank_that_is_killed_after_it_has_annexed_a_store_empties_that_when_it_is_back() {
    let mut job = shrinking();
    job.kill(&[0, 2]);
    job.limit(&[1], Resource::Fsize, None);
    job.restart(&[0, 2]);
    wait_until(|| block_files(&job, 3) == 0);
}

#[test]
fn a_resize_keeps_the_old_copies_until_the_new_holders_have_theirs() {
    let job = shrinking();
    job.limit(&[1], Resource::Fsize, None);
    assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: true });
    wait_until(|| block_files(&job, 3) == 0);
}

#[test]
fn a_file_that_a_crash_left_unfinished_goes_from_an_annexed_store() {
    let mut job = about_to_shrink();
    let (_, bytes) = job.files(3).into_iter().max_by_key(|(_, bytes)| bytes.len()).unwrap();
    fs::write(job.store(3).join("block-0123456789abcdef"), &bytes[..1000]).unwrap();
    job.restart(&job.all());
    wait_until(|| block_files(&job, 3) == 0);
}

fn take_checkpoint(job: &Job, step: u64) -> Got {
    job.ask(&job.all(), Order::Saving(Saving::Save(step, 10_000, Vec::new())))
}

#[test]
fn the_files_of_a_checkpoint_that_has_expired_take_no_room() {
    let job = Job::start(&[2], &[]);
    (1..=2).for_each(|step| assert_eq!(take_checkpoint(&job, step), Got::Done));
    wait_until(|| block_files(&job, 0) + block_files(&job, 1) == 4);
}

#[test]
fn copies_from_an_earlier_placement_make_way_for_a_checkpoint_before_any_disk_is_full() {
    let mut job = Job::start(&[1; 4], &[]);
    job.commit(1);
    job.kill(&job.all());
    job.hosts = [0, 0, 2, 2].map(|rank| job.hosts[rank].clone()).into();
    job.restart(&job.all());
    assert_eq!(block_files(&job, 1), 3);
    assert_eq!(take_checkpoint(&job, 1), Got::Done);
    wait_until(|| block_files(&job, 1) == 4);
}

#[test]
fn damaged_files_go_after_their_repair_in_a_job_that_has_only_a_checkpoint() {
    let mut job = Job::start(&[1; 3], &[]);
    assert_eq!(take_checkpoint(&job, 1), Got::Done);
    job.kill(&[1]);
    for (path, mut bytes) in job.files(1).into_iter().filter(|(path, _)| !path.ends_with("job")) {
        bytes.iter_mut().skip(20).step_by(64 << 10).for_each(|byte| *byte ^= 1);
        fs::write(path, bytes).unwrap();
    }
    job.restart(&[1]);
    wait_until(|| block_files(&job, 1) == 2);
}
