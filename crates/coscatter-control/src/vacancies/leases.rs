//! The leases that a voter has recorded. They outlast epochs.
//!
//! Invariant: none is recorded that has a rank or a holder among the ranks of another. Any two majorities share a voter,
//! so an owner and its partner are never both given away, whoever leads.

use super::offer::{Cause, Move, Offer};
use coscatter_base::{MemberInfo, Rank, Roster, Time};
use std::collections::{BTreeMap, BTreeSet};

/// The most moves that a leader polls for, and that a voter has leases of.
pub(super) const MAX_MOVES: usize = 64;

pub(super) struct Lease {
    pub of: Move,
    pub recorded_at: Time,
    until: Time,
    /// The takers that have given back their shares. The first ends the move, and the last its lease.
    given_back: BTreeSet<u64>,
    predecessors: Vec<MemberInfo>,
}

#[derive(Default)]
pub(super) struct Leases(BTreeMap<u64, Lease>);

impl Leases {
    fn live(&self, now: Time) -> impl Iterator<Item = &Lease> {
        self.0.values().filter(move |it| now < it.until)
    }

    pub fn moves(&self, now: Time) -> impl Iterator<Item = &Move> {
        self.live(now).map(|it| &it.of)
    }

    pub fn ranks(&self, now: Time) -> BTreeSet<Rank> {
        self.moves(now).flat_map(Move::ranks).collect()
    }

    /// Those in which the maker of `offer` has a share that it has neither taken nor given back.
    pub fn untaken<'a>(&'a self, now: Time, offer: &'a Offer) -> impl Iterator<Item = &'a Lease> {
        self.live(now).filter(|it| {
            it.of.involves(offer.taker) && !offer.has_taken(it.of.id) && !it.given_back.contains(&offer.taker)
        })
    }

    pub fn is_revoked(&self, id: u64) -> bool {
        self.0.get(&id).is_some_and(|it| !it.given_back.is_empty())
    }

    /// The ranks of drained hosts that are being started elsewhere.
    pub fn drained(&self, now: Time) -> impl Iterator<Item = Rank> {
        self.moves(now).filter(|it| it.cause == Cause::Drain && !self.is_revoked(it.id)).flat_map(Move::ranks)
    }

    /// Records or renews a lease, unless that would break the invariant. The `holders` together have all blocks.
    pub fn record(
        &mut self,
        [now, until]: [Time; 2],
        roster: &Roster,
        of: Move,
        holders: &BTreeSet<Rank>,
    ) -> bool {
        self.0.retain(|_, it| now < it.until);
        let others = || self.moves(now).filter(|it| it.id != of.id);
        let leased = BTreeSet::from_iter(others().flat_map(Move::ranks));
        let is_allowed = of.is_open(roster)
            && !self.is_revoked(of.id)
            && others().count() < MAX_MOVES
            && holders.is_disjoint(&leased)
            && !of.ranks().any(|it| leased.contains(&it));
        if is_allowed {
            let predecessors = of.ranks().map(|it| roster.member_infos()[it.index()].clone()).collect();
            let given_back = BTreeSet::new();
            self.0.insert(of.id, Lease { of, recorded_at: now, until, given_back, predecessors });
        }
        is_allowed
    }

    /// Gives the move, if this voter has its lease.
    pub fn give_back(&mut self, id: u64, taker: u64) -> Option<Move> {
        let Lease { of, given_back, .. } = self.0.get_mut(&id).filter(|it| it.of.involves(taker))?;
        given_back.insert(taker);
        if of.seats.iter().all(|it| given_back.contains(&it.taker)) {
            return self.0.remove(&id).map(|it| it.of);
        }
        Some(of.clone())
    }

    /// Drops the leases of the moves that are over in a new epoch, and gives the processes that those have replaced.
    pub fn begin_epoch(&mut self, roster: &Roster) -> Vec<MemberInfo> {
        let over = self.0.extract_if(.., |_, it| !it.of.is_open(roster));
        over.flat_map(|(_, it)| it.predecessors)
            .filter(|it| roster.member_infos()[it.rank.index()] != *it)
            .collect()
    }

    /// Whether the `next` roster has moved some ranks of a lease, and has the old processes of others.
    pub fn are_split_by(&self, now: Time, next: &Roster) -> bool {
        self.moves(now).any(|Move { seats, .. }| {
            seats.iter().any(|it| it.is_unchanged(next)) && !seats.iter().all(|it| it.is_in_place(next))
        })
    }
}
