//! The leader's part: it plans moves, and polls for their leases.

use super::deputies;
use super::drains::OWN_COMMAND;
use super::leases::MAX_MOVES;
use super::missed::{lost_hosts, missed_ranks};
use super::offer::{Cause, Draining, Move, Offer, Purpose, Seat, Verdict};
use super::poll::{Poll, can_do_without, most_gone};
use super::{GRANT_LIFE, Vacancies, is_called_for};
use crate::commit::coordinator::Coordinator;
use coscatter_base::{Bug, Rank, Settings, Time, mix};
use coscatter_channel::{Mail, PING_WAIT};
use std::collections::BTreeSet;

impl Vacancies {
    /// Takes an offer as its maker's word in the polls of its moves, and begins the renewals that are due.
    pub(super) fn advance_polls(&mut self, mail: &mut Mail, coordinator: &Coordinator, offer: &Offer) {
        let (now, roster) = (mail.now, &coordinator.roster);
        self.takers.hear(now, offer, roster);
        self.grants.retain(|_, grant| now < grant.stale_at);
        for (_, poll) in self.polls.extract_if(.., |_, poll| poll.is_over(now)) {
            let owner = poll.unheld.keys().next();
            self.unheld = owner.map(|&it| (it, now + GRANT_LIFE + poll.gap)).or(self.unheld);
        }
        for taken in offer.taken.iter().take(MAX_MOVES) {
            let is_due = self.grants.get(&taken.id).is_none_or(|it| now >= it.at + GRANT_LIFE);
            if is_due && taken.is_open(roster) && !self.polls.contains_key(&taken.id) {
                self.begin_poll(mail, coordinator, offer, (taken.clone(), true));
            }
        }
        for poll in self.polls.values_mut().filter(|it| it.of.involves(offer.taker)) {
            let agrees =
                if poll.is_renewal { offer.has_taken(poll.of.id) } else { offer.purpose != Purpose::Watch };
            if agrees {
                poll.hear_taker(mail, coordinator, offer.taker);
            }
        }
    }

    pub(super) fn lead(
        &mut self,
        mail: &mut Mail,
        (settings, coordinator): (&Settings, &Coordinator),
        offer: &Offer,
    ) -> Verdict {
        let (now, is_next) = (mail.now, |it: &Move| it.involves(offer.taker) && !offer.has_taken(it.id));
        if let Some(grant) = self.grants.values().find(|it| is_next(&it.of)) {
            return Verdict::Granted(grant.of.clone(), grant.until.saturating_sub(now));
        }
        if !self.polls.values().any(|it| is_next(&it.of)) && self.polls.len() < MAX_MOVES {
            let planned = match self.plan(mail, (settings, coordinator), offer) {
                Ok(planned) => planned,
                Err(verdict) => return verdict,
            };
            let poll = self.begin_poll(mail, coordinator, offer, (planned, false));
            if settings.has(Bug::HastyGrant) {
                poll.unheld.clear();
                poll.unappointed.clear();
            }
            poll.hear_taker(mail, coordinator, offer.taker);
        }
        self.unheld(now).map_or(Verdict::Polling, Verdict::NoHolder)
    }

    /// The poll that an answer is for, unless it is over or has lost its cause.
    ///
    /// Hosts that fell silent together wake one after the other. When the first answers, the channels give the rest time.
    pub(super) fn standing_poll(
        &mut self,
        mail: &mut Mail,
        (settings, coordinator): (&Settings, &Coordinator),
        id: u64,
        number: u64,
    ) -> Option<&mut Poll> {
        let poll = self.polls.get(&id).filter(|poll| poll.number == number)?;
        let is_drained =
            |(_, ranks, stage): (_, Vec<Rank>, _)| stage == Draining::Moving && poll.of.ranks().eq(ranks);
        let stands = poll.is_renewal
            || match poll.of.cause {
                Cause::Drain | Cause::Slowness => self.draining(mail.now, coordinator).any(is_drained),
                Cause::Loss | Cause::Return => is_called_for(mail, settings, &coordinator.roster, &poll.of),
            };
        if !stands {
            self.polls.remove(&id);
        }
        self.polls.get_mut(&id)
    }

    fn begin_poll(
        &mut self,
        mail: &Mail,
        coordinator: &Coordinator,
        offer: &Offer,
        what: (Move, bool),
    ) -> &mut Poll {
        self.polled += 1;
        let gap = offer.gap(coordinator.roster.topology().size());
        let leased = self.leases.ranks(mail.now);
        let deputies = deputies::choose(mail, coordinator, &what.0, &leased);
        let poll = Poll::new((mail.now, coordinator), what, self.polled, gap, leased, deputies);
        self.polls.entry(poll.of.id).or_insert(poll)
    }

    /// The moves that are leased, granted or polled for.
    pub(super) fn moves(&self, now: Time) -> Vec<&Move> {
        let own = self.polls.values().map(|it| &it.of).chain(self.grants.values().map(|it| &it.of));
        let mut moves = Vec::from_iter(self.leases.moves(now).chain(own));
        moves.sort_by_key(|it| it.id);
        moves.dedup_by_key(|it| it.id);
        moves
    }

    /// A move of ranks for which nobody else is in line, or else what to say to the `offer`.
    fn plan(
        &mut self,
        mail: &mut Mail,
        (settings, coordinator): (&Settings, &Coordinator),
        offer: &Offer,
    ) -> Result<Move, Verdict> {
        let (now, roster, topology) = (mail.now, &*coordinator.roster, coordinator.roster.topology());
        let mut moving = BTreeSet::from_iter(self.moves(now).into_iter().flat_map(Move::ranks));
        let alone = |ranks: Vec<Rank>| Vec::from_iter(ranks.into_iter().map(|rank| (rank, offer.taker)));
        let (cause, mut shares) = match &offer.purpose {
            Purpose::Spare => {
                let (cause, mut hosts) = self.vacant_hosts(mail, (settings, coordinator), offer, &moving);
                if offer.is_last_resort
                    && !self.takers.has_turn(now, offer, topology.size(), !hosts.is_empty())
                {
                    hosts.clear();
                }
                (
                    cause,
                    alone(self.takers.for_spare(now, roster, offer.taker, hosts).map_err(Verdict::NoRoom)?),
                )
            }
            Purpose::Absorb(_) => {
                let (cause, hosts) = self.vacant_hosts(mail, (settings, coordinator), offer, &moving);
                (cause, self.absorb(mail, coordinator, offer, (cause, hosts.concat())).unwrap_or_default())
            }
            Purpose::TakeBack => {
                let (cause, mut hosts) = self.vacant_hosts(mail, (settings, coordinator), offer, &moving);
                let was_ours = |rank: &Rank| offer.stopped.iter().any(|it| it.rank() == *rank);
                hosts.retain(|ranks| cause == Cause::Loss && ranks.iter().all(was_ours));
                (cause, alone(hosts.concat()))
            }
            // One host's at a time, since no host has both copies of a block.
            Purpose::Return(wanted) => {
                let host = |rank: Rank| topology.host(rank);
                let ranks = wanted.iter().map(|it| it.0).filter(|&it| host(it) == host(wanted[0].0));
                if !offer.taken.is_empty() || ranks.clone().any(|it| moving.contains(&it)) {
                    return Err(Verdict::Polling);
                }
                // And under half of the voters, so that the log can hand over without them.
                let epoch = &coordinator.epoch_config.epoch;
                let (mut voters, others): (Vec<_>, Vec<_>) = ranks.partition(|&it| epoch.has_voter(it));
                voters.truncate(most_gone(epoch.voters.len()));
                (Cause::Return, alone([voters, others].concat()))
            }
            Purpose::Watch | Purpose::Drain { .. } => (Cause::Loss, Vec::new()),
        };
        if shares.is_empty() {
            let is_calm = mail.channels.suspects().is_empty() && self.is_calm(mail, coordinator);
            return Err(if is_calm { Verdict::NoVacancy } else { Verdict::Undecided });
        }
        shares.sort_unstable();
        let member = |rank: Rank| &roster.member_infos()[rank.index()];
        let returned = match &offer.purpose {
            Purpose::Return(wanted) => topology.ranks().find(|&it| member(it).host.name == wanted[0].1),
            _ => None,
        };
        // One that does not answer may be of the machine's last launcher.
        let answers = |&rank: &Rank| !mail.channels.fails_to_answer(now, rank, PING_WAIT);
        let seat = |(rank, taker)| {
            Seat::new(member(rank), taker, returned.or(self.takers.rank_of(taker)).filter(answers))
        };
        let planned = Move {
            id: mix(mix(member(mail.me).incarnation.0 ^ offer.taker) ^ self.polled),
            epoch: coordinator.epoch_config.epoch.number,
            cause,
            seats: shares.into_iter().map(seat).collect(),
        };
        moving.extend(planned.ranks());
        let must_wait = !can_do_without(&topology.voters(), |it| moving.contains(it))
            || self.is_in_the_way(mail, (settings, coordinator), &planned);
        if must_wait { Err(Verdict::Polling) } else { Ok(planned) }
    }

    /// The ranks of each lost host that are not `moving` yet. Or those of one drained host, if no other is away: the two
    /// could have most voters.
    fn vacant_hosts(
        &self,
        mail: &mut Mail,
        (settings, coordinator): (&Settings, &Coordinator),
        offer: &Offer,
        moving: &BTreeSet<Rank>,
    ) -> (Cause, Vec<Vec<Rank>>) {
        let missed = missed_ranks(mail, coordinator);
        let is_unused_spare = offer.purpose == Purpose::Spare && !offer.is_last_resort;
        let drained = self.draining(mail.now, coordinator).find(|(command, ranks, stage)| {
            *stage == Draining::Moving
                && (*command != OWN_COMMAND || is_unused_spare)
                && moving.is_empty()
                && missed.iter().all(|it| ranks.contains(it))
        });
        if let Some((command, ranks, _)) = drained {
            return (if command == OWN_COMMAND { Cause::Slowness } else { Cause::Drain }, vec![ranks]);
        }
        let mut hosts = lost_hosts(mail, coordinator, settings.timeout);
        let is_spoken_for = |&rank: &Rank| {
            self.has_launcher(mail.now, rank) || self.awaits_asker(mail, &coordinator.roster, rank)
        };
        hosts.retain(|ranks| !ranks.iter().any(is_spoken_for));
        hosts.iter_mut().for_each(|ranks| ranks.retain(|it| !moving.contains(it)));
        hosts.retain(|ranks| !ranks.is_empty());
        (Cause::Loss, hosts)
    }

    /// A host that is to be drained takes the ranks of a lost one only if no other can.
    fn absorb(
        &mut self,
        mail: &Mail,
        coordinator: &Coordinator,
        offer: &Offer,
        (cause, ranks): (Cause, Vec<Rank>),
    ) -> Option<Vec<(Rank, u64)>> {
        let (now, roster) = (mail.now, &*coordinator.roster);
        if !self.takers.has_turn(now, offer, roster.topology().size(), !ranks.is_empty()) {
            return None;
        }
        let moves = self.moves(now);
        let gone = BTreeSet::from_iter(moves.iter().flat_map(|it| it.ranks()).chain(ranks.iter().copied()));
        let deal = |leaving| self.takers.deal((now, roster), &ranks, &leaving, &moves);
        deal(&gone | &self.drains.ranks(now, coordinator))
            .or_else(|| deal(gone).filter(|_| cause == Cause::Loss))
    }
}
