//! A store's lock: an `flock` on its highest state file.
//!
//! The lock makes a second start on one machine wait for the first. What keeps saves safe is `takeover`, which needs none.
//!
//! Whoever can open a file can take its `flock`, so a rank also takes a *mark*: a write lock of `fcntl`'s, which needs write
//! access. A lock without a mark is a stranger's, and the rank makes the next state file, which nobody else has open.
//! So does a process to which the job is moving a rank, whoever has the lock: that may be a host which hangs.

use super::entries::{is_on_network, open_in, state_names};
use super::foreign::has_no_marks;
use super::names::StateName;
use crate::os::close_on_fork::CloseOnFork;
use rustix::fs::{AtFlags, FlockOperation, OFlags, fstat, statat};
use rustix::io::Errno;
use std::ffi::c_int;
use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

/// Beyond the file's end, since some file systems bar other descriptors from locked bytes.
const MARKED_BYTE: libc::off_t = 1 << 30;
/// How often the lock of a new file is tried, 10 ms apart. A process that only looks at the store has it for a moment.
const TRIES: usize = 100;
/// A rank's lock lacks its mark for a moment, and so does that of a look at the store. A stranger's lacks it for this long.
const STRANGER_TIME: Duration = Duration::from_secs(1);

/// The file that has been locked without a mark at every try since that time.
pub(super) type Unmarked = Option<(StateName, Instant)>;

pub(super) struct Lock {
    file: CloseOnFork<File>,
    pub name: StateName,
    /// FUSE may answer for an open file by its path, and so with another machine's file.
    inode: u64,
    /// This process has made the file.
    pub is_new: bool,
}

/// Whose lock a start passes by.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Ousts {
    Nobody,
    Strangers,
    Anybody,
}

pub(super) enum Attempt {
    Taken(Lock),
    /// With the file that another process has, unless the folder has changed meanwhile.
    Refused(Option<CloseOnFork<File>>),
}

impl Lock {
    /// Locks the highest state file, or makes the first.
    pub fn attempt(directory: &File, ousts: Ousts, unmarked: &mut Unmarked) -> io::Result<Attempt> {
        let earlier = unmarked.take();
        let attempt = match state_names(directory)?.last() {
            None => Lock::create(directory, StateName::First),
            // The holder may be alive and writing, on a machine whose locks do not show here.
            Some(&name) if ousts == Ousts::Anybody && super::entries::is_on_network(directory) => {
                Lock::create(directory, StateName::Numbered(name.next_number()))
            }
            Some(&name) => match Lock::open(directory, name) {
                Ok(Attempt::Refused(Some(_))) if ousts == Ousts::Anybody => {
                    Lock::create(directory, StateName::Numbered(name.next_number()))
                }
                Ok(Attempt::Refused(Some(file))) if is_strangers(directory, name, &file) => {
                    let (_, since) =
                        *unmarked.insert(earlier.filter(|it| it.0 == name).unwrap_or((name, Instant::now())));
                    if ousts == Ousts::Nobody || since.elapsed() < STRANGER_TIME {
                        return Ok(Attempt::Refused(Some(file)));
                    }
                    tracing::warn!(
                        "the store's `{name}` is locked by something else than a rank, so a new file replaces it"
                    );
                    Lock::create(directory, StateName::Numbered(name.next_number()))
                }
                attempt => attempt,
            },
        };
        match attempt {
            Ok(Attempt::Taken(lock)) => lock.confirm(directory, ousts),
            // A predecessor that is closing removes the folder, at any point of this attempt.
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Attempt::Refused(None)),
            attempt => attempt,
        }
    }

    pub fn open(directory: &File, name: StateName) -> io::Result<Attempt> {
        let named = |error: io::Error| match error.raw_os_error() {
            Some(_) => io::Error::new(error.kind(), format!("`{name}`: {error}")),
            None => error,
        };
        let file =
            CloseOnFork::open(|| open_in(directory, &name.to_string(), OFlags::RDWR)).map_err(named)?;
        if try_lock(&file)? { Lock::taken(file, name, false) } else { Ok(Attempt::Refused(Some(file))) }
    }

    /// Of all processes that try one name, on any machines, at most one takes it.
    pub fn create(directory: &File, name: StateName) -> io::Result<Attempt> {
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::EXCL;
        let file = match CloseOnFork::open(|| open_in(directory, &name.to_string(), flags)) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => return Ok(Attempt::Refused(None)),
            file => file?,
        };
        let remove = |_: &_| _ = rustix::fs::unlinkat(directory, name.to_string(), AtFlags::empty());
        for _ in 0..TRIES {
            if try_lock(&file).inspect_err(remove)? {
                return Lock::taken(file, name, true);
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        Ok(Attempt::Refused(Some(file)))
    }

    fn taken(file: CloseOnFork<File>, name: StateName, is_new: bool) -> io::Result<Attempt> {
        Ok(Attempt::Taken(Lock { inode: file.metadata()?.ino(), file, name, is_new }))
    }

    /// The file's last holder may have removed it or made a higher one. A rank that has just made it still has a lower one.
    fn confirm(self, directory: &File, ousts: Ousts) -> io::Result<Attempt> {
        let names = state_names(directory)?;
        let open = |name: &StateName| {
            CloseOnFork::open(|| open_in(directory, &name.to_string(), OFlags::RDONLY)).ok()
        };
        let mut lower = names.iter().filter(|&&name| name < self.name).filter_map(open);
        // A file with a second name may be held as a copy's.
        let is_sole = |file: &File| file.metadata().is_ok_and(|about| about.nlink() == 1);
        let held =
            lower.find(|file| ousts != Ousts::Anybody && is_marked(file) == Some(true) && is_sole(file));
        if held.is_none() && names.last() == Some(&self.name) && self.is_named(directory)? == Some(true) {
            return Ok(Attempt::Taken(self));
        }
        self.remove_if_unused(directory);
        Ok(Attempt::Refused(held))
    }

    /// Whether every other state file is lower, empty and nobody's.
    pub fn is_alone(&self, directory: &File) -> io::Result<bool> {
        for name in state_names(directory)?.into_iter().filter(|&name| name != self.name) {
            let file = open_in(directory, &name.to_string(), OFlags::RDONLY)?;
            if name > self.name || file.metadata()?.len() > 0 || is_marked(&file) == Some(true) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether its name still leads to the locked file, unless it leads nowhere.
    pub fn is_named(&self, directory: &File) -> io::Result<Option<bool>> {
        match statat(directory, self.name.to_string(), AtFlags::empty()) {
            Err(Errno::NOENT) => Ok(None),
            named => Ok(Some(named?.st_ino == self.inode)),
        }
    }

    /// Whether the file's mode lets others open it.
    pub fn is_exposed(&self) -> bool {
        is_exposed(&self.file)
    }

    /// Removes the file if this process has made it, and it is empty.
    pub fn remove_if_unused(&self, directory: &File) {
        let is_empty = self.file.metadata().is_ok_and(|about| about.len() == 0);
        if self.is_new && is_empty && self.is_named(directory).is_ok_and(|it| it == Some(true)) {
            let _ = rustix::fs::unlinkat(directory, self.name.to_string(), AtFlags::empty());
        }
    }

    /// Closing the file would not be enough while a child that is about to `exec` has it open too.
    pub fn release(&self) {
        unlock(&self.file);
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        self.release();
    }
}

/// Whether a process has the store in `directory`. A rank that is starting on it just now tries again.
pub(super) fn is_locked(directory: &File) -> bool {
    let highest = state_names(directory).ok().and_then(|mut names| names.pop());
    let file = highest.and_then(|name| open_in(directory, &name.to_string(), OFlags::RDONLY).ok());
    file.is_some_and(|it| {
        it.try_lock_shared().and_then(|()| it.unlock().map_err(TryLockError::Error)).is_err()
    })
}

/// Takes the lock and, if the file system has such locks, the mark.
fn try_lock(file: &File) -> io::Result<bool> {
    match rustix::fs::flock(file, FlockOperation::NonBlockingLockExclusive) {
        Ok(()) => {}
        Err(Errno::WOULDBLOCK) => return Ok(false),
        Err(error) => {
            return Err(io::Error::other(format!(
                "its file system gives no locks (flock: {error}). Mount it with locks, as by `flock` or `localflock` on \
                 Lustre and `nolock` on NFS without a lock service, or give another COSCATTER_STORE"
            )));
        }
    }
    let is_barred = range_lock(file, libc::F_OFD_SETLK, libc::F_WRLCK).is_none()
        && range_lock(file, libc::F_OFD_GETLK, libc::F_WRLCK) == Some(libc::F_RDLCK);
    if is_barred {
        unlock(file);
    }
    Ok(!is_barred)
}

fn unlock(file: &File) {
    range_lock(file, libc::F_OFD_SETLK, libc::F_UNLCK);
    let _ = rustix::fs::flock(file, FlockOperation::Unlock);
}

/// Whether what holds the lock of `file` is no rank.
fn is_strangers(directory: &File, name: StateName, file: &File) -> bool {
    // A network may carry locks and not marks, so there it also takes a mode that lets strangers in, and means it.
    let is_possible = !is_on_network(directory) || (is_exposed(file) && !is_exposed(directory));
    let may_be_ranks = || open_in(directory, &name.to_string(), OFlags::RDONLY).map_or(true, has_no_marks);
    is_possible && is_marked(file) == Some(false) && !may_be_ranks()
}

fn is_exposed(file: &File) -> bool {
    fstat(file).is_ok_and(|about| about.st_mode & 0o077 != 0)
}

/// Whether another opening of the file has the mark, if the file system says.
fn is_marked(file: &File) -> Option<bool> {
    range_lock(file, libc::F_OFD_GETLK, libc::F_RDLCK).map(|kind| kind != libc::F_UNLCK)
}

/// Sets a lock of `kind` on the marked byte, or gives the kind of one that is in its way.
pub(super) fn range_lock(file: &File, command: c_int, kind: c_int) -> Option<c_int> {
    // SAFETY: the structure has only numbers, and outlives the call.
    unsafe {
        let mut lock =
            libc::flock { l_type: kind as _, l_start: MARKED_BYTE, l_len: 1, ..std::mem::zeroed() };
        (libc::fcntl(file.as_raw_fd(), command, &raw mut lock) == 0).then_some(lock.l_type.into())
    }
}
