//! A probe of all links at once, between the survey and the plan, when every rank has called and none has much to do.
//!
//! Rank 0 names a moment on the job's clock. Until then each rank sends filler along its rail to the next host, and counts what
//! that has taken in. The counts go up the tree. All ranks take part, since one core can't fill a link that serves many.
//!
//! Invariant: all that is counted has crossed its link within the probe's length, whenever each rank ran. So no link looks faster
//! than it is. A rank has little more on its way than has arrived, so a slow link carries little that is not counted.

use super::planning::Message;
use super::{Current, Parts, Survey};
use bytes::Bytes;
use coscatter_base::codec::encode;
use coscatter_base::{Host, Rank, Time, Topology};
use coscatter_channel::{HEADER_BYTES, Lane, Topic};
use coscatter_data::plan::{Judge, LeastMean};
use std::collections::BTreeSet;
use std::time::Duration;

/// A rank may deliver more than its part, for those of its host that start late. Then it stops, so a fast link ends the probe early.
const MOST_BYTES: usize = 2 * Judge::CROSSING_BYTES;
/// What may be on its way at first, and at most. Up to the bytes between, that is several times what has arrived.
const FLIGHT_BYTES: [usize; 3] = [1 << 10, 32 << 10, 1 << 20];
const FIRST_GROWTH: usize = 3;
const MESSAGE_BYTES: usize = 128 << 10;

/// One rank's part in a probe.
pub(super) struct Probe {
    began: Time,
    /// Its end on the job's clock, which also names it, and on this rank's.
    until_us: u32,
    until: Time,
    /// None if no other host has this rail.
    to: Option<Rank>,
    /// The longest message. All others are its beginnings.
    filler: Bytes,
    sent_bytes: usize,
    delivered_bytes: usize,
    /// The children whose counts are missing, and those of the others. None once they have gone up.
    gathering: Option<(BTreeSet<Rank>, LeastMean)>,
}

/// The rank after `me` on its rail. So each rank that sends is sent to by one.
fn next_on_rail(me: Rank, topology: &Topology) -> Option<Rank> {
    let (host, hosts) = (topology.host(me).index(), topology.hosts());
    let mut others = (1..hosts).map(|ahead| topology.members(Host(((host + ahead) % hosts) as u32)));
    others.find_map(|members| members.get(topology.local_rank(me)).copied())
}

impl Current {
    fn is_in_probe(&self) -> bool {
        self.probe.as_ref().is_some_and(|it| it.gathering.is_some())
    }

    /// The probe ends when the job's clock shows `until_us`.
    pub(super) fn begin_probe(&mut self, parts: &mut Parts, until_us: u32) {
        if self.survey != Survey::Over
            || self.is_in_probe()
            || self.exchange().is_none_or(|it| it.is_planned())
        {
            return;
        }
        let (me, now) = (self.settings.rank, parts.mail.now);
        let children = self.roster.topology().children(me);
        children.iter().for_each(|&child| self.send(parts.mail, child, &Message::Probe { until_us }));
        let left_us = until_us.wrapping_sub(parts.mail.channels.job_clock_us(now)) as i32;
        let mut filler = encode(&(Topic::Survey(self.epoch, self.round), Message::Filler { until_us }));
        filler.resize(filler.len() + MESSAGE_BYTES, 0);
        self.probe = Some(Probe {
            began: now,
            until_us,
            until: now + Duration::from_micros(left_us.max(0) as u64).min(Judge::LONGEST_PROBE),
            to: next_on_rail(me, self.roster.topology()),
            filler: filler.into(),
            sent_bytes: 0,
            delivered_bytes: 0,
            gathering: Some((children.into_iter().collect(), LeastMean::default())),
        });
    }

    pub(super) fn filler_arrived(&mut self, now: Time, until_us: u32, bytes: usize) {
        if let Some(probe) = self.probe.as_mut().filter(|it| it.until_us == until_us && now <= it.until) {
            probe.delivered_bytes = probe.delivered_bytes.saturating_add(bytes).min(probe.sent_bytes);
        }
    }

    pub(super) fn subtree_probed(&mut self, child: Rank, theirs: LeastMean) {
        if let Some((awaited, delivered)) = self.probe.as_mut().and_then(|it| it.gathering.as_mut())
            && awaited.remove(&child)
        {
            delivered.merge(theirs);
        }
    }

    /// When the probe ends, while it runs. The exchange rests meanwhile, or each echo would wait for a quantum.
    pub fn probe_ends_at(&self, now: Time) -> Option<Time> {
        let is_planned = self.exchange().is_none_or(|it| it.is_planned());
        self.probe.as_ref().map(|it| it.until).filter(|&until| now < until && !is_planned)
    }

    /// Begins a probe that is due, sends what filler may leave, and passes on counts that are whole. True if it did that.
    pub(super) fn drive_probe(&mut self, parts: &mut Parts) -> bool {
        let (me, now, roster) = (self.settings.rank, parts.mail.now, self.roster.clone());
        // Not in the turn that ended the survey, whose time is stale by then.
        if let Some(length) = self.held.as_ref().and_then(|it| self.judge.probe(now, &it.links)) {
            self.begin_probe(parts, parts.mail.channels.job_clock_us(now + length));
        }
        let Some(probe) = self.probe.as_mut().filter(|it| it.gathering.is_some()) else { return false };
        if let Some(to) = probe.to.filter(|_| now < probe.until && probe.delivered_bytes < MOST_BYTES) {
            let [least, growing, most] = FLIGHT_BYTES;
            let flight_bytes =
                (FIRST_GROWTH * probe.delivered_bytes).clamp(least, growing).max(probe.delivered_bytes);
            let flight_bytes = flight_bytes.min(most).min(self.settings.job_config.flight_bytes());
            let until_bytes = (probe.delivered_bytes + flight_bytes).min(MOST_BYTES);
            while probe.sent_bytes < until_bytes {
                let bytes = (until_bytes - probe.sent_bytes).min(MESSAGE_BYTES);
                let message = probe.filler.slice(..probe.filler.len() - MESSAGE_BYTES + bytes);
                probe.sent_bytes += bytes;
                self.meter.plan_bytes += (HEADER_BYTES + message.len()) as u64;
                // As bulk it would measure how fast the channel's windows open, and would teach them from one peer alone.
                parts.mail.send_bytes(to, Lane::Control, message);
            }
            return false;
        }
        let Some((_, mut delivered)) = probe.gathering.take_if(|(awaited, _)| awaited.is_empty()) else {
            return false;
        };
        let began = probe.began;
        delivered.merge(LeastMean::of_rank(probe.to.map(|_| probe.delivered_bytes as f32)));
        if roster.topology().local_rank(me) == 0 {
            delivered.close_host();
        }
        probe.filler = Bytes::new();
        parts.gauge.note_probe();
        if let Some(parent) = roster.topology().parent(me) {
            self.send(parts.mail, parent, &Message::Probed(delivered));
        } else if let Some(report) = self.held.take() {
            tracing::debug!(?delivered, ?report.links, "the links have been probed");
            self.judge.learn([began, now], &report.links, delivered);
            self.plan_or_probe(parts, *report);
        }
        true
    }
}
