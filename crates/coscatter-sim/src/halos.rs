//! The meshes of halos, and their fields before a call and after it.
//!
//! The answer is worked out cell by cell, with none of a halo's schedules.

use crate::agenda::Draw;
use crate::grids;
use crate::reference::{self, Batch};
use crate::scenario::Scenario;
use coscatter_base::{Layout, Op, Order, Rank, Spec, mix};
use coscatter_core::halo::{FieldMut, Halo, Lists, Parts, Rendezvous};
use fastrand::Rng;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

/// The spec of a plain round, whether that is a gather, and a way to draw the values of so many of its cells.
pub type Values = (Spec, bool, Box<dyn Fn(usize, &mut Rng) -> Vec<u64>>);

/// The halos that a caller keeps, by the numbers of their meshes.
pub type Kept = BTreeMap<u64, Rc<Halo>>;

pub enum Mesh {
    Grid(Layout, Vec<u64>),
    /// By rank: its nodes.
    Nodes(Vec<Vec<u64>>),
}

impl Mesh {
    pub fn draw(rng: &mut Rng, scenario: &Scenario) -> Mesh {
        let ranks = scenario.size();
        let cells = rng.u64(1..=300 * ranks as u64);
        if rng.one_in(3) {
            return Mesh::Nodes(
                (0..ranks).map(|_| (0..rng.u32(..200)).map(|_| rng.u64(..cells)).collect()).collect(),
            );
        }
        let grid =
            if scenario.several_boxes { grids::with_several_boxes } else { grids::layout }(rng, cells, ranks);
        let ghosts = grid.shape().iter().map(|_| rng.u64(..3)).collect();
        Mesh::Grid(grid, ghosts)
    }

    pub fn halo(&self, rank: usize) -> Halo {
        let nodes = match self {
            Mesh::Grid(grid, ghosts) => return Halo::of_grid(grid, rank, ghosts, grid.periods()).unwrap(),
            Mesh::Nodes(nodes) => nodes,
        };
        let deliver =
            |sent: Vec<Lists>| (0..sent.len()).map(move |to| sent.iter().map(|it| it[to].clone()).collect());
        let begin =
            |its: &Vec<u64>| Rendezvous::begin(&mut its.iter().map(|&it| mix(it)), nodes.len()).unwrap();
        let (mut all, claims): (Vec<_>, _) = nodes.iter().map(begin).unzip();
        let told = all.iter().zip(deliver(claims)).map(|(it, lists)| it.introduce(lists).unwrap()).collect();
        let slots = all.iter_mut().zip(deliver(told)).map(|(it, lists)| it.allot(lists).unwrap()).collect();
        let allotments: Lists = deliver(slots).nth(rank).unwrap();
        all.swap_remove(rank).finish(allotments.into_iter().flatten())
    }

    /// For each place in each of a rank's arrays: the cell that it stands for, if any, and whether it is a ghost.
    fn places(&self, rank: usize) -> Vec<Vec<Option<(u64, bool)>>> {
        let (grid, ghosts) = match self {
            Mesh::Grid(grid, ghosts) => (grid, ghosts),
            Mesh::Nodes(nodes) => return vec![nodes[rank].iter().map(|&node| Some((node, false))).collect()],
        };
        grid.boxes_of(rank).map(|its| Mesh::places_in(grid, &its, ghosts)).collect()
    }

    fn places_in(grid: &Layout, its: &[Range<u64>], ghosts: &[u64]) -> Vec<Option<(u64, bool)>> {
        if its.iter().any(Range::is_empty) {
            return Vec::new();
        }
        let mut axes = Vec::from_iter(0..ghosts.len());
        if grid.order() == Order::C {
            axes.reverse();
        }
        let extent = |axis: usize| its[axis].end - its[axis].start + 2 * ghosts[axis];
        let place = |mut offset: u64| {
            let mut point = vec![0; axes.len()];
            for &axis in &axes {
                point[axis] = (its[axis].start + offset % extent(axis)) as i64 - ghosts[axis] as i64;
                offset /= extent(axis);
            }
            let is_ghost = point.iter().zip(its).any(|(&at, range)| !range.contains(&(at as u64)));
            grid.cell_at(point).map(|cell| (cell, is_ghost))
        };
        (0..axes.iter().map(|&axis| extent(axis)).product()).map(place).collect()
    }
}

/// The fields that all ranks give one operation.
pub struct Fields {
    /// None for a fill. The spec is that of a scatter which would give the totals.
    pub op: Option<Op>,
    spec: Spec,
    /// By rank: the cells of each of its arrays.
    lengths: Vec<Vec<usize>>,
    /// By rank: the bits of its field, before the call and after it.
    bits: Vec<[Vec<u64>; 2]>,
}

impl Fields {
    /// A gather becomes a fill.
    pub fn draw(mesh: &Mesh, ranks: usize, rng: &mut Rng, (spec, is_gather, values): Values) -> Fields {
        let op = (!is_gather || matches!(mesh, Mesh::Nodes(_))).then_some(spec.op);
        let (width, places) =
            (spec.components as usize, Vec::from_iter((0..ranks).map(|rank| mesh.places(rank))));
        let lengths = places.iter().map(|arrays| arrays.iter().map(Vec::len).collect()).collect();
        let places = Vec::from_iter(places.iter().map(|arrays| arrays.concat()));
        let before = Vec::from_iter(places.iter().map(|its| values(its.len(), rng)));
        let mut terms = Batch { cells: Vec::new(), bits: Vec::new(), first_index: 0 };
        let mut sources = BTreeMap::<u64, Vec<&[u64]>>::new();
        for (place, bits) in places.iter().flatten().zip(before.iter().flat_map(|it| it.chunks(width))) {
            if let Some((cell, _)) = place.filter(|&(_, is_ghost)| op.is_some() || !is_ghost) {
                terms.cells.push(cell);
                terms.bits.extend(bits);
                sources.entry(cell).or_default().push(bits);
            }
        }
        let totals = reference::combine(&spec, &[&terms]);
        let after = |(place, bits): (&Option<(u64, bool)>, &[u64])| match (*place, op) {
            (Some((cell, true)), None) => sources[&cell][0].to_vec(),
            (Some((cell, false)), Some(_)) if sources[&cell].len() > 1 => {
                totals.bits(cell * width as u64..(cell + 1) * width as u64).collect()
            }
            _ => bits.to_vec(),
        };
        let both = |(places, bits): (&Vec<_>, &Vec<u64>)| {
            [bits.clone(), places.iter().zip(bits.chunks(width)).flat_map(after).collect()]
        };
        Fields { op, spec, lengths, bits: places.iter().zip(&before).map(both).collect() }
    }

    pub fn due(&self, rank: Rank) -> &[u64] {
        &self.bits[rank.index()][1]
    }

    /// The memory of a rank's fields before the call.
    pub fn bytes(&self, rank: Rank) -> Vec<u8> {
        self.bits[rank.index()][0]
            .iter()
            .flat_map(|it| it.to_le_bytes().into_iter().take(self.spec.ty.bytes()))
            .collect()
    }

    /// The inverse of [`bytes`](Self::bytes).
    pub fn bits(&self, bytes: &[u8]) -> impl Iterator<Item = u64> {
        bytes
            .chunks(self.spec.ty.bytes())
            .map(|value| value.iter().rev().fold(0, |bits, &byte| bits << 8 | u64::from(byte)))
    }

    /// Lends that memory as interleaved fields, one for each operand of a cell.
    pub fn arrays<'a>(&self, rank: Rank, bytes: &'a mut [u8]) -> Vec<FieldMut<'a>> {
        let Spec { op, ty, components, .. } = self.spec;
        let (width, parts) = (components as usize, op.operand_entries());
        let item = if op.takes_pairs() { Parts::Located } else { Parts::Plain };
        let (first, stride, mut fields) = (bytes.as_mut_ptr(), width * ty.bytes(), Vec::new());
        for mut next in (0..width).step_by(parts).map(|nth| first.wrapping_add(nth * ty.bytes())) {
            for &cells in &self.lengths[rank.index()] {
                // SAFETY: all items lie in `bytes`, which the fields borrow.
                fields.push(unsafe { FieldMut::from_raw(next, (ty, item), vec![(cells, stride as isize)]) });
                next = next.wrapping_add(cells * stride);
            }
        }
        fields
    }
}
