//! Keeps apart the worlds that share a key and seeds: each post ends with its sender's [`WorldId`], and is dropped
//! unless that is the receiver's. The rest says who then waits, who stops, and who gives way.

use super::*;
use coscatter_base::{EpochId, OtherId, WorldId, WorldStage};

/// How long a running world may stand in the way. Its ranks may be about to end without a `close`.
const PATIENCE: Duration = Duration::from_secs(3);
/// Leftover processes give way one after the other, while their successors wait a few seconds for their stores.
const SECOND_LOOK: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct World {
    pub id: WorldId,
    /// This is one of several worlds that the rank goes through, so the other ranks may yet come to it.
    pub is_one_of_several: bool,
    pub is_leaving: bool,
    /// When a running world first turned this process away.
    turned_away_at: Option<Time>,
    has_warned: bool,
    /// The history of the last running job that has sent a post.
    met_job: Option<EpochId>,
    /// The last post has shown another launch with this key at this rank's seeds.
    has_met_launch: bool,
    /// Since when this rank has been found without its job, at each such meeting.
    stranded_at: Option<Time>,
}

impl World {
    pub fn begin(&mut self, history: EpochId) {
        // A world that needs no id sends none.
        if self.id != WorldId::default() {
            (self.id.stage, self.id.replaces) = (WorldStage::Running(history), None);
        }
    }

    /// Whether the job that it has met is the one that the user has named.
    pub fn is_declared(&self) -> bool {
        self.met_job.is_some() && self.met_job == self.id.replaces
    }

    /// Adds to a refusal by that job how to join it all the same.
    pub fn with_way_in(&self, refusal: &str) -> String {
        let Some(EpochId(job)) = self.met_job else { return refusal.into() };
        format!(
            "{refusal}. To take the rank's place in the running job, add --replace={job:016x} to `coscatter run`"
        )
    }
}

fn cause(other: OtherId) -> String {
    format!("the ranks that it has met are in another world: {}", other.explain())
}

impl Directory {
    /// Whether a post from the world `id` is for this one.
    pub(super) fn admits(&mut self, now: Time, post: &Announcement, id: WorldId) -> bool {
        if let WorldStage::Running(job) = id.stage {
            self.world.met_job = Some(job);
        }
        let ours = &mut self.world.id;
        let Some(other) = ours.compare(&id) else {
            // So no claim of another launch reaches a roster by way of a rank that knows of none.
            if self.epoch.is_none() {
                ours.complete_from(&id);
                if ours.replaces_in(&id) {
                    self.own.disown_command();
                }
            }
            return true;
        };
        self.world.has_met_launch |= other == OtherId::Launch;
        match post {
            // Another job has seeds of its own, where its ranks will meet.
            _ if other == OtherId::Seeds => {}
            Announcement::Hello { claim, .. } => {
                // The holder of the only seed greets nobody, and so is never told.
                if self.epoch.is_none() {
                    self.warn_of_other_world(other);
                }
                self.turn_away(&claim.member_info, other);
            }
            Announcement::OtherWorld(waiting) => self.hear_of_other_world(now, other, waiting.as_deref()),
            _ => {}
        }
        false
    }

    fn warn_of_other_world(&mut self, other: OtherId) {
        if !std::mem::replace(&mut self.world.has_warned, true) {
            tracing::warn!("this rank is waiting to join, but {}", cause(other));
        }
    }

    /// A process whose job has gone may be left over, with a seed and a store that the job's next launch needs.
    pub fn give_way_to_launch(&mut self, now: Time, is_stranded: impl FnOnce() -> bool) {
        if std::mem::take(&mut self.world.has_met_launch) {
            self.world.stranded_at = is_stranded().then(|| self.world.stranded_at.unwrap_or(now));
            self.is_superseded |= self.world.stranded_at.is_some_and(|at| now >= at + SECOND_LOOK);
        }
    }

    fn may_give_way(&self, other: OtherId) -> bool {
        other == OtherId::Launch && self.world.stranded_at.is_some()
    }

    /// A rank that is in a `close` says nothing: the next world need only wait for it.
    fn turn_away(&mut self, member_info: &MemberInfo, other: OtherId) {
        if !self.world.is_leaving {
            let is_waiting = self.epoch.is_none() || self.may_give_way(other);
            self.post(
                member_info,
                &Announcement::OtherWorld(is_waiting.then(|| self.member_info().clone().into())),
            );
        }
    }

    /// A newcomer to a running world stops alone. Of two that wait, neither can know which is astray.
    ///
    /// A rank that may only be ahead waits too. If it stopped, it would go on, and stay a world ahead of the others.
    fn hear_of_other_world(&mut self, now: Time, other: OtherId, waiting: Option<&MemberInfo>) {
        let may_be_ahead = self.world.is_one_of_several && other == OtherId::Name;
        match waiting {
            Some(_) if self.may_give_way(other) => {}
            Some(member_info) if self.epoch.is_some() => self.turn_away(member_info, other),
            None if self.epoch.is_some() => {}
            _ if waiting.is_some() || may_be_ahead => {
                self.warn_of_other_world(other);
                self.world.turned_away_at.take_if(|_| other == OtherId::Launch);
            }
            None if now >= *self.world.turned_away_at.get_or_insert(now) + PATIENCE => {
                let cause =
                    if other == OtherId::Site { self.world.with_way_in(&cause(other)) } else { cause(other) };
                self.refusal = Some((Stop::CannotJoin { rank: self.member_info().rank, cause }, now));
            }
            _ => {}
        }
    }
}
