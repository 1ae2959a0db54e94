//! Interrupt moderation, as in a network card: a rank that is far ahead of its slow link takes its events in batches.
//!
//! Each packet, acknowledgement and timer would wake it, with cold caches, and that costs more than its data does.
//! journal/fewer-wakings.md has the figures.
//!
//! Invariant: a pause is a small part of the time that the rank's backlog needs anyway, and no window fills during it.

use super::{Current, Transfer};
use coscatter_channel::Mail;
use std::time::Duration;

/// The longest is short beside a slow link's queue. Less than the shortest would save few wakings.
const SHORTEST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(8);
/// Entries must have flowed for so many pauses, and the backlog must last for as many more.
const FEWEST_PAUSES: f64 = 32.0;
/// Half of a window may be out of use, and both of its ends may pause. So it holds twice what that needs.
const PAUSES_A_WINDOW: f64 = 8.0;
const PAUSES_A_TIMEOUT: u32 = 256;

/// For a rank that has sent or received so many bytes in the time `flowed`.
fn pause((moved_bytes, flowed): (u64, Duration), [backlog_bytes, window_bytes]: [usize; 2]) -> Duration {
    let bytes = (backlog_bytes as f64 / FEWEST_PAUSES).min(window_bytes as f64 / PAUSES_A_WINDOW);
    flowed.mul_f64((bytes / moved_bytes.max(1) as f64).min(1.0 / FEWEST_PAUSES)).min(LONGEST_PAUSE)
}

impl Current {
    /// See [`Node::pause`](crate::Node::pause).
    pub fn pause(&self, mail: &Mail) -> Option<Duration> {
        let Some(Transfer::Scatter(exchange)) = self.exchange() else { return None };
        let rate = self.meter.rate(mail).filter(|_| mail.channels.is_fast() == Some(false))?;
        let pause = pause(rate, exchange.backlog_and_window()).min(self.settings.timeout / PAUSES_A_TIMEOUT);
        (pause >= SHORTEST_PAUSE).then_some(pause)
    }
}

#[test]
fn a_pause_shrinks_with_the_flow_so_far_with_the_backlog_and_with_the_window() {
    let micros = |bytes, millis, limits| pause((bytes, Duration::from_millis(millis)), limits).as_micros();
    assert_eq!(micros(8 << 20, 1024, [8 << 20, 1 << 20]), 8000);
    assert_eq!(micros(0, 64, [8 << 20, 1 << 20]), 2000);
    assert_eq!(micros(8 << 20, 1024, [256 << 10, 1 << 20]), 1000);
    assert_eq!(micros(8 << 20, 1024, [0, 1 << 20]), 0);
    assert_eq!(micros(8 << 20, 1024, [8 << 20, 64 << 10]), 1000);
    assert_eq!(micros(128 << 20, 1024, [8 << 20, 1 << 20]), 1000);
}
