//! How long a round takes with no fault, as measured in a second job of the same scenario.
//!
//! That job has the same bugs, planted or not. An empty round goes first, or a slow start would excuse a slow restart.

use super::*;
use std::collections::BTreeMap;

impl Trial {
    /// The time of `round`, as far as it has been called in `job`.
    ///
    /// Only with tiny records is it timed as the checkpoint that it may be, and among the machines that the ranks now have.
    pub(crate) fn time_undisturbed(job: &mut Job, round: Round) -> Result<Duration> {
        if !job.scenario.has_tiny_records() {
            return Trial::time_exchange(Scenario::clone(&job.scenario), job.judge.shape_as_called(round));
        }
        let places = Vec::from_iter(job.judge.witnesses.iter().map(|it| job.net.ends[it.pid].machine));
        let scenario = Scenario { seeds: vec![places[0]], places, ..Scenario::clone(&job.scenario) };
        match job.judge.checkpoints.sizes.get(&round) {
            Some(sizes) => Trial::time_checkpoint(scenario, sizes.clone()),
            None => Trial::time_exchange(scenario, job.judge.shape_as_called(round)),
        }
    }

    pub(crate) fn time_exchange(scenario: Scenario, shape: Shape) -> Result<Duration> {
        let no_writes = (0..scenario.size() as u32).map(|rank| (Rank(rank), 0)).collect();
        let mut trial = Trial::without_faults(Scenario { checkpoint_percent: 0, ..scenario })?;
        trial.job.judge.prescribe(Round(1), shape.with_counts(no_writes));
        trial.job.judge.prescribe(Round(2), shape);
        trial.time_round()?;
        trial.time_round()
    }

    fn time_checkpoint(scenario: Scenario, sizes: BTreeMap<Rank, usize>) -> Result<Duration> {
        let mut trial = Trial::without_faults(Scenario { checkpoint_percent: 100, ..scenario })?;
        trial.job.judge.checkpoints.prescribed = Some(BTreeMap::new());
        trial.time_round()?;
        trial.job.judge.checkpoints.prescribed = Some(sizes);
        trial.time_round()
    }

    fn without_faults(scenario: Scenario) -> Result<Trial> {
        let habits = Habits { depth: 1, rest_after: Some(Round(0)), ..Habits::default() };
        // With patterns, callers would keep the empty round's indices, and the timed round would be empty too.
        Trial::start(Scenario { habits, has_patterns: false, ..scenario })
    }

    fn time_round(&mut self) -> Result<Duration> {
        let (start, round) = (self.now(), self.call());
        self.commit(round)?;
        Ok(self.now() - start)
    }
}
