//! Restarts that overlap a close.

use super::*;

/// Only this process calls `close`.
pub(super) fn close_alone(trial: &mut Trial, pid: Pid) {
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
    let cases = [(Stored, Fate::Empty), (Stored, Fate::Intact), (Bare, Fate::Empty)];
    for ((durability, fate), is_news_lost) in cases.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut trial = job_with(durability, &[0, 1, 2], 0);
        let (round, cut) = cut_off_in_a_close(&mut trial);
        // Until TCP gives up, what the others sent as they left may still arrive.
        if is_news_lost {
            trial.pass(ms(6000));
        }
        trial.job.permit = (durability == Stored).then_some(coscatter_base::Permit::Unspent);
        (0..2).for_each(|pid| restart(&mut trial.job, pid, fate, false));
        trial.job.net.heal(trial.now(), &cut);
        trial.pass(ms(10_000));
        // Only intact logs show that the close has gone through.
        let exit =
            if fate == Fate::Intact { Exit::Closed } else { Exit::Stopped(Stop::MayHaveClosed { round }) };
        let found = trial.job.processes[2].exit.clone().map(|(exit, _)| exit);
        assert!(found == Some(exit) || (found == Some(Exit::Closed) && !is_news_lost), "{found:?}");
        assert!(trial.job.processes[3].roster.is_none());

        trial.job.habits.close_at = None;
        restart(&mut trial.job, 2, fate, false);
        trial.await_join(3);
        let outcome = trial.job.processes[3].caller.commit_state.outcome(round);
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

/// Ranks 0, 2 and 4 of ten, three of the five voters, lose their disks while all others wait in `close`. Then all restart.
fn lose_most_voters_in_a_close(names_store: bool) -> Trial {
    let mut trial = job(&Vec::from_iter(0..10), 1).declaring_every_loss();
    trial.pass(ms(100));
    let survivors = [1, 3, 5, 6, 7, 8, 9];
    for pid in survivors {
        close_alone(&mut trial, pid);
        trial.job.processes[pid].node.as_mut().unwrap().set_names_store(names_store);
    }
    trial.job.habits.close_at = None;
    [0, 2, 4].into_iter().for_each(|pid| trial.job.kill(pid));
    [0, 2, 4].into_iter().for_each(|rank| _ = trial.start_afresh(rank, rank as usize));
    trial.pass(ms(5000));
    assert!(survivors.iter().all(|&pid| trial.stop_of(pid) == Some(Stop::MayHaveClosed { round: Round(2) })));
    assert!(survivors.iter().all(|&pid| trial.job.processes[pid].had_cause));
    (10..13).for_each(|pid| trial.job.kill(pid));
    trial.newest().into_iter().for_each(|pid| restart(&mut trial.job, pid, Fate::Intact, false));
    trial.pass(ms(5000));
    trial
}

#[test]
fn ranks_that_stop_in_a_close_still_vouch_for_the_results_in_named_stores() {
    let trial = lose_most_voters_in_a_close(true);
    for pid in trial.newest() {
        let caller = &trial.job.processes[pid].caller;
        assert_eq!((trial.stop_of(pid), caller.has_joined), (None, true));
        assert_eq!(caller.commit_state.last_commit(), Round(1));
    }
}

#[test]
fn temporary_stores_of_a_job_that_may_have_closed_are_not_resumed() {
    let trial = lose_most_voters_in_a_close(false);
    assert!(trial.newest().into_iter().all(|pid| matches!(trial.stop_of(pid), Some(Stop::LogLost { .. }))));
}

#[test]
fn a_close_fails_and_can_be_called_again_if_half_of_the_voters_crash_as_it_is_proposed() {
    use Durability::{Bare, Stored};
    for (durability, fate) in [(Stored, Fate::Intact), (Stored, Fate::Empty), (Bare, Fate::Empty)] {
        for places in [&[0, 1][..], &[0, 0, 0, 1, 1, 1]] {
            let (mut trial, size) = (job_with(durability, places, 0), places.len());
            trial.pass(ms(100));
            (1..size).for_each(|pid| close_alone(&mut trial, pid));
            (size / 2..size).for_each(|pid| trial.job.kill(pid));
            close_alone(&mut trial, 0);
            (size / 2..size).for_each(|pid| restart(&mut trial.job, pid, fate, false));
            assert!(!trial.job.has_cause(0, &Stop::MayHaveClosed { round: Round(2) }));
            trial.await_join(size);
            let commit_state = trial.job.processes[size].caller.commit_state.clone();
            assert!(matches!(commit_state.outcome(Round(2)), Some(Outcome::Failed(_))), "{commit_state:?}");
            trial.job.habits.rest_after = None;
            trial.call();
            let has_closed = |job: &Job, pid: Pid| matches!(job.processes[pid].exit, Some((Exit::Closed, _)));
            let all = trial.newest();
            trial.until("the close", |job| all.iter().all(|&pid| has_closed(job, pid))).unwrap();
        }
    }
}

#[test]
fn voters_on_copied_stores_fail_no_close_that_their_hung_predecessors_can_decide() {
    let mut trial = job(&[0, 0, 1], 1);
    trial.pass(ms(100));
    (1..3).for_each(|pid| close_alone(&mut trial, pid));
    (0..2).for_each(|pid| trial.job.set_paused(pid, true));
    trial.pass(ms(1500));
    for rank in 0..2 {
        let copy = Disk::of(trial.job.processes[rank].disk.image.copied());
        trial.job.start(Rank(rank as u32), 2, copy);
        trial.job.lose_disk(Rank(rank as u32), true);
    }
    trial.pass(ms(5000));
    assert_eq!(trial.stop_of(2), Some(Stop::MayHaveClosed { round: Round(2) }));
}

#[test]
fn ranks_that_have_missed_the_close_hear_it_from_the_logs_of_the_next_run() {
    // Of seven hosts, the fourth and the last have no voter. Each has a parent and its child.
    for late in [&[6, 7][..], &[2, 3], &[2, 3, 12, 13]] {
        let mut trial = job(&Vec::from_iter((0..14).map(|rank| rank / 2)), 0);
        let others = Vec::from_iter((0..14).filter(|pid| !late.contains(pid)));
        trial.pass(ms(100));
        (1..14).for_each(|pid| close_alone(&mut trial, pid));
        let hosts = Vec::from_iter(late.iter().map(|pid| pid / 2));
        let cut = trial.sever(&hosts, &Vec::from_iter((0..7).filter(|host| !hosts.contains(host))));
        trial.call();
        trial
            .until("the others to leave", |job| others.iter().all(|&pid| job.processes[pid].node.is_none()))
            .unwrap();
        trial.job.habits = Habits { depth: 1, rest_after: Some(Round(0)), ..Habits::default() };
        others.iter().for_each(|&pid| restart(&mut trial.job, pid, Fate::Intact, false));
        trial.job.net.heal(trial.now(), &cut);
        trial.pass(ms(5000));
        for &pid in late {
            let exit = &trial.job.processes[pid].exit;
            assert!(matches!(exit, Some((Exit::Closed, _))), "rank {pid} of {late:?}: {exit:?}");
            restart(&mut trial.job, pid, Fate::Intact, false);
        }
        trial.newest().into_iter().for_each(|pid| trial.await_join(pid));
    }
}

#[test]
fn a_stop_for_a_close_that_has_failed_is_caught_unless_that_rank_cannot_know() {
    for has_heard in [false, true] {
        let mut trial = job(&[0, 1, 2], 0);
        let stop = Stop::MayHaveClosed { round: Round(2) };
        trial.pass(ms(100));
        close_alone(&mut trial, 2);
        trial.job.habits.close_at = None;
        let cut = trial.sever(&[2], &[0, 1]);
        trial.until("a failure", |job| job.judge.failures > 0).unwrap();
        assert!(!trial.job.has_cause(2, &stop), "no voter has restarted");
        if has_heard {
            trial.job.net.heal(trial.now(), &cut);
            trial
                .until("the news", |job| job.processes[2].caller.commit_state.decided() >= Round(2))
                .unwrap();
        }
        trial.job.kill(0);
        trial.start_afresh(0, 0);
        assert!(!trial.job.has_cause(2, &stop), "most voters still run");
        assert!(!trial.job.has_cause(1, &stop), "it has not called `close`");
        trial.job.kill(1);
        trial.start_afresh(1, 1);
        assert_eq!(trial.job.has_cause(2, &stop), !has_heard);
        assert!(!trial.job.has_cause(2, &Stop::MayHaveClosed { round: Round(3) }));
    }
}
