//! How much may be on its way to one peer, and the measures of queues that set it.
//!
//! The window follows the one-way delay, as in LEDBAT (RFC 6817), and moves as in FAST TCP (Wei, Jin, Low and Hegde, 2006).
//! Only time in a queue on the way out may narrow it. Time on a long wire, in a queue on the way back, or in a process that was
//! not running may not: less in flight would shorten none of those. So each frame bears its sender's clock, and says how late that ran.

use super::distance::{Lateness, is_about_the_same};
use coscatter_base::Time;
use std::time::Duration;

/// What both links' queues may add to the way to a peer. It is over the outlet's, so it binds only where the queue is the peer's.
pub(super) const QUEUE_TIME: Duration = Duration::from_millis(25);
/// On a faster link news loses less time to single packets. Hosts there would finish unevenly with so short a queue.
const MIDDLING_QUEUE_TIME: Duration = Duration::from_millis(55);
/// The pacer keeps an ample link's queue shorter than this. A tighter rule would only take busy cores for queues.
pub(super) const AMPLE_QUEUE_TIME: Duration = Duration::from_millis(250);
/// The most by which one trip multiplies a window, as a rule, and while nothing suggests a slow link.
const GROWTH: [f64; 2] = [2.0, 8.0];
/// A trip in time adds the step, and a late one keeps this part of what would just fit. That makes the senders' shares equal.
const STEP_BYTES: usize = 256;
const BACKOFF: f64 = 0.9;
/// A wait over the first, on a way that was once in time, narrows the window at once to what would have waited for the second.
/// A link that has slowed takes a whole round over the old window, so no later trip would. One resend by TCP takes less.
const OVERLONG: [Duration; 2] = [Duration::from_millis(500), Duration::from_millis(125)];
/// A slow link must take this much from each of its senders in a queue time.
pub(super) const LEAST_BYTES: usize = 512;
/// From many senders even that is too much. So after a wait over this, they rest for a multiple of the excess between fragments,
/// much as Swift paces a window of under one packet (Kumar and others, 2020).
const CROWDED: Duration = Duration::from_millis(100);
const REST_FACTOR: u32 = 4;
const LONGEST_REST: Duration = Duration::from_secs(1);
/// A rest that ended with the long queue would let it swing. So two trips in a row that were late, but by less than a resend
/// by TCP takes, set a rest that lasts. Any other trip leaves this part of it, and the window grows again once none is left.
const RESEND: Duration = Duration::from_millis(190);
const REST_KEPT: f64 = 0.75;
/// One long wait may have been a stall, so it takes a second within this time.
const CROWDED_LASTS: Duration = Duration::from_secs(10);
/// A host's link that carries this much is middling, or ample, and stays so for a while. An ample one drains the pacer's fixed amount in 60 ms.
const BYTES_PER_S: [f64; 2] = [1.5e6, 12.5e6];
const SPEED_LASTS: Duration = Duration::from_millis(500);
/// In a shorter time, or with fewer bytes of one rank's, a burst that a shaper lets through could make a link look ample.
const LEAST_RATE_TIME: Duration = Duration::from_millis(40);
const LEAST_RATE_BYTES: [usize; 2] = [24 << 10, 64 << 10];
/// A link that brings so much so soon is probably fast. That is enough to skip a slow start.
const BRISK: (usize, Duration) = (24 << 10, Duration::from_millis(4));
const BRISK_BYTES: usize = 64 << 10;
/// A new path that is never nearer than this to the nearest host's gets a base of its own. Its window would grow too slowly.
const FARTHER: Duration = Duration::from_millis(10);
/// A distance shows as the same round trip so many times, give or take this and a few percent.
const STEADY_TRIPS: u32 = 3;
const JITTER: Duration = Duration::from_millis(1);
/// What waited during an absence has been read this long after it.
const CATCHING_UP: Duration = Duration::from_millis(10);

/// What a link has lately been seen to carry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Speed {
    #[default]
    Slow,
    Middling,
    Ample,
}

impl Speed {
    pub const ALL: [Speed; 3] = [Speed::Slow, Speed::Middling, Speed::Ample];

    /// What queues may add to the way to a peer with such a link.
    pub fn queue_time(self) -> Duration {
        [QUEUE_TIME, MIDDLING_QUEUE_TIME, AMPLE_QUEUE_TIME][self as usize]
    }
}

/// The round trip of one frame.
#[derive(Clone, Copy)]
pub(super) struct Trip {
    pub sent_at: Time,
    /// How much longer than the base it was, the part of it on the way out, and how much absent processes may explain.
    pub excess: Duration,
    pub delay: Duration,
    pub absence: Duration,
    /// How much longer its way out was than the quickest to the same peer. A base may be a nearer peer's.
    pub rise: Duration,
}

impl Trip {
    /// How long it has certainly waited in queues on its way out.
    pub fn queued(&self) -> Duration {
        self.delay.saturating_sub(self.absence)
    }
}

/// The best frame of each round trip decides: a queue delays them all, and a lost packet or a busy peer only some.
#[derive(Default)]
pub(super) struct Window {
    pub bytes: usize,
    pub has_narrowed: bool,
    was_in_time: bool,
    /// When the present round trip began, and the most that its frames call for.
    period: Time,
    called_for: usize,
    /// Until when the last long wait is remembered, and until when nothing may be sent.
    crowded_until: Time,
    pub rests_until: Time,
    /// The rest that lasts, and the wait of the last round trip.
    rest: Duration,
    last_wait: Duration,
}

impl Window {
    pub fn new(now: Time, bytes: usize) -> Window {
        Window { bytes, period: now, ..Window::default() }
    }

    /// The peer's link looks fast. Says whether that has widened the window.
    pub fn skip_slow_start(&mut self) -> bool {
        let is_widened = !self.has_narrowed && self.bytes < BRISK_BYTES;
        self.bytes = if is_widened { BRISK_BYTES } else { self.bytes };
        is_widened
    }

    /// A frame with so many bytes of the window in use has waited in another program's queue, which holding back would not shorten.
    pub fn take_share(&mut self, used_bytes: usize) {
        self.bytes = self.bytes.max((used_bytes as f64 * GROWTH[0]) as usize);
        (self.called_for, self.rest, self.rests_until) = (usize::MAX, Duration::ZERO, Time::ZERO);
    }

    /// Takes in the trip of a frame that was sent with so many bytes of the window in use.
    ///
    /// A distant peer is sent several `windows` at once. They share the least size, or a base that is too long would lengthen the queue.
    pub fn judge(
        &mut self,
        now: Time,
        trip: Trip,
        used_bytes: usize,
        windows: f64,
        speed: Speed,
        is_brisk: bool,
    ) {
        let (queued, waited) = (trip.queued(), trip.excess.saturating_sub(trip.absence));
        let allowed = waited.saturating_sub(queued) + speed.queue_time();
        let is_quick = speed == Speed::Ample || (!self.has_narrowed && is_brisk);
        let fitting = used_bytes as f64 * allowed.div_duration_f64(waited).min(GROWTH[usize::from(is_quick)]);
        if queued <= speed.queue_time() {
            if self.rest.is_zero() {
                self.bytes = self.bytes.max(fitting as usize + STEP_BYTES);
            }
            (self.called_for, self.was_in_time) = (usize::MAX, true);
        } else {
            self.called_for = self.called_for.max((fitting * BACKOFF) as usize);
        }
        if queued > OVERLONG[0] && self.was_in_time {
            let bearable = used_bytes as f64 * OVERLONG[1].div_duration_f64(queued);
            (self.bytes, self.has_narrowed) = (self.bytes.min((bearable as usize).max(LEAST_BYTES)), true);
        }
        if trip.sent_at >= self.period {
            self.has_narrowed |= self.called_for < self.bytes;
            let least_bytes = (LEAST_BYTES as f64 / windows).ceil() as usize;
            self.bytes = self.called_for.clamp(self.bytes / 8, self.bytes).max(least_bytes);
            (self.period, self.called_for) = (now, 0);
            if speed == Speed::Slow {
                self.rest(now, queued.min(trip.rise.saturating_sub(trip.absence)));
            } else {
                self.rest = Duration::ZERO;
            }
        }
    }

    /// Holds back after a round trip with such a `wait`, if the window can narrow no further.
    fn rest(&mut self, now: Time, wait: Duration) {
        let is_queue = |wait| QUEUE_TIME < wait && wait < RESEND;
        let last_wait = std::mem::replace(&mut self.last_wait, wait);
        if !is_queue(wait) {
            self.rest = Some(self.rest.mul_f64(REST_KEPT)).filter(|&it| it > QUEUE_TIME).unwrap_or_default();
        }
        let mut once = Duration::ZERO;
        if now < self.crowded_until && self.bytes <= LEAST_BYTES {
            if is_queue(wait) && is_queue(last_wait) {
                self.rest = self.rest.max((wait.min(last_wait) - QUEUE_TIME) * REST_FACTOR);
            }
            once = (wait.saturating_sub(CROWDED) * REST_FACTOR).min(LONGEST_REST);
        }
        self.rests_until = self.rests_until.max(now + self.rest.max(once));
        if wait > CROWDED {
            self.crowded_until = now + CROWDED_LASTS;
        }
    }
}

/// What is known of the way to one peer and back.
#[derive(Default)]
pub(super) struct Path {
    /// The shortest round trip, when that was last seen, and how often.
    best: Option<(Duration, Time, u32)>,
    /// The least that the way out and the way back have taken, by the clocks at their ends. Only their sum is a true time.
    least_ms: [Option<u32>; 2],
    lateness: Lateness,
}

impl Path {
    /// A frame that was sent at `sent_at` has been acknowledged. If it `was_alone`, it met no queue of this rank's making.
    pub fn note(&mut self, now: Time, sent_at: Time, was_alone: bool) {
        let took = now.saturating_sub(sent_at);
        let jitter = JITTER + took / 32;
        self.best = Some(match self.best {
            Some((best, seen_at, times)) if took + jitter >= best => {
                let is_repeat = was_alone && took <= best + jitter && sent_at >= seen_at;
                if is_repeat {
                    (best.min(took), now, times.saturating_add(1))
                } else {
                    (best.min(took), seen_at, times)
                }
            }
            Some((best, _, times @ STEADY_TRIPS..)) if is_about_the_same(best, took) => (took, now, times),
            Some((.., STEADY_TRIPS..)) => {
                // It is another way now, or the base was a queue.
                self.lateness = Lateness::default();
                (took, now, was_alone.into())
            }
            _ => (took, now, was_alone.into()),
        });
    }

    /// The round trip with no queue in the way. The shortest may have met one too, unless it has come again and again.
    pub fn base(&self) -> Option<Duration> {
        self.best.filter(|&(.., times)| times >= STEADY_TRIPS).map(|(best, ..)| best)
    }

    /// How many windows may be on their way: another for each queue time of the base.
    pub fn windows(&self) -> f64 {
        1.0 + self.base().unwrap_or_default().div_duration_f64(QUEUE_TIME)
    }

    /// Takes in what the two clocks say that a frame took on one `way`: 0 is out, and 1 is back.
    pub fn time(&mut self, way: usize, took_ms: u32) {
        // With `Option::filter`, the compiled code compares the payload of a `None` too, and valgrind reports that.
        let least = self.least_ms[way].get_or_insert(took_ms);
        *least = least.wrapping_add_signed((took_ms.wrapping_sub(*least) as i32).min(0));
    }

    /// How much longer a frame has taken on one `way` than the quickest, by the same clocks.
    pub fn rise(&self, way: usize, took_ms: u32) -> Duration {
        let Some(least) = self.least_ms[way] else { return Duration::ZERO };
        Duration::from_millis((took_ms.wrapping_sub(least) as i32).max(0) as u64)
    }

    /// The round trip if neither way were slower than it has ever been.
    pub fn least_trip(&self) -> Option<Duration> {
        Some(Duration::from_millis((self.least_ms[0]?.wrapping_add(self.least_ms[1]?) as i32).max(0) as u64))
    }

    /// How much longer than `base` a round trip would take that took `out_ms` on its way out, and was quick on the way back.
    pub fn delay(&mut self, out_ms: u32, base: Duration) -> Duration {
        let Some(back_ms) = &mut self.least_ms[1] else { return Duration::ZERO };
        let delay_ms = out_ms.wrapping_add(*back_ms).wrapping_sub(base.as_millis() as u32) as i32;
        // No trip is quicker than the base, so the clocks have drifted.
        *back_ms = back_ms.wrapping_sub(delay_ms.min(0) as u32);
        Duration::from_millis(delay_ms.max(0) as u64)
    }

    /// Follows a path that is longer than it was taken for. Says whether it has a new base.
    ///
    /// A first base comes soon, but only if this host's own link `has_been_clear`: on a slower one, every path is late from the start.
    pub fn review(&mut self, now: Time, trip: Trip, speed: Speed, has_been_clear: bool) -> bool {
        let is_new = has_been_clear && self.base().is_none() && !self.lateness.has_varied;
        if trip.queued() <= if is_new { FARTHER } else { speed.queue_time() } {
            self.lateness.in_time(now);
            return false;
        }
        let Some(base) = self.lateness.late(now, trip.sent_at, is_new) else { return false };
        self.best = Some((base, now, STEADY_TRIPS));
        true
    }
}

/// How fast one direction of this host's link is.
#[derive(Default)]
pub(super) struct Meter {
    since: Time,
    bytes: usize,
    /// Until when it counts as middling, and as ample.
    until: [Time; 2],
    /// The same sum over a moment, and whether that has ever been more than a shaper usually lets through at once.
    moment: (Time, usize),
    pub is_brisk: bool,
}

impl Meter {
    /// The link has carried `bytes` for one of its ranks, perhaps during an `absence`.
    pub fn add(&mut self, now: Time, bytes: usize, ranks_on_host: usize, absence: Duration) {
        if now >= self.since + LEAST_RATE_TIME {
            (self.since, self.bytes) = (now, 0);
        }
        self.bytes = self.bytes.saturating_add(bytes);
        let (since, sum) = self.moment;
        self.moment =
            if now < since + BRISK.1 { (since, sum + bytes) } else { (now.saturating_sub(absence), bytes) };
        self.is_brisk |= self.moment.1 >= BRISK.0;
        let took_s = (LEAST_RATE_TIME + absence).as_secs_f64();
        for (at, until) in self.until.iter_mut().enumerate() {
            if self.bytes >= LEAST_RATE_BYTES[at].max((BYTES_PER_S[at] * took_s) as usize / ranks_on_host) {
                *until = now + SPEED_LASTS;
            }
        }
    }

    pub fn speed(&self, now: Time) -> Speed {
        match self.until.map(|until| now < until) {
            [_, true] => Speed::Ample,
            [true, _] => Speed::Middling,
            _ => Speed::Slow,
        }
    }
}

/// The latest time for which this rank did not look at its links, though it was not waiting for them.
#[derive(Default)]
pub(super) struct Absence {
    ended: Time,
    lasted: Duration,
}

impl Absence {
    pub fn note(&mut self, now: Time, lasted: Duration) {
        if lasted >= self.before(now) {
            *self = Absence { ended: now, lasted };
        }
    }

    /// How long a frame that is read `now` may have waited for this rank.
    pub fn before(&self, now: Time) -> Duration {
        if now <= self.ended + CATCHING_UP { self.lasted } else { Duration::ZERO }
    }
}
