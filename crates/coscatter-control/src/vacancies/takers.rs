//! The machines that have offered to take ranks, as the leader has heard them, and how absorbers share a lost host.
//!
//! An *absorber* has ranks of its own, which more would slow down. So it waits a moment, in which a spare can come first
//! and the other absorbers can be heard. Then those with the fewest ranks take equal shares.
//! No share can join until all are taken. So a machine that has one offers again, in case the others lack the room.

use super::{MAX_SPARES, Offer, Purpose, Verdict};
use coscatter_base::{Rank, Time, Topology};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Beyond two of its gaps, how long an absorber leaves a vacancy to the spares, and how long an offer stands.
const HEAD_START: Duration = Duration::from_millis(250);
const OFFER_LIFE: Duration = Duration::from_secs(3);

struct Taker {
    room: usize,
    /// A rank of its own.
    own: Option<Rank>,
    /// A rank that it has been granted.
    taken: Option<Rank>,
    until: Time,
    /// When its wait for the present vacancy ends.
    turn_at: Option<Time>,
}

#[derive(Default)]
pub(super) struct Takers(BTreeMap<u64, Taker>);

impl Offer {
    /// How often it is made to a job of `size`. Every host may be an absorber, so in a large job those speak less often.
    pub fn gap(&self, size: usize) -> Duration {
        let hosts =
            if matches!(self.purpose, Purpose::Absorb(_)) { size as u32 / self.room.max(1) } else { 0 };
        Duration::from_millis(250).max(Duration::from_millis(4) * hosts)
    }
}

impl Takers {
    pub fn hear(&mut self, now: Time, offer: &Offer, size: usize) {
        self.0.retain(|_, taker| now < taker.until);
        let own = if let Purpose::Absorb(own) = offer.purpose { Some(own) } else { None };
        let turn_at = self.0.remove(&offer.spare).and_then(|known| known.turn_at);
        if self.0.len() < size + MAX_SPARES && own.is_none_or(|own| own.index() < size) {
            let taken = offer.taken.as_ref().and_then(|it| it.ranks.first().copied());
            let until = now + 2 * offer.gap(size) + OFFER_LIFE;
            self.0.insert(offer.spare, Taker { room: offer.room as usize, own, taken, until, turn_at });
        }
    }

    /// Whether one spare, or the absorbers together, could take the `ranks` of a host.
    pub fn have_room_for(&self, now: Time, ranks: &[Rank]) -> bool {
        let is_free = |it: &&Taker| now < it.until && it.taken.is_none_or(|taken| ranks.contains(&taken));
        let free = || self.0.values().filter(is_free);
        let absorbers = free().filter(|it| it.own.is_some_and(|own| !ranks.contains(&own)));
        absorbers.map(|it| it.room).sum::<usize>() >= ranks.len()
            || free().any(|it| it.own.is_none() && it.room >= ranks.len())
    }

    /// How many of the `vacant` ranks the absorber with this `offer` takes. The `gone` ranks, and the `busy` takers, take none.
    pub fn share(
        &mut self,
        (now, topology): (Time, &Topology),
        offer: &Offer,
        vacant: usize,
        (gone, busy): (&[Rank], &BTreeSet<u64>),
    ) -> Result<usize, Verdict> {
        let turn_at = &mut self.0.get_mut(&offer.spare).ok_or(Verdict::NoVacancy)?.turn_at;
        *turn_at = (vacant > 0).then(|| turn_at.unwrap_or(now + 2 * offer.gap(topology.size()) + HEAD_START));
        if turn_at.is_none_or(|at| now < at) {
            return Ok(0);
        }
        let (idle, starting): (Vec<_>, Vec<_>) =
            self.0.iter().partition(|(name, it)| it.taken.is_none() && !busy.contains(name));
        let starting = BTreeSet::from_iter(starting.iter().filter_map(|(_, it)| it.own));
        let but_for = |left_out: &BTreeSet<Rank>| {
            Vec::from_iter(idle.iter().filter_map(|&(&name, it)| {
                let own = it.own.filter(|own| !gone.contains(own) && !left_out.contains(own))?;
                Some((topology.members(topology.host(own)).len(), name, it.room))
            }))
        };
        let has_room = |them: &Vec<(_, _, usize)>| them.iter().map(|it| it.2).sum::<usize>() >= vacant;
        let mut idle = Some(but_for(&starting)).filter(has_room).unwrap_or_else(|| but_for(&BTreeSet::new()));
        idle.sort_unstable();
        let Some(place) = idle.iter().position(|it| it.1 == offer.spare) else { return Ok(0) };
        let (room, all_room) = (offer.room as usize, idle.iter().map(|it| it.2).sum::<usize>());
        if all_room < vacant {
            return Err(Verdict::NoRoom(vacant as u32));
        }
        let even = if place < vacant { vacant.div_ceil(idle.len()) } else { 0 };
        Ok(even.max(vacant.saturating_sub(all_room - room)).min(room))
    }
}
