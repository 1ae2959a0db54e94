//! A disk that works, but takes longer over each sync than the log's election timeout. That may only cost time.

use crate::scenarios::recovery::job;
use crate::scenarios::*;
use coscatter_base::{Fault, Outcome};

/// From just under the election timeout of 700 ms to well over the job's timeout of 2 s.
const STALLS: [Duration; 6] = [ms(500), ms(800), ms(1100), ms(1500), ms(3000), ms(5000)];

#[test]
fn a_restarted_rank_joins_however_slow_the_disk_of_a_voter_that_the_log_needs() {
    for (stall, slow) in STALLS.into_iter().flat_map(|stall| [0, 2, 3].map(|slow| (stall, slow))) {
        // Of four voters one is dead, so the log needs all the others.
        let mut trial = job(&[0, 0, 1, 1], 0);
        trial.job.processes[slow].disk.stall = stall;
        trial.job.kill(1);
        restart(&mut trial.job, 1, Fate::Intact, false);
        trial.await_join(trial.job.newest(Rank(1)));
    }
}

#[test]
fn a_round_commits_however_slow_all_disks_are() {
    for stall in STALLS {
        let mut trial = job(&[0, 1, 2, 3, 4], 0);
        trial.job.processes.iter_mut().for_each(|process| process.disk.stall = stall);
        let round = trial.call();
        trial.commit(round).unwrap();
    }
}

/// The faults that a process has heard, in order.
fn faults(job: &Job, pid: usize) -> Vec<Fault> {
    let commit_state = &job.processes[pid].caller.commit_state;
    let fault = |round| match commit_state.outcome(Round(round)) {
        Some(Outcome::Failed(fault)) => Some(fault),
        _ => None,
    };
    (1..=commit_state.decided().0).filter_map(fault).collect()
}

/// "A slow disk only delays, however long each write takes", and promise 10.
#[test]
fn one_restart_on_slow_disks_founds_one_epoch() {
    for stall in [ms(4000), ms(10_000)] {
        let mut trial = job(&[0, 0, 1, 1], 0);
        trial.job.kill(1);
        restart(&mut trial.job, 1, Fate::Intact, false);
        [0, 2, 3, 4].into_iter().for_each(|pid| trial.job.processes[pid].disk.stall = stall);
        trial.pass_time(ms(600_000)).unwrap();
        let sooner = faults(&trial.job, 0).iter().filter(|it| it.is_restart()).count();
        trial.pass_time(ms(600_000)).unwrap();
        let later = faults(&trial.job, 0).iter().filter(|it| it.is_restart()).count();
        assert_eq!(later, 1, "with syncs of {stall:?}: {sooner} restarts in 10 minutes, and {later} in 20");
    }
}

/// How many rounds fail in the first five minutes after one restart, and in the next five, in which nothing happens.
fn failures_after_one_restart(stall: Duration) -> [u64; 2] {
    let mut trial = job(&[0, 1, 2], 0);
    trial.job.processes.iter_mut().for_each(|process| process.disk.stall = stall);
    trial.job.kill(2);
    restart(&mut trial.job, 2, Fate::Intact, false);
    [(); 2].map(|()| {
        let before = trial.job.judge.failures;
        (0..6).for_each(|_| trial.pass(ms(50_000)));
        trial.job.judge.failures - before
    })
}

#[test]
fn one_restart_does_not_fail_rounds_for_ever_if_a_sync_takes_over_10_s() {
    for stall in [ms(8000), ms(11_000), ms(30_000)] {
        let [first, later] = failures_after_one_restart(stall);
        assert_eq!(later, 0, "with syncs of {stall:?}, {first} rounds failed, and then {later} more");
    }
}
