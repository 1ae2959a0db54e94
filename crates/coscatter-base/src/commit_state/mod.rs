//! What has been decided: the state of the outcome log.

mod checkpoint;
mod gathers;
#[cfg(test)]
mod tests;

pub use checkpoint::{CheckpointRecord, CheckpointSpec};

use super::call::spec::Spec;
use super::fault::Fault;
use super::ids::{BlockId, EpochId, Rank, Round};
use gathers::{Extras, Gathers};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// How many runs of failures keep their reasons.
const REASONS_KEPT: usize = 24;

/// A committed scatter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    /// Its number.
    pub round: Round,
    /// The epoch in which its blocks were made.
    pub epoch: EpochId,
    /// What it computed.
    pub spec: Spec,
    /// How many ranks the job had then, and so how many blocks there are.
    #[serde(deserialize_with = "Rank::decode_count")]
    pub ranks: u32,
}

impl Record {
    /// The name of `owner`'s block of this round.
    pub fn block(&self, owner: Rank) -> BlockId {
        BlockId { round: self.round, epoch: self.epoch, owner }
    }
}

/// How a round ended.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    /// A scatter committed.
    Committed(Record),
    /// All ranks called `close`.
    Closed,
    /// Nothing was committed.
    Failed(Fault),
    /// A gather committed, in this epoch. It leaves nothing to keep.
    Gathered(EpochId),
    /// A checkpoint is to commit. Its record lasts only until the next one's, and an outcome must never change,
    /// so [`CommitState::outcome`] gives it as `Gathered`: a commit without an array.
    Checkpointed(Arc<CheckpointRecord>),
}

/// The outcomes of all rounds that anyone can still ask about, in bounded space.
///
/// A commit needs every rank's call, so a rank can lag only behind failures. Those need no room:
/// a round that is not in `kept`, nor among the gathers or closes, has failed, unless it is too old for them to say.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommitState {
    decided: Round,
    expired: Round,
    /// The rounds in which the job has closed. It can be resumed after each.
    closes: Vec<Round>,
    kept: Vec<Record>,
    /// First round, last round and reason of the latest runs of failures.
    reasons: Vec<(Round, Round, Fault)>,
    extras: Extras,
    /// How many of the last rounds were announced without word that most voters had saved them. 0 within the log.
    unsaved: u64,
    checkpoint: Option<Arc<CheckpointRecord>>,
}

impl CommitState {
    /// The one that an earlier release has stored. The arguments are its fields.
    pub fn upgraded(
        (decided, expired, unsaved): (Round, Round, u64),
        closes: Vec<Round>,
        kept: Vec<Record>,
        reasons: Vec<(Round, Round, Fault)>,
        successor: Option<EpochId>,
        (gathers, forgotten): (Vec<(Round, Round, EpochId)>, Round),
    ) -> CommitState {
        let extras = Extras { successor, gathers: Gathers::new(gathers, forgotten) };
        CommitState { decided, expired, closes, kept, reasons, extras, unsaved, checkpoint: None }
    }

    /// The last round with an outcome, or round 0.
    pub fn decided(&self) -> Round {
        self.decided
    }

    /// The last round that most voters are known to have saved. Failing disks acknowledge vetoes unsaved.
    pub fn saved(&self) -> Round {
        Round(self.decided.0.saturating_sub(self.unsaved))
    }

    /// Orders the announcements of one epoch. An outcome is announced again when more is known to be saved.
    pub fn progress(&self) -> (Round, Round) {
        (self.decided, self.saved())
    }

    /// This commit state as it is announced when most voters are known to have saved `round`.
    pub fn saved_until(self, round: Round) -> CommitState {
        CommitState { unsaved: self.decided.0.saturating_sub(round.0), ..self }
    }

    /// The last `keep` scatters that committed, oldest first.
    pub fn kept(&self) -> &[Record] {
        &self.kept
    }

    /// The last checkpoint.
    pub fn checkpoint(&self) -> Option<&Arc<CheckpointRecord>> {
        self.checkpoint.as_ref()
    }

    /// The scatters that can be read only because the last checkpoint names them, each once.
    pub fn pinned(&self) -> impl Iterator<Item = &Record> {
        let named = self.checkpoint.as_ref().map_or(&[][..], |checkpoint| &checkpoint.pinned);
        let is_first = move |&(at, record): &(usize, &Record)| !named[..at].contains(record);
        named.iter().enumerate().filter(is_first).map(|(_, it)| it).filter(|it| self.has_expired(it.round))
    }

    /// All scatters that can be read: the pinned ones, and then the kept ones.
    pub fn readable(&self) -> impl Iterator<Item = &Record> {
        self.pinned().chain(&self.kept)
    }

    /// All of `owner`'s blocks that must be on disks: those of the readable scatters, and of the last checkpoint.
    pub fn blocks_of(&self, owner: Rank) -> impl Iterator<Item = BlockId> {
        self.stored_rounds()
            .filter(move |(_, ranks)| owner.0 < *ranks)
            .map(move |(id, _)| BlockId { owner, ..id })
    }

    /// For each of those rounds: rank 0's block, and how many ranks the job had then.
    pub fn stored_rounds(&self) -> impl Iterator<Item = (BlockId, u32)> {
        let of_scatters = self.readable().map(|record| (record.block(Rank(0)), record.ranks));
        of_scatters.chain(self.checkpoint.as_ref().map(|it| (it.block(Rank(0)), it.ranks)))
    }

    /// The owners of all those blocks. After a resize they may be more than the job has ranks, or fewer.
    pub fn owners(&self) -> impl Iterator<Item = Rank> + use<> {
        (0..self.stored_rounds().map(|(_, ranks)| ranks).max().unwrap_or(0)).map(Rank)
    }

    /// Whether a block is among [those of](Self::blocks_of) its owner.
    pub fn keeps(&self, id: BlockId) -> bool {
        self.blocks_of(id.owner).any(|kept| kept == id)
    }

    /// The last scatter, gather or checkpoint that committed, or round 0.
    pub fn last_commit(&self) -> Round {
        self.kept.last().map_or(Round(0), |record| record.round).max(self.extras.gathers.last())
    }

    /// Whether the two have the same commits, whatever failures follow.
    pub fn has_commits_of(&self, other: &CommitState) -> bool {
        self.kept == other.kept && self.extras.gathers == other.extras.gathers
    }

    /// Whether the last round closed the job.
    pub fn is_closed(&self) -> bool {
        self.closes.last() == Some(&self.decided)
    }

    /// Whether `round` is older than all that are kept. It may still be [pinned](Self::pinned).
    pub fn has_expired(&self, round: Round) -> bool {
        round <= self.expired
    }

    /// The outcome of `round`, unless it is undecided or has expired.
    pub fn outcome(&self, round: Round) -> Option<Outcome> {
        if let Some(record) = self.readable().find(|record| record.round == round) {
            return Some(Outcome::Committed(*record));
        }
        if let Some(checkpoint) = self.checkpoint.as_ref().filter(|checkpoint| checkpoint.round == round) {
            return Some(Outcome::Gathered(checkpoint.epoch));
        }
        if round > self.decided || self.has_expired(round) {
            return None;
        }
        if self.closes.contains(&round) {
            return Some(Outcome::Closed);
        }
        if let Some(epoch) = self.extras.gathers.epoch_of(round) {
            return Some(Outcome::Gathered(epoch));
        }
        match self.reasons.iter().find(|(first, last, _)| (*first..=*last).contains(&round)) {
            Some((_, _, fault)) => Some(Outcome::Failed(fault.clone())),
            None => (round > self.extras.gathers.forgotten).then_some(Outcome::Failed(Fault::Forgotten)),
        }
    }

    /// Whether `round` is known to have failed by a rank's veto.
    pub fn is_vetoed(&self, round: Round) -> bool {
        matches!(self.outcome(round), Some(Outcome::Failed(fault)) if fault.is_veto())
    }

    /// Whether every failure after `round` whose reason is kept was a veto.
    pub fn has_only_vetoes_after(&self, round: Round) -> bool {
        self.reasons.iter().all(|(_, last, fault)| *last <= round || fault.is_veto())
    }

    /// The epoch to which the log has handed over.
    pub fn successor(&self) -> Option<EpochId> {
        self.extras.successor
    }

    /// This commit state as the last of its epoch: the next round fails, and `successor` decides the rest.
    pub fn ended(&self, successor: EpochId, fault: &Fault) -> CommitState {
        let mut commit_state = self.clone();
        commit_state.extras.successor = Some(successor);
        commit_state.fail_until(self.decided.next(), fault);
        commit_state
    }

    /// The last entry of the log that handed over to `epoch`, if this is that epoch's first commit state.
    pub fn naming(&self, epoch: EpochId) -> CommitState {
        CommitState { extras: Extras { successor: Some(epoch), ..self.extras.clone() }, ..self.clone() }
    }

    /// The same outcomes, for a new epoch to add to.
    pub fn resumed(&self) -> CommitState {
        CommitState { extras: Extras { successor: None, ..self.extras.clone() }, unsaved: 0, ..self.clone() }
    }

    /// Whether this commit state has all of `earlier`'s outcomes, as far as it still keeps them.
    pub fn extends(&self, earlier: &CommitState) -> bool {
        let expired = self.expired.max(earlier.expired);
        let common = |record: &&Record| record.round > expired && record.round <= earlier.decided;
        let (ours, theirs) = (&self.extras.gathers, &earlier.extras.gathers);
        let forgotten = expired.max(ours.forgotten).max(theirs.forgotten);
        self.decided >= earlier.decided
            && self.kept.iter().filter(common).eq(earlier.kept.iter().filter(common))
            && ours.between(forgotten, earlier.decided).eq(theirs.between(forgotten, earlier.decided))
    }

    /// Decides the next round, keeping the last `keep` scatters.
    pub fn push(&mut self, outcome: Outcome, keep: u32) {
        let round = self.decided.next();
        match outcome {
            Outcome::Closed => {
                self.closes.push(round);
                // One that is dropped has expired, and must not pass for a failure whose reason is forgotten.
                if self.closes.len() > REASONS_KEPT {
                    self.extras.gathers.forget(self.closes.remove(0));
                }
            }
            Outcome::Committed(record) => {
                self.kept.push(record);
                self.expire(keep);
            }
            // Only a kept scatter or a failure ends a run, so there is room as long as the failures have theirs.
            Outcome::Gathered(epoch) => {
                self.extras.gathers.push(round, epoch, 1 + keep as usize + REASONS_KEPT)
            }
            Outcome::Checkpointed(checkpoint) => {
                let epoch = self.checkpoint.insert(checkpoint).epoch;
                self.push(Outcome::Gathered(epoch), keep)
            }
            Outcome::Failed(fault) => {
                // A job that has resumed with a lower `keep` may need that room in order to commit at all.
                if matches!(fault, Fault::Disk { .. }) && self.kept.len() > keep as usize {
                    self.expire(keep);
                }
                self.fail_until(round, &fault)
            }
        }
        self.decided = round;
    }

    fn expire(&mut self, keep: u32) {
        while self.kept.len() > keep.max(1) as usize {
            self.expired = self.kept.remove(0).round;
        }
        self.reasons.retain(|(_, last, _)| *last > self.expired);
        self.closes.retain(|close| *close > self.expired);
        self.extras.gathers.expire(self.expired);
    }

    /// Fails every undecided round up to `round`, which is one of them.
    pub fn fail_until(&mut self, round: Round, fault: &Fault) {
        let previous = std::mem::replace(&mut self.decided, round);
        match self.reasons.last_mut() {
            Some((_, last, reason)) if *last == previous && reason == fault => *last = round,
            _ => self.reasons.push((previous.next(), round, fault.clone())),
        }
        // A lagging survivor must still hear of the last restart, to go back to its checkpoint.
        let last_restart = self.reasons.iter().rposition(|(_, _, fault)| fault.is_restart());
        for old in (0..self.reasons.len().saturating_sub(REASONS_KEPT)).rev() {
            if Some(old) != last_restart {
                self.reasons.remove(old);
            }
        }
    }
}
