//! What an epoch is, and what it begins with.

use coscatter_base::{CommitState, EpochId, Outcome, Rank, Round};
use serde::{Deserialize, Serialize};

/// How many ancestors an epoch records. Each takes 12 to 22 bytes in the saved state and in a block's label.
pub(crate) const MAX_ANCESTORS: usize = 64;

/// One commit. Its round alone does not name it: after a restore from a backup, two histories use the same numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CommitId {
    /// Its number.
    pub round: Round,
    /// The epoch that decided it.
    pub epoch: EpochId,
    /// That epoch's history.
    pub history: EpochId,
}

impl CommitId {
    /// The last commit in a commit state of `history`.
    pub fn last_in(commit_state: &CommitState, history: EpochId) -> Option<CommitId> {
        let round = commit_state.last_commit();
        let epoch = match commit_state.outcome(round)? {
            Outcome::Committed(record) => record.epoch,
            Outcome::Gathered(epoch) => epoch,
            Outcome::Checkpointed(checkpoint) => checkpoint.epoch,
            Outcome::Closed | Outcome::Failed(_) => return None,
        };
        Some(CommitId { round, epoch, history })
    }
}

/// An epoch whose log a later one has taken over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ancestor {
    /// Its name.
    pub id: EpochId,
    /// The last commit that was taken over. Old disks may have lacked later ones.
    pub last_commit: Round,
    /// The last term of the log that was taken over. A commit of an earlier term that this log lacks was never decided.
    pub term: u64,
}

impl Ancestor {
    /// Stands for the term after a handover, with a witness, or with most voters' locks in a resize. Each shows that no further commit was decided in any term.
    pub const EVERY_TERM: u64 = u64::MAX;
}

/// A time during which no rank restarts.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Epoch {
    /// The id of the job's first epoch.
    pub history: EpochId,
    /// Greater than that of every epoch that any rank may have stored before.
    pub number: u64,
    /// Its random name.
    pub id: EpochId,
    /// The number of ranks.
    #[serde(deserialize_with = "Rank::decode_count")]
    pub size: u32,
    /// The voters, each with the name of its store.
    pub voters: Vec<(Rank, u64)>,
    /// The last few epochs that it descends from, its parent first. A greater number does not show ancestry.
    pub ancestors: Vec<Ancestor>,
    /// Until it is known to have begun: the earlier voters of whom a quorum is needed too, in order to adopt it.
    pub joint: Vec<Quorum>,
}

/// The voters of an epoch, wherever their stores are.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Quorum {
    /// That epoch's number.
    pub number: u64,
    /// The names of their stores.
    pub stores: Vec<u64>,
}

impl Epoch {
    /// Whether `rank` is one of its voters.
    pub fn has_voter(&self, rank: Rank) -> bool {
        self.voters.iter().any(|(voter, _)| *voter == rank)
    }

    /// This epoch as the child of `parent`, whose log it takes over up to `last_commit`. That log ends in `term`.
    pub fn after(self, parent: &Epoch, last_commit: Round, term: u64) -> Epoch {
        let all = [Ancestor { id: parent.id, last_commit, term }]
            .into_iter()
            .chain(parent.ancestors.iter().copied());
        Epoch { history: parent.history, ancestors: all.take(MAX_ANCESTORS).collect(), ..self }
    }

    /// The ancestor with this id, if it records that.
    pub fn ancestor(&self, id: EpochId) -> Option<&Ancestor> {
        self.ancestors.iter().find(|ancestor| ancestor.id == id)
    }

    /// Its own id, and those of the ancestors that it records.
    pub fn lineage(&self) -> impl Iterator<Item = EpochId> {
        [self.id].into_iter().chain(self.ancestors.iter().map(|ancestor| ancestor.id))
    }

    /// Whether it is `other`, or is known to descend from it.
    pub fn descends_from(&self, other: EpochId) -> bool {
        self.lineage().any(|id| id == other)
    }

    /// Whether it may descend from more epochs than it records.
    pub fn has_forgotten_ancestors(&self) -> bool {
        self.ancestors.len() >= MAX_ANCESTORS
    }

    /// Whether an ancestor of this `number` may be among those that it no longer records. Each has a lesser one than its child.
    pub fn may_have_forgotten(&self, number: u64) -> bool {
        self.has_forgotten_ancestors() && number < self.number.saturating_sub(MAX_ANCESTORS as u64)
    }

    /// Whether it began with `commit`, or has decided it by itself.
    pub fn may_have(&self, commit: CommitId) -> bool {
        commit.epoch == self.id || self.has_inherited(commit)
    }

    /// Whether it began with `commit`. One from before all the ancestors that it records has the benefit of the doubt.
    pub fn has_inherited(&self, commit: CommitId) -> bool {
        let horizon = self.ancestors.get(MAX_ANCESTORS - 1).filter(|_| commit.history == self.history);
        self.ancestor(commit.epoch).or(horizon).is_some_and(|ancestor| commit.round <= ancestor.last_commit)
    }
}

/// How a new epoch begins.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochConfig {
    /// The epoch.
    pub epoch: Epoch,
    /// All that was decided before it, ending with the round that fails as restarted.
    pub commit_state: CommitState,
    /// Owner and holder of each copy that is not with its owner's partner.
    pub extra_replicas: Vec<(Rank, Rank)>,
}
