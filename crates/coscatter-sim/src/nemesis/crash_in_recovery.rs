//! Deaths in the middle of the recovery that a restart sets off (promise 12).

use super::bounds::{DEATH_BOUND, ELECTION_BOUND, SILENCE_BOUND};
use super::victims::{leader, victims};
use super::{Kind, Nemesis, Step};
use crate::agenda::{Draw, Due, Pid, ms};
use crate::disk::Fate;
use crate::job::{Cue, Job, restart};
use anyhow::{Result, ensure};
use coscatter_base::{Rank, Round};

/// A chain of deaths, each in the recovery for the restart of the one before.
#[derive(Clone, Debug, Default)]
pub(super) struct Chain {
    /// The last is still down.
    struck: Vec<Rank>,
    /// Whether any of them led a log, or was to lead the next.
    needs_election: bool,
}

impl Nemesis {
    /// Takes down one more rank. Either it is soon back and another follows, or all must hear of it in time.
    pub(super) fn shake(&mut self, job: &mut Job, cued_by: Option<Pid>) {
        let pid = victims(job, Kind::Crash, cued_by)[0];
        let (mut chain, rank) = (std::mem::take(&mut self.chain), job.net.ends[pid].rank);
        chain.needs_election |= rank == Rank(0) || leader(job, pid) == Some(rank);
        chain.struck.push(rank);
        job.say(1, || format!("nemesis: {chain:?}"));
        self.struck += 1;
        let rng = &mut job.agenda.rng;
        if chain.struck.len() == 1 || rng.one_in(3) {
            let delay = rng.any_scale(ms(3000));
            job.kill(pid);
            return self.plan(job, delay, Step::Return(chain));
        }
        let is_killed = !rng.one_in(4);
        let bound = if is_killed { DEATH_BOUND } else { job.scenario.timeout + SILENCE_BOUND };
        let election = ELECTION_BOUND * u32::from(chain.needs_election);
        let timed =
            job.habits.out_of_step.then(|| self.time_calls(job, chain.struck.clone(), (bound, election)));
        let (bound, lasts) = (bound + election, timed.unwrap_or(bound + election));
        let decided = job.judge.witnesses.iter().map(|witness| witness.decided).max().unwrap_or_default();
        self.plan(job, bound, Step::ExpectNamed(chain, decided));
        if is_killed {
            job.kill(pid);
            self.plan(job, lasts + ms(1), Step::Restart(pid, Fate::Intact));
        } else {
            self.inflict(job, Kind::LongPause, &[pid], lasts + ms(1));
        }
        self.expect_commits(job, lasts, 1);
        self.left -= 1;
    }

    /// Restarts the last rank of the chain, and aims at a moment of the recovery.
    pub(super) fn bring_back(&mut self, job: &mut Job, chain: Chain) {
        chain.struck.last().into_iter().for_each(|&rank| restart(job, job.newest(rank), Fate::Intact, false));
        let (rng, size) = (&mut job.agenda.rng, job.scenario.size() as u32);
        let cue = rng.pick(&[Cue::Post, Cue::Control, Cue::Save, Cue::Save, Cue::CommitState, Cue::Roster]);
        let most = rng.pick(&[1, size, 2 * size]);
        job.awaited = Some((cue, rng.u32(..most)));
        let patience = rng.up_to(ms(1500));
        (self.chain, self.impatient_at) = (chain, Some(job.agenda.now + patience));
        job.agenda.after(patience, Due::Nemesis);
    }
}

impl Chain {
    /// If most voters were left alone, all ranks that were must have heard a failure that names the last victim,
    /// or an earlier one that could not join again.
    pub(super) fn expect_named(&self, job: &Job, after: Round) -> Result<()> {
        let has_joined = |rank: Rank| job.processes[job.newest(rank)].roster.is_some();
        let is_out = |rank: Rank| self.struck.last() == Some(&rank) || !has_joined(rank);
        let spared = |rank: &Rank| !self.struck.contains(rank);
        for (rank, witness) in (0..).map(Rank).zip(&job.judge.witnesses).filter(|(rank, _)| spared(rank)) {
            let process = &job.processes[witness.pid];
            let (Some(node), Some(roster)) = (&process.node, &process.roster) else { continue };
            let voters = roster.topology().voters();
            let has_heard = witness.blame.is_some_and(|(round, named)| round > after && is_out(named));
            let has_log = voters.iter().filter(|voter| spared(voter)).count() > voters.len() / 2;
            ensure!(
                has_heard || !has_log,
                "promise 12: rank {rank} has not heard of {self:?}: {}",
                node.status()
            );
        }
        Ok(())
    }
}
