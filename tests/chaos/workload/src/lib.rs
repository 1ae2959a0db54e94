//! What the chaos client submits and reads, as pure functions of a few recorded numbers.
//!
//! A value is carried as its bits in a `u64`, whatever its type.

use serde::{Deserialize, Serialize};
use std::ops::Range;

/// SplitMix64: small, and the same everywhere.
pub struct Dice(u64);

impl Dice {
    /// A stream that depends on every part.
    pub fn new(parts: &[u64]) -> Dice {
        Dice(digest(parts.iter().copied()))
    }

    /// 64 random bits.
    pub fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        mix(self.0)
    }

    /// A number from 0 to `limit - 1`.
    pub fn below(&mut self, limit: u64) -> u64 {
        ((u128::from(self.bits()) * u128::from(limit)) >> 64) as u64
    }

    /// True once in `times`.
    pub fn one_in(&mut self, times: u64) -> bool {
        self.below(times) == 0
    }

    /// One of `choices`.
    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize]
    }
}

fn mix(bits: u64) -> u64 {
    let bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// A hash of values in their order. Changing any one value always changes it.
pub fn digest(values: impl IntoIterator<Item = u64>) -> u64 {
    values.into_iter().fold(1, |hash, value| mix(hash ^ value).wrapping_add(1))
}

/// Collects an input. One that is `apart` gets so much room that malloc maps it, and keeps none of it once
/// it is freed. Otherwise old inputs would count as the library's memory.
pub fn gather<T>(apart: bool, items: impl Iterator<Item = T>) -> Vec<T> {
    let mut all = Vec::with_capacity(if apart { (33 << 20) / size_of::<T>() } else { items.size_hint().0 });
    all.extend(items);
    all
}

/// An operation.
#[derive(Clone, Copy, PartialEq, Serialize)]
#[allow(missing_docs)]
pub enum Op {
    Sum,
    Max,
    Min,
    Or,
}

/// A type of values.
#[derive(Clone, Copy, PartialEq, Serialize)]
#[allow(missing_docs)]
pub enum Type {
    F32,
    F64,
    I32,
    I64,
    U32,
    U64,
}

impl Type {
    /// The bits in a float's fraction and in its exponent.
    pub fn float_bits(self) -> Option<(u64, u64)> {
        match self {
            Type::F32 => Some((23, 8)),
            Type::F64 => Some((52, 11)),
            _ => None,
        }
    }

    /// The bits that a value has.
    pub fn mask(self) -> u64 {
        if matches!(self, Type::F32 | Type::I32 | Type::U32) { u32::MAX.into() } else { u64::MAX }
    }
}

/// What all ranks of a job are started with.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Job {
    /// The source of every input.
    pub seed: u64,
    /// The number of ranks.
    pub ranks: u64,
    /// The most cells in a block of an even layout.
    pub cells: u64,
    /// The mean writes of a rank in an ordinary step.
    pub writes: u64,
    /// Whether three steps in four have no hot range.
    #[serde(default)]
    pub spread: bool,
}

/// What all ranks' calls for one step have in common. A step is tried until it commits.
pub struct Step {
    job: Job,
    number: u64,
    /// Its operation.
    pub op: Op,
    /// Its type.
    pub ty: Type,
    /// The values in a cell.
    pub components: u32,
    /// Each rank's cells.
    pub blocks: Vec<Range<u64>>,
    /// What an untouched cell holds, if not the identity.
    pub fill: Option<u64>,
    /// The rank that most writes go to.
    pub hot_owner: usize,
    hot: Range<u64>,
    hot_percent: u64,
    binades: u64,
    writes: u64,
}

impl Step {
    /// The step of this number, counted from 1.
    pub fn new(job: Job, number: u64) -> Step {
        let mut dice = Dice::new(&[job.seed, number]);
        let ty = dice.pick(&[Type::F32, Type::F64, Type::F64, Type::I32, Type::I64, Type::U32, Type::U64]);
        let last = if ty.float_bits().is_some() { Op::Sum } else { Op::Or };
        // Mostly sums, since only they show a write that was counted twice.
        let op = dice.pick(&[Op::Sum, Op::Sum, Op::Sum, Op::Sum, Op::Max, Op::Min, last]);
        let components = dice.pick(&[1, 1, 1, 2, 3]);
        // The hot owner stays for eight steps, so that a fault can be aimed at it.
        let hot_owner = Dice::new(&[job.seed, number / 8, 1]).below(job.ranks) as usize;
        let (even, most) = (!dice.one_in(3), (job.cells / u64::from(components)).max(2));
        let mut start = 0;
        let blocks: Vec<_> = (0..job.ranks as usize)
            .map(|rank| {
                let empty = !even && rank != hot_owner && dice.one_in(4);
                let cells = if even { most } else { 1 + dice.below(most) };
                let block = start..start + if empty { 0 } else { cells };
                start = block.end;
                block
            })
            .collect();
        let home = &blocks[hot_owner];
        let width = ((home.end - home.start) / dice.pick(&[1, 2, 50, 1000])).max(1);
        let first = home.start + dice.below(home.end - home.start - width + 1);
        let cold = job.spread && !Dice::new(&[job.seed, number, 2]).one_in(4);
        Step {
            fill: dice.one_in(4).then(|| dice.below(1 << 30)),
            hot: first..first + width,
            hot_percent: dice.pick(&[0, 30, 30, 60, 95]) * u64::from(!cold),
            binades: dice.pick(&[8, 60, 60, 4000]),
            writes: job.writes * if dice.one_in(20) { 5 } else { 1 } / u64::from(components),
            job,
            number,
            op,
            ty,
            components,
            blocks,
            hot_owner,
        }
    }

    /// The number of cells in the array.
    pub fn cells(&self) -> u64 {
        self.blocks.last().map_or(0, |block| block.end)
    }

    /// A rank's cells and values. Another `variant` gives others, so that a failed try that leaks shows.
    pub fn input(&self, rank: u64, variant: u64, apart: bool) -> (Vec<u64>, Vec<u64>) {
        let mut dice = Dice::new(&[self.job.seed, self.number, rank, variant]);
        let count = if dice.one_in(12) { 0 } else { dice.below(2 * self.writes) };
        let cells = gather(apart, (0..count).map(|_| self.cell(&mut dice)));
        let values = gather(apart, (0..count * u64::from(self.components)).map(|_| self.value(&mut dice)));
        (cells, values)
    }

    /// The cells that a read asks for: from all over, or from one owner.
    pub fn cells_to_read(&self, seed: u64) -> Vec<u64> {
        let mut dice = Dice::new(&[seed]);
        let count = dice.pick(&[1, 8, 40, 40, 400]);
        let block = &self.blocks[dice.below(self.job.ranks) as usize];
        if block.is_empty() || dice.one_in(2) {
            (0..count).map(|_| self.cell(&mut dice)).collect()
        } else {
            (0..count).map(|_| block.start + dice.below(block.end - block.start)).collect()
        }
    }

    fn cell(&self, dice: &mut Dice) -> u64 {
        if dice.below(100) < self.hot_percent {
            self.hot.start + dice.below(self.hot.end - self.hot.start)
        } else {
            dice.below(self.cells())
        }
    }

    fn value(&self, dice: &mut Dice) -> u64 {
        let Some((fraction, exponent)) = self.ty.float_bits() else {
            let bits = if self.op == Op::Or { 1 << dice.below(64) } else { dice.bits() };
            return bits & self.ty.mask();
        };
        let (sign, top) = (dice.below(2) << (fraction + exponent), (1 << exponent) - 1);
        if dice.one_in(20_000) {
            // Zero, the least subnormal, the greatest number, infinity, and a NaN with a payload.
            return sign | dice.pick(&[0, 1, (top << fraction) - 1, top << fraction, (top << fraction) + 5]);
        }
        let binades = self.binades.min(top);
        sign | ((top - binades) / 2 + dice.below(binades)) << fraction | dice.below(1 << fraction)
    }
}
