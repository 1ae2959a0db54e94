//! Why a rank cannot go on. Unlike a fault, this concerns no round, and no retry helps.

use super::fault::name_ranks;
use super::ids::{Rank, Round};
use super::lost_stores::LostStores;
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
         bring them back, or start afresh on empty stores. If the other ranks are on a snapshot or a backup on which a program was started, move only those away"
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
    /// Most voters have restarted on other machines, whose locks do not show that the old processes are dead.
    #[error(
        "the outcome of round {round} cannot be known: the stores of {} have moved to other machines while the job ran, and \
         their old processes could still commit it. End all processes of the job, and start it again on the same stores",
        name_ranks(.ranks)
    )]
    Unfenced { ranks: Vec<Rank>, round: Round },
    /// Too few voters have their own stores. These ranks have copies, which become a job only by `coscatter store restore`.
    #[error(
        "the stores of {} are copies, or were moved to another file system, and the job can't tell whether the originals are in \
         use. No result has been changed. To go on from them as a job of its own, end its ranks and run `coscatter store \
         restore FOLDER --as NAME` on the stores of all ranks, with one new NAME",
        name_ranks(.ranks)
    )]
    Copied { ranks: Vec<Rank> },
    /// The stores of `ranks` were not restored under the same name as those of the `others`, so they are another job's.
    #[error(
        "the stores of {} are of another job than those of {}: only one side was restored, or each under its own name. No result \
         has been changed. If all are of one backup, run `coscatter store restore FOLDER --as NAME` on all of them, with one \
         NAME. Otherwise move the stores of one side away, and start it on empty ones",
        name_ranks(.ranks),
        name_ranks(.others)
    )]
    Mixed { ranks: Vec<Rank>, others: Vec<Rank> },
    /// Some voters have `logged` an outcome, those `lacking` it went on without it, and nothing shows which side is the job.
    /// `later` is the last commit that the second side has made since.
    #[error(
        "the outcome of round {round} cannot be known: {logged} logged one, and {lacking} went on without that{later}. \
         No result has been changed. Move the stores of one side away, and start it on empty ones: those of {lacking}, if \
         they are of a snapshot or a backup on which a program was started; those of {logged}, if they had been replaced and are back",
        logged = name_ranks(.logged),
        lacking = name_ranks(.lacking),
        later = .later.map_or(String::new(), |it| format!(", as far as a commit of round {it}"))
    )]
    Disputed { round: Round, logged: Vec<Rank>, lacking: Vec<Rank>, later: Option<Round> },
    /// The stores are of a job with another number of ranks, and no rank may resize it.
    #[error(
        "this is the store of a job of {stored} ranks, but the job has {size} ranks. To resume it on those, set \
         COSCATTER_RESIZE=yes (or give --resize)"
    )]
    OtherSize { stored: u32, size: u32 },
    /// A job that resizes has `found` the stores of no strict majority of its earlier `voters`. The rest of it may go on elsewhere.
    #[error(
        "this start has the stores of {found} of the job's {voters} voters, and needs more than half, since the rest of the \
         job may go on elsewhere. No result has been changed. Start it on more of the machines that it ran on, and end \
         its older processes. If the other stores are lost for good, start it with its old ranks in their old places, and \
         without COSCATTER_RESIZE"
    )]
    NoMajority { found: u32, voters: u32 },
    /// A job that resizes has found no copy of some blocks of a kept round, or of the last checkpoint.
    #[error(
        "no machine of this start has the block of {} of round {round}, nor its copy. No result has been changed. Start \
         the job on more of the machines that it ran on. To go on without those blocks, start it with its old ranks in \
         their old places, and without COSCATTER_RESIZE",
        name_ranks(.owners)
    )]
    BlocksMissing { round: Round, owners: Vec<Rank> },
    /// The job needs `stores` that this start lacks, and that nobody has declared lost. They have the only copies of
    /// blocks of the round `blocks_of`, or else so many votes that the job may go on with them elsewhere.
    #[error(
        "the stores that the job last had for {ranks} are missing or old, and {need}. No result has been changed. Start \
         those ranks where they last ran, which may be on a spare. If those stores are lost for good, and no part of the \
         job runs elsewhere, start again with COSCATTER_LOST={stores}. Blocks that only they had are then lost",
        ranks = name_ranks(&.stores.ranks),
        need = .blocks_of.map_or(
            "the job may go on with them elsewhere".to_owned(),
            |round| format!("no other store has some blocks of round {round}")
        )
    )]
    StoresMissing { stores: LostStores, blocks_of: Option<Round> },
    /// A start that may only resume a job has found none of its stores.
    #[error(
        "no machine of this start has a store of this job and world. Check COSCATTER_STORE (or --store), and start the \
         machines that the job last ran on. A job with an id begins only once, in the folder that `coscatter new` was given \
         on rank 0's machine. For a new job, unset COSCATTER_JOB (or --job), or under several launchers set \
         COSCATTER_JOB=$(coscatter new STORE). With COSCATTER_RESIZE (or --resize) nothing begins, so for a new job or \
         case start without that setting"
    )]
    NothingToResume,
}
