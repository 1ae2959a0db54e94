//! A disk that works, but takes longer over each sync than the log's election timeout. That may only cost time.

use super::scenes::job;
use super::*;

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
