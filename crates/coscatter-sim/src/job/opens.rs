//! Promises 3 and 14: what excuses an `open` that is *unavailable*. One bad copy does not.

use super::Job;
use crate::agenda::Pid;
use crate::disk::Health;
use crate::net::Flaw;
use anyhow::{Result, ensure};
use coscatter_base::{BlockId, Round, Time};
use coscatter_core::node::{Answer, Ticket};

pub(super) struct Opening {
    id: BlockId,
    since: Time,
    /// The holders that could have given the block then.
    sources: Vec<Pid>,
}

impl Job {
    pub(super) fn note_open(&mut self, pid: Pid, ticket: Ticket, round: Round) {
        let record = self.processes[pid].caller.commit_state.readable().find(|it| it.round == round);
        if let Some(id) = record.map(|it| it.block(self.net.ends[pid].rank)) {
            self.opens.insert(
                (pid, ticket),
                Opening { id, since: self.agenda.now, sources: self.sources(pid, id) },
            );
        }
    }

    fn sources(&self, pid: Pid, id: BlockId) -> Vec<Pid> {
        let roster = self.processes[pid]
            .roster
            .as_ref()
            .filter(|_| self.net.cuts.is_empty() && self.net.flaws.iter().all(Flaw::only_delays));
        let holders = roster.into_iter().flat_map(|it| it.topology().holders(id.owner));
        let can_give = |&holder: &Pid| {
            let disk = &self.processes[holder].disk;
            let is_sound = disk.health == Health::Sound && !disk.flaws.contains_key(&id);
            self.is_running(holder) && is_sound && disk.image.sealed.contains_key(&id)
        };
        let newest = holders.filter_map(|rank| self.judge.witnesses.get(rank.index()));
        newest.map(|it| it.pid).filter(can_give).collect()
    }

    pub(super) fn check_open(&mut self, pid: Pid, ticket: Ticket, answer: &Answer) -> Result<()> {
        let opening = self.opens.remove(&(pid, ticket)).filter(|_| self.judge.checks_answers());
        let (Some(Opening { id, since, sources }), Answer::Unavailable(_)) = (opening, answer) else {
            return Ok(());
        };
        let waited = self.agenda.now - since;
        ensure!(
            waited >= 3 * self.scenario.timeout,
            "promise 14: {id:?} is unavailable after only {waited:?}"
        );
        let steady = self.sources(pid, id).into_iter().find(|it| sources.contains(it));
        ensure!(
            steady.is_none() || self.net.settled_at > since,
            "promise 14: {id:?} is unavailable beside a sound copy"
        );
        Ok(())
    }
}
