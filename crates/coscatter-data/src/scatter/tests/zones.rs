//! Rounds that are partitioned twice.

use super::harness::{Job, Link, Running};
use super::{USUAL, total};
use crate::plan::Bundling;
use coscatter_base::{Durability, Rank, Stats, mix};

/// Four hosts with too many tiles for one partition, and inputs of several pools.
pub(super) const ZONED: Job = Job { ranks: 8, writes: |_| 150_000, cells: 24_001, link: Link::Fast, ..USUAL };

fn has_zones(running: &Running) -> bool {
    let mut all = running.members.iter().map(|member| member.exchange.context.zones.is_some());
    let first = all.next().unwrap();
    assert!(all.all(|it| it == first), "all ranks agree");
    first
}

/// Gives whether the job was partitioned twice, and its counts. Its answer is checked.
fn run(job: Job) -> (bool, Vec<Stats>) {
    let mut running = job.start();
    running.settle(&mut |_, _| {}).unwrap();
    (has_zones(&running), running.finish().0)
}

#[test]
fn an_input_of_several_pools_is_read_once_and_each_write_is_partitioned_twice() {
    let (has_zones, stats) = run(ZONED);
    assert!(has_zones && stats.iter().all(|it| it.passes == 1 && it.writes == 150_000), "{stats:?}");
    assert_eq!(total(&stats, |it| it.entries_sorted), 8 * 150_000);
}

#[test]
fn slow_links_one_host_and_blocks_that_cannot_stay_open_keep_to_one_partition() {
    for job in
        [Job { link: Link::Slow, ..ZONED }, Job { host: |_| 0, ..ZONED }, Job { binades: 300, ..ZONED }]
    {
        assert!(!run(Job { writes: |_| 20_000, ..job }).0, "{job:?}");
    }
}

#[test]
fn a_rank_whose_last_round_had_slow_links_needs_its_whole_pool_and_so_no_rank_bundles() {
    let job = Job { writes: |_| 20_000, ..ZONED };
    let mut workspaces = job.workspaces();
    workspaces[3] = Job { link: Link::Slow, ..job }.start().finish().1.remove(3);
    for bundling in [Bundling::Refused, Bundling::Wanted] {
        let mut running = Running::new(job, workspaces, |rank| Box::new(job.input(rank)));
        running.settle(&mut |_, _| {}).unwrap();
        assert_eq!((running.plan.bundling, has_zones(&running)), (bundling, bundling == Bundling::Wanted));
        workspaces = running.finish().1;
    }
}

#[test]
fn a_few_hot_cells_are_combined_at_their_sources_though_the_plan_moves_nothing() {
    let aim = |n, random| if n % 3 == 0 { 15_000 + random % 5 } else { random };
    let (has_zones, stats) = run(Job { aim, ..ZONED });
    let merged = Vec::from_iter(stats.iter().map(|it| it.entries_merged));
    // Their owner merges its own 50,000 as they are. Those of all ranks would make 500,000 entries.
    assert!(has_zones && merged.iter().all(|&it| it < 160_000), "{merged:?}");
}

#[test]
fn a_far_end_that_has_stopped_is_sent_no_more_than_its_credit() {
    let mut running = ZONED.start();
    while !running.members.iter().all(|member| member.exchange.is_planned()) {
        (0..8).for_each(|rank| running.take_turn(Rank(rank), &mut |_, _| {}).unwrap());
    }
    running.stopped = Some(Rank(5));
    running.settle(&mut |_, _| {}).unwrap();
    let (waiting, context) =
        (running.entry_bytes_on_their_way(Rank(5)), &running.members[5].exchange.context);
    assert!(has_zones(&running) && (1..=3 * context.credit_bytes()).contains(&waiting), "{waiting} bytes");
    running.stopped = None;
    running.members[5].is_idle = false;
    running.finish();
}

#[test]
fn any_mix_of_hosts_inputs_and_plans_ends_with_the_right_answer() {
    let hosts: [fn(u32) -> u32; 4] = [|rank| rank / 2, |rank| rank, |rank| rank % 2, |rank| rank.isqrt()];
    let writes: [fn(u32) -> u64; 4] = [
        |_| 5_000,
        |_| 40_000,
        |rank| if rank % 3 == 1 { 60_000 } else { 30 },
        |rank| u64::from(rank) * 7_000,
    ];
    let aims: [fn(u64, u64) -> u64; 4] =
        [|_, random| random, |n, _| n, |_, random| random % 700, |n, random| random >> (n % 60)];
    let has_zones = |&seed: &u64| {
        let pick = |salt: u64, bound: u64| (mix(seed << 8 | salt) % bound) as usize;
        let ranks = [4, 6, 8][pick(0, 3)];
        let job = Job {
            ranks,
            host: hosts[pick(1, 4)],
            writes: writes[pick(2, 4)],
            aim: aims[pick(3, 4)],
            cells: u64::from(ranks) * [2000, 3000][pick(4, 2)] - pick(5, 2000) as u64,
            has_pairs: pick(6, 4) == 0,
            moves: pick(7, 4) == 0,
            may_start_early: pick(8, 2) == 0,
            durability: [Durability::Bare, Durability::Stored][pick(9, 2)],
            seed,
            ..ZONED
        };
        run(job).0
    };
    let count = (0..150).filter(has_zones).count();
    assert!(count >= 100, "only {count} were partitioned twice");
}

#[test]
fn among_many_hosts_a_far_end_serves_all_the_mergers_that_share_its_connection() {
    let hosts: [fn(u32) -> u32; 2] = [|rank| rank / 2, |rank| (rank * 2 / 5).min(65)];
    for (seed, (ranks, host)) in (0..).zip([(132, hosts[0]), (170, hosts[1])]) {
        let (cells, writes) = (u64::from(ranks) * 15_000, |rank| if rank % 7 == 0 { 40 } else { 30_000 });
        let job =
            Job { ranks, host, cells, writes, budget_bytes: 4 << 20, may_start_early: true, seed, ..ZONED };
        assert!(run(job).0);
    }
}
