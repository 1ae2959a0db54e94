//! What can go wrong, and what to do about it.

use coscatter_base::{Fault, Rank, Round, name_ranks};
use coscatter_core::node::Stop;
use std::fmt::Display;

/// The result of a call of this library.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call gave no result. The world stays usable, except after `Stopped` and `Internal`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The round failed on every rank, and nothing was committed. The next call is a new round.
    #[error("round {round} failed{}: {fault}", on_host(.host))]
    Failed {
        /// The round.
        round: Round,
        /// Why. Every rank hears the same.
        fault: Fault,
        /// The host of the first rank to blame, or empty.
        host: String,
    },
    /// The call was begun behind a round that failed, and never became a round.
    ///
    /// This gives the failure, as `Failed` does: the next call is the round after the failed one, on every rank.
    /// So go back to the failed round's call, also if that round has not been waited for.
    #[error("the call was cancelled, because it was begun behind round {behind}, which failed: {fault}")]
    Cancelled {
        /// The round that failed.
        behind: Round,
        /// Why it did.
        fault: Fault,
    },
    /// The [step](crate::World::step) failed on every rank, or was begun behind a round that failed.
    ///
    /// Its calls may have changed their fields, and on other ranks more or fewer of them may have. So go back to a copy
    /// from before the step, or to a checkpoint. [`fault`](Error::fault) gives nothing, so that no loop which only calls again takes this.
    #[error("the step failed in round {round}{}: {fault}; first put back the fields that the step has changed", on_host(.host))]
    StepFailed {
        /// The round that failed.
        round: Round,
        /// Why. Every rank hears the same.
        fault: Fault,
        /// The host of the first rank to blame, or empty.
        host: String,
    },
    /// The deadline passed, or a `close` can't learn its outcome. The round has not failed: it may yet commit, or have committed.
    #[error(
        "round {round} is in doubt: the call has ended while waiting for {}; ask for its outcome later",
        list(.waiting_for, "the log")
    )]
    InDoubt {
        /// The round to ask [`World::outcome`](crate::World::outcome) about.
        round: Round,
        /// Some of the ranks that were being waited for.
        waiting_for: Vec<Rank>,
    },
    /// The round is older than those kept.
    #[error("round {round} has expired; use it sooner, or keep more rounds with COSCATTER_KEEP")]
    Expired {
        /// The round.
        round: Round,
    },
    /// A block of a committed round no longer exists anywhere.
    #[error("the block of rank {owner} in round {round} is lost, and has no copy left; compute it again")]
    Lost {
        /// The round.
        round: Round,
        /// The block's owner.
        owner: Rank,
    },
    /// A block of a committed round is out of reach for now, and so is its copy.
    #[error(
        "the block of rank {owner} in round {round} is out of reach{}, and so is any copy; \
         read again once the rank is back",
        on_host(.host)
    )]
    Unavailable {
        /// The round.
        round: Round,
        /// The block's owner.
        owner: Rank,
        /// The owner's host.
        host: String,
    },
    /// There is no memory for this rank's block of a committed round as one dense slice, or for a read.
    #[error(
        "the values of round {round} that this rank asked for need {bytes} bytes as a dense array, which the system refused or the budget lacks; \
         walk its touched cells or read fewer at a time, use more ranks, or raise ulimit -v (for Python's local also -f and -n)"
    )]
    NoMemory {
        /// The round.
        round: Round,
        /// The size of the slice, or of the read's buffers.
        bytes: u64,
    },
    /// There is no memory to make a [`Halo`](crate::Halo) of a grid.
    #[error("the system refused {bytes} more bytes for this rank's halo; use more ranks, or raise ulimit -v")]
    NoMemoryForHalo {
        /// The size of what was refused.
        bytes: u64,
    },
    /// There is no memory to make a [`Layout`](crate::Layout).
    #[error("{}", coscatter_base::GridError::NoMemory { bytes: *bytes as usize })]
    NoMemoryForLayout {
        /// The size of what was refused.
        bytes: u64,
    },
    /// A mistake that concerns this rank alone and makes no round: a read out of range, too many
    /// open rounds, a closed world, a forked child.
    #[error("{0}")]
    Usage(String),
    /// A setting is unknown, missing or no good.
    #[error("{setting}: {problem}")]
    Config {
        /// The name of its variable.
        setting: String,
        /// What is wrong, and what would do.
        problem: String,
    },
    /// Not all ranks joined in time.
    #[error(
        "the job did not come together in time: still waiting for {}; check that all ranks were started \
         with the same seeds, key, COSCATTER_JOB and COSCATTER_WORLD, or raise COSCATTER_JOIN_TIMEOUT",
        list(.missing, "ranks to catch up")
    )]
    JoinTimeout {
        /// Some of the ranks that this one has not heard of.
        missing: Vec<Rank>,
    },
    /// The operating system refused something that a rank needs in order to start.
    #[error("{doing}: {error}")]
    Io {
        /// What was being done.
        doing: String,
        /// What the system said.
        error: String,
    },
    /// This rank cannot go on.
    #[error("{0}")]
    Stopped(Stop),
    /// A bug in this library has ended this rank's part. To the others it has crashed.
    #[error("coscatter has a bug ({0}); restart this rank, and please report it")]
    Internal(String),
}

impl Error {
    /// The error for a layout that lacks memory.
    #[doc(hidden)]
    pub fn of_layout(coscatter_base::NoMemory(bytes): coscatter_base::NoMemory) -> Error {
        Error::NoMemoryForLayout { bytes: bytes as u64 }
    }

    /// The fault of a `Failed` or `Cancelled`.
    pub fn fault(&self) -> Option<&Fault> {
        match self {
            Error::Failed { fault, .. } | Error::Cancelled { fault, .. } => Some(fault),
            _ => None,
        }
    }

    /// The same, or that of a `StepFailed`.
    #[doc(hidden)] // For the bindings, whose errors have classes of their own.
    pub fn cause(&self) -> Option<&Fault> {
        if let Error::StepFailed { fault, .. } = self { Some(fault) } else { self.fault() }
    }

    pub(crate) fn from_io(doing: impl Display, error: impl Display) -> Error {
        Error::Io { doing: doing.to_string(), error: error.to_string() }
    }

    pub(crate) fn bad_setting(setting: &str, problem: impl Display) -> Error {
        Error::Config { setting: setting.to_owned(), problem: problem.to_string() }
    }
}

fn on_host(host: &str) -> String {
    if host.is_empty() { String::new() } else { format!(" (host {host})") }
}

fn list(ranks: &[Rank], if_none: &str) -> String {
    match ranks.split_at(ranks.len().min(Fault::MAX_LISTED)) {
        ([], _) => if_none.to_owned(),
        (all, []) => name_ranks(all),
        (first, rest) => format!("{} and {} more", name_ranks(first), rest.len()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_names_the_round_the_host_the_rank_and_what_to_do() {
        let fault = Fault::Unreachable { rank: Rank(5) };
        let text = Error::Failed { round: Round(3), fault, host: "n12".into() }.to_string();
        assert!(["round 3", "host n12", "rank 5", "retry"].iter().all(|part| text.contains(part)), "{text}");
    }

    #[test]
    fn a_long_list_of_ranks_is_cut_short() {
        let text = Error::JoinTimeout { missing: (0..2048).map(Rank).collect() }.to_string();
        assert!(text.contains("14, 15 and 2032 more"), "{text}");
    }
}
