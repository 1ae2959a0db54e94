//! A pause in a round's bulk, so that the queues are empty by the time that the news of a death sets off.
//!
//! A peer that refuses a dial is reported only after half a second, since a detour may yet reach it. The news then needs about
//! seven hops, and the queues that keep a slow link busy would take more than the rest of the promised second for them.
//!
//! Invariant: a lull delays no reply to a read, and nothing at all on links without queues.

use coscatter_base::{Rank, Time};
use std::time::Duration;

/// The time within which a death is heard.
const LONGEST: Duration = Duration::from_secs(1);
/// A queue that was met so long ago is taken to be there still.
const QUEUE_LIFE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Lull {
    queued_until: Time,
    /// The peer that may have died, and when bulk goes on at the latest.
    cause: Option<(Rank, Time)>,
}

impl Lull {
    pub fn note_queue(&mut self, now: Time) {
        self.queued_until = now + QUEUE_LIFE;
    }

    /// `rank` has begun to refuse dials.
    pub fn begin(&mut self, now: Time, rank: Rank) {
        if (self.until()..self.queued_until).contains(&now) {
            self.cause = Some((rank, now + LONGEST));
        }
    }

    pub fn is_for(&self, rank: Rank) -> bool {
        self.cause.is_some_and(|(cause, _)| cause == rank)
    }

    /// True if there was one.
    pub fn end(&mut self) -> bool {
        self.cause.take().is_some()
    }

    pub fn until(&self) -> Time {
        self.cause.map_or(Time::ZERO, |(_, until)| until)
    }
}
