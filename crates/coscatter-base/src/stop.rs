//! Why a rank cannot go on. Unlike a fault, this concerns no round, and no retry helps.

use super::fault::name_ranks;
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
         bring them back, or start afresh on empty stores. If they are of a backup that has been tested, move only theirs away"
    )]
    LogLost { round: Round, voters: Vec<u32> },
    /// A rank lacks something that it needs in order to join, as from the system, so the job cannot go on.
    #[error("rank {rank} cannot join: {cause}")]
    CannotJoin { rank: Rank, cause: String },
    /// Some ranks have a commit that the others' history lacks, so that going on would drop it.
    #[error(
        "the history of {} has a commit (round {round}) that the other ranks' lacks: it is of another run, or the job has \
         been restored or rolled back since. No result has been changed. To go on without that commit, move the store of \
         each such rank away, and start it on an empty one; to go on from it, start the job on the stores that belong with it",
        name_ranks(.ranks)
    )]
    Forked { ranks: Vec<Rank>, round: Round },
    /// These processes have run in a history without commits, which the job does not go on from.
    #[error(
        "{} ran apart from the job, and may have heard other outcomes; start each again, on the same store",
        name_ranks(.ranks)
    )]
    Diverged { ranks: Vec<Rank> },
    /// Other ranks have been started again while this one's `close` was in doubt, and may be the program's next run.
    #[error("the job may have closed in round {round}, and other ranks have been started again since; exit")]
    MayHaveClosed { round: Round },
    /// Most voters have restarted on copies of their stores, whose locks do not show that the old processes are dead.
    #[error(
        "the outcome of round {round} cannot be known: the stores of {} were copied or moved while in use, and their old processes \
         could still commit it. Make sure that those are dead, and then start the ranks that have stopped again, on the newest stores, \
         with COSCATTER_FENCED=yes",
        name_ranks(.ranks)
    )]
    Unfenced { ranks: Vec<Rank>, round: Round },
    /// Some voters have `logged` an outcome, those `lacking` it went on without it, and nothing shows which side is the job.
    /// `later` is the last commit that the second side has made since.
    #[error(
        "the outcome of round {round} cannot be known: {logged} logged one, and {lacking} went on without that{later}. \
         No result has been changed. Move the stores of one side away, and start it on empty ones: those of {lacking}, if \
         they are of a snapshot on which a program was started; those of {logged}, if they had been replaced and are back",
        logged = name_ranks(.logged),
        lacking = name_ranks(.lacking),
        later = .later.map_or(String::new(), |it| format!(", as far as a commit of round {it}"))
    )]
    Disputed { round: Round, logged: Vec<Rank>, lacking: Vec<Rank>, later: Option<Round> },
}
