//! When other machines may take over the ranks of a lost or drained host: a lease (Gray and Cheriton, 1989) from most voters.
//!
//! Launchers repeat their [`Offer`]s, and each one takes the log's leader a step on. So nothing here has a timer, or runs
//! in a job to which nobody offers anything. The leader plans a [`Move`]: the processes to replace, and a taker for each.
//! It then polls:
//!
//! 1. the *holders*, until each block that the job keeps is on the disk of a rank that has answered;
//! 2. for a drain or a return, the *deputies*, which are to fetch third copies;
//! 3. the voters, once all takers have been heard again, until most have recorded a lease for the move. Those that any move
//!    replaces do not count.
//!
//! The takers then start the ranks, which to the job is a restart. They renew the lease by the same poll until those have
//! joined, all in one epoch. If one of them can't, all end their ranks. Leases are in memory only, since no answer depends
//! on them: they keep a move from shutting out the last copy of a block.

mod deputies;
mod drains;
mod heirs;
mod holder;
mod leader;
mod leaseholder;
mod leases;
mod missed;
mod offer;
mod overlaps;
mod poll;
mod replacements;
mod reserves;
mod restarted;
mod seeds;
mod slowness;
mod takers;
mod unleased;

pub use deputies::Copying;
pub use leaseholder::{Duty, Leaseholder};
pub use offer::{Cause, Draining, Ending, Move, Offer, Process, Purpose, Reply, Verdict};
pub use replacements::{Hold, Survey};
pub use reserves::LastLeases;
pub use seeds::reserve_seeds;

use crate::commit::coordinator::Coordinator;
use coscatter_base::codec::decode;
use coscatter_base::{BlockId, Durability, Malformed, MemberInfo, Rank, Roster, Settings, Time};
use coscatter_channel::{Mail, PING_WAIT, Topic};
use drains::Drains;
use holder::Holder;
use leases::Leases;
use missed::{has_successor, is_given_up, vacant_ranks};
use offer::{Progress, Succession};
use poll::{Message, POLL_LIFE, Poll};
use reserves::{Poller, Reserves};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use takers::Takers;

/// A lease lasts for a timeout and this, so that it outlives a pause which fails no round, and an election.
const LEASE_MARGIN: Duration = Duration::from_secs(5);
/// How often a lease is renewed. Beyond the gap between two offers, a grant can be taken up for so long.
const GRANT_LIFE: Duration = Duration::from_secs(1);

/// A lease that most voters have recorded.
struct Grant {
    of: Move,
    at: Time,
    stale_at: Time,
    until: Time,
}

#[derive(Default)]
pub(crate) struct Vacancies {
    pub doubt: seeds::Doubt,
    pub heirs: heirs::Heirs,
    pub deputy: deputies::Deputy,
    /// A deputy for which this rank's join waits has fetched more.
    pub has_deputy_advanced: bool,
    pub replacements: Box<replacements::Replacements>,
    holder: Holder,
    leases: Leases,
    drains: Drains,
    askers: Box<unleased::Askers>,
    reserves: Box<Reserves>,
    /// The rest is the leader's. These go by the moves' ids.
    polls: BTreeMap<u64, Poll>,
    grants: BTreeMap<u64, Grant>,
    polled: u64,
    /// The owner for whose blocks a poll has last found no holder, and until when that is passed on.
    unheld: Option<(Rank, Time)>,
    takers: Takers,
}

pub(crate) fn lease_time(settings: &Settings) -> Duration {
    settings.timeout + LEASE_MARGIN
}

/// Whether this voter misses all the ranks of a move, if their loss is its cause.
fn is_called_for(mail: &mut Mail, settings: &Settings, roster: &Roster, planned: &Move) -> bool {
    if planned.cause != Cause::Loss || !planned.is_open(roster) {
        return planned.is_open(roster);
    }
    let hosts = BTreeSet::from_iter(planned.ranks().map(|rank| roster.topology().host(rank)));
    let vacant = BTreeSet::from_iter(
        hosts.into_iter().flat_map(|it| vacant_ranks(mail, roster, it, settings.timeout)),
    );
    planned.ranks().all(|rank| vacant.contains(&rank))
}

/// Those of the `wanted` ranks that need no lease: the ones that have not left that host, or all if none of the others answers.
///
/// A return that has begun goes on by leases, or it would give up a holder that is only paused. A rank leaves it to a living
/// leader to say who is missed.
fn free_ranks(
    mail: &mut Mail,
    coordinator: &Coordinator,
    offer: &Offer,
    wanted: &[(Rank, String)],
) -> Vec<Rank> {
    let members = coordinator.roster.member_infos();
    let (mut free, elsewhere): (Vec<_>, Vec<_>) = wanted
        .iter()
        .partition(|(rank, host)| members.get(rank.index()).is_none_or(|it| it.host.name == *host));
    let has_begun =
        wanted.len() < offer.room as usize || !offer.taken.is_empty() || !offer.given_back.is_empty();
    let may_judge =
        coordinator.leader().is_none_or(|it| it == mail.me || mail.channels.suspects().contains(&it));
    if may_judge && !has_begun && elsewhere.iter().filter(|it| !is_given_up(mail, it.0)).count() == 0 {
        free.extend(elsewhere);
    }
    free.into_iter().map(|it| it.0).collect()
}

impl Vacancies {
    /// Once all ranks have caught up in this epoch, `has_loss` says whether any kept block is on no disk.
    pub fn offer(
        &mut self,
        mail: &mut Mail,
        (settings, coordinator): (&Settings, Option<&Coordinator>),
        offer: &Offer,
        has_loss: Option<bool>,
    ) -> Reply {
        let is_bare = settings.job_config.durability == Durability::Bare;
        let verdict = if is_bare { Verdict::Bare } else { Verdict::NoVacancy };
        let mut reply = Reply::new(settings.job_config.size, verdict);
        let Some(coordinator) = coordinator else { return reply };
        let (epoch, roster) = (&coordinator.epoch_config.epoch, &coordinator.roster);
        (reply.history, reply.epoch) = (Some(epoch.history), epoch.number);
        reply.voters =
            roster.topology().voters().iter().map(|it| roster.member_infos()[it.index()].address).collect();
        // A successor that answers may only be waiting for the deputies.
        let missed = coordinator.missed(mail);
        let is_absent = |rank| !has_successor(mail, roster, rank) || is_given_up(mail, rank);
        reply.misses_ranks = !coordinator.commit_state.is_closed() && missed.into_iter().any(is_absent);
        if is_bare {
            return reply;
        }
        if coordinator.commit_state.is_closed() {
            return Reply { verdict: Verdict::Closed, ..reply };
        }
        self.take_back(offer);
        self.replacements.hear_offer(mail.now, offer);
        self.release_dead_takers(mail, settings, roster);
        let is_leader = self.leads(mail, coordinator);
        if is_leader {
            self.advance_polls(mail, coordinator, offer);
        }
        let lacks_voters = self.reserves.poller != Poller::Leader;
        let is_blocked = (is_leader || lacks_voters) && self.clear_the_way(mail, (settings, coordinator));
        self.reserves.hear_offer(mail.now, offer, roster);
        let is_held_back = self.reserves.holds_back(mail, settings, offer);
        // Reserves vote for no return, and a stand-in's own record of one would keep the ranks from being taken back.
        let is_return = matches!(offer.purpose, Purpose::Return(_));
        let can_grant = is_leader && !(is_return && self.reserves.poller == Poller::StandIn);
        reply.verdict = match &offer.purpose {
            Purpose::Drain { host, at_once } => {
                self.drains.hear(mail.now, coordinator, offer.taker, (host, *at_once));
                self.answer_drain(mail, coordinator, offer.taker, has_loss)
            }
            Purpose::Return(wanted)
                if let free = free_ranks(mail, coordinator, offer, wanted)
                    && !free.is_empty() =>
            {
                let was_elsewhere = |(rank, host): &&(Rank, String)| {
                    free.contains(rank)
                        && roster.member_infos().get(rank.index()).is_some_and(|it| it.host.name != *host)
                };
                if self.must_await_move(mail.now, roster, &free) {
                    Verdict::Polling
                } else {
                    reply.abandoned = wanted.iter().filter(was_elsewhere).map(|it| it.0).collect();
                    Verdict::Free(free)
                }
            }
            _ if is_blocked => Verdict::Polling,
            _ if can_grant => self.lead(mail, (settings, coordinator), offer),
            _ if is_held_back => Verdict::Polling,
            _ if self.is_calm(mail, coordinator) => Verdict::NoVacancy,
            _ => Verdict::Undecided,
        };
        reply.moves = self.progress(mail, coordinator, offer);
        let successions = offer
            .stopped
            .iter()
            .map(|it| Some((it.rank(), self.succession(mail, coordinator, it, has_loss)?)));
        reply.stopped = successions.flatten().collect();
        reply
    }

    fn leads(&self, mail: &Mail, coordinator: &Coordinator) -> bool {
        coordinator.leader() == Some(mail.me) || self.reserves.poller == Poller::StandIn
    }

    fn is_calm(&self, mail: &Mail, coordinator: &Coordinator) -> bool {
        coordinator.missed(mail).is_empty() && self.drains.ranks(mail.now, coordinator).is_empty()
    }

    fn stop_granting(&mut self, id: u64) {
        self.polls.remove(&id);
        self.grants.remove(&id);
    }

    fn take_back(&mut self, offer: &Offer) {
        for &(id, why) in &offer.given_back {
            self.stop_granting(id);
            self.leases.give_back(id, offer.taker, why).iter().for_each(|it| self.drains.end(it, why));
        }
    }

    /// A deputy has no third copies for these `ranks`, so no drain or return is to move them.
    fn hear_declined(&mut self, now: Time, ranks: &BTreeSet<Rank>) {
        let is_meant = |it: &&Move| it.cause != Cause::Loss && it.ranks().any(|rank| ranks.contains(&rank));
        for id in Vec::from_iter(self.leases.moves(now).filter(is_meant).map(|it| it.id)) {
            self.stop_granting(id);
            self.leases.revoke(id, Ending::NoThirdCopies);
        }
    }

    fn answer_drain(
        &self,
        mail: &Mail,
        coordinator: &Coordinator,
        command: u64,
        has_loss: Option<bool>,
    ) -> Verdict {
        match self.draining(mail.now, coordinator).find(|it| it.0 == command).map(|it| it.2) {
            Some(Draining::NoRanks(_)) => Verdict::Draining(Draining::NoRanks(has_loss)),
            Some(Draining::AwaitsSpare) if coordinator.leader() != Some(mail.me) => Verdict::Undecided,
            Some(Draining::Moving) if let Some(owner) = self.unheld(mail.now) => Verdict::NoHolder(owner),
            stage => stage.map_or(Verdict::Undecided, Verdict::Draining),
        }
    }

    fn unheld(&self, now: Time) -> Option<Rank> {
        self.unheld.filter(|(_, until)| now < *until).map(|(owner, _)| owner)
    }

    /// What this rank knows of the moves in which the maker of `offer` has a share.
    fn progress(&self, mail: &Mail, coordinator: &Coordinator, offer: &Offer) -> Vec<(u64, Progress)> {
        let (now, roster) = (mail.now, &coordinator.roster);
        let of_taken = |it: &Move| {
            let progress = it
                .outcome(offer.taker, coordinator.epoch_config.epoch.number, roster)
                .or(self.leases.ending(it.id).map(Progress::Revoked))
                .or(self.grants.get(&it.id).map(|grant| Progress::Renewed(grant.until.saturating_sub(now))));
            Some((it.id, progress?))
        };
        // Too few voters have recorded these, or the leader has changed. Only their takers can say that they are void.
        let last_chance = POLL_LIFE + GRANT_LIFE + 3 * offer.gap(roster.topology().size());
        let unclaimed = self.leases.untaken(now, offer).filter(|it| match self.leads(mail, coordinator) {
            true => !self.polls.contains_key(&it.of.id) && !self.grants.contains_key(&it.of.id),
            false => now >= it.recorded_at + last_chance,
        });
        offer
            .taken
            .iter()
            .filter_map(of_taken)
            .chain(unclaimed.map(|it| (it.of.id, Progress::Unclaimed)))
            .collect()
    }

    fn succession(
        &self,
        mail: &mut Mail,
        coordinator: &Coordinator,
        stopped: &Process,
        has_loss: Option<bool>,
    ) -> Option<Succession> {
        let (rank, roster) = (stopped.rank(), &coordinator.roster);
        if !stopped.is_on(roster) {
            let is_catching_up = matches!(stopped, Process::Member(..)) && has_loss.is_none();
            return Some(if is_catching_up || stopped.may_follow(roster) {
                Succession::Pending
            } else {
                Succession::Done
            });
        }
        // A launcher has ended the process that this rank would hear: the stopped one, or a successor that was given back.
        let has_ended = !has_successor(mail, roster, rank) || self.leases.has_released(rank);
        let is_gone = is_given_up(mail, rank)
            || (has_ended && mail.channels.fails_to_answer(mail.now, rank, PING_WAIT));
        let is_awaited = self.leases.ranks(mail.now).contains(&rank) || self.awaits_asker(mail, roster, rank);
        // Under a new name it has no channels until the next roll call, and so no opinion on who answers.
        let can_tell = is_awaited || mail.channels.roster().is_some();
        let succession = if is_gone && !is_awaited { Succession::Failed } else { Succession::Pending };
        (coordinator.epoch_config.epoch.has_voter(mail.me) && can_tell).then_some(succession)
    }

    /// Each drain's command, its host's ranks, and how it stands.
    pub fn draining(
        &self,
        now: Time,
        coordinator: &Coordinator,
    ) -> impl Iterator<Item = (u64, Vec<Rank>, Draining)> {
        self.drains.stages(now, coordinator, (&self.takers, &self.leases))
    }

    /// Whether a drained host's ranks are moving, by the word of its command or under a lease.
    pub fn holds_calls(&self, now: Time, coordinator: &Coordinator) -> bool {
        self.leases.drained(now).next().is_some()
            || self.draining(now, coordinator).any(|it| it.2 == Draining::Moving)
    }

    /// What rank 0 is to do with the round that it has last reviewed.
    pub fn hold(&mut self, mail: &mut Mail, (settings, coordinator): (&Settings, &Coordinator)) -> Hold {
        self.replacements.hold(mail, coordinator, &self.leases, lease_time(settings))
    }

    /// The ranks that moves are replacing, under leases that this voter has recorded.
    pub fn leased(&self, now: Time) -> impl Iterator<Item = Rank> {
        self.leases.moves(now).filter(|it| !self.leases.is_revoked(it.id)).flat_map(Move::ranks)
    }

    pub fn rereads_since(&self) -> Time {
        self.holder.rereads_since
    }

    pub fn expect_checkpoints(&mut self) {
        self.drains.has_caller_asked = true;
    }

    /// Ends the moves that are over in a new epoch, and gives the processes that they have replaced.
    pub fn begin_epoch(&mut self, roster: &Roster) -> Vec<MemberInfo> {
        (self.polls, self.takers, self.unheld, self.holder.asked_at, self.deputy) = Default::default();
        self.grants.retain(|_, grant| grant.of.is_open(roster));
        self.leases.begin_epoch(roster)
    }

    /// Whether the `next` roster has successors for only some ranks of a move, and the present processes for others.
    ///
    /// Those may still answer. An epoch of both would count the host as two, which could then need a spare each.
    pub fn splits_a_move(&self, now: Time, next: &Roster) -> bool {
        self.leases.are_split_by(now, next)
    }

    /// `is_settled` says whether this rank has a block on its disk, or knows that nobody has.
    pub fn handle(
        &mut self,
        mail: &mut Mail,
        (settings, coordinator): (&Settings, Option<&Coordinator>),
        (from, bytes): (Rank, &[u8]),
        is_settled: impl Fn(BlockId) -> bool,
    ) -> Result<(), Malformed> {
        let (id, number, message): (u64, u64, Message) = decode(bytes)?;
        match (message, coordinator) {
            // A rank that has restarted on its disk answers too, though it can't join before the vacancy is filled.
            (Message::Ask(question), _) => {
                let owners = self.holder.answer(mail.now, question, is_settled);
                mail.offer(from, Topic::Vacancies, &(id, number, Message::Holds(owners)));
            }
            (Message::Holds(owners), Some(coordinator)) => {
                if let Some(poll) = self.standing_poll(mail, (settings, coordinator), id, number) {
                    poll.hear_holder(mail, coordinator, from, &owners);
                }
            }
            (Message::Appoint(epoch, owners), Some(coordinator)) if epoch == coordinator.epoch() => {
                let topology = coordinator.roster.topology();
                let is_third =
                    |&it: &Rank| it.index() < topology.size() && topology.holders(it).all(|it| it != mail.me);
                self.deputy.appoint(owners.into_iter().filter(is_third), mail.now + lease_time(settings));
                mail.offer(from, Topic::Vacancies, &(id, number, Message::Appointed));
            }
            (Message::Appointed, Some(coordinator)) => {
                if let Some(poll) = self.standing_poll(mail, (settings, coordinator), id, number) {
                    poll.hear_deputy(mail, coordinator, from);
                }
            }
            (Message::Copying, _) => self.has_deputy_advanced = coordinator.is_none(),
            (Message::Declined(ranks), _) => self.hear_declined(mail.now, &ranks),
            (Message::Request(asked, holders, is_renewal), Some(coordinator)) if coordinator.keeps_log() => {
                let (roster, span) = (&coordinator.roster, [mail.now, mail.now + lease_time(settings)]);
                self.release_dead_takers(mail, settings, roster);
                if asked.is_open(roster)
                    && (is_renewal || is_called_for(mail, settings, roster, &asked))
                    && let predecessors = asked.predecessors(roster)
                    && self.leases.record(span, (asked, predecessors), &roster.topology().voters(), &holders)
                {
                    mail.offer(from, Topic::Vacancies, &(id, number, Message::Recorded));
                }
            }
            (Message::Recorded, Some(coordinator)) => {
                let leased = self.leases.ranks(mail.now);
                let poll = self.standing_poll(mail, (settings, coordinator), id, number);
                if poll.is_some_and(|poll| poll.hear_voter(coordinator, from, leased))
                    && let Some(Poll { of, began, gap, .. }) = self.polls.remove(&id)
                {
                    let (at, until) = (mail.now, began + lease_time(settings));
                    self.grants.insert(id, Grant { of, at, stale_at: at + GRANT_LIFE + gap, until });
                }
            }
            (Message::SlowHosts(epoch, number, news), Some(coordinator)) if epoch == coordinator.epoch() => {
                self.replacements.spread(mail, coordinator, number, news)
            }
            (Message::HeardOfSlowHosts(epoch, number), Some(coordinator)) if epoch == coordinator.epoch() => {
                self.replacements.hear_child(mail, coordinator, number, from)
            }
            (Message::PastMoves(past), _) => self.replacements.hear_past(past),
            (Message::Replace(epoch, wish), Some(coordinator)) if epoch == coordinator.epoch() => {
                self.drains.hear_of_slow_host(mail.now, coordinator, wish)
            }
            // This rank has restarted, or is no voter any more.
            (
                Message::Holds(_)
                | Message::SlowHosts(..)
                | Message::HeardOfSlowHosts(..)
                | Message::Replace(..)
                | Message::Request(..)
                | Message::Recorded
                | Message::Ping
                | Message::Appoint(..)
                | Message::Appointed,
                _,
            ) => {}
            (Message::Hail | Message::Here | Message::Petition(_), _) => {
                return Err(Malformed("a post on a channel"));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
coscatter_pins::pin!(vacancies: Message, Offer, Reply);
