//! The dealt policy: every block is cut into short runs, which go round all ranks. It needs no sample.

use coscatter_base::{HotRange, Layout, Malformed, Rank};

const MOST_RUNS: u64 = 65_536;
/// What a run costs each rank in its routes, at most.
const BYTES_PER_RUN: u64 = 64;

/// As many runs as 1/32 of the budget can describe. One for each rank would already be perfectly even.
pub(super) fn runs_per_block(layout: &Layout, budget_bytes: u64) -> u32 {
    let ranks = layout.ranks() as u64;
    ((budget_bytes / 32 / BYTES_PER_RUN).min(MOST_RUNS) / ranks).clamp(1, ranks) as u32
}

/// The runs that fall to others than their owners, in order.
pub(super) fn moves(layout: &Layout, runs_per_block: u32) -> Result<Vec<HotRange>, Malformed> {
    let (ranks, runs) = (layout.ranks() as u64, u64::from(runs_per_block));
    if runs == 0 || ranks == 0 || runs > (MOST_RUNS / ranks).max(1) {
        return Err(Malformed("too many or too few dealt runs"));
    }
    // Both steps are coprime to the number of ranks, so each rank gets the n-th run of exactly one block,
    // and hence no more than the largest block. The golden ratio keeps neighbouring runs on distant hosts.
    let (block_step, run_step) = (coprime_from(runs, ranks), coprime_from(ranks * 618 / 1000, ranks));
    let mut moves = Vec::new();
    for owner in 0..ranks {
        let block = layout.block(owner as usize);
        let (cells, mut start) = (block.end - block.start, block.start);
        for run in 0..runs.min(cells) {
            let end = start + cells / runs + u64::from(run < cells % runs);
            let merger = (owner * block_step + run) % ranks * run_step % ranks;
            if merger != owner {
                moves.push(HotRange { start, end, merger: Rank(merger as u32) });
            }
            start = end;
        }
    }
    Ok(moves)
}

fn coprime_from(mut number: u64, other: u64) -> u64 {
    fn gcd(a: u64, b: u64) -> u64 {
        if b == 0 { a } else { gcd(b, a % b) }
    }
    while gcd(number, other) != 1 {
        number += 1;
    }
    number
}
