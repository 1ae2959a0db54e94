//! A third copy of each block that a drain or a return takes a holder from, as when HDFS decommissions a node.
//!
//! A successor fetches its blocks only once an epoch has it. Until it has them, one host would have the job's only copies.
//! So the leader's poll appoints a *deputy*: a rank that stays, on another host. It fetches them once the roll is called with a
//! successor on another store, and answers only then. In the next epoch they are extra replicas.
//!
//! Invariant: no epoch begins with that successor, beside the holder that stays, before the deputy has every block that has
//! committed or can still commit. So a move adds no host that the job cannot lose. A deputy that cannot get them *declines*:
//! it has the voters revoke the lease, and does not answer for as long as that could last.

use super::missed::missed_ranks;
use super::offer::{Cause, Move};
use super::poll::{Message, POLL_LIFE};
use super::restarted::POST_GAP;
use crate::commit::coordinator::Coordinator;
use coscatter_base::{MemberInfo, Rank, Roster, Round, Time};
use coscatter_channel::{Mail, Topic};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The deputies for a move, each with its owners. None is moved, or `leased` for another move. A holder that is away already gets none.
pub(super) fn choose(
    mail: &Mail,
    coordinator: &Coordinator,
    of: &Move,
    leased: &BTreeSet<Rank>,
) -> BTreeMap<Rank, Vec<Rank>> {
    let mut deputies = BTreeMap::<Rank, Vec<Rank>>::new();
    if of.cause == Cause::Loss {
        return deputies;
    }
    let (topology, missed) = (coordinator.roster.topology(), missed_ranks(mail, coordinator));
    let moved = &BTreeSet::from_iter(of.ranks()) - &missed;
    let gone = BTreeSet::from_iter(of.ranks().chain(leased | &missed));
    let host = |rank: Rank| &coordinator.roster.member_infos()[rank.index()].host;
    for owner in topology.ranks() {
        let (goes, stays): (Vec<Rank>, Vec<Rank>) =
            topology.holders(owner).partition(|it| moved.contains(it));
        let (&[goes], &[stays]) = (&goes[..], &stays[..]) else { continue };
        let can_serve = |&it: &Rank| topology.host(it) != topology.host(stays) && !gone.contains(&it);
        let demerit = |&it: &Rank| {
            (
                host(it).domain.is_some() && host(it).domain == host(stays).domain,
                host(it).name == host(stays).name,
                topology.host(it) == topology.host(goes),
                deputies.get(&it).map_or(0, Vec::len),
                topology.local_rank(it),
            )
        };
        if let Some(deputy) = topology.ranks().filter(can_serve).min_by_key(demerit) {
            deputies.entry(deputy).or_default().push(owner);
        }
    }
    deputies
}

/// How far a deputy's disk has come with the blocks that it is to fetch.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Copying {
    /// Nothing has come since the last word.
    #[default]
    Waiting,
    /// More has come.
    Advancing,
    /// It has all, up to this commit.
    Done(Round),
    /// It keeps none, since a disk has refused a block.
    NoRoom,
}

/// A deputy's office for one owner, and when that ends.
#[derive(Clone, Copy)]
enum Term {
    Appointed(Time),
    Fetching(Time),
    /// It could not get the blocks for the successor on this store.
    Declined(u64, Time),
}

/// This rank's part as a deputy in its epoch.
#[derive(Default)]
pub(crate) struct Deputy {
    terms: BTreeMap<Rank, Term>,
    copying: Copying,
    tell_at: Time,
}

impl Deputy {
    pub(super) fn appoint(&mut self, owners: impl Iterator<Item = Rank>, until: Time) {
        for owner in owners {
            if let Term::Appointed(end) = self.terms.entry(owner).or_insert(Term::Appointed(until)) {
                *end = until;
            }
        }
    }

    /// The owners whose blocks it is to fetch now, given the present roster and that of a roll call.
    pub fn owners(&mut self, now: Time, rosters: Option<[&Roster; 2]>, patience: Duration) -> Vec<Rank> {
        self.terms.retain(|&owner, term| match (*term, rosters.and_then(|it| lone_successor(owner, it))) {
            (Term::Appointed(end), Some(_)) if now < end => {
                (*term, self.copying) = (Term::Fetching(now.saturating_add(patience)), Copying::Waiting);
                true
            }
            (Term::Appointed(end), _) => now < end,
            (Term::Fetching(_), successor) => successor.is_some(),
            (Term::Declined(store, end), successor) => {
                now < end && successor.is_some_and(|it| it.store == store)
            }
        });
        self.terms.iter().filter(|it| matches!(it.1, Term::Fetching(_))).map(|it| *it.0).collect()
    }

    /// Takes in how the fetch stands. It declines for lack of room, or once nothing has come for its `patience`.
    pub fn note(
        &mut self,
        mail: &mut Mail,
        rosters @ [present, next]: [&Roster; 2],
        copying: Copying,
        [patience, lease_time]: [Duration; 2],
    ) {
        self.copying = copying;
        let (now, mut declined) = (mail.now, BTreeSet::new());
        for (&owner, term) in &mut self.terms {
            let Some(successor) = lone_successor(owner, rosters) else { continue };
            match (*term, copying) {
                (Term::Appointed(_), _) => {}
                (Term::Fetching(end), Copying::Waiting) if now < end => {}
                (Term::Fetching(_), Copying::Advancing | Copying::Done(_)) => {
                    *term = Term::Fetching(now.saturating_add(patience))
                }
                (Term::Fetching(_), Copying::Waiting | Copying::NoRoom) => {
                    *term = Term::Declined(successor.store, now + lease_time + POLL_LIFE)
                }
                (Term::Declined(..), _) => _ = declined.insert(successor.rank),
            }
        }
        if now < self.tell_at {
            return;
        }
        let (hearers, news) = if !declined.is_empty() {
            (present.topology().voters(), Message::Declined(declined))
        } else if copying == Copying::Advancing && self.is_needed() {
            let pairs = present.member_infos().iter().zip(next.member_infos());
            (pairs.filter(|(old, new)| old != new).map(|it| it.1.rank).collect(), Message::Copying)
        } else {
            return;
        };
        self.tell_at = now + POST_GAP;
        hearers.into_iter().for_each(|it| _ = mail.offer(it, Topic::Vacancies, &(0u64, 0u64, &news)));
    }

    /// Whether a roll call has replaced such a holder. The open round then fails, unless all ranks have voted for it.
    pub fn is_needed(&self) -> bool {
        self.terms.values().any(|it| !matches!(it, Term::Appointed(_)))
    }

    /// Whether it has the copies for which it is needed, up to this commit.
    pub fn has_copied(&self, commit: Round) -> bool {
        matches!(self.copying, Copying::Done(last) if last >= commit)
            && !self.terms.values().any(|it| matches!(it, Term::Declined(..)))
    }
}

/// The holder of the blocks of `owner` that has another store on the next roster, if the other runs on.
fn lone_successor(owner: Rank, rosters @ [present, _]: [&Roster; 2]) -> Option<&MemberInfo> {
    let holders = || {
        present.topology().holders(owner).map(|it| rosters.map(|roster| &roster.member_infos()[it.index()]))
    };
    let [_, successor] = holders().find(|[old, new]| old.store != new.store)?;
    holders().any(|[old, new]| old == new).then_some(successor)
}
