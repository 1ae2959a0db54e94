//! How long a channel waits. All times follow the timeout, and the one before a detour also the measured delays.
//!
//! A connection in TCP's back-off and a relay that is starved of a core look just like a cut, until they end. But both
//! come with load, which shows as shorter stalls of the rank's other channels. So that wait is scaled as an RTO is.

use super::frame::Way;
use coscatter_base::Time;
use std::time::Duration;

/// With up to so many hosts, a stalled stream is probed as soon as it is late.
const PROMPT_HOSTS: f64 = 48.0;

/// A full queue drops a packet several times in a row, and TCP doubles its pause each time: five losses take so many round trips.
const BACKOFF_TRIPS: u32 = 32;

/// How long a channel waits for each thing. A short timeout shortens the others with it.
#[derive(Clone, Copy)]
pub(super) struct Timeouts {
    pub ack: Duration,
    /// How much longer the acknowledgement of an unhurried message may wait.
    pub patience: Duration,
    pub probe: Duration,
    /// Before the first probe of a stream that has only stalled.
    pub stall: Duration,
    pub detour: Duration,
    pub refusal: Duration,
    pub silence: Duration,
    pub reprieve: Duration,
    /// A windowed maximum: the longest delays in the last two periods of `silence`, each beside its period's number.
    delays: [(u128, Duration); 2],
}

impl Timeouts {
    pub fn new(timeout: Duration) -> Timeouts {
        let probe = Duration::from_millis(300).min(timeout / 8);
        Timeouts {
            ack: Duration::from_millis(50).min(timeout / 40),
            patience: Duration::from_millis(500).min(timeout / 20),
            probe,
            stall: probe,
            detour: Duration::from_millis(1500).min(timeout / 4),
            refusal: Duration::from_millis(500),
            // Long enough for TCP to try a lost connection again.
            reprieve: Duration::from_millis(2500).min(timeout),
            // A rank that wakes just inside the timeout needs a moment to answer.
            silence: timeout.saturating_add(Duration::from_millis(500)),
            delays: Default::default(),
        }
    }

    /// Every host probes a rank that is slow, and on a large job that would be much of what its link takes.
    pub fn fit(&mut self, hosts: usize) {
        self.stall = self.probe.mul_f64(hosts as f64 / PROMPT_HOSTS).clamp(self.probe, self.detour);
    }

    fn period(&self, now: Time) -> u128 {
        now.as_millis() / self.silence.as_millis()
    }

    /// Some peer has answered by its present way after `wait`, of which it may have held back the answer for `ack`.
    pub fn note_wait(&mut self, now: Time, wait: Duration) {
        let sample = (self.period(now), wait.saturating_sub(self.ack));
        let longest = &mut self.delays[sample.0 as usize % 2];
        *longest = sample.max(*longest);
    }

    /// How long a quiet `way` is kept after another has first brought an echo, the latest in `round_trip`.
    ///
    /// That is the time that TCP needs on the slowest path that this rank has lately seen. The bound keeps it well within
    /// the timeout. But a slow echo has passed a full link, which sending everything again would only fill further.
    ///
    /// Only the usual way is excused by other peers' delays. On any other there is a fault already, and deaths must be heard in time.
    pub fn grace(&self, now: Time, way: Way, round_trip: Duration) -> Duration {
        let recent =
            self.delays.iter().filter(|(period, _)| way == Way::Usual && period + 1 >= self.period(now));
        let delay = recent.map(|&(_, delay)| delay).fold(round_trip, Duration::max);
        delay.saturating_mul(BACKOFF_TRIPS).min(2 * self.detour).max(round_trip.saturating_mul(2))
    }
}
