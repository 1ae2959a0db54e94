//! Writes to nearly empty tiles are merged by key before a slow link, whichever call made them.

use super::harness::{Job, Link, Running};
use super::on_demand::start_once;
use super::{USUAL, total};
use coscatter_base::{Durability, mix};

const KEYS: u64 = 8000;
/// Two hosts, each of which writes a key ten times.
const HASHED: Job = Job {
    ranks: 4,
    cells: 1 << 50,
    writes: |_| 40_000,
    aim: |_, random| mix(random % KEYS),
    budget_bytes: 64 << 20,
    link: Link::Slow,
    moves: false,
    durability: Durability::Bare,
    ..USUAL
};

const CALLS: [fn(Job) -> Running; 3] =
    [|job| job.start(), |job| job.start_pattern(), |job| start_once(job, |_| {})];

#[test]
fn a_hashed_key_crosses_a_slow_link_once_in_a_few_bytes() {
    for start in CALLS {
        let (mut running, mut bytes) = (start(HASHED), 0);
        running.settle(&mut |_, message| bytes += message.len()).unwrap();
        // Each host sends half of the keys, and such a sum takes at most two words.
        let sent = total(&running.finish().0, |it| it.entries_sent);
        assert!(sent <= 2 * KEYS && bytes < 30 * KEYS as usize, "{sent} entries in {bytes} bytes");
    }
}

#[test]
fn on_a_fast_link_a_pattern_of_hashed_keys_takes_no_more_bytes_than_the_plain_call() {
    let [plain, pattern, _] = CALLS.map(|start| {
        let (mut running, mut bytes) = (start(Job { aim: USUAL.aim, link: Link::Fast, ..HASHED }), 0);
        running.settle(&mut |_, message| bytes += message.len()).unwrap();
        running.finish();
        bytes
    });
    assert!(pattern < plain + plain / 16, "{pattern} and {plain} bytes");
}

#[test]
fn keys_are_exact_whatever_the_call_the_density_the_values_and_the_plan() {
    let aims: [fn(u64, u64) -> u64; 4] = [
        USUAL.aim,
        HASHED.aim,
        |_, random| mix(random >> (random % 64)),
        |_, random| (1 << 28) + (random >> (26 + mix(random) % 38)),
    ];
    for seed in 0..96 {
        let pick = |salt: u64, bound: u64| (mix(seed << 8 | salt) % bound) as usize;
        let job = Job {
            writes: [|_| 300, |_| 20_000, |rank| if rank == 1 { 90_000 } else { 2000 }][pick(0, 3)],
            aim: aims[pick(1, 4)],
            cells: [1 << 29, 1 << 33, 1 << 58][pick(2, 3)],
            has_pairs: pick(3, 3) == 0,
            binades: if pick(3, 3) == 1 { [40, 2000][pick(4, 2)] } else { 0 },
            moves: pick(5, 2) == 0,
            link: [Link::Slow, Link::Changing][pick(6, 2)],
            durability: [Durability::Bare, Durability::Stored][pick(7, 2)],
            budget_bytes: [1 << 20, 16 << 20][pick(8, 2)],
            may_start_early: pick(9, 2) == 0,
            seed,
            ..HASHED
        };
        CALLS[pick(10, 3)](job).finish();
    }
}
