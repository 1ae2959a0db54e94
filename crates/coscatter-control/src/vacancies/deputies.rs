//! A third copy of each block that a drain or a return takes a holder from, as when HDFS decommissions a node.
//!
//! A successor fetches its blocks only once an epoch has it. Until it has them, one host would have the job's only copies.
//! So the leader's poll appoints a *deputy*: a rank that stays, on another host. It fetches them once the roll is called with a
//! successor on another store, and answers only then. In the next epoch they are extra replicas.
//!
//! Invariant: no epoch begins with that successor, beside the holder that stays, before the deputy has every block that has
//! committed or can still commit, unless it lacks the room or the time. So a move adds no host that the job cannot lose.

use super::missed::missed_ranks;
use super::offer::{Cause, Move};
use crate::commit::coordinator::Coordinator;
use coscatter_base::{Rank, Roster, Round, Time};
use coscatter_channel::Mail;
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

/// A deputy's office for one owner, and when that ends.
#[derive(Clone, Copy)]
enum Term {
    Appointed(Time),
    Fetching(Time),
}

/// This rank's part as a deputy in its epoch.
#[derive(Default)]
pub(crate) struct Deputy {
    terms: BTreeMap<Rank, Term>,
    /// The last commit, if it has all the blocks that it is to fetch.
    pub has_copied: Option<Round>,
}

impl Deputy {
    pub(super) fn appoint(&mut self, owners: impl Iterator<Item = Rank>, until: Time) {
        for owner in owners {
            if let Term::Appointed(end) = self.terms.entry(owner).or_insert(Term::Appointed(until)) {
                *end = until;
            }
        }
    }

    /// The owners whose blocks it is to fetch now, given the present roster and that of a roll call. It tries for its `patience`.
    pub fn owners(&mut self, now: Time, rosters: Option<[&Roster; 2]>, patience: Duration) -> Vec<Rank> {
        self.terms.retain(|&owner, term| {
            match (*term, rosters.is_some_and(|it| is_left_to_one(owner, it))) {
                (Term::Appointed(end), true) if now < end => {
                    (*term, self.has_copied) = (Term::Fetching(now.saturating_add(patience)), None);
                    true
                }
                (Term::Appointed(end), _) => now < end,
                (Term::Fetching(_), is_needed) => is_needed,
            }
        });
        let fetching = self.terms.iter().filter(|it| matches!(*it.1, Term::Fetching(end) if now < end));
        fetching.map(|it| *it.0).collect()
    }

    /// Whether a roll call has replaced such a holder. The open round then fails, unless all ranks have voted for it.
    pub fn is_needed(&self) -> bool {
        self.terms.values().any(|it| matches!(it, Term::Fetching(_)))
    }
}

/// Whether one holder of the blocks of `owner` has another store on the next roster, while the other runs on.
fn is_left_to_one(owner: Rank, rosters @ [present, _]: [&Roster; 2]) -> bool {
    let holders = || {
        present.topology().holders(owner).map(|it| rosters.map(|roster| &roster.member_infos()[it.index()]))
    };
    holders().any(|[old, new]| old.store != new.store) && holders().any(|[old, new]| old == new)
}
