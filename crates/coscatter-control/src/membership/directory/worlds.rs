//! Keeps apart the worlds that share a key and seeds. See [`Intent`].
//!
//! Each post has its sender's answers, and is dropped if they contradict the receiver's. Until it joins, a process takes
//! over the answers that it lacks. So no claim reaches a roster by way of a rank that knows less.

use super::*;
use coscatter_base::{Case, Intent, Topic};

/// A job of very many programs must not make its posts long.
const MOST_ANSWERS: usize = 16;
/// How long a running world may stand in the way. Its ranks may be about to end without a `close`.
const PATIENCE: Duration = Duration::from_secs(3);
/// Leftover processes give way one after the other, while their successors wait a few seconds for their stores.
const SECOND_LOOK: Duration = Duration::from_millis(200);
/// Nor must a job whose ranks each have a command of their own. Twice as many are kept if they have missed one.
const MOST_CASES: usize = 16;

/// What the sender of a post knows of its world.
pub(super) type Told = (BTreeMap<Topic, u64>, Vec<Case>);

#[derive(Default)]
pub(crate) struct World {
    pub is_leaving: bool,
    pub(super) answers: BTreeMap<Topic, u64>,
    /// Its own, and those that it has admitted: a master may agree with two workers that contradict each other.
    ///
    /// Only until it joins. A member's successor may have counted otherwise, and need only match that member.
    pub(super) cases: Vec<Case>,
    /// When a running world first turned this process away.
    turned_away_at: Option<Time>,
    has_warned: bool,
    /// The last post has shown another launch with this key at this rank's seeds.
    has_met_launch: bool,
    /// Since when this rank has been found without its job, at each such meeting.
    stranded_at: Option<Time>,
}

/// Tells a process that the sender means another world.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct OtherWorld {
    topic: Topic,
    /// The sender, if it has not joined either, or may give way. A running world answers that, as the sender may be its only seed.
    waiting: Option<Box<MemberInfo>>,
}

fn cause(topic: Topic) -> String {
    format!("the ranks that it has met are in another world: {}", topic.explain())
}

impl Directory {
    pub fn set_intent(&mut self, intent: Intent) {
        (self.world.answers, self.world.cases) = (intent.answers, Vec::from_iter(intent.case));
        self.own.set_origin(intent.origin);
    }

    /// Whether a post with these `answers` is of this world, for all that is known.
    pub(super) fn admits(&mut self, post: &Announcement, (answers, cases): Told) -> bool {
        let ours = &mut self.world.answers;
        let differs = |(topic, its): &(&Topic, &u64)| ours.get(topic).is_some_and(|our| our != *its);
        let met = &mut self.world.cases;
        let other_case =
            met.iter().any(|our| cases.iter().any(|its| our.differs_from(its))).then_some(Topic::Case);
        let Some(topic) = answers.iter().find(differs).map(|(&topic, _)| topic).or(other_case) else {
            if self.epoch.is_none() {
                for case in cases {
                    let most = if case.missed.is_empty() { MOST_CASES } else { 2 * MOST_CASES };
                    if met.len() < most && !met.contains(&case) {
                        met.push(case);
                    }
                }
                ours.extend(answers);
                while ours.len() > MOST_ANSWERS {
                    ours.pop_last();
                }
            }
            return true;
        };
        self.world.has_met_launch |= topic == Topic::Launch;
        match post {
            // Another job has seeds of its own, where its ranks will meet.
            _ if topic == Topic::Draw => {}
            Announcement::Hello { claim, .. } => {
                // The holder of the only seed greets nobody, and so is never told.
                if self.epoch.is_none() {
                    self.warn_of_other_world(topic);
                }
                self.turn_away(&claim.member_info, topic);
            }
            _ => {}
        }
        false
    }

    fn warn_of_other_world(&mut self, topic: Topic) {
        if !std::mem::replace(&mut self.world.has_warned, true) {
            tracing::warn!("this rank is waiting to join, but {}", cause(topic));
        }
    }

    /// A process whose job has gone may be left over, with a seed and a store that the job's next launch needs.
    pub fn give_way_to_launch(&mut self, now: Time, is_stranded: impl FnOnce() -> bool) {
        if std::mem::take(&mut self.world.has_met_launch) {
            self.world.stranded_at = is_stranded().then(|| self.world.stranded_at.unwrap_or(now));
            self.is_superseded |= self.world.stranded_at.is_some_and(|at| now >= at + SECOND_LOOK);
        }
    }

    /// A rank that is in a `close` says nothing: the next world need only wait for it.
    pub(super) fn turn_away(&mut self, member_info: &MemberInfo, topic: Topic) {
        if !self.world.is_leaving {
            let may_give_way = topic == Topic::Launch && self.world.stranded_at.is_some();
            let waiting = (self.epoch.is_none() || may_give_way).then(|| self.member_info().clone().into());
            self.post(member_info, &Announcement::OtherWorld(OtherWorld { topic, waiting }));
        }
    }

    /// A newcomer to a running world stops alone. Of two that wait, neither can know which is astray.
    ///
    /// A script's next case waits too: the others will come to it, and if it stopped, its script would be a case ahead of theirs.
    pub(super) fn hear_of_other_world(&mut self, now: Time, OtherWorld { topic, waiting }: OtherWorld) {
        self.world.has_met_launch |= topic == Topic::Launch;
        match waiting {
            Some(_) if topic == Topic::Launch && self.world.stranded_at.is_some() => {}
            Some(_) if self.epoch.is_some() && topic == Topic::Case => {}
            Some(member_info) if self.epoch.is_some() => self.turn_away(&member_info, topic),
            None if self.epoch.is_some() => {}
            _ if waiting.is_some() || topic == Topic::Command => {
                self.warn_of_other_world(topic);
                self.world.turned_away_at.take_if(|_| topic == Topic::Launch);
            }
            None if now >= *self.world.turned_away_at.get_or_insert(now) + PATIENCE => {
                self.refusal =
                    Some((Stop::CannotJoin { rank: self.member_info().rank, cause: cause(topic) }, now));
            }
            _ => {}
        }
    }
}
