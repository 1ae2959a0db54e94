//! Epochs that were founded on copies of the job's stores, as when a backup is tested by starting a program on it.
//!
//! Such an epoch has a greater number than the job's own, and descends from it. If one host is later restored from that
//! backup, all other stores look old. So a store remembers in which epochs it was copied, and how far it had come.

use super::ancestry::{Account, Branch};
use super::{CommitId, Epoch, Fence, Memory, RecoveryState};
use crate::history::epoch_config::MAX_ANCESTORS;
use coscatter_base::{EpochId, MemberInfo, Rank, Round, Stop};
use serde::{Deserialize, Serialize};

/// One for each epoch that the last records, and for itself. Each test of a backup can add one, and the first shows the fork.
const MOST_COPIES: usize = MAX_ANCESTORS + 1;

/// What a store knows of having been copied or moved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin {
    /// Against the process that stored its last epoch.
    pub fence: Fence,
    /// The last epochs in which it was, the latest first. Each has the last round that the copy had heard of or stored.
    pub copied: Vec<(EpochId, Round)>,
}

impl Origin {
    /// The store has turned out to be a copy. It has this `memory`, and its blocks have `labels`.
    pub fn note_copy(&mut self, memory: &Memory, labels: &[Memory]) {
        let Some(epoch) = &memory.epoch else { return };
        let decided = memory.heard.decided().max(memory.tail.commit_state.decided());
        let reached = labels.iter().map(|label| label.heard.decided().next()).fold(decided, Round::max);
        self.note(epoch.id, reached);
    }

    /// The store goes from `memory` to the epoch `next`. A copy that skips the parent of that was a copy in the parent too.
    pub fn note_next(&mut self, memory: &Memory, next: &Epoch) {
        let own = memory.epoch.as_ref().filter(|own| own.id != next.id && next.descends_from(own.id));
        if let Some((reached, parent)) =
            own.and_then(|own| self.copied_in(own.id)).zip(next.ancestors.first())
        {
            self.note(parent.id, reached);
        }
    }

    fn note(&mut self, epoch: EpochId, reached: Round) {
        self.copied.retain(|&(id, _)| id != epoch);
        self.copied.insert(0, (epoch, reached));
        self.copied.truncate(MOST_COPIES);
    }

    /// How far it had come, if it was copied in `epoch`.
    pub(super) fn copied_in(&self, epoch: EpochId) -> Option<Round> {
        self.copied.iter().find(|&&(id, _)| id == epoch).map(|&(_, reached)| reached)
    }

    /// `epoch` with only the ancestors that this store has had to itself. The original may still serve an earlier one.
    pub fn since_copy(&self, mut epoch: Epoch) -> Epoch {
        let shared = epoch.ancestors.iter().position(|it| self.copied.iter().any(|&(id, _)| id == it.id));
        epoch.ancestors.truncate(shared.unwrap_or(usize::MAX));
        epoch
    }
}

impl RecoveryState {
    /// If every store that has `epoch` was copied just where that leaves the line of `other`: the least that any had reached.
    ///
    /// A copy that went on to a later epoch of that line was the job's store, and no test of a backup has an original.
    fn forked_on_copies(&self, epoch: &Epoch, other: &Epoch) -> Option<Round> {
        let fork = epoch.lineage().find(|&id| other.descends_from(id)).filter(|&id| id != epoch.id)?;
        let stores = self.accounts.iter().filter(|(it, _)| it.has(epoch));
        stores.map(|(it, _)| it.origin.copied_in(fork)).min()?
    }

    /// Whether `epoch` was founded without the stores that the job has, and copies can explain that.
    ///
    /// The only other explanations are that most voters' disks were old, or that half of the voters are replaced processes.
    pub(super) fn was_founded_on_copies(&self, epoch: &Epoch, branch: &Branch) -> bool {
        let is_half = |voters: Vec<Rank>| 2 * voters.len() >= epoch.voters.len();
        let has_other = |it: &Account| {
            it.epoch.is_some_and(|(history, _, id)| history == epoch.history && id != epoch.id)
        };
        // A running process may have promised a greater number since. But it has stored each epoch that has begun, or awaits it.
        let runs_apart =
            |it: &Account| has_other(it) && it.running.is_some() && !self.promised_logs.contains(&epoch.id);
        let was_absent = |it: &Account| runs_apart(it) || (has_other(it) && !it.may_have_founded(epoch));
        // Had half of the voters been there, it would have taken over what they have logged, and all that most had saved.
        let has_missed_outcomes = self.epochs().any(|(other, Branch { memory, .. })| {
            let holders = self.voters_of(epoch, |it| has_other(it) && it.has(other));
            memory.heard.saved() > branch.memory.tail.commit_state.decided() && is_half(holders)
        });
        branch.witness.is_none()
            && self.epochs().any(|(other, _)| self.forked_on_copies(epoch, other).is_some())
            && (self.voters_of(epoch, was_absent).len() > epoch.voters.len() / 2
                || is_half(self.voters_of(epoch, runs_apart))
                || has_missed_outcomes
                || self.missed_commit(epoch).is_some_and(|(_, holders)| is_half(holders)))
    }

    /// From the recovery state of *all* ranks: the loss of the log, if an epoch that passes for a test's is the job's own.
    ///
    /// The labels of a store that has lost its state show an earlier epoch, as the stores of a job with a tested backup
    /// do. But then that epoch has lost most of its voters too, and the stores that have the later one are not to blame.
    pub fn mistaken_for_a_test(&self, member_infos: &[MemberInfo]) -> Option<Stop> {
        let most_lost = |(epoch, branch): (&Epoch, &Branch)| {
            let lost = self.lost_voters(epoch, &branch.memory, member_infos);
            (lost.len() > epoch.voters.len() / 2).then_some(lost)
        };
        let chosen = self.choose().filter(|&it| !self.is_running() && most_lost(it).is_some())?.0;
        let is_aside = |&(epoch, branch): &(&Epoch, &Branch)| {
            epoch.number > chosen.number
                && epoch.descends_from(chosen.id)
                && self.was_founded_on_copies(epoch, branch)
        };
        let last = self.epochs().filter(is_aside).max_by_key(|(it, _)| (it.number, it.id))?;
        let voters = most_lost(last)?.iter().map(|rank| rank.0).collect();
        Some(Stop::LogLost { round: last.1.memory.heard.decided().next(), voters })
    }

    /// Whether no commit of `epoch` is dropped in silence if the job goes on from another: that has it too, or a store
    /// has given it, and so stops as forked.
    pub(super) fn is_dispensable(&self, epoch: &Epoch, Branch { memory, .. }: &Branch) -> bool {
        let is_safe = |commit: CommitId| {
            self.epochs().any(|(other, branch)| other.id != epoch.id && branch.memory.has(commit))
                || !self.ranks(|it| it.given.contains(&commit)).is_empty()
        };
        [&memory.heard, &memory.tail.commit_state]
            .into_iter()
            .filter_map(|it| CommitId::last_in(it, epoch.history))
            .all(is_safe)
    }

    /// A scatter that `epoch` lacks, and the voters that have it in the log of another, if `epoch` was founded on copies,
    /// one of them from before it. No scatter is logged until every rank has stored it, so that is not the store that voted.
    fn missed_commit(&self, epoch: &Epoch) -> Option<(Round, Vec<Rank>)> {
        self.epochs().filter(|(other, _)| other.id != epoch.id).find_map(|(other, Branch { memory, .. })| {
            let last = memory.tail.commit_state.kept().last().filter(|it| it.epoch == other.id)?;
            let commit = CommitId { round: last.round, epoch: other.id, history: other.history };
            let is_earlier = self.forked_on_copies(epoch, other)? < last.round;
            let holders = self.voters_of(epoch, |it| it.has(other) && it.logged >= last.round);
            (is_earlier && !holders.is_empty() && !epoch.has_inherited(commit))
                .then_some((last.round, holders))
        })
    }
}
