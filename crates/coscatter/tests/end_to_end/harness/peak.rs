//! The peak of a rank's memory in large rounds, by the kernel's count.

use super::rank::Got;
use coscatter::{Error, Layout, Options, Sum, World};
use serde::{Deserialize, Serialize};
use std::hint::black_box;

/// Rounds whose arrays are resident before the first begins.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Flood {
    pub call: Call,
    pub indices: usize,
    /// The indices go over so many cells, from the first.
    pub cells: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Call {
    Gather,
    SkippingGather,
    PatternGather,
    PatternScatter,
}

/// A pattern's second round uses what its first has recorded.
pub const ROUNDS: u64 = 2;

pub(super) fn status_bytes(name: &str) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with(name)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() << 10
}

/// Makes so many writes on demand.
pub fn deposit(world: &World, layout: &Layout, writes: usize) -> Result<Got, Error> {
    let (before, cells) = (status_bytes("VmRSS"), layout.cells());
    let result = world.scatter_from(layout, Sum, writes, |range, out| {
        range.for_each(|item| out.push(item as u64 * 7919 % cells, 1.0))
    })?;
    growth(world, &result, before)
}

pub fn accumulate(world: &World, layout: &Layout, writes: usize) -> Result<Got, Error> {
    let (before, all) = (status_bytes("VmRSS"), world.accumulate(layout, Sum, coscatter::Options::new())?);
    for first in (0..writes as u64).step_by(1024) {
        let cells: [u64; 1024] = std::array::from_fn(|nth| (first + nth as u64) * 7919 % layout.cells());
        all.add(&cells, &[1.0; 1024])?;
    }
    growth(world, &all.finish()?, before)
}

/// One round, so that each has the harness's patience to itself. The growth is that since before the first.
pub fn accumulate_wide(world: &World, block: u64, binades: u64) -> Result<Got, Error> {
    static BEFORE: std::sync::OnceLock<u64> = std::sync::OnceLock::new();
    let before = *BEFORE.get_or_init(|| status_bytes("VmRSS"));
    let layout = Layout::blocks(block * world.size() as u64, world.size());
    // Those of all ranks together then have more digits than the bound has room for.
    let salt = if binades > 100 { (world.rank() as u64) << 40 } else { 0 };
    let wide = |bits: u64| f64::from_bits((1023 - binades / 2 + bits % binades) << 52 | bits >> 12);
    let all = world.accumulate(&layout, Sum, Options::new())?;
    for (nth, sign) in [(0, 0.0), (1, 1.0), (2, 1.0), (3, 1.0), (1, -1.0), (2, -1.0), (3, -1.0)] {
        for first in (0..layout.cells()).step_by(1024) {
            let cells: [u64; 1024] = std::array::from_fn(|at| (first + at as u64) * 7919 % layout.cells());
            let term =
                |cell| if nth == 0 { 1.0 } else { sign * wide(coscatter_base::mix(4 * cell + nth + salt)) };
            all.add(&cells, &cells.map(term))?;
        }
    }
    let result = all.finish()?;
    assert!(result.local().iter().all(|&it| it == world.size() as f64));
    growth(world, &result, before)
}

fn growth(world: &World, result: &coscatter::Scattered<f64>, before: u64) -> Result<Got, Error> {
    let (grown_bytes, sum) = (status_bytes("VmHWM") - before, result.local().iter().sum::<f64>() as u64);
    Ok(Got::Memory { grown_bytes, bound_bytes: world.memory_bound_bytes(result.layout()), sum })
}

/// Rank 0 reads another's block from so many threads at once, and then its threads take turns at scatters.
pub fn crowd(world: &World, layout: &Layout, threads: usize) -> Result<Got, Error> {
    let cells = Vec::from_iter((0..200_000).map(|at| layout.cells() - 1 - at * 7919 % 1000));
    let mut outputs = black_box(vec![vec![-1.0; cells.len()]; threads]);
    let (values, turn) = (vec![1.0; 20_000], std::sync::Mutex::new(()));
    let scatter = || world.scatter(layout, Sum, &cells[..values.len()], &values);
    let (barrier, result) = (std::sync::Barrier::new(threads + 1), std::sync::OnceLock::new());
    let before = std::thread::scope(|scope| {
        for out in &mut outputs {
            scope.spawn(|| {
                (0..2).for_each(|_| _ = barrier.wait());
                let result: &coscatter::Scattered<f64> = result.get().unwrap();
                if world.rank() == 0 {
                    result.read_into(&cells, out).unwrap();
                }
                barrier.wait();
                let _turn = turn.lock().unwrap();
                scatter().unwrap();
            });
        }
        barrier.wait();
        let before = status_bytes("VmRSS");
        result.get_or_init(|| scatter().unwrap());
        (0..2).for_each(|_| _ = barrier.wait());
        before
    });
    let sum = outputs.iter().flatten().filter(|&&value| value == 20.0 * world.size() as f64).count() as u64;
    let grown_bytes = status_bytes("VmHWM") - before;
    Ok(Got::Memory { grown_bytes, bound_bytes: world.memory_bound_bytes(layout), sum })
}

impl Flood {
    /// The sum counts the right values that this rank gathered, or the writes that reached its block.
    pub fn run(self, world: &World, layout: &Layout) -> Result<Got, Error> {
        let cells = Vec::from_iter((0..self.indices as u64).map(|at| (at * 7919 % self.cells) as u32));
        let block = Vec::from_iter(layout.block(world.rank()).map(|cell| cell as f64));
        let mut values = black_box(vec![1.0; self.indices]);
        let before = status_bytes("VmRSS");
        let is_plain = matches!(self.call, Call::Gather | Call::SkippingGather);
        let options = Options::new().skip_outside(matches!(self.call, Call::SkippingGather));
        let pattern = (!is_plain).then(|| world.pattern(layout, &cells)).transpose()?;
        // The peak includes the making of the pattern, since not every kernel lets the mark be reset.
        let mut sum = 0;
        for _ in 0..ROUNDS {
            if let (Call::PatternScatter, Some(pattern)) = (self.call, &pattern) {
                sum += pattern.scatter(Sum, &values)?.local().iter().sum::<f64>() as u64;
                continue;
            }
            values.fill(-1.0);
            match &pattern {
                Some(pattern) => pattern.gather_into(&block, &mut values, Options::new())?,
                None => world.gather_into(layout, &block, &cells, &mut values, options)?,
            };
            sum +=
                values.iter().zip(&cells).filter(|&(&value, &cell)| value == f64::from(cell)).count() as u64;
        }
        let pattern_bytes = pattern.as_ref().map_or(0, |pattern| pattern.bytes() as u64);
        let grown_bytes = (status_bytes("VmHWM") - before).saturating_sub(pattern_bytes);
        Ok(Got::Memory { grown_bytes, bound_bytes: world.memory_bound_bytes(layout), sum })
    }
}
