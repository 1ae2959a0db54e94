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
    fn merge(&mut self, other: &Pulse) {
        let unite = |ours: &mut Vec<Rank>, theirs: &[Rank]| {
            ours.extend(theirs);
            ours.sort();
            ours.dedup();
            ours.truncate(Fault::MAX_LISTED);
        };
        unite(&mut self.unreachable, &other.unreachable);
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

pub(super) struct Watch {
    /// The last pulse from each neighbour.
    sides: BTreeMap<Rank, Pulse>,
    period: Duration,
    pub pulse_at: Time,
    /// The ranks that our last pulses called unreachable.
    reported: Vec<Rank>,
}

impl Watch {
    pub fn new(neighbours: impl Iterator<Item = Rank>, timeout: Duration, now: Time) -> Watch {
        let sides = neighbours.map(|rank| (rank, Pulse::default())).collect();
        let period = (timeout / 8).clamp(Duration::from_millis(10), Duration::from_millis(750));
        Watch { sides, period, pulse_at: now, reported: Vec::new() }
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
    pub fn news(&self, own: &Pulse, except: Option<Rank>) -> Pulse {
        let mut news = Pulse { round: own.round, sender_called: own.sender_called, ..Pulse::default() };
        news.merge(own);
        let heard =
            self.sides.iter().filter(|(rank, _)| Some(**rank) != except && !own.unreachable.contains(rank));
        heard.for_each(|(_, side)| news.merge(side));
        news
    }

    pub fn has_called(&self, neighbour: Rank, round: Round) -> bool {
        self.sides.get(&neighbour).is_some_and(|pulse| pulse.round == round && pulse.sender_called)
    }

    pub fn is_due(&self, now: Time, unreachable: &[Rank]) -> bool {
        now >= self.pulse_at || self.reported != unreachable
    }

    /// A pulse for each neighbour.
    pub fn beat(&mut self, now: Time, own: &Pulse) -> Vec<(Rank, Pulse)> {
        (self.pulse_at, self.reported) = (now + self.period, own.unreachable.clone());
        self.sides.keys().map(|&rank| (rank, self.news(own, Some(rank)))).collect()
    }
}
