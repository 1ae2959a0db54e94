//! Ranks are away while the callers are not in step: one retries alone, or is late to close.

use crate::scenarios::recovery::job;
use crate::scenarios::*;
use coscatter_base::{Fault, Outcome};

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
    (first.0..caller.next.0 - 1).map(|round| caller.commit_state.outcome(Round(round))).collect()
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
        let outcome = trial.job.processes[0].caller.commit_state.outcome(round);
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
        job.processes[1..7].iter().all(|it| it.caller.commit_state.outcome(round) == unreachable(7))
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
    let record = processes[0].caller.commit_state.kept()[0];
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

/// A job of 128 ranks on 32 hosts, in which the first rank of every other host has been dead for a while.
fn orphaned() -> (Trial, Vec<usize>) {
    let (mut trial, dead) =
        (job(&Vec::from_iter((0..128).map(|rank| rank / 4)), 0), Vec::from_iter((4..128).step_by(8)));
    dead.iter().for_each(|&pid| trial.job.kill(pid));
    trial.pass(ms(2000));
    (trial, dead)
}

#[test]
fn detached_ranks_post_nothing_that_the_seed_has_already() {
    let (mut trial, dead) = orphaned();
    trial.job.net.posted_bytes = 0;
    trial.pass(ms(5000));
    // A claim takes about 60 bytes, and a detached rank posts to the seed and to rank 0 twice a second.
    let each_second = trial.job.net.posted_bytes / (3 * dead.len()) / 5;
    assert!(each_second < 1500, "{each_second} bytes a second for each orphan");
}

/// The simulator charges nothing for a link, but among 2,048 real ranks these took rank 0 seconds.
#[test]
fn the_links_of_rank_0_do_not_grow_with_the_number_of_detached_ranks() {
    let (trial, dead) = orphaned();
    // One for each other host, and for each rank of its own.
    let (links, on_rails) = (trial.job.net.neighbours(0).len(), 31 + 3);
    assert!(links <= on_rails + dead.len(), "every orphan turns to rank 0, which has {links} links");
}

/// Among 2,048 real ranks, the news of 128 such deaths then takes up to 2 s.
#[test]
#[should_panic(expected = "links off the rails")]
fn known_issue_each_host_that_has_lost_its_first_rank_makes_a_new_link_to_rank_0() {
    let (trial, dead) = orphaned();
    let is_off_rails = |rank: &Rank| rank.index() >= 4 && !rank.index().is_multiple_of(4);
    let links = trial.job.net.neighbours(0).into_iter().filter(is_off_rails).count();
    assert!(links < dead.len() / 2, "{links} links off the rails");
}

/// With several ranks a host, the few claims in each post of the detached ranks' siblings are enough.
#[test]
fn a_rank_0_that_restarts_as_the_only_seed_among_hosts_of_one_rank_asks_for_the_roster() {
    let mut trial = job(&Vec::from_iter(0..128), 0);
    trial.job.kill(0);
    trial.pass(ms(1000));
    restart(&mut trial.job, 0, Fate::Intact, false);
    let took = trial.until("the join", |job| job.processes[128].caller.has_joined).unwrap();
    assert!(took < ms(5000), "{took:?}");
}

#[test]
fn a_rank_0_that_restarts_among_many_detached_ranks_as_the_only_seed_learns_the_roster_from_them() {
    let (mut trial, dead) = orphaned();
    trial.job.kill(0);
    trial.pass(ms(1000));
    dead.into_iter().chain([0]).for_each(|pid| restart(&mut trial.job, pid, Fate::Intact, false));
    let have_joined = |job: &Job| job.processes[128..].iter().all(|it| it.caller.has_joined);
    let took = trial.until("the joins", have_joined).unwrap();
    assert!(took < ms(5000), "{took:?}");
}

/// Promise 3: a block is *unavailable* only while its holders are silent, which outlasts a partition by at most 5 s.
#[test]
fn nobody_is_missed_5_s_after_a_partition_of_any_length_has_healed() {
    for lasts in (0..24).map(|nth| ms(2600 + 450 * nth)) {
        let mut trial = job(&[0, 0, 1, 1, 1, 2, 2, 3, 3, 3], 0);
        let cut = trial.sever(&[0], &[1, 2, 3]);
        trial.call();
        trial.pass(lasts);
        trial.job.net.heal(trial.now(), &cut);
        let nobody_is_missed = |job: &Job| {
            job.processes.iter().flat_map(|it| &it.node).all(|it| it.status().unreachable.is_empty())
        };
        assert!(!nobody_is_missed(&trial.job));
        trial.pass(ms(5000));
        for _ in 0..50 {
            assert!(nobody_is_missed(&trial.job), "after a partition of {lasts:?}");
            trial.pass(ms(100));
        }
    }
}

#[test]
fn a_kill_of_every_eighth_host_of_256_is_heard_within_1_s() {
    let mut trial = Trial::for_counting(256, 1, Policy::Adaptive, 64 << 20).unwrap();
    let round = trial.call();
    trial.commit(round).unwrap();
    (1..256).step_by(8).for_each(|pid| trial.job.kill(pid));
    trial.call();
    let have_heard = |job: &Job| job.judge.witnesses.iter().all(|it| !it.is_alive || it.blame.is_some());
    let took = trial.until("a failure", have_heard).unwrap();
    assert!(took < ms(1000), "{took:?}");
}

/// The cut-off side has missed rank 6 since long before its pause. Among 14 ranks it is no voter.
#[test]
fn a_pause_of_almost_the_timeout_as_a_partition_heals_gets_no_rank_of_the_larger_side_named() {
    // Among 14 ranks, only partitions of about 2 s had the paused rank named. Among 8, half of these did.
    for (ranks, lasts) in (0..12).flat_map(|nth| [8, 14].map(|it| (it, ms(600 + 300 * nth)))) {
        let mut trial = job(&Vec::from_iter((0..ranks).map(|rank| rank / 2)), 0);
        let cut = trial.sever(&[0], &[1, 2, 3, 4, 5, 6]);
        trial.call();
        trial.pass(lasts);
        trial.job.net.heal(trial.now(), &cut);
        trial.job.set_paused(6, true);
        trial.pass(ms(1950));
        trial.job.set_paused(6, false);
        trial.pass(ms(6000));
        let commit_state = &trial.job.processes[4].caller.commit_state;
        assert!((2..5).all(|round| commit_state.outcome(Round(round)) != unreachable(6)), "after {lasts:?}");
    }
}

#[test]
fn a_silent_host_is_named_in_time_though_its_parent_pauses_meanwhile() {
    // The timeout is 2 s. Host 7 has no voter, and hangs below rank 0.
    let mut trial = job(&Vec::from_iter((0..16).map(|rank| rank / 2)), 0);
    let (start, round) = (trial.now(), trial.call());
    [14, 15].into_iter().for_each(|pid| trial.job.set_paused(pid, true));
    trial.pass(ms(100));
    trial.job.set_paused(0, true);
    trial.pass(ms(1800));
    trial.job.set_paused(0, false);
    trial.until("a failure", |job| job.judge.witnesses[1].decided >= round).unwrap();
    assert_eq!(trial.job.processes[1].caller.commit_state.outcome(round), unreachable(14));
    assert!(trial.now() - start < ms(4000), "heard late: {:?}", trial.now() - start);
}

#[test]
fn a_silent_host_is_named_within_12_s_whenever_an_ancestor_pauses() {
    // Neither host 7 nor host 13 has a voter. Host 7 hangs below rank 0, and host 13 below rank 2, which hangs below rank 0.
    let scenario = Scenario::clone(&job(&Vec::from_iter((0..28).map(|rank| rank / 2)), 0).job.scenario);
    for (silent, paused) in [(14, 0), (26, 2), (26, 0)] {
        for (phase, after) in
            [0, 250, 500].into_iter().flat_map(|it| [100, 700, 1000, 1300].map(|after| (it, after)))
        {
            let mut trial = Trial::start(Scenario { timeout: ms(10_000), ..scenario.clone() }).unwrap();
            trial.pass(ms(1000 + phase));
            let (start, round) = (trial.now(), trial.call());
            [silent, silent + 1].into_iter().for_each(|pid| trial.job.set_paused(pid, true));
            trial.pass(ms(after));
            trial.job.set_paused(paused, true);
            trial.pass(ms(8000));
            trial.job.set_paused(paused, false);
            trial.until("a failure", |job| job.judge.witnesses[5].decided >= round).unwrap();
            assert_eq!(trial.job.processes[5].caller.commit_state.outcome(round), unreachable(silent));
            let took = trial.now() - start;
            assert!(took < ms(11_900), "{took:?}, with rank {paused} paused after {after} ms");
        }
    }
}

#[test]
fn a_detached_rank_hears_of_its_parents_death_within_1_s_whichever_of_its_siblings_are_dead_or_paused() {
    for is_killed in [true, false] {
        for others in [&[13][..], &[13, 14], &[14]] {
            // Host 3 has no voter.
            let mut trial = job(&Vec::from_iter((0..28).map(|rank| rank / 4)), 0);
            for &pid in others {
                if is_killed { trial.job.kill(pid) } else { trial.job.set_paused(pid, true) }
            }
            trial.job.kill(12);
            let round = trial.call();
            let took = trial.until("a failure", |job| job.judge.witnesses[15].decided >= round).unwrap();
            assert!(took < ms(1000), "{took:?} without {others:?}");
        }
    }
}

#[test]
fn all_detached_ranks_hear_within_1_s_of_a_parent_that_dies_before_it_passes_on_the_start_of_an_epoch() {
    // Host 3 has no voter, so only rank 13 asks the voters.
    let mut trial = job(&Vec::from_iter((0..28).map(|rank| rank / 4)), 0);
    let old = trial.job.processes[0].roster.clone().unwrap();
    let has_begun = |job: &Job, pid: usize| {
        job.processes[pid].roster.as_ref().is_some_and(|it| it.member_infos() != old.member_infos())
    };
    trial.job.kill(5);
    restart(&mut trial.job, 5, Fate::Intact, false);
    while !(0..28).any(|pid| has_begun(&trial.job, pid)) {
        trial.advance().unwrap();
    }
    assert!(!has_begun(&trial.job, 12));
    trial.job.kill(12);
    let round = trial.call();
    trial.job.habits.rest_after = Some(round.next());
    let have_heard = |job: &Job| {
        (13..16).all(|pid| job.judge.witnesses[pid].blame.is_some_and(|(_, named)| named == Rank(12)))
    };
    let took = trial.until("a failure", have_heard).unwrap();
    assert!(took < ms(1000), "{took:?}");
}

#[test]
fn all_detached_ranks_hear_within_1_s_whichever_of_them_hears_of_a_new_epoch_first() {
    for (slow, pause, steps) in [&[13][..], &[14], &[14, 15]]
        .into_iter()
        .flat_map(|slow| [50, 150, 300].map(|pause| (slow, ms(pause))))
        .flat_map(|(slow, pause)| [0, 1, 2].map(|steps| (slow, pause, steps)))
    {
        let mut trial = job(&Vec::from_iter((0..28).map(|rank| rank / 4)), 0);
        let old = trial.job.processes[0].roster.clone().unwrap();
        let has_begun = |job: &Job, pid: usize| {
            job.processes[pid].roster.as_ref().is_some_and(|it| it.member_infos() != old.member_infos())
        };
        trial.job.kill(5);
        restart(&mut trial.job, 5, Fate::Intact, false);
        // The parent dies before it has heard, as it hears, or once a child has.
        while ![0..28, 12..13, 14..16][steps].clone().any(|pid| has_begun(&trial.job, pid)) {
            trial.advance().unwrap();
        }
        trial.job.kill(12);
        let round = trial.call();
        trial.job.habits.rest_after = Some(round.next());
        slow.iter().for_each(|&pid| trial.job.set_paused(pid, true));
        trial.pass(pause);
        slow.iter().for_each(|&pid| trial.job.set_paused(pid, false));
        let have_heard = |job: &Job| {
            (13..16).all(|pid| job.judge.witnesses[pid].blame.is_some_and(|(_, named)| named == Rank(12)))
        };
        let took = pause + trial.until("a failure", have_heard).unwrap();
        assert!(took < ms(1000), "{took:?}, with {slow:?} paused for {pause:?}, in case {steps}");
    }
}
