//! A receive window for each connection, which lets short messages leave at once, as MPI's eager protocol does. It bounds what
//! waits at a rank and in its sockets, even while that is stopped. Long messages need [`admission`](super::admission) instead.
//!
//! Credit rides on the entries that go the other way. It has a message of its own only for a sender that has asked, as TCP's
//! probe of a closed window does.
//!
//! Invariant: no rank is owed more than the limit. A sender that lacks credit has asked since it last got any.

use super::context::Context;
use coscatter_base::{Bug, Rank};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What a record takes at its merger, beside its bytes, while it waits. It costs that much more credit.
pub(crate) const WAITING_RECORD_BYTES: usize = 144;
/// What a rank may have outstanding on a fast link for each thread, at all its peers together. It covers two milliseconds of all that a
/// core can send. More would only wait at the mergers, and leave their caches meanwhile.
const FAST_BYTES: usize = 2 << 20;
/// No message costs more. A longer one saves no more packets.
const MOST_COST: usize = 500 << 10;
/// A peer's least share of [`FAST_BYTES`] holds two of a fast link's messages.
const LEAST_FAST_BYTES: usize = 260 << 10;

/// Credit for the other way, above a bit for whether the sender asks for some. It is filled in as its message leaves.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Grant(pub [u8; 4]);

impl Grant {
    pub const MOST_BYTES: usize = u32::MAX as usize >> 1;

    pub fn new(bytes: usize, asks: bool) -> Grant {
        Grant(((bytes.min(Grant::MOST_BYTES) as u32) << 1 | u32::from(asks)).to_le_bytes())
    }
}

#[derive(Default)]
struct Account {
    /// What has been sent to the peer and not credited, and the reverse, as far as it has been taken.
    owed: usize,
    earned: usize,
    has_asked: bool,
    is_asked: bool,
}

#[derive(Default)]
pub(crate) struct Credit {
    limit: usize,
    /// The most that a message may cost.
    pub most_cost: usize,
    has_few_peers: bool,
    fast_bytes: usize,
    /// Whether a sender that runs out can be admitted instead, and so need not ask ahead.
    has_long_turns: bool,
    accounts: BTreeMap<Rank, Account>,
    /// The peers that have asked, and have earned something.
    due: BTreeSet<Rank>,
}

impl Credit {
    /// Takes the round's limit, which a plan may lower.
    pub fn fit(&mut self, context: &Context) {
        let bytes = context.credit_bytes();
        // Each of few connections needs two messages in flight, and prompt credit.
        self.has_few_peers = context.topology().has_few_peers();
        self.limit = if context.settings.has(Bug::NoCredit) { usize::MAX / 2 } else { bytes };
        self.fast_bytes = FAST_BYTES * context.crew.threads();
        self.has_long_turns = context.has_long_turns();
        let most = if self.has_long_turns { context.settings.job_config.ask_bytes() } else { MOST_COST };
        self.most_cost = most.min(MOST_COST).min(if self.has_few_peers { bytes / 2 } else { bytes });
    }

    /// It is only under a planted bug.
    pub fn is_unlimited(&self) -> bool {
        self.limit == usize::MAX / 2
    }

    fn limit(&self, link_is_fast: bool) -> usize {
        let share = (self.fast_bytes / self.accounts.len().max(1)).max(LEAST_FAST_BYTES);
        if link_is_fast && !self.is_unlimited() { share.min(self.limit) } else { self.limit }
    }

    /// A fast link's share may be less than one message, as may a plan's limit. That then goes alone.
    pub fn covers(&self, to: Rank, cost: usize, link_is_fast: bool) -> bool {
        self.accounts.get(&to).is_none_or(|it| it.owed == 0 || it.owed + cost <= self.limit(link_is_fast))
    }

    /// Pays for a message. That asks at once if another would nearly fill the window, and may follow before any entries come back.
    pub fn spend(&mut self, to: Rank, (cost, has_more): (usize, bool), link_is_fast: bool) -> Grant {
        debug_assert!(self.covers(to, cost, false), "a rank is sent no more than its credit");
        let (limit, account) = (self.limit(link_is_fast), self.accounts.entry(to).or_default());
        account.owed += cost;
        let asks =
            account.owed + cost > limit / 4 * 3 && (self.has_few_peers || has_more || account.owed > cost);
        self.grant(to, asks && !self.has_long_turns)
    }

    /// What to tell a peer whose credit has run out, unless it has been asked already.
    pub fn ask(&mut self, to: Rank) -> Option<Grant> {
        (!self.accounts.entry(to).or_default().has_asked).then(|| self.grant(to, true))
    }

    pub fn regain(&mut self, from: Rank, grant: Grant) {
        let (bits, account) = (u32::from_le_bytes(grant.0) as usize, self.accounts.entry(from).or_default());
        let bytes = bits >> 1;
        account.owed = account.owed.saturating_sub(bytes);
        account.has_asked &= bytes == 0;
        account.is_asked |= bits & 1 == 1;
        self.earn(from, 0);
    }

    /// Records of that cost have been taken.
    pub fn earn(&mut self, from: Rank, cost: usize) {
        let account = self.accounts.entry(from).or_default();
        account.earned += cost;
        if account.is_asked && account.earned > 0 {
            self.due.insert(from);
        }
    }

    /// The answer to some peer that has asked.
    pub fn answer(&mut self) -> Option<(Rank, Grant)> {
        self.due.first().copied().map(|to| (to, self.grant(to, false)))
    }

    pub fn grant(&mut self, to: Rank, asks: bool) -> Grant {
        self.due.remove(&to);
        let account = self.accounts.entry(to).or_default();
        account.has_asked |= asks;
        account.is_asked &= account.earned == 0;
        Grant::new(std::mem::take(&mut account.earned), asks)
    }
}
