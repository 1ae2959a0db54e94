//! Weighted load balancing by an integral controller: a host that finishes late is given less to merge in the next round.
//!
//! Each rank's [`Finish`] goes up the tree with the next round's report. On rank 0 the [`Balancer`] lowers the weight of a
//! straggler in proportion to its delay, and raises it in the same way while the host is on time. So it need not tell a spared
//! host from one that has recovered. Slowness alone is no cause: slow cores behind a slower link delay nobody, and what
//! they shed would load other links.
//!
//! Invariant: a round lowers the weights of at most a quarter of the hosts, rounded up.

use crate::model::{Finish, Host};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// If a rank with fewer entries than this takes long, it has waited for something else than its core or its link.
const FEWEST_ENTRIES: u64 = 16 << 10;
/// A shorter flow is a few time slices of the scheduler, and says more about luck than about a host.
const SHORTEST_MEASURED_S: f64 = 0.05;
/// A round with less than this part of the usual entries is another kind of round, with other stragglers.
const SMALLEST_WEIGHED: f64 = 0.25;
/// The set point: a delay of this part of a round is left alone, since the others pay for what a host sheds.
/// It is also what draws a weight back to 1, for a host that keeps step with the others can't finish early.
const TOLERATED_DELAY: f64 = 0.05;
/// The change of weight for a delay of a whole round. That is exact if merging is a third of a host's work,
/// and the weight settles as long as it is under two thirds.
const GAIN: f64 = 3.0;
/// Sampling can't see to less than this.
const LEAST_PERCENT: u8 = 5;

/// How some hosts finished one round.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Finishes(BTreeMap<Host, Finish>);

impl Finishes {
    /// Adds that of a rank of `host` that wrote and merged so many `entries`, if the round was large enough to count.
    pub fn add(&mut self, host: Host, finish: Finish, entries: u64) {
        if entries >= FEWEST_ENTRIES && finish.span() >= SHORTEST_MEASURED_S {
            self.0.entry(host).or_default().add(finish);
        }
    }

    /// Adds those of other ranks.
    pub fn merge(&mut self, other: Finishes) {
        other.0.into_iter().for_each(|(host, finish)| self.0.entry(host).or_default().add(finish));
    }

    /// The controller's error for each host: its delay behind the upper quartile, beyond what is tolerated.
    /// Against the median, half of a job of unequal machines would shed work.
    fn errors(&self) -> BTreeMap<Host, f64> {
        let delays = Finish::delays(&self.0.values().copied().collect::<Vec<_>>());
        let quartile = *delays.clone().select_nth_unstable_by(3 * (delays.len() - 1) / 4, f64::total_cmp).1;
        self.0.keys().zip(delays).map(|(&host, delay)| (host, delay - quartile - TOLERATED_DELAY)).collect()
    }
}

/// How much each host's ranks should merge, beside the others'. Only those with less than a full share are listed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Weights(pub(super) BTreeMap<Host, u8>);

impl Weights {
    /// The weight of `host`: above 0, and at most 1.
    pub fn of(&self, host: Host) -> f64 {
        self.0.get(&host).map_or(1.0, |&percent| f64::from(percent.clamp(LEAST_PERCENT, 100)) / 100.0)
    }
}

/// What rank 0 remembers of the hosts from round to round, within an epoch.
#[derive(Debug, Default)]
pub struct Balancer {
    weights: Weights,
    /// Those of the last round that was measured.
    errors: BTreeMap<Host, f64>,
    /// The entries of the largest round that was measured, halved with each that was measured since.
    usual_entries: f64,
    last_entries: f64,
}

impl Balancer {
    /// Learns from the `finishes` of the last round, and gives the weights for this one, which has so many entries.
    pub fn weigh(&mut self, finishes: &Finishes, hosts: usize, entries: f64) -> Weights {
        let is_measured = 2 * finishes.0.len() > hosts;
        match (self.weighs(self.last_entries), is_measured) {
            (true, true) => self.learn(finishes.errors()),
            // Nothing would tell of a recovery.
            (true, false) => self.weights = Weights::default(),
            (false, _) => {}
        }
        if is_measured {
            self.usual_entries = self.last_entries.max(self.usual_entries / 2.0);
        }
        self.last_entries = entries;
        if self.weighs(entries) { self.weights.clone() } else { Weights::default() }
    }

    fn weighs(&self, entries: f64) -> bool {
        entries >= SMALLEST_WEIGHED * self.usual_entries
    }

    fn learn(&mut self, errors: BTreeMap<Host, f64>) {
        debug_assert!(errors.values().filter(|&&error| error > 0.0).count() <= errors.len().div_ceil(4));
        let next = |(&host, &error): (&Host, &f64)| {
            // An error counts as far as the round before had it too: a hot spot moves on, and a slow host stays.
            // Only the drift back to 1 needs no second witness.
            let before = self.errors.get(&host).unwrap_or(&error);
            let lasting = error.min(before.max(0.0)).max(before.min(-TOLERATED_DELAY));
            let percent = (100.0 * (self.weights.of(host) - GAIN * lasting)).round() as u8;
            (percent < 100).then_some((host, percent.max(LEAST_PERCENT)))
        };
        (self.weights, self.errors) = (Weights(errors.iter().filter_map(next).collect()), errors);
    }
}
