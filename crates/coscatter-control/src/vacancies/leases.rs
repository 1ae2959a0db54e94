//! The leases that a voter has recorded. They outlast epochs.
//!
//! Invariant: none is recorded that has a rank or a holder among the ranks of another. Any two majorities share a voter,
//! so an owner and its partner are never both given away, whoever leads. Nor do the leases together have half of the voters.

use super::offer::{Cause, Ending, Move, Offer};
use super::poll::can_do_without;
use coscatter_base::{MemberInfo, Rank, Roster, Time};
use std::collections::{BTreeMap, BTreeSet};

/// The most moves that a leader polls for, and that a voter has leases of.
pub(super) const MAX_MOVES: usize = 64;

pub(super) struct Lease {
    pub of: Move,
    pub recorded_at: Time,
    until: Time,
    /// Why the move is not to go on.
    ending: Option<Ending>,
    /// The takers that have given back their shares. The first revokes the move, and the last ends its lease.
    given_back: BTreeSet<u64>,
    predecessors: Vec<MemberInfo>,
}

impl Lease {
    fn is_held(&self) -> bool {
        self.of.seats.iter().any(|it| !self.given_back.contains(&it.taker))
    }
}

#[derive(Default)]
pub(super) struct Leases(BTreeMap<u64, Lease>);

impl Leases {
    fn live(&self, now: Time) -> impl Iterator<Item = &Lease> {
        self.0.values().filter(move |it| now < it.until && it.is_held())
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
        self.ending(id).is_some()
    }

    pub fn ending(&self, id: u64) -> Option<Ending> {
        self.0.get(&id)?.ending
    }

    /// When each ends, counted from `now`.
    pub fn ends(&self, now: Time) -> BTreeMap<u64, Time> {
        self.live(now).map(|it| (it.of.id, it.until - now)).collect()
    }

    /// The recent moves of which all shares have been given back.
    pub fn released(&self) -> Vec<u64> {
        self.0.values().filter(|it| !it.is_held()).map(|it| it.of.id).take(MAX_MOVES).collect()
    }

    /// Whether such a move was to replace `rank`.
    pub fn has_released(&self, rank: Rank) -> bool {
        self.0.values().any(|it| !it.is_held() && it.of.ranks().any(|it| it == rank))
    }

    /// When the lease ends of a move of `rank` that has failed for lack of third copies, unless an epoch has replaced its process.
    pub fn declined_until(&self, rank: Rank) -> Option<Time> {
        let is_meant =
            |it: &&Lease| it.ending == Some(Ending::NoThirdCopies) && it.of.ranks().any(|it| it == rank);
        self.0.values().filter(is_meant).map(|it| it.until).max()
    }

    /// Whether the move of a slow host that was leased `since` then has failed, so that another try would too.
    pub fn has_failed_since(&self, since: Time) -> bool {
        let is_meant = |it: &&Lease| it.of.cause == Cause::Slowness && it.recorded_at >= since;
        self.0.values().filter(is_meant).any(|it| it.ending.is_some_and(|why| why != Ending::Lapsed))
    }

    pub fn release(&mut self, ids: &[u64]) {
        self.0.retain(|id, _| !ids.contains(id));
    }

    pub fn revoke(&mut self, id: u64, why: Ending) {
        self.0.entry(id).and_modify(|it| _ = it.ending.get_or_insert(why));
    }

    /// The ranks of drained hosts that are being started elsewhere.
    pub fn drained(&self, now: Time) -> impl Iterator<Item = Rank> {
        let is_drain = |it: &&Move| matches!(it.cause, Cause::Drain | Cause::Slowness);
        self.moves(now).filter(is_drain).filter(|it| !self.is_revoked(it.id)).flat_map(Move::ranks)
    }

    /// Records or renews a lease, unless that would break the invariant. The `holders` together have all blocks.
    pub fn record(
        &mut self,
        [now, until]: [Time; 2],
        (of, predecessors): (Move, Vec<MemberInfo>),
        voters: &[Rank],
        holders: &BTreeSet<Rank>,
    ) -> bool {
        self.0.retain(|_, it| now < it.until);
        let others = || self.moves(now).filter(|it| it.id != of.id);
        let leased = BTreeSet::from_iter(others().flat_map(Move::ranks));
        let is_allowed = !self.is_revoked(of.id)
            && can_do_without(voters, |voter| leased.contains(voter) || of.ranks().any(|it| it == *voter))
            && others().count() < MAX_MOVES
            && holders.is_disjoint(&leased)
            && !of.ranks().any(|it| leased.contains(&it));
        if is_allowed {
            let (ending, given_back) = Default::default();
            self.0.insert(of.id, Lease { of, recorded_at: now, until, ending, given_back, predecessors });
        }
        is_allowed
    }

    /// Gives the move, if this voter has its lease, and the taker still had its share.
    pub fn give_back(&mut self, id: u64, taker: u64, why: Ending) -> Option<Move> {
        let Lease { of, ending, given_back, .. } = self.0.get_mut(&id).filter(|it| it.of.involves(taker))?;
        ending.get_or_insert(why);
        given_back.insert(taker).then(|| of.clone())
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
