//! How much may be on its way to one peer, so that the queue of that peer's link stays short.
//!
//! The window follows the one-way delay, as in FAST TCP (Wei, Jin, Low and Hegde, 2006). One of under a fragment is kept by
//! rests between fragments, as in Swift (Kumar and others, 2020).

use super::distance::{Distance, Trip};
use crate::k;
use coscatter_base::Time;
use std::time::Duration;

/// No fragment is cut shorter.
pub(super) const LEAST_BYTES: usize = 512;

#[derive(Default)]
pub(super) struct Window {
    pub bytes: usize,
    pub rests_until: Time,
    /// A frame has been late, so until then it grows with care.
    wary_until: Time,
    pub distance: Distance,
}

impl Window {
    pub fn has_narrowed(&self) -> bool {
        self.wary_until > Time::ZERO
    }

    /// The peer says at what rate bulk has lately reached it.
    pub fn hear_inflow(&mut self, now: Time, inflow_per_s: f64) {
        if now >= self.wary_until {
            self.bytes = self.bytes.max((inflow_per_s * k!(OPEN, 0.06)) as usize);
        }
    }

    /// Takes in the trip of a frame that left with so many bytes in use, of a window that had so many.
    pub fn judge(&mut self, now: Time, trip: Trip, [used, had]: [f64; 2], inflow_per_s: f64) {
        let allowed_s = k!(TP, 0.08);
        if self.distance.review(now, trip, allowed_s) {
            self.wary_until = self.wary_until.min(now);
        }
        let queued_s = (trip.wait_s - self.distance.seconds).max(0.0);
        if queued_s <= allowed_s {
            let growth = (allowed_s / queued_s).min(if now < self.wary_until { k!(G1, 2.0) } else { k!(G2, 8.0) });
            let used = if had < LEAST_BYTES as f64 { had } else { used };
            self.bytes = self.bytes.max((used * growth + k!(STEP, 64.0) + inflow_per_s * k!(STEPS, 0.002)) as usize);
        } else {
            let fitting = (1.0 - (queued_s - allowed_s) / trip.took_s) * k!(BACK, 0.85);
            let wanted = had.min(used.max(inflow_per_s * k!(OPEN, 0.06))) * fitting;
            self.bytes = self.bytes.min(wanted.max(inflow_per_s * k!(STEPS, 0.002)) as usize + 16);
            self.wary_until = now + Duration::from_secs_f64(k!(WARY, 2.0));
        }
        let trips = (LEAST_BYTES as f64 / self.bytes as f64 - 1.0).max(0.0);
        self.rests_until = now + Duration::from_secs_f64((trips * queued_s.max(allowed_s)).min(k!(REST, 1.0)));
    }
}

/// The rate at which bulk has lately come from other hosts.
#[derive(Default)]
pub(super) struct Inflow {
    at: Time,
    per_s: f64,
}

impl Inflow {
    pub fn per_s(&self, now: Time) -> f64 {
        self.per_s / (1.0 + now.saturating_sub(self.at).as_secs_f64() / k!(INF, 0.4))
    }

    pub fn add(&mut self, now: Time, bytes: usize) {
        *self = Inflow { at: now, per_s: self.per_s(now) + bytes as f64 / k!(INF, 0.4) };
    }
}
