//! Other ranks' stores in the same folder. If machines have changed places in a job, its results are in those.

use super::block;
use super::entries::{open_in, state_names};
use super::folder::Folder;
use super::foreign::is_foreign;
use super::glance::glance;
use super::job::{End, JobRecord};
use super::location::location_of;
use super::names::{self, JOB};
use super::{Applicant, lock, path, state};
use coscatter_base::{OtherStore, Rank};
use rustix::fs::{AtFlags, CWD, Dir, DirEntry, FileType, OFlags, StatxFlags, statat, statx};
use std::path::{Path, PathBuf};

/// In a folder that thousands of ranks share, each looks at only a few. The ranks of a machine are consecutive, and
/// look at different ones.
const MOST_LOOKED_AT: usize = 16;
/// The ranks of a machine may each have a disk of their own. So up to this many folders, a full search is not shared among them.
const MOST_UNSHARED: usize = 64;

/// Some stores beside `folder` that hold blocks. It writes nothing.
///
/// Only a store that `has_history` does without one whose disk hangs. Another might start from nothing beside it.
pub(super) fn look((folder, applicant): (&Folder, &Applicant), has_history: bool) -> Option<Vec<OtherStore>> {
    let (me, others) = folders_beside(folder)?;
    let step = others.len().div_ceil(MOST_LOOKED_AT).max(1);
    let chosen = others.iter().skip(me as usize % step).step_by(step).filter(|(rank, _)| *rank != me);
    Some(chosen.filter_map(|other| look_at((folder, applicant), other, has_history, true)).collect())
}

/// Whether `folder` is known to be the only rank's that is there.
pub(super) fn is_alone(folder: &Folder) -> bool {
    folders_beside(folder).is_some_and(|(_, all)| all.len() == 1)
}

/// The rank whose folder this is, and the folders of all ranks that are there, its own among them.
fn folders_beside(folder: &Folder) -> Option<(u32, Vec<(u32, PathBuf)>)> {
    let rank_of = |store: &Path| {
        let name = store.file_name()?.to_str()?;
        name.strip_prefix("rank-")?.parse().ok().filter(|rank: &u32| name == format!("rank-{rank}"))
    };
    let own = folder.path();
    let (me, root) = (rank_of(own)?, own.parent()?);
    let paths = std::fs::read_dir(root).ok()?.flatten().map(|entry| entry.path());
    let mut others = Vec::from_iter(paths.filter_map(|path| Some((rank_of(&path)?, path))));
    others.sort_unstable();
    Some((me, others))
}

/// See [`DiskRequest::FindStores`](coscatter_base::DiskRequest::FindStores). It writes nothing.
pub(super) fn find((folder, applicant): (&Folder, &Applicant), (part, parts): (u32, u32)) -> Vec<OtherStore> {
    let Some((me, others)) = folders_beside(folder) else { return Vec::new() };
    let is_mine =
        |(rank, _): &&(u32, PathBuf)| *rank != me && (others.len() <= MOST_UNSHARED || rank % parts == part);
    others
        .iter()
        .filter(is_mine)
        .filter_map(|other| look_at((folder, applicant), other, true, false))
        .collect()
}

fn look_at(
    (own, applicant): (&Folder, &Applicant),
    (rank, path): &(u32, PathBuf),
    may_give_up: bool,
    needs_block: bool,
) -> Option<OtherStore> {
    let (rank, store, is_temporary, device) =
        (Rank(*rank), path.clone(), own.is_temporary(), device_of(own.path()));
    let applicant = applicant.clone();
    let read = move || read(rank, &store, &applicant, is_temporary, needs_block);
    let is_apart = device.is_none() || device_of(path) != device;
    if may_give_up && is_apart { glance(path, read)? } else { read() }
}

/// None for a link. This asks no server.
fn device_of(store: &Path) -> Option<(u32, u32)> {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT | AtFlags::STATX_DONT_SYNC;
    let about = statx(CWD, store, flags, StatxFlags::TYPE).ok()?;
    FileType::from_raw_mode(about.stx_mode.into())
        .is_dir()
        .then_some((about.stx_dev_major, about.stx_dev_minor))
}

fn read(
    rank: Rank,
    store: &Path,
    applicant: &Applicant,
    is_temporary: bool,
    needs_block: bool,
) -> Option<OtherStore> {
    let directory = path::open(store, false).ok()?;
    let mut entries = Dir::read_from(&directory).ok()?.flatten();
    let block = entries.find(|entry| entry.file_name().to_str().is_ok_and(names::is_block));
    let block = block.and_then(|it| Some(it.file_name().to_str().ok()?.to_owned()));
    if needs_block && block.is_none() {
        return None;
    }
    let record = JobRecord::read(open_in(&directory, JOB, OFlags::RDONLY)).unwrap_or_default();
    // Its last process was killed between the close and the removal.
    if is_temporary && record.as_ref().is_some_and(|it| it.end == End::Discarded) {
        return None;
    }
    let (owner, path) = (record.map(|it| it.owner), store.display().to_string());
    let other_owner = owner.filter(|it| applicant.refusal(Some(it)).is_some()).map(|it| it.settings());
    let location = location_of(&directory).unwrap_or_default();
    let unreadable = OtherStore {
        location,
        rank,
        id: 0,
        other_owner,
        is_locked: false,
        saved: None,
        blocks: vec![],
        path,
    };
    let states = state_names(&directory).unwrap_or_default().into_iter().map(|name| name.to_string());
    let mut names = states.chain(block.clone());
    if names.any(|name| open_in(&directory, &name, OFlags::RDONLY).is_ok_and(is_foreign)) {
        return Some(unreadable);
    }
    let is_locked = lock::is_locked(&directory);
    match state::peek(&directory) {
        Some((id, saved)) => Some(OtherStore { id, is_locked, saved: Some(saved), ..unreadable }),
        // Its own rank has it, or a close has just removed it.
        None if is_locked || statat(&directory, block?, AtFlags::empty()).is_err() => None,
        None => Some(unreadable),
    }
}

/// Lists the blocks of a store that no process has.
pub(super) fn list_blocks(store: &mut OtherStore) -> Option<()> {
    let directory = path::open(Path::new(&store.path), false).ok().filter(|_| !store.is_locked)?;
    let peek = |entry: DirEntry| {
        let name = entry.file_name().to_str().ok().filter(|name| names::is_block(name))?;
        block::peek(open_in(&directory, name, OFlags::RDONLY).ok()?)
    };
    store.blocks.extend(Dir::read_from(&directory).ok()?.flatten().filter_map(peek));
    Some(())
}
