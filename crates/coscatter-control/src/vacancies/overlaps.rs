//! How a move stands to the other moves, and to the hosts that are lost.
//!
//! A successor shuts out its predecessor as it starts, but joins only once every rank has a process. Until then the job
//! must do without both: for the next lease, and for the quorum of stores that the next epoch needs.
//!
//! Invariant: a lease is granted or renewed only on the word of a majority of voters that no move replaces. A drain or a
//! return can wait, so it gives way to the takeover of a host that is lost after that.

use super::Vacancies;
use super::missed::{has_closed_ports, has_successor, lost_hosts, missed_ranks, vacant_ranks};
use super::offer::{Cause, Ending, Move};
use super::poll::can_do_without;
use crate::commit::coordinator::Coordinator;
use coscatter_base::{Rank, Roster, Settings, Time};
use coscatter_channel::Mail;
use std::collections::BTreeSet;

impl Vacancies {
    /// Whether a drain or a return takes voters or holders that the takeover of a lost host needs.
    pub(super) fn is_in_the_way(
        &self,
        mail: &mut Mail,
        (settings, coordinator): (&Settings, &Coordinator),
        of: &Move,
    ) -> bool {
        if of.cause == Cause::Loss {
            return false;
        }
        let (topology, own) = (coordinator.roster.topology(), BTreeSet::from_iter(of.ranks()));
        let lost = &BTreeSet::from_iter(lost_hosts(mail, coordinator, settings.timeout).concat()) - &own;
        let mut gone = missed_ranks(mail, coordinator);
        let shares_copies = |&rank: &Rank| {
            topology.primaries(rank).into_iter().chain(topology.partner(rank)).any(|it| lost.contains(&it))
        };
        // A rank that its successor has shut out is missed, but its launcher can start it again.
        let could_hold =
            |rank: &&Rank| !gone.contains(rank) || has_successor(mail, &coordinator.roster, **rank);
        let takes_a_holder = own.iter().filter(could_hold).any(shares_copies);
        gone.extend(self.moves(mail.now).into_iter().flat_map(Move::ranks).chain(&own | &lost));
        takes_a_holder || !(lost.is_empty() || can_do_without(&topology.voters(), |it| gone.contains(it)))
    }

    /// Revokes those moves. Their leases stand until the takers have ended the successors, and this says whether any does.
    pub(super) fn clear_the_way(&mut self, mail: &mut Mail, job: (&Settings, &Coordinator)) -> bool {
        let in_the_way = self.moves(mail.now).into_iter().filter(|it| self.is_in_the_way(mail, job, it));
        let ids = Vec::from_iter(in_the_way.map(|it| it.id));
        for &id in &ids {
            self.stop_granting(id);
            self.leases.revoke(id, Ending::Lapsed);
        }
        self.leases.moves(mail.now).any(|it| ids.contains(&it.id))
    }

    /// Revokes the moves that must not join beside the other newcomers of a roll call, and says whether that has their successors.
    ///
    /// A restart ends a deputy's term, and no takeover would then be safe until the successors have caught up. A move that
    /// nobody has asked for is not worth that. Any drain or return gives way if the roll lacks most voters' stores.
    /// But once this voter has `promised` an epoch with the successors, the copies are made, and that epoch may have begun.
    pub fn give_way_to_roll(
        &mut self,
        now: Time,
        [present, next]: [&Roster; 2],
        promised: Option<&Roster>,
    ) -> bool {
        let members = |rank: Rank| [present, next].map(|it| &it.member_infos()[rank.index()]);
        let has_other_store = |&rank: &Rank| matches!(members(rank), [old, new] if old.store != new.store);
        let voters = present.topology().voters();
        let ending = |of: &Move| {
            let is_other = |rank: &Rank| of.ranks().all(|it| it != *rank);
            let is_new = |rank: Rank| matches!(members(rank), [old, new] if old != new);
            match of.cause {
                _ if promised.is_some_and(|it| !of.seats.iter().all(|seat| seat.is_in_place(it))) => None,
                Cause::Loss => None,
                Cause::Slowness => {
                    present.topology().ranks().filter(is_other).any(is_new).then_some(Ending::NoThirdCopies)
                }
                Cause::Drain | Cause::Return => {
                    (can_do_without(&voters, |it| is_other(it) && has_other_store(it))
                        && !can_do_without(&voters, has_other_store))
                    .then_some(Ending::Lapsed)
                }
            }
        };
        let in_the_way = self.leases.moves(now).filter_map(|it| Some((it.clone(), ending(it)?)));
        let in_the_way = Vec::from_iter(in_the_way);
        for (of, why) in &in_the_way {
            self.stop_granting(of.id);
            self.leases.revoke(of.id, *why);
        }
        in_the_way.iter().any(|(of, _)| of.ranks().any(|it| has_other_store(&it)))
    }

    /// Gives back the shares of the takers that have died with their hosts. A host that is only silent may yet start its share.
    pub(super) fn release_dead_takers(&mut self, mail: &mut Mail, settings: &Settings, roster: &Roster) {
        let seats = self.leases.moves(mail.now).flat_map(|of| of.seats.iter().map(|seat| (of.id, seat)));
        for (id, taker, rank) in
            BTreeSet::from_iter(seats.filter_map(|(id, it)| Some((id, it.taker, it.beside?))))
        {
            let is_dead = rank.index() < roster.topology().size()
                && vacant_ranks(mail, roster, roster.topology().host(rank), settings.timeout).contains(&rank)
                && has_closed_ports(mail, roster, rank);
            if is_dead {
                self.stop_granting(id);
                self.leases.give_back(id, taker, Ending::Lapsed);
            }
        }
    }
}
