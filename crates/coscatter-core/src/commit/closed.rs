//! Temporary stores that a close has missed, since their ranks were killed in it.
//!
//! By itself such a store looks like that of a job which has crashed and lost its other disks. So the ranks that did close
//! leave a tombstone, and the next run reports those at its roll call. The ranks with such stores then start over without them.

use super::evidence::Epoch;
use super::{Commit, Output};
use crate::model::{EpochId, Stop};
use serde::{Deserialize, Serialize};

/// An epoch in which a close has committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tombstone {
    /// Its history.
    pub history: EpochId,
    /// Its number.
    pub number: u64,
}

impl Tombstone {
    /// Whether a store whose last epoch this is holds nothing from after the close. A run that saw no tombstone may have
    /// resumed the history, and its commits must stay.
    pub(super) fn covers(&self, history: EpochId, number: u64) -> bool {
        history == self.history && number <= self.number
    }
}

impl Commit {
    pub fn set_tombstones(&mut self, tombstones: Vec<Tombstone>) {
        self.tombstones = tombstones;
    }

    /// That of this job, once this rank has heard it close.
    pub fn tombstone(&self) -> Option<Tombstone> {
        let epoch = &self.council.as_ref().filter(|_| self.is_closed())?.charter.epoch;
        Some(Tombstone { history: epoch.history, number: epoch.number })
    }

    pub(super) fn knows_closed(&self, epoch: &Epoch) -> bool {
        self.tombstones.iter().any(|it| it.covers(epoch.history, epoch.number))
    }

    pub(super) fn give_up_store(&mut self) {
        self.has_closed_store = true;
        let cause = "its store is left over from a job that has closed; remove it".to_owned();
        self.out.push_back(Output::Stopped(Stop::CannotJoin { rank: self.settings.rank, cause }));
    }
}

#[test]
fn a_tombstone_covers_no_other_history_and_no_epoch_after_the_close() {
    let tombstone = Tombstone { history: EpochId(7), number: 3 };
    let covers = |(history, number)| tombstone.covers(EpochId(history), number);
    assert_eq!([(7, 2), (7, 3), (7, 4), (8, 3)].map(covers), [true, true, false, false]);
}
