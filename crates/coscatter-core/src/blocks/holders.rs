//! Which ranks may hold a block in the present epoch.

use coscatter_base::{Durability, EpochId, Rank, Roster};
use std::sync::Arc;

pub(crate) struct Holders {
    pub epoch: EpochId,
    pub roster: Arc<Roster>,
    pub durability: Durability,
    /// Owner and holder of the copies that an earlier epoch put somewhere else.
    pub extra_replicas: Vec<(Rank, Rank)>,
}

impl Holders {
    /// Whether `rank` must have `owner`'s blocks on its disk.
    pub(super) fn must_hold(&self, rank: Rank, owner: Rank) -> bool {
        self.roster.topology().holders(owner).any(|holder| holder == rank)
    }

    /// The ranks that may hold a block of `owner`'s, the likeliest first.
    pub(super) fn of(&self, owner: Rank) -> Vec<Rank> {
        let copies = if self.durability == Durability::Stored { 2 } else { 1 };
        let extra_replicas =
            self.extra_replicas.iter().filter(|(of, _)| *of == owner).map(|(_, holder)| *holder);
        self.roster.topology().holders(owner).take(copies).chain(extra_replicas).collect()
    }
}
