//! Makes copies of stores a job of its own: `coscatter store restore`.
//!
//! Each store takes one ordinary save of its state, which is atomic, and blocks are only synced. So a restore that is
//! killed leaves each store as it was or restored, and is simply repeated. A job refuses to start on a mix of the two.

use super::folder::{Folder, Place};
use super::job::{is_store, name_digest};
use super::location::locate;
use super::quarantine::Quarantine;
use super::state::StateFile;
use super::{entries, foreign, names, path};
use crate::error::{Error, Result};
use coscatter_control::history::state::Timeline;
use coscatter_control::{RestoreError, restored_state};
use rustix::fs::OFlags;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// How the folders begin in which `coscatter run` keeps the stores of further worlds.
const WORLDS: [&str; 4] = ["after-close-", "job-", "size-", "world-"];

/// What [`restore_stores`] has done with one rank's store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Restored {
    /// It is now a store of the job of that name.
    Now,
    /// It was so already.
    Already,
    /// It has no intact state, so it belongs to no job and is left as it is. Its rank still uses its blocks.
    WithoutState,
}

/// Makes the stores in `folders` those of a job of its own, as `coscatter store restore FOLDERS --as NAME` does.
///
/// A job does not start on copies of its stores until this has been done to the stores of all its ranks, with one `name`
/// that is new to the job. Each folder is a job's [`Config::store`](crate::Config::store), or one `rank-R` in that. No
/// result changes, nor does the job's [`Config::job`](crate::Config::job). It can be killed and repeated.
///
/// # Errors
///
/// If a folder has no store, or a store is in use, cannot be read, or is a copy of one that has that name. Nothing has
/// then been changed. After an error in writing, some stores may have been restored.
pub fn restore_stores(folders: &[impl AsRef<Path>], name: &str) -> Result<Vec<(PathBuf, Restored)>> {
    if name.trim().is_empty() {
        return Err(Error::Usage("a restored job needs a name that is not empty".into()));
    }
    let failure = |path: &Path, error: &dyn std::fmt::Display| {
        Error::from_io(format!("restoring {}", path.display()), error)
    };
    let (timeline, mut stores, mut ids) = (Timeline(name_digest(name)), Vec::new(), BTreeMap::new());
    for folder in folders.iter().map(AsRef::as_ref) {
        // A link that is named is followed, whatever its target is called.
        let find = |path: PathBuf| if is_store(folder) { Ok(vec![path]) } else { stores_in(&path) };
        let found = fs::canonicalize(folder).and_then(find).map_err(|error| failure(folder, &error))?;
        if found.is_empty() {
            return Err(failure(
                folder,
                &"it is no rank's store, and has none, which would be a folder `rank-R`",
            ));
        }
        stores.extend(found);
    }
    stores.sort();
    stores.dedup();
    // All are tried before any is changed. Thousands cannot stay open meanwhile.
    for path in &stores {
        let id = Opened::at(path, timeline).map_err(|error| failure(path, &error))?.id;
        if let Some(twin) = id.and_then(|id| ids.insert(id, path)) {
            return Err(failure(
                path,
                &format!("it and {} are copies of one store; name only one", twin.display()),
            ));
        }
    }
    if let (Some(folder), true) = (folders.first(), ids.is_empty()) {
        return Err(failure(folder.as_ref(), &"no store has a saved state, so there is no job to restore"));
    }
    let restore = |path: PathBuf| match sync_files(&path).and_then(|()| Opened::at(&path, timeline)?.save()) {
        Ok(restored) => Ok((path, restored)),
        Err(error) => Err(failure(&path, &error)),
    };
    stores.into_iter().map(restore).collect()
}

/// `cp` and `mv` sync nothing, and the originals may be gone.
fn sync_files(store: &Path) -> io::Result<()> {
    let directory = fs::File::open(store)?;
    for name in entries::names(&directory)?.iter().filter(|name| names::is_in_use(name)) {
        entries::open_in(&directory, name, OFlags::RDONLY)?.sync_all()?;
    }
    path::sync(&directory)
}

fn stores_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    if is_store(folder) {
        return Ok(vec![folder.to_owned()]);
    }
    let mut stores = Vec::new();
    for entry in fs::read_dir(folder)? {
        let (path, name) = entry.map(|it| (it.path(), it.file_name()))?;
        let is_world = WORLDS.iter().any(|it| name.to_string_lossy().starts_with(it)) && path.is_dir();
        match is_world || is_store(&path) {
            // In a copy it would still lead to the original.
            true if path.is_symlink() => {
                let (link, advice) =
                    (name.display(), "if it leads to a store that is meant, name each store by itself");
                return Err(io::Error::other(format!("`{link}` is a symbolic link; {advice}")));
            }
            true => stores.extend(stores_in(&path)?),
            false => {}
        }
    }
    Ok(stores)
}

/// A store that has been read, and not changed.
struct Opened {
    /// Unless it has no state.
    id: Option<u64>,
    /// With the state to save, unless it needs none.
    change: Option<(Folder, StateFile, Vec<u8>)>,
}

impl Opened {
    fn at(path: &Path, timeline: Timeline) -> io::Result<Opened> {
        const STATELESS: Opened = Opened { id: None, change: None };
        if !fs::read_dir(path)?.flatten().any(|it| names::is_state(&it.file_name().to_string_lossy())) {
            return Ok(STATELESS);
        }
        let mut folder = Folder::lock(Place::Given(path.to_owned()))?;
        let opened = foreign::check(folder.directory()).and_then(|()| StateFile::open(&folder, 0));
        let (mut state, saved) = opened.inspect_err(|_| folder.leave_untouched())?;
        let here = locate(&folder, &mut state, saved.as_deref())?;
        let (id, restored) = (state.id(), saved.map(|saved| restored_state(&saved, here, timeline)));
        if let Some(Ok(Some(restored))) = restored {
            return Ok(Opened { id: Some(id), change: Some((folder, state, restored)) });
        }
        folder.leave_untouched();
        match restored {
            None => Ok(STATELESS),
            // An earlier restore may have been killed before its sync.
            Some(Ok(_)) => state.sync().map(|()| Opened { id: Some(id), change: None }),
            Some(Err(RestoreError::Unreadable)) => {
                Err(io::Error::other("this version cannot read its saved state"))
            }
            Some(Err(RestoreError::NameInUse)) => Err(io::Error::other(
                "it is a copy of a store that was restored under this very name, and would pass for that; give a new name",
            )),
        }
    }

    fn save(self) -> io::Result<Restored> {
        let Some((mut folder, mut state, restored)) = self.change else {
            return Ok(if self.id.is_some() { Restored::Already } else { Restored::WithoutState });
        };
        let mut quarantine = Quarantine::open(&folder, 0)?;
        state.take_over(&mut folder, &mut quarantine)?;
        state.mend(&mut folder)?;
        state.save(&mut folder, &restored).map(|()| Restored::Now)
    }
}
