//! Which epoch the job goes on from, when ranks remember different ones.
//!
//! Within the tolerance of the log that is the newest, and it has every commit. But histories can fork: by a restore from
//! a backup, by a replaced process that wakes when nobody remembers its successor, or with the store of another run.
//!
//! Invariant: no rank takes part in an epoch that lacks a commit which its disk or its process has given to a caller.
//! It is an *outsider*, and stops before any rank has saved anything.

use super::{Blocks, CommitId, Epoch, Memory, Origin, Quorum, RecoveryState, Tenure};
use coscatter_base::{EpochId, Rank, Round, Stop};
use serde::{Deserialize, Serialize};

/// All that is remembered of one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Branch {
    pub memory: Memory,
    /// Of the ranks that have been running since they stored it, or left their word: the least of their last yes votes.
    pub witness: Option<Round>,
    /// Whether one of those ranks is running, and has not only left its word.
    pub has_live_witness: bool,
    /// The epochs that its stores have promised for a handover, and their voters.
    pub successors: Vec<(EpochId, Quorum)>,
    pub given_up: Blocks,
}

impl Branch {
    pub fn of(memory: Memory, witness: Option<Round>) -> Option<Branch> {
        memory.epoch.is_some().then_some(Branch {
            memory,
            witness,
            has_live_witness: witness.is_some(),
            successors: Vec::new(),
            given_up: Blocks::new(),
        })
    }

    /// Whether anybody could miss it. A recovery that never finished leaves a history that nobody would.
    fn matters(&self) -> bool {
        self.witness.is_some_and(|yes| yes > Round(0)) || self.memory.has_any_commit()
    }
}

/// What one rank says of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Account {
    pub promised: u64,
    /// The last commit that it has given, and those that the labels of other epochs in its store show.
    pub given: Vec<CommitId>,
    pub origin: Origin,
    pub tenure: Tenure,
    /// The history, the number and the id of the last epoch that it has stored.
    pub epoch: Option<(EpochId, u64, EpochId)>,
    /// The last round that it has heard of or has in its log, and whether its log ends with a close.
    pub decided: Round,
    pub has_closed: bool,
    /// The last commit in its log, decided or not.
    pub logged: Round,
    /// The last round that it may have stored a block of.
    pub stored: Round,
    /// The history and the id of the last epoch that this process has begun.
    pub running: Option<(EpochId, EpochId)>,
    pub last_close: Option<Close>,
}

/// The last close that a process has agreed to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Close {
    pub round: Round,
    /// The term in which it has appended a close to the log of its epoch, as the leader.
    pub term: Option<u64>,
}

impl Account {
    /// Whether `epoch` is the last that it has stored.
    pub fn has(&self, epoch: &Epoch) -> bool {
        self.epoch.is_some_and(|(.., id)| id == epoch.id)
    }

    /// Whether its store was there when `epoch` was founded, as far as it shows. No epoch is stored before every store has
    /// promised its number. But after a restore, or on a copy, the promise may have been for another epoch.
    pub fn may_have_founded(&self, epoch: &Epoch) -> bool {
        let is_beside =
            |(history, number, id)| history == epoch.history && number >= epoch.number && id != epoch.id;
        self.promised >= epoch.number && !self.epoch.is_some_and(is_beside)
    }

    fn lacking_in(&self, branch: &Branch) -> Option<CommitId> {
        self.given.iter().copied().find(|&commit| !branch.memory.has(commit))
    }
}

impl RecoveryState {
    pub(super) fn epochs(&self) -> impl Iterator<Item = (&Epoch, &Branch)> {
        self.branches.iter().filter_map(|branch| Some((branch.memory.epoch.as_ref()?, branch)))
    }

    pub(super) fn count(&self, is_wanted: impl Fn(&Account) -> bool) -> usize {
        self.accounts.iter().filter(|(account, _)| is_wanted(account)).map(|(_, ranks)| ranks.len()).sum()
    }

    pub(super) fn voters_of(&self, epoch: &Epoch, is_wanted: impl Fn(&Account) -> bool) -> Vec<Rank> {
        self.ranks(is_wanted).into_iter().filter(|&rank| epoch.has_voter(rank)).collect()
    }

    pub(super) fn ranks(&self, is_wanted: impl Fn(&Account) -> bool) -> Vec<Rank> {
        let wanted = self.accounts.iter().filter(|(account, _)| is_wanted(account));
        let mut ranks: Vec<Rank> = wanted.flat_map(|(_, ranks)| ranks).copied().collect();
        ranks.sort();
        ranks
    }

    /// Whether all these ranks have stored the last epoch.
    pub fn have_all_stored_it(&self) -> bool {
        self.last_epoch().is_some_and(|last| self.count(|it| !it.has(last)) == 0)
    }

    /// A running process that has missed the last epoch. Another has been its rank meanwhile.
    pub fn superseded(&self) -> Option<Rank> {
        let last = self.last_epoch()?;
        let is_of_job = |it: &Account| it.running.is_some_and(|(history, _)| history == last.history);
        self.ranks(|it| is_of_job(it) && it.promised < last.number).first().copied()
    }

    /// Whether any of these processes has begun an epoch.
    pub fn is_running(&self) -> bool {
        self.count(|it| it.running.is_some()) > 0
    }

    /// Whether the running processes may be left over from another run: they have no log, and none is among the `outsiders`.
    pub fn may_be_left_over(&self, outsiders: &[Rank]) -> bool {
        !self.epochs().any(|(epoch, _)| self.has_working_log(epoch))
            && self.ranks(|it| it.running.is_some()).iter().all(|rank| !outsiders.contains(rank))
    }

    /// The epoch that the job goes on from.
    pub(super) fn choose(&self) -> Option<(&Epoch, &Branch)> {
        if self.branches.len() < 2 {
            return self.epochs().next();
        }
        self.epochs().max_by_key(|&(epoch, branch)| {
            // A job that is running is the job, whatever a newcomer's store says.
            let is_served = |(it, _): &(&Epoch, _)| self.has_working_log(it) && epoch.descends_from(it.id);
            let members = self.count(|it| it.running.is_some_and(|(history, _)| history == epoch.history));
            // After a restore the abandoned epochs have the job's history too, and commits that it lacks.
            let is_run = self.count(|it| it.running.is_some_and(|(_, id)| epoch.descends_from(id))) > 0;
            let may_be_run = is_run || (members > 0 && self.may_have_forgotten_a_running_one(epoch));
            let is_aside = branch.witness.is_none() && self.is_unknown_to_running_voters(epoch);
            let running = (self.epochs().filter(is_served).count(), members, may_be_run && !is_aside);
            // Then the one that leaves the fewest ranks outside.
            let has_all = |it: &Account| it.lacking_in(branch).is_none();
            let insiders = (self.count(|it| it.running.is_some() && has_all(it)), self.count(has_all));
            // Numbers compare only within a history. A stale one without commits must not beat the job's by its number.
            let kin = || self.epochs().filter(|(it, _)| it.history == epoch.history);
            let has_voters = kin().any(|(it, _)| self.is_known_to_most(it));
            let history = (kin().any(|(_, it)| it.matters()), has_voters);
            // Two epochs have one number only if no disk took part in both recoveries.
            let has_begun = self.count(|it| it.running.is_some_and(|(_, id)| id == epoch.id)) > 0;
            (running, insiders, history, epoch.number, has_begun, epoch.id)
        })
    }

    /// Whether `epoch` was founded on snapshots, to judge by its voters that run in another and don't await it.
    ///
    /// Most of them must have missed its recovery. If all its stores had moved, half are enough, whatever they have promised
    /// since. Otherwise those may be replaced processes that have woken.
    fn is_unknown_to_running_voters(&self, epoch: &Epoch) -> bool {
        let is_running = |id| self.count(|it| it.running.is_some_and(|(_, running)| running == id)) > 0;
        let have_moved = self.count(|it| it.has(epoch) && !it.origin.moved_in.is_some_and(is_running)) == 0;
        let runs_apart = |it: &Account| {
            let is_apart = it.running.is_some_and(|(history, _)| history == epoch.history) && !it.has(epoch);
            is_apart && (have_moved || !it.may_have_founded(epoch))
        };
        // A recovery that was cut short may have taken over a commit which they have yet to hear.
        let has_news = self.epochs().filter(|(it, _)| is_running(it.id)).any(|(it, branch)| {
            epoch.ancestor(it.id).is_some_and(|it| it.last_commit > branch.memory.heard.last_commit())
        });
        let apart = 2 * self.voters_of(epoch, runs_apart).len() + usize::from(have_moved);
        apart > epoch.voters.len() && !has_news && !self.promised_logs.contains(&epoch.id)
    }

    /// Whether a running process's epoch may be among the ancestors that `epoch` no longer records.
    fn may_have_forgotten_a_running_one(&self, epoch: &Epoch) -> bool {
        let is_recent = |id| self.epochs().any(|(it, _)| it.id == id && !epoch.may_have_forgotten(it.number));
        epoch.has_forgotten_ancestors()
            && self.count(|it| {
                it.running.is_some_and(|(history, id)| history == epoch.history && !is_recent(id))
            }) > 0
    }

    /// Whether most ranks have promised the number of `epoch`, as all had when it was founded.
    fn is_known_to_most(&self, epoch: &Epoch) -> bool {
        self.count(|it| it.promised >= epoch.number) > self.count(|_| true) / 2
    }

    /// Whether a job that goes on from `branch` has `commit`.
    ///
    /// With nobody running and no witness, it adopts the log or stops. A start on snapshots has adopted the same log, and
    /// may have given its last commit, which no store of the job has heard.
    fn keeps(&self, Branch { memory, witness, .. }: &Branch, commit: CommitId) -> bool {
        let logged =
            memory.epoch.as_ref().and_then(|it| CommitId::last_in(&memory.tail.commit_state, it.history));
        memory.has(commit) || (logged == Some(commit) && witness.is_none() && !self.is_running())
    }

    /// From the recovery state of *all* ranks: those that cannot go on from the chosen epoch, and why.
    pub fn outsiders(&self) -> Option<(Vec<Rank>, Stop)> {
        if let Some(mixed) = self.other_timelines() {
            return Some(mixed);
        }
        let (epoch, branch) = self.choose()?;
        let lacking = |it: &Account| it.given.iter().copied().find(|&commit| !self.keeps(branch, commit));
        if let Some(commit) = self.accounts.iter().filter_map(|(it, _)| lacking(it)).max() {
            let ranks = self.ranks(|it| lacking(it).is_some());
            return Some((ranks.clone(), Stop::Forked { ranks, round: commit.round }));
        }
        // Their callers have heard of failures that the job lacks. A process that has missed the epoch has been
        // replaced, and stops as superseded when it is asked to promise.
        let ranks = self.ranks(|it| {
            let has_missed = |history| history == epoch.history && it.promised < epoch.number;
            it.running.is_some_and(|(history, id)| !epoch.descends_from(id) && !has_missed(history))
        });
        (!ranks.is_empty()).then(|| (ranks.clone(), Stop::Diverged { ranks }))
    }
}
