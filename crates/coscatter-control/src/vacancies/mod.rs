//! When a spare machine may take over the ranks of a lost host: a lease (Gray and Cheriton, 1989) from most voters.
//!
//! A spare repeats its [`Offer`], and each one moves the log's leader a step on. So nothing here has a timer, or
//! runs in a job without spares. For a host that it misses, the leader polls:
//!
//! 1. the *holders*, until each block that the job keeps is on the disk of a rank that has answered;
//! 2. the voters, until most miss that host too, and have recorded a lease that names its ranks and those holders.
//!
//! The spare then starts the ranks, which to the job is a restart. It renews its lease by the same poll until they have
//! joined, all in one epoch, and ends them if it can't. Leases are in memory only, since no answer depends on them: they keep a takeover
//! from shutting out the last copy of a block.
//!
//! Invariant: no voter records a lease that has a rank or a holder among the ranks of another. Any two majorities share
//! a voter, so an owner and its partner are never both given away, whoever leads.

mod drains;
mod restarted;
mod takers;

pub use drains::{DrainRequest, Draining};

use crate::commit::coordinator::Coordinator;
use coscatter_base::codec::decode;
use coscatter_base::{BlockId, Bug, Durability, Malformed, MemberInfo, Rank, Roster, Settings, Time};
use coscatter_channel::{Mail, PING_WAIT, Topic};
use drains::Drains;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;
use takers::Takers;

/// A lease lasts for a timeout and this, so that it outlives a pause which fails no round, and an election.
const LEASE_MARGIN: Duration = Duration::from_secs(5);
/// How long a grant can be taken up, and how often it is renewed.
const GRANT_LIFE: Duration = Duration::from_secs(1);
/// Answers that are older than this say too little about the present.
const POLL_LIFE: Duration = Duration::from_secs(3);
const REPEAT_GAP: Duration = Duration::from_millis(100);
/// The most spares that a leader polls for, and that a voter has leases of.
const MAX_SPARES: usize = 64;

/// What a spare says to the job, again and again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    /// Its random name.
    pub spare: u64,
    /// The most ranks that it can run.
    pub room: u32,
    /// What it has been granted, if it wants to renew that.
    pub taken: Option<Vacancy>,
    /// Who speaks.
    pub purpose: Purpose,
}

/// Why an [`Offer`] is made.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Purpose {
    /// An idle machine would take a whole host.
    Spare,
    /// The machine of this rank would take a share of one.
    Absorb(Rank),
    /// The user wants a host taken over.
    Drain(DrainRequest),
}

/// Ranks that need new processes. It says nothing of what those run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vacancy {
    /// In ascending order.
    pub ranks: Vec<Rank>,
    /// The stores that they had. The vacancy is filled once an epoch has begun with none of these.
    stores: Vec<u64>,
}

/// What a rank says to an [`Offer`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reply {
    /// The job's number of ranks.
    pub size: u32,
    /// The number of this rank's epoch, or 0.
    pub epoch: u64,
    /// Where that epoch's voters listen. They stand in for seeds that have died.
    pub voters: Vec<SocketAddr>,
    /// What the spare is to do.
    pub verdict: Verdict,
}

/// What a spare is to do. But for a grant and a close, that is to wait.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Verdict {
    /// This rank does not lead, or misses nobody.
    NoVacancy,
    /// Some rank is missed, so an offer should come again soon.
    Undecided,
    /// No holder of this rank's blocks has answered that it has them all.
    NoHolder(Rank),
    /// The lost host had so many ranks.
    NoRoom(u32),
    /// The spare may start these ranks, and has so long from its offer for them to join.
    Granted(Vacancy, Duration),
    /// The job keeps no copies, so no host can ever be replaced without a loss.
    Bare,
    /// The job has closed.
    Closed,
    /// The voters are being asked about this absorber, so it should come again soon.
    Polling,
    /// To a drain.
    Draining(Draining),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Lease {
    vacancy: Vacancy,
    /// Ranks that together have all blocks.
    holders: BTreeSet<Rank>,
}

/// Each begins with the spare's name and the number of the poll.
#[derive(Debug, Serialize, Deserialize)]
enum Message {
    /// "Of which of these owners do you have all blocks?" Each round is given by rank 0's block, and its number of ranks.
    Ask(Vec<Rank>, Vec<(BlockId, u32)>),
    Holds(Vec<Rank>),
    /// The lease, and whether it is a renewal.
    Request(Lease, bool),
    Recorded,
    /// The channel's acknowledgement is the answer.
    Ping,
}

/// The leader's attempt to get one lease.
struct Poll {
    number: u64,
    began: Time,
    lease: Lease,
    is_renewal: bool,
    /// The owners whose blocks nobody has vouched for, each with those who could.
    unheld: BTreeMap<Rank, Vec<Rank>>,
    votes: BTreeSet<Rank>,
    repeat_at: Time,
    /// How often the holders that have restarted have been asked.
    posts: u32,
}

struct Grant {
    vacancy: Vacancy,
    at: Time,
    until: Time,
}

#[derive(Default)]
pub(crate) struct Vacancies {
    /// As a voter, by spare, each with its end. They outlast epochs.
    leases: BTreeMap<u64, (Lease, Time)>,
    /// As the leader, by spare.
    polls: BTreeMap<u64, Poll>,
    grants: BTreeMap<u64, Grant>,
    polled: u64,
    takers: Takers,
    drains: Drains,
}

fn lease_time(settings: &Settings) -> Duration {
    settings.timeout + LEASE_MARGIN
}

impl Vacancy {
    fn is_open(&self, roster: &Roster) -> bool {
        let members = roster.member_infos();
        self.ranks.iter().all(|rank| rank.index() < members.len())
            && self.ranks.iter().zip(&self.stores).any(|(rank, &store)| members[rank.index()].store == store)
    }
}

/// Whether this rank has given up one of `ranks`, unless another of their host `is_given_up`, and none of the others answers.
/// It pings those that owe no answer.
///
/// Only a host's first rank is watched, and a whole timeout more for the others would double the wait.
fn misses(mail: &mut Mail, ranks: &[Rank], is_given_up: bool) -> bool {
    for &rank in ranks {
        if mail.channels.idle_since(rank).is_some_and(|since| mail.now >= since + REPEAT_GAP) {
            mail.offer(rank, Topic::Vacancies, &(0u64, 0u64, Message::Ping));
        }
    }
    let is_suspect = |rank: &Rank| mail.channels.suspects().contains(rank);
    (is_given_up || ranks.iter().any(is_suspect))
        && ranks.iter().all(|it| is_suspect(it) || mail.channels.fails_to_answer(mail.now, *it, PING_WAIT))
}

/// The answer to [`Message::Ask`].
fn holds(mut owners: Vec<Rank>, blocks: &[(BlockId, u32)], is_settled: impl Fn(BlockId) -> bool) -> Message {
    owners.retain(|&owner| {
        blocks.iter().all(|&(id, ranks)| owner.0 >= ranks || is_settled(BlockId { owner, ..id }))
    });
    Message::Holds(owners)
}

impl Poll {
    /// What each holder has yet to answer.
    fn questions(&self, coordinator: &Coordinator) -> impl Iterator<Item = (Rank, Message)> {
        let mut asked = BTreeMap::<Rank, Vec<Rank>>::new();
        for (&owner, holders) in &self.unheld {
            holders.iter().for_each(|&holder| asked.entry(holder).or_default().push(owner));
        }
        let ask = |owners| Message::Ask(owners, coordinator.commit_state.stored_rounds().collect());
        asked.into_iter().map(move |(holder, owners)| (holder, ask(owners)))
    }

    fn send(&mut self, mail: &mut Mail, spare: u64, coordinator: &Coordinator) {
        self.repeat_at = mail.now + REPEAT_GAP;
        let mut send =
            |to, message: Message| mail.offer(to, Topic::Vacancies, &(spare, self.number, message));
        self.questions(coordinator).for_each(|(holder, question)| _ = send(holder, question));
        if self.unheld.is_empty() {
            for (voter, _) in
                coordinator.epoch_config.epoch.voters.iter().filter(|it| !self.votes.contains(&it.0))
            {
                send(*voter, Message::Request(self.lease.clone(), self.is_renewal));
            }
        }
    }
}

impl Vacancies {
    pub fn offer(
        &mut self,
        mail: &mut Mail,
        settings: &Settings,
        coordinator: Option<&Coordinator>,
        offer: &Offer,
    ) -> Reply {
        let verdict = match coordinator {
            _ if settings.job_config.durability == Durability::Bare => Verdict::Bare,
            Some(it) if it.commit_state.is_closed() => Verdict::Closed,
            Some(it) if let Purpose::Drain(request) = &offer.purpose => {
                match self.drains.hear(mail.now, it, &self.takers, request) {
                    // Only the leader hears of room.
                    Draining::AwaitsSpare if it.leader() != Some(mail.me) => Verdict::Undecided,
                    stage => Verdict::Draining(stage),
                }
            }
            Some(it) if it.leader() == Some(mail.me) => self.lead(mail, settings, it, offer),
            Some(it) if !it.missed(mail).is_empty() || !self.draining(mail, it).is_empty() => {
                Verdict::Undecided
            }
            _ => Verdict::NoVacancy,
        };
        let voters = |it: &Coordinator| {
            let address = |voter: &Rank| it.roster.member_infos()[voter.index()].address;
            (it.epoch_config.epoch.number, it.roster.topology().voters().iter().map(address).collect())
        };
        let (epoch, voters) = coordinator.map(voters).unwrap_or_default();
        Reply { size: settings.job_config.size, epoch, voters, verdict }
    }

    pub fn draining(&self, mail: &Mail, coordinator: &Coordinator) -> Vec<(Vec<Rank>, Draining)> {
        self.drains.hosts(mail.now, coordinator, &self.takers)
    }

    pub fn drained<'a>(&'a self, coordinator: &'a Coordinator) -> impl Iterator<Item = &'a MemberInfo> {
        self.drains.replaced(coordinator)
    }

    /// Whether the `next` roster has successors for only some ranks of a lease, and the present processes for others.
    ///
    /// Those may still answer. An epoch of both would count the host as two, which could then need a spare each.
    pub fn splits_a_lease(&self, now: Time, present: &Roster, next: &Roster) -> bool {
        let live = self.leases.values().filter(|(_, until)| now < *until);
        live.map(|(lease, _)| &lease.vacancy).filter(|it| it.is_open(present)).any(|vacancy| {
            let both = |rank: &Rank| [present, next].map(|it| &it.member_infos()[rank.index()]);
            vacancy.ranks.iter().map(both).any(|[old, new]| old == new)
                && vacancy.ranks.iter().map(both).any(|[old, new]| old.store != new.store)
        })
    }

    pub fn expect_checkpoints(&mut self) {
        self.drains.has_caller_asked = true;
    }

    /// Whether this rank misses the hosts of all `ranks`, or has been asked to drain them.
    ///
    /// Their ranks that others than this `spare` have leased may answer, from their new machines.
    fn are_vacant(&self, mail: &mut Mail, coordinator: &Coordinator, spare: u64, ranks: &[Rank]) -> bool {
        let (topology, leased) = (coordinator.roster.topology(), self.leased(spare));
        let hosts = BTreeSet::from_iter(ranks.iter().map(|&rank| topology.host(rank)));
        hosts.into_iter().map(|host| topology.members(host)).all(|members| {
            let rest = Vec::from_iter(members.iter().copied().filter(|it| !leased.contains(it)));
            self.draining(mail, coordinator).iter().any(|it| it.0.contains(&members[0]))
                || misses(mail, &rest, rest.len() < members.len())
        })
    }

    fn expire(&mut self, now: Time, roster: &Roster) {
        self.leases.retain(|_, (lease, until)| now < *until && lease.vacancy.is_open(roster));
        self.grants.retain(|_, grant| now < grant.at + GRANT_LIFE && grant.vacancy.is_open(roster));
        self.polls.retain(|_, poll| now < poll.began + POLL_LIFE && poll.lease.vacancy.is_open(roster));
    }

    /// The ranks that are leased to other spares than this.
    fn leased(&self, spare: u64) -> BTreeSet<Rank> {
        let others = self.leases.iter().filter(|(other, _)| **other != spare);
        others.flat_map(|(_, (lease, _))| &lease.vacancy.ranks).copied().collect()
    }

    fn lead(
        &mut self,
        mail: &mut Mail,
        settings: &Settings,
        coordinator: &Coordinator,
        offer: &Offer,
    ) -> Verdict {
        let (spare, now) = (offer.spare, mail.now);
        self.takers.hear(now, offer, coordinator.roster.topology().size());
        let in_vain = self.polls.get(&spare).filter(|poll| now >= poll.began + POLL_LIFE);
        let unheld = in_vain.and_then(|poll| poll.unheld.keys().next().copied());
        self.expire(now, &coordinator.roster);
        if let Some(grant) = self.grants.get(&spare) {
            return Verdict::Granted(grant.vacancy.clone(), grant.until.saturating_sub(now));
        }
        if let Some(owner) = unheld {
            return Verdict::NoHolder(owner);
        }
        if !self.polls.contains_key(&spare) && self.polls.len() < MAX_SPARES {
            match self.begin_poll(mail, coordinator, offer) {
                Ok(poll) => _ = self.polls.insert(spare, poll),
                Err(verdict) => return verdict,
            }
        }
        if let Some(poll) = self.polls.get_mut(&spare).filter(|poll| now >= poll.repeat_at) {
            if settings.has(Bug::HastyGrant) {
                poll.unheld.clear();
            }
            poll.send(mail, spare, coordinator);
        }
        if offer.purpose == Purpose::Spare { Verdict::Undecided } else { Verdict::Polling }
    }

    fn begin_poll(
        &mut self,
        mail: &mut Mail,
        coordinator: &Coordinator,
        offer: &Offer,
    ) -> Result<Poll, Verdict> {
        let (roster, mut gone) = (&coordinator.roster, self.leased(offer.spare));

        let vacancy = match &offer.taken {
            Some(taken) if taken.is_open(roster) => taken.clone(),
            Some(_) => return Err(Verdict::NoVacancy),
            None => self.find(mail, coordinator, offer)?,
        };
        gone.extend(
            vacancy.ranks.iter().flat_map(|&it| roster.topology().members(roster.topology().host(it))),
        );
        let holders = |owner: Rank| {
            let extra =
                coordinator.epoch_config.extra_replicas.iter().filter(|it| it.0 == owner).map(|it| it.1);
            let all = roster.topology().holders(owner).chain(extra);
            (owner, all.filter(|it| !gone.contains(it)).collect())
        };
        self.polled += 1;
        Ok(Poll {
            number: self.polled,
            began: mail.now,
            lease: Lease { vacancy, holders: BTreeSet::new() },
            is_renewal: offer.taken.is_some(),
            unheld: roster.topology().ranks().chain(coordinator.commit_state.owners()).map(holders).collect(),
            votes: BTreeSet::new(),
            repeat_at: mail.now,
            posts: 0,
        })
    }

    /// Ranks of lost or drained hosts, for which nobody else is in line. An absorber gets its share of them.
    ///
    /// A spare gets a whole host. A machine can count as several, so others of the same name go with it as far as there is room.
    fn find(
        &mut self,
        mail: &mut Mail,
        coordinator: &Coordinator,
        offer: &Offer,
    ) -> Result<Vacancy, Verdict> {
        let (topology, member) =
            (coordinator.roster.topology(), |rank: Rank| &coordinator.roster.member_infos()[rank.index()]);
        let mut missed = mail.channels.suspects().clone();
        missed.extend(coordinator.missed(mail));
        let drains = self.draining(mail, coordinator);
        let mut verdict =
            if missed.is_empty() && drains.is_empty() { Verdict::NoVacancy } else { Verdict::Undecided };
        let mut taken = self.leased(offer.spare);
        let polled =
            self.polls.values().map(|it| &it.lease.vacancy).chain(self.grants.values().map(|it| &it.vacancy));
        taken.extend(polled.flat_map(|it| &it.ranks));
        // Only while no other host is away, or the two could have most voters.
        let drained = drains
            .into_iter()
            .filter_map(|(ranks, stage)| stage.is_moving().then_some(ranks))
            .find(|ranks| missed.iter().chain(&taken).all(|it| ranks.contains(it)));
        missed.extend(drained.unwrap_or_default());
        let hosts = BTreeSet::from_iter(
            missed.into_iter().filter(|it| it.index() < topology.size()).map(|it| topology.host(it)),
        );
        let mut hosts = Vec::from_iter(hosts.into_iter().map(|host| topology.members(host).to_vec()));
        hosts.retain(|members| self.are_vacant(mail, coordinator, offer.spare, members));

        let gone = hosts.concat();
        hosts.iter_mut().for_each(|members| members.retain(|it| !taken.contains(it)));
        let mut ranks: Vec<Rank> = Vec::new();
        if offer.purpose != Purpose::Spare {
            let busy = BTreeSet::from_iter(self.polls.keys().chain(self.grants.keys()).copied());
            ranks = std::mem::take(&mut hosts).concat();
            ranks.truncate(self.takers.share((mail.now, topology), offer, ranks.len(), (&gone, &busy))?);
        }
        for members in hosts.into_iter().filter(|it| !it.is_empty()) {
            if ranks.len() + members.len() > offer.room as usize {
                verdict = Verdict::NoRoom(members.len() as u32);
            } else if ranks
                .first()
                .is_none_or(|&first| member(first).host.name == member(members[0]).host.name)
            {
                ranks.extend(members);
            }
        }
        ranks.sort();
        let stores = ranks.iter().map(|&rank| member(rank).store).collect();
        if ranks.is_empty() { Err(verdict) } else { Ok(Vacancy { ranks, stores }) }
    }

    /// `is_settled` says whether this rank has a block on its disk, or knows that nobody has.
    pub fn handle(
        &mut self,
        mail: &mut Mail,
        (settings, coordinator): (&Settings, Option<&Coordinator>),
        (from, bytes): (Rank, &[u8]),
        is_settled: impl Fn(BlockId) -> bool,
    ) -> Result<(), Malformed> {
        let (spare, number, message): (u64, u64, Message) = decode(bytes)?;
        coordinator.into_iter().for_each(|it| self.expire(mail.now, &it.roster));
        // Hosts that fell silent together wake one after the other. When the first answers, the channels give the rest time.
        if let (Message::Holds(_) | Message::Recorded, Some(coordinator), Some(poll)) =
            (&message, coordinator, self.polls.get(&spare))
            && poll.number == number
            && !poll.is_renewal
            && !self.are_vacant(mail, coordinator, spare, &poll.lease.vacancy.ranks)
        {
            self.polls.remove(&spare);
        }
        let poll = self.polls.get_mut(&spare).filter(|poll| poll.number == number);
        match (message, coordinator, poll) {
            // A rank that has restarted on its disk answers too, though it can't join before the vacancy is filled.
            (Message::Ask(owners, blocks), ..) => {
                mail.offer(from, Topic::Vacancies, &(spare, number, holds(owners, &blocks, is_settled)));
            }
            (Message::Holds(owners), Some(coordinator), Some(poll)) => {
                let before = poll.unheld.len();
                poll.unheld.retain(|owner, holders| !(owners.contains(owner) && holders.contains(&from)));
                poll.lease.holders.extend((poll.unheld.len() < before).then_some(from));
                if before > 0 && poll.unheld.is_empty() {
                    poll.send(mail, spare, coordinator);
                }
            }
            (Message::Request(lease, is_renewal), Some(coordinator), _) if coordinator.keeps_log() => {
                let (leased, ranks) = (self.leased(spare), &lease.vacancy.ranks);
                if lease.vacancy.is_open(&coordinator.roster)
                    && (self.leases.len() < MAX_SPARES || self.leases.contains_key(&spare))
                    && !ranks.iter().chain(&lease.holders).any(|rank| leased.contains(rank))
                    && (is_renewal || self.are_vacant(mail, coordinator, spare, ranks))
                {
                    let until = mail.now + lease_time(settings);
                    self.drains.note_lease(mail.now, coordinator, ranks, until);
                    self.leases.insert(spare, (lease, until));
                    mail.offer(from, Topic::Vacancies, &(spare, number, Message::Recorded));
                }
            }
            (Message::Recorded, Some(coordinator), Some(poll)) => {
                let epoch = &coordinator.epoch_config.epoch;
                poll.votes.insert(from);
                if poll.votes.iter().filter(|&&it| epoch.has_voter(it)).count() > epoch.voters.len() / 2 {
                    let (vacancy, until) = (poll.lease.vacancy.clone(), poll.began + lease_time(settings));
                    self.grants.insert(spare, Grant { vacancy, at: mail.now, until });
                    self.polls.remove(&spare);
                }
            }
            // Its poll is over, or this rank is no voter any more.
            (Message::Holds(_) | Message::Request(..) | Message::Recorded | Message::Ping, ..) => {}
        }
        Ok(())
    }
}

#[cfg(test)]
coscatter_pins::pin!(vacancies: Message, Offer, Reply);
