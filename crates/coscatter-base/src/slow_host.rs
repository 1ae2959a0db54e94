//! What the ranks say of a slow host, and of whether their program would outlive a move.

use crate::{Lag, Limit, Rank, Round};
use serde::{Deserialize, Serialize};
use std::fmt;

/// From where a program goes on after a restart, as far as its calls have shown. A later one overrules an earlier.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Resumption {
    /// It has asked for neither.
    #[default]
    Unknown,
    /// It has asked for the last stored commit.
    Commit,
    /// It has asked for the last checkpoint, or whether one is wanted.
    Checkpoint,
}

/// Why a slow host is not replaced. The last that holds is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
#[allow(missing_docs)] // The messages explain them.
pub enum Obstacle {
    #[error("no unused spare has room for its ranks")]
    NoSpare,
    #[error("its ranks have been moved twice, or could not be")]
    TriedEnough,
    #[error("the program has not called wants_checkpoint, last_checkpoint or last_committed")]
    NoResumption,
    #[error("the program has ended when it heard of a restart")]
    EndsAtRestart,
    #[error("not every rank was started by a `coscatter run` of its own machine")]
    NoLauncher,
    #[error("that takes a stored job of three hosts or more")]
    NoCopies,
    #[error("COSCATTER_SLOW_HOSTS is `report`")]
    TurnedOff,
}

/// Whether some ranks can be moved unasked. It goes up the tree with each report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mobility {
    /// What any of them has asked for.
    pub resumption: Resumption,
    /// What any of them has against it.
    pub obstacle: Option<Obstacle>,
}

impl Mobility {
    /// Adds that of other ranks.
    pub fn merge(&mut self, other: Mobility) {
        self.resumption = self.resumption.max(other.resumption);
        self.obstacle = self.obstacle.max(other.obstacle);
    }
}

/// What is done about a slow host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum Remedy {
    /// It stays.
    None(Obstacle),
    /// It is to be replaced at the next checkpoint or stored commit.
    Due,
    /// The job waits while its ranks move.
    Moving,
    /// Its ranks have moved to the host of this name.
    MovedTo(String),
    /// They did not.
    MoveFailed,
}

/// A host that has cost the job more time than a move would.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SlowHost {
    /// Its name.
    pub host: String,
    /// The lowest rank that it had.
    pub rank: Rank,
    /// The round before which this was decided.
    pub round: Round,
    /// In how many rounds it had lagged.
    pub rounds: u32,
    /// The last of those lags, but with the time that all have lost.
    pub lag: Lag,
    /// What is done about it.
    pub remedy: Remedy,
}

impl SlowHost {
    /// Whether it tells of a move that is over.
    pub fn is_past(&self) -> bool {
        matches!(self.remedy, Remedy::MovedTo(_) | Remedy::MoveFailed)
    }
}

impl fmt::Display for SlowHost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let SlowHost { host, round, rounds, lag, remedy, .. } = self;
        match remedy {
            Remedy::None(obstacle) => write!(f, "{host} is slow, and stays, since {obstacle}")?,
            Remedy::Due => write!(f, "{host} is slow, and is replaced where the program can next resume")?,
            Remedy::Moving => write!(f, "{host} is slow, and is being replaced before round {round}")?,
            Remedy::MovedTo(other) => {
                write!(f, "{host} was slow, and {other} replaced it before round {round}")?
            }
            Remedy::MoveFailed => write!(f, "{host} was slow, but its move before round {round} failed")?,
        }
        let what = if lag.limit == Limit::Cores { "cores were busy" } else { "link was full or stalled" };
        write!(
            f,
            ": its {what} for {:.2} s of a round, and the median host's for {:.2} s, which cost {:.1} s in {rounds} rounds",
            lag.busy_seconds, lag.usual_seconds, lag.lost_seconds
        )
    }
}
