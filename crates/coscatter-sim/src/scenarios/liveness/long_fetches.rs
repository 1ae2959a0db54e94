//! Promise 9 allows a recovery the time of its fetch. The umpire must allow that, and no more.

use crate::scenarios::*;
use crate::umpire::{Ending, Umpire};

/// Rank 5 leaves the only host, and so must hold every block of a checkpoint. Its connections carry about 30 kB a second.
///
/// Gives the umpire's verdict and its time. From `hangs_at` on, that rank does nothing.
fn verdict(hangs_at: Duration) -> (Result<Ending>, Duration) {
    let mut scenario = idle(vec![0; 18], Policy::Direct, 128 << 10);
    scenario.hardware = Hardware { latency: ms(20), socket_bytes: 1024, ..scenario.hardware };
    let mut trial =
        Trial::start(Scenario { checkpoint_percent: 100, timeout: ms(1000), ..scenario }).unwrap();
    trial.job.judge.checkpoints.prescribed = Some((0..18).map(|rank| (Rank(rank), 110_000)).collect());
    let saved = trial.call();
    trial.job.judge.checkpoints.until = Some(saved);
    trial.commit(saved).unwrap();
    trial.job.kill(5);
    let (pid, job) = (trial.start_afresh(5, 1), &mut trial.job);
    let mut umpire = Umpire::new(job);
    loop {
        let due = job.agenda.advance().unwrap();
        if due == Due::Umpire {
            if let Some(verdict) = umpire.attend(job, true).transpose() {
                return (verdict, job.agenda.now);
            }
            job.judge.checkpoints.until = Some(saved);
            job.set_paused(pid, job.agenda.now >= hangs_at);
            (0..job.processes.len()).for_each(|pid| job.agenda.after(Duration::ZERO, Due::Caller(pid)));
        }
        job.attend(due).unwrap();
    }
}

#[test]
fn a_job_is_not_stuck_while_a_checkpoint_crosses_a_narrow_connection() {
    let (verdict, time) = verdict(Duration::MAX);
    assert_eq!(verdict.unwrap(), Ending::Closed);
    assert!(time > ms(45_000), "{time:?}");
}

/// Without a fetch, the limit is 38 s from the umpire's first look, at 1 s.
#[test]
fn a_fetch_that_has_stopped_is_allowed_no_more_time() {
    let (verdict, time) = verdict(ms(3000));
    assert!(verdict.unwrap_err().to_string().contains("stuck") && time < ms(41_500), "{time:?}");
}

/// On the only host it took milliseconds. Now all copies cross narrow connections.
#[test]
fn a_checkpoint_is_allowed_about_the_time_that_it_takes_after_a_rank_has_moved() {
    let mut scenario = idle(vec![0; 6], Policy::Direct, 128 << 10);
    scenario.hardware = Hardware { latency: ms(2), socket_bytes: 1024, ..scenario.hardware };
    let mut trial = Trial::start(Scenario { checkpoint_percent: 100, ..scenario }).unwrap();
    trial.job.kill(5);
    let pid = trial.start_afresh(5, 1);
    trial.until("the join", |job| job.processes[pid].caller.has_joined).unwrap();
    trial.pass(ms(100));
    let (start, round) = (trial.now(), trial.call());
    trial.commit(round).unwrap();
    let (took, allowed) = (trial.now() - start, Trial::time_undisturbed(&mut trial.job, round).unwrap());
    assert!((took / 2..took * 2).contains(&allowed), "{allowed:?} for a round of {took:?}");
}
