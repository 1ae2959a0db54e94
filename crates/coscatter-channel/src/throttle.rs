//! Keeps links full and their queues short, so that votes, outcomes and signs of life do not wait long behind bulk data.
//!
//! A control frame overtakes bulk in this process, but not in a socket or a switch. So bulk waits here, until the [`Outlet`]
//! has room on this host's link, and the peer's [`Window`](super::window::Window) on that peer's. Messages leave in the
//! order in which they came. One is cut into fragments only if it would take a link longer than its queue may.
//!
//! On fast links neither binds, and nothing waits here.
//!
//! Invariant: the fragments of a message follow each other in their lane.

use super::Channels;
use super::backlog::{Backlog, Timing};
use super::distance::Trip;
use super::frame::{HEADER_BYTES, Header, Kind};
use super::outlet::Outlet;
use super::peer::{Lane, Peer, Unacked};
use super::window::{Inflow, LEAST_BYTES};
use crate::k;
use bytes::Bytes;
use coscatter_base::codec::checksum;
use coscatter_base::{Rank, Time};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// What all ranks together may send to one host before anything has been measured, but each a packet.
const FIRST_BYTES: usize = 96 << 10;
const PACKET_BYTES: usize = 1280;
/// Such a message stays whole until a queue has shown, so a job's first rounds cost no more frames than later ones.
const SHORT_BYTES: usize = 8 << 10;
/// What the ranks of a host keep beyond what fills their link, for peers that answer late, and the least for each.
const HOST_SPARE_BYTES: usize = 768 << 10;
const RANK_SPARE_BYTES: usize = 32 << 10;
/// The most ranks that are sent their first bulk at a time. Each may need a new link. If all were dialled at
/// once, every pair would dial each other, and the last would seem silent for our own backlog.
pub(super) const MAX_STRANGERS: usize = 16;
/// A frame is to be acknowledged at once if this part of a window is in use.
const FILLING: usize = 4;
/// With such queues, the news of a death sets off early.
const QUEUED: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Throttle {
    pub outlet: Outlet,
    first_peer_bytes: usize,
    /// The bulk that is held or not yet acknowledged, and its share of the budget.
    kept_bytes: usize,
    budget_bytes: usize,
    spare_bytes: usize,
    /// The peers with held messages that may have room for them.
    turns: VecDeque<Rank>,
    /// Peers whose links are crowded, and when they may be sent more.
    resting: BTreeSet<(Time, Rank)>,
    /// That of the last frame to be acknowledged.
    last_wait: Duration,
    pub inflow: Inflow,
}

impl Throttle {
    pub fn new(budget_bytes: usize) -> Throttle {
        let (first_peer_bytes, spare_bytes) = (PACKET_BYTES, RANK_SPARE_BYTES);
        Throttle { outlet: Outlet::new(), first_peer_bytes, budget_bytes, spare_bytes, ..Throttle::default() }
    }

    /// What has been measured outlasts a roster.
    pub fn share_link(&mut self, ranks_on_host: usize, ranks: usize) {
        self.first_peer_bytes = (FIRST_BYTES / ranks).max(PACKET_BYTES);
        self.spare_bytes = ((HOST_SPARE_BYTES as f64 * k!(SPARE, 1.0)) as usize / ranks_on_host).max(RANK_SPARE_BYTES);
        self.outlet.share_link(ranks_on_host);
    }

    fn window_bytes(&self) -> usize {
        self.spare_bytes.saturating_add(self.outlet.flight_bytes()).min(self.budget_bytes)
    }

    /// Whether news would now wait behind bulk for longer than it should.
    pub fn is_queued(&self) -> bool {
        self.last_wait > QUEUED
    }

    /// When more can be released, if no frame comes before.
    pub fn wake_at(&self) -> Option<Time> {
        let room_at = (!self.turns.is_empty()).then(|| self.outlet.room_at());
        room_at.into_iter().chain(self.resting.first().map(|&(at, _)| at)).min()
    }

    fn enlist(&mut self, rank: Rank, backlog: &mut Backlog) {
        let is_ready = !backlog.held.is_empty() && (backlog.in_flight < backlog.window.bytes || k!(OFF, 0.0) > 0.0);
        if is_ready && !std::mem::replace(&mut backlog.has_turn, true) {
            self.turns.push_back(rank);
        }
    }

    /// Takes in the header of a frame, before `peer` drops what it acknowledges.
    pub fn acknowledged(&mut self, now: Time, peer: &mut Peer, header: &Header) {
        let (backlog, inflow_per_s) = (&mut peer.backlog, header.inflow_per_s as f64);
        let frames = peer.streams[Lane::Bulk as usize].covered_by(header.acks[Lane::Bulk as usize]);
        let mut last = None;
        for frame in frames.filter(|frame| frame.paced > 0) {
            self.kept_bytes -= frame.paced;
            backlog.in_flight -= frame.paced;
            backlog.arrived = backlog.arrived.wrapping_add(u32::from(!frame.has_more));
            last = Some(frame.timing);
        }
        if let Some(Timing { at: sent_at, place, window, is_first }) = last {
            let took = now.saturating_sub(sent_at);
            self.last_wait = header.wait.least.min(took);
            let (took_s, wait_s) = (took.as_secs_f64(), self.last_wait.as_secs_f64());
            let trip = Trip { sent_at, took_s, wait_s, is_vague: header.wait.is_vague || (is_first && took > QUEUED) };
            backlog.window.judge(now, trip, window.map(f64::from), inflow_per_s);
            if k!(TRACEP, -1.0) == f64::from(self.outlet.me) || k!(TRACETO, -1.0) == f64::from(header.from.0.0) {
                eprintln!("P {} {:.3} to {} wait {:.1} rtt {:.1} vague {} {:?} -> {} d {:.0} inflow {:.0} kept {} of {}", self.outlet.me, now.as_secs_f64(), header.from.0, wait_s * 1e3, took_s * 1e3, trip.is_vague, window, backlog.window.bytes, backlog.window.distance.seconds * 1e3, inflow_per_s / 1e3, self.kept_bytes, self.window_bytes());
            }
            let wait_s = (wait_s - backlog.window.distance.seconds).max(0.0);
            self.outlet.judge(now, header.from.0, place, Trip { wait_s, ..trip });
        }
        backlog.window.hear_inflow(now, inflow_per_s);
        self.enlist(header.from.0, backlog);
    }

    pub fn forget(&mut self, rank: Rank, peer: &Peer) {
        self.turns.retain(|&other| other != rank);
        self.kept_bytes -= peer.paced_bytes();
    }
}

impl Channels {
    /// How much more bulk the links to other hosts can take. If any, the next message may be of any size.
    pub fn room_bytes(&self) -> usize {
        let room_bytes = self.window_bytes().saturating_sub(self.throttle.kept_bytes);
        if self.strangers.len() < MAX_STRANGERS { room_bytes } else { 0 }
    }

    /// How much may be in flight to other hosts: enough to keep the link busy, and too little to overflow its queue.
    pub fn window_bytes(&self) -> usize {
        self.throttle.window_bytes()
    }

    /// Whether the links to other hosts take data as fast as this rank makes it, once that has been measured.
    pub fn is_fast(&self) -> Option<bool> {
        self.throttle.outlet.is_fast()
    }

    /// Whether bulk that has been sent still waits for this host's own link.
    pub fn is_sending(&self) -> bool {
        !self.throttle.turns.is_empty()
    }

    /// Whether a message from `rank` that had begun to arrive `by` then is still arriving.
    pub fn is_still_receiving(&self, rank: Rank, by: Time) -> bool {
        self.peers
            .get(&rank)
            .is_some_and(|it| !it.backlog.partial.is_empty() && it.backlog.partial_since <= by)
    }

    /// Sends bulk to another host when the windows allow, and gives its number among such messages.
    pub(super) fn hold(&mut self, now: Time, to: Rank, payload: Bytes, eager: bool) -> Option<u32> {
        let greets = self.open(to)?.came_from.is_none() && self.strangers.insert(to);
        let (backlog, throttle) = (&mut self.peers.get_mut(&to)?.backlog, &mut self.throttle);
        throttle.outlet.me = self.me.0.0;
        if !backlog.window.has_narrowed() {
            backlog.window.bytes = backlog.window.bytes.max(throttle.first_peer_bytes);
        }
        throttle.kept_bytes += HEADER_BYTES + payload.len();
        let is_filling = throttle.kept_bytes > throttle.spare_bytes.min(throttle.budget_bytes) / FILLING;
        let number = backlog.given;
        backlog.given = number.wrapping_add(1);
        backlog.held.push_back((payload, eager || is_filling || greets));
        throttle.enlist(to, backlog);
        self.release(now);
        Some(number)
    }

    /// Sends as much of what is held as the windows allow.
    pub(super) fn release(&mut self, now: Time) {
        let throttle = &mut self.throttle;
        while let Some(&(_, rank)) = throttle.resting.first().filter(|(at, _)| *at <= now) {
            throttle.resting.pop_first();
            self.peers.entry(rank).and_modify(|peer| throttle.enlist(rank, &mut peer.backlog));
        }
        if !throttle.turns.is_empty() {
            throttle.outlet.drain(now);
        }
        while (self.throttle.outlet.has_room() || k!(OFF, 0.0) > 1.0)
            && let Some(to) = self.throttle.turns.pop_front()
        {
            let Some(Peer { backlog, .. }) = self.peers.get_mut(&to) else { continue };
            backlog.has_turn = false;
            if now < backlog.window.rests_until && k!(OFF, 0.0) == 0.0 {
                self.throttle.resting.insert((backlog.window.rests_until, to));
            } else {
                self.send_fragment(now, to);
            }
        }
    }

    /// Sends all that is held for a rank of this host, as it is before there is a roster, so that other bulk can follow.
    pub(super) fn flush(&mut self, now: Time, to: Rank) {
        while self.peers.get(&to).is_some_and(|peer| !peer.backlog.held.is_empty()) {
            self.send_fragment(now, to);
        }
    }

    fn send_fragment(&mut self, now: Time, to: Rank) {
        let (Some(peer), throttle) = (self.peers.get_mut(&to), &mut self.throttle) else { return };
        let (backlog, is_first) = (&mut peer.backlog, peer.came_from.is_none());
        let Some((mut payload, eager)) = backlog.held.pop_front() else { return };
        let (window, frame_bytes) = (backlog.window.bytes, throttle.outlet.frame_bytes());
        let has_queued = throttle.outlet.has_queued() || backlog.window.has_narrowed();
        let whole_bytes = frame_bytes.min(window).max(if has_queued || backlog.is_cut { LEAST_BYTES } else { SHORT_BYTES });
        let has_more = payload.len() > whole_bytes && k!(OFF, 0.0) == 0.0;
        backlog.is_cut = has_more;
        if has_more {
            let fragments = payload.len().div_ceil(frame_bytes.min((window / 2).max(window.clamp(LEAST_BYTES, PACKET_BYTES))));
            backlog.held.push_front((payload.split_off(payload.len().div_ceil(fragments)), eager));
            throttle.kept_bytes += HEADER_BYTES;
        }
        let (paced, sum) = (HEADER_BYTES + payload.len(), checksum(&payload));
        backlog.in_flight += paced;
        let place = throttle.outlet.send(paced);
        throttle.enlist(to, backlog);
        let is_filling = throttle.outlet.is_filling() || backlog.in_flight > window / FILLING;
        let window = [backlog.in_flight, window].map(|bytes| bytes.try_into().unwrap_or(u32::MAX));
        let timing = Timing { at: now, place, window, is_first };
        let frame = Unacked { payload: payload.clone(), sum, paced, has_more, timing };
        let (number, way) = (peer.push(now, Lane::Bulk, frame), peer.way);
        self.emit(to, way, (Kind::Bulk, number, eager || is_filling), payload, sum);
        self.look_by(now + self.timeouts.probe);
        self.avoid_suspects(now, to);
    }
}
