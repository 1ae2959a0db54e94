//! What lies on the disks of a job that recovers: stores that are no rank's own, and blocks. It is gathered up the tree.

use super::epoch_config::MAX_ANCESTORS;
use super::state::{Alias, Blocks, Epoch, Fence, RecoveryState};
use coscatter_base::{BlockId, CommitState, EpochId, MemberInfo, Rank, Round, mix};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// A store that a rank could annex.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Candidate {
    pub store: u64,
    /// Without a state that can be read, only its blocks tell what it is.
    pub has_state: bool,
    /// The rank whose folder it is in, and the one that has found it.
    pub folder: Rank,
    pub finder: Rank,
    /// Among the ranks of its host, the folder falls to the finder.
    pub is_finders_share: bool,
    pub fence: Fence,
    pub promised: u64,
    pub alias: Alias,
    pub has_commit: bool,
    pub epoch: Option<EpochSummary>,
}

impl Candidate {
    /// Orders the folders that have one id.
    fn standing(&self) -> (Reverse<Fence>, u64) {
        (Reverse(self.fence), self.promised)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct EpochSummary {
    number: u64,
    first_quorum_number: u64,
    history: EpochId,
    #[serde(deserialize_with = "Rank::decode_count")]
    size: u32,
}

impl EpochSummary {
    pub fn of(epoch: &Epoch) -> EpochSummary {
        let Epoch { number, history, size, .. } = *epoch;
        EpochSummary { number, first_quorum_number: epoch.first_quorum_number(), history, size }
    }
}

/// What a rank saw beside its store when it started. It looked into only some of the folders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Neighbours {
    #[default]
    None,
    /// Other ranks' folders, whatever those hold.
    Folders,
    /// Blocks of this job, in a store that no rank has.
    Strays,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Rounds {
    Only(Round),
    /// Those commit only once the running rank that says so has stored their blocks.
    After(Round),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Inventory {
    /// The most that any rank has seen.
    pub neighbours: Neighbours,
    /// By id, and then by the name under which it votes.
    candidates: BTreeMap<(u64, u64), Candidate>,
    /// By round: the owners whose blocks have been verified somewhere.
    blocks: BTreeMap<(Rounds, EpochId), BTreeSet<Rank>>,
}

impl Inventory {
    /// On a shared disk all hosts find a store, and one is drawn. An original goes before its copies.
    pub fn add_candidate(&mut self, candidate: Candidate) {
        let merit =
            |it: &Candidate| (it.standing(), it.is_finders_share, mix(it.store ^ u64::from(it.finder.0)));
        let key = (candidate.store, candidate.alias.name(candidate.store));
        let known = self.candidates.entry(key).or_insert(candidate);
        *known = std::cmp::max_by_key(*known, candidate, merit);
    }

    /// Forgets the stores that are those of these `members`, which say this of their `own`, and those that another folder of
    /// the same id has left behind.
    pub fn drop_taken(&mut self, own: &RecoveryState, members: &[MemberInfo]) {
        let ranks = BTreeMap::from_iter(members.iter().map(|it| (it.store, it.rank)));
        let found = self.candidates.clone();
        self.candidates.retain(|&(id, _), it| {
            found.range((id, 0)..=(id, u64::MAX)).all(|(_, twin)| twin.standing() <= it.standing())
                && ranks.get(&id).is_none_or(|&rank| own.is_behind_copy(rank, (it.alias, it.promised)))
        });
    }

    pub fn add_block(&mut self, id: BlockId) {
        self.blocks.entry((Rounds::Only(id.round), id.epoch)).or_default().insert(id.owner);
    }

    /// The old epoch goes on during a membership check, so a holder answers for the rounds after that of `last` too.
    pub fn add_blocks_after(&mut self, last: BlockId) {
        self.blocks.entry((Rounds::After(last.round), last.epoch)).or_default().insert(last.owner);
    }

    pub fn merge(&mut self, other: Inventory) {
        self.neighbours = self.neighbours.max(other.neighbours);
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
        kin().filter(|it| is_wanted && (is_recent(it) || !it.has_state)).collect()
    }

    /// The stores that have commits of another run than `all` goes on from, unless every rank has its own store of that.
    /// Nothing else tells which of the two is the job.
    pub fn unexplained(&self, all: &RecoveryState, size: usize) -> Vec<Candidate> {
        let (history, is_unclear) = (all.last_epoch().map(|it| it.history), !all.have_all_stored_it());
        let is_other = |it: &Candidate| match it.has_state {
            true => it.has_commit && it.epoch.map(|its| its.history) != history,
            false => history.is_none() && it.folder.index() < size,
        };
        self.candidates.values().copied().filter(|it| is_unclear && is_other(it)).collect()
    }

    /// The blocks that `commit_state` keeps, and that are on no disk.
    pub fn lacking(&self, commit_state: &CommitState) -> Blocks {
        let by_round = commit_state.stored_rounds().flat_map(|(BlockId { round, epoch, .. }, ranks)| {
            let covers = |rounds: Rounds| match rounds {
                Rounds::Only(only) => only == round,
                Rounds::After(last) => last < round,
            };
            let found = self.blocks.iter().filter(|((rounds, its), _)| *its == epoch && covers(*rounds));
            let found = Vec::from_iter(found.map(|(_, owners)| owners));
            let owners = (0..ranks).map(Rank).filter(move |owner| !found.iter().any(|it| it.contains(owner)));
            owners.map(move |owner| (round, owner))
        });
        by_round.collect()
    }
}
