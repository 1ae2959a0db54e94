//! A scene that seeds seldom stage, and whose flaw the judge would let pass.

use super::*;
use coscatter_base::{Fault, Outcome};

fn wait(trial: &mut Trial, time: Duration) -> Result<()> {
    let end = trial.now() + time;
    trial.job.agenda.after(time, Due::Umpire);
    while trial.now() < end {
        trial.advance()?;
    }
    Ok(())
}

/// Restarts rank 3, and freezes rank 0's host for 12 s, `delay` after the first rank was asked for its promise.
///
/// Gives whom each failure as *restarted* names, and whether the handover was decided during the freeze.
fn freeze_in_a_recovery(delay: Duration) -> Result<(Vec<Vec<Rank>>, bool)> {
    let mut trial = Trial::join(Size { hosts: 5, writes: 100, policy: Policy::Adaptive, planted: None })?;
    let restarts = |job: &Job, pid: usize| {
        let commit_state = &job.processes[pid].caller.commit_state;
        let named = |round| match commit_state.outcome(Round(round)) {
            Some(Outcome::Failed(Fault::Restarted { ranks })) => Some(ranks),
            _ => None,
        };
        Vec::from_iter((1..=commit_state.decided().0).filter_map(named))
    };
    trial.step()?;
    trial.job.kill(3);
    restart(&mut trial.job, 3, Fate::Intact, false);
    (trial.job.awaited, trial.job.cued_by) = (Some((Cue::Save, 0)), None);
    while trial.job.cued_by.is_none() {
        trial.advance()?;
    }
    wait(&mut trial, delay)?;
    // A frozen host takes no packets, so the news is not yet there when it wakes.
    let cut = Cut { sides: [vec![0], (1..5).collect()], one_way: false, refuses: false };
    trial.job.net.cuts.push(cut.clone());
    (0..2).for_each(|pid| trial.job.set_paused(pid, true));
    wait(&mut trial, ms(12_000))?;
    let was_missed = restarts(&trial.job, 0).len() < restarts(&trial.job, 2).len();
    trial.job.net.heal(trial.job.agenda.now, &cut);
    (0..2).for_each(|pid| trial.job.set_paused(pid, false));
    wait(&mut trial, ms(15_000))?;
    Ok((restarts(&trial.job, 0), was_missed))
}

#[test]
fn a_rank_0_that_sleeps_through_a_handover_founds_no_second_epoch() {
    let mut missed = 0;
    for delay in (0..40).map(|nth| us(100 * nth)) {
        let (restarts, was_missed) = freeze_in_a_recovery(delay).unwrap();
        assert_eq!(restarts, [[Rank(3)]], "frozen after {delay:?}");
        missed += u32::from(was_missed);
    }
    assert!(missed > 0, "no freeze fell between the order to hand over and the decision");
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

/// The exception of promise 10, and "the rank is named".
#[test]
fn a_rank_0_that_is_cut_off_through_a_handover_founds_no_second_epoch() {
    for delay in (0..40).map(|nth| us(100 * nth)) {
        let size = Size { hosts: 5, writes: 100, policy: Policy::Adaptive, planted: None };
        let mut trial = Trial::join(size).unwrap();
        trial.step().unwrap();
        trial.job.kill(3);
        restart(&mut trial.job, 3, Fate::Intact, false);
        (trial.job.awaited, trial.job.cued_by) = (Some((Cue::Save, 0)), None);
        trial.step_until(|job| job.cued_by.is_some());
        trial.pass_time(delay).unwrap();
        let cut = trial.sever(&[0], &[1, 2, 3, 4]);
        trial.pass_time(ms(12_000)).unwrap();
        trial.job.net.heal(trial.now(), &cut);
        trial.pass_time(ms(15_000)).unwrap();
        let restarts = Vec::from_iter(faults(&trial.job, 0).into_iter().filter(Fault::is_restart));
        assert_eq!(restarts, [Fault::Restarted { ranks: vec![Rank(3)] }], "after {delay:?}");
    }
}
