//! Prints what a result block costs at each density, on one core: the tables of journal/sparse-results.md.
//!
//! `cargo run --release -p coscatter-data --example block_speed`

use coscatter_base::{Op, Type, mix};
use coscatter_data::combine::{Block, Recycler, Run};
use std::hint::black_box;
use std::process::Command;
use std::time::Instant;

const TILE_VALUES: u64 = 1 << 15;
const REPEATS: usize = 9;
const READS: usize = 1 << 19;

/// The sizes of block, each with the shares of it that are touched.
const CASES: [(u64, &[f64]); 3] = [
    (TILE_VALUES, &[1.0, 0.26]),
    (1 << 20, &[1.0, 0.26, 0.07, 0.05, 1e-2, 1e-4]),
    (30 << 20, &[0.26, 0.03, 3e-3, 3e-6]),
];

fn main() {
    if let [len, density] = &std::env::args().skip(1).collect::<Vec<_>>()[..] {
        return report(len.parse().unwrap(), density.parse().unwrap());
    }
    println!(
        "| values | touched | first insert | insert | extract | walk | merge | read, ns | `local` | plain array | MiB | with `local` |"
    );
    println!("|---|---|---|---|---|---|---|---|---|---|---|---|");
    // A process for each row, or the allocator would hide a block in the memory of the last.
    for (len, densities) in CASES {
        for density in densities {
            let mut row = Command::new(std::env::current_exe().unwrap());
            assert!(row.args([len.to_string(), density.to_string()]).status().unwrap().success());
        }
    }
}

/// Times are the median in microseconds, of the whole block. That of a read is for one random place.
fn report(len: u64, density: f64) {
    let (tiles, recycler, mut run) = (tiles(len, density), Recycler::default(), Run::default());
    let (mut mine, mut times, mut mebibytes) =
        (vec![1.0; len as usize], [const { Vec::new() }; 7], Vec::new());
    let before = resident_mebibytes();
    for _ in 0..REPEATS {
        let mut block = Block::new(Type::F64, len, 0, &recycler);
        timed(&mut times[0], || {
            tiles.iter().for_each(|(at, run)| block.insert(*at, TILE_VALUES, run).unwrap())
        });
        mebibytes.push(resident_mebibytes() - before);
        timed(&mut times[1], || {
            tiles.iter().for_each(|(at, _)| block.extract(*at, TILE_VALUES as usize, &mut run))
        });
        timed(&mut times[2], || {
            block.touched(0).map(|(at, value): (u64, f64)| at ^ value.to_bits()).fold(0, u64::wrapping_add)
        });
        timed(&mut times[3], || block.merge_into(Op::Sum, &mut mine));
        let mut places = Vec::from_iter((0..READS as u64).map(|nth| mix(nth) % len));
        timed(&mut times[4], || places.chunks_mut(16 << 10).all(|places| block.look_up(places)));
        *times[4].last_mut().unwrap() *= 1e3 / READS as f64;
        timed(&mut times[5], || block.values::<f64>().unwrap().len());
        mebibytes.push(resident_mebibytes() - before);
        timed(&mut times[6], || fill_and_scatter(&tiles, &mut mine));
    }
    let (touched, first) = (tiles.iter().map(|(_, run)| run.entries()).sum::<usize>(), times[0][0]);
    times.iter_mut().for_each(|times| times.sort_by(f64::total_cmp));
    let medians = times.map(|times| format!("{:.1}", times[REPEATS / 2])).join(" | ");
    println!("| {len} | {touched} | {first:.0} | {medians} | {:.2} | {:.2} |", mebibytes[0], mebibytes[1]);
}

/// The runs of the tiles that have an entry.
fn tiles(len: u64, density: f64) -> Vec<(u64, Run)> {
    let tile = |at: u64| {
        let is_touched = |&slot: &u32| mix(1 + at + u64::from(slot)) as f64 <= density * u64::MAX as f64;
        let slots: Vec<u32> = (0..TILE_VALUES as u32).filter(is_touched).collect();
        (at, Run { words: vec![1_f64.to_bits(); slots.len()], slots, ..Run::default() })
    };
    (0..len).step_by(TILE_VALUES as usize).map(tile).filter(|(_, run)| run.entries() > 0).collect()
}

/// What a dense array that is already resident costs, with no record of what was touched.
fn fill_and_scatter(tiles: &[(u64, Run)], values: &mut [f64]) {
    let mut tiles = tiles.iter().peekable();
    for (start, values) in (0..).step_by(TILE_VALUES as usize).zip(values.chunks_mut(TILE_VALUES as usize)) {
        values.fill(black_box(0.0));
        if let Some((_, run)) = tiles.next_if(|(at, _)| *at == start) {
            run.slots
                .iter()
                .zip(&run.words)
                .for_each(|(&slot, &word)| values[slot as usize] = f64::from_bits(word));
        }
    }
}

fn timed<R>(micros: &mut Vec<f64>, work: impl FnOnce() -> R) {
    let began = Instant::now();
    black_box(work());
    micros.push(began.elapsed().as_secs_f64() * 1e6);
}

fn resident_mebibytes() -> f64 {
    let rollup = std::fs::read_to_string("/proc/self/smaps_rollup").unwrap();
    let line = rollup.lines().find_map(|line| line.strip_prefix("Anonymous:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<f64>().unwrap() / 1024.0
}
