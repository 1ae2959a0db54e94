//! Who is being waited for. Neighbours in the tree exchange pulses, which keep the channels between
//! them under test, and tell each the news of the other's side of the tree.

use crate::model::{Fault, Rank, Round, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// The news of some ranks. Each list is cut short, so a pulse is small in a job of any size.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Pulse {
    /// The first undecided round, and whether anybody has called it.
    pub round: Round,
    pub called: bool,
    /// Whether the rank that made this pulse has.
    pub sender_called: bool,
    pub late: Vec<Rank>,
    pub unreachable: Vec<Rank>,
    pub catching_up: Vec<Rank>,
    pub out_of_credit: Vec<Rank>,
    pub quiet: Vec<Rank>,
    pub storing: Vec<Rank>,
    pub short_of_copies: Vec<Rank>,
}

impl Pulse {
    fn merge(&mut self, other: &Pulse, is_back: impl Fn(Rank) -> bool) {
        let unite = |ours: &mut Vec<Rank>, theirs: &[Rank]| {
            ours.extend(theirs);
            ours.sort();
            ours.dedup();
            ours.truncate(Fault::MAX_LISTED);
        };
        // However many have restarted, they must not push out the rank that they all wait for.
        self.unreachable.extend(&other.unreachable);
        self.unreachable.sort_by_key(|&rank| (is_back(rank), rank));
        self.unreachable.dedup();
        self.unreachable.truncate(Fault::MAX_LISTED);
        unite(&mut self.quiet, &other.quiet);
        unite(&mut self.short_of_copies, &other.short_of_copies);
        if other.round == self.round {
            self.called |= other.called;
            unite(&mut self.late, &other.late);
            unite(&mut self.catching_up, &other.catching_up);
            unite(&mut self.out_of_credit, &other.out_of_credit);
            unite(&mut self.storing, &other.storing);
        }
    }
}

/// What this rank knows of another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Presence {
    /// It does not answer.
    Missing,
    /// Its successor does, and waits for the next epoch.
    Back,
    Here,
}

pub(super) struct Watch {
    /// The last pulse from each neighbour.
    sides: BTreeMap<Rank, Pulse>,
    period: Duration,
    pub pulse_at: Time,
    /// The ranks that our last pulses called unreachable.
    reported: Vec<Rank>,
    /// The last round that they said to be called.
    reported_call: Round,
}

impl Watch {
    pub fn new(neighbours: impl Iterator<Item = Rank>, timeout: Duration, now: Time) -> Watch {
        let sides = neighbours.map(|rank| (rank, Pulse::default())).collect();
        let period = (timeout / 8).clamp(Duration::from_millis(10), Duration::from_millis(750));
        Watch { sides, period, pulse_at: now, reported: Vec::new(), reported_call: Round(0) }
    }

    pub fn handle(&mut self, now: Time, from: Rank, pulse: Pulse) {
        let Some(side) = self.sides.get_mut(&from) else { return };
        // Who is unreachable is passed on at once: callers in doubt are waiting to name them.
        if side.unreachable != pulse.unreachable {
            self.pulse_at = self.pulse_at.min(now + Duration::from_millis(20));
        }
        *side = pulse;
    }

    /// The news of all ranks but those on the side of `except`. The word of unreachable neighbours is stale.
    pub fn news(&self, own: &Pulse, except: Option<Rank>, presence: &impl Fn(Rank) -> Presence) -> Pulse {
        let mut news = Pulse { round: own.round, sender_called: own.sender_called, ..Pulse::default() };
        let heard =
            self.sides.iter().filter(|&(&rank, _)| Some(rank) != except && presence(rank) == Presence::Here);
        for pulse in [own].into_iter().chain(heard.map(|(_, side)| side)) {
            news.merge(pulse, |rank| presence(rank) == Presence::Back);
        }
        news
    }

    /// Whether any other rank is known to have called `round`.
    pub fn is_called(&self, round: Round) -> bool {
        self.sides.values().any(|pulse| pulse.round == round && pulse.called)
    }

    /// Has the next pulses go at once, unless the last have said that `round` is called.
    pub fn hasten_call(&mut self, now: Time, round: Round) {
        if self.reported_call < round {
            self.pulse_at = self.pulse_at.min(now);
        }
    }

    pub fn has_called(&self, neighbour: Rank, round: Round) -> bool {
        self.sides.get(&neighbour).is_some_and(|pulse| pulse.round == round && pulse.sender_called)
    }

    pub fn is_due(&self, now: Time, unreachable: &[Rank]) -> bool {
        now >= self.pulse_at || self.reported != unreachable
    }

    /// A pulse for each neighbour.
    pub fn beat(
        &mut self,
        now: Time,
        own: &Pulse,
        presence: &impl Fn(Rank) -> Presence,
    ) -> Vec<(Rank, Pulse)> {
        if own.called || self.is_called(own.round) {
            self.reported_call = own.round;
        }
        (self.pulse_at, self.reported) = (now + self.period, own.unreachable.clone());
        self.sides.keys().map(|&rank| (rank, self.news(own, Some(rank), presence))).collect()
    }
}
