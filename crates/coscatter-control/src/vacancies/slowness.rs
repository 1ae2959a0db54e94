//! Which hosts have cost more time than a move would: ski rental, with a cumulative sum for each host (Page, 1954).
//!
//! The lags of each measured round go in, and a host's *debt* grows by the part of a move's price that it has cost. A round
//! in which it keeps up pays some of that off. A host is slow from a debt of 1 until it has paid half. There is no clock here.
//!
//! Invariant: no host is slow before it has lagged in three rounds, so a pause or a hot spot that moves on convicts nobody.

use coscatter_base::{Lag, Lags, Limit, Rank, Roster};
use std::collections::BTreeMap;

/// A move costs a start and a join, and a fetch that grows with the rounds: this, and half of what the median host needs for one.
const START_SECONDS: f64 = 4.0;
const FEWEST_ROUNDS: u32 = 3;
const MOST_CHARGE: f64 = 1.01 / FEWEST_ROUNDS as f64;
/// Debt beyond this would keep a host slow for long after it has recovered.
const MOST_DEBT: f64 = 1.0 + MOST_CHARGE;
/// A round without a lag pays off this part of its length. So a host must lag for much of the time.
const REPAYMENT: f64 = 0.25;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Standing {
    Suspect,
    Slow,
}

/// A host that has a debt.
#[derive(Debug)]
pub(super) struct Account {
    pub host: String,
    standing: Standing,
    debt: f64,
    pub rounds: u32,
    /// The last, with the time that all have lost.
    pub lag: Lag,
}

/// What rank 0 remembers of the hosts, by their lowest ranks. It outlasts epochs.
#[derive(Debug, Default)]
pub(super) struct Judge(BTreeMap<Rank, Account>);

impl Judge {
    pub fn learn(&mut self, lags: &Lags, roster: &Roster) {
        let (price, topology) = (START_SECONDS + lags.needed_seconds / 2.0, roster.topology());
        for (&host, &lag) in &lags.hosts {
            let rank = topology.members(host)[0];
            let account = self.0.entry(rank).or_insert_with(|| Account {
                host: roster.member_infos()[rank.index()].host.name.clone(),
                standing: Standing::Suspect,
                debt: 0.0,
                rounds: 0,
                lag: Lag { lost_seconds: 0.0, ..lag },
            });
            account.debt = MOST_DEBT.min(account.debt + MOST_CHARGE.min(lag.lost_seconds / price));
            account.rounds += 1;
            account.lag = Lag { lost_seconds: account.lag.lost_seconds + lag.lost_seconds, ..lag };
        }
        self.0.retain(|&rank, account| {
            if !lags.hosts.contains_key(&topology.host(rank)) {
                account.debt -= REPAYMENT * lags.round_seconds / price;
            }
            account.standing = match account.debt {
                1.0.. => Standing::Slow,
                0.5.. => account.standing,
                _ => Standing::Suspect,
            };
            debug_assert!(account.standing == Standing::Suspect || account.rounds >= FEWEST_ROUNDS);
            account.debt > 0.0
        });
    }

    /// The slow hosts' lowest ranks, the one that costs a round the most first.
    pub fn slow(&self) -> Vec<(Rank, &Account)> {
        let slow = self.0.iter().filter(|it| it.1.standing == Standing::Slow);
        let (mut slow, cost) =
            (Vec::from_iter(slow.map(|(&rank, account)| (rank, account))), |it: &Account| {
                it.lag.lost_seconds / f64::from(it.rounds)
            });
        slow.sort_by(|a, b| cost(b.1).total_cmp(&cost(a.1)));
        slow
    }

    /// The host of `rank` begins afresh.
    pub fn forgive(&mut self, rank: Rank) {
        self.0.remove(&rank);
    }

    /// Forgets the hosts that have left. A link is full too while it waits for one of those, so it must show that again.
    pub fn begin_epoch(&mut self, roster: &Roster) {
        let before = self.0.len();
        self.0.retain(|&rank, account| {
            roster.member_infos().get(rank.index()).is_some_and(|it| it.host.name == account.host)
                && roster.topology().local_rank(rank) == 0
        });
        let has_lost_one = self.0.len() < before;
        for account in self.0.values_mut().filter(|it| has_lost_one && it.lag.limit == Limit::Link) {
            (account.standing, account.debt) = (Standing::Suspect, account.debt.min(2.0 * MOST_CHARGE));
        }
    }
}
