//! A clock that all ranks of a job share, by which a receiver sees how long a frame has been on its way.
//!
//! Each header has its sender's reading, and a clock that is behind one is put forward (Lamport, 1978). So clocks differ by no
//! more than the quickest way between their ranks, and even the first frame between two ranks shows the queues that it has met.

use coscatter_base::Time;
use std::time::Duration;

/// What waited during an absence has been read this long after it.
const CATCHING_UP: Duration = Duration::from_millis(10);
/// A rank that is no later than this counts as running.
const PROMPT: Duration = Duration::from_millis(8);

/// How long a frame has certainly spent on wires and in their queues.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Wait {
    pub least: Duration,
    /// It took much longer, but its receiver was not looking.
    pub is_vague: bool,
}

#[derive(Default)]
pub(super) struct Clock {
    /// How far it is ahead of this rank's own.
    ahead_us: u32,
    /// When the latest time ended in which this rank neither looked at its links nor waited for them, and how long that was.
    absence: (Time, Duration),
}

impl Clock {
    /// In microseconds, which wrap.
    pub fn read(&self, now: Time) -> u32 {
        (now.as_micros() as u32).wrapping_add(self.ahead_us)
    }

    /// Takes in the `reading` of a frame that has come. Gives its wait, and the reading with which a relay passes it on.
    pub fn hear(&mut self, now: Time, reading: u32) -> (Wait, u32) {
        let took_us = self.read(now).wrapping_sub(reading) as i32;
        self.ahead_us = self.ahead_us.wrapping_add(took_us.min(0).unsigned_abs());
        let took = Duration::from_micros(took_us.max(0) as u64);
        let excused = self.absence_before(now).min(took);
        let wait = Wait { least: took - excused, is_vague: excused > PROMPT };
        (wait, reading.wrapping_add(excused.as_micros() as u32))
    }

    pub fn note_absence(&mut self, now: Time, lasted: Duration) {
        if lasted >= self.absence_before(now) {
            self.absence = (now, lasted);
        }
    }

    /// How long a frame that is read `now` may have waited for this rank.
    fn absence_before(&self, now: Time) -> Duration {
        let (ended, lasted) = self.absence;
        if now <= ended + CATCHING_UP { lasted } else { Duration::ZERO }
    }
}
