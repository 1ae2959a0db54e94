//! Which world a process means to join, and whether it may begin that. Jobs can share a key and seeds, so those don't tell.

use serde::{Deserialize, Serialize};

/// Only processes of one job and name join each other. The default is that of a world whose key no other has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorldId {
    /// A digest of the job's id.
    pub job: u64,
    /// A digest of the world's name.
    pub name: u64,
    /// A digest of the launch, if that has all the ranks, as that of `srun` has. A leftover of another can only be in its way.
    pub launch: Option<u64>,
}

/// Whether rank 0 may begin a history if no store has one. A first start and a start on emptied disks look alike otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Permit {
    /// It may, since the id is new with this start, or the job stores nothing.
    Unneeded,
    /// It may, once. Its disk spends the permit with the first save that has an epoch.
    Unspent,
    /// It only joins or resumes.
    Lacking,
}
