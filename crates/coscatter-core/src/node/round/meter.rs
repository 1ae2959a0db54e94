//! What a round notes for its statistics and the next round's weights, beside what the exchange counts.

use super::flow::Flow;
use coscatter_base::{Estimates, Finish, LinkSpeed, Stats, Time, Timeline};
use coscatter_channel::{Mail, Traffic};

#[derive(Default)]
pub(super) struct Meter {
    /// When each stage ended.
    started: Option<Time>,
    pub sampled: Option<Time>,
    pub planned: Option<Time>,
    pub whole: Option<Time>,
    pub voted: Option<Time>,
    pub flow: Flow,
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
        (self.started, self.coordinator_messages_before) = (Some(mail.now), mail.coordinator_messages);
    }

    /// Notes the state in which a quantum has left the link, and what it has carried since the last.
    pub fn note_link(&mut self, mail: &Mail) {
        self.flow.note_backlog(mail.now, mail.channels.is_sending());
        self.flow.note_link(mail.now, mail.channels.is_link_full());
        if let (Some((timeline, entered)), Some(started)) = (&mut self.timeline, self.started) {
            let before = std::mem::replace(entered, mail.channels.traffic());
            let bytes =
                [entered.sent_bytes - before.sent_bytes, entered.received_bytes - before.received_bytes];
            timeline.add(mail.now.saturating_sub(started), bytes);
        }
    }

    /// How this rank's entries ended, in a round whose outcome came at `now`.
    pub fn finish(&self, now: Time) -> Option<Finish> {
        // Only the sum of the stages matters.
        let mut stats = Stats::default();
        stats.exchanging = now.saturating_sub(self.started?);
        self.flow.complete(self.started?, &mut stats);
        Some(Finish::of(&stats))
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
