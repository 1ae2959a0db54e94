//! A host holds the values that it has fetched from lot to lot, so what it asks for follows the distinct cells.

use super::harness::Job;
use super::{TYPES, USUAL, storm, total, zipf};
use coscatter_base::{Policy, mix};

/// Ten pools of reads for each rank, of cells whose values fit half a pool.
const LONG: Job = Job {
    ranks: 6,
    reads: |_| 500_000,
    cells: 24_000,
    policy: Policy::Direct,
    link_is_fast: Some(false),
    ..USUAL
};

/// The cells that the hosts have asked each other for, and the distinct ones.
fn asked(job: Job) -> (u64, u64) {
    let stats = job.run();
    assert!(total(&stats, |it| it.entries_streamed) > 0, "{job:?} does not stream");
    (total(&stats, |it| it.entries_sent), job.distinct_cells().iter().map(|it| it[0]).sum())
}

#[test]
fn each_cell_crosses_a_slow_link_once_however_long_the_input_is() {
    for (seed, aim) in (0..).zip([USUAL.aim, storm, zipf]) {
        for (reads, policy) in [(LONG.reads, Policy::Adaptive), (|_| 1_500_000, Policy::Direct)] {
            let (asked, distinct) = asked(Job { reads, aim, seed, policy, ..LONG });
            assert!(asked <= distinct, "{asked} of {distinct} cells with seed {seed}");
        }
    }
}

#[test]
fn the_room_follows_the_cells_that_are_read_and_not_the_range_that_they_lie_in() {
    let (asked, distinct) = asked(Job { cells: 384_000, aim: |_, _, random| random % 24_000 * 16, ..LONG });
    assert_eq!(asked, distinct);
}

#[test]
fn a_rank_with_few_reads_holds_the_values_for_those_with_many() {
    let (asked, distinct) = asked(Job { reads: |rank| if rank % 2 == 0 { 500_000 } else { 10 }, ..LONG });
    assert_eq!(asked, distinct);
}

#[test]
fn any_long_input_gets_the_right_values_whatever_part_of_them_fits() {
    for seed in 0..48 {
        let pick = |salt: u64, bound: usize| mix(seed << 8 | salt) as usize % bound;
        let job = Job {
            ranks: [2, 5][pick(0, 2)],
            host: [USUAL.host, |rank| rank][pick(1, 2)],
            reads: |rank| if rank == 1 { 1000 } else { 140_000 },
            cells: [5000, 40_000, 400_000][pick(2, 3)],
            components: [1, 3][pick(3, 2)],
            ty: TYPES[pick(4, 6)],
            aim: [USUAL.aim, storm, zipf][pick(5, 3)],
            budget_bytes: 512 << 10,
            policy: [Policy::Adaptive, Policy::Dealt][pick(6, 2)],
            link_is_fast: [None, Some(false)][pick(7, 2)],
            seed,
            ..LONG
        };
        job.run();
    }
}
