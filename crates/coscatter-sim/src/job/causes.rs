//! Whether a process that stops as *forked*, *stores missing* or *may have closed* has the cause that reference/stores.md asks for.
//!
//! It goes by what the disks hold and the callers have heard, and not by the recovery state that the ranks have gathered.

use super::Job;
use crate::agenda::Pid;
use crate::disk::Image;
use crate::judge::forks::{check_kept, last_commit};
use coscatter_base::codec::decode_prefix;
use coscatter_base::{BlockId, LostStores, Rank, Roster, Round, Stop};
use coscatter_control::history::state::{CommitId, Epoch, Memory};
use coscatter_core::node::memory_in;
use std::collections::BTreeSet;
use std::sync::Arc;

/// How a process stands, or stood when it died. Its disk may have passed to another since.
#[derive(Clone, Default)]
pub struct Standing {
    /// What its saved state and the labels of its blocks say.
    memories: Vec<Memory>,
    blocks: Vec<BlockId>,
    roster: Option<Arc<Roster>>,
    leader: Option<Rank>,
    /// How many processes had been started.
    started: usize,
}

fn memories(image: &Image) -> Vec<Memory> {
    let labels = image.sealed.values().filter_map(|records| memory_in(&records[0]));
    image.saved.clone().into_iter().chain(labels).filter_map(|it| Some(decode_prefix(&it).ok()?.0)).collect()
}

fn lacks(epoch: &Epoch, commit: Option<CommitId>) -> bool {
    commit.is_some_and(|commit| commit.epoch != epoch.id && !epoch.has_inherited(commit))
}

/// Whether `own` has given a commit that `other` lacks, and not because `other` is only older.
fn is_foreign(own: &Memory, other: &Memory) -> bool {
    own.epoch.as_ref().zip(other.epoch.as_ref()).is_some_and(|(ours, theirs)| {
        lacks(theirs, own.given) && (!ours.descends_from(theirs.id) || lacks(ours, other.given))
    })
}

impl Job {
    pub(super) fn standing(&self, pid: Pid) -> Standing {
        let process = &self.processes[pid];
        let Some(node) = &process.node else { return process.last_standing.clone() };
        Standing {
            memories: memories(&process.disk.image),
            blocks: process.disk.image.sealed.keys().copied().collect(),
            roster: process.roster.clone(),
            leader: node.status().leader,
            started: self.processes.len(),
        }
    }

    /// What the operator declares to a process that starts on `image`.
    pub(super) fn declarations(&self, image: &Image) -> Vec<LostStores> {
        if !self.declares_every_loss {
            return Vec::from_iter(self.declared.clone());
        }
        let all =
            (0..self.processes.len()).flat_map(|pid| self.standing(pid).memories).chain(memories(image));
        let epochs = BTreeSet::from_iter(all.filter_map(|it| Some(it.epoch?.id)));
        let ranks = Vec::from_iter((0..self.scenario.job_config.size).map(Rank));
        epochs.into_iter().map(|epoch| LostStores { ranks: ranks.clone(), epoch }).collect()
    }

    /// Notes what a dying process has left on its disk, which may have finished a write.
    pub(super) fn note_death(&mut self, pid: Pid, standing: Standing) {
        let process = &mut self.processes[pid];
        process.last_standing = Standing { memories: memories(&process.disk.image), ..standing };
    }

    /// Whether `pid` has cause for `stop` just now. The umpire judges the other kinds.
    pub(crate) fn has_cause(&self, pid: Pid, stop: &Stop) -> bool {
        let all = || {
            let all = (0..self.processes.len()).map(|it| (it, self.standing(it)));
            Vec::from_iter(all.filter(|(_, standing)| standing.started > pid))
        };
        match stop {
            Stop::Forked { ranks, .. } => self.have_forked(pid, ranks, &all()),
            Stop::MayHaveClosed { round } => self.may_have_closed(pid, *round, &all()),
            Stop::StoresMissing { stores, blocks_of } => {
                let losses = &self.judge.losses;
                stores.ranks.iter().all(|&rank| losses.has_replaced(rank))
                    && blocks_of.map_or(losses.include_a_quorum(), |round| self.lack_a_block(round, &all()))
            }
            _ => false,
        }
    }

    /// Whether a block of `round` may have been lost since the last complete recovery, and each rank has lacked it in one of `all`.
    fn lack_a_block(&self, round: Round, all: &[(Pid, Standing)]) -> bool {
        let is_lacking = |owner| {
            let without = all
                .iter()
                .filter(|(_, it)| !it.blocks.iter().any(|id| (id.round, id.owner) == (round, owner)));
            BTreeSet::from_iter(without.map(|(pid, _)| self.net.ends[*pid].rank)).len()
                == self.scenario.size()
        };
        self.judge.losses.have_spoiled_a_block_of(round) || self.judge.losses.doomed_owners().any(is_lacking)
    }

    /// Whether each of `ranks` holds a commit that the history of some other process lacks. `all` have lived beside `pid`.
    fn have_forked(&self, pid: Pid, ranks: &[Rank], all: &[(Pid, Standing)]) -> bool {
        let (rank_of, commit_state) =
            (|it: Pid| self.net.ends[it].rank, |it: Pid| &self.processes[it].caller.commit_state);
        let is_apart = |(own, ours): &(Pid, Standing), (other, theirs): &(Pid, Standing)| {
            let (commit, heard) = (last_commit(commit_state(*own)), commit_state(*other));
            // A rank that only lags lacks it too. In a bare job nothing else shows which history it is of.
            let is_past = heard.decided() >= commit_state(*own).last_commit() || !self.scenario.is_stored();
            (is_past && theirs.roster.is_some() && check_kept(rank_of(*own), commit.as_ref(), heard).is_err())
                || ours.memories.iter().any(|own| theirs.memories.iter().any(|other| is_foreign(own, other)))
        };
        let has_forked = |&rank: &Rank| {
            let is_named = |it: Pid| if rank == rank_of(pid) { it == pid } else { rank_of(it) == rank };
            let mut named = all.iter().filter(|(it, _)| is_named(*it));
            named.any(|own| !self.is_in_running_job(own.0) && all.iter().any(|other| is_apart(own, other)))
        };
        self.judge.may_have_forked && !ranks.is_empty() && ranks.iter().all(has_forked)
    }

    /// Whether `pid` and most voters of its roster are alive, and the newest of their ranks. Its history is then the job's.
    fn is_in_running_job(&self, pid: Pid) -> bool {
        let Some(roster) = &self.processes[pid].roster else { return false };
        let serves = |it: Pid| {
            let process = &self.processes[it];
            process.node.is_some()
                && process.roster.as_ref().is_some_and(|its| its.member_infos() == roster.member_infos())
        };
        let voters = roster.topology().voters();
        self.newest(self.net.ends[pid].rank) == pid
            && 2 * voters.iter().filter(|&&rank| serves(self.newest(rank))).count() > voters.len()
    }

    /// Whether the job has closed, or may have, and most voters have restarted, or half of them and the leader.
    fn may_have_closed(&self, pid: Pid, round: Round, all: &[(Pid, Standing)]) -> bool {
        let Some(roster) = &self.processes[pid].roster else { return false };
        let is_member =
            |it: &Standing| it.roster.as_ref().is_some_and(|its| its.member_infos() == roster.member_infos());
        let voters = roster.topology().voters();
        let has_restarted = |rank: Rank| !is_member(&self.standing(self.newest(rank)));
        let restarted = voters.iter().filter(|&&rank| has_restarted(rank)).count();
        // A voter that knew of no leader may have been about to become it.
        let may_have_led = |(it, standing): &(Pid, Standing)| {
            let rank = self.net.ends[*it].rank;
            is_member(standing)
                && voters.contains(&rank)
                && has_restarted(rank)
                && standing.leader.is_none_or(has_restarted)
        };
        let is_cut_off =
            2 * restarted > voters.len() || (2 * restarted == voters.len() && all.iter().any(may_have_led));
        let has_heard = self.processes[pid].caller.commit_state.decided() >= round;
        self.judge.has_closed_in(round)
            || (is_cut_off && !has_heard && self.judge.may_have_closed(round, self.net.ends[pid].rank))
    }
}
