//! How long a channel waits. All times follow the timeout.

use std::time::Duration;

/// With up to so many hosts, a stalled stream is probed as soon as it is late.
const PROMPT_HOSTS: f64 = 48.0;

/// A trial gets at least so long, unless the timeout is shorter. TCP may need it to repeat a packet a few times.
const LEAST_TRIAL: Duration = Duration::from_secs(5);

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
    /// What a peer has left at least when it is put on probation.
    pub trial: Duration,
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
            trial: LEAST_TRIAL.max(timeout / 2),
        }
    }

    /// Every host probes a rank that is slow, and on a large job that would be much of what its link takes.
    pub fn fit(&mut self, hosts: usize) {
        self.stall = self.probe.mul_f64(hosts as f64 / PROMPT_HOSTS).clamp(self.probe, self.detour);
    }
}
