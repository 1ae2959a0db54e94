//! All that a rank needs in order to go on, and how it gets that back.
//!
//! A checkpoint's items are the particles, its rounds the fields, and its tag the number of steps that were done, and of all.
//! Later rounds may have committed since, but no particles go with those.

use crate::coast::Coast;
use crate::field::Field;
use crate::flood::Flood;
use crate::particles::Particles;
use coscatter::{Commit, Error, Layout, Max, Min, Or, Round, Sum, World};

/// The number of all `steps` sets their length, so a checkpoint suits no storm with another.
pub fn checkpoint_tag(steps_done: u32, steps: u32) -> u64 {
    u64::from(steps) << 32 | u64::from(steps_done)
}

pub struct State<'a> {
    pub steps_done: u32,
    pub particles: Particles<'a>,
    pub fields: Fields<'a>,
}

impl<'a> State<'a> {
    /// As the last checkpoint has it, or else as a storm of so many `particles` and `steps` begins. Not collective.
    pub fn restore(
        world: &'a World,
        (coast, grid): (&'a Coast, &'a Layout),
        particles: u64,
        steps: u32,
    ) -> anyhow::Result<State<'a>> {
        let mine = Layout::blocks(particles, world.size()).block(world.rank());
        let Some(saved) = world.last_checkpoint()? else {
            let (particles, fields) = (Particles::new(coast, mine, steps), Fields::open(world, grid, &[])?);
            return Ok(State { steps_done: 0, particles, fields });
        };
        let (steps_done, its_steps, items) = (saved.tag() as u32, (saved.tag() >> 32) as u32, saved.items());
        // The stores of 0.2.0 lack the number of all steps.
        let is_ours =
            items == particles && [0, steps].contains(&its_steps) && (1..=steps).contains(&steps_done);
        anyhow::ensure!(
            is_ours,
            "the store has another storm, of {items} particles, at step {steps_done} of {its_steps}"
        );
        let particles = Particles::in_step(coast, world.restore(&saved, mine)?, steps_done - 1, steps);
        if world.rank() == 0 {
            // In one write, since ranks that are catching up warn just now, perhaps into the same file.
            let line = format!("back at the checkpoint after step {steps_done}\n");
            eprint!("{line}");
        }
        Ok(State { steps_done, particles, fields: Fields::open(world, grid, &saved.rounds())? })
    }
}

/// What the water has done to each cell so far, in the order in which a step deposits it.
pub struct Fields<'a> {
    pub mass: Field<'a, f64>,
    pub depth: Field<'a, f32>,
    pub arrival: Field<'a, u32>,
    pub flags: Field<'a, u32>,
    /// How many particles were over it in the last step. It is deposited once, at the end.
    pub crowds: Field<'a, u32>,
}

impl<'a> Fields<'a> {
    fn open(world: &'a World, grid: &'a Layout, rounds: &[Commit]) -> Result<Fields<'a>, Error> {
        Ok(Fields {
            mass: Field::open(world, grid, rounds, 0, Sum)?,
            depth: Field::open(world, grid, rounds, 1, Max)?,
            arrival: Field::open(world, grid, rounds, 2, Min)?,
            flags: Field::open(world, grid, rounds, 3, Or)?,
            crowds: Field::open(world, grid, rounds, 4, Sum)?,
        })
    }

    /// The rounds that a checkpoint must name.
    pub fn rounds(&self) -> Vec<Round> {
        [self.mass.round(), self.depth.round(), self.arrival.round(), self.flags.round()]
            .into_iter()
            .flatten()
            .collect()
    }

    pub fn read_all(&self) -> Result<Flood, Error> {
        Ok(Flood {
            mass: self.mass.read_all()?,
            depth: self.depth.read_all()?,
            arrival: self.arrival.read_all()?,
            flags: self.flags.read_all()?,
        })
    }
}
