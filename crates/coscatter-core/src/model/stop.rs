//! Why a rank cannot go on. Unlike a fault, this concerns no round, and no retry helps.

use super::ids::{Rank, Round};
use serde::{Deserialize, Serialize};

/// Why a rank cannot go on.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs)] // The fields are explained by the messages.
pub enum Stop {
    /// Another process has taken this one's place.
    #[error("rank {rank} has been started again, so this older process is shut out; exit")]
    Superseded { rank: Rank },
    /// Ranks were started with different settings, or on the store of another job.
    #[error("rank {rank} has {its}, but the job has {jobs}; give all ranks the same settings")]
    Disagreement { rank: Rank, its: String, jobs: String },
    /// Too many of the log's disks are lost or old to know how the last round ended.
    #[error(
        "the outcome of round {round} cannot be known: the stores of ranks {voters:?} are lost or old; \
         bring them back, or start afresh on empty stores"
    )]
    LogLost { round: Round, voters: Vec<u32> },
    /// The system denies a rank something that it needs in order to join, so the job cannot begin.
    #[error("rank {rank} cannot join: {cause}")]
    CannotJoin { rank: Rank, cause: String },
}
