//! Inputs that don't fit the pool, or don't suit a buffer for each tile.

use super::harness::{Held, Job, Link, Member, Running};
use super::{USUAL, total};
use crate::ExchangeError;
use crate::flow::message::{Handoff, Message, take_record};
use crate::scatter::{Exchange, Routed};
use coscatter_base::{BadInput, Durability, Input, Policy, Stats, Writes, mix};
use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

/// Runs `job` with and without moved ranges, and gives the counts of all ranks in all runs.
fn runs(job: Job) -> Vec<Stats> {
    (0..4).flat_map(|seed| Job { seed, moves: seed % 2 == 1, ..job }.run()).collect()
}

#[test]
fn an_input_that_fits_the_pool_is_read_once_and_not_sorted() {
    assert!(
        runs(Job { cells: 900_000, budget_bytes: 8 << 20, ..USUAL })
            .iter()
            .all(|it| it.sweeps > 2 && (it.passes, it.entries_sorted) == (1, 0))
    );
}

#[test]
fn an_even_input_of_a_few_pools_takes_a_few_passes_and_none_overflows() {
    for link in [Link::Fast, Link::Slow, Link::Changing] {
        for stats in runs(Job { writes: |_| 120_000, cells: 600_000, link, ..USUAL }) {
            assert!(
                (3..=4).contains(&stats.passes) && stats.narrowings + stats.entries_streamed == 0,
                "{stats:?}"
            );
        }
    }
}

#[test]
fn a_pass_that_overflows_is_narrowed_and_need_not_stream() {
    // Only the first third of each block is written, which is what the first pass means to take.
    let aim = |_, random: u64| random % 6 * 100_000 + (random >> 8) % 33_000;
    for stats in runs(Job { writes: |_| 120_000, cells: 600_000, aim, ..USUAL }) {
        assert!(stats.narrowings > 0 && stats.entries_streamed == 0 && stats.passes <= 6, "{stats:?}");
    }
}

#[test]
fn an_input_far_beyond_the_pool_streams_in_no_more_passes_however_long_it_is() {
    let passes = |writes| {
        let stats = Job { writes, ranks: 4, cells: 400_000, ..USUAL }.run();
        assert!(stats.iter().all(|stats| stats.entries_streamed > stats.writes / 2), "{stats:?}");
        stats[0].passes
    };
    let passes = [passes(|_| 400_000), passes(|_| 1_200_000)];
    assert!(passes[0] == passes[1] && passes[0] <= 6, "{passes:?}");
}

#[test]
fn one_tile_or_one_cell_that_overflows_the_pool_is_streamed() {
    let aims: [fn(u64, u64) -> u64; 4] = [
        |_, random| random % 60,
        |_, _| 89_999,
        |_, random| if random >> 62 == 0 { random } else { 52_000 + random % 50 },
        |position, random| if position < 50_000 { random } else { 7 },
    ];
    for aim in aims {
        for stats in runs(Job { writes: |_| 130_000, aim, ..USUAL }).chunks(USUAL.ranks as usize) {
            // The hot cells' owner may need no pool for them.
            let owner = (aim(u64::MAX, u64::MAX) * u64::from(USUAL.ranks) / USUAL.cells) as usize;
            assert!(stats.iter().enumerate().all(|(rank, it)| it.entries_streamed > 0 || rank == owner));
        }
    }
}

#[test]
fn thinly_spread_writes_are_sorted_whether_they_fit_or_crowd_or_stream() {
    let sparse = Job { cells: 1 << 40, budget_bytes: 8 << 20, ..USUAL };
    assert!(
        runs(Job { writes: |_| 900, ..sparse }).iter().all(|it| (it.entries_sorted, it.passes) == (900, 1))
    );
    let sparse = Job { ranks: 4, budget_bytes: 1 << 20, ..sparse };
    let crowded = runs(Job { writes: |_| 40_000, aim: |_, random| random >> 30, ..sparse });
    assert!(crowded.iter().all(|it| it.entries_sorted >= 40_000 && it.narrowings > 0), "{crowded:?}");
    let long = runs(Job { writes: |_| 300_000, ..sparse });
    assert!(long.iter().all(|it| it.entries_sorted == 300_000 && it.entries_streamed > 0), "{long:?}");
}

#[test]
fn thin_and_crowded_tiles_side_by_side_are_merged_exactly_and_stored() {
    // Each halving of the range doubles the density, from one write in many tiles to many in one cell.
    let aim = |_, random| (1 << 38) + (random >> (26 + mix(random) % 38));
    for (durability, binades) in [(Durability::Bare, 0), (Durability::Stored, 2000)] {
        runs(Job { cells: 1 << 40, writes: |_| 20_000, aim, durability, binades, ..USUAL });
    }
}

#[test]
fn hashed_keys_take_no_record_each_and_are_exact_however_often_they_repeat() {
    let aims: [fn(u64, u64) -> u64; 3] =
        [USUAL.aim, |_, random| mix(random % 3000), |_, random| mix(random >> (random % 64))];
    let job = Job { ranks: 4, cells: 1 << 61, writes: |_| 30_000, budget_bytes: 64 << 20, ..USUAL };
    for (aim, has_pairs) in aims.into_iter().flat_map(|aim| [(aim, false), (aim, true)]) {
        runs(Job { aim, has_pairs, durability: Durability::Stored, ..job });
        runs(Job { aim, has_pairs, cells: 1 << 30, budget_bytes: 1 << 20, ..job });
    }
    let (mut running, mut bytes) = (Job { durability: Durability::Bare, ..job }.start(), 0);
    running.settle(&mut |_, message| bytes += message.len()).unwrap();
    // Half of the writes leave their host. A span alone would take 16 bytes for each.
    assert!(bytes < 12 * 4 * 30_000, "{bytes} bytes");
}

#[test]
fn a_round_finds_nothing_of_the_last_in_the_memory_that_it_left_even_if_that_broke_off() {
    let mut workspaces = USUAL.workspaces();
    for seed in 0..12 {
        let (cells, binades) =
            ([90_000, 90_000, 1 << 36, 700][seed as usize % 4], [0, 2000, 60][seed as usize % 3]);
        let job = Job { cells, binades, writes: |_| 8000, moves: seed % 5 < 2, seed, ..USUAL };
        let mut broken = Running::new(job, workspaces, |rank| Box::new(Job { seed: 99, ..job }.input(rank)));
        let mut sent = 0;
        let stopped = broken.settle(&mut |_, message| {
            sent += 1;
            message.truncate(if sent > 4 * seed { 0 } else { usize::MAX });
        });
        assert!(stopped.is_err());
        let end = |mut it: super::harness::Member| (it.exchange.end(&mut it.workspace), it.workspace).1;
        let (stats, left) = Running::new(job, broken.members.into_iter().map(end).collect(), |rank| {
            Box::new(job.input(rank))
        })
        .finish();
        assert!(total(&stats, |stats| stats.writes) >= 48_000);
        workspaces = left;
    }
}

#[test]
fn arrays_are_reported_before_their_first_pass_and_a_slow_link_gets_a_narrow_window_first() {
    let job = Job { writes: |_| 120_000, cells: 600_000, link: Link::Slow, ..USUAL };
    let (mut running, mut untils) = (job.start(), BTreeSet::new());
    let ended = running.settle(&mut |running, message| {
        if let (Ok((Message::Handoff, mut records)), 0) = (Message::read(message), running.turn.0) {
            untils.insert(take_record::<Handoff>(&mut records).unwrap().0.until);
        }
    });
    let untils = Vec::from_iter(untils);
    assert!(ended.is_ok() && 3 * untils[0] <= untils[1], "{untils:?}");

    let Member { exchange, workspace, .. } = &mut job.start().members[0];
    while exchange.take_source_report().is_none() {
        let Routed { outbox, tally, .. } = &mut exchange.routed;
        exchange.source.work(&exchange.context, (outbox, tally, &mut workspace.accumulators), false).unwrap();
    }
    assert_eq!(exchange.source.bytes(), 0);
}

#[test]
fn a_long_input_is_read_once_on_a_fast_link_if_a_merger_can_hold_its_block() {
    let all = runs(Job { writes: |_| 400_000, cells: 6000, link: Link::Fast, ..USUAL });
    assert!(all.iter().all(|it| it.passes == 1 && it.entries_streamed > 300_000), "{all:?}");
}

#[test]
fn values_far_beyond_those_that_the_plan_has_seen_are_added_exactly_and_widen_no_table() {
    let job =
        Job { writes: |_| 150_000, ranks: 4, cells: 40_000, binades: 60, budget_bytes: 4 << 20, ..USUAL };
    let mut running = Running::new(job, job.workspaces(), |rank| {
        let (mut held, sign) = (job.input(rank), [1.0, 0.0, 0.0, -1.0][rank as usize]);
        // In places that the scan does not look at.
        for (at, cell, value) in [(999, 25_000, 1e300), (1999, 25_000, 1e-300), (2999, 7, f64::MAX)] {
            held.0.insert(at, cell);
            held.1.insert(at, sign * value);
        }
        Box::new(held)
    });
    let mut has_had_tables = false;
    let ended = running.settle(&mut |running, _| {
        let Exchange { context, routed: Routed { merger, .. }, .. } =
            &running.members[running.turn.index()].exchange;
        let slots = merger.open_buckets() * context.routes.tiling.slots();
        assert!(merger.table_bytes() <= slots * context.budget.slot_bytes as usize);
        has_had_tables |= merger.table_bytes() > 0;
    });
    assert!(
        ended.is_ok() && has_had_tables && running.plan.exponents.span() < 200,
        "{:?}",
        running.plan.exponents
    );
    running.finish();
}

/// An input that turns into another, of the same length, every so many looks.
pub(super) struct Fickle(pub [Held; 2], pub usize, pub Cell<usize>);

impl Input for Fickle {
    fn writes(&self) -> Writes<'_> {
        self.0[self.2.replace(self.2.get() + 1) / self.1 % 2].writes()
    }
}

#[test]
fn an_input_that_changes_between_passes_is_bad_input_or_counts_as_one_of_its_states() {
    let aims: [fn(u64, u64) -> u64; 3] = [USUAL.aim, |_, random| random % 3000, |_, _| 599_999];
    // The last takes one pass.
    let sizes: [fn(u32) -> u64; 3] = [|_| 100_000, |_| 270_000, |_| 20_000];
    let mut refused = [0, 0];
    for (seed, has_ones) in (0..54).flat_map(|seed| [(seed, true), (seed, false)]) {
        let (writes, aim) = (sizes[seed / 18], aims[seed % 3]);
        let job =
            Job { ranks: 4, writes, aim, cells: 600_000, moves: seed % 2 == 0, seed: seed as u64, ..USUAL };
        let other = Job { aim: aims[seed / 3 % 3], binades: 0, seed: 99, ..job };
        // A write of 1 adds the same in whichever state it is read. Other values change with their cells.
        let ones = |it: Held| if has_ones { Held(it.0, vec![1.0; it.1.len()]) } else { it };
        let fickle = |rank| Fickle([job, other].map(|it| ones(it.input(rank))), 5 + seed % 7, Cell::new(0));
        let mut running = Running::new(job, job.workspaces(), |rank| Box::new(fickle(rank)));
        match running.settle(&mut |_, _| {}) {
            Err(ExchangeError::BadInput(BadInput::Changed)) => refused[usize::from(has_ones)] += 1,
            other => {
                other.unwrap();
                assert!(running.is_done(), "{job:?}");
                let results = running.members.iter_mut().map(|member| member.exchange.take_result().unwrap());
                let (total, balance) = results.fold((0.0, 0u64), |(total, balance), (block, term)| {
                    let sum: f64 = block.touched::<f64>(0).map(|(_, value)| value).sum();
                    (total + sum, balance.wrapping_add(term))
                });
                assert_eq!(balance, 0, "{job:?}");
                assert!(!has_ones || total == 4.0 * writes(0) as f64, "{total} in {job:?}");
            }
        }
    }
    // With six seeds, the two states of ones are the same. Some that do differ must have gone through too.
    assert!(refused.iter().all(|count| (19..48).contains(count)), "{refused:?}");
}

/// An input that turns into another for good, once the flag is set.
struct Turning([Held; 2], Arc<AtomicBool>);

impl Input for Turning {
    fn writes(&self) -> Writes<'_> {
        self.0[usize::from(self.1.load(Relaxed))].writes()
    }
}

#[test]
fn floats_that_change_to_other_sizes_after_the_scan_are_bad_input_even_in_an_only_pass() {
    let job = Job { ranks: 2, writes: |_| 400_000, cells: 6000, link: Link::Fast, ..USUAL };
    let has_turned = Arc::<AtomicBool>::default();
    let mut running = Running::new(job, job.workspaces(), |rank| {
        let mut states = [job.input(rank), job.input(rank)];
        states[1].1.iter_mut().for_each(|value| *value *= 1e200);
        Box::new(Turning(states, has_turned.clone()))
    });
    // The plan is held back until both ranks have scanned their inputs.
    running.awaited += 1;
    running.settle(&mut |_, _| {}).unwrap();
    has_turned.store(true, Relaxed);
    (running.awaited, running.members[0].is_idle) = (0, false);
    let ended = running.settle(&mut |_, _| {});
    assert!(matches!(ended, Err(ExchangeError::BadInput(BadInput::Changed))), "{ended:?}");
}

#[test]
fn floats_that_were_rare_in_the_scan_and_then_become_usual_are_bad_input() {
    let job = Job { ranks: 2, writes: |_| 400_000, cells: 6000, link: Link::Fast, ..USUAL };
    for (every, is_refused) in [(200, false), (2, true)] {
        let has_turned = Arc::<AtomicBool>::default();
        let mut running = Running::new(job, job.workspaces(), |rank| {
            let mut states = [job.input(rank), job.input(rank)];
            states[0].1.iter_mut().step_by(200).for_each(|value| *value = 1e-200);
            states[1].1.iter_mut().step_by(every).for_each(|value| *value = 1e-200);
            Box::new(Turning(states, has_turned.clone()))
        });
        running.awaited += 1;
        running.settle(&mut |_, _| {}).unwrap();
        has_turned.store(true, Relaxed);
        (running.awaited, running.members[0].is_idle) = (0, false);
        let ended = running.settle(&mut |_, _| {});
        assert_eq!(matches!(ended, Err(ExchangeError::BadInput(BadInput::Changed))), is_refused, "{ended:?}");
    }
}

#[test]
fn the_least_change_after_the_first_pass_is_bad_input() {
    let changes: [fn(&mut Held); 6] = [
        |it| it.0[0] ^= 1,
        |it| *it.1.last_mut().unwrap() += 1.0,
        |it| it.0.swap(7, 7 + 64 * 128),
        |it| it.1.swap(3, 4),
        |it| it.1.iter_mut().for_each(|value| *value = -*value),
        |it| it.0.reverse(),
    ];
    let sizes: [fn(u32) -> u64; 2] = [|_| 120_001, |_| 400_000];
    for (change, writes) in changes.into_iter().flat_map(|change| sizes.map(|writes| (change, writes))) {
        let job = Job { ranks: 2, writes, cells: 600_000, ..USUAL };
        let has_turned: [Arc<AtomicBool>; 2] = Default::default();
        let mut running = Running::new(job, job.workspaces(), |rank| {
            let mut states = [job.input(rank), job.input(rank)];
            change(&mut states[1]);
            Box::new(Turning(states, has_turned[rank as usize].clone()))
        });
        // A rank closes no sweep before it has read its input once.
        let ended = running.settle(&mut |running, message| {
            if let Ok((Message::Handoff, mut records)) = Message::read(message) {
                let (handoff, ..) = take_record::<Handoff>(&mut records).unwrap();
                has_turned[running.turn.index()].fetch_or(handoff.until > 0, Relaxed);
            }
        });
        assert!(matches!(ended, Err(ExchangeError::BadInput(BadInput::Changed))), "{ended:?}");
    }
}

#[test]
fn an_only_pass_that_overflows_after_all_keeps_nothing_that_no_checksum_covers() {
    // The most writes that one pass expects. Each of 81 tiles ends a few entries into a page.
    let aim = |n: u64, random: u64| {
        (if n.is_multiple_of(91) { n % 3 } else { (n - n / 91) % 81 }) << 14 | random >> 50
    };
    // Of this budget, 22 MiB are shared out.
    let budget_bytes = (22 * 8 + 32 * 5) * (1 << 20) / 13 + 8;
    let job = Job {
        ranks: 1,
        writes: |_| 671_088,
        cells: 81 << 14,
        aim,
        budget_bytes,
        policy: Policy::Dealt,
        ..USUAL
    };
    let stats = &job.run()[0];
    assert!(stats.narrowings == 2 && stats.passes == 3, "{stats:?}");
}
