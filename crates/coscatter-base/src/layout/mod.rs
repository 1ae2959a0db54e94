//! Which rank owns which cells.

mod boxes;
mod grid;
mod lattice;
#[cfg(test)]
mod tests;

pub use boxes::{BoxList, Cuboid, GridError, Order, Subarray};

use super::ids::{Rank, mix};
use super::{BadInput, Cells, NoMemory, try_collect, try_push};
use boxes::AXES;
use coscatter_os::cpu;
use grid::Grid;
use std::ops::Range;
use std::sync::Arc;

/// How a distributed array is cut into blocks, one for each rank, in rank order.
///
/// In a *linear* layout a block is a range of cells, and one index names a cell. In a [grid](Layout::grid) it is a box,
/// and a cell takes one index for each dimension.
///
/// Cloning is cheap. Every rank must pass an equal layout to a round.
///
/// ```
/// # use coscatter_base::Layout;
/// assert_eq!(Layout::blocks(10, 4).block(3), 9..10);
///
/// let momentum = Layout::ranges([0..7, 7..7, 7..10])?.with_components(3);
/// assert_eq!(momentum.owner(7), Some(2));
/// # Ok::<(), coscatter_base::LayoutError>(())
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    /// Block `r` is `bounds[r]..bounds[r + 1]`.
    bounds: Arc<Vec<u64>>,
    /// Of the bounds, and of the grid if there is one.
    bounds_digest: u64,
    largest_block: u64,
    components: u32,
    grid: Option<Arc<Grid>>,
    periodic: [bool; AXES],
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
    /// More ranks are taken for a mistake, before they become a vast allocation.
    pub const MAX_RANKS: usize = Rank::MAX_COUNT as usize;

    /// Blocks of `ceil(cells / ranks)` cells. The last may be shorter or empty.
    ///
    /// # Panics
    /// If the system refuses 8 bytes for each rank.
    pub fn blocks(cells: u64, ranks: usize) -> Layout {
        Layout::try_blocks(cells, ranks).expect("a layout needs memory for its bounds")
    }

    /// Like [`blocks`](Layout::blocks), without the panic.
    #[doc(hidden)]
    pub fn try_blocks(cells: u64, ranks: usize) -> Result<Layout, NoMemory> {
        let block = cells.div_ceil(ranks.max(1) as u64);
        try_collect((0..=ranks as u64).map(|r| r.saturating_mul(block).min(cells))).map(Layout::from_bounds)
    }

    /// One explicit range for each rank. They follow each other from cell 0; an empty one may be anywhere.
    ///
    /// # Panics
    /// If the system refuses 8 bytes for each rank.
    pub fn ranges(blocks: impl IntoIterator<Item = Range<u64>>) -> Result<Layout, LayoutError> {
        Layout::try_ranges(blocks).expect("a layout needs memory for its bounds")
    }

    /// Like [`ranges`](Layout::ranges), without the panic.
    #[doc(hidden)]
    pub fn try_ranges(
        blocks: impl IntoIterator<Item = Range<u64>>,
    ) -> Result<Result<Layout, LayoutError>, NoMemory> {
        let mut bounds = vec![0];
        for (rank, block) in blocks.into_iter().enumerate() {
            let expected_start = bounds[rank];
            if block.start != block.end && (block.start != expected_start || block.end < block.start) {
                return Ok(Err(LayoutError { rank, block, expected_start }));
            }
            try_push(&mut bounds, expected_start + (block.end - block.start))?;
        }
        Ok(Ok(Layout::from_bounds(bounds)))
    }

    fn from_bounds(bounds: Vec<u64>) -> Layout {
        let bounds_digest = digest(1, bounds.iter().copied());
        let largest_block = bounds.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0);
        Layout {
            bounds: bounds.into(),
            bounds_digest,
            largest_block,
            components: 1,
            grid: None,
            periodic: [false; AXES],
        }
    }

    /// The same cells, each holding `components` values under its one index.
    ///
    /// Inputs and results then hold the components of a cell next to each other.
    #[must_use]
    pub fn with_components(self, components: u32) -> Layout {
        Layout { components, ..self }
    }

    /// The number of cells in the array, without those in the gaps of a grid.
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
    ///
    /// The cells of a grid are numbered box after box. See [`box_of`](Layout::box_of) and [`cell_at`](Layout::cell_at).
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
        let periodic = self.periodic.iter().fold(0, |bits, &wraps| bits << 1 | u64::from(wraps));
        mix(self.bounds_digest ^ u64::from(self.components) ^ periodic << u32::BITS)
    }

    /// Where each block begins, and where the last ends.
    pub fn bounds(&self) -> &[u64] {
        &self.bounds
    }

    /// The number of values in a rank's block.
    pub fn values_of(&self, rank: Rank) -> u64 {
        let block = self.block(rank.index());
        (block.end - block.start).saturating_mul(self.components.into())
    }
}

/// Grids. A linear layout answers as a grid of one dimension would.
impl Layout {
    /// A grid of `shape`, in up to three dimensions, with one box for each rank: a range along each axis, from 0.
    ///
    /// Any boxes will do that have each cell once, and an empty one may be anywhere. Every call then takes one index for
    /// each dimension of a cell, next to each other. A block holds its box in `order`, with the components innermost.
    ///
    /// ```
    /// # use coscatter_base::{Layout, Order};
    /// let grid = Layout::grid([4, 6], [[0..4, 0..2], [0..1, 2..6], [1..4, 2..6]], Order::C)?.periodic([true, false]);
    /// let cell = grid.cell_at([-1, 3]).unwrap();
    /// assert_eq!((grid.owner(cell), grid.coordinates(cell)), (Some(2), Some([3, 3])));
    /// # Ok::<(), coscatter_base::GridError>(())
    /// ```
    ///
    /// # Errors
    /// If boxes overlap, leave a gap or stick out. The error names the ranks. Or if the system refuses the memory.
    pub fn grid(
        shape: impl AsRef<[u64]>,
        boxes: impl IntoIterator<Item = impl AsRef<[Range<u64>]>>,
        order: Order,
    ) -> Result<Layout, GridError> {
        Layout::from_boxes(shape, boxes.into_iter().map(|its| [its]), order, false)
    }

    /// Like [`grid`](Layout::grid), with any number of boxes for each rank. A block holds them one after another.
    ///
    /// A rank without any gets an empty one. With `gaps`, a cell may be in no box, and then counts as beyond the array.
    ///
    /// ```
    /// # use coscatter_base::{Layout, Order};
    /// let level = Layout::from_boxes([8, 8], [vec![[0..2, 0..2], [6..8, 0..1]], vec![]], Order::C, true)?;
    /// assert_eq!((level.block(0), level.cell_at([7, 0]), level.cell_at([7, 1])), (0..6, Some(5), None));
    /// # Ok::<(), coscatter_base::GridError>(())
    /// ```
    pub fn from_boxes(
        shape: impl AsRef<[u64]>,
        by_rank: impl IntoIterator<Item: IntoIterator<Item: AsRef<[Range<u64>]>>>,
        order: Order,
        gaps: bool,
    ) -> Result<Layout, GridError> {
        let grid = Grid::new(shape.as_ref(), by_rank, order, gaps)?;
        let ends = (0..grid.ranks()).scan(0, |end, rank| {
            *end += grid.boxes[grid.boxes_of(rank)].iter().map(Cuboid::volume).sum::<u64>();
            Some(*end)
        });
        let linear = Layout::from_bounds(try_collect(std::iter::once(0).chain(ends))?);
        let bounds_digest = digest(linear.bounds_digest, grid.words());
        Ok(Layout { bounds_digest, grid: Some(grid.into()), ..linear })
    }

    /// A grid that is cut evenly into so many `parts` along each axis, whose product is the number of ranks.
    ///
    /// The first parts of an axis take what is left over, and the ranks follow each other in `order`. So these are the
    /// boxes of PETSc's DMDA in Fortran order, and of mpi4py-fft over `MPI_Cart_create` in C order.
    ///
    /// ```
    /// # use coscatter_base::{Layout, Order};
    /// assert_eq!(Layout::even_grid([5, 8], [2, 2], Order::C)?.box_of(1), [0..3, 4..8]);
    /// # Ok::<(), coscatter_base::GridError>(())
    /// ```
    pub fn even_grid(
        shape: impl AsRef<[u64]>,
        parts: impl AsRef<[usize]>,
        order: Order,
    ) -> Result<Layout, GridError> {
        let (shape, parts) = (shape.as_ref(), parts.as_ref());
        let ranks = parts.iter().try_fold(1_u32, |ranks, &count| ranks.checked_mul(count.try_into().ok()?));
        let fits = |&ranks: &u32| parts.len() == shape.len() && ranks as usize <= Layout::MAX_RANKS;
        let Some(ranks @ 1..) = ranks.filter(fits) else {
            return Err(GridError::Parts { shape: shape.into(), parts: parts.into() });
        };
        let box_of = |mut rank: u64| {
            let mut ranges = vec![0..0; shape.len()];
            for axis in order.axes().into_iter().filter(|&axis| axis < shape.len()) {
                let (extent, count) = (shape[axis], parts[axis] as u64);
                let start = |part: u64| part * (extent / count) + part.min(extent % count);
                (ranges[axis], rank) = (start(rank % count)..start(rank % count + 1), rank / count);
            }
            ranges
        };
        Layout::grid(shape, (0..ranks.into()).map(box_of), order)
    }

    /// The same grid, in which indices wrap around along each axis whose flag is set, by any number of periods.
    ///
    /// An axis without a flag does not wrap, and nor does a linear layout.
    #[must_use]
    pub fn periodic(self, flags: impl AsRef<[bool]>) -> Layout {
        let dimensions = self.grid.as_ref().map_or(0, |grid| grid.dimensions);
        let periodic =
            std::array::from_fn(|axis| axis < dimensions && flags.as_ref().get(axis) == Some(&true));
        Layout { periodic, ..self }
    }

    /// Whether this is a grid, and not linear.
    pub fn is_grid(&self) -> bool {
        self.grid.is_some()
    }

    /// The number of indices that name a cell.
    pub fn dimensions(&self) -> usize {
        self.shape().len()
    }

    /// The number of cells along each axis.
    pub fn shape(&self) -> &[u64] {
        self.grid.as_ref().map_or(&self.bounds[self.ranks()..], |grid| &grid.shape[..grid.dimensions])
    }

    /// How a block holds its box.
    pub fn order(&self) -> Order {
        self.grid.as_ref().map_or(Order::C, |grid| grid.order)
    }

    /// For each axis, whether it wraps around.
    pub fn periods(&self) -> &[bool] {
        &self.periodic[..self.dimensions()]
    }

    /// The box that `rank` owns, or the first of several, as a range along each axis: an empty one, for a rank beyond the layout.
    pub fn box_of(&self, rank: usize) -> Vec<Range<u64>> {
        self.boxes_of(rank).next().unwrap_or_else(|| vec![0..0; self.dimensions()])
    }

    /// All boxes of `rank`, in the order in which its block holds them.
    pub fn boxes_of(&self, rank: usize) -> impl ExactSizeIterator<Item = Vec<Range<u64>>> {
        self.grid.as_ref().map_or(0..1, |grid| grid.boxes_of(rank)).map(move |nth| match &self.grid {
            Some(grid) => (0..grid.dimensions)
                .map(|axis| grid.boxes[nth].start[axis]..grid.boxes[nth].end[axis])
                .collect(),
            None => vec![self.block(rank)],
        })
    }

    /// All boxes of a grid, in the order of their cells, each with its owner.
    #[doc(hidden)]
    pub fn cuboids(&self) -> Result<Vec<(usize, Cuboid)>, NoMemory> {
        let Some(grid) = &self.grid else { return Ok(Vec::new()) };
        try_collect(
            (0..self.ranks()).flat_map(|rank| grid.boxes_of(rank).map(move |nth| (rank, grid.boxes[nth]))),
        )
    }

    /// The places among those of the boxes that have a cell of `region`, which lies within the grid. They are in order.
    #[doc(hidden)]
    pub fn cuboids_meeting(&self, region: &Cuboid) -> Result<Vec<usize>, NoMemory> {
        self.grid.as_ref().map_or(Ok(Vec::new()), |grid| grid.lattice.meeting(region, &grid.boxes))
    }

    /// Where the block of `rank` lies, as its label records it.
    #[doc(hidden)]
    pub fn subarray(&self, rank: Rank) -> Subarray {
        Subarray {
            shape: self.shape().into(),
            order: self.order(),
            ranges: self.boxes_of(rank.index()).flatten().collect(),
        }
    }

    /// The number of the cell that these indices name, if any does. Both count from 0.
    pub fn cell_at(&self, indices: impl AsRef<[i64]>) -> Option<u64> {
        let (indices, mut cell) = (indices.as_ref(), [0]);
        let is_named =
            indices.len() == self.dimensions() && self.number(Cells::I64(indices), 0, 0, &mut cell).is_ok();
        is_named.then_some(cell[0])
    }

    /// The coordinates of the cell with this number, if there is one and the layout has `D` dimensions.
    pub fn coordinates<const D: usize>(&self, cell: u64) -> Option<[u64; D]> {
        self.point(cell)?[..self.dimensions()].try_into().ok()
    }

    /// Like [`coordinates`](Layout::coordinates), with more of them than there are dimensions, perhaps.
    #[doc(hidden)]
    pub fn point(&self, cell: u64) -> Option<[u64; AXES]> {
        let rank = self.owner(cell)?;
        Some(self.grid.as_ref().map_or([cell, 0, 0], |grid| grid.point(rank, cell)))
    }

    /// How many values apart a block holds two neighbours in the box of `rank`, along each axis.
    pub fn strides(&self, rank: usize) -> Vec<u64> {
        let (its, mut stride) = (self.box_of(rank), u64::from(self.components));
        let mut strides = vec![0; its.len()];
        for axis in self.order().axes().into_iter().filter(|&axis| axis < its.len()) {
            (strides[axis], stride) = (stride, stride.saturating_mul(its[axis].end - its[axis].start));
        }
        strides
    }
}

/// The reading of a caller's indices, for every call that takes some.
#[doc(hidden)]
impl Layout {
    /// The number of cells that `indices` name.
    #[inline(always)]
    pub fn count(&self, indices: Cells) -> usize {
        self.grid.as_ref().map_or(indices.count(), |grid| indices.count() / grid.dimensions)
    }

    /// The components in the widest of equal parts of a cell that have at most `most` each, or 1.
    #[doc(hidden)]
    pub fn widest_part(&self, most: usize) -> u32 {
        let most = (self.components() as usize).min(most) as u32;
        (2..=most).rfind(|&width| self.components().is_multiple_of(width)).unwrap_or(1)
    }

    /// Like [`count`](Layout::count), and sees that no index is left over.
    pub fn checked_count(&self, indices: Cells) -> Result<usize, BadInput> {
        let (count, dimensions) = (self.count(indices), self.dimensions());
        let ragged = BadInput::PartOfACell { indices: indices.count() as u64, dimensions: dimensions as u8 };
        if count * dimensions == indices.count() { Ok(count) } else { Err(ragged) }
    }

    /// Fills `out` with the numbers of the cells that `indices` name, from the `first` such cell on.
    ///
    /// Each index is loaded once and checked before it is used, so a caller who changes them meanwhile can do no harm.
    #[inline(always)]
    pub fn number(
        &self,
        indices: Cells,
        first_index: u64,
        first: usize,
        out: &mut [u64],
    ) -> Result<(), BadInput> {
        debug_assert!(first + out.len() <= self.count(indices));
        if let Some(grid) = &self.grid {
            let counting = (first_index, self.periodic);
            return match indices {
                Cells::U32(all) => grid.number((all, first), counting, out),
                Cells::U64(all) => grid.number((all, first), counting, out),
                Cells::I32(all) => grid.number((all, first), counting, out),
                Cells::I64(all) => grid.number((all, first), counting, out),
            };
        }
        let (base, cells) = (first_index, self.cells());
        match indices {
            Cells::U32(all) => cpu::convert(all, first, out, |index| u64::from(index).wrapping_sub(base)),
            Cells::U64(all) => cpu::convert(all, first, out, |index| index.wrapping_sub(base)),
            Cells::I32(all) => cpu::convert(all, first, out, |index| (index as u64).wrapping_sub(base)),
            Cells::I64(all) => cpu::convert(all, first, out, |index| (index as u64).wrapping_sub(base)),
        }
        // The top bit shows a cell beyond the last, with no comparison. A negative index is beyond any layout.
        let flags = out.iter().fold(0, |any, &cell| any | cell | cells.wrapping_sub(1).wrapping_sub(cell));
        if flags >> 63 != 0
            && let Some(at) = out.iter().position(|&cell| cell >= cells).map(|at| first + at)
        {
            return Err(BadInput::IndexOutOfRange { position: at as u64, index: indices.index(at), cells });
        }
        Ok(())
    }

    /// Gives `visit` each longest run of the `positions` whose `indices` name cells.
    pub fn for_runs_inside(
        &self,
        (indices, first_index): (Cells, u64),
        positions: Range<usize>,
        visit: &mut dyn FnMut(Range<usize>),
    ) {
        fn each<I: Copy + Into<i128>>(
            (all, first_index): (&[I], u64),
            lasts: &[u64],
            positions: Range<usize>,
            visit: &mut dyn FnMut(Range<usize>),
        ) {
            let is_beyond =
                |(&index, &last): (&I, &u64)| (index.into() as u64).wrapping_sub(first_index) > last;
            let mut start = positions.start;
            for (at, cell) in positions.clone().zip(all[start * lasts.len()..].chunks_exact(lasts.len())) {
                if cell.iter().zip(lasts).any(is_beyond) {
                    (start < at).then(|| visit(start..at));
                    start = at + 1;
                }
            }
            (start < positions.end).then(|| visit(start..positions.end));
        }
        if self.cells() == 0 || self.grid.as_ref().is_some_and(|grid| grid.has_gaps) {
            let is_inside = |&at: &usize| self.number(indices, first_index, at, &mut [0]).is_ok();
            return positions.filter(is_inside).for_each(|at| visit(at..at + 1));
        }
        let last = |axis: usize| {
            self.shape().get(axis).filter(|_| !self.periodic[axis]).map_or(u64::MAX, |it| it - 1)
        };
        let lasts = &std::array::from_fn::<_, AXES, _>(last)[..self.dimensions()];
        match indices {
            Cells::U32(all) => each((all, first_index), lasts, positions, visit),
            Cells::U64(all) => each((all, first_index), lasts, positions, visit),
            Cells::I32(all) => each((all, first_index), lasts, positions, visit),
            Cells::I64(all) => each((all, first_index), lasts, positions, visit),
        }
    }

    /// Like [`number`](Self::number), but quicker if most of the cells lie in the block of `rank`.
    #[doc(hidden)]
    #[inline(always)]
    pub fn number_near(
        &self,
        rank: usize,
        indices: Cells,
        first_index: u64,
        first: usize,
        out: &mut [u64],
    ) -> Result<(), BadInput> {
        let short = |index: u64| index as u32 | u32::from(index >> 32 != 0).wrapping_neg();
        let has_strays = match (&self.grid, indices) {
            (None, _) => None,
            (Some(grid), Cells::U32(all)) => {
                grid.number_in_box((rank, first_index), (all, first), |it| it, out)
            }
            (Some(grid), Cells::I32(all)) => {
                grid.number_in_box((rank, first_index), (all, first), |it| it as u32, out)
            }
            (Some(grid), Cells::U64(all)) => {
                grid.number_in_box((rank, first_index), (all, first), short, out)
            }
            (Some(grid), Cells::I64(all)) => {
                grid.number_in_box((rank, first_index), (all, first), |it| short(it as u64), out)
            }
        };
        match has_strays {
            None => self.number(indices, first_index, first, out),
            Some(false) => Ok(()),
            // A branch for each cell would be mispredicted at each stray.
            Some(true) => {
                for (cells, first) in out.chunks_mut(64).zip((first..).step_by(64)) {
                    let mut strays = 0_u64;
                    for (at, &cell) in cells.iter().enumerate() {
                        strays |= u64::from(cell == u64::MAX) << at;
                    }
                    while strays != 0 {
                        let at = strays.trailing_zeros() as usize;
                        let end = at + (strays >> at).trailing_ones() as usize;
                        self.number(indices, first_index, first + at, &mut cells[at..end])?;
                        strays &= strays.wrapping_add(1 << at);
                    }
                }
                Ok(())
            }
        }
    }
}

fn digest(seed: u64, words: impl Iterator<Item = u64>) -> u64 {
    words.fold(seed, |digest, word| mix(digest.wrapping_add(1) ^ word))
}
