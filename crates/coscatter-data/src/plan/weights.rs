//! Weighted load balancing by an integral controller: a host that finishes late is given less to merge in the next round.
//!
//! Each rank's [`Finish`] goes up the tree with the next round's report. On rank 0 the [`Balancer`] lowers the weight of a
//! straggler in proportion to its delay, if that stands out from the noise. A spared host that ends among the first
//! gets all its work back. Slowness alone is no cause: slow cores behind a slower link delay nobody, and what they shed
//! would load other links.
//!
//! Invariants: a weight falls only for a delay that a long first round or two in a row have shown, and what all hosts shed
//! together is at most one host's share and the tolerated part of the others'.

use coscatter_base::{Finish, Host};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// If a rank with fewer entries than this takes long, it has waited for something else than its core or its link.
const FEWEST_ENTRIES: u64 = 16 << 10;
/// About what a host has in flight on a slow link. Its last entries leave that much sooner or later, as its window happens to open.
const FLIGHT_ENTRIES: f64 = 75e3;
/// Twice in a row, that explains no more than this part of a round.
const MOST_FLIGHT_PART: f64 = 0.5;
/// A shorter flow is a few time slices of the scheduler, and says more about luck than about a host.
const SHORTEST_MEASURED_S: f64 = 0.05;
/// A round with less than this part of the usual entries is another kind of round, with other stragglers.
const SMALLEST_WEIGHED: f64 = 0.25;
/// The set point: a delay of this part of a round is left alone, since the others pay for what a host sheds.
/// It is also what draws a weight back to 1 while its host keeps step with the others.
const TOLERATED_DELAY: f64 = 0.05;
/// The change of weight for a delay of a whole round. That is exact if merging is half of a host's work. It is
/// mostly less, so the weight settles from above: a host that is spared too much would end early and get all back.
const GAIN: f64 = 2.0;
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

    /// Each host's delay behind the upper quartile. Against the median, half of a job of unequal machines would shed work.
    fn delays(&self) -> BTreeMap<Host, f64> {
        let delays = Finish::delays(&self.0.values().copied().collect::<Vec<_>>());
        let upper = quartile(delays.iter().copied(), 3);
        self.0.keys().zip(delays).map(|(&host, delay)| (host, delay - upper)).collect()
    }
}

/// The `nth` quartile of `values`, or 0 of none.
fn quartile(values: impl Iterator<Item = f64>, nth: usize) -> f64 {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get(nth * values.len().saturating_sub(1) / 4).copied().unwrap_or(0.0)
}

/// How much each host's ranks should merge, beside the others'. Only those with less than a full share are listed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Weights(pub(super) BTreeMap<Host, u8>);

impl Weights {
    /// Whether a plan that was made for `others` gives some host so wrong a share that it delays the round.
    pub fn differ_from(&self, others: &Weights) -> bool {
        self.0
            .keys()
            .chain(others.0.keys())
            .any(|&host| (self.of(host) - others.of(host)).abs() > GAIN * TOLERATED_DELAY)
    }

    /// Those that shed half as much in all. A round ends with its latest host, so each is given back the same.
    pub(super) fn halved(&self) -> Weights {
        let raised = |by: u8| {
            let all = self.0.iter().map(|(&host, percent)| (host, percent.saturating_add(by)));
            Weights(all.filter(|&(_, percent)| percent < 100).collect())
        };
        let shed = |it: &Weights| it.0.keys().map(|&host| 1.0 - it.of(host)).sum::<f64>();
        (1..100).map(raised).find(|it| shed(it) <= shed(self) / 2.0).unwrap_or_default()
    }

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
    delays: BTreeMap<Host, f64>,
    /// The entries of the largest round that was measured, halved with each that was measured since.
    usual_entries: f64,
    last_entries: f64,
}

impl Balancer {
    /// Learns from the `finishes` of the last round, and gives the weights for this one, which has so many entries.
    pub fn weigh(&mut self, finishes: &Finishes, hosts: usize, entries: f64) -> Weights {
        let is_measured = 2 * finishes.0.len() > hosts;
        match (self.weighs(self.last_entries), is_measured) {
            (true, true) => self.learn(finishes.delays()),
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

    fn learn(&mut self, delays: BTreeMap<Host, f64>) {
        let before = std::mem::replace(&mut self.delays, delays);
        let in_flight = FLIGHT_ENTRIES * self.delays.len() as f64 / self.last_entries;
        // A job's first round has no other to be held against. It counts alone if it is long enough to show the tolerated delay.
        let twice = self.delays.iter().filter_map(|(&host, &delay)| {
            Some((
                host,
                delay,
                before.get(&host).copied().or((in_flight < TOLERATED_DELAY).then_some(delay))?,
            ))
        });
        let noise = quartile(twice.clone().map(|(_, delay, before)| (delay - before).abs()), 2);
        let luck = noise.max(in_flight.min(MOST_FLIGHT_PART));
        let early = quartile(self.delays.values().copied(), 1);
        let next = |(host, delay, before): (Host, f64, f64)| {
            let weight = self.weights.of(host);
            let unspared_delay = if weight < 1.0 { delay + (1.0 - weight) / GAIN } else { delay.min(before) };
            // A host that has shown itself slow needs less to stay so, or it would get all back as soon as it kept step.
            let luck = if weight < 1.0 { luck / 2.0 } else { luck };
            let is_slow = delay > early && unspared_delay > TOLERATED_DELAY + luck;
            // An error counts as far as the round before had it too: a hot spot moves on, and a slow host stays.
            // Only the way back to 1 needs no second witness.
            let (error, before) = (delay - TOLERATED_DELAY, before - TOLERATED_DELAY);
            let lasting = error.min(before.max(0.0)).max(before.min(-TOLERATED_DELAY));
            let percent = (100.0 * (weight - GAIN * lasting)).round() as u8;
            (is_slow && percent < 100).then_some((percent.max(LEAST_PERCENT), host))
        };
        let mut spared: Vec<(u8, Host)> = twice.filter_map(next).collect();
        spared.sort();
        let mut allowance = 100 + (100.0 * TOLERATED_DELAY) as usize * self.delays.len();
        let granted = spared.into_iter().filter_map(|(percent, host)| {
            let shed = allowance.min(100 - usize::from(percent));
            allowance -= shed;
            (shed > 0).then_some((host, 100 - shed as u8))
        });
        self.weights = Weights(granted.collect());
    }
}
