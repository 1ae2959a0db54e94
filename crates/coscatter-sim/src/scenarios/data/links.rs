//! What the plan takes the links to be, and what finding that out costs.

use crate::scenarios::*;
use coscatter_base::LinkSpeed::{self, Fast, Slow};

const HOSTS: usize = 3;
const WRITES: usize = 150_000;
/// For a host of two ranks: about twice the crossing, and about half of it.
const AMPLE: u64 = 1 << 30;
const SCARCE: u64 = AMPLE / 4;
/// Longer than any pause between two probes.
const LONG: Duration = ms(61_000);

fn scenario(ranks_a_host: usize, writes: usize, link_bytes_per_s: u64) -> Scenario {
    let size = Size { hosts: HOSTS, writes, policy: Policy::Adaptive, planted: None };
    let mut scenario = size.scenario((0..HOSTS * ranks_a_host).map(|rank| rank / ranks_a_host).collect());
    (scenario.cells, scenario.hardware.link_bytes_per_s) = (4 * writes as u64, link_bytes_per_s);
    scenario
}

fn job(link_bytes_per_s: u64) -> Trial {
    Trial::start(scenario(2, WRITES, link_bytes_per_s)).unwrap()
}

/// Runs a step. Gives the verdict, which all ranks must share, and whether there was a probe.
fn step(trial: &mut Trial) -> (Option<LinkSpeed>, bool) {
    trial.step().unwrap();
    let all = Vec::from_iter(trial.job.processes.iter().map(|it| it.judged));
    assert!(all.iter().all(|it| it.0 == all[0].0), "{all:?}");
    // The last rank has no other host above or below it in the tree.
    (all[0].0, all[all.len() - 1].1 > 0)
}

#[test]
fn the_first_large_round_goes_by_the_links_rate_for_each_rank_and_the_next_needs_no_probe() {
    for (ranks_a_host, link_bytes_per_s, verdict) in [(2, AMPLE, Fast), (2, SCARCE, Slow), (8, AMPLE, Slow)] {
        let mut trial = Trial::start(scenario(ranks_a_host, WRITES, link_bytes_per_s)).unwrap();
        assert_eq!([step(&mut trial), step(&mut trial)], [(Some(verdict), true), (Some(verdict), false)]);
    }
}

#[test]
fn one_slow_link_among_fast_ones_decides() {
    for slow in 0..HOSTS {
        let mut trial = job(AMPLE);
        trial.job.net.machines[slow].link_lag = 3;
        assert_eq!(step(&mut trial).0, Some(Slow));
    }
}

#[test]
fn so_does_one_host_that_is_starved_of_cores_unless_the_links_are_slower_still() {
    for (link_bytes_per_s, verdict) in [(SCARCE, Fast), (SCARCE / 8, Slow)] {
        let mut trial = job(link_bytes_per_s);
        trial.job.net.machines[1].core_lag = 3;
        assert_eq!(step(&mut trial).0, Some(verdict));
    }
}

#[test]
fn the_verdict_follows_a_link_that_changes_but_not_one_bad_probe_nor_one_near_the_crossing() {
    let mut trial = job(2 * AMPLE);
    // The link is at the crossing if it lags by about 3.
    for (lag, verdict) in
        [(0, Fast), (9, Fast), (0, Fast), (3, Fast), (3, Fast), (9, Fast), (9, Slow), (3, Slow), (0, Fast)]
    {
        trial.job.net.machines[2].link_lag = lag;
        assert_eq!(step(&mut trial), (Some(verdict), true), "at a lag of {lag}");
        trial.pass_time(LONG).unwrap();
    }
}

#[test]
fn all_tries_of_the_first_probe_take_a_slow_link_under_50_ms() {
    for link_bytes_per_s in [500_000, 4_000_000] {
        let mut trial = job(link_bytes_per_s);
        assert_eq!(step(&mut trial), (Some(Slow), true));
        let bytes = 2 * trial.job.processes[5].judged.1;
        assert!(bytes < link_bytes_per_s / 20, "{bytes} bytes");
    }
}

#[test]
fn a_first_probe_that_a_rank_sleeps_through_is_tried_again() {
    let mut trial = Trial::start(scenario(2, 4 * WRITES, AMPLE)).unwrap();
    let round = trial.call();
    while trial.job.net.machines[2].received_bytes < 100_000 {
        trial.advance().unwrap();
    }
    [4, 5].into_iter().for_each(|pid| trial.job.set_paused(pid, true));
    trial.pass_time(ms(20)).unwrap();
    [4, 5].into_iter().for_each(|pid| trial.job.set_paused(pid, false));
    trial.commit(round).unwrap();
    assert_eq!(trial.job.processes[0].judged.0, Some(Fast));
}

#[test]
fn small_rounds_need_no_probe_until_they_have_moved_as_much_as_a_large_one() {
    let mut trial = Trial::start(scenario(2, 5000, AMPLE)).unwrap();
    let steps = Vec::from_iter((0..60).map(|_| step(&mut trial)));
    let probed = Vec::from_iter((0..steps.len()).filter(|&at| steps[at].1));
    assert!(matches!(probed[..], [at] if at > 10 && steps[at].0 == Some(Fast)), "{probed:?}");
    assert_eq!(steps[59].0, None, "it still waits for plans");

    let mut tiny = Trial::start(scenario(2, 1000, AMPLE)).unwrap();
    assert!((0..200).all(|_| !step(&mut tiny).1));
}

#[test]
fn a_setting_takes_the_place_of_the_probe() {
    for (link_bytes_per_s, setting) in [(AMPLE, Slow), (SCARCE, Fast)] {
        let mut trial =
            Trial::start(Scenario { links: Some(setting), ..scenario(2, WRITES, link_bytes_per_s) }).unwrap();
        assert_eq!(step(&mut trial), (Some(setting), false));
    }
}

#[test]
fn a_cut_between_two_hosts_ends_no_probe_and_no_round() {
    let mut trial = job(AMPLE);
    trial.cut([1, 2]);
    assert_eq!(step(&mut trial), (Some(Slow), true));
}
