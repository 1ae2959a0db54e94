//! Hosts of unequal speed, and how much each is given to merge.

use crate::scenarios::*;

const HOSTS: usize = 6;
const SLOW: usize = 4;
/// What a turn with work takes on cores that are the limit, and on those that are not.
const LIMITING: Duration = ms(12);
const AMPLE: Duration = us(20);

/// A job of one rank a host, that has run two steps.
fn job(turn: Duration, link_bytes_per_s: u64) -> Trial {
    job_of(1, turn, link_bytes_per_s)
}

fn job_of(seed: u64, turn: Duration, link_bytes_per_s: u64) -> Trial {
    let size = Size { hosts: HOSTS, writes: 150_000, policy: Policy::Adaptive, planted: None };
    let mut scenario = Scenario { seed, ..size.scenario((0..HOSTS).collect()) };
    (scenario.cells, scenario.hardware.link_bytes_per_s) = (600_000, link_bytes_per_s);
    scenario.job_config.budget_bytes = small_budget_bytes(HOSTS);
    let mut trial = Trial::start(scenario).unwrap();
    trial.job.net.machines.iter_mut().for_each(|machine| machine.turn = Some(turn));
    assert_eq!(steps(&mut trial, 2), [false; 2], "equal hosts have equal weights");
    trial
}

/// Runs steps, and says for each whether the slow host was spared. No other may be.
fn steps(trial: &mut Trial, count: usize) -> Vec<bool> {
    let step = |_| {
        trial.step().unwrap();
        let mut others: Vec<(u64, f64)> = trial.job.processes.iter().map(|it| it.merged).collect();
        let (merged, weight) = others.remove(SLOW);
        assert!(others.iter().all(|&(_, weight)| weight == 1.0), "{others:?}");
        let part = merged as f64 * others.len() as f64 / others.iter().map(|it| it.0).sum::<u64>() as f64;
        assert!((part - weight).abs() < 0.2, "it merged {part} at weight {weight}");
        weight < 1.0
    };
    (0..count).map(step).collect()
}

#[test]
fn a_host_with_slow_cores_merges_less_from_the_third_step_until_it_has_recovered() {
    let mut trial = job(LIMITING, 1 << 30);
    trial.job.net.machines[SLOW].turn = Some(4 * LIMITING);
    assert_eq!(steps(&mut trial, 4), [false, false, true, true]);
    trial.job.net.machines[SLOW].turn = Some(LIMITING);
    assert_eq!(steps(&mut trial, 3), [true, false, false]);
}

/// A job in which a link has been slow for four steps, and has just recovered.
fn after_a_slow_link(seed: u64) -> Trial {
    let mut trial = job_of(seed, AMPLE, 4 << 20);
    trial.job.net.machines[SLOW].link_lag = 1;
    assert_eq!(steps(&mut trial, 4), [false, false, true, true]);
    trial.job.net.machines[SLOW].link_lag = 0;
    trial
}

#[test]
fn so_does_a_host_with_a_slow_link() {
    let mut trial = after_a_slow_link(1);
    assert_eq!(steps(&mut trial, 1), [true]);
    // A host that only keeps step regains a tenth of its share each time.
    let is_whole = (0..12).any(|_| {
        trial.step().unwrap();
        trial.job.processes[SLOW].merged.1 == 1.0
    });
    assert!(is_whole, "it is spared for good");
}

/// So it is in about every other job.
#[test]
fn in_some_job_a_host_has_all_its_work_back_one_step_after_its_link_has_recovered() {
    let recovers_at_once = |seed| {
        let mut trial = after_a_slow_link(seed);
        [true, false, false].into_iter().all(|is_any_spared| {
            trial.step().unwrap();
            trial.job.processes.iter().any(|it| it.merged.1 < 1.0) == is_any_spared
        })
    };
    assert!((1..=12).any(recovers_at_once));
}

/// It gets all back only if it ends among the first, but a spared host has the most to send.
#[test]
#[should_panic(expected = "still spared")]
fn known_issue_a_host_whose_link_has_recovered_can_be_spared_for_several_more_steps() {
    for seed in 1..=16 {
        assert_eq!(steps(&mut after_a_slow_link(seed), 3), [true, false, false], "still spared");
    }
}

#[test]
fn slow_cores_that_keep_up_with_their_link_move_nothing() {
    let mut trial = job(AMPLE, 4 << 20);
    trial.job.net.machines[SLOW].turn = Some(3 * AMPLE);
    assert_eq!(steps(&mut trial, 3), [false; 3]);
}

#[test]
fn a_host_that_is_slow_for_one_step_at_a_time_moves_nothing() {
    let mut trial = job(LIMITING, 1 << 30);
    for times in [4, 1, 4, 1] {
        trial.job.net.machines[SLOW].turn = Some(times * LIMITING);
        assert_eq!(steps(&mut trial, 1), [false]);
    }
}

#[test]
fn short_rounds_say_nothing_about_a_host() {
    let mut trial = job(AMPLE, 1 << 30);
    trial.job.net.machines[SLOW].turn = Some(10 * AMPLE);
    assert_eq!(steps(&mut trial, 3), [false; 3]);
}
