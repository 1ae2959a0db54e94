//! Which ranks may hold a block in the present epoch.

use crate::model::{Durability, EpochId, Rank, Roster};
use std::sync::Arc;

pub(crate) struct Holders {
    pub epoch: EpochId,
    pub roster: Arc<Roster>,
    pub durability: Durability,
    /// Owner and holder of the copies that an earlier epoch put somewhere else.
    pub strays: Vec<(Rank, Rank)>,
}

impl Holders {
    /// Whether `rank` must have `owner`'s blocks on its disk.
    pub(super) fn must_hold(&self, rank: Rank, owner: Rank) -> bool {
        rank == owner || self.roster.topology().wards(rank).contains(&owner)
    }

    /// The ranks that may hold a block of `owner`'s, the likeliest first.
    pub(super) fn of(&self, owner: Rank) -> Vec<Rank> {
        let partner = self.roster.topology().partner(owner).filter(|_| self.durability == Durability::Stored);
        let strays = self.strays.iter().filter(|(of, _)| *of == owner).map(|(_, holder)| *holder);
        [owner].into_iter().chain(partner).chain(strays).collect()
    }
}
