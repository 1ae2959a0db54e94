//! When a host's weight falls and rises, and what a plan makes of it.

use super::balance::{calm, storm, zipf};
use super::jobs::{Job, job_config};
use crate::plan::{Balancer, Finishes, Plan, Weights};
use coscatter_base::{Durability, Finish, Host, JobConfig, Layout, Policy, Stats};
use std::collections::BTreeSet;
use std::time::Duration;

const HOSTS: usize = 16;
const SLOW: Host = Host(5);
const ENTRIES: f64 = 1e9;

/// A host whose entries flowed for so many seconds of a round of four, with work for its core in that part of them.
fn finish(seconds: f64, busy: f64) -> Finish {
    let [flowing, working, exchanging] = [seconds, seconds * busy, 4.0].map(Duration::from_secs_f64);
    let last_received = exchanging;
    let mut stats = Stats::default();
    (stats.last_sent, stats.last_received, stats.flowing) = (flowing, last_received, flowing);
    (stats.working, stats.exchanging) = (working, exchanging);
    Finish::of(&stats)
}

/// A balancer that has planned one large round.
fn started() -> Balancer {
    let mut balancer = Balancer::default();
    assert_eq!(unmeasured(&mut balancer, ENTRIES), 1.0);
    balancer
}

fn unmeasured(balancer: &mut Balancer, entries: f64) -> f64 {
    balancer.weigh(&Finishes::default(), HOSTS, entries).of(SLOW)
}

/// The weights after a round in which each host finished so, for one of so many entries.
fn weigh(balancer: &mut Balancer, finish: impl Fn(Host) -> Finish, entries: f64) -> Weights {
    let mut finishes = Finishes::default();
    (0..HOSTS as u32).map(Host).for_each(|host| finishes.add(host, finish(host), u64::MAX));
    balancer.weigh(&finishes, HOSTS, entries)
}

/// The slow host's weight after a round in which it took so many seconds, and the others one.
fn after(balancer: &mut Balancer, seconds: f64) -> f64 {
    let weights = weigh(balancer, |host| finish(if host == SLOW { seconds } else { 1.0 }, 1.0), ENTRIES);
    assert!(weights.0.keys().all(|&host| host == SLOW));
    weights.of(SLOW)
}

/// The weights after a job's first round, in which each host finished so.
fn after_first(finish: impl Fn(Host) -> Finish) -> Weights {
    weigh(&mut started(), finish, ENTRIES)
}

#[test]
fn a_host_is_spared_by_as_much_as_it_is_late() {
    let weight = |seconds| after_first(|host| finish(if host == SLOW { seconds } else { 1.0 }, 1.0)).of(SLOW);
    assert_eq!([1.04, 1.1, 1.2, 2.0].map(weight), [1.0, 0.9, 0.7, 0.05]);
}

#[test]
fn a_weight_settles_where_its_host_is_just_in_time() {
    for merging in [0.3, 0.4, 0.5] {
        let (mut balancer, mut weight) = (started(), 1.0);
        let seconds = |weight: f64| 1.25 - merging * (1.0 - weight);
        for step in 0..20 {
            weight = after(&mut balancer, seconds(weight));
            assert!(step < 5 || (seconds(weight) - 1.05).abs() < 0.03, "{weight} in step {step}");
        }
    }
}

#[test]
fn a_host_that_has_recovered_gets_its_work_back_at_once() {
    let mut balancer = started();
    assert_eq!([2.0, 2.0, 0.9].map(|seconds| after(&mut balancer, seconds)), [0.05, 0.05, 1.0]);
}

#[test]
fn delays_no_greater_than_the_noise_between_rounds_move_nothing() {
    let mut balancer = started();
    for round in 0..6 {
        let seconds = |host: Host| {
            if host == SLOW && round > 0 { 1.5 } else { 1.0 + 0.3 * f64::from((host.0 + round) % 2) }
        };
        assert_eq!(weigh(&mut balancer, |host| finish(seconds(host), 1.0), ENTRIES), Weights::default());
    }
}

#[test]
fn a_delay_within_what_a_host_has_in_flight_moves_nothing_and_only_a_long_first_round_counts_alone() {
    let late = |host| finish(if host == SLOW { 1.5 } else { 1.0 }, 1.0);
    let weights = [1e5, 1e6, 1e7].map(|of_host| {
        let (mut balancer, entries) = (Balancer::default(), of_host * HOSTS as f64);
        unmeasured(&mut balancer, entries);
        [(); 2].map(|()| weigh(&mut balancer, late, entries).of(SLOW))
    });
    assert_eq!(weights, [[1.0, 1.0], [1.0, 0.1], [0.1, 0.05]]);
}

#[test]
fn the_others_take_on_at_most_one_share_and_a_twentieth_of_theirs() {
    let weights = after_first(|host| finish(if host.0 < 4 { 2.0 } else { 1.0 }, 1.0));
    assert_eq!(weights.0.values().map(|&percent| 100 - usize::from(percent)).sum::<usize>(), 100 + 5 * HOSTS);
}

#[test]
fn a_delay_that_the_round_before_did_not_have_moves_nothing() {
    let mut balancer = started();
    assert_eq!([1.0, 2.0, 1.0, 2.0, 2.0].map(|it| after(&mut balancer, it)), [1.0, 1.0, 1.0, 1.0, 0.05]);
}

#[test]
fn a_slow_host_stays_spared_through_one_round_in_which_it_is_on_time() {
    let mut balancer = started();
    let weights = [2.0, 2.0, 1.0, 2.0].map(|seconds| {
        let usual = |host: Host| 0.9 + 0.01 * f64::from(host.0);
        weigh(&mut balancer, |host| finish(if host == SLOW { seconds } else { usual(host) }, 1.0), ENTRIES)
            .of(SLOW)
    });
    assert_eq!(weights, [0.05, 0.05, 0.15, 0.15]);
}

#[test]
fn a_host_that_all_waited_for_is_spared_though_they_end_together() {
    let weights = after_first(|host| finish(1.0, if host == SLOW { 1.0 } else { 0.8 }));
    assert_eq!(weights, Weights([(SLOW, 70)].into()));
}

#[test]
fn of_hosts_that_all_differ_only_the_last_few_are_spared() {
    let weights = after_first(|host| finish(1.0 + 0.03 * f64::from(host.0), 1.0));
    assert_eq!(weights.0.into_keys().collect::<Vec<_>>(), [14, 15].map(Host));
}

#[test]
fn small_rounds_between_long_ones_neither_use_the_weights_nor_lose_them() {
    let mut balancer = started();
    let late = |host| finish(if host == SLOW { 1.2 } else { 1.0 }, 1.0);
    assert_eq!(weigh(&mut balancer, late, 100.0), Weights::default());
    assert_eq!(unmeasured(&mut balancer, 100.0), 1.0);
    assert_eq!(unmeasured(&mut balancer, ENTRIES), 0.7);
    assert_eq!(unmeasured(&mut balancer, ENTRIES), 1.0, "weights that can't be checked are dropped");
}

/// What each rank merges under the plan for these weights, in full shares.
fn shares_merged(job: &Job, written: &super::jobs::Written, weights: &Weights) -> Vec<f64> {
    let plan = Plan::new(
        &job_config(Policy::Adaptive),
        (&written.summary, weights.clone()),
        (&job.layout, job.sweep_cells()),
        &job.topology,
    );
    let merged = written.counts_under(&plan).ranks;
    let shares: f64 = job.topology.ranks().map(|rank| weights.of(job.topology.host(rank))).sum();
    let full_share = merged.iter().sum::<f64>() / shares;
    merged.iter().map(|entries| entries / full_share).collect()
}

#[test]
fn no_rank_merges_much_more_than_its_weight_even_where_nothing_is_hot() {
    let job = Job::new(HOSTS, 2, 100_000);
    for (workload, percent) in [(calm as super::jobs::Workload, 50), (calm, 5), (storm, 30)] {
        let (written, weights) = (job.write(workload, 1), Weights([(SLOW, percent)].into()));
        let shares = shares_merged(&job, &written, &weights);
        let weight = |rank| weights.of(job.topology.host(rank));
        for rank in job.topology.ranks() {
            let part = shares[rank.index()];
            assert!(part < weight(rank) + 0.25, "rank {rank} merges {part} shares at {percent}%");
        }
    }
}

#[test]
fn every_rank_of_a_large_spared_host_sheds_though_its_load_may_look_low() {
    let job = Job::new(8, 16, 100_000);
    for seed in 1..8 {
        let written = job.write(storm, seed);
        for percent in (60..90).step_by(2) {
            let weights = Weights([(SLOW, percent)].into());
            let shares = shares_merged(&job, &written, &weights);
            let weight = |rank| weights.of(job.topology.host(rank));
            for &rank in job.topology.members(SLOW) {
                let skew = shares[rank.index()] / weight(rank);
                assert!(skew <= 1.25, "rank {rank} merges {skew} times its share at {percent}%, seed {seed}");
            }
        }
    }
}

#[test]
fn a_host_of_the_least_weight_keeps_little_more_than_a_twentieth_though_it_writes_an_eighth_itself() {
    let job = Job::new(8, 16, 100_000);
    for written in [1, 2].map(|seed| job.write(storm, seed)) {
        for host in (0..8).map(Host) {
            let shares = shares_merged(&job, &written, &Weights([(host, 5)].into()));
            assert!(job.topology.members(host).iter().all(|rank| shares[rank.index()] < 0.075), "{host}");
        }
    }
}

#[test]
fn a_job_whose_rounds_have_shrunk_for_good_is_weighed_again() {
    let (mut balancer, late) = (started(), |host| finish(if host == SLOW { 2.0 } else { 1.0 }, 1.0));
    assert_eq!([0; 4].map(|_| weigh(&mut balancer, late, ENTRIES / 10.0).of(SLOW)), [1.0, 1.0, 0.05, 0.05]);
}

/// Five of 64 hosts shed four shares, which the balancer allows, and which adds 7% to each of the others.
#[test]
fn sparing_cold_hosts_under_a_power_law_overloads_no_link() {
    let job = Job::new(64, 4, 100_000);
    let skews = [(1, 40), (2, 37), (4, 41)].map(|(seed, first)| {
        let written = job.write(zipf, seed);
        let spared = Weights((first..first + 5).map(|host| (Host(host), 20)).collect());
        [Weights::default(), spared].map(|weights| {
            let blocks = (&job.layout, job.sweep_cells());
            let plan =
                Plan::new(&job_config(Policy::Adaptive), (&written.summary, weights), blocks, &job.topology);
            written.counts_under(&plan).link_skew()
        })
    });
    assert!(skews.as_flattened().iter().all(|&skew| skew <= 1.15), "without and with weights: {skews:.3?}");
}

#[test]
fn weights_add_little_to_the_busiest_link_under_any_workload_and_one_slow_host_gets_its_own() {
    let job = Job::new(64, 4, 100_000);
    for workload in [zipf as super::jobs::Workload, storm, calm] {
        let written = job.write(workload, 3);
        let plan = |hosts: u32| {
            let weights = Weights((37..37 + hosts).map(|host| (Host(host), 5)).collect());
            let blocks = (&job.layout, job.sweep_cells());
            Plan::new(&job_config(Policy::Adaptive), (&written.summary, weights), blocks, &job.topology)
        };
        let [none, one, four] = [0, 1, 4].map(|hosts| written.counts_under(&plan(hosts)).busiest_link());
        // The balancer itself allows for one share and a twentieth.
        assert!(one.max(four) <= (1.05 + 1.0 / 63.0) * none, "{none} entries became {one} and {four}");
        assert_eq!(plan(1).weights.of(Host(37)), 0.05);
    }
}

#[test]
fn an_owner_that_is_relieved_without_weights_is_relieved_with_them_so_that_its_entries_stay_packed() {
    let job = Job { layout: Layout::blocks(4_000_000, 8), ..Job::new(8, 1, 2_000_000) };
    let written = job.write(zipf, 1);
    let relieved = |weights: Weights| {
        let job_config = JobConfig { durability: Durability::Stored, ..job_config(Policy::Adaptive) };
        let blocks = (&job.layout, job.sweep_cells());
        let plan = Plan::new(&job_config, (&written.summary, weights.clone()), blocks, &job.topology);
        assert_eq!(plan.weights, weights);
        BTreeSet::from_iter(plan.ranges(&job.layout).unwrap().iter().map(|it| job.layout.owner(it.start)))
    };
    let [without, with] = [Weights::default(), Weights([(SLOW, 5), (Host(6), 55)].into())].map(relieved);
    assert!(without.contains(&Some(1)) && with.is_superset(&without), "{without:?} became {with:?}");
}

/// A fifth of the hosts are late, and would shed more than the links allow.
#[test]
fn among_many_late_hosts_the_latest_are_spared_most() {
    for hosts in [256, 512, 1024] {
        let storm = super::tidewater::Tidewater::new(hosts as usize, 1);
        let percent = |host: u32| 99 - (94.0 * (-5.0 * f64::from(host) / f64::from(hosts)).exp()) as u8;
        let weights = Weights((0..hosts).step_by(5).map(|host| (Host(host), percent(host))).collect());
        let (config, blocks) = (job_config(Policy::Adaptive), (&storm.job.layout, storm.job.sweep_cells()));
        let plan = Plan::new(&config, (&storm.summary, weights), blocks, &storm.job.topology);
        assert!(plan.weights.of(Host(0)) <= 0.6, "{hosts} hosts: {:?}", plan.weights);
        assert!(storm.counts_within(&plan, 0..u64::MAX).link_skew() <= 1.05);
    }
}
