//! Which folder a rank's store gets. A store that the user named is `STORE/rank-R`, and is never removed.
//!
//! The default store of `coscatter run` serves all the worlds of a launch, and each has a folder of its own in it:
//!
//! | the world | its ranks' stores are in |
//! |---|---|
//! | the launcher's job's, without a name | `STORE` |
//! | one of that job with a name | `STORE/world-DIGEST-0` |
//! | one of another job, such as a serial tool's | `STORE/job-ID-RANK`, laid out likewise |
//!
//! Once a world has closed N times in its folder, it has the subfolder `after-close-N`. So a store is out of date that a
//! rank was killed before it could remove. A copy that the user names keeps this layout. So do the folders of earlier releases,
//! which had their first world in `STORE` under any name.

use crate::bootstrap::config::Config;
use crate::bootstrap::world_id::{Joining, Origin, digest};
use crate::store::{self, MAIN_WORLD, Place};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

const AFTER_CLOSE: &str = "after-close-";

/// Where a rank's store is.
pub(crate) struct StoreFolder {
    pub place: Place,
    /// The folders above the rank's own that are the job's.
    pub in_use: Vec<PathBuf>,
    /// How often the world has closed here.
    pub closes: u32,
    /// The folder that a close makes, if it removes the stores.
    pub after_close: Option<PathBuf>,
}

impl StoreFolder {
    pub fn choose(config: &Config, joining: &Joining) -> io::Result<StoreFolder> {
        let store = config.store.as_deref().ok_or_else(|| io::Error::other("no store is named"))?;
        let default = config.launchers_folder();
        let root = if default.is_some() && joining.origin == Origin::New {
            store.join(format!("job-{}-{}", joining.job, config.start.as_ref().map_or(0, |it| it.rank)))
        } else {
            store.to_owned()
        };
        let own = root.join(subfolder(&joining.world));
        let needs_own = default.is_some()
            && joining.world != MAIN_WORLD
            && !store::has_world(&after_closes(&root, count_closes(&root)), &joining.world);
        let root = if needs_own || own.is_dir() { own } else { root };
        let closes = count_closes(&root);
        let folder = after_closes(&root, closes);
        let depth =
            folder.strip_prefix(default.unwrap_or(store)).map_or(0, |rest| rest.components().count() + 1);
        let place = if default.is_some() { Place::Temporary } else { Place::Given };
        Ok(StoreFolder {
            place: place(folder.join(format!("rank-{}", config.rank))),
            in_use: Vec::from_iter((1..=depth).map(|up| "../".repeat(up).into())),
            closes,
            after_close: default.map(|_| after_closes(&root, closes.saturating_add(1))),
        })
    }
}

/// It is part of the stored format: the digest is of a list of one word, and a list of one absent path.
fn subfolder(world: &str) -> String {
    format!("world-{:016x}-0", digest(&(vec![world], vec![None::<&str>])))
}

fn after_closes(root: &Path, closes: u32) -> PathBuf {
    if closes == 0 { root.to_owned() } else { root.join(format!("{AFTER_CLOSE}{closes}")) }
}

fn closes_before(folder: &Path) -> Option<u32> {
    folder.file_name()?.to_str()?.strip_prefix(AFTER_CLOSE)?.parse().ok()
}

/// A shared folder may hide its names. If it can't be entered either, the store says so.
fn count_closes(root: &Path) -> u32 {
    subfolders(root).unwrap_or_default().iter().filter_map(|it| closes_before(it)).max().unwrap_or(0)
}

fn subfolders(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?.collect::<io::Result<Vec<_>>>()?,
    };
    let may_be_folder = |entry: &&fs::DirEntry| entry.file_type().map_or(true, |kind| kind.is_dir());
    Ok(entries.iter().filter(may_be_folder).map(fs::DirEntry::path).collect())
}

/// Whether any stores in `folder`, at any depth, are worth resuming from: they may hold a committed round, and their
/// job did not close. Ask once its ranks have ended.
///
/// One machine cannot always know whether the last round committed, so any whole block counts. So does an error.
pub fn holds_unclosed_job(folder: &Path) -> bool {
    let mut unseen = vec![folder.to_owned()];
    while let Some(root) = unseen.pop() {
        match subfolders(&root) {
            Ok(inner) if !store::holds_unclosed_job(&after_closes(&root, count_closes(&root))) => {
                unseen.extend(inner.into_iter().filter(|it| closes_before(it).is_none()))
            }
            _ => return true,
        }
    }
    false
}

#[test]
fn a_worlds_folder_has_the_same_name_in_every_build() {
    let hash = blake3::hash(b"\x01\x03d\xc3\xa9\x01\x00");
    let digest = u64::from_le_bytes(*hash.as_bytes().first_chunk().unwrap());
    assert_eq!(subfolder("dé"), format!("world-{digest:016x}-0"));
}
