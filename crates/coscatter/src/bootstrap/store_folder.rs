//! Which folder a rank's store gets. A store that the user named is `STORE/rank-R`, and is never removed.
//!
//! The default store of `coscatter run` serves all the worlds of a launch, and each has a folder of its own in it:
//!
//! | the world | its ranks' stores are in |
//! |---|---|
//! | the first | `STORE` |
//! | one that follows N closes | `STORE/after-close-N`, so it is safe from a rank that was killed before it removed its store |
//! | one that finds another world of its launch in that folder | `STORE/world-NAME-COUNT`, laid out likewise |
//! | one with fewer ranks than the launch | `STORE/size-N-by-rank-R`, laid out likewise, since the other ranks have no part in its close |
//!
//! In a later launch, a world gets the open folder if it has had it before, with that name and count. A world
//! that has closed there gets a subfolder, and any other is refused until the user says which it is.
//! A copy that the user names keeps this layout.

use crate::bootstrap::config::Config;
use crate::bootstrap::key::Key;
use crate::bootstrap::world_id::Joining;
use crate::os::private;
use crate::store::{self, Place};
use rustix::fs::{CWD, FileType, Mode, RenameFlags, mknodat, renameat_with};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

const AFTER_CLOSE: &str = "after-close-";
const BEFORE_CLOSE: &str = "before-close-";
/// With a world's name and count, an empty file in each folder that the world has had.
const USED_BY: &str = "used-by-";

const UNKNOWN_WORLD: &str = "a world has closed here before this rank was restarted, so it can't be known which \
    world it means to join. Give each world a subfolder of COSCATTER_STORE, and skip those that are finished";
const OTHER_WORLD: &str = "it has the results of a world with another name or count, which this rank may mean to \
    resume. To resume it, give it the same COSCATTER_WORLD at each start, skip the worlds that are finished, and raise \
    COSCATTER_RESTARTS if one process joins it again. For a new world, give a subfolder of COSCATTER_STORE";

/// Where a rank's store is.
pub(crate) struct StoreFolder {
    pub place: Place,
    /// The folders above the rank's own that are the job's, and the launch's link, as seen from its own.
    pub in_use: Vec<String>,
    /// Unless the user has named the store.
    series: Option<Series>,
}

impl StoreFolder {
    pub fn choose(config: &Config, key: &Key, joining: &Joining) -> io::Result<StoreFolder> {
        let world = &joining.folder();
        let store = config.store.as_deref().ok_or_else(|| io::Error::other("no store is named"))?;
        let (own, part) = (format!("rank-{}", config.rank), part_of_launch(config).map(|it| store.join(it)));
        // A communicator that has shrunk, or that 0.2 ran, has its results in the store itself.
        let is_in_store = |it: PathBuf| it.join(used_by(world)).exists();
        let part = part.filter(|it| {
            it.is_dir() || !config.is_introduced || !open_worlds(store).into_iter().any(is_in_store)
        });
        let Some(top) = config.launchers_folder() else {
            let folder = named_folder(part.as_deref().filter(|it| it.is_dir()).unwrap_or(store), world)?;
            let in_use = folders_between(store, &folder);
            return Ok(StoreFolder { place: Place::Given(folder.join(own)), in_use, series: None });
        };
        let root = part.as_deref().unwrap_or(store);
        let mut series = Series::at(&root_of(world, root), config, key)?;
        // A serial tool that is run again has no peers to meet, so with nothing to resume it can take no other world.
        let is_tool = part.is_some() && config.size == 1;
        if series.has_closed_before_restart(config) && (!is_tool || store::holds_unclosed_job(&series.open()))
        {
            return Err(io::Error::other(UNKNOWN_WORLD));
        }
        if !series.claim(world)? {
            let may_mean = |owner: String| config.restarts > 0 || name_of(&owner) == name_of(&used_by(world));
            if series.owner(series.closes).is_some_and(may_mean) && store::holds_unclosed_job(&series.open())
            {
                return Err(io::Error::other(OTHER_WORLD));
            }
            series = Series::at(&root.join(world), config, key)?;
            series.claim(world)?;
        }
        let mut in_use = folders_between(top, &series.open());
        in_use.push(format!("../{}", series.launch));
        Ok(StoreFolder { place: Place::Temporary(series.open().join(own)), in_use, series: Some(series) })
    }

    /// Whether a world has closed since this folder was chosen. Ask with the store's lock held: until it lets go of
    /// that, the last world's close may still be waiting for the disk.
    pub fn is_outdated(&self) -> io::Result<bool> {
        self.series.as_ref().map_or(Ok(false), |it| Ok(count_closes(&it.root)? != it.closes))
    }

    /// Takes the room that [`StoreFolder::note_close`] needs. If there is none, that tries again.
    pub fn prepare_close(&self) {
        let _ = self.series.as_ref().map(|it| private::create_folder(it.spare()));
    }

    /// The job has closed. Call it before the store is removed.
    pub fn note_close(&self) {
        let Some(series) = &self.series else { return };
        series.witness(series.closes).iter().for_each(|witness| make_file(witness));
        // If this fails, the next world finds this one's folder, which is then empty unless a rank was killed.
        let next = after_closes(&series.root, series.closes + 1);
        if renameat_with(CWD, series.spare(), CWD, &next, RenameFlags::NOREPLACE).is_ok()
            || private::create_folder(&next).is_ok()
        {
            let _ = File::open(&series.root).and_then(|root| root.sync_all());
        }
    }

    /// A folder in this job's store with the results of another world, which has not closed.
    pub fn other_open_world(&self, config: &Config) -> Option<PathBuf> {
        let store = config.store.clone().filter(|_| part_of_launch(config).is_none())?;
        open_worlds(&store).into_iter().find(|it| Some(it.as_path()) != self.place.path().parent())
    }
}

/// The folders of worlds that follow each other's closes, as one start of a rank sees them.
struct Series {
    root: PathBuf,
    closes: u64,
    /// The name of the link by which this launch gives a folder to one of its worlds.
    launch: String,
    /// Tells this start of the rank from others, if it is a restart.
    restart: Option<String>,
}

impl Series {
    fn at(root: &Path, config: &Config, key: &Key) -> io::Result<Series> {
        // A key that the user has named may serve many launches, or only one case of a launch.
        let ours = config.enclosing.our_launch.as_ref();
        let launch = ours.map_or_else(|| key.tag(&[b"launch"]), |it| blake3::hash(it.as_bytes()));
        // Only a restart by the launcher takes a rank's script back to its first world.
        let restarts = config.start.as_ref().and_then(|it| it.restarts).unwrap_or(config.restarts);
        Ok(Series {
            root: root.to_owned(),
            closes: count_closes(root)?,
            launch: format!("launch-{}", &launch.to_hex()[..16]),
            restart: (restarts > 0).then(|| format!("{}-{restarts}", config.rank)),
        })
    }

    fn open(&self) -> PathBuf {
        after_closes(&self.root, self.closes)
    }

    /// An empty folder that becomes the next one, since a full disk may have no room for that at the close.
    fn spare(&self) -> PathBuf {
        self.root.join(format!("{BEFORE_CLOSE}{}", self.closes + 1))
    }

    fn link(&self, closes: u64) -> PathBuf {
        after_closes(&self.root, closes).join(&self.launch)
    }

    fn owner(&self, closes: u64) -> Option<String> {
        fs::read_link(self.link(closes)).ok()?.into_os_string().into_string().ok()
    }

    /// An empty file that says that this restart of the rank has closed that folder's world.
    fn witness(&self, closes: u64) -> Option<PathBuf> {
        Some(self.link(closes).with_extension(format!("closed-by-{}", self.restart.as_ref()?)))
    }

    /// A restarted program begins with its first world, and would take its part in that for its part in a later one.
    fn has_closed_before_restart(&self, config: &Config) -> bool {
        let Some(last) = self.closes.checked_sub(1) else { return false };
        let is_this_launchs = || self.owner(last).is_some() || is_new(config, &self.open());
        self.witness(last).is_some_and(|witness| !witness.exists() && is_this_launchs())
    }

    /// Takes the open folder for `world`, unless it is another's. Of several ranks that try at once, one makes the link.
    fn claim(&self, world: &str) -> io::Result<bool> {
        let file = used_by(world);
        if self.owner(self.closes).is_none() {
            if !self.may_take(world)? {
                return Ok(false);
            }
            private::create_folders(self.open())?;
            match symlink(&file, self.link(self.closes)) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
                // A world that has stored nothing here must not come back for what this one stores.
                Ok(()) if !store::holds_unclosed_job(&self.open()) => {
                    for other in users(&self.open())?.iter().filter(|it| **it != file) {
                        let _ = fs::remove_file(self.open().join(other));
                    }
                }
                _ => {}
            }
        }
        let is_ours = fs::read_link(self.link(self.closes))? == Path::new(&file);
        if is_ours {
            make_file(&self.open().join(file));
        }
        Ok(is_ours)
    }

    /// Whether `world` may have the open folder as an earlier launch has left it. Fails if only the user can know.
    fn may_take(&self, world: &str) -> io::Result<bool> {
        // In this order, since a peer that takes the folder meanwhile records its use before it stores anything.
        let (has_results, users) = (store::holds_unclosed_job(&self.open()), users(&self.open())?);
        let file = used_by(world);
        let is_among = |prefix: &str| users.iter().any(|it| it.starts_with(prefix));
        if users.contains(&file) || self.root.ends_with(world) || (users.is_empty() && !has_results) {
            return Ok(true);
        }
        // With the same name and another count, a program may be repeating its finished worlds or skipping them.
        let is_anothers = !users.is_empty() && !is_among(name_of(&file));
        if is_anothers && (0..self.closes).any(|it| after_closes(&self.root, it).join(&file).exists()) {
            return Ok(false);
        }
        let has_had_one_world = self.closes == 0 && own_folders(&self.root).is_empty();
        // Earlier releases recorded no names.
        let is_that_world = has_had_one_world && users.is_empty();
        let open = open_worlds(&self.root);
        // If a peer has made the launch's link meanwhile, that decides.
        if is_that_world || open.is_empty() || self.owner(self.closes).is_some() {
            return Ok(true);
        }
        Err(io::Error::other(self.how_to_say_which(world, &open)))
    }

    /// A command for each thing that `world` may be: one of those in the folders `open`, or none of them.
    fn how_to_say_which(&self, world: &str, open: &[PathBuf]) -> String {
        let quoted = |path: &Path| {
            shlex::try_quote(&path.to_string_lossy()).expect("a path cannot hold a NUL").into_owned()
        };
        let own = quoted(&self.root.join(world));
        let mut text = "it may serve several worlds, and none that is open had this one's name and count. Give this \
            world the arguments or COSCATTER_WORLD that it had. Or say which it is, by one of the commands that this \
            error gives on each machine, and start again. The open worlds are in the order in which they began:"
            .to_owned();
        for folder in open {
            let subfolder = folder.ancestors().find(|it| it.parent() == Some(&self.root));
            let command = match subfolder.filter(|_| *folder != self.open()) {
                Some(subfolder) => format!("mv -T {} {own}", quoted(subfolder)),
                None => format!("touch {}", quoted(&folder.join(used_by(world)))),
            };
            text += &format!("\n  {command}  # it resumes that world");
        }
        format!("{text}\n  mkdir {own}  # it is another, and starts from nothing")
    }
}

/// The files that name the worlds which have had `folder`.
fn users(folder: &Path) -> io::Result<Vec<String>> {
    let names = entries(folder)?.into_iter().filter_map(|it| it.file_name().into_string().ok());
    Ok(names.filter(|it| it.starts_with(USED_BY)).collect())
}

/// The subfolders `world-NAME-COUNT` of `store`.
fn own_folders(store: &Path) -> Vec<PathBuf> {
    let is_worlds = |folder: &PathBuf| {
        let name = folder.file_name().and_then(|it| it.to_str()?.strip_prefix("world-")?.split_once('-'));
        name.is_some_and(|(digest, _)| digest.len() == 16)
    };
    subfolders(store).unwrap_or_default().into_iter().filter(is_worlds).collect()
}

/// The folders in `store` with the results of worlds that have not closed, in the order of their first joins.
fn open_worlds(store: &Path) -> Vec<PathBuf> {
    let roots = [store.to_owned()].into_iter().chain(own_folders(store));
    let open = roots.filter_map(|root| Some(after_closes(&root, count_closes(&root).ok()?)));
    let mut open = Vec::from_iter(open.filter(|it| store::holds_unclosed_job(it)));
    open.sort_by_cached_key(|folder| {
        let users = users(folder).unwrap_or_default();
        users.iter().filter_map(|it| folder.join(it).metadata().ok()?.modified().ok()).min()
    });
    open
}

/// Digests of the worlds in a launcher's `folder` that follow a close, as it starts. Any other follows a close of its own.
///
/// The launch's links show that too, but can be purged. Gives nothing if the list is unsure or too long to pass on.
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

/// The subfolder for a world that only some ranks of the launch are in, as that of a serial tool.
fn part_of_launch(config: &Config) -> Option<String> {
    let ranks = Vec::from_iter(config.enclosing.ranks_naming(config.size).iter().map(usize::to_string));
    (!ranks.is_empty()).then(|| format!("size-{}-by-rank-{}", config.size, ranks.join("-")))
}

fn used_by(world: &str) -> String {
    format!("{USED_BY}{world}")
}

/// Without the count.
fn name_of(world: &str) -> &str {
    world.trim_end_matches(|it: char| it.is_ascii_digit())
}

/// A world that has once been given a subfolder keeps it.
fn root_of(world: &str, root: &Path) -> PathBuf {
    Some(root.join(world)).filter(|it| it.is_dir()).unwrap_or_else(|| root.to_owned())
}

fn named_folder(root: &Path, world: &str) -> io::Result<PathBuf> {
    let root = root_of(world, root);
    match count_closes(&root) {
        // A shared folder may hide its names. If it can't be entered either, the store says so.
        Err(error) if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::NotADirectory) => {
            Ok(root)
        }
        closes => Ok(after_closes(&root, closes?)),
    }
}

/// `inner` and the folders above it, up to `top`.
fn folders_between(top: &Path, inner: &Path) -> Vec<String> {
    let depth = inner.strip_prefix(top).map_or(0, |rest| rest.components().count() + 1);
    Vec::from_iter((1..=depth).map(|up| "../".repeat(up)))
}

/// Makes an empty file, unless there is one. A close must be noted also with no descriptor to spare.
fn make_file(file: &Path) {
    if private::create_file(file).is_err() {
        let _ = mknodat(CWD, file, FileType::RegularFile, Mode::from_raw_mode(0o600), 0);
    }
}

fn after_closes(root: &Path, closes: u64) -> PathBuf {
    if closes == 0 { root.to_owned() } else { root.join(format!("{AFTER_CLOSE}{closes}")) }
}

fn closes_before(folder: &Path) -> Option<u64> {
    folder.file_name()?.to_str()?.strip_prefix(AFTER_CLOSE)?.parse::<u32>().ok().map(u64::from)
}

fn count_closes(root: &Path) -> io::Result<u64> {
    Ok(subfolders(root)?.iter().filter_map(|it| closes_before(it)).max().unwrap_or(0))
}

fn entries(folder: &Path) -> io::Result<Vec<fs::DirEntry>> {
    match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.collect(),
    }
}

fn subfolders(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let may_be_folder = |entry: &&fs::DirEntry| entry.file_type().map_or(true, |kind| kind.is_dir());
    Ok(entries(folder)?.iter().filter(may_be_folder).map(fs::DirEntry::path).collect())
}

/// Whether any stores in `folder`, at any depth, are worth resuming from: they may hold a committed round, and their
/// job did not close. Ask once its ranks have ended.
///
/// One machine cannot always know whether the last round committed, so any whole block counts. So does an error.
pub fn holds_unclosed_job(folder: &Path) -> bool {
    let mut unseen = vec![folder.to_owned()];
    while let Some(root) = unseen.pop() {
        let (Ok(closes), Ok(inner)) = (count_closes(&root), subfolders(&root)) else { return true };
        if store::holds_unclosed_job(&after_closes(&root, closes)) {
            return true;
        }
        unseen.extend(inner.into_iter().filter(|it| closes_before(it).is_none()));
    }
    false
}
