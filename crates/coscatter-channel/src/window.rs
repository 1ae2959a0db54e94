//! How much may be on its way to one peer, so that the queue at its link stays short.
//!
//! The window follows the wait as in FAST TCP (Wei, Jin, Low and Hegde, 2006). From many senders even one fragment each can be
//! too much. So a window may be smaller than that, and the sender then rests between fragments, as in Swift (Kumar and others, 2020).

use super::measures::{Capacity, Inflow, OVERLONG, Rate, Trip};
use super::outlet::{MIDDLING_BYTES_PER_S, Outlet, SHARE};
use coscatter_base::Time;
use std::time::Duration;

/// What a peer's queue may add to our own, if its link is slow, and otherwise. Faster hosts would finish unevenly with less.
const QUEUE_TIME: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(40)];
/// The most by which one trip multiplies a window: until the way has been late, and from then on.
const GROWTH: [f64; 2] = [8.0, 2.0];
/// The same towards the job's share: on a way that has always been late, as a long one is, and on any other.
const LATE_GROWTH: [f64; 2] = [32.0, 4.0];
/// Among equal hosts, senders meet at a link by chance, and have moved on before a narrower window could help. Such waits are shorter.
const PASSING: Duration = Duration::from_millis(300);
const PASSING_FRAMES: u32 = 4;
/// A trip in time adds the step, and a late one keeps this part of what would just fit. That makes the senders' shares equal.
const STEP_BYTES: f64 = 256.0;
const BACKOFF: f64 = 0.9;
/// No fragment is cut shorter.
pub(super) const LEAST_BYTES: usize = 512;
const LONGEST_REST: Duration = Duration::from_secs(1);

/// The best frame of each round trip decides: a queue delays them all, and a lost packet or a busy peer only some.
#[derive(Default)]
pub(super) struct Window {
    pub bytes: usize,
    pub has_narrowed: bool,
    /// How many frames in a row have waited for too long.
    late_frames: u32,
    /// Its link brings about as much as ours sends.
    is_equal: bool,
    was_in_time: bool,
    capacity: Capacity,
    /// When the present round trip began, and the most that its frames call for.
    period: Time,
    called_for: usize,
    pub rests_until: Time,
}

impl Window {
    /// Until it has narrowed, it has at least so many `bytes`.
    pub fn open(&mut self, bytes: usize) {
        if !self.has_narrowed {
            self.bytes = self.bytes.max(bytes);
        }
    }

    /// Whether the next frame should go as a pair, to learn what the way could carry.
    pub fn wants_pair(&self) -> bool {
        self.late_frames > if self.is_equal { PASSING_FRAMES } else { 0 }
    }

    /// Takes in the trip of a frame that was sent with so many bytes of the window in use, to a peer with such an `inflow`.
    pub fn judge(&mut self, now: Time, trip: Trip, used_bytes: usize, inflow: [Rate; 3], outlet: &Outlet) {
        let used_bytes = if self.bytes < LEAST_BYTES { self.bytes } else { used_bytes };
        let link_per_s = inflow.iter().map(|rate| rate.bytes_per_s()).fold(0.0, f64::max);
        let limit = outlet.queue_time() + QUEUE_TIME[usize::from(link_per_s >= MIDDLING_BYTES_PER_S)];
        let (was_late, is_late) = (self.late_frames > 0, trip.wait > limit);
        self.late_frames = if is_late { self.late_frames.saturating_add(1) } else { 0 };
        self.is_equal = outlet.is_equalled_by(link_per_s) || (self.is_equal && !is_late);
        // The link may have slowed, by now or by when it is next late.
        if (!was_late && trip.wait > OVERLONG) || (!is_late && !self.is_equal) {
            self.capacity = Capacity::default();
        }
        let mut bytes = self.fit(used_bytes as f64, trip, limit, Inflow::during(inflow, trip.took)) as usize;
        self.was_in_time |= !is_late;
        if self.is_equal && outlet.is_ample() && trip.wait < PASSING {
            bytes = bytes.max(2 * outlet.frame_bytes());
        } else if self.is_equal && !(was_late && trip.wait > OVERLONG) {
            bytes = bytes.max(outlet.lead_bytes());
        } else if !was_late {
            bytes = bytes.max(self.bytes.min(LEAST_BYTES));
        }
        self.called_for = self.called_for.max(if is_late { bytes } else { usize::MAX });
        if bytes >= used_bytes {
            self.bytes = self.bytes.max(bytes);
        }
        if self.was_in_time && trip.wait > OVERLONG && self.bytes > LEAST_BYTES {
            self.narrow(now, bytes.max(LEAST_BYTES));
        } else if trip.sent_at >= self.period {
            self.narrow(now, self.called_for.max(self.bytes / if was_late { 8 } else { 2 }));
        }
        let trips = (LEAST_BYTES as f64 / self.bytes.max(1) as f64 - 1.0).max(0.0);
        self.rests_until = now + trip.took.mul_f64(trips).min(LONGEST_REST);
    }

    /// What would have waited for `limit`, or else would give the job its share of the peer's link if all senders did alike.
    fn fit(&mut self, used_bytes: f64, trip: Trip, limit: Duration, inflow_per_s: f64) -> f64 {
        // Less in flight would not shorten a queue on the way back, but a long one may be gone before the next trip.
        let rest = trip.took.saturating_sub(trip.wait).min(trip.best + limit);
        let fitting = (rest + limit).div_duration_f64(rest + trip.wait);
        if trip.wait > limit {
            trip.pair.into_iter().for_each(|pair| self.capacity.note(pair));
            let owed = SHARE * self.capacity.bytes_per_s() / inflow_per_s;
            used_bytes * (BACKOFF * fitting).max(owed.min(LATE_GROWTH[usize::from(self.was_in_time)]))
        } else {
            used_bytes * fitting.min(GROWTH[usize::from(self.has_narrowed)])
                + STEP_BYTES.min(used_bytes / 4.0)
        }
    }

    /// Ends a round trip, with at most so many `bytes`. Below one fragment the window only halves.
    fn narrow(&mut self, now: Time, bytes: usize) {
        let bytes = bytes.max(self.bytes.min(LEAST_BYTES) / 2).max(LEAST_BYTES / 32);
        self.has_narrowed |= bytes < self.bytes;
        (self.bytes, self.period, self.called_for) = (self.bytes.min(bytes), now, 0);
    }
}
