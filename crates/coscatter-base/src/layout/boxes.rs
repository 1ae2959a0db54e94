//! The boxes of a grid: their geometry, and why a set of them may be refused.

use crate::{NoMemory, try_push};
use serde::{Deserialize, Serialize};
use std::array::from_fn;
use std::ops::Range;

/// The most dimensions of a grid. One of fewer is held as if it had an extent of 1 in the others.
pub(super) const AXES: usize = 3;

/// How the cells of a box follow each other in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// The last index varies fastest, as in C and by default in NumPy.
    C,
    /// The first index varies fastest, as in Fortran and in PETSc's DMDA.
    Fortran,
}

impl Order {
    /// The axes, from the one that varies fastest.
    pub(super) fn axes(self) -> [usize; AXES] {
        match self {
            Order::C => [2, 1, 0],
            Order::Fortran => [0, 1, 2],
        }
    }
}

/// Where a block lies in its array, as `MPI_Type_create_subarray` has it. A linear layout has one dimension.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subarray {
    /// The array's number of cells along each axis.
    pub shape: Vec<u64>,
    /// How the block holds its box.
    pub order: Order,
    /// Its boxes, one after another, each as a range along each axis, from 0.
    pub ranges: Vec<Range<u64>>,
}

/// Why boxes make no grid. Coordinates count from 0.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs)] // The fields are explained by the messages.
pub enum GridError {
    /// There are too few dimensions or too many, or too many cells.
    #[error("a grid has 1 to 3 dimensions and fewer than 2^63 cells, so its shape cannot be {shape:?}")]
    Shape { shape: Vec<u64> },
    /// A grid cannot be cut into so many parts.
    #[error(
        "a grid of shape {shape:?} cannot be cut into {parts:?} parts: give each dimension 1 or more, and at most 2^20 in all"
    )]
    Parts { shape: Vec<u64>, parts: Vec<usize> },
    /// A box sticks out, runs backwards or has another number of dimensions.
    #[error("the box of rank {rank} is {its:?} (from 0), which is no part of a grid of shape {shape:?}")]
    Outside { rank: usize, its: Vec<Range<u64>>, shape: Vec<u64> },
    /// Two boxes have a cell in common.
    #[error("the boxes of ranks {rank} and {other} overlap at {cell:?} (from 0); leave out any ghost cells")]
    Overlap { rank: usize, other: usize, cell: Vec<u64> },
    /// A cell is in no box. Only if all boxes are empty is none the nearest.
    #[error("the boxes leave a gap at {cell:?} (from 0){}", beside(.nearest))]
    Gap { cell: Vec<u64>, nearest: Option<usize> },
    /// There is no memory for the layout's tables.
    #[error("the system refused {bytes} more bytes for a layout; use fewer boxes, or raise ulimit -v")]
    NoMemory { bytes: usize },
}

impl From<NoMemory> for GridError {
    fn from(NoMemory(bytes): NoMemory) -> GridError {
        GridError::NoMemory { bytes }
    }
}

impl GridError {
    /// Sets a lack of memory apart from what is wrong with the boxes.
    #[doc(hidden)]
    pub fn split<T>(made: Result<T, GridError>) -> Result<Result<T, GridError>, NoMemory> {
        match made {
            Err(GridError::NoMemory { bytes }) => Err(NoMemory(bytes)),
            other => Ok(other),
        }
    }
}

/// A copy of a caller's boxes, unchecked, unless there was no memory for it.
#[doc(hidden)]
#[derive(Debug, Default)]
pub struct BoxList {
    ranges: Vec<Range<u64>>,
    /// By box: where its ranges are.
    places: Vec<Range<usize>>,
    lack: Option<NoMemory>,
}

impl<B: AsRef<[Range<u64>]>> FromIterator<B> for BoxList {
    fn from_iter<I: IntoIterator<Item = B>>(boxes: I) -> BoxList {
        let mut list = BoxList::default();
        let copied = boxes.into_iter().try_for_each(|its| {
            let start = list.ranges.len();
            its.as_ref().iter().try_for_each(|range| try_push(&mut list.ranges, range.clone()))?;
            try_push(&mut list.places, start..list.ranges.len())
        });
        if copied.is_ok() { list } else { BoxList { lack: copied.err(), ..BoxList::default() } }
    }
}

impl BoxList {
    pub fn boxes(&self) -> Result<impl ExactSizeIterator<Item = &[Range<u64>]> + Clone, NoMemory> {
        self.lack.map_or(Ok(self.places.iter().map(|place| &self.ranges[place.clone()])), Err)
    }
}

fn beside(nearest: &Option<usize>) -> String {
    nearest.map_or(": all are empty".into(), |rank| format!(", nearest to the box of rank {rank}"))
}

/// The cells from `start` up to `end` along each axis.
#[doc(hidden)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cuboid {
    pub start: [u64; AXES],
    pub end: [u64; AXES],
}

impl Cuboid {
    pub fn new(ranges: &[Range<u64>]) -> Cuboid {
        let range = |axis: usize| ranges.get(axis).cloned().unwrap_or(0..1);
        Cuboid { start: from_fn(|axis| range(axis).start), end: from_fn(|axis| range(axis).end) }
    }

    pub fn extent(&self, axis: usize) -> u64 {
        self.end[axis].saturating_sub(self.start[axis])
    }

    /// It wraps only on the way to a product of 0, since a box with cells lies within its grid.
    pub fn volume(&self) -> u64 {
        (0..AXES).fold(1, |volume, axis| self.extent(axis).wrapping_mul(volume))
    }

    pub fn intersection(&self, other: &Cuboid) -> Cuboid {
        Cuboid {
            start: from_fn(|axis| self.start[axis].max(other.start[axis])),
            end: from_fn(|axis| self.end[axis].min(other.end[axis])),
        }
    }

    pub fn contains(&self, point: [u64; AXES]) -> bool {
        (0..AXES).all(|axis| (self.start[axis]..self.end[axis]).contains(&point[axis]))
    }

    /// The number of steps along the axes from `point` to the nearest cell.
    fn distance(&self, point: [u64; AXES]) -> u64 {
        let steps =
            |axis: usize| point[axis].abs_diff(point[axis].clamp(self.start[axis], self.end[axis] - 1));
        (0..AXES).map(steps).sum()
    }

    /// A cell that none of the disjoint `boxes` has, found by bisection on their volumes.
    pub fn gap(mut self, boxes: &[Cuboid]) -> Option<[u64; AXES]> {
        let is_covered = |part: &Cuboid| {
            boxes.iter().map(|it| it.intersection(part).volume()).sum::<u64>() == part.volume()
        };
        if is_covered(&self) {
            return None;
        }
        while let Some(axis) = (0..AXES).find(|&axis| self.extent(axis) > 1) {
            let (middle, mut lower) = (self.start[axis] + self.extent(axis) / 2, self);
            lower.end[axis] = middle;
            if is_covered(&lower) { self.start[axis] = middle } else { self = lower }
        }
        Some(self.start)
    }
}

/// The box that is nearest to a `gap`. Of several, it is one that could grow over it, as a box that falls short could.
pub(super) fn nearest(boxes: &[Cuboid], gap: [u64; AXES]) -> Option<usize> {
    let filled = || boxes.iter().enumerate().filter(|(_, its)| its.volume() > 0);
    let least = filled().map(|(_, its)| its.distance(gap)).min()?;
    let is_hemmed_in = |its: &Cuboid| {
        let grown = Cuboid {
            start: from_fn(|axis| its.start[axis].min(gap[axis])),
            end: from_fn(|axis| its.end[axis].max(gap[axis] + 1)),
        };
        filled().filter(|(_, other)| other.intersection(&grown).volume() > 0).count() > 1
    };
    let (rank, _) =
        filled().filter(|(_, its)| its.distance(gap) == least).min_by_key(|(_, its)| is_hemmed_in(its))?;
    Some(rank)
}
