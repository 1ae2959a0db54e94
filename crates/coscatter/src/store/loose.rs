//! A launcher's own files in a store. As for a rank's, nothing is trusted that another user can have put there.

use super::entries::open_in;
use super::job::JobRecord;
use super::names::JOB;
use super::{path, state};
use coscatter_base::Rank;
use rustix::fs::{AtFlags, OFlags, renameat, unlinkat};
use std::io::{self, Write};
use std::path::Path;

/// The text of the file `name` in the folder `store`.
pub fn read_in_store(store: &Path, name: &str) -> io::Result<String> {
    io::read_to_string(open_in(&path::open(store, false)?, name, OFlags::RDONLY)?)
}

/// The history of which the folder of `rank` in `store` has a commit, if its state shows one.
///
/// # Errors
/// If that folder is there and not empty, but has no state that can be read.
pub fn history_in_store(store: &Path, rank: Rank) -> io::Result<Option<u64>> {
    let folder = store.join(format!("rank-{rank}"));
    match path::open(&folder, false).map(|it| state::peek(&it)) {
        Ok(Some((_, saved))) => Ok(coscatter_control::committed_history(&saved).map(|it| it.0)),
        Ok(None) if std::fs::read_dir(&folder)?.next().is_none() => Ok(None),
        Ok(None) => Err(io::ErrorKind::InvalidData.into()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error),
    }
}

/// The name of the world that the folder of `rank` in `store` belongs to, if it records one.
pub fn world_in_store(store: &Path, rank: Rank) -> Option<String> {
    let folder = path::open(&store.join(format!("rank-{rank}")), false).ok()?;
    JobRecord::read(open_in(&folder, JOB, OFlags::RDONLY)).ok()??.owner.world_as_given().map(str::to_owned)
}

/// Replaces the file `name` in the folder `store`, whole and durably. A new spare has no store yet, so this makes it.
pub fn write_in_store(store: &Path, name: &str, text: &str) -> io::Result<()> {
    let folder = path::open(store, true)?;
    let draft =
        format!(".tmp{:016x}", getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?);
    let mut file = open_in(&folder, &draft, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
    let written = file.write_all(text.as_bytes()).and_then(|()| file.sync_all());
    let placed = written.and_then(|()| Ok(renameat(&folder, &draft, &folder, name)?));
    placed.inspect_err(|_| _ = unlinkat(&folder, &draft, AtFlags::empty()))?;
    path::sync(&folder)
}
