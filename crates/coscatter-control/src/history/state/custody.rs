//! Which stores must be heard before a block counts as lost.
//!
//! A store *answers for* its rank in an epoch if no other store of that rank can have a block that the job depends on. One
//! that has taken another's place does not, until all ranks have caught up or the other is declared lost. Having stored
//! the epoch shows nothing, since that comes before any block is fetched.
//!
//! Invariant: a block is given up only while every rank's store answers for it. The job then records the loss, and never
//! asks for that block's stores again.

use super::ancestry::{Account, Branch};
use super::{CommitId, Epoch, Fence, Memory, Proviso, RecoveryState};
use coscatter_base::{CommitState, EpochId, LostStores, MemberInfo, Rank, Round, Stop};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// How many epochs a store records. Each takes up to 21 bytes, and forgetting one can only cost a declaration.
const MAX_TENURE: usize = 32;

/// Blocks of one history, each by its round and its owner.
pub type Blocks = BTreeSet<(Round, Rank)>;

/// The recent epochs that a store has promised as a rank's own, the earliest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tenure(Vec<Membership>);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Membership {
    number: u64,
    id: EpochId,
    /// The store answers for its rank in that epoch.
    answers: bool,
}

/// What an epoch knows of blocks that its stores may lack. Rank 0 sends it with the order to promise.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Custody {
    /// That epoch.
    pub epoch: EpochId,
    /// The ranks whose stores do not answer for them yet.
    pub replaced: Vec<Rank>,
    /// The kept blocks that the job does without.
    pub given_up: Blocks,
}

impl Tenure {
    /// The store of `rank`, which has `memory`, promises an epoch with this number and custody that goes on from `last`.
    pub fn promise(
        &mut self,
        memory: &Memory,
        last: Option<&Epoch>,
        (number, custody): (u64, &Custody),
        rank: Rank,
    ) {
        let earliest = memory.epoch.iter().chain(last).map(|it| it.number).min();
        self.0.retain(|it| Some(it.number) >= earliest);
        self.enter(number, custody.epoch).answers = !custody.replaced.contains(&rank);
    }

    /// That of a store which has `memory` from an earlier release. Only a commit in its epoch can show that it answers.
    pub fn upgraded(memory: &Memory) -> Tenure {
        Tenure(
            memory
                .epoch
                .iter()
                .map(|it| Membership { number: it.number, id: it.id, answers: false })
                .collect(),
        )
    }

    /// The store answers for its rank in this epoch. True if that is news.
    pub fn add(&mut self, number: u64, id: EpochId) -> bool {
        !std::mem::replace(&mut self.enter(number, id).answers, true)
    }

    fn enter(&mut self, number: u64, id: EpochId) -> &mut Membership {
        let at = self.0.iter().position(|it| it.id == id).unwrap_or_else(|| {
            // The first is what a run of failed attempts goes on from.
            if self.0.len() >= MAX_TENURE {
                self.0.remove(1);
            }
            self.0.push(Membership { number, id, answers: false });
            self.0.len() - 1
        });
        &mut self.0[at]
    }

    pub(super) fn has(&self, epoch: EpochId) -> bool {
        self.0.iter().any(|it| it.id == epoch)
    }

    fn answers_in(&self, epoch: EpochId) -> bool {
        self.0.iter().any(|it| it.id == epoch && it.answers)
    }
}

impl Custody {
    /// No rank of the epoch has `block`. Fails if a replaced store may. True if the loss is news.
    pub fn give_up(&mut self, block: (Round, Rank)) -> Result<bool, Stop> {
        if self.replaced.is_empty() || self.given_up.contains(&block) {
            return Ok(self.given_up.insert(block));
        }
        let stores = LostStores { ranks: self.replaced.clone(), epoch: self.epoch };
        Err(Stop::StoresMissing { stores, blocks_of: Some(block.0) })
    }
}

impl RecoveryState {
    /// The recovery state of a store with this `tenure`, whose last epoch has `given_up` some blocks.
    pub fn answering(mut self, tenure: &Tenure, given_up: &Blocks) -> RecoveryState {
        self.accounts.iter_mut().for_each(|(it, _)| it.tenure = tenure.clone());
        self.branches.iter_mut().for_each(|it| it.given_up = given_up.clone());
        self
    }

    /// The first of the `lacking` blocks that the job has not given up.
    pub fn first_needed(&self, lacking: &Blocks) -> Option<(Round, Rank)> {
        lacking.difference(&self.choose()?.1.given_up).next().copied()
    }

    /// From the recovery state of *all* ranks, whose stores are `lacking` some kept blocks: the custody of the next `epoch`.
    ///
    /// Fails if a store that they lack may have one of those.
    pub fn custody(
        &self,
        holders: &[MemberInfo],
        epoch: EpochId,
        mut lacking: Blocks,
    ) -> Result<Custody, Stop> {
        let missing = self.missing_stores(holders, holders.len()).filter(|it| !self.is_declared(it));
        match (missing, self.first_needed(&lacking)) {
            (Some(stores), Some((round, _))) => Err(Stop::StoresMissing { stores, blocks_of: Some(round) }),
            (missing, _) => {
                lacking.extend(self.expiring_losses());
                Ok(Custody { epoch, replaced: missing.map_or(Vec::new(), |it| it.ranks), given_up: lacking })
            }
        }
    }

    /// The blocks that were given up, and that expire with the log's last entry. That may yet be overruled.
    fn expiring_losses(&self) -> Blocks {
        let Some((_, Branch { memory, given_up, .. })) = self.choose() else { return Blocks::new() };
        let keeps = |it: &CommitState, round| it.stored_rounds().any(|(id, _)| id.round == round);
        let expires = |&(round, _): &(Round, Rank)| {
            keeps(&memory.heard, round) && !self.last_commit_state().is_some_and(|it| keeps(it, round))
        };
        given_up.iter().copied().filter(expires).collect()
    }

    /// Those of `ranks` that have just started, or else all of them. A rank that is still catching up may be needed as it is.
    pub fn newest_among(&self, ranks: &[Rank]) -> Vec<Rank> {
        let mut newest = self.ranks(|it| it.running.is_none());
        newest.retain(|it| ranks.binary_search(it).is_ok());
        if newest.is_empty() { ranks.to_vec() } else { newest }
    }

    pub(super) fn is_declared(&self, stores: &LostStores) -> bool {
        self.provisos.iter().any(|it| matches!(it, Proviso::DoWithout(lost) if lost.covers(stores)))
    }

    /// Whether one of these `ranks` is on a store that the job may have had before another took its place.
    pub fn has_replaced_store(&self, ranks: &[Rank], holders: &[MemberInfo]) -> bool {
        let is_voters = |it: &MemberInfo| {
            self.last_epoch().is_some_and(|last| {
                last.voters
                    .iter()
                    .any(|&(rank, name)| rank == it.rank && self.store_name(holders, rank) == Some(name))
            })
        };
        let used = self.ranks(|it| it.epoch.is_some());
        holders.iter().any(|it| ranks.contains(&it.rank) && used.contains(&it.rank) && !is_voters(it))
    }

    /// Those of `size` ranks whose stores do not answer for them in the last epoch, if there are any.
    pub fn missing_stores(&self, holders: &[MemberInfo], size: usize) -> Option<LostStores> {
        let (old, branch) = self.choose()?;
        // An epoch that the log has named may have begun, though no store here has saved it.
        let last = self.successor(&branch.memory).map_or(old.id, |(id, _)| *id);
        // A commit shows that all ranks had caught up, also to one that was killed before it saved that.
        let commit = CommitId::last_in(&branch.memory.heard, old.history).filter(|it| it.epoch == last);
        let has_voted = |it: &Account| {
            it.tenure.has(last) && commit.is_some_and(|of| it.decided.max(it.stored) >= of.round)
        };
        // With another size, blocks have other holders, and stores that are not here may have some.
        let answers = |it: &Account| {
            (it.tenure.answers_in(last) || has_voted(it))
                && it.origin.fence != Fence::Copied
                && old.size as usize == size
        };
        let all =
            self.ranks(|it| !answers(it)).into_iter().chain(self.lost_voters(old, &branch.memory, holders));
        let ranks = Vec::from_iter(BTreeSet::from_iter(all.filter(|rank| rank.index() < size)));
        (!ranks.is_empty()).then_some(LostStores { ranks, epoch: old.id })
    }
}
