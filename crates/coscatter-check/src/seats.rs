//! A model of a running job beside which any ranks are started again on empty stores. The rule of release is the library's own.
//!
//! No member fails. A newcomer may hear of its member at any time, or never. All that have not may begin a history of
//! their own, by a copied permit. The job must keep a quorum and every block, and none of its members may stop for another history.

use crate::finding::Finding;
use crate::path::Path;
use crate::search::{Report, breadth_first};
use coscatter_base::{EpochId, Rank, Topology};
use coscatter_control::history::state::Epoch;
use std::collections::BTreeSet;
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Flaw {
    /// A member gives way to any later start.
    ByAge,
    /// Members are released though others have not answered the roll call.
    NoRollCall,
    /// A new store counts as a holder before it has caught up.
    NoCatchingUp,
    /// A newcomer for which a member was released may still begin another history.
    NoBond,
    /// Of two histories the younger gets the seats.
    YoungerHistory,
}

#[derive(Clone, Copy)]
pub(crate) struct Bounds {
    /// Each rank's host.
    pub hosts: &'static [u8],
    pub flaw: Option<Flaw>,
}

impl fmt::Display for Bounds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "hosts {:?}", self.hosts)?;
        self.flaw.map_or(Ok(()), |flaw| write!(f, ", {flaw:?}"))
    }
}

/// How the later start of a rank stands. Up to `Asking`, the first process is the member.
#[derive(Clone, Copy, Hash, PartialEq)]
enum Seat {
    Unstarted,
    Unaware,
    Stranger,
    Asking,
    Released,
    Fetching,
    CaughtUp,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Start(Rank),
    HearOfMember(Rank),
    Fetch(Rank),
    CallRoll,
    BeginEpoch,
    BeginHistory,
}

#[derive(Clone, Hash)]
struct Job {
    seats: Vec<Seat>,
    has_outlasted: bool,
    finding: Option<Finding>,
}

impl Job {
    fn ranks(&self, seat: Seat) -> BTreeSet<Rank> {
        (0..).map(Rank).zip(&self.seats).filter(|it| *it.1 == seat).map(|it| it.0).collect()
    }

    fn set(&mut self, ranks: impl IntoIterator<Item = Rank>, seat: Seat) {
        ranks.into_iter().for_each(|rank| self.seats[rank.index()] = seat);
    }

    /// None if the step can't be taken.
    fn after(mut self, topology: &Topology, flaw: Option<Flaw>, step: Step) -> Option<Job> {
        let (gone, fetching) = (self.ranks(Seat::Released), self.ranks(Seat::Fetching));
        match step {
            Step::Start(rank) if self.seats[rank.index()] == Seat::Unstarted => {
                self.set([rank], Seat::Unaware)
            }
            Step::HearOfMember(rank) if self.seats[rank.index()] == Seat::Unaware => {
                self.set([rank], if flaw == Some(Flaw::ByAge) { Seat::Released } else { Seat::Asking })
            }
            Step::Fetch(rank) if fetching.contains(&rank) => self.set([rank], Seat::CaughtUp),
            Step::CallRoll if self.seats.contains(&Seat::Stranger) => {
                self.finding = (flaw == Some(Flaw::YoungerHistory)).then_some(Finding::LostCommit);
                self.has_outlasted = true;
                self.set(topology.ranks(), Seat::Unstarted);
            }
            Step::CallRoll if gone.is_empty() || flaw == Some(Flaw::NoRollCall) => {
                let unsound = if flaw == Some(Flaw::NoCatchingUp) { &BTreeSet::new() } else { &fetching };
                let released = epoch(topology).releasable(topology, self.ranks(Seat::Asking), unsound);
                let is_calm = gone.is_empty() && fetching.is_empty();
                let is_stuck = is_calm && released.is_empty() && self.seats.contains(&Seat::Asking);
                self.finding = is_stuck.then_some(Finding::NeedlessStop);
                self.set(released, Seat::Released);
            }
            Step::BeginEpoch if !gone.is_empty() => {
                let voters = topology.voters();
                let odd = &voters[..(voters.len() - 1) | 1];
                let lacks_quorum = 2 * odd.iter().filter(|it| gone.contains(it)).count() > odd.len();
                let is_lost =
                    |owner| topology.holders(owner).all(|it| gone.contains(&it) || fetching.contains(&it));
                self.finding = (lacks_quorum || topology.ranks().any(is_lost)).then_some(Finding::Stop);
                self.set(gone, Seat::Fetching);
            }
            Step::BeginHistory => {
                let is_free =
                    |it: &Seat| *it == Seat::Unaware || (*it == Seat::Released && flaw == Some(Flaw::NoBond));
                self.seats.iter().all(is_free).then_some(())?;
                self.finding = (!gone.is_empty()).then_some(Finding::LostCommit);
                self.set(topology.ranks(), Seat::Stranger);
            }
            Step::Start(_) | Step::HearOfMember(_) | Step::Fetch(_) | Step::CallRoll | Step::BeginEpoch => {
                return None;
            }
        }
        Some(self)
    }

    fn paths(&self) -> Vec<Path> {
        let all = [
            (Path::Moved, self.seats.iter().all(|&it| it == Seat::CaughtUp)),
            (Path::Outlasted, self.has_outlasted),
        ];
        all.into_iter().filter(|(_, is_taken)| *is_taken).map(|(path, _)| path).collect()
    }
}

fn epoch(topology: &Topology) -> Epoch {
    let (id, size) = (EpochId(1), topology.size() as u32);
    let voters = topology.voters().into_iter().map(|rank| (rank, rank.0.into())).collect();
    Epoch { history: id, number: 1, id, size, voters, ancestors: Vec::new(), joint: Vec::new() }
}

/// Visits every state, or until `goal` is found.
pub(crate) fn explore(bounds: &Bounds, goal: Option<Finding>) -> Report {
    let topology = Topology::new(bounds.hosts);
    let next = |job: &Job| {
        let own = topology.ranks().flat_map(|it| [Step::Start(it), Step::HearOfMember(it), Step::Fetch(it)]);
        let steps = own
            .chain([Step::CallRoll, Step::BeginEpoch, Step::BeginHistory])
            .filter(|_| job.finding.is_none());
        steps.filter_map(|step| Some((step, job.clone().after(&topology, bounds.flaw, step)?))).collect()
    };
    let first = Job { seats: vec![Seat::Unstarted; topology.size()], has_outlasted: false, finding: None };
    breadth_first(first, goal, |job| (job.finding, job.paths()), next)
}
