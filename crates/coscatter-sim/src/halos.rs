//! Rounds of halos. The judge sees each as the scatter that serves it, and the fields are checked here.
//!
//! The answer is worked out cell by cell, with none of a halo's schedules.

use crate::agenda::Draw;
use crate::grids;
use crate::reference::{self, Batch};
use crate::scenario::Scenario;
use anyhow::{Result, anyhow, ensure};
use coscatter_base::{Host, Layout, Op, Order, Rank, Round, Spec, mix};
use coscatter_core::halo::{FieldMut, Fields, Halo, Lists, Parts, Rendezvous};
use coscatter_core::node::Call;
use coscatter_data::combine::Block;
use fastrand::Rng;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

/// So many rounds in a row have the same mesh.
const ROUNDS_A_MESH: u64 = 10;

enum Mesh {
    Grid(Layout, Vec<u64>),
    /// By rank: its nodes.
    Nodes(Vec<Vec<u64>>),
}

impl Mesh {
    fn draw(rng: &mut Rng, scenario: &Scenario) -> Mesh {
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

    fn halo(&self, rank: usize) -> Halo {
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

/// What all ranks' calls of one round share.
pub struct HaloRound {
    mesh: Mesh,
    mesh_number: u64,
    /// None for a fill. The spec is that of a scatter which would give the totals.
    op: Option<Op>,
    spec: Spec,
    /// By rank: the cells of each of its arrays.
    lengths: Vec<Vec<usize>>,
    /// By rank: the bits of its field, before the round and after it.
    fields: Vec<[Vec<u64>; 2]>,
}

/// The halo that a caller keeps, and the number of its mesh.
pub type Kept = Option<(u64, Rc<Halo>)>;

impl HaloRound {
    /// A halo's round with the operation, the type and the `values` of a plain one, and the spec and layout of the scatter
    /// that serves it. A gather becomes a fill.
    pub fn draw(
        scenario: &Scenario,
        round: Round,
        (spec, is_gather): (Spec, bool),
        values: impl Fn(usize, &mut Rng) -> Vec<u64>,
    ) -> (HaloRound, Spec, Layout) {
        let (mesh_number, width) = (round.0 / ROUNDS_A_MESH, spec.components as usize);
        let mesh = Mesh::draw(&mut Rng::with_seed(mix(scenario.seed) ^ mesh_number), scenario);
        let op = (!is_gather || matches!(mesh, Mesh::Nodes(_))).then_some(spec.op);
        let (rng, places) = (
            &mut Rng::with_seed(scenario.seed ^ mix(round.0)),
            Vec::from_iter((0..scenario.size()).map(|rank| mesh.places(rank))),
        );
        let lengths = places.iter().map(|arrays| arrays.iter().map(Vec::len).collect()).collect();
        let places = Vec::from_iter(places.iter().map(|arrays| arrays.concat()));
        let before = Vec::from_iter(places.iter().map(|its| values(its.len(), rng)));
        let mut terms = Batch { cells: Vec::new(), bits: Vec::new(), first_index: 0 };
        let mut sources = std::collections::BTreeMap::<u64, Vec<&[u64]>>::new();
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
        let round = HaloRound {
            mesh,
            mesh_number,
            op,
            spec,
            lengths,
            fields: places.iter().zip(&before).map(both).collect(),
        };
        let (Call::Patterned { spec, pattern, .. }, ..) = round.call(scenario, Rank(0), &mut None) else {
            unreachable!("a halo has a pattern")
        };
        (round, spec, pattern.layout().clone())
    }

    /// A rank's call, its writes as the judge should see them, and the halo that has made it.
    pub fn call(&self, scenario: &Scenario, rank: Rank, kept: &mut Kept) -> (Call, Arc<Batch>, Rc<Halo>) {
        kept.take_if(|it| it.0 != self.mesh_number);
        let halo = &kept.get_or_insert_with(|| (self.mesh_number, self.mesh.halo(rank.index()).into())).1;
        let ((call, cells), _) = self.with_fields(rank, halo, |fields| {
            let job = (&scenario.job_config, Host(scenario.places[rank.index()] as u32));
            (halo.call(job, fields, self.spec.tag).unwrap(), halo.writes(fields).unwrap().1)
        });
        let Call::Patterned { input, .. } = &call else { unreachable!("a halo has a pattern") };
        let bits = bytemuck::pod_collect_to_vec(input.writes().values.bytes());
        (call, Arc::new(Batch { cells, bits, first_index: 0 }), halo.clone())
    }

    /// Checks what the `block` of the committed round makes of a rank's fields.
    pub fn check(&self, rank: Rank, halo: &Halo, block: &Block) -> Result<()> {
        let block = block.values()?;
        let apply =
            |fields: &mut Fields| halo.scratch(fields).map(|scratch| halo.apply(fields, block, scratch));
        let (applied, bits) = self.with_fields(rank, halo, apply);
        applied.map_err(|lacking| anyhow!("{lacking:?}"))?;
        let wrong = bits.iter().zip(&self.fields[rank.index()][1]).position(|(found, due)| found != due);
        ensure!(wrong.is_none(), "promise 30: value {wrong:?} of rank {rank}'s fields is wrong");
        Ok(())
    }

    /// Lends a rank's values as interleaved fields, one for each operand of a cell. Also gives their bits afterwards.
    fn with_fields<R>(&self, rank: Rank, halo: &Halo, work: impl FnOnce(&mut Fields) -> R) -> (R, Vec<u64>) {
        let (Spec { op, ty, components, .. }, before) = (self.spec, &self.fields[rank.index()][0]);
        let (width, parts) = (components as usize, op.operand_entries());
        let item = if op.takes_pairs() { Parts::Located } else { Parts::Plain };
        let mut bytes =
            Vec::from_iter(before.iter().flat_map(|it| it.to_le_bytes().into_iter().take(ty.bytes())));
        let (first, stride, mut fields) = (bytes.as_mut_ptr(), width * ty.bytes(), Vec::new());
        for mut next in (0..width).step_by(parts).map(|nth| first.wrapping_add(nth * ty.bytes())) {
            for &cells in &self.lengths[rank.index()] {
                // SAFETY: all items lie in `bytes`, which is not used until the fields have been dropped.
                fields.push(unsafe { FieldMut::from_raw(next, (ty, item), vec![(cells, stride as isize)]) });
                next = next.wrapping_add(cells * stride);
            }
        }
        let result = work(&mut halo.check(self.op, &mut fields).unwrap());
        drop(fields);
        let bits = |value: &[u8]| value.iter().rev().fold(0, |bits, &byte| bits << 8 | u64::from(byte));
        (result, bytes.chunks(ty.bytes()).map(bits).collect())
    }
}
