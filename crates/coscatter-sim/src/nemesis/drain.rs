//! Asks the voters to leave a host, as `coscatter drain --now` does.

use crate::job::Job;
use anyhow::{Result, ensure};
use coscatter_base::{Rank, Round};
use coscatter_control::{DrainRequest, Draining, Offer, Purpose, Verdict};
use std::net::SocketAddr;

pub(super) struct Drain {
    machine: usize,
    request: DrainRequest,
    /// The command is ended as soon as ranks are granted.
    pub is_ended_early: bool,
    is_refused: bool,
    /// Once they are: the round that may have been open.
    pub granted_in: Option<Round>,
}

impl Drain {
    pub fn new(job: &Job, machine: usize, is_ended_early: bool) -> Drain {
        let request =
            DrainRequest { host: job.scenario.host_name(machine), at_once: true, is_partly_moved: false };
        Drain { machine, request, is_ended_early, is_refused: false, granted_in: None }
    }

    /// True until the job has left the host, or has refused to. If it `is_held`, no round may begin once the ranks move.
    pub fn run(&mut self, job: &mut Job, voters: &[SocketAddr], is_held: bool) -> Result<bool> {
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
        for &voter in voters.iter().filter(|_| !(self.is_ended_early && self.granted_in.is_some())) {
            let offer = Offer {
                spare: u64::MAX,
                room: 0,
                taken: None,
                purpose: Purpose::Drain(self.request.clone()),
            };
            let verdict = job.offer(self.machine, voter, &offer).map(|reply| reply.verdict);
            self.request.is_partly_moved |= verdict == Some(Verdict::Draining(Draining::PartlyMoved));
            self.is_refused |= verdict == Some(Verdict::Draining(Draining::NeedsItsVoters));
        }
        Ok(true)
    }
}
