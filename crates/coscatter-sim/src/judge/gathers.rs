//! Promise 23: every gathered value is the one that its owner gave to that very call.

use super::{Judge, Submission};
use crate::agenda::Pid;
use anyhow::{Context, Result, bail, ensure};
use coscatter_base::{Rank, Round};
use std::collections::BTreeMap;

impl Judge {
    /// Works out what each process must find in its output, from the `calls` of all ranks for a gather that committed.
    pub(super) fn expect_gather(
        &mut self,
        round: Round,
        calls: &BTreeMap<Rank, (Pid, Submission)>,
    ) -> Result<()> {
        let mut all = Vec::new();
        for rank in (0..self.scenario.job_config.size).map(Rank) {
            match (calls.get(&rank), all.first()) {
                (Some((pid, Submission::Gather(spec, batch))), first)
                    if first.is_none_or(|&(_, first, _)| first == spec) =>
                {
                    all.push((*pid, spec, batch))
                }
                _ => bail!("promise 5: rank {rank} made no such call"),
            }
        }
        // Blocks are ranges in the order of the ranks.
        let array: Vec<u64> = all.iter().flat_map(|(_, _, batch)| &batch.bits).copied().collect();
        for (pid, spec, batch) in all {
            let width = spec.components as usize;
            let values = batch.cells.iter().flat_map(|&cell| &array[cell as usize * width..][..width]);
            self.committed_values += (batch.cells.len() * width) as u64;
            self.owed.insert((round, pid), values.copied().collect());
        }
        self.gathers += 1;
        Ok(())
    }

    /// Checks the output of a process that was told that its gather committed.
    pub fn gathered(&mut self, (pid, rank): (Pid, Rank), round: Round, output: &[u64]) -> Result<()> {
        let owed = self.owed.remove(&(round, pid));
        let owed = owed.with_context(|| format!("promise 23: rank {rank} took no part in round {round}"))?;
        let wrong = (0..owed.len().max(output.len())).find(|&at| owed.get(at) != output.get(at));
        let [got, due] = [output, &owed].map(|values| wrong.and_then(|at| values.get(at)));
        ensure!(
            wrong.is_none(),
            "promise 23: round {round}, rank {rank}: value {wrong:?} of {} is {got:x?}, not {due:x?}",
            owed.len()
        );
        Ok(())
    }
}
