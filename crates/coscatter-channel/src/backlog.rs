//! What the throttle keeps for one peer: the bulk that waits, its window, and the fragments that have come.

use super::distance::Discount;
use super::frame::{HEADER_BYTES, MAX_PAYLOAD_BYTES};
use super::outlet::Place;
use super::share::Pairs;
use super::window::{Path, Speed, Trip, Window};
use bytes::Bytes;
use coscatter_base::Time;
use std::collections::VecDeque;
use std::time::Duration;

/// If all frames wait this long, for this long, on a link that has been quick, the queue may be another program's.
const FOREIGN_WAIT: Duration = Duration::from_millis(60);
const FOREIGN_LASTS: Duration = Duration::from_secs(1);

/// How a frame was sent.
#[derive(Clone, Copy, Default)]
pub(super) struct Timing {
    pub at: Time,
    pub place: Place,
    /// How much of the peer's window was in use with it, if it was to be acknowledged at once.
    pub in_flight: Option<usize>,
    /// It may have waited for a new link's handshake, so only a quick trip says anything about queues.
    pub is_first: bool,
    pub is_second: bool,
}

impl Timing {
    pub fn at(at: Time) -> Timing {
        Timing { at, ..Timing::default() }
    }
}

/// One peer's part.
#[derive(Default)]
pub(super) struct Backlog {
    /// What is left of each message, and whether its acknowledgement is needed soon.
    pub held: VecDeque<(Bytes, bool)>,
    /// A part of the first has been sent.
    pub is_cut: bool,
    pub in_flight: usize,
    pub window: Window,
    pub path: Path,
    pub discount: Discount,
    /// What its last frame said: how late it was running, and how fast its link looks.
    pub absence: Duration,
    pub speed: Speed,
    pub is_brisk: bool,
    pub is_below_share: bool,
    /// Whether its link has ever been more than slow, and when the first and the last of a row of long waits ended.
    was_quick: bool,
    late: Option<[Time; 2]>,
    pub pairs: Pairs,
    /// Its virtual time in fair queueing, and whether it is among the turns.
    pub served: u64,
    pub has_turn: bool,
    /// How many messages there have been, and how many of them have arrived whole.
    pub given: u32,
    pub arrived: u32,
    /// The fragments that have come of the peer's own next message, and when the first did.
    pub partial: Vec<u8>,
    pub partial_since: Time,
}

impl Backlog {
    pub fn held_bytes(&self) -> usize {
        self.held.iter().map(|(rest, _)| HEADER_BYTES + rest.len()).sum()
    }

    /// How long its acknowledgements take with no queue at all.
    pub fn lag(&self) -> Duration {
        self.path.base().unwrap_or_default() + self.absence
    }

    /// Whether its frames should go in pairs, to learn what its link could carry.
    pub fn wants_pairs(&self) -> bool {
        self.was_quick && self.late.is_some_and(|[first, last]| last >= first + FOREIGN_LASTS)
    }

    pub fn judge(&mut self, now: Time, trip: Trip, in_flight: usize, has_been_clear: bool) {
        self.was_quick |= self.speed != Speed::Slow;
        let first = self.late.map_or(now, |[first, _]| first);
        self.late = (trip.rise > trip.absence + FOREIGN_WAIT).then_some([first, now]);
        if self.is_below_share && self.wants_pairs() {
            return self.window.take_share(in_flight);
        }
        self.window.judge(now, trip, in_flight, self.path.windows(), self.speed, self.is_brisk);
        let (had_base, windows) = (self.path.base().is_some(), self.path.windows());
        if self.path.review(now, trip, self.speed, has_been_clear) {
            // No more is in flight than before, and the window grows from there: the new base may be a queue after all.
            self.window.bytes = (in_flight as f64 * windows / self.path.windows()) as usize + 1;
            self.window.has_narrowed &= had_base;
        }
    }

    /// Takes in the next frame of the bulk lane, and gives the message that it completes.
    pub fn reassemble(&mut self, now: Time, payload: Bytes, has_more: bool) -> Option<Bytes> {
        if self.partial.is_empty() && !has_more {
            return Some(payload);
        }
        if self.partial.is_empty() {
            self.partial_since = now;
        }
        // No sender makes a longer one. It is cut short, and its reader refuses it.
        if self.partial.len() + payload.len() <= MAX_PAYLOAD_BYTES {
            self.partial.reserve_exact(payload.len());
            self.partial.extend_from_slice(&payload);
        }
        (!has_more).then(|| std::mem::take(&mut self.partial).into())
    }
}
