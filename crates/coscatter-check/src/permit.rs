//! A model of how a job begins. Each rank has three stores, and the first two of rank 0's lie below the permit.
//!
//! A start may take any of them, and die between any two saves. Two starts may run at once, and each reads the permit
//! only as it opens its stores. A store may lose its state, with or without its folder, and yet keep its id.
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
    /// It is not reserved for a store before that saves the epoch.
    NoReservation,
    /// A lock stands for the reservation, and ends with its process.
    OnlyLocked,
}

#[derive(Clone, Copy)]
pub(crate) struct Bounds {
    pub ranks: usize,
    /// How many starts may run at once.
    pub starts: usize,
    pub flaw: Option<Flaw>,
}

impl fmt::Display for Bounds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ranks, {} starts at once", self.ranks, self.starts)?;
        self.flaw.map_or(Ok(()), |flaw| write!(f, ", {flaw:?}"))
    }
}

/// How many histories may be drafted.
const HISTORIES: u8 = 3;
const STORES: usize = 3;

#[derive(Clone, Copy, Debug)]
enum Step {
    /// Digit r, to the base of [`STORES`], says which of its stores rank r is on.
    CallRoll {
        stores: usize,
    },
    Of {
        start: usize,
        act: Act,
    },
    LoseState {
        rank: usize,
        store: usize,
    },
    LoseFolderOfPermit,
}

#[derive(Clone, Copy, Debug)]
enum Act {
    Reserve,
    Save { rank: usize },
    Spend,
    Start,
    Crash,
}

#[derive(Clone, Copy, Hash, PartialEq)]
enum Permit {
    Free,
    /// For this store of rank 0.
    Reserved(usize),
    /// It is spent, or lost.
    Gone,
}

/// What a start has yet to do with the permit.
#[derive(Clone, Copy, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum Duty {
    Reserve,
    Spend,
    Nothing,
}

#[derive(Clone, Copy, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Attempt {
    stores: usize,
    history: u8,
    /// One bit for each rank.
    saved: u8,
    duty: Duty,
}

#[derive(Clone, Hash)]
struct Job {
    /// By rank and store: the history of the epoch that the store has saved.
    stores: Vec<[Option<u8>; STORES]>,
    permit: Permit,
    drafted: u8,
    attempts: Vec<Attempt>,
    started: Option<u8>,
    has_lost_a_state: bool,
    has_crashed_in_saves: bool,
    finding: Option<Finding>,
}

fn store_of(rank: usize, stores: usize) -> usize {
    stores / STORES.pow(rank as u32) % STORES
}

impl Job {
    fn is_open_to(&self, store: usize) -> bool {
        store < 2 && [Permit::Free, Permit::Reserved(store)].contains(&self.permit)
    }

    fn is_locked(&self, rank: usize, store: usize) -> bool {
        self.attempts.iter().any(|it| store_of(rank, it.stores) == store)
    }

    fn call_roll(mut self, flaw: Option<Flaw>, stores: usize) -> Option<Job> {
        (0..self.stores.len()).all(|rank| !self.is_locked(rank, store_of(rank, stores))).then_some(())?;
        let own = store_of(0, stores);
        let has_permit = self.is_open_to(own);
        let found = self.stores.iter().enumerate().find_map(|(rank, it)| it[store_of(rank, stores)]);
        if found.is_none() && !has_permit && flaw != Some(Flaw::NoPermit) {
            self.finding = Some(Finding::NeedlessStop);
            // The job is stranded if neither store below the permit can go on with it.
            let can_go_on = |store| self.is_open_to(store) || self.stores[0][store].is_some();
            return (!(0..2).any(can_go_on) && !self.has_lost_a_state && self.started.is_none())
                .then_some(self);
        }
        let must_spend = has_permit
            && flaw != Some(Flaw::NeverSpent)
            && (found.is_none() || flaw != Some(Flaw::SpentOnlyAtBeginning));
        let duty = match flaw {
            _ if !must_spend => Duty::Nothing,
            Some(Flaw::NoReservation) => Duty::Spend,
            _ => Duty::Reserve,
        };
        self.attempts.push(Attempt { stores, history: found.unwrap_or(self.drafted), saved: 0, duty });
        self.drafted += u8::from(found.is_none());
        (self.drafted <= HISTORIES).then_some(self)
    }

    fn act(mut self, flaw: Option<Flaw>, start: usize, act: Act) -> Option<Job> {
        let (all, mut attempt) = ((1 << self.stores.len()) - 1, self.attempts.remove(start));
        let own = store_of(0, attempt.stores);
        match (act, attempt.duty) {
            // A start that finds it taken stops, which is a crash.
            (Act::Reserve, Duty::Reserve) if self.is_open_to(own) => {
                (attempt.duty, self.permit) = (Duty::Spend, Permit::Reserved(own));
            }
            (Act::Save { rank }, Duty::Spend | Duty::Nothing) => {
                let is_withheld = match flaw {
                    Some(Flaw::SpentFirst) => true,
                    Some(Flaw::SpentLast) => false,
                    _ => rank != 0,
                };
                (!(attempt.duty == Duty::Spend && is_withheld)).then_some(())?;
                attempt.saved |= 1 << rank;
                self.stores[rank][store_of(rank, attempt.stores)] = Some(attempt.history);
            }
            (Act::Spend, Duty::Spend) => {
                let due_after = match flaw {
                    Some(Flaw::SpentFirst) => 0,
                    Some(Flaw::SpentLast) => all,
                    _ => 1,
                };
                (attempt.saved == due_after).then_some(())?;
                (attempt.duty, self.permit) = (Duty::Nothing, Permit::Gone);
            }
            (Act::Start, Duty::Nothing) if attempt.saved == all => {
                let is_second = *self.started.get_or_insert(attempt.history) != attempt.history;
                self.finding = is_second.then_some(Finding::LostCommit);
                return Some(self);
            }
            (Act::Crash, _) => {
                self.has_crashed_in_saves |= attempt.saved != 0 && self.started.is_none();
                if flaw == Some(Flaw::OnlyLocked) && self.permit == Permit::Reserved(own) {
                    self.permit = Permit::Free;
                }
                return Some(self);
            }
            _ => return None,
        }
        self.attempts.push(attempt);
        Some(self)
    }

    /// None if the step can't be taken.
    fn after(mut self, flaw: Option<Flaw>, step: Step) -> Option<Job> {
        match step {
            Step::CallRoll { stores } => self = self.call_roll(flaw, stores)?,
            Step::Of { start, act } => self = self.act(flaw, start, act)?,
            Step::LoseState { rank, store } if !self.is_locked(rank, store) => {
                self.stores[rank][store].take()?;
                self.has_lost_a_state = true;
            }
            Step::LoseFolderOfPermit if self.attempts.is_empty() => {
                self.stores[0][..2].fill(None);
                (self.permit, self.has_lost_a_state) = (Permit::Gone, true);
            }
            Step::LoseState { .. } | Step::LoseFolderOfPermit => return None,
        }
        self.attempts.sort();
        Some(self)
    }

    fn paths(&self) -> Vec<Path> {
        Vec::from_iter((self.started.is_some() && self.has_crashed_in_saves).then_some(Path::HalfSaved))
    }
}

/// Visits every state, or until `goal` is found.
pub(crate) fn explore(&Bounds { ranks, starts, flaw }: &Bounds, goal: Option<Finding>) -> Report {
    let next = |job: &Job| {
        let choices = if job.attempts.len() < starts { STORES.pow(ranks as u32) } else { 0 };
        let saves = (0..ranks).map(|rank| Act::Save { rank });
        let acts = saves.chain([Act::Reserve, Act::Spend, Act::Start, Act::Crash]);
        let steps = (0..choices)
            .map(|stores| Step::CallRoll { stores })
            .chain(acts.flat_map(|act| (0..job.attempts.len()).map(move |start| Step::Of { start, act })))
            .chain((0..ranks).flat_map(|rank| (0..STORES).map(move |store| Step::LoseState { rank, store })))
            .chain([Step::LoseFolderOfPermit])
            .filter(|_| job.finding.is_none());
        steps.filter_map(|step| Some((step, job.clone().after(flaw, step)?))).collect()
    };
    let first = Job {
        stores: vec![[None; STORES]; ranks],
        permit: Permit::Free,
        drafted: 0,
        attempts: Vec::new(),
        started: None,
        has_lost_a_state: false,
        has_crashed_in_saves: false,
        finding: None,
    };
    breadth_first(first, goal, |job| (job.finding, job.paths()), next)
}
