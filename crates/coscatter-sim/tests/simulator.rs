//! The simulator replays its seeds, its checks can fail, and costs grow with the hosts as they should.

use coscatter_base::{Bug, Policy, Rank};
use coscatter_sim::scenarios::{Costs, Size, Trial};
use coscatter_sim::{FaultMix, Options, RARE_PATHS, Report, run};
use std::time::Duration;

#[test]
fn a_seed_replays_frame_for_frame_and_no_two_seeds_run_alike() {
    let digests = || (0..40).map(|seed| run(seed, &Options::default()).digest).collect::<Vec<_>>();
    let (first, again) = (digests(), std::thread::spawn(digests).join().unwrap());
    assert_eq!(first, again);
    assert!(first.iter().all(|digest| first.iter().filter(|other| *other == digest).count() == 1));
}

/// The only test here that says how the exchange copes with a job. The scenarios set nothing but sizes.
#[test]
fn jobs_in_a_storm_commit_rounds_by_every_way_of_the_exchange() {
    let storm = Options { fault_mix: Some(FaultMix::Storm), ..Options::default() };
    for (options, seeds, mut paths) in [
        (storm, 200, vec!["narrowed passes", "streaming", "sorting"]),
        (Options { beyond_budget: true, ..storm }, 12, vec!["several passes", "streaming", "sorting"]),
        (Options { many_hosts: true, ..storm }, 10, vec!["relays", "rerouting"]),
    ] {
        let is_last = |seed| {
            let report = run(seed, &options);
            report.verdict.unwrap();
            paths.retain(|path| !RARE_PATHS.iter().zip(report.took).any(|it| it == (path, true)));
            paths.is_empty()
        };
        assert!((0..seeds).any(is_last), "no job took {paths:?} with {options:?}");
    }
}

/// Some seed must break `promise` with `bug`, and no promise without it.
fn is_caught(bug: Bug, fault_mix: FaultMix, promise: &str) -> Report {
    is_caught_with(bug, Options { fault_mix: Some(fault_mix), ..Options::default() }, promise)
}

fn is_caught_with(bug: Bug, sound: Options, promise: &str) -> Report {
    let planted = Options { planted: Some(bug), ..sound };
    let breaks =
        |report: &Report| report.verdict.as_ref().is_err_and(|it| format!("{it:#}").contains(promise));
    let mut runs = (0..5000).map(|seed| (seed, run(seed, &planted)));
    let (seed, report) = runs.find(|(_, report)| breaks(report)).expect("no seed shows the bug");
    println!(
        "{bug:?} shows at seed {seed}, after {} commits: {:#}",
        report.commits,
        report.verdict.as_ref().unwrap_err()
    );
    run(seed, &sound).verdict.unwrap();
    report
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs are planted only with debug assertions")]
fn a_doubled_frame_is_caught() {
    is_caught(Bug::DoubledFrame, FaultMix::Storm, "promise 1:");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs are planted only with debug assertions")]
fn an_inexact_sum_is_caught() {
    is_caught(Bug::InexactSum, FaultMix::Storm, "promise 1:");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs are planted only with debug assertions")]
fn a_read_of_an_uncommitted_block_is_caught() {
    is_caught(Bug::UncommittedRead, FaultMix::Storm, "promise 3:");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs are planted only with debug assertions")]
fn a_reused_voter_is_caught() {
    is_caught(Bug::ReusedVoter, FaultMix::Disaster, "promise 4:");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs are planted only with debug assertions")]
fn a_vote_before_the_sync_is_caught() {
    is_caught(Bug::VoteBeforeSync, FaultMix::Storm, "promise 13:");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs are planted only with debug assertions")]
fn a_failed_repair_that_is_taken_as_done_is_caught() {
    is_caught(Bug::FailedRepair, FaultMix::Storm, "promise 9:");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs are planted only with debug assertions")]
fn a_gathered_value_that_no_owner_gave_is_caught() {
    is_caught_with(Bug::HastyAnswer, Options { gathers: true, ..Options::default() }, "promise 23:");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs are planted only with debug assertions")]
fn a_vote_for_a_checkpoint_before_its_sync_is_caught() {
    is_caught_with(
        Bug::CheckpointBeforeSync,
        Options { checkpoints: true, ..Options::default() },
        "promise 27:",
    );
}

#[test]
fn jobs_in_a_storm_take_checkpoints_and_restore_from_them() {
    let options = Options { checkpoints: true, fault_mix: Some(FaultMix::Storm), ..Options::default() };
    let reports = Vec::from_iter((0..20).map(|seed| run(seed, &options)));
    assert!(reports.iter().filter(|it| it.checkpoints > 0 && it.restored > 0 && it.faults > 0).count() >= 10);
    reports.into_iter().for_each(|report| _ = report.verdict.unwrap());
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs are planted only with debug assertions")]
fn a_grant_to_a_spare_that_asks_no_holder_is_caught() {
    is_caught(Bug::HastyGrant, FaultMix::Spares, "leaves no holder");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs are planted only with debug assertions")]
fn a_livelock_is_caught() {
    is_caught(Bug::Livelock, FaultMix::Mild, "spinning");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs are planted only with debug assertions")]
fn a_busy_wait_is_caught_though_rounds_go_on_committing() {
    assert!(is_caught(Bug::BusyWait, FaultMix::Single, "spinning").commits > 3);
}

#[test]
#[cfg_attr(debug_assertions, ignore = "needs --release")]
fn a_release_build_ignores_every_planted_bug() {
    assert!(Bug::all().any(|bug| bug == Bug::ReusedVoter));
    for bug in Bug::all() {
        let (fault_mix, seeds) =
            if bug == Bug::ReusedVoter { (FaultMix::Disaster, 300) } else { (FaultMix::Storm, 20) };
        let digest = |seed, planted| {
            run(seed, &Options { fault_mix: Some(fault_mix), planted, ..Options::default() }).digest
        };
        (0..seeds).for_each(|seed| assert_eq!(digest(seed, Some(bug)), digest(seed, None), "{bug:?}"));
    }
}

const SIZE: Size = Size { hosts: 80, writes: 200, policy: Policy::Adaptive, planted: None };

fn costs(size: Size) -> Costs {
    let mut trial = Trial::join(size).unwrap();
    trial.step().unwrap();
    trial.step().unwrap()
}

#[test]
fn links_grow_with_the_hosts_and_control_messages_do_not() {
    let [small, large] = [80, 240].map(|hosts| costs(Size { hosts, ..SIZE }));
    // A rank of a host of two also speaks to the third seats of the other hosts.
    assert!(large.links <= 240 * 3 / 2 + 2, "{large}");
    assert!(large.control_messages <= small.control_messages * 3 / 2, "{small}\n{large}");
    if cfg!(debug_assertions) {
        let flat = costs(Size { hosts: 240, planted: Some(Bug::FlatTree), ..SIZE });
        assert!(flat.control_messages > 4 * large.control_messages, "{flat}\n{large}");
    }
}

#[test]
fn every_link_stays_near_its_floor_under_the_adaptive_plan_but_not_the_direct_one() {
    let size = Size { hosts: 40, writes: 40_000, ..SIZE };
    let [adaptive, direct] = [Policy::Adaptive, Policy::Direct].map(|policy| costs(Size { policy, ..size }));
    // The floor counts no indices or headers, for which half of the mean floor is allowed.
    let is_near =
        |costs: &Costs| costs.excess_bytes_per_host * (size.hosts as u64 - 1) <= costs.floor_bytes.1 / 2;
    assert!(is_near(&adaptive) && !is_near(&direct), "{adaptive}\n{direct}");
}

#[test]
fn a_dead_rank_and_then_a_dead_host_fail_the_round_everywhere_and_the_retries_commit() {
    let mut trial = Trial::join(SIZE).unwrap();
    trial.step().unwrap();
    for (whole_host, bound_s) in [(false, 1), (true, 12)] {
        let [refusal, retry] = trial.kill_and_retry(Rank(2), whole_host).unwrap();
        assert!(
            refusal <= Duration::from_secs(bound_s) && retry <= Duration::from_secs(5),
            "{refusal:?} {retry:?}"
        );
    }
}

#[test]
fn a_rank_whose_parent_dies_behind_a_detour_hears_of_it_with_the_others() {
    let mut trial = Trial::join(Size { hosts: 10, ..SIZE }).unwrap();
    // Host 1 has no voter, and its first rank is a child of rank 0, which leads.
    trial.cut([0, 1]);
    trial.step().unwrap();
    let [refusal, _] = trial.kill_and_retry(Rank(0), false).unwrap();
    assert!(refusal <= Duration::from_secs(3), "{refusal:?}");
}
