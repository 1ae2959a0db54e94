//! A commit in a voter's log is dropped only on proof that it was never decided.
//!
//! The chosen epoch may have been founded apart from the job, as by a program that was started on a snapshot. Its number
//! then says nothing about the logs that it never saw. What does is Raft's leader completeness: a log that ends in a
//! later term than an entry has that entry, if it was decided by then. And had it been decided later, a log with that
//! later term would be among those that remain.
//!
//! Invariant: within the tolerance of the log, no epoch is adopted that lacks a decided commit, however it was founded.

use super::ancestry::{Account, Branch};
use super::{Ancestor, CommitId, Epoch, Memory, RecoveryState, Tail};
use coscatter_base::{CommitState, Fault, Outcome, Round, Stop};

impl RecoveryState {
    /// Why the job cannot go on from the chosen epoch, if that lacks an outcome which may have been decided.
    pub(super) fn dispute(&self) -> Option<Stop> {
        // A running process that has stored it has seen the job found it.
        let (epoch, Branch { memory, .. }) = self.choose().filter(|(_, it)| !it.has_live_witness)?;
        let others = self.epochs().filter(|&other| other.0.id != epoch.id && !self.is_outvoted(other, epoch));
        // A resize that was cut short has told nobody anything, and the job has gone on from a majority that it needed.
        let others = others.filter(|(it, _)| {
            it.joint.is_empty() || it.history != epoch.history || it.number >= epoch.number
        });
        let ours = &memory.tail.commit_state;
        let disputes = others.filter_map(|(other, Branch { memory: theirs, .. })| {
            let is_held = |&round: &Round| {
                let holders = self.ranks(|it| it.has(other) && it.logged >= round);
                holders.into_iter().any(|rank| epoch.has_voter(rank) || other.has_voter(rank))
            };
            let commit = lacking_commit((epoch, ours), (other, &theirs.tail)).filter(is_held);
            let round = commit.or_else(|| lacking_failure((epoch, ours), (other, theirs)))?;
            Some((round, self.ranks(|it| it.has(other))))
        });
        let (round, logged) = disputes.max()?;
        let later = Some(ours.last_commit()).filter(|&own| own >= round);
        Some(Stop::Disputed { round, logged, lacking: self.ranks(|it| it.has(epoch)), later })
    }

    /// Whether most voters have left `other` behind as the `chosen` epoch has. They are more than may be on bad disks.
    ///
    /// A start that is killed leaves its epoch on only some stores. The rest have promised it, or have an epoch between the two.
    fn is_outvoted(&self, (other, theirs): (&Epoch, &Branch), chosen: &Epoch) -> bool {
        let lacks = |(epoch, branch): &(&Epoch, &Branch)| {
            let ours = (*epoch, &branch.memory.tail.commit_state);
            (epoch.history == other.history && epoch.number > other.number)
                && lacking_commit(ours, (other, &theirs.memory.tail)).is_some()
        };
        let later = Vec::from_iter(self.epochs().filter(lacks).map(|(it, _)| it).chain([chosen]));
        let has_left = |it: &Account| it.tenure.has(chosen.id) || later.iter().any(|epoch| it.has(epoch));
        // A start apart from the job may have had other voters.
        [chosen, other].iter().all(|of| self.voters_of(of, has_left).len() > of.voters.len() / 2)
    }
}

/// The last commit in the `tail` of the log of `other`, unless `epoch` has it or proves that it was never decided.
fn lacking_commit(
    (epoch, commit_state): (&Epoch, &CommitState),
    (other, tail): (&Epoch, &Tail),
) -> Option<Round> {
    let commit = CommitId::last_in(&tail.commit_state, other.history)?;
    let is_inherited = commit.epoch != other.id;
    // An epoch decides all that it inherits just by beginning, which no term of its ancestor's log can rule out.
    let term = if is_inherited { Ancestor::EVERY_TERM - 1 } else { tail.position.0 };
    let is_settled = CommitId::last_in(commit_state, epoch.history) == Some(commit)
        || (commit.epoch == epoch.id && commit.round <= commit_state.last_commit())
        || (is_inherited && epoch.descends_from(other.id))
        || epoch.ancestor(commit.epoch).is_some_and(|it| commit.round <= it.last_commit || term < it.term);
    (!is_settled).then_some(commit.round)
}

/// The last round that most voters of `other` have saved, if `commit_state` lacks an outcome up to that, or has another.
///
/// Only a job that goes on by a witness's word may forget a failure. And a later epoch is passed over only for cause.
fn lacking_failure(
    (epoch, commit_state): (&Epoch, &CommitState),
    (other, theirs): (&Epoch, &Memory),
) -> Option<Round> {
    let (Memory { tail, heard, .. }, round) = (theirs, theirs.heard.decided());
    let is_earlier = other.history == epoch.history && other.number <= epoch.number;
    // With an empty log it may never have begun. That excuses the lack of its last failures, but no commit in their place.
    let has_begun = tail.position > (0, 0);
    let is_contradicted = round <= commit_state.decided() && !commit_state.extends(heard);
    let is_witnessed = epoch.ancestor(other.id).is_some_and(|it| it.term == Ancestor::EVERY_TERM);
    let known = |it: &CommitState| it.outcome(round).filter(|it| *it != Outcome::Failed(Fault::Forgotten));
    let is_retold = known(commit_state).zip(known(heard)).is_some_and(|(ours, theirs)| ours != theirs);
    let is_lacking = is_contradicted || (has_begun && (is_retold || round > commit_state.decided()));
    (is_earlier && heard.saved() == round && !is_witnessed && is_lacking).then_some(round)
}
