//! Follows a store's path one name at a time, and trusts nothing that another user can have put there.
//!
//! Stores lie in `/tmp` and on scratch disks, where whoever comes first owns a name. The owner of a link says where
//! we write, and the owner of a folder can swap what is in it. Each step is taken from the open folder before it,
//! so nothing can change between its check and its use.

use crate::os::private::is_half_made;
use crate::os::user::{self, OVERFLOW_USER};
use coscatter_os::standard_streams;
use rustix::fs::{CWD, FileType, Mode, OFlags, Stat, fstat, mkdirat, openat, readlinkat};
use rustix::io::Errno;
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

/// As many as the kernel follows.
const MAX_LINKS: usize = 40;
const STEP: OFlags = OFlags::PATH.union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);

pub(super) fn is_mine(entry: &Stat) -> bool {
    entry.st_uid == rustix::process::geteuid().as_raw()
}

/// Root can do anything anyway.
pub(super) fn is_strangers(entry: &Stat) -> bool {
    !is_mine(entry) && entry.st_uid != 0
}

/// In a user namespace, as in a container without root, root and all other users have one number that is not mapped.
fn is_unmapped(user: u32) -> bool {
    let maps = |line: &str| match Vec::from_iter(line.split_whitespace().flat_map(str::parse::<u64>))[..] {
        [first, _, count] => (first..first + count).contains(&user.into()),
        _ => true,
    };
    user == OVERFLOW_USER
        && std::fs::read_to_string("/proc/self/uid_map").is_ok_and(|map| !map.lines().any(maps))
}

/// Opens the folder at `path`. If it `makes` what is missing, only this user may enter a new last folder.
pub(super) fn open(path: &Path, makes: bool) -> io::Result<File> {
    let backwards = |path: &Path| Vec::from_iter(path.iter().rev().map(OsString::from));
    let (mut rest, mut links) = (backwards(&std::path::absolute(path)?), 0);
    let (mut folder, mut reached) = (openat(CWD, "/", STEP, Mode::empty())?, PathBuf::new());
    let mut given = rest.len();
    while let Some(name) = rest.pop() {
        // A link that leads nowhere may lead to a disk that is not mounted.
        let is_given = rest.len() < given;
        given = given.min(rest.len());
        let mode = Mode::from_raw_mode(if rest.is_empty() { 0o700 } else { 0o755 });
        let (entry, is_new) = match step(&folder, &name) {
            Err(Errno::NOENT) if makes && is_given => match mkdirat(&folder, &name, mode) {
                Ok(()) | Err(Errno::EXIST) => (step(&folder, &name)?, true),
                Err(error) => return Err(error.into()),
            },
            other => (other?, false),
        };
        let about = fstat(&entry)?;
        let is_link = FileType::from_raw_mode(about.st_mode) == FileType::Symlink;
        // A colleague's folder in a group's space is usual, and so is a link in a folder that only its owner can change.
        let open_to = if is_link { 0o022 } else { 0o002 };
        let may_be_roots = !is_link && !rest.is_empty() && is_unmapped(about.st_uid);
        // A link can't be opened, to find out whose it really is.
        let is_doubtful = is_link && is_mine(&about) && user::looks_like_everybody();
        if (is_strangers(&about) || (is_doubtful && fstat(&folder)?.st_mode & open_to != 0))
            && !may_be_roots
            && (rest.is_empty() || fstat(&folder)?.st_mode & open_to != 0)
        {
            return Err(strangers(&reached.join(name), about.st_uid));
        }
        if is_link {
            links += 1;
            if links > MAX_LINKS {
                return Err(Errno::LOOP.into());
            }
            let target = readlinkat(&entry, "", Vec::new())?;
            rest.extend(backwards(Path::new(&OsString::from_vec(target.into_bytes()))));
            continue;
        }
        let is_folder = FileType::from_raw_mode(about.st_mode).is_dir();
        let is_peers =
            || makes && is_folder && is_mine(&about) && is_half_made(about.st_mode, about.st_nlink as _);
        if about.st_mode & 0o700 != 0o700 && (is_new || is_peers()) {
            // The umask has taken the owner's rights. A descriptor that is only a path allows no `fchmod`.
            let mode = Mode::from_raw_mode(about.st_mode) | Mode::RWXU;
            rustix::fs::chmod(format!("/proc/thread-self/fd/{}", entry.as_raw_fd()), mode)?;
        }
        // Another process may have made the store or its parent, and died before the name was durable.
        if is_new || (makes && rest.len() < 2) {
            match reopen(&folder) {
                Err(_) if !is_new => {}
                // Its parent may be written and not listed, as with the mode 1733.
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                    rustix::fs::syncfs(reopen(&entry)?)?
                }
                parent => sync(&parent?).or_else(|error| if is_new { Err(error) } else { Ok(()) })?,
            }
        }
        folder = entry;
        reached.push(name);
    }
    let folder = reopen(&folder)?;
    if is_mine(&fstat(&folder)?) && user::is_lookalikes(&folder) {
        return Err(strangers(&reached, OVERFLOW_USER));
    }
    Ok(folder)
}

/// Makes the names in a folder durable. A file system that has no such call, as some CIFS and FUSE ones, gives `EINVAL`,
/// and nothing more can be done there. PostgreSQL and SQLite go on too.
pub fn sync(folder: &File) -> io::Result<()> {
    folder
        .sync_all()
        .or_else(|error| if error.raw_os_error() == Some(libc::EINVAL) { Ok(()) } else { Err(error) })
}

fn strangers(path: &Path, user: u32) -> io::Error {
    io::Error::other(format!(
        "{} belongs to another user ({user}), who could change the job's data; give a COSCATTER_STORE of your own",
        path.display()
    ))
}

/// Whether a store's path still leads to its open folder. A purge or a user may rename the folder or one above it,
/// point a link elsewhere, or unmount the disk.
pub(super) struct Route {
    /// The program may change its working directory, or remove the one that it began in.
    absolute: PathBuf,
    kernels_name: Option<PathBuf>,
    is_intact: bool,
}

impl Route {
    pub fn new(path: &Path, folder: &File) -> io::Result<Route> {
        let mut absolute = PathBuf::new();
        for part in std::path::absolute(path)?.components() {
            // A folder that the path only leaves again may be removed. But where a link leads decides what `..` is.
            if part == Component::ParentDir && absolute.file_name().is_some() && !absolute.is_symlink() {
                absolute.pop();
            } else {
                absolute.push(part);
            }
        }
        Ok(Route { absolute, kernels_name: kernels_name(folder), is_intact: true })
    }

    pub fn follow(&mut self, folder: &File) {
        let identity = |about: std::fs::Metadata| (about.dev(), about.ino());
        let is_intact = match (self.absolute.metadata(), folder.metadata()) {
            (Ok(named), Ok(open)) => identity(named) == identity(open),
            _ => false,
        };
        if self.is_intact && !is_intact {
            tracing::warn!(
                "{} no longer leads to this rank's store, so a restart would not find it. Nothing is stored until it does",
                self.absolute.display()
            );
        }
        self.is_intact = is_intact;
    }

    /// The kernel knows of a rename or an unmount on this machine without looking at any disk.
    pub fn seems_intact(&self, folder: &File) -> bool {
        self.is_intact && kernels_name(folder) == self.kernels_name
    }

    /// By the last [`Route::follow`].
    pub fn check(&self) -> io::Result<()> {
        if self.is_intact {
            Ok(())
        } else {
            Err(io::Error::other("the store has been moved away, so move it back"))
        }
    }
}

fn kernels_name(folder: &File) -> Option<PathBuf> {
    std::fs::read_link(format!("/proc/self/fd/{}", folder.as_raw_fd())).ok()
}

/// Asking for a folder first is what sets off an automounter.
fn step(folder: &OwnedFd, name: &OsString) -> Result<OwnedFd, Errno> {
    match openat(folder, name, STEP | OFlags::DIRECTORY, Mode::empty()) {
        Err(Errno::NOTDIR) => openat(folder, name, STEP, Mode::empty()),
        other => other,
    }
}

fn reopen(folder: &OwnedFd) -> io::Result<File> {
    Ok(standard_streams::avoid(|| openat(folder, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()))?
        .into())
}

#[test]
fn a_link_that_the_path_leaves_again_is_followed_anew() {
    let root = tempfile::tempdir().unwrap();
    let at = |path: &str| root.path().join(path);
    ["old/job", "old/results", "new/job"].iter().for_each(|it| std::fs::create_dir_all(at(it)).unwrap());
    std::os::unix::fs::symlink("old/job", at("link")).unwrap();
    let folder = File::open(at("link/../results")).unwrap();
    let mut route = Route::new(&at("link/../results"), &folder).unwrap();
    route.follow(&folder);
    assert!(route.check().is_ok());
    std::fs::remove_file(at("link")).unwrap();
    std::os::unix::fs::symlink("new/job", at("link")).unwrap();
    route.follow(&folder);
    assert!(route.check().is_err());
}
