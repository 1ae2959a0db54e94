//! The way to a new epoch while the old log works. Its last entry is a step of the `coordinator`.
//!
//! A pending config is modelled only once all have promised it, since no log can name it before. From then on any
//! leader of the old epoch may name it, however many recoveries have begun since.

use crate::bounds::{Bounds, Flaw};
use crate::digits::MAX_EPOCHS;
use crate::state::{EVERY_TERM, Stage, State};
use crate::{real, recovery};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// Rank 0 asks the old log to hand over.
    HandOver,
    /// A rank hears that a pending config was named, and begins it. Its save is still to come.
    Inherit { rank: usize, pending_config: usize },
    /// The voters have left for another pending config, so rank 0 calls the roll again.
    Reopen,
}

pub(crate) fn steps(state: &State, bounds: &Bounds, offer: &mut impl FnMut(Step)) {
    let members = &state.members[..bounds.ranks];
    for (rank, member) in members.iter().enumerate() {
        let named =
            member.process.pending_configs().filter(|&pending_config| state.epochs[pending_config].started);
        named.for_each(|pending_config| offer(Step::Inherit { rank, pending_config }));
    }
    // Each restart may need an epoch. The roll is reopened only as often as the model has others to spare.
    let has_room = usize::from(state.epoch_configs + bounds.restarts - state.restarts) < MAX_EPOCHS;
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
            let at = recovery::draft(state, number);
            (state.epochs[at].history, state.epochs[at].from) =
                (state.epochs[usize::from(from)].history, Some(from));
            (state.epochs[at].parent, state.epochs[at].terms) = (Some(from), (EVERY_TERM, None));
            state.members[..bounds.ranks]
                .iter_mut()
                .for_each(|member| member.process.pending_configs |= 1 << at);
            state.epoch_configs += 1;
            state.enter(Stage::HandOver);
        }
        (Step::HandOver, _) => unreachable!("offered only while ranks promise an heir"),
        (Step::Inherit { rank, pending_config }, _) => {
            recovery::install(state, bounds, rank, pending_config);
            let member = &mut state.members[rank];
            recovery::serve(member, pending_config);
            member.process.pending_configs &= u8::MAX << (pending_config + 1);
            member.process.unsaved.epoch_config = !bounds.bare;
            real::give(state, bounds, rank);
        }
        (Step::Reopen, _) => state.enter(Stage::MembershipCheck),
    }
}

/// Starts each pending config that takes what `epoch` has just decided for its epoch config.
pub(crate) fn start_pending_config(state: &mut State, bounds: &Bounds, epoch: usize) {
    for pending_config in 0..state.epochs().len() {
        if state.epochs[pending_config].from == Some(epoch as u8)
            && let Some(commit_state) =
                real::inheritance(state, bounds, pending_config as u8, state.epochs[epoch].decided)
        {
            state.epochs[pending_config].begin_with(commit_state);
            recovery::start(state, bounds, pending_config);
        }
    }
}
