//! A model of one kept block, whose holders move between stores and lose their files. The rule is the library's own.
//!
//! Rank 0 is the only voter, and keeps its store. Ranks 1 and 2 have two each. A start takes one for each rank, saves its
//! promise in all, then its epoch, and then fetches. The next start can kill it at any step.

use crate::finding::Finding;
use crate::path::Path;
use crate::real;
use crate::search::{Report, breadth_first};
use coscatter_base::{CommitState, Durability, EpochId, JobConfig, Policy, Rank, Round, Stop};
use coscatter_control::history::state::{
    self as history, Blocks, Custody, EpochConfig, Memory, RecoveryState, Tenure,
};
use std::fmt;

const BLOCK: (Round, Rank) = (Round(1), Rank(1));
/// The stores of each rank, a bit for each.
const STORES_OF: [Stores; 3] = [0b00001, 0b01010, 0b10100];
const ROSTERS: [Roster; 4] = [[0, 1, 2], [0, 3, 2], [0, 1, 4], [0, 3, 4]];

type Stores = u8;
/// The store of each rank.
type Roster = [usize; 3];

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Flaw {
    /// A store answers for its rank once it has saved the epoch.
    SavedIsCurrent,
    /// Once an epoch has begun, it gives up any block that its ranks lack.
    OnlyAtTheStart,
    /// A loss is not saved.
    UnsavedLoss,
}

#[derive(Clone, Copy)]
pub(crate) struct Bounds {
    pub starts: usize,
    pub flaw: Option<Flaw>,
}

impl fmt::Display for Bounds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} starts", self.starts)?;
        self.flaw.map_or(Ok(()), |flaw| write!(f, ", {flaw:?}"))
    }
}

#[derive(Clone, Default, Hash)]
struct Store {
    promised: u64,
    /// The place of the last epoch that it has saved. Its number and its id are one more.
    epoch: Option<usize>,
    tenure: Tenure,
    custody: Custody,
}

#[derive(Clone, Default, Hash)]
struct Epoch {
    parent: Option<usize>,
    roster: Roster,
    custody: Custody,
    /// The stores that its line of epochs has had since all last caught up, but for those declared lost.
    needed: Stores,
    /// The same, as far as its ranks have saved that all caught up.
    doubted: Stores,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Start { roster: Roster, declares: bool },
    Promise { rank: usize },
    Install { rank: usize },
    Fetch { rank: usize },
    HearAllCaughtUp { rank: usize },
    LoseFile { store: usize },
}

#[derive(Clone, Default, Hash)]
struct Job {
    stores: [Store; 5],
    with_block: Stores,
    epochs: Vec<Epoch>,
    /// How many of promising, installing and catching up each rank has done in the last epoch.
    progress: [u8; 3],
    finding: Option<Finding>,
}

fn set_of(roster: Roster) -> Stores {
    roster.iter().map(|store| 1 << store).sum()
}

fn number(place: usize) -> u64 {
    place as u64 + 1
}

impl Job {
    fn new() -> Job {
        let (roster, all) = (ROSTERS[0], set_of(ROSTERS[0]));
        let epochs = vec![Epoch { roster, needed: all, doubted: all, ..Epoch::default() }];
        let mut job = Job { with_block: 0b110, epochs, progress: [3; 3], ..Job::default() };
        for store in &mut job.stores[..3] {
            (store.promised, store.epoch) = (1, Some(0));
            store.tenure.add(1, EpochId(1));
        }
        job
    }

    fn real_epoch(&self, place: usize) -> history::Epoch {
        let (number, id, voters) = (number(place), EpochId(number(place)), vec![(Rank(0), 0)]);
        let (ancestors, joint) = Default::default();
        let epoch = history::Epoch { history: id, number, id, size: 3, voters, ancestors, joint };
        match self.epochs[place].parent {
            Some(parent) => epoch.after(&self.real_epoch(parent), Round(0), 0),
            None => epoch,
        }
    }

    fn memory(&self, store: usize) -> Memory {
        let (commit_state, extra_replicas) = (CommitState::default(), Vec::new());
        let saved = self.stores[store].epoch.map(|it| self.real_epoch(it));
        let saved = saved.map(|epoch| Memory::of(&EpochConfig { epoch, commit_state, extra_replicas }));
        Memory { promised: self.stores[store].promised, ..saved.unwrap_or_default() }
    }

    fn steps(&self, bounds: &Bounds) -> Vec<Step> {
        let least = *self.progress.iter().min().expect("there are ranks");
        let next = (0..3).filter(|&rank| self.progress[rank] == least).map(|rank| match least {
            0 => Step::Promise { rank },
            1 => Step::Install { rank },
            2 => Step::Fetch { rank },
            _ => Step::HearAllCaughtUp { rank },
        });
        let rosters = ROSTERS.into_iter().filter(|_| self.epochs.len() <= bounds.starts);
        let starts =
            rosters.flat_map(|roster| [false, true].map(|declares| Step::Start { roster, declares }));
        let losses = (0..5).filter(|it| self.with_block >> it & 1 == 1).map(|store| Step::LoseFile { store });
        next.chain(starts).chain(losses).filter(|_| self.finding.is_none()).collect()
    }

    /// None if ranks stop with cause.
    fn after(mut self, bounds: &Bounds, step: Step) -> Option<Job> {
        let place = self.epochs.len() - 1;
        let Epoch { parent, roster, custody, .. } = self.epochs[place].clone();
        match step {
            Step::Start { roster, declares } => return self.start(bounds, roster, declares),
            Step::Promise { rank } => {
                let (memory, last) = (self.memory(roster[rank]), parent.map(|it| self.real_epoch(it)));
                let store = &mut self.stores[roster[rank]];
                store.tenure.promise(&memory, last.as_ref(), (number(place), &custody), Rank(rank as u32));
                (store.promised, self.progress[rank]) = (number(place), 1);
            }
            Step::Install { rank } => {
                let store = &mut self.stores[roster[rank]];
                if bounds.flaw == Some(Flaw::SavedIsCurrent) {
                    store.tenure.add(number(place), custody.epoch);
                }
                (store.epoch, store.custody, self.progress[rank]) = (Some(place), custody, 2);
            }
            Step::Fetch { rank } => {
                // On store 4 rank 2 is on another host, and the copy falls to rank 0.
                let must_hold = rank == 1 || rank == if roster[2] == 4 { 0 } else { 2 };
                if must_hold && self.with_block & set_of(roster) != 0 {
                    self.with_block |= 1 << roster[rank];
                } else if must_hold {
                    let given_up = self.stores[roster[rank]].custody.give_up(BLOCK);
                    let stop = given_up.err().filter(|_| bounds.flaw != Some(Flaw::OnlyAtTheStart));
                    self.judge(stop, !custody.given_up.is_empty())?;
                }
                self.progress[rank] = 3;
                if self.progress == [3; 3] {
                    self.epochs[place].needed = set_of(roster);
                }
            }
            Step::HearAllCaughtUp { rank } => {
                self.stores[roster[rank]].tenure.add(number(place), EpochId(number(place)));
                self.epochs[place].doubted &= !STORES_OF[rank] | set_of(roster);
            }
            Step::LoseFile { store } => self.with_block &= !(1 << store),
        }
        Some(self)
    }

    fn start(mut self, bounds: &Bounds, roster: Roster, declares: bool) -> Option<Job> {
        let (mut all, none) = (RecoveryState::default(), Blocks::new());
        for (rank, store) in (0..).map(Rank).zip(roster) {
            let Store { tenure, custody, .. } = &self.stores[store];
            let given_up = if bounds.flaw == Some(Flaw::UnsavedLoss) { &none } else { &custody.given_up };
            all.merge(
                RecoveryState::of(rank, self.memory(store), None, true, &[]).answering(tenure, given_up),
            );
        }
        let (durability, policy) = (Durability::Stored, Policy::Direct);
        let job_config = JobConfig { size: 3, budget_bytes: 0, durability, keep: 2, policy };
        let holders = [0, 1, 2].map(|rank| real::member_info(rank, roster[rank] as u64, job_config));
        let lacking = Blocks::from_iter((self.with_block & set_of(roster) == 0).then_some(BLOCK));
        let id = EpochId(number(self.epochs.len()));
        let custody = match (all.custody(&holders, id, lacking.clone()), declares) {
            (Err(Stop::StoresMissing { stores, .. }), true) => Ok(all
                .clone()
                .declaring([stores])
                .custody(&holders, id, lacking.clone())
                .expect("it was declared")),
            (_, true) => return None,
            (custody, false) => custody,
        };
        let parent = all.last_epoch()?.number as usize - 1;
        let has_heard = |it: &Store| it.epoch == Some(parent) && !it.custody.given_up.is_empty();
        let was_given_up = roster.iter().any(|&it| has_heard(&self.stores[it]));
        let Epoch { needed, doubted, .. } = self.epochs[parent];
        let [needed, doubted] =
            [needed, doubted].map(|earlier| set_of(roster) | if declares { 0 } else { earlier });
        let (stop, custody) = (custody.clone().err(), custody.unwrap_or_default());
        self.epochs.push(Epoch { parent: Some(parent), roster, custody, needed, doubted });
        self.progress = [0; 3];
        if stop.is_some() || !lacking.is_empty() {
            self.judge(stop, was_given_up)?;
        }
        Some(self)
    }

    /// The last epoch's stores lack the block, so it is given up unless ranks `stop`. None if they do so with cause.
    fn judge(&mut self, stop: Option<Stop>, was_given_up: bool) -> Option<()> {
        let &Epoch { needed, doubted, roster, .. } = self.epochs.last()?;
        let has_left = |rank: &Rank| STORES_OF[rank.index()] & doubted & !set_of(roster) != 0;
        let left = Vec::from_iter((0..3).map(Rank).filter(has_left));
        self.finding = match stop {
            None => (self.with_block & needed != 0 && !was_given_up).then_some(Finding::LostBlock),
            Some(Stop::StoresMissing { stores, .. }) if stores.ranks == left && !was_given_up => return None,
            Some(_) => Some(Finding::NeedlessStop),
        };
        Some(())
    }

    fn paths(&self) -> Vec<Path> {
        let (last, is_over) = (self.epochs.last().expect("there is a first"), self.progress == [3; 3]);
        let all =
            [(Path::GivenUp, !last.custody.given_up.is_empty()), (Path::Moved, self.with_block == 0b01001)];
        all.into_iter().filter(|(_, is_taken)| is_over && *is_taken).map(|(path, _)| path).collect()
    }
}

/// Visits every state, or until `goal` is found.
pub(crate) fn explore(bounds: &Bounds, goal: Option<Finding>) -> Report {
    let next = |job: &Job| {
        let steps = job.steps(bounds).into_iter();
        steps.filter_map(|step| Some((step, job.clone().after(bounds, step)?))).collect()
    };
    breadth_first(Job::new(), goal, |job| (job.finding, job.paths()), next)
}
