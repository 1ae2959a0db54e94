//! A pairwise exchange, as in MPI's all-to-all: in turn k, host h trades one message with host k - h.
//!
//! Left alone, hosts drift apart. The early ones then take the links that the late ones need, and a round ends with a few links
//! at work. So a turn stays *open* until the partner has reached it, and a rank has only a window of open turns. A partner says
//! that with its own entries, or alone if it has none that could leave. A turn without entries costs nothing, and a host that has
//! stopped is one open turn.
//!
//! Invariant: a rank keeps a partner waiting only while it makes entries, or behind an earlier message that is ready. So the earliest
//! of those can always leave.

use super::context::Context;
use coscatter_base::{Host, Rank};
use std::collections::{BTreeMap, BTreeSet};

/// The part of the channel's window that open turns may fill. With more, hosts drift. With less, links wait for partners that lack a core.
const OPEN_PART: f32 = 0.9;
/// With fewer, one partner that has stopped would stop this rank.
const FEWEST_OPEN: usize = 2;

/// A turn's place in the schedule, which is the same for both partners.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    /// Rises from 1 with each turn of one pair. A message with 0 waits for nobody, and nobody waits for it.
    pub cycle: u16,
    pub pairing: u32,
}

/// The turn of each cycle in which this host trades with `other`.
pub(crate) fn pairing(context: &Context, other: Host) -> u32 {
    (context.host.0 + other.0) % context.topology().hosts() as u32
}

/// The latest turns that this rank has told a partner of, and that it has heard of.
#[derive(Default)]
struct Partner {
    told: Place,
    heard: Place,
}

#[derive(Default)]
pub(crate) struct Schedule {
    partners: BTreeMap<Rank, Partner>,
    /// The turns that only this rank has reached, and those that only its partner has.
    open: BTreeSet<(Place, Rank)>,
    awaited: BTreeSet<(Place, Rank)>,
}

impl Schedule {
    /// Whether a message of so many `bytes` may leave. Each partner that is ahead makes up for one that is behind.
    pub fn allows(&self, (place, to): (Place, Rank), bytes: usize, window_bytes: usize) -> bool {
        let window = FEWEST_OPEN.max((OPEN_PART * window_bytes as f32) as usize / bytes + 1);
        self.open.range(..(place, Rank(0))).nth(window + self.awaited.len() - 1).is_none()
            || self.partners.get(&to).is_some_and(|it| place <= it.told.max(it.heard))
    }

    /// Whether a partner has yet to reach the turn before this one. Its cores then need their time for sending.
    pub fn is_behind(&self, (place, to): (Place, Rank)) -> bool {
        self.partners.get(&to).is_some_and(|it| it.heard < it.told && it.told < place)
    }

    pub fn send(&mut self, (place, to): (Place, Rank)) {
        self.update(to, place, |partner| &mut partner.told);
    }

    pub fn hear(&mut self, (place, from): (Place, Rank)) {
        self.update(from, place, |partner| &mut partner.heard);
    }

    /// A partner that must be told that its turn has passed, if this rank's `next` message is of a later one, or of none.
    pub fn answer(&mut self, next: Option<Place>) -> Option<(Place, Rank)> {
        let is_passed = |&(place, _): &(Place, Rank)| next.is_none_or(|next| next.cycle == 0 || place < next);
        self.awaited.first().copied().filter(is_passed).inspect(|&turn| self.send(turn))
    }

    fn update(&mut self, rank: Rank, place: Place, side: fn(&mut Partner) -> &mut Place) {
        if place.cycle == 0 {
            return;
        }
        let partner = self.partners.entry(rank).or_default();
        self.open.remove(&(partner.told, rank));
        self.awaited.remove(&(partner.heard, rank));
        *side(partner) = place.max(*side(partner));
        self.open.extend((partner.told > partner.heard).then_some((partner.told, rank)));
        self.awaited.extend((partner.heard > partner.told).then_some((partner.heard, rank)));
    }
}
