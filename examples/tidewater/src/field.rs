//! A distributed array that takes deposits step after step, and survives crashes.
//!
//! Each round takes the field's last result in among its writes. The newest committed round is therefore
//! the whole field: a checkpoint need only name it, and its tag says how far it has come.

use crate::particles::Particle;
use coscatter::{Chunk, Commit, Element, Layout, Op, Options, Result, Round, Scattered, World};
use std::ops::Range;

/// The number of fields. A round's tag is `step * FIELDS + field`.
pub const FIELDS: u32 = 5;

pub struct Field<'a, T> {
    world: &'a World,
    grid: &'a Layout,
    number: u64,
    op: Op,
    latest: Option<Scattered<T>>,
}

impl<'a, T: Element> Field<'a, T> {
    /// The field as a checkpoint's `rounds` have it: in a new job, untouched.
    pub fn open(world: &'a World, grid: &'a Layout, rounds: &[Commit], number: u64, op: Op) -> Result<Self> {
        let own = rounds.iter().find(|commit| commit.tag % u64::from(FIELDS) == number);
        let latest = own.map(|commit| world.open(commit.round, grid)).transpose()?;
        Ok(Field { world, grid, number, op, latest })
    }

    pub fn round(&self) -> Option<Round> {
        self.latest.as_ref().map(Scattered::round)
    }

    fn steps_done(&self) -> u32 {
        self.latest.as_ref().map_or(0, |latest| (latest.tag() / u64::from(FIELDS)) as u32 + 1)
    }

    /// Collective: deposits `value(n)` under the nth particle, unless this step committed before a later round failed.
    pub fn deposit(&mut self, step: u32, particles: &[Particle], value: impl Fn(usize) -> T) -> Result<()> {
        if step < self.steps_done() {
            return Ok(());
        }
        let Field { world, grid, op, number, .. } = *self;
        let writes = |items: Range<usize>, out: &mut Chunk<i64, T>| {
            for n in items {
                match (particles.get(n), &self.latest) {
                    (Some(particle), _) => out.extend(&particle.cell, &[value(n)]),
                    // The item after the last particle is the field so far.
                    (_, Some(old)) => old.touched_points::<2>()?.for_each(|(at, it)| out.extend(&at, &[it])),
                    _ => {}
                }
            }
            Result::<()>::Ok(())
        };
        let options = Options::new().tag(u64::from(step) * u64::from(FIELDS) + number);
        self.latest = Some(world.scatter_from_with(grid, op, particles.len() + 1, writes, options)?);
        Ok(())
    }

    /// Collective: its value under each particle, whichever rank owns that.
    pub fn gather(&self, particles: &[Particle]) -> Result<Vec<T>> {
        let cells = Vec::from_iter(particles.iter().flat_map(|particle| particle.cell));
        self.world.gather(self.grid, self.latest.as_ref().map_or(&[], Scattered::local), &cells)
    }

    /// Every cell, row after row. Not collective.
    pub fn read_all(&self) -> Result<Vec<T>> {
        let columns = self.grid.shape()[1];
        let all = Vec::from_iter((0..self.grid.cells()).flat_map(|cell| [cell / columns, cell % columns]));
        self.latest.as_ref().map_or(Ok(Vec::new()), |latest| latest.read(&all))
    }
}
