//! A channel's probes, and what their echoes decide: what is sent again, and by which way.
//!
//! Nothing is sent again on a timer, which would make a full link fuller. A stalled sender sends a
//! probe instead. It travels behind all earlier frames, so what its echo does not acknowledge is lost.

use super::Peer;
use crate::frame::{HEADER_BYTES, Way};
use crate::probation::{Debt, Owed};
use crate::race::{SPELL, Standing, Terms};
use crate::timeouts::Timeouts;
use crate::window::PACKET_BYTES;
use coscatter_base::Time;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// No IP packet is longer.
const MOST_TRIAL_BYTES: usize = 1 << 16;
/// A new rival's trial waits so many of its round trips after the last. Else trials would keep up the queue that they are sent for.
const ROUND_TRIPS_A_TRIAL: u32 = 4;

/// The start of a probe's payload, which its echo brings back. The rest is padding.
#[derive(Serialize, Deserialize)]
pub(crate) struct Marks {
    /// For each lane, the number of the first frame that was sent after the probe.
    sent: [u32; 2],
    rewinds: u32,
    sent_at: Time,
    purpose: Purpose,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Purpose {
    /// To find what was lost, or a way that answers.
    Ask,
    /// The same, while frames that a trial of this length stands for have long been on their way.
    Stuck(u32),
    Trial,
}

/// What is known of a way that is being raced.
#[derive(Clone, Copy)]
enum Failing {
    /// Any way that passes a trial is better.
    Surely,
    /// It may only be losing packets, as perhaps all ways do. A rival must show that it loses fewer.
    Perhaps,
}

/// An echo that has come.
pub(crate) struct Echo {
    pub way: Way,
    pub marks: Marks,
    /// Its length on a link.
    pub bytes: usize,
    /// The mean round trip of this rank's bulk.
    pub usual: Duration,
}

impl Peer {
    /// The length of a trial that stands for the frames on their way, which TCP may put together. Zero if any path takes those.
    pub(super) fn long_bytes(&self, packet_bytes: usize) -> usize {
        let bytes = self.streams.iter().map(|it| it.unacked_bytes + HEADER_BYTES * it.unacked.len()).sum();
        if bytes > PACKET_BYTES { packet_bytes.min(bytes) } else { 0 }
    }

    /// Has the peer owe a trial of so many `bytes`, if any. The silence so far counts, as far as it leaves time for that.
    pub fn put_on_probation(&mut self, now: Time, owed: Owed, bytes: usize, timeouts: &Timeouts) {
        if bytes > 0 {
            let earliest = now.saturating_add(timeouts.trial).saturating_sub(timeouts.silence);
            let unheard = self.unheard_since().filter(|_| !matches!(owed, Owed::Exam));
            let since = unheard.unwrap_or(now).max(earliest).min(now);
            self.probation.begin(owed, Debt { began: now, since, bytes });
        }
    }

    /// Takes in a probe of so many `bytes`. Only their sender notices if long frames fail one way, so its word counts.
    pub fn probed(&mut self, now: Time, marks: &Marks, bytes: usize, timeouts: &Timeouts) {
        let lacks = |lane: usize| (marks.sent[lane].wrapping_sub(self.streams[lane].expected) as i32) > 0;
        match marks.purpose {
            Purpose::Stuck(bytes) if lacks(0) || lacks(1) => {
                self.put_on_probation(now, Owed::Theirs, (bytes as usize).min(MOST_TRIAL_BYTES), timeouts)
            }
            Purpose::Trial if bytes >= self.probation.bytes() => self.probation.settle(Owed::Theirs),
            _ => {}
        }
    }

    /// When the next probe is due.
    pub fn probe_at(&self, now: Time, timeouts: &Timeouts) -> Option<Time> {
        let stalled = self.streams.iter().filter(|stream| !stream.unacked.is_empty());
        // Behind a queue, probes from all senders would only lengthen it.
        let stall = (2 * self.backlog.took).clamp(timeouts.stall, timeouts.detour);
        let stall = stall.min(self.patience(now, timeouts));
        let on_probation = self.probation.began().map(|began| began + timeouts.probe);
        let wanted = stalled.map(|stream| stream.moved_at + stall).chain(on_probation).min();
        let wanted = if self.shaken { Some(Time::ZERO) } else { wanted };
        let hurry = self.shaken && self.probes < 4;
        // Probes are traffic too, and a link that is merely full must be left to drain.
        let usual_gap = (timeouts.probe * (self.probes / 3).clamp(1, 4)).max(timeouts.stall / 2);
        let gap = if hurry { timeouts.probe / 4 } else { usual_gap };
        wanted.map(|at| self.probed_at.map_or(at, |last| at.max(last + gap)))
    }

    pub fn probe(&mut self, now: Time, packet_bytes: usize, timeouts: &Timeouts) -> Marks {
        self.probed_at = Some(now);
        self.probes = self.probes.saturating_add(1);
        let bytes = self.long_bytes(packet_bytes) as u32;
        let is_stuck = bytes > 0 && self.quiet_for(now) >= timeouts.detour;
        Marks { purpose: if is_stuck { Purpose::Stuck(bytes) } else { Purpose::Ask }, ..self.marks(now) }
    }

    /// The marks and the length of a trial of `way`.
    pub fn trial(&mut self, now: Time, way: Way, packet_bytes: usize) -> (Marks, usize) {
        self.tried_at = now;
        let bytes = if self.race.is_challenger(now, way) { 0 } else { self.trial_bytes(way, packet_bytes) };
        (Marks { purpose: Purpose::Trial, ..self.marks(now) }, bytes)
    }

    fn trial_bytes(&self, way: Way, packet_bytes: usize) -> usize {
        if way == Way::Usual && self.way != Way::Usual {
            self.most_bytes.min(packet_bytes).max(self.probation.bytes())
        } else {
            self.long_bytes(packet_bytes).max(self.probation.bytes())
        }
    }

    pub fn marks(&self, now: Time) -> Marks {
        Marks {
            sent: [0, 1].map(|lane| self.streams[lane].next_number()),
            rewinds: self.rewinds,
            sent_at: now,
            purpose: Purpose::Ask,
        }
    }

    /// Whether the present way is known to be closed.
    fn is_barred(&self) -> bool {
        self.relay_lost || (self.refused_since.is_some() && !self.way.is_detour())
    }

    /// How much longer the present way may keep us waiting.
    fn patience(&self, now: Time, timeouts: &Timeouts) -> Duration {
        timeouts.detour.saturating_sub(self.race.own_lag(now)).max(SPELL.min(timeouts.detour))
    }

    /// Whether it has used that up in spells.
    pub(super) fn is_lossy(&self, now: Time, timeouts: &Timeouts) -> bool {
        self.race.own_lag(now) >= timeouts.detour
    }

    /// Whether the present way has delivered nothing for so long that others should be tried.
    pub fn wants_detour(&self, now: Time, timeouts: &Timeouts) -> bool {
        self.is_barred()
            || self.quiet_for(now) >= self.patience(now, timeouts)
            || self.probation.stalled_since().is_some_and(|since| now >= since + timeouts.detour)
    }

    /// A rank that has seen no loss takes any stall for a cut. Another first gives TCP the time for a back-off.
    fn failing(&self, now: Time, timeouts: &Timeouts) -> Failing {
        let back_off = if self.race.has_seen_loss { 2 * timeouts.detour } else { Duration::ZERO };
        let is_cut =
            self.quiet_for(now) >= timeouts.detour + back_off && self.race.is_rivalled(now, back_off);
        // A back-off only delays frames.
        let drops_frames = self.lost_at.is_some_and(|at| now < at + timeouts.silence);
        if is_cut || drops_frames || self.way != Way::Usual { Failing::Surely } else { Failing::Perhaps }
    }

    /// Since when the present way has delivered nothing that counts.
    fn stalled_since(&self) -> Option<Time> {
        self.quiet_since.into_iter().chain(self.probation.stalled_since()).min()
    }

    /// The part of all third hosts that should have been tried by now, if none has answered.
    ///
    /// Most stalls end before a third of the silence. The last host is tried at two thirds, so that its echo comes in time.
    pub fn part_to_search(&self, now: Time, timeouts: &Timeouts) -> f64 {
        let unanswered =
            self.unanswered_since(now, timeouts).map_or(Duration::ZERO, |since| now.saturating_sub(since));
        let thirds = 3.0 * unanswered.div_duration_f64(timeouts.silence);
        if thirds < 3.0 { (thirds - 1.0).clamp(0.0, 1.0) } else { 0.0 }
    }

    /// Whether a link off the rails is worth trying: the relay is lost, or half the timeout has passed.
    pub fn wants_straight(&self, now: Time, timeouts: &Timeouts) -> bool {
        self.relay_lost || self.is_half_silent(now, timeouts)
    }

    /// Takes in an echo, and says which lanes must be sent again.
    pub fn echoed(&mut self, now: Time, echo: &Echo, packet_bytes: usize, timeouts: &Timeouts) -> [bool; 2] {
        let Echo { way, marks, .. } = echo;
        let behind = [0, 1].map(|lane| (marks.sent[lane].wrapping_sub(self.streams[lane].acked) as i32) > 0);
        let (is_trial, is_present) = (marks.purpose == Purpose::Trial, *way == self.way);
        // The echo of a search in an earlier stall has no part in this one.
        let is_racing = (self.wants_detour(now, timeouts) && Some(marks.sent_at) >= self.stalled_since())
            || (self.is_lossy(now, timeouts) && now < marks.sent_at + SPELL + echo.usual);
        let failing = is_racing.then(|| self.failing(now, timeouts));
        // After a rewind, an older probe no longer travels behind everything. A trial sets off before one.
        let shows_losses = is_present && !is_trial && marks.rewinds == self.rewinds;
        if is_trial {
            self.probation.note_echo(now, now.saturating_sub(marks.sent_at));
            // If many ways lag, slow trials say nothing of this peer.
            let within = if self.race.is_excused { Duration::ZERO } else { timeouts.silence };
            if self.probation.pass(now, marks.sent_at, echo.bytes, within) {
                self.race.enter(*way, now);
            }
        } else {
            if behind != [false; 2] && (shows_losses || (is_racing && !is_present)) {
                self.put_on_probation(now, Owed::Ours, self.long_bytes(packet_bytes), timeouts);
            }
            self.probation.note_echo(now, now.saturating_sub(marks.sent_at));
        }
        let rewind = if shows_losses {
            self.lost_at = if behind == [false; 2] { self.lost_at } else { Some(now) };
            behind
        } else if !is_present && (self.is_barred() || self.wins(now, echo, failing, packet_bytes, timeouts)) {
            if *way == Way::Usual {
                self.comeback.note_return(now);
            }
            self.way = *way;
            self.race.begin_anew();
            [true; 2]
        } else {
            self.seen_at = if is_trial || !is_present { Some(now) } else { self.seen_at };
            return [false; 2];
        };
        self.rewinds = self.rewinds.wrapping_add((rewind != [false; 2]).into());
        (self.shaken, self.relay_lost, self.probes) = (false, false, 0);
        self.restart_wait(now, timeouts);
        if self.probation.began().is_none() {
            self.searches = 0;
        } else if marks.sent_at >= self.tried_at {
            self.race.enter(*way, now);
        }
        rewind
    }

    /// Whether the way of this echo is to take the present one's place. If it may yet, it is entered for a trial.
    fn wins(
        &mut self,
        now: Time,
        echo: &Echo,
        failing: Option<Failing>,
        packet_bytes: usize,
        timeouts: &Timeouts,
    ) -> bool {
        let (is_trial, round_trip) =
            (echo.marks.purpose == Purpose::Trial, now.saturating_sub(echo.marks.sent_at));
        if echo.way == Way::Usual {
            let needs_trial = self.trial_bytes(echo.way, packet_bytes) > 0;
            let terms = Terms { usual: echo.usual, needs_trial, is_lag_common: self.race.is_excused };
            match self.comeback.hear(now, echo.marks.sent_at, is_trial, terms) {
                Standing::Won => return true,
                Standing::OnTrial => self.race.enter(echo.way, now),
                Standing::Waiting => {}
            }
        }
        let Some(failing) = failing else { return false };
        // A slow echo has passed a full link, which sending everything again would only fill further.
        let has_won = self.race.rivalled_for(now) >= round_trip.saturating_mul(2)
            && is_trial
            && match failing {
                Failing::Surely => true,
                // A straight link avoids a relay, but has the same path.
                Failing::Perhaps => {
                    echo.way.is_detour() && self.race.challenge(now, echo.way, echo.marks.sent_at)
                }
            };
        if has_won && self.way == Way::Usual && !self.race.is_excused {
            self.comeback.note_defeat(now, round_trip, self.race.is_lagging(now));
        } else if !is_trial {
            // The peer may have just woken, with our frames still unread.
            let at = now + timeouts.probe / 2;
            self.race.enter(echo.way, at.max(self.tried_at + ROUND_TRIPS_A_TRIAL * round_trip));
        }
        has_won
    }

    /// Whether it has been stalled for half of the time that makes it silent.
    fn is_half_silent(&self, now: Time, timeouts: &Timeouts) -> bool {
        self.stalled_since().is_some_and(|since| now >= since + timeouts.silence / 2)
    }

    /// Asserts the invariants, once all that was due has been sent. The simulator runs with them.
    pub fn check(&self, now: Time, timeouts: &Timeouts) {
        debug_assert!(self.race.trial_at.is_none_or(|at| at > now), "a trial has been left out");
        if let Some(since) = self.probation.since() {
            debug_assert!(self.probe_at(now, timeouts).is_some(), "nothing would end this probation");
            debug_assert!(self.silent_at(timeouts) <= Some(since.saturating_add(timeouts.silence)));
            debug_assert!(self.probation.bytes() <= MOST_TRIAL_BYTES);
        }
    }
}

#[cfg(test)]
coscatter_pins::pin!(channel: Marks, crate::Topic);
