//! How moves stand to the ranks that start without a lease.

use super::Vacancies;
use super::missed::has_successor;
use super::offer::{Cause, Move, Process};
use super::poll::can_do_without;
use crate::membership::directory::BOND;
use coscatter_base::{MemberInfo, Rank, Roster, Settings, Time};
use coscatter_channel::Mail;
use std::collections::{BTreeMap, BTreeSet};

/// The members whose seats such starts have asked for, and until when each start may only be slow.
#[derive(Default)]
pub(super) struct Askers(BTreeMap<Rank, (Process, Time)>);

impl Vacancies {
    /// A start without a lease is asking `member` for its seat. It may pause for a timeout, and then needs time to be heard.
    pub fn note_asker(&mut self, now: Time, settings: &Settings, member: &MemberInfo) {
        let asked = Process::Member(member.rank, member.incarnation);
        self.askers.0.insert(member.rank, (asked, now + settings.timeout + BOND));
    }

    /// Whether `rank` may have been released for such a start, which no roll call has yet. Its closed port is then no loss.
    pub(super) fn awaits_asker(&self, mail: &Mail, roster: &Roster, rank: Rank) -> bool {
        self.askers.0.get(&rank).is_some_and(|(asked, until)| mail.now < *until && asked.is_on(roster))
            && !has_successor(mail, roster, rank)
            && !self.leases.has_released(rank)
    }

    /// Whether the `free` ranks must wait for a drain or a return to end or to give way.
    ///
    /// They may start on empty stores. A roll call with those and the move's would lack a quorum, and stop them all.
    pub(super) fn must_await_move(&self, now: Time, roster: &Roster, free: &[Rank]) -> bool {
        let voters = roster.topology().voters();
        let can_wait = |it: &&Move| it.cause != Cause::Loss && !it.ranks().any(|it| free.contains(&it));
        let moved = BTreeSet::from_iter(self.leases.moves(now).filter(can_wait).flat_map(Move::ranks));
        can_do_without(&voters, |it| free.contains(it))
            && !can_do_without(&voters, |it| free.contains(it) || moved.contains(it))
    }
}
