//! Callers that are out of step while a fault lasts, as those of real programs are. One retries alone, perhaps late.
//! Each of the others makes no call until the end, or comes back sooner, or sits in one read after another.
//!
//! Where the promised times hold, they hold for each call that is made, whatever the other callers do.

use super::{Nemesis, Step};
use crate::agenda::{Draw, Due, Pid, ms};
use crate::job::Job;
use anyhow::{Result, ensure};
use coscatter_base::{Rank, Time};
use std::time::Duration;

const LOOK_GAP: Duration = ms(20);

#[derive(Debug)]
pub(super) enum Errand {
    /// This caller goes on.
    Rouse(Pid),
    /// This one reads for as long as it rests.
    Read(Pid),
    Time(Stopwatch),
}

/// The time that calls may take while these ranks are away.
#[derive(Debug)]
pub(super) struct Stopwatch {
    victims: Vec<Rank>,
    /// No outcome is due before this. It allows for an election, which the retries don't get again.
    first_due: Time,
    bound: Duration,
    until: Time,
}

impl Nemesis {
    /// Holds back the callers of the ranks that a fault spares, for as long as it `lasts`.
    pub(super) fn put_out_of_step(&mut self, job: &mut Job, victims: &[Rank], lasts: Duration) {
        let newest = job.judge.witnesses.iter().filter(|it| it.is_alive).map(|it| it.pid);
        let spared = Vec::from_iter(newest.filter(|&pid| !victims.contains(&job.net.ends[pid].rank)));
        if spared.is_empty() {
            return;
        }
        let (lone, any_lags) = (job.agenda.rng.pick(&spared), job.agenda.rng.bool());
        // Only a retry shows the failure that a recovery's second victim is due.
        let may_be_late =
            job.scenario.fault_mix != crate::FaultMix::CrashInRecovery && job.agenda.rng.one_in(3);
        for pid in spared.into_iter().filter(|&pid| pid != lone || may_be_late) {
            let rng = &mut job.agenda.rng;
            let rests = if pid == lone || (any_lags && rng.one_in(4)) { rng.up_to(lasts) } else { lasts };
            if rng.one_in(3) {
                self.plan(job, Duration::ZERO, Step::Caller(Errand::Read(pid)));
            }
            job.processes[pid].caller.is_resting = true;
            self.plan(job, rests, Step::Caller(Errand::Rouse(pid)));
        }
    }

    /// Holds each call to `bound`, and the first to an `election` more. Gives a time for the fault in which a retry can be overdue.
    pub(super) fn time_calls(
        &mut self,
        job: &mut Job,
        victims: Vec<Rank>,
        (bound, election): (Duration, Duration),
    ) -> Duration {
        let (now, lasts) = (job.agenda.now, election + 2 * bound + ms(1000));
        self.put_out_of_step(job, &victims, lasts);
        let stopwatch = Stopwatch { victims, first_due: now + election + bound, bound, until: now + lasts };
        self.plan(job, election + bound, Step::Caller(Errand::Time(stopwatch)));
        lasts
    }

    pub(super) fn run_errand(&mut self, job: &mut Job, errand: Errand) -> Result<()> {
        match &errand {
            &Errand::Rouse(pid) => {
                job.processes[pid].caller.is_resting = false;
                job.agenda.after(Duration::ZERO, Due::Caller(pid));
                return Ok(());
            }
            &Errand::Read(pid) => {
                let process = &mut job.processes[pid];
                if !process.caller.is_resting || process.node.is_none() {
                    return Ok(());
                }
                let last = process.caller.commit_state.kept().last().copied();
                if let Some(record) =
                    last.filter(|_| process.caller.has_joined && !process.caller.has_errands())
                {
                    process.caller.read(&mut job.agenda.rng, &mut job.judge, record, false);
                    job.submit(pid);
                }
            }
            Errand::Time(stopwatch) if job.agenda.now >= stopwatch.until => return Ok(()),
            Errand::Time(stopwatch) => stopwatch.check(job)?,
        }
        self.plan(job, LOOK_GAP, Step::Caller(errand));
        Ok(())
    }
}

impl Stopwatch {
    fn check(&self, job: &Job) -> Result<()> {
        let is_spared = |rank: &Rank| !self.victims.contains(rank);
        for (rank, witness) in (0..).map(Rank).zip(&job.judge.witnesses).filter(|(rank, _)| is_spared(rank)) {
            let process = &job.processes[witness.pid];
            let (Some(node), Some(roster)) = (&process.node, &process.roster) else { continue };
            let Some((round, called_at)) = process.caller.unanswered() else { continue };
            let voters = roster.topology().voters();
            let has_log = voters.iter().filter(|voter| is_spared(voter)).count() > voters.len() / 2;
            ensure!(
                !has_log || job.agenda.now <= self.first_due.max(called_at + self.bound),
                "time bound: rank {rank} called round {round} at {called_at:.3?}, and still waits, with {self:?}: {}",
                node.status()
            );
        }
        Ok(())
    }
}
