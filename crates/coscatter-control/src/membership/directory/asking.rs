//! A later start does not by itself take a member's seat. A process that lacks the member's store asks for it first.
//!
//! It settles with the member once that has agreed or stays silent. Until then it answers no roll call, so newcomers that
//! know of a live job begin no epoch among themselves. `control::seats` has the member's side.

use super::*;
use crate::membership::fencing::{GRACE, GRACE_STEP};
use coscatter_base::{Durability, LostStores};

pub(crate) const ASK_GAP: Duration = Duration::from_millis(200);
/// A question is dropped once there has been no news of the other process for so long.
pub(crate) const ASK_LIFE: Duration = Duration::from_secs(2);
/// By then the members have missed the one that they released, and have made themselves known at the seeds.
pub(crate) const BOND: Duration = Duration::from_secs(3);

/// What processes post about a member's seat.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum SeatPost {
    /// To a member, from a process of its rank that has started later.
    Ask(Claim, StoreKind),
    Answer(Claim, Answer),
    /// To the voters, from a member whose seat is wanted. It names the history that its rival runs in, if any.
    Contested(MemberInfo, Option<EpochId>),
    /// This voter takes the receiver for its rank, and says whether a move has a lease of that.
    Confirmed(Rank, bool),
}

/// What a member says to a process that asks for its seat.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    Held,
    /// It has no job to keep the seat for.
    Free,
    /// The job of this history can do without it.
    Released(EpochId),
    /// The job can never do without its store.
    Needed(LostStores),
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// This process's store may be of another history, and `foreign` finds that out first.
    Vetting,
    Unanswered,
    Held,
    Open,
}

struct Question {
    stage: Stage,
    member: Held,
    heard_of_at: Time,
    /// For how long it has been asked in vain.
    silence: Duration,
}

impl Question {
    fn is_pending(&self, now: Time) -> bool {
        matches!(self.stage, Stage::Unanswered | Stage::Held) && now < self.heard_of_at + ASK_LIFE
    }
}

#[derive(Default)]
pub(super) struct Asking {
    /// By the members' first names.
    questions: BTreeMap<Incarnation, Question>,
    pub repeat_at: Option<Time>,
    /// The history that has released a member for this process, and until when it joins no other.
    bond: Option<(EpochId, Time)>,
}

impl Asking {
    fn question(&mut self, now: Time, member: &Claim) -> &mut Question {
        if self.questions.len() > FEW_MEMBER_INFOS {
            self.questions.clear();
        }
        self.questions.entry(member.first_name()).or_insert_with(|| Question {
            stage: Stage::Vetting,
            member: Held::new(now, member.clone()),
            heard_of_at: now,
            silence: Duration::ZERO,
        })
    }

    /// There is news of `member`. Gives the time for which it has not answered.
    pub fn silence(&mut self, now: Time, member: &Claim) -> Duration {
        let Question { heard_of_at, silence, .. } = self.question(now, member);
        // In a long gap this process may have been paused or cut off, and the member was not asked.
        *silence += now.saturating_sub(std::mem::replace(heard_of_at, now)).min(GRACE_STEP);
        *silence
    }

    pub fn end_silences(&mut self) {
        self.questions.retain(|_, it| it.stage != Stage::Vetting);
    }

    /// Another rank misses `member`, or knows of a lease of its rank. The member's own word counts for more.
    pub fn hear_of_vacancy(&mut self, now: Time, member: &Claim) {
        let question = self.question(now, member);
        if question.stage != Stage::Held {
            question.stage = Stage::Open;
        }
    }
}

impl Directory {
    /// Whether `rival` may be a live member that this process has not shut out by its store's lock, nor by a later epoch.
    pub(super) fn must_ask(&self, rival: &Claim) -> bool {
        let (own, its) = (self.member_info(), &rival.member_info);
        own.job_config.durability == Durability::Stored
            && own.address != its.address
            && (own.store != its.store || self.vetting.is_copy || rival.has_joined_outside(&self.lineage))
            && self.epoch.as_ref().map_or(rival.has_joined(), |it| rival.has_joined_other_than(it.history))
            && !self.own.has_beaten(rival)
            && !self.may_be_apart(rival)
    }

    /// Asks `member` for its seat. False once this process may take it.
    pub(super) fn asks(&mut self, now: Time, member: &Claim) -> bool {
        let is_silent = self.asking.silence(now, member) >= GRACE;
        let Question { stage, member: known, .. } = self.asking.question(now, member);
        *known = Held::new(now, member.clone());
        *stage = match *stage {
            _ if is_silent => Stage::Open,
            Stage::Vetting => Stage::Unanswered,
            stage => stage,
        };
        let asks = *stage != Stage::Open;
        self.asking.repeat_at = self.asking.repeat_at.or(asks.then_some(now));
        asks
    }

    pub(super) fn repeat_questions(&mut self, now: Time) {
        if self.asking.repeat_at.take_if(|at| *at <= now).is_some() {
            let pending = self.asking.questions.values().filter(|it| it.is_pending(now));
            for member in Vec::from_iter(pending.map(|it| it.member.at(now).member_info)) {
                self.asking.repeat_at = Some(now + ASK_GAP);
                // A process that is about to stop must cost nobody a seat.
                if self.refusal.is_none() {
                    self.post_on_seat(&member, SeatPost::Ask(self.own.claim(now), self.store));
                }
            }
        }
    }

    /// A seed that waits for its own seat passes on each greeting as it is. Rank 0 would ignore one under the seed's claim.
    pub(super) fn relay(&mut self, now: Time, post: &Announcement) {
        if let Announcement::Hello { claim, .. } = post
            && claim.member_info.rank != Rank(0)
            && self.awaits_seat(now)
        {
            let asked = self
                .asking
                .questions
                .values()
                .filter(|it| it.is_pending(now))
                .map(|it| it.member.at(now).member_info);
            let founders = asked.filter(|it| it.rank == Rank(0)).chain(self.founder().cloned());
            Vec::from_iter(founders).iter().for_each(|founder| self.post(founder, post));
        }
    }

    /// Nobody listens at `address`, so a member that was there need not be waited for.
    pub fn post_refused(&mut self, now: Time, address: SocketAddr) {
        let mut members =
            self.asking.questions.values().filter(|it| it.is_pending(now)).map(|it| it.member.at(now));
        if let Some(member) = members.find(|it| it.member_info.address == address) {
            self.hear_answer(now, &member, Answer::Free);
        }
    }

    pub fn post_on_seat(&mut self, to: &MemberInfo, post: SeatPost) {
        self.post(to, &Announcement::Seat(post.into()));
    }

    pub fn post_answer(&mut self, now: Time, to: &MemberInfo, answer: Answer) {
        self.post_on_seat(to, SeatPost::Answer(self.own.claim(now), answer));
    }

    /// Whether the process of this `claim`, with such a `store`, could be this rank's next. If not, it is told why.
    pub fn may_ask(&mut self, now: Time, claim: &Claim, store: StoreKind) -> bool {
        let may_ask = self.is_rival(claim)
            && claim.member_info.job_config == self.member_info().job_config
            && store.difference(self.store).is_none()
            && self.meet(now, claim, Time::ZERO) != Verdict::Yields
            && !self.own.has_beaten(claim);
        if !may_ask {
            self.hello(now, claim.clone(), Vec::new(), (store, &Provenance::default()), true);
        }
        may_ask
    }

    pub fn hear_answer(&mut self, now: Time, member: &Claim, answer: Answer) {
        let question = self.asking.questions.get_mut(&member.first_name());
        let Some(question) = question.filter(|it| matches!(it.stage, Stage::Unanswered | Stage::Held)) else {
            return;
        };
        (question.stage, question.heard_of_at, question.silence) = (Stage::Held, now, Duration::ZERO);
        match answer {
            Answer::Held if now < BOND || self.epoch.is_some() => {}
            Answer::Held => self.vetting.warn(
                "this rank's older process is alive, and keeps its place until the job can do without its store; \
                 if that process is left over from another run, kill it",
            ),
            Answer::Needed(stores) => self.refusal = Some((Stop::StoresMissing { stores, blocks_of: None }, now)),
            Answer::Free | Answer::Released(_) => {
                question.stage = Stage::Open;
                if let Answer::Released(history) = answer {
                    self.asking.bond = Some((history, now + BOND));
                }
                self.contest(now, member, Time::ZERO, self.epoch.is_none());
            }
        }
    }

    /// Whether this process waits for a seat, and so takes no part in any recovery.
    pub fn awaits_seat(&self, now: Time) -> bool {
        self.epoch.is_none() && self.asking.questions.values().any(|it| it.is_pending(now))
    }

    /// Whether this process may answer a roll call of these `claims`.
    pub fn may_answer(&self, now: Time, claims: &[Claim]) -> bool {
        let keeps = |(history, until)| {
            now >= until || claims.iter().any(|it| it.has_joined() && !it.has_joined_other_than(history))
        };
        !self.awaits_seat(now) && self.asking.bond.is_none_or(keeps)
    }
}
