//! Credit-based flow control between an aggregator and a merger, which bounds what waits at the merger.
//!
//! Credit comes back with the entries that go the other way, as most do. It has a message of its own only if the sender
//! might otherwise be stuck, since on many hosts that would be one more packet, and its acknowledgements, for every record.
//!
//! Invariant: no merger is owed more than the limit, and what it withholds leaves room for the longest message.

use coscatter_base::{Bug, Rank, Settings};
use std::collections::BTreeMap;

/// What a record takes at its merger, beside its bytes, while it waits. It costs that much more credit.
pub(crate) const WAITING_RECORD_BYTES: usize = 144;
/// Credit that can hold a message of this length is shared equally between that and what is withheld. Less favours the message.
const LONG_MESSAGE_BYTES: usize = 32 << 10;

/// What a rank may have outstanding on a fast link, at all its mergers together. It covers two milliseconds of all that a
/// core can send. More would only wait at the mergers, and leave their caches meanwhile.
const FAST_BYTES: usize = 2 << 20;
/// A merger keeps no more to itself, and no message costs more. So a small share of that still has room for both.
const MOST_STEP_BYTES: usize = 128 << 10;

pub(crate) struct Credit {
    limit: usize,
    /// A merger keeps less than this to itself.
    withheld: usize,
    /// The most that a message may cost. So much credit is certain to come back.
    pub most_cost: usize,
    /// By merger: what has been sent, and not credited. By aggregator: what has been merged, and not credited.
    owed: BTreeMap<Rank, usize>,
    earned: BTreeMap<Rank, usize>,
}

impl Credit {
    pub fn new(settings: &Settings, hosts: usize) -> Credit {
        let bytes = settings.job_config.credit_bytes(hosts);
        let most_cost = (bytes / 2).max(LONG_MESSAGE_BYTES.min(bytes / 8 * 5)).min(MOST_STEP_BYTES);
        let limit = if settings.has(Bug::NoCredit) { usize::MAX / 2 } else { bytes };
        Credit {
            limit,
            withheld: (bytes - most_cost).min(MOST_STEP_BYTES),
            most_cost,
            owed: BTreeMap::new(),
            earned: BTreeMap::new(),
        }
    }

    pub fn covers(&self, merger: Rank, cost: usize, link_is_fast: bool) -> bool {
        let share = (FAST_BYTES / self.owed.len().max(1)).max(self.withheld + self.most_cost);
        let is_shared = link_is_fast && self.limit < usize::MAX / 2;
        self.owed.get(&merger).unwrap_or(&0) + cost
            <= if is_shared { share.min(self.limit) } else { self.limit }
    }

    pub fn spend(&mut self, merger: Rank, cost: usize) {
        debug_assert!(self.covers(merger, cost, false), "a merger is sent no more than its credit");
        *self.owed.entry(merger).or_default() += cost;
    }

    pub fn regain(&mut self, merger: Rank, bytes: u32) {
        self.owed.entry(merger).and_modify(|owed| *owed = owed.saturating_sub(bytes as usize));
    }

    /// Records of that cost have been merged. True if the aggregator must be told now, as it must of `most_kept`.
    pub fn earn(&mut self, aggregator: Rank, cost: usize, most_kept: usize) -> bool {
        let earned = self.earned.entry(aggregator).or_default();
        *earned += cost;
        *earned >= self.withheld.min(most_kept)
    }

    /// What the aggregator has earned, which it is about to be told.
    pub fn grant(&mut self, aggregator: Rank) -> u32 {
        self.earned.get_mut(&aggregator).map_or(0, |earned| std::mem::take(earned) as u32)
    }
}
