//! A steady job uses its memory again, though its hot spot moves. See journal/fresh-pages.md.

use crate::harness::processes::Job;
use crate::harness::rank::{Got, Order};
use crate::harness::storm::{Storm, Touched};
use std::ops::RangeInclusive;

const ROUNDS: u64 = 24;
/// What even the smallest round may take of malloc, whose heap is the program's.
const STRAY_PAGES: u64 = 8;

fn settles(budget: &str, storm: Storm, passes: RangeInclusive<u64>) {
    // Two blocks are kept, so the third round makes the last new one, or the second of its layout does.
    let first_rounds = if storm.block_cells[0] == storm.block_cells[1] { 3 } else { 4 };
    for durability in ["bare", "stored"] {
        let settings =
            [("COSCATTER_BUDGET", budget), ("COSCATTER_DURABILITY", durability), ("COSCATTER_KEEP", "2")];
        let job = Job::start(&[4, 4], &settings);
        job.order(&job.all(), Order::Storm(storm));
        let ranks = Vec::from_iter(job.all().into_iter().map(|rank| match job.got(rank) {
            Got::Touched(rounds) => rounds,
            other => panic!("rank {rank} got {other:?}"),
        }));
        job.close();
        let later = Vec::from_iter(ranks.iter().flat_map(|rounds| rounds[first_rounds - 1..].windows(2)));
        assert!(later.iter().all(|pair| passes.contains(&pair[1].passes)), "{ranks:?}");

        // A queue that is longer than ever before takes fresh pages, at a moment that the scheduler chooses. But they stay.
        let quantile = |part: f64, pages: fn(&Touched, &Touched) -> u64| {
            let mut all = Vec::from_iter(later.iter().map(|pair| pages(&pair[0], &pair[1])));
            all.sort();
            all[(part * all.len() as f64) as usize]
        };
        let (first, fresh) = (ranks[0][0].pages, quantile(0.5, |_, round| round.pages));
        let replacing = quantile(0.75, |last, round| {
            round.pages.saturating_sub(round.resident.saturating_sub(last.resident))
        });
        println!(
            "{storm:?}, {durability}: {first} pages at first, then {fresh}; {replacing} in place of others"
        );
        assert!(replacing <= STRAY_PAGES, "one round in four replaces {replacing} pages: {ranks:?}");
        assert!(fresh <= STRAY_PAGES, "the median round takes {fresh} pages: {ranks:?}");
    }
}

#[test]
fn small_rounds_use_their_memory_again() {
    settles("256MiB", Storm { rounds: ROUNDS, writes: 1000, block_cells: [3000; 2] }, 1..=1);
}

#[test]
fn rounds_of_one_pass_use_their_memory_again() {
    settles("64MiB", Storm { rounds: ROUNDS, writes: 1_000_000, block_cells: [1_000_000; 2] }, 1..=1);
}

#[test]
fn rounds_of_several_passes_use_their_memory_again() {
    settles("32MiB", Storm { rounds: ROUNDS, writes: 2_000_000, block_cells: [2_000_000; 2] }, 2..=u64::MAX);
}

#[test]
fn rounds_of_two_layouts_in_turn_use_their_memory_again() {
    settles("64MiB", Storm { rounds: ROUNDS, writes: 300_000, block_cells: [1_000_000, 400_000] }, 1..=1);
}
