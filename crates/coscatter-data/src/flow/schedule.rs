//! A round-robin tournament in place of credit: in turn k, host h trades one turn's entries with host k - h.
//!
//! A rank opens another turn only when a partner has closed one, so no host runs far ahead of another. A partner with nothing to send
//! says so. All hosts must be of one size, and what follows a closed turn, as streamed entries do, is held back by nothing.

use super::context::Context;
use super::inbox::Turn;
use coscatter_base::Rank;

/// The turns that a host has open.
const OPEN_TURNS: usize = 8;

#[derive(Default)]
pub(crate) struct Schedule {
    /// Each with its partner, in order.
    turns: Vec<(Turn, Rank)>,
    /// How many of those this rank has made all entries for, and how many its partners have closed.
    pub made: usize,
    pub heard: usize,
    open: usize,
}

impl Schedule {
    pub fn new(context: &Context) -> Schedule {
        let laps = (0..context.sweeps()).filter(|&sweep| context.lap(sweep).start == sweep);
        let mut turns = Vec::new();
        for peer in context.topology().gateway_peers(context.me()) {
            let each = context.budget.turns.min(context.topology().place_at_connection(peer).1);
            turns.extend(
                laps.clone().flat_map(|lap| {
                    (0..each).map(move |nth| (Turn::last_of(context, (lap, nth), peer), peer))
                }),
            );
        }
        turns.sort();
        Schedule { turns, made: 0, heard: 0, open: (OPEN_TURNS / context.neighbours().len()).max(2) }
    }

    /// The partner of the next turn that ends before `next`.
    pub fn next_before(&self, next: Turn) -> Option<Rank> {
        self.turns.get(self.made).filter(|(end, _)| *end < next).map(|&(_, peer)| peer)
    }

    pub fn is_open(&self, turn: usize) -> bool {
        turn < self.heard + self.open || turn >= self.turns.len()
    }
}
