//! Keeps links full and their queues short, so that votes, outcomes and signs of life do not wait long behind bulk data.
//!
//! A control frame overtakes bulk in this process, but not in a socket or a switch. So bulk waits here, until the [`Outlet`]
//! has room on this host's link, and the peer's [`Window`](super::window::Window) on that peer's. Messages leave in the
//! order in which they came. One is cut into fragments only if it would take a link longer than its queue may. Long ones
//! take turns, a few packets at a time, and their links' [`Receipts`] stand in for all acknowledgements but the last.
//!
//! On fast links neither binds, and nothing waits here.
//!
//! Invariant: the fragments of a message follow each other in their lane.

use super::Channels;
use super::backlog::{Backlog, Receipt, Timing};
use super::clock::Wait;
use super::frame::Way;
use super::frame::{HEADER_BYTES, Header, Kind, SUM_TO_COME};
use super::inlet::{self, Inlet};
use super::lull::Lull;
use super::outlet::Outlet;
use super::peer::{Lane, Peer, Unacked};
use super::receipts::Receipts;
use super::window::{FRAGMENT_BYTES, OPEN_S, PACKET_BYTES, Trip};
use bytes::Bytes;
use coscatter_base::{Host, Rank, Time};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// What all ranks together may send to one host before anything has been measured, but each a packet.
const FIRST_BYTES: usize = 96 << 10;
/// So many senders fill a link that crawls even with their least windows, so its first queue swings for seconds.
const CROWD: u32 = 32;
/// A peer's link is guessed to take in as much as it has sent in this time, but only so many times a frame, and so much in all.
const GUESSED_S: f64 = 0.02;
const GUESSED_FRAMES: f64 = 8.0;
const GUESSED_BYTES: usize = 64 << 10;
/// This host's link is guessed to serve so many such peers at once.
const GUESSED_PEERS: f64 = 4.0;
/// No window narrows below so long of what its peer takes in beyond a slow link's rate. Short fragments would cost more than they save.
const LEAST_S: f64 = 0.01;
const SLOW_BYTES_PER_S: f64 = 0.5e6;
/// With under this part of the allowed time as distance, a window still grows quickly.
const HARMLESS_PART: f64 = 0.4;
/// A rest lasts a second at most, and less for a peer that takes in under this much, since no crowd sends to it.
const RESTING_BYTES_PER_S: f64 = 20e3;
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
/// A longer message leaves in fragments with receipts even if the windows would hold it, so that it shares the link with others.
const LONG_BYTES: usize = 300 << 10;
/// The most peers for which such messages are taken in because all others have a fragment in flight.
const MOST_OPEN: usize = 6;
/// With such queues, the news of a death sets off early.
const QUEUED: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Throttle {
    outlet: Outlet,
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
    pub inlet: Inlet,
    pub lull: Lull,
    pub receipts: Receipts,
    /// Whether the last message was a long one.
    is_long: bool,
}

impl Throttle {
    pub fn new(budget_bytes: usize) -> Throttle {
        let (first_peer_bytes, spare_bytes) = (PACKET_BYTES, RANK_SPARE_BYTES);
        let (outlet, receipts) = (Outlet::new(), Receipts::new());
        Throttle { outlet, receipts, first_peer_bytes, budget_bytes, spare_bytes, ..Throttle::default() }
    }

    /// What has been measured outlasts a roster.
    pub fn share_link(&mut self, ranks_on_host: usize, ranks: usize) {
        self.first_peer_bytes = (FIRST_BYTES / ranks).max(PACKET_BYTES);
        self.spare_bytes = (HOST_SPARE_BYTES / ranks_on_host).max(RANK_SPARE_BYTES);
        self.outlet.share_link(ranks_on_host);
        self.receipts.share_link(ranks_on_host);
        self.inlet.ranks_on_host = ranks_on_host as f64;
    }

    fn window_bytes(&self) -> usize {
        self.spare_bytes.saturating_add(self.outlet.window_bytes()).min(self.budget_bytes)
    }

    /// Whether news would now wait behind bulk for longer than it should.
    pub fn is_queued(&self) -> bool {
        self.last_wait > QUEUED
    }

    /// The mean round trip of bulk.
    pub fn round_trip(&self) -> Duration {
        self.outlet.round_trip()
    }

    /// When more can be released, if no frame comes before.
    pub fn wake_at(&self) -> Option<Time> {
        let room_at = (!self.turns.is_empty()).then(|| self.outlet.room_at());
        [room_at, self.resting.first().map(|&(at, _)| at), self.receipts.look_at].into_iter().flatten().min()
    }

    fn enlist(&mut self, rank: Rank, backlog: &mut Backlog) {
        let is_ready = !backlog.held.is_empty() && backlog.in_flight < backlog.window.bytes;
        if is_ready && !std::mem::replace(&mut backlog.has_turn, true) {
            self.turns.push_back(rank);
        }
    }

    /// Takes in the receipt for a frame.
    pub fn land(&mut self, to: Rank, backlog: &mut Backlog, frame: &mut Unacked) {
        if frame.timing.receipt == Receipt::Awaited {
            frame.timing.receipt = Receipt::Given;
            self.receipts.awaited -= 1;
            backlog.in_flight -= frame.paced;
            self.outlet.land(frame.timing.place);
            self.enlist(to, backlog);
        }
    }

    /// Takes in the header of a frame, before `peer` drops what it acknowledges.
    pub fn acknowledged(&mut self, now: Time, peer: &mut Peer, header: &Header, host: Option<Host>) {
        let (backlog, inflow_per_s) = (&mut peer.backlog, header.inflow_per_s as f64);
        let frames = peer.streams[Lane::Bulk as usize].covered_by(header.acks[Lane::Bulk as usize]);
        let mut last = None;
        for frame in frames.filter(|frame| frame.paced > 0) {
            self.kept_bytes -= frame.paced;
            self.receipts.awaited -= usize::from(frame.timing.receipt == Receipt::Awaited);
            backlog.in_flight -= if frame.timing.receipt == Receipt::Given { 0 } else { frame.paced };
            self.outlet.land(frame.timing.place);
            backlog.arrived = backlog.arrived.wrapping_add(u32::from(!frame.has_more));
            last = Some((frame.timing, frame.paced));
        }
        // An acknowledgement that was allowed to wait measures no round trip.
        if let Some((timing, bytes)) = last.filter(|(timing, _)| timing.patient_until <= timing.at) {
            let trip = self.judge(now, backlog, header, timing, bytes);
            self.outlet.judge(
                now,
                (host, header.is_crowded),
                timing.place,
                trip,
                self.inlet.bytes_per_s(now),
            );
        }
        backlog.window.open(now, (inflow_per_s * OPEN_S) as usize);
        backlog.window.bytes =
            backlog.window.bytes.max(((inflow_per_s - SLOW_BYTES_PER_S) * LEAST_S) as usize);
        self.enlist(header.from.0, backlog);
    }

    /// Takes in the trip of the last frame that `header` acknowledges, and gives it as the outlet should see it.
    fn judge(
        &mut self,
        now: Time,
        backlog: &mut Backlog,
        header: &Header,
        timing: Timing,
        bytes: usize,
    ) -> Trip {
        backlog.took = now.saturating_sub(timing.at);
        self.last_wait = header.wait.least.min(backlog.took);
        if self.is_queued() {
            self.lull.note_queue(now);
        }
        let (took_s, wait_s) = (backlog.took.as_secs_f64(), self.last_wait.as_secs_f64());
        let trip =
            Trip { sent_at: timing.at, bytes: bytes as f64, took_s, wait_s, is_vague: header.wait.is_vague };
        let (window, inflow_per_s) = (&mut backlog.window, header.inflow_per_s as f64);
        let allowed_s = inlet::allowed_s(inflow_per_s);
        window.judge(now, trip, timing.usage, [allowed_s, inflow_per_s], header.is_crowded);
        if timing.at >= window.period {
            window.review(now, allowed_s * HARMLESS_PART);
        }
        let trips = (FRAGMENT_BYTES as f64 / window.bytes as f64 - 1.0).max(0.0);
        let rest_s = trips * (wait_s - window.distance_s).max(allowed_s);
        backlog.rests_until =
            now + Duration::from_secs_f64(rest_s.min((inflow_per_s / RESTING_BYTES_PER_S).min(1.0)));
        // To the outlet, all peers are as near as the nearest.
        let wait_s =
            wait_s.min(self.outlet.window.least_s.unwrap_or(0.0) + (wait_s - window.distance_s).max(0.0));
        Trip { wait_s, is_vague: trip.is_vague || (timing.is_first && backlog.took > QUEUED), ..trip }
    }

    /// Bulk has come from another host. Until a queue shows, the links that it has passed are taken to be as quick the other way.
    pub fn received(
        &mut self,
        now: Time,
        (from, host): (Rank, Option<Host>),
        backlog: &mut Backlog,
        bytes: usize,
        wait: Wait,
    ) {
        self.inlet.add(now, host, bytes, wait.least);
        if wait.least > QUEUED {
            self.lull.note_queue(now);
        }
        let guessed_bytes = bytes as f64 * (GUESSED_S / wait.least.as_secs_f64()).min(GUESSED_FRAMES);
        backlog.wait = wait;
        backlog.window.guess((guessed_bytes as usize).min(GUESSED_BYTES));
        self.outlet.guess(guessed_bytes * GUESSED_PEERS);
        self.enlist(from, backlog);
    }

    /// The length of a fragment with a receipt. A slower link's window needs to hear of every wait, and its packets cost little.
    fn fragment_bytes(&self, now: Time, peer_bytes: usize) -> Option<usize> {
        let is_worthwhile = self.outlet.is_ample() || self.inlet.is_taxed(now);
        self.receipts.fragment_bytes(self.outlet.window_bytes(), peer_bytes).filter(|_| is_worthwhile)
    }

    /// How much of the `bytes` that are left of a message goes in the next frame. Only a link to the peer itself gives receipts.
    fn cut(&self, now: Time, backlog: &Backlog, bytes: usize, is_direct: bool) -> (usize, Receipt) {
        let (window, frame_bytes) = (backlog.window.bytes, self.outlet.frame_bytes());
        let has_queued = self.outlet.window.has_narrowed() || backlog.window.has_narrowed();
        let least_bytes = if has_queued || backlog.is_cut { FRAGMENT_BYTES } else { SHORT_BYTES };
        let fits = bytes <= frame_bytes.min(window).max(least_bytes);
        match self.fragment_bytes(now, window) {
            Some(most_bytes) if is_direct && (backlog.is_cut || !fits || bytes > LONG_BYTES) => {
                (if bytes <= most_bytes + most_bytes / 2 { bytes } else { most_bytes }, Receipt::Awaited)
            }
            _ if fits => (bytes, Receipt::Unwanted),
            _ => {
                let most_bytes =
                    frame_bytes.min((window / 2).max(window.clamp(FRAGMENT_BYTES, PACKET_BYTES)));
                (bytes.div_ceil(bytes.div_ceil(most_bytes)), Receipt::Unwanted)
            }
        }
    }

    pub fn forget(&mut self, rank: Rank, peer: &Peer) {
        self.turns.retain(|&other| other != rank);
        self.kept_bytes -= peer.paced_bytes();
        let frames = peer.streams[Lane::Bulk as usize].unacked.iter();
        self.receipts.awaited -= frames.filter(|frame| frame.timing.receipt == Receipt::Awaited).count();
    }
}

impl Channels {
    /// How much more bulk the links to other hosts can take. If any, the next message may be of any size.
    pub fn room_bytes(&self) -> usize {
        let Throttle { turns, is_long, budget_bytes, kept_bytes, .. } = &self.throttle;
        // A window holds only one or two long messages. If those were for crowded or paused peers, the link would idle.
        let lacks_peers = *is_long && turns.len() < MOST_OPEN && self.first_idle_turn().is_none();
        let room_bytes =
            if lacks_peers { *budget_bytes } else { self.window_bytes() }.saturating_sub(*kept_bytes);
        if self.strangers.len() < MAX_STRANGERS { room_bytes } else { 0 }
    }

    /// The place in line of the first peer that has nothing in flight.
    fn first_idle_turn(&self) -> Option<usize> {
        let is_idle = |rank| self.peers.get(rank).is_some_and(|peer| peer.backlog.in_flight == 0);
        self.throttle.turns.iter().take(MOST_OPEN).position(is_idle)
    }

    /// How much may be in flight to other hosts: enough to keep the link busy, and too little to overflow its queue.
    pub fn window_bytes(&self) -> usize {
        self.throttle.window_bytes()
    }

    /// Some host's link carries next to nothing. It may only be distant, so fewer than a crowd begin as ever.
    pub fn begin_warily(&mut self) {
        if self.size >= CROWD {
            self.throttle.first_peer_bytes = FRAGMENT_BYTES;
        }
    }

    /// Whether the links to other hosts have ever had so long a queue that this rank held back.
    pub fn has_queued(&self) -> bool {
        self.throttle.outlet.window.has_narrowed()
    }

    /// Whether this host's own link is busy either way, and not only some peer's.
    pub fn is_link_full(&self) -> bool {
        self.throttle.outlet.is_busy(self.window_bytes()) || self.now < self.throttle.inlet.busy_until
    }

    /// Whether bulk that has been sent still waits for this host's own link.
    pub fn is_sending(&self) -> bool {
        !self.throttle.turns.is_empty()
    }

    /// For how long this rank need not look at its links: they stay busy, news is late by little more than their queues make it,
    /// and no more than `most_bytes` come. It is zero unless bulk waits for this host's own link.
    pub fn slack(&self, most_bytes: usize) -> Duration {
        if !self.is_sending() {
            return Duration::ZERO;
        }
        let filling_s = most_bytes as f64 / self.throttle.inlet.bytes_per_s(self.now).max(1.0);
        let longest = (self.timeouts.ack / 3).min(Duration::from_secs_f64(filling_s));
        (self.throttle.outlet.round_trip() / 4).min(longest)
    }

    /// Whether a message from `rank` that had begun to arrive `by` then is still arriving.
    pub fn is_still_receiving(&self, rank: Rank, by: Time) -> bool {
        self.peers
            .get(&rank)
            .is_some_and(|it| !it.backlog.partial.is_empty() && it.backlog.partial_since <= by)
    }

    /// Sends bulk to another host when the windows allow, and gives its number among such messages.
    pub(super) fn hold(&mut self, now: Time, to: Rank, payload: Bytes, is_reply: bool) -> Option<u32> {
        let greets = self.open(to)?.came_from.is_none() && self.strangers.insert(to);
        let (backlog, throttle) = (&mut self.peers.get_mut(&to)?.backlog, &mut self.throttle);
        backlog.window.guess(throttle.first_peer_bytes);
        throttle.kept_bytes += HEADER_BYTES + payload.len();
        throttle.is_long = payload.len() > LONG_BYTES
            && throttle.fragment_bytes(now, usize::MAX).is_some_and(|it| it < payload.len());
        let is_filling = throttle.kept_bytes > throttle.spare_bytes.min(throttle.budget_bytes) / FILLING;
        let number = backlog.given;
        backlog.given = number.wrapping_add(1);
        backlog.has_reply = is_reply || (backlog.has_reply && !backlog.held.is_empty());
        backlog.held.push_back((payload, is_reply || is_filling || greets));
        throttle.enlist(to, backlog);
        // The rest waits for the next tick, so that a first window asks several peers, and not only one that may be slow.
        self.take_turn(now);
        Some(number)
    }

    /// Sends as much of what is held as the windows allow.
    pub(super) fn release(&mut self, now: Time) {
        let throttle = &mut self.throttle;
        while let Some(&(_, rank)) = throttle.resting.first().filter(|(at, _)| *at <= now) {
            throttle.resting.pop_first();
            self.peers.entry(rank).and_modify(|peer| throttle.enlist(rank, &mut peer.backlog));
        }
        while self.take_turn(now) {}
        self.throttle.receipts.note_look(now, self.throttle.outlet.round_trip());
    }

    /// Lets bulk go on, if it has paused for the news of a death.
    pub fn end_lull(&mut self) {
        let throttle = &mut self.throttle;
        if throttle.lull.end() {
            for (_, rank) in std::mem::take(&mut throttle.resting) {
                self.peers.entry(rank).and_modify(|peer| throttle.enlist(rank, &mut peer.backlog));
            }
        }
    }

    /// Serves the next peer, if there is one and the outlet has room.
    fn take_turn(&mut self, now: Time) -> bool {
        if now < self.throttle.outlet.room_at() {
            return false;
        }
        // Where senders meet, frames take longer. So that peer is sent less, and the next more.
        let at = self.throttle.is_long.then(|| self.first_idle_turn()).flatten();
        let throttle = &mut self.throttle;
        let Some(to) = throttle.turns.remove(at.unwrap_or(0)) else { return false };
        let Some(Peer { backlog, .. }) = self.peers.get_mut(&to) else { return true };
        backlog.has_turn = false;
        let rests_until =
            backlog.rests_until.max(if backlog.has_reply { now } else { throttle.lull.until() });
        if now < rests_until {
            throttle.resting.insert((rests_until, to));
        } else {
            self.send_fragment(now, to);
        }
        true
    }

    /// Sends all that is held for a rank of this host, as it is before there is a roster, so that other bulk can follow.
    pub(super) fn flush(&mut self, now: Time, to: Rank) {
        while self.peers.get(&to).is_some_and(|peer| !peer.backlog.held.is_empty()) {
            self.send_fragment(now, to);
        }
    }

    fn send_fragment(&mut self, now: Time, to: Rank) {
        let is_neighbour = self.next_hop(self.me.0, to, Way::Usual) == Some(to) && self.is_far(to);
        let (Some(peer), throttle) = (self.peers.get_mut(&to), &mut self.throttle) else { return };
        let (backlog, is_first) = (&mut peer.backlog, peer.came_from.is_none());
        let Some((mut payload, eager)) = backlog.held.pop_front() else { return };
        let (length, receipt) =
            throttle.cut(now, backlog, payload.len(), is_neighbour && peer.way == Way::Usual);
        let has_more = length < payload.len();
        backlog.is_cut = has_more;
        if has_more {
            backlog.held.push_front((payload.split_off(length), eager));
            throttle.kept_bytes += HEADER_BYTES;
        }
        let (paced, sum) = (HEADER_BYTES + payload.len(), SUM_TO_COME);
        backlog.in_flight += paced;
        let place = throttle.outlet.send(now, paced);
        throttle.enlist(to, backlog);
        if receipt == Receipt::Awaited {
            throttle.receipts.awaited += 1;
            throttle.receipts.awaited_until = now + self.timeouts.patience;
        }
        let is_filling = throttle.outlet.used_bytes() > throttle.outlet.window_bytes() / FILLING
            || backlog.in_flight > backlog.window.bytes / FILLING;
        let is_patient = has_more && receipt == Receipt::Awaited;
        let patient_until = if is_patient { now + self.timeouts.patience } else { Time::ZERO };
        let usage = backlog.window.usage(backlog.in_flight);
        let timing = Timing { at: now, place, usage, is_first, receipt, patient_until };
        let frame = Unacked { payload: payload.clone(), sum, paced, has_more, timing };
        let (number, way) = (peer.push(now, Lane::Bulk, frame), peer.way);
        self.emit(to, way, (Kind::Bulk, number, !is_patient && (eager || is_filling)), payload, sum);
        self.look_by(now + self.timeouts.probe);
        self.avoid_suspects(now, to);
    }
}
