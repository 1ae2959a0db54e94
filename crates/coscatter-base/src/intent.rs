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
    /// What its rank's earlier processes have left it.
    pub case: Option<Case>,
}

/// Where a process stands in its rank's script, for ranks that are both joining. A running world goes by [`Origin`].
///
/// Commands alone don't tell, since the ranks of one world may have their own. Nor do numbers alone: a new machine
/// begins at 0, and a command that is run again after no close may be a retry. So it takes both to keep ranks apart.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Case {
    /// How many cases of this script come before it.
    pub number: u32,
    /// A digest of the command line, the working folder and the store.
    pub line: u32,
    /// The same, plus the number of worlds that it has closed, unless each resumes the last.
    pub command: u32,
    /// The `line` when the process was loaded. A program can change the last two before it joins.
    pub loaded_as: u32,
    /// The rank has given up a join or been restarted, so it does not come from a world that all were in.
    pub is_unsure: bool,
    /// It has been in no world, and its machine may have come back without a record of the earlier cases.
    pub is_new: bool,
    /// The rank has never had another command, but for a restart into an open world, so it can't tell a retry from its next case.
    pub is_steady: bool,
    /// How many worlds it has joined since its start, and how many joins have failed since the last of those.
    pub tries: (u32, u32),
    /// The command of the script's first case.
    pub first: u32,
    /// That of the case before this one.
    pub previous: u32,
    /// The commands that the rank has run since its last world, and that joined none.
    pub missed: Vec<u32>,
    /// The last world that the rank has joined.
    pub last_world: Option<LastWorld>,
    /// How many cases ago the rank first had this command.
    pub age: u32,
    /// The script was restarted into a command that recurs, and this one recurs too. So it may be that earlier case again.
    pub may_be_earlier: bool,
    /// The script has run another command, of which it could keep no notes. So only the same command shows the same case.
    pub has_lost_notes: bool,
}

/// A world by which two ranks can check their numbers. One that has died before a join, or has lost its notes, counts too few cases.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LastWorld {
    /// The [`Case::number`] that the rank had in it.
    pub number: u32,
    /// A digest of the command with which the rank began that case.
    pub command: u32,
    /// The [`Case::line`] of the process that was in it.
    pub line: u32,
    /// The rank has been restarted since, so it may have one more option.
    pub is_restarted: bool,
    /// No join has failed since. One that has may have gone through on the other ranks.
    pub is_certain: bool,
    /// The rank has closed it, so every rank had joined it.
    pub is_closed: bool,
}

impl LastWorld {
    /// Whether both are one world, to which the two ranks have given different numbers.
    fn is_miscounted(self, other: LastWorld) -> bool {
        let may_have_missed = |one: LastWorld, world: LastWorld| !one.is_certain && !world.is_closed;
        self.number != other.number
            && (self.command == other.command
                || !(may_have_missed(self, other) || may_have_missed(other, self)))
    }
}

impl Case {
    /// Whether the two may not join.
    pub fn differs_from(&self, other: &Case) -> bool {
        self.command != other.command && (self.doubts(other) || other.doubts(self))
    }

    fn doubts(&self, other: &Case) -> bool {
        let has_missed = |command| self.missed.contains(&command);
        let numbers_count = self.is_unsure
            || (self.is_new && other.command != other.first)
            || [self.first, self.previous].contains(&other.command);
        let have_failed_alike = self.tries == other.tries && self.tries.1 > 0;
        let is_miscounted =
            self.last_world.zip(other.last_world).is_some_and(|(our, its)| our.is_miscounted(its));
        // Two steady ranks are in one job, whose worlds resume each other. One is a worker, whose master has the case.
        let is_in_step = (self.number == other.number && !is_miscounted)
            || (self.is_steady && other.is_steady)
            || ((self.is_steady || other.is_steady) && have_failed_alike);
        self.has_lost_notes
            || (numbers_count && !is_in_step)
            || (self.may_be_earlier && self.age != other.age)
            || has_missed(other.command)
            || (has_missed(other.loaded_as) && self.loaded_as != other.loaded_as)
            || self.has_parted_from(other)
    }

    /// Whether the two had one command line, and the other has gone back or had counted otherwise.
    ///
    /// A script that repeats a failed case counts it as its next, if the failure came after the close.
    fn has_parted_from(&self, other: &Case) -> bool {
        let Some((our, its)) = self.last_world.zip(other.last_world) else { return false };
        let has_gone_back = [our.line, self.first].contains(&other.line);
        let is_miscounted = our.number != its.number && !its.is_restarted;
        our.line == its.line
            && self.line != other.line
            && !our.is_restarted
            && (has_gone_back || is_miscounted)
    }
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
    /// See [`Case`].
    Case,
}

/// Where a process stands in the work of its rank. A rank's next process must stand in the same place.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Origin {
    /// A digest of the first case of the rank's script, or else of its start by its launcher. Zeros if it has none.
    pub start: [u8; 3],
    /// A digest of the command and the store. With the same `start`, another is another case of the rank's script.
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
            Topic::Case => {
                "their scripts have come to another case than this rank's, since one has failed or been restarted. A \
                 restarted script must skip the cases that are finished. One that tries a case again with another \
                 command must raise COSCATTER_RESTARTS. Under mpirun and srun, a script may also have had no room for \
                 its notes in /dev/shm"
            }
            Topic::Name(_) => "they run this program under another COSCATTER_JOB",
            Topic::Command => {
                "this rank's last process, which they wait for, had another command, working folder or folder for its store. \
                 A restarted script must skip the cases that are finished. \
                 If this one is its restart all the same, raise COSCATTER_RESTARTS"
            }
        }
    }
}
