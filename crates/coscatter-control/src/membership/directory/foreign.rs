//! Processes of another job or another run. They get no seat, since taking one would stop the rank's own process.
//!
//! A process gets a member's seat only by settling with it. So one whose store has a commit that the member's history
//! lacks holds back, and asks how that rank stands. It judges its store by itself: a rank that lags cannot tell a commit
//! of a fork from a later one, but the store records which epochs it descends from.

use super::*;
use crate::history::state::{Memory, Origin};
use crate::membership::fencing::{GRACE, GRACE_STEP};

/// A rank that has just woken, or just lost its job, takes that for running. So it must say so twice, this far apart.
const SECOND_THOUGHT: Duration = Duration::from_millis(500);

/// What a rank that has joined says to a process whose store may be of another history.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Standing {
    /// The job's log works, so the job goes on without that store.
    Running,
    /// The job may have ended, but the speaker is that rank's process, and stays.
    Held,
    /// That rank's process is away, or gives way.
    Free,
}

#[derive(Default)]
pub(crate) struct Vetting {
    /// The epochs in this process's store, each with its last commit, until they are known not to cost a live process its seat.
    stores: Vec<(Epoch, CommitId)>,
    /// Some rank's epoch lacks one of those commits.
    is_apart: bool,
    has_warned: bool,
    refused_at: Option<Time>,
    /// For each rival: when it was last asked, and for how long in vain.
    silences: BTreeMap<Incarnation, (Time, Duration)>,
    unanswered: Option<MemberInfo>,
    /// See [`Directory::await_successors`].
    outnumbered_until: Time,
    pub(super) recall_at: Option<Time>,
    awaited: Option<u64>,
}

impl Vetting {
    pub fn of<'a>(memories: impl Iterator<Item = &'a Memory>, origin: &Origin) -> Vetting {
        Vetting {
            stores: memories
                .filter_map(|it| Some((origin.since_move(it.epoch.clone()?), it.given?)))
                .collect(),
            ..Vetting::default()
        }
    }

    pub fn given(&self) -> Vec<CommitId> {
        self.stores.iter().map(|&(_, given)| given).collect()
    }
}

impl Directory {
    /// Whether `claim` would replace a member under another job's name, or from another launch. Its process is then told.
    pub(super) fn refuses_name(&mut self, claim: &Claim) -> bool {
        let rank = claim.member_info.rank;
        let is_foreign = match self.seats.get(&rank) {
            Some(seat) => seat.is_foreign(claim),
            None => rank == self.member_info().rank && self.own.is_foreign(claim),
        };
        if is_foreign {
            let has_same_name = self.seats.get(&rank).map_or(self.job(), |seat| seat.job()) == claim.job;
            self.post(&claim.member_info, &Announcement::OtherJob(claim.job, has_same_name));
        }
        is_foreign
    }

    /// Notes a process that has `given` a commit which this rank's epoch did not begin with, for [`Directory::answer`].
    pub(super) fn note_store(&mut self, member_info: &MemberInfo, given: &[CommitId]) {
        let is_apart = self.epoch.as_ref().is_some_and(|epoch| given.iter().any(|&it| !epoch.may_have(it)));
        self.vetting.unanswered = is_apart.then(|| member_info.clone());
    }

    /// Tells such a process how its rank stands, if `standing` knows.
    pub fn answer(&mut self, now: Time, standing: impl FnOnce(Rank) -> Option<Standing>) {
        let Some((member_info, epoch)) =
            self.vetting.unanswered.take().and_then(|it| Some((it, self.epoch.clone()?)))
        else {
            return;
        };
        let gives_way = member_info.rank == self.member_info().rank && now < self.vetting.outnumbered_until;
        if let Some(standing) = gives_way.then_some(Standing::Free).or_else(|| standing(member_info.rank)) {
            self.post(&member_info, &Announcement::Apart(member_info.incarnation, epoch, standing));
        }
    }

    /// Some rank serves `epoch`. Gives the commit of this process's store that it lacks. If there is none, the store is the job's.
    pub(super) fn compare_store(&mut self, epoch: &Epoch) -> Option<CommitId> {
        let lacking = self.vetting.stores.iter().find_map(|(own, given)| {
            (!epoch.may_have(*given) && !own.descends_from(epoch.id)).then_some(*given)
        });
        match lacking {
            Some(_) => self.vetting.is_apart = true,
            None => self.vetting.stores.clear(),
        }
        lacking
    }

    pub(super) fn hear_standing(&mut self, now: Time, epoch: &Epoch, standing: Standing) {
        let Some(CommitId { round, .. }) = self.compare_store(epoch) else { return };
        self.vetting.silences.clear();
        match standing {
            Standing::Free => self.vetting.stores.clear(),
            Standing::Held if !std::mem::replace(&mut self.vetting.has_warned, true) => tracing::warn!(
                "this rank's older process is alive, in a history that lacks round {round} of this store; \
                 if that process is left over from another run, kill it"
            ),
            Standing::Running if now >= *self.vetting.refused_at.get_or_insert(now) + SECOND_THOUGHT => {
                self.refusal = Some((Stop::Forked { ranks: vec![self.member_info().rank], round }, now));
            }
            Standing::Held | Standing::Running => {}
        }
    }

    /// Whether this process must not settle with `rival` yet, since that may be alive in a history that lacks its commit.
    pub(super) fn spares(&mut self, now: Time, rival: &Claim) -> bool {
        let Vetting { stores, silences, is_apart, .. } = &mut self.vetting;
        let may_be_apart =
            stores.iter().any(|(own, _)| rival.has_joined_outside(&Vec::from_iter(own.lineage())));
        if !may_be_apart || rival.member_info.address == self.own.member_info().address {
            return false;
        }
        if silences.len() > FEW_MEMBER_INFOS {
            silences.clear();
        }
        // In a long gap this process may have been paused, and the rival was not asked.
        let (asked_at, silence) = silences.entry(rival.name()).or_insert((now, Duration::ZERO));
        *silence += now.saturating_sub(std::mem::replace(asked_at, now)).min(GRACE_STEP);
        let is_spared = *silence < if *is_apart { 3 * GRACE } else { GRACE };
        if is_spared {
            self.challenge(now, rival);
        }
        is_spared
    }

    /// A membership check has found newcomers of another history, in a job that has no log without them. So long a running
    /// process gives way to one of its own rank. Then rank 0 calls the roll again, which ends only if none has.
    pub fn await_successors(&mut self, until: Time) {
        self.vetting.outnumbered_until = until;
        self.vetting.recall_at = Some(until);
        self.vetting.awaited = Some(self.roster_digest());
    }

    /// Whether the last roster has been through that wait.
    pub fn has_awaited_successors(&self, now: Time) -> bool {
        self.vetting.awaited == Some(self.roster_digest()) && now >= self.vetting.outnumbered_until
    }
}
