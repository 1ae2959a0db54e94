//! Rank 0 has a slow host drained, as an operator would, at a moment at which a restart costs the program nothing.
//!
//! That moment is the end of a survey: every rank is inside a call that the program has made before, and the last commit is
//! the one that it would resume from. Rank 0 *holds* that round, and announces the move down the tree, so that each launcher
//! knows why its ranks may end. The round then fails as after a restart, as a *rehearsal*: a program that ends at that is
//! started again whole, and is not moved. One that comes back with another call is held there, while the leader drains the host.
//!
//! Invariant: a round is held only while a lease lasts, or for a lease's time. Each move takes a spare that has never been
//! found slow, so there are no more moves than spares. A round commits between any two tries.

use super::leases::Leases;
use super::offer::{Offer, Purpose};
use super::poll::{Message, REPEAT_GAP, can_do_without};
use super::slowness::{Account, Judge};
use crate::commit::coordinator::Coordinator;
use coscatter_base::{
    Durability, Fault, Mobility, Obstacle, Paces, Rank, Remedy, Resumption, Roster, Round, SlowHost, Time,
};
use coscatter_channel::{Mail, Topic};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// A spare repeats its offer four times a second.
const OFFER_LIFE: Duration = Duration::from_secs(3);
/// The second move is for a spare that was slower still. After that it is the ranks' own work that is slow.
const MOST_MOVES: usize = 2;
const MOST_TRIES: usize = 4;
/// These keep the news short: so many past moves, and so many hosts that are slow now.
const MOST_LISTED: usize = 12;
/// How many kinds of call are remembered.
const MOST_CALLS: usize = 64;

/// What all ranks' reports say at the end of a survey.
pub struct Survey<'a> {
    /// Those of the round before.
    pub paces: &'a Paces,
    pub mobility: Mobility,
    /// A digest of the kind of call, unless it is a close or a checkpoint.
    pub call: Option<u64>,
    /// Every rank has the blocks that it should.
    pub is_whole: bool,
}

/// What rank 0 is to do with a round whose survey has ended.
#[derive(Debug, PartialEq)]
pub enum Hold {
    Wait,
    GoOn,
    Fail(Fault),
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Stage {
    #[default]
    Watching,
    /// Not all ranks have heard of the move.
    Announcing { rehearses: bool },
    /// The round has failed as a rehearsal. The next is held whatever its call, unless another commits after this one.
    Rehearsed { after: Round },
    /// The leader is asked for a drain, next at this time.
    Asking { at: Time },
}

/// One rank's part. It outlasts epochs.
#[derive(Default)]
pub(crate) struct Replacements {
    /// What rank 0 has last said: the past moves, and then the hosts that are slow now.
    news: Vec<SlowHost>,
    /// The caller has yet to be told of that.
    pub has_news: bool,
    /// The number of that news in this epoch, and the children whose subtrees have yet to hear it.
    number: u64,
    unheard: BTreeSet<Rank>,
    /// The rest is rank 0's.
    judge: Judge,
    stage: Stage,
    /// The round that is held, and since when.
    held: (Round, Time),
    /// The unused spares' rooms, each with the time until which it has been offered.
    spares: BTreeMap<u32, Time>,
    calls: VecDeque<u64>,
}

fn send(mail: &mut Mail, to: Rank, message: &Message) {
    mail.send(to, Topic::Vacancies, &(0u64, 0u64, message));
}

impl Replacements {
    pub fn news(&self) -> &[SlowHost] {
        &self.news
    }

    pub fn hear_offer(&mut self, now: Time, offer: &Offer) {
        if offer.purpose == Purpose::Spare && !offer.is_last_resort && offer.taken.is_empty() {
            self.spares.retain(|_, until| now < *until);
            self.spares.insert(offer.room, now + OFFER_LIFE);
        }
    }

    /// Whether a move waits only for a point from which the program would resume.
    pub fn is_due(&self) -> bool {
        self.news.iter().any(|it| it.remedy == Remedy::Due)
    }

    /// Every rank sees for itself how a move has ended. Rank 0 may be new, so its children tell it.
    pub fn begin_epoch(&mut self, mail: &mut Mail, roster: &Roster) {
        for moving in self.news.iter_mut().filter(|it| it.remedy == Remedy::Moving) {
            let successor = roster.member_infos().get(moving.rank.index()).map(|it| &it.host.name);
            let successor = successor.filter(|name| **name != moving.host);
            moving.remedy = successor.cloned().map_or(Remedy::MoveFailed, Remedy::MovedTo);
            self.has_news = true;
            if moving.remedy == Remedy::MoveFailed {
                self.judge.forgive(moving.rank);
            }
        }
        self.judge.begin_epoch(roster);
        (self.stage, self.number, self.unheard) = Default::default();
        let past = Vec::from_iter(self.news.iter().filter(|it| it.is_past()).cloned());
        if roster.topology().parent(mail.me) == Some(Rank(0)) && !past.is_empty() {
            send(mail, Rank(0), &Message::PastMoves(past));
        }
    }

    pub(super) fn hear_past(&mut self, past: Vec<SlowHost>) {
        if self.news.is_empty() {
            (self.news, self.has_news) = (past, true);
        }
    }

    /// Takes in the news, and passes it down the tree.
    pub(super) fn spread(
        &mut self,
        mail: &mut Mail,
        coordinator: &Coordinator,
        number: u64,
        news: Vec<SlowHost>,
    ) {
        self.unheard = coordinator.roster.topology().children(mail.me).into_iter().collect();
        let message = Message::SlowHosts(coordinator.epoch(), number, news.clone());
        self.unheard.iter().for_each(|&child| send(mail, child, &message));
        (self.news, self.number, self.has_news) = (news, number, true);
        self.confirm(mail, coordinator);
    }

    pub(super) fn hear_child(
        &mut self,
        mail: &mut Mail,
        coordinator: &Coordinator,
        number: u64,
        child: Rank,
    ) {
        if number == self.number && self.unheard.remove(&child) {
            self.confirm(mail, coordinator);
        }
    }

    fn confirm(&self, mail: &mut Mail, coordinator: &Coordinator) {
        if let Some(parent) =
            coordinator.roster.topology().parent(mail.me).filter(|_| self.unheard.is_empty())
        {
            send(mail, parent, &Message::HeardOfSlowHosts(coordinator.epoch(), self.number));
        }
    }

    /// On rank 0: judges the last round, and begins to hold this one if a host is to move now.
    pub fn review(&mut self, mail: &mut Mail, coordinator: &Coordinator, survey: &Survey) {
        let (roster, state) = (&coordinator.roster, &coordinator.commit_state);
        if let Some(lags) = survey.paces.lags(roster.topology().hosts()) {
            tracing::debug!(?lags, "the hosts have been compared");
            self.judge.learn(&lags, roster);
        }
        // A call that is new may be the program's last, and outside its loop of retries.
        let is_familiar = survey.call.is_some_and(|call| self.note_call(call));
        let resumes_from = match survey.mobility.resumption {
            Resumption::Unknown => None,
            Resumption::Commit => state.kept().last().map(|it| it.round),
            Resumption::Checkpoint => state.checkpoint().map(|it| it.round),
        };
        let is_rehearsed =
            survey.call.is_some() && self.stage == Stage::Rehearsed { after: state.last_commit() };
        // A round that has failed while it was held may be a caller's deadline, which the next hold would pass too.
        if !matches!(self.stage, Stage::Watching | Stage::Rehearsed { .. }) {
            self.call_off(mail, coordinator);
        }
        let has_gone_on = self.news.iter().all(|it| !it.is_past() || it.round <= state.last_commit());
        let mut may_move = (is_familiar || is_rehearsed)
            && resumes_from == Some(state.last_commit())
            && has_gone_on
            && survey.is_whole;
        let mut news = Vec::from_iter(self.news.iter().filter(|it| it.is_past()).cloned());
        news.drain(..news.len().saturating_sub(MOST_LISTED));
        self.stage = Stage::Watching;
        for (rank, Account { host, rounds, lag, .. }) in self.judge.slow().into_iter().take(MOST_LISTED) {
            let remedy = match self.obstacle(mail.now, roster, survey.mobility, rank) {
                Some(obstacle) => Remedy::None(obstacle),
                None if std::mem::take(&mut may_move) => Remedy::Moving,
                None => Remedy::Due,
            };
            let (host, round) = (host.clone(), coordinator.round());
            news.push(SlowHost { host, rank, round, rounds: *rounds, lag: *lag, remedy });
        }
        if news.iter().any(|it| it.remedy == Remedy::Moving) {
            self.stage = Stage::Announcing { rehearses: !is_rehearsed };
            self.held = (coordinator.round(), mail.now);
        }
        let gist = |all: &[SlowHost]| BTreeMap::from_iter(all.iter().map(|it| (it.rank, it.remedy.clone())));
        if self.stage != Stage::Watching
            || gist(&news) != gist(&self.news)
            || (self.number == 0 && !news.is_empty())
        {
            self.spread(mail, coordinator, self.number + 1, news);
        }
    }

    /// Says whether the program has made such a call before.
    fn note_call(&mut self, call: u64) -> bool {
        self.calls.contains(&call) || {
            self.calls.truncate(MOST_CALLS - 1);
            self.calls.push_front(call);
            false
        }
    }

    fn obstacle(&self, now: Time, roster: &Roster, mobility: Mobility, rank: Rank) -> Option<Obstacle> {
        let topology = roster.topology();
        let ranks = topology.members(topology.host(rank));
        let tries = || self.news.iter().filter(|it| it.rank == rank && it.is_past());
        let moves = tries().filter(|it| it.remedy != Remedy::MoveFailed).count();
        let has_copies = roster.member_infos()[0].job_config.durability == Durability::Stored
            && topology.hosts() >= 3
            && can_do_without(&topology.voters(), |it| ranks.contains(it));
        let obstacles = [
            (Obstacle::NoSpare, !self.spares.range(ranks.len() as u32..).any(|(_, &until)| now < until)),
            (Obstacle::TriedEnough, moves >= MOST_MOVES || tries().count() >= MOST_TRIES),
            (Obstacle::NoResumption, mobility.resumption == Resumption::Unknown),
            (Obstacle::NoCopies, !has_copies),
        ];
        obstacles.into_iter().filter(|it| it.1).map(|it| it.0).max().max(mobility.obstacle)
    }

    /// On rank 0, in each turn after its review until it says otherwise than to wait. Without a lease it has so much `patience`.
    pub(super) fn hold(
        &mut self,
        mail: &mut Mail,
        coordinator: &Coordinator,
        leases: &Leases,
        patience: Duration,
    ) -> Hold {
        let (now, topology) = (mail.now, coordinator.roster.topology());
        let moving = self.news.iter().find(|it| it.remedy == Remedy::Moving).map(|it| it.rank);
        let Some(rank) = moving.filter(|_| self.held.0 == coordinator.round()) else { return Hold::GoOn };
        let after = coordinator.commit_state.last_commit();
        self.stage = match self.stage {
            Stage::Watching | Stage::Rehearsed { .. } => return Hold::GoOn,
            stage @ Stage::Asking { .. } if leases.drained(now).next().is_some() => stage,
            _ if now >= self.held.1 + patience || leases.has_failed_since(self.held.1) => {
                self.call_off(mail, coordinator);
                return Hold::GoOn;
            }
            stage @ Stage::Announcing { .. } if !self.unheard.is_empty() => stage,
            Stage::Announcing { rehearses: true } => {
                self.stage = Stage::Rehearsed { after };
                let ranks = topology.members(topology.host(rank)).iter().take(Fault::MAX_LISTED);
                return Hold::Fail(Fault::Restarted { ranks: ranks.copied().collect() });
            }
            stage @ Stage::Asking { at } if now < at => stage,
            Stage::Announcing { .. } | Stage::Asking { .. } => {
                ask_leader(mail, coordinator, Some((rank, after)));
                Stage::Asking { at: now + REPEAT_GAP }
            }
        };
        Hold::Wait
    }

    /// The host must cost as much again before the next try.
    fn call_off(&mut self, mail: &mut Mail, coordinator: &Coordinator) {
        ask_leader(mail, coordinator, None);
        let mut news = std::mem::take(&mut self.news);
        for moving in news.iter_mut().filter(|it| it.remedy == Remedy::Moving) {
            moving.remedy = Remedy::MoveFailed;
            self.judge.forgive(moving.rank);
        }
        self.stage = Stage::Watching;
        self.spread(mail, coordinator, self.number + 1, news);
    }
}

fn ask_leader(mail: &mut Mail, coordinator: &Coordinator, wish: Option<(Rank, Round)>) {
    if let Some(leader) = coordinator.leader() {
        mail.offer(leader, Topic::Vacancies, &(0u64, 0u64, Message::Replace(coordinator.epoch(), wish)));
    }
}
