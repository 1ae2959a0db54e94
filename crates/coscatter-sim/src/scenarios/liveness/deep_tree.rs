//! Faults in the smallest job whose tree has three levels of hosts, so that news passes two inner hosts.

use crate::scenarios::*;
use coscatter_base::{Fault, Outcome};

const HOSTS: usize = 274;
/// A way from the root, rank 0, down to a leaf. None of the three is a voter.
const UPPER: usize = 1;
const LOWER: usize = 9;
const LEAF: usize = 73;

fn deep_job() -> Trial {
    let topology = Topology::new(0..HOSTS);
    let way = std::iter::successors(Some(Rank(LEAF as u32)), |&rank| topology.parent(rank));
    assert_eq!(Vec::from_iter(way.map(Rank::index)), [LEAF, LOWER, UPPER, 0]);
    let mut trial = Trial::for_counting(HOSTS, 1, Policy::Adaptive, 64 << 20).unwrap();
    let round = trial.call();
    trial.commit(round).unwrap();
    trial
}

/// How long it takes until all but the `victims` have heard that `round` has failed for one of them.
fn time_until_named(trial: &mut Trial, round: Round, victims: &[usize]) -> Duration {
    let others = || (0..HOSTS).filter(|rank| !victims.contains(rank));
    let have_heard = |job: &Job| others().all(|rank| job.judge.witnesses[rank].decided >= round);
    let took = trial.until("a failure", have_heard).unwrap();
    let outcome = trial.job.processes[HOSTS - 1].caller.commit_state.outcome(round);
    let Some(Outcome::Failed(Fault::Unreachable { rank })) = outcome else { panic!("{outcome:?}") };
    assert!(victims.contains(&rank.index()), "rank {rank} is named, and none of {victims:?}");
    took
}

fn deaths_are_heard_and_the_retry_commits(victims: &[usize], bound: Duration) {
    let mut trial = deep_job();
    victims.iter().for_each(|&pid| trial.job.kill(pid));
    let round = trial.call();
    let took = time_until_named(&mut trial, round, victims);
    assert!(took < bound, "the deaths of {victims:?} are heard after {took:?}");
    let start = trial.now();
    victims.iter().for_each(|&pid| restart(&mut trial.job, pid, Fate::Empty, false));
    let is_whole = |job: &Job| {
        job.judge.witnesses.iter().all(|it| it.decided > round && job.processes[it.pid].caller.has_joined)
    };
    trial.until("the joins", is_whole).unwrap();
    let retry = trial.call();
    trial.commit(retry).unwrap();
    assert!(trial.now() - start < ms(5000), "{victims:?} are back after {:?}", trial.now() - start);
}

#[test]
fn a_death_on_any_level_is_heard_within_1_s_and_the_retry_commits_within_5_s() {
    for victim in [UPPER, LOWER, LEAF] {
        deaths_are_heard_and_the_retry_commits(&[victim], ms(1000));
    }
}

#[test]
fn a_leaf_hears_within_1_s_that_its_parent_and_grandparent_have_died() {
    deaths_are_heard_and_the_retry_commits(&[UPPER, LOWER], ms(1000));
}

#[test]
fn a_leaf_hears_within_3_s_that_all_its_ancestors_have_died_with_the_leader() {
    deaths_are_heard_and_the_retry_commits(&[0, UPPER, LOWER], ms(3000));
}

#[test]
fn silent_hosts_on_any_levels_are_named_within_12_s_and_the_retry_commits() {
    for victims in [&[UPPER][..], &[LOWER], &[LEAF], &[UPPER, LOWER]] {
        let mut trial = deep_job();
        victims.iter().for_each(|&pid| trial.job.set_paused(pid, true));
        let round = trial.call();
        let took = time_until_named(&mut trial, round, victims);
        assert!(took < ms(12_000), "{victims:?} are named after {took:?}");
        victims.iter().for_each(|&pid| trial.job.set_paused(pid, false));
        trial.pass(ms(4000));
        let retry = trial.call();
        trial.commit(retry).unwrap();
    }
}

#[test]
fn a_silent_leaf_is_named_within_12_s_whichever_ancestor_pauses_meanwhile() {
    for paused in [0, UPPER, LOWER] {
        let mut trial = deep_job();
        trial.job.set_paused(LEAF, true);
        let (start, round) = (trial.now(), trial.call());
        trial.pass(ms(700));
        trial.job.set_paused(paused, true);
        trial.pass(ms(8000));
        trial.job.set_paused(paused, false);
        time_until_named(&mut trial, round, &[LEAF]);
        assert!(trial.now() - start < ms(12_000), "{:?} with {paused} paused", trial.now() - start);
    }
}

#[test]
fn a_round_commits_and_a_death_is_heard_within_1_s_though_every_link_of_a_way_is_cut() {
    let mut trial = deep_job();
    [[0, UPPER], [UPPER, LOWER], [LOWER, LEAF]].into_iter().for_each(|hosts| trial.cut(hosts));
    let round = trial.call();
    trial.commit(round).unwrap();
    trial.job.kill(LEAF + 1);
    let round = trial.call();
    let took = time_until_named(&mut trial, round, &[LEAF + 1]);
    assert!(took < ms(1000), "{took:?}");
}
