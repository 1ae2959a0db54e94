//! The machines that have offered to take ranks, as the leader has heard them, and who gets which.
//!
//! An *absorber* has ranks of its own, which more would slow down. So it waits a moment, in which a spare can come first
//! and the other absorbers can be heard. Then each rank goes to the one that has the fewest.

use super::leases::MAX_MOVES;
use super::offer::{Move, Offer, Purpose};
use coscatter_base::{Rank, Roster, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Beyond two of its gaps, how long an absorber leaves a vacancy to the spares, and how long an offer stands.
const HEAD_START: Duration = Duration::from_millis(250);
const OFFER_LIFE: Duration = Duration::from_secs(3);

enum Kind {
    /// With room for so many more ranks.
    Spare(usize),
    /// With a rank of its own.
    Absorber(Rank),
}

struct Taker {
    kind: Kind,
    is_last_resort: bool,
    /// It gets no share after the first of these times, and is forgotten at the second.
    fresh_until: Time,
    until: Time,
    /// When its wait for the present vacancy ends.
    turn_at: Option<Time>,
}

#[derive(Default)]
pub(super) struct Takers(BTreeMap<u64, Taker>);

impl Takers {
    pub fn hear(&mut self, now: Time, offer: &Offer, roster: &Roster) {
        self.0.retain(|_, taker| now < taker.until);
        let turn_at = self.0.remove(&offer.taker).and_then(|known| known.turn_at);
        let kind = match &offer.purpose {
            Purpose::Spare => {
                let taken = offer.taken.iter().flat_map(|it| it.share(offer.taker)).count();
                Kind::Spare((offer.room as usize).saturating_sub(taken))
            }
            Purpose::Absorb(own) if own.is_on(roster) => Kind::Absorber(own.rank()),
            _ => return,
        };
        let size = roster.topology().size();
        if self.0.len() < size + MAX_MOVES {
            let [fresh_until, until] = [HEAD_START, OFFER_LIFE].map(|it| now + 2 * offer.gap(size) + it);
            self.0.insert(
                offer.taker,
                Taker { kind, is_last_resort: offer.is_last_resort, fresh_until, until, turn_at },
            );
        }
    }

    /// A rank of the absorber that has this `name`.
    pub fn rank_of(&self, name: u64) -> Option<Rank> {
        if let Kind::Absorber(own) = self.0.get(&name)?.kind { Some(own) } else { None }
    }

    fn spares(&self, now: Time) -> impl Iterator<Item = (u64, usize)> {
        self.0.iter().filter_map(move |(&name, it)| match it.kind {
            Kind::Spare(room) if now < it.until => Some((name, room)),
            _ => None,
        })
    }

    /// Whether one that has not been found slow could take so many `ranks`.
    pub fn has_unused_spare(&self, now: Time, ranks: usize) -> bool {
        self.spares(now).any(|(name, room)| room >= ranks && !self.0[&name].is_last_resort)
    }

    /// Whether a spare could take so many `ranks`, or an absorber that has none of the `leaving` ones.
    pub fn have_room_for(&self, now: Time, ranks: usize, leaving: &BTreeSet<Rank>) -> bool {
        let absorbs = |it: &Taker| matches!(it.kind, Kind::Absorber(own) if !leaving.contains(&own));
        self.spares(now).any(|(_, room)| room >= ranks)
            || self.0.values().any(|it| now < it.until && absorbs(it))
    }

    /// The ranks that the spare of this `name` takes of the vacant `hosts`, or the number for which it lacks the room.
    ///
    /// It takes one machine, which can count as several hosts. It takes more if no other spare could. One of last
    /// resort leaves to the unused ones what they have room for.
    pub fn for_spare(
        &self,
        now: Time,
        roster: &Roster,
        name: u64,
        hosts: Vec<Vec<Rank>>,
    ) -> Result<Vec<Rank>, u32> {
        let room = self.spares(now).find(|it| it.0 == name).map_or(0, |it| it.1);
        let machine = |ranks: &[Rank]| ranks.first().map(|it| &roster.member_infos()[it.index()].host.name);
        let (mut ranks, mut too_many) = (Vec::new(), None);
        let is_last_resort = |name| self.0.get(&name).is_some_and(|it| it.is_last_resort);
        for members in hosts {
            if is_last_resort(name) && self.has_unused_spare(now, members.len()) {
                continue;
            }
            let is_peer = |other| other != name && is_last_resort(other) == is_last_resort(name);
            let has_other_spare = self.spares(now).any(|it| is_peer(it.0) && it.1 >= members.len());
            if ranks.len() + members.len() > room {
                too_many = Some(members.len() as u32);
            } else if ranks.is_empty() || machine(&ranks) == machine(&members) || !has_other_spare {
                ranks.extend(members);
            }
        }
        too_many.filter(|_| ranks.is_empty() && room > 0).map_or(Ok(ranks), Err)
    }

    /// Whether the absorber or the spare of last resort with this `offer` has waited long enough, if there `is_vacancy`.
    pub fn has_turn(&mut self, now: Time, offer: &Offer, size: usize, is_vacancy: bool) -> bool {
        let Some(Taker { turn_at, .. }) = self.0.get_mut(&offer.taker) else { return false };
        *turn_at = is_vacancy.then(|| turn_at.unwrap_or(now + 2 * offer.gap(size) + HEAD_START));
        turn_at.is_some_and(|at| now >= at)
    }

    /// An absorber for each of the `ranks`, but none with a `leaving` rank. Their shares of the other `moves` count as theirs.
    pub fn deal(
        &self,
        (now, roster): (Time, &Roster),
        ranks: &[Rank],
        leaving: &BTreeSet<Rank>,
        moves: &[&Move],
    ) -> Option<Vec<(Rank, u64)>> {
        let topology = roster.topology();
        let mut loads = BTreeSet::from_iter(self.0.iter().filter_map(|(&name, it)| match it.kind {
            Kind::Absorber(own) if now < it.fresh_until && !leaving.contains(&own) => {
                let starting = moves.iter().flat_map(|it| it.share(name)).count();
                Some((topology.members(topology.host(own)).len() + starting, name))
            }
            _ => None,
        }));
        let deal = |&rank| {
            let (load, name) = loads.pop_first()?;
            loads.insert((load + 1, name));
            Some((rank, name))
        };
        ranks.iter().map(deal).collect()
    }
}
