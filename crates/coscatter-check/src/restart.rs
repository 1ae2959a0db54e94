//! Restarts, and the disks that ranks come back with.
//!
//! A process that is replaced without its lock being taken may only have been paused. So it stays in its
//! epoch for ever, and in each pending config that it has promised: it votes for everything, and takes in any entry.
//! One that died just does none of that.

use crate::bounds::{Bounds, Flaw};
use crate::state::{Disk, Member, Past, Process, Stage, State};
use crate::{real, snapshot};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum With {
    IntactDisk,
    /// Intact, but its last block has been removed, or was never whole.
    NoLabel,
    EmptyDisk,
    /// The saved state is unreadable, so the store has a new name. The blocks are still there.
    DamagedState,
    /// An empty disk, and the paused process will come back as this rank later.
    EmptyDiskForNow,
    /// The backup, or the paused process.
    ThePast,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// Copies a disk. This can happen at any moment, so an old disk is any earlier one.
    Backup {
        rank: usize,
    },
    StartOnSnapshots(snapshot::Start),
    Restart {
        rank: usize,
        with: With,
    },
    /// All ranks restart on intact disks, for the price of one restart.
    PowerLoss,
    /// A process takes a new name, and so leaves its epoch and its pending configs. To the job, that is a restart.
    Rename {
        rank: usize,
    },
    /// Rank 0 tires of waiting for the old log. This too counts as a restart, or it could go on for ever.
    CallAgain,
}

pub(crate) fn steps(state: &State, bounds: &Bounds, offer: &mut impl FnMut(Step)) {
    if state.restarts == bounds.restarts || state.is_final(bounds) {
        return;
    }
    if !bounds.bare {
        offer(Step::PowerLoss);
    }
    if bounds.renames && state.stage == Stage::HandOver {
        offer(Step::CallAgain);
    }
    for (rank, member) in state.members[..bounds.ranks].iter().enumerate() {
        let may_go_bad = state.may_go_bad(bounds, rank);
        let may_return = state.old_disks < bounds.old_disks && member.past.is_none();
        let may_sleep = may_return && !bounds.snapshots;
        let has_label = member.disk.label.is_some();
        if may_return && bounds.backups {
            offer(Step::Backup { rank });
        }
        if may_return && bounds.snapshots {
            snapshot::starts(rank).for_each(|start| offer(Step::StartOnSnapshots(start)));
        }
        if bounds.renames {
            offer(Step::Rename { rank });
        }
        let ways = [
            (With::IntactDisk, !bounds.bare),
            (With::NoLabel, has_label),
            (With::EmptyDisk, may_go_bad),
            (With::DamagedState, may_go_bad && has_label),
            (With::EmptyDiskForNow, may_go_bad && may_sleep && member.process.last_yes.is_some()),
            (With::ThePast, may_go_bad && member.past.is_some()),
        ];
        ways.iter()
            .filter(|(_, is_possible)| *is_possible)
            .for_each(|&(with, _)| offer(Step::Restart { rank, with }));
    }
}

pub(crate) fn take(state: &mut State, bounds: &Bounds, step: Step) {
    match step {
        Step::Backup { rank } => {
            state.members[rank].past = Some(Past::Backup(state.members[rank].disk));
            return state.old_disks += 1;
        }
        Step::StartOnSnapshots(start) => return snapshot::start(state, bounds, start),
        Step::Restart { rank, with } => restart(state, bounds, rank, with),
        Step::PowerLoss => (0..bounds.ranks).for_each(|rank| restart(state, bounds, rank, With::IntactDisk)),
        Step::Rename { rank } => {
            state.members[rank].leave();
            state.members[rank].process.pending_configs = 0;
        }
        Step::CallAgain => {}
    }
    state.restarts += 1;
    state.enter(if bounds.always_seals { Stage::Seal } else { Stage::MembershipCheck });
}

fn restart(state: &mut State, bounds: &Bounds, rank: usize, with: With) {
    if let (With::ThePast, Some(Past::Started(disk, epoch))) = (with, state.members[rank].past) {
        state.members[rank].past = Some(Past::Backup(snapshot::bring_back(state, bounds, disk, epoch)));
    }
    let mut member = state.members[rank];
    let keeps_lock = matches!(with, With::IntactDisk | With::NoLabel);
    member.bad = member.counts_as_bad(bounds) || !keeps_lock;
    for epoch in member.process.served().into_iter().chain(member.process.pending_configs()) {
        let voter_index = &mut member.voter_indexs[epoch];
        // A sleeper does nothing before it is back, so that its memory stays true.
        voter_index.live = !keeps_lock && with != With::EmptyDiskForNow;
        voter_index.yes |= if voter_index.live { u8::MAX } else { 0 };
    }
    let mut woken = None;
    match with {
        With::IntactDisk => {}
        With::NoLabel => member.disk.label = None,
        With::EmptyDisk => member.disk = new_store(&mut member),
        With::DamagedState => member.disk = Disk { label: member.disk.label, ..new_store(&mut member) },
        With::EmptyDiskForNow => {
            member.past = Some(Past::Sleeper(member.disk, member.process));
            member.disk = new_store(&mut member);
            state.old_disks += 1;
        }
        With::ThePast => match member.past.take() {
            Some(Past::Backup(disk)) => member.disk = disk,
            Some(Past::Sleeper(disk, process)) => (member.disk, woken) = (disk, Some(process)),
            Some(Past::Started(..)) | None => unreachable!("offered only to a rank with a past"),
        },
    }
    let boot = || Process { memory: real::boot(state, bounds, &member.disk), ..Process::default() };
    member.process = woken.unwrap_or_else(boot);
    member.process.served().into_iter().for_each(|epoch| member.voter_indexs[epoch].live = true);
    state.members[rank] = member;
}

/// A recovery is complete at the earliest when all who had a bad disk have joined the last epoch.
pub(crate) fn note_recovery(state: &mut State, bounds: &Bounds) {
    if state.stage != Stage::Serve {
        return;
    }
    let has_joined = |process: &Process| {
        process.served() == Some(state.last_epoch())
            && (!process.unsaved.epoch_config || bounds.has(Flaw::EarlyJoin))
    };
    if state.members.iter().all(|member| !member.bad || has_joined(&member.process)) {
        state.members.iter_mut().for_each(|member| member.bad = false);
    }
}

fn new_store(member: &mut Member) -> Disk {
    member.newest_store += 1;
    Disk { store: member.newest_store, ..Disk::default() }
}
