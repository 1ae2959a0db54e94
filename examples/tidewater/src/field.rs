//! A distributed array that gathers deposits step after step, and survives crashes.
//!
//! Each round takes the field's last result in among its writes. The newest committed round is therefore
//! the whole field: it is its own checkpoint, and its tag says how far it has come.

use coscatter::{Commit, Element, Layout, Op, Options, Pending, Result, Scattered, World};
use std::time::Duration;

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
    /// The field as the `kept` rounds left it: in a new job, untouched.
    pub fn open(world: &'a World, grid: &'a Layout, kept: &[Commit], number: u64, op: Op) -> Result<Self> {
        let newest = kept.iter().rfind(|commit| commit.tag % u64::from(FIELDS) == number);
        let latest = newest.map(|commit| world.open(commit.round, grid)).transpose()?;
        Ok(Field { world, grid, number, op, latest })
    }

    pub fn steps_done(&self) -> u32 {
        self.latest.as_ref().map_or(0, |latest| (latest.tag() / u64::from(FIELDS)) as u32 + 1)
    }

    /// Collective: starts to deposit one step, unless that committed before a later field failed.
    pub fn begin(&self, step: u32, cells: &[u32], mut values: Vec<T>) -> Result<Option<Pending<T>>> {
        if step < self.steps_done() {
            return Ok(None);
        }
        let mut cells = cells.to_vec();
        if let Some(latest) = &self.latest {
            for (cell, value) in latest.touched() {
                cells.push(cell as u32);
                values.push(value);
            }
        }
        let tag = u64::from(step) * u64::from(FIELDS) + self.number;
        self.world.begin(self.grid, self.op, cells, values, Options::new().tag(tag)).map(Some)
    }

    /// Takes in what `begin` started. If that failed, it did on every rank, and the field is as it was.
    pub fn wait(&mut self, round: Option<Pending<T>>) -> Result<()> {
        if let Some(round) = round {
            self.latest = Some(round.wait()?);
        }
        Ok(())
    }

    /// How long its last round ran, once those before it had been decided.
    pub fn round_time(&self) -> Duration {
        let Some(stats) = self.latest.as_ref().map(Scattered::stats) else { return Duration::ZERO };
        stats.sampling + stats.waiting + stats.exchanging + stats.storing + stats.committing
    }

    /// Every cell, whichever rank owns it. Not collective.
    pub fn read_all(&self) -> Result<Vec<T>> {
        let all: Vec<u64> = (0..self.grid.cells()).collect();
        self.latest.as_ref().map_or(Ok(Vec::new()), |latest| latest.read(&all))
    }
}
