//! A steady job uses its memory again, though its hot spot moves. See journal/fresh-pages.md.

use crate::harness::processes::Job;
use crate::harness::rank::{Got, Order};
use crate::harness::storm::{Storm, Touched};
use std::ops::RangeInclusive;

const ROUNDS: u64 = 24;
/// What even the smallest round may take of malloc, whose heap is the program's.
const STRAY_PAGES: u64 = 8;

/// A verdict on the `links` that turned would call for other memory, and fast ones need no passes.
fn settles([budget, links]: [&str; 2], storm: Storm, passes: RangeInclusive<u64>) {
    // Two blocks are kept, so the third round makes the last new one, or the second of its layout does.
    let first_rounds = if storm.block_cells[0] == storm.block_cells[1] { 3 } else { 4 };
    for durability in ["bare", "stored"] {
        let settings = [
            ("COSCATTER_BUDGET", budget),
            ("COSCATTER_DURABILITY", durability),
            ("COSCATTER_KEEP", "2"),
            ("COSCATTER_LINKS", links),
        ];
        let job = Job::start(&[4, 4], &settings);
        job.order(&job.all(), Order::Storm(storm));
        (0..storm.rounds).for_each(|round| assert_eq!(job.agreed(&job.all()), Got::Done, "round {round}"));
        let ranks = Vec::from_iter(job.all().into_iter().map(|rank| match job.got(rank) {
            Got::Touched(rounds) => rounds,
            other => panic!("rank {rank} got {other:?}"),
        }));
        job.close();
        let later = || ranks.iter().flat_map(|rounds: &Vec<Touched>| &rounds[first_rounds..]);
        assert!(later().all(|round| passes.contains(&round.passes)), "{ranks:?}");

        // A vector that is longer than ever before takes fresh pages, at a moment that the scheduler chooses.
        let mut pages = Vec::from_iter(later().map(|round| round.pages));
        pages.sort();
        let (none, first) = (pages.partition_point(|&pages| pages == 0), ranks[0][0].pages);
        println!(
            "{storm:?}, {durability}: {first} pages at first, then none in {none} rounds, and {:?}",
            &pages[none..]
        );
        assert!(3 * none >= 2 * pages.len(), "one round in three takes a fresh page: {ranks:?}");
        assert!(pages[pages.len() * 9 / 10] <= STRAY_PAGES, "one round in ten takes many: {ranks:?}");
    }
}

#[test]
fn small_rounds_use_their_memory_again() {
    settles(["256MiB", "measured"], Storm { rounds: ROUNDS, writes: 1000, block_cells: [3000; 2] }, 1..=1);
}

#[test]
fn rounds_of_one_pass_use_their_memory_again() {
    for links in ["slow", "fast"] {
        settles(
            ["64MiB", links],
            Storm { rounds: ROUNDS, writes: 1_000_000, block_cells: [1_000_000; 2] },
            1..=1,
        );
    }
}

#[test]
fn rounds_of_several_passes_use_their_memory_again() {
    settles(
        ["32MiB", "slow"],
        Storm { rounds: ROUNDS, writes: 2_000_000, block_cells: [2_000_000; 2] },
        2..=u64::MAX,
    );
}

#[test]
fn rounds_of_two_layouts_in_turn_use_their_memory_again() {
    settles(
        ["64MiB", "slow"],
        Storm { rounds: ROUNDS, writes: 300_000, block_cells: [1_000_000, 400_000] },
        1..=1,
    );
}
