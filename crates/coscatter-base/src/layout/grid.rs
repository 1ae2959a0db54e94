//! A grid that boxes tile, and the numbers of its cells: box after box in rank order, and within each in C or Fortran order.
//!
//! So a block is a range of numbers, as in any layout, and nothing after the reading of the indices knows of grids.

use super::boxes::{AXES, Cuboid, GridError, Order, nearest};
use super::lattice::Lattice;
use crate::{BadInput, try_collect, try_push};
use coscatter_os::cpu;
use std::array::from_fn;
use std::fmt;
use std::ops::Range;

/// The number of a box's cell is `origin` plus its coordinates times `strides`, modulo 2^64.
#[derive(Clone, Copy)]
#[repr(align(32))]
struct Numbering {
    origin: u64,
    strides: [u64; AXES],
}

impl Numbering {
    #[inline(always)]
    fn number(&self, point: &[u64]) -> u64 {
        let terms = point.iter().zip(self.strides).map(|(along, stride)| along.wrapping_mul(stride));
        terms.fold(self.origin, u64::wrapping_add)
    }
}

pub(super) struct Grid {
    pub dimensions: usize,
    pub shape: [u64; AXES],
    pub order: Order,
    /// Rank after rank. Each has one at least, which may be empty.
    pub boxes: Vec<Cuboid>,
    /// By rank: its first box. Then their number.
    firsts: Vec<usize>,
    pub has_gaps: bool,
    numberings: Vec<Numbering>,
    pub lattice: Lattice,
}

impl Grid {
    pub fn new(
        given: &[u64],
        by_rank: impl IntoIterator<Item: IntoIterator<Item: AsRef<[Range<u64>]>>>,
        order: Order,
        allows_gaps: bool,
    ) -> Result<Grid, GridError> {
        let (dimensions, shape) = (given.len(), from_fn(|axis| given.get(axis).copied().unwrap_or(1)));
        let cells =
            given.iter().try_fold(1_i64, |cells, &extent| cells.checked_mul(extent.max(1).try_into().ok()?));
        if !(1..=AXES).contains(&dimensions) || cells.is_none() {
            return Err(GridError::Shape { shape: given.into() });
        }
        let checked = |(rank, its): (usize, &[Range<u64>])| {
            let is_empty = its.iter().any(|range| range.start == range.end);
            let fits = |(range, &extent): (&Range<u64>, &u64)| {
                range.start <= range.end && (is_empty || range.end <= extent)
            };
            let is_good = its.len() == dimensions && its.iter().zip(given).all(fits);
            is_good.then(|| Cuboid::new(its)).ok_or_else(|| GridError::Outside {
                rank,
                its: its.into(),
                shape: given.into(),
            })
        };
        let (mut boxes, mut firsts) = (Vec::new(), vec![0]);
        for (rank, all) in by_rank.into_iter().enumerate() {
            for its in all {
                try_push(&mut boxes, checked((rank, its.as_ref()))?)?;
            }
            if boxes.len() == firsts[rank] {
                try_push(&mut boxes, Cuboid::new(&vec![0..0; dimensions]))?;
            }
            try_push(&mut firsts, boxes.len())?;
        }
        Grid::of_boxes((dimensions, shape), (boxes, firsts), order, allows_gaps)
    }

    fn of_boxes(
        (dimensions, shape): (usize, [u64; AXES]),
        (boxes, firsts): (Vec<Cuboid>, Vec<usize>),
        order: Order,
        allows_gaps: bool,
    ) -> Result<Grid, GridError> {
        let owner = |nth: usize| firsts.partition_point(|&first| first <= nth) - 1;
        let lattice = Lattice::new(shape, &boxes)?.map_err(|[one, other]| {
            let cell = boxes[one].intersection(&boxes[other]).start[..dimensions].into();
            GridError::Overlap { rank: owner(one), other: owner(other), cell }
        })?;
        let gap = Cuboid { start: [0; AXES], end: shape }.gap(&boxes);
        if let Some(cell) = gap.filter(|_| !allows_gaps) {
            return Err(GridError::Gap {
                cell: cell[..dimensions].into(),
                nearest: nearest(&boxes, cell).map(owner),
            });
        }
        let mut next = 0;
        let numberings = boxes.iter().map(|its| {
            let (mut origin, mut strides, mut stride) = (next, [0; AXES], 1_u64);
            for axis in order.axes() {
                (origin, strides[axis]) =
                    (u64::wrapping_sub(origin, its.start[axis].wrapping_mul(stride)), stride);
                stride = stride.wrapping_mul(its.extent(axis));
            }
            next += its.volume();
            Numbering { origin, strides }
        });
        let (numberings, has_gaps) = (try_collect(numberings)?, gap.is_some());
        Ok(Grid { dimensions, shape, order, numberings, boxes, firsts, has_gaps, lattice })
    }

    pub fn ranks(&self) -> usize {
        self.firsts.len() - 1
    }

    /// The places of the boxes of `rank`: none, for a rank beyond the grid.
    pub fn boxes_of(&self, rank: usize) -> Range<usize> {
        self.firsts.get(rank..=rank.saturating_add(1)).map_or(0..0, |ends| ends[0]..ends[1])
    }

    fn first_cell(&self, nth: usize) -> u64 {
        self.numberings[nth].number(&self.boxes[nth].start)
    }

    /// All that makes it this grid. Where an empty box lies is no part of that.
    pub fn words(&self) -> impl Iterator<Item = u64> {
        let corners = |its: &Cuboid| if its.volume() > 0 { [its.start, its.end] } else { [[0; AXES]; 2] };
        let head = [self.dimensions as u64, self.order as u64].into_iter().chain(self.shape);
        let firsts = self.firsts.iter().filter(|_| self.boxes.len() >= self.firsts.len());
        head.chain(self.boxes.iter().flat_map(corners).flatten()).chain(firsts.map(|&first| first as u64))
    }

    /// The coordinates of a `cell` that `rank` owns.
    pub fn point(&self, rank: usize, cell: u64) -> [u64; AXES] {
        let mut among = self.boxes_of(rank);
        while among.len() > 1 {
            let middle = among.start.midpoint(among.end);
            among = if self.first_cell(middle) <= cell { middle..among.end } else { among.start..middle };
        }
        let (its, mut offset) = (&self.boxes[among.start], cell - self.first_cell(among.start));
        let mut point = its.start;
        for axis in self.order.axes().into_iter().filter(|&axis| axis < self.dimensions) {
            point[axis] += offset % its.extent(axis);
            offset /= its.extent(axis);
        }
        point
    }

    /// Fills `out` with the numbers of the cells that `all` names, from the position `first` on.
    ///
    /// It is out of line, so that a source's loop over a linear layout is compiled as if there were no grids.
    #[inline(never)]
    pub fn number<I: Copy + Into<i128>>(
        &self,
        (all, first): (&[I], usize),
        counting: (u64, [bool; AXES]),
        out: &mut [u64],
    ) -> Result<(), BadInput> {
        cpu::prefetch_ahead(all, first * self.dimensions..(first + out.len()) * self.dimensions);
        match self.dimensions {
            1 => self.number_in::<I, 1>((all, first), counting, out),
            2 => self.number_in::<I, 2>((all, first), counting, out),
            _ => self.number_in::<I, 3>((all, first), counting, out),
        }
    }

    #[inline(always)]
    fn number_in<I: Copy + Into<i128>, const D: usize>(
        &self,
        (all, first): (&[I], usize),
        (first_index, periodic): (u64, [bool; AXES]),
        out: &mut [u64],
    ) -> Result<(), BadInput> {
        let points = &all.as_chunks::<D>().0[first..];
        let done = self.number_quickly(points, first_index, out);
        for (at, (out, &indices)) in (done..).zip(out[done..].iter_mut().zip(&points[done..])) {
            let mut point = [0; AXES];
            for axis in 0..D {
                let index: i128 = indices[axis].into();
                point[axis] = (index as u64).wrapping_sub(first_index);
                if point[axis] >= self.shape[axis] {
                    point[axis] = self.wrap((first + at, axis, index), first_index as i64, periodic[axis])?;
                }
            }
            let (nth, boxes) = (self.lattice.find::<D>(point, &self.boxes), &self.boxes);
            let numbering = self.numberings.get(nth).filter(|_| !self.has_gaps || boxes[nth].contains(point));
            let Some(numbering) = numbering else {
                return Err(BadInput::InGap { position: (first + at) as u64 });
            };
            *out = numbering.number(&point[..D]);
        }
        Ok(())
    }

    /// Numbers `points` until one needs more than the tables, and says how many. A loop without calls keeps its registers.
    #[inline(never)]
    fn number_quickly<I: Copy + Into<i128>, const D: usize>(
        &self,
        points: &[[I; D]],
        first_index: u64,
        out: &mut [u64],
    ) -> usize {
        let Some(find) = self.lattice.quick_finder().filter(|_| !self.has_gaps) else { return 0 };
        let numbered = out.iter_mut().zip(points).map_while(|(out, indices)| {
            let point: [u64; D] = from_fn(|axis| (indices[axis].into() as u64).wrapping_sub(first_index));
            self.numberings.get(find(point)?).map(|numbering| *out = numbering.number(&point[..D]))
        });
        numbered.count()
    }

    /// Like [`number`](Self::number) for the cells in the box of `rank`, in lanes of 32 bits. The others get `u64::MAX`, and it
    /// says whether there are any. None if it has several, or one that needs wider lanes. `short` must set the top bit for an index that needs over 31.
    #[inline(always)]
    pub fn number_in_box<I: Copy>(
        &self,
        (rank, first_index): (usize, u64),
        (all, first): (&[I], usize),
        short: impl Fn(I) -> u32,
        out: &mut [u64],
    ) -> Option<bool> {
        let nth = Some(self.boxes_of(rank)).filter(|all| all.len() == 1)?.start;
        let (its, strides, corner) = (&self.boxes[nth], self.numberings[nth].strides, self.first_cell(nth));
        if its.end.iter().fold(its.volume(), |most, end| most.max(end.saturating_add(first_index))) >> 31 != 0
        {
            return None;
        }
        let axes = from_fn(|axis| {
            [(its.start[axis] + first_index) as u32, its.extent(axis) as u32, strides[axis] as u32]
        });
        let range = first * self.dimensions..(first + out.len()) * self.dimensions;
        cpu::prefetch_ahead(all, range.clone());
        Some(match self.dimensions {
            1 => number_from::<I, 1>((corner, axes), &all[range], short, out),
            2 => number_from::<I, 2>((corner, axes), &all[range], short, out),
            _ => number_from::<I, 3>((corner, axes), &all[range], short, out),
        })
    }

    /// The coordinate that an index outside the grid stands for. Only one that is over a period away costs a division.
    #[cold]
    fn wrap(
        &self,
        (position, axis, index): (usize, usize, i128),
        first: i64,
        is_periodic: bool,
    ) -> Result<u64, BadInput> {
        // If the top bits of both are set, they have the same sign, as they do for an index within the grid.
        let signed = if first < 0 { i128::from(index as i64) } else { index };
        let (extent, offset) = (self.shape[axis], signed - i128::from(first));
        if !is_periodic || extent == 0 {
            return Err(BadInput::OutsideGrid {
                position: position as u64,
                axis: axis as u8,
                index,
                first,
                extent,
            });
        }
        let period = i128::from(extent);
        let near = offset - offset.signum() * period;
        Ok(if (0..period).contains(&near) { near } else { offset.rem_euclid(period) } as u64)
    }
}

impl PartialEq for Grid {
    fn eq(&self, other: &Grid) -> bool {
        self.words().eq(other.words())
    }
}

impl Eq for Grid {}

/// For a box whose first cell is `corner`, and whose `axes` have these starts, extents and strides.
#[inline(always)]
fn number_from<I: Copy, const D: usize>(
    (corner, axes): (u64, [[u32; 3]; AXES]),
    all: &[I],
    short: impl Fn(I) -> u32,
    out: &mut [u64],
) -> bool {
    let mut strays = 0;
    for (out, indices) in out.iter_mut().zip(all.as_chunks::<D>().0) {
        let (mut offset, mut is_outside) = (0_u32, false);
        for axis in 0..D {
            let [start, extent, stride] = axes[axis];
            let along = short(indices[axis]).wrapping_sub(start);
            (offset, is_outside) =
                (offset.wrapping_add(along.wrapping_mul(stride)), is_outside | (along >= extent));
        }
        let mask = -i32::from(is_outside);
        (*out, strays) = ((corner + u64::from(offset)) | mask as u64, strays | mask);
    }
    strays != 0
}

impl fmt::Debug for Grid {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut out = f.debug_struct("Grid");
        out.field("shape", &&self.shape[..self.dimensions])
            .field("order", &self.order)
            .finish_non_exhaustive()
    }
}
