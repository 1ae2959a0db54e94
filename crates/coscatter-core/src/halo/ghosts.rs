//! The halo of a grid, from its layout alone: each box is grown, shifted by whole periods, and intersected with the others.
//!
//! Invariant: every rank walks all overlaps in the same order, so two ranks agree on the order of the cells that they trade.

use super::Halo;
use super::fields::Shape;
use super::points::{Point, product, reserve};
use super::schedule::{Builder, Schedule};
use crate::node::Refusal;
use coscatter_base::{Cuboid, GridError, Layout, Order, mix, try_collect, try_push};
use coscatter_data::combine::NoMemory;
use std::array::from_fn;
use std::collections::BTreeMap;
use std::iter::once;

/// An axis may have so many layers even if it has fewer cells, as in a 3-D code that is run on a plane.
const LAYERS_OF_ANY_AXIS: u64 = 16;
/// An overlap is walked along the fastest axis on which it has so many cells. A shorter line costs more to begin than to copy.
const LONG_LINE: u64 = 8;

/// A grid, and how far its boxes are grown.
struct Padding {
    layout: Layout,
    boxes: Vec<(usize, Cuboid)>,
    ghosts: [u64; 3],
}

/// Cells that are ghosts of one box and belong to another. For each, its number and where they begin in its array.
struct Overlap {
    ghost: (usize, [u64; 3]),
    owned: (usize, [u64; 3]),
    extents: [u64; 3],
}

impl Halo {
    /// That of `rank`, whose arrays have so many layers of `ghosts` on both sides of each axis.
    pub fn of_grid(layout: &Layout, rank: usize, ghosts: &[u64], periodic: &[bool]) -> Result<Halo, Refusal> {
        let (shape, components) = (layout.shape(), layout.components() as usize);
        if ghosts.len() != shape.len() || periodic.len() != shape.len() {
            return Err(format!(
                "a grid of shape {shape:?} has not the axes of {ghosts:?} ghosts and {periodic:?}"
            )
            .into());
        } else if ghosts.iter().zip(shape).any(|(&layers, &extent)| layers > extent.max(LAYERS_OF_ANY_AXIS)) {
            return Err(format!(
                "{ghosts:?} layers of ghosts are more than a grid of shape {shape:?} has cells"
            )
            .into());
        } else if components == 0 {
            return Err("a cell must have a component".to_owned().into());
        }
        let layout = match layout.is_grid() {
            true => Ok(layout.clone()),
            false => Layout::grid(shape, (0..layout.ranks()).map(|rank| layout.box_of(rank)), Order::C),
        };
        let layout = GridError::split(layout)?
            .map_err(|error| error.to_string())?
            .with_components(1)
            .periodic(periodic);
        let digest = ghosts.iter().fold(layout.digest(), |digest, layers| mix(digest ^ layers));
        let (boxes, ghosts) = (layout.cuboids()?, from_fn(|axis| ghosts.get(axis).copied().unwrap_or(0)));
        let mut arrays = Vec::new();
        for (owner, its) in &boxes {
            let grown = |axis| its.extent(axis).saturating_add(2 * ghosts[axis]) as usize;
            let extents = Vec::from_iter((0..shape.len()).map(grown));
            if extents.iter().try_fold(1_u32, |all, &it| all.checked_mul(it.try_into().ok()?)).is_none() {
                return Err(format!(
                    "a box of rank {owner} has {extents:?} cells with its ghosts: over 2^32"
                )
                .into());
            }
            if *owner == rank {
                try_push(&mut arrays, (try_collect(extents)?, its.volume() == 0))?;
            }
        }
        let shape = Shape { arrays, order: layout.order(), components };
        let [combine, fill] = Padding { layout, boxes, ghosts }.schedules(rank)?;
        Ok(Halo::new(shape, digest, combine, Some(fill)))
    }
}

impl Padding {
    /// Those of a combine and of a fill.
    fn schedules(&self, rank: usize) -> Result<[Schedule; 2], NoMemory> {
        // By the other rank: whether this one has the ghosts, its box, and where they or their cells begin in that.
        let (first_box, mut parts) =
            (self.boxes.partition_point(|it| it.0 < rank), BTreeMap::<_, Vec<_>>::new());
        for nth in 0..self.boxes.len() {
            for Overlap { ghost, owned, extents } in self.overlaps(nth)? {
                for (has_ghosts, own, other) in [(true, ghost, owned), (false, owned, ghost)] {
                    if self.boxes[own.0].0 == rank {
                        try_push(
                            parts.entry(self.boxes[other.0].0).or_default(),
                            (has_ghosts, own, extents),
                        )?;
                    }
                }
            }
        }
        // What a rank sends in one direction is, in the same order, what its slots stand for in the other.
        let [mut combine, mut fill]: [Builder; 2] = Default::default();
        for (other, parts) in parts {
            let before = [combine.sends.len(), fill.sends.len()];
            for (has_ghosts, (nth, start), extents) in parts {
                let sends = if has_ghosts { &mut combine.sends } else { &mut fill.sends };
                reserve(sends, extents.iter().product::<u64>() as usize)?;
                sends.extend(self.points(nth - first_box, start, extents));
            }
            combine.close(other, fill.sends.len() - before[1])?;
            fill.close(other, combine.sends.len() - before[0])?;
        }
        receive(&mut combine, &fill.sends)?;
        (0..).zip(&combine.sends).try_for_each(|(slot, &ghost)| fill.receive(once(ghost), once(slot)))?;
        Ok([combine.finish(false)?, fill.finish(false)?])
    }

    fn points(&self, array: usize, start: [u64; 3], extents: [u64; 3]) -> impl Iterator<Item = Point> {
        let mut axes = if self.layout.order() == Order::C { [0, 1, 2] } else { [2, 1, 0] };
        let inner = (0..3).max_by_key(|&nth| extents[axes[nth]].min(LONG_LINE)).expect("there are axes");
        axes[inner..].rotate_left(1);
        product(axes.map(|axis| extents[axis] as usize)).map(move |walked| {
            let mut point = Point { array: array as u32, at: [0; 3] };
            axes.iter().zip(walked).for_each(|(&axis, at)| point.at[axis] = start[axis] as u32 + at as u32);
            point
        })
    }

    /// Where the ghosts of the `nth` box lie in boxes, its own too.
    fn overlaps(&self, nth: usize) -> Result<Vec<Overlap>, NoMemory> {
        let (its, mut overlaps) = (&self.boxes[nth].1, Vec::new());
        if its.volume() == 0 {
            return Ok(overlaps);
        }
        let by_axis: [_; 3] = from_fn(|axis| self.pieces(its, axis));
        for chosen in product(by_axis.each_ref().map(Vec::len)) {
            let pieces: [_; 3] = from_fn(|axis| by_axis[axis][chosen[axis]]);
            let region = Cuboid { start: pieces.map(|it| it[1]), end: pieces.map(|it| it[2]) };
            for other in self.layout.cuboids_meeting(&region)? {
                let theirs = &self.boxes[other].1;
                let common = theirs.intersection(&region);
                let ghost = (nth, from_fn(|axis| common.start[axis] - region.start[axis] + pieces[axis][0]));
                let owned =
                    (other, from_fn(|axis| common.start[axis] - theirs.start[axis] + self.ghosts[axis]));
                if ghost != owned {
                    try_push(
                        &mut overlaps,
                        Overlap { ghost, owned, extents: from_fn(|axis| common.extent(axis)) },
                    )?;
                }
            }
        }
        Ok(overlaps)
    }

    /// Cuts an axis of a grown box where it wraps. Gives where each piece begins in the array, and begins and ends in the grid.
    fn pieces(&self, its: &Cuboid, axis: usize) -> Vec<[u64; 3]> {
        let (extent, layers) = (self.layout.shape().get(axis).map_or(1, |&it| it.into()), self.ghosts[axis]);
        let start = i128::from(its.start[axis]) - i128::from(layers);
        let end = i128::from(its.end[axis]) + i128::from(layers);
        let periods = match self.layout.periods().get(axis) {
            Some(true) => start.div_euclid(extent)..=(end - 1).div_euclid(extent),
            _ => 0..=0,
        };
        let piece = |origin: i128| {
            let (from, to) = (start.max(origin), end.min(origin + extent));
            [from - start, from - origin, to - origin].map(|it| it as u64)
        };
        periods.map(|period| piece(period * extent)).collect()
    }
}

/// Gives each of the `cells` the slots of its places in that list, in the order of the first of them.
fn receive(schedule: &mut Builder, cells: &[Point]) -> Result<(), NoMemory> {
    let (mut slots, mut groups) = (Vec::new(), Vec::new());
    reserve(&mut slots, cells.len()).and(reserve(&mut groups, cells.len()))?;
    let key =
        |cell: &Point| cell.at.iter().fold(u128::from(cell.array), |key, &at| key << 32 | u128::from(at));
    slots.extend(cells.iter().map(key).zip(0_usize..));
    slots.sort_unstable();
    groups.resize(cells.len(), &[][..]);
    slots.chunk_by(|a, b| a.0 == b.0).for_each(|same| groups[same[0].1] = same);
    let mut groups = cells.iter().zip(groups).filter(|it| !it.1.is_empty());
    groups.try_for_each(|(&cell, same)| schedule.receive(once(cell), same.iter().map(|it| it.1)))
}
