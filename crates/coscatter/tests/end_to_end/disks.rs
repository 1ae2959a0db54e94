//! Disks that are full, failing or gone cost rounds or time, and nothing that has committed.

use crate::harness::processes::Job;
use crate::harness::rank::{Got, Order};
use crate::harness::{PATIENCE, wait_until};
use coscatter::{Fault, Rank, Round};
use rustix::process::Resource;
use std::fs;
use std::time::{Duration, Instant};

#[test]
fn a_full_disk_fails_the_round_cleanly_and_the_retry_commits_once_there_is_room() {
    for victim in [0, 2] {
        let job = Job::start(&[1, 1, 1], &[]);
        let (round, files) = (job.commit(1), job.files(victim).len());
        // Room for the saved state, and not for a block.
        job.limit(&[victim], Resource::Fsize, Some(128 << 10));
        let fault = job.fail(&job.all(), 2);
        assert!(
            matches!(&fault, Fault::Disk { rank, error } if rank.index() == victim && error.contains("large"))
        );
        job.check_kept(round, 1);
        job.limit(&[victim], Resource::Fsize, None);
        job.commit(2);
        assert_eq!(job.files(victim).len(), files + 2, "the failed round left something behind");
        job.close();
    }
}

#[test]
fn a_store_that_vanishes_fails_the_round_and_a_restart_mends_it() {
    let mut job = Job::start(&[1, 1, 1], &[]);
    let round = job.commit(1);
    job.pause(2);
    fs::remove_dir_all(job.store(2)).unwrap();
    job.resume(2);
    assert!(matches!(job.fail(&job.all(), 2), Fault::Disk { rank: Rank(2), .. }));
    job.check_read(&job.all(), round, 1);
    job.kill(&[2]);
    job.restart(&[2]);
    job.hear_of_restart(&[2], round.next());
    job.check_kept(round, 1);
    job.commit(2);
}

#[test]
fn a_disk_that_is_full_for_every_rank_fails_round_after_round_even_in_a_world_of_one() {
    for shape in [&[1][..], &[2], &[2, 2]] {
        let job = Job::start(shape, &[]);
        let round = job.commit(1);
        job.limit(&job.all(), Resource::Fsize, Some(128 << 10));
        for _ in 0..3 {
            assert!(matches!(job.fail(&job.all(), 2), Fault::Disk { .. }));
        }
        job.check_kept(round, 1);
        job.close();
    }
}

#[test]
fn a_few_voters_that_cannot_even_save_the_log_fail_round_after_round() {
    let job = Job::start(&[1, 1, 1, 1, 1], &[]);
    let round = job.commit(1);
    job.limit(&[0, 3], Resource::Fsize, Some(0));
    for _ in 0..3 {
        assert!(matches!(job.fail(&job.all(), 2), Fault::Disk { rank: Rank(0 | 3), .. }));
    }
    job.check_kept(round, 1);
    job.limit(&[0, 3], Resource::Fsize, None);
    job.commit(2);
    job.close();
}

#[test]
fn rounds_fail_cleanly_as_long_as_one_voter_can_save_the_log() {
    for (shape, victims) in [(&[1, 1][..], &[1][..]), (&[2, 2], &[0, 1]), (&[2, 2, 2], &[0, 1, 2, 4])] {
        let mut job = Job::start(shape, &[]);
        let round = job.commit(1);
        job.limit(victims, Resource::Fsize, Some(0));
        let faults = [(); 3].map(|_| job.fail(&job.all(), 2));
        let names_a_victim =
            |fault: &Fault| matches!(fault, Fault::Disk { rank, .. } if victims.contains(&rank.index()));
        assert!(faults.iter().all(names_a_victim), "{faults:?}");
        job.check_kept(round, 1);

        job.kill(&job.all());
        job.restart(&job.all());
        for (failed, fault) in (2..).map(Round).zip(faults).take(2) {
            let outcome = job.ask(&job.all(), Order::Outcome(failed));
            assert!(matches!(&outcome, Got::Failed { fault: same, .. } if *same == fault), "{outcome:?}");
        }
        assert!(job.commit(2) > Round(4));
        job.close();
    }
}

#[test]
fn a_close_waits_for_most_voters_disks_and_names_those_that_fail() {
    for (shape, victims) in [(&[1, 1][..], &[1][..]), (&[2, 2, 2], &[1, 2, 4])] {
        let job = Job::start(shape, &[("COSCATTER_DEADLINE", "6s")]);
        job.commit(1);
        job.limit(victims, Resource::Fsize, Some(0));
        assert!(matches!(job.fail(&job.all(), 2), Fault::Disk { .. }));
        job.limit(victims, Resource::Fsize, None);
        assert_eq!(job.commit(2), Round(3));
        job.limit(victims, Resource::Fsize, Some(0));
        let named = victims.iter().map(|&rank| Rank(rank as u32)).collect();
        assert_eq!(job.ask(&job.all(), Order::Close), Got::InDoubt(Round(4), named));
        job.limit(victims, Resource::Fsize, None);
        assert_eq!(job.ask(&job.all(), Order::Outcome(Round(4))), Got::Done);
    }
}

#[test]
fn with_no_disk_left_one_round_fails_and_the_retry_names_the_voters_until_they_are_mended() {
    for shape in [&[1][..], &[1, 1], &[2, 2, 2]] {
        let job = Job::start(shape, &[]);
        let round = job.commit(1);
        job.limit(&job.all(), Resource::Fsize, Some(0));
        assert!(matches!(job.fail(&job.all(), 2), Fault::Disk { .. }));
        // Of six ranks, the last is no voter.
        let named = job.all().into_iter().take(5).map(|rank| Rank(rank as u32)).collect();
        let doubt = job.ask(&job.all(), Order::StepWithin(2, Duration::from_secs(6)));
        assert_eq!(doubt, Got::InDoubt(Round(3), named));
        job.check_kept(round, 1);
        job.limit(&job.all(), Resource::Fsize, None);
        let outcome = job.ask(&job.all(), Order::Outcome(Round(3)));
        assert!(matches!(outcome, Got::Failed { fault: Fault::Disk { .. }, .. }), "{outcome:?}");
        assert_eq!(job.commit(2), Round(4));
        job.close();
    }
}

#[test]
fn a_failure_that_no_disk_could_take_is_still_one_after_a_restart_of_the_whole_job() {
    let mut job = Job::start(&[2, 1], &[]);
    let round = job.commit(1);
    job.limit(&job.all(), Resource::Fsize, Some(0));
    assert!(matches!(job.fail(&job.all(), 2), Fault::Disk { .. }));
    job.kill(&job.all());
    job.restart(&job.all());
    assert!(matches!(job.ask(&job.all(), Order::Outcome(round.next())), Got::Failed { .. }));
    job.check_kept(round, 1);
    assert_eq!(job.commit(2), Round(3));
    job.close();
}

#[test]
fn a_lowered_limit_on_descriptors_does_not_end_a_rank_when_another_restarts_on_a_new_host() {
    let mut job = Job::start(&[2, 2], &[]);
    let round = job.commit(1);
    job.limit(&[1], Resource::Nofile, Some(48));
    job.kill(&[3]);
    job.hosts[3] = "spare".into();
    job.restart(&[3]);
    job.limit(&[1], Resource::Nofile, rustix::process::getrlimit(Resource::Nofile).current);
    job.hear_of_restart(&[3], round);
    job.commit(2);
    job.check_kept(round, 1);
}

#[test]
fn a_copy_that_cannot_be_loaded_for_want_of_descriptors_is_kept() {
    let mut job = Job::start(&[1, 1, 1], &[]);
    let round = job.commit(1);
    job.kill(&[1]);
    fs::remove_dir_all(job.store(1)).unwrap();
    let usual = rustix::process::getrlimit(Resource::Nofile).current;
    job.limit(&[2], Resource::Nofile, Some(3));
    job.order(&[0], Order::ReadAll(round));
    wait_until(|| job.log(2).contains("(os error 24), in"));
    job.limit(&[2], Resource::Nofile, usual);
    assert!(matches!(job.got(0), Got::Values(_)));
    job.restart(&[1]);
    job.check_kept(round, 1);
}

#[test]
fn a_limit_on_the_size_of_files_that_comes_at_any_moment_of_a_join_ends_no_rank() {
    for _ in 0..20 {
        let mut job = Job::new(&[1, 1], &[("COSCATTER_DURABILITY", "bare"), ("COSCATTER_LOG", "off")]);
        job.spawn(0);
        job.spawn(1);
        let began = Instant::now();
        while !job.has_answered(1) {
            assert!(began.elapsed() < PATIENCE, "rank 1 never joined");
            [Some(0), None].into_iter().for_each(|bytes| job.limit(&[1], Resource::Fsize, bytes));
        }
        assert_eq!(job.agreed(&[0, 1]), Got::Joined { restarted: false });
        assert_eq!(job.ask(&[0, 1], Order::Spin(1)), Got::Done);
    }
}
