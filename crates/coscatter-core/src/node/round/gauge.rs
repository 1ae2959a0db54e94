//! What a rank knows of its link and its core from round to round: for the survey, and for its guess until a plan has come.

use coscatter_base::LinkSpeed;
use coscatter_channel::Channels;
use coscatter_data::plan::{Judge, LeastMean, Links};
use std::time::Duration;

/// A round with fewer on each rank is a chain of messages, whichever way it takes.
const FEWEST_VALUES: usize = 4 << 10;
/// More than a shaper lets through at once.
const TELLING_BYTES: u64 = 384 << 10;
const ENTRY_BYTES: u64 = 10;
/// The share of a core is a mean over about so much of the latest work.
const MEMORY_S: f32 = 0.25;

#[derive(Default)]
pub(in crate::node) struct Gauge {
    pub setting: Option<LinkSpeed>,
    /// What this rank has moved since the last probe, in rounds that were not small.
    unprobed_bytes: u64,
    has_probed: bool,
    /// That of the last plan, once there has been a probe.
    verdict: Option<LinkSpeed>,
    /// The seconds for which it has had a core, and has had work for one.
    ran_s: f32,
    wanted_s: f32,
}

impl Gauge {
    /// Ranks may have moved to other hosts, and rank 0 may have forgotten.
    pub fn begin_epoch(&mut self) {
        (self.has_probed, self.verdict) = (false, None);
    }

    /// See [`Node::note_core`](crate::Node::note_core).
    pub fn note_core(&mut self, ran: Duration, waited: Duration) {
        let wanted_s = ran.saturating_add(waited).as_secs_f32();
        let kept = 1.0 / (1.0 + wanted_s / MEMORY_S);
        (self.ran_s, self.wanted_s) =
            (self.ran_s * kept + ran.as_secs_f32(), self.wanted_s * kept + wanted_s);
    }

    pub fn note_probe(&mut self) {
        (self.has_probed, self.unprobed_bytes) = (true, 0);
    }

    pub fn note_verdict(&mut self, verdict: Option<LinkSpeed>) {
        self.verdict = verdict.filter(|_| self.has_probed).or(self.verdict);
    }

    /// What is known before this round's plan. A queue has shown an unmeasured link to be slow.
    pub fn guess(&self, channels: &Channels) -> Option<LinkSpeed> {
        self.setting.or(self.verdict).or(channels.has_queued().then_some(LinkSpeed::Slow))
    }

    /// For steps, which have no plans and so no probes: whether the link is fast, or has carried much and shown no queue.
    pub fn is_prompt(&self, channels: &Channels) -> bool {
        self.guess(channels)
            .map_or(channels.traffic().sent_bytes >= TELLING_BYTES, |it| it == LinkSpeed::Fast)
    }

    /// Whether a round of so many `values` should wait for a plan, however local it is, so that the links are measured at last.
    pub fn needs_plan(&self, values: usize) -> bool {
        self.setting.or(self.verdict).is_none() && self.bytes_with(values) >= Judge::LEAST_BYTES
    }

    fn bytes_with(&self, values: usize) -> u64 {
        let bytes = ENTRY_BYTES.saturating_mul(values as u64);
        if values < FEWEST_VALUES { 0 } else { self.unprobed_bytes.saturating_add(bytes) }
    }

    /// For the survey of a round in which this rank moves so many `values`.
    pub fn report(&mut self, values: usize) -> Links {
        let bytes = self.bytes_with(values);
        self.unprobed_bytes = self.unprobed_bytes.max(bytes);
        let core_share = LeastMean::of_rank((self.wanted_s > 0.0).then(|| self.ran_s / self.wanted_s));
        Links { setting: self.setting, bytes, core_share }
    }
}
