//! Paces bulk at the rate of this host's own link, with a short standing queue.
//!
//! A window can't do that: it needs many acknowledgements, and the link would idle while they wait in the queues of others.
//! So a token bucket models the queue. It drains at the measured rate, and faster if acknowledgements show that the queue has.
//! The rate is steered so that the quickest frame of each round trip waits for [`Outlet::queue_time`].

use super::measures::{Capacity, OVERLONG, Trip};
use coscatter_base::{Rank, Time};
use std::time::Duration;

/// No wait makes a job take less than this part of a link. The queue is then another program's, or it is distance.
pub(super) const SHARE: f64 = 0.6;
/// News of a death has under half a second for about ten hops, and each passes two links. From this rate on, a queue
/// may be long enough for whole messages. On a slower link those would crowd at the receivers, and leave too few waits to steer by.
const AMPLE_BYTES_PER_S: f64 = 6e6;
const QUEUE_S: [f64; 2] = [0.010, 0.025];
/// Below this rate, news loses much of its time to single packets.
pub(super) const MIDDLING_BYTES_PER_S: f64 = 1.5e6;
/// With a wait under this, the link counts as having had room.
const EMPTY_S: f64 = 0.003;
/// The part of the queue time by which a rank may be ahead of the rate once a queue has shown, so that a late timer leaves no gap.
const LEAD_PART: f64 = 0.8;
/// A queue that is too long or too short is put right over this time. Any less, and noise would move the rate.
const STEERING_S: f64 = 0.4;
/// After two steps with under half the queue, a rank tries so many times its rate.
const PROBING: f64 = 1.1;
/// The rate is measured over about so long, in steps that are too long for a shaper's burst to fill.
const MEMORY_S: f64 = 0.5;
const LEAST_STEP_S: f64 = 0.04;
/// After a pause, a rank starts at its mean rate over about so long.
const USUAL_S: f64 = 3.0;
/// After so many late frames in a row, a pair is sent now and then.
const LATE_FRAMES: u32 = 6;
const QUEUE_TIMES_A_PAIR: u32 = 8;
/// The most of an absence that a rank makes up for.
const CATCHING_UP_S: f64 = 0.03;
/// A link that carries this part of ours is about as fast.
const EQUAL_PART: f64 = 0.6;
/// Added to every rank's rate, which makes the shares of the ranks on one link equal.
const FAIR_BYTES_PER_S: f64 = 1250.0;
/// What all ranks of a host may send before anything has been measured: at once, and in a second.
const FIRST_BYTES: usize = 32 << 10;
const FIRST_BYTES_PER_S: f64 = 125e3;
/// Up to so much a host, a fast link has next to no slow start. A shaper lets about that through at once, however slow its link.
const QUICK_BYTES: usize = 256 << 10;
const LEAST_BYTES: usize = 2 << 10;
/// After so long without bulk, the other ranks of the host may have taken this one's share.
const IDLE: Duration = Duration::from_millis(200);
/// A link that drains this much of one rank's takes less time over an entry than encoding it would.
const FAST_BYTES_PER_S: f64 = 100e6;
/// That is judged by bursts of so much a host, which no shaper lets through at once, until they add up to so many bytes or seconds.
const BURST_BYTES: f64 = 192e3;
const BURSTS: (f64, f64) = (1e6, 0.03);

/// A frame's place in this rank's bulk.
#[derive(Clone, Copy, Default)]
pub(super) struct Place {
    end: u64,
    /// What the model had in the queue with it.
    queued_bytes: usize,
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
    /// The last frame that was to be acknowledged at once.
    asked: (u64, Time),
    /// When the first such frame left since any was acknowledged, and how long the last trip took.
    unanswered_since: Option<Time>,
    last_trip: Duration,
    /// The model's queue as of a time, the most that it should hold, and the rate at which it drains.
    queued_bytes: f64,
    drained_at: Time,
    pub window_bytes: usize,
    pub bytes_per_s: f64,
    /// What the rate has allowed in this step, and the rank did not have to send.
    unused_bytes: f64,
    /// What the link has carried for this rank, and over how long that was measured.
    carried_per_s: f64,
    measured_s: f64,
    /// The bytes and the seconds of the steps in which the link was full.
    usual: (f64, f64),
    /// The same for those with a short queue. They bound what pairs say, which a shaper or a late reader can bring together.
    calm: (f64, f64),
    /// What pairs say that it could carry, and when the last was asked for.
    capacity: Capacity,
    paired_at: Time,
    /// When the present round trip began, its quickest frame, and the one up to which the rate has been measured.
    period: Time,
    best: Option<Sample>,
    last: Option<Sample>,
    /// The first peer that has answered in this round trip, and whether another has.
    witnesses: Option<(Rank, bool)>,
    pub has_queued: bool,
    /// The last step ended with under half the queue.
    was_short: bool,
    /// How many frames in a row have waited for too long.
    late_frames: u32,
    /// Whom the last frame was for, if its wait was overlong.
    overlong_to: Option<Rank>,
    /// The bytes and seconds of the bursts since the last verdict on the link's speed, and how many slow ones it takes to call it slow.
    bursts: (f64, f64),
    fast_score: Option<u8>,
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
            self.window_bytes = self.window_bytes.max(QUICK_BYTES / self.ranks_on_host as usize);
        }
    }

    pub fn is_ample(&self) -> bool {
        self.usual.1.max(self.calm.1) >= STEERING_S && self.link_per_s() >= AMPLE_BYTES_PER_S
    }

    /// What the link usually carries for the host. A shaper's burst can make a single step look faster.
    pub fn link_per_s(&self) -> f64 {
        let means = [self.usual, self.calm].into_iter().filter(|it| it.1 > 0.0).map(|it| it.0 / it.1);
        means.reduce(f64::max).unwrap_or(self.carried_per_s) * self.ranks_on_host
    }

    /// How long frames should wait at this link.
    pub fn queue_time(&self) -> Duration {
        Duration::from_secs_f64(QUEUE_S[usize::from(self.is_ample())])
    }

    /// How far this rank may be ahead of its rate once a queue has shown.
    pub fn lead_bytes(&self) -> usize {
        (self.bytes_per_s * self.queue_time().as_secs_f64() * LEAD_PART) as usize
    }

    /// The longest frame that holds up news for no longer than the queue does.
    pub fn frame_bytes(&self) -> usize {
        if !self.is_ample() {
            return if self.has_queued {
                (self.window_bytes / 2).max(LEAST_BYTES)
            } else {
                self.window_bytes
            };
        }
        // Ranks seldom all send at the same moment.
        let bytes_per_s = self.carried_per_s * self.ranks_on_host.min(2.0);
        self.window_bytes.max((bytes_per_s * self.queue_time().as_secs_f64() * LEAD_PART) as usize)
    }

    /// Whether holding back has failed to shorten the wait.
    fn is_late(&self) -> bool {
        self.late_frames >= LATE_FRAMES
    }

    /// Whether a peer whose link brings so much is about as fast as this host, and neither is slow.
    pub fn is_equalled_by(&self, link_per_s: f64) -> bool {
        link_per_s >= (EQUAL_PART * self.link_per_s()).max(MIDDLING_BYTES_PER_S)
    }

    /// Whether it is time for a pair, to learn what the link could carry.
    pub fn wants_pair(&mut self, now: Time) -> bool {
        let is_due = self.is_late() && now >= self.paired_at + self.queue_time() * QUEUE_TIMES_A_PAIR;
        self.paired_at = if is_due { now } else { self.paired_at };
        is_due
    }

    pub fn is_fast(&self) -> Option<bool> {
        self.fast_score.map(|score| score > 0)
    }

    /// A rank that was kept from running for `absence` may make up for it, as a shaper lets it.
    pub fn drain(&mut self, now: Time, absence: Duration) {
        let drained = now.saturating_sub(self.drained_at).as_secs_f64() * self.rate(now);
        let owed = absence.as_secs_f64().min(CATCHING_UP_S) * self.carried_per_s;
        self.unused_bytes += (drained - owed - self.queued_bytes).max(0.0);
        (self.queued_bytes, self.drained_at) = ((self.queued_bytes - drained).max(-owed), now);
    }

    /// While no peer answers, the link may have slowed, and nothing can be taken back from its queue. So the rate falls.
    fn rate(&self, now: Time) -> f64 {
        let silence = self.unanswered_since.map_or(Duration::ZERO, |since| now.saturating_sub(since));
        let usual = 2 * (self.last_trip + self.queue_time());
        // Or the peers may hang, and only a frame for another can show that.
        let least_per_s =
            self.bytes_per_s.min(FIRST_BYTES_PER_S / self.ranks_on_host).max(self.bytes_per_s / 100.0);
        least_per_s.max(self.bytes_per_s * usual.div_duration_f64(silence.max(usual)).powi(2))
    }

    pub fn has_room(&self) -> bool {
        self.queued_bytes < self.window_bytes as f64
    }

    /// When there will be room, if no acknowledgement makes it sooner.
    pub fn room_at(&self) -> Time {
        if self.has_room() {
            return Time::ZERO;
        }
        let wait_s = (self.queued_bytes + 1.0 - self.window_bytes as f64) / self.rate(self.drained_at);
        self.drained_at + Duration::from_secs_f64(wait_s.clamp(1e-4, 1.0))
    }

    /// Counts a frame in, and sets `is_eager` if its acknowledgement is needed at once.
    pub fn send(&mut self, now: Time, bytes: usize, is_eager: &mut bool) -> Place {
        if now > std::mem::replace(&mut self.sent_at, now) + IDLE {
            if self.usual.1 > 0.0 {
                self.carried_per_s = self.usual.0 / self.usual.1;
                self.set_rate(self.carried_per_s);
            }
            (self.best, self.last, self.measured_s) = (None, None, 0.0);
        }
        self.sent += bytes as u64;
        self.queued_bytes += bytes as f64;
        // Until the rate is known, only acknowledgements make room.
        let is_due = match self.has_queued && self.is_ample() {
            true => now >= self.asked.1 + self.queue_time().mul_f64(self.ranks_on_host.min(2.0)),
            false => {
                self.sent - self.asked.0 > self.window_bytes as u64 / 4
                    || now >= self.asked.1 + self.queue_time()
            }
        };
        *is_eager |= is_due && self.queued_bytes > (self.window_bytes / 4) as f64;
        if *is_eager {
            self.asked = (self.sent, now);
            self.unanswered_since.get_or_insert(now);
        }
        Place { end: self.sent, queued_bytes: self.queued_bytes as usize }
    }

    /// A frame has arrived, so all earlier ones have left, whomever they were for.
    pub fn arrived(&mut self, place: Place) {
        (self.arrived, self.unanswered_since) = (self.arrived.max(place.end), None);
        self.queued_bytes = self.queued_bytes.min((self.sent - self.arrived) as f64);
    }

    /// Takes in the trip of a frame for `peer`.
    pub fn judge(&mut self, now: Time, peer: Rank, place: Place, trip: Trip) {
        let (sent_at, queue_s) = (trip.sent_at, self.queue_time().as_secs_f64());
        let sample = Sample { end: place.end, sent_at, queued_s: trip.wait.as_secs_f64() };
        self.last_trip = trip.took;
        self.time_burst(place.queued_bytes as f64, trip);
        self.late_frames = if sample.queued_s > queue_s { self.late_frames.saturating_add(1) } else { 0 };
        if let Some(pair) = trip.pair {
            self.capacity.note(pair);
            self.set_rate(self.bytes_per_s);
        }
        if sample.queued_s <= EMPTY_S && !self.has_queued {
            let is_quick = trip.took.as_secs_f64() <= EMPTY_S;
            let quick_bytes = (8 * place.queued_bytes).min(QUICK_BYTES / self.ranks_on_host as usize);
            self.window_bytes =
                self.window_bytes.max(2 * place.queued_bytes).max(quick_bytes * usize::from(is_quick));
        }
        let was_overlong = std::mem::replace(&mut self.overlong_to, (trip.wait > OVERLONG).then_some(peer));
        let has_slowed = trip.wait > OVERLONG && was_overlong.is_some_and(|other| other != peer);
        if has_slowed {
            (self.best, self.period, self.witnesses) = (None, sent_at, Some((peer, true)));
        }
        let best = self.best.filter(|best| best.queued_s < sample.queued_s).unwrap_or(sample);
        self.best = Some(best);
        if self.last.is_none() {
            self.unused_bytes = 0.0;
        }
        let last = *self.last.get_or_insert(sample);
        // A queue that only one peer shows may be at its end.
        let (first, has_second) = self.witnesses.get_or_insert((peer, false));
        *has_second |= *first != peer;
        if sent_at < self.period || (best.queued_s > queue_s && !*has_second) {
            return;
        }
        let took_s = best.sent_at.saturating_sub(last.sent_at).as_secs_f64() + best.queued_s - last.queued_s;
        if took_s >= LEAST_STEP_S && best.end > last.end {
            if has_slowed {
                (self.usual, self.calm, self.measured_s) = Default::default();
            }
            self.steer((best.end - last.end) as f64, took_s, best.queued_s);
            self.last = Some(best);
        }
        (self.period, self.best, self.witnesses) = (now, None, None);
    }

    /// The queue has drained so many `bytes` during a `trip`. That does not depend on how fast this rank makes them.
    fn time_burst(&mut self, bytes: f64, trip: Trip) {
        let (took_s, has_waited) = (trip.took.as_secs_f64(), trip.wait.as_secs_f64() > QUEUE_S[0]);
        // A busy core makes a trip long too. That must not make a link slow which was fast, since encoding adds to its work.
        let is_telling = bytes >= FAST_BYTES_PER_S * took_s || self.is_fast() != Some(true);
        if !has_waited && !(is_telling && bytes * self.ranks_on_host >= BURST_BYTES) {
            return;
        }
        self.bursts = (self.bursts.0 + bytes, self.bursts.1 + took_s);
        if self.bursts.0 >= BURSTS.0 || self.bursts.1 >= BURSTS.1 {
            let (bytes, took_s) = std::mem::take(&mut self.bursts);
            let is_fast = bytes >= FAST_BYTES_PER_S * took_s || self.carried_per_s >= FAST_BYTES_PER_S;
            self.fast_score = Some(if is_fast { 8 } else { self.fast_score.unwrap_or(0).saturating_sub(1) });
        }
    }

    /// The link has carried so many `bytes` in `took_s`, and then had this queue.
    fn steer(&mut self, bytes: f64, took_s: f64, queued_s: f64) {
        // A rank that had less to send says nothing against the link, unless the queue is long all the same.
        let unused = std::mem::take(&mut self.unused_bytes);
        let allowed = bytes + if queued_s <= 2.0 * self.queue_time().as_secs_f64() { unused } else { 0.0 };
        let bytes = (self.carried_per_s * took_s).clamp(bytes, allowed);
        let kept = USUAL_S / (USUAL_S + took_s);
        let add_step = |sums: (f64, f64)| (sums.0 * kept + bytes, sums.1 * kept + took_s);
        if queued_s <= self.queue_time().as_secs_f64() {
            self.calm = add_step(self.calm);
        }
        // A long frame takes time even on an empty link.
        let is_short = queued_s <= self.queue_time().as_secs_f64() / 2.0;
        let has_room = std::mem::replace(&mut self.was_short, is_short)
            && is_short
            && self.carried_per_s * self.ranks_on_host >= MIDDLING_BYTES_PER_S;
        if queued_s <= EMPTY_S || has_room {
            // It could have carried more.
            self.carried_per_s = self.carried_per_s.max(bytes / took_s);
            self.measured_s = took_s.min(MEMORY_S);
        } else {
            // A ratio of sums, in which an error in one frame's delay cancels out with the next step.
            let earlier_s = self.measured_s * MEMORY_S / (MEMORY_S + took_s);
            self.measured_s = earlier_s + took_s;
            self.carried_per_s = (self.carried_per_s * earlier_s + bytes) / self.measured_s;
            self.usual = add_step(self.usual);
        }
        let queue_s = self.queue_time().as_secs_f64();
        self.has_queued |= queued_s > QUEUE_S[0];
        let factor = (1.0 + (queue_s - queued_s) / STEERING_S).max(if has_room { PROBING } else { 0.5 });
        self.set_rate(self.carried_per_s * factor + FAIR_BYTES_PER_S);
    }

    fn set_rate(&mut self, bytes_per_s: f64) {
        let known_per_s = if self.calm.1 > 0.0 { self.calm.0 / self.calm.1 } else { f64::MAX };
        let share_per_s = SHARE * known_per_s.min(self.capacity.bytes_per_s() / self.ranks_on_host);
        self.bytes_per_s =
            bytes_per_s.max(if self.is_late() { share_per_s.min(2.0 * self.bytes_per_s) } else { 0.0 });
        self.window_bytes =
            self.lead_bytes().max(if self.has_queued { LEAST_BYTES } else { self.window_bytes });
    }
}
