//! The receiver's side of a rendezvous, as in MPI: a long message leaves only once its receiver has set room aside for it.
//!
//! A sender asks once for all that it has made of a turn, and serves other hosts until it is told to go. All senders share one
//! room, so a message can be long however many hosts there are, and a receiver that has stopped is sent no more than that room.
//!
//! Invariant: all that is admitted can be merged without waiting for any other host. So the room always comes back.

use super::context::Context;
use coscatter_base::{Malformed, Rank};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// What a sender has ready.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Ask {
    /// Counted as credit is.
    pub cost: u32,
    /// Its records are for sweeps before this one.
    pub until: u32,
}

#[derive(Default)]
pub(crate) struct Admission {
    used_bytes: usize,
    /// In the order in which they came, and one at most from each sender.
    asks: VecDeque<(Rank, Ask)>,
    /// What each sender has been admitted, and has not had taken.
    admitted: BTreeMap<Rank, usize>,
}

impl Admission {
    pub fn hear(&mut self, context: &Context, from: Rank, ask: Ask) -> Result<(), Malformed> {
        let is_sound = ask.cost as usize <= context.settings.job_config.ask_bytes()
            && ask.until <= context.sweeps()
            && self.asks.iter().all(|&(other, _)| other != from);
        is_sound.then(|| self.asks.push_back((from, ask))).ok_or(Malformed("an ask that no sender makes"))
    }

    /// The most sweeps that any ask needs open.
    pub fn wanted_until(&self) -> Option<u32> {
        self.asks.iter().map(|(_, ask)| ask.until).max()
    }

    /// The next sender that may go, if this host's mergers take the sweeps before `open_until`. Short asks don't overtake long ones.
    pub fn admit(&mut self, context: &Context, open_until: u32) -> Option<Rank> {
        let first = self.asks.iter().position(|(_, ask)| ask.until <= open_until)?;
        let used_bytes = self.used_bytes + self.asks[first].1.cost as usize;
        self.used_bytes = Some(used_bytes).filter(|&it| it <= context.admitted_bytes())?;
        let (from, ask) = self.asks.remove(first)?;
        *self.admitted.entry(from).or_default() += ask.cost as usize;
        Some(from)
    }

    /// Records of that cost have been taken. Gives the part of it that was not admitted, and so has been paid in credit.
    pub fn release(&mut self, from: Rank, cost: usize) -> usize {
        let Some(admitted) = self.admitted.get_mut(&from) else { return cost };
        let freed = cost.min(*admitted);
        (*admitted, self.used_bytes) = (*admitted - freed, self.used_bytes - freed);
        cost - freed
    }
}
