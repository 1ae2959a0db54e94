//! Ranks are away while the callers are not in step: one retries alone, or is late to close.

use super::scenes::job;
use super::*;
use coscatter_core::model::{Fault, Outcome};

/// The failures that `caller` hears while it alone calls again and again for 6 s, after 6 s of the same.
fn lone_retries(mut trial: Trial, caller: usize) -> Vec<Option<Outcome>> {
    trial.job.processes.iter_mut().for_each(|process| process.caller.is_resting = true);
    trial.job.processes[caller].caller.is_resting = false;
    trial.call();
    trial.job.habits.rest_after = None;
    trial.pass(ms(6000));
    let first = trial.job.processes[caller].caller.next;
    trial.pass(ms(6000));
    let caller = &trial.job.processes[caller].caller;
    (first.0..caller.next.0 - 1).map(|round| caller.ledger.outcome(Round(round))).collect()
}

fn unreachable(rank: usize) -> Option<Outcome> {
    Some(Outcome::Failed(Fault::Unreachable { rank: Rank(rank as u32) }))
}

#[test]
fn a_rank_that_retries_alone_hears_a_failure_each_second_wherever_it_and_the_absent_one_are() {
    let places = Vec::from_iter((0..22).map(|rank| rank / 2));
    for (victim, caller) in [(6, 3), (21, 19), (2, 21), (19, 7), (5, 0)] {
        for is_killed in [true, false] {
            let mut trial = job(&places, 0);
            if is_killed {
                trial.job.kill(victim)
            } else {
                trial.job.set_paused(victim, true)
            }
            let heard = lone_retries(trial, caller);
            let is_right = heard.len() >= 6 && heard.iter().all(|it| *it == unreachable(victim));
            assert!(is_right, "without rank {victim}, rank {caller} heard {heard:?}");
        }
    }
}

#[test]
fn a_rank_that_retries_alone_hears_failures_also_while_a_silent_one_holds_up_a_restart() {
    for caller in [0, 1, 2, 5, 6, 7] {
        let mut trial = job(&[0, 0, 1, 1, 2, 2, 3, 3], 0);
        trial.job.kill(4);
        trial.job.set_paused(3, true);
        trial.pass(ms(300));
        restart(&mut trial.job, 4, Fate::Intact, false);
        let heard = lone_retries(trial, caller);
        let is_right =
            heard.len() >= 6 && heard.iter().all(|it| [unreachable(3), unreachable(4)].contains(it));
        assert!(is_right, "rank {caller} heard {heard:?}");
    }
}

#[test]
fn however_many_ranks_are_back_a_failure_and_the_status_name_one_that_is_not() {
    let mut trial = job(&Vec::from_iter((0..7 * 17).map(|rank| rank / 17)), 0);
    // Neither host has a voter.
    let (back, dead) = (3 * 17..4 * 17, 6 * 17..7 * 17);
    back.clone().chain(dead.clone()).for_each(|pid| trial.job.kill(pid));
    trial.pass(ms(2000));
    back.for_each(|pid| restart(&mut trial.job, pid, Fate::Intact, false));
    trial.pass(ms(2000));
    for _ in 0..3 {
        let round = trial.call();
        trial.until("a failure", |job| job.judge.witnesses[0].decided >= round).unwrap();
        let outcome = trial.job.processes[0].caller.ledger.outcome(round);
        assert!(dead.clone().any(|rank| outcome == unreachable(rank)), "{outcome:?}");
    }
    let named = trial.job.processes[0].node.as_ref().unwrap().status().unreachable;
    assert!(!named.is_empty() && named.iter().all(|rank| dead.contains(&rank.index())), "{named:?}");
}

#[test]
fn a_crash_late_in_a_long_close_fails_it_and_leaves_nobody_in_doubt() {
    let mut trial = job(&[0, 0, 1, 1, 2, 2, 3, 3], 0);
    trial.job.processes[0].caller.is_resting = true;
    trial.job.habits.close_at = Some(2);
    let round = trial.call();
    trial.pass(4 * trial.job.scenario.timeout);
    trial.job.kill(7);
    let has_heard = |job: &Job| {
        assert!(job.processes.iter().all(|it| !it.caller.is_abandoned), "a close is in doubt");
        job.processes[1..7].iter().all(|it| it.caller.ledger.outcome(round) == unreachable(7))
    };
    trial.until("a failure", has_heard).unwrap();
}

#[test]
fn a_partner_that_has_restarted_serves_its_copy_while_it_waits_for_the_owner() {
    let mut trial = job(&[0, 0, 1, 1, 2, 2, 3, 3], 0);
    // Rank 7 keeps the copy of rank 5, and rank 1 that of rank 7.
    trial.job.kill(5);
    trial.pass(ms(1000));
    trial.job.kill(7);
    restart(&mut trial.job, 7, Fate::Intact, false);
    trial.pass(ms(1000));
    let Job { processes, agenda, judge, .. } = &mut trial.job;
    let record = processes[0].caller.ledger.kept()[0];
    (0..20).for_each(|_| processes[0].caller.read(&mut agenda.rng, judge, record, true));
    trial.job.agenda.after(Duration::ZERO, Due::Caller(0));
    let took = trial.until("the reads", |job| !job.processes[0].caller.has_errands()).unwrap();
    assert!(took < ms(2000), "{took:?}");
}

#[test]
fn a_rank_whose_store_took_a_second_to_open_names_only_the_missing_one_at_once() {
    let mut trial = job(&[0, 1, 2, 3, 4, 5], 1);
    (0..6).for_each(|pid| trial.job.kill(pid));
    (1..6).for_each(|pid| restart(&mut trial.job, pid, Fate::Intact, false));
    // Its age counts from the call of `join`, and so does its timeout.
    let late = trial.job.newest(Rank(5));
    trial.job.set_paused(late, true);
    trial.pass(ms(1000));
    trial.job.set_paused(late, false);
    trial.pass(ms(20));
    assert_eq!(trial.job.processes[late].node.as_ref().unwrap().status().unreachable, [Rank(0)]);
}

#[test]
fn two_seeds_do_not_go_on_telling_each_other_that_ranks_are_missing_which_have_come() {
    let scenario = Scenario::clone(&job(&[0, 1, 2, 3, 4, 5], 1).job.scenario);
    let mut trial = Trial::start(Scenario { seeds: vec![1, 2], ..scenario }).unwrap();
    (0..6).for_each(|pid| trial.job.kill(pid));
    for pids in [1..4, 4..6] {
        pids.for_each(|pid| restart(&mut trial.job, pid, Fate::Intact, false));
        trial.pass(ms(1500));
    }
    for rank in (1..6).map(Rank) {
        let status = trial.job.processes[trial.job.newest(rank)].node.as_ref().unwrap().status();
        assert_eq!(status.unreachable, [Rank(0)], "at rank {rank}");
    }
}
