//! A rank's writes as the library takes them, and its block as the checks take it: both as bits.

use super::args::Args;
use super::memory::resident_buffer;
use super::random::scramble;
use super::rounds::{Position, Rounds};
use super::workload::Operation;
use super::workload::untouched;
use anyhow::ensure;
use coscatter::{Element, Layout, Op, Result, Round, Scattered, Stats, World};
use std::borrow::Cow;
use std::iter::zip;

/// An array of up to so many cells is read as a dense slice, however few writes it has.
const MOST_ALWAYS_DENSE: u64 = 1 << 27;

enum Cells {
    Narrow(Vec<u32>),
    Wide(Vec<u64>),
}

pub struct Input {
    op: Operation,
    cells: Cells,
    values: Vec<u64>,
}

impl Input {
    pub fn new(args: &Args, count: u64) -> anyhow::Result<Input> {
        let cells = if args.index_bits() == 32 {
            ensure!(args.cells() <= 1 << 32, "{} cells need --index-bits 64", args.cells());
            Cells::Narrow(resident_buffer(count)?)
        } else {
            Cells::Wide(resident_buffer(count)?)
        };
        Ok(Input { op: args.op, cells, values: resident_buffer(count)? })
    }

    pub fn held_bytes(&self) -> usize {
        size_of_val(&*self.values)
            + match &self.cells {
                Cells::Narrow(cells) => size_of_val(&**cells),
                Cells::Wide(cells) => size_of_val(&**cells),
            }
    }

    pub fn set(&mut self, first: usize, writes: &[(u64, u64)]) {
        match &mut self.cells {
            Cells::Narrow(cells) => {
                zip(&mut cells[first..], writes).for_each(|(to, write)| *to = write.0 as u32)
            }
            Cells::Wide(cells) => zip(&mut cells[first..], writes).for_each(|(to, write)| *to = write.0),
        }
        zip(&mut self.values[first..], writes).for_each(|(to, write)| *to = write.1);
    }

    pub fn scatter(&self, rounds: &Rounds, at: Position, grid: &Layout) -> Result<Block> {
        match self.op {
            Operation::Sum => self.scatter_as(rounds, at, grid, Op::Sum).map(Block::Floats),
            Operation::Max => self.scatter_as(rounds, at, grid, Op::Max).map(Block::Floats),
            Operation::Min => self.scatter_as(rounds, at, grid, Op::Min).map(Block::Floats),
            Operation::Or => self.scatter_as(rounds, at, grid, Op::Or).map(Block::Flags),
            Operation::And => self.scatter_as(rounds, at, grid, Op::And).map(Block::Flags),
            Operation::Xor => self.scatter_as(rounds, at, grid, Op::Xor).map(Block::Flags),
        }
    }

    fn scatter_as<T: Element>(
        &self,
        rounds: &Rounds,
        at: Position,
        grid: &Layout,
        op: Op,
    ) -> Result<Scattered<T>> {
        let (values, options) = (bytemuck::cast_slice(&self.values), rounds.options(at));
        match &self.cells {
            Cells::Narrow(cells) => rounds.world.scatter_with(grid, op, cells, values, options),
            Cells::Wide(cells) => rounds.world.scatter_with(grid, op, cells, values, options),
        }
    }
}

/// This rank's part of a timed round's result.
pub enum Block {
    Floats(Scattered<f64>),
    Flags(Scattered<u64>),
}

impl Block {
    pub fn open(world: &World, round: Round, grid: &Layout, op: Operation) -> Result<Block> {
        match op {
            Operation::Or | Operation::And | Operation::Xor => world.open(round, grid).map(Block::Flags),
            _ => world.open(round, grid).map(Block::Floats),
        }
    }

    /// Its dense slice, unless the array is so large and thinly written that a program would walk its touched cells.
    pub fn values(&self, args: &Args, ranks: usize) -> Values<'_> {
        fn of<T: Element>(result: &Scattered<T>, is_thin: bool, fill: u64) -> Values<'_> {
            let (touched, bits) = if is_thin {
                let (cells, values): (Vec<_>, Vec<_>) = result.touched().unzip();
                (Some(cells), bytemuck::pod_collect_to_vec(&values).into())
            } else {
                (None, bytemuck::cast_slice(result.local()).into())
            };
            Values { first_cell: result.local_cells().start, touched, bits, fill }
        }
        let is_thin = args.cells() > MOST_ALWAYS_DENSE.max(args.writes.saturating_mul(16 * ranks as u64));
        match self {
            Block::Floats(result) => of(result, is_thin, untouched(args.op)),
            Block::Flags(result) => of(result, is_thin, untouched(args.op)),
        }
    }

    pub fn stats(&self) -> &Stats {
        match self {
            Block::Floats(result) => result.stats(),
            Block::Flags(result) => result.stats(),
        }
    }
}

/// The bits of a block's cells: of all, or of the touched ones.
pub struct Values<'a> {
    first_cell: u64,
    touched: Option<Vec<u64>>,
    bits: Cow<'a, [u64]>,
    fill: u64,
}

impl Values<'_> {
    /// Cells and their bits, in order. Any that are left out hold the fill.
    pub fn iter(&self) -> impl Iterator<Item = (u64, u64)> {
        let cell = |at: usize| self.touched.as_ref().map_or(self.first_cell + at as u64, |cells| cells[at]);
        self.bits.iter().enumerate().map(move |(at, &bits)| (cell(at), bits))
    }

    pub fn get(&self, cell: u64) -> Option<u64> {
        match &self.touched {
            Some(cells) => Some(cells.binary_search(&cell).map_or(self.fill, |at| self.bits[at])),
            None => self.bits.get((cell - self.first_cell) as usize).copied(),
        }
    }

    /// The wrapping sum of all ranks' digests stands for the whole result.
    pub fn digest(&self) -> u64 {
        let hashes = self.iter().map(|(cell, bits)| scramble(scramble(cell) ^ bits));
        hashes.fold(0, u64::wrapping_add)
    }
}
