//! Whether a store is the one that its last process had, and which job it belongs to.
//!
//! A copy has a voter's log, but not its lock, so the process that has the original may still vote. It counts as a lost
//! voter. Only `coscatter store restore` makes voters of copies, and it puts them on a *timeline* of their own, as a
//! restore does in PostgreSQL. What the originals go on to decide is then another job's.
//!
//! Invariant: no epoch is founded among stores of two timelines.

use super::{Epoch, RecoveryState};
use coscatter_base::{EpochId, Location, MemberInfo, Rank, Stop};
use serde::{Deserialize, Serialize};

/// How far a process can rule out that the one which stored its last epoch still serves that. The surest comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Fence {
    /// It is that process, or holds its lock.
    #[default]
    Holds,
    /// It has the same folder on another machine. That may be a snapshot, or have a lock for each machine.
    Moved,
    /// It has a copy of the folder.
    Copied,
}

impl Fence {
    /// That of a process which has a store `here`, against one which had it `there`.
    pub fn between(here: &Location, there: &Location) -> Fence {
        let is_reborn = here.born.zip(there.born).is_some_and(|(ours, theirs)| ours != theirs);
        if here.inode != there.inode || is_reborn {
            Fence::Copied
        } else if here.has_lock_of(there) {
            Fence::Holds
        } else if here.has_kernel_of(there) && here.path != there.path {
            // A volume that is mounted again can get another device, but a snapshot beside its original has another path too.
            Fence::Copied
        } else if here.machine == there.machine {
            Fence::Holds
        } else {
            Fence::Moved
        }
    }
}

/// A digest of the name under which a job was last restored. The default is that of one which never was.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timeline(pub u64);

/// What sets the name under which a store votes apart from its id.
///
/// A copy has its original's id. It takes another name with the first epoch that it stores, or both would count as that voter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Alias(u64);

impl Alias {
    /// The name of the store with this `id`.
    pub fn name(self, id: u64) -> u64 {
        id ^ self.0
    }

    /// That of a store with this `fence`, once it has stored `epoch`.
    pub fn after(self, fence: Fence, epoch: EpochId) -> Alias {
        if fence == Fence::Copied { Alias(epoch.0) } else { self }
    }

    /// That of the store with this `id`, if its `rank` votes in `epoch`.
    pub fn of_voter(epoch: &Epoch, rank: Rank, id: u64) -> Option<Alias> {
        epoch.voters.iter().find(|(voter, _)| *voter == rank).map(|(_, name)| Alias(name ^ id))
    }
}

/// What a store knows of having been copied, moved or restored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin {
    /// Against the process that stored its last epoch.
    pub fence: Fence,
    /// A store that has saved nothing has none. It takes the job's with each promise, and is held to it once it has an epoch.
    pub timeline: Option<Timeline>,
    /// The epoch that it had when it was last restored, or found copied or moved.
    pub moved_in: Option<EpochId>,
}

impl Origin {
    /// `epoch` with only the ancestors that this store has had to itself. Its original may still serve an earlier one.
    pub fn since_move(&self, mut epoch: Epoch) -> Epoch {
        let shared = epoch.ancestors.iter().position(|it| Some(it.id) == self.moved_in);
        epoch.ancestors.truncate(shared.unwrap_or(usize::MAX));
        epoch
    }
}

impl RecoveryState {
    /// The recovery state of a `rank` whose store has this `alias`.
    pub fn known_as(mut self, rank: Rank, alias: Alias) -> RecoveryState {
        self.aliases.extend((alias != Alias::default()).then_some((rank, alias)));
        self
    }

    fn alias(&self, rank: Rank) -> Alias {
        self.aliases.iter().find(|(it, _)| *it == rank).map(|(_, alias)| *alias).unwrap_or_default()
    }

    /// The name under which the store of `rank` has voted so far. A copy still has its original's.
    pub(super) fn store_name(&self, holders: &[MemberInfo], rank: Rank) -> Option<u64> {
        Some(self.alias(rank).name(holders.get(rank.index())?.store))
    }

    /// The name under which the store of this `member` votes in the `next` epoch.
    pub fn next_store_name(&self, member: &MemberInfo, next: EpochId) -> u64 {
        let account = self.accounts.iter().find(|(_, ranks)| ranks.contains(&member.rank));
        let fence = account.map(|(it, _)| it.origin.fence).unwrap_or_default();
        self.alias(member.rank).after(fence, next).name(member.store)
    }

    /// Whether a store with the id of that of `rank` is its copy or its original, and has gone on in its place or beside it.
    pub fn is_behind_copy(&self, rank: Rank, (alias, promised): (Alias, u64)) -> bool {
        alias != self.alias(rank) && self.ranks(|it| it.promised <= promised).contains(&rank)
    }

    /// From the recovery state of *all* ranks: the job's timeline. It is that of most running processes, or else of most stores.
    pub fn timeline(&self) -> Timeline {
        let support = |&timeline: &Timeline| {
            let running = self.count(|it| it.origin.timeline == Some(timeline) && it.running.is_some());
            (running, self.count(|it| it.origin.timeline == Some(timeline)), std::cmp::Reverse(timeline))
        };
        self.accounts.iter().filter_map(|(it, _)| it.origin.timeline).max_by_key(support).unwrap_or_default()
    }

    /// The ranks whose stores are of another timeline than the job's, and why they stop.
    pub(super) fn other_timelines(&self) -> Option<(Vec<Rank>, Stop)> {
        let timeline = self.timeline();
        let ranks = self.ranks(|it| it.origin.timeline.is_some_and(|its| its != timeline));
        let others = || self.ranks(|it| it.origin.timeline == Some(timeline));
        (!ranks.is_empty()).then(|| (ranks.clone(), Stop::Mixed { ranks, others: others() }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ORIGINAL: Location =
        Location { machine: 1, boot: Some(1), device: 1, inode: 1, born: Some(1), path: 1 };
    const REBOOTED: Location = Location { boot: Some(2), device: 2, ..ORIGINAL };

    fn check(locations: &[Location], fence: Fence) {
        locations.iter().for_each(|here| assert_eq!(Fence::between(here, &ORIGINAL), fence, "{here:?}"));
    }

    #[test]
    fn a_folder_stays_the_original_if_it_is_renamed_mounted_again_or_seen_from_a_container() {
        let (renamed, mounted) = (Location { path: 2, ..ORIGINAL }, Location { device: 2, ..ORIGINAL });
        let in_a_container = Location { machine: 2, path: 2, ..ORIGINAL };
        let with_no_birth = Location { born: None, boot: None, ..ORIGINAL };
        check(&[ORIGINAL, renamed, mounted, in_a_container, with_no_birth], Fence::Holds);
        check(&[REBOOTED, Location { path: 2, ..REBOOTED }], Fence::Holds);
    }

    #[test]
    fn the_same_folder_on_another_machine_has_moved() {
        check(
            &[Location { machine: 2, ..REBOOTED }, Location { machine: 2, path: 2, ..REBOOTED }],
            Fence::Moved,
        );
    }

    #[test]
    fn a_copy_has_another_inode_or_another_birth_and_a_snapshot_beside_its_original_another_device() {
        let (copy, in_a_freed_inode) =
            (Location { inode: 2, ..ORIGINAL }, Location { born: Some(2), ..ORIGINAL });
        let snapshot = Location { device: 2, path: 2, ..ORIGINAL };
        check(
            &[copy, in_a_freed_inode, snapshot, Location { inode: 2, machine: 2, ..REBOOTED }],
            Fence::Copied,
        );
    }
}
