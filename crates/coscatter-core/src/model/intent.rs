//! Which world a process means to join. The worlds of one launch share a key and seeds, so those don't tell.
//!
//! A process says what it knows, and nothing of the rest. Two that contradict each other never join.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What a process knows of the world that it means.
#[derive(Clone, Debug, Default)]
pub struct Intent {
    /// What holds for all ranks of that world.
    pub answers: BTreeMap<Topic, u64>,
    /// What holds for all processes of its own rank.
    pub origin: Origin,
}

/// Something in which two worlds with one key can differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    /// The list of seeds, or the launcher's name for the job if they were drawn from it. Another job can have one of them too.
    Draw,
    /// The launcher's name for the job, if the seeds were given.
    Launch,
    /// The subfolder of the launcher's store.
    Folder,
    /// How many worlds the rank has closed since it was last started.
    Closes,
    /// The job's name, among the ranks that run the program with this digest.
    Name(u64),
    /// See [`Origin::command`].
    Command,
}

/// Where a process stands in the work of its rank. A rank's next process must stand in the same place.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Origin {
    /// A digest of the start of the rank by its launcher, or zeros if it has none.
    pub start: [u8; 3],
    /// A digest of the command and the store. Within one start, another is the next case of the rank's script.
    pub command: [u8; 3],
    /// How many worlds this very process has closed in the same place. It wraps around.
    pub closes: u16,
}

impl Origin {
    /// What shows that the processes mean different worlds, if anything does.
    pub fn difference(self, other: Origin) -> Option<Topic> {
        let is_next_case = self.start == other.start && self.command != other.command;
        if self.closes != other.closes { Some(Topic::Closes) } else { is_next_case.then_some(Topic::Command) }
    }
}

impl Topic {
    /// What a process is told that differs in this from the ranks that it has met.
    pub fn explain(self) -> &'static str {
        match self {
            Topic::Draw | Topic::Launch => "they were launched as another job. Give each job its own seeds",
            Topic::Folder => "this rank has another subfolder for its store",
            Topic::Closes => {
                "they have closed more or fewer worlds since they were started. To restart in a later world, give each \
                 world a store or a subfolder of its own, and skip those that are finished"
            }
            Topic::Name(_) => "they run this program under another COSCATTER_JOB",
            Topic::Command => {
                "this rank's last process, which they wait for, had another command, working folder or folder for its store. \
                 If this one is its restart all the same, raise COSCATTER_RESTARTS"
            }
        }
    }
}
