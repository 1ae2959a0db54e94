//! Fences the processes of releases that knew no numbered state files. Each looks only at `state`.
//!
//! | format | its save counts if | so a takeover |
//! |---|---|---|
//! | 5 | `state` is its own file, which it makes anew if that is missing | moves the file aside, and leaves an empty one in its place for good |
//! | 4 or older | its file has any name | takes that file for the state until it is removed, and bars all writers from its last reading until then |
//!
//! Only the kernel that has the disk can bar writers. Over a network, the operator must vouch for the end of a process of format 4.

use super::{StateFile, lost, newest_slot, read, step, taken};
use crate::store::entries::open_in;
use crate::store::folder::Folder;
use crate::store::format::{SLOT_BYTES, STATE_FORMAT};
use crate::store::lock::Lock;
use crate::store::names::{STATE, StateName};
use crate::store::slot::Slot;
use crate::store::upgrade::Release;
use rustix::fs::{Mode, OFlags, mkdirat};
use rustix::io::Errno;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::time::Duration;

/// How often a lease is tried, 10 ms apart. A child that is about to `exec` has this process's files for a moment.
const LEASE_TRIES: usize = 100;
/// As in Linux's `fcntl.h`.
const F_SETSIG: libc::c_int = 10;

/// The newest slot of a file, if an earlier release wrote it.
pub(super) fn inherited_slot(bytes: &[u8]) -> Option<(Release, Slot<'_>)> {
    let (at, slot) = newest_slot(bytes)?;
    Some((STATE_FORMAT.split(&bytes[at * SLOT_BYTES..]).0?, slot))
}

/// The newest slot of a file, if its writer does not notice a takeover before that file is removed.
pub(super) fn unfenced_slot(bytes: &[u8]) -> Option<Slot<'_>> {
    inherited_slot(bytes).filter(|(release, _)| *release <= Release::Format4).map(|(_, slot)| slot)
}

impl StateFile {
    /// Fails if no takeover could be sure to see the last save of the state's writer.
    pub fn check_fenceable(&self, folder: &Folder) -> io::Result<()> {
        if self.unfenced_saves.is_none_or(|saves| saves == 0) || can_bar_writers(folder, &self.file) {
            return Ok(());
        }
        Err(io::Error::other(
            "it is of format 4 or older, whose processes cannot be shut out on this file system. No result has been \
             changed. Make sure that all of them have ended, and then run `coscatter store restore FOLDER --as NAME` on \
             all the job's stores. If the job has already gone on without this store, move it away",
        ))
    }

    pub(super) fn fence_format_5(&mut self, folder: &Folder) -> io::Result<()> {
        let StateName::Numbered(number) = folder.lock.name else { return Ok(()) };
        if self.is_shared {
            bar_late_moves(folder, number)?;
        }
        let aside = StateName::Moved(number);
        if self.name != aside {
            match folder.rename(STATE, &aside.to_string()) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                renamed => {
                    renamed?;
                    self.name = if self.name == StateName::First { aside } else { self.name };
                }
            }
        }
        step();
        let placeholder = taken(Lock::create(folder.directory(), StateName::First)?)?;
        step();
        // It may be about to rename such a file to `state`.
        folder.remove_replacements()?;
        if placeholder.is_named(folder.directory())? == Some(true) { Ok(()) } else { Err(lost()) }
    }

    /// Removes a lower file. This fails if a process of format 4 or older has saved in it, and that save then stays.
    pub(super) fn retire(&mut self, folder: &Folder, name: StateName) -> io::Result<()> {
        let name = name.to_string();
        let Some(saves) = self.unfenced_saves else { return folder.unlink(&name) };
        let file = open_in(folder.directory(), &name, OFlags::RDONLY)?;
        if can_bar_writers(folder, &file) {
            bar_writers(&file)?;
        }
        if unfenced_slot(&read(&file)?).is_some_and(|it| it.saves > saves) {
            return Err(lost());
        }
        step();
        folder.unlink(&name)?;
        step();
        Ok(())
    }
}

fn fcntl(file: &File, command: libc::c_int, value: libc::c_int) -> io::Result<()> {
    // SAFETY: the commands of this module take a number.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, value) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// A sandbox may have no leases. Where there are some, ending one that is not held gives `EAGAIN`.
fn can_bar_writers(folder: &Folder, file: &File) -> bool {
    !folder.is_on_network
        && !fcntl(file, libc::F_SETLEASE, libc::F_UNLCK).is_err_and(|it| it.kind() != ErrorKind::WouldBlock)
}

/// Takes a lease, which shows that nobody has `file` open for writing, and holds off whoever opens it so until it is closed.
///
/// File servers honour that for their clients, or have the file open for them.
fn bar_writers(file: &File) -> io::Result<()> {
    // A lease's owner is signalled when a writer comes, and the usual signal would end the process.
    let lease =
        || fcntl(file, F_SETSIG, libc::SIGURG).and_then(|()| fcntl(file, libc::F_SETLEASE, libc::F_RDLCK));
    for _ in 0..LEASE_TRIES {
        match lease() {
            Ok(()) => return fcntl(file, libc::F_SETOWN, 0),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                std::thread::sleep(Duration::from_millis(10))
            }
            Err(error) => return Err(error),
        }
    }
    Err(io::Error::new(
        ErrorKind::WouldBlock,
        "a process of an earlier release still has the state open, so end it",
    ))
}

/// A start below `number` may only hang, and then move the empty `state` aside. No file can be moved onto a folder.
pub(super) fn bar_late_moves(folder: &Folder, number: u64) -> io::Result<()> {
    for name in folder.state_names()? {
        if let StateName::Numbered(earlier) = name
            && earlier < number
        {
            match mkdirat(folder.directory(), StateName::Moved(earlier).to_string(), Mode::RWXU) {
                Err(Errno::EXIST) => {}
                made => made?,
            }
        }
    }
    Ok(())
}
