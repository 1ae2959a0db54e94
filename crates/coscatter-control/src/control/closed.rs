//! Temporary stores that a close has missed, since their ranks were killed in it.
//!
//! By itself such a store looks like that of a job which has crashed and lost its other disks. So the ranks that did close
//! leave a tombstone, and the next run reports those at its membership check. The ranks with such stores then stop. Their driver
//! starts them over without those, unless they may be a backup.

use super::{Control, Output};
use coscatter_base::{EpochId, Stop};
use serde::{Deserialize, Serialize};

/// An epoch in which a close has committed, so that no store whose last epoch it is has anything later.
///
/// It says nothing of the epochs before or after it: a run on a copy or a leftover may have gone on from any of those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tombstone(pub EpochId);

/// A store whose last epoch has closed.
#[derive(Clone, Copy, Debug)]
pub struct ClosedStore {
    /// That of its epoch.
    pub tombstone: Tombstone,
    /// It has promised a later epoch, so some start may have gone on from it.
    pub has_promised: bool,
}

impl Control {
    pub fn set_tombstones(&mut self, tombstones: Vec<Tombstone>) {
        self.tombstones = tombstones;
    }

    /// That of this job, once this rank has heard it close.
    pub fn tombstone(&self) -> Option<Tombstone> {
        self.coordinator
            .as_ref()
            .filter(|_| self.is_closed())
            .map(|coordinator| Tombstone(coordinator.epoch()))
    }

    pub(super) fn give_up_store(&mut self) {
        self.closed_store = self.memory.epoch.as_ref().map(|epoch| ClosedStore {
            tombstone: Tombstone(epoch.id),
            has_promised: self.memory.promised > epoch.number,
        });
        let cause = "its store is left over from a job that has closed; move it away".to_owned();
        self.out.push_back(Output::Stopped(Stop::CannotJoin { rank: self.settings.rank, cause }));
    }
}
