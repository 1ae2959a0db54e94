//! Notices when a node has not been running, so that neither a peer nor a link is blamed for that time.

use super::Node;
use coscatter_base::Time;
use std::time::Duration;

/// A node that runs this much later than it asked to was paused, and blames no peer for that time.
const ABSENCE: Duration = Duration::from_millis(200);
/// Too short a time for it to matter whether the node was late or asleep.
const BRIEF: Duration = Duration::from_millis(2);

impl Node {
    pub(super) fn set_time(&mut self, now: Time) {
        if now > self.mail.now {
            let was_awake = self.is_busy || now < self.mail.now + BRIEF;
            let due = if was_awake { self.mail.now } else { self.wake_at().max(self.mail.now) };
            self.mail.channels.resume(now, now.saturating_sub(due));
        }
        if now > self.mail.now + ABSENCE {
            let late = now.saturating_sub(self.wake_at().max(self.mail.now));
            if late > ABSENCE {
                self.mail.channels.excuse(now, late);
                self.results.excuse(now, late);
                self.control.excuse(late);
                self.close_timer.iter_mut().for_each(|close_timer| close_timer.missed_at = None);
            }
        }
        self.mail.now = now.max(self.mail.now);
    }
}
