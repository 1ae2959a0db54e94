//! Room for the next start's state file, in a store that machines share. Without that file no start may go on there.
//!
//! The reserve also tells a start on the file server itself, to which the disk is local, that its lock fences nobody.

use crate::store::folder::Folder;
use crate::store::format::SLOT_BYTES;
use crate::store::names::RESERVE;
use rustix::fs::OFlags;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};

/// A state file, and the few blocks that a file system needs to record one.
const BYTES: usize = 2 * SLOT_BYTES + (16 << 10);

/// When a process may fill the reserve.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Filling {
    AtOnce,
    /// Until the job has joined, free room may be what other ranks have cut from their state files, which each can do only once.
    OnceJoined,
}

impl Filling {
    /// A start may take back the room that it has found in its reserve.
    pub fn of(folder: &Folder, has_saves: bool) -> Filling {
        let is_whole = || folder.open(RESERVE, OFlags::RDONLY)?.metadata().map(|it| it.len() >= BYTES as u64);
        if !has_saves || is_whole().unwrap_or(false) { Filling::AtOnce } else { Filling::OnceJoined }
    }
}

/// Whether this process or an earlier one has reached the store over a network.
pub(super) fn is_shared(folder: &Folder) -> bool {
    folder.is_on_network || folder.names().is_ok_and(|names| names.iter().any(|name| name == RESERVE))
}

/// Shows that the store is shared, and takes no room.
pub(super) fn mark(folder: &Folder) -> io::Result<()> {
    folder.create(RESERVE).map(drop)
}

/// Makes the reserve whole, unless it is. With too little room, it takes none.
pub(super) fn fill(folder: &Folder) -> io::Result<()> {
    let file = match folder.visit(RESERVE) {
        Ok(about) if about.st_size as u64 >= BYTES as u64 => return Ok(()),
        Err(error) if error.kind() == ErrorKind::NotFound => folder.create(RESERVE)?,
        _ => match folder.open_sole(RESERVE)? {
            Some(file) => file,
            None => return folder.replace(RESERVE, write),
        },
    };
    write(&file).inspect_err(|_| _ = file.set_len(0))
}

/// Zeros would take no room on a file system that compresses.
fn write(file: &std::fs::File) -> io::Result<()> {
    let noise = Vec::from_iter((0..BYTES as u64 / 8).flat_map(|nth| coscatter_base::mix(nth).to_le_bytes()));
    file.write_all_at(&noise, 0).and_then(|()| file.sync_data())
}

/// Gives its room to the disk.
pub(super) fn spend(folder: &Folder) -> io::Result<()> {
    folder.open_sole(RESERVE)?.map_or(Ok(()), |file| file.set_len(0).and_then(|()| file.sync_all()))
}

/// Frees the unused end of a state `file`, if two slots of `slot_bytes` then fit. An earlier release has left no reserve.
pub(super) fn cut(file: &std::fs::File, slot_bytes: usize) -> io::Result<bool> {
    const END_BYTES: usize = SLOT_BYTES / 2;
    let (about, rest) = (file.metadata()?, (2 * SLOT_BYTES - END_BYTES) as u64);
    if 2 * slot_bytes > END_BYTES || about.nlink() > 1 || about.len() < rest {
        return Ok(false);
    }
    file.set_len(rest).and_then(|()| file.sync_all()).map(|()| true)
}
