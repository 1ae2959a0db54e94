//! Which rank owns which cells.

use super::ids::{Rank, mix};
use std::ops::Range;
use std::sync::Arc;

/// How a distributed array is cut into blocks, one for each rank, in rank order.
///
/// Cloning is cheap. Every rank must pass an equal layout to a round.
///
/// ```
/// # use coscatter_core::model::Layout;
/// assert_eq!(Layout::blocks(10, 4).block(3), 9..10);
///
/// let momentum = Layout::ranges([0..7, 7..7, 7..10])?.with_components(3);
/// assert_eq!(momentum.owner(7), Some(2));
/// # Ok::<(), coscatter_core::model::LayoutError>(())
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    /// Block `r` is `bounds[r]..bounds[r + 1]`.
    bounds: Arc<[u64]>,
    bounds_digest: u64,
    largest_block: u64,
    components: u32,
}

/// Ranges that don't make a layout.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the block of rank {rank} is {block:?}, but must run forwards from cell {expected_start}: \
     blocks follow each other in rank order, without gaps"
)]
pub struct LayoutError {
    /// The first rank whose range is at fault.
    pub rank: usize,
    /// Its range.
    pub block: Range<u64>,
    /// Where the block before it ends.
    pub expected_start: u64,
}

impl Layout {
    /// Blocks of `ceil(cells / ranks)` cells. The last may be shorter or empty.
    pub fn blocks(cells: u64, ranks: usize) -> Layout {
        let block = cells.div_ceil(ranks.max(1) as u64);
        Layout::from_bounds((0..=ranks as u64).map(|r| r.saturating_mul(block).min(cells)).collect())
    }

    /// One explicit range for each rank. They follow each other from cell 0; an empty one may be anywhere.
    pub fn ranges(blocks: impl IntoIterator<Item = Range<u64>>) -> Result<Layout, LayoutError> {
        let mut bounds = vec![0];
        for (rank, block) in blocks.into_iter().enumerate() {
            let expected_start = bounds[rank];
            if block.start != block.end && (block.start != expected_start || block.end < block.start) {
                return Err(LayoutError { rank, block, expected_start });
            }
            bounds.push(expected_start + (block.end - block.start));
        }
        Ok(Layout::from_bounds(bounds.into()))
    }

    fn from_bounds(bounds: Arc<[u64]>) -> Layout {
        let bounds_digest = bounds.iter().fold(1, |digest: u64, &bound| mix(digest.wrapping_add(1) ^ bound));
        let largest_block = bounds.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0);
        Layout { bounds, bounds_digest, largest_block, components: 1 }
    }

    /// The same cells, each holding `components` values under its one index.
    ///
    /// Inputs and results then hold the components of a cell next to each other.
    #[must_use]
    pub fn with_components(self, components: u32) -> Layout {
        Layout { components, ..self }
    }

    /// The number of cells in the array.
    pub fn cells(&self) -> u64 {
        self.bounds[self.ranks()]
    }

    /// The number of blocks.
    pub fn ranks(&self) -> usize {
        self.bounds.len() - 1
    }

    /// The number of values in a cell.
    pub fn components(&self) -> u32 {
        self.components
    }

    /// The cells that `rank` owns: none, for a rank beyond the layout.
    pub fn block(&self, rank: usize) -> Range<u64> {
        let bound = |at: usize| self.bounds[at.min(self.ranks())];
        bound(rank)..bound(rank.saturating_add(1))
    }

    /// The number of cells in the largest block.
    pub fn largest_block(&self) -> u64 {
        self.largest_block
    }

    /// The rank that owns `cell`, if the array has such a cell.
    pub fn owner(&self, cell: u64) -> Option<usize> {
        (cell < self.cells()).then(|| self.bounds.partition_point(|&bound| bound <= cell) - 1)
    }

    /// A number that differs between unequal layouts.
    #[doc(hidden)]
    pub fn digest(&self) -> u64 {
        mix(self.bounds_digest ^ u64::from(self.components))
    }

    /// Where each block begins, and where the last ends.
    pub(crate) fn bounds(&self) -> &[u64] {
        &self.bounds
    }

    /// The number of values in a rank's block.
    pub(crate) fn values_of(&self, rank: Rank) -> u64 {
        let block = self.block(rank.index());
        (block.end - block.start).saturating_mul(self.components.into())
    }
}
