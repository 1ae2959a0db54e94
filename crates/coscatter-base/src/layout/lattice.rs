//! Finds the box that holds a point, as a grid file does: a table for each axis gives a *patch*, and the patch its box.
//!
//! The patches lie between the planes in which boxes end, so in a product decomposition they are the boxes. Where that
//! would make the tables too large, planes are rounded or left out, and a patch lists all the boxes that meet it.
//!
//! Invariant: a patch names every box that has a cell in it.

use super::boxes::{AXES, Cuboid};
use crate::{NoMemory, try_collect, try_push};
use std::array::from_fn;

/// An axis's table may always have so many entries, which fit the second-level cache: one for each cell of most grids.
const TABLE_ENTRIES: u64 = 1 << 16;
/// With many planes it has so many for each, so that few points fall in an entry that a plane crosses.
const ENTRIES_A_PLANE: u64 = 32;
/// Rounding doubles the planes of an axis, so a product decomposition has at most so many patches for each box.
const PATCHES_A_BOX: usize = 1 << AXES;
/// So many more patches cost little, and give an irregular tiling of a few boxes one box in each.
const SPARE_PATCHES: usize = 1 << 14;

struct Axis {
    shift: u32,
    /// How far apart the numbers of two neighbouring patches are.
    stride: usize,
    /// By coordinate, shifted: its share of the patch's number.
    table: Vec<u32>,
}

impl Axis {
    /// The shift, and the entries of the table at which a new patch begins.
    fn planes(extent: u64, ends: impl Iterator<Item = u64>) -> Result<(u32, Vec<u64>), NoMemory> {
        let distinct = |mut all: Vec<u64>| {
            all.sort_unstable();
            all.dedup();
            all
        };
        let ends = distinct(try_collect(ends.filter(|end| (1..extent).contains(end)))?);
        let entries = TABLE_ENTRIES.max(ENTRIES_A_PLANE * ends.len() as u64);
        let shift = extent.div_ceil(entries).next_power_of_two().ilog2();
        let rounded = ends.iter().flat_map(|end| [end >> shift, end.div_ceil(1 << shift)]);
        Ok((shift, distinct(try_collect(rounded)?)))
    }

    #[inline(always)]
    fn share(&self, coordinate: u64) -> usize {
        self.table[(coordinate >> self.shift) as usize] as usize
    }
}

/// The patches that a `region` with cells meets.
fn patches_of(axes: &[Axis; AXES], region: &Cuboid) -> impl Iterator<Item = usize> {
    let shares = |axis: usize| {
        let [first, last] = [region.start[axis], region.end[axis] - 1].map(|at| axes[axis].share(at));
        (first..=last).step_by(axes[axis].stride)
    };
    shares(0).flat_map(move |i| shares(1).flat_map(move |j| shares(2).map(move |k| i + j + k)))
}

/// The boxes in the chain of `links` that begins at `head`. Each link has a box and the place of the next.
fn chain(links: &[(usize, usize)], head: usize) -> impl Iterator<Item = usize> {
    std::iter::successors(links.get(head), |link| links.get(link.1)).map(|link| link.0)
}

pub(super) struct Lattice {
    axes: [Axis; AXES],
    /// By patch: the place of its only box, or the number of boxes plus the number of its list.
    patches: Vec<u32>,
    /// The lists of the patches that have no box or several, one after another.
    listed: Vec<u32>,
    /// Where each list begins, and where the last ends.
    starts: Vec<usize>,
}

impl Lattice {
    /// The lattice of boxes that lie within `shape`, or the places of two that overlap.
    pub fn new(shape: [u64; AXES], boxes: &[Cuboid]) -> Result<Result<Lattice, [usize; 2]>, NoMemory> {
        let filled = || boxes.iter().enumerate().filter(|(_, it)| it.volume() > 0);
        let planes = |axis: usize| {
            Axis::planes(shape[axis], filled().flat_map(|(_, it)| [it.start[axis], it.end[axis]]))
        };
        let mut planes = [planes(0)?, planes(1)?, planes(2)?];
        let count = |planes: &[(u32, Vec<u64>)]| {
            planes.iter().fold(1_usize, |count, (_, planes)| count.saturating_mul(planes.len() + 1))
        };
        while count(&planes) > SPARE_PATCHES + PATCHES_A_BOX * boxes.len() {
            let most = planes.iter_mut().map(|(_, planes)| planes).max_by_key(|planes| planes.len());
            let most = most.expect("there are axes");
            *most = try_collect(most.iter().copied().skip(1).step_by(2))?;
        }
        let strides: [_; AXES] = from_fn(|axis| count(&planes[..axis]));
        let axis = |axis: usize| {
            let (shift, planes) = &planes[axis];
            let share = |entry| (planes.partition_point(|&plane| plane <= entry) * strides[axis]) as u32;
            let table = try_collect((0..shape[axis].div_ceil(1 << shift)).map(share));
            table.map(|table| Axis { shift: *shift, stride: strides[axis], table })
        };
        let axes = [axis(0)?, axis(1)?, axis(2)?];

        // Each patch has a chain of links, from its last box to its first.
        let mut heads = try_collect(std::iter::repeat_n(usize::MAX, count(&planes)))?;
        let mut links = Vec::new();
        for (nth, its) in filled() {
            for patch in patches_of(&axes, its) {
                let overlaps = |&other: &usize| boxes[other].intersection(its).volume() > 0;
                if let Some(other) = chain(&links, heads[patch]).filter(overlaps).min() {
                    return Ok(Err([other, nth]));
                }
                try_push(&mut links, (nth, heads[patch]))?;
                heads[patch] = links.len() - 1;
            }
        }
        let (mut patches, mut listed, mut starts) = (Vec::new(), Vec::new(), vec![0]);
        for head in heads {
            if let Some(&(only, usize::MAX)) = links.get(head) {
                try_push(&mut patches, only as u32)?;
            } else {
                try_push(&mut patches, (boxes.len() + starts.len() - 1) as u32)?;
                chain(&links, head).try_for_each(|nth| try_push(&mut listed, nth as u32))?;
                try_push(&mut starts, listed.len())?;
            }
        }
        Ok(Ok(Lattice { axes, patches, listed, starts }))
    }

    fn list(&self, nth: usize) -> &[u32] {
        &self.listed[self.starts[nth]..self.starts[nth + 1]]
    }

    /// The place of the box that holds `point`, which lies within a grid of `D` dimensions. In a gap it may be any number.
    #[inline(always)]
    pub fn find<const D: usize>(&self, point: [u64; AXES], boxes: &[Cuboid]) -> usize {
        let patch: usize = (0..D).map(|axis| self.axes[axis].share(point[axis])).sum();
        let named = self.patches[patch] as usize;
        if named < boxes.len() { named } else { self.search(named - boxes.len(), point, boxes) }
    }

    /// [`find`](Self::find) for any point, if the tables have an entry for each coordinate, and so can check it.
    ///
    /// A point outside the grid gets none, and one in a shared patch a place beyond the boxes.
    #[inline(always)]
    pub fn quick_finder<const D: usize>(&self) -> Option<impl Fn([u64; D]) -> Option<usize>> {
        let (tables, patches): ([_; D], _) = (from_fn(|axis| &self.axes[axis].table[..]), &self.patches[..]);
        self.axes.iter().all(|axis| axis.shift == 0).then_some(move |point: [u64; D]| {
            let mut patch = 0;
            for axis in 0..D {
                patch += tables[axis].get(usize::try_from(point[axis]).ok()?)?;
            }
            Some(*patches.get(patch as usize)? as usize)
        })
    }

    #[cold]
    fn search(&self, list: usize, point: [u64; AXES], boxes: &[Cuboid]) -> usize {
        let mut listed = self.list(list).iter().map(|&nth| nth as usize);
        listed.find(|&nth| boxes[nth].contains(point)).unwrap_or(usize::MAX)
    }

    /// The boxes that have a cell of `region`, in order.
    pub fn meeting(&self, region: &Cuboid, boxes: &[Cuboid]) -> Result<Vec<usize>, NoMemory> {
        if region.volume() == 0 {
            return Ok(Vec::new());
        }
        let listed = |patch: usize| match (self.patches[patch] as usize).checked_sub(boxes.len()) {
            Some(list) => self.list(list),
            None => &self.patches[patch..=patch],
        };
        let mut found = try_collect(patches_of(&self.axes, region).flat_map(listed).map(|&it| it as usize))?;
        found.sort_unstable();
        found.dedup();
        found.retain(|&it| boxes[it].intersection(region).volume() > 0);
        Ok(found)
    }

    #[cfg(test)]
    pub fn shared_patches(&self) -> usize {
        self.starts.len() - 1
    }
}
