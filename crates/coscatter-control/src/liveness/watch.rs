//! Who is being waited for. Neighbours in the tree exchange heartbeats, which keep the channels between
//! them under test, and tell each the news of the other's side of the tree.

use coscatter_base::{Fault, Rank, Round, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// The news of some ranks. Each list is cut short, so a heartbeat is small in a job of any size.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The first undecided round, and whether anybody has called it.
    pub round: Round,
    pub called: bool,
    /// Whether the rank that made this heartbeat has.
    pub sender_called: bool,
    pub late: Vec<Rank>,
    pub unreachable: Vec<Rank>,
    pub catching_up: Vec<Rank>,
    pub out_of_credit: Vec<Rank>,
    pub quiet: Vec<Rank>,
    pub storing: Vec<Rank>,
    pub short_of_copies: Vec<Rank>,
}

impl Heartbeat {
    fn merge(&mut self, other: &Heartbeat, is_back: impl Fn(Rank) -> bool) {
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
pub(crate) enum Presence {
    /// It does not answer.
    Missing,
    /// Its successor does, and waits for the next epoch.
    Back,
    Here,
}

pub(crate) struct Watch {
    /// The last heartbeat from each neighbour.
    sides: BTreeMap<Rank, Heartbeat>,
    period: Duration,
    pub heartbeat_at: Time,
    /// The ranks that our last heartbeats called unreachable.
    reported: Vec<Rank>,
    /// The last round that they said to be called.
    reported_call: Round,
}

impl Watch {
    pub fn new(neighbours: impl Iterator<Item = Rank>, timeout: Duration, now: Time) -> Watch {
        let sides = neighbours.map(|rank| (rank, Heartbeat::default())).collect();
        let period = (timeout / 8).clamp(Duration::from_millis(10), Duration::from_millis(750));
        Watch { sides, period, heartbeat_at: now, reported: Vec::new(), reported_call: Round(0) }
    }

    pub fn handle(&mut self, now: Time, from: Rank, heartbeat: Heartbeat) {
        let Some(side) = self.sides.get_mut(&from) else { return };
        // Who is unreachable is passed on at once: callers in doubt are waiting to name them.
        if side.unreachable != heartbeat.unreachable {
            self.heartbeat_at = self.heartbeat_at.min(now + Duration::from_millis(20));
        }
        *side = heartbeat;
    }

    /// The news of all ranks but those on the side of `except`. The word of unreachable neighbours is stale.
    pub fn news(
        &self,
        own: &Heartbeat,
        except: Option<Rank>,
        presence: &impl Fn(Rank) -> Presence,
    ) -> Heartbeat {
        let mut news =
            Heartbeat { round: own.round, sender_called: own.sender_called, ..Heartbeat::default() };
        let heard =
            self.sides.iter().filter(|&(&rank, _)| Some(rank) != except && presence(rank) == Presence::Here);
        for heartbeat in [own].into_iter().chain(heard.map(|(_, side)| side)) {
            news.merge(heartbeat, |rank| presence(rank) == Presence::Back);
        }
        news
    }

    /// Whether any other rank is known to have called `round`.
    pub fn is_called(&self, round: Round) -> bool {
        self.sides.values().any(|heartbeat| heartbeat.round == round && heartbeat.called)
    }

    /// Has the next heartbeats go at once, unless the last have said that `round` is called.
    pub fn hasten_call(&mut self, now: Time, round: Round) {
        if self.reported_call < round {
            self.heartbeat_at = self.heartbeat_at.min(now);
        }
    }

    pub fn has_called(&self, neighbour: Rank, round: Round) -> bool {
        self.sides
            .get(&neighbour)
            .is_some_and(|heartbeat| heartbeat.round == round && heartbeat.sender_called)
    }

    pub fn is_due(&self, now: Time, unreachable: &[Rank]) -> bool {
        now >= self.heartbeat_at || self.reported != unreachable
    }

    /// A heartbeat for each neighbour.
    pub fn beat(
        &mut self,
        now: Time,
        own: &Heartbeat,
        presence: &impl Fn(Rank) -> Presence,
    ) -> Vec<(Rank, Heartbeat)> {
        if own.called || self.is_called(own.round) {
            self.reported_call = own.round;
        }
        (self.heartbeat_at, self.reported) = (now + self.period, own.unreachable.clone());
        self.sides.keys().map(|&rank| (rank, self.news(own, Some(rank), presence))).collect()
    }
}
