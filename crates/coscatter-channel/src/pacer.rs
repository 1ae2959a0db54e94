//! How much bulk data a rank may have in flight to other hosts: a window that follows the delivery rate.
//!
//! Links drop packets when many senders fill one queue, and TCP then stalls for whole timeouts. So a
//! rank keeps in flight only what is delivered in a fixed time: enough to keep any link busy, and
//! too little to overflow a queue. A slow receiver holds up its senders, who then wait.
//!
//! A fixed amount is added. Without it, whichever rank of a host got ahead would keep its larger share of
//! the link, and the others would be left to finish alone. With it, their shares become equal.
//!
//! A rank that receives faster than it sends takes that rate, and widens the fixed amount until it keeps pace.
//! Acknowledgements come late through a full inbound queue or to busy cores, so it would send ever less while its peers
//! kept it busy receiving, and finish alone.
//!
//! The rate is measured only while acknowledgements are being waited for, as in BBR, so the time that a
//! program computes between its rounds says nothing about the link.

use coscatter_base::Time;
use std::time::Duration;

/// The longest over which the rate is measured.
const SAMPLE_TIME: Duration = Duration::from_millis(30);
/// A fast link is measured over so many bytes, so that short rounds tell something too.
const SAMPLE_BYTES: usize = 1 << 20;
/// The least and the most time in flight, beyond the fixed amount. Ranks that share cores acknowledge late, so more
/// keeps a link fuller. But it loses more packets, and a loss at the end holds up a round for TCP's timeout of 200 ms.
const FLIGHT: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(70)];
/// So a round has in flight this part of the time that it has lasted, or will: only a long one can afford a loss.
const FLIGHT_PART: f64 = 32.0;
/// The fixed amount, for all the ranks of a host together.
const HOST_FLOOR_BYTES: usize = 768 << 10;
const RANK_FLOOR_BYTES: usize = 32 << 10;
/// A link that delivers this much of one rank's takes less time over an entry than encoding it would.
const FAST_BYTES_PER_S: f64 = 100e6;
/// What comes in and what is delivered are averaged over about so long.
const FLOW_TIME: Duration = Duration::from_millis(500);
/// The part of its inflow that a rank aims to send. Short of the whole, so that a window that was widened narrows again.
const KEPT_PACE: f64 = 0.95;
/// A link may be slower outwards, so each part of a window is widened at most so many times.
const MOST_WIDENING: f64 = 3.0;
/// The speed is judged over several samples, since a burst of late acknowledgements can look fast.
const FAST_SCORE: u8 = 3;

/// A sum of bytes that fades over [`FLOW_TIME`], as of a time.
#[derive(Default)]
struct Flow(Time, f64);

impl Flow {
    fn add(&mut self, now: Time, bytes: usize) -> f64 {
        *self =
            Flow(now, self.1 / (1.0 + now.saturating_sub(self.0).div_duration_f64(FLOW_TIME)) + bytes as f64);
        self.1
    }
}

pub(super) struct Pacer {
    in_flight: usize,
    window: usize,
    floor: usize,
    ceiling: usize,
    /// When the round began, and about how much this rank has to send in it.
    pub round: (Time, usize),
    /// Since when enough is in flight to be acknowledged at once.
    busy_since: Option<Time>,
    /// The sample that is being taken.
    busy: Duration,
    delivered: usize,
    /// Up by two for a fast sample, and down by one for a slow one. None before the first.
    score: Option<u8>,
    /// The rate in the last few samples.
    bytes_per_s: f64,
    /// The bulk data that came from other hosts and that was delivered to them, and the fixed amount's factor for the difference.
    inflow: Flow,
    outflow: Flow,
    widening: f64,
}

impl Pacer {
    pub fn new(ceiling: usize) -> Pacer {
        let (floor, busy) = (RANK_FLOOR_BYTES, Duration::ZERO);
        Pacer {
            in_flight: 0,
            window: floor,
            floor,
            ceiling,
            round: (Time::ZERO, 0),
            busy_since: None,
            busy,
            delivered: 0,
            score: None,
            bytes_per_s: 0.0,
            inflow: Flow::default(),
            outflow: Flow::default(),
            widening: 1.0,
        }
    }

    pub fn share_link(&mut self, ranks_on_host: usize) {
        self.floor = (HOST_FLOOR_BYTES / ranks_on_host).max(RANK_FLOOR_BYTES).min(self.ceiling);
        self.window = self.floor;
    }

    pub fn window_bytes(&self) -> usize {
        self.window
    }

    pub fn room_bytes(&self) -> usize {
        self.window.saturating_sub(self.in_flight)
    }

    pub fn is_fast(&self) -> Option<bool> {
        self.score.map(|score| score >= FAST_SCORE)
    }

    fn is_busy(&self) -> bool {
        self.in_flight > self.floor / 4
    }

    /// Counts a frame in, and says whether its acknowledgement is needed soon.
    pub fn sent(&mut self, now: Time, bytes: usize) -> bool {
        self.in_flight += bytes;
        self.busy_since = self.busy_since.or(self.is_busy().then_some(now));
        self.is_busy()
    }

    pub fn received(&mut self, now: Time, bytes: usize) {
        self.inflow.add(now, bytes);
    }

    pub fn abandoned(&mut self, bytes: usize) {
        self.in_flight -= bytes;
        self.busy_since = self.busy_since.filter(|_| self.is_busy());
    }

    pub fn delivered(&mut self, now: Time, bytes: usize) {
        self.in_flight -= bytes;
        let outflow = self.outflow.add(now, bytes);
        let Some(since) = self.busy_since else { return };
        self.busy_since = self.is_busy().then_some(now);
        (self.busy, self.delivered) = (self.busy + now.saturating_sub(since), self.delivered + bytes);
        if self.busy < SAMPLE_TIME && self.delivered < SAMPLE_BYTES {
            // Slow start, but only for as long as the flight is to be.
            let early = if self.busy < FLIGHT[0] { self.delivered } else { 0 };
            self.window = self.window.max(self.floor + early);
        } else {
            let sampled = std::mem::take(&mut self.busy);
            let rate = std::mem::take(&mut self.delivered) as f64 / sampled.as_secs_f64().max(1e-6);
            self.bytes_per_s = self.score.map_or(rate, |_| (self.bytes_per_s + rate) / 2.0);
            let score = self.score.unwrap_or(FAST_SCORE - 1);
            self.score = Some(match rate >= FAST_BYTES_PER_S {
                true => (score + 2).min(2 * FAST_SCORE),
                false => score.saturating_sub(1),
            });
            let lasts =
                now.saturating_sub(self.round.0).as_secs_f64().max(self.round.1 as f64 / self.bytes_per_s);
            let flight = (lasts / FLIGHT_PART).clamp(FLIGHT[0].as_secs_f64(), FLIGHT[1].as_secs_f64());
            let inflow = self.inflow.add(now, 0);
            let lag = KEPT_PACE * inflow / outflow.max(1.0);
            let step = 1.0 + (lag - 1.0) * sampled.div_duration_f64(FLOW_TIME).min(1.0);
            self.widening = (self.widening * step).clamp(1.0, MOST_WIDENING);
            // One sample may be a burst of late acknowledgements or a receiver's pause, so the window moves by halves.
            let rate = (inflow / FLOW_TIME.as_secs_f64()).clamp(rate, MOST_WIDENING * rate);
            let wanted = (self.widening * self.floor as f64 + rate * flight) as usize;
            self.window = wanted.clamp(self.window / 2, self.window.saturating_mul(4));
        }
        self.window = self.window.min(self.ceiling);
    }
}

#[test]
fn a_window_widens_while_more_comes_in_than_leaves_but_only_so_far_and_narrows_again() {
    let (mut pacer, mut now) = (Pacer::new(usize::MAX), Time::ZERO);
    pacer.sent(now, RANK_FLOOR_BYTES);
    // The window after ten seconds, in each millisecond of which 10 KB leave.
    let mut window = |incoming_bytes: usize| {
        for _ in 0..10_000 {
            now += Duration::from_millis(1);
            pacer.sent(now, 10_000);
            pacer.received(now, incoming_bytes);
            pacer.delivered(now, 10_000);
        }
        pacer.window as f64
    };
    let usual = window(0);
    let doubled = 2.0 + (MOST_WIDENING - 2.0) * RANK_FLOOR_BYTES as f64 / usual;
    for (incoming_bytes, factor) in [(10_000, 1.0), (20_000, doubled), (40_000, MOST_WIDENING), (5_000, 1.0)]
    {
        let ratio = window(incoming_bytes) / usual;
        assert!((ratio - factor).abs() < 0.01, "{ratio} times the window for {incoming_bytes} bytes");
    }
}
