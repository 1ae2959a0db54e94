//! A missing or damaged copy is made again whatever is in the way, and a damaged file stays until then.

use crate::harness::processes::Job;
use crate::harness::rank::{Got, Order};
use crate::harness::threads::job_with;
use crate::harness::wait_until;
use coscatter::{Config, Fault, Layout, Rank, Round, Sum, World};
use rustix::process::Resource;
use std::fs;

fn lose_disks(job: &mut Job, ranks: &[usize]) {
    job.kill(ranks);
    ranks.iter().for_each(|&rank| fs::remove_dir_all(job.store(rank)).unwrap());
}

/// Flips a bit in each of a rank's files whose name begins so, and gives their new bytes.
fn damage(job: &Job, rank: usize, prefix: &str) -> Vec<Vec<u8>> {
    let mut files = job.files(rank);
    files.retain(|(path, _)| path.file_name().unwrap().to_str().unwrap().starts_with(prefix));
    for (path, bytes) in &mut files {
        bytes.iter_mut().skip(20).step_by(64 << 10).for_each(|byte| *byte ^= 1);
        fs::write(path, bytes).unwrap();
    }
    files.into_iter().map(|(_, bytes)| bytes).collect()
}

/// How many of these files a rank's store has, under any name.
fn count(job: &Job, rank: usize, files: &[Vec<u8>]) -> usize {
    job.files(rank).iter().filter(|(_, bytes)| files.contains(bytes)).count()
}

#[test]
fn a_rank_that_restarts_on_a_full_disk_gets_its_copies_once_there_is_room_and_the_other_can_then_be_lost() {
    let mut job = Job::start(&[1, 1], &[]);
    let rounds = [1, 2, 3].map(|step| job.commit(step));
    lose_disks(&mut job, &[1]);
    // Nothing is fetched while rank 0 is paused. The limit leaves room for the saved state, and not for a block.
    job.pause(0);
    job.spawn(1);
    job.limit(&[1], Resource::Fsize, Some(128 << 10));
    job.resume(0);
    wait_until(|| job.log(1).contains("cannot store them: File too large"));
    wait_until(|| job.ask(&[0], Order::Shortage) == Got::Ranks(vec![Rank(1)]));
    wait_until(|| matches!(job.fail(&[0], 4), Fault::Disk { rank: Rank(1), .. }));
    job.check_read(&[0], rounds[0], 1);

    job.limit(&[1], Resource::Fsize, None);
    assert_eq!(job.got(1), Got::Joined { restarted: true });
    wait_until(|| job.ask(&[0], Order::Shortage) == Got::Ranks(vec![]));
    lose_disks(&mut job, &[0]);
    job.restart_declaring(&[0]);
    (1..).zip(rounds).for_each(|(step, round)| job.check_kept(round, step));
}

#[test]
fn a_copy_that_a_read_finds_damaged_is_made_again_without_a_restart_of_its_holder() {
    let mut job = Job::start(&[1, 1, 1], &[]);
    let round = job.commit(1);
    // Its own block is in its memory, so only the copy of rank 1's is loaded. The store finds the other by itself.
    let damaged = damage(&job, 2, "block-");
    job.pause(1);
    job.order(&[0], Order::ReadAll(round));
    wait_until(|| job.log(2).contains("a copy short"));
    assert_eq!(count(&job, 2, &damaged), 2);
    job.resume(1);
    assert!(matches!(job.got(0), Got::Values(_)));
    wait_until(|| count(&job, 2, &damaged) == 0);
    lose_disks(&mut job, &[1]);
    job.restart(&[1]);
    job.check_kept(round, 1);
}

#[test]
fn damaged_files_stay_until_good_copies_are_stored_and_then_go() {
    let mut job = Job::start(&[1, 1, 1], &[]);
    let round = job.commit(1);
    job.kill(&[2]);
    let damaged = damage(&job, 2, "");
    job.pause(1);
    job.spawn(2);
    wait_until(|| job.log(2).contains("state is damaged"));
    job.limit(&[2], Resource::Fsize, Some(128 << 10));
    job.resume(1);
    wait_until(|| job.log(2).contains("cannot store them"));
    assert_eq!(count(&job, 2, &damaged), damaged.len());
    job.limit(&[2], Resource::Fsize, None);
    assert_eq!(job.got(2), Got::Joined { restarted: true });
    wait_until(|| count(&job, 2, &damaged) == 0);
    job.check_kept(round, 1);
}

#[test]
fn damaged_files_of_which_there_is_no_good_copy_outlast_later_rounds_and_restarts() {
    for prefix in ["block-", ""] {
        let mut job = Job::start(&[1], &[("COSCATTER_KEEP", "2")]);
        job.commit(1);
        job.kill(&[0]);
        let damaged = damage(&job, 0, prefix);
        if prefix.is_empty() {
            job.spawn(0);
            assert!(matches!(job.got(0), Got::Other(why) if why.contains("begins only once")));
            job.permit();
        }
        job.spawn(0);
        assert_eq!(job.got(0), Got::Joined { restarted: !prefix.is_empty() });
        assert!([2, 3, 4].map(|step| job.commit(step))[2] > Round(2));
        job.kill(&[0]);
        job.restart(&[0]);
        job.commit(5);
        assert_eq!(count(&job, 0, &damaged), damaged.len());
        assert!(job.log(0).contains("no good copy"));
    }
}

#[test]
fn a_damaged_copy_from_an_earlier_placement_goes_only_if_its_block_is_on_some_disk() {
    for is_last in [true, false] {
        let (root, layout) = (tempfile::tempdir().unwrap(), Layout::blocks(4, 4));
        let on_root = |config: &mut Config| config.store = Some(root.path().into());
        let step = |world: &World| drop(world.scatter(&layout, Sum, &[0], &[1]).unwrap());
        let files = |rank: usize, prefix: &str| {
            let entries = fs::read_dir(root.path().join(format!("rank-{rank}"))).unwrap().flatten();
            Vec::from_iter(entries.filter(|it| it.file_name().to_str().unwrap().starts_with(prefix)))
        };
        job_with(&[1, 1, 1, 1], on_root, step);
        // Rank 1 has the copy of rank 0's block. On two hosts it is to hold that of rank 3's instead.
        for file in files(1, "block-") {
            let mut bytes = fs::read(file.path()).unwrap();
            bytes[20] ^= 1;
            fs::write(file.path(), bytes).unwrap();
        }
        if is_last {
            files(0, "block-").iter().for_each(|file| fs::remove_file(file.path()).unwrap());
        }
        job_with(&[2, 2], on_root, |world| {
            assert_eq!(world.open::<i32>(Round(1), &layout).is_err(), is_last && world.rank() == 0);
            wait_until(|| files(1, "damaged-").is_empty());
            step(world);
        });
        assert_eq!(files(1, "orphaned-").len(), if is_last { 2 } else { 0 });
    }
}

#[test]
fn gathers_and_the_close_commit_while_a_running_ranks_disk_refuses_a_repair() {
    let job = Job::start(&[1, 1], &[]);
    job.commit(1);
    // The limit leaves room for the saved state, and not for a block.
    job.limit(&[1], Resource::Fsize, Some(128 << 10));
    damage(&job, 1, "block-");
    wait_until(|| job.log(1).contains("cannot store them"));
    for step in 2..4 {
        assert!(matches!(job.fail(&job.all(), step), Fault::Disk { rank: Rank(1), .. }));
        assert_eq!(job.ask(&job.all(), Order::Gather(step)), Got::Done);
    }
    job.close();
}
