//! What ranks remember of the log, and the rule by which a new epoch takes it over.
//!
//! The rule is a pure function, so that the model check runs this very code. `ancestry` chooses whose log it is.

mod ancestry;
mod custody;
mod disputes;
mod origin;
mod quorums;
mod release;
mod resize;
mod voters;

pub use super::epoch_config::{Ancestor, CommitId, Epoch, EpochConfig, Quorum};
pub use super::handover::Handover;
use ancestry::{Account, Branch, Close};
use coscatter_base::{
    CommitState, Durability, EpochId, Fault, JobConfig, LostStores, MemberInfo, Outcome, Rank, Record, Round,
    Stop,
};
pub use custody::{Blocks, Custody, Tenure};
pub use origin::{Alias, Fence, Origin, Timeline};
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;

/// The end of a voter's log, decided or not. Each entry is a whole commit state, so the last says it all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tail {
    /// The term and the index of the last entry.
    pub position: (u64, u64),
    /// The commit state, if every entry is decided as it stands.
    pub commit_state: CommitState,
}

/// What one rank remembers. It is saved when an epoch is founded, for each commit, and by a voter for each entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Memory {
    /// The greatest number that has been proposed for an epoch.
    pub promised: u64,
    /// The last epoch that it stored.
    pub epoch: Option<Epoch>,
    /// Its log of that epoch. A rank that is no voter has the epoch's first commit state here.
    pub tail: Tail,
    /// What it knows to be decided.
    pub heard: CommitState,
    /// The last commit that its caller may have been given. An epoch config's last one counts only once its epoch has begun.
    pub given: Option<CommitId>,
}

impl Memory {
    /// The memory of a rank that has just stored `epoch_config`.
    pub fn of(epoch_config: &EpochConfig) -> Memory {
        let (epoch, commit_state) = (epoch_config.epoch.clone(), epoch_config.commit_state.clone());
        let tail = Tail { position: (0, 0), commit_state: commit_state.clone() };
        Memory { promised: epoch.number, epoch: Some(epoch), tail, heard: commit_state, given: None }
    }

    /// Takes in `epoch_config`. A later epoch may have been promised already.
    pub fn install(&mut self, epoch_config: &EpochConfig) {
        let promised = self.promised.max(epoch_config.epoch.number);
        *self = Memory { promised, given: self.given, ..Memory::of(epoch_config) };
    }

    /// Its caller is about to be told all that it has heard. True if that has a new commit.
    pub fn give(&mut self) -> bool {
        let last = self.epoch.as_ref().and_then(|epoch| CommitId::last_in(&self.heard, epoch.history));
        std::mem::replace(&mut self.given, last) != last
    }

    /// What a process remembers when it starts, from its saved state and the labels of its blocks.
    ///
    /// Labels that tell of another line of epochs are given apart, one for each epoch. So are those of an epoch that
    /// the state has not promised: the state is then an old one, and must not pass for current.
    pub fn recall(saved: Option<Memory>, mut labels: Vec<Memory>) -> (Memory, Vec<Memory>) {
        let promised = saved.as_ref().map_or(u64::MAX, |saved| saved.promised);
        let (mut own, mut apart) = (saved.unwrap_or_default(), Vec::<Memory>::new());
        labels.sort_by_key(Memory::age);
        for label in labels {
            if label.age().is_none_or(|(number, _)| number <= promised) && label.follows(&own) {
                own.absorb(label);
            } else if let Some(last) = apart.last_mut().filter(|last| last.age() == label.age()) {
                last.absorb(label);
            } else if !own.follows(&label) {
                apart.push(label);
            }
        }
        (own, apart)
    }

    /// Whether it is of the epoch of `other`, or of a descendant that has all that `other` has given.
    fn follows(&self, other: &Memory) -> bool {
        let Some(theirs) = &other.epoch else { return true };
        let has_all = || self.age() == other.age() || other.given.is_none_or(|given| self.has(given));
        self.epoch.as_ref().is_some_and(|ours| ours.descends_from(theirs.id)) && has_all()
    }

    /// The last commit that it has heard for good. Stores before format 5 did not record that as `given`.
    pub fn last_known_commit(&self) -> Option<CommitId> {
        let has_begun =
            self.tail.position != (0, 0) || self.heard.decided() > self.tail.commit_state.decided();
        self.given.or(CommitId::last_in(&self.heard, self.epoch.as_ref()?.history).filter(|_| has_begun))
    }

    /// Whether it has heard of any commit, or has logged one.
    pub fn has_any_commit(&self) -> bool {
        self.heard.last_commit().max(self.tail.commit_state.last_commit()) > Round(0)
    }

    /// Whether `commit` is among those that it knows to be decided.
    pub fn has(&self, commit: CommitId) -> bool {
        let Some(epoch) = &self.epoch else { return false };
        match self.heard.outcome(commit.round) {
            Some(Outcome::Committed(Record { epoch, .. }) | Outcome::Gathered(epoch)) => {
                epoch == commit.epoch
            }
            Some(Outcome::Checkpointed(checkpoint)) => checkpoint.epoch == commit.epoch,
            Some(Outcome::Closed | Outcome::Failed(_)) => false,
            None if commit.epoch == epoch.id => commit.round <= self.heard.last_commit(),
            None => epoch.has_inherited(commit),
        }
    }

    /// Whether `epoch` of the same job was founded without this memory's promise.
    pub fn has_missed(&self, epoch: &Epoch) -> bool {
        self.promised < epoch.number && self.epoch.as_ref().is_some_and(|own| own.history == epoch.history)
    }

    /// The last commit that it has given, if `later` is a later epoch of the same job, and lacks it.
    pub fn lost_by(&self, later: &Epoch) -> Option<CommitId> {
        let own = self.epoch.as_ref()?;
        let is_later = later.history == own.history && later.number >= own.number && later.id != own.id;
        self.given.filter(|&commit| is_later && commit.epoch != later.id && !later.has_inherited(commit))
    }

    fn age(&self) -> Option<(u64, EpochId)> {
        self.epoch.as_ref().map(|epoch| (epoch.number, epoch.id))
    }

    /// Keeps the newest of each thing that either remembers. One of the two follows the other.
    fn absorb(&mut self, other: Memory) {
        let (promised, given) = (self.promised.max(other.promised), self.given.max(other.given));
        match self.age().cmp(&other.age()) {
            Ordering::Less => *self = other,
            Ordering::Equal => {
                if other.epoch.as_ref().is_some_and(|begun| begun.joint.is_empty()) {
                    self.epoch = other.epoch;
                }
                if other.tail.position > self.tail.position {
                    self.tail = other.tail;
                }
                if other.heard.progress() > self.heard.progress() {
                    self.heard = other.heard;
                }
            }
            Ordering::Greater => {}
        }
        (self.promised, self.given) = (promised, given);
    }
}

/// What some rank has been told, and holds for the whole start.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Proviso {
    /// `COSCATTER_RESIZE`.
    Resize,
    /// `COSCATTER_LOST`.
    DoWithout(LostStores),
}

/// What some ranks know together. Nothing is chosen on the way up the tree, so the order of merging does not matter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecoveryState {
    /// One for each epoch that is the last that some rank remembers. Usually there are one or two.
    branches: Vec<Branch>,
    /// What ranks say of themselves, each with the ranks that say it.
    accounts: Vec<(Account, Vec<Rank>)>,
    /// Some ranks that have not been in any epoch since they started.
    fresh: Vec<Rank>,
    /// Owner and holder of each copy that is not where the new roster would put it.
    extra_replicas: Vec<(Rank, Rank)>,
    /// For each voter whose log still works: its epoch.
    logs: Vec<EpochId>,
    /// The same for the logs that voters will keep, if they hear that those epochs have begun.
    promised_logs: Vec<EpochId>,
    /// The epochs of the very processes on the roll, which each of these ranks serves or has promised.
    shared: Vec<EpochId>,
    provisos: Vec<Proviso>,
    /// The stores that no rank has as its own, each with the number under which it is counted like one.
    annexed: Vec<(Rank, u64)>,
    /// The ranks whose stores were once copies.
    aliases: Vec<(Rank, Alias)>,
}

impl RecoveryState {
    /// The recovery state of one rank. `last_yes` is given if this process stored the epoch that it remembers,
    /// or the one that did has left its word.
    pub fn of(
        rank: Rank,
        memory: Memory,
        last_yes: Option<Round>,
        fresh: bool,
        extra_replica_owners: &[Rank],
    ) -> RecoveryState {
        let decided = memory.heard.decided().max(memory.tail.commit_state.decided());
        let account = Account {
            promised: memory.promised,
            given: Vec::from_iter(memory.given),
            epoch: memory.epoch.as_ref().map(|it| (it.history, it.number, it.id)),
            decided,
            logged: memory.tail.commit_state.last_commit(),
            has_closed: memory.tail.commit_state.is_closed(),
            stored: decided.next(),
            ..Account::default()
        };
        RecoveryState {
            branches: Vec::from_iter(Branch::of(memory, last_yes)),
            accounts: vec![(account, vec![rank])],
            fresh: Vec::from_iter(fresh.then_some(rank)),
            extra_replicas: extra_replica_owners.iter().map(|&owner| (owner, rank)).collect(),
            ..RecoveryState::default()
        }
    }

    /// The recovery state of a rank whose store also has the labels that [`Memory::recall`] has given apart, may be a copy,
    /// and has no block after the round `stored`.
    pub fn with_store(mut self, labels: &[Memory], origin: Origin, stored: Option<Round>) -> RecoveryState {
        for (account, _) in &mut self.accounts {
            (account.origin, account.stored) = (origin, stored.unwrap_or_default());
            // A promise alone may be of a start that was refused, and ties a store to no job.
            account.origin.timeline = origin.timeline.filter(|_| account.epoch.is_some());
            account.given.extend(labels.iter().filter_map(|label| label.given));
        }
        labels.iter().filter_map(|label| Branch::of(label.clone(), None)).for_each(|it| self.add_branch(it));
        self
    }

    /// The recovery state of a process that has begun `epoch`, if any, and the last round in which it has agreed to close.
    pub fn running(mut self, epoch: Option<&Epoch>, last_close: Option<Round>) -> RecoveryState {
        let last_close = last_close.map(|round| Close { round, term: None });
        for (account, _) in &mut self.accounts {
            (account.running, account.last_close) = (epoch.map(|it| (it.history, it.id)), last_close);
        }
        self
    }

    /// The recovery state of a process whose last yes, if `is_inherited`, is only the word that its predecessor has left.
    pub fn inheriting(mut self, is_inherited: bool) -> RecoveryState {
        self.branches.iter_mut().for_each(|it| it.has_live_witness &= !is_inherited);
        self
    }

    /// The recovery state of a running process that has also appended its close to the log in `term`, if in any.
    pub fn closing(mut self, term: Option<u64>) -> RecoveryState {
        self.accounts.iter_mut().flat_map(|(it, _)| &mut it.last_close).for_each(|close| close.term = term);
        self
    }

    /// The recovery state of a rank that still serves the log of `epoch`, if of any.
    pub fn serving(self, epoch: Option<EpochId>) -> RecoveryState {
        RecoveryState { logs: Vec::from_iter(epoch), ..self }
    }

    /// The recovery state of a rank that has promised these epochs, and is a voter in them.
    pub fn awaiting(self, epochs: impl Iterator<Item = EpochId>) -> RecoveryState {
        RecoveryState { promised_logs: epochs.collect(), ..self }
    }

    /// The recovery state of a rank that serves or has promised these epochs, which have the very processes on the roll.
    pub fn sharing(self, epochs: impl Iterator<Item = EpochId>) -> RecoveryState {
        RecoveryState { shared: epochs.collect(), ..self }
    }

    /// The number for the next epoch.
    pub fn next_number(&self) -> u64 {
        let by_ranks = self.accounts.iter().map(|(account, _)| account.promised);
        by_ranks.chain(self.branches.iter().map(|it| it.memory.promised)).max().unwrap_or(0).saturating_add(1)
    }

    /// The epoch that the job goes on from.
    pub fn last_epoch(&self) -> Option<&Epoch> {
        self.choose().map(|(epoch, _)| epoch)
    }

    /// The newest that is known of that epoch's log, decided or not.
    pub fn last_commit_state(&self) -> Option<&CommitState> {
        let Memory { tail, heard, .. } = &self.choose()?.1.memory;
        Some(if tail.commit_state.extends(heard) { &tail.commit_state } else { heard })
    }

    /// From the recovery state of *all* ranks: whether the last epoch has all their processes, so that no other is needed.
    pub fn has_epoch_for_all(&self) -> bool {
        self.last_epoch().is_some_and(|epoch| self.shared.contains(&epoch.id))
    }

    /// The number of the last epoch and the entry that named it, if a voter still waits for that, and its log is empty.
    ///
    /// A rank stores a pending config only once that entry is decided, and the pending config's first commit state is that entry.
    pub fn naming_entry(&self) -> Option<(u64, CommitState)> {
        let (epoch, Branch { memory: Memory { tail, .. }, .. }) = self.choose()?;
        let is_awaited = tail.position == (0, 0) && self.promised_logs.contains(&epoch.id);
        is_awaited.then(|| (epoch.number, tail.commit_state.naming(epoch.id)))
    }

    /// Adds the recovery state of other ranks.
    pub fn merge(&mut self, other: RecoveryState) {
        other.branches.into_iter().for_each(|branch| self.add_branch(branch));
        for (account, ranks) in other.accounts {
            match self.accounts.iter_mut().find(|(known, _)| *known == account) {
                Some((_, known)) => known.extend(ranks),
                None => self.accounts.push((account, ranks)),
            }
        }
        self.logs.extend(other.logs);
        unite(&mut self.provisos, other.provisos);
        self.annexed.extend(other.annexed);
        self.aliases.extend(other.aliases);
        self.promised_logs.extend(other.promised_logs);
        self.shared.retain(|epoch| other.shared.contains(epoch));
        self.extra_replicas.extend(other.extra_replicas);
        self.fresh.extend(other.fresh);
        self.fresh.sort();
        self.fresh.truncate(Fault::MAX_LISTED);
    }

    fn add_branch(&mut self, branch: Branch) {
        match self.branches.iter_mut().find(|known| known.memory.age() == branch.memory.age()) {
            Some(known) => {
                known.witness = known.witness.into_iter().chain(branch.witness).min();
                known.has_live_witness |= branch.has_live_witness;
                unite(&mut known.successors, branch.successors);
                known.given_up.extend(branch.given_up);
                known.memory.absorb(branch.memory);
            }
            None => self.branches.push(branch),
        }
    }

    /// Whether most voters of `epoch` serve its log, or will once they hear that it has begun.
    fn has_working_log(&self, epoch: &Epoch) -> bool {
        self.logs.iter().chain(&self.promised_logs).filter(|&&id| id == epoch.id).count()
            > epoch.voters.len() / 2
    }

    /// From the recovery state of *all* ranks, sealed or not: the way to `next`, if most voters still serve the last log.
    ///
    /// `named` is the epoch that a decided entry names, if that entry goes down with the order to promise.
    pub fn handover(&self, next: Epoch, named: Option<EpochId>) -> Option<Handover> {
        let old = self.last_epoch()?;
        // A voter that has begun an epoch tells the others, and so does that entry.
        let will_hear = self.logs.contains(&old.id) || named == Some(old.id);
        (will_hear && self.has_working_log(old)).then(|| Handover {
            from: old.id,
            to: next.after(old, Round(0), Ancestor::EVERY_TERM),
            fresh: self.fresh.clone(),
            extra_replicas: self.extra_replicas.clone(),
        })
    }

    /// Whether the log of `old` ends with a close that no process, dead or alive, can have heard.
    ///
    /// The leader that appended it is running, and has not. A later leader would have needed an entry of its own term in
    /// the log of a running voter. This asks no restarted voter's disk, which may be an old one.
    fn has_unheard_close(&self, old: &Epoch, Memory { tail, heard, .. }: &Memory) -> bool {
        let has_begun = |it: &Account| it.running.is_some_and(|(_, id)| id == old.id);
        let survivors = self.ranks(has_begun).into_iter().filter(|&it| old.has_voter(it)).count();
        let appended = Close { round: tail.commit_state.decided(), term: Some(tail.position.0) };
        tail.commit_state.is_closed()
            && tail.commit_state.decided() == heard.decided().next()
            && old.voters.len() - survivors <= old.voters.len() / 2
            && !self.ranks(|it| has_begun(it) && it.last_close == Some(appended)).is_empty()
    }

    /// From the recovery state of *all* ranks, if no log works: the running processes, if the job may have closed unheard.
    ///
    /// The newcomers may then be the next run of the program, which must get neither their history nor their writes.
    pub fn stragglers(&self, member_infos: &[MemberInfo]) -> Option<(Vec<Rank>, Stop)> {
        let (old, Branch { memory, .. }) = self.choose()?;
        let Memory { tail, heard, .. } = memory;
        let round = if heard.is_closed() { heard.decided() } else { heard.decided().next() };
        let is_logged =
            [&tail.commit_state, heard].iter().any(|it| it.outcome(round) == Some(Outcome::Closed))
                && !self.has_unheard_close(old, memory);
        // The processes whose stores were copied may only hang, and close the job when they wake.
        let lost = self.lost_voters(old, memory, member_infos);
        let may_be_lost =
            lost.len() + self.unfenced_voters(old, &lost, Fence::Moved).len() > old.voters.len() / 2;
        // No close goes through without every rank's call.
        let closing = self.ranks(|it| it.running.is_some());
        let have_all_called = self
            .ranks(|it| it.running.is_some() && it.last_close.is_none_or(|it| it.round != round))
            .is_empty();
        (!closing.is_empty() && have_all_called && (is_logged || may_be_lost))
            .then_some((closing, Stop::MayHaveClosed { round }))
    }

    /// [`adopt`](Self::adopt) for voters that are in their places, or else lost.
    fn adopt_in_place(
        &self,
        job_config: &JobConfig,
        member_infos: &[MemberInfo],
        next: Epoch,
        trusting: bool,
    ) -> Result<EpochConfig, Stop> {
        let extra_replicas = self.extra_replicas.clone();
        if let Some((_, stop)) = self.outsiders() {
            return Err(stop);
        }
        let Some((old, Branch { memory, witness, .. })) = self.choose() else {
            return Ok(EpochConfig { epoch: next, commit_state: CommitState::default(), extra_replicas });
        };
        let heard = &memory.heard;
        // That close fails, like one that was never logged. Adopted, it would leave the restarted ranks without a job.
        let tail = if self.has_unheard_close(old, memory) { heard } else { &memory.tail.commit_state };
        let lost = if trusting { Vec::new() } else { self.lost_voters(old, memory, member_infos) };
        let meets_every_majority = lost.len() <= old.voters.len() / 2;
        // A log that lacks what somebody heard has come from an old disk.
        let is_current = tail.extends(heard);
        // But the last that were heard may be vetoes that failing disks acknowledged unsaved. Whoever has voted for a
        // commit after them has heard otherwise: see `may_vote_yes`.
        let lacks_only_the_unsaved = heard.is_vetoed(heard.decided())
            && tail.outcome(heard.decided()) != heard.outcome(heard.decided())
            && (heard.saved()..=heard.decided().next()).contains(&tail.decided())
            && heard.has_only_vetoes_after(tail.decided())
            && tail.has_commits_of(heard);
        // Nothing commits without every rank's yes, so nothing has committed after a witness's last.
        let is_witnessed = witness.is_some_and(|last_yes| last_yes <= heard.decided());

        // Old processes that have kept their locks may only hang. If they are a majority, they can commit the next round.
        let unfenced = |fence| {
            let ranks = self.unfenced_voters(old, &lost, fence);
            let are_most = meets_every_majority && lost.len() + ranks.len() > old.voters.len() / 2;
            (are_most && !is_witnessed).then_some(ranks)
        };
        if unfenced(Fence::Copied).is_some() {
            return Err(Stop::Copied { ranks: self.ranks(|it| it.origin.fence == Fence::Copied) });
        }
        // But a whole job that starts on the same folders must resume, on whatever machines.
        let may_go_on =
            witness.is_none() || !self.is_running() || self.is_closed_by_most(old, tail, member_infos);
        if let Some(ranks) = unfenced(Fence::Moved).filter(|_| !may_go_on) {
            return Err(Stop::Unfenced { ranks, round: heard.decided().next() });
        }

        let ranks = self.fresh.clone();
        let (mut commit_state, fault) = if meets_every_majority && is_current && !lacks_only_the_unsaved {
            (tail.resumed(), Fault::Restarted { ranks })
        } else if is_witnessed || (meets_every_majority && lacks_only_the_unsaved) {
            (heard.resumed(), Fault::Restarted { ranks })
        } else if job_config.durability == Durability::Bare {
            (heard.resumed(), Fault::HistoryLost { ranks })
        } else {
            // If enough are here, it is those that are old.
            let to_blame = old.voters.iter().filter(|(rank, _)| lost.contains(rank) != meets_every_majority);
            let voters = to_blame.map(|(rank, _)| rank.0).collect();
            return Err(Stop::LogLost { round: heard.decided().next(), voters });
        };
        if let Some(stop) = self.dispute().filter(|_| !trusting) {
            return Err(stop);
        }
        commit_state.fail_until(tail.decided().max(commit_state.decided()).next(), &fault);
        // A pending config that the log has named began with these outcomes too. A replaced process may have begun it, and wake.
        let pending_config = memory.tail.commit_state.successor().or(heard.successor());
        let term = |of_log| if is_witnessed { Ancestor::EVERY_TERM } else { of_log };
        let (last_commit, old_term) = (commit_state.last_commit(), term(memory.tail.position.0));
        let epoch = match pending_config {
            // No log of the pending config has been seen.
            Some(id) => next.after(
                &Epoch { id, ..old.clone() }.after(old, last_commit, old_term),
                last_commit,
                term(0),
            ),
            None => next.after(old, last_commit, old_term),
        };
        Ok(EpochConfig { epoch, commit_state, extra_replicas })
    }
}

fn unite<T: PartialEq>(known: &mut Vec<T>, mut more: Vec<T>) {
    more.retain(|it| !known.contains(it));
    known.extend(more);
}

/// A commit state with `outcome` as its next, if that is for `round`. The first record for a round wins.
pub fn extended(
    commit_state: &CommitState,
    round: Round,
    outcome: &Outcome,
    keep: u32,
) -> Option<CommitState> {
    (round == commit_state.decided().next() && commit_state.successor().is_none()).then(|| {
        let mut commit_state = commit_state.clone();
        commit_state.push(outcome.clone(), keep);
        commit_state
    })
}

/// Whether a voter that cannot save `tail` may acknowledge it: it adds at most a vetoed round to `decided`.
///
/// A rank voted no in that round, so no log can hold a commit of it, and nothing but the reason can be lost.
pub fn is_forgettable(decided: &CommitState, tail: &CommitState) -> bool {
    match tail.decided().0.checked_sub(decided.decided().0) {
        Some(0) => true,
        // One that expires rounds has their blocks deleted, so no log may bring them back.
        Some(1) => tail.is_vetoed(tail.decided()) && tail.kept().len() == decided.kept().len(),
        _ => false,
    }
}

/// Whether a rank that has `heard` this may vote yes in the next round.
///
/// A recovery excuses logs for lacking unsaved vetoes. If a commit could follow those, old disks would lose it unnoticed.
/// The wait ends whenever the commit could be decided, since that too must be saved by most voters.
pub fn may_vote_yes(heard: &CommitState) -> bool {
    heard.saved() == heard.decided()
}

/// Whether some voter must have saved `tail` before `outcome` may follow it.
///
/// A recovery fails one round beyond the newest saved log. A second unsaved failure would get its number used again.
pub fn needs_saved_tail(tail: &CommitState, outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Failed(fault) if fault.is_veto()) && tail.is_vetoed(tail.decided())
}
