//! A takeover in a job whose running voters are no majority, because others have restarted.
//!
//! Those cannot join before the lost host is replaced, so the log has no leader until then. They are *reserves*, if they have
//! their stores: the first voter that runs polls in the leader's place, and asks them for their votes by post.
//! A voter that has taken a new name counts as restarted, though it still has its leases.
//!
//! A reserve votes only for ranks that it has itself hailed in vain: for a whole timeout, or for a second if their ports are
//! closed. It has forgotten its predecessor's leases, so it does not vote before those have run out. But a predecessor that
//! was shut out leaves a list of them, and the reserve waits only until those have been given back.

use super::leases::MAX_MOVES;
use super::missed::{has_closed_ports, is_given_up, lost_hosts, missed_ranks};
use super::offer::{Cause, Offer, Purpose};
use super::poll::{Message, POLL_LIFE, Petition};
use super::restarted::POST_GAP;
use super::{Vacancies, lease_time};
use crate::commit::coordinator::Coordinator;
use crate::membership::directory::Directory;
use coscatter_base::codec::encode;
use coscatter_base::{Incarnation, Rank, Roster, Settings, Time};
use coscatter_channel::Mail;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const CLOSED_PORT_WAIT: Duration = Duration::from_secs(1);

/// The leases that a voter had as it stopped.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LastLeases {
    voter: Incarnation,
    /// By the move's id. They count from the stop, and on a reserve from its start.
    ends: BTreeMap<u64, Time>,
}

/// Who can poll for leases, as one voter sees it.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Poller {
    /// The log has a leader, or enough running voters to elect one.
    #[default]
    Leader,
    /// This voter, with the reserves.
    StandIn,
    /// Another stand-in, or nobody.
    Unknown,
}

#[derive(Default)]
pub(super) struct Reserves {
    pub poller: Poller,
    /// Without a leader: the ranks that have been given up, and have been started again on their stores.
    restarted: BTreeSet<Rank>,
    /// Without a leader: the moves that have been given back, newest first.
    released: Vec<u64>,
    /// Who has last had a lease for a return, and until when the ranks that it shut out may be taken back.
    returning: Option<(u64, Time)>,
    post_at: Time,
    /// When the launcher of each stopped rank has last said that it would start it again, and whether it had.
    claimed: BTreeMap<Rank, (Time, bool)>,
    /// When each reserve has last answered.
    answered: BTreeMap<Rank, Time>,
    /// On a reserve: when it has first and last hailed each rank that has not answered since.
    hailed: BTreeMap<Rank, [Time; 2]>,
    /// On a reserve: those of its predecessor that have not been given back.
    inherited: Option<LastLeases>,
}

impl Reserves {
    pub fn hear_offer(&mut self, now: Time, offer: &Offer, roster: &Roster) {
        let own = offer.stopped.iter().chain(&offer.retaken).filter(|it| it.is_on(roster));
        self.claimed.extend(own.map(|it| (it.rank(), (now, offer.retaken.contains(it)))));
    }

    /// Whether a returning launcher is to be told to wait. If it hears from no leader, it starts its ranks unasked.
    pub fn holds_back(&mut self, mail: &mut Mail, settings: &Settings, offer: &Offer) -> bool {
        if offer.taken.iter().any(|it| it.cause == Cause::Return) {
            self.returning = Some((offer.taker, mail.now + lease_time(settings)));
        }
        let Purpose::Return(wanted) = &offer.purpose else { return false };
        let has_begun = self.returning.is_some_and(|(taker, until)| taker == offer.taker && mail.now < until);
        (self.poller != Poller::Leader && has_begun)
            || wanted.iter().all(|it| self.restarted.contains(&it.0) || !is_given_up(mail, it.0))
    }

    pub fn hear(&mut self, now: Time, rank: Rank) {
        self.hailed.remove(&rank);
        self.answered.insert(rank, now);
    }
}

impl Vacancies {
    /// Whether `rank` is left to the launcher that had it. A stand-in's lease would only keep that from starting it. And after
    /// a deputy has declined, a takeover would be the same move without third copies. The old process may need a timeout to
    /// hear that it was shut out, and its launcher speaks only then.
    pub(super) fn has_launcher(&self, now: Time, rank: Rank) -> bool {
        let Reserves { poller, answered, claimed, .. } = &*self.reserves;
        let is_retaken = claimed.get(&rank).filter(|it| now < it.0 + POLL_LIFE).map(|it| it.1);
        (*poller == Poller::StandIn && (answered.contains_key(&rank) || is_retaken == Some(false)))
            || self.leases.declined_until(rank).is_some_and(|until| is_retaken.is_some() || now < until)
    }

    /// For a voter of this name that records no further lease.
    pub fn last_leases(&self, now: Time, voter: Incarnation) -> LastLeases {
        LastLeases { voter, ends: self.leases.ends(now) }
    }

    /// Takes on those of a process that stopped so long `ago`. After a lease's time, another reserve could have voted in between.
    pub fn inherit_leases(&mut self, settings: &Settings, mut last: LastLeases, ago: Duration) {
        last.ends.values_mut().for_each(|end| *end = end.saturating_sub(ago));
        self.reserves.inherited = (ago < lease_time(settings)).then_some(last);
    }

    /// Finds out who can poll. A stand-in asks the reserves for the votes that its polls lack.
    pub fn call_reserves(
        &mut self,
        mail: &mut Mail,
        (settings, coordinator): (&Settings, &Coordinator),
        directory: &mut Directory,
    ) {
        let lost = lost_hosts(mail, coordinator, settings.timeout).concat();
        let (now, voters, reserves) = (mail.now, &coordinator.epoch_config.epoch.voters, &mut self.reserves);
        let successor = |rank: Rank| {
            let enrolled = mail.channels.roster().and_then(|it| it.member_infos().get(rank.index()));
            directory
                .newcomer(rank)
                .or(enrolled)
                .filter(|&it| *it != coordinator.roster.member_infos()[rank.index()])
        };
        let runs = |&rank: &Rank| {
            rank == mail.me
                || !(mail.channels.suspects().contains(&rank)
                    || lost.contains(&rank)
                    || successor(rank).is_some())
        };
        let running = Vec::from_iter(voters.iter().map(|it| it.0).filter(runs));
        if !coordinator.keeps_log()
            || 2 * running.len() > voters.len()
            || coordinator.leader().iter().any(runs)
        {
            (reserves.poller, reserves.answered, reserves.released) = Default::default();
            return;
        }
        let released = self.leases.released();
        reserves.released.retain(|it| !released.contains(it));
        reserves.released.splice(..0, released);
        reserves.released.truncate(MAX_MOVES);
        let restarted = voters.iter().filter_map(|&(rank, _)| {
            successor(rank)
                .filter(|it| it.store == coordinator.roster.member_infos()[rank.index()].store)
                .cloned()
        });
        let restarted = Vec::from_iter(restarted);
        let is_in_place = |&rank: &Rank| {
            successor(rank)
                .is_some_and(|it| it.store == coordinator.roster.member_infos()[rank.index()].store)
        };
        reserves.restarted = missed_ranks(mail, coordinator).into_iter().filter(is_in_place).collect();
        reserves
            .answered
            .retain(|&rank, at| now < *at + POLL_LIFE && restarted.iter().any(|it| it.rank == rank));
        let is_first = running.first() == Some(&mail.me);
        let has_majority = 2 * (running.len() + reserves.answered.len()) > voters.len();
        reserves.poller = if is_first && has_majority { Poller::StandIn } else { Poller::Unknown };
        if !is_first || now < reserves.post_at {
            return;
        }
        reserves.post_at = now + POST_GAP;
        if !has_majority {
            directory.ask_seeds(now);
        }
        for reserve in &restarted {
            directory.post_poll(reserve, encode(&(0u64, 0u64, Message::Hail)));
            for poll in self.polls.values().filter(|it| it.of.cause == Cause::Loss && it.awaits(reserve.rank))
            {
                let petition = Petition {
                    of: poll.of.clone(),
                    holders: poll.holders.clone(),
                    is_renewal: poll.is_renewal,
                    voters: coordinator.roster.topology().voters(),
                    predecessors: poll.of.predecessors(&coordinator.roster),
                    released: reserves.released.clone(),
                    voter: coordinator.roster.member_infos()[reserve.rank.index()].incarnation,
                    has_closed_ports: poll
                        .of
                        .ranks()
                        .all(|it| has_closed_ports(mail, &coordinator.roster, it)),
                };
                directory.post_poll(reserve, encode(&(poll.of.id, poll.number, Message::Petition(petition))));
            }
        }
    }

    /// On a reserve: true if it has recorded the lease. A process's clock starts with the process.
    pub(super) fn hear_petition(
        &mut self,
        (now, settings): (Time, &Settings),
        directory: &mut Directory,
        Petition { of, holders, is_renewal, voters, predecessors, released, voter, has_closed_ports }: Petition,
    ) -> bool {
        self.leases.release(&released);
        let hailed = &mut self.reserves.hailed;
        hailed.retain(|_, [_, last]| now < *last + POLL_LIFE);
        for old in predecessors.iter().filter(|_| !is_renewal) {
            hailed.entry(old.rank).or_insert([now; 2])[1] = now;
            directory.post_poll(old, encode(&(0u64, 0u64, Message::Hail)));
        }
        let wait = if has_closed_ports { CLOSED_PORT_WAIT.min(settings.timeout) } else { settings.timeout };
        let is_missed = |rank| hailed.get(&rank).is_some_and(|&[first, _]| now >= first + wait);
        let inherited = self.reserves.inherited.as_mut().filter(|it| it.voter == voter);
        let has_none_left = inherited.is_some_and(|it| {
            it.ends.retain(|id, end| now < *end && !released.contains(id));
            it.ends.keys().all(|&id| id == of.id)
        });
        (has_none_left || now >= lease_time(settings))
            && (is_renewal || of.ranks().all(is_missed))
            && self.leases.record([now, now + lease_time(settings)], (of, predecessors), &voters, &holders)
    }
}
