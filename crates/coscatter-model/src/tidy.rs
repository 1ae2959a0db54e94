//! Clears what can never be looked at again, so that states that differ only there count as one.

use crate::bounds::Bounds;
use crate::state::{MAX_TERMS, Member, Seat, Stage, State};

pub(crate) fn tidy(state: &mut State, bounds: &Bounds) {
    if state.is_final(bounds) {
        forget_processes(state);
    }
    for epoch in 0..state.epochs().len() {
        if !state.is_served(epoch) && !can_decide(state, bounds, epoch) {
            (state.epochs[epoch].reigns, state.epochs[epoch].refused) = Default::default();
            state.members.iter_mut().for_each(|member| member.seats[epoch] = Seat::default());
        }
    }
    if state.restarts == bounds.restarts {
        state.old_disks = 0;
        for member in &mut state.members {
            (member.disk.saved, member.disk.label, member.past) = Default::default();
        }
    }
    rename_stores(state, bounds);
    for member in &mut state.members[..bounds.ranks] {
        // All that counts is whether its last yes is for a round that it has not heard of.
        member.last_yes = member.last_yes.map(|yes| if yes <= member.memory.heard.len() { 0 } else { yes });
    }
}

/// What is left is the ledgers, and the older incarnations that can still add to theirs.
fn forget_processes(state: &mut State) {
    for member in &mut state.members {
        let mut seats = member.seats;
        if state.stage == Stage::Serve {
            seats[usize::from(state.charters - 1)] = Seat::default();
        }
        *member = Member { seats, ..Member::default() };
    }
}

/// Whether the live seats can make a majority, alone or with what the others acknowledged in their time.
fn can_decide(state: &State, bounds: &Bounds, at: usize) -> bool {
    let seats = || state.members[..bounds.voters].iter().map(|member| &member.seats[at]);
    let (epoch, live) = (&state.epochs[at], seats().filter(|seat| seat.live).count());
    let is_within_reach = |term: usize, index: u8| {
        seats().filter(|seat| seat.live || seat.acked[term] >= index).count() >= bounds.majority()
            && !epoch.decided.starts_with(epoch.reigns[term].first(index).ledger)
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
    let remembered = members
        .iter()
        .flat_map(|it| [it.memory.epoch, it.disk.saved.epoch, it.disk.label.and_then(|label| label.epoch)]);
    let oldest = remembered.flatten().min().unwrap_or(0).into();
    for member in members {
        for (epoch, store) in member.stores.iter_mut().enumerate() {
            *store = if epoch >= oldest && *store == member.disk.store { 0 } else { GONE };
        }
        (member.disk.store, member.newest_store) = (0, 0);
    }
}
