//! Keeps apart the worlds that share a key and seeds: each post ends with its sender's [`WorldId`], and is dropped
//! unless that is the receiver's. The rest says who then waits, who stops, and who gives way.

use super::*;
use coscatter_base::WorldId;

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
    /// The last post has shown another job or launch with this key at this rank's seeds.
    has_met_job: bool,
    /// Since when this rank has been found without its job, at each such meeting.
    stranded_at: Option<Time>,
}

/// How another process's world differs from this one's.
#[derive(Clone, Copy, PartialEq)]
enum Other {
    Job,
    Launch,
    Name,
}

impl Other {
    fn cause(self) -> &'static str {
        match self {
            Other::Job => {
                "the ranks that it has met are of another job. To take a place in that job, give its id as COSCATTER_JOB \
                 (or --job). Otherwise end that job, or give this one other seeds"
            }
            Other::Launch => "the ranks that it has met are of another launch of its job. End that one first",
            Other::Name => {
                "the ranks that it has met are in another world of its job: theirs has another name. If they belong with \
                 this rank, give all the same COSCATTER_WORLD. Worlds that are open at once need seeds of their own"
            }
        }
    }
}

impl Directory {
    /// Whether a post from the world `id` is for this one.
    pub(super) fn admits(&mut self, now: Time, post: &Announcement, id: WorldId) -> bool {
        let ours = self.world.id;
        let other = match () {
            _ if id.job != ours.job => Other::Job,
            _ if id.launch.zip(ours.launch).is_some_and(|(its, ours)| its != ours) => Other::Launch,
            _ if id.name != ours.name => Other::Name,
            _ => return true,
        };
        self.world.has_met_job |= other != Other::Name;
        match post {
            Announcement::Hello { claim, .. } => {
                // The holder of the only seed greets nobody, and so is never told.
                if self.epoch.is_none() {
                    self.warn_of_other_world(other);
                }
                self.turn_away(&claim.member_info, other);
            }
            // At a seed that the other world lacks, this one's ranks can still meet.
            Announcement::OtherWorld { waiting, seed_ports }
                if self.seeds.iter().all(|seed| seed_ports.contains(&seed.port())) =>
            {
                self.hear_of_other_world(now, other, waiting.as_deref())
            }
            _ => {}
        }
        false
    }

    fn warn_of_other_world(&mut self, other: Other) {
        if !std::mem::replace(&mut self.world.has_warned, true) {
            tracing::warn!("this rank is waiting to join, but {}", other.cause());
        }
    }

    /// A process whose job has gone may be left over, with a seed that the next job needs.
    pub fn give_way_to_launch(&mut self, now: Time, is_stranded: impl FnOnce() -> bool) {
        if std::mem::take(&mut self.world.has_met_job) {
            self.world.stranded_at = is_stranded().then(|| self.world.stranded_at.unwrap_or(now));
            self.is_superseded |= self.world.stranded_at.is_some_and(|at| now >= at + SECOND_LOOK);
        }
    }

    fn may_give_way(&self, other: Other) -> bool {
        other != Other::Name && self.world.stranded_at.is_some()
    }

    /// A rank that is in a `close` says nothing: the next world need only wait for it.
    fn turn_away(&mut self, member_info: &MemberInfo, other: Other) {
        if !self.world.is_leaving {
            let is_waiting = self.epoch.is_none() || self.may_give_way(other);
            let waiting = is_waiting.then(|| self.member_info().clone().into());
            let seed_ports = self.seeds.iter().map(SocketAddr::port).collect();
            self.post(member_info, &Announcement::OtherWorld { waiting, seed_ports });
        }
    }

    /// A newcomer to a running world stops alone. Of two that wait, neither can know which is astray.
    ///
    /// A rank that may only be ahead waits too. If it stopped, it would go on, and stay a world ahead of the others.
    fn hear_of_other_world(&mut self, now: Time, other: Other, waiting: Option<&MemberInfo>) {
        let may_be_ahead = self.world.is_one_of_several && other == Other::Name;
        match waiting {
            Some(_) if self.may_give_way(other) => {}
            Some(member_info) if self.epoch.is_some() => self.turn_away(member_info, other),
            None if self.epoch.is_some() => {}
            _ if waiting.is_some() || may_be_ahead => {
                self.warn_of_other_world(other);
                self.world.turned_away_at.take_if(|_| other != Other::Name);
            }
            None if now >= *self.world.turned_away_at.get_or_insert(now) + PATIENCE => {
                let stop = Stop::CannotJoin { rank: self.member_info().rank, cause: other.cause().into() };
                self.refusal = Some((stop, now));
            }
            _ => {}
        }
    }
}
