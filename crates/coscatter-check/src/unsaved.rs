//! What must be on a disk before a caller is told of a commit, for *any* rule of recovery to keep promises 4 and 5.
//!
//! Three ranks, all of them voters, make one round. Then some lose power, and one of those perhaps its disk. A recovery sees only
//! the disks and the survivors. If two runs leave the same to see, though a caller has heard the commit in one and some rank has not
//! voted in the other, then no recovery is right in both. journal/unstored-rounds-sync.md draws the conclusion.

use crate::finding::Finding;
use crate::search::{Report, breadth_first};
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Mutex;

const RANKS: usize = 3;

/// What is synced within a round. Whatever was synced before it, such as a lease on round numbers, is the same in all runs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Synced {
    Nothing,
    /// Each rank's yes, before it is sent.
    Votes,
    /// The commit, before a voter acknowledges it.
    Log,
}

#[derive(Clone, Copy)]
pub(crate) struct Bounds {
    pub synced: Synced,
    pub most_without_power: u32,
    pub loses_a_disk: bool,
}

impl fmt::Display for Bounds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let loss = if self.loses_a_disk { ", 1 disk lost" } else { "" };
        write!(f, "synced {:?}, {} without power{loss}", self.synced, self.most_without_power)
    }
}

/// What a rank or its disk has of the round.
#[derive(Clone, Copy, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Knowledge {
    has_voted: bool,
    has_logged: bool,
    has_heard: bool,
}

/// For each rank: its memory and its disk, unless they are gone.
type Remains = [[Option<Knowledge>; 2]; RANKS];

#[derive(Clone, Default, Hash)]
struct Job {
    ranks: [Knowledge; RANKS],
    remains: Option<Remains>,
}

#[derive(Clone, Copy, Debug)]
enum Event {
    Vote(usize),
    Log(usize),
    Hear(usize),
    /// A bit for each rank that loses it, and the one that loses its disk too.
    PowerLoss(u32, Option<usize>),
}

impl Job {
    fn after(mut self, bounds: &Bounds, event: Event) -> Option<Job> {
        let logs = self.ranks.iter().filter(|it| it.has_logged).count();
        match event {
            Event::Vote(rank) => self.ranks[rank].has_voted = true,
            Event::Log(rank) if self.ranks.iter().all(|it| it.has_voted) => {
                self.ranks[rank].has_logged = true
            }
            Event::Hear(rank) if logs > RANKS / 2 => self.ranks[rank].has_heard = true,
            Event::PowerLoss(dead, lost)
                if dead.count_ones() <= bounds.most_without_power
                    && lost.is_none_or(|rank| bounds.loses_a_disk && dead >> rank & 1 == 1) =>
            {
                self.remains = Some(std::array::from_fn(|rank| {
                    let known = self.ranks[rank];
                    let has_voted = known.has_voted && bounds.synced == Synced::Votes;
                    let has_logged = known.has_logged && bounds.synced == Synced::Log;
                    let disk = Knowledge { has_voted, has_logged, has_heard: false };
                    [(dead >> rank & 1 == 0).then_some(known), (lost != Some(rank)).then_some(disk)]
                }))
            }
            _ => return None,
        }
        Some(self)
    }

    fn next(&self, bounds: &Bounds) -> Vec<(Event, Job)> {
        let work = (0..RANKS).flat_map(|rank| [Event::Vote(rank), Event::Log(rank), Event::Hear(rank)]);
        let disks = || (0..RANKS).map(Some).chain([None]);
        let losses = (1..1 << RANKS).flat_map(|dead| disks().map(move |lost| Event::PowerLoss(dead, lost)));
        let after = |event| Some((event, self.clone().after(bounds, event)?));
        work.chain(losses).filter(|_| self.remains.is_none()).filter_map(after).collect()
    }

    /// Whether a recovery must commit the round or must fail it, unless it is free to choose.
    fn must_commit(&self) -> Option<bool> {
        let is_heard = self.ranks.iter().any(|it| it.has_heard);
        (is_heard || self.ranks.iter().any(|it| !it.has_voted)).then_some(is_heard)
    }
}

/// Visits every state, or until `goal` is found.
pub(crate) fn explore(bounds: &Bounds, goal: Option<Finding>) -> Report {
    let duties = Mutex::new(BTreeMap::<Remains, bool>::new());
    let judge = |job: &Job| {
        let conflicts = |(remains, duty)| *duties.lock().unwrap().entry(remains).or_insert(duty) != duty;
        (job.remains.zip(job.must_commit()).is_some_and(conflicts).then_some(Finding::Split), Vec::new())
    };
    breadth_first(Job::default(), goal, judge, |job| job.next(bounds))
}
