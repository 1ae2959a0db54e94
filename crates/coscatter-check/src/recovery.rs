//! The steps that begin an epoch, one rank at a time. A restart can come between any two.
//!
//! The membership check follows a restart at once: whatever others do in between, they could have done before it.
//! After a seal all ranks start at once, since one that starts late is like one that has done nothing.

use crate::bounds::{Bounds, Flaw};
use crate::digits::{Log, MAX_EPOCHS};
use crate::real;
use crate::state::{Member, Process, Stage, State};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// Rank 0 may or may not get the entry that named the last epoch.
    CallRoll {
        has_entry: bool,
    },
    Seal {
        rank: usize,
    },
    /// As with `AllSave`. A rank that is sealed early is like one that does nothing more.
    AllSeal,
    ChooseNumber,
    Promise {
        rank: usize,
    },
    /// Recovery state meets in any order, and in a tie the first wins.
    Adopt {
        first: usize,
    },
    Install {
        rank: usize,
    },
    /// All ranks promise, or install. Only a restart could tell in which order, and none is left.
    AllSave,
    Start,
}

pub(crate) fn steps(state: &State, bounds: &Bounds, offer: &mut impl FnMut(Step)) {
    let members = &state.members[..bounds.ranks];
    let may_inherit =
        |member: &Member| member.process.pending_configs != 0 && !bounds.has(Flaw::PendingConfigAfterSeal);
    let unsealed =
        (0..bounds.ranks).filter(|&rank| members[rank].process.serving || may_inherit(&members[rank]));
    let awaited = (0..bounds.ranks).filter(|&rank| !members[rank].done);
    let all_done = members.iter().all(|member| member.done);
    match state.stage {
        Stage::MembershipCheck => {
            offer(Step::CallRoll { has_entry: false });
            if members.iter().any(|member| member.process.pending_configs != 0) {
                offer(Step::CallRoll { has_entry: true });
            }
        }
        Stage::Seal if unsealed.clone().next().is_none() => offer(Step::ChooseNumber),
        Stage::Seal if state.restarts == bounds.restarts => offer(Step::AllSeal),
        Stage::Seal => unsealed.for_each(|rank| offer(Step::Seal { rank })),
        Stage::Promise(_, None) if all_done || bounds.has(Flaw::NoPromise) => {
            (0..bounds.ranks).for_each(|first| offer(Step::Adopt { first }));
        }
        Stage::Promise(_, Some(_)) if bounds.has(Flaw::HastyHandover) => {}
        Stage::Install if all_done => offer(Step::Start),
        Stage::Promise(..) | Stage::Install if state.restarts == bounds.restarts && !all_done => {
            offer(Step::AllSave)
        }
        Stage::Promise(..) => awaited.for_each(|rank| offer(Step::Promise { rank })),
        Stage::Install => awaited.for_each(|rank| offer(Step::Install { rank })),
        Stage::HandOver | Stage::Serve | Stage::Stopped | Stage::Disputed | Stage::Erased => {}
    }
}

pub(crate) fn take(state: &mut State, bounds: &Bounds, step: Step) {
    match (step, state.stage) {
        (Step::CallRoll { has_entry }, _) => {
            let handover = real::handover(state, bounds, has_entry);
            state.enter(handover.map_or(Stage::Seal, |(number, from)| Stage::Promise(number, Some(from))));
        }
        (Step::Seal { rank }, _) => seal(&mut state.members[rank], bounds),
        (Step::AllSeal, _) => state.members.iter_mut().for_each(|member| seal(member, bounds)),
        // Other cases do without this stop, and so allow more.
        (Step::ChooseNumber, _) if bounds.snapshots && real::has_superseded_process(state, bounds) => {
            state.enter(Stage::Stopped)
        }
        (Step::ChooseNumber, _) => state.enter(Stage::Promise(real::next_number(state, bounds), None)),
        (Step::Promise { rank }, Stage::Promise(number, _)) => {
            let Member { process, done, .. } = &mut state.members[rank];
            (process.memory.promised, *done) = (process.memory.promised.max(number), true);
            state.save(bounds, rank);
        }
        (Step::Adopt { first }, Stage::Promise(number, _)) => adopt(state, bounds, first, number),
        (Step::Install { rank }, _) => {
            install(state, bounds, rank, state.last_epoch());
            state.members[rank].done = true;
            state.save(bounds, rank);
        }
        (Step::AllSave, Stage::Install) => {
            (0..bounds.ranks).for_each(|rank| take(state, bounds, Step::Install { rank }))
        }
        (Step::AllSave, _) => (0..bounds.ranks).for_each(|rank| take(state, bounds, Step::Promise { rank })),
        (Step::Start, _) => {
            let at = state.last_epoch();
            start(state, bounds, at);
            state.members[..bounds.ranks].iter_mut().for_each(|member| serve(member, at));
            (0..bounds.ranks).for_each(|rank| real::give(state, bounds, rank));
        }
        (Step::Promise { .. } | Step::Adopt { .. }, _) => unreachable!("offered only while ranks promise"),
    }
}

fn seal(member: &mut Member, bounds: &Bounds) {
    if bounds.has(Flaw::NoSeal) {
        member.process.serving = false;
    }
    member.leave();
    if !bounds.has(Flaw::PendingConfigAfterSeal) {
        member.process.pending_configs = 0;
    }
}

/// Describes the epoch after the last, with the stores that are on the roster now. Gives its place.
pub(crate) fn draft(state: &mut State, number: u8) -> usize {
    let at = usize::from(state.epoch_configs);
    assert!(at < MAX_EPOCHS, "the bounds are too large for the model");
    state.members.iter_mut().for_each(|member| member.stores[at] = member.disk.store);
    (state.epochs[at].history, state.epochs[at].number) = (state.epoch_configs, number);
    at
}

fn adopt(state: &mut State, bounds: &Bounds, first: usize, number: u8) {
    if state.members[..bounds.ranks].iter().all(|member| member.bad && member.process.memory.epoch.is_none())
    {
        return state.enter(Stage::Erased);
    }
    let at = draft(state, number);
    state.epochs[at] = match real::adopt(state, bounds, first) {
        Ok(epoch) => epoch,
        Err(stop) => return state.enter(stop),
    };
    let commit_state = state.epochs[at].decided;
    let has_begun =
        |it: &&Process| it.memory.epoch.is_some_and(|epoch| state.epochs[usize::from(epoch)].started);
    let survivors = state.members.iter().map(|member| &member.process).filter(|it| it.last_yes.is_some());
    state.retold |=
        survivors.filter(has_begun).any(|it| !commit_state.starts_with(it.memory.heard.as_heard()));
    state.epoch_configs += 1;
    state.enter(Stage::Install);
}

/// A rank leaves its epoch, and takes in the epoch config of another.
pub(crate) fn install(state: &mut State, bounds: &Bounds, rank: usize, at: usize) {
    let memory = real::install(state, bounds, state.members[rank].process.memory, at as u8);
    let member = &mut state.members[rank];
    member.leave();
    member.process.memory = memory;
    member.process.last_yes.get_or_insert(0);
}

/// Gives an epoch its logs and its first leader. Nobody serves it yet.
pub(crate) fn start(state: &mut State, bounds: &Bounds, at: usize) {
    let epoch = &mut state.epochs[at];
    let log = Log { commit_state: epoch.decided, ..Log::default() };
    (epoch.started, epoch.reigns[0]) = (true, Log { terms: log.terms.with(1), ..log });
    for member in &mut state.members[..bounds.ranks] {
        (member.voter_indexs[at].term, member.voter_indexs[at].log) = (1, log);
    }
    if at == state.last_epoch() && matches!(state.stage, Stage::Install | Stage::HandOver) {
        state.enter(Stage::Serve);
    }
}

pub(crate) fn serve(member: &mut Member, at: usize) {
    (member.process.serving, member.voter_indexs[at].live) = (true, true);
}

impl State {
    pub fn enter(&mut self, stage: Stage) {
        self.stage = stage;
        self.members.iter_mut().for_each(|member| member.done = false);
    }
}
