//! A model of how a job begins. Each rank has two machines, and the first of rank 0's has the permit.
//!
//! A start may take any of them, and die between any two saves. A store may lose its state, with or without its folder.
//! The model asks for no quorum, so it allows more than the code. At most one history may start, and a job that has
//! only crashed must still be able to.

use crate::finding::Finding;
use crate::path::Path;
use crate::search::{Report, breadth_first};
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Flaw {
    /// Any ranks on empty stores begin a history.
    NoPermit,
    /// The permit lasts for as long as rank 0's store is empty.
    NeverSpent,
    /// It is spent before rank 0 has saved the epoch.
    SpentFirst,
    /// It is spent once all ranks have saved the epoch, just before the start.
    SpentLast,
    /// A recovery that finds a history leaves it unspent.
    SpentOnlyAtBeginning,
}

#[derive(Clone, Copy)]
pub(crate) struct Bounds {
    pub ranks: usize,
    pub flaw: Option<Flaw>,
}

impl fmt::Display for Bounds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ranks", self.ranks)?;
        self.flaw.map_or(Ok(()), |flaw| write!(f, ", {flaw:?}"))
    }
}

/// How many histories may be drafted.
const HISTORIES: u8 = 3;

#[derive(Clone, Copy, Debug)]
enum Step {
    /// Bit r says which of its machines rank r is on.
    CallRoll {
        machines: u8,
    },
    Save {
        rank: usize,
    },
    Spend,
    Start,
    Crash,
    LoseState {
        rank: usize,
        machine: usize,
    },
    LoseFolderOfPermit,
}

#[derive(Clone, Copy, Hash)]
struct Attempt {
    machines: u8,
    history: u8,
    /// One bit for each rank.
    saved: u8,
    must_spend: bool,
}

#[derive(Clone, Hash)]
struct Job {
    /// By rank and machine: the history of the epoch that the store has saved.
    stores: Vec<[Option<u8>; 2]>,
    has_permit: bool,
    drafted: u8,
    attempt: Option<Attempt>,
    started: Option<u8>,
    has_lost_a_state: bool,
    has_crashed_in_saves: bool,
    finding: Option<Finding>,
}

fn machine_of(rank: usize, machines: u8) -> usize {
    usize::from(machines >> rank & 1)
}

impl Job {
    fn call_roll(mut self, flaw: Option<Flaw>, machines: u8) -> Option<Job> {
        let has_permit = self.has_permit && machine_of(0, machines) == 0;
        let found = self.stores.iter().enumerate().find_map(|(rank, it)| it[machine_of(rank, machines)]);
        if found.is_none() && !has_permit && flaw != Some(Flaw::NoPermit) {
            self.finding = Some(Finding::NeedlessStop);
            return (machines == 0 && !self.has_lost_a_state && self.started.is_none()).then_some(self);
        }
        let must_spend = has_permit
            && flaw != Some(Flaw::NeverSpent)
            && (found.is_none() || flaw != Some(Flaw::SpentOnlyAtBeginning));
        self.attempt =
            Some(Attempt { machines, history: found.unwrap_or(self.drafted), saved: 0, must_spend });
        self.drafted += u8::from(found.is_none());
        (self.drafted <= HISTORIES).then_some(self)
    }

    /// None if the step can't be taken.
    fn after(mut self, flaw: Option<Flaw>, step: Step) -> Option<Job> {
        let all = (1 << self.stores.len()) - 1;
        match (step, &mut self.attempt) {
            (Step::CallRoll { machines }, None) => return self.call_roll(flaw, machines),
            (Step::Save { rank }, Some(attempt)) => {
                let is_withheld = match flaw {
                    Some(Flaw::SpentFirst) => true,
                    Some(Flaw::SpentLast) => false,
                    _ => rank != 0,
                };
                (!(attempt.must_spend && is_withheld)).then_some(())?;
                attempt.saved |= 1 << rank;
                self.stores[rank][machine_of(rank, attempt.machines)] = Some(attempt.history);
            }
            (Step::Spend, Some(attempt)) if attempt.must_spend => {
                let due_after = match flaw {
                    Some(Flaw::SpentFirst) => 0,
                    Some(Flaw::SpentLast) => all,
                    _ => 1,
                };
                (attempt.saved == due_after).then_some(())?;
                (attempt.must_spend, self.has_permit) = (false, false);
            }
            (Step::Start, Some(attempt)) if attempt.saved == all && !attempt.must_spend => {
                let is_second = *self.started.get_or_insert(attempt.history) != attempt.history;
                (self.finding, self.attempt) = (is_second.then_some(Finding::LostCommit), None);
            }
            (Step::Crash, Some(attempt)) => {
                self.has_crashed_in_saves |= attempt.saved != 0 && self.started.is_none();
                self.attempt = None;
            }
            (Step::LoseState { rank, machine }, None) => {
                self.stores[rank][machine].take()?;
                self.has_lost_a_state = true;
            }
            (Step::LoseFolderOfPermit, None) => {
                (self.stores[0][0], self.has_permit, self.has_lost_a_state) = (None, false, true)
            }
            _ => return None,
        }
        Some(self)
    }

    fn paths(&self) -> Vec<Path> {
        Vec::from_iter((self.started.is_some() && self.has_crashed_in_saves).then_some(Path::HalfSaved))
    }
}

/// Visits every state, or until `goal` is found.
pub(crate) fn explore(&Bounds { ranks, flaw }: &Bounds, goal: Option<Finding>) -> Report {
    let next = |job: &Job| {
        let rolls = (0..1 << ranks).map(|machines| Step::CallRoll { machines });
        let own = (0..ranks).flat_map(|rank| {
            [Step::Save { rank }, Step::LoseState { rank, machine: 0 }, Step::LoseState { rank, machine: 1 }]
        });
        let steps = rolls
            .chain(own)
            .chain([Step::Spend, Step::Start, Step::Crash, Step::LoseFolderOfPermit])
            .filter(|_| job.finding.is_none());
        steps.filter_map(|step| Some((step, job.clone().after(flaw, step)?))).collect()
    };
    let first = Job {
        stores: vec![[None; 2]; ranks],
        has_permit: true,
        drafted: 0,
        attempt: None,
        started: None,
        has_lost_a_state: false,
        has_crashed_in_saves: false,
        finding: None,
    };
    breadth_first(first, goal, |job| (job.finding, job.paths()), next)
}
