//! Names the straggler of a round: the host that was last to send or take in its entries, and what held it.
//!
//! Every block waits for the slowest sender, so the time at which a block was whole singles nobody out. Nor does
//! the later of a host's last sending and last receiving: all take in the straggler's last entries together. So each
//! direction is held against its own median. Times count back from the outcome, which reaches all ranks at about one
//! time, so no clocks are compared.

use crate::Stats;
use serde::{Deserialize, Serialize};

/// A host that had no work for its cores and no full link for this part of the time has waited for others.
const MOSTLY: f64 = 0.5;
/// Ranks that are this busy read their acknowledgements late, so their link seems full whatever its speed.
const SATURATED: f64 = 0.75;

/// How the entries of a rank or a host ended, in seconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Finish {
    /// When it last sent and last received entries, before the outcome and so below zero. Minus infinity for never.
    pub last: [f64; 2],
    /// The longest `flowing` of any rank. The next three are sums over the ranks.
    span: f64,
    flowing: f64,
    working: f64,
    link_full: f64,
}

impl Default for Finish {
    fn default() -> Finish {
        Finish { last: [f64::NEG_INFINITY; 2], span: 0.0, flowing: 0.0, working: 0.0, link_full: 0.0 }
    }
}

impl Finish {
    /// That of one rank.
    pub fn of(stats: &Stats) -> Finish {
        let last = [stats.last_sent, stats.last_received].map(|at| match at.is_zero() {
            true => f64::NEG_INFINITY,
            false => at.as_secs_f64() - stats.total().as_secs_f64(),
        });
        let [flowing, working, link_full] =
            [stats.flowing, stats.working, stats.link_full].map(|time| time.as_secs_f64());
        Finish { last, span: flowing, flowing, working, link_full }
    }

    /// For how long its entries flowed.
    pub fn span(&self) -> f64 {
        self.span
    }

    /// By how much each of `hosts` held up the round, as a part of the median host's flow. Below zero, it had time to spare.
    pub fn delays(hosts: &[Finish]) -> Vec<f64> {
        let usual = |of: &dyn Fn(&Finish) -> f64| median(hosts.iter().map(of)).unwrap_or(0.0);
        let (last, span) = ([0, 1].map(|way| usual(&|it| it.last[way])), usual(&Finish::span));
        let median_busy = usual(&|it| it.busy().most());
        let delay = |it: &Finish| {
            let [sending, receiving] = [0, 1].map(|way| (it.last[way] - last[way]).max(-span));
            let (busy, receiving) = (it.busy().most(), receiving.max(0.0));
            // As in `blame_as_sender`, but time to spare counts too.
            (sending * busy + receiving) / span + busy - median_busy
        };
        hosts.iter().map(delay).collect()
    }

    fn busy(&self) -> Busy {
        let part = |time: f64| if self.flowing > 0.0 { time / self.flowing } else { 0.0 };
        Busy { working: part(self.working), link_full: part(self.link_full) }
    }

    /// Senders that wait for a slow host's credit end as `late` as it does, or later. So a delay counts only for the
    /// part of the time in which the host was busy itself, and the time that it was busy while others waited is added.
    fn blame_as_sender(&self, late: f64, median: Busy) -> f64 {
        let busy = self.busy().most();
        late * busy + self.span * (busy - median.most()).max(0.0)
    }

    /// Adds another rank of the same host.
    pub fn add(&mut self, rank: Finish) {
        self.last = [0, 1].map(|way| self.last[way].max(rank.last[way]));
        self.span = self.span.max(rank.span);
        self.flowing += rank.flowing;
        self.working += rank.working;
        self.link_full += rank.link_full;
    }
}

/// What held a host back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    /// Its ranks had work for their cores nearly all the time, or most of it and for longer than their link was full.
    Cores,
    /// Its link was full most of the time, or entries were still coming in while its cores had time for them.
    /// A link also counts as full while it waits for a slow receiver.
    Link,
    /// It mostly waited for others.
    Neither,
}

/// The host that finished last.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[non_exhaustive]
pub struct Straggler {
    /// Which it is, counted from 0.
    pub host: usize,
    /// How long after the median host it finished. That can be 0, if the others waited for it all along.
    pub late_seconds: f64,
    /// Whether it was late in taking entries in, and not in sending them.
    pub receiving: bool,
    /// What held it back.
    pub limit: Limit,
    /// How busy it was.
    pub busy: Busy,
    /// The medians of all hosts.
    pub median_busy: Busy,
}

/// Parts of the time in which a host's entries flowed, for its mean rank.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Busy {
    /// With work for a core.
    pub working: f64,
    /// With a full link.
    pub link_full: f64,
}

/// The lower of two middles, so that one of two hosts is late. Hosts without entries have no number, and don't count.
pub(super) fn median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<f64> = values.filter(|value| value.is_finite()).collect();
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable_by(middle, f64::total_cmp).1)
}

impl Straggler {
    /// The last of all `hosts`, unless no entries went between them.
    pub fn among(hosts: &[Finish]) -> Option<Straggler> {
        let usual = |of: fn(Busy) -> f64| {
            median(hosts.iter().filter(|it| it.flowing > 0.0).map(|it| of(it.busy()))).unwrap_or(0.0)
        };
        let median_busy = Busy { working: usual(|it| it.working), link_full: usual(|it| it.link_full) };
        let candidates = [true, false].into_iter().flat_map(|receiving| {
            let last = move |it: &Finish| it.last[usize::from(receiving)];
            let usual = median(hosts.iter().map(last));
            hosts.iter().enumerate().filter(move |(_, it)| last(it).is_finite()).filter_map(
                move |(host, it)| {
                    let (late, busy) = (last(it) - usual?, it.busy());
                    let blame = if receiving { late } else { it.blame_as_sender(late, median_busy) };
                    let (late_seconds, limit) = (late.max(0.0), busy.limit(receiving));
                    Some((blame, Straggler { host, late_seconds, receiving, limit, busy, median_busy }))
                },
            )
        });
        Some(candidates.max_by(|a, b| a.0.total_cmp(&b.0))?.1)
    }
}

impl Busy {
    fn most(self) -> f64 {
        self.working.max(self.link_full)
    }

    fn limit(self, is_late_receiver: bool) -> Limit {
        if self.working > self.link_full.clamp(MOSTLY, SATURATED) {
            Limit::Cores
        } else if self.link_full > MOSTLY || is_late_receiver {
            Limit::Link
        } else {
            Limit::Neither
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host(last: [f64; 2], working: f64, link_full: f64) -> Finish {
        Finish { last, span: 1.0, flowing: 1.0, working, link_full }
    }

    fn verdict(usual: [f64; 2], odd: Finish) -> (usize, f64, Limit) {
        let usual = host(usual, 0.3, 0.6);
        let it = Straggler::among(&[usual, usual, odd, Finish::default(), usual]).unwrap();
        (it.host, it.late_seconds, it.limit)
    }

    #[test]
    fn a_late_sender_is_named_though_the_others_take_in_its_entries_later_still() {
        for (working, link_full, limit) in [
            (0.6, 0.3, Limit::Cores),
            (0.85, 0.95, Limit::Cores),
            (0.6, 0.9, Limit::Link),
            (0.3, 0.2, Limit::Neither),
        ] {
            assert_eq!(verdict([-5.0, -1.0], host([-2.0, -4.0], working, link_full)), (2, 3.0, limit));
        }
    }

    #[test]
    fn a_sender_that_is_a_little_later_but_mostly_waited_is_not_named() {
        let (usual, slow) = (host([-5.0, -1.0], 0.3, 0.2), host([-3.0, -1.0], 1.0, 0.2));
        let it = Straggler::among(&[usual, slow, usual, host([-2.0, -1.0], 0.3, 0.2), usual]).unwrap();
        assert_eq!((it.host, it.late_seconds, it.busy.working, it.median_busy.working), (1, 2.0, 1.0, 0.3));
    }

    #[test]
    fn a_host_that_all_waited_for_is_named_though_they_end_together() {
        assert_eq!(verdict([-2.0, -1.0], host([-2.1, -1.0], 1.0, 0.2)), (2, 0.0, Limit::Cores));
    }

    #[test]
    fn a_late_receiver_is_held_by_its_link_unless_its_cores_are_busy() {
        assert_eq!(verdict([-2.0, -5.0], host([-6.0, -1.0], 0.2, 0.1)), (2, 4.0, Limit::Link));
        assert_eq!(verdict([-2.0, -5.0], host([-6.0, -1.0], 0.9, 0.1)), (2, 4.0, Limit::Cores));
    }

    #[test]
    fn nobody_is_last_if_no_entries_left_a_host() {
        assert_eq!(Straggler::among(&[Finish::of(&Stats::default()); 3]), None);
    }
}
