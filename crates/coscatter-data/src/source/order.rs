//! A pattern's indices, as the permutation that partitions its values by tile.
//!
//! One permutation of all values would miss the cache once for each. So the values are cut into *chunks* that fit the
//! cache, and each has a permutation of its own, of 16 bits a value. In it, each tile's values form one *stretch*.
//!
//! Invariant: a chunk's stretches are in the order of their tiles, and hold each of its values once, unless that is skipped.

use crate::combine::Pick;
use crate::flow::budget;
use crate::flow::error::ExchangeError;
use crate::plan::{Sample, Sampler, Tiling};
use coscatter_base::{BadInput, Host, JobConfig, Layout, Op, Policy, Rank, Round, Spec, Type};
use std::ops::Range;

/// The values of a chunk fit the second-level cache, and their places have 16 bits.
pub(super) const CHUNK_VALUES: usize = 1 << 16;
/// The indices that are checked at a time.
const BATCH: usize = 128;

/// So many consecutive picks are for one of the order's `tiles`.
#[derive(Clone, Copy)]
pub(super) struct Stretch {
    pub tile: u32,
    pub picks: u32,
}

pub(crate) struct Order {
    /// That of a float sum. The tiles of any other scatter are made of whole ones.
    pub(super) tiling: Tiling,
    pub indices: usize,
    /// The position of each tile that has values, in order, and how many.
    pub(super) tiles: Vec<(u64, usize)>,
    /// How many values are not skipped.
    values: usize,
    /// Chunk after chunk. Each ends with one that means nothing for each value that is skipped.
    pub(super) picks: Vec<Pick>,
    pub(super) stretches: Vec<Stretch>,
    /// By chunk: its first stretch.
    pub(super) firsts: Vec<usize>,
    pub(super) sample: Option<Sample>,
}

fn reserve<T>(vector: &mut Vec<T>, more: usize) -> Result<(), ExchangeError> {
    vector.try_reserve(more).map_err(|_| ExchangeError::NoMemory(more.saturating_mul(size_of::<T>())))
}

/// The sampler's tables are small, and so not allocated fallibly. This makes sure that there is room for them.
fn check_room_for_sample() -> Result<(), ExchangeError> {
    let mut trial = Vec::<u8>::new();
    reserve(&mut trial, 2 << 20)?;
    drop(std::hint::black_box(trial));
    Ok(())
}

/// The places of those of a chunk's `positions` that are not skipped, by tile and then by place. It is a radix sort, lowest digit first.
fn sort_by_tile(positions: &[u64], shift: u32) -> Result<Vec<u16>, ExchangeError> {
    const MOST_DIGIT_BITS: u32 = 12;
    let (mut sorted, mut spare, mut next) = (Vec::new(), Vec::new(), Vec::<u32>::new());
    reserve(&mut sorted, positions.len()).and(reserve(&mut spare, positions.len()))?;
    let (mut least, mut most) = (u64::MAX, 0);
    for (place, &position) in positions.iter().enumerate().filter(|it| *it.1 != Order::SKIPPED) {
        sorted.push(place as u16);
        (least, most) = (least.min(position >> shift), most.max(position >> shift));
    }
    let bits = u64::BITS - most.saturating_sub(least).leading_zeros();
    let digits = 1 << bits.min(MOST_DIGIT_BITS);
    reserve(&mut next, digits)?;
    spare.resize(sorted.len(), 0);
    for lowest in (0..bits).step_by(MOST_DIGIT_BITS as usize) {
        let digit = |place: u16| {
            (((positions[usize::from(place)] >> shift) - least) >> lowest) as usize & (digits - 1)
        };
        next.clear();
        next.resize(digits, 0);
        sorted.iter().for_each(|&place| next[digit(place)] += 1);
        next.iter_mut().fold(0, |start, next| start + std::mem::replace(next, start));
        for &place in &sorted {
            let next = &mut next[digit(place)];
            (spare[*next as usize], *next) = (place, *next + 1);
        }
        std::mem::swap(&mut sorted, &mut spare);
    }
    Ok(sorted)
}

impl Order {
    /// The cell of an index that is left out.
    pub const SKIPPED: u64 = u64::MAX;

    /// `number` gives the cells of the `indices`, from some position on. The layout must suit the job.
    pub fn new(
        (job_config, host): (&JobConfig, Host),
        layout: &Layout,
        indices: usize,
        number: impl Fn(usize, &mut [u64]) -> Result<(), BadInput>,
    ) -> Result<Order, ExchangeError> {
        let tiling = budget::tiling(job_config, &Spec::new(layout, Op::Sum, Type::F64, 0, 0), layout)
            .ok_or_else(|| ExchangeError::too_large(layout))?;
        let is_sampled = job_config.policy == Policy::Adaptive && job_config.size > 1;
        is_sampled.then(check_room_for_sample).transpose()?;
        // The ranks of a host need one hash, whenever each of them makes its pattern.
        let mut sampler = is_sampled.then(|| Sampler::new(host, Round(0), indices));
        let (tiles, picks, stretches, firsts) = Default::default();
        let mut order = Order { tiling, indices, tiles, values: 0, picks, stretches, firsts, sample: None };
        reserve(&mut order.picks, indices.saturating_mul(layout.components() as usize))?;

        let (mut read, mut numbers, mut positions, mut tiles) = (0, [0; BATCH], Vec::new(), Vec::new());
        while read < indices || !positions.is_empty() {
            while read < indices && positions.len() < CHUNK_VALUES {
                let numbers = &mut numbers[..BATCH.min(indices - read)];
                number(read, numbers)?;
                reserve(&mut positions, numbers.len() * layout.components() as usize)?;
                for run in numbers.chunk_by(|a, b| (*a == Order::SKIPPED) == (*b == Order::SKIPPED)) {
                    let before = positions.len();
                    positions.resize(before + run.len() * layout.components() as usize, Order::SKIPPED);
                    if run[0] != Order::SKIPPED {
                        sampler.iter_mut().for_each(|sampler| sampler.add_all(run));
                        order.tiling.locate(run, &mut positions[before..]);
                    }
                }
                read += numbers.len();
            }
            let count = positions.len().min(CHUNK_VALUES);
            order.add_chunk(&positions[..count], &mut tiles)?;
            positions.drain(..count);
        }
        order.number_tiles(&tiles)?;
        drop((positions, tiles));
        is_sampled.then(check_room_for_sample).transpose()?;
        order.sample = sampler.map(Sampler::finish);
        Ok(order)
    }

    /// Also appends the position of each stretch's tile to `tiles`.
    fn add_chunk(&mut self, positions: &[u64], tiles: &mut Vec<u64>) -> Result<(), ExchangeError> {
        // Not by slot: a merger adds fastest if the writes to one cell lie apart.
        let (mask, sorted) = (self.tiling.slots() as u64 - 1, sort_by_tile(positions, self.tiling.shift())?);
        reserve(&mut self.firsts, 1)?;
        self.values += sorted.len();
        self.firsts.push(self.stretches.len());
        for same in sorted.chunk_by(|&a, &b| positions[usize::from(a)] ^ positions[usize::from(b)] <= mask) {
            let tile = positions[usize::from(same[0])] & !mask;
            reserve(tiles, 1).and_then(|()| reserve(&mut self.stretches, 1))?;
            tiles.push(tile);
            self.stretches.push(Stretch { tile: 0, picks: same.len() as u32 });
            let (_, start) = self.tiling.place(tile);
            let pick =
                |&place: &u16| Pick { place, offset: (start + positions[usize::from(place)] - tile) as u16 };
            self.picks.extend(same.iter().map(pick));
        }
        self.picks.extend((sorted.len()..positions.len()).map(|_| Pick { place: 0, offset: 0 }));
        Ok(())
    }

    /// Lists the distinct ones among the stretches' `tiles`, and gives each stretch the number of its own.
    fn number_tiles(&mut self, tiles: &[u64]) -> Result<(), ExchangeError> {
        reserve(&mut self.tiles, tiles.len())?;
        self.tiles.extend(tiles.iter().map(|&position| (position, 0)));
        self.tiles.sort_unstable();
        self.tiles.dedup();
        for (stretch, position) in self.stretches.iter_mut().zip(tiles) {
            let number = self.tiles.partition_point(|tile| tile.0 < *position);
            stretch.tile = number.try_into().map_err(|_| ExchangeError::NoMemory(usize::MAX))?;
            self.tiles[number].1 += stretch.picks as usize;
        }
        self.tiles.shrink_to_fit();
        self.stretches.shrink_to_fit();
        Ok(())
    }

    /// The cell of each index.
    pub fn cells(&self) -> Result<Vec<u64>, ExchangeError> {
        let (layout, mut cells) = (self.tiling.layout(), Vec::new());
        reserve(&mut cells, self.indices)?;
        cells.resize(self.indices, Order::SKIPPED);
        let (components, mask) = (layout.components() as usize, self.tiling.slots() as u64 - 1);
        for (chunk, stretches) in (0..self.firsts.len()).map(|nth| self.chunk(nth)) {
            let mut picks = self.picks[chunk.clone()].iter();
            for stretch in &self.stretches[stretches] {
                let (owner, start) = self.place(stretch.tile as usize);
                for pick in picks.by_ref().take(stretch.picks as usize) {
                    let (value, offset) =
                        (chunk.start + usize::from(pick.place), start | u64::from(pick.offset) & mask);
                    cells[value / components] =
                        layout.block(owner.index()).start + offset / components as u64;
                }
            }
        }
        Ok(cells)
    }

    /// The values of a chunk, and its stretches.
    pub(super) fn chunk(&self, nth: usize) -> (Range<usize>, Range<usize>) {
        let end = self.firsts.get(nth + 1).copied().unwrap_or(self.stretches.len());
        (nth * CHUNK_VALUES..self.picks.len().min((nth + 1) * CHUNK_VALUES), self.firsts[nth]..end)
    }

    /// How many values a round moves.
    pub fn values(&self) -> usize {
        self.values
    }

    /// The owner of one of its tiles, and where that begins in the block.
    pub(super) fn place(&self, tile: usize) -> (Rank, u64) {
        self.tiling.place(self.tiles[tile].0)
    }

    pub fn bytes(&self) -> usize {
        let lists =
            size_of_val(&self.tiles[..]) + size_of_val(&self.stretches[..]) + size_of_val(&self.firsts[..]);
        size_of_val(&self.picks[..]) + lists + self.sample.as_ref().map_or(0, Sample::bytes)
    }
}
