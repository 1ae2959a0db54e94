//! Hedged sends (Dean and Barroso, "The Tail at Scale", 2013), for news that cannot wait until a detour is found.
//!
//! Copies of a channel's unacknowledged control frames go by two detours that share no relay. One cut and one dead
//! rank cannot stop both of them and the present way too. The receiver drops what it already has, by its number.
//! The channel keeps its way, and no bulk is sent again.

use super::Channels;
use super::frame::{Kind, Way};
use super::peer::Lane;
use super::ways::pivots;
use coscatter_base::{Rank, Topology};

/// Among the pivots of so many searches, a second detour is looked for. They cover as many rails.
const SEARCHES: u32 = 4;

impl Channels {
    /// Copies the control frames that `to` has yet to acknowledge. Each frame is copied once at most.
    pub fn hedge(&mut self, to: Rank) {
        let (Some(roster), Some(peer)) = (&self.roster, self.peers.get_mut(&to)) else { return };
        let (present, stream) = (peer.way, &mut peer.streams[Lane::Control as usize]);
        if stream.hedged == stream.unacked.len() {
            return;
        }
        let detours = disjoint_pivots(roster.topology(), [self.me.0, to]).map(Way::Detour);
        let ways: Vec<Way> = detours.filter(|&way| way != present).collect();
        if ways.is_empty() {
            return;
        }
        let numbered = stream.unacked.iter().zip(0..).skip(stream.hedged);
        let frames: Vec<_> = numbered
            .map(|(frame, at)| (stream.acked.wrapping_add(at), frame.payload.clone(), frame.sum))
            .collect();
        stream.hedged = stream.unacked.len();
        for (number, payload, sum) in frames {
            ways.iter()
                .for_each(|&way| self.emit(to, way, (Kind::Control, number, false), payload.clone(), sum));
        }
    }
}

/// The pivots of up to two detours between `ends` that share no relay. They are always the same, so copies stay in order.
fn disjoint_pivots(topology: &Topology, ends: [Rank; 2]) -> impl Iterator<Item = Rank> {
    let relays = |pivot| [topology.next_hop(ends[0], pivot), pivot, topology.next_hop(ends[1], pivot)];
    let mut candidates = (0..SEARCHES).flat_map(|search| pivots(topology, ends, search));
    let first = candidates.next();
    let shares_none = |first, other| relays(first).iter().all(|relay| !relays(other).contains(relay));
    first.into_iter().chain(first.and_then(|first| candidates.find(|&other| shares_none(first, other))))
}
