//! How long each host's cores and link took for their part of a round, and by how much a slow one held the round up.
//!
//! Lateness alone singles nobody out, since all who wait for a slow host end as late as it does. So a host *lags* only
//! if its own cores or its own link were busy for much longer than the median host's, and more work does not explain that.
//! A link that loses packets is seldom full. It shows in *stalls*, which count as busy time at both ends of the path.

use super::straggler::{Limit, median};
use crate::{Host, Stats};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// If a rank with fewer entries takes long, it has waited for something else than its core or its link.
const FEWEST_ENTRIES: u64 = 16 << 10;
/// A shorter round is a few time slices of the scheduler.
const SHORTEST_ROUND: Duration = Duration::from_millis(50);
/// Machines of one kind differ by less than this, and a spare may be any of them.
const LEAST_SLOWDOWN: f64 = 1.75;
/// A delay of this part of a round is within what luck gives.
const TOLERATED_DELAY: f64 = 0.1;

/// One host's part in a round. Times are in seconds, and all but the first three fields are sums over its ranks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Pace {
    /// How long before the outcome it last sent and last received entries.
    spare: [f32; 2],
    /// The longest time in which any rank's entries flowed.
    span: f32,
    /// The longest from any rank's call to the outcome.
    total: f32,
    ranks: f32,
    /// With work for a core while entries flowed, and before or after that.
    working: [f32; 2],
    link_full: f32,
    /// The writes, and those with the entries that it merged.
    entries: [f32; 2],
    /// Sent and received.
    bytes: [f32; 2],
}

impl Pace {
    fn add(&mut self, other: Pace) {
        let sum = |a: [f32; 2], b: [f32; 2]| [a[0] + b[0], a[1] + b[1]];
        *self = Pace {
            spare: [0, 1].map(|way| self.spare[way].min(other.spare[way])),
            span: self.span.max(other.span),
            total: self.total.max(other.total),
            ranks: self.ranks + other.ranks,
            working: sum(self.working, other.working),
            link_full: self.link_full + other.link_full,
            entries: sum(self.entries, other.entries),
            bytes: sum(self.bytes, other.bytes),
        }
    }

    /// For how long its mean rank's core or link was busy.
    fn busy(&self, limit: Limit) -> f32 {
        let sum = if limit == Limit::Cores { self.working[0] + self.working[1] } else { self.link_full };
        sum / self.ranks
    }

    /// About how long the round would take if this host waited for nobody.
    fn needs(&self) -> f32 {
        (self.working[0].max(self.link_full) + self.working[1]) / self.ranks
    }

    fn work(&self, limit: Limit) -> [f32; 2] {
        if limit == Limit::Cores { self.entries } else { self.bytes }
    }
}

/// What one slow host cost one round.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lag {
    /// Whether its cores or its link were slow.
    pub limit: Limit,
    /// For how long they were busy.
    pub busy_seconds: f64,
    /// The same on the median host.
    pub usual_seconds: f64,
    /// By how much the round would have been shorter, at the least.
    pub lost_seconds: f64,
}

/// The hosts that lagged in a round.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Lags {
    /// How long it took the median host.
    pub round_seconds: f64,
    /// How long the median host needed for its own part.
    pub needed_seconds: f64,
    /// Those that lagged.
    pub hosts: BTreeMap<Host, Lag>,
}

/// The parts of some hosts in one round. They go up the tree with the next round's report.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Paces {
    hosts: BTreeMap<Host, Pace>,
    /// The seconds for which an answer to or from each host was overdue, summed over all paths.
    stalls: BTreeMap<Host, f32>,
}

impl Paces {
    /// Adds a rank of `host`, which had work for a core for so long in the whole round, if its part was large enough to count.
    pub fn add(&mut self, host: Host, stats: &Stats, working: Duration) {
        let entries = stats.writes + stats.entries_merged;
        if entries >= FEWEST_ENTRIES && stats.total() >= SHORTEST_ROUND {
            let pace = Pace {
                spare: [stats.last_sent, stats.last_received]
                    .map(|at| stats.total().saturating_sub(at).as_secs_f32()),
                span: stats.flowing.as_secs_f32(),
                total: stats.total().as_secs_f32(),
                ranks: 1.0,
                working: [stats.working, working.saturating_sub(stats.working)].map(|it| it.as_secs_f32()),
                link_full: stats.link_full.as_secs_f32(),
                entries: [stats.writes as f32, entries as f32],
                bytes: [stats.bytes_sent as f32, stats.bytes_received as f32],
            };
            self.merge(Paces { hosts: [(host, pace)].into(), ..Paces::default() });
        }
    }

    /// Adds a stall of the path between two `hosts`.
    pub fn add_stall(&mut self, hosts: [Host; 2], time: Duration) {
        hosts.into_iter().for_each(|host| *self.stalls.entry(host).or_default() += time.as_secs_f32());
    }

    /// Adds those of other ranks.
    pub fn merge(&mut self, other: Paces) {
        for (host, pace) in other.hosts {
            self.hosts.entry(host).and_modify(|it| it.add(pace)).or_insert(pace);
        }
        other.stalls.into_iter().for_each(|(host, time)| *self.stalls.entry(host).or_default() += time);
    }

    /// Who lagged, if most of the job's `hosts` were measured.
    pub fn lags(&self, hosts: usize) -> Option<Lags> {
        if 2 * self.hosts.len() <= hosts {
            return None;
        }
        let with_stalls = |(&host, &pace): (&Host, &Pace)| {
            let busy = pace.link_full + self.stalls.get(&host).unwrap_or(&0.0);
            (host, Pace { link_full: busy.min(pace.total * pace.ranks), ..pace })
        };
        let all = Vec::from_iter(self.hosts.iter().filter(|it| it.0.index() < hosts).map(with_stalls));
        let usual =
            |of: &dyn Fn(&Pace) -> f32| median(all.iter().map(|it| f64::from(of(&it.1)))).unwrap_or(0.0);
        let (round_seconds, span, needed_seconds) =
            (usual(&|it| it.total), usual(&|it| it.span), usual(&Pace::needs));
        let usual_spare = [0, 1].map(|way| usual(&|it| it.spare[way]));
        let mut lags = BTreeMap::<Host, Lag>::new();
        // A host whose cores are busy reads its acknowledgements late, so that its link seems full too. So cores come first.
        for limit in [Limit::Cores, Limit::Link] {
            let usual_seconds = usual(&|it| it.busy(limit));
            // For the same reason a link is held against all that the median host needs, also for its cores.
            let yardstick = if limit == Limit::Cores { usual_seconds } else { needed_seconds };
            let usual_work = [Limit::Cores, limit].map(|of| [0, 1].map(|at| usual(&|it| it.work(of)[at])));
            for &(host, ref pace) in &all {
                let work = [Limit::Cores, limit].map(|of| pace.work(of));
                let loads = work.as_flattened().iter().zip(usual_work.as_flattened());
                let load = loads.map(|(&its, usual)| f64::from(its) / usual.max(1.0)).fold(1.0, f64::max);
                let busy_seconds = f64::from(pace.busy(limit));
                let late = [0, 1].map(|way| usual_spare[way] - f64::from(pace.spare[way]));
                let unexplained_late = late[0].max(late[1]) - (load - 1.0) * span;
                // Where all keep step with it, it is not late, and only its busy time shows the loss.
                let lost_seconds = (unexplained_late * (busy_seconds / f64::from(pace.span)).min(1.0))
                    .max(f64::from(pace.needs()) - load * needed_seconds);
                // Ranks that share a core also wait for each other, so their busy time grows faster than their work.
                if busy_seconds >= LEAST_SLOWDOWN * load * load * yardstick
                    && busy_seconds >= f64::from(pace.needs()) / 4.0
                    && lost_seconds >= TOLERATED_DELAY * round_seconds
                {
                    lags.entry(host).or_insert(Lag { limit, busy_seconds, usual_seconds, lost_seconds });
                }
            }
        }
        Some(Lags { round_seconds, needed_seconds, hosts: lags })
    }
}
