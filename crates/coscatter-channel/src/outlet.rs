//! This host's own link: the window that all peers share.
//!
//! A frame that has arrived shows that all earlier ones have left, whomever they were for. So a peer that answers late, or never,
//! holds up no other.

use super::inlet::TAXING_BYTES_PER_S;
use super::window::{MOST_BACK_S, PACKET_BYTES, Trip, Usage, Window};
use coscatter_base::{Host, Time};
use std::time::Duration;

/// The queue that a frame may meet, and the most that is added for its own length and for a faster link.
const QUEUE_S: f64 = 0.02;
const MOST_EXTRA_S: f64 = 0.04;
/// More than a packet takes a link of 1 Mbit/s.
const HARMLESS_S: f64 = 0.0125;
/// A link that carries this much would get all of that, but gets only so long. Receivers' queues overflow before the best frame waits longer.
const MOST_AMPLE_S: f64 = 0.0125;
const AMPLE_BYTES_PER_S: f64 = 20e6;
/// On a slower one, acknowledgements come in bunches, and the queue would swing with them. So a window is spread over this part
/// of its round trip. A rank that is late may catch up by so much.
const PACED_PART: f64 = 0.7;
const LEAD: Duration = Duration::from_millis(30);
/// The longest that one frame may take the link.
const FRAME_S: f64 = 0.06;
/// What all ranks of a host may send before anything has been measured, and once the link looks fast inwards.
const FIRST_BYTES: f64 = 48e3;
const GUESSED_BYTES: f64 = 256e3;
/// A rank may always send this part of what it receives. Its acknowledgements come late through a full inbound queue or to
/// busy cores, so it would otherwise send ever less while its peers kept it busy receiving, and finish alone.
const KEPT_PACE: f64 = 0.7;
/// A round trip is judged by so many frames for two hosts, or by so many for one that has no queue of its own.
const WITNESSES: [u32; 2] = [3, 16];
/// A full window lets one more frame go after a round trip and so long, and in any case after so long. All may have been for the dead.
const PATIENCE_S: [f64; 2] = [0.05, 0.5];

/// A frame's place in this rank's bulk.
#[derive(Clone, Copy, Default)]
pub(super) struct Place {
    end: u64,
    usage: Usage,
}

#[derive(Default)]
pub(super) struct Outlet {
    pub window: Window,
    ranks_on_host: f64,
    /// Running totals of bytes.
    sent: u64,
    arrived: u64,
    impatient_at: Time,
    paced_until: Time,
    /// Means of the last round trips, and of their ways back.
    took_s: f64,
    back_s: f64,
    /// The first host that has answered in this round trip, whether another has, and how many frames.
    witnesses: Option<(Option<Host>, bool, u32)>,
    /// When a trip last ended whose wait is known well.
    exact_at: Time,
}

impl Outlet {
    pub fn new() -> Outlet {
        let mut outlet = Outlet { ranks_on_host: 1.0, ..Outlet::default() };
        outlet.window.guess(PACKET_BYTES);
        outlet
    }

    /// What has been measured outlasts a roster.
    pub fn share_link(&mut self, ranks_on_host: usize) {
        self.ranks_on_host = ranks_on_host as f64;
        self.guess(FIRST_BYTES / self.ranks_on_host);
    }

    pub fn guess(&mut self, bytes: f64) {
        self.window.guess(bytes.min(GUESSED_BYTES / self.ranks_on_host) as usize);
    }

    pub fn window_bytes(&self) -> usize {
        self.window.bytes.max(PACKET_BYTES)
    }

    pub fn used_bytes(&self) -> usize {
        (self.sent - self.arrived) as usize
    }

    pub fn is_ample(&self) -> bool {
        self.window.bytes as f64 * self.ranks_on_host >= AMPLE_BYTES_PER_S * self.took_s
    }

    /// Whether much is on its way, of `most_bytes`, and not only for a slow peer.
    pub fn is_busy(&self, most_bytes: usize) -> bool {
        let (_, wait_s) = self.window.steady;
        self.used_bytes() >= self.window_bytes().min(most_bytes) / 2
            && (wait_s > HARMLESS_S || self.is_ample())
    }

    /// The longest frame.
    pub fn frame_bytes(&self) -> usize {
        let part = (FRAME_S * self.ranks_on_host / self.took_s).min(0.5);
        ((self.window.bytes as f64 * part) as usize).max(PACKET_BYTES)
    }

    /// When there will be room, if no acknowledgement makes it sooner.
    pub fn room_at(&self) -> Time {
        if self.used_bytes() < self.window_bytes() { self.paced_until } else { self.impatient_at }
    }

    pub fn send(&mut self, now: Time, bytes: usize) -> Place {
        self.sent += bytes as u64;
        let windows = (self.used_bytes() as f64 / self.window_bytes() as f64).min(4.0);
        self.impatient_at =
            now + Duration::from_secs_f64((self.took_s + PATIENCE_S[0]).min(PATIENCE_S[1]) * windows);
        if self.window.has_narrowed() && !self.is_ample() {
            let takes_s = self.took_s * (bytes as f64 / self.window_bytes() as f64).min(1.0) * PACED_PART;
            self.paced_until =
                self.paced_until.max(now.saturating_sub(LEAD)) + Duration::from_secs_f64(takes_s);
        }
        Place { end: self.sent, usage: self.window.usage(self.used_bytes()) }
    }

    /// A frame has reached its peer's host.
    pub fn land(&mut self, place: Place) {
        self.arrived = self.arrived.max(place.end);
    }

    pub fn round_trip(&self) -> Duration {
        Duration::from_secs_f64(self.took_s)
    }

    /// A frame has reached `peer`, while so much comes in to this rank.
    pub fn judge(
        &mut self,
        now: Time,
        (peer, is_crowded): (Option<Host>, bool),
        place: Place,
        trip: Trip,
        inflow_per_s: f64,
    ) {
        self.land(place);
        // One absent peer must not excuse a queue that the others show.
        if !trip.is_vague {
            self.exact_at = now;
        } else if self.exact_at > trip.sent_at {
            return;
        }
        self.took_s += (trip.took_s.min(PATIENCE_S[1]) - self.took_s) / 8.0;
        self.back_s += ((trip.took_s - trip.wait_s).min(MOST_BACK_S) - self.back_s) / 8.0;
        let own_s = trip.took_s * trip.bytes / self.window_bytes() as f64 / self.ranks_on_host;
        let ample_s = MOST_EXTRA_S * inflow_per_s * self.ranks_on_host / AMPLE_BYTES_PER_S;
        let allowed_s = QUEUE_S + (own_s + ample_s.min(MOST_AMPLE_S)).min(MOST_EXTRA_S);
        self.window.judge(now, trip, place.usage, [allowed_s, inflow_per_s], true);
        let (first, has_second, frames) = self.witnesses.get_or_insert((peer, false, 0));
        (*has_second, *frames) = (*has_second || *first != peer, frames.saturating_add(1));
        let is_witnessed = (*has_second || !is_crowded) && *frames >= WITNESSES[usize::from(!*has_second)];
        if is_witnessed && trip.sent_at >= self.window.period {
            self.witnesses = None;
            self.window.review(now, HARMLESS_S);
        }
        // On a host that is starved of cores, frames also wait on their way out, though its link has room.
        let is_taxed = inflow_per_s * self.ranks_on_host >= TAXING_BYTES_PER_S;
        let trip_s = (self.back_s + allowed_s).max(if is_taxed { self.took_s } else { 0.0 });
        self.window.bytes = self.window.bytes.max((KEPT_PACE * inflow_per_s * trip_s) as usize);
    }
}
