//! A model of one step, in which each rank makes any calls: the letters between ranks, the survey at the end, and the votes.
//!
//! A letter or a question that has been sent can be read at any later time, in any order. The main model takes over from
//! the votes, and needs that a veto and a commit are never both proposed. Here a rank may take back its yes, so that is checked.

use crate::finding::Finding;
use crate::path::Path;
use crate::search::{Report, breadth_first};
use std::collections::BTreeSet;
use std::fmt;

const RANKS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Flaw {
    /// A rank that waits, and has sent nothing, never asks.
    NoQuestions,
    /// A rank that has voted ignores a letter that it will never answer.
    NoRetraction,
    /// A rank vetoes a letter for a call that it may yet make.
    HastyVeto,
    /// It vetoes one for a later leg of its open shipment.
    HastyLeg,
    /// A letter is taken whatever calls came before it.
    NoDigest,
    /// Rank 0 votes without the survey.
    NoSurvey,
    /// A rank takes back its yes at its deadline.
    LateGivingUp,
}

#[derive(Clone, Copy)]
pub(crate) struct Bounds {
    /// In the tree, of ranks 1 and 2.
    pub parents: [usize; 2],
    /// The most calls of each rank.
    pub calls: usize,
    pub flaw: Option<Flaw>,
}

impl fmt::Display for Bounds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "parents {:?}, calls {}", self.parents, self.calls)?;
        self.flaw.map_or(Ok(()), |flaw| write!(f, ", {flaw:?}"))
    }
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Call {
    /// A halo in which rank 1 lies between the others.
    Row,
    /// One of ranks 0 and 2 alone.
    Pair,
    Allreduce,
    /// The two legs of a shipment, which are one call. The first has the peers of a row, and the second those of a pair.
    FirstLeg,
    SecondLeg,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
enum Stage {
    #[default]
    Calling,
    /// Until its last call has all its letters.
    Blocked,
    Ended,
    Voted,
    /// Its round is no step, but a gather that needs nobody else. So it has voted.
    Elsewhere,
}

#[derive(Clone, Default, Hash)]
struct Rank {
    calls: Vec<Call>,
    stage: Stage,
    /// The calls, and the ranks whose letters they have taken.
    taken: BTreeSet<(usize, usize)>,
}

#[derive(Clone, Copy, Debug)]
enum Event {
    Call(usize, Call),
    /// The same, without waiting for it.
    Begin(usize, Call),
    Return(usize),
    End(usize),
    Gather(usize),
    /// A rank reads the letter or the question of another's call.
    Read {
        rank: usize,
        from: usize,
        call: usize,
    },
    Vote(usize),
    Survey,
    GiveUp(usize),
}

#[derive(Clone, Default, Hash)]
struct Job {
    ranks: [Rank; RANKS],
    is_surveyed: bool,
    is_vetoed: bool,
    is_retracted: bool,
    finding: Option<Finding>,
}

impl Rank {
    /// How many calls its first so many exchanges belong to.
    fn count(&self, exchanges: usize) -> usize {
        self.calls[..exchanges].iter().filter(|&&it| it != Call::SecondLeg).count()
    }

    /// The calls up to that of one of its exchanges, of which a name has a digest.
    fn name(&self, exchange: usize) -> Vec<Call> {
        self.calls[..=exchange].iter().copied().filter(|&it| it != Call::SecondLeg).collect()
    }

    fn is_shipping(&self) -> bool {
        self.stage == Stage::Blocked && matches!(self.calls.last(), Some(Call::FirstLeg | Call::SecondLeg))
    }
}

impl Bounds {
    fn parent(&self, rank: usize) -> Option<usize> {
        rank.checked_sub(1).map(|nth| self.parents[nth])
    }

    /// Whether each of the two sends the other a letter in such a call.
    fn are_peers(&self, call: Call, a: usize, b: usize) -> bool {
        match call {
            Call::Row | Call::FirstLeg => a.abs_diff(b) == 1,
            Call::Pair | Call::SecondLeg => a.abs_diff(b) == 2,
            Call::Allreduce => self.parent(a) == Some(b) || self.parent(b) == Some(a),
        }
    }
}

impl Job {
    /// The calls of `rank` in which it trades with `peer`.
    fn trades(&self, bounds: &Bounds, rank: usize, peer: usize) -> Vec<usize> {
        let calls = &self.ranks[rank].calls;
        (0..calls.len()).filter(|&nth| bounds.are_peers(calls[nth], rank, peer)).collect()
    }

    fn lacks(&self, bounds: &Bounds, rank: usize, call: usize) -> impl Iterator<Item = usize> {
        let Rank { calls, taken, .. } = &self.ranks[rank];
        (0..RANKS).filter(move |&it| bounds.are_peers(calls[call], rank, it) && !taken.contains(&(call, it)))
    }

    /// A partial sum goes up once the children's have come, and the total down once all have.
    fn has_sent(&self, bounds: &Bounds, (from, call): (usize, usize), to: usize) -> bool {
        self.ranks[from].calls[call] != Call::Allreduce
            || self.lacks(bounds, from, call).all(|it| it == to && bounds.parent(from) == Some(to))
    }

    fn has_voted(&self, rank: usize) -> bool {
        matches!(self.ranks[rank].stage, Stage::Voted | Stage::Elsewhere) && (rank > 0 || self.is_surveyed)
    }

    fn has_ended(&self, rank: usize) -> bool {
        !matches!(self.ranks[rank].stage, Stage::Calling | Stage::Blocked)
    }

    /// Whether two ranks differ, whatever they go on to call.
    fn differs(&self) -> bool {
        let pairs = (0..RANKS).flat_map(|a| (0..RANKS).map(move |b| (a, b)));
        pairs.map(|(a, b)| (&self.ranks[a], &self.ranks[b], self.has_ended(a))).any(|(a, b, has_ended)| {
            let has_called = !b.calls.is_empty() || b.stage != Stage::Calling;
            a.calls.iter().zip(&b.calls).any(|(a, b)| a != b)
                || (has_ended && a.calls.len() < b.calls.len())
                || (a.stage == Stage::Elsewhere && b.stage != Stage::Elsewhere && has_called)
        })
    }

    fn veto(&mut self, rank: usize) {
        (self.is_vetoed, self.is_retracted) = (true, self.has_voted(rank));
        self.finding = (!self.differs()).then_some(Finding::NeedlessStop);
    }

    fn read(&mut self, bounds: &Bounds, rank: usize, (from, call): (usize, usize)) -> Option<()> {
        let turn = self.trades(bounds, from, rank).iter().position(|&it| it == call)?;
        let is_letter = self.has_sent(bounds, (from, call), rank);
        let asks = bounds.flaw != Some(Flaw::NoQuestions)
            && bounds.parent(rank) == Some(from)
            && self.lacks(bounds, from, call).any(|it| it == rank);
        (is_letter || asks).then_some(())?;
        let Some(&own) = self.trades(bounds, rank, from).get(turn) else {
            let (own, name) = (&self.ranks[rank], self.ranks[from].name(call));
            let may_be_a_leg = own.is_shipping() && own.name(own.calls.len() - 1) == name;
            let is_past = (self.has_ended(rank) || own.count(own.calls.len()) >= name.len())
                && (!may_be_a_leg || bounds.flaw == Some(Flaw::HastyLeg));
            let is_deaf = bounds.flaw == Some(Flaw::NoRetraction) && self.has_voted(rank);
            return ((is_past || bounds.flaw == Some(Flaw::HastyVeto)) && !is_deaf).then(|| self.veto(rank));
        };
        let is_alike = self.ranks[rank].name(own) == self.ranks[from].name(call);
        if !is_alike && bounds.flaw != Some(Flaw::NoDigest) {
            self.veto(rank);
            return Some(());
        }
        let is_right = is_alike && self.ranks[rank].calls[own] == self.ranks[from].calls[call];
        self.finding = (!is_right).then_some(Finding::WrongValue);
        (is_letter && self.ranks[rank].taken.insert((own, from))).then_some(())
    }

    /// None if it cannot happen.
    fn after(mut self, bounds: &Bounds, event: Event) -> Option<Job> {
        let stage = |rank: usize| self.ranks[rank].stage;
        let is_whole = |rank, call| self.lacks(bounds, rank, call).next().is_none();
        let calls = |rank: usize| self.ranks[rank].calls.len();
        match event {
            Event::Call(rank, call) | Event::Begin(rank, call) => {
                (stage(rank) == Stage::Calling && self.ranks[rank].count(calls(rank)) < bounds.calls)
                    .then_some(())?;
                self.ranks[rank].calls.push(call);
                if matches!(event, Event::Call(..)) {
                    self.ranks[rank].stage = Stage::Blocked;
                }
            }
            Event::Return(rank) if stage(rank) == Stage::Blocked && is_whole(rank, calls(rank) - 1) => {
                match self.ranks[rank].calls.last() {
                    Some(Call::FirstLeg) => self.ranks[rank].calls.push(Call::SecondLeg),
                    _ => self.ranks[rank].stage = Stage::Calling,
                }
            }
            Event::End(rank) if stage(rank) == Stage::Calling => self.ranks[rank].stage = Stage::Ended,
            Event::Gather(rank) if stage(rank) == Stage::Calling && calls(rank) == 0 => {
                self.ranks[rank].stage = Stage::Elsewhere
            }
            Event::Read { rank, from, call } if !self.is_vetoed => self.read(bounds, rank, (from, call))?,
            Event::Vote(rank)
                if stage(rank) == Stage::Ended && (0..calls(rank)).all(|it| is_whole(rank, it)) =>
            {
                self.ranks[rank].stage = Stage::Voted
            }
            Event::Survey if !self.is_surveyed && (0..RANKS).all(|rank| self.has_ended(rank)) => {
                self.is_surveyed = !self.differs() || bounds.flaw == Some(Flaw::NoSurvey);
                self.is_vetoed |= !self.is_surveyed;
                self.is_retracted &= self.is_surveyed;
            }
            Event::GiveUp(rank) if !self.has_voted(rank) || bounds.flaw == Some(Flaw::LateGivingUp) => {
                (self.is_vetoed, self.is_retracted) = (true, self.has_voted(rank));
            }
            _ => return None,
        }
        Some(self)
    }

    /// After a veto, only a yes that was taken back could still be counted.
    fn next(&self, bounds: &Bounds) -> Vec<(Event, Job)> {
        let mut events = vec![Event::Survey];
        for rank in 0..RANKS {
            events.extend(
                [Call::Row, Call::Pair, Call::Allreduce, Call::FirstLeg].map(|call| Event::Call(rank, call)),
            );
            events.extend([Event::Begin(rank, Call::Row), Event::Return(rank), Event::End(rank)]);
            events.extend([Event::Gather(rank), Event::Vote(rank), Event::GiveUp(rank)]);
            for from in 0..RANKS {
                events.extend((0..self.ranks[from].calls.len()).map(|call| Event::Read { rank, from, call }));
            }
        }
        let is_over = self.finding.is_some() || (self.is_vetoed && !self.is_retracted);
        let after = |event| Some((event, self.clone().after(bounds, event)?));
        events.into_iter().filter(|_| !is_over).filter_map(after).collect()
    }

    fn judge(&self, bounds: &Bounds) -> (Option<Finding>, Vec<Path>) {
        let commits = (0..RANKS).all(|rank| self.has_voted(rank));
        let is_stuck = || self.next(bounds).iter().all(|it| matches!(it.0, Event::GiveUp(_)));
        let finding = match (commits, self.is_vetoed) {
            _ if self.finding.is_some() => self.finding,
            (true, true) => Some(Finding::Split),
            (true, false) => self.differs().then_some(Finding::Unvoted),
            (false, false) => is_stuck().then_some(Finding::Hang),
            (false, true) => None,
        };
        let is_full = commits && self.ranks[0].calls.len() == bounds.calls;
        let paths = [(Path::Retracted, self.is_retracted), (Path::Exchanged, is_full)];
        (finding, paths.into_iter().filter(|it| it.1).map(|it| it.0).collect())
    }
}

/// Visits every state, or until `goal` is found.
pub(crate) fn explore(bounds: &Bounds, goal: Option<Finding>) -> Report {
    breadth_first(Job::default(), goal, |job| job.judge(bounds), |job| job.next(bounds))
}
