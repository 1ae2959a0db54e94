//! When a rank's entries flowed to and from other hosts, and for how much of that time its core and its link were busy.
//!
//! These are the measures from which [`Straggler`](coscatter_base::Straggler) names the host that finished last.
//! Results and copies don't count as entries: they follow the slowest sender on every host alike.

use coscatter_base::{Stats, Time};
use std::time::Duration;

/// A moment, with the running totals of the time with work for the core and of the time with a full link.
#[derive(Clone, Copy, Default)]
struct Reading {
    at: Time,
    working: Duration,
    link_full: Duration,
}

#[derive(Default)]
pub(super) struct Flow {
    latest: Reading,
    link_is_full: bool,
    is_sending: bool,
    /// At the first and the last entries, sent or received.
    span: Option<[Reading; 2]>,
    first_sent: Option<Time>,
    last_sent: Option<Time>,
    last_received: Option<Time>,
}

impl Flow {
    /// See [`Node::note_work`](crate::Node::note_work).
    pub fn note_work(&mut self, time: Duration) {
        self.latest.working += time;
    }

    /// All that has been noted so.
    pub fn working(&self) -> Duration {
        self.latest.working
    }

    /// For how long the link has been full, also with results and copies.
    pub fn link_full(&self) -> Duration {
        self.latest.link_full
    }

    /// From `now` until the next note, the link takes no more until it has delivered, or it does.
    pub fn note_link(&mut self, now: Time, is_full: bool) {
        let was_full = std::mem::replace(&mut self.link_is_full, is_full);
        let since = std::mem::replace(&mut self.latest.at, now);
        self.latest.link_full += if was_full { now.saturating_sub(since) } else { Duration::ZERO };
    }

    /// On a slow link entries wait in the rank, and count as being sent until nothing does.
    pub fn note_backlog(&mut self, now: Time, is_waiting: bool) {
        if self.is_sending && is_waiting {
            self.sent_entries(now);
        }
        self.is_sending &= is_waiting;
    }

    pub fn sent_entries(&mut self, now: Time) {
        self.is_sending = true;
        (self.first_sent, self.last_sent) = (self.first_sent.or(Some(now)), Some(now));
        self.extend_span(now);
    }

    pub fn received_entries(&mut self, now: Time) {
        self.last_received = Some(now);
        self.extend_span(now);
    }

    fn extend_span(&mut self, now: Time) {
        self.note_link(now, self.link_is_full);
        self.span.get_or_insert([self.latest; 2])[1] = self.latest;
    }

    /// Fills in its part of the statistics of a round whose call was made at `called`.
    pub fn complete(&self, called: Time, stats: &mut Stats) {
        // Zero stands for never.
        let since_call = |at: Time| at.saturating_sub(called).max(Duration::from_nanos(1));
        [stats.first_sent, stats.last_sent, stats.last_received] =
            [self.first_sent, self.last_sent, self.last_received]
                .map(|at| at.map_or(Duration::ZERO, since_call));
        let [first, last] = self.span.unwrap_or_default();
        stats.flowing = last.at.saturating_sub(first.at);
        // Work is noted when its turn is over, so some may be from before the first entries.
        stats.working = (last.working - first.working).min(stats.flowing);
        stats.link_full = last.link_full - first.link_full;
    }
}
