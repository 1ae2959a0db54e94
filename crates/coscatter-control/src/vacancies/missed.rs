//! Which ranks a voter takes to have neither a process nor a launcher.

use super::poll::{Message, REPEAT_GAP};
use crate::commit::coordinator::Coordinator;
use coscatter_base::{Host, Rank, Roster};
use coscatter_channel::{Health, Mail, PING_WAIT, Topic};
use std::collections::BTreeSet;
use std::time::Duration;

/// Whether this rank has given up `rank`. It pings one that owes no answer.
pub(super) fn is_given_up(mail: &mut Mail, rank: Rank) -> bool {
    if mail.channels.idle_since(rank).is_some_and(|since| mail.now >= since + REPEAT_GAP) {
        mail.offer(rank, Topic::Vacancies, &(0u64, 0u64, Message::Ping));
    }
    mail.channels.suspects().contains(&rank)
}

/// Those that this rank has given up, and some that others know to be away.
pub(super) fn missed_ranks(mail: &Mail, coordinator: &Coordinator) -> BTreeSet<Rank> {
    let missed = mail.channels.suspects().iter().copied().chain(coordinator.missed(mail));
    missed.filter(|it| it.index() < coordinator.roster.topology().size()).collect()
}

/// The vacant ranks of each host that has some.
pub(super) fn lost_hosts(mail: &mut Mail, coordinator: &Coordinator, timeout: Duration) -> Vec<Vec<Rank>> {
    let (roster, missed) = (&coordinator.roster, missed_ranks(mail, coordinator));
    let hosts = BTreeSet::from_iter(missed.into_iter().map(|it| roster.topology().host(it)));
    hosts.into_iter().map(|it| vacant_ranks(mail, roster, it, timeout)).filter(|it| !it.is_empty()).collect()
}

/// Whether the last roll call has another process for `rank` than the `roster`.
pub(super) fn has_successor(mail: &Mail, roster: &Roster, rank: Rank) -> bool {
    mail.channels
        .roster()
        .is_some_and(|it| it.member_infos().get(rank.index()) != roster.member_infos().get(rank.index()))
}

/// Whether the machine of `rank` says that nobody listens at a port of the job. This rank dials only the one of its own rail.
pub(super) fn has_closed_ports(mail: &Mail, roster: &Roster, rank: Rank) -> bool {
    let members = roster.topology().members(roster.topology().host(rank));
    members.iter().any(|&it| mail.channels.health(mail.now, it) == Health::Gone)
}

/// The ranks of `host` that do not answer, if none of the processes that it has on the `roster` does.
///
/// One of them must have been given up. Only a host's first rank is watched, and a whole timeout more for the others would
/// double the wait. If some have successors, the host has a launcher again, which gets a `timeout` to start the rest.
pub(super) fn vacant_ranks(mail: &mut Mail, roster: &Roster, host: Host, timeout: Duration) -> Vec<Rank> {
    let members = roster.topology().members(host);
    let given_up = Vec::from_iter(members.iter().copied().filter(|&it| is_given_up(mail, it)));
    let (now, channels) = (mail.now, &mail.channels);
    let (silent, answering): (Vec<Rank>, Vec<Rank>) = members
        .iter()
        .partition(|&&it| given_up.contains(&it) || channels.fails_to_answer(now, it, PING_WAIT));
    let is_overdue =
        |&rank: &Rank| channels.unanswered_since(rank).is_some_and(|since| now >= since + timeout);
    let is_missed = !given_up.is_empty()
        && answering.iter().all(|&it| has_successor(mail, roster, it))
        && (answering.is_empty() || silent.iter().all(is_overdue));
    if is_missed { silent } else { Vec::new() }
}
