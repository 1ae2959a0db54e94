//! A restarted rank catches up, whatever its disk holds, and committed rounds read back the same.

use crate::harness::processes::Job;
use crate::harness::rank::{Got, Order};
use crate::harness::wait_until;
use coscatter::{Fault, Rank, Round};
use rustix::process::Resource;
use std::fs;
use std::time::Duration;

/// Restarts killed ranks after steps 1 and 2, and checks that the job has lost nothing and goes on.
#[track_caller]
pub fn restart_and_go_on(job: &mut Job, victims: &[usize]) {
    job.restart(victims);
    assert_eq!(job.ask(victims, Order::LastCommitted), Got::Commit { round: Round(2), tag: 2 });
    if victims != job.all() {
        job.hear_of_restart(victims, Round(2));
    }
    job.check_kept(Round(1), 1);
    job.check_kept(Round(2), 2);
    job.commit(3);
}

fn after_two_steps(shape: &[usize], settings: &[(&'static str, &str)]) -> Job {
    let job = Job::start(shape, settings);
    assert_eq!([job.commit(1), job.commit(2)], [Round(1), Round(2)]);
    job
}

/// Kills the first rank, then in another job the last, and lets `tamper` at its disk.
fn restart_after(tamper: impl Fn(&mut Job, usize)) {
    for victim in [0, 3] {
        let mut job = after_two_steps(&[2, 2], &[]);
        job.kill(&[victim]);
        tamper(&mut job, victim);
        restart_and_go_on(&mut job, &[victim]);
        job.close();
    }
}

#[test]
fn a_rank_restarts_with_its_disk_intact() {
    restart_after(|_, _| {});
}

#[test]
fn a_rank_restarts_with_an_empty_disk_on_another_host() {
    restart_after(|job, victim| {
        fs::remove_dir_all(job.store(victim)).unwrap();
        job.hosts[victim] = "spare".into();
    });
}

#[test]
fn a_rank_restarts_with_every_file_damaged() {
    restart_after(|job, victim| {
        for (path, mut bytes) in job.files(victim) {
            bytes.iter_mut().skip(17).step_by(4096).for_each(|byte| *byte ^= 0x10);
            fs::write(path, bytes).unwrap();
        }
    });
}

#[test]
fn a_rank_restarts_with_an_old_disk() {
    for victim in [0, 3] {
        let mut job = Job::start(&[2, 2], &[]);
        job.commit(1);
        job.pause(victim);
        let backup = job.files(victim);
        job.resume(victim);
        job.commit(2);
        job.kill(&[victim]);
        job.files(victim).iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
        backup.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        restart_and_go_on(&mut job, &[victim]);
    }
}

#[test]
fn the_rank_that_held_the_only_seed_restarts_at_once_and_takes_it_again() {
    for victim in 0..4 {
        let mut job = Job::start_from(victim, &[2, 2], &[]);
        assert_eq!([job.commit(1), job.commit(2)], [Round(1), Round(2)]);
        job.kill(&[victim]);
        restart_and_go_on(&mut job, &[victim]);
    }
}

#[test]
fn a_whole_host_restarts_with_empty_disks() {
    let mut job = after_two_steps(&[2, 2, 2], &[]);
    job.kill(&[0, 1]);
    [0, 1].into_iter().for_each(|rank| fs::remove_dir_all(job.store(rank)).unwrap());
    restart_and_go_on(&mut job, &[0, 1]);
}

#[test]
fn a_whole_job_restarts_after_a_crash_or_a_close() {
    for (shape, closed) in [(&[2, 2][..], false), (&[2, 2], true), (&[1], false)] {
        let mut job = after_two_steps(shape, &[]);
        if closed {
            job.close();
        }
        let all = job.all();
        job.kill(&all);
        restart_and_go_on(&mut job, &all);
        job.close();
    }
}

#[test]
fn a_close_that_went_through_is_no_failure_in_later_runs() {
    let mut job = after_two_steps(&[1, 1], &[]);
    let all = job.all();
    for _ in 0..2 {
        job.close();
        job.kill(&all);
        job.restart(&all);
        assert_eq!(job.ask(&all, Order::Outcome(Round(3))), Got::Done);
    }
}

#[test]
fn a_rank_of_another_job_on_an_empty_store_is_refused_by_a_running_job() {
    let mut job = after_two_steps(&[1, 1, 1], &[("COSCATTER_JOB", "tide")]);
    job.kill(&[2]);
    fs::remove_dir_all(job.store(2)).unwrap();
    job.set("COSCATTER_JOB", "ebb".into());
    job.spawn(2);
    let got = job.got(2);
    assert!(matches!(&got, Got::Other(text) if text.contains("of another job")), "{got:?}");
    job.kill(&[2]);
    job.set("COSCATTER_JOB", "tide".into());
    job.restart(&[2]);
    job.check_kept(Round(2), 2);
}

#[test]
fn copies_are_made_again_so_that_one_disk_after_another_can_be_lost() {
    let mut job = Job::start(&[1, 1, 1], &[]);
    let round = job.commit(1);
    for victim in [1, 2, 0, 1] {
        job.kill(&[victim]);
        fs::remove_dir_all(job.store(victim)).unwrap();
        job.restart(&[victim]);
        job.check_kept(round, 1);
    }
}

#[test]
fn survivors_hear_of_the_death_and_then_of_the_restart() {
    let mut job = after_two_steps(&[2, 2], &[]);
    job.kill(&[2]);
    assert_eq!(job.fail(&[0, 1, 3], 3), Fault::Unreachable { rank: Rank(2) });
    job.restart(&[2]);
    assert_eq!(job.ask(&[2], Order::LastCommitted), Got::Commit { round: Round(2), tag: 2 });
    // The death is no news any more, so nothing may come between it and the restart.
    assert_eq!(job.fail(&[0, 1, 3], 3), Fault::Restarted { ranks: vec![Rank(2)] });
    job.check_kept(Round(1), 1);
    job.check_kept(Round(2), 2);
    assert_eq!(job.commit(3), Round(5));
}

#[test]
fn a_store_in_the_launchers_folder_is_found_again_and_removed_at_close() {
    let root = tempfile::tempdir().unwrap();
    let folder = root.path().to_str().unwrap();
    let mut job =
        after_two_steps(&[1, 1], &[("COSCATTER_STORE", folder), ("TEMPORARY_COSCATTER_STORE", folder)]);
    let stores = || (0..2).filter(|rank| root.path().join(format!("rank-{rank}")).exists()).count();
    job.kill(&[0, 1]);
    assert_eq!(stores(), 2);
    restart_and_go_on(&mut job, &[0, 1]);
    job.close();
    assert_eq!(stores(), 0);
}

#[test]
fn a_block_whose_disk_and_copy_are_both_gone_is_lost_and_the_job_goes_on() {
    let mut job = Job::start(&[1; 5], &[]);
    let round = job.commit(1);
    job.kill(&[2, 3]);
    [2, 3].into_iter().for_each(|rank| fs::remove_dir_all(job.store(rank)).unwrap());
    job.restart_declaring(&[2, 3]);
    assert_eq!(job.ask(&[2], Order::Open(round)), Got::Lost(Rank(2)));
    assert_eq!(job.ask(&[0], Order::ReadAll(round)), Got::Lost(Rank(2)));
    job.check_block(3, 1, job.ask(&[3], Order::Open(round)));
    job.hear_of_restart(&[2, 3], round);
    job.commit(2);
}

#[test]
fn a_bare_block_dies_with_its_rank_and_reads_as_lost() {
    let mut job = Job::start(&[2, 2], &[("COSCATTER_DURABILITY", "bare")]);
    let round = job.commit(1);
    job.kill(&[3]);
    job.restart(&[3]);
    assert_eq!(job.ask(&[3], Order::LastCommitted), Got::Commit { round, tag: 1 });
    assert_eq!(job.ask(&[3], Order::Open(round)), Got::Lost(Rank(3)));
    assert_eq!(job.ask(&[0, 1, 2], Order::ReadAll(round)), Got::Lost(Rank(3)));
    job.hear_of_restart(&[3], round);
    job.commit(2);
    job.close();
}

/// Restarts `first` and holds up its founding, by a disk that cannot save. Then kills `victim`, and mends that disk.
fn kill_in_a_founding(shape: &[usize], first: &[usize], victim: usize) -> Job {
    let mut job = after_two_steps(shape, &[]);
    // Rank 5 and the last are no voters, and save only in a founding. It stays half done while the last cannot.
    let (state, last) = (job.store(5).join("state"), job.all().len() - 1);
    let before = fs::read(&state).unwrap();
    job.limit(&[last], Resource::Fsize, Some(0));
    job.kill(first);
    first.iter().for_each(|&rank| job.spawn(rank));
    wait_until(|| fs::read(&state).unwrap() != before);
    job.kill(&[victim]);
    job.limit(&[last], Resource::Fsize, None);
    job
}

#[test]
fn a_rank_killed_in_a_founding_fails_round_after_round_until_it_is_back() {
    for victim in [0, 2, 3] {
        let mut job = kill_in_a_founding(&[2, 2, 3], &[1], victim);
        let survivors = job.all_but(&[1, victim]);
        // Before that, rounds may have failed for the first death and for its restart.
        let named = Fault::Unreachable { rank: Rank(victim as u32) };
        assert!((0..4).any(|_| job.fail(&survivors, 3) == named));
        let mut again = job.fail(&survivors, 3);
        // If the victim had promised before it died, rank 1 gets in once the disk is mended, and that may be just now.
        if again == (Fault::Restarted { ranks: vec![Rank(1)] }) {
            again = job.fail(&survivors, 3);
            assert_eq!(again, named);
        }
        assert!([named, Fault::Unreachable { rank: Rank(1) }].contains(&again), "{again:?}");
        job.check_read(&survivors, Round(2), 2);

        job.restart(&[victim]);
        assert_eq!(job.got(1), Got::Joined { restarted: true });
        let is_told = |fault: Fault| fault.is_restart() && fault.ranks().contains(&Rank(victim as u32));
        let failure = || match job.ask(&survivors, Order::Step(3)) {
            Got::Failed { round, fault, .. } => (round, fault),
            other => panic!("{other:?}"),
        };
        let (last, _) =
            std::iter::repeat_with(failure).take(4).find(|(_, fault)| is_told(fault.clone())).unwrap();
        // If rank 1 got in without the victim, it has those failures still to hear.
        let is_ours = |round: &u64| matches!(job.ask(&[0], Order::Outcome(Round(*round))), Got::Failed { fault: Fault::Restarted { ranks }, .. } if ranks.contains(&Rank(1)));
        let joined_at = (3..=last.0).find(is_ours).unwrap();
        (joined_at..last.0).for_each(|_| _ = job.fail(&[1], 3));
        job.check_kept(Round(2), 2);
        assert_eq!(job.commit(3), last.next());
        job.close();
    }
}

#[test]
fn a_rank_killed_in_a_founding_without_a_log_is_named_by_those_in_doubt_and_all_go_on_after_its_restart() {
    // Of ten hosts, the even ones have the voters, and the odd ones their copies.
    for (first, victim) in [([2, 4, 6], 0), ([2, 4, 6], 8), ([0, 4, 6], 2)] {
        let mut job = kill_in_a_founding(&[1; 10], &first, victim);
        let survivors = job.all_but(&[&first[..], &[victim]].concat());
        let mut doubt = job.ask(&survivors, Order::StepWithin(3, Duration::from_secs(5)));
        // The old epoch may have noticed one of the first deaths before the others.
        if matches!(doubt, Got::Failed { fault: Fault::Unreachable { rank }, .. } if first.contains(&rank.index()))
        {
            doubt = job.ask(&survivors, Order::StepWithin(3, Duration::from_secs(5)));
        }
        let Got::InDoubt(round, named) = doubt else { panic!("{doubt:?}") };
        assert!(named.contains(&Rank(victim as u32)), "{named:?}");
        job.check_read(&survivors, Round(2), 2);

        job.restart(&[victim]);
        first.iter().for_each(|&rank| assert_eq!(job.got(rank), Got::Joined { restarted: true }));
        let outcome = job.ask(&job.all(), Order::Outcome(round));
        let Got::Failed { mut fault, .. } = outcome else { panic!("{outcome:?}") };
        // The voters that were left may have had such a failure in their logs, undecided.
        if matches!(fault, Fault::Unreachable { rank } if first.contains(&rank.index())) {
            fault = job.fail(&survivors, 3);
        }
        // If the first founding got as far as its charter, it has failed a round of its own.
        if fault == (Fault::Restarted { ranks: first.iter().map(|&rank| Rank(rank as u32)).collect() }) {
            fault = job.fail(&survivors, 3);
        }
        assert!(fault.is_restart() && fault.ranks().contains(&Rank(victim as u32)), "{fault:?}");
        job.check_kept(Round(2), 2);
        job.commit(3);
        job.close();
    }
}

#[test]
fn a_restarted_rank_that_cannot_join_names_the_rank_that_is_still_dead() {
    for (dead, restarted) in [(5, 0), (2, 5), (0, 4)] {
        let mut job = after_two_steps(&[2, 2, 2], &[]);
        job.kill(&[dead, restarted]);
        job.set("COSCATTER_JOIN_TIMEOUT", "5s".into());
        job.spawn(restarted);
        let expected = coscatter::Error::JoinTimeout { missing: vec![Rank(dead as u32)] };
        assert_eq!(job.got(restarted), Got::Other(expected.to_string()));
    }
}

#[test]
fn a_restarted_rank_names_the_dead_one_also_if_the_seed_is_its_child_and_misses_nobody_else() {
    let mut job = Job::start_from(5, &[2, 2, 2], &[]);
    assert_eq!([job.commit(1), job.commit(2)], [Round(1), Round(2)]);
    job.kill(&[0, 4]);
    job.set("COSCATTER_JOIN_TIMEOUT", "5s".into());
    job.spawn(4);
    let expected = coscatter::Error::JoinTimeout { missing: vec![Rank(0)] };
    assert_eq!(job.got(4), Got::Other(expected.to_string()));
}

#[test]
fn a_woken_older_process_is_shut_out() {
    // Its successor must reach a seed (promise 9), so the only one is any rank's but the sleeper's.
    (0..3).for_each(shuts_out_a_woken_rank_3);
}

#[test]
fn a_woken_older_process_that_holds_the_only_seed_lets_its_successor_in_and_is_shut_out() {
    let mut job = Job::start_from(3, &[2, 2], &[("COSCATTER_TIMEOUT", "2s")]);
    assert_eq!([job.commit(1), job.commit(2)], [Round(1), Round(2)]);
    job.pause(3);
    job.move_aside(3, 4);
    fs::rename(job.store(3), job.store(4)).unwrap();
    job.spawn(3);
    std::thread::sleep(Duration::from_secs(3));
    job.resume(4);
    assert_eq!(job.got(3), Got::Joined { restarted: true });
    job.hear_of_restart(&[3], Round(2));
    let got = job.ask(&[4], Order::Step(3));
    assert!(matches!(&got, Got::Other(text) if text.contains("shut out")), "{got:?}");
    job.check_kept(Round(1), 1);
    job.check_kept(Round(2), 2);
    job.commit(3);
    job.close();
}

fn shuts_out_a_woken_rank_3(seed_holder: usize) {
    let mut job = Job::start_from(seed_holder, &[2, 2], &[("COSCATTER_TIMEOUT", "2s")]);
    assert_eq!([job.commit(1), job.commit(2)], [Round(1), Round(2)]);
    job.pause(3);
    job.move_aside(3, 4);
    fs::rename(job.store(3), job.store(4)).unwrap();
    restart_and_go_on(&mut job, &[3]);
    job.resume(4);
    let got = job.ask(&[4], Order::Step(3));
    assert!(matches!(&got, Got::Other(text) if text.contains("shut out")), "{got:?}");
    job.commit(1);
    job.close();
}

/// What docs/running.md tells users to ask of a scheduler that sums resident sizes.
#[test]
fn a_rank_maps_half_a_budget_for_each_neighbour_however_often_they_restart() {
    let mut job = Job::start(&[3], &[("COSCATTER_BUDGET", "256MiB")]);
    for (step, victim) in (1..).zip([1, 2, 1, 2]) {
        let round = job.commit(step);
        job.kill(&[victim]);
        job.restart(&[victim]);
        job.hear_of_restart(&[victim], round);
    }
    job.commit(5);
    let maps = fs::read_to_string(format!("/proc/{}/maps", job.pid(0).as_raw_nonzero())).unwrap();
    let bytes = |line: &str| {
        let mut ends = line.split([' ', '-']).map(|it| u64::from_str_radix(it, 16).unwrap());
        let (start, end) = (ends.next().unwrap(), ends.next().unwrap());
        end - start
    };
    let mapped: u64 =
        maps.lines().filter(|it| it.contains(" r--s ") && it.contains("coscatter-pool")).map(bytes).sum();
    assert!((128 << 20..=2 * (128 << 20)).contains(&mapped), "{mapped} bytes of two neighbours' pools");
    job.close();
}
