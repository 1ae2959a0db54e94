//! Prints what it costs to make a layout and to number a cell in it, on one core: the table of journal/grids.md.
//!
//! `cargo run --release -p coscatter-base --example numbering_speed`

use coscatter_base::{Cells, Layout, Order, mix};
use coscatter_os::cpu;
use std::hint::black_box;
use std::ops::Range;
use std::time::Instant;

const CELLS: usize = 1 << 20;
const BATCH: usize = 128;

fn main() {
    let even = |shape: &[u64], parts: &[usize]| Layout::even_grid(shape, parts, Order::C).unwrap();
    let cube = || even(&[1260; 3], &[16, 16, 8]).periodic([true; 3]);
    println!("| layout of 2,048 ranks | ms to make | ns a cell |\n|---|--:|--:|");
    report("linear", 0, || Layout::blocks(2_000_000_000, 2048));
    report("45,000², 32 x 64", 0, || even(&[45_000; 2], &[32, 64]));
    report("45,000², slabs", 0, || even(&[45_000; 2], &[2048, 1]));
    report("1,260³, pencils", 0, || even(&[1260; 3], &[32, 64, 1]));
    report("1,260³, bricks", 0, cube);
    report("the same, one index of each cell a period away", 1, cube);
    report("the same, five periods away", 5, cube);
    report("1,260³, uneven bisection", 0, || Layout::grid([1260; 3], bisected(2048), Order::C).unwrap());
}

fn bisected(ranks: u64) -> Vec<[Range<u64>; 3]> {
    let mut boxes = vec![[0..1260, 0..1260, 0..1260]];
    for nth in 1..ranks {
        let (mut lower, axis) = (boxes.remove(0), nth.ilog2() as usize % 3);
        let Range { start, end } = lower[axis];
        let (mut upper, cut) = (lower.clone(), start + (end - start) * (30 + mix(nth) % 40) / 100);
        (lower[axis].end, upper[axis].start) = (cut, cut);
        boxes.extend([lower, upper]);
    }
    boxes
}

fn report(name: &str, periods: u64, make: impl Fn() -> Layout) {
    let began = Instant::now();
    let (layout, making) = (make(), began.elapsed());
    let shape = layout.shape();
    let index = |nth: usize| {
        let axis = nth % shape.len();
        (mix(nth as u64) % shape[axis] + if axis == 0 { periods * shape[0] } else { 0 }) as i32
    };
    let (indices, mut out) = (Vec::from_iter((0..CELLS * shape.len()).map(index)), [0; BATCH]);
    let pass = |_| {
        let began = Instant::now();
        cpu::at_full_speed(
            #[inline(always)]
            || {
                for first in (0..CELLS).step_by(BATCH) {
                    layout.number(Cells::I32(&indices), 0, first, black_box(&mut out)).unwrap();
                }
            },
        );
        began.elapsed()
    };
    let best = (0..25).map(pass).min().unwrap_or_default();
    println!(
        "| {name} | {:.1} | {:.1} |",
        making.as_secs_f64() * 1e3,
        best.as_secs_f64() * 1e9 / CELLS as f64
    );
}
