//! When a host's weight falls and rises, and what a plan makes of it.

use super::balance::{calm, storm};
use super::jobs::{Job, terms};
use crate::model::{Host, Policy};
use crate::plan::{Balancer, Plan, Strain, Strains, Weights};

const HOSTS: usize = 16;
const SLOW: Host = Host(5);
const ENTRIES: f64 = 1e8;
/// A usual host and one at half speed, where cores are the limit.
const USUAL: Strain = Strain { reading: 0.1, whole: 1.0, working: 0.5, sending: 0.0 };
const HALF_SPEED: Strain = Strain { reading: 0.2, working: 1.0, ..USUAL };

/// The slow host's weight after a round with these strains, in a round of so many entries.
fn weigh(balancer: &mut Balancer, [usual, slow]: [Strain; 2], entries: f64) -> f64 {
    let mut strains = Strains::default();
    (0..HOSTS as u32).map(Host).for_each(|host| strains.add(host, if host == SLOW { slow } else { usual }));
    let weights = balancer.weigh(&strains, HOSTS, entries);
    assert!(weights.0.keys().all(|&host| host == SLOW));
    weights.of(SLOW)
}

fn sparing() -> Balancer {
    let mut balancer = Balancer::default();
    assert_eq!([0; 2].map(|_| weigh(&mut balancer, [USUAL, HALF_SPEED], ENTRIES)), [1.0, 0.15]);
    balancer
}

#[test]
fn a_host_stays_spared_while_it_reads_slowly_however_idle_that_leaves_it() {
    let (mut balancer, usual) = (sparing(), Strain { working: 0.8, ..USUAL });
    assert_eq!(weigh(&mut balancer, [usual, Strain { working: 0.4, ..HALF_SPEED }], ENTRIES), 0.15);
    // Beside links that are never full, any is many times as full.
    assert_eq!(weigh(&mut balancer, [usual, Strain { sending: 0.01, ..usual }], ENTRIES), 1.0);
}

#[test]
fn slow_cores_get_work_back_when_links_have_become_the_limit() {
    let usual = Strain { working: 0.3, sending: 0.9, ..USUAL };
    assert_eq!(weigh(&mut sparing(), [usual, Strain { reading: 0.2, working: 0.5, ..usual }], ENTRIES), 0.49);
}

#[test]
fn a_host_that_waits_for_another_s_slow_link_is_not_blamed() {
    let (mut balancer, mut strains) = (Balancer::default(), Strains::default());
    for host in 0..HOSTS as u32 {
        let sending = [0.9, 0.7].get(host as usize).copied().unwrap_or(0.3);
        strains.add(Host(host), Strain { sending, ..USUAL });
    }
    let [_, weights] = [0; 2].map(|_| balancer.weigh(&strains, HOSTS, ENTRIES));
    assert_eq!(weights, Weights([(Host(0), 5)].into()));
}

#[test]
fn small_rounds_between_long_ones_neither_use_the_weights_nor_lose_them() {
    let (mut balancer, short) = (sparing(), [Strain::default(); 2]);
    assert_eq!(weigh(&mut balancer, [USUAL, HALF_SPEED], 100.0), 1.0);
    assert_eq!(weigh(&mut balancer, short, 100.0), 1.0);
    assert_eq!(weigh(&mut balancer, short, ENTRIES), 0.05);
    assert_eq!(weigh(&mut balancer, short, ENTRIES), 1.0, "weights that can't be checked are dropped");
}

#[test]
fn no_rank_merges_much_more_than_its_weight_even_where_nothing_is_hot() {
    let job = Job::new(HOSTS, 2, 100_000);
    for (workload, percent) in [(calm as super::jobs::Workload, 50), (calm, 5), (storm, 30)] {
        let (written, weights) = (job.write(workload, 1), Weights([(SLOW, percent)].into()));
        let plan = Plan::new(
            &terms(Policy::Adaptive),
            (&written.summary, weights.clone()),
            (&job.layout, job.sweep_cells()),
            &job.topology,
        );
        let merged = written.counts_under(&plan).ranks;
        let weight = |rank| weights.of(job.topology.host(rank));
        let full_share = merged.iter().sum::<f64>() / job.topology.ranks().map(weight).sum::<f64>();
        for rank in job.topology.ranks() {
            let part = merged[rank.index()] / full_share;
            assert!(part < weight(rank) + 0.25, "rank {rank} merges {part} shares at {percent}%");
        }
    }
}
