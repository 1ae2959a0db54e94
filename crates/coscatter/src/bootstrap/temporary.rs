//! Which folder a rank's store gets. A job never takes another run's history unasked.
//!
//! | the rank has | its folder |
//! |---|---|
//! | a store that the user named | `STORE/rank-R`, which is never removed. A copy of the launcher's folder keeps its `after-close-N` |
//! | a store in the launcher's temporary folder | the same, and `STORE/after-close-N/rank-R` once N worlds have closed there |
//! | the same, and fewer ranks than the launch | as above, in `STORE/size-N-by-rank-R`, since the other ranks have no part in its close |
//!
//! Under the launcher each world has a folder of its own, so that the next is safe from the store of a rank that was
//! killed between a close and the removal.

use crate::bootstrap::config::Config;
use crate::bootstrap::key::Key;
use crate::store::{self, Place};
use coscatter_os::standard_streams;
use rustix::fs::{CWD, FileType, Mode, RenameFlags, mknodat, renameat_with};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Component, Path, PathBuf};

/// The variable in which `coscatter run` names its temporary folder. A `close` removes a store in that folder.
///
/// It does not begin as a setting does, since older versions of the library refuse a setting that they don't know.
pub const TEMPORARY_STORE: &str = "TEMPORARY_COSCATTER_STORE";

/// The variable in which `coscatter run` gives the [`earlier_closes`] of that folder.
pub const EARLIER_CLOSES: &str = "EARLIER_CLOSES_OF_COSCATTER";

const AFTER_CLOSE: &str = "after-close-";
const BEFORE_CLOSE: &str = "before-close-";

/// Where a rank's store is.
#[derive(PartialEq)]
pub(crate) struct Site {
    pub place: Place,
    /// How many of the folders above the rank's own are the job's.
    pub depth: usize,
    /// Under the launcher: where the next world's stores will be.
    next_world: Option<PathBuf>,
    /// An empty folder that becomes that one, since a full disk may have no room for a new one at the close.
    spare: Option<PathBuf>,
    /// The files that this rank's close makes first. See [`witnesses`].
    witnesses: Vec<PathBuf>,
}

impl Site {
    pub fn choose(config: &Config, key: &Key) -> io::Result<Site> {
        let lone = |place, depth| Site { place, depth, next_world: None, spare: None, witnesses: Vec::new() };
        let store = config.store.as_ref().ok_or_else(|| io::Error::other("no store is named"))?;
        let is_named = names_store(config);
        // A copy of the launcher's folder has that subfolder too.
        let part = part_of_launch(config).map(|name| store.join(name)).filter(|it| !is_named || it.is_dir());
        let root = part.as_ref().unwrap_or(store);
        let closes = match count_closes(root) {
            // A shared folder may hide its names. If it can't be entered either, the store says so.
            Err(error)
                if is_named
                    && matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::NotADirectory) =>
            {
                0
            }
            closes => closes?,
        };
        let folder = world(root, closes).join(format!("rank-{}", config.rank));
        let top = config.temporary_folder.as_ref().filter(|_| !is_named).unwrap_or(store);
        let depth = folder.strip_prefix(top).map_or(0, |rest| rest.components().count());
        if is_named {
            return Ok(lone(Place::Given(folder), depth));
        }
        // A serial tool that is run again has no peers to meet, so with nothing to resume it can take no other world.
        let starts_afresh =
            || part.is_some() && config.size == 1 && !store::holds_unclosed_job(&world(root, closes));
        if let [launch, start] = &witnesses(config, key, root, closes)[..]
            && (launch.exists() || (closes > 0 && is_new(config, &world(root, closes))))
            && !start.exists()
            && !starts_afresh()
        {
            return Err(io::Error::other(
                "a world has closed here before this rank was restarted, so it can't be known which world it means to \
                 join. Give each world a subfolder of COSCATTER_STORE, and skip those that are finished",
            ));
        }
        Ok(Site {
            place: Place::Temporary(folder),
            depth,
            next_world: Some(world(root, closes + 1)),
            spare: Some(root.join(format!("{BEFORE_CLOSE}{}", closes + 1))),
            witnesses: witnesses(config, key, root, closes + 1),
        })
    }

    /// Takes the room that [`Site::note_close`] needs. If there is none, that tries again.
    pub fn prepare_close(&self) {
        let _ = self.spare.as_ref().map(fs::create_dir);
    }

    /// Whether a world has closed since this site was chosen. Ask with the store's lock held: until it lets go of
    /// that, the last world's close may still be waiting for the disk.
    pub fn is_outdated(&self, config: &Config, key: &Key) -> io::Result<bool> {
        Ok(self.next_world.is_some() && Site::choose(config, key)? != *self)
    }

    /// The job has closed. Call it before the store is removed.
    pub fn note_close(&self) {
        // A bare world has made no folder.
        let _ = self.next_world.as_deref().and_then(Path::parent).map(fs::create_dir_all);
        self.witnesses.iter().for_each(|witness| make_file(witness));
        // If this fails, the next world takes this one's folder, which is then empty unless a rank was killed.
        if let Some((spare, next)) = self.spare.as_ref().zip(self.next_world.as_ref())
            && (renameat_with(CWD, spare, CWD, next, RenameFlags::NOREPLACE).is_ok()
                || fs::create_dir(next).is_ok())
        {
            let _ = File::open(next.join("..")).and_then(|root| root.sync_all());
        }
    }
}

/// Empty files that say who made close number `closes`: this launch, and if the rank has been restarted, this start of it.
///
/// A restarted program begins with its first world, and would take its part in that for its part in a later one.
fn witnesses(config: &Config, key: &Key, root: &Path, closes: u64) -> Vec<PathBuf> {
    // A key that the user has named may serve many launches, or only one case of a launch.
    let ours = config.start.as_ref().filter(|it| it.place.is_some());
    let whose = ours.map_or_else(|| key.tag(&[b"close", b""]), |it| blake3::hash(it.launch.as_bytes()));
    let launch = format!("close-{closes}-by-{}", &whose.to_hex()[..16]);
    let start = (restarts(config) > 0).then(|| format!("{launch}-{}-{}", config.rank, restarts(config)));
    [Some(launch), start].into_iter().flatten().map(|name| root.join(name)).collect()
}

/// Digests of the worlds in a launcher's `folder` that follow a close, as it starts. Any other follows a close of its own.
///
/// A witness shows that too, but can be purged, or find no room. Gives nothing if the list is unsure or too long to pass on.
pub fn earlier_closes(folder: &Path) -> Option<String> {
    const MOST_WORLDS: usize = 1024;
    let (mut unseen, mut digests) = (vec![folder.to_owned()], Vec::new());
    while let Some(root) = unseen.pop() {
        let (worlds, inner): (Vec<_>, Vec<_>) =
            subfolders(&root).ok()?.into_iter().partition(|it| closes_before(it).is_some());
        digests.extend(worlds.iter().max_by_key(|it| closes_before(it)).and_then(|it| digest_in(folder, it)));
        unseen.extend(inner);
    }
    (digests.len() <= MOST_WORLDS).then(|| format!("[{}]", digests.join(" ")))
}

fn digest_in(folder: &Path, world: &Path) -> Option<String> {
    let rest = PathBuf::from_iter(world.strip_prefix(folder).ok()?.components());
    Some(blake3::hash(rest.as_os_str().as_encoded_bytes()).to_hex()[..16].to_owned())
}

/// Whether the launcher says that `world` was not there when it started.
fn is_new(config: &Config, world: &Path) -> bool {
    let Some(start) = &config.start else { return false };
    let digest = start.store.as_ref().and_then(|folder| digest_in(folder, world));
    start.earlier_closes.as_ref().zip(digest).is_some_and(|(earlier, digest)| !earlier.contains(&digest))
}

/// Only a restart by the launcher takes a rank's script back to its first world.
fn restarts(config: &Config) -> u32 {
    config.start.as_ref().and_then(|it| it.restarts).unwrap_or(config.restarts)
}

/// Whether the world has several ranks, and they are those that `coscatter run` has started.
pub(crate) fn is_whole_launch(config: &Config) -> bool {
    config.size > 1 && config.start.as_ref().is_some_and(|it| it.place == Some((config.rank, config.size)))
}

/// The subfolder for a world that only some ranks of the launch are in, as that of a serial tool.
fn part_of_launch(config: &Config) -> Option<String> {
    let (rank, size) = config.start.as_ref()?.place?;
    (config.size < size).then(|| format!("size-{}-by-rank-{rank}", config.size))
}

/// Makes an empty file, unless there is one. A close must be noted also with no descriptor to spare.
pub(crate) fn make_file(file: &Path) {
    if standard_streams::avoid(|| File::create_new(file)).is_err() {
        let _ = mknodat(CWD, file, FileType::RegularFile, Mode::from_raw_mode(0o666), 0);
    }
}

/// Whether the store is one that outlives a close.
pub(crate) fn names_store(config: &Config) -> bool {
    let launchers = config.temporary_folder.as_deref();
    config.store.as_deref().is_some_and(|store| !launchers.is_some_and(|folder| is_temporary(store, folder)))
}

/// Whether `store` really lies in `folder`, which is the [`TEMPORARY_STORE`].
pub fn is_temporary(store: &Path, folder: &Path) -> bool {
    let stays_inside = |rest: &Path| rest.components().all(|it| it != Component::ParentDir);
    store.strip_prefix(folder).is_ok_and(stays_inside)
        && !store.ancestors().take_while(|it| *it != folder).any(Path::is_symlink)
}

fn world(root: &Path, closes: u64) -> PathBuf {
    if closes == 0 { root.to_owned() } else { root.join(format!("{AFTER_CLOSE}{closes}")) }
}

fn closes_before(world: &Path) -> Option<u64> {
    world.file_name()?.to_str()?.strip_prefix(AFTER_CLOSE)?.parse::<u32>().ok().map(u64::from)
}

fn count_closes(root: &Path) -> io::Result<u64> {
    Ok(subfolders(root)?.iter().filter_map(|it| closes_before(it)).max().unwrap_or(0))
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
        let (Ok(closes), Ok(inner)) = (count_closes(&root), subfolders(&root)) else { return true };
        if store::holds_unclosed_job(&world(&root, closes)) {
            return true;
        }
        unseen.extend(inner.into_iter().filter(|it| closes_before(it).is_none()));
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_store_that_really_lies_in_the_launchers_folder_is_temporary() {
        let folder = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink("/", folder.path().join("link")).unwrap();
        let is_named = |store| {
            let mut config = Config::default();
            (config.store, config.temporary_folder) =
                (Some(folder.path().join(store)), Some(folder.path().into()));
            names_store(&config)
        };
        assert_eq!(["", "ocean/deep"].map(is_named), [false; 2]);
        assert_eq!(["/elsewhere", "../beside", "link", "link/ocean"].map(is_named), [true; 4]);
    }
}
