//! A program that is started on snapshots of the job's disks, as to test them. Nothing tells it from a restart of the job.
//!
//! It founds an epoch apart from the job, and commits nothing. One of its disks can later come back as an old one. Only
//! then does that epoch get a place in the state, where it counts as never started: its callers are not the job's.

use crate::bounds::Bounds;
use crate::state::{Disk, Epoch, Past, Process, State};
use crate::{real, recovery};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Start {
    /// The rank whose snapshot is kept.
    pub rank: usize,
    /// Whether the other ranks start on empty disks, or on snapshots too.
    pub is_alone: bool,
    /// Whether a first start was killed after its promise, so that the epoch has a greater number.
    pub is_second: bool,
}

pub(crate) fn starts(rank: usize) -> impl Iterator<Item = Start> {
    [(false, false), (false, true), (true, false), (true, true)]
        .into_iter()
        .map(move |(is_alone, is_second)| Start { rank, is_alone, is_second })
}

pub(crate) fn start(state: &mut State, bounds: &Bounds, Start { rank, is_alone, is_second }: Start) {
    let mut apart = *state;
    for (other, member) in apart.members[..bounds.ranks].iter_mut().enumerate() {
        if is_alone && other != rank {
            member.disk = Disk { store: u8::MAX, ..Disk::default() };
        }
        member.process = Process { memory: real::boot(state, bounds, &member.disk), ..Process::default() };
    }
    let number = real::next_number(&apart, bounds) + u8::from(is_second);
    recovery::draft(&mut apart, number);
    // With no parent it would be another job.
    let Some(epoch) = real::adopt(&apart, bounds, 0).ok().filter(|it| it.parent.is_some()) else { return };
    for (member, copy) in state.members.iter_mut().zip(&apart.members) {
        member.snapshot_store = copy.disk.store;
    }
    state.members[rank].past = Some(Past::Started(apart.members[rank].disk, epoch));
    state.old_disks += 1;
}

/// Gives `epoch` its place, and `disk` as the program has left it.
pub(crate) fn bring_back(state: &mut State, bounds: &Bounds, disk: Disk, epoch: Epoch) -> Disk {
    let at = recovery::draft(state, epoch.number);
    state.epochs[at] = epoch;
    state.epoch_configs += 1;
    for member in &mut state.members {
        member.stores[at] = std::mem::take(&mut member.snapshot_store);
    }
    Disk { saved: real::install(state, bounds, real::boot(state, bounds, &disk), at as u8), ..disk }
}
