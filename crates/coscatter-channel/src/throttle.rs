//! Keeps links full and their queues short, so that votes, outcomes and signs of life do not wait behind bulk data.
//!
//! A control frame overtakes bulk in this process, but not in a socket or a switch. So bulk waits here, until the [`Outlet`]
//! has room on this host's link, and the peer's [`Window`] on that peer's. Both follow one rule: hold back while frames wait
//! for too long, but never to less than a fixed share of the link. Peers take turns at the outlet. A message that would take the
//! link longer than its queue should is cut into fragments.
//!
//! Only the few frames whose wait is to be measured are acknowledged at once.
//!
//! Invariants: the fragments of a message follow each other in their lane, and a frame that fills a window asks for its acknowledgement.

use super::Channels;
use super::backlog::{Backlog, Timing};
use super::frame::{HEADER_BYTES, Header, Kind};
use super::measures::{Absence, Inflow, OVERLONG, Trip};
use super::outlet::Outlet;
use super::peer::{Lane, Peer, Unacked};
use super::window::LEAST_BYTES;
use bytes::Bytes;
use coscatter_base::codec::checksum;
use coscatter_base::{Rank, Time};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// What all ranks together may send to one host before anything has been measured, but each a packet.
const FIRST_BYTES: usize = 96 << 10;
const PACKET_BYTES: usize = 1280;
/// What each may send to a peer whose link looks fast.
const BRISK_BYTES: usize = 64_000;
/// Such a message stays whole until a queue has shown, so a job's first rounds cost no more frames than later ones.
const SHORT_BYTES: usize = 8 << 10;
/// A message that is cut is copied anyway, so its fragments are short enough for news to pass between them.
const MOST_FRAGMENT_BYTES: usize = 64 << 10;
/// What a host keeps ready for its link, so that a rank that is late leaves no gap: so many bytes, and so long of its rate.
const READY: (usize, f64) = (768 << 10, 0.03);
/// The most ranks that are sent their first bulk at a time. Each may need a new link. If all were dialled at
/// once, every pair would dial each other, and the last would seem silent for our own backlog.
pub(super) const MAX_STRANGERS: usize = 16;
/// Ranks that are no later than this count as running.
const PROMPT: Duration = Duration::from_millis(15);
/// With such queues, the news of a death sets off early.
const QUEUED: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Throttle {
    outlet: Outlet,
    first_peer_bytes: usize,
    ranks_on_host: usize,
    /// The bulk of rounds and repairs that is held or not yet acknowledged, and its share of the budget.
    kept_bytes: usize,
    flight_bytes: usize,
    /// The peers with held messages and room for them, and what is held for those.
    turns: VecDeque<Rank>,
    ready_bytes: usize,
    /// How many peers have held messages.
    waiting: usize,
    /// Peers whose links are crowded, and when they may be sent more.
    resting: BTreeSet<(Time, Rank)>,
    /// How long the last frame waited, and the shortest round trip to any other host.
    last_wait: Duration,
    best_trip: Duration,
    /// When a trip last ended with both ranks running.
    prompt_at: Time,
    pub absence: Absence,
    pub inflow: Inflow,
}

impl Throttle {
    pub fn new(flight_bytes: usize) -> Throttle {
        Throttle {
            outlet: Outlet::new(),
            ranks_on_host: 1,
            flight_bytes,
            first_peer_bytes: PACKET_BYTES,
            best_trip: Duration::MAX,
            ..Throttle::default()
        }
    }

    /// What has been measured outlasts a roster.
    pub fn share_link(&mut self, ranks_on_host: usize, ranks: usize) {
        self.ranks_on_host = ranks_on_host;
        self.first_peer_bytes = (FIRST_BYTES / ranks).max(PACKET_BYTES);
        self.outlet.share_link(ranks_on_host);
    }

    fn window_bytes(&self) -> usize {
        (READY.0 / self.ranks_on_host + (self.outlet.bytes_per_s * READY.1) as usize).min(self.flight_bytes)
    }

    /// On a slower link the budget's share would be on its way to many peers at once, and overflow their queues.
    fn most_kept_bytes(&self) -> usize {
        let bytes = if self.outlet.is_ample() { usize::MAX } else { 2 * self.outlet.window_bytes };
        bytes.clamp(self.window_bytes(), self.flight_bytes)
    }

    /// Bulk has come from another host.
    pub fn received(&mut self, now: Time, bytes: usize) {
        self.inflow.add(now, HEADER_BYTES + bytes, self.ranks_on_host, self.absence.before(now));
        if self.inflow.is_brisk {
            self.outlet.skip_slow_start();
        }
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

    fn enlist(&mut self, now: Time, rank: Rank, backlog: &mut Backlog) {
        if backlog.held.is_empty() || backlog.has_turn || !backlog.has_room() {
            return;
        }
        if now < backlog.window.rests_until {
            self.resting.insert((backlog.window.rests_until, rank));
        } else {
            backlog.has_turn = true;
            self.ready_bytes += backlog.held_bytes;
            self.turns.push_back(rank);
        }
    }

    fn end_turn(&mut self, backlog: &mut Backlog) {
        if std::mem::take(&mut backlog.has_turn) {
            self.ready_bytes -= backlog.held_bytes;
        }
    }

    /// Takes in the header of a frame, before `peer` drops what it acknowledges.
    pub fn acknowledged(&mut self, now: Time, peer: &mut Peer, header: &Header) {
        let [control, bulk] = [0, 1].map(|lane| peer.streams[lane].covered_by(header.acks[lane]));
        let (backlog, own_absence) = (&mut peer.backlog, self.absence.before(now));
        let absence = header.absence + own_absence;
        let mut frames = control.chain(bulk).peekable();
        while let Some(frame) = frames.next() {
            let Timing { at: sent_at, due, place, in_flight, is_eager, is_first, is_reply } = frame.timing;
            let took = now.saturating_sub(sent_at);
            let direct = backlog.path.trip(sent_at, header.clock_ms).min(took);
            self.best_trip = self.best_trip.min(direct);
            if frame.paced > 0 {
                self.outlet.drain(now, own_absence);
                self.outlet.arrived(place);
                backlog.in_flight -= frame.paced;
                self.kept_bytes -= if is_reply { 0 } else { frame.payload.len() };
            }
            let wait = direct.saturating_sub(self.best_trip + absence + due.saturating_sub(sent_at));
            let is_measured = is_eager || (frame.paced > 0 && wait > OVERLONG);
            if is_measured && (!is_first || took <= 2 * self.outlet.queue_time()) {
                let pair = Some(header.pair).filter(|pair| pair.0 > 0 && frames.peek().is_none());
                let trip = Trip { sent_at, took, best: self.best_trip, wait, pair };
                backlog.window.judge(now, trip, in_flight, header.inflow, &self.outlet);
                // An absence is only an upper bound, so one absent peer must not excuse a queue that the others show.
                self.prompt_at = if absence <= PROMPT { now } else { self.prompt_at };
                if absence <= PROMPT || self.prompt_at <= sent_at {
                    self.outlet.judge(now, header.from.0, place, trip);
                    self.last_wait = wait;
                }
            }
        }
        if header.is_brisk {
            backlog.window.open(BRISK_BYTES);
        }
        self.enlist(now, header.from.0, backlog);
    }

    pub fn forget(&mut self, rank: Rank, peer: &mut Peer) {
        self.turns.retain(|&other| other != rank);
        self.end_turn(&mut peer.backlog);
        self.waiting -= usize::from(!peer.backlog.held.is_empty());
        let sent = peer.streams[Lane::Bulk as usize].unacked.iter();
        let sent = sent.filter(|frame| frame.paced > 0 && !frame.timing.is_reply);
        self.kept_bytes -= peer.backlog.held_bytes + sent.map(|frame| frame.payload.len()).sum::<usize>();
    }
}

impl Channels {
    /// How much more bulk the links to other hosts can take. If any, the next message may be of any size.
    ///
    /// What waits for a slow peer counts only against the budget.
    pub fn room_bytes(&self) -> usize {
        let Throttle { kept_bytes, ready_bytes, .. } = self.throttle;
        let room = (self.window_bytes() / 2)
            .saturating_sub(ready_bytes)
            .min(self.throttle.most_kept_bytes().saturating_sub(kept_bytes));
        if self.strangers.len() < MAX_STRANGERS { room } else { 0 }
    }

    /// How much keeps this rank's part of the link busy.
    pub fn window_bytes(&self) -> usize {
        self.throttle.window_bytes()
    }

    /// Whether the links to other hosts take data as fast as a core can encode it, once that has been measured.
    pub fn is_fast(&self) -> Option<bool> {
        self.throttle.outlet.is_fast()
    }

    /// Whether bulk that has been sent still waits for this host's own link.
    pub fn is_sending(&self) -> bool {
        !self.throttle.turns.is_empty()
    }

    /// Whether a message from `rank` that had begun to arrive `by` then is still arriving.
    pub fn is_still_receiving(&self, rank: Rank, by: Time) -> bool {
        self.peers.get(&rank).is_some_and(|peer| peer.backlog.is_still_receiving(by))
    }

    /// Sends bulk to another host when the windows allow.
    pub(super) fn hold(&mut self, now: Time, to: Rank, payload: Bytes, is_reply: bool) {
        if self.open(to).is_some_and(|peer| peer.came_from.is_none()) {
            self.strangers.insert(to);
        }
        let (Some(peer), throttle) = (self.peers.get_mut(&to), &mut self.throttle) else { return };
        let (backlog, bytes) = (&mut peer.backlog, if is_reply { 0 } else { payload.len() });
        backlog.window.open(throttle.first_peer_bytes);
        throttle.waiting += usize::from(backlog.held.is_empty());
        throttle.kept_bytes += bytes;
        throttle.ready_bytes += if backlog.has_turn { bytes } else { 0 };
        backlog.held_bytes += bytes;
        backlog.held.push_back((payload, is_reply));
        throttle.enlist(now, to, backlog);
        self.release(now);
    }

    /// Sends as much of what is held as the windows allow.
    pub(super) fn release(&mut self, now: Time) {
        let throttle = &mut self.throttle;
        while let Some(&(_, rank)) = throttle.resting.first().filter(|(at, _)| *at <= now) {
            throttle.resting.pop_first();
            self.peers.entry(rank).and_modify(|peer| throttle.enlist(now, rank, &mut peer.backlog));
        }
        if throttle.turns.is_empty() {
            return;
        }
        throttle.outlet.drain(now, throttle.absence.before(now));
        while self.throttle.outlet.has_room()
            && let Some(to) = self.throttle.turns.pop_front()
        {
            self.take_turn(now, to);
        }
    }

    /// Sends all that is held for a rank of this host, as it is before there is a roster, so that other bulk can follow.
    pub(super) fn flush(&mut self, now: Time, to: Rank) {
        while self.throttle.waiting > 0 && self.peers.get(&to).is_some_and(|it| !it.backlog.held.is_empty()) {
            self.throttle.turns.retain(|&other| other != to);
            self.take_turn(now, to);
        }
    }

    /// Sends the next message for `to`, or a fragment of it.
    fn take_turn(&mut self, now: Time, to: Rank) {
        let (Some(peer), throttle) = (self.peers.get_mut(&to), &mut self.throttle) else { return };
        let backlog = &mut peer.backlog;
        throttle.end_turn(backlog);
        let Some((mut payload, is_reply)) = backlog.held.pop_front() else { return };
        let (window, outlet) = (&backlog.window, &mut throttle.outlet);
        let is_late = window.wants_pair() || outlet.wants_pair(now);
        let has_queued = outlet.has_queued || window.has_narrowed;
        let short = if has_queued || backlog.is_cut { LEAST_BYTES } else { SHORT_BYTES };
        let half = (window.bytes / 2).max(window.bytes.clamp(LEAST_BYTES, PACKET_BYTES));
        let whole = outlet.frame_bytes().min(half.max(window.bytes.saturating_sub(backlog.in_flight)));
        let whole = if backlog.is_cut { whole.min(MOST_FRAGMENT_BYTES) } else { whole };
        let has_more = payload.len() > whole.max(short);
        if has_more {
            let fragments = payload.len().div_ceil(whole.min(half).min(MOST_FRAGMENT_BYTES));
            backlog.held.push_front((payload.split_off(payload.len().div_ceil(fragments)), is_reply));
        }
        backlog.is_cut = has_more;
        backlog.held_bytes -= if is_reply { 0 } else { payload.len() };
        throttle.waiting -= usize::from(backlog.held.is_empty());
        let is_pair = is_late && payload.len() >= LEAST_BYTES / 2;
        if is_pair {
            let first = payload.split_to(payload.len() / 2);
            self.send_fragment(now, to, Unacked::of(now, first, [true, false]), is_reply, false);
        }
        self.send_fragment(now, to, Unacked::of(now, payload, [has_more, is_pair]), is_reply, true);
        self.avoid_suspects(now, to);
    }

    fn send_fragment(&mut self, now: Time, to: Rank, mut frame: Unacked, is_reply: bool, ends_turn: bool) {
        let (Some(peer), throttle) = (self.peers.get_mut(&to), &mut self.throttle) else { return };
        let (backlog, is_first) = (&mut peer.backlog, peer.came_from.is_none());
        frame.paced = HEADER_BYTES + frame.payload.len();
        backlog.in_flight += frame.paced;
        let is_filling =
            backlog.in_flight >= backlog.window.bytes / if backlog.held.is_empty() { 1 } else { 3 };
        // On a link that is never full, the budget is the only window, and must turn over quickly.
        let eighths = if throttle.outlet.has_queued { 5 } else { 1 };
        let is_short_of_room =
            throttle.kept_bytes - throttle.ready_bytes > throttle.most_kept_bytes() / 8 * eighths;
        let mut is_eager = is_first || frame.is_second || is_filling || is_short_of_room || is_reply;
        let place = throttle.outlet.send(now, frame.paced, &mut is_eager);
        is_eager &= ends_turn;
        let due = now + self.timeouts.patience(is_eager, frame.payload.len());
        let in_flight = backlog.in_flight;
        frame.timing = Timing { at: now, due, place, in_flight, is_eager, is_first, is_reply };
        if ends_turn {
            throttle.enlist(now, to, backlog);
        }
        let (payload, sum) = (frame.payload.clone(), frame.sum);
        let (number, way) = (peer.push(Lane::Bulk, frame), peer.way);
        self.emit(to, way, (Kind::Bulk, number, is_eager), payload, sum);
        self.look_by(due + self.timeouts.probe);
    }
}

impl Unacked {
    pub fn of(now: Time, payload: Bytes, [has_more, is_second]: [bool; 2]) -> Unacked {
        Unacked { sum: checksum(&payload), payload, paced: 0, has_more, is_second, timing: Timing::at(now) }
    }
}
