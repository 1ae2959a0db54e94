//! When a member gives its seat to a later start on another store. `membership::directory::asking` has that one's side.
//!
//! A member that is asked tells the voters, and holds its seat for as long as most of them confirm it. Rank 0 then calls the
//! roll of the present members. Once all have answered, it *releases* as many as the job can do without, and those stop.
//! A released member answers no further roll call, so nobody else is released before its successor has joined.
//!
//! Invariant: starts alone never take from a running job its quorum, or the last holder of a block. A move needs no
//! release, since its lease has had the same check.

use super::Control;
use crate::history::state::RecoveryState;
use crate::liveness::watch::Heartbeat;
use crate::membership::directory::{ASK_GAP, ASK_LIFE, Answer, SeatPost};
use crate::membership::fencing::{Claim, GRACE};
use crate::recovery::Ruling;
use coscatter_base::{BlockId, Durability, EpochId, LostStores, MemberInfo, Rank, Time};
use coscatter_channel::Mail;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How long a member waits for a confirmation, beyond any pause that its voters are allowed. Without one it is left over.
const PATIENCE: Duration = Duration::from_millis(1500);

/// How this process stands with its own seat.
#[derive(Default)]
enum Seat {
    #[default]
    Unasked,
    Asked(Box<Request>),
    /// It stays until then, to tell its successor.
    Released(Time),
}

struct Request {
    asker: MemberInfo,
    asked_at: Time,
    held_until: Time,
    is_confirmed: bool,
    /// Those that have confirmed it since most last had.
    voters: BTreeSet<Rank>,
}

#[derive(Default)]
pub(super) struct Seats {
    own: Seat,
    told_voters_at: Time,
    /// When its disk last answered, or had nothing to save.
    pub disk_seen_at: Time,
    /// On rank 0: the members whose seats are wanted, each with its rival's history, and when it last said so.
    contested: BTreeMap<Rank, (Option<EpochId>, Time)>,
    /// On rank 0, while there are any: the ranks that may lack blocks.
    unsound: BTreeSet<Rank>,
}

impl Control {
    pub fn is_released(&self) -> bool {
        matches!(self.seats.own, Seat::Released(_))
    }

    /// Whether this process has results to keep a seat for. Those who greet one in a `close` may be the next run.
    pub(super) fn has_results(&self) -> bool {
        self.settings.job_config.durability == Durability::Stored
            && self.coordinator.is_some()
            && self.memory.given.is_some()
            && !self.is_leaving()
    }

    /// The ranks whose members need not be asked.
    pub(super) fn vacant_seats(&self, mail: &Mail) -> Vec<Rank> {
        let missed = self.coordinator.iter().flat_map(|it| it.missed(mail));
        missed.chain(self.vacancies.leased(mail.now)).collect()
    }

    pub(super) fn seat_post(&mut self, mail: &Mail, is_settled: impl Fn(BlockId) -> bool) {
        let now = mail.now;
        let Some(post) = self.directory.seat_post.take() else { return };
        // A roll call that wanted heirs knew nothing of this member. The heirs are running, and one that was called now would
        // take back the very rank that its job has released. If that job ends, the next roll call wants them again.
        if matches!(*post, SeatPost::Answer(..))
            && !std::mem::take(&mut self.vacancies.heirs.wanted).is_empty()
        {
            self.directory.reopen();
        }
        match *post {
            SeatPost::Ask(claim, store) => {
                if self.coordinator.is_none() || self.directory.may_ask(now, &claim, store) {
                    let answer = self.answer(mail, &claim, is_settled);
                    self.directory.post_answer(now, &claim.member_info, answer);
                }
            }
            SeatPost::Answer(member, Answer::Needed(stores))
                if self.declared.iter().any(|it| it.covers(&stores)) =>
            {
                self.directory.hear_answer(now, &member, Answer::Free)
            }
            SeatPost::Answer(member, answer) => self.directory.hear_answer(now, &member, answer),
            SeatPost::Contested(member, stranger) => self.confirm(now, &member, stranger),
            SeatPost::Confirmed(voter, is_leased) => self.hear_voter(now, voter, is_leased),
        }
    }

    fn answer(&mut self, mail: &Mail, claim: &Claim, is_settled: impl Fn(BlockId) -> bool) -> Answer {
        let Some(coordinator) = &self.coordinator else { return Answer::Free };
        let (epoch, me, now) = (&coordinator.epoch_config.epoch, mail.me, mail.now);
        if self.is_released() {
            return Answer::Released(epoch.history);
        }
        if claim.has_joined() {
            return if self.directory.stranger(now).is_some() { Answer::Held } else { Answer::Free };
        }
        // The job may be waiting for this very process, which only a newcomer can end.
        let owners = coordinator.roster.topology().primaries(me).into_iter().chain([me]);
        let is_unfit = self.cannot_save
            || now > self.seats.disk_seen_at + self.settings.timeout && !self.savers.is_empty()
            || self.custody.replaced.contains(&me)
                && !coordinator.missed(mail).is_empty()
                && !owners.flat_map(|owner| coordinator.commit_state.blocks_of(owner)).all(is_settled);
        if is_unfit || !self.has_results() {
            return Answer::Free;
        }
        let asker = claim.member_info.clone();
        let request = match std::mem::take(&mut self.seats.own) {
            Seat::Asked(last) if now < last.asked_at + ASK_LIFE => Request { asker, asked_at: now, ..*last },
            _ => {
                let held_until = now + self.settings.timeout + PATIENCE;
                self.directory.truce_until = held_until + GRACE;
                Request { asker, asked_at: now, held_until, is_confirmed: false, voters: BTreeSet::new() }
            }
        };
        // Ranks that start at the seeds of a job that has left those may know of it through this process alone.
        let answer = if now >= request.held_until && !self.directory.has_left_seeds() {
            Answer::Free
        } else if request.is_confirmed && !epoch.has_quorum_without(&[me].into()) {
            Answer::Needed(LostStores { ranks: vec![me], epoch: epoch.id })
        } else {
            Answer::Held
        };
        self.seats.own = Seat::Asked(request.into());
        self.tell_voters(now, None);
        answer
    }

    fn tell_voters(&mut self, now: Time, stranger: Option<EpochId>) {
        let Some(roster) = self.coordinator.as_ref().map(|it| it.roster.clone()) else { return };
        let own = self.member_info().clone();
        self.seats.told_voters_at = now;
        for voter in roster.topology().voters() {
            if voter == own.rank {
                self.confirm(now, &own, stranger);
            } else {
                let post = SeatPost::Contested(own.clone(), stranger);
                self.directory.post_on_seat(&roster.member_infos()[voter.index()], post);
            }
        }
    }

    fn confirm(&mut self, now: Time, member: &MemberInfo, stranger: Option<EpochId>) {
        let known =
            self.coordinator.as_ref().and_then(|it| it.roster.member_infos().get(member.rank.index()));
        // It may have taken a new name.
        let Some(known) = known.filter(|it| (it.address, it.store) == (member.address, member.store)) else {
            return;
        };
        let (me, is_leased) = (self.settings.rank, self.vacancies.leased(now).any(|it| it == member.rank));
        if !is_leased && stranger.is_none() {
            self.vacancies.note_asker(now, &self.settings, known);
        }
        if me == Rank(0) {
            self.seats.contested.insert(member.rank, (stranger, now));
        }
        if member.rank == me {
            self.hear_voter(now, me, is_leased);
        } else {
            self.directory.post_on_seat(member, SeatPost::Confirmed(me, is_leased));
        }
    }

    /// Nobody listens at `address`. If a voter did, that is no pause.
    pub(super) fn miss_voter(&mut self, now: Time, address: std::net::SocketAddr) {
        if let (Seat::Asked(request), Some(coordinator)) = (&mut self.seats.own, &self.coordinator)
            && !request.is_confirmed
            && coordinator
                .roster
                .member_infos()
                .iter()
                .any(|it| it.address == address && coordinator.epoch_config.epoch.has_voter(it.rank))
        {
            request.held_until = request.held_until.min(now + PATIENCE);
            self.directory.truce_until = request.held_until + GRACE;
        }
    }

    fn hear_voter(&mut self, now: Time, voter: Rank, is_leased: bool) {
        let (Seat::Asked(request), Some(coordinator)) = (&mut self.seats.own, &self.coordinator) else {
            return;
        };
        let epoch = &coordinator.epoch_config.epoch;
        if is_leased {
            return self.directory.post_answer(now, &request.asker, Answer::Free);
        }
        request.voters.extend(epoch.has_voter(voter).then_some(voter));
        if 2 * request.voters.len() > epoch.voters.len() {
            request.voters.clear();
            (request.is_confirmed, request.held_until) = (true, now + self.settings.timeout + PATIENCE);
            self.directory.truce_until = Time::ZERO;
        }
    }

    /// `own` is this rank's news for its neighbours.
    pub(super) fn tend_seats(&mut self, mail: &Mail, own: impl FnOnce() -> Heartbeat) {
        let now = mail.now;
        if self.savers.is_empty() {
            self.seats.disk_seen_at = now;
        }
        if matches!(self.seats.own, Seat::Released(until) if now >= until) {
            self.directory.is_superseded = true;
        }
        if let Some(history) =
            self.directory.stranger(now).filter(|_| now >= self.seats.told_voters_at + ASK_GAP)
        {
            self.tell_voters(now, Some(history));
        }
        self.seats.contested.retain(|_, (_, at)| now < *at + GRACE);
        let Some(coordinator) = self.coordinator.as_ref().filter(|_| !self.seats.contested.is_empty()) else {
            return;
        };
        let Heartbeat { unreachable, catching_up, .. } = coordinator.news(mail, own());
        self.seats.unsound = catching_up.iter().chain(&self.custody.replaced).copied().collect();
        if self.attempt.is_none() && unreachable.is_empty() && self.ruling(now) != Ruling::default() {
            self.directory.reopen();
        }
    }

    /// On rank 0: what follows if all members answer now.
    fn ruling(&self, now: Time) -> Ruling {
        let Some(coordinator) = self.coordinator.as_ref().filter(|it| !it.sealed) else {
            return Ruling::default();
        };
        let Seats { contested, unsound, .. } = &*self.seats;
        let outlasted = contested.values().find_map(|(stranger, _)| *stranger);
        let may_release = outlasted.is_none() && self.vacancies.leased(now).next().is_none();
        let asked = contested.keys().copied().filter(|_| may_release);
        let released =
            coordinator.epoch_config.epoch.releasable(coordinator.roster.topology(), asked, unsound);
        Ruling { released, outlasted }
    }

    /// On rank 0: `all` ranks have answered, and need no new epoch.
    pub(super) fn rule_on_seats(&mut self, now: Time, all: &RecoveryState) -> Ruling {
        let has_begun = self.coordinator.as_ref().map(|it| it.epoch()) == all.last_epoch().map(|it| it.id);
        let ruling = if has_begun { self.ruling(now) } else { Ruling::default() };
        self.seats.contested.clear();
        ruling
    }

    pub(super) fn obey_ruling(&mut self, now: Time, Ruling { released, outlasted }: &Ruling) {
        outlasted.iter().for_each(|&history| self.directory.outlast(now, history));
        if let (Seat::Asked(request), Some(history)) = (&self.seats.own, self.history())
            && released.contains(&self.settings.rank)
            && now < request.asked_at + GRACE
        {
            self.directory.post_answer(now, &request.asker, Answer::Released(history));
            self.seats.own = Seat::Released(now + GRACE);
        }
    }
}
