//! What a rank tells its senders about its own link: how fast bulk comes in, and whether a queue stands there.
//!
//! One late frame says little: it may have waited at its sender, been lost, or met another by chance. A queue that stands
//! delays the frames of all senders, and only the receiver sees those. So it goes by their least wait, as CoDel does.

use coscatter_base::{Host, Time};
use std::time::Duration;

/// The rate is a mean over about so long.
const SPAN_S: f64 = 0.4;
/// What queues may add to the way to a rank: the news of a death has under half a second for its hops.
const QUEUE_S: f64 = 0.045;
/// That counts again for each such rate, up to so many times. There a tighter rule would take busy cores for queues.
const AMPLE_BYTES_PER_S: f64 = 4.5e6;
const MOST_QUEUES: f64 = 3.0;
/// A host that takes in this much may be starved of cores, so that all its frames are late. Fragments would only add to its work.
pub(super) const TAXING_BYTES_PER_S: f64 = 12.5e6;
const TAXED_QUEUE_S: f64 = 0.25;
/// A queue stands once all frames have been late for so long.
const STANDING: Duration = Duration::from_millis(50);

/// What queues may add to the way to a rank that takes in so much.
pub(super) fn allowed_s(bytes_per_s: f64) -> f64 {
    QUEUE_S * (1.0 + bytes_per_s / AMPLE_BYTES_PER_S).min(MOST_QUEUES)
}

#[derive(Default)]
pub(super) struct Inlet {
    pub ranks_on_host: f64,
    /// When the last bulk came, and the rate then.
    at: Time,
    bytes_per_s: f64,
    /// When the first of the frames came that have all been late, and whether any was ever in time.
    late_since: Option<Time>,
    has_been_clear: bool,
    /// The host of the last frame if that was late. Once another's is too, the link counts as busy for as long as it waited.
    queued_from: Option<Host>,
    pub busy_until: Time,
}

impl Inlet {
    pub fn bytes_per_s(&self, now: Time) -> f64 {
        self.bytes_per_s / (1.0 + now.saturating_sub(self.at).as_secs_f64() / SPAN_S / 4.0).powi(4)
    }

    /// Whether the host takes in so much that it may be starved of cores.
    pub fn is_taxed(&self, now: Time) -> bool {
        self.bytes_per_s(now) * self.ranks_on_host >= TAXING_BYTES_PER_S
    }

    pub fn is_crowded(&self) -> bool {
        self.late_since.is_some_and(|since| !self.has_been_clear || self.at >= since + STANDING)
    }

    pub fn add(&mut self, now: Time, from: Option<Host>, bytes: usize, wait: Duration) {
        (self.bytes_per_s, self.at) = (self.bytes_per_s(now) + bytes as f64 / SPAN_S, now);
        let is_taxed = self.is_taxed(now);
        let is_late = wait.as_secs_f64() > if is_taxed { TAXED_QUEUE_S } else { allowed_s(self.bytes_per_s) };
        let earlier = std::mem::replace(&mut self.queued_from, from.filter(|_| is_late));
        if earlier.zip(self.queued_from).is_some_and(|(one, other)| one != other) {
            self.busy_until = now + wait;
        }
        self.has_been_clear |= !is_late;
        self.late_since = is_late.then(|| self.late_since.unwrap_or(now));
    }
}
