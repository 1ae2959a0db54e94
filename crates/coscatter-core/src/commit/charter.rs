//! What an epoch is, and what it begins with.

use crate::model::{EpochId, Ledger, Rank};
use serde::{Deserialize, Serialize};

/// A time during which no rank restarts.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Epoch {
    /// The id of the job's first epoch.
    pub history: EpochId,
    /// Greater than that of every epoch that any rank may have stored before.
    pub number: u64,
    /// Its random name.
    pub id: EpochId,
    /// The number of ranks.
    pub size: u32,
    /// The voters, each with the name of its store.
    pub voters: Vec<(Rank, u64)>,
}

impl Epoch {
    /// Whether `rank` is one of its voters.
    pub fn has_voter(&self, rank: Rank) -> bool {
        self.voters.iter().any(|(voter, _)| *voter == rank)
    }
}

/// How a new epoch begins.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Charter {
    /// The epoch.
    pub epoch: Epoch,
    /// All that was decided before it, ending with the round that fails as restarted.
    pub ledger: Ledger,
    /// Owner and holder of each copy that is not with its owner's partner.
    pub strays: Vec<(Rank, Rank)>,
}
