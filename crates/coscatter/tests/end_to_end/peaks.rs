//! Gathers and patterns keep to the memory bound by the kernel's count, and not only by the library's own.

use crate::harness::peak::{Call, Flood, ROUNDS};
use crate::harness::processes::Job;
use crate::harness::rank::{BLOCK, Got, Order};

/// Their values take 4 budgets on each rank.
const INDICES: usize = 8 << 20;
/// A rank that is alone on its host maps no neighbour's pool, which would count at its owner.
const HOSTS: [usize; 3] = [1; 3];

fn keeps_to_the_bound(call: Call) {
    // All for the first block, and then spread. Each has fresh processes, with nothing left from earlier rounds.
    for cells in [BLOCK, HOSTS.len() as u64 * BLOCK] {
        let job = Job::start(&HOSTS, &[("COSCATTER_BUDGET", "16MiB")]);
        job.order(&job.all(), Order::Flood(Flood { call, indices: INDICES, cells }));
        let got = Vec::from_iter(job.all().into_iter().map(|rank| job.got(rank)));
        println!("{call:?} of {cells} cells: {got:?}");
        let sums = got.iter().map(|got| match *got {
            Got::Memory { grown_bytes, bound_bytes, sum } if grown_bytes <= bound_bytes => sum,
            _ => panic!("with {cells} cells a rank got {got:?}"),
        });
        assert_eq!(sums.sum::<u64>(), ROUNDS * (HOSTS.len() * INDICES) as u64);
        job.close();
    }
}

#[test]
fn a_gather_of_many_times_the_budget_stays_within_the_bound_by_resident_size() {
    keeps_to_the_bound(Call::Gather);
}

#[test]
fn a_gather_that_skips_stays_within_the_bound() {
    keeps_to_the_bound(Call::SkippingGather);
}

#[test]
fn a_patterns_gather_takes_no_more_than_the_bound_beyond_the_patterns_size() {
    keeps_to_the_bound(Call::PatternGather);
}

#[test]
fn a_patterns_scatter_takes_no_more_than_the_bound_beyond_the_patterns_size() {
    keeps_to_the_bound(Call::PatternScatter);
}

#[test]
fn many_threads_that_read_at_once_and_take_turns_at_scatters_stay_within_the_bound() {
    const THREADS: usize = 128;
    let job = Job::start(&[1, 1], &[("COSCATTER_BUDGET", "32MiB"), ("COSCATTER_DURABILITY", "bare")]);
    job.order(&job.all(), Order::Crowd(THREADS));
    for (rank, right) in [(0, THREADS as u64 * 200_000), (1, 0)] {
        let got = job.got(rank);
        let Got::Memory { grown_bytes, bound_bytes, sum } = got else { panic!("rank {rank} got {got:?}") };
        assert!(grown_bytes <= bound_bytes && sum == right, "rank {rank} got {got:?}");
    }
    job.close();
}
