//! Paces bulk at the rate of this host's own link, with a short standing queue.
//!
//! A window alone can't do that, since acknowledgements also wait in the queues of other links, and this one would idle
//! meanwhile. So a token bucket models the queue. It drains at the measured rate, and faster if acknowledgements show
//! that the queue has. The rate is steered so that the quickest frame of each round trip waits for [`QUEUE_S`].

use super::distance::{Distance, Trip};
use crate::k;
use coscatter_base::{Rank, Time};
use std::time::Duration;

/// What all ranks of a host may send before anything has been measured.
const FIRST_BYTES: f64 = 32e3;
const PACKET_BYTES: f64 = 1280.0;
/// A link that carries this much of one rank's takes less time over an entry than encoding it would.
const FAST_BYTES_PER_S: f64 = 100e6;

/// A frame's place in this rank's bulk.
#[derive(Clone, Copy, Default)]
pub(super) struct Place {
    end: u64,
    bytes: u32,
    /// What the model had in the queue with it.
    queued_bytes: u32,
}

/// A frame that has arrived.
#[derive(Clone, Copy)]
struct Sample {
    end: u64,
    trip: Trip,
}

/// The frames of one round trip.
#[derive(Default)]
struct Period {
    since: Time,
    best: Option<Sample>,
    frames: u32,
    /// The first peer that has answered, and whether another has.
    witnesses: Option<(Rank, bool)>,
}

#[derive(Default)]
pub(super) struct Outlet {
    pub me: u32,
    ranks_on_host: f64,
    /// Running totals of bytes.
    sent: u64,
    arrived: u64,
    /// The model's queue as of a time, the most that it should hold, and the rate at which it drains.
    queued_bytes: f64,
    drained_at: Time,
    depth_bytes: f64,
    bytes_per_s: f64,
    /// When it last ran empty.
    idle_at: Time,
    /// What the link has carried for this rank, and over how long that was measured.
    carried_per_s: f64,
    measured_s: f64,
    period: Period,
    /// The frame up to which the rate has been measured.
    last: Option<Sample>,
    took_s: f64,
    distance: Distance,
    /// The seconds that the link's queue last held, and when it was last of some length.
    pub queued_s: f64,
    has_queued: bool,
    clear_trips: i32,
    calm_per_s: f64,
    /// Sums that fade, of the bytes that have arrived and of those that waited for no queue.
    prompt: [f64; 2],
}

impl Outlet {
    pub fn new() -> Outlet {
        Outlet { ranks_on_host: 1.0, depth_bytes: PACKET_BYTES, clear_trips: 8, distance: Distance::of(k!(D0, 0.06)), ..Outlet::default() }
    }

    /// What has been measured outlasts a roster.
    pub fn share_link(&mut self, ranks_on_host: usize) {
        self.ranks_on_host = ranks_on_host as f64;
        self.depth_bytes = self.depth_bytes.max(FIRST_BYTES / self.ranks_on_host);
        self.bytes_per_s = self.bytes_per_s.max(k!(FIRSTRATE, 60e3) / self.ranks_on_host);
    }

    pub fn has_queued(&self) -> bool {
        self.has_queued
    }

    pub fn is_fast(&self) -> Option<bool> {
        let [all, prompt] = self.prompt;
        (all > 1e6 || self.has_queued()).then_some(prompt > all / 3.0 || self.carried_per_s >= FAST_BYTES_PER_S)
    }

    /// What is on its way while the link is busy.
    pub fn flight_bytes(&self) -> usize {
        (self.carried_per_s * (self.took_s + k!(FL, 0.025))) as usize
    }

    /// The longest frame.
    pub fn frame_bytes(&self) -> usize {
        let bytes = if self.has_queued() { self.depth_bytes * k!(FR, 2.0) * self.ranks_on_host.sqrt() } else { self.depth_bytes / 2.0 };
        bytes.max(PACKET_BYTES) as usize
    }

    /// If acknowledgements fail to come, the link may have slowed. Or their senders are dead, so it never quite stops.
    fn draining_per_s(&self) -> f64 {
        let usual_bytes = k!(CAP, 1.5) * (self.bytes_per_s * self.took_s + self.depth_bytes) + self.frame_bytes() as f64;
        let overdue = ((self.sent - self.arrived) as f64 / usual_bytes).clamp(1.0, 2.0);
        self.bytes_per_s / overdue.powi(4) + PACKET_BYTES
    }

    pub fn drain(&mut self, now: Time) {
        let drained = now.saturating_sub(self.drained_at).as_secs_f64() * self.draining_per_s();
        if drained > self.queued_bytes + self.depth_bytes {
            self.idle_at = now;
        }
        (self.queued_bytes, self.drained_at) = ((self.queued_bytes - drained).max(0.0), now);
    }

    pub fn has_room(&self) -> bool {
        self.queued_bytes < self.depth_bytes
    }

    /// Whether an acknowledgement is needed soon.
    pub fn is_filling(&self) -> bool {
        self.queued_bytes > self.depth_bytes / 4.0
    }

    /// When there will be room, if no acknowledgement makes it sooner.
    pub fn room_at(&self) -> Time {
        if self.has_room() {
            return Time::ZERO;
        }
        let wait_s = (self.queued_bytes + 1.0 - self.depth_bytes) / self.draining_per_s();
        self.drained_at + Duration::from_secs_f64(wait_s.clamp(1e-4, 1.0))
    }

    pub fn send(&mut self, bytes: usize) -> Place {
        self.sent += bytes as u64;
        self.queued_bytes += bytes as f64;
        Place { end: self.sent, bytes: bytes as u32, queued_bytes: self.queued_bytes as u32 }
    }

    /// A frame has arrived at `peer`, so all earlier ones have left, whomever they were for.
    pub fn judge(&mut self, now: Time, peer: Rank, place: Place, trip: Trip) {
        let target = k!(TO, 0.025);
        self.drain(now);
        self.arrived = self.arrived.max(place.end);
        self.queued_bytes = self.queued_bytes.min((self.sent - self.arrived) as f64);
        let bytes = f64::from(place.bytes);
        let is_prompt = trip.wait_s < 0.001 + bytes / FAST_BYTES_PER_S / self.ranks_on_host;
        let kept = 4e6 / (4e6 + bytes);
        self.prompt = [self.prompt[0] * kept + bytes, self.prompt[1] * kept + if is_prompt { bytes } else { 0.0 }];

        if self.clear_trips >= k!(FREE, 4.0) as i32 {
            let growth = (target * k!(QG, 0.5) / (trip.wait_s - self.distance.seconds).max(0.0)).min(if trip.is_vague { 2.0 } else { 8.0 });
            self.depth_bytes = self.depth_bytes.max(f64::from(place.queued_bytes) * growth);
        }

        // Its own bytes are no queue.
        let own_s = (bytes / self.depth_bytes * target / self.ranks_on_host).min(k!(FR, 2.0) * target).min(trip.wait_s);
        let sample = Sample { end: place.end - u64::from(place.bytes), trip: Trip { wait_s: trip.wait_s - own_s, ..trip } };
        let rank = |it: &Sample| (it.trip.is_vague, it.trip.wait_s);
        let period = &mut self.period;
        let best = *period.best.insert(period.best.filter(|best| rank(best) < rank(&sample)).unwrap_or(sample));
        period.frames += 1;
        let (first, has_second) = period.witnesses.get_or_insert((peer, false));
        *has_second |= *first != peer;
        let last = *self.last.get_or_insert(sample);
        // A queue that only one peer shows may be at its end.
        let is_doubtful = best.trip.wait_s > self.distance.seconds + target && (!*has_second || period.frames < k!(NF, 4.0) as u32);
        if trip.sent_at < period.since || is_doubtful || now < period.since + Duration::from_secs_f64(k!(PER, 0.04)) {
            return;
        }
        self.period = Period { since: now, ..Period::default() };
        if best.end > last.end {
            self.steer(now, last, best);
            self.last = Some(best);
        }
    }

    fn steer(&mut self, now: Time, last: Sample, best: Sample) {
        let target = k!(TO, 0.025);
        let has_grown = self.distance.review(now, best.trip, target);
        let bytes = (best.end - last.end) as f64;
        let sent_s = best.trip.sent_at.saturating_sub(last.trip.sent_at).as_secs_f64();
        let took_s = (sent_s + best.trip.wait_s - last.trip.wait_s).max(0.01);
        let queued_s = (best.trip.wait_s - self.distance.seconds).max(0.0);
        let was_busy = self.idle_at <= last.trip.sent_at;
        let is_clear = queued_s <= target * k!(EMPTY, 0.4);
        let is_full = !is_clear && (was_busy || queued_s > 8.0 * target);
        self.clear_trips = if is_clear { (self.clear_trips + 1).min(8) } else if is_full { 0 } else { self.clear_trips };
        if has_grown {
            self.carried_per_s = self.calm_per_s.clamp(self.carried_per_s, 4.0 * self.carried_per_s);
        } else if queued_s <= target {
 self.calm_per_s = self.carried_per_s;
}
        if !is_full {
            // It could have carried more.
            self.carried_per_s = self.carried_per_s.max(bytes / took_s.max(k!(PER, 0.04)));
            self.measured_s = self.measured_s.min(took_s);
        } else {
            // A ratio of sums, in which an error in one frame's delay cancels out with the next step.
            let earlier_s = self.measured_s * k!(MEM, 0.4) / (k!(MEM, 0.4) + took_s);
            self.measured_s = earlier_s + took_s;
            self.carried_per_s = (self.carried_per_s * earlier_s + bytes) / self.measured_s;
        }
        let factor = (1.0 + (target - queued_s) * if is_clear { 2f64.powi(self.clear_trips - 1) } else { 1.0 } / k!(STEER, 0.3).max(2.0 * took_s.min(best.trip.took_s))).clamp(k!(MINF, 0.25), 2.0);
        self.bytes_per_s = self.carried_per_s * factor;
        if is_full {
            self.depth_bytes = (self.carried_per_s * target).max(PACKET_BYTES);
            self.has_queued = true;
        } else {
            self.depth_bytes = self.depth_bytes.max(self.carried_per_s * target);
        }
        (self.queued_s, self.took_s) = (queued_s, best.trip.took_s - (queued_s - target).max(0.0));
        if k!(TRACE, -1.0) == f64::from(self.me) || k!(TRACE, -1.0) == -2.0 {
            eprintln!("O {} {:.3} q {:.1} d {:.1} rtt {:.1} vague {} busy {} got {:.0} carried {:.0} rate {:.0} depth {:.0} pend {}", self.me, now.as_secs_f64(), queued_s * 1e3, self.distance.seconds * 1e3, best.trip.took_s * 1e3, best.trip.is_vague, was_busy, bytes / took_s / 1e3, self.carried_per_s / 1e3, self.bytes_per_s / 1e3, self.depth_bytes, self.sent - self.arrived);
        }
    }
}
