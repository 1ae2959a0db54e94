//! Clears what can never be looked at again, so that states that differ only there count as one.

use crate::bounds::Bounds;
use crate::state::{MAX_TERMS, Member, Past, Process, Stage, State, VoterIndex};

pub(crate) fn tidy(state: &mut State, bounds: &Bounds) {
    if state.is_final(bounds) {
        forget_processes(state);
    }
    (0..state.epochs().len()).for_each(|at| tidy_epoch(state, bounds, at));
    if state.restarts == bounds.restarts {
        state.old_disks = 0;
        // A recovery reads only the greatest promise.
        let promised = state.members.iter().map(|member| member.process.memory.promised).max().unwrap_or(0);
        for member in &mut state.members {
            (member.disk.saved, member.disk.label, member.past, member.snapshot_store) = Default::default();
            member.process.unsaved.epoch_config = false;
            // But a process that has missed the epoch of a snapshot knows that by its own.
            if !bounds.snapshots {
                member.process.memory.promised = promised;
            }
        }
    }
    rename_stores(state, bounds);
    for Member { process, .. } in &mut state.members[..bounds.ranks] {
        // All that counts is whether its last yes is for a round that it has not heard of.
        process.last_yes =
            process.last_yes.map(|yes| if yes <= process.memory.heard.len() { 0 } else { yes });
    }
}

fn tidy_epoch(state: &mut State, bounds: &Bounds, at: usize) {
    let is_passed_over = is_passed_over(state, at);
    if is_passed_over {
        state.members.iter_mut().for_each(|member| member.process.pending_configs &= !(1 << at));
    }
    let has_ended = state.epochs[at].decided.successor().is_some() && state.elections == bounds.elections;
    let is_served = state.members.iter().any(|member| may_serve(member, at));
    if is_passed_over || !(is_served || (!has_ended && can_decide(state, bounds, at))) {
        let epoch = &mut state.epochs[at];
        (epoch.reigns, epoch.refused, epoch.saved) = Default::default();
        state.members.iter_mut().for_each(|member| member.voter_indexs[at] = VoterIndex::default());
    } else if has_ended {
        // Its last leader adds nothing more, so all that counts is what those who lag still take in.
        let gone = state.members.iter_mut().filter(|member| !may_serve(member, at));
        gone.for_each(|member| member.voter_indexs[at] = VoterIndex::default());
    }
}

/// Whether this is a pending config of an epoch that has named another.
fn is_passed_over(state: &State, at: usize) -> bool {
    let has_ended = |from: u8| state.epochs[usize::from(from)].decided.successor().is_some();
    !state.epochs[at].started && state.epochs[at].from.is_some_and(has_ended)
}

/// Whether a process that is this rank, or may be again, serves the epoch or has promised to.
fn may_serve(member: &Member, at: usize) -> bool {
    let is_in = |process: &Process| process.served() == Some(at) || process.pending_configs >> at & 1 == 1;
    is_in(&member.process) || matches!(&member.past, Some(Past::Sleeper(_, sleeper)) if is_in(sleeper))
}

/// What is left is the commit states, and the older incarnations that can still add to theirs.
fn forget_processes(state: &mut State) {
    for member in &mut state.members {
        let mut voter_indexs = member.voter_indexs;
        if state.stage == Stage::Serve {
            voter_indexs[usize::from(state.epoch_configs - 1)] = VoterIndex::default();
        }
        *member = Member { voter_indexs, ..Member::default() };
    }
}

/// Whether the live voter indexs can make a majority, alone or with what the others acknowledged in their time.
fn can_decide(state: &State, bounds: &Bounds, at: usize) -> bool {
    let voter_indexs = || state.members[..bounds.voters].iter().map(|member| &member.voter_indexs[at]);
    let (epoch, live) = (&state.epochs[at], voter_indexs().filter(|voter_index| voter_index.live).count());
    let is_within_reach = |term: usize, index: u8| {
        voter_indexs().filter(|voter_index| voter_index.live || voter_index.acked[term] >= index).count()
            >= bounds.majority()
            && !epoch.decided.starts_with(epoch.reigns[term].first(index).commit_state)
    };
    let has_open_entry =
        |term: usize| (1..=epoch.reigns[term].terms.len()).any(|index| is_within_reach(term, index));
    live >= bounds.majority() || (live > 0 && (0..MAX_TERMS).any(has_open_entry))
}

/// Unless an earlier store can come back, all that counts is which epochs name the present one.
fn rename_stores(state: &mut State, bounds: &Bounds) {
    const GONE: u8 = u8::MAX;
    let members = &mut state.members[..bounds.ranks];
    if members.iter().any(|member| member.past.is_some()) {
        return;
    }
    let remembered = members.iter().flat_map(|it| {
        [it.process.memory.epoch, it.disk.saved.epoch, it.disk.label.and_then(|label| label.epoch)]
    });
    let pending_configs = members.iter().flat_map(|member| member.process.pending_configs());
    let oldest = remembered.flatten().map(usize::from).chain(pending_configs).min().unwrap_or(0);
    for member in members {
        for (epoch, store) in member.stores.iter_mut().enumerate() {
            *store = if epoch >= oldest && *store == member.disk.store { 0 } else { GONE };
        }
        (member.disk.store, member.newest_store) = (0, 0);
    }
}
