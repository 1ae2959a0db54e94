//! Bulk that others ask for whenever they like: the replies to reads.
//!
//! If all ranks read one block, its holder is asked for more than a slow link carries. Sent at once, the
//! replies overflow the link's queue, and every connection stalls, those with votes and heartbeats too. So
//! only an allowance is in flight, which halves when acknowledgements come late. The pacer's window
//! can't serve: a round keeps it full, and so does a dead peer, and reads must go on during both.

use bytes::Bytes;
use coscatter_base::{Rank, Time};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const LEAST_BYTES: usize = 16 << 10;
const MOST_BYTES: usize = 64 << 20;
/// An acknowledgement that takes this much longer than the peer's best has waited in a queue.
const QUEUED: Duration = Duration::from_millis(50);
/// A reply stops counting after this long, so that a dead reader holds up the others only briefly.
const WRITTEN_OFF: Duration = Duration::from_millis(300);

struct Flight {
    to: Rank,
    number: u32,
    bytes: usize,
    sent_at: Time,
}

#[derive(Default)]
pub(super) struct ReadWindow {
    waiting: VecDeque<(Rank, Bytes)>,
    flights: VecDeque<Flight>,
    in_flight: usize,
    allowance: usize,
    halved_at: Time,
    /// When any bulk was last acknowledged.
    heard_at: Time,
    best_trips: BTreeMap<Rank, Duration>,
}

impl ReadWindow {
    pub fn push(&mut self, to: Rank, payload: Bytes) {
        self.waiting.push_back((to, payload));
    }

    /// The next reply, if there is room for it. It must be followed by [`sent`](Self::sent).
    pub fn pop(&mut self, now: Time) -> Option<(Rank, Bytes)> {
        while let Some(flight) = self.flights.pop_front_if(|flight| now >= flight.sent_at + WRITTEN_OFF) {
            self.in_flight -= flight.bytes;
            if self.heard_at > flight.sent_at {
                self.halve(now, flight.sent_at);
            } else if !self.waiting.is_empty() {
                // A full link still delivers something. These readers are dead, and many more may be.
                self.allowance = (self.allowance.max(flight.bytes) + flight.bytes).min(MOST_BYTES);
            }
        }
        self.waiting.pop_front_if(|_| self.in_flight < self.allowance.max(LEAST_BYTES))
    }

    pub fn sent(&mut self, now: Time, to: Rank, number: u32, bytes: usize) {
        self.in_flight += bytes;
        self.flights.push_back(Flight { to, number, bytes, sent_at: now });
    }

    /// `from` has all bulk messages before the number `acked`.
    pub fn acknowledged(&mut self, now: Time, from: Rank, acked: u32) {
        self.heard_at = now;
        let has_arrived = |flight: &Flight| flight.to == from && acked.wrapping_sub(flight.number) as i32 > 0;
        while let Some(flight) =
            self.flights.iter().position(has_arrived).and_then(|at| self.flights.remove(at))
        {
            self.in_flight -= flight.bytes;
            let trip = now.saturating_sub(flight.sent_at);
            let best = self.best_trips.entry(from).and_modify(|best| *best = trip.min(*best)).or_insert(trip);
            if trip > *best + QUEUED {
                self.halve(now, flight.sent_at);
            } else if !self.waiting.is_empty() {
                self.allowance = (self.allowance.max(LEAST_BYTES) + flight.bytes / 2).min(MOST_BYTES);
            }
        }
    }

    /// Once for all the replies that were in flight together.
    fn halve(&mut self, now: Time, sent_at: Time) {
        if sent_at >= self.halved_at {
            (self.allowance, self.halved_at) = (self.allowance / 2, now);
        }
    }

    /// A new incarnation must not get the answers to its predecessor's questions.
    pub fn forget(&mut self, rank: Rank) {
        self.waiting.retain(|(to, _)| *to != rank);
        self.flights.retain(|flight| flight.to != rank);
        self.in_flight = self.flights.iter().map(|flight| flight.bytes).sum();
        self.best_trips.remove(&rank);
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.waiting.front()?;
        let is_full = self.in_flight >= self.allowance.max(LEAST_BYTES);
        Some(
            self.flights
                .front()
                .filter(|_| is_full)
                .map_or(Time::ZERO, |flight| flight.sent_at + WRITTEN_OFF),
        )
    }
}
