//! Where a store is, and what that shows of the process that saved its state. A lock fences that process only if this
//! folder is the one that it had, under the same kernel.

use super::folder::Folder;
use super::state::StateFile;
use coscatter_base::Location;
use coscatter_base::codec::checksum;
use coscatter_control::last_location;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;
use std::{fs, io};

/// That of `folder`. Its `state` learns whether whoever `saved` it may still run in spite of the lock.
pub(super) fn locate(folder: &Folder, state: &mut StateFile, saved: Option<&[u8]>) -> io::Result<Location> {
    let here = location_of(folder.directory())?;
    saved.and_then(last_location).inspect(|last| follow(state, &here, last));
    Ok(here)
}

fn follow(state: &mut StateFile, here: &Location, last: &Location) {
    let has_ended = here.has_lock_of(last);
    state.is_contested |= !has_ended;
    state.is_uncontended = has_ended && !state.is_newly_taken;
}

pub(super) fn location_of(directory: &fs::File) -> io::Result<Location> {
    let about = directory.metadata()?;
    let born = about.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id");
    let path = fs::read_link(format!("/proc/self/fd/{}", directory.as_raw_fd())).unwrap_or_default();
    Ok(Location {
        machine: checksum(rustix::system::uname().nodename().to_bytes()),
        boot: boot.ok().and_then(|id| u128::from_str_radix(&id.trim().replace('-', ""), 16).ok()),
        device: about.dev(),
        inode: about.ino(),
        born: born.map(|since| since.as_nanos() as u64).filter(|&nanos| nanos > 0),
        path: checksum(path.as_os_str().as_bytes()),
    })
}

#[test]
fn a_writer_on_another_machine_or_in_a_container_with_a_mount_of_its_own_is_to_be_fenced() {
    let folder = tempfile::tempdir().unwrap();
    let (mut store, found) = super::tests::open(folder.path());
    let here = found.location;
    let (in_a_container, elsewhere) =
        (Location { device: !here.device, ..here }, Location { boot: Some(0), ..here });
    for (last, is_newly_taken, expected) in [
        (in_a_container, false, (true, false)),
        (elsewhere, false, (true, false)),
        (here, false, (false, true)),
        (here, true, (false, false)),
    ] {
        (store.state.is_contested, store.state.is_newly_taken) = (false, is_newly_taken);
        follow(&mut store.state, &here, &last);
        assert_eq!((store.state.is_contested, store.state.is_uncontended), expected);
    }
}
