//! Exact answers for the cells of this rank's block: for all of them, or for a sample.

use super::tally::Tally;
use crate::bench::args::Args;
use crate::bench::input::Values;
use crate::bench::memory::resident_buffer;
use crate::bench::random::scramble;
use crate::bench::rounds::{Position, Rounds, Words, layout_of};
use crate::bench::workload::{Purpose, Writes};
use coscatter::Layout;
use std::ops::Range;

/// A full reference has every rank make every rank's writes. This is the most for all ranks together.
const FULL_MAX_WRITES: u64 = 300_000_000;
/// The most words in a rank's full reference.
const FULL_MAX_WORDS: u64 = 4 << 20;
/// The default sample has a cell for every 4 writes of a rank, within these bounds.
const SAMPLE_CELLS: (u64, u64) = (1 << 12, 1 << 18);
/// The most words in the default sample.
const SAMPLE_MAX_WORDS: u64 = 2 << 20;

/// How many cells were held against exact answers, and how many of them differ.
#[derive(Clone, Copy, Default)]
pub struct Comparison {
    pub checked: u64,
    pub wrong: u64,
}

pub struct Reference {
    tally: Tally,
    scope: Scope,
}

enum Scope {
    /// This rank works out its whole block alone.
    Full(Vec<u64>),
    /// Each rank tallies its own writes to the sampled cells, and a scatter of integers adds them up.
    Sample(Sample, Words),
}

impl Reference {
    pub fn new(args: &Args, grid: &Layout) -> anyhow::Result<Reference> {
        let writes = args.writes_of_step(grid.ranks(), args.warmup);
        let tally = Tally::new(args.op, writes.values);
        let words = tally.words() as u64;
        let is_small = writes.total_count().saturating_mul(grid.ranks() as u64) <= FULL_MAX_WRITES
            && grid.largest_block() * words <= FULL_MAX_WORDS;
        let scope = if is_small && args.sample.is_none() {
            Scope::Full(resident_buffer(grid.largest_block() * words)?)
        } else {
            let usual = (args.writes / 4).clamp(SAMPLE_CELLS.0, SAMPLE_CELLS.1).min(SAMPLE_MAX_WORDS / words);
            let cells = args.sample.unwrap_or(usual);
            Scope::Sample(Sample::new(cells)?, Words::new(cells * words)?)
        };
        Ok(Reference { tally, scope })
    }

    pub fn is_full(&self) -> bool {
        matches!(self.scope, Scope::Full(_))
    }

    pub fn held_bytes(&self) -> usize {
        match &self.scope {
            Scope::Full(words) => size_of_val(&**words),
            Scope::Sample(sample, words) => sample.held_bytes() + words.held_bytes(),
        }
    }

    pub fn begin(&mut self, writes: &Writes, block: Range<u64>) {
        match &mut self.scope {
            Scope::Full(words) => {
                words.fill(0);
                let (all, width) =
                    ((0..writes.ranks).flat_map(|rank| writes.of_rank(rank)), self.tally.words());
                all.filter(|(cell, _)| block.contains(cell)).for_each(|(cell, value)| {
                    self.tally.add(&mut words[(cell - block.start) as usize * width..][..width], value);
                });
            }
            Scope::Sample(sample, tallies) => {
                sample.draw(writes);
                tallies.words.fill(0);
            }
        }
    }

    /// Takes some of this rank's own writes.
    pub fn add(&mut self, writes: &[(u64, u64)]) {
        let Scope::Sample(sample, tallies) = &mut self.scope else { return };
        let width = self.tally.words();
        for (slot, value) in sample.hits(writes) {
            self.tally.add(&mut tallies.words[slot * width..][..width], value);
        }
    }

    /// Ends this rank's writes. Returns the layout of the round in `compare`, in which a cell's
    /// words go to the cell's owner.
    pub fn end(&mut self, grid: &Layout) -> Layout {
        let Scope::Sample(sample, tallies) = &mut self.scope else { return Layout::blocks(1, grid.ranks()) };
        let width = self.tally.words();
        tallies.words.chunks_mut(width).for_each(|words| self.tally.settle(words));
        tallies.pack(|position| position as u32);
        layout_of((0..grid.ranks()).map(|rank| (sample.within(grid.block(rank)).len() * width) as u64))
    }

    /// Collective. The round comes before any real work, so no rank takes a core from one that is still timing.
    pub fn compare(
        &mut self,
        rounds: &Rounds,
        at: Position,
        layout: &Layout,
        cells: Range<u64>,
        block: &Values,
    ) -> coscatter::Result<Comparison> {
        let (tally, mut comparison) = (self.tally, Comparison::default());
        let mut scratch = vec![0; tally.words()];
        let mut compare = |(cell, words): (u64, &[u64])| {
            scratch.copy_from_slice(words);
            comparison.checked += 1;
            comparison.wrong += u64::from(block.get(cell) != Some(tally.answer(&mut scratch)));
        };
        match &self.scope {
            Scope::Full(words) => {
                rounds.barrier(at)?;
                cells.clone().zip(words.chunks(tally.words())).for_each(&mut compare);
            }
            Scope::Sample(sample, tallies) => {
                let totals = tallies.scatter(rounds, at, layout, tally.op())?;
                let mine = sample.within(cells.clone()).iter().copied();
                mine.zip(totals.local().chunks(tally.words())).for_each(&mut compare);
            }
        }
        Ok(comparison)
    }
}

/// Some cells, the same on all ranks and new each step. Half are picked evenly. The other half are
/// the targets of real writes, so hot cells are among them wherever the workload puts those.
struct Sample {
    /// Ascending. The capacity is the number of draws.
    cells: Vec<u64>,
    /// A bit for each hash of a sampled cell. It is small enough for the cache, and turns most writes away.
    filter: Vec<u64>,
    /// Positions in `cells`, by open addressing. At most half full.
    table: Vec<u32>,
}

const VACANT: u32 = u32::MAX;

impl Sample {
    /// How many ranks' first writes are drawn.
    const WRITERS: usize = 16;

    fn new(draws: u64) -> anyhow::Result<Sample> {
        let room = draws.next_power_of_two();
        let (filter, table) = (resident_buffer(room.div_ceil(4))?, resident_buffer(2 * room)?);
        Ok(Sample { cells: resident_buffer(draws)?, filter, table })
    }

    fn held_bytes(&self) -> usize {
        8 * self.cells.capacity() + size_of_val(&*self.filter) + size_of_val(&*self.table)
    }

    fn draw(&mut self, writes: &Writes) {
        let (draws, mut random) = (self.cells.capacity(), writes.shared_random(Purpose::Sample));
        let (writers, first) =
            (Sample::WRITERS.min(writes.ranks), random.below(writes.ranks as u64) as usize);
        self.cells.clear();
        for writer in 0..writers {
            let rank = (first + writer * writes.ranks / writers) % writes.ranks;
            self.cells.extend(writes.of_rank(rank).take(draws / 2 / writers).map(|(cell, _)| cell));
        }
        self.cells.resize_with(draws, || random.below(writes.cells));
        self.cells.sort_unstable();
        self.cells.dedup();
        self.filter.fill(0);
        self.table.fill(VACANT);
        for (slot, &cell) in self.cells.iter().enumerate() {
            let ((word, bit), place) = (self.place_in_filter(cell), self.place_in_table(cell));
            self.filter[word] |= bit;
            self.table[place] = slot as u32;
        }
    }

    #[inline]
    fn place_in_filter(&self, cell: u64) -> (usize, u64) {
        let hash = scramble(cell);
        ((hash >> 6) as usize & (self.filter.len() - 1), 1 << (hash % 64))
    }

    /// Where `cell` is, or the vacancy where it would be.
    #[inline]
    fn place_in_table(&self, cell: u64) -> usize {
        let mask = self.table.len() - 1;
        let mut place = (scramble(cell) >> 32) as usize & mask;
        while self.table[place] != VACANT && self.cells[self.table[place] as usize] != cell {
            place = (place + 1) & mask;
        }
        place
    }

    /// The position in the sample, and the value, of each write to a sampled cell.
    fn hits(&self, writes: &[(u64, u64)]) -> Vec<(usize, u64)> {
        // Passing the filter is a coin toss, so there is no branch on it.
        let (mut passed, mut count) = (writes.to_vec(), 0);
        for &write in writes {
            let (word, bit) = self.place_in_filter(write.0);
            passed[count] = write;
            count += usize::from(self.filter[word] & bit != 0);
        }
        let slots =
            passed[..count].iter().map(|&(cell, value)| (self.table[self.place_in_table(cell)], value));
        slots.filter(|&(slot, _)| slot != VACANT).map(|(slot, value)| (slot as usize, value)).collect()
    }

    fn within(&self, block: Range<u64>) -> &[u64] {
        let slot = |end| self.cells.partition_point(|&cell| cell < end);
        &self.cells[slot(block.start)..slot(block.end)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::workload::{Values, Workload, tests::writes};

    #[test]
    fn a_sample_holds_hot_cells_far_beyond_their_share() {
        let writes = writes(Workload::Storm, Values::Masses);
        let mut sample = Sample::new(4096).unwrap();
        sample.draw(&writes);
        let mut hits = vec![0; sample.cells.len()];
        let all: Vec<_> = (0..writes.ranks).flat_map(|rank| writes.of_rank(rank)).collect();
        sample.hits(&all).into_iter().for_each(|(slot, _)| hits[slot] += 1);
        // An even sample would hold 4 of the 1,000 hot cells.
        assert!(hits.iter().filter(|&&hits| hits > 50).count() > 400);
        assert!(hits.iter().filter(|&&hits| hits == 0).count() > 1000, "untouched cells are checked too");
    }
}
