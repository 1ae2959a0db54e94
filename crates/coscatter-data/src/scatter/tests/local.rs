//! Inputs that stay close together in a rank's own block, whose writes the source adds as it reads them.

use super::USUAL;
use super::harness::{Job, Link, Running};
use coscatter_base::{Input, Stats, mix};

/// Moves through the array with 16 writes a cell, give or take 300 cells. One write in a hundred goes anywhere.
fn drifting(position: u64, random: u64) -> u64 {
    if random.is_multiple_of(100) { random >> 8 } else { position / 16 + (random >> 8) % 600 }
}

/// The pool holds two thirds of these writes, and all of their sums.
const MESH: Job = Job {
    ranks: 3,
    host: |rank| rank,
    writes: |_| 320_000,
    cells: 60_000,
    aim: drifting,
    budget_bytes: 8 << 20,
    ..USUAL
};

#[test]
fn writes_to_the_rank_s_own_block_leave_nothing_in_the_pool_in_any_order() {
    // With one rank, nothing else would combine them.
    let left = |aim| Job { ranks: 1, aim, ..MESH }.run()[0].entries_combined;
    let aims: [fn(u64, u64) -> u64; 4] = [drifting, |position, _| 59_999 - position / 8, |_, _| 7, USUAL.aim];
    assert!(aims.map(left).iter().all(|&entries| entries == 0), "{:?}", aims.map(left));
}

#[test]
fn a_long_input_takes_only_the_passes_that_its_other_writes_need() {
    let job = Job { ranks: 2, writes: |_| 1_500_000, cells: 480_000, ..MESH };
    let [own, foreign] = job.run().try_into().map(|all: [Stats; 2]| all.map(|it| it.passes)).unwrap();
    assert!(own <= 2 && foreign > 3, "{own} and {foreign}");
}

#[test]
fn their_sums_are_exact_for_any_values_whatever_the_plan_moves_and_however_many_passes_there_are() {
    let aims: [fn(u64, u64) -> u64; 4] = [
        drifting,
        |position, _| position / 3,
        // The first sweeps overflow the pool, while a window is open.
        |position, random| match position / 4096 % 4 {
            0 => 3000 + random % 300,
            _ => random % 3 * 20_000 + (random >> 8) % 5000,
        },
        |position, random| if position / 5000 % 2 == 0 { position / 20 } else { random },
    ];
    let sizes: [fn(u32) -> u64; 2] = [MESH.writes, |rank| if rank == 0 { 1_100_000 } else { 100 }];
    let job = |seed: usize| Job {
        aim: aims[seed % 4],
        binades: [0, 100, 2040][seed / 4 % 3],
        writes: sizes[seed / 12],
        moves: seed % 5 < 2,
        link: [Link::Fast, Link::Slow, Link::Changing][seed % 3],
        seed: seed as u64,
        ..MESH
    };
    let stats: Vec<Stats> = (0..24).flat_map(|seed| job(seed).run()).collect();
    assert!(stats.iter().any(|it| it.narrowings > 0) && stats.iter().any(|it| it.entries_streamed > 0));
}

#[test]
fn the_sums_of_moved_tiles_leave_through_a_pool_that_is_smaller_than_they_are_and_full() {
    // An eighth of the writes go to the last sweeps of the other block.
    let aim = |position: u64, random: u64| {
        if random >> 61 == 0 { 739_999 - random % 9000 } else { 175_000 + position % 120_000 }
    };
    for seed in 0..12 {
        let writes: fn(u32) -> u64 =
            if seed % 2 == 0 { |rank| 150_000 >> (9 * rank) } else { |rank| 600_000 >> (9 * rank) };
        let host: fn(u32) -> u32 = if seed % 3 == 0 { |_| 0 } else { |rank| rank };
        let job = Job { ranks: 2, host, writes, cells: 740_000, aim, seed, ..USUAL };
        let [left, with_sums] = [false, true].map(|moves| Job { moves, ..job }.run()[0].entries_combined);
        let pool_entries = job.job_config().staging_bytes() as u64 / 10;
        assert!(left < writes(0) / 2 && with_sums > pool_entries, "{left} and {with_sums}");
    }
}

#[test]
fn own_writes_count_once_if_a_plan_voids_what_has_left_early() {
    let aim =
        |position: u64, random: u64| if random.is_multiple_of(64) { random >> 8 } else { position % 2000 };
    let job = |seed| Job {
        writes: if seed % 4 == 0 {
            |rank| [10_000, 50, 50][rank as usize]
        } else {
            |rank| [10_000, 50, 300_000][rank as usize]
        },
        host: if seed % 3 == 0 { |_| 0 } else { MESH.host },
        aim,
        moves: true,
        may_start_early: true,
        seed,
        ..MESH
    };
    let firsts = Vec::from_iter((0..24).map(|seed| job(seed).run().remove(0)));
    assert!(firsts.iter().all(|it| it.entries_combined < 5000));
    assert!(
        firsts.iter().any(|it| it.entries_rerouted > 0) && firsts.iter().any(|it| it.entries_rerouted == 0),
        "{:?}",
        firsts[0]
    );
}

#[test]
fn tables_that_outliers_have_widened_do_not_pile_up() {
    let job = Job { ranks: 1, writes: |_| 200_000, cells: 120_000, budget_bytes: 22 << 20, ..USUAL };
    let with_outliers = |rank| {
        let mut held = job.input(rank);
        for bits in (0..8000).map(mix) {
            let outlier = f64::from_bits(bits % f64::MAX.to_bits());
            held.0.extend([held.0[mix(bits) as usize % held.0.len()]; 2]);
            held.1.extend([outlier, -outlier]);
        }
        Box::new(held) as Box<dyn Input>
    };
    let stats = Running::new(job, job.workspaces(), with_outliers).finish().0.remove(0);
    let shares = job.job_config().staging_bytes() as u64 + job.job_config().accumulator_bytes(job.cells);
    assert!(
        stats.entries_combined < 20_000 && stats.peak_buffer_bytes < shares,
        "{shares}: {}",
        stats.peak_buffer_bytes
    );
}

#[test]
fn they_go_through_the_pool_once_the_link_is_known_to_be_slow_and_has_much_to_send() {
    // Four fifths of rank 0's writes are its own.
    let aim =
        |_, random| random % if coscatter_base::mix(random).is_multiple_of(4) { 90_000 } else { 15_000 };
    for (link, is_pooled) in [(Link::Slow, true), (Link::Fast, false)] {
        let job = Job { writes: |rank| if rank == 0 { 150_000 } else { 100 }, aim, link, ..USUAL };
        let mut workspaces = job.workspaces();
        for has_tables in [true, !is_pooled] {
            let mut running = Running::new(job, workspaces, |rank| Box::new(job.input(rank)));
            running.settle(&mut |_, _| {}).unwrap();
            assert_eq!(running.plan.own_bytes > 0, has_tables, "{link:?}");
            workspaces = running.finish().1;
        }
    }
}
