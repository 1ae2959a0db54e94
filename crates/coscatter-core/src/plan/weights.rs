//! Weighted load balancing by feedback: a host that held up the last rounds is given less to merge in the next.
//!
//! Each rank measures for how much of an exchange its core worked, and its link was full. That [`Strain`] goes up
//! the tree with the next round's report. On rank 0 the [`Balancer`] turns the strains into [`Weights`].
//! Slowness alone is no cause: slow cores behind a slower link delay nobody, and what they shed would load other links.
//!
//! Invariant: a weight falls from 1 only if its host was the bottleneck when last measured, and was that or spared the time before.

use crate::model::Host;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A shorter exchange is a few time slices of the scheduler, and says more about luck than about a host.
const SHORTEST_MEASURED_S: f32 = 0.05;
/// A host whose cores or link are busy for this part of an exchange is taken to set its pace. A link also
/// has a last window to deliver, and results to take in.
const SATURATED_CORES: f32 = 0.8;
const SATURATED_LINK: f32 = 0.65;
/// Whoever sends much to a slow link waits for it too. So a link is blamed only if it is this near to the fullest,
/// and slow beside any that is already spared.
const NEAR_FULLEST: f32 = 0.95;
/// Cores or links that are busy for less than this part mostly wait.
const IDLE: f32 = 0.5;
/// While the others' cores wait, a slow host gets work back until it is so busy. The gap keeps its weight from swinging.
const COMFORTABLE: f32 = 0.7;
/// A host is slow if its own writes take so many times as long as the median host's, and stays so down to the second.
const SLOW: f32 = 1.35;
const STILL_SLOW: f32 = 1.2;
/// What a host does in an exchange whatever its weight, in full shares of merging. A wrong guess costs one more step.
const FIXED_WORK: f32 = 0.7;
/// In percent. Sampling can't see to less than the least, and more than the most is not worth a second stage.
const LEAST_WEIGHT: u8 = 5;
const MOST_WEIGHT: u8 = 85;
/// A round with less than this part of the measured one's entries is too short for its weights to pay.
const SMALLEST_WEIGHED: f64 = 0.25;

/// What a round took of one rank, in seconds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Strain {
    /// The first pass over its writes, which waits for nobody.
    pub reading: f32,
    /// The exchange, from the plan until its block was whole.
    pub whole: f32,
    /// The part of that in which its core worked.
    pub working: f32,
    /// The part in which it could send no more until its link had delivered.
    pub sending: f32,
}

impl Strain {
    /// If a rank with fewer entries than this takes long, it has waited for something else than its core or its link.
    pub const FEWEST_ENTRIES: u64 = 16 << 10;

    fn from_fn(figure: impl Fn(fn(&Strain) -> f32) -> f32) -> Strain {
        Strain {
            reading: figure(|it| it.reading),
            whole: figure(|it| it.whole),
            working: figure(|it| it.working),
            sending: figure(|it| it.sending),
        }
    }

    /// The factor by which its host's work should change, unless that is neither the bottleneck nor spared.
    fn growth(&self, usual: &Strain, blamed_sending: f32, is_spared: bool) -> Option<f32> {
        let (slow, full) = match is_spared {
            true => (STILL_SLOW, IDLE * usual.whole),
            false => (SLOW, (SATURATED_LINK * usual.whole).max(blamed_sending)),
        };
        // Reading and sending depend little on its weight, so they tell a host that has recovered from one that is spared.
        let has_slow_cores = self.reading > slow * usual.reading;
        if self.sending > (slow * usual.sending).max(full) {
            Some(usual.sending / self.sending)
        } else if has_slow_cores && self.working > usual.working.max(SATURATED_CORES * usual.whole) {
            Some(usual.working / self.working)
        } else if !has_slow_cores {
            // A link may have had room in its window, and still have been the last to deliver.
            is_spared.then_some(if self.whole > slow * usual.whole { 1.0 } else { f32::INFINITY })
        } else {
            let allowed = if usual.working < IDLE * usual.whole { COMFORTABLE * usual.whole } else { 0.0 };
            is_spared.then_some((allowed / self.working).max(1.0))
        }
    }
}

/// The strains of some ranks of a host, added up.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Sum {
    ranks: u32,
    strain: Strain,
}

impl Sum {
    fn add(&mut self, more: Sum) {
        self.strain = Strain::from_fn(|of| of(&self.strain) + of(&more.strain));
        self.ranks = self.ranks.saturating_add(more.ranks);
    }

    fn mean(&self) -> Strain {
        Strain::from_fn(|of| of(&self.strain) / self.ranks as f32)
    }
}

/// The strains of some hosts in one round.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Strains(BTreeMap<Host, Sum>);

impl Strains {
    /// Adds that of a rank of `host`, if its exchange was long enough to count.
    pub fn add(&mut self, host: Host, strain: Strain) {
        if strain.whole >= SHORTEST_MEASURED_S {
            self.0.entry(host).or_default().add(Sum { ranks: 1, strain });
        }
    }

    /// Adds those of other ranks.
    pub fn merge(&mut self, other: Strains) {
        other.0.into_iter().for_each(|(host, sum)| self.0.entry(host).or_default().add(sum));
    }

    fn median(&self) -> Strain {
        Strain::from_fn(|of| {
            let mut all: Vec<f32> = self.0.values().map(|sum| of(&sum.mean())).collect();
            *all.select_nth_unstable_by((self.0.len() - 1) / 2, f32::total_cmp).1
        })
    }
}

/// How much each host's ranks should merge, beside the others'. Only those with less than a full share are listed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Weights(pub(super) BTreeMap<Host, u8>);

impl Weights {
    /// The weight of `host`: above 0, and at most 1.
    pub fn of(&self, host: Host) -> f64 {
        self.0.get(&host).map_or(1.0, |&percent| f64::from(percent.clamp(LEAST_WEIGHT, 100)) / 100.0)
    }
}

/// What rank 0 remembers of the hosts from round to round, within an epoch.
#[derive(Debug, Default)]
pub struct Balancer {
    /// The hosts that were the bottleneck when last measured, or are being spared, with their next weights.
    watched: Weights,
    measured_entries: f64,
    /// The weights and the entries of the last round.
    last: (Weights, f64),
}

impl Balancer {
    /// Learns from the `strains` of the last round, and gives the weights for this one, which has so many entries.
    pub fn weigh(&mut self, strains: &Strains, hosts: usize, entries: f64) -> Weights {
        if 2 * strains.0.len() > hosts {
            self.learn(strains);
        } else if !self.last.0.0.is_empty() {
            // Nothing would tell of a recovery.
            self.watched = Weights::default();
        }
        let pays = entries >= SMALLEST_WEIGHED * self.measured_entries;
        let spared = self.watched.0.iter().filter(|&(_, &percent)| pays && percent <= MOST_WEIGHT);
        self.last = (Weights(spared.map(|(&host, &percent)| (host, percent)).collect()), entries);
        self.last.0.clone()
    }

    fn learn(&mut self, strains: &Strains) {
        let (usual, watched) = (strains.median(), std::mem::take(&mut self.watched.0));
        self.measured_entries = self.last.1;
        let factor = |host: Host| if self.last.0.of(host) < 1.0 { SLOW } else { NEAR_FULLEST };
        let blamed_sending =
            strains.0.iter().map(|(&host, sum)| factor(host) * sum.mean().sending).fold(0.0, f32::max);
        for (&host, sum) in &strains.0 {
            let weight = self.last.0.of(host) as f32;
            let Some(growth) = sum.mean().growth(&usual, blamed_sending, weight < 1.0) else { continue };
            let percent = (100.0 * ((FIXED_WORK + weight) * growth - FIXED_WORK)).round() as u8;
            let percent = if watched.contains_key(&host) { percent.clamp(LEAST_WEIGHT, 100) } else { 100 };
            self.watched.0.insert(host, percent);
        }
    }
}
