//! Keeps a slow link's queue short, so that votes, outcomes and signs of life do not wait behind bulk data.
//!
//! A control frame overtakes bulk in this process, but not in a socket or a switch. So bulk waits here, and only what the
//! link delivers in [`QUEUE_TIME`] is on the wire: a delay-based window, as in FAST TCP (Wei, Jin, Low and Hegde, 2006).
//! Messages are cut into fragments to fit it, since a single one can take a slow link half a second.
//!
//! Once the limit reaches the pacer's fixed amount, the link is fast enough for the pacer alone, and nothing waits here.
//!
//! Invariant: the fragments of a message follow each other in their lane.

use super::Channels;
use super::frame::{HEADER_BYTES, Kind, MAX_PAYLOAD_BYTES};
use super::peer::{Lane, Peer, Unacked};
use crate::model::codec::checksum;
use crate::model::{Rank, Time};
use bytes::Bytes;
use std::collections::VecDeque;
use std::time::Duration;

/// What queues may add to a round trip. News of a death has under a second for about eight hops.
const QUEUE_TIME: Duration = Duration::from_millis(25);
/// A host's link that carries this much is ample, and stays so for a while. Its queues seldom reach their longer time,
/// and shorter ones would leave it idle whenever hosts happen to send to the same one.
const AMPLE_BYTES_PER_S: f64 = 2.5e6;
const AMPLE_FOR: Duration = Duration::from_millis(500);
const AMPLE_QUEUE_TIME: Duration = Duration::from_millis(250);
/// In a shorter time, a burst that a shaper lets through could make a link look ample.
const LEAST_RATE_TIME: Duration = Duration::from_millis(40);
/// The limit of all the ranks of a host together before anything has been measured, and the most that inflow raises it to.
const FIRST_HOST_BYTES: [usize; 2] = [16 << 10, 256 << 10];
/// Added to every limit, which makes the shares of the ranks on one link equal.
const LEAST_BYTES: usize = 2 << 10;
/// So many fragments make up the limit, but none is shorter than a packet.
const FRAGMENTS: usize = 4;
const LEAST_FRAGMENT_BYTES: usize = 1280;
/// What a peer has on the wire stops counting after this long without progress, so a dead one holds up the others only briefly.
const WRITTEN_OFF: Duration = Duration::from_millis(300);

/// Fewer round trips to a peer may all have met a queue.
const DISTANT_TRIPS: u32 = 16;
/// The most frames of one round trip that are judged.
const MOST_SAMPLES: usize = 64;

/// How a frame was sent.
#[derive(Clone, Copy, Default)]
pub(super) struct Timing {
    pub at: Time,
    /// How much bulk was on the wire with it, if it was to be acknowledged at once.
    pub on_wire: Option<usize>,
    /// The running total of the bulk that had come from other hosts.
    pub received: usize,
}

/// One peer's part.
#[derive(Default)]
pub(super) struct Backlog {
    /// What is left of each message, and whether its acknowledgement is needed soon.
    held: VecDeque<(Bytes, bool)>,
    /// A part of the first has been sent.
    is_cut: bool,
    on_wire: usize,
    is_written_off: bool,
    has_turn: bool,
    /// Its shortest round trip, and how many have been seen.
    best_trip: Duration,
    trips: u32,
    /// How many messages there have been, and how many of them have arrived whole.
    given: u32,
    pub arrived: u32,
    /// The fragments that have come of the peer's own next message.
    partial: Vec<u8>,
}

impl Backlog {
    pub fn held_bytes(&self) -> usize {
        self.held.iter().map(|(rest, _)| HEADER_BYTES + rest.len()).sum()
    }

    /// Takes in the next frame of the bulk lane, and gives the message that it completes.
    pub fn reassemble(&mut self, payload: Bytes, has_more: bool) -> Option<Bytes> {
        if self.partial.is_empty() && !has_more {
            return Some(payload);
        }
        // No sender makes a longer one. It is cut short, and its reader refuses it.
        if self.partial.len() + payload.len() <= MAX_PAYLOAD_BYTES {
            self.partial.reserve_exact(payload.len());
            self.partial.extend_from_slice(&payload);
        }
        (!has_more).then(|| std::mem::take(&mut self.partial).into())
    }
}

#[derive(Default)]
pub(super) struct Throttle {
    limit: usize,
    /// The limit that stands for none.
    open_bytes: usize,
    ranks_on_host: usize,
    on_wire: usize,
    /// The peers with held messages, which take turns.
    turns: VecDeque<Rank>,
    /// The shortest round trip to any other host, and the latest.
    best_trip: Duration,
    last_trip: Duration,
    /// Since when frames are being judged, and the limit that each calls for.
    period: Time,
    samples: Vec<usize>,
    ample_until: Time,
    /// When bulk was last acknowledged, and how many frames since the last release.
    heard_at: Time,
    lump: usize,
    received: usize,
    /// Until the limit first falls: since when inflow is being added up, and its sum.
    intake: Option<(Time, usize)>,
}

impl Throttle {
    pub fn new() -> Throttle {
        Throttle {
            ranks_on_host: 1,
            best_trip: Duration::MAX,
            intake: Some((Time::ZERO, 0)),
            ..Throttle::default()
        }
    }

    /// What has been measured outlasts a roster.
    pub fn share_link(&mut self, ranks_on_host: usize, open_bytes: usize) {
        (self.ranks_on_host, self.open_bytes) = (ranks_on_host, open_bytes);
        self.set_limit(self.limit.max(FIRST_HOST_BYTES[0] / ranks_on_host).max(LEAST_BYTES));
    }

    fn set_limit(&mut self, bytes: usize) {
        self.limit = bytes.min(self.open_bytes);
    }

    fn is_open(&self) -> bool {
        self.limit >= self.open_bytes
    }

    fn fragment_bytes(&self) -> usize {
        (self.limit / FRAGMENTS).max(LEAST_FRAGMENT_BYTES)
    }

    /// Bulk has come from another host. At first the link is taken to carry as much outwards, which spares a fast one a slow start.
    pub fn received(&mut self, now: Time, bytes: usize) {
        self.received = self.received.wrapping_add(bytes);
        let Some((since, sum)) = self.intake else { return };
        let (since, sum) = if now < since + QUEUE_TIME { (since, sum + bytes) } else { (now, bytes) };
        self.intake = Some((since, sum));
        self.set_limit(self.limit.max(sum.min(FIRST_HOST_BYTES[1] / self.ranks_on_host)));
    }

    /// Whether news would now wait behind bulk for longer than it should.
    pub fn is_queued(&self) -> bool {
        self.on_wire > 0 && self.last_trip > self.best_trip.saturating_add(QUEUE_TIME / 2)
    }

    fn has_room(&self) -> bool {
        self.is_open() || self.on_wire < self.limit
    }

    pub fn can_release(&self) -> bool {
        self.has_room() && !self.turns.is_empty()
    }

    fn enlist(&mut self, rank: Rank, backlog: &mut Backlog) {
        if !backlog.held.is_empty() && !std::mem::replace(&mut backlog.has_turn, true) {
            self.turns.push_back(rank);
        }
    }

    /// Takes in the acknowledgements of a frame from `rank`, before `peer` drops what they cover.
    pub fn acknowledged(&mut self, now: Time, rank: Rank, is_far: bool, peer: &mut Peer, acks: [u32; 2]) {
        let [control, bulk] = [0, 1].map(|lane| peer.streams[lane].covered_by(acks[lane]));
        for frame in control.chain(bulk.clone()).filter(|_| is_far) {
            let (trip, Backlog { best_trip, trips, .. }) =
                (now.saturating_sub(frame.timing.at), &mut peer.backlog);
            self.best_trip = self.best_trip.min(trip);
            (*best_trip, *trips) =
                (if *trips == 0 { trip } else { trip.min(*best_trip) }, trips.saturating_add(1));
        }
        let backlog = &mut peer.backlog;
        for frame in bulk.filter(|frame| frame.paced > 0) {
            if std::mem::take(&mut backlog.is_written_off) {
                self.on_wire += backlog.on_wire;
                self.enlist(rank, backlog);
            }
            (self.on_wire, backlog.on_wire) = (self.on_wire - frame.paced, backlog.on_wire - frame.paced);
            backlog.arrived = backlog.arrived.wrapping_add(u32::from(!frame.has_more));
            (self.heard_at, self.lump) = (now, self.lump + 1);
            // A peer that has never been much quicker than the longest queue allowed is far away, and less on the wire would not help.
            let distance = backlog.best_trip.saturating_sub(self.best_trip);
            let is_far_away = backlog.trips >= DISTANT_TRIPS && distance > AMPLE_QUEUE_TIME / 2;
            self.judge(now, frame.timing, if is_far_away { distance } else { Duration::ZERO });
        }
    }

    /// Sets the limit once in a round trip. On a slow link most frames must be in time, since the queue may be a receiver's.
    /// On any other the best frame decides: a queue on the link delays them all, and a busy peer only its own.
    fn judge(&mut self, now: Time, Timing { at, on_wire, received }: Timing, distance: Duration) {
        let Some(on_wire) = on_wire else { return };
        self.last_trip = now.saturating_sub(at);
        // Inflow counts too, or a host whose acknowledgements wait behind it would take its link for slow, and fall behind.
        let flow = self.received.wrapping_sub(received).max(on_wire) as f64 * self.ranks_on_host as f64;
        if flow >= AMPLE_BYTES_PER_S * self.last_trip.max(LEAST_RATE_TIME).as_secs_f64() {
            self.ample_until = now + AMPLE_FOR;
        }
        let is_ample = now < self.ample_until;
        // No trip to another host may have been measured, if this peer no longer counts as far.
        let queue_time = if is_ample { AMPLE_QUEUE_TIME } else { QUEUE_TIME };
        let allowed = self.best_trip.saturating_add(distance + queue_time);
        let factor = allowed.div_duration_f64(self.last_trip);
        let fitting = LEAST_BYTES + (on_wire as f64 * factor.min(2.0)) as usize;
        if factor >= if is_ample { 1.0 } else { 8.0 } {
            self.set_limit(self.limit.max(fitting));
        }
        if self.samples.len() < MOST_SAMPLES {
            self.samples.push(if factor >= 1.0 { self.limit.max(fitting) } else { fitting });
        }
        if at >= self.period {
            self.samples.sort_unstable();
            let (before, count) = (self.limit, self.samples.len());
            self.set_limit(self.samples[if is_ample || self.is_open() { count - 1 } else { count * 3 / 10 }]);
            self.intake.take_if(|_| self.limit < before);
            self.begin_period(now);
        }
    }

    fn begin_period(&mut self, now: Time) {
        self.samples.clear();
        self.period = now;
    }

    /// Stops counting what `peer` has on the wire, if it has stalled. It is sent no more until that moves.
    pub fn review(&mut self, now: Time, peer: &mut Peer) {
        let (backlog, since) = (&mut peer.backlog, peer.streams[Lane::Bulk as usize].moved_at);
        let patience = WRITTEN_OFF + 2 * self.last_trip.min(WRITTEN_OFF);
        if backlog.on_wire > 0 && !backlog.is_written_off && now >= since + patience {
            self.on_wire -= backlog.on_wire;
            backlog.is_written_off = true;
            // A full link still delivers something. This peer is away, and many more may be.
            if self.heard_at < since && !self.turns.is_empty() {
                self.set_limit(self.limit + backlog.on_wire);
            }
        }
    }

    pub fn forget(&mut self, rank: Rank, backlog: &Backlog) {
        self.on_wire -= if backlog.is_written_off { 0 } else { backlog.on_wire };
        self.turns.retain(|&other| other != rank);
    }
}

impl Channels {
    /// Sends bulk to another host when the limit allows, and gives its number among such messages.
    pub(super) fn hold(&mut self, now: Time, to: Rank, payload: Bytes, eager: bool) -> Option<u32> {
        let peer = self.open(to)?;
        let (number, is_stranger) = (peer.backlog.given, peer.came_from.is_none());
        let is_filling = self.pacer.sent(now, HEADER_BYTES + payload.len());
        let greets = is_stranger && self.strangers.insert(to);
        let backlog = &mut self.peers.get_mut(&to)?.backlog;
        backlog.given = number.wrapping_add(1);
        backlog.held.push_back((payload, eager || is_filling || greets));
        self.throttle.enlist(to, backlog);
        self.release(now);
        Some(number)
    }

    /// Sends as much of what is held as the limit allows.
    pub(super) fn release(&mut self, now: Time) {
        let throttle = &mut self.throttle;
        // A slow link delivers frame by frame. If all came at once, it was a process that waited, and the link is idle.
        if std::mem::take(&mut throttle.lump) >= FRAGMENTS && throttle.on_wire == 0 && throttle.can_release()
        {
            throttle.set_limit(2 * throttle.limit);
            throttle.begin_period(now);
        }
        while let Some(to) = self.next_turn() {
            self.send_fragment(now, to);
        }
        if !self.throttle.turns.is_empty() {
            self.look_by(now + WRITTEN_OFF / 4);
        }
    }

    /// A peer that owes nothing may pass the limit by a fragment. Otherwise one that is slow to answer could hold up all.
    fn next_turn(&mut self) -> Option<Rank> {
        let (throttle, peers) = (&mut self.throttle, &self.peers);
        let owes_nothing = |rank| peers.get(rank).is_none_or(|peer| peer.backlog.on_wire == 0);
        let at = match throttle.on_wire {
            _ if throttle.has_room() => 0,
            bytes if bytes < throttle.limit + throttle.fragment_bytes() => {
                throttle.turns.iter().position(owes_nothing)?
            }
            _ => return None,
        };
        throttle.turns.remove(at)
    }

    fn send_fragment(&mut self, now: Time, to: Rank) {
        let (Some(peer), throttle) = (self.peers.get_mut(&to), &mut self.throttle) else { return };
        let backlog = &mut peer.backlog;
        backlog.has_turn = false;
        let may_send = !backlog.is_written_off || throttle.is_open();
        let Some((mut payload, eager)) = backlog.held.pop_front_if(|_| may_send) else { return };
        // Short messages stay whole unless the link has shown a queue, so a job's first rounds cost no more frames than later ones.
        let has_no_queue = throttle.intake.is_some() && throttle.last_trip < QUEUE_TIME / 4;
        let is_short = has_no_queue && !backlog.is_cut && payload.len() <= FIRST_HOST_BYTES[0] / 2;
        let most = if is_short { payload.len() } else { throttle.fragment_bytes() };
        let has_more = !throttle.is_open() && payload.len() > most;
        backlog.is_cut = has_more;
        if has_more {
            backlog.held.push_front((payload.split_off(most), eager));
            self.pacer.sent(now, HEADER_BYTES);
        }
        let (paced, sum) = (HEADER_BYTES + payload.len(), checksum(&payload));
        backlog.on_wire += paced;
        throttle.on_wire += if backlog.is_written_off { 0 } else { paced };
        throttle.enlist(to, backlog);
        // A new link's first frames wait for its handshake too, which says nothing about queues.
        let is_filling = throttle.on_wire > throttle.limit / FRAGMENTS;
        let timing = Timing {
            at: now,
            received: throttle.received,
            on_wire: (is_filling && peer.came_from.is_some()).then_some(throttle.on_wire),
        };
        let frame = Unacked { payload: payload.clone(), sum, paced, has_more, timing };
        let (number, way) = (peer.push(now, Lane::Bulk, frame), peer.way);
        self.emit(to, way, (Kind::Bulk, number, eager || is_filling), payload, sum);
        self.look_by(now + self.patience.probe);
        self.avoid_suspects(now, to);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_that_is_judged_before_any_far_trip_is_known_lowers_no_limit() {
        let mut throttle = Throttle::new();
        throttle.share_link(1, 1 << 20);
        let before = throttle.limit;
        throttle.judge(
            Duration::from_millis(1),
            Timing { on_wire: Some(4096), ..Timing::default() },
            Duration::ZERO,
        );
        assert!(throttle.limit >= before);
    }
}
