//! The leader's attempt to get or to renew one lease.

use super::holder::Question;
use super::offer::{Cause, Move};
use crate::commit::coordinator::Coordinator;
use coscatter_base::{EpochId, Incarnation, MemberInfo, Rank, Round, SlowHost, Time};
use coscatter_channel::{Mail, Topic};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Answers that are older than this say too little about the present.
pub(super) const POLL_LIFE: Duration = Duration::from_secs(3);
pub(super) const REPEAT_GAP: Duration = Duration::from_millis(100);

/// How many of so many `voters` can be gone at once: under half. Of one or two that would be none, and no move could be made.
pub(super) fn most_gone(voters: usize) -> usize {
    (voters.saturating_sub(1) / 2).max(1)
}

pub(super) fn can_do_without(voters: &[Rank], is_gone: impl Fn(&Rank) -> bool) -> bool {
    voters.iter().filter(|it| is_gone(it)).count() <= most_gone(voters.len())
}

/// A request for a lease, with what a voter that has joined would take from its roster.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Petition {
    pub of: Move,
    pub holders: BTreeSet<Rank>,
    pub is_renewal: bool,
    pub voters: Vec<Rank>,
    pub predecessors: Vec<MemberInfo>,
    /// The moves that their takers have given back. No offer reaches a reserve.
    pub released: Vec<u64>,
    /// The process that the roster has for the receiver's rank.
    pub voter: Incarnation,
    /// The sender finds the ports of all the lost ranks' hosts closed.
    pub has_closed_ports: bool,
}

/// Each begins with the move's id and the number of the poll.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Message {
    Ask(Question),
    Holds(Vec<Rank>),
    /// To a deputy: the owners of whose blocks it is to keep third copies.
    Appoint(EpochId, Vec<Rank>),
    Appointed,
    /// From a deputy to the ranks that wait to join: it has fetched more.
    Copying,
    /// From a deputy to the voters: it has no third copies for the move of these ranks.
    Declined(BTreeSet<Rank>),
    /// The move, ranks that together have all blocks, and whether it is a renewal.
    Request(Move, BTreeSet<Rank>, bool),
    Recorded,
    /// The channel's acknowledgement is the answer.
    Ping,
    /// Down the tree, with its number in the epoch.
    SlowHosts(EpochId, u64, Vec<SlowHost>),
    /// Up the tree: a whole subtree has the news of this number.
    HeardOfSlowHosts(EpochId, u64),
    /// To a rank 0 that may be new.
    PastMoves(Vec<SlowHost>),
    /// From rank 0 to the leader: drain the slow host of this rank while that is the last commit, or drain none.
    Replace(EpochId, Option<(Rank, Round)>),
    /// The rest go only by post: a ping, its answer, and a request to a voter that has restarted.
    Hail,
    Here,
    Petition(Petition),
}

pub(super) struct Poll {
    pub of: Move,
    pub number: u64,
    pub began: Time,
    /// How often its takers make their offers.
    pub gap: Duration,
    pub is_renewal: bool,
    /// The takers that have not been heard since it began.
    pub unheard: BTreeSet<u64>,
    /// The owners whose blocks nobody has vouched for, each with those who could.
    pub unheld: BTreeMap<Rank, Vec<Rank>>,
    /// The deputies that have not answered, each with its owners.
    pub unappointed: BTreeMap<Rank, Vec<Rank>>,
    leaving: BTreeSet<Rank>,
    pub holders: BTreeSet<Rank>,
    votes: BTreeSet<Rank>,
    repeat_at: Time,
    /// How often the holders that have restarted have been asked.
    pub posts: u32,
}

impl Poll {
    /// Neither the move's ranks nor those that are `leased` count as holders.
    pub fn new(
        (now, coordinator): (Time, &Coordinator),
        (of, is_renewal): (Move, bool),
        number: u64,
        gap: Duration,
        mut leased: BTreeSet<Rank>,
        deputies: BTreeMap<Rank, Vec<Rank>>,
    ) -> Poll {
        leased.extend(of.ranks());
        let topology = coordinator.roster.topology();
        let holders = |owner: Rank| {
            let extra =
                coordinator.epoch_config.extra_replicas.iter().filter(|it| it.0 == owner).map(|it| it.1);
            (owner, topology.holders(owner).chain(extra).filter(|it| !leased.contains(it)).collect())
        };
        Poll {
            unheard: of.seats.iter().map(|it| it.taker).collect(),
            unheld: topology.ranks().chain(coordinator.commit_state.owners()).map(holders).collect(),
            unappointed: deputies,
            of,
            number,
            began: now,
            gap,
            is_renewal,
            leaving: leased,
            holders: BTreeSet::new(),
            votes: BTreeSet::new(),
            repeat_at: now,
            posts: 0,
        }
    }

    pub fn is_over(&self, now: Time) -> bool {
        now >= self.began + POLL_LIFE.max(2 * self.gap)
    }

    /// What each holder has yet to answer.
    pub fn questions(&self, coordinator: &Coordinator) -> impl Iterator<Item = (Rank, Message)> {
        let mut asked = BTreeMap::<Rank, Vec<Rank>>::new();
        for (&owner, holders) in &self.unheld {
            holders.iter().for_each(|&holder| asked.entry(holder).or_default().push(owner));
        }
        let topology = coordinator.roster.topology();
        let loses_a_holder = |&owner: &Rank| topology.holders(owner).any(|it| self.leaving.contains(&it));
        let ask = move |owners: Vec<Rank>| {
            let rounds = coordinator.commit_state.stored_rounds().collect();
            Message::Ask(Question { may_be_last: owners.iter().any(loses_a_holder), owners, rounds })
        };
        asked.into_iter().map(move |(holder, owners)| (holder, ask(owners)))
    }

    /// One of its takers has made an offer.
    pub fn hear_taker(&mut self, mail: &mut Mail, coordinator: &Coordinator, taker: u64) {
        let is_last = self.unheard.remove(&taker) && self.unheard.is_empty();
        if is_last || mail.now >= self.repeat_at {
            self.send(mail, coordinator);
        }
    }

    pub fn hear_holder(&mut self, mail: &mut Mail, coordinator: &Coordinator, holder: Rank, owners: &[Rank]) {
        let before = self.unheld.len();
        self.unheld.retain(|owner, holders| !(owners.contains(owner) && holders.contains(&holder)));
        self.holders.extend((self.unheld.len() < before).then_some(holder));
        if before > 0 && self.unheld.is_empty() {
            self.send(mail, coordinator);
        }
    }

    pub fn hear_deputy(&mut self, mail: &mut Mail, coordinator: &Coordinator, deputy: Rank) {
        if self.unappointed.remove(&deputy).is_some() && self.unappointed.is_empty() && !self.is_renewal {
            self.send(mail, coordinator);
        }
    }

    /// True once most voters have recorded the lease, not counting those that it replaces, or that are `leased`.
    pub fn hear_voter(&mut self, coordinator: &Coordinator, voter: Rank, mut leased: BTreeSet<Rank>) -> bool {
        let voters = coordinator.roster.topology().voters();
        self.votes.insert(voter);
        leased.extend(self.of.ranks());
        voters.iter().filter(|it| self.votes.contains(it)).count() > voters.len() / 2
            && can_do_without(&voters, |it| leased.contains(it) || !self.votes.contains(it))
    }

    /// Whether it is the voters' turn, and this one has not voted.
    pub fn awaits(&self, voter: Rank) -> bool {
        self.unheld.is_empty()
            && (self.unappointed.is_empty() || self.is_renewal)
            && self.unheard.is_empty()
            && !self.votes.contains(&voter)
    }

    fn send(&mut self, mail: &mut Mail, coordinator: &Coordinator) {
        self.repeat_at = mail.now + REPEAT_GAP;
        // A lease that too few voters record would only keep the old launcher from taking a rank back.
        let missed = coordinator.missed(mail);
        let is_futile = self.of.cause != Cause::Loss
            && !self.is_renewal
            && !can_do_without(&coordinator.roster.topology().voters(), |it| {
                self.leaving.contains(it) || missed.contains(it) || mail.channels.suspects().contains(it)
            });
        let mut send =
            |to, message: Message| mail.offer(to, Topic::Vacancies, &(self.of.id, self.number, message));
        self.questions(coordinator).for_each(|(holder, question)| _ = send(holder, question));
        for (&deputy, owners) in self.unappointed.iter().filter(|_| self.unheld.is_empty()) {
            send(deputy, Message::Appoint(coordinator.epoch(), owners.clone()));
        }
        for (voter, _) in
            coordinator.epoch_config.epoch.voters.iter().filter(|it| self.awaits(it.0) && !is_futile)
        {
            send(*voter, Message::Request(self.of.clone(), self.holders.clone(), self.is_renewal));
        }
    }
}
