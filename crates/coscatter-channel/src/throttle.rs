//! Keeps a slow link's queue short, so that votes, outcomes and signs of life do not wait behind bulk data.
//!
//! A control frame overtakes bulk in this process, but not in a socket or a switch. So bulk waits here, until the [`Outlet`]
//! has room on this host's link, and the peer's [`Window`] on that peer's. Peers share the outlet by fair queueing.
//! Messages are cut into fragments, since a single one can take a slow link half a second.
//!
//! On fast links both grow beyond the pacer's window, and nothing waits here.
//!
//! Invariant: the fragments of a message follow each other in their lane.

use super::Channels;
use super::backlog::{Backlog, Timing};
use super::distance::Discount;
use super::frame::{HEADER_BYTES, Header, Kind};
use super::outlet::{Outlet, Place};
use super::peer::{Lane, Peer, Unacked};
use super::window::{AMPLE_QUEUE_TIME, Absence, LEAST_BYTES, Meter, QUEUE_TIME, Speed, Trip, Window};
use bytes::Bytes;
use coscatter_base::codec::checksum;
use coscatter_base::{Rank, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// What all ranks together may send to one host before anything has been measured, but each a packet.
const FIRST_BYTES: usize = 96 << 10;
/// No fragment is cut shorter, unless the peer's window is.
const PACKET_BYTES: usize = 1280;
/// Such a message stays whole until a queue has shown, so a job's first rounds cost no more frames than later ones.
const SHORT_BYTES: usize = 8 << 10;
/// A frame is to be acknowledged at once if this part of a window is in use.
const FILLING: usize = 4;
/// A peer lags if its acknowledgements take longer than this with no queue. Its window is then looked at so often.
const LAG: Duration = Duration::from_millis(20);
/// With such queues, the news of a death sets off early.
const QUEUED: Duration = Duration::from_millis(10);

impl Peer {
    /// How long its oldest bulk has been on its way, as far as its lag explains that.
    fn excused(&self, now: Time) -> Duration {
        let oldest = self.streams[Lane::Bulk as usize].unacked.front();
        oldest.map_or(Duration::ZERO, |frame| now.saturating_sub(frame.timing.at).min(self.backlog.lag()))
    }

    /// How much of its window is in use. A peer that lags is sent another window in each queue time of its lag.
    fn used_bytes(&self, now: Time) -> usize {
        let windows = 1.0 + self.excused(now).div_duration_f64(QUEUE_TIME);
        (self.backlog.in_flight as f64 / windows) as usize
    }
}

#[derive(Default)]
pub(super) struct Throttle {
    outlet: Outlet,
    /// The window that stands for none.
    open_bytes: usize,
    first_peer_bytes: usize,
    ranks_on_host: usize,
    /// The peers with held messages and room for them, the least served first, and the virtual time.
    turns: BTreeSet<(u64, Rank)>,
    served: u64,
    /// How many peers have held messages.
    waiting: usize,
    /// Peers that lag and whose windows are full, or whose links are crowded, and when they may have room.
    resting: BTreeSet<(Time, Rank)>,
    /// When a peer that was running has last acknowledged bulk, and how long the last frame waited in queues.
    prompt_at: Time,
    last_queued: Duration,
    /// The shortest round trip to any other host.
    best_trip: Duration,
    pub absence: Absence,
    pub inflow: Meter,
    outflow: Meter,
}

impl Throttle {
    pub fn new() -> Throttle {
        Throttle {
            outlet: Outlet::new(),
            ranks_on_host: 1,
            first_peer_bytes: PACKET_BYTES,
            best_trip: Duration::MAX,
            ..Throttle::default()
        }
    }

    /// What has been measured outlasts a roster.
    pub fn share_link(&mut self, ranks_on_host: usize, ranks: usize, open_bytes: usize) {
        (self.ranks_on_host, self.open_bytes) = (ranks_on_host, open_bytes);
        self.first_peer_bytes = (FIRST_BYTES / ranks).max(PACKET_BYTES);
        self.outlet.share_link(ranks_on_host);
    }

    fn is_open(&self) -> bool {
        self.outlet.window_bytes >= self.open_bytes
    }

    fn fragment_bytes(&self) -> usize {
        if self.is_open() { usize::MAX } else { (self.outlet.window_bytes / 2).max(PACKET_BYTES) }
    }

    /// Bulk has come from another host.
    pub fn received(&mut self, now: Time, bytes: usize) {
        self.inflow.add(now, bytes, self.ranks_on_host, self.absence.before(now));
        if self.inflow.is_brisk {
            self.outlet.skip_slow_start();
        }
    }

    /// Whether news would now wait behind bulk for longer than it should.
    pub fn is_queued(&self) -> bool {
        self.last_queued > QUEUED
    }

    fn has_room(&self) -> bool {
        self.is_open() || self.outlet.has_room()
    }

    /// When more can be released, if no frame comes before.
    pub fn wake_at(&self) -> Option<Time> {
        let room_at = Some(if self.is_open() { Time::ZERO } else { self.outlet.room_at() });
        let rested_at = self.resting.first().map(|&(at, _)| at);
        room_at.filter(|_| !self.turns.is_empty()).into_iter().chain(rested_at).min()
    }

    fn enlist(&mut self, rank: Rank, backlog: &mut Backlog) {
        if !backlog.held.is_empty() && !std::mem::replace(&mut backlog.has_turn, true) {
            self.turns.insert((backlog.served, rank));
        }
    }

    /// Takes in the header of a frame, before `peer` drops what it acknowledges.
    pub fn acknowledged(&mut self, now: Time, peer: &mut Peer, header: &Header) {
        let [control, bulk] = [0, 1].map(|lane| peer.streams[lane].covered_by(header.acks[lane]));
        let backlog = &mut peer.backlog;
        let (lag, before) = (backlog.lag(), backlog.in_flight);
        (backlog.absence, backlog.speed, backlog.is_brisk) = (header.absence, header.speed, header.is_brisk);
        backlog.path.time(1, (now.as_millis() as u32).wrapping_sub(header.clock_ms));
        let absence = header.absence + self.absence.before(now);
        for frame in control.chain(bulk) {
            let Timing { at: sent_at, place, in_flight, is_first } = frame.timing;
            let took = now.saturating_sub(sent_at);
            backlog.path.note(now, sent_at, in_flight.is_some() && place.is_alone());
            let out_ms = header.clock_ms.wrapping_sub(sent_at.as_millis() as u32);
            backlog.path.time(0, out_ms);
            self.best_trip = self.best_trip.min(backlog.path.least_trip().unwrap_or(took));
            let base = backlog.path.base().unwrap_or(self.best_trip);
            let excess = took.saturating_sub(base);
            let delay = backlog.path.delay(out_ms, base).min(excess);
            if frame.paced > 0 {
                self.outlet.arrived(now, place);
                self.outflow.add(now, frame.paced, self.ranks_on_host, absence);
                backlog.in_flight -= frame.paced;
                backlog.arrived = backlog.arrived.wrapping_add(u32::from(!frame.has_more));
            }
            if let Some(to_peer) = in_flight.filter(|_| !is_first || took <= QUEUE_TIME / 8) {
                let trip = Trip { sent_at, excess, delay, absence, rise: backlog.path.rise(0, out_ms) };
                backlog.judge(now, trip, to_peer, self.outlet.has_been_clear);
                self.judge(now, header, trip, place, &mut backlog.discount);
            }
        }
        let is_widened = header.is_brisk && backlog.window.skip_slow_start();
        if is_widened || backlog.in_flight < before || backlog.lag() > lag {
            self.enlist(header.from.0, backlog);
        }
    }

    fn judge(&mut self, now: Time, header: &Header, trip: Trip, place: Place, discount: &mut Discount) {
        // An absence is only an upper bound, so one absent peer must not excuse a queue that the others show.
        if header.absence <= LAG {
            self.prompt_at = now;
        } else if self.prompt_at > trip.sent_at {
            return;
        }
        self.last_queued = trip.queued();
        // Inflow counts too, or a host whose acknowledgements wait behind it would take its link for slow, and fall behind.
        let is_ample = [&self.outflow, &self.inflow].iter().any(|it| it.speed(now) == Speed::Ample);
        let queued = discount.deduct(now, trip.sent_at, trip.queued(), self.outlet.is_starved());
        let queued = queued.saturating_sub(if is_ample { AMPLE_QUEUE_TIME } else { Duration::ZERO });
        self.outlet.judge(now, header.from.0, place, trip.sent_at, queued);
    }

    pub fn forget(&mut self, rank: Rank, backlog: &Backlog) {
        self.turns.remove(&(backlog.served, rank));
        self.waiting -= usize::from(!backlog.held.is_empty());
    }
}

impl Channels {
    /// Whether a long message that is sent now is likely to wait here.
    pub fn is_throttled(&self) -> bool {
        self.throttle.waiting > 0 || self.throttle.outlet.window_bytes < self.throttle.open_bytes / 8
    }

    /// Whether bulk that has been sent still waits for this host's own link.
    pub fn is_sending(&self) -> bool {
        !self.throttle.turns.is_empty()
    }

    /// Whether this host's own link holds it back, and not the window of some peer.
    pub fn is_link_full(&self) -> bool {
        self.is_sending() || (self.room_bytes() == 0 && self.throttle.waiting == 0)
    }

    /// Sends bulk to another host when the windows allow, and gives its number among such messages.
    pub(super) fn hold(&mut self, now: Time, to: Rank, payload: Bytes, eager: bool) -> Option<u32> {
        let peer = self.open(to)?;
        let (number, is_stranger) = (peer.backlog.given, peer.came_from.is_none());
        let is_filling = self.pacer.sent(now, HEADER_BYTES + payload.len());
        let greets = is_stranger && self.strangers.insert(to);
        let backlog = &mut self.peers.get_mut(&to)?.backlog;
        if backlog.window.bytes == 0 {
            backlog.window = Window::new(now, self.throttle.first_peer_bytes);
        }
        // A peer that had to wait for its window catches up, but not one that had nothing to be sent.
        if backlog.held.is_empty() {
            backlog.served = backlog.served.max(self.throttle.served);
            self.throttle.waiting += 1;
        }
        backlog.given = number.wrapping_add(1);
        backlog.held.push_back((payload, eager || is_filling || greets));
        self.throttle.enlist(to, backlog);
        self.release(now);
        Some(number)
    }

    /// Sends as much of what is held as the windows allow.
    pub(super) fn release(&mut self, now: Time) {
        let throttle = &mut self.throttle;
        throttle.outlet.drain(now);
        while let Some(&(_, rank)) = throttle.resting.first().filter(|(at, _)| *at <= now) {
            throttle.resting.pop_first();
            self.peers.entry(rank).and_modify(|peer| throttle.enlist(rank, &mut peer.backlog));
        }
        while self.throttle.has_room()
            && let Some((_, to)) = self.throttle.turns.pop_first()
        {
            self.take_turn(now, to);
        }
    }

    /// Sends all that is held for a rank of this host, as it is before there is a roster, so that other bulk can follow.
    pub(super) fn flush(&mut self, now: Time, to: Rank) {
        while self.peers.get(&to).is_some_and(|peer| !peer.backlog.held.is_empty()) {
            self.send_fragment(now, to);
        }
    }

    fn take_turn(&mut self, now: Time, to: Rank) {
        let Some(peer) = self.peers.get_mut(&to) else { return };
        peer.backlog.has_turn = false;
        if now < peer.backlog.window.rests_until {
            self.throttle.resting.insert((peer.backlog.window.rests_until, to));
        } else if peer.used_bytes(now) < peer.backlog.window.bytes {
            self.send_fragment(now, to);
        } else if peer.excused(now) + LAG < peer.backlog.lag()
            && !self.throttle.resting.iter().any(|&(_, rank)| rank == to)
        {
            self.throttle.resting.insert((now + LAG, to));
        }
    }

    /// Whether a message from `rank` that had begun to arrive `by` then is still arriving.
    pub fn is_still_receiving(&self, rank: Rank, by: Time) -> bool {
        self.peers
            .get(&rank)
            .is_some_and(|it| !it.backlog.partial.is_empty() && it.backlog.partial_since <= by)
    }

    fn send_fragment(&mut self, now: Time, to: Rank) {
        let (Some(peer), throttle) = (self.peers.get_mut(&to), &mut self.throttle) else { return };
        let backlog = &mut peer.backlog;
        let Some((mut payload, eager)) = backlog.held.pop_front() else { return };
        let has_queued = throttle.outlet.has_queued || backlog.window.has_narrowed;
        let is_short = !has_queued && !backlog.is_cut && payload.len() <= SHORT_BYTES;
        let window = backlog.window.bytes;
        let most = throttle.fragment_bytes().min((window / 2).max(window.clamp(LEAST_BYTES, PACKET_BYTES)));
        let has_more = !is_short && payload.len() > most;
        backlog.is_cut = has_more;
        throttle.waiting -= usize::from(!has_more && backlog.held.is_empty());
        if has_more {
            backlog.held.push_front((payload.split_off(most), eager));
            self.pacer.sent(now, HEADER_BYTES);
        }
        let (paced, sum) = (HEADER_BYTES + payload.len(), checksum(&payload));
        throttle.served = throttle.served.max(backlog.served);
        backlog.served += paced as u64;
        backlog.in_flight += paced;
        let place = throttle.outlet.send(now, paced);
        throttle.enlist(to, backlog);
        let in_flight = peer.used_bytes(now);
        let is_filling = place.queued_bytes > throttle.outlet.window_bytes.min(throttle.open_bytes) / FILLING
            || in_flight > window / FILLING;
        let (in_flight, is_first) = (is_filling.then_some(in_flight), peer.came_from.is_none());
        let timing = Timing { at: now, place, in_flight, is_first };
        let frame = Unacked { payload: payload.clone(), sum, paced, has_more, timing };
        let (number, way) = (peer.push(now, Lane::Bulk, frame), peer.way);
        self.emit(to, way, (Kind::Bulk, number, eager || is_filling), payload, sum);
        self.look_by(now + self.timeouts.probe);
        self.avoid_suspects(now, to);
    }
}
