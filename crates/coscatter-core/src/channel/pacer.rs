//! How much bulk data a rank may have in flight to other hosts: a window that follows the delivery rate.
//!
//! Links drop packets when many senders fill one queue, and TCP then stalls for whole timeouts. So a
//! rank keeps in flight only what is delivered in a fixed time: enough to keep any link busy, and
//! too little to overflow a queue. A slow receiver holds up its senders, who then wait.
//!
//! A fixed amount is added. Without it, whichever rank of a host got ahead would keep its larger share of
//! the link, and the others would be left to finish alone. With it, their shares become equal.
//!
//! The rate is measured only while acknowledgements are being waited for, as in BBR, so the time that a
//! program computes between its rounds says nothing about the link.

use crate::model::Time;
use std::time::Duration;

/// The time in flight beyond the fixed amount, and the longest over which the rate is measured.
const TARGET: Duration = Duration::from_millis(30);
/// A fast link is measured over so many bytes, so that short rounds tell something too.
const SAMPLE_BYTES: usize = 1 << 20;
/// On a fast link the fixed amount is soon sent, and ranks that share cores acknowledge late.
const LEAST_FLIGHT: Duration = Duration::from_millis(75);
/// The fixed amount, for all the ranks of a host together.
const HOST_FLOOR_BYTES: usize = 768 << 10;
const RANK_FLOOR_BYTES: usize = 32 << 10;
/// A link that delivers this much of one rank's takes less time over an entry than encoding it would.
const FAST_BYTES_PER_S: f64 = 100e6;
/// The speed is judged over several samples, since a burst of late acknowledgements can look fast.
const FAST_SCORE: u8 = 3;

pub(super) struct Pacer {
    in_flight: usize,
    window: usize,
    floor: usize,
    ceiling: usize,
    /// Since when enough is in flight to be acknowledged at once.
    busy_since: Option<Time>,
    /// The sample that is being taken.
    busy: Duration,
    delivered: usize,
    /// Up by two for a fast sample, and down by one for a slow one. None before the first.
    score: Option<u8>,
    /// The rate in the last few samples.
    pub bytes_per_s: f64,
}

impl Pacer {
    pub fn new(ceiling: usize) -> Pacer {
        let (floor, busy) = (RANK_FLOOR_BYTES, Duration::ZERO);
        Pacer {
            in_flight: 0,
            window: floor,
            floor,
            ceiling,
            busy_since: None,
            busy,
            delivered: 0,
            score: None,
            bytes_per_s: 0.0,
        }
    }

    pub fn share_link(&mut self, ranks_on_host: usize) {
        self.floor = (HOST_FLOOR_BYTES / ranks_on_host).max(RANK_FLOOR_BYTES).min(self.ceiling);
        self.window = self.floor;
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

    pub fn abandoned(&mut self, bytes: usize) {
        self.in_flight -= bytes;
        self.busy_since = self.busy_since.filter(|_| self.is_busy());
    }

    pub fn delivered(&mut self, now: Time, bytes: usize) {
        self.in_flight -= bytes;
        let Some(since) = self.busy_since else { return };
        self.busy_since = self.is_busy().then_some(now);
        (self.busy, self.delivered) = (self.busy + now.saturating_sub(since), self.delivered + bytes);
        if self.busy < TARGET && self.delivered < SAMPLE_BYTES {
            self.window = self.window.max(self.floor + self.delivered);
        } else {
            let rate = std::mem::take(&mut self.delivered) as f64
                / std::mem::take(&mut self.busy).as_secs_f64().max(1e-6);
            self.bytes_per_s = self.score.map_or(rate, |_| (self.bytes_per_s + rate) / 2.0);
            let score = self.score.unwrap_or(FAST_SCORE - 1);
            self.score = Some(match rate >= FAST_BYTES_PER_S {
                true => (score + 2).min(2 * FAST_SCORE),
                false => score.saturating_sub(1),
            });
            let sent_in = |time: Duration| (rate * time.as_secs_f64()) as usize;
            // One sample may be a burst of late acknowledgements or a receiver's pause, so the window moves by halves.
            let wanted = (self.floor + sent_in(TARGET)).max(sent_in(LEAST_FLIGHT));
            self.window = wanted.clamp(self.window / 2, self.window.saturating_mul(4));
        }
        self.window = self.window.min(self.ceiling);
    }
}
