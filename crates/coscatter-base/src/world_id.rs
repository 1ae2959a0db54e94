//! Which world a process means to join. The worlds of one launch share a key and seeds, so those don't tell.

use crate::EpochId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Only processes with equal ids join each other. A restarted rank has the id of its predecessor.
///
/// A process that was started by hand knows only the name, and takes the rest from the first rank that it meets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorldId {
    /// A digest of the whole list of seeds. Another job with the same key can have one of them too.
    pub seeds: Option<u64>,
    /// A digest of the launcher's id for the job.
    pub launch: Option<u64>,
    /// A digest of the world's name.
    pub name: u64,
    /// A digest of the scheduler's id for the job.
    pub allocation: Option<u64>,
    /// A digest of the working folder of `coscatter run`.
    pub folder: Option<u64>,
    /// What else counts depends on whether the world has begun.
    pub stage: WorldStage,
    /// The user has said that the process belongs to the job with this history. It takes that one's site, if it is running.
    pub replaces: Option<EpochId>,
    /// The history of the store on which it was started, which shows whose it is.
    pub stored_history: Option<EpochId>,
}

/// Whether a process takes its world to have begun.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum WorldStage {
    /// It has a name, or no launcher.
    #[default]
    Unknown,
    /// Ranks begin a world without a name only if their scripts have come to the same case.
    Beginning {
        /// How often the script has run this command before.
        earlier_runs: Option<u8>,
        /// What it has given the program.
        variables: Box<CaseVariables>,
    },
    /// It has begun, or has met a process that has, with this history.
    Running(EpochId),
}

/// A process's variables, each as a short digest of its name and its value.
///
/// Machines differ in many, so only those count that some rank's script has changed. Another's may have had no need to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CaseVariables {
    own: Digests,
    by_script: Changes,
    /// How many processes are between the launcher and this one, and all changes since, also those before an `exec`.
    since_launch: Option<(usize, Changes)>,
}

type Digests = BTreeSet<[u8; 3]>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Changes {
    added: Digests,
    removed: Digests,
}

impl CaseVariables {
    /// From those that the process has, those that its script was `given`, and the launcher's, with its distance.
    pub fn new(own: Digests, given: &Digests, launch: Option<(usize, Digests)>) -> CaseVariables {
        let since = |first: &Digests| Changes { added: &own - first, removed: first - &own };
        let (by_script, since_launch) = (since(given), launch.map(|(depth, first)| (depth, since(&first))));
        CaseVariables { own, by_script, since_launch }
    }

    /// A wrapper may give each rank its own variables before an `exec`. But a script that has become its command, while
    /// another rank's has not, may have passed over that rank's case to its last.
    fn is_met_by(&self, other: &CaseVariables) -> bool {
        let changes = match (&self.since_launch, &other.since_launch) {
            (Some((depth, changes)), Some((its_depth, _))) if depth < its_depth => Some(changes),
            _ => None,
        };
        let mut all = changes.into_iter().chain([&self.by_script]);
        all.all(|it| it.added.is_subset(&other.own) && it.removed.is_disjoint(&other.own))
    }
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
    /// Its launcher runs in another folder, or in another job of the scheduler.
    Site,
    /// Its script has run its command more often, or less.
    Run,
    /// Its script has set other variables.
    Variables,
}

impl WorldId {
    /// Gives nothing if the two may join.
    pub fn compare(&self, other: &WorldId) -> Option<OtherId> {
        let differ = |ours: Option<u64>, its| ours.zip(its).is_some_and(|(ours, its)| ours != its);
        match () {
            _ if differ(self.seeds, other.seeds) => Some(OtherId::Seeds),
            _ if differ(self.launch, other.launch) => Some(OtherId::Launch),
            _ if self.name != other.name => Some(OtherId::Name),
            _ if self.replaces_in(other) || other.replaces_in(self) => None,
            _ if self.resumes_with(other) || other.resumes_with(self) => self.stage.compare(&other.stage),
            _ if differ(self.allocation, other.allocation) || differ(self.folder, other.folder) => {
                Some(OtherId::Site)
            }
            _ => self.stage.compare(&other.stage),
        }
    }

    /// Whether `other` is of the running job that the user has named to this process.
    pub fn replaces_in(&self, other: &WorldId) -> bool {
        self.replaces.is_some_and(|job| other.stage == WorldStage::Running(job))
    }

    /// Whether this is a replacement, and both have stores of the job that the user has named to it.
    fn resumes_with(&self, other: &WorldId) -> bool {
        self.replaces.is_some() && [self.stored_history, other.stored_history] == [self.replaces; 2]
    }

    /// Takes the parts that it lacks from the id of a process that it may join.
    pub fn complete_from(&mut self, other: &WorldId) {
        if self.replaces_in(other) || (self.resumes_with(other) && other.replaces.is_none()) {
            (self.allocation, self.folder) = (other.allocation, other.folder);
        }
        if matches!(other.stage, WorldStage::Running(_)) {
            self.stage = other.stage.clone();
        }
        (self.seeds, self.launch) = (self.seeds.or(other.seeds), self.launch.or(other.launch));
        (self.allocation, self.folder) = (self.allocation.or(other.allocation), self.folder.or(other.folder));
    }
}

impl WorldStage {
    fn compare(&self, other: &WorldStage) -> Option<OtherId> {
        use WorldStage::Beginning;
        match (self, other) {
            (Beginning { earlier_runs: Some(ours), .. }, Beginning { earlier_runs: Some(its), .. })
                if ours != its =>
            {
                Some(OtherId::Run)
            }
            (Beginning { variables: ours, .. }, Beginning { variables: its, .. })
                if !(ours.is_met_by(its) && its.is_met_by(ours)) =>
            {
                Some(OtherId::Variables)
            }
            _ => None,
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
                "theirs has another name. They have another COSCATTER_WORLD, or without one another COSCATTER_JOB, \
                 another program or other arguments. A script that picks another working folder, or another \
                 folder for its store, counts too. If they belong with this rank, give all the same COSCATTER_WORLD"
            }
            OtherId::Run => {
                "their scripts have run this command more often or less, so a rank may have missed a case. Give each case \
                 its own COSCATTER_WORLD. To try one case again, raise COSCATTER_RESTARTS for each try"
            }
            OtherId::Variables => {
                "their scripts have set other variables for the program, so a rank may have passed over a case. Give each \
                 case its own COSCATTER_WORLD. If they belong with this rank, give all the same COSCATTER_WORLD"
            }
            OtherId::Site => {
                "they were launched in another working folder, or in another job of the scheduler. Give each job its own \
                 seeds. If they belong with this rank, give all the same COSCATTER_WORLD"
            }
        }
    }
}

/// The `coscatter run` that a rank belongs to. Machines may differ in it, so only a rank's processes compare theirs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaunchCommand {
    /// Of the launcher's store. In a named world, whose id lacks them, also of its working folder and the scheduler's job.
    /// With neither a name nor a store, of all that the launcher can see of its case.
    pub digest: u64,
    /// What that launcher is to this process.
    pub role: CommandRole,
}

/// How a process has come by its [`LaunchCommand`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommandRole {
    /// The command has started it on an empty store.
    StartedEmpty,
    /// The command has started it on a store with a history, which shows whose it is.
    StartedOnHistory,
    /// It was started by a takeover, as a declared replacement, or by hand, and keeps its predecessor's command.
    Inherited,
}

impl LaunchCommand {
    /// What a process is told that may not succeed its rank's last one.
    pub const REFUSAL: &str = "a job with this key and these seeds is still running, and had this rank from a launcher \
        with another --store, working folder or job of the scheduler, or without --store with other variables. For a fresh \
        job, end the processes of that one, or give other seeds";

    /// That of a process which the command has started itself.
    pub fn new(digest: u64, has_history: bool) -> LaunchCommand {
        let role = if has_history { CommandRole::StartedOnHistory } else { CommandRole::StartedEmpty };
        LaunchCommand { digest, role }
    }

    /// An empty store and another command are what a fresh job has, so that is no restart.
    pub fn may_succeed(self, last: LaunchCommand) -> bool {
        self.role != CommandRole::StartedEmpty || self.digest == last.digest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resumed_replacement_takes_another_site_only_from_a_store_of_the_job_that_it_names() {
        let id = |folder, history: Option<u64>| WorldId {
            folder: Some(folder),
            stored_history: history.map(EpochId),
            ..WorldId::default()
        };
        let replacing = |id| WorldId { replaces: Some(EpochId(7)), ..id };
        let histories = [None, Some(7), Some(8)];
        for (ours, its) in histories.into_iter().flat_map(|ours| histories.map(|its| (ours, its))) {
            let expected = ([ours, its] != [Some(7); 2]).then_some(OtherId::Site);
            for other in [id(2, its), replacing(id(2, its))] {
                assert_eq!(replacing(id(1, ours)).compare(&other), expected);
            }
        }
        let mut resumed = replacing(id(1, Some(7)));
        resumed.complete_from(&id(2, Some(7)));
        assert_eq!([2, 3].map(|folder| resumed.compare(&id(folder, None))), [None, Some(OtherId::Site)]);
    }

    #[test]
    fn a_replacement_that_has_taken_the_jobs_site_admits_another_that_has_not_yet() {
        let id = |folder, stage| WorldId { folder: Some(folder), stage, ..WorldId::default() };
        let [mut first, second, stale] =
            [7, 7, 8].map(|job| WorldId { replaces: Some(EpochId(job)), ..id(2, WorldStage::Unknown) });
        first.complete_from(&id(1, WorldStage::Running(EpochId(7))));
        assert_eq!([first.compare(&second), first.compare(&stale)], [None, Some(OtherId::Site)]);
    }
}
