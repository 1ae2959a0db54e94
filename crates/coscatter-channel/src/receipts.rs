//! Lets TCP's acknowledgements move the windows on, so that a long message needs only one of ours.
//!
//! Windows need an answer for every few packets, and TCP sends those anyway. So a link gives a *receipt* for a fragment once the
//! peer's host has it. That frees its place in the windows, and nothing else: the host may lose it yet, so it is kept until the
//! peer acknowledges it, and only that says that the peer is well.
//!
//! Without receipts nothing is lost but time, since the peer acknowledges all fragments when its patience ends.

use super::Channels;
use super::frame::HEADER_BYTES;
use super::peer::Lane;
use super::window::PACKET_BYTES;
use coscatter_base::{Rank, Time};
use std::time::Duration;

/// The least such fragment, which is two of the longest packets.
const LEAST_BYTES: usize = 120_000;
/// The windows of a host's ranks together hold so many, and each at least so many. Fewer leave the link idle while their
/// receipts are awaited, and more only wake their receivers.
const HOST_FRAGMENTS: usize = 10;
const RANK_FRAGMENTS: usize = 2;
/// A link finds receipts only when it is looked at, which it is about so often in a round trip, within these times.
const LOOKS: u32 = 4;
const BETWEEN_LOOKS: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(16)];

#[derive(Default)]
pub(super) struct Receipts {
    /// What one packet holds, if there are links that give receipts.
    pub packet_bytes: Option<usize>,
    /// How many fragments the outlet's window holds.
    fragments: usize,
    /// How many are awaited, and when to look for them. A peer that is dead is not worth waking for, so that ends.
    pub awaited: usize,
    pub awaited_until: Time,
    pub look_at: Option<Time>,
}

impl Receipts {
    pub fn new() -> Receipts {
        Receipts { fragments: HOST_FRAGMENTS, ..Receipts::default() }
    }

    pub fn share_link(&mut self, ranks_on_host: usize) {
        self.fragments = (HOST_FRAGMENTS / ranks_on_host).max(RANK_FRAGMENTS);
    }

    /// The payload of a fragment that fills whole packets, unless the outlet's window or the peer's is too narrow for one.
    pub fn fragment_bytes(&self, outlet_bytes: usize, peer_bytes: usize) -> Option<usize> {
        // TCP acknowledges every second packet at once, and an odd one only after 40 ms.
        let pair_bytes = 2 * self.packet_bytes?;
        let wanted_bytes = (outlet_bytes / self.fragments).min(peer_bytes).max(LEAST_BYTES);
        ((outlet_bytes / RANK_FRAGMENTS).min(peer_bytes) >= LEAST_BYTES)
            .then(|| (wanted_bytes / pair_bytes).max(1) * pair_bytes - HEADER_BYTES)
    }

    /// The links have just been looked at.
    pub fn note_look(&mut self, now: Time, round_trip: Duration) {
        let [least, most] = BETWEEN_LOOKS;
        self.look_at = (self.awaited > 0 && now < self.awaited_until)
            .then(|| now + (round_trip / LOOKS).clamp(least, most));
    }
}

impl Channels {
    /// Links to other hosts put up to so many bytes in a packet, and give receipts.
    pub fn set_packet_bytes(&mut self, bytes: usize) {
        self.throttle.receipts.packet_bytes = Some(bytes.max(PACKET_BYTES));
    }

    /// The host of `to` has the frame that was sent with this [`Urgency::receipt`](super::Urgency::receipt).
    pub fn take_receipt(&mut self, to: Rank, number: u32) {
        let Some(peer) = self.peers.get_mut(&to) else { return };
        let stream = &mut peer.streams[Lane::Bulk as usize];
        if let Some(frame) = stream.unacked.get_mut(number.wrapping_sub(stream.acked) as usize) {
            self.throttle.land(to, &mut peer.backlog, frame);
        }
    }
}
