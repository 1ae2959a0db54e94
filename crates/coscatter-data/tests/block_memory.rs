//! What a block holds, by the kernel's count. This test has a process to itself, since it reads all its memory.

use coscatter_base::Type;
use coscatter_data::combine::{Block, Recycler, Run};
use std::hint::black_box;

const TILE_VALUES: u64 = 1 << 14;

fn resident_bytes() -> u64 {
    let rollup = std::fs::read_to_string("/proc/self/smaps_rollup").unwrap();
    let line = rollup.lines().find_map(|line| line.strip_prefix("Anonymous:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
}

fn peak_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
}

/// What is more resident after `work`, whose result is never freed: the next would hide in its memory.
fn growth_bytes(work: impl FnOnce() -> Block) -> u64 {
    let before = resident_bytes();
    std::mem::forget(black_box(work()));
    resident_bytes().saturating_sub(before)
}

/// A block with `tiles` tiles spread evenly, of which the `nth` has a value every `step(nth)` slots.
fn block(len: u64, fill: u64, tiles: u64, step: impl Fn(u64) -> usize) -> Block {
    let mut block = Block::new(Type::U64, len, fill, &Recycler::default());
    for nth in 0..tiles {
        let slots: Vec<u32> = (0..TILE_VALUES as u32).step_by(step(nth)).collect();
        let run = Run { words: vec![1; slots.len()], slots, ..Run::default() };
        block.insert(nth * (len / tiles), TILE_VALUES, &run).unwrap();
    }
    block
}

fn with_dense_slice(block: Block) -> Block {
    block.values::<u64>().unwrap();
    block
}

#[test]
fn a_block_s_memory_follows_what_was_touched_and_ends_two_percent_above_its_dense_slice() {
    let single_entries = growth_bytes(|| block(1 << 50, 7, 100_000, |_| usize::MAX));
    assert!(single_entries < 100_000 * 100, "{single_entries} bytes");

    let few_among_zeros = growth_bytes(|| with_dense_slice(block(30_000_000, 0, 100, |_| usize::MAX)));
    assert!(few_among_zeros < 1 << 20, "{few_among_zeros} bytes");

    for step in [32, 16, 14, 8, 4] {
        let len = 1 << 25;
        let partly_full = growth_bytes(|| block(len, 7, len / TILE_VALUES, |_| step));
        assert!(
            partly_full < (8 * len / step as u64 + len / 6) * 115 / 100,
            "{partly_full} bytes for one in {step}"
        );
    }

    // The values move a shelf at a time, so the block is never held twice.
    let (len, before) = (1 << 25, resident_bytes());
    let quarter_full = block(len, 7, len / TILE_VALUES, |_| 4);
    std::fs::write("/proc/self/clear_refs", "5").unwrap();
    let peak_before = peak_bytes() - (resident_bytes() - before);
    std::mem::forget(with_dense_slice(quarter_full));
    assert!(peak_bytes() - peak_before < 8 * len * 9 / 8, "{} bytes", peak_bytes() - peak_before);

    // The longest lists, which are freed only by the last call.
    let len = 1 << 24;
    let all_lists = growth_bytes(|| with_dense_slice(block(len, 7, len / TILE_VALUES, |_| 16)));
    assert!((8 * len..8 * len * 102 / 100).contains(&all_lists), "{all_lists} bytes");
}
