//! Distinct sampling, after Gibbons: keep the cells whose hash has enough leading zeros.
//!
//! A cell is kept or not however often and in whatever order it is written, so a sample shows what is
//! left *after* combining. The ranks of a host share a hash, so their samples can be united exactly.
//! Hosts don't, so their errors cancel.

use super::lane::Lane;
use coscatter_base::{Host, Round, mix};
use serde::{Deserialize, Serialize};

const FEWEST_CELLS: usize = 64;
const MOST_CELLS_OF_RANK: usize = 4096;
const MOST_CELLS_OF_HOST: usize = 65_536;
/// A rank combines any tile that has more than this many writes for each of its cells.
const MOST_UNCOMBINED: u8 = 3;
/// Further writes to a cell make its exact sum no longer.
const MOST_COUNTED: u8 = crate::combine::MOST_WORDS as u8;
/// At this level a sample stands for more writes than any rank can hold.
const TOP_LEVEL: u8 = 48;
/// No cell has this index, since a layout's cells are counted in 64 bits.
const VACANT: u64 = u64::MAX;

/// The low and the high half of a cell's hash. Two rounds of multiplying are enough to hide a stride in its high bits.
///
/// The 64-bit products are made of 32-bit ones, of which AVX2 has eight at a time.
#[inline(always)]
fn hash_halves(cell: u64, salt: u64) -> [u32; 2] {
    let halves = |number: u64| [number as u32, (number >> 32) as u32];
    let times = |[low, high]: [u32; 2], by: u64| {
        let [by_low, by_high] = halves(by);
        let crossed = low.wrapping_mul(by_high).wrapping_add(high.wrapping_mul(by_low));
        [low.wrapping_mul(by_low), crossed.wrapping_add(halves(u64::from(low) * u64::from(by_low))[1])]
    };
    let (cell, salt) = (halves(cell), halves(salt));
    let [low, high] = times([cell[0] ^ salt[0], cell[1] ^ salt[1]], 0xbf58_476d_1ce4_e5b9);
    times([low ^ high, high], 0x94d0_49bb_1331_11eb)
}

#[inline]
fn hash(cell: u64, salt: u64) -> u64 {
    let [low, high] = hash_halves(cell, salt);
    u64::from(high) << 32 | u64::from(low)
}

fn survives(hash: u64, level: u8) -> bool {
    hash <= u64::MAX >> level
}

/// What some ranks of one host do with one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Tally {
    pub writers: u16,
    /// About how many entries they hand to their aggregator.
    pub handed: u16,
    /// One rank's writes beyond those, until it is known [how long its sums are](Sample::spread_over).
    #[serde(skip)]
    pub further: u16,
}

/// Takes one rank's sample.
#[derive(Clone, Debug)]
pub struct Sampler {
    salt: u64,
    /// One cell in `2^level` is kept.
    level: u8,
    /// The kept cells, by open addressing. At most half full.
    table: Vec<u64>,
    /// The writes to each cell of the table, up to [`MOST_COUNTED`].
    writes: Vec<u8>,
    kept: usize,
}

impl Sampler {
    /// A sampler for a rank of `host` that is about to show it `writes` cells.
    pub fn new(host: Host, round: Round, writes: usize) -> Sampler {
        let room = (writes / 16).clamp(FEWEST_CELLS, MOST_CELLS_OF_RANK).next_power_of_two();
        // The lowest levels would only be filled and thrown away, unless cells repeat over 8 times.
        // Then the sample is smaller than it could be, but so is the traffic that it describes.
        let level = ((writes / room / 8).max(1).ilog2() as u8).min(TOP_LEVEL);
        let salt = mix(mix(round.0).wrapping_add(u64::from(host.0) + 1));
        Sampler { salt, level, table: vec![VACANT; 2 * room], writes: vec![0; 2 * room], kept: 0 }
    }

    /// Looks at some more cells.
    #[inline(always)]
    pub fn add_all<L: Lane>(&mut self, cells: &[L]) {
        let (groups, rest) = cells.as_chunks::<32>();
        for cells in groups {
            // Without a branch for each cell, so that it vectorises.
            let (salt, most, mut hashes) = (self.salt, u32::MAX.unbounded_shr(self.level.into()), [0; 32]);
            hashes.iter_mut().zip(cells).for_each(|(hash, &cell)| *hash = hash_halves(cell.into(), salt)[1]);
            if hashes.iter().fold(u32::MAX, |least, &hash| least.min(hash)) > most {
                continue;
            }
            let bit = |(at, &hash): (usize, &u32)| u32::from(hash <= most) << at;
            let mut survivors = hashes.iter().enumerate().map(bit).fold(0, |all, bit| all | bit);
            while survivors != 0 {
                self.keep(cells[survivors.trailing_zeros() as usize].into(), 1);
                survivors &= survivors - 1;
            }
        }
        rest.iter().for_each(|&cell| self.keep(cell.into(), 1));
    }

    #[inline(never)]
    fn keep(&mut self, cell: u64, writes: u8) {
        if !survives(hash(cell, self.salt), self.level) {
            return;
        }
        if self.kept < self.table.len() / 2 {
            self.insert(cell, writes);
        }
        while self.kept >= self.table.len() / 2 && self.level < TOP_LEVEL {
            self.level += 1;
            let survivors = self.survivors();
            self.table.fill(VACANT);
            self.kept = 0;
            survivors.into_iter().for_each(|(cell, writes)| self.insert(cell, writes));
        }
    }

    /// Where the table has this cell, or would.
    fn place(&self, cell: u64) -> usize {
        let mask = self.table.len() - 1;
        let mut at = (hash(cell, self.salt) << self.level >> 48) as usize & mask;
        while self.table[at] != cell && self.table[at] != VACANT {
            at = (at + 1) & mask;
        }
        at
    }

    fn insert(&mut self, cell: u64, writes: u8) {
        let at = self.place(cell);
        if self.table[at] == VACANT {
            (self.table[at], self.writes[at]) = (cell, 0);
            self.kept += 1;
        }
        self.writes[at] = (self.writes[at] + writes).min(MOST_COUNTED);
    }

    /// One that has seen the cells of both, which share a hash. A cell that both have keeps the writes of one.
    pub fn or(self, other: Sampler) -> Sampler {
        let (mut coarser, finer) = if self.level >= other.level { (self, other) } else { (other, self) };
        for (cell, writes) in finer.survivors() {
            if coarser.table[coarser.place(cell)] != cell {
                coarser.keep(cell, writes);
            }
        }
        coarser
    }

    /// One that has seen the writes of both, which share a hash.
    pub fn and(self, other: Sampler) -> Sampler {
        let (mut coarser, finer) = if self.level >= other.level { (self, other) } else { (other, self) };
        finer.survivors().into_iter().for_each(|(cell, writes)| coarser.keep(cell, writes));
        coarser
    }

    /// One like it that has seen nothing.
    pub fn blank(&self) -> Sampler {
        Sampler { table: vec![VACANT; self.table.len()], writes: vec![0; self.table.len()], kept: 0, ..*self }
    }

    /// The cells in the table that belong at this level. Each is a coin toss, so there is no branch.
    fn survivors(&self) -> Vec<(u64, u8)> {
        let (mut cells, mut count) = (vec![(0, 0); self.kept + 1], 0);
        for (&cell, &writes) in self.table.iter().zip(&self.writes) {
            cells[count] = (cell, writes);
            count += usize::from((cell != VACANT) & survives(hash(cell, self.salt), self.level));
        }
        cells.truncate(count);
        cells
    }

    /// The sample of all the cells shown.
    pub fn finish(self) -> Sample {
        let mut cells = self.survivors();
        cells.sort_unstable_by_key(|&(cell, _)| cell);
        let tally = |(cell, writes): (u64, u8)| {
            let handed = writes.min(MOST_UNCOMBINED);
            (cell, Tally { writers: 1, handed: handed.into(), further: (writes - handed).into() })
        };
        Sample::new(self.salt, self.level, cells.into_iter().map(tally))
    }
}

/// A fair share of the distinct cells that some ranks of one host write.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    salt: u64,
    level: u8,
    /// For each cell in order: its distance from the one before, and its tally.
    gaps: Vec<(u64, Tally)>,
    /// About how many binades the writes spread over, which decides how long their exact sums are.
    pub binades: u16,
}

impl Sample {
    pub(super) fn new(salt: u64, level: u8, sorted: impl Iterator<Item = (u64, Tally)>) -> Sample {
        let mut last = 0;
        let gaps = sorted.map(|(cell, tally)| (cell - std::mem::replace(&mut last, cell), tally));
        Sample { salt, level, gaps: gaps.collect(), binades: 0 }
    }

    /// Says that one rank's writes are summed exactly, and spread over so many binades. A hot cell then makes an entry for each word.
    pub fn spread_over(&mut self, binades: u16) {
        let longer =
            (binades.div_ceil(f64::MANTISSA_DIGITS as u16) + 1).saturating_sub(MOST_UNCOMBINED.into());
        self.gaps
            .iter_mut()
            .for_each(|(_, tally)| tally.handed += std::mem::take(&mut tally.further).min(longer));
        self.binades = binades;
    }

    /// How many cells a host may keep at `level`. The most are worth uniting only if each stands for many.
    pub(super) fn room_of_host(level: u8) -> usize {
        (64 << level.min(16)).clamp(MOST_CELLS_OF_HOST / 4, MOST_CELLS_OF_HOST)
    }

    /// Adds the sample of other ranks of the same host and round. The result is of bounded size.
    ///
    /// Samples of different hashes are thinned at the right rate too, but a cell of both then counts twice.
    pub fn unite(&mut self, other: Sample) {
        let salt = if self.gaps.is_empty() { other.salt } else { self.salt };
        let mut level = self.level.max(other.level).min(TOP_LEVEL);
        let rises = |cell, from: u8, to: u8| from >= to || survives(hash(cell, salt) << from, to - from);
        let mut cells = Vec::with_capacity(self.gaps.len() + other.gaps.len());
        for sample in [&*self, &other] {
            cells.extend(sample.cells().filter(|&(cell, _)| rises(cell, sample.level, level)));
        }
        // The stable sort finds the two runs and only merges them.
        cells.sort_by_key(|&(cell, _)| cell);
        cells.dedup_by(|(next, more), (kept, tally)| {
            let same = next == kept;
            tally.writers = tally.writers.saturating_add(if same { more.writers } else { 0 });
            tally.handed = tally.handed.saturating_add(if same { more.handed } else { 0 });
            same
        });
        while cells.len() > Sample::room_of_host(level) && level < TOP_LEVEL {
            level += 1;
            cells.retain(|&(cell, _)| rises(cell, level - 1, level));
        }
        let binades = self.binades.max(other.binades);
        *self = Sample { binades, ..Sample::new(salt, level, cells.into_iter().take(MOST_CELLS_OF_HOST)) };
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.gaps[..])
    }

    /// The sampled cells in order.
    pub(super) fn cells(&self) -> impl Iterator<Item = (u64, Tally)> + '_ {
        let mut cell = 0u64;
        self.gaps.iter().map(move |&(gap, tally)| {
            cell = cell.saturating_add(gap);
            (cell, tally)
        })
    }

    /// How many distinct cells each sampled one stands for.
    pub(super) fn weight(&self) -> f64 {
        (1u64 << self.level.min(TOP_LEVEL)) as f64
    }

    /// A number that differs between hosts and rounds.
    pub(super) fn salt(&self) -> u64 {
        self.salt
    }
}
