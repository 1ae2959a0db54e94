//! Paces bulk at the rate of this host's own link, with a short standing queue.
//!
//! A window alone can't do that, since acknowledgements also wait in the queues of other links, and this one would idle
//! meanwhile. So a token bucket models the queue. It drains at the measured rate, and faster if acknowledgements show
//! that the queue has. The rate is steered so that the quickest frame of each round trip waits for [`QUEUE_S`].

use coscatter_base::{Rank, Time};
use std::time::Duration;

/// News of a death has under half a second for about ten hops, and each passes two links.
const QUEUE_S: f64 = 0.010;
/// With a wait under this, the link counts as having had room.
const EMPTY_S: f64 = QUEUE_S * 0.3;
/// How far ahead of the rate a rank may send once a queue has shown, so that a late timer leaves no gap.
const LEAD_S: f64 = 0.008;
/// A queue that is too long or too short is put right over this time. Any less, and noise would move the rate.
const STEERING_S: f64 = 0.4;
/// A link that was slow and has no queue may have recovered, so it is offered this much more, as in BBR.
const PROBING_GAIN: f64 = 1.25;
/// The rate is measured over about so long, in steps that are too long for a shaper's burst to fill.
const MEMORY_S: f64 = 0.5;
const LEAST_STEP_S: f64 = 0.04;
/// A rank is starved if its rate is under this part of the usual one, which is its mean over about so long.
const STARVED_PART: f64 = 0.7;
const USUAL_S: f64 = 10.0;
/// Added to every rank's rate, which makes the shares of the ranks on one link equal.
const FAIR_BYTES_PER_S: f64 = 1250.0;
/// What all ranks of a host may send before anything has been measured: at once, and in a second.
const FIRST_BYTES: usize = 32 << 10;
const FIRST_BYTES_PER_S: f64 = 125e3;
/// The same, once the link looks fast.
const GUESSED_BYTES: usize = 256 << 10;
const LEAST_BYTES: usize = 2 << 10;
/// After so long without bulk, the other ranks of the host may have taken this one's share.
const IDLE: Duration = Duration::from_millis(200);

/// A frame's place in this rank's bulk.
#[derive(Clone, Copy, Default)]
pub(super) struct Place {
    end: u64,
    /// What the model had in the queue with it, and the bytes from the last frame that had arrived up to it.
    pub queued_bytes: usize,
    pending_bytes: usize,
}

impl Place {
    /// Whether next to nothing was on its way with it.
    pub fn is_alone(&self) -> bool {
        self.pending_bytes <= 2 * LEAST_BYTES
    }
}

/// A frame that has arrived.
#[derive(Clone, Copy)]
struct Sample {
    end: u64,
    sent_at: Time,
    queued_s: f64,
}

#[derive(Default)]
pub(super) struct Outlet {
    ranks_on_host: f64,
    /// Running totals of bytes.
    sent: u64,
    arrived: u64,
    sent_at: Time,
    /// The model's queue as of a time, the most that it should hold, and the rate at which it drains.
    queued_bytes: f64,
    drained_at: Time,
    pub window_bytes: usize,
    bytes_per_s: f64,
    /// What the link has carried for this rank, and over how long that was measured.
    carried_per_s: f64,
    measured_s: f64,
    /// The bytes and the seconds of the steps in which no queue lowered the rate.
    usual: (f64, f64),
    /// When the present round trip began, its quickest frame, and the one up to which the rate has been measured.
    period: Time,
    best: Option<Sample>,
    last: Option<Sample>,
    /// The first peer that has answered in this round trip, and whether another has.
    witnesses: Option<(Rank, bool)>,
    pub has_queued: bool,
    /// A few packets have once left together without a wait, which they never do on a very slow link.
    pub has_been_clear: bool,
}

impl Outlet {
    pub fn new() -> Outlet {
        let (window_bytes, bytes_per_s) = (LEAST_BYTES, FAIR_BYTES_PER_S);
        Outlet { ranks_on_host: 1.0, window_bytes, bytes_per_s, ..Outlet::default() }
    }

    /// What has been measured outlasts a roster.
    pub fn share_link(&mut self, ranks_on_host: usize) {
        self.ranks_on_host = ranks_on_host as f64;
        self.window_bytes = self.window_bytes.max(FIRST_BYTES / ranks_on_host);
        self.bytes_per_s = self.bytes_per_s.max(FIRST_BYTES_PER_S / self.ranks_on_host);
    }

    /// The link looks fast inwards. Until a queue shows, it is taken to be so outwards too.
    pub fn skip_slow_start(&mut self) {
        if !self.has_queued {
            self.window_bytes = self.window_bytes.max(GUESSED_BYTES / self.ranks_on_host as usize);
        }
    }

    pub fn drain(&mut self, now: Time) {
        let drained = now.saturating_sub(self.drained_at).as_secs_f64() * self.bytes_per_s;
        (self.queued_bytes, self.drained_at) = ((self.queued_bytes - drained).max(0.0), now);
    }

    pub fn has_room(&self) -> bool {
        self.queued_bytes < self.window_bytes as f64
    }

    /// Whether this rank sends far less than its link has usually carried for it.
    pub fn is_starved(&self) -> bool {
        self.bytes_per_s * self.usual.1 < STARVED_PART * self.usual.0
    }

    /// When there will be room, if no acknowledgement makes it sooner.
    pub fn room_at(&self) -> Time {
        if self.has_room() {
            return Time::ZERO;
        }
        let wait_s = (self.queued_bytes + 1.0 - self.window_bytes as f64) / self.bytes_per_s;
        self.drained_at + Duration::from_secs_f64(wait_s.clamp(1e-4, 1.0))
    }

    pub fn send(&mut self, now: Time, bytes: usize) -> Place {
        if now > std::mem::replace(&mut self.sent_at, now) + IDLE {
            self.carried_per_s /= self.ranks_on_host;
            let first_per_s = FIRST_BYTES_PER_S / self.ranks_on_host;
            self.bytes_per_s = self.bytes_per_s.min(self.carried_per_s.max(first_per_s));
            (self.best, self.last, self.measured_s) = (None, None, 0.0);
        }
        self.sent += bytes as u64;
        self.queued_bytes += bytes as f64;
        let pending_bytes = (self.sent - self.arrived) as usize;
        Place { end: self.sent, queued_bytes: self.queued_bytes as usize, pending_bytes }
    }

    /// A frame has arrived, so all earlier ones have left, whomever they were for.
    pub fn arrived(&mut self, now: Time, place: Place) {
        self.drain(now);
        self.arrived = self.arrived.max(place.end);
        self.queued_bytes = self.queued_bytes.min((self.sent - self.arrived) as f64);
    }

    /// A frame for `peer` that was to be acknowledged at once has waited so long in queues on its way.
    pub fn judge(&mut self, now: Time, peer: Rank, place: Place, sent_at: Time, queued: Duration) {
        let sample = Sample { end: place.end, sent_at, queued_s: queued.as_secs_f64() };
        if sample.queued_s <= EMPTY_S {
            self.has_been_clear |= place.queued_bytes >= 2 * LEAST_BYTES;
            // So a fast link has next to no slow start. If it was a shaper's burst, the peers' windows bound the harm.
            let is_quick = !self.has_queued && now.saturating_sub(sent_at).as_secs_f64() <= EMPTY_S;
            self.window_bytes = self.window_bytes.max(place.queued_bytes * if is_quick { 8 } else { 2 });
        }
        let best = self.best.filter(|best| best.queued_s < sample.queued_s).unwrap_or(sample);
        self.best = Some(best);
        let last = *self.last.get_or_insert(sample);
        // A queue that only one peer shows may be at its end.
        let (first, has_second) = self.witnesses.get_or_insert((peer, false));
        *has_second |= *first != peer;
        if sent_at < self.period || (best.queued_s > QUEUE_S && !*has_second) {
            return;
        }
        let took_s = best.sent_at.saturating_sub(last.sent_at).as_secs_f64() + best.queued_s - last.queued_s;
        if took_s >= LEAST_STEP_S && best.end > last.end {
            self.steer((best.end - last.end) as f64, took_s, best.queued_s);
            self.last = Some(best);
        }
        (self.period, self.best, self.witnesses) = (now, None, None);
    }

    /// The link has carried so many `bytes` in `took_s`, and then had this queue.
    fn steer(&mut self, bytes: f64, took_s: f64, queued_s: f64) {
        if queued_s <= EMPTY_S {
            // It could have carried more.
            self.carried_per_s = self.carried_per_s.max(bytes / took_s);
            self.measured_s = took_s.min(MEMORY_S);
        } else {
            // A ratio of sums, in which an error in one frame's delay cancels out with the next step.
            let earlier_s = self.measured_s * MEMORY_S / (MEMORY_S + took_s);
            self.measured_s = earlier_s + took_s;
            self.carried_per_s = (self.carried_per_s * earlier_s + bytes) / self.measured_s;
        }
        if queued_s > QUEUE_S {
            self.window_bytes = ((self.carried_per_s * LEAD_S) as usize).max(LEAST_BYTES);
            self.has_queued = true;
        } else {
            let kept = USUAL_S / (USUAL_S + took_s);
            self.usual = (self.usual.0 * kept + bytes, self.usual.1 * kept + took_s);
        }
        let factor = if queued_s <= EMPTY_S && self.is_starved() {
            PROBING_GAIN
        } else {
            (1.0 + (QUEUE_S - queued_s) / STEERING_S).max(0.5)
        };
        self.bytes_per_s = self.carried_per_s * factor + FAIR_BYTES_PER_S;
    }
}
