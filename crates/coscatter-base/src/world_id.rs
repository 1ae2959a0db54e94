//! Which world a process means to join. The worlds of one launch share a key and seeds, so those don't tell.

use serde::{Deserialize, Serialize};
use std::cmp::Ordering;

/// Only processes with equal ids join each other. A restarted rank has the id of its predecessor.
///
/// A process that was started by hand knows neither `seeds` nor `launch`, and takes them from the first rank that it meets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorldId {
    /// A digest of the whole list of seeds. Another job with the same key can have one of them too.
    pub seeds: Option<u64>,
    /// A digest of the launcher's id for the job.
    pub launch: Option<u64>,
    /// A digest of the world's name.
    pub name: u64,
    /// How many worlds of that name the process has closed before.
    pub count: u32,
}

/// How another process's world differs from ours.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OtherId {
    /// It has another list of seeds.
    Seeds,
    /// It was launched as another job.
    Launch,
    /// It has another name.
    Name,
    /// It has our name, and a lower count.
    Earlier,
    /// It has our name, and a higher count.
    Later,
}

impl WorldId {
    /// Gives nothing if the two may join.
    pub fn compare(&self, other: &WorldId) -> Option<OtherId> {
        let differ = |ours: Option<u64>, its| ours.zip(its).is_some_and(|(ours, its)| ours != its);
        match other.count.cmp(&self.count) {
            _ if differ(self.seeds, other.seeds) => Some(OtherId::Seeds),
            _ if differ(self.launch, other.launch) => Some(OtherId::Launch),
            _ if self.name != other.name => Some(OtherId::Name),
            Ordering::Less => Some(OtherId::Earlier),
            Ordering::Greater => Some(OtherId::Later),
            Ordering::Equal => None,
        }
    }
}

impl OtherId {
    /// What a process is told about such ranks.
    pub fn explain(self) -> &'static str {
        match self {
            OtherId::Seeds | OtherId::Launch => {
                "they were launched as another job. Give each job its own seeds"
            }
            OtherId::Name => {
                "theirs has another name. They have another COSCATTER_WORLD, or without one another COSCATTER_JOB, or \
                 without that another program or other arguments. A script that picks another working folder, or another \
                 folder for its store, counts too. If they belong with this rank, give all the same COSCATTER_WORLD"
            }
            OtherId::Earlier | OtherId::Later => {
                "they have closed more or fewer worlds of this name than this process. To restart in a later world, give \
                 each world its own COSCATTER_WORLD, and skip those that are finished"
            }
        }
    }
}
