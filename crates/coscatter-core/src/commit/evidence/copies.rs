//! Epochs that were founded on copies of the job's stores, as when a backup is tested by starting a program on it.
//!
//! Such an epoch has a greater number than the job's own, and descends from it. If one host is later restored from that
//! backup, all other stores look old. So a store remembers in which epochs it was copied, and how far it had come.

use super::descent::{Account, Branch};
use super::{CommitId, Epoch, Evidence, Fence, Memory};
use crate::model::{EpochId, Rank, Round};
use serde::{Deserialize, Serialize};

/// A test of a backup makes one copy, and a restore from it another.
const MOST_COPIES: usize = 4;

/// What a store knows of having been copied or moved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin {
    /// Against the process that stored its last epoch.
    pub fence: Fence,
    /// The last few epochs in which it was, the latest first. Each has the last round that the copy had heard of or stored.
    copied: Vec<(EpochId, Round)>,
}

impl Origin {
    /// The store has turned out to be a copy. It has this `memory`, and its blocks have `labels`.
    pub fn note_copy(&mut self, memory: &Memory, labels: &[Memory]) {
        let Some(epoch) = &memory.epoch else { return };
        let decided = memory.heard.decided().max(memory.tail.ledger.decided());
        let reached = labels.iter().map(|label| label.heard.decided().next()).fold(decided, Round::max);
        self.copied.retain(|&(id, _)| id != epoch.id);
        self.copied.insert(0, (epoch.id, reached));
        self.copied.truncate(MOST_COPIES);
    }
}

impl Evidence {
    fn voters_of(&self, epoch: &Epoch, is_wanted: impl Fn(&Account) -> bool) -> Vec<Rank> {
        self.ranks(is_wanted).into_iter().filter(|&rank| epoch.has_voter(rank)).collect()
    }

    /// Whether `epoch` was founded without the stores that the job has, and copies can explain that.
    ///
    /// The only other explanation is that most voters' disks are old, which is beyond the tolerance.
    pub(super) fn was_founded_on_copies(&self, epoch: &Epoch, branch: &Branch) -> bool {
        let is_copy =
            |it: &Account| it.origin.copied.iter().any(|&(id, _)| id != epoch.id && epoch.descends_from(id));
        let was_absent = |it: &Account| {
            it.epoch.is_some_and(|(history, ..)| history == epoch.history) && !it.may_have_founded(epoch)
        };
        // Had they been there, a commit that half of the voters have in their logs would have been taken over.
        let has_missed_commit =
            || self.missed_commit(epoch).is_some_and(|(_, holders)| 2 * holders.len() >= epoch.voters.len());
        branch.witness.is_none()
            && !self.ranks(is_copy).is_empty()
            && (self.voters_of(epoch, was_absent).len() > epoch.voters.len() / 2 || has_missed_commit())
    }

    /// Whether another epoch has all commits that `epoch` has, or may have.
    pub(super) fn is_dispensable(&self, epoch: &Epoch, Branch { memory, .. }: &Branch) -> bool {
        let commits =
            [&memory.heard, &memory.tail.ledger].map(|ledger| CommitId::last_in(ledger, epoch.history));
        self.epochs().any(|(other, branch)| {
            other.id != epoch.id && commits.iter().flatten().all(|&it| branch.memory.has(it))
        })
    }

    /// A scatter that `epoch` lacks, and the voters that have it in the log of another, if a voter of `epoch` is a copy
    /// from before it. No scatter is logged until every rank has stored it, so that voter is not the store that voted.
    fn missed_commit(&self, epoch: &Epoch) -> Option<(Round, Vec<Rank>)> {
        self.epochs().filter(|(other, _)| other.id != epoch.id).find_map(|(other, Branch { memory, .. })| {
            let last = memory.tail.ledger.kept().last().filter(|it| it.epoch == other.id)?;
            let commit = CommitId { round: last.round, epoch: other.id, history: other.history };
            let has = |it: &Account, id| it.epoch.is_some_and(|(.., own)| own == id);
            let is_earlier =
                |&(id, reached): &(EpochId, Round)| other.descends_from(id) && reached < last.round;
            let copies =
                self.voters_of(epoch, |it| has(it, epoch.id) && it.origin.copied.iter().any(is_earlier));
            let holders = self.voters_of(epoch, |it| has(it, other.id) && it.logged >= last.round);
            (!copies.is_empty() && !holders.is_empty() && !epoch.has_inherited(commit))
                .then_some((last.round, holders))
        })
    }

    /// Such a scatter, if the job would go on from `epoch` with no commit of its own, and the voters whose stores hide
    /// its outcome. Too few logs have it to show that it was decided, and the stores that voted may have been the rest.
    pub(super) fn commit_in_doubt(&self, epoch: &Epoch) -> Option<(Round, Vec<Rank>)> {
        let (round, _) = self.missed_commit(epoch)?;
        let (_, branch) = self.epochs().find(|(it, _)| it.id == epoch.id)?;
        (branch.witness.is_none() && self.is_dispensable(epoch, branch))
            .then(|| (round, self.voters_of(epoch, |it| it.epoch.is_some_and(|(.., id)| id == epoch.id))))
    }
}
