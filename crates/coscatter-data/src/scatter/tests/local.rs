//! Inputs that stay close together in a rank's own block, whose writes the source adds as it reads them.

use super::USUAL;
use super::harness::{Job, Link};
use coscatter_base::Stats;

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
