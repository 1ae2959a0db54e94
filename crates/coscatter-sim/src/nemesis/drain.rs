//! Asks the voters to leave a host, as `coscatter drain --now` does.

use super::launcher::{Voters, holders, kept_blocks};
use crate::job::Job;
use anyhow::{Result, ensure};
use coscatter_base::{Rank, Round};
use coscatter_control::{Draining, Offer, Purpose, Verdict};

pub(super) struct Drain {
    machine: usize,
    offer: Offer,
    /// The command is ended as soon as ranks are granted.
    pub is_ended_early: bool,
    is_refused: bool,
    /// Once they are: the round that may have been open.
    pub granted_in: Option<Round>,
}

impl Drain {
    pub fn new(job: &Job, machine: usize, is_ended_early: bool) -> Drain {
        let purpose = Purpose::Drain { host: job.scenario.host_name(machine), at_once: true };
        let offer = Offer::new(job.agenda.now.as_nanos() as u64, 0, purpose);
        Drain { machine, offer, is_ended_early, is_refused: false, granted_in: None }
    }

    /// True until the job has left the host, or has refused to. If it `is_held`, no round may begin once the ranks move.
    pub fn run(&mut self, job: &mut Job, voters: &mut Voters, is_held: bool) -> Result<bool> {
        let ranks = || (0..job.scenario.size() as u32).map(Rank);
        let has_left = |rank| {
            let pid = job.newest(rank);
            job.net.ends[pid].machine != self.machine && job.processes[pid].roster.is_some()
        };
        if self.is_refused || ranks().all(has_left) {
            return Ok(false);
        }
        let old = (0..job.processes.len()).filter(|&pid| job.net.ends[pid].machine == self.machine);
        let last = old.map(|pid| job.processes[pid].caller.commit_state.last_commit()).max();
        ensure!(
            !is_held || self.granted_in.is_none_or(|open| last <= Some(open)),
            "promise 28: round {last:?} has committed on a host whose ranks were moving"
        );
        if !(self.is_ended_early && self.granted_in.is_some()) {
            self.is_refused = self.ask(job, voters)?;
        }
        Ok(true)
    }

    /// Asks once. True if the command then exits.
    pub fn ask(&self, job: &mut Job, voters: &mut Voters) -> Result<bool> {
        let verdicts =
            Vec::from_iter(voters.ask(job, self.machine, &self.offer).into_iter().map(|it| it.verdict));
        let is_at = |stage| verdicts.contains(&Verdict::Draining(stage));
        ensure!(!is_at(Draining::NoRanks(Some(true))), "promise 28: a drain has lost a block");
        let has_succeeded = is_at(Draining::NoRanks(Some(false)));
        if has_succeeded {
            let short = kept_blocks(job).into_iter().find(|id| holders(job, id) < 2);
            ensure!(short.is_none(), "promise 28: a drain has succeeded while {short:?} lacks a copy");
        }
        Ok(has_succeeded || is_at(Draining::NeedsItsVoters) || is_at(Draining::Failed))
    }
}
