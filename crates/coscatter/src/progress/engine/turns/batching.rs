//! Interrupt moderation, as in a network card: while bulk waits for a slow link, the engine takes its events in batches.
//!
//! Each fragment, acknowledgement and forwarded record would wake it with cold caches, which costs more than its bytes do.
//! So after a turn it first *naps deaf*, and only if nothing has come by then does it wait for traffic.
//! journal/fewer-wakings.md has the figures.
//!
//! Invariant: a deaf nap is no longer than the node's [slack](coscatter_core::Node::slack), and a turn follows before the next.

use super::Engine;
use std::time::Duration;

/// A shorter one would save few wakings.
const SHORTEST: Duration = Duration::from_millis(2);

impl Engine {
    /// Writes what is queued, and says for how long nothing need wake the engine, whose last turn has allowed it to `sleep`.
    pub fn deaf_nap(&mut self, sleep: Duration) -> Option<Duration> {
        if sleep.is_zero() || self.turn_due_at.is_some() {
            return None;
        }
        let slack = Some(self.node.slack()).filter(|&slack| slack >= SHORTEST)?;
        if self.net.doze(&self.node, slack).is_zero() {
            return None;
        }
        self.turn_due_at = Some(self.clock.now() + sleep);
        self.demand.falls_asleep();
        Some(slack)
    }

    /// How long it may go on sleeping, if a deaf nap has left nothing for a turn to do.
    pub(super) fn sleep_on(&mut self) -> Option<Duration> {
        let sleep = self.turn_due_at?.saturating_sub(self.clock.now());
        if sleep.is_zero() || self.requests.has_messages() || self.net.has_traffic() {
            self.turn_due_at = None;
        }
        self.turn_due_at.map(|_| sleep)
    }
}
