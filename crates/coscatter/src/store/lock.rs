//! A store's lock, and taking it from a stranger.
//!
//! The lock is an `flock` on the state. Whoever can open that file can take it, so a rank also takes a *mark*: a write lock
//! of `fcntl`'s, which needs write access. If others could read the state, and its lock has no mark, a rank puts a copy in its place.
//!
//! Invariant: two ranks never both have the store. The one that replaces the state marks the copy, and then looks for a mark on
//! the state. The one that takes the state's lock marks that, and then looks for a marked copy. So one sees the other.

use super::folder::{keep_in_place, open_in};
use super::names::{STATE, TAKEOVER};
use super::state::StateFile;
use crate::os::close_on_fork::CloseOnFork;
use rustix::fs::{AtFlags, FlockOperation, OFlags, fstat, statat};
use rustix::io::Errno;
use std::ffi::c_int;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

/// Beyond the file's end, since some file systems bar other descriptors from locked bytes.
const MARKED_BYTE: libc::off_t = 1 << 30;

/// Takes the lock and, if the file system has such locks, the mark.
pub(super) fn try_lock(file: &File) -> io::Result<bool> {
    match rustix::fs::flock(file, FlockOperation::NonBlockingLockExclusive) {
        Err(Errno::WOULDBLOCK) => return Ok(false),
        other => other?,
    }
    let is_barred = range_lock(file, libc::F_OFD_SETLK, libc::F_WRLCK).is_none()
        && range_lock(file, libc::F_OFD_GETLK, libc::F_WRLCK) == Some(libc::F_RDLCK)
        && is_exposed(file);
    if is_barred {
        unlock(file);
    }
    Ok(!is_barred)
}

/// Closing the file would not be enough while a child that is about to `exec` has it open too.
pub(super) fn unlock(file: &File) {
    range_lock(file, libc::F_OFD_SETLK, libc::F_UNLCK);
    let _ = rustix::fs::flock(file, FlockOperation::Unlock);
}

/// Whether `state`, which has just been locked, is the store's and stays so. Its last holder may have removed or replaced it.
pub(super) fn is_settled(directory: &File, state: &File) -> bool {
    let is_being_replaced =
        open_in(directory, TAKEOVER, OFlags::RDONLY).is_ok_and(|copy| is_marked(&copy) == Some(true));
    !is_being_replaced && is_named(directory, STATE, state)
}

/// Whether the file's mode lets others open it. Whoever has done so can take its lock ever after.
pub(super) fn is_exposed(file: &File) -> bool {
    fstat(file).is_ok_and(|about| about.st_mode & 0o077 != 0)
}

/// Replaces `state` by a private copy, if what holds its lock is no rank. Gives the copy, locked.
pub(super) fn take_from_stranger(directory: &File, mut state: &File) -> Option<CloseOnFork<File>> {
    let is_strangers = |state| is_marked(state) == Some(false) && is_named(directory, STATE, state);
    (is_exposed(state) && is_strangers(state)).then_some(())?;
    // Ranks of earlier formats made their states readable, and have no marks.
    StateFile::peek(open_in(directory, STATE, OFlags::RDONLY).ok()?)?;
    let copy = CloseOnFork::open(|| open_in(directory, TAKEOVER, OFlags::RDWR | OFlags::CREATE)).ok()?;
    (try_lock(&copy).ok()? && is_named(directory, TAKEOVER, &copy)).then_some(())?;
    // On a file system without marks or modes, a rank's lock would look like a stranger's.
    let shows_marks =
        open_in(directory, TAKEOVER, OFlags::RDONLY).is_ok_and(|it| is_marked(&it) == Some(true));
    let is_safe = shows_marks && !is_exposed(&copy) && is_strangers(state);
    let mut replace = || {
        copy.set_len(0)?;
        keep_in_place(&copy);
        io::copy(&mut state, &mut &*copy)?;
        copy.sync_all()?;
        io::Result::Ok(rustix::fs::renameat(directory, TAKEOVER, directory, STATE)?)
    };
    if !is_safe || replace().is_err() {
        let _ = rustix::fs::unlinkat(directory, TAKEOVER, AtFlags::empty());
        return None;
    }
    tracing::warn!(
        "others could read the store's `{STATE}`, and had locked it, so a private copy replaces it"
    );
    directory.sync_all().ok().map(|()| copy)
}

fn is_named(directory: &File, name: &str, file: &File) -> bool {
    let named = statat(directory, name, AtFlags::empty());
    named.is_ok_and(|named| fstat(file).is_ok_and(|locked| locked.st_ino == named.st_ino))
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
