//! Tells the job's own queue from a long way, or from another program's queue: only the first shrinks when its senders hold back.
//!
//! So the least delay expires, as in BBR and Copa. That is sound because there is no limit to how far a sender holds back.

use coscatter_base::Time;
use crate::k;

/// A frame that has been acknowledged, and the seconds that it took there and back, and on its way there.
#[derive(Clone, Copy)]
pub(super) struct Trip {
    pub sent_at: Time,
    pub took_s: f64,
    pub wait_s: f64,
    pub is_vague: bool,
}

/// Round trips in a row that were all late.
#[derive(Clone, Copy)]
struct Streak {
    since: Time,
    /// When the present one began, and how many there have been.
    period: Time,
    trips: u32,
    least_s: f64,
    most_s: f64,
}

/// The part of the waits on some way that holding back has not shortened.
#[derive(Default)]
pub(super) struct Distance {
    pub seconds: f64,
    streak: Option<Streak>,
}

impl Distance {
    pub fn of(seconds: f64) -> Distance {
        Distance { seconds, streak: None }
    }

    /// Takes in the trip of a frame whose sender holds back if it queues for over `allowed_s`. Says whether the way has grown.
    pub fn review(&mut self, now: Time, trip: Trip, allowed_s: f64) -> bool {
        let wait_s = trip.wait_s;
        if !trip.is_vague {
            self.seconds = self.seconds.min(wait_s * k!(MARGIN, 1.25));
        }
        let streak = self.streak.take().filter(|it| wait_s > k!(STEADY, 0.7) * it.most_s);
        if wait_s <= self.seconds + allowed_s {
            return false;
        }
        let mut it = streak.unwrap_or(Streak { since: now, period: now, trips: 1, least_s: wait_s, most_s: wait_s });
        (it.least_s, it.most_s) = (it.least_s.min(wait_s), it.most_s.max(wait_s));
        if trip.sent_at >= it.period {
            (it.period, it.trips) = (now, it.trips + 1);
        }
        if it.trips < k!(TRIPS, 3.0) as u32 || now.saturating_sub(it.since).as_secs_f64() < k!(STUB, 0.4) {
            self.streak = Some(it);
            return false;
        }
        self.seconds = it.least_s * k!(MARGIN, 1.25);
        true
    }
}
