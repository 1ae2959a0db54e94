//! Tables have room for the usual values, and list the rare ones.

use super::USUAL;
use super::harness::{Job, Link, Running};
use crate::combine::NEW_SLOT_BYTES;
use crate::plan::tests::plan_that_moves;
use crate::scatter::Exchange;
use coscatter_base::{Durability, Policy, Rank, mix};

/// Its blocks fit as limbs, but not with the digits of all its values. Its input streams, so all sweeps get tables.
const STREAMED: Job = Job {
    ranks: 8,
    writes: |_| 1_000_000,
    cells: 400_000,
    budget_bytes: 24 << 20,
    link: Link::Fast,
    ..USUAL
};

/// For every so many writes there is an early one of any size, to one of the first `cells`. Another rank cancels it at its end.
fn with_rare(job: Job, every: usize, cells: u64) -> Running {
    let rare = |rank: u32, sign: f64| {
        let count = (job.writes)(rank) / every as u64;
        let value = move |bits: u64| sign * f64::from_bits((1 + bits % 2040) << 52 | bits >> 12);
        (0..count)
            .map(move |nth| mix(nth << 8 | u64::from(rank)))
            .map(move |bits| (mix(bits) % cells, value(bits)))
    };
    Running::new(job, job.workspaces(), |rank| {
        let mut held = job.input(rank);
        for (nth, (cell, value)) in rare(rank, 1.0).enumerate() {
            let (at, last) = (nth * every / 4 + 1, held.0.len());
            held.0.push(cell);
            held.1.push(value);
            held.0.swap(at, last);
            held.1.swap(at, last);
        }
        held.0.extend(rare((rank + 1) % job.ranks, -1.0).map(|it| it.0));
        held.1.extend(rare((rank + 1) % job.ranks, -1.0).map(|it| it.1));
        Box::new(held)
    })
}

/// What rank 0 has done by the end of a round that is checked.
#[derive(Debug, Default)]
struct Seen {
    is_whole: bool,
    most_table_bytes: usize,
    most_bytes: usize,
    has_spilled: bool,
}

fn watch(mut running: Running) -> Seen {
    let (has_disk, mut seen) = (running.job.durability == Durability::Stored, Seen::default());
    running.members.iter_mut().for_each(|it| it.workspace.spill.has_disk = has_disk);
    let mut look = |running: &mut Running, _: &mut _| {
        let Exchange { context, routed, .. } = &running.members[0].exchange;
        seen.is_whole = context.budget.band == context.sweeps();
        seen.most_table_bytes = seen.most_table_bytes.max(routed.merger.table_bytes());
        seen.most_bytes = context.budget.most_merger_bytes;
        seen.has_spilled |= !running.members[0].spilled.is_empty();
    };
    running.settle(&mut look).unwrap();
    running.finish();
    seen
}

#[test]
fn one_wide_value_in_a_thousand_widens_no_table_and_narrows_no_band() {
    for (link, moves) in [(Link::Fast, false), (Link::Slow, false), (Link::Changing, true)] {
        let job = Job { link, moves, durability: Durability::Stored, ..STREAMED };
        let running = with_rare(job, 2000, job.cells);
        let seen = watch(running);
        let limbs = NEW_SLOT_BYTES * job.layout().largest_block() as usize * (1 + usize::from(moves));
        assert!(seen.is_whole && !seen.has_spilled, "{seen:?}");
        assert!((limbs / 4..limbs / 4 * 5).contains(&seen.most_table_bytes), "{seen:?}, {limbs}");
    }
}

#[test]
fn rare_values_that_are_all_for_one_merger_are_spilled_or_else_wait_for_their_band() {
    for durability in [Durability::Stored, Durability::Bare] {
        let job = Job {
            ranks: 48,
            cells: 48 * 16_000,
            writes: |_| 500_000,
            budget_bytes: 6 << 20,
            durability,
            ..STREAMED
        };
        let seen = watch(with_rare(job, 400, job.layout().largest_block()));
        let is_stored = durability == Durability::Stored;
        assert!([seen.is_whole, seen.has_spilled] == [is_stored; 2], "{seen:?}");
        assert!(seen.most_table_bytes <= seen.most_bytes, "{seen:?}");
    }
}

#[test]
fn results_that_lend_their_room_to_tables_take_only_the_rest() {
    let job = Job {
        ranks: 17,
        host: |rank| rank,
        writes: |rank| if rank == 2 { 1_100_000 } else { 0 },
        aim: |position, _| position,
        cells: 17_000_000,
        budget_bytes: 16 << 20,
        durability: Durability::Stored,
        policy: Policy::Dealt,
        ..USUAL
    };
    let (mut running, block_bytes) = (job.start(), 8 * job.layout().largest_block() as usize);
    running.plan = plan_that_moves(1_000_000..1_000_100, Rank(0));
    running.stalled = Some(Rank(0));
    running.settle(&mut |_, _| {}).unwrap();
    let Exchange { context, routed, .. } = &running.members[0].exchange;
    let (held, lent) = (routed.outbox.result_bytes(), context.lent_bytes() as usize);
    assert!(context.budget.band == context.sweeps() && lent > block_bytes / 5 * 6, "{lent} bytes are lent");
    assert!(held >= block_bytes / 2 && held + lent <= 2 * block_bytes, "{held} and {lent} bytes");
    (running.stalled, running.members[0].is_idle) = (None, false);
    running.finish();
}
