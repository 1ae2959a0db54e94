//! What the throttle measures: how long a frame waits on its way, how fast that way is, and how much of it the job takes.
//!
//! A wait alone can't tell our own queue from another program's or from distance. The rate of the way can, and two frames that
//! leave together show it by the gap in which they arrive (packet pairs: Keshav, 1991), however long both have waited.

use coscatter_base::Time;
use std::time::Duration;

/// A link that has slowed can take a whole round over one trip, so such a wait is acted on at once. One resend by TCP takes less.
pub(super) const OVERLONG: Duration = Duration::from_millis(500);
/// What waited during an absence has been read this long after it.
const CATCHING_UP: Duration = Duration::from_millis(10);
/// The times over which the bulk that comes in is averaged.
const SPANS_S: [f64; 3] = [0.03, 0.12, 0.5];
/// A link that brings so much so soon is probably fast. That is enough to skip a slow start.
const BRISK: (usize, Duration) = (24 << 10, Duration::from_millis(4));
/// Frames that are read in one turn count as so far apart.
const LEAST_GAP: Duration = Duration::from_micros(100);

/// Bytes a second as a header has them: a float of one byte, with three bits of mantissa. Zero is unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Rate(pub u8);

impl Rate {
    fn of(bytes_per_s: f64) -> Rate {
        let bits = (bytes_per_s as f32).max(1.0).to_bits() - 1_f32.to_bits();
        Rate(u8::try_from((bits + (1 << 19)) >> 20).unwrap_or(u8::MAX))
    }

    /// The second frame of a pair has so many `bytes`, and came this `gap` after the first.
    pub fn of_pair(bytes: usize, gap: Duration) -> Rate {
        Rate::of(bytes as f64 / gap.max(LEAST_GAP).as_secs_f64())
    }

    pub fn bytes_per_s(self) -> f64 {
        f32::from_bits((u32::from(self.0) << 20) + 1_f32.to_bits()).into()
    }
}

/// The rate of the slowest link on a way, by its latest pairs.
#[derive(Clone, Copy, Default)]
pub(super) struct Capacity {
    pairs: [u8; 7],
}

impl Capacity {
    pub fn note(&mut self, pair: Rate) {
        self.pairs.rotate_right(1);
        self.pairs[0] = pair.0;
    }

    /// About their median, since a reader that is late sees no gap at all, and a lost packet makes a long one. Zero until it is known.
    pub fn bytes_per_s(mut self) -> f64 {
        self.pairs.sort_unstable();
        let known = &self.pairs[self.pairs.partition_point(|&pair| pair == 0)..];
        known.get(known.len() * 3 / 5).map_or(0.0, |&pair| Rate(pair).bytes_per_s())
    }
}

/// The bulk that other hosts bring to this one, if all its ranks get as much as this.
#[derive(Default)]
pub(super) struct Inflow {
    at: Time,
    bytes: [f64; 3],
    /// Over each of the spans, as of the last frame.
    pub rates: [Rate; 3],
    /// What this rank has got in a moment, and whether that has ever made its link look fast.
    moment: (Time, usize),
    pub is_brisk: bool,
}

impl Inflow {
    pub fn add(&mut self, now: Time, bytes: usize, ranks_on_host: usize, absence: Duration) {
        let (since, sum) = self.moment;
        self.moment =
            if now < since + BRISK.1 { (since, sum + bytes) } else { (now.saturating_sub(absence), bytes) };
        self.is_brisk |= self.moment.1 >= BRISK.0;
        let passed_s = now.saturating_sub(std::mem::replace(&mut self.at, now)).as_secs_f64();
        for ((sum, rate), span_s) in self.bytes.iter_mut().zip(&mut self.rates).zip(SPANS_S) {
            *sum = (*sum + (bytes * ranks_on_host) as f64) / (1.0 + passed_s / span_s);
            *rate = Rate::of(*sum / span_s);
        }
    }

    /// Of a peer's `rates`, that during a `trip`.
    pub fn during(rates: [Rate; 3], trip: Duration) -> f64 {
        let spans = SPANS_S.iter().take_while(|&&span_s| 2.0 * span_s <= trip.as_secs_f64()).count();
        rates[spans.saturating_sub(1)].bytes_per_s()
    }
}

/// The one-way delays to one peer and from it, by the clock in each header, as in LEDBAT (RFC 6817).
#[derive(Default)]
pub(super) struct Path {
    /// The least that the way back has taken, plus the difference between the clocks.
    least_back_ms: Option<u32>,
}

impl Path {
    /// Takes in a frame that left at the peer's `clock_ms`, and gives how much longer it took than the quickest.
    pub fn rise(&mut self, now: Time, clock_ms: u32) -> Duration {
        let took_ms = (now.as_millis() as u32).wrapping_sub(clock_ms);
        // With `Option::filter`, the compiled code compares the payload of a `None` too, and valgrind reports that.
        let least = self.least_back_ms.get_or_insert(took_ms);
        let rise_ms = took_ms.wrapping_sub(*least) as i32;
        *least = least.wrapping_add_signed(rise_ms.min(0));
        Duration::from_millis(rise_ms.max(0) as u64)
    }

    /// The round trip of a frame that arrived at the peer's `clock_ms`, had its acknowledgement met no queue.
    pub fn trip(&mut self, sent_at: Time, clock_ms: u32) -> Duration {
        let Some(back_ms) = &mut self.least_back_ms else { return Duration::ZERO };
        let trip_ms = clock_ms.wrapping_sub(sent_at.as_millis() as u32).wrapping_add(*back_ms) as i32;
        // No trip takes less than no time, so the clocks have drifted.
        *back_ms = back_ms.wrapping_sub(trip_ms.min(0) as u32);
        Duration::from_millis(trip_ms.max(0) as u64)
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

/// A frame that was acknowledged at once.
#[derive(Clone, Copy)]
pub(super) struct Trip {
    pub sent_at: Time,
    /// Its round trip, and the shortest to any host.
    pub took: Duration,
    pub best: Duration,
    /// By how much its way out was slower than that, less the time for which a process on it was not running.
    pub wait: Duration,
    /// The rate of its way, if it was the second of a pair.
    pub pair: Option<Rate>,
}
