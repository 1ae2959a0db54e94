//! A third copy of each block that a drain or a return takes a holder from, as when HDFS decommissions a node.
//!
//! A successor fetches its blocks only once an epoch has it. Until it has them, one host would have the job's only copies.
//! So the leader's poll first has a *deputy* fetch them: a rank that stays, on another host. In the next epoch those are extra replicas.
//!
//! Invariant: no epoch begins with the successors, beside the holder that stays, before the deputy has every block that has
//! committed or can still commit, unless its disk lacks the room. So a move never adds to the hosts that the job cannot lose.

use super::missed::missed_ranks;
use super::offer::{Cause, Move};
use crate::commit::coordinator::Coordinator;
use coscatter_base::{Rank, Roster, Round, Time};
use coscatter_channel::Mail;
use std::collections::{BTreeMap, BTreeSet};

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

/// This rank's part as a deputy in its epoch.
#[derive(Default)]
pub(crate) struct Deputy {
    /// Until when it is one, for each owner.
    terms: BTreeMap<Rank, Time>,
    /// The last commit as of which it has had all their blocks.
    pub has_copied: Option<Round>,
}

impl Deputy {
    /// True once it has had the blocks of those `owners`. Rounds may have committed since.
    pub(super) fn appoint(&mut self, owners: impl Iterator<Item = Rank>, until: Time) -> bool {
        for owner in owners {
            if self.terms.insert(owner, until).is_none() {
                self.has_copied = None;
            }
        }
        self.has_copied.is_some()
    }

    pub fn owners(&mut self, now: Time) -> Vec<Rank> {
        self.terms.retain(|_, until| now < *until);
        self.terms.keys().copied().collect()
    }

    /// Whether the `next` roster would leave some of their blocks to one holder, from which this rank can still fetch.
    pub fn is_needed_by(&self, present: &Roster, next: &Roster) -> bool {
        self.terms.keys().any(|&owner| {
            let holders = || {
                let ranks = present.topology().holders(owner);
                ranks.map(|it| [present, next].map(|roster| &roster.member_infos()[it.index()]))
            };
            holders().any(|[old, new]| old.store != new.store) && holders().any(|[old, new]| old == new)
        })
    }
}
