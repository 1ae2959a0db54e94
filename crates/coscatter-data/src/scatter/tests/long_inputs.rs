//! A host holds its sums from lot to lot, so the entries that it sends follow the distinct cells.

use super::harness::{Job, Link};
use super::on_demand::{start, start_once};
use super::{USUAL, total};
use coscatter_base::{Durability, Policy, Stats, mix};

/// Ten pools of writes for each rank, into cells whose tables fit half a pool. No rank keeps tables of its own writes.
const LONG: Job =
    Job { writes: |_| 500_000, cells: 24_000, link: Link::Slow, policy: Policy::Dealt, ..USUAL };

fn sent(stats: &[Stats]) -> u64 {
    total(stats, |it| it.entries_sent)
}

/// Each of three hosts sends two thirds of the cells, and such sums take two words.
const ONCE_EACH: u64 = 3 * 16_000 * 2;

#[test]
fn each_cell_crosses_a_slow_link_once_however_long_the_input_is() {
    for writes in [|_| 300_000, |_| 1_000_000] {
        let stats = Job { writes, ..LONG }.run();
        assert!(sent(&stats) <= ONCE_EACH, "{stats:?}");
    }
}

#[test]
fn so_it_does_from_an_input_that_is_read_once() {
    let stats = start_once(Job { writes: |_| 200_000, ..LONG }, |_| {}).finish().0;
    assert!(sent(&stats) <= ONCE_EACH, "{stats:?}");
}

#[test]
fn and_from_writes_that_are_made_on_demand_however_few_were_expected() {
    let stats = start(LONG, |_| 1000, |_| {}).finish().0;
    assert!(sent(&stats) <= ONCE_EACH, "{stats:?}");
}

#[test]
fn and_through_a_pattern() {
    let stats = Job { writes: |_| 1_000_000, ..LONG }.start_pattern().finish().0;
    assert!(total(&stats, |it| it.entries_streamed) > 0 && sent(&stats) <= ONCE_EACH, "{stats:?}");
}

#[test]
fn sums_of_a_thousand_binades_are_held_too() {
    let [short, long] = [|_| 100_000, |_| 400_000].map(|writes: fn(u32) -> u64| {
        let job = Job { writes, cells: 1500, binades: 1000, ..LONG };
        sent(&job.run())
    });
    assert!(long < short + short / 8, "{short} and {long} entries");
}

#[test]
fn a_rank_with_few_writes_holds_the_sums_of_those_with_many() {
    let stats = Job { writes: |rank| if rank % 2 == 0 { 500_000 } else { 10 }, ..LONG }.run();
    assert!(sent(&stats) <= ONCE_EACH, "{stats:?}");
}

#[test]
fn on_a_fast_link_sums_are_held_only_if_the_plan_has_found_that_cells_repeat() {
    let [repeating, distinct] = [3 * 24_000, 6 * 200_000].map(|entries| {
        let job =
            Job { ranks: 2, host: |rank| rank, writes: |_| 300_000, cells: 3000, link: Link::Fast, ..LONG };
        let mut running = job.start();
        running.plan.entries = entries;
        sent(&running.finish().0)
    });
    assert!(repeating <= 2 * 3000 && distinct > 3 * repeating, "{repeating} and {distinct} entries");
}

#[test]
fn a_few_pools_of_writes_that_repeat_all_over_are_combined_in_passes_even_on_a_fast_link() {
    let mut running = Job { writes: |_| 120_000, cells: 60_000, link: Link::Fast, ..LONG }.start();
    running.plan.entries = 3 * 60_000;
    let stats = running.finish().0;
    assert!(stats.iter().all(|it| it.entries_streamed == 0) && sent(&stats) <= 3 * 40_000 * 2, "{stats:?}");
}

#[test]
fn a_hot_range_that_turns_up_late_takes_the_room_of_cold_ones() {
    // The array is eight times too large for the room. After the first fifth, all writes are for a fiftieth of it.
    let aim = |n, random| if n < 100_000 { random } else { 100_000 + random % 6000 };
    let hot = sent(&Job { cells: 300_000, aim, ..LONG }.run());
    let cold = sent(&Job { cells: 300_000, writes: |_| 100_000, aim: USUAL.aim, ..LONG }.run());
    assert!(hot < cold / 2 * 3, "{hot} entries, and {cold} for the first fifth alone");
}

#[test]
fn any_long_input_ends_with_the_right_answer_whatever_part_of_its_sums_fits() {
    let aims: [fn(u64, u64) -> u64; 4] =
        [|_, random| random, |n, _| n / 3, |n, random| n / 8 + random % 3000, |n, random| random >> (n % 60)];
    for seed in 0..40 {
        let pick = |salt: u64, bound: u64| (mix(seed << 8 | salt) % bound) as usize;
        let job = Job {
            ranks: 4,
            writes: |rank| if rank == 1 { 40_000 } else { 140_000 },
            aim: aims[pick(0, 4)],
            cells: [5000, 40_000, 200_000][pick(1, 3)],
            has_pairs: pick(2, 4) == 0,
            binades: if pick(2, 4) == 1 { [40, 200][pick(3, 2)] } else { 0 },
            moves: pick(4, 2) == 0,
            link: [Link::Slow, Link::Fast, Link::Changing][pick(5, 3)],
            durability: [Durability::Bare, Durability::Stored][pick(6, 2)],
            budget_bytes: 512 << 10,
            seed,
            ..LONG
        };
        let mut running = match pick(7, 3) {
            0 => start_once(job, |_| {}),
            1 => start(job, |count| count, |_| {}),
            _ => job.start(),
        };
        running.members.iter_mut().for_each(|member| member.workspace.spill.has_disk = true);
        running.finish();
    }
}
