//! The gathers that have committed. They leave no result, so a run of them is one entry however long it is.

use crate::{EpochId, Round};
use serde::{Deserialize, Serialize};

/// Consecutive gathers, and the epoch in which they ran.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Run {
    first: Round,
    last: Round,
    epoch: EpochId,
}

/// Invariant: each gather that committed after `forgotten` is in a run, unless it is older than all kept scatters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Gathers {
    runs: Vec<Run>,
    /// The end of the last run, or the last close, that was dropped for want of room.
    pub forgotten: Round,
}

impl Gathers {
    pub fn new(runs: Vec<(Round, Round, EpochId)>, forgotten: Round) -> Gathers {
        let runs = runs.into_iter().map(|(first, last, epoch)| Run { first, last, epoch });
        Gathers { runs: runs.collect(), forgotten }
    }

    /// The last of them, or round 0.
    pub fn last(&self) -> Round {
        self.runs.last().map_or(Round(0), |run| run.last)
    }

    pub fn epoch_of(&self, round: Round) -> Option<EpochId> {
        self.runs.iter().find(|run| (run.first..=run.last).contains(&round)).map(|run| run.epoch)
    }

    /// The parts of the runs that lie in `after + 1..=until`.
    pub fn between(&self, after: Round, until: Round) -> impl Iterator<Item = (Round, Round, EpochId)> {
        let cut = move |run: &Run| (run.first.max(after.next()), run.last.min(until), run.epoch);
        self.runs.iter().map(cut).filter(|(first, last, _)| first <= last)
    }

    /// Adds `round`, and keeps at most `most_runs`. The newest stays: a rank may still be waiting to hear of it.
    pub fn push(&mut self, round: Round, epoch: EpochId, most_runs: usize) {
        match self.runs.last_mut() {
            Some(run) if run.last.next() == round && run.epoch == epoch => run.last = round,
            _ => self.runs.push(Run { first: round, last: round, epoch }),
        }
        while self.runs.len() > most_runs.max(1) {
            let oldest = self.runs.remove(0);
            self.forget(oldest.last);
        }
    }

    pub fn forget(&mut self, until: Round) {
        self.forgotten = self.forgotten.max(until);
    }

    pub fn expire(&mut self, until: Round) {
        self.runs.retain(|run| run.last > until);
    }
}

/// The fields of a commit state that most jobs leave empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub(super) struct Extras {
    /// The epoch that decides the rounds after these, once this one's log has ended.
    pub successor: Option<EpochId>,
    pub gathers: Gathers,
}

/// A job without gathers pays no more bytes than an `Option` takes.
#[derive(Serialize, Deserialize)]
enum Encoded {
    Neither,
    Successor(EpochId),
    Both(Option<EpochId>, Gathers),
}

impl From<Extras> for Encoded {
    fn from(Extras { successor, gathers }: Extras) -> Encoded {
        match gathers == Gathers::default() {
            true => successor.map_or(Encoded::Neither, Encoded::Successor),
            false => Encoded::Both(successor, gathers),
        }
    }
}

impl From<Encoded> for Extras {
    fn from(encoded: Encoded) -> Extras {
        match encoded {
            Encoded::Neither => Extras::default(),
            Encoded::Successor(epoch) => Extras { successor: Some(epoch), ..Extras::default() },
            Encoded::Both(successor, gathers) => Extras { successor, gathers },
        }
    }
}
