//! Promise 9 for a rank that leaves a job's only host, and so must fetch a copy of every other rank's blocks.
//!
//! A seed came upon this scene by chance. Any change deals a seed's faults afresh, so here it is staged.

use crate::Options;
use crate::scenarios::*;

/// The simulated time from the restart until the next commit, on the hardware of a seed with one host.
fn move_rank_0(seed: u64, fault_mix: FaultMix) -> Result<Duration> {
    let scenario = Scenario::new(seed, &Options { fault_mix: Some(fault_mix), ..Options::default() });
    let habits = Habits { depth: 1, rest_after: Some(Round(0)), ..Habits::default() };
    let mut trial = Trial::start(Scenario { habits, fault_mix: FaultMix::Single, ..scenario })?;
    for _ in 0..trial.job.scenario.job_config.keep {
        let round = trial.call();
        trial.commit(round)?;
    }
    let (start, failed) = (trial.now(), trial.job.judge.witnesses[0].decided.next());
    trial.job.kill(0);
    let disk = std::mem::take(&mut trial.job.processes[0].disk);
    trial.job.start(Rank(0), 1, disk);
    trial.call();
    trial.until("the restart", |job| {
        job.judge.witnesses.iter().all(|it| it.decided >= failed && job.processes[it.pid].caller.has_joined)
    })?;
    let JobConfig { size, keep, .. } = trial.job.scenario.job_config;
    assert_eq!(trial.job.processes[trial.job.newest(Rank(0))].disk.image.sealed.len() as u32, size * keep);
    let retry = trial.call();
    trial.commit(retry)?;
    Ok(trial.now() - start)
}

#[test]
fn a_rank_with_seven_primaries_behind_narrow_sockets_commits_within_5_s_of_its_restart() {
    let time = move_rank_0(4263, FaultMix::CrashInRecovery).unwrap();
    println!("{time:?}");
    assert!(time <= ms(5000), "{time:?}");
}

#[test]
fn a_rank_with_23_primaries_waits_only_for_its_own_slow_disk() {
    let time = move_rank_0(58371, FaultMix::DuplicateRank).unwrap();
    println!("{time:?}");
    // The mean sync takes 100 ms, and so does a holder's load.
    assert!(time <= ms(5000) + 23 * 8 * ms(100), "{time:?}");
}
