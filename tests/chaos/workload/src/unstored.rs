//! Calls that update each rank's own array: those of halos and shared nodes, and `allreduce`.
//!
//! Each place of an array is a copy of some *node*, so one rule gives the answers of all.

use crate::grid::{Cuboid, volume};
use crate::{Dice, Grid, Job, Op, Step};
use serde::Serialize;

/// Which call it is.
#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs)]
pub enum Update {
    HaloCombine,
    HaloFill,
    Shared,
    ShortAllreduce,
    LongAllreduce,
    /// It has no array to update: its values are those of the step's particles.
    Interpolate,
    Exchange,
    Allgather,
    Broadcast,
}

impl Update {
    /// Whether it has records in place of an array.
    pub fn moves_records(self) -> bool {
        matches!(self, Update::Exchange | Update::Allgather | Update::Broadcast)
    }
}

/// A place of a rank's array.
#[derive(Clone, Copy)]
pub struct Place {
    /// None for a ghost that stands for no cell.
    pub node: Option<u64>,
    /// Whether it lies outside the rank's box.
    pub is_ghost: bool,
}

/// An unstored call with which a step begins.
pub struct Unstored {
    /// Its type and operation are the call's.
    pub step: Step,
    /// Its kind.
    pub update: Update,
    /// A halo's grid.
    pub grid: Grid,
    /// Calls that agree in this have the same grid and ghosts.
    pub grid_key: u64,
    /// Its layers of ghosts along each axis.
    pub ghosts: Vec<u64>,
    /// Calls that agree in this have the same shared nodes.
    nodes_key: u64,
}

impl Unstored {
    /// That of the step of this number. Every other step has one, and each with particles.
    pub fn new(job: Job, number: u64) -> Option<Unstored> {
        use Update::{HaloCombine, HaloFill, LongAllreduce, Shared, ShortAllreduce};
        let update = [HaloCombine, Shared, ShortAllreduce, HaloFill, LongAllreduce][number as usize / 2 % 5];
        let step = Step::new(job, number);
        let update = if step.has_particles { Update::Interpolate } else { update };
        (number % 2 == 1 || step.has_particles).then(|| Unstored::like(step, update, number / 32, number))
    }

    /// The calls that the step of this number makes within one `World::step`. Three steps in four have some.
    pub fn within(job: Job, number: u64) -> Vec<Unstored> {
        use Update::{HaloCombine, HaloFill, LongAllreduce, Shared, ShortAllreduce};
        let mut dice = Dice::new(&[job.seed, number, 6]);
        let last = if dice.one_in(6) { Shared } else { HaloCombine };
        let updates = [HaloCombine, HaloFill, HaloFill, ShortAllreduce, LongAllreduce, last, last];
        // Without an allreduce, ranks can run many calls apart.
        let updates = if dice.one_in(3) { &updates[..3] } else { &updates[..] };
        let count = if number.is_multiple_of(4) { 0 } else { dice.pick(&[1, 4, 12, 12, 30]) };
        let call =
            |_| Unstored::like(Step::new(job, dice.below(1 << 30)), dice.pick(updates), number / 8, number);
        (0..count).map(call).collect()
    }

    fn like(mut step: Step, update: Update, grid_key: u64, nodes_key: u64) -> Unstored {
        let (job, mut dice) = (step.job, Dice::new(&[step.job.seed, grid_key, 4]));
        let mut own = Dice::new(&[job.seed, step.number, 9]);
        let moves = own.pick(&[Update::Exchange, Update::Exchange, Update::Allgather, Update::Broadcast]);
        let update = if job.exchanges && own.one_in(2) { moves } else { update };
        step.op = if step.op.takes_pairs() { Op::Sum } else { step.op };
        let grid = Grid::new(&mut dice, job.ranks as usize, job.cells / 4, 0);
        let ghosts = grid.shape.iter().map(|_| dice.pick(&[0, 1, 1, 2, 2])).collect();
        Unstored { step, update, grid, grid_key, ghosts, nodes_key }
    }

    /// A rank's array, in its order.
    pub fn places(&self, rank: u64) -> Vec<Place> {
        let (job, own) = (self.step.job, |node| Place { node: Some(node), is_ghost: false });
        match self.update {
            Update::Interpolate | Update::Exchange | Update::Allgather | Update::Broadcast => Vec::new(),
            Update::ShortAllreduce => (0..3).map(own).collect(),
            Update::LongAllreduce => (0..2000).map(own).collect(),
            Update::Shared => {
                let mut dice = Dice::new(&[job.seed, self.nodes_key, rank, 5]);
                let count = if dice.one_in(8) { 0 } else { dice.below(job.writes / 4) };
                let id = |_| Dice::new(&[dice.below(job.ranks * job.writes / 16)]).bits();
                (0..count).map(id).map(own).collect()
            }
            Update::HaloCombine | Update::HaloFill => self.padded(&self.grid.boxes[rank as usize]),
        }
    }

    fn padded(&self, own: &Cuboid) -> Vec<Place> {
        if volume(own) == 0 {
            return Vec::new();
        }
        let Grid { shape, fortran, periodic, .. } = &self.grid;
        let extent = |axis: usize| own[axis].end - own[axis].start + 2 * self.ghosts[axis];
        let place = |mut at: u64| {
            let (mut node, mut is_ghost) = (Some(0), false);
            for turn in 0..shape.len() {
                let axis = if *fortran { turn } else { shape.len() - 1 - turn };
                let index = (own[axis].start + at % extent(axis)) as i64 - self.ghosts[axis] as i64;
                let wrapped = index.rem_euclid(shape[axis] as i64);
                node = node
                    .filter(|_| periodic[axis] || wrapped == index)
                    .map(|it| it * shape[axis] + wrapped as u64);
                is_ghost |= index < 0 || !own[axis].contains(&(index as u64));
                at /= extent(axis);
            }
            Place { node, is_ghost }
        };
        (0..(0..shape.len()).map(extent).product()).map(place).collect()
    }

    /// What an array of `count` places holds before the call. Each call has a `salt` of its own.
    pub fn values(&self, salt: u64, count: usize) -> Vec<u64> {
        let mut dice = Dice::new(&[salt]);
        (0..count).map(|_| self.step.value(&mut dice)).collect()
    }
}
