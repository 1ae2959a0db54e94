//! The promised times, which are held against faults that strike one at a time.

use super::victims::leader;
use super::{Kind, Nemesis, Step};
use crate::agenda::{Draw, Pid, ms};
use crate::job::Job;
use anyhow::{Result, ensure};
use coscatter_core::model::{Rank, Round};
use std::time::Duration;

/// The bounds of docs/guarantees.md: on hearing of a death, of silence beyond the timeout, and so on.
pub(super) const DEATH_BOUND: Duration = ms(1000);
pub(super) const SILENCE_BOUND: Duration = ms(2000);
pub(super) const ELECTION_BOUND: Duration = ms(2000);
pub(super) const RESTART_BOUND: Duration = ms(5000);

impl Nemesis {
    /// Plans the checks of the time bounds, and says how long the fault lasts.
    pub(super) fn expect(&mut self, job: &mut Job, kind: Kind, victims: &[Pid]) -> Duration {
        let ranks: Vec<Rank> = victims.iter().map(|&pid| job.net.ends[pid].rank).collect();
        let leads = |&pid: &Pid| leader(job, pid) == Some(job.net.ends[pid].rank);
        let election = if victims.iter().any(leads) { ELECTION_BOUND } else { Duration::ZERO };
        let bound =
            election + if kind == Kind::Crash { DEATH_BOUND } else { job.scenario.timeout + SILENCE_BOUND };
        let lasts = if kind == Kind::BadDisk {
            self.plan(job, RESTART_BOUND, Step::ExpectFailure(job.judge.failures));
            RESTART_BOUND
        } else if job.agenda.rng.one_in(3) {
            job.agenda.rng.any_scale(bound)
        } else {
            let decided = job.judge.witnesses.iter().map(|witness| witness.decided).max().unwrap_or_default();
            self.plan(job, bound, Step::ExpectBlame(ranks, decided));
            bound + job.agenda.rng.any_scale(ms(2000))
        };
        // The round that is open may still commit, without showing that the job has recovered.
        self.plan(
            job,
            lasts + RESTART_BOUND,
            Step::ExpectCommit(
                job.judge.recoveries + u64::from(matches!(kind, Kind::LongPause | Kind::BadDisk)),
            ),
        );
        lasts
    }
}

pub(super) fn expect_blame(job: &Job, victims: &[Rank], after: Round) -> Result<()> {
    for (rank, witness) in
        (0..).map(Rank).zip(&job.judge.witnesses).filter(|(rank, _)| !victims.contains(rank))
    {
        let process = &job.processes[witness.pid];
        let (Some(node), Some(roster)) = (&process.node, &process.roster) else { continue };
        let (voters, status) = (roster.topology().voters(), node.status());
        if 2 * voters.iter().filter(|voter| !victims.contains(voter)).count() > voters.len() {
            let has_heard =
                witness.blame.is_some_and(|(round, blamed)| round > after && victims.contains(&blamed));
            ensure!(
                has_heard,
                "time bound: rank {rank} has heard of no failure that names {victims:?}: {status}"
            );
        } else {
            let names = status.waiting_for().iter().any(|named| victims.contains(named));
            ensure!(names, "time bound: rank {rank} does not name any of {victims:?}: {status}");
        }
    }
    Ok(())
}
