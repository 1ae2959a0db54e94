//! Checkpoints, and rounds with many buckets, take millions of steps. That is no spinning, but a rank that never sleeps still is.

use crate::Options;
use crate::disk::Health;
use crate::scenarios::*;
use crate::spin::Spin;

fn many_buckets() -> Scenario {
    let any = Scenario::new(0, &Options { many_buckets: true, ..Options::default() });
    let (size, budget_bytes) = (24, 128 << 10);
    Scenario {
        fault_mix: FaultMix::Storm,
        faults: 0,
        places: Vec::from_iter((0..size).map(|rank| rank / 4)),
        seeds: vec![0],
        job_config: JobConfig {
            size: size as u32,
            budget_bytes,
            durability: Durability::Stored,
            policy: Policy::Dealt,
            ..any.job_config
        },
        habits: Habits { depth: 1, rest_after: Some(Round(0)), ..Habits::default() },
        cells: size as u64 * budget_bytes / 12,
        writes: 500 * size,
        ..any
    }
}

#[test]
fn a_round_of_many_buckets_makes_up_for_its_steps_also_if_it_fails_on_a_full_disk() {
    let mut trial = Trial::start(many_buckets()).unwrap();
    // The first round also makes the links.
    let round = trial.call();
    trial.commit(round).unwrap();
    trial.job.processes[8].disk.health = Health::Full;
    trial.job.judge.bad_disks.insert(Rank(8));
    trial.call();
    let (mut spin, mut steps) = (Spin::default(), 0);
    spin.step(&trial.job);
    while trial.job.judge.failures == 0 {
        trial.advance().unwrap();
        spin.step(&trial.job);
        steps += 1;
    }
    assert!(steps > 100_000 && spin.steps_ahead < steps / 4, "{} of {steps} steps", spin.steps_ahead);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs are planted only with debug assertions")]
fn a_busy_wait_among_many_buckets_is_caught_though_rounds_go_on_committing() {
    // The faults keep the job going for some seconds.
    let habits = Habits { depth: 1, think: ms(600), ..Habits::default() };
    let (fault_mix, planted) = (FaultMix::Single, Some(Bug::BusyWait));
    let report = crate::run_scenario(Scenario { fault_mix, faults: 8, habits, planted, ..many_buckets() }, 0);
    assert!(report.commits > 0 && format!("{:#}", report.verdict.unwrap_err()).contains("spinning"));
}

/// Its budget leaves records of 512 bytes.
fn only_checkpoints() -> Scenario {
    Scenario { checkpoint_percent: 100, ..idle(vec![0, 0, 1, 1, 2, 2, 3, 3], Policy::Direct, 128 << 10) }
}

#[test]
fn under_a_budget_that_a_user_can_set_checkpoints_earn_no_steps_and_their_fetch_no_time() {
    let mut scenario = only_checkpoints();
    scenario.job_config.budget_bytes = JobConfig::min_budget_bytes(scenario.job_config.size);
    let mut trial = Trial::start(scenario).unwrap();
    trial.job.judge.checkpoints.prescribed = Some((0..8).map(|rank| (Rank(rank), 200_000)).collect());
    let mut spin = Spin::default();
    spin.steps_ahead = 1000;
    let round = trial.call();
    trial.commit(round).unwrap();
    spin.step(&trial.job);
    assert_eq!((spin.steps_ahead, trial.job.time_to_fetch_checkpoint()), (1001, Duration::ZERO));
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs are planted only with debug assertions")]
fn a_livelock_is_caught_after_checkpoints_have_committed() {
    let (habits, planted) = (Habits { depth: 1, think: ms(100), ..Habits::default() }, Some(Bug::Livelock));
    let report = crate::run_scenario(Scenario { habits, planted, ..only_checkpoints() }, 0);
    assert!(report.checkpoints > 0 && format!("{:#}", report.verdict.unwrap_err()).contains("spinning"));
}

#[test]
fn checkpoints_make_up_for_their_steps() {
    let mut trial = Trial::start(only_checkpoints()).unwrap();
    trial.call();
    trial.job.habits.rest_after = None;
    let (mut spin, mut steps) = (Spin::default(), 0);
    while trial.job.judge.checkpoints.taken.len() < 10 {
        trial.advance().unwrap();
        spin.step(&trial.job);
        steps += 1;
    }
    assert!(steps > 100_000 && spin.steps_ahead < steps / 4, "{} of {steps} steps", spin.steps_ahead);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs are planted only with debug assertions")]
fn a_busy_wait_is_caught_though_checkpoints_go_on_committing() {
    let (habits, planted) = (Habits { depth: 1, think: ms(600), ..Habits::default() }, Some(Bug::BusyWait));
    let report = crate::run_scenario(Scenario { faults: 8, habits, planted, ..only_checkpoints() }, 0);
    assert!(report.checkpoints > 3 && format!("{:#}", report.verdict.unwrap_err()).contains("spinning"));
}
