//! Hosts of unequal speed, and how much each is given to merge.

use super::*;

const HOSTS: usize = 6;
const SLOW: usize = 4;
/// What a turn with work takes on cores that are the limit, and on those that are not.
const LIMITING: Duration = ms(12);
const AMPLE: Duration = us(20);

/// A job of one rank a host.
fn unstarted(turn: Duration, link_bytes_per_s: u64) -> Trial {
    let size = Size { hosts: HOSTS, writes: 150_000, policy: Policy::Adaptive, planted: None };
    let mut scenario = size.scenario((0..HOSTS).collect());
    (scenario.cells, scenario.hardware.link_bytes_per_s) = (600_000, link_bytes_per_s);
    scenario.terms.budget_bytes = Terms::min_budget_bytes(HOSTS as u32);
    let mut trial = Trial::start(scenario).unwrap();
    trial.job.net.machines.iter_mut().for_each(|machine| machine.turn = Some(turn));
    trial
}

/// The same after four steps.
fn job(turn: Duration, link_bytes_per_s: u64) -> Trial {
    let mut trial = unstarted(turn, link_bytes_per_s);
    assert_eq!(steps(&mut trial, 4), [1.0; 4], "it is not slow yet");
    trial
}

/// Runs steps, and gives the slow host's weight in each. The others may be late by chance, but never shed a whole share in all.
fn steps(trial: &mut Trial, count: usize) -> Vec<f64> {
    let step = |_| {
        trial.step().unwrap();
        let mut others: Vec<(u64, f64)> = trial.job.processes.iter().map(|it| it.merged).collect();
        let (merged, weight) = others.remove(SLOW);
        let shares: f64 = others.iter().map(|it| it.1).sum();
        assert!(shares > others.len() as f64 - 1.0, "{others:?}");
        let part = merged as f64 * shares / others.iter().map(|it| it.0).sum::<u64>() as f64;
        assert!((part - weight).abs() < 0.2, "it merged {part} at weight {weight}");
        weight
    };
    (0..count).map(step).collect()
}

#[test]
fn a_host_with_slow_cores_merges_less_from_the_third_step_until_it_has_recovered() {
    let mut trial = job(LIMITING, 1 << 30);
    trial.job.net.machines[SLOW].turn = Some(4 * LIMITING);
    assert_eq!(steps(&mut trial, 4), [1.0, 1.0, 0.05, 0.05]);
    trial.job.net.machines[SLOW].turn = Some(LIMITING);
    // A host that keeps step is not early, and regains only the tolerated delay: 15% of a share in each step.
    assert_eq!(steps(&mut trial, 8)[7], 1.0);
}

#[test]
fn a_host_that_is_slow_from_the_start_merges_less_from_the_second_step() {
    let mut trial = unstarted(LIMITING, 1 << 30);
    trial.job.net.machines[SLOW].turn = Some(4 * LIMITING);
    assert_eq!(steps(&mut trial, 3), [1.0, 0.05, 0.05]);
}

#[test]
fn a_host_with_a_slow_link_merges_less_until_it_has_recovered() {
    let mut trial = job(AMPLE, 4 << 20);
    trial.job.net.machines[SLOW].link_lag = 1;
    assert_eq!(steps(&mut trial, 4), [1.0, 1.0, 0.05, 0.05]);
    trial.job.net.machines[SLOW].link_lag = 0;
    assert_eq!(steps(&mut trial, 5)[2..], [1.0; 3]);
}

#[test]
fn slow_cores_that_keep_up_with_their_link_move_nothing() {
    let mut trial = job(AMPLE, 4 << 20);
    trial.job.net.machines[SLOW].turn = Some(3 * AMPLE);
    assert_eq!(steps(&mut trial, 3), [1.0; 3]);
}

#[test]
fn a_host_that_is_slow_for_one_step_at_a_time_moves_nothing() {
    let mut trial = job(LIMITING, 1 << 30);
    for times in [4, 1, 4, 1] {
        trial.job.net.machines[SLOW].turn = Some(times * LIMITING);
        assert_eq!(steps(&mut trial, 1), [1.0]);
    }
}

#[test]
fn short_rounds_say_nothing_about_a_host() {
    let mut trial = job(AMPLE, 1 << 30);
    trial.job.net.machines[SLOW].turn = Some(10 * AMPLE);
    for _ in 0..3 {
        steps(&mut trial, 1);
        assert!(trial.job.processes.iter().all(|process| process.merged.1 == 1.0));
    }
}
