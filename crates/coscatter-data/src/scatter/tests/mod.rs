//! Exchanges that hand each other their messages. Every run is checked against sums of integers.

mod batches;
mod gateways;
pub(crate) mod harness;
pub mod hostile;
mod keys;
mod lagging;
mod local;
mod long_inputs;
mod on_demand;
mod passes;
mod rare_values;
mod threads;
mod turns;
mod views;
mod zones;

use crate::plan::LinkSpeed;
use coscatter_base::{Durability, Stats};
use harness::{Job, Link};

/// Three hosts, with several sweeps. The pool holds 52,428 entries.
pub(crate) const USUAL: Job = Job {
    ranks: 6,
    host: |rank| rank / 2,
    writes: |_| 30_000,
    cells: 90_000,
    aim: |_, random| random,
    binades: 0,
    has_pairs: false,
    budget_bytes: 1 << 20,
    durability: Durability::Bare,
    moves: false,
    policy: coscatter_base::Policy::Adaptive,
    may_start_early: false,
    link: Link::Changing,
    planted: None,
    seed: 0,
};

/// Enough hosts for relays, and writes so few that they pay.
const SCATTERED: Job = Job { ranks: 72, writes: |_| 200, budget_bytes: 8 << 20, ..USUAL };

fn total(stats: &[Stats], count: fn(&Stats) -> u64) -> u64 {
    stats.iter().map(count).sum()
}

#[test]
fn a_host_merges_its_entries_for_a_slow_link_and_passes_them_on_to_a_fast_one_with_the_same_bits() {
    for binades in [0, 40] {
        let job = Job { writes: |_| 60_000, cells: 900_000, budget_bytes: 8 << 20, binades, ..USUAL };
        let sent = |link| total(&Job { link, ..job }.run(), |stats| stats.entries_sent);
        let [slow, fast] = [Link::Slow, Link::Fast].map(sent);
        assert!(slow < fast, "{slow} and {fast} entries");
        // Whatever each rank would guess in each turn, the plan's verdict holds.
        for (verdict, is_like_slow) in [(LinkSpeed::Slow, true), (LinkSpeed::Fast, false)] {
            let mut running = Job { link: Link::Changing, ..job }.start();
            running.plan.link = Some(verdict);
            let sent = total(&running.finish().0, |stats| stats.entries_sent);
            let is_as_told = sent.abs_diff(if is_like_slow { slow } else { fast }) < (fast - slow) / 4;
            assert!(is_as_told, "{sent} entries under {verdict:?}, beside {slow} and {fast}");
        }
    }
}

#[test]
fn a_payload_stays_with_its_value_whether_a_message_has_room_for_an_odd_or_an_even_number_of_entries() {
    for (link, seed) in
        [Link::Fast, Link::Slow].into_iter().flat_map(|link| (0..4).map(move |seed| (link, seed)))
    {
        // Each step of the budget gives a message room for about one more entry.
        let budget_bytes = (128 << 10) + 640 * seed;
        Job { has_pairs: true, writes: |_| 3000, cells: 3000, budget_bytes, link, seed, ..USUAL }.run();
        Job { has_pairs: true, budget_bytes: (1 << 20) + 640 * seed, link, seed, ..USUAL }.run();
    }
}

#[test]
fn a_block_that_the_plan_relieves_is_merged_even_for_a_fast_link() {
    let job = Job { aim: |_, random| random % 15_000, budget_bytes: 8 << 20, link: Link::Fast, ..USUAL };
    let [kept, moved] =
        [false, true].map(|moves| total(&Job { moves, ..job }.run(), |stats| stats.entries_merged));
    assert!(4 * moved < 3 * kept, "{moved} entries against {kept}");
}

#[test]
fn a_rank_combines_its_own_writes_only_where_cells_repeat() {
    let left = |aim| Job { aim, ..USUAL }.run().into_iter().map(|stats| stats.entries_combined);
    assert_eq!(left(USUAL.aim).sum::<u64>(), 180_000);
    // Rank 0 owns these cells, and leaves the work to its merger.
    assert!(left(|_, random| random % 500).skip(1).sum::<u64>() < 10_000);
}

#[test]
fn a_round_without_writes_or_with_empty_blocks_ends() {
    for (cells, durability) in [(1, Durability::Stored), (4, Durability::Bare), (1 << 40, Durability::Stored)]
    {
        for (seed, writes) in (0..).zip([|_| 0, |rank| u64::from(rank == 3)]) {
            Job { cells, writes, durability, seed, moves: true, may_start_early: seed == 0, ..USUAL }.run();
        }
    }
}

#[test]
fn what_left_before_a_plan_that_moves_something_is_sent_again_and_counts_once() {
    let hosts: [fn(u32) -> u32; 3] = [USUAL.host, |_| 0, |rank| rank];
    for seed in 0..60 {
        // Only the last rank has too many writes to set off.
        let writes = |rank| if rank == 5 { 270_000 } else { 300 };
        let aim = [USUAL.aim, |_, random| random % 3 * 40_000][seed as usize % 2];
        let (host, budget_bytes) = (hosts[seed as usize % 3], 8 << 20);
        let job = Job { writes, aim, host, budget_bytes, may_start_early: true, seed, ..USUAL };
        let rerouted = |moves| Job { moves, ..job }.run().into_iter().map(|stats| stats.entries_rerouted > 0);
        assert!(rerouted(true).eq([true, true, true, true, true, false]));
        assert!(rerouted(false).all(|has| !has));
    }
}

/// The messages of entries that cross links in a job, and its counts.
fn messages(job: Job) -> (usize, Vec<Stats>) {
    let mut running = job.start();
    running.settle(&mut |_, _| {}).unwrap();
    (running.messages_of_entries, running.finish().0)
}

#[test]
fn thin_traffic_takes_one_message_for_each_pair_of_hosts_however_many_ranks_they_have() {
    for (ranks, seed) in [(12, 0), (24, 1), (48, 2), (29, 3)] {
        assert_eq!(
            messages(Job { ranks, host: |rank| rank % 6, seed, ..SCATTERED }).0,
            6 * 5,
            "{ranks} ranks"
        );
    }
}

#[test]
fn bulk_keeps_to_the_rails() {
    let mut running = Job { ranks: 24, host: |rank| rank % 6, writes: |_| 30_000, ..SCATTERED }.start();
    running.settle(&mut |_, _| {}).unwrap();
    assert_eq!(running.pairs.len(), 24 * 5);
}

#[test]
fn few_writes_to_many_hosts_take_relays_and_one_message_to_each_host_of_the_row_and_the_column() {
    for seed in 0..4 {
        let (count, stats) = messages(Job { seed, ..SCATTERED });
        assert_eq!(count, 36 * (5 + 5));
        assert!(total(&stats, |stats| stats.entries_relayed) > 72 * 190);
    }
    for job in [Job { ranks: 48, ..SCATTERED }, Job { writes: |_| 20_000, ..SCATTERED }] {
        assert_eq!(total(&job.run(), |stats| stats.entries_relayed), 0);
    }
}

#[test]
fn relays_serve_uneven_hosts_short_rows_and_neighbours_with_many_writes() {
    let hosts: [fn(u32) -> u32; 4] =
        [|rank| rank, |rank| rank % 26, |rank| rank.saturating_sub(9), |rank| rank * rank % 59];
    let writes: [fn(u32) -> u64; 3] = [|_| 20, |_| 150, |rank| if rank % 17 == 3 { 70_000 } else { 20 }];
    for seed in 0..36 {
        let (host, writes) = (hosts[seed as usize % 4], writes[seed as usize % 3]);
        let (moves, may_start_early) = (seed % 5 < 2, seed % 7 < 4);
        let (ranks, budget_bytes) = (40 + seed as u32, [8 << 20, 64 << 20][seed as usize / 18]);
        let job = Job { ranks, host, writes, moves, may_start_early, budget_bytes, seed, ..SCATTERED };
        assert!(total(&job.run(), |stats| stats.entries_relayed) > 0, "{job:?}");
    }
}

#[test]
fn a_block_becomes_dense_by_what_it_holds_and_not_by_what_its_first_sweeps_suggest() {
    let is_dense = |writes: fn(u32) -> u64, aim: fn(u64, u64) -> u64| {
        let job = Job { ranks: 1, writes, cells: 1 << 26, budget_bytes: 64 << 20, aim, ..USUAL };
        let mut running = job.start();
        running.settle(&mut |_, _| {}).unwrap();
        running.members[0].exchange.take_result().unwrap().0.is_dense()
    };
    assert!(is_dense(|_| 5 << 20, |n, _| n));
    assert!(!is_dense(|_| 1 << 23, |n, _| 8 * n));
    // These end after a 32nd of the block, are thin, or lie further on.
    let aims: [fn(u64, u64) -> u64; 3] = [|n, _| 8 * n, |n, _| 32 * n, |n, _| (1 << 23) + 8 * n];
    assert_eq!(aims.map(|aim| is_dense(|_| 1 << 18, aim)), [false; 3]);
}

#[test]
fn a_cell_crosses_a_slow_link_once_however_wide_its_sum_is() {
    const MOST_WORDS: u64 = 43;
    let job = Job { writes: |_| 16_000, cells: 1536, binades: 2000, link: Link::Slow, ..USUAL };
    let sent = total(&Job { aim: |_, random| random % 96 * 16, ..job }.run(), |it| it.entries_sent);
    assert!(sent <= 3 * 96 * MOST_WORDS, "{sent}");
}

#[test]
fn a_few_repeats_are_combined_at_their_source_only_if_their_sums_are_short() {
    // Six entries for each cell, either way.
    let job = Job { cells: 6000, budget_bytes: 64 << 20, policy: coscatter_base::Policy::Dealt, ..USUAL };
    let [narrow, wide] =
        [Job { writes: |_| 36_000, ..job }, Job { writes: |_| 12_000, binades: 1000, ..job }]
            .map(|job| total(&job.run(), |it| it.entries_combined) / u64::from(job.ranks));
    assert!(narrow < 18_000 && wide > 35_000, "{narrow} and {wide} entries");
}

#[test]
fn a_source_combines_its_hot_cells_however_wide_their_sums_are_and_however_many() {
    // One cell; cells all over one tile; and some of those among cold cells.
    let aims: [fn(u64, u64) -> u64; 3] = [
        |_, _| 30_007,
        |_, random| 50_000 + random % 300 * 7,
        |n, random| if n % 64 == 0 { random } else { 50_000 + random % 300 * 7 },
    ];
    for ((aim, hot), seed) in
        aims.into_iter().zip([1, 300, 300]).flat_map(|it| (0..4).map(move |seed| (it, seed)))
    {
        let (binades, moves) = ([1000, 2040][seed as usize % 2], seed >= 2);
        let job = Job { writes: |_| 100_000, aim, binades, moves, seed, ..USUAL };
        let job = Job { ranks: 4, cells: 100_000, budget_bytes: 24 << 20, link: Link::Fast, ..job };
        let (words, cold) = (binades / 53 + 4, if hot > 1 { 3 * 100_000 / 64 } else { 0 });
        // An owner has no need to combine its own.
        let mut left = Vec::from_iter(job.run().iter().map(|it| it.entries_combined));
        left.sort_unstable();
        assert!(left[2] <= hot * words + cold, "{left:?} in {job:?}");
    }
}

#[test]
fn a_block_of_nearly_2_to_the_63_values_takes_a_sum_of_any_floats() {
    let job =
        Job { ranks: 1, writes: |_| 100, cells: 7 << 60, binades: 2000, budget_bytes: 9 << 20, ..USUAL };
    Job { cells: 1 << 60, ..job }.run();
    job.run();
}

/// 300 cells far apart, which are written so often that each alone would get a table.
const HOT_KEYS: Job = Job {
    ranks: 1,
    writes: |_| 300 * 5000,
    cells: 1 << 40,
    aim: |_, random| coscatter_base::mix(random % 300),
    budget_bytes: 16 << 20,
    ..USUAL
};

#[test]
fn hot_cells_of_a_vast_array_take_no_table_each_in_any_round() {
    let streamed = Job { writes: |_| 300 * 35_000, ..HOT_KEYS };
    // All in one sweep.
    let near = Job { aim: |_, random| (random % 300) << 17, ..HOT_KEYS };
    let shared = Job { ranks: 2, host: |rank| rank, link: Link::Fast, writes: |_| 300 * 2500, ..near };
    for job in
        [HOT_KEYS, streamed, near, shared, Job { has_pairs: true, ..near }, Job { binades: 2000, ..near }]
    {
        let mut workspaces = job.workspaces();
        for round in 0..if (job.writes)(0) > 10_000_000 { 1 } else { 3 } {
            let running = harness::Running::new(job, workspaces, |rank| Box::new(job.input(rank)));
            let stats;
            (stats, workspaces) = running.finish();
            let peak = stats.iter().map(|stats| stats.peak_buffer_bytes).max().unwrap();
            assert!(peak < 4 * job.budget_bytes, "{} MiB in round {round} of {job:?}", peak >> 20);
        }
    }
}

#[test]
fn a_block_of_2_to_the_60_values_has_tiles_as_large_as_one_of_2_to_the_50() {
    let slots = |cells| {
        Job { cells, writes: |_| 1, ..HOT_KEYS }.start().members[0].exchange.context.routes.tiling.slots()
    };
    assert_eq!([1 << 56, 1 << 60].map(slots), [slots(1 << 50); 2]);
}

#[test]
fn a_sparse_result_holds_one_value_for_a_cell_however_often_it_was_written() {
    let mut running =
        Job { writes: |_| 20 * 20_000, aim: |_, random| (random % 20) << 30, ..HOT_KEYS }.start();
    running.settle(&mut |_, _| {}).unwrap();
    assert_eq!(running.members[0].exchange.take_result().unwrap().0.packed_values(), 20);
}
