//! The way to a new epoch while the old log works. Its last entry is a step of the `council`.
//!
//! An heir is modelled only once all have promised it, since no log can name it before. From then on any
//! leader of the old epoch may name it, however many foundings have begun since.

use crate::bounds::{Bounds, Flaw};
use crate::digits::MAX_EPOCHS;
use crate::state::{Stage, State};
use crate::{founding, real};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// Rank 0 asks the old log to hand over.
    HandOver,
    /// A rank hears that an heir was named, and begins it. Its save is still to come.
    Inherit { rank: usize, heir: usize },
    /// The voters have left for another heir, so rank 0 calls the roll again.
    Reopen,
}

pub(crate) fn steps(state: &State, bounds: &Bounds, offer: &mut impl FnMut(Step)) {
    let members = &state.members[..bounds.ranks];
    for (rank, member) in members.iter().enumerate() {
        let named = member.process.heirs().filter(|&heir| state.epochs[heir].started);
        named.for_each(|heir| offer(Step::Inherit { rank, heir }));
    }
    // Each restart may need an epoch. The roll is reopened only as often as the model has others to spare.
    let has_room = usize::from(state.charters + bounds.restarts - state.restarts) < MAX_EPOCHS;
    match state.stage {
        Stage::Promise(_, Some(_)) if members.iter().all(|it| it.done) || bounds.has(Flaw::HastyHandover) => {
            offer(Step::HandOver)
        }
        Stage::HandOver if has_room && !state.is_final(bounds) => {
            let from = state.epochs[state.last_epoch()].from.map(usize::from);
            if members[..bounds.voters].iter().all(|member| member.process.served() != from) {
                offer(Step::Reopen);
            }
        }
        _ => {}
    }
}

pub(crate) fn take(state: &mut State, bounds: &Bounds, step: Step) {
    match (step, state.stage) {
        (Step::HandOver, Stage::Promise(number, Some(from))) => {
            let at = founding::draft(state, number);
            (state.epochs[at].history, state.epochs[at].from) =
                (state.epochs[usize::from(from)].history, Some(from));
            state.epochs[at].parent = Some(from);
            state.members[..bounds.ranks].iter_mut().for_each(|member| member.process.heirs |= 1 << at);
            state.charters += 1;
            state.enter(Stage::HandOver);
        }
        (Step::HandOver, _) => unreachable!("offered only while ranks promise an heir"),
        (Step::Inherit { rank, heir }, _) => {
            founding::install(state, bounds, rank, heir);
            let member = &mut state.members[rank];
            founding::serve(member, heir);
            member.process.heirs &= u8::MAX << (heir + 1);
            member.process.unsaved.charter = !bounds.bare;
            state.give(bounds, rank);
        }
        (Step::Reopen, _) => state.enter(Stage::RollCall),
    }
}

/// Starts each heir that takes what `epoch` has just decided for its charter.
pub(crate) fn start_heir(state: &mut State, bounds: &Bounds, epoch: usize) {
    for heir in 0..state.epochs().len() {
        if state.epochs[heir].from == Some(epoch as u8)
            && let Some(ledger) = real::inheritance(state, bounds, heir as u8, state.epochs[epoch].decided)
        {
            state.epochs[heir].begin_with(ledger);
            founding::start(state, bounds, heir);
        }
    }
}
