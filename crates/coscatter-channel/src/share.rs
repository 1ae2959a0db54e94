//! Tells our own queue from another program's, by how much of the link the job takes.
//!
//! Two frames that leave together show the link's rate by the gap in which they arrive (packet pairs: Keshav, 1991), however
//! long both have waited. While a receiver gets less than a fixed share of that, it says so, and its sender does not hold back.

use coscatter_base::Time;
use std::time::Duration;

const SHARE: f64 = 0.6;
/// The time over which the bulk that comes in is averaged.
const SPAN: Duration = Duration::from_millis(120);
/// Frames that are read in one turn count as so far apart.
const LEAST_GAP: Duration = Duration::from_micros(100);

/// The rate of the way from one peer.
#[derive(Default)]
pub(super) struct Pairs {
    /// When its last bulk came, and whether that was of a pair.
    at: Time,
    is_fresh: bool,
    bytes_per_s: [f32; 5],
}

impl Pairs {
    pub fn note(&mut self, now: Time, bytes: usize, is_second: bool) {
        let gap = now.saturating_sub(std::mem::replace(&mut self.at, now)).max(LEAST_GAP);
        self.is_fresh = is_second;
        if is_second {
            self.bytes_per_s.rotate_right(1);
            self.bytes_per_s[0] = bytes as f32 / gap.as_secs_f32();
        }
    }

    /// By their median, since a reader that is late sees no gap at all, and a lost packet makes a long one.
    pub fn is_below_share(&self, inflow: &Inflow) -> bool {
        let wanted = inflow.bytes / SPAN.as_secs_f64() / SHARE;
        self.is_fresh
            && self.bytes_per_s.iter().filter(|&&it| f64::from(it) > wanted).count()
                > self.bytes_per_s.len() / 2
    }
}

/// The bulk that has lately come to this host, as a sum that fades.
#[derive(Default)]
pub(super) struct Inflow {
    at: Time,
    bytes: f64,
}

impl Inflow {
    pub fn add(&mut self, now: Time, bytes: usize) {
        let passed = now.saturating_sub(std::mem::replace(&mut self.at, now));
        self.bytes = (self.bytes + bytes as f64) / (1.0 + passed.div_duration_f64(SPAN));
    }
}
