//! What the chaos client submits and reads, as pure functions of a few recorded numbers.
//!
//! A value is carried as its bits in a `u64`, whatever its type.

mod grid;
mod particles;
mod records;
mod unstored;

pub use grid::Grid;
pub use particles::Particles;
pub use records::{Item, digest_of_arrival};
use serde::{Deserialize, Serialize};
use std::ops::Range;
pub use unstored::{Place, Unstored, Update};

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
pub fn collect<T>(apart: bool, items: impl Iterator<Item = T>) -> Vec<T> {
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
    And,
    Xor,
    MinLoc,
    MaxLoc,
}

impl Op {
    /// Whether its operands are pairs of a value and a payload.
    pub fn takes_pairs(self) -> bool {
        matches!(self, Op::MinLoc | Op::MaxLoc)
    }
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
    /// Whether half of the steps have particles.
    #[serde(default)]
    pub particles: bool,
    /// Whether half of the unstored calls move records.
    #[serde(default)]
    pub exchanges: bool,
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
    /// Its grid, unless its layout is linear.
    pub grid: Option<Grid>,
    /// Whether its writes are the terms of particles, to which it first interpolates.
    pub has_particles: bool,
    /// How many gathers come before its scatter.
    pub gathers: u64,
    /// Whether the ranks tell each other their boxes before that.
    pub learns_boxes: bool,
    /// Which of two patterns has its cells, if one does.
    pub pattern: Option<usize>,
    /// Steps that agree in this have the same layout and cells.
    pub cells_key: u64,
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
        // Six steps in sixteen have the cells of one of two patterns. In every other era those share a layout.
        let mut own = Dice::new(&[job.seed, number, 3]);
        let (era, pattern) = (number / 64, (number % 16 >= 10).then(|| own.below(2) as usize));
        let key = |slot: usize| (1 << 32) + 8 * (2 * era + slot as u64);
        let layout = pattern.map_or(number, |slot| key(if era % 2 == 0 { 0 } else { slot }));
        let mut dice = Dice::new(&[job.seed, layout]);
        let components = dice.pick(&[1, 1, 1, 1, 1, 1, 2, 2, 3, 3, 4]);
        let ty = own.pick(&[Type::F32, Type::F64, Type::F64, Type::I32, Type::I64, Type::U32, Type::U64]);
        let op = if u32::is_multiple_of(components, 2) && own.one_in(2) {
            own.pick(&[Op::MinLoc, Op::MaxLoc])
        } else if ty.float_bits().is_none() && own.one_in(3) {
            own.pick(&[Op::Or, Op::And, Op::Xor])
        } else {
            // Mostly sums, since they show a write that was counted twice.
            own.pick(&[Op::Sum, Op::Sum, Op::Sum, Op::Sum, Op::Sum, Op::Max, Op::Min])
        };
        let has_particles = job.particles && pattern.is_none() && !number.is_multiple_of(4);
        let (ty, op) = if has_particles { (own.pick(&[Type::F32, Type::F64]), Op::Sum) } else { (ty, op) };
        // The hot owner stays for up to eight steps, so that a fault can be aimed at it.
        let hot_owner = Dice::new(&[job.seed, layout / 8, 1]).below(job.ranks) as usize;
        let (even, most) = (!dice.one_in(3), (job.cells / u64::from(components)).max(2));
        let is_grid = dice.one_in(4) || has_particles;
        let grid = is_grid.then(|| Grid::new(&mut dice, job.ranks as usize, most, hot_owner));
        let mut start = 0;
        let blocks: Vec<_> = (0..job.ranks as usize)
            .map(|rank| {
                let empty = !even && rank != hot_owner && dice.one_in(4);
                let cells = if even { most } else { 1 + dice.below(most) };
                let cells = if empty { 0 } else { cells };
                let block = start..start + grid.as_ref().map_or(cells, |it| grid::volume(&it.boxes[rank]));
                start = block.end;
                block
            })
            .collect();
        let home = &blocks[hot_owner];
        let width = ((home.end - home.start) / dice.pick(&[1, 2, 50, 1000])).max(1);
        let first = home.start + dice.below(home.end - home.start - width + 1);
        let cold = job.spread && !Dice::new(&[job.seed, layout, 2]).one_in(4);
        Step {
            fill: own.one_in(4).then(|| own.below(1 << 30)),
            hot: first..first + width,
            hot_percent: dice.pick(&[0, 30, 30, 60, 95]) * u64::from(!cold),
            binades: own.pick(&[8, 60, 60, 4000]),
            writes: job.writes * if dice.one_in(20) { 5 } else { 1 } / u64::from(components),
            gathers: own.pick(&[0, 0, 0, 0, 0, 1, 1, 2]),
            learns_boxes: grid.is_some() && own.one_in(3),
            pattern,
            cells_key: pattern.map_or(number, key),
            grid,
            has_particles,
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

    /// A rank's cells. Another `variant` gives others, so that a failed try that leaks shows.
    pub fn cells_of(&self, rank: u64, variant: u64) -> impl ExactSizeIterator<Item = u64> {
        let mut dice = Dice::new(&[self.job.seed, self.cells_key, rank, variant]);
        let count = if dice.one_in(12) { 0 } else { dice.below(2 * self.writes) };
        (0..count as usize).map(move |_| self.cell(&mut dice))
    }

    /// What it writes to those cells.
    pub fn values_of(&self, rank: u64, variant: u64) -> impl Iterator<Item = u64> {
        let mut dice = Dice::new(&[self.job.seed, self.number, rank, variant, 1]);
        let count = self.cells_of(rank, variant).len() * self.components as usize;
        (0..count).map(move |place| match (self.op.takes_pairs(), place % 2) {
            (true, 0) => self.contender(&mut dice),
            (true, _) => dice.bits() & self.ty.mask(),
            (false, _) => self.value(&mut dice),
        })
    }

    /// What a cell holds in the block that its owner gives to a gather: any bits, and others for each `salt`.
    pub fn held(&self, cell: u64, salt: u64) -> impl Iterator<Item = u64> {
        (0..self.components).map(move |component| digest([salt, cell, component.into()]) & self.ty.mask())
    }

    /// The rank that owns a cell.
    pub fn owner(&self, cell: u64) -> usize {
        self.blocks.partition_point(|block| block.end <= cell)
    }

    /// The number of indices that name a cell.
    pub fn dimensions(&self) -> usize {
        self.grid.as_ref().map_or(1, |grid| grid.shape.len())
    }

    /// The indices that name these cells.
    pub fn indices(&self, cells: impl Iterator<Item = u64>, apart: bool) -> Vec<i64> {
        let Some(grid) = &self.grid else { return collect(apart, cells.map(|cell| cell as i64)) };
        let mut dice = Dice::new(&[self.number]);
        let name = |cell| {
            let owner = self.owner(cell);
            grid.indices(owner, cell - self.blocks[owner].start, &mut dice)
        };
        collect(apart, cells.flat_map(name))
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

    /// One of few values, so that payloads have ties to break.
    fn contender(&self, dice: &mut Dice) -> u64 {
        let sign = dice.below(2) * (self.ty.mask() / 2 + 1);
        match self.ty.float_bits() {
            Some((fraction, exponent)) if dice.one_in(300) => {
                sign | ((1 << exponent) - 1) << fraction | dice.below(3)
            }
            _ if dice.one_in(2) => sign | dice.below(2),
            _ => self.value(&mut Dice::new(&[self.number, dice.below(6)])),
        }
    }

    fn value(&self, dice: &mut Dice) -> u64 {
        let Some((fraction, exponent)) = self.ty.float_bits() else {
            let bits = match self.op {
                Op::Or => 1 << dice.below(64),
                Op::And => !(1 << dice.below(64)),
                _ => dice.bits(),
            };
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
