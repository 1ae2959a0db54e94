//! How much may be on its way through one link, so that the link is busy and its queue short.
//!
//! The window follows the one-way delay, as in FAST TCP (Wei, Jin, Low and Hegde, 2006). The best frame of each round trip decides:
//! a queue delays them all, and a lost packet or a busy peer only some.
//!
//! Only the job's own queue shrinks when its senders hold back. A wait that does not is a long way, or another program's queue,
//! and is passed over from then on: the least delay expires, as in BBR and Copa.

use coscatter_base::Time;
use std::time::Duration;

/// No fragment is cut shorter. A smaller window is kept by rests between fragments, as in Swift (Kumar and others, 2020).
pub(super) const FRAGMENT_BYTES: usize = 512;
pub(super) const PACKET_BYTES: usize = 1280;
/// One sender may use so long of a link that has no queue, unmeasured. So a short frame that is late shows no less than that.
pub(super) const OPEN_S: f64 = 0.045;
/// A longer wait on the way back will not last, so no window is made to cover it.
pub(super) const MOST_BACK_S: f64 = 0.2;
/// A trip in time adds so many bytes and so long of the link, and a late one keeps this part of what would just fit.
/// That makes the senders' shares equal.
const STEP_BYTES: f64 = 32.0;
const STEP_S: f64 = 0.002;
const BACKOFF: f64 = 0.9;
/// The most by which one trip multiplies a window: for a while after it has narrowed, or if the receiver was absent; as a rule;
/// and before it has ever narrowed, up to a size that a shaper's burst could let through unseen.
const GROWTH: [f64; 3] = [1.5, 2.0, 8.0];
const WARY: Duration = Duration::from_secs(2);
const BURST_BYTES: f64 = 256e3;
/// That size counts once more for each such distance.
const BURST_S: f64 = 0.02;
/// Such a wait narrows the window at once. A link that has slowed takes a whole round over the old window, so no later trip would.
const OVERLONG_S: f64 = 0.6;
/// Two waits are alike if the shorter is over this part of the longer. So many alike in a row are distance, if none was ever
/// much shorter or the window has shrunk to this part, and so many in any case.
const ALIKE: f64 = 0.8;
const STEADY_TRIPS: [u32; 2] = [3, 8];
const HELD_BACK: usize = 4;
/// A way that has always been longer than this starts afresh, since doubling would take it seconds.
const FAR_S: f64 = 0.15;
const PROBING: f64 = 1.25;

/// A frame that has been acknowledged.
#[derive(Clone, Copy)]
pub(super) struct Trip {
    pub sent_at: Time,
    pub bytes: f64,
    /// The seconds that it took there and back, and on its way there.
    pub took_s: f64,
    pub wait_s: f64,
    /// It may have waited for much longer.
    pub is_vague: bool,
}

/// How much of a window was in use with a frame, and all of that window.
#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    pub used_bytes: f32,
    window_bytes: f32,
}

#[derive(Default)]
pub(super) struct Window {
    pub bytes: usize,
    /// The part of each wait that is passed over.
    pub distance_s: f64,
    /// The least wait of any round trip.
    pub least_s: Option<f64>,
    wary_until: Time,
    /// When the present round trip began, the most that its frames call for, and their least wait.
    pub period: Time,
    verdict: Option<(f64, f64)>,
    /// How many round trips in a row had waits alike, and the last of those.
    pub steady: (u32, f64),
    /// Its size before the round trips that have all been late.
    before: Option<usize>,
}

impl Window {
    pub fn has_narrowed(&self) -> bool {
        self.wary_until > Time::ZERO
    }

    /// Makes it at least so wide, unless it has lately narrowed or is about to.
    pub fn open(&mut self, now: Time, bytes: usize) {
        if now >= self.wary_until && self.verdict.is_none_or(|(wanted, _)| wanted.is_infinite()) {
            self.bytes = self.bytes.max(bytes);
        }
    }

    /// Makes it at least so wide, unless it has ever narrowed.
    pub fn guess(&mut self, bytes: usize) {
        self.open(Time::ZERO, bytes);
    }

    pub fn usage(&self, used_bytes: usize) -> Usage {
        Usage { used_bytes: used_bytes as f32, window_bytes: self.bytes as f32 }
    }

    /// Takes in the trip of a frame that may queue for `allowed_s`, on a link that has lately carried about `bytes_per_s`.
    pub fn judge(
        &mut self,
        now: Time,
        trip: Trip,
        usage: Usage,
        [allowed_s, bytes_per_s]: [f64; 2],
        may_narrow: bool,
    ) {
        let [used, had] = [usage.used_bytes, usage.window_bytes].map(f64::from);
        self.distance_s = self.distance_s.min(trip.wait_s / ALIKE);
        // A distance of about the allowed time would hold the window at any size. If it is a queue, this soon lengthens it.
        let allowed_s = if self.steady.0 >= STEADY_TRIPS[0] { allowed_s * PROBING } else { allowed_s };
        let queued_s = (trip.wait_s - self.distance_s).max(0.0);
        let rest_s = (trip.took_s - queued_s).min(2.0 * self.distance_s + MOST_BACK_S);
        let fitting = (rest_s + allowed_s) / (rest_s + queued_s);
        let step = (STEP_BYTES + bytes_per_s * STEP_S).min(had / 2.0);
        let mut wanted = f64::INFINITY;
        if queued_s <= allowed_s {
            // The link has carried this frame within its wait, and so has room for that much more.
            let room = 1.0 + trip.bytes / used * (allowed_s / queued_s - 1.0);
            let burst = BURST_BYTES * (1.0 + self.distance_s / BURST_S) / used;
            let growth = match now < self.wary_until {
                true => fitting.min(GROWTH[0]),
                false if self.has_narrowed() => fitting.max(room).min(GROWTH[1]),
                false => fitting.max(room).min(burst.clamp(GROWTH[usize::from(!trip.is_vague)], GROWTH[2])),
            };
            self.bytes = self.bytes.max((used.min(had) * growth + step) as usize);
        } else if !may_narrow {
            return;
        } else {
            wanted = (had.min(used.max(bytes_per_s * OPEN_S)) * fitting * BACKOFF).max(step);
        }
        let (most, least_s) = self.verdict.unwrap_or((wanted, trip.wait_s));
        self.verdict = Some((most.max(wanted), least_s.min(trip.wait_s)));
        if queued_s > OVERLONG_S {
            self.narrow(now, ((used * fitting) as usize).max(PACKET_BYTES));
        }
    }

    fn narrow(&mut self, now: Time, bytes: usize) {
        (self.bytes, self.wary_until) = (self.bytes.min(bytes), now + WARY);
    }

    /// Ends the round trip. A frame that was sent in it must be back. A `harmless_s` wait is never passed over: it may well be a queue.
    pub fn review(&mut self, now: Time, harmless_s: f64) {
        let Some((wanted, wait_s)) = self.verdict.take() else { return };
        let ((trips, last_s), late) = (self.steady, self.before.take());
        let trips = if wait_s.min(last_s) > ALIKE * wait_s.max(last_s) { trips.saturating_add(1) } else { 1 };
        (self.period, self.steady) =
            (now, (if late.is_some() { trips } else { trips.min(STEADY_TRIPS[0]) }, wait_s));
        let before = late.unwrap_or(self.bytes);
        let least_s = *self.least_s.insert(self.least_s.map_or(wait_s, |it| it.min(wait_s)));
        let has_always_been = least_s > ALIKE * wait_s;
        let is_likely = has_always_been || self.bytes.max(FRAGMENT_BYTES) < before / HELD_BACK;
        if self.steady.0 >= STEADY_TRIPS[usize::from(!is_likely)] && wait_s > self.distance_s + harmless_s {
            self.bytes = self.bytes.max(before.min(self.bytes.saturating_mul(HELD_BACK.pow(2))));
            self.distance_s = wait_s / ALIKE;
            self.wary_until = if has_always_been && wait_s > FAR_S { Time::ZERO } else { now };
        } else if wanted.is_finite() {
            self.before = Some(before);
            // A single late trip may be a lost packet, which is no reason to rest.
            self.narrow(
                now,
                (wanted as usize).max(late.map_or(FRAGMENT_BYTES, |_| {
                    (self.bytes.min(FRAGMENT_BYTES) / 2).max(STEP_BYTES as usize)
                })),
            );
        }
    }
}
