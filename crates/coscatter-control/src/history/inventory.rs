//! What lies on the disks of a job that starts: stores that are no rank's own, and blocks. It is gathered up the tree.

use super::epoch_config::MAX_ANCESTORS;
use super::state::{Epoch, Fence, RecoveryState};
use coscatter_base::{BlockId, CommitState, EpochId, Fault, Rank, Round, Stop, mix};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// A store that a rank could annex.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Candidate {
    pub store: u64,
    /// The rank whose folder it is in, and the one that has found it.
    pub folder: Rank,
    pub finder: Rank,
    /// Among the ranks of its host, the folder falls to the finder.
    pub is_finders_share: bool,
    pub fence: Fence,
    pub promised: u64,
    pub epoch: Option<EpochSummary>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct EpochSummary {
    number: u64,
    first_quorum_number: u64,
    history: EpochId,
    size: u32,
}

impl EpochSummary {
    pub fn of(epoch: &Epoch) -> EpochSummary {
        let Epoch { number, history, size, .. } = *epoch;
        EpochSummary { number, first_quorum_number: epoch.first_quorum_number(), history, size }
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Inventory {
    /// Some rank has seen blocks of this job in a store that no rank has.
    pub has_strays: bool,
    candidates: BTreeMap<u64, Candidate>,
    /// By round: the owners whose blocks have been verified somewhere.
    blocks: BTreeMap<(Round, EpochId), BTreeSet<Rank>>,
}

impl Inventory {
    /// On a shared disk all hosts find a store, and one is drawn. An original goes before its copies.
    pub fn add_candidate(&mut self, candidate: Candidate) {
        let merit = |it: &Candidate| {
            (Reverse(it.fence), it.promised, it.is_finders_share, mix(it.store ^ u64::from(it.finder.0)))
        };
        let known = self.candidates.entry(candidate.store).or_insert(candidate);
        *known = std::cmp::max_by_key(*known, candidate, merit);
    }

    pub fn add_block(&mut self, id: BlockId) {
        self.blocks.entry((id.round, id.epoch)).or_default().insert(id.owner);
    }

    pub fn merge(&mut self, other: Inventory) {
        self.has_strays |= other.has_strays;
        other.candidates.into_values().for_each(|candidate| self.add_candidate(candidate));
        other
            .blocks
            .into_iter()
            .for_each(|(round, owners)| self.blocks.entry(round).or_default().extend(owners));
    }

    /// The stores that a job of `size` ranks annexes, whose `own` stores say this.
    ///
    /// Those of another run are left alone, and so are those too old to be compared. Unasked, a job annexes only if its
    /// size is the same, and some store is of its last epoch.
    pub fn choose(&self, own: &RecoveryState, size: u32) -> Vec<Candidate> {
        let history = own.committed_history();
        let is_kin =
            |it: &Candidate| it.epoch.zip(history).is_none_or(|(its, history)| its.history == history);
        let kin = || self.candidates.values().copied().filter(is_kin);
        let Some(last) = kin().filter_map(|it| it.epoch).chain(own.last_epoch().map(EpochSummary::of)).max()
        else {
            return Vec::new();
        };
        let is_wanted = own.may_resize()
            || (last.size == size && kin().any(|it| it.promised >= last.first_quorum_number));
        let is_recent =
            |it: &Candidate| it.promised.saturating_add(MAX_ANCESTORS as u64) > last.first_quorum_number;
        kin().filter(|it| is_wanted && is_recent(it)).collect()
    }

    /// Fails unless every block that `commit_state` keeps is on some disk.
    pub fn demand_blocks(&self, commit_state: &CommitState) -> Result<(), Stop> {
        commit_state.stored_rounds().try_for_each(|(BlockId { round, epoch, .. }, ranks)| {
            let found = self.blocks.get(&(round, epoch));
            let missing = (0..ranks).map(Rank).filter(|owner| found.is_none_or(|it| !it.contains(owner)));
            let owners = Vec::from_iter(missing.take(Fault::MAX_LISTED));
            if owners.is_empty() { Ok(()) } else { Err(Stop::BlocksMissing { round, owners }) }
        })
    }
}
