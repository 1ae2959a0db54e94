//! What a round notes for its statistics and the next round's weights, beside what the exchange counts.

use super::flow::Flow;
use coscatter_base::{Estimates, LinkSpeed, Rank, Stats, Time, Timeline};
use coscatter_channel::{Mail, Traffic};
use std::collections::BTreeMap;
use std::time::Duration;

/// How often a round looks for overdue answers, and the most that one look counts for: this rank may itself have been paused.
const STALL_GAPS: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(500)];
/// A rank that waits for more peers at once is itself the cause, and these show that well enough.
const MOST_STALLED: usize = 4;

#[derive(Default)]
pub(super) struct Meter {
    /// When each stage ended.
    started: Option<Time>,
    pub sampled: Option<Time>,
    pub planned: Option<Time>,
    pub whole: Option<Time>,
    pub voted: Option<Time>,
    pub flow: Flow,
    /// For how long each peer's answer has been overdue, and when that was last looked for.
    pub stalls: BTreeMap<Rank, Duration>,
    looked_at: Time,
    /// If the run is recorded: the traffic over time, and the totals up to which it has been entered.
    timeline: Option<(Timeline, Traffic)>,
    traffic_before: Traffic,
    coordinator_messages_before: u64,
    pub plan_messages: u64,
    pub plan_bytes: u64,
    pub link_speed: Option<LinkSpeed>,
    pub estimates: Estimates,
}

impl Meter {
    pub fn new(mail: &Mail, is_recorded: bool) -> Meter {
        let (traffic_before, coordinator_messages_before) =
            (mail.channels.traffic(), mail.coordinator_messages);
        let timeline = is_recorded.then(|| (Timeline::default(), traffic_before));
        Meter { timeline, traffic_before, coordinator_messages_before, ..Meter::default() }
    }

    /// The round has taken its call.
    pub fn start(&mut self, mail: &Mail) {
        self.looked_at = mail.now;
        (self.started, self.coordinator_messages_before) = (Some(mail.now), mail.coordinator_messages);
    }

    /// Notes the state in which a quantum has left the link, and what it has carried since the last.
    pub fn note_link(&mut self, mail: &Mail) {
        self.flow.note_backlog(mail.now, mail.channels.is_sending());
        self.flow.note_link(mail.now, mail.channels.is_link_full());
        if self.started.is_some() && mail.now >= self.looked_at + STALL_GAPS[0] {
            let time = STALL_GAPS[1].min(mail.now - std::mem::replace(&mut self.looked_at, mail.now));
            let peers = mail.channels.quiet(mail.now).filter(|&it| mail.channels.is_far(it));
            peers.take(MOST_STALLED).for_each(|peer| *self.stalls.entry(peer).or_default() += time);
        }
        if let (Some((timeline, entered)), Some(started)) = (&mut self.timeline, self.started) {
            let before = std::mem::replace(entered, mail.channels.traffic());
            let bytes =
                [entered.sent_bytes - before.sent_bytes, entered.received_bytes - before.received_bytes];
            timeline.add(mail.now.saturating_sub(started), bytes);
        }
    }

    /// How this rank's entries and bytes flowed, in a round whose outcome has just come.
    pub fn flow_until(&self, mail: &Mail) -> Option<Stats> {
        // Only the sum of the stages matters.
        let (mut stats, before, after) = (Stats::default(), self.traffic_before, mail.channels.traffic());
        stats.exchanging = mail.now.saturating_sub(self.started?);
        stats.bytes_sent = after.sent_bytes - before.sent_bytes;
        stats.bytes_received = after.received_bytes - before.received_bytes;
        self.flow.complete(self.started?, &mut stats);
        Some(stats)
    }

    /// Completes the statistics of a round that ends now, and whose call was made at `called`.
    pub fn complete(mut self, mail: &Mail, called: Time, mut stats: Stats) -> Stats {
        self.note_link(mail);
        self.flow.complete(called, &mut stats);
        let Meter { started, sampled, planned, whole, voted, .. } = self;
        let ends =
            [Some(called), started, sampled, planned, whole, voted, None].map(|at| at.unwrap_or(mail.now));
        [stats.queued, stats.sampling, stats.waiting, stats.exchanging, stats.storing, stats.committing] =
            std::array::from_fn(|stage| ends[stage + 1].saturating_sub(ends[stage]));
        let (before, after) = (self.traffic_before, mail.channels.traffic());
        stats.bytes_sent = after.sent_bytes - before.sent_bytes;
        stats.bytes_received = after.received_bytes - before.received_bytes;
        stats.bytes_shared = after.shared_bytes - before.shared_bytes;
        (stats.resends, stats.detours) = (after.resends - before.resends, after.detours - before.detours);
        (stats.plan_messages, stats.plan_bytes) = (self.plan_messages, self.plan_bytes);
        (stats.link_speed, stats.estimates) = (self.link_speed, self.estimates);
        stats.timeline = self.timeline.unwrap_or_default().0;
        stats.commit_messages = mail.coordinator_messages - self.coordinator_messages_before;
        stats
    }
}
