//! The checksum that proves that each entry was merged once, by the rank and in the sweep that it was meant for.
//!
//! Invariant: over all ranks the balances add up to zero. The root of the vote refuses a round in which they don't.

use coscatter_base::{Rank, mix};

/// A token for each entry that this rank sent, less one for each that it merged.
pub(crate) struct Balance {
    me: Rank,
    pub sum: u64,
}

/// What stands for bundles, where entries have their sweep.
const BUNDLES: u64 = u64::MAX - 1;

fn token(to: Rank, place: u64) -> u64 {
    mix(mix(to.0.into()) ^ place) | 1
}

impl Balance {
    pub fn new(me: Rank) -> Balance {
        Balance { me, sum: 0 }
    }

    pub fn count_sent(&mut self, to: Rank, place: u64, count: u64) {
        self.sum = self.sum.wrapping_add(token(to, place).wrapping_mul(count));
    }

    pub fn count_bundled(&mut self, far_end: Rank, count: u64) {
        self.count_sent(far_end, BUNDLES, count);
    }

    pub fn count_unbundled(&mut self, count: u64) {
        self.count_merged(BUNDLES, count);
    }

    pub fn count_merged(&mut self, place: u64, count: u64) {
        self.sum = self.sum.wrapping_sub(token(self.me, place).wrapping_mul(count));
    }
}
