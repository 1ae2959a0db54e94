//! Which voters of the last epoch a recovery can rely on: those that have its log, and whose old processes are fenced.

use super::ancestry::Account;
use super::{Epoch, Fence, Memory, RecoveryState};
use coscatter_base::{CommitState, EpochId, MemberInfo, Rank, Round};
use std::collections::BTreeSet;

impl RecoveryState {
    /// The voters of `old` whose stores are not among those with these member infos, or are from before that epoch, or
    /// from before the last scatter or checkpoint in `all` that is remembered of it.
    ///
    /// Any other is sealed: it is the same process, which has promised, or it holds the lock that the old one would
    /// need. If those meet every majority, the rest can decide nothing more, and one of their logs has all that was decided.
    pub(super) fn lost_voters(&self, old: &Epoch, all: &Memory, member_infos: &[MemberInfo]) -> Vec<Rank> {
        // A voter's log may lag. But no commit is proposed until every rank has stored a block of that round.
        let blocks = [&all.heard, &all.tail.commit_state].map(|commit_state| commit_state.blocks_of(Rank(0)));
        let last = blocks.into_iter().flatten().filter(|it| it.epoch == old.id).map(|it| it.round).max();
        let stale = self.ranks(|it| it.decided.max(it.stored) < last.unwrap_or(Round(0)));
        // A copy of a store has its id, so that alone shows nothing.
        // A running process's epoch is chosen before a later one that never began, which a sound disk may have stored.
        let is_running = self.is_running();
        // Not one that lacks a commit of `old`: that was founded on a snapshot, which has not seen what came after.
        let has_all = |epoch: &Epoch| {
            epoch.ancestor(old.id).is_some_and(|it| it.last_commit >= all.heard.last_commit())
        };
        let has_pending_config = |it: &Account| {
            self.epochs().any(|(epoch, _)| it.has(epoch) && (epoch.id == old.id || has_all(epoch)))
        };
        let founders = self.ranks(|it| it.may_have_founded(old) || (is_running && has_pending_config(it)));
        let lost_with = |stale: &[Rank]| {
            let is_here = |&(rank, store): &(Rank, u64)| {
                self.store_name(member_infos, rank) == Some(store)
                    && founders.contains(&rank)
                    && !stale.contains(&rank)
            };
            Vec::from_iter(old.voters.iter().filter(|voter| !is_here(voter)).map(|(rank, _)| *rank))
        };
        // So may one look that lags and whose block is gone. Only a whole job's start on mostly bad disks is a restore.
        let restored =
            Some(lost_with(&stale)).filter(|lost| !is_running && lost.len() > old.voters.len() / 2);
        restored.unwrap_or_else(|| lost_with(&[]))
    }

    /// The voters of `old` that are not `lost`, but whose fences are no better than `fence`.
    pub(super) fn unfenced_voters(&self, old: &Epoch, lost: &[Rank], fence: Fence) -> Vec<Rank> {
        let copies = self.ranks(|it| it.origin.fence >= fence).into_iter();
        copies.filter(|it| old.has_voter(*it) && !lost.contains(it)).collect()
    }

    /// Whether `tail` ends with a close that most voters of `old` have saved, so that it decides nothing more.
    ///
    /// It counts their stores, whichever of the ranks with these `member_infos` have them: two may be on copies of one.
    pub(super) fn is_closed_by_most(
        &self,
        old: &Epoch,
        tail: &CommitState,
        member_infos: &[MemberInfo],
    ) -> bool {
        let closed = self.ranks(|it| it.has_closed && it.decided == tail.decided() && it.has(old));
        let stores = BTreeSet::from_iter(closed.iter().filter_map(|&it| self.store_name(member_infos, it)));
        let voters = old.voters.iter().filter(|(_, store)| stores.contains(store));
        tail.is_closed() && voters.count() > old.voters.len() / 2
    }

    /// From the recovery state of *all* ranks: the epoch that every running process is in, and its last commit state, if that is
    /// known to end with a close. With no log lost, none has an entry that could overrule what most have saved.
    pub fn decided_close(&self, member_infos: &[MemberInfo]) -> Option<(EpochId, CommitState)> {
        let (old, branch) = self.choose()?;
        let Memory { tail, heard, .. } = &branch.memory;
        let is_saved = self.is_closed_by_most(old, &tail.commit_state, member_infos)
            && tail.commit_state.decided() == heard.decided().next()
            && self.lost_voters(old, &branch.memory, member_infos).is_empty();
        let last = Some(heard).filter(|it| it.is_closed()).or(is_saved.then_some(&tail.commit_state))?;
        let others = self.ranks(|it| it.running.is_some_and(|(_, id)| id != old.id));
        others.is_empty().then(|| (old.id, last.clone()))
    }
}

#[test]
fn a_voter_that_has_stored_a_pending_config_of_the_running_epoch_is_not_lost_and_one_of_a_rival_is() {
    use super::EpochConfig;
    use coscatter_base::{Durability, EpochId, HostName, Incarnation, JobConfig, Policy};
    let (durability, policy) = (Durability::Stored, Policy::Direct);
    let job_config =
        JobConfig { size: 2, budget_bytes: JobConfig::min_budget_bytes(2), durability, keep: 2, policy };
    let member_infos = [Rank(0), Rank(1)].map(|rank| {
        let (address, host) =
            (([10, 0, 0, 1], 1).into(), HostName { name: String::new(), machine: 0, domain: None });
        MemberInfo {
            rank,
            incarnation: Incarnation(1),
            address,
            host,
            networks: Vec::new(),
            store: 0,
            job_config,
        }
    });
    let epoch = |number| {
        let voters = vec![(Rank(0), 0), (Rank(1), 0)];
        Epoch {
            history: EpochId(1),
            number,
            id: EpochId(number),
            size: 2,
            voters,
            ancestors: Vec::new(),
            joint: Vec::new(),
        }
    };
    let memory = |epoch| {
        Memory::of(&EpochConfig { epoch, commit_state: CommitState::default(), extra_replicas: Vec::new() })
    };
    // Rank 0 runs in epoch 2. Rank 1 has restarted on a store with epoch 3, which never began.
    let old = epoch(2).after(&epoch(1), Round(0), 0);
    for (parent, lost) in [(old.clone(), vec![]), (epoch(1), vec![Rank(1)])] {
        let mut all =
            RecoveryState::of(Rank(0), memory(old.clone()), None, false, &[]).running(Some(&old), None);
        all.merge(RecoveryState::of(Rank(1), memory(epoch(3).after(&parent, Round(0), 0)), None, true, &[]));
        assert_eq!(all.lost_voters(&old, &memory(old.clone()), &member_infos), lost);
    }
}
