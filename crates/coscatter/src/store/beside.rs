//! Other ranks' stores in the same folder. If machines have changed places in a job, its results are in those.

use super::block;
use super::folder::{Folder, open_in};
use super::format::is_foreign;
use super::job::{End, JobRecord, name_digest};
use super::names::{self, JOB, STATE};
use super::path;
use super::state::StateFile;
use coscatter_core::model::{OtherStore, Rank};
use rustix::fs::{Dir, DirEntry, OFlags};
use std::fs::TryLockError;
use std::path::Path;

/// In a folder that thousands of ranks share, each looks at only a few. The ranks of a machine are consecutive, and
/// look at different ones.
const MOST_LOOKED_AT: usize = 16;

/// Gives the name of any rank's folder in this job. It ends in `rank-R`.
pub(crate) type FolderName = Box<dyn Fn(u32) -> String + Send>;

/// Some stores beside `folder` that hold blocks. It writes nothing.
pub(super) fn look(folder: &Folder, name_of: &FolderName) -> Option<Vec<OtherStore>> {
    let rank_of = |store: &Path| {
        let name = store.file_name()?.to_str()?;
        name.rsplit_once("rank-")?.1.parse().ok().filter(|&rank| name == name_of(rank))
    };
    let own = folder.path();
    let (me, root) = (rank_of(own)?, own.parent()?);
    let paths = std::fs::read_dir(root).ok()?.flatten().map(|entry| entry.path());
    let mut others = Vec::from_iter(paths.filter_map(|path| Some((rank_of(&path)?, path))));
    others.sort_unstable();
    let step = others.len().div_ceil(MOST_LOOKED_AT).max(1);
    let chosen = others.iter().skip(me as usize % step).step_by(step).filter(|(rank, _)| *rank != me);
    Some(chosen.filter_map(|(rank, path)| read(Rank(*rank), path, folder.is_temporary())).collect())
}

fn read(rank: Rank, store: &Path, is_temporary: bool) -> Option<OtherStore> {
    let directory = path::open(store, false).ok()?;
    let mut entries = Dir::read_from(&directory).ok()?.flatten();
    let block = entries.find(|entry| entry.file_name().to_str().is_ok_and(names::is_block))?;
    let open = |name| open_in(&directory, name, OFlags::RDONLY);
    let record = JobRecord::read(open(JOB)).ok()?;
    // Its last process was killed between the close and the removal.
    if is_temporary && record.as_ref().is_some_and(|it| it.end == End::Discarded) {
        return None;
    }
    let (job, path) = (record.map(|it| name_digest(&it.name)), store.display().to_string());
    if [STATE, block.file_name().to_str().ok()?].into_iter().any(|name| open(name).is_ok_and(is_foreign)) {
        return Some(OtherStore { rank, id: 0, job, is_locked: false, saved: None, blocks: vec![], path });
    }
    let state = open(STATE).ok()?;
    // A rank that is starting on it tries again.
    let is_locked =
        state.try_lock_shared().and_then(|()| state.unlock().map_err(TryLockError::Error)).is_err();
    let (id, saved) = StateFile::peek(state)?;
    Some(OtherStore { rank, id, job, is_locked, saved: Some(saved), blocks: vec![], path })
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
