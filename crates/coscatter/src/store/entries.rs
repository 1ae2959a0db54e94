//! Lists and opens the files in an open folder, which may be another rank's.

use super::names::StateName;
use super::path::{is_mine, is_strangers};
use crate::os::private;
use crate::os::user::{self, OVERFLOW_USER};
use coscatter_os::standard_streams;
use rustix::fs::{
    AtFlags, FileType, Mode, OFlags, RawDir, SeekFrom, Stat, Timespec, Timestamps, UTIME_NOW, UTIME_OMIT,
    fstat, statat,
};
use rustix::io::Errno;
use std::fs::File;
use std::io;

/// `NONBLOCK` changes nothing for a file, and keeps a pipe in its place from hanging the rank.
///
/// Whoever can read the state can hold its lock, so new files are private.
pub(super) fn open_in(directory: &File, name: &str, flags: OFlags) -> io::Result<File> {
    open_and_stat(directory, name, flags).map(|(file, _)| file)
}

pub(super) fn open_and_stat(directory: &File, name: &str, flags: OFlags) -> io::Result<(File, Stat)> {
    let flags = flags | OFlags::CLOEXEC | OFlags::NONBLOCK | OFlags::NOFOLLOW;
    #[cfg(test)]
    let flags = super::tests::let_reads_fail(directory, name, flags);
    let refuse = |what: &str| Err(io::Error::other(format!("`{name}` {what}; move it out of the store")));
    let file = match standard_streams::avoid(|| {
        rustix::fs::openat(directory, name, flags, Mode::from_raw_mode(0o600))
    }) {
        Err(Errno::LOOP) => return refuse("is a symbolic link"),
        file => File::from(file?),
    };
    let is_anothers = |about: &Stat| match is_mine(about) {
        true => about.st_uid == OVERFLOW_USER && user::is_lookalikes(&file),
        false => is_strangers(about),
    };
    match fstat(&file)? {
        about if FileType::from_raw_mode(about.st_mode) != FileType::RegularFile => {
            refuse("is no plain file")
        }
        about if is_anothers(&about) => refuse("belongs to another user"),
        about if flags.contains(OFlags::CREATE) => {
            private::undo_umask(&file, about.st_mode).map(|()| (file, about))
        }
        about => Ok((file, about)),
    }
}

/// What this machine has cached does not show another's writes. That goes for the length too, at which a read ends.
pub(super) fn forget_cached(file: &File) {
    let _ = rustix::fs::statx(
        file,
        "",
        AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC,
        rustix::fs::StatxFlags::SIZE,
    );
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
}

/// The error for a file that may be intact. Only the user can know that it will never be read again.
pub(super) fn unreadable(name: &str, error: &io::Error) -> io::Error {
    io::Error::other(format!(
        "cannot verify `{name}` (mend the disk, or remove that file to give it up): {error}"
    ))
}

/// It takes no new descriptor: a close that could not list a temporary store would leave it to the next job.
pub(super) fn names(directory: &File) -> io::Result<Vec<String>> {
    rustix::fs::seek(directory, SeekFrom::Start(0))?;
    let (mut names, mut buffer) = (Vec::new(), Vec::with_capacity(4096));
    let mut entries = RawDir::new(directory, buffer.spare_capacity_mut());
    loop {
        match entries.next() {
            // A folder that has been removed is empty.
            None | Some(Err(Errno::NOENT)) => return Ok(names),
            Some(Err(Errno::INTR)) => {}
            Some(entry) => {
                let name = entry?.file_name().to_string_lossy().into_owned();
                names.extend(Some(name).filter(|name| !is_bar(directory, name)));
            }
        }
    }
}

/// Whether this is an empty folder that only keeps a hung start from moving `state` to its name.
fn is_bar(directory: &File, name: &str) -> bool {
    matches!(StateName::parse(name), Some(StateName::Moved(_)))
        && statat(directory, name, AtFlags::SYMLINK_NOFOLLOW)
            .is_ok_and(|about| FileType::from_raw_mode(about.st_mode) == FileType::Directory)
}

/// The state files, from the lowest to the highest, with those that other machines have made until now.
pub(super) fn state_names(directory: &File) -> io::Result<Vec<StateName>> {
    let names = if is_on_network(directory) {
        // NFS asks its server when a folder is opened anew. With `nocto`, and on sshfs, it takes a change of our own.
        let [last_access, last_modification] =
            [UTIME_NOW, UTIME_OMIT].map(|tv_nsec| Timespec { tv_sec: 0, tv_nsec });
        let _ = rustix::fs::futimens(directory, &Timestamps { last_access, last_modification });
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
        match standard_streams::avoid(|| rustix::fs::openat(directory, ".", flags, Mode::empty())) {
            Err(Errno::NOENT) => Vec::new(),
            anew => names(&anew?.into())?,
        }
    } else {
        names(directory)?
    };
    let mut names = Vec::from_iter(names.iter().filter_map(|name| StateName::parse(name)));
    names.sort_unstable();
    Ok(names)
}

/// Whether other machines may share the file system, and have locks and caches of their own.
pub(super) fn is_on_network(directory: &File) -> bool {
    /// Those of ext4, XFS, btrfs, tmpfs, ZFS and overlayfs.
    const LOCAL_TYPES: [u32; 6] = [0xef53, 0x5846_5342, 0x9123_683e, 0x0102_1994, 0x2fc1_2fc1, 0x794c_7630];
    #[cfg(test)]
    if super::tests::has(directory, super::tests::ON_NETWORK) {
        return true;
    }
    !rustix::fs::fstatfs(directory).is_ok_and(|it| LOCAL_TYPES.contains(&(it.f_type as u32)))
}
