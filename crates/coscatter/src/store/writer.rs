//! Whether the process that saved a store's state still has its store.
//!
//! A lock fences that process only if this folder is the one that it had. A copy has a lock of its own. So each process
//! saves where it can be found, and one that starts on a copy looks there.

use super::entries::{open_in, state_names};
use super::glance::glance;
use super::{Store, path};
use bytes::Bytes;
use coscatter_base::Predecessor;
use coscatter_base::codec::{decode, encode};
use coscatter_control::last_writer;
use rustix::fs::OFlags;
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use serde::{Deserialize, Serialize};
use std::ffi::OsStr;
use std::fs::{self, File, Metadata, TryLockError};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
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
#[derive(Clone, Serialize, Deserialize)]
struct Writer {
    boot: Option<u128>,
    pid_namespace: Option<u64>,
    pid: u32,
    /// Its descriptor of the folder.
    descriptor: i32,
    folder: FolderId,
    path: Vec<u8>,
}

impl Writer {
    fn own(folder: &File) -> io::Result<Writer> {
        let (pid, boot) = (std::process::id(), fs::read_to_string("/proc/sys/kernel/random/boot_id"));
        // A `/proc` that was mounted for another namespace has other numbers.
        let is_own_proc = fs::read_link("/proc/self").is_ok_and(|link| link.as_os_str() == &*pid.to_string());
        Ok(Writer {
            boot: boot.ok().and_then(|id| u128::from_str_radix(&id.trim().replace('-', ""), 16).ok()),
            pid_namespace: fs::metadata("/proc/self/ns/pid").ok().filter(|_| is_own_proc).map(|it| it.ino()),
            pid,
            descriptor: folder.as_raw_fd(),
            folder: FolderId::of(&folder.metadata()?),
            path: fs::read_link(format!("/proc/self/fd/{}", folder.as_raw_fd()))
                .unwrap_or_default()
                .into_os_string()
                .into_vec(),
        })
    }

    fn look_for(&self, last: &Writer) -> Predecessor {
        match self.boot.zip(last.boot).map(|(ours, theirs)| ours == theirs) {
            // One kernel gives a folder's lock to one process.
            Some(true) if self.folder == last.folder => Predecessor::Gone,
            // The copy may be from before the job's last restart.
            _ if self.folder != last.folder && last.is_locked(self) == Some(true) => Predecessor::Alive,
            Some(true) if self.pid_namespace.is_some() && self.pid_namespace == last.pid_namespace => {
                last.ask_proc()
            }
            // A machine that has booted since can't be told from another of its name.
            _ if self.folder.looks_like(last.folder) => Predecessor::Elsewhere,
            _ => Predecessor::Unknown,
        }
    }

    /// Whether `last` had another folder, which may be a snapshot's original, and so have this one's inode and birth time.
    ///
    /// A reboot can renumber a device. That only makes a recovery stop where a copy could explain a lost commit.
    fn is_displaced_from(&self, last: &Writer) -> bool {
        self.folder != last.folder || (self.boot != last.boot && self.path != last.path)
    }

    /// Whether any process but `asker` holds the lock of its folder, if that is still to be found here.
    fn is_locked(&self, asker: &Writer) -> Option<bool> {
        let folder = path::open(Path::new(OsStr::from_bytes(&self.path)), false).ok()?;
        let is_same = FolderId::of(&folder.metadata().ok()?) == self.folder;
        let name = is_same.then(|| state_names(&folder))?.ok()?.pop()?.to_string();
        let state = open_in(&folder, &name, OFlags::RDONLY).ok()?;
        // A copy by `cp -al` has the very same file, and so the same lock.
        let identity = |about: Metadata| (about.dev(), about.ino());
        let own = Path::new(OsStr::from_bytes(&asker.path)).join(name).metadata().ok().map(identity);
        if own == Some(identity(state.metadata().ok()?)) {
            return Some(false);
        }
        // A rank that is starting on it tries again.
        let tried = state.try_lock_shared().map(|()| state.unlock());
        Some(matches!(tried, Err(TryLockError::WouldBlock)))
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
    /// See [`StartupState::is_displaced`](coscatter_core::node::StartupState::is_displaced).
    pub fn is_displaced(&self, saved: Option<&[u8]>) -> bool {
        let last = saved.and_then(last_writer).and_then(|bytes| decode(&bytes).ok());
        Writer::own(self.folder.directory())
            .ok()
            .zip(last)
            .is_some_and(|(own, last)| own.is_displaced_from(&last))
    }

    /// How a successor can find this process, and what has become of the one that `saved` the state.
    pub fn writers(&mut self, saved: Option<&[u8]>) -> (Bytes, Predecessor) {
        let Ok(own) = Writer::own(self.folder.directory()) else { return Default::default() };
        let last = saved.and_then(last_writer).and_then(|bytes| decode(&bytes).ok());
        (encode(&own).into(), last.map_or(Predecessor::Unknown, |last| self.follow(&own, &last)))
    }

    /// The user vouches that every earlier start has ended.
    pub fn vouch(&mut self) {
        self.state.is_uncontended = true;
    }

    fn follow(&mut self, own: &Writer, last: &Writer) -> Predecessor {
        let (asker, asked) = (own.clone(), last.clone());
        let look = move || asker.look_for(&asked);
        let original = Path::new(OsStr::from_bytes(&last.path));
        // A process whose disk hangs is as good as paused, and comes back with it.
        let found = if own.folder == last.folder {
            look()
        } else {
            glance(original, look).unwrap_or(Predecessor::Alive)
        };
        self.state.is_contested |= found != Predecessor::Gone;
        self.state.is_uncontended = found == Predecessor::Gone && !self.state.is_newly_taken;
        found
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::Place;
    use crate::store::names::STATE;
    use crate::store::tests::{HANGS, open};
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

        let in_a_container = Writer { pid_namespace: Some(0), ..last.clone() };
        let under_another_kernel = Writer { boot: Some(0), ..last };
        for (last, of_the_same_folder) in
            [(in_a_container, Predecessor::Gone), (under_another_kernel, Predecessor::Elsewhere)]
        {
            assert_eq!(own.look_for(&last), Predecessor::Unknown);
            assert_eq!(own.look_for(&Writer { folder: own.folder, ..last }), of_the_same_folder);
        }
    }

    #[test]
    fn a_writer_on_another_machine_or_in_a_container_with_a_mount_of_its_own_is_to_be_fenced() {
        let folder = tempdir().unwrap();
        let mut store = open(folder.path()).0;
        let own = Writer::own(store.folder.directory()).unwrap();
        let mounted = FolderId { device: !own.folder.device, ..own.folder };
        let in_a_container = Writer { pid_namespace: Some(0), folder: mounted, ..own.clone() };
        let elsewhere = Writer { boot: Some(0), ..own.clone() };
        for (last, is_newly_taken, expected) in [
            (&in_a_container, false, (true, false)),
            (&elsewhere, false, (true, false)),
            (&own, false, (false, true)),
            (&own, true, (false, false)),
        ] {
            (store.state.is_contested, store.state.is_newly_taken) = (false, is_newly_taken);
            store.follow(&own, last);
            assert_eq!((store.state.is_contested, store.state.is_uncontended), expected);
        }
    }

    #[test]
    fn a_copy_does_not_wait_for_the_hung_disk_of_its_original_nor_take_its_writer_for_gone() {
        let folders = [tempdir().unwrap(), tempdir().unwrap()];
        let [original, mut copy] = folders.each_ref().map(|it| open(it.path()).0);
        let [last, own] = [&original, &copy].map(|it| Writer::own(it.folder.directory()).unwrap());
        // An answer would show that it is gone.
        drop(original);
        fs::write(folders[0].path().join(HANGS), "").unwrap();
        assert_eq!(copy.follow(&own, &Writer { descriptor: i32::MAX, ..last }), Predecessor::Alive);
    }

    #[test]
    fn a_copy_by_hard_links_does_not_take_its_own_lock_for_that_of_its_writer() {
        let root = tempdir().unwrap();
        let open = |name| Store::open(Place::Given(root.path().join(name)), "tide").unwrap().0;
        let writer = |store: &Store| Writer::own(store.folder.directory()).unwrap();
        let last = Writer { descriptor: i32::MAX, ..writer(&open("original")) };
        fs::create_dir(root.path().join("copy")).unwrap();
        let [original, copy] = ["original", "copy"].map(|it| root.path().join(it).join(STATE));
        fs::hard_link(&original, &copy).unwrap();
        let lock = File::open(&copy).unwrap();
        lock.lock().unwrap();
        let own = Writer::own(&File::open(root.path().join("copy")).unwrap()).unwrap();
        assert_eq!(own.look_for(&last), Predecessor::Gone);
    }

    #[test]
    fn a_snapshot_is_told_from_its_original_by_its_device_or_after_a_reboot_by_its_path() {
        let folder = tempdir().unwrap();
        let own = Writer::own(&File::open(&folder).unwrap()).unwrap();
        let on_another_device =
            Writer { folder: FolderId { device: !own.folder.device, ..own.folder }, ..own.clone() };
        let renamed = Writer { path: b"/elsewhere".into(), ..own.clone() };
        let rebooted = |writer: &Writer| Writer { boot: Some(0), ..writer.clone() };
        assert!([&on_another_device, &rebooted(&renamed)].iter().all(|last| own.is_displaced_from(last)));
        assert!([&own, &renamed, &rebooted(&own)].iter().all(|last| !own.is_displaced_from(last)));
    }

    #[test]
    fn a_copy_is_not_fenced_while_a_successor_of_its_writer_has_the_original() {
        let root = tempdir().unwrap();
        let open = |name| Store::open(Place::Given(root.path().join(name)), "tide").unwrap().0;
        let writer = |store: &Store| Writer::own(store.folder.directory()).unwrap();
        // No process has that descriptor.
        let last = Writer { descriptor: i32::MAX, ..writer(&open("original")) };
        let (copy, successor) = (open("copy"), open("original"));
        assert_eq!(writer(&copy).look_for(&last), Predecessor::Alive);
        drop(successor);
        assert_eq!(writer(&copy).look_for(&last), Predecessor::Gone);
    }
}
