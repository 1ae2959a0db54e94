//! What a driver needs so that no run resumes a temporary store which a close has missed.

use super::Node;
use coscatter_control::{ClosedStore, Tombstone};

impl Node {
    /// Says which jobs with this key are known to have closed, before the first event.
    pub fn set_tombstones(&mut self, tombstones: Vec<Tombstone>) {
        self.control.set_tombstones(tombstones);
    }

    /// That of this job, once this rank has heard it close.
    pub fn tombstone(&self) -> Option<Tombstone> {
        self.control.tombstone()
    }

    /// Its store, if it has stopped because some rank has the tombstone of that store's job.
    pub fn closed_store(&self) -> Option<ClosedStore> {
        self.control.closed_store
    }
}
