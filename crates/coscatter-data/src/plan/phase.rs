//! A *phase* is some consecutive sweeps: a part of the round's time, and the same offsets of every block.

use coscatter_base::Layout;
use std::ops::Range;

/// A taker is dealt a range in each phase, and every rank must hold them all.
const MOST_PHASES: u64 = 8;
/// A link that runs ahead of the others by less than this part of its round's share is not worth a range.
pub(super) const LEAST_LAG: f64 = 0.04;

#[derive(Clone, Debug)]
pub(super) struct Phase<'a> {
    pub layout: &'a Layout,
    offsets: Range<u64>,
}

impl<'a> Phase<'a> {
    /// How many phases a round needs in which this part of the entries move.
    pub fn count(moved_part: f64) -> u64 {
        ((moved_part / LEAST_LAG) as u64).clamp(1, MOST_PHASES)
    }

    /// The whole round.
    pub fn whole(layout: &'a Layout) -> Phase<'a> {
        Phase { layout, offsets: 0..u64::MAX }
    }

    /// The round in at most `count` phases, of as equal numbers of sweeps as can be.
    pub fn split(layout: &'a Layout, sweep_cells: u64, count: u64) -> impl Iterator<Item = Phase<'a>> {
        let sweeps = layout.largest_block().div_ceil(sweep_cells).max(1);
        let count = count.min(sweeps);
        let start = move |nth: u64| (nth.saturating_mul(sweeps) / count).saturating_mul(sweep_cells);
        (0..count).map(move |nth| Phase { layout, offsets: start(nth)..start(nth + 1) })
    }

    /// Its cells of `owner`'s block.
    pub fn cells(&self, owner: usize) -> Range<u64> {
        let block = self.layout.block(owner);
        let cell = |offset: u64| block.start.saturating_add(offset).min(block.end);
        cell(self.offsets.start)..cell(self.offsets.end)
    }
}
