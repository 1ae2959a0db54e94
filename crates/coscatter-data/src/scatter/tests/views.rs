//! What the ranks of a host have resident of each other's pools, as the kernel counts it.

use super::USUAL;
use super::harness::{Job, Running};
use crate::workspace::Workspace;
use coscatter_channel::Buffers;
use coscatter_os::{Access, Region};
use rustix::fd::AsFd;
use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use std::sync::Arc;

const RANKS: usize = 8;
const HOST: Job = Job { ranks: RANKS as u32, host: |_| 0, cells: 1 << 24, ..USUAL };

fn resident_bytes(regions: &[Arc<Region>]) -> usize {
    let smaps = std::fs::read_to_string("/proc/self/smaps").unwrap();
    let kibibytes = |region: &Arc<Region>| -> usize {
        let mapping = smaps.split_once(&format!("\n{:x}-", region.as_ptr().addr())).unwrap().1;
        mapping.split_once("Rss:").unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
    };
    regions.iter().map(kibibytes).sum::<usize>() << 10
}

/// Runs the rounds with a mapping of each pool for each rank. Gives the largest pool, and what each rank's views take in the end.
fn weigh(rounds: &[Job]) -> (usize, Vec<usize>) {
    let job_config = rounds[0].job_config();
    let files = Vec::from_iter((0..RANKS).map(|_| memfd_create("pool", MemfdFlags::CLOEXEC).unwrap()));
    files.iter().for_each(|file| ftruncate(file, job_config.staging_bytes() as u64).unwrap());
    let map = |access| {
        let region = |file: &_| Region::shared(AsFd::as_fd(file), job_config.staging_bytes(), access);
        Vec::from_iter(files.iter().map(|file| Arc::new(region(file).unwrap())))
    };
    let (pools, views) = (map(Access::Write), Vec::from_iter((0..RANKS).map(|_| map(Access::Read))));
    let mut workspaces =
        pools.iter().map(|pool| Workspace::new(pool.clone(), Buffers::new(&job_config))).collect();
    for &job in rounds {
        let mut running = Running::new(job, workspaces, |rank| Box::new(job.input(rank)));
        running.views = views.clone();
        workspaces = running.finish().1;
    }
    (
        pools.chunks(1).map(resident_bytes).max().unwrap(),
        views.iter().map(|views| resident_bytes(views)).collect(),
    )
}

#[test]
fn a_ranks_views_of_seven_pools_take_about_one() {
    // Huge stripes in one pass, and small ones whose pages come back and are used again.
    let huge = Job { writes: |_| 1_000_000, budget_bytes: 64 << 20, ..HOST };
    let small = Job { writes: |_| 700_000, budget_bytes: 16 << 20, ..HOST };
    for job in [huge, small] {
        let ((_, views), pool) = (weigh(&[job, Job { seed: 1, ..job }]), job.job_config().staging_bytes());
        assert!(
            views.iter().all(|bytes| (pool / 4..pool * 3 / 2).contains(bytes)),
            "{views:?} bytes of pools of {pool}"
        );
    }
}

/// What docs/running.md tells users to ask of a scheduler that sums resident sizes.
#[test]
fn however_the_skew_moves_views_take_at_most_half_a_budget_for_each_neighbour() {
    fn towards<const RANK: u64>(_: u64, random: u64) -> u64 {
        RANK << 21 | random >> 43
    }
    let job = Job { writes: |_| 700_000, budget_bytes: 16 << 20, ..HOST };
    let (pool, views) = weigh(&[towards::<0>, towards::<1>].map(|aim| Job { aim, ..job }));
    let allowed = (RANKS - 1) * job.budget_bytes as usize / 2;
    assert!(
        views[1] > 2 * pool && views.iter().all(|&bytes| bytes <= allowed),
        "{views:?} of {allowed} bytes"
    );
    // No view is larger than its pool, so it is here that a reader of pages which are not its own would show.
    assert!(views[2..].iter().all(|&bytes| bytes <= pool / 8), "{views:?} bytes of pools of {pool}");
}

#[test]
fn after_two_rounds_a_pool_takes_no_fresh_page_for_a_reader_with_thrice_its_share() {
    let even = Job { writes: |_| 100_000, budget_bytes: 256 << 20, ..HOST };
    let skewed = Job { aim: |at, random| if at % 4 == 0 { random >> 43 } else { random }, seed: 1, ..even };
    let [once, twice, thrice] = [1, 2, 3].map(|rounds| weigh(&[even, even, skewed][..rounds]).0);
    assert!(twice == thrice && twice <= 5 * once, "{once}, {twice} and {thrice} bytes");
}

#[test]
fn a_small_round_touches_little_of_a_large_pool() {
    let (pool, views) = weigh(&[Job { writes: |_| 100, budget_bytes: 256 << 20, ..HOST }]);
    assert!(views.iter().all(|views| pool + views < 1 << 20), "{pool} and {views:?} bytes");
}
