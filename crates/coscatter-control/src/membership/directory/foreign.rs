//! Processes of another history. They get no seat, since taking one would stop the rank's own process.
//!
//! A process gets a member's seat only by settling with it. So one whose store has a commit that the member's history
//! lacks holds back, and asks how that rank stands. It judges its store by itself: a rank that lags cannot tell a commit
//! of a fork from a later one, but the store records which epochs it descends from. One of another timeline holds back too.

use super::*;
use crate::history::state::{Fence, Memory, Origin};
use crate::membership::fencing::GRACE;

/// A rank that has just woken, or just lost its job, takes that for running. So it must say so twice, this far apart.
const SECOND_THOUGHT: Duration = Duration::from_millis(500);
/// By then the job misses a predecessor that has just died.
const NEWS_OF_A_DEATH: Duration = Duration::from_secs(2);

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

/// What a greeting says of its sender's store, if that has an epoch.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Provenance {
    given: Vec<CommitId>,
    timeline: Option<Timeline>,
    /// The history and the number of its last epoch, unless the job may have gone on without that.
    epoch: Option<(EpochId, u64)>,
}

/// How this process's store stands to the running ranks that it has heard from.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Kinship {
    #[default]
    Undoubted,
    /// Some rank's epoch lacks one of its commits.
    Forked,
    /// Some rank is on another timeline.
    Mixed,
}

#[derive(Default)]
pub(crate) struct Vetting {
    /// As in [`Provenance`].
    timeline: Option<Timeline>,
    epoch: Option<(EpochId, u64)>,
    /// The number of a later epoch of this job, which the last post has shown to have other settings.
    later_epoch: Option<u64>,
    /// This rank's older process is away, or gives way.
    is_seat_free: bool,
    /// The epochs in this process's store, each with its last commit, until they are known not to cost a live process its seat.
    stores: Vec<(Epoch, CommitId)>,
    kinship: Kinship,
    has_warned: bool,
    refused_at: Option<Time>,
    /// Its store is a copy, whose lock shuts nobody out.
    pub(super) is_copy: bool,
    /// The process to answer, and whether it is of another timeline.
    unanswered: Option<(MemberInfo, bool)>,
    /// See [`Directory::await_successors`].
    outnumbered_until: Time,
    pub(super) recall_at: Option<Time>,
    awaited: Option<u64>,
}

impl Vetting {
    /// That of a store with this `memory`, and with the `labels` of other epochs.
    pub fn of(memory: &Memory, labels: &[Memory], origin: &Origin) -> Vetting {
        let all = labels.iter().chain([memory]);
        Vetting {
            stores: all.filter_map(|it| Some((origin.since_move(it.epoch.clone()?), it.given?))).collect(),
            is_copy: origin.fence == Fence::Copied,
            ..memory.epoch.as_ref().map(|it| Vetting::of_member(it, origin.timeline)).unwrap_or_default()
        }
    }

    pub(super) fn of_member(epoch: &Epoch, timeline: Option<Timeline>) -> Vetting {
        Vetting {
            timeline,
            epoch: epoch.joint.is_empty().then_some((epoch.history, epoch.number)),
            ..Vetting::default()
        }
    }

    pub(super) fn provenance(&self) -> Option<Provenance> {
        let given = Vec::from_iter(self.stores.iter().map(|&(_, given)| given));
        (self.timeline.is_some() || !given.is_empty()).then_some(Provenance {
            given,
            timeline: self.timeline,
            epoch: self.epoch,
        })
    }

    /// This rank's older process is alive, and keeps its seat for this `reason`.
    pub(super) fn warn(&mut self, reason: &str) {
        if !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!("{reason}");
        }
    }

    fn is_other_timeline(&self, theirs: Option<Timeline>) -> bool {
        self.timeline.zip(theirs).is_some_and(|(ours, theirs)| ours != theirs)
    }
}

impl Directory {
    /// The epoch that this process has begun, and its timeline.
    pub(super) fn served(&self) -> Option<(Box<Epoch>, Timeline)> {
        Some((self.epoch.clone()?, self.vetting.timeline.unwrap_or_default()))
    }

    /// A process with other settings has greeted this one. True if one of the two has joined an epoch that the job has left,
    /// as by a resize. That one is then to stop, and has no say in the job's settings.
    pub(super) fn compare_epochs(&mut self, now: Time, claim: &Claim, theirs: &Provenance) -> bool {
        let Some(((history, ours), (its_history, its))) = self.vetting.epoch.zip(theirs.epoch) else {
            return false;
        };
        let is_same_job = history == its_history && self.vetting.timeline == theirs.timeline;
        if is_same_job && its > ours && self.epoch.is_some() {
            self.vetting.later_epoch = Some(its);
        } else if is_same_job && its < ours && claim.has_joined() {
            self.post(&claim.member_info, &self.greeting(now, Vec::new()));
        } else {
            return false;
        }
        true
    }

    /// Has this process stop, if the last post has shown a later epoch than it has `promised`.
    pub fn give_way_to_epoch(&mut self, promised: u64) {
        self.is_superseded |= self.vetting.later_epoch.take() > Some(promised);
    }

    /// Notes a process of another timeline, or with a commit which this rank's epoch did not begin with, for [`Directory::answer`].
    pub(super) fn note_store(&mut self, claim: &Claim, theirs: &Provenance) {
        self.has_met_history |= theirs.epoch.is_some() || !theirs.given.is_empty();
        let is_mixed = self.vetting.is_other_timeline(theirs.timeline);
        let is_apart = |epoch: &Epoch| is_mixed || theirs.given.iter().any(|&it| !epoch.may_have(it));
        self.vetting.unanswered =
            self.epoch.as_deref().is_some_and(is_apart).then(|| (claim.member_info.clone(), is_mixed));
        if is_mixed && claim.has_joined() && self.epoch.is_none() {
            self.vetting.kinship = Kinship::Mixed;
        }
    }

    /// Tells such a process how its rank stands, if `standing` knows. That is also told whether it is of another timeline.
    pub fn answer(&mut self, now: Time, standing: impl FnOnce(Rank, bool) -> Option<Standing>) {
        let Some(((member_info, is_mixed), epoch)) =
            self.vetting.unanswered.take().and_then(|it| Some((it, self.served()?)))
        else {
            return;
        };
        let gives_way = member_info.rank == self.member_info().rank && now < self.vetting.outnumbered_until;
        if let Some(standing) =
            gives_way.then_some(Standing::Free).or_else(|| standing(member_info.rank, is_mixed))
        {
            self.post(
                &member_info,
                &Announcement::Apart(member_info.incarnation, self.member_info().rank, epoch, standing),
            );
        }
    }

    /// Some rank serves `epoch`. Gives the commit of this process's store that it lacks. If there is none, the store is of the job's history.
    pub(super) fn compare_store(&mut self, epoch: &Epoch, timeline: Timeline) -> Option<CommitId> {
        if self.vetting.is_other_timeline(Some(timeline)) && self.epoch.is_none() {
            self.vetting.kinship = Kinship::Mixed;
        }
        let lacking = self.vetting.stores.iter().find_map(|(own, given)| {
            (!epoch.may_have(*given) && !own.descends_from(epoch.id)).then_some(*given)
        });
        match lacking {
            Some(_) => self.vetting.kinship = self.vetting.kinship.max(Kinship::Forked),
            None => self.vetting.stores.clear(),
        }
        lacking
    }

    pub(super) fn hear_standing(
        &mut self,
        now: Time,
        speaker: Rank,
        (epoch, timeline): (&Epoch, Timeline),
        standing: Standing,
    ) {
        let (lacking, ranks) = (self.compare_store(epoch, timeline), vec![self.member_info().rank]);
        let (stop, patience) = match lacking {
            _ if self.vetting.is_seat_free => return,
            Some(CommitId { round, .. }) => (Stop::Forked { ranks, round }, SECOND_THOUGHT),
            None if self.vetting.kinship == Kinship::Mixed => {
                (Stop::Mixed { ranks, others: vec![speaker] }, NEWS_OF_A_DEATH)
            }
            None => return,
        };
        self.asking.end_silences();
        match standing {
            Standing::Free => self.vetting.is_seat_free = true,
            Standing::Held => self.vetting.warn(
                "this rank's older process is alive, in another history than that of this store; \
                 if that process is left over from another run, kill it",
            ),
            Standing::Running if now >= *self.vetting.refused_at.get_or_insert(now) + patience => {
                self.refusal = Some((stop, now));
            }
            Standing::Running => {}
        }
    }

    /// Whether `rival` may be alive in a history that lacks this process's commit, or on another timeline.
    pub(super) fn may_be_apart(&self, rival: &Claim) -> bool {
        let Vetting { stores, kinship, .. } = &self.vetting;
        *kinship == Kinship::Mixed
            || stores.iter().any(|(own, _)| rival.has_joined_outside(&Vec::from_iter(own.lineage())))
    }

    /// Whether this process must not settle with such a `rival` yet. It asks that one how it stands.
    pub(super) fn spares(&mut self, now: Time, rival: &Claim) -> bool {
        let patience = if self.vetting.kinship == Kinship::Undoubted { GRACE } else { 3 * GRACE };
        let is_spared = self.may_be_apart(rival)
            && !self.vetting.is_seat_free
            && rival.member_info.address != self.member_info().address
            && self.asking.silence(now, rival) < patience;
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
