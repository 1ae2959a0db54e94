//! Under load, connections and processes stall for seconds with no fault. A way may be left only for one that does better.

use crate::scenarios::*;

const HOSTS: usize = 8;

/// A job whose steps keep its links full for seconds. One host has slow cores. Hosts are unequal, so some ranks relay.
fn loaded(seed: u64, link_bytes_per_s: u64) -> Trial {
    let size = Size { hosts: HOSTS, writes: 20_000, policy: Policy::Adaptive, planted: None };
    let mut scenario = size.scenario((0..HOSTS).flat_map(|host| vec![host; 2 + host % 2]).collect());
    (scenario.seed, scenario.hardware.link_bytes_per_s) = (seed, link_bytes_per_s);
    let mut trial = Trial::start(scenario).unwrap();
    trial.job.net.machines[5].turn = Some(ms(20));
    trial
}

/// Runs a step, and calls `meanwhile` once its links are full. Gives the resends and the detours of all ranks.
fn repairs(mut trial: Trial, meanwhile: impl FnOnce(&mut Trial)) -> [u64; 2] {
    let round = trial.call();
    trial.pass_time(ms(600)).unwrap();
    meanwhile(&mut trial);
    trial.commit(round).unwrap();
    [0, 1].map(|kind| trial.job.processes.iter().map(|process| process.repairs[kind]).sum())
}

fn lossy(seed: u64) -> Trial {
    let mut trial = loaded(seed, 100_000);
    trial.job.net.loss = Some(6);
    trial
}

#[test]
fn a_step_whose_connections_back_off_for_seconds_has_no_resends_or_detours() {
    let counts: [_; 8] = std::array::from_fn(|seed| repairs(lossy(seed as u64), |_| {}));
    assert_eq!(counts, [[0; 2]; 8]);
}

#[test]
fn steps_of_other_seeds_whose_connections_back_off_have_no_resends_or_detours() {
    let repaired = Vec::from_iter((8..108).filter(|&seed| repairs(lossy(seed), |_| {}) != [0; 2]));
    assert_eq!(repaired, [0; 0]);
}

#[test]
fn a_step_whose_connections_back_off_now_and_then_has_no_resends_or_detours() {
    let counts: [_; 8] = std::array::from_fn(|seed| {
        let mut trial = loaded(seed as u64, 500_000);
        trial.job.net.loss = Some(50);
        repairs(trial, |_| {})
    });
    assert_eq!(counts, [[0; 2]; 8]);
}

fn starve(trial: &mut Trial, pids: std::ops::Range<usize>, time: Duration) {
    pids.clone().for_each(|pid| trial.job.set_paused(pid, true));
    trial.pass_time(time).unwrap();
    pids.for_each(|pid| trial.job.set_paused(pid, false));
}

#[test]
fn a_step_in_which_a_relay_is_starved_for_1400_ms_has_no_resends_or_detours() {
    // Every rank of a host of two, and of a host of three.
    let counts: [_; 5] = std::array::from_fn(|pid| {
        repairs(loaded(pid as u64, 500_000), |trial| starve(trial, pid..pid + 1, ms(1400)))
    });
    assert_eq!(counts, [[0; 2]; 5]);
}

#[test]
fn a_step_in_which_a_relay_is_starved_for_3_s_commits_and_leaves_no_resends_or_detours_to_the_next() {
    let counts: [_; 5] = std::array::from_fn(|pid| {
        let mut trial = loaded(pid as u64, 500_000);
        let round = trial.call();
        trial.pass_time(ms(600)).unwrap();
        starve(&mut trial, pid..pid + 1, ms(3000));
        trial.commit(round).unwrap();
        repairs_of_a_later_step(trial)
    });
    assert_eq!(counts, [[0; 2]; 5]);
}

#[test]
fn a_step_soon_after_heavy_loss_has_no_resends_or_detours() {
    let counts: [_; 8] = std::array::from_fn(|seed| {
        let mut trial = lossy(seed as u64);
        trial.step().unwrap();
        trial.job.net.loss = None;
        trial.pass_time(ms(10_000)).unwrap();
        // A round's statistics would count those 10 s too, in which ways come back.
        let so_far = |trial: &Trial| {
            let all = trial.job.processes.iter().flat_map(|it| &it.node).map(|it| it.traffic());
            all.fold([0; 2], |[resends, detours], it| [resends + it.resends, detours + it.detours])
        };
        let before = so_far(&trial);
        trial.step().unwrap();
        [0, 1].map(|kind| so_far(&trial)[kind] - before[kind])
    });
    assert_eq!(counts, [[0; 2]; 8]);
}

/// Ways have had a timeout in which to come back.
fn repairs_of_a_later_step(mut trial: Trial) -> [u64; 2] {
    trial.pass_time(ms(10_000)).unwrap();
    trial.job.processes.iter_mut().for_each(|process| process.repairs = [0; 2]);
    repairs(trial, |_| {})
}

/// No other way would reach its ranks.
#[test]
fn a_step_in_which_a_host_is_starved_for_3_s_has_no_resends_or_detours() {
    let counts = [0..2, 2..5, 5..7]
        .map(|pids| repairs(loaded(pids.start as u64, 500_000), |trial| starve(trial, pids, ms(3000))));
    assert_eq!(counts, [[0; 2]; 3]);
}

#[test]
fn a_cut_among_such_stalls_is_still_gone_round() {
    let [resends, detours] = repairs(lossy(1), |trial| trial.cut([1, 2]));
    assert!(resends > 0 && detours > 0);
}

/// Searches and trials cost something even if no way is left. Without them, the mean is about 22 s.
#[test]
fn steps_whose_connections_all_back_off_for_seconds_commit_in_little_more_time_than_without_detours() {
    let mean = (0..108).map(|seed| lossy(seed).step().unwrap().time).sum::<Duration>() / 108;
    assert!(mean < ms(25_000), "{mean:?}");
}

#[test]
fn a_distant_host_is_not_taken_for_a_long_queue() {
    let size = Size { hosts: 4, writes: 400_000, policy: Policy::Adaptive, planted: None };
    let mut scenario = size.scenario((0..8).map(|rank| rank / 2).collect());
    (scenario.cells, scenario.job_config.budget_bytes) = (2_000_000, 256 << 20);
    let mut job = Job::new(scenario, 0);
    job.net.machines[2].distance = ms(200);
    let took = Trial::launch(job).unwrap().step().unwrap().time;
    assert!(took < ms(5000), "{took:?}");
}

/// Four hosts of two ranks, with steps that fill their links.
fn four_hosts(writes: usize, link_bytes_per_s: u64) -> Scenario {
    let size = Size { hosts: 4, writes, policy: Policy::Adaptive, planted: None };
    let mut scenario = size.scenario((0..8).map(|rank| rank / 2).collect());
    (scenario.cells, scenario.job_config.budget_bytes) = (2_000_000, 256 << 20);
    scenario.hardware.link_bytes_per_s = link_bytes_per_s;
    scenario
}

#[test]
fn steps_stay_quick_once_every_way_has_grown_16_ms_longer() {
    let mut trial = Trial::start(four_hosts(60_000, 2_500_000)).unwrap();
    let [.., before] = [(); 3].map(|_| trial.step().unwrap().time);
    trial.job.net.machines.iter_mut().for_each(|it| it.distance = ms(8));
    let [.., after] = [(); 6].map(|_| {
        trial.pass(ms(700));
        trial.step().unwrap().time
    });
    assert!(after < 3 * before, "the longer way is taken for a queue: {after:?} against {before:?}");
}

fn first_two_steps_among_distant_hosts() -> [Duration; 2] {
    let mut scenario = four_hosts(200_000, 12_500_000);
    // Each trip takes up to as long again, at random.
    scenario.hardware.latency = ms(15);
    let mut job = Job::new(scenario, 0);
    job.net.machines[2..4].iter_mut().for_each(|it| it.distance = ms(30));
    let mut trial = Trial::launch(job).unwrap();
    [(); 2].map(|_| trial.step().unwrap().time)
}

#[test]
#[should_panic(expected = "the first step is slow")]
fn known_issue_the_first_step_among_distant_hosts_takes_under_twice_as_long_as_the_next() {
    let [first, second] = first_two_steps_among_distant_hosts();
    assert!(first < 2 * second, "the first step is slow: {first:?} against {second:?}");
}

#[test]
fn the_first_step_is_not_much_slower_among_distant_hosts_whose_delays_vary() {
    let [first, second] = first_two_steps_among_distant_hosts();
    assert!(first < 4 * second, "distance is taken for a queue: {first:?} against {second:?}");
}

/// The test above with other seeds. Most take 3.0 to 3.5 times as long, and about one in a hundred just over 4.
#[test]
fn the_first_step_among_distant_hosts_is_not_much_slower_whatever_the_seed() {
    let mut scenario = four_hosts(200_000, 12_500_000);
    let ratios = Vec::from_iter((1..=32).map(|seed| {
        (scenario.seed, scenario.hardware.latency) = (seed, ms(15));
        let mut job = Job::new(scenario.clone(), 0);
        job.net.machines[2..4].iter_mut().for_each(|it| it.distance = ms(30));
        let mut trial = Trial::launch(job).unwrap();
        let [first, second] = [(); 2].map(|_| trial.step().unwrap().time);
        first.div_duration_f64(second)
    }));
    let over = |limit| ratios.iter().filter(|&&it| it >= limit).count();
    assert!(over(4.0) <= 3 && over(5.0) == 0, "the first step is slow: {ratios:.1?}");
    // Jobs that have all become slower fail this before the slowest usual one reaches 4.
    assert!(ratios.iter().sum::<f64>() / 32.0 < 3.4, "the usual first step is slow: {ratios:.1?}");
}

/// Host 1's link slows from 100 to 1 Mbit/s after three rounds. Gives the job, and the round that it has just called.
fn slowed(timeout: Duration) -> (Trial, Round) {
    let mut trial = Trial::start(Scenario { timeout, ..four_hosts(200_000, 12_500_000) }).unwrap();
    for _ in 0..3 {
        let round = trial.call();
        trial.commit(round).unwrap();
    }
    trial.job.net.machines[1].link_lag = 99;
    let round = trial.call();
    (trial, round)
}

/// What the old windows let into the link's queue takes longer than the timeout to drain, and pings wait behind it.
#[test]
fn a_round_commits_if_a_link_slows_from_100_to_1_mbit() {
    let (mut trial, round) = slowed(ms(10_000));
    trial.commit(round).unwrap();
}

/// Its neighbour's late frames excuse it only for as long as they have waited, which is up to 20 s there and back.
#[test]
fn a_rank_that_hangs_behind_a_link_that_has_slowed_is_still_named() {
    let (mut trial, round) = slowed(ms(10_000));
    trial.pass_time(ms(1000)).unwrap();
    trial.job.set_paused(3, true);
    let took = trial.until("a failure", |job| job.judge.witnesses[0].blame.is_some()).unwrap();
    assert_eq!(trial.job.judge.witnesses[0].blame, Some((round, Rank(3))));
    assert!(took < ms(32_000), "{took:?}");
}

/// Host 1 falls silent by `fault`, 5 s after its link has slowed.
fn names_a_silent_host_within_the_timeout_and_2_s(fault: impl FnOnce(&mut Trial)) {
    let (mut trial, round) = slowed(ms(10_000));
    trial.pass_time(ms(5000)).unwrap();
    fault(&mut trial);
    let took = trial.until("a failure", |job| job.judge.witnesses[0].blame.is_some()).unwrap();
    assert!([2, 3].map(|rank| Some((round, Rank(rank)))).contains(&trial.job.judge.witnesses[0].blame));
    assert!(took < ms(12_000), "named late: {took:?}");
}

#[test]
fn a_host_whose_link_slows_and_is_then_cut_is_named_within_the_timeout_and_2_s() {
    names_a_silent_host_within_the_timeout_and_2_s(|trial| {
        [0, 2, 3].into_iter().for_each(|host| trial.cut([1, host]));
    });
}

/// Unlike a cut, this lets the frames in the queue arrive, and they excuse the host as they would a living one.
#[test]
#[should_panic(expected = "named late")]
fn known_issue_a_host_whose_link_slows_and_that_then_loses_its_power_is_named_late() {
    names_a_silent_host_within_the_timeout_and_2_s(|trial| {
        trial.job.net.machines[1].is_down = true;
        [2, 3].into_iter().for_each(|pid| trial.job.kill(pid));
    });
}

#[test]
#[should_panic(expected = "named late")]
fn known_issue_a_host_whose_link_slows_and_that_then_hangs_is_named_late() {
    names_a_silent_host_within_the_timeout_and_2_s(|trial| {
        [2, 3].into_iter().for_each(|pid| trial.job.set_paused(pid, true));
    });
}

/// The queue is several timeouts long, so a whole one passes in which most voters get nothing from that host.
#[test]
#[should_panic(expected = "round 4 was refused")]
fn known_issue_a_round_with_a_timeout_of_3_s_fails_if_a_link_slows_from_100_to_1_mbit() {
    let (mut trial, round) = slowed(ms(3000));
    trial.commit(round).unwrap();
}

/// Other programs' TCP fills the queue to host 1 and backs off, again and again.
#[test]
fn other_traffic_that_keeps_a_deep_queue_does_not_starve_a_job() {
    let rounds_in_150_s = |delay_ms: fn(u64) -> u64| {
        let mut trial =
            Trial::start(Scenario { timeout: ms(10_000), ..four_hosts(60_000, 2_500_000) }).unwrap();
        trial.step().unwrap();
        for tenth in 0..1500 {
            trial.job.net.machines[1].distance = ms(delay_ms(tenth));
            if tenth % 20 == 0 {
                trial.call();
            }
            trial.pass_time(ms(100)).unwrap();
        }
        trial.job.judge.witnesses[0].committed.0 - 1
    };
    let (steady, swinging) = (rounds_in_150_s(|_| 800), rounds_in_150_s(|tenth| 400 + 4 * (tenth % 100)));
    assert!(
        2 * swinging >= steady,
        "the job is starved: {swinging} rounds, and {steady} with the longest delay"
    );
}
