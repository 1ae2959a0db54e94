//! One end of the channel to one incarnation of one rank.

mod probes;

pub(super) use probes::{Echo, Marks};

use super::backlog::{Backlog, Timing};
use super::frame::{Kind, Way};
use super::probation::{Owed, Probation};
use super::race::{Comeback, Race};
use super::timeouts::Timeouts;
use super::window::PACKET_BYTES;
use bytes::Bytes;
use coscatter_base::{Incarnation, Rank, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// The two orders in which messages travel. Control overtakes bulk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Small messages, which never wait for data.
    Control,
    /// Writes and blocks.
    Bulk,
    /// The control lane, for a message that is soon answered by another. Its acknowledgement waits for that, so a loss shows later.
    Unhurried,
}

impl Lane {
    pub(super) const BOTH: [Lane; 2] = [Lane::Control, Lane::Bulk];

    pub(super) fn kind(self) -> Kind {
        if self == Lane::Control { Kind::Control } else { Kind::Bulk }
    }
}

/// How a peer is answering.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    /// It has answered all that it should have.
    Well,
    /// An answer is late.
    Slow,
    /// It has not answered for the whole timeout, by any way.
    Silent,
    /// Nobody listens at its address, and no detour finds it.
    Gone,
}

pub(super) struct Unacked {
    pub payload: Bytes,
    pub sum: u32,
    /// The bytes for which the pacer has been charged.
    pub paced: usize,
    /// It is a fragment, and not the last of its message.
    pub has_more: bool,
    pub timing: Timing,
}

#[derive(Default)]
pub(super) struct Stream {
    /// The number of the first frame in `unacked`.
    pub acked: u32,
    pub unacked: VecDeque<Unacked>,
    pub unacked_bytes: usize,
    /// When `unacked` last began or moved, or later if its frames are unhurried.
    pub moved_at: Time,
    /// How many of the first frames in `unacked` have also been sent by other ways.
    pub hedged: usize,
    /// The number of the next frame to accept.
    pub expected: u32,
}

impl Stream {
    /// The frames that `ack` is the first to acknowledge.
    pub fn covered_by(&self, ack: u32) -> impl Iterator<Item = &Unacked> + Clone {
        let count = ack.wrapping_sub(self.acked) as usize;
        self.unacked.iter().take(if count <= self.unacked.len() { count } else { 0 })
    }

    /// From when an answer to one of its frames is due, but no sooner than `now`.
    fn due_at(&self, now: Time) -> Option<Time> {
        let mut times = self.unacked.iter().map(|frame| frame.timing.patient_until);
        if times.clone().any(|at| at <= now) { Some(now) } else { times.next() }
    }

    fn next_number(&self) -> u32 {
        self.acked.wrapping_add(self.unacked.len() as u32)
    }
}

pub(super) struct Peer {
    pub incarnation: Incarnation,
    pub streams: [Stream; 2],
    pub backlog: Backlog,
    /// The way that our frames take, and the one that its frames last took.
    pub way: Way,
    pub came_by: Way,
    /// The neighbour that last handed us a frame of this peer's.
    pub came_from: Option<Rank>,
    pub heard_at: Time,
    pub ack_at: Option<Time>,
    /// Since when we have been waiting for a sign that our frames arrive. With only unhurried ones, that may be yet to come.
    quiet_since: Option<Time>,
    refused_since: Option<Time>,
    /// It was a process of our own host, and has ended.
    pub is_dead: bool,
    /// When the peer was last known to be there, however slow its way: by an answer on another, or by its vote.
    seen_at: Option<Time>,
    pub probation: Probation,
    pub race: Race,
    comeback: Comeback,
    /// The most that long frames on their way have ever come to.
    most_bytes: usize,
    /// A link on the way has broken, and no probe has been echoed since.
    shaken: bool,
    /// The first relay on the way is gone or silent, and no probe has been echoed since.
    relay_lost: bool,
    /// When the last probe and the last trial were sent.
    probed_at: Option<Time>,
    tried_at: Time,
    /// The probes since the last echo that counted, and how many of them also looked for a detour.
    pub probes: u32,
    pub searches: u32,
    /// The pivot of the last frame that it sent by a detour, which may be the only one that reaches both.
    pub lead: Option<Rank>,
    rewinds: u32,
    /// When an echo last showed that frames were lost.
    lost_at: Option<Time>,
}

impl Peer {
    pub fn new(incarnation: Incarnation) -> Peer {
        Peer {
            incarnation,
            streams: Default::default(),
            backlog: Backlog::default(),
            way: Way::Usual,
            came_by: Way::Usual,
            came_from: None,
            heard_at: Time::ZERO,
            ack_at: None,
            quiet_since: None,
            refused_since: None,
            is_dead: false,
            seen_at: None,
            probation: Probation::default(),
            race: Race::default(),
            comeback: Comeback::default(),
            most_bytes: 0,
            shaken: false,
            relay_lost: false,
            probed_at: None,
            tried_at: Time::ZERO,
            probes: 0,
            searches: 0,
            lead: None,
            rewinds: 0,
            lost_at: None,
        }
    }

    fn is_waiting(&self) -> bool {
        self.shaken || self.streams.iter().any(|stream| !stream.unacked.is_empty())
    }

    /// Whether the passing of time alone can make anything due. Among many hosts, few peers have any.
    pub fn has_timers(&self) -> bool {
        let timers =
            [self.ack_at, self.quiet_since, self.refused_since, self.race.trial_at, self.probation.began()];
        self.is_waiting() || timers.iter().any(Option::is_some)
    }

    fn expect_answer(&mut self, from: Time) {
        self.quiet_since = Some(self.quiet_since.map_or(from, |since| since.min(from)));
    }

    /// Our frames have been shown to arrive, so the wait for the others begins afresh.
    fn restart_wait(&mut self, now: Time, timeouts: &Timeouts) {
        let due = self.streams.iter().filter_map(|stream| stream.due_at(now));
        self.quiet_since = due.chain(self.shaken.then_some(now)).min();
        // A way that keeps losing packets, or long frames, is still being raced.
        if self.probation.began().is_none() && !self.is_lossy(now, timeouts) {
            self.race.call_off();
        }
    }

    /// Keeps a frame until it is acknowledged, and gives its number.
    pub fn push(&mut self, now: Time, lane: Lane, frame: Unacked) -> u32 {
        let due_at = frame.timing.patient_until.max(now);
        self.expect_answer(due_at);
        let stream = &mut self.streams[lane as usize];
        let number = stream.next_number();
        stream.moved_at = if stream.unacked.is_empty() { due_at } else { stream.moved_at.min(due_at) };
        stream.unacked_bytes += frame.payload.len();
        stream.unacked.push_back(frame);
        self.most_bytes = self.most_bytes.max(self.long_bytes(usize::MAX));
        number
    }

    /// Takes in the acknowledgements of a frame, and gives the paced bytes that they free.
    ///
    /// A wait for them `is_excused` by an absence at either end, which no other way would avoid.
    pub fn acknowledge(&mut self, now: Time, acks: [u32; 2], is_excused: bool, timeouts: &Timeouts) -> usize {
        let (mut freed, mut moved, mut bytes) = (0, false, 0);
        (self.refused_since, self.heard_at) = (None, now);
        for (stream, ack) in self.streams.iter_mut().zip(acks) {
            let count = ack.wrapping_sub(stream.acked) as usize;
            if (1..=stream.unacked.len()).contains(&count) {
                for frame in stream.unacked.drain(..count) {
                    freed += frame.paced;
                    bytes += frame.payload.len();
                    stream.unacked_bytes -= frame.payload.len();
                }
                // A hedged frame may have arrived by any way, so it says nothing for the present one.
                if count <= stream.hedged {
                    self.seen_at = Some(now);
                }
                moved |= count > stream.hedged;
                (stream.acked, stream.moved_at) = (ack, stream.due_at(now).unwrap_or(now));
                stream.hedged = stream.hedged.saturating_sub(count);
            }
        }
        if freed > 0 || bytes > PACKET_BYTES || self.long_bytes(usize::MAX) == 0 {
            self.probation.settle(Owed::Ours);
        }
        if moved {
            if !is_excused {
                self.race.note_spell(now, self.quiet_for(now), timeouts.detour);
            }
            self.restart_wait(now, timeouts);
        }
        self.quiet_since = self.quiet_since.filter(|_| self.is_waiting());
        freed
    }

    /// Whether this is the next frame of its lane. Duplicates, and frames after a gap, are not.
    pub fn accept(&mut self, lane: Lane, number: u32, bytes: usize) -> bool {
        let stream = &mut self.streams[lane as usize];
        let next = number == stream.expected;
        stream.expected = stream.expected.wrapping_add(next.into());
        if next && (lane == Lane::Bulk || bytes > PACKET_BYTES) {
            self.probation.settle(Owed::Theirs);
        }
        next
    }

    /// A link on the way broke. If it was `refused`, it was the one to the peer itself.
    pub fn shake(&mut self, now: Time, refused: bool) {
        self.expect_answer(now);
        if !self.shaken || (refused && self.refused_since.is_none()) {
            self.probed_at = self.probed_at.filter(|&at| !refused && now < at + Duration::from_millis(20));
        }
        self.shaken = true;
        if refused {
            self.refused_since.get_or_insert(now);
        }
    }

    /// Has a peer that refuses dials count as gone so much earlier.
    pub fn hasten_refusal(&mut self, by: Duration) {
        self.refused_since = self.refused_since.map(|since| since.saturating_sub(by));
    }

    /// The first relay on the way is lost, so there is no point in waiting before other ways are tried.
    pub fn lose_relay(&mut self, now: Time) {
        self.shake(now, false);
        if !std::mem::replace(&mut self.relay_lost, true) {
            self.probed_at = None;
        }
    }

    /// How long the present way has owed a sign that our frames arrive.
    pub fn quiet_for(&self, now: Time) -> Duration {
        self.quiet_since.map_or(Duration::ZERO, |since| now.saturating_sub(since))
    }

    pub fn health(&self, now: Time, timeouts: &Timeouts) -> Health {
        let lasted =
            |since: Option<Time>, limit| since.is_some_and(|since| now.saturating_sub(since) >= limit);
        if !self.way.is_detour() && lasted(self.refused_since, timeouts.refusal) {
            Health::Gone
        } else if self.silent_at(timeouts).is_some_and(|at| now >= at) {
            Health::Silent
        } else if lasted(self.quiet_since, timeouts.probe)
            || self.probation.has_lasted(now, timeouts.detour)
            || (!self.way.is_detour() && self.refused_since.is_some())
        {
            Health::Slow
        } else {
            Health::Well
        }
    }

    /// Since when there has been no sign of the peer by any way, if one is due.
    fn unheard_since(&self) -> Option<Time> {
        self.quiet_since.map(|since| since.max(self.seen_at.unwrap_or(since)))
    }

    /// The same, but once a trial is overdue, short frames are no sign.
    pub fn unanswered_since(&self, now: Time, timeouts: &Timeouts) -> Option<Time> {
        let overdue = self.probation.since().filter(|_| self.probation.has_lasted(now, timeouts.detour));
        self.unheard_since().into_iter().chain(overdue).min()
    }

    /// When the peer will count as silent, if it stays as it is.
    pub fn silent_at(&self, timeouts: &Timeouts) -> Option<Time> {
        self.unanswered_since(Time::MAX, timeouts).map(|since| since.saturating_add(timeouts.silence))
    }

    /// Whether it counts as silent for want of a trial.
    pub fn has_failed_probation(&self, now: Time, timeouts: &Timeouts) -> bool {
        self.probation.since().is_some_and(|since| now >= since.saturating_add(timeouts.silence))
    }

    /// Whether nothing but an exam speaks against it.
    pub fn fails_only_exam(&self, now: Time, timeouts: &Timeouts) -> bool {
        self.probation.is_in_exam() && !self.probation.has_witnessed(now, timeouts.silence)
    }

    /// Whether it refuses to be dialled, or has owed an answer for `wait`.
    pub fn fails_to_answer(&self, now: Time, wait: Duration, timeouts: &Timeouts) -> bool {
        (self.refused_since.is_some() && !self.way.is_detour())
            || self.unanswered_since(now, timeouts).is_some_and(|since| now >= since + wait)
    }

    /// When the peer will count as gone, if it stays as it is.
    pub fn gone_at(&self, timeouts: &Timeouts) -> Option<Time> {
        self.refused_since.map(|since| since + timeouts.refusal)
    }

    /// We were not running for this long, so the peer is not to blame for it.
    pub fn excuse(&mut self, now: Time, absence: Duration) {
        for since in [&mut self.quiet_since, &mut self.refused_since].into_iter().flatten() {
            *since = (*since + absence).min(now.max(*since));
        }
        self.probation.put_off(|debt| now.min(debt.since + absence));
    }

    /// Counts silence from `earliest` at most, and asks the peer again at once if that changes anything.
    ///
    /// Its way still counts as quiet: rounds that commit without this channel must not put off its detour.
    pub fn reprieve(&mut self, earliest: Time) {
        self.probation.put_off(|_| earliest);
        if self.quiet_since.is_some_and(|since| since < earliest) && self.seen_at < Some(earliest) {
            (self.seen_at, self.probed_at) = (Some(earliest), None);
        }
    }

    /// Its host's link holds frames for so long, so its silence begins that much later.
    pub fn allow_for(&mut self, now: Time, wait: Duration) {
        self.seen_at = self.seen_at.max(self.quiet_since.map(|since| now.min(since + wait)));
        self.probation.allow_for(now, wait);
    }

    pub fn paced_bytes(&self) -> usize {
        let sent = self.streams.iter().flat_map(|stream| &stream.unacked).map(|frame| frame.paced);
        sent.sum::<usize>() + self.backlog.held_bytes()
    }
}
