//! Restarts that overlap a close.

use super::*;

/// Only this process calls `close`.
fn close_alone(trial: &mut Trial, pid: Pid) {
    let round = trial.job.processes[pid].caller.next;
    (trial.job.habits.close_at, trial.job.habits.rest_after) = (Some(0), Some(round));
    trial.job.attend(Due::Caller(pid)).unwrap();
    trial.job.habits.rest_after = Some(Round(0));
    assert!(!trial.job.processes[pid].caller.is_idle());
    trial.pass(ms(100));
}

/// Rank 2 calls `close`, and is cut off before the others do. Gives the close's round and the cut.
fn cut_off_in_a_close(trial: &mut Trial) -> (Round, Cut) {
    trial.pass(ms(100));
    close_alone(trial, 2);
    let (cut, round) = (trial.sever(&[2], &[0, 1]), trial.call());
    trial.until("the others to leave", |job| (0..2).all(|pid| job.processes[pid].node.is_none())).unwrap();
    assert!((0..2).all(|pid| matches!(trial.job.processes[pid].exit, Some((Exit::Closed, _)))));
    (round, cut)
}

#[test]
fn a_rank_that_has_missed_the_close_takes_no_part_in_the_next_run() {
    use Durability::{Bare, Stored};
    for (durability, fate) in [(Stored, Fate::Empty), (Stored, Fate::Intact), (Bare, Fate::Empty)] {
        let mut trial = job_with(durability, &[0, 1, 2], 0);
        let (round, cut) = cut_off_in_a_close(&mut trial);
        (0..2).for_each(|pid| restart(&mut trial.job, pid, fate, false));
        trial.job.net.heal(trial.now(), &cut);
        trial.pass(ms(10_000));
        assert_eq!(trial.stop_of(2), Some(Stop::MayHaveClosed { round }));
        assert!(trial.job.processes[3].roster.is_none());

        trial.job.habits.close_at = None;
        restart(&mut trial.job, 2, fate, false);
        trial.await_join(3);
        let outcome = trial.job.processes[3].caller.ledger.outcome(round);
        assert_eq!(outcome, (fate == Fate::Intact).then_some(Outcome::Closed));
    }
}

#[test]
fn a_close_that_some_survivor_has_not_called_fails_when_most_voters_restart() {
    let mut trial = job_with(Durability::Bare, &[0, 1, 2, 3, 4], 2);
    trial.pass(ms(100));
    close_alone(&mut trial, 2);
    for pid in [0, 1, 3] {
        trial.job.kill(pid);
        restart(&mut trial.job, pid, Fate::Empty, false);
    }
    trial.await_join(5);
    assert!((0..5).all(|rank| trial.stop_of(trial.job.newest(Rank(rank))).is_none()));
}
