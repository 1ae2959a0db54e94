//! How much bulk data a rank may have in flight to other hosts.
//!
//! Links drop packets when many senders fill one queue, and TCP then stalls for whole timeouts. So a
//! rank keeps in flight only what was delivered in the last period: enough to keep any link busy, and
//! too little to overflow a queue. A slow receiver holds up its senders, who then wait.
//!
//! A fixed amount is added. Without it, whichever rank of a host got ahead would keep its larger share of
//! the link, and the others would be left to finish alone. With it, their shares become equal.

use crate::model::Time;
use std::time::Duration;

const TARGET: Duration = Duration::from_millis(30);
/// On a fast link the fixed amount is soon sent, and ranks that share cores acknowledge late.
const LEAST_FLIGHT: Duration = Duration::from_millis(75);
/// The fixed amount, for all the ranks of a host together.
const HOST_FLOOR_BYTES: usize = 640 << 10;
const RANK_FLOOR_BYTES: usize = 32 << 10;
/// A link that delivers this much of one rank's keeps up with its encoding.
const FAST_BYTES_PER_S: f64 = 64e6;
/// But one of many ranks can have a link to itself for a while, and must then see more than a gigabit's.
const FAST_AMONG_MANY: (usize, f64) = (4, 160e6);
/// The speed is judged over several periods, since a burst of late acknowledgements can look fast.
const FAST_SCORE: u8 = 3;

pub(super) struct Pacer {
    in_flight: usize,
    window: usize,
    floor: usize,
    ceiling: usize,
    fast_bytes_per_s: f64,
    period_start: Time,
    delivered_in_period: usize,
    /// Up by two for a fast period, and down by one for a slow one that ended with a full window.
    score: u8,
}

impl Pacer {
    pub fn new(ceiling: usize) -> Pacer {
        let (floor, period_start) = (RANK_FLOOR_BYTES, Time::ZERO);
        Pacer {
            in_flight: 0,
            window: floor,
            floor,
            ceiling,
            fast_bytes_per_s: FAST_BYTES_PER_S,
            period_start,
            delivered_in_period: 0,
            score: 0,
        }
    }

    pub fn share_link(&mut self, ranks_on_host: usize) {
        self.floor = (HOST_FLOOR_BYTES / ranks_on_host).max(RANK_FLOOR_BYTES).min(self.ceiling);
        self.window = self.floor;
        let (many, fast_among_many) = FAST_AMONG_MANY;
        self.fast_bytes_per_s = if ranks_on_host >= many { fast_among_many } else { FAST_BYTES_PER_S };
    }

    pub fn room_bytes(&self) -> usize {
        self.window.saturating_sub(self.in_flight)
    }

    pub fn is_fast(&self) -> bool {
        self.score >= FAST_SCORE
    }

    /// Counts a frame in, and says whether its acknowledgement is needed soon.
    pub fn sent(&mut self, bytes: usize) -> bool {
        self.in_flight += bytes;
        self.in_flight > self.floor / 4
    }

    pub fn abandoned(&mut self, bytes: usize) {
        self.in_flight -= bytes;
    }

    pub fn delivered(&mut self, now: Time, bytes: usize) {
        let was_full = self.room_bytes() == 0;
        self.in_flight -= bytes;
        self.delivered_in_period += bytes;
        let elapsed = now.saturating_sub(self.period_start);
        if elapsed < TARGET {
            self.window = self.window.max(self.floor + self.delivered_in_period);
        } else {
            let rate = self.delivered_in_period as f64 / elapsed.as_secs_f64();
            if rate >= self.fast_bytes_per_s {
                self.score = (self.score + 2).min(2 * FAST_SCORE);
            } else if was_full {
                self.score = self.score.saturating_sub(1);
            }
            let sent_in = |time: Duration| (rate * time.as_secs_f64()) as usize;
            // A pause in a fast flow says nothing about the link, so the window closes only by halves.
            self.window = (self.floor + sent_in(TARGET)).max(sent_in(LEAST_FLIGHT)).max(self.window / 2);
            (self.period_start, self.delivered_in_period) = (now, 0);
        }
        self.window = self.window.min(self.ceiling);
    }
}
