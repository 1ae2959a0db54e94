//! Whether the process that saved a store's state still has its store.
//!
//! A lock fences that process only if this folder is the one that it had. A copy has a lock of its own. So each process
//! saves where it can be found, and one that starts on a copy looks there.

use super::Store;
use bytes::Bytes;
use coscatter_core::commit::last_writer;
use coscatter_core::model::Predecessor;
use coscatter_core::model::codec::{checksum, decode, encode};
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use serde::{Deserialize, Serialize};
use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct FolderId {
    device: u64,
    inode: u64,
    /// If its file system says.
    born: Option<u64>,
}

impl FolderId {
    fn of(folder: &Metadata) -> FolderId {
        let born = folder.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
        let born = born.map(|since| since.as_nanos() as u64).filter(|&nanos| nanos > 0);
        FolderId { device: folder.dev(), inode: folder.ino(), born }
    }

    /// Device numbers differ between machines.
    fn looks_like(self, other: FolderId) -> bool {
        self.inode == other.inode && self.born.zip(other.born).is_none_or(|(ours, theirs)| ours == theirs)
    }
}

/// A process that has a store open. What `/proc` does not tell is left out.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Writer {
    machine_name: u32,
    boot: Option<u128>,
    pid_namespace: Option<u64>,
    pid: u32,
    /// Its descriptor of the folder.
    descriptor: i32,
    folder: FolderId,
}

impl Writer {
    fn own(folder: &File) -> io::Result<Writer> {
        let (pid, boot) = (std::process::id(), fs::read_to_string("/proc/sys/kernel/random/boot_id"));
        // A `/proc` that was mounted for another namespace has other numbers.
        let is_own_proc = fs::read_link("/proc/self").is_ok_and(|link| link.as_os_str() == &*pid.to_string());
        Ok(Writer {
            machine_name: checksum(rustix::system::uname().nodename().to_bytes()),
            boot: boot.ok().and_then(|id| u128::from_str_radix(&id.trim().replace('-', ""), 16).ok()),
            pid_namespace: fs::metadata("/proc/self/ns/pid").ok().filter(|_| is_own_proc).map(|it| it.ino()),
            pid,
            descriptor: folder.as_raw_fd(),
            folder: FolderId::of(&folder.metadata()?),
        })
    }

    fn look_for(&self, last: &Writer) -> Predecessor {
        match self.boot.zip(last.boot).map(|(ours, theirs)| ours == theirs) {
            // One kernel gives a folder's lock to one process.
            Some(true) if self.folder == last.folder => Predecessor::Gone,
            Some(true) if self.pid_namespace.is_some() && self.pid_namespace == last.pid_namespace => {
                last.ask_proc()
            }
            // The machine has booted since.
            Some(false) if self.machine_name == last.machine_name => Predecessor::Gone,
            _ if self.folder.looks_like(last.folder) => Predecessor::Elsewhere,
            _ => Predecessor::Unknown,
        }
    }

    /// Each thread is asked, since the first may have ended before the rest.
    fn has_folder_open(&self) -> io::Result<bool> {
        for thread in fs::read_dir(format!("/proc/{}/task", self.pid))? {
            match fs::metadata(thread?.path().join(format!("fd/{}", self.descriptor))) {
                Ok(open) => return Ok(FolderId::of(&open) == self.folder),
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
        }
        Ok(false)
    }

    fn ask_proc(&self) -> Predecessor {
        // `/proc` may hide the processes of other users, but a signal finds them.
        match i32::try_from(self.pid).ok().and_then(Pid::from_raw).map(test_kill_process) {
            Some(Ok(())) => match self.has_folder_open() {
                Ok(true) => Predecessor::Alive,
                Err(error) if error.kind() != io::ErrorKind::NotFound => Predecessor::Unknown,
                _ => Predecessor::Gone,
            },
            Some(Err(Errno::SRCH)) => Predecessor::Gone,
            _ => Predecessor::Unknown,
        }
    }
}

impl Store {
    /// How a successor can find this process, and what has become of the one that `saved` the state.
    pub fn writers(&self, saved: Option<&[u8]>) -> (Bytes, Predecessor) {
        let Ok(own) = Writer::own(self.folder.directory()) else { return Default::default() };
        let last = saved.and_then(last_writer).and_then(|bytes| decode(&bytes).ok());
        (encode(&own).into(), last.map_or(Predecessor::Unknown, |last| own.look_for(&last)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tempfile::tempdir;

    #[test]
    fn a_writer_whose_first_thread_has_ended_is_alive() {
        let folders = [tempdir().unwrap(), tempdir().unwrap()];
        let [original, copy] = folders.each_ref().map(|it| File::open(it).unwrap());
        let [last, own] = [&original, &copy].map(|it| Writer::own(it).unwrap());
        let script = "import ctypes, os, sys, threading; os.dup2(os.open(sys.argv[1], os.O_RDONLY), 99); \
                      threading.Thread(target=sys.stdin.read).start(); ctypes.CDLL(None).pthread_exit(None)";
        let mut python = std::process::Command::new("python3");
        let mut child = python
            .args(["-c", script])
            .arg(folders[0].path())
            .stdin(std::process::Stdio::piped())
            .spawn()
            .unwrap();
        while !fs::read_to_string(format!("/proc/{}/stat", child.id())).unwrap().contains(") Z ") {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        let found = own.look_for(&Writer { pid: child.id(), descriptor: 99, ..last });
        child.kill().and_then(|()| child.wait()).unwrap();
        assert_eq!(found, Predecessor::Alive);
    }

    #[test]
    fn the_writer_of_a_copy_is_gone_only_if_this_machine_can_know_it() {
        let folders = [tempdir().unwrap(), tempdir().unwrap()];
        let [original, copy] = folders.each_ref().map(|it| File::open(it).unwrap());
        let [last, own] = [&original, &copy].map(|it| Writer::own(it).unwrap());
        assert_eq!(own.look_for(&last), Predecessor::Alive);
        drop(original);
        assert_eq!(own.look_for(&last), Predecessor::Gone);

        let in_a_container = Writer { pid_namespace: Some(0), machine_name: 0, ..last };
        let before_a_boot = Writer { boot: Some(0), ..last };
        let on_another_machine = Writer { machine_name: 0, ..before_a_boot };
        for (last, of_a_copy, of_the_same_folder) in [
            (in_a_container, Predecessor::Unknown, Predecessor::Gone),
            (before_a_boot, Predecessor::Gone, Predecessor::Gone),
            (on_another_machine, Predecessor::Unknown, Predecessor::Elsewhere),
        ] {
            assert_eq!(own.look_for(&last), of_a_copy);
            assert_eq!(own.look_for(&Writer { folder: own.folder, ..last }), of_the_same_folder);
        }
    }
}
