//! Whether the process that saved a store's state still has its store.
//!
//! A lock fences that process only if this folder is the one that it had. A copy has a lock of its own. So each process
//! saves where it can be found, and one that starts on a copy looks there.

use super::folder::open_in;
use super::glance::glance;
use super::names::STATE;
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

    /// A copy can get the inode of a deleted original, and a machine that has booted may have been restored.
    fn has_folder_of(&self, last: &Writer) -> bool {
        self.folder == last.folder
            && self.folder.born.is_some()
            && self.boot.is_some()
            && self.boot == last.boot
    }

    /// Whether any process but `asker` holds the lock of its folder, if that is still to be found here.
    fn is_locked(&self, asker: &Writer) -> Option<bool> {
        let folder = path::open(Path::new(OsStr::from_bytes(&self.path)), false).ok()?;
        let is_same = FolderId::of(&folder.metadata().ok()?) == self.folder;
        let state = is_same.then(|| open_in(&folder, STATE, OFlags::RDONLY))?.ok()?;
        // A copy by `cp -al` has the very same file, and so the same lock.
        let identity = |about: Metadata| (about.dev(), about.ino());
        let own = Path::new(OsStr::from_bytes(&asker.path)).join(STATE).metadata().ok().map(identity);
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

    /// Whether this is surely the very folder in which the state was `saved`, and neither a copy nor rolled back to a snapshot.
    pub fn is_original(&self, saved: Option<&[u8]>) -> bool {
        let last = saved.and_then(last_writer).and_then(|bytes| decode(&bytes).ok());
        Writer::own(self.folder.directory())
            .ok()
            .zip(last)
            .is_some_and(|(own, last)| own.has_folder_of(&last))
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
    use crate::store::tests::{HANGS, ON_NETWORK, ask, block, id, open};
    use coscatter_base::DiskRequest::{Load, Remove, Save};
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

    /// Two processes on one folder, as on a file system that locks for each machine apart.
    fn on_two_machines(folder: &Path) -> [Store; 2] {
        let mut old = open(folder).0;
        assert_eq!(
            ask(&mut old, [block(1, &["a"]), vec![Save("old".into())]].concat()),
            ["sealed 1", "saved"]
        );
        old.folder.unlock();
        let mut new = Store::open(Place::Given(folder.into()), "job").unwrap().0;
        let own = Writer::own(new.folder.directory()).unwrap();
        assert_eq!(new.follow(&own, &Writer { boot: Some(0), ..own.clone() }), Predecessor::Elsewhere);
        [old, new]
    }

    #[test]
    fn a_writer_on_another_machine_saves_nothing_once_its_successor_has() {
        let folder = tempdir().unwrap();
        let [mut old, mut new] = on_two_machines(folder.path());
        assert_eq!(ask(&mut new, [Save("new".into())]), ["saved"]);
        for _ in 0..2 {
            assert_ne!(ask(&mut old, [Save("woken".into())]), ["saved"]);
        }
        assert!(old.check_standing().is_err());
        drop((old, new));
        assert_eq!(open(folder.path()).1.saved, Some("new".into()));
    }

    #[test]
    fn a_writer_on_another_machine_saves_nothing_though_its_successor_could_make_no_new_file() {
        let folder = tempdir().unwrap();
        let [mut old, mut new] = on_two_machines(folder.path());
        fs::create_dir(folder.path().join(crate::store::names::REPLACEMENT)).unwrap();
        assert_eq!(ask(&mut new, [Save("new".into())]), ["saved"]);
        assert!(ask(&mut old, [Save("woken".into())]).is_empty() && old.check_standing().is_err());
        drop((old, new));
        assert_eq!(open(folder.path()).1.saved, Some("new".into()));
    }

    #[test]
    fn with_no_lock_and_no_room_a_successor_saves_nothing_that_a_writer_which_hung_within_a_save_can_overwrite()
     {
        for wakes_first in [false, true] {
            let folder = tempdir().unwrap();
            let [mut old, mut new] = on_two_machines(folder.path());
            // As on a network file system.
            new.state.is_on_network = true;
            let obstacle = folder.path().join(crate::store::names::REPLACEMENT);
            fs::create_dir(&obstacle).unwrap();
            assert!(!old.state.is_overtaken(&old.folder));
            assert_eq!(ask(&mut new, [Save("new".into()), Save("new".into())]), ["error"; 2]);
            fs::remove_dir(obstacle).unwrap();
            if !wakes_first {
                assert_eq!(ask(&mut new, [Save("new".into())]), ["saved"]);
            }
            old.state.save(b"woken").unwrap();
            assert_eq!(old.folder.check_present().is_ok(), wakes_first);
            assert!(!wakes_first || ask(&mut new, [Save("new".into())]).is_empty());
            let (_, saved) = crate::store::StateFile::peek(new.folder.state_file().unwrap()).unwrap();
            assert_eq!(saved, if wakes_first { "woken" } else { "new" });
        }
    }

    #[test]
    fn a_successor_on_the_last_writers_machine_needs_no_room_unless_another_start_has_yet_to_save() {
        for has_saved in [true, false] {
            let folder = tempdir().unwrap();
            let [_, mut between] = on_two_machines(folder.path());
            between.state.is_on_network = true;
            between.prepare().unwrap();
            assert!(!has_saved || ask(&mut between, [Save("between".into())]) == ["saved"]);
            between.folder.unlock();
            let mut new = Store::open(Place::Given(folder.path().into()), "job").unwrap().0;
            (new.state.is_on_network, new.state.is_contested) = (true, true);
            let own = Writer::own(new.folder.directory()).unwrap();
            assert_eq!(new.follow(&own, &own), Predecessor::Gone);
            fs::create_dir(folder.path().join(crate::store::names::REPLACEMENT)).unwrap();
            assert_eq!(ask(&mut new, [Save("new".into())]), [if has_saved { "saved" } else { "error" }]);
        }
    }

    #[test]
    #[should_panic(expected = "it waits for room")]
    fn known_issue_a_successor_on_another_machine_does_not_resume_on_a_full_network_file_system() {
        let folder = tempdir().unwrap();
        let [_, mut new] = on_two_machines(folder.path());
        new.state.is_on_network = true;
        fs::create_dir(folder.path().join(crate::store::names::REPLACEMENT)).unwrap();
        assert_eq!(ask(&mut new, [Save("new".into())]), ["saved"], "it waits for room");
    }

    #[test]
    fn a_writer_on_another_machine_is_fenced_though_its_successor_found_the_state_damaged() {
        let folder = tempdir().unwrap();
        let [mut old, _] = on_two_machines(folder.path());
        assert_eq!(ask(&mut old, [Save("older".into())]), ["saved"]);
        fs::write(folder.path().join(STATE), "damaged").unwrap();
        fs::write(folder.path().join(ON_NETWORK), "").unwrap();
        let mut new = Store::open(Place::Given(folder.path().into()), "job").unwrap().0;
        assert_eq!(ask(&mut new, [Save("new".into())]), ["saved"]);
        assert_ne!(ask(&mut old, [Save("woken".into())]), ["saved"]);
        drop((old, new));
        assert_eq!(open(folder.path()).1.saved, Some("new".into()));
        let mut files = fs::read_dir(&folder).unwrap().map(|it| fs::read(it.unwrap().path()).unwrap());
        assert!(files.any(|it| it == b"damaged"));
    }

    #[test]
    fn a_store_without_a_history_also_waits_for_room_to_fence_unless_it_is_vouched_for() {
        for is_vouched_for in [false, true] {
            let folder = tempdir().unwrap();
            let open = || Store::open(Place::Given(folder.path().into()), "job").unwrap().0;
            let mut first = open();
            first.folder.unlock();
            fs::write(folder.path().join(ON_NETWORK), "").unwrap();
            let obstacle = folder.path().join(crate::store::names::REPLACEMENT);
            fs::create_dir(&obstacle).unwrap();
            let mut second = open();
            if is_vouched_for {
                second.vouch();
            } else {
                assert_eq!(ask(&mut second, [Save("second".into())]), ["error"]);
                fs::remove_dir(obstacle).unwrap();
            }
            assert_eq!(ask(&mut second, [Save("second".into())]), ["saved"]);
            assert_ne!(ask(&mut first, [Save("woken".into())]), ["saved"]);
            let (_, saved) = crate::store::StateFile::peek(second.folder.state_file().unwrap()).unwrap();
            assert_eq!(saved, "second");
        }
    }

    #[test]
    fn a_successor_that_is_vouched_for_needs_no_room() {
        let folder = tempdir().unwrap();
        let [_, mut new] = on_two_machines(folder.path());
        new.state.is_on_network = true;
        new.vouch();
        fs::create_dir(folder.path().join(crate::store::names::REPLACEMENT)).unwrap();
        assert_eq!(ask(&mut new, [Save("new".into())]), ["saved"]);
    }

    #[test]
    fn a_start_that_hung_as_it_took_over_does_not_put_its_state_in_the_place_of_the_next() {
        let folder = tempdir().unwrap();
        let [mut hung, mut next] = on_two_machines(folder.path());
        assert_eq!(ask(&mut next, [Save("new".into())]), ["saved"]);
        assert!(hung.folder.replace_state(|_| Ok(())).is_err());
        assert_eq!(ask(&mut next, [Save("newer".into())]), ["saved"]);
    }

    #[test]
    fn a_writer_in_another_container_with_a_mount_of_its_own_is_fenced_too() {
        let folder = tempdir().unwrap();
        let [old, mut new] = on_two_machines(folder.path());
        let own = Writer::own(new.folder.directory()).unwrap();
        let mounted = FolderId { device: !own.folder.device, ..own.folder };
        new.follow(&own, &Writer { pid_namespace: Some(0), folder: mounted, ..own.clone() });
        assert_eq!(ask(&mut new, [Save("new".into())]), ["saved"]);
        assert!(old.folder.check_present().is_err());
    }

    #[test]
    fn a_first_start_that_wakes_on_another_machine_writes_nothing_over_the_second() {
        let folder = tempdir().unwrap();
        let mut first = Store::open(Place::Given(folder.path().into()), "job").unwrap().0;
        first.folder.unlock();
        assert_eq!(ask(&mut open(folder.path()).0, [Save("second".into())]), ["saved"]);
        assert!(ask(&mut first, [Save("woken".into())]).is_empty());
        drop(first);
        assert_eq!(open(folder.path()).1.saved, Some("second".into()));
    }

    #[test]
    fn a_writer_that_wakes_in_the_midst_of_its_requests_erases_no_block_of_its_successors() {
        let folder = tempdir().unwrap();
        let [mut old, mut new] = on_two_machines(folder.path());
        ask(&mut new, [vec![Save("new".into()), Remove(id(1))], block(2, &["b"])].concat());
        ask(&mut old, [vec![Remove(id(1))], block(3, &["woken"])].concat());
        assert_eq!(ask(&mut new, [Load(id(2), 0)]), ["b"]);
    }

    #[test]
    fn a_successor_writes_nothing_if_the_writer_on_another_machine_has_saved_meanwhile() {
        let folder = tempdir().unwrap();
        let [mut old, mut new] = on_two_machines(folder.path());
        assert_eq!(ask(&mut old, [Save("woken".into())]), ["saved"]);
        assert!(ask(&mut new, [Remove(id(1)), Save("new".into())]).is_empty());
        assert!(new.check_standing().unwrap_err().to_string().contains("still writes"));
        assert_eq!(ask(&mut old, [Save("later".into()), Load(id(1), 0)]), ["saved", "a"]);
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
    #[should_panic(expected = "may be a backup")]
    fn known_issue_a_store_that_missed_the_close_stops_the_next_run_after_a_reboot() {
        let folder = tempdir().unwrap();
        let own = Writer::own(&File::open(&folder).unwrap()).unwrap();
        assert!(own.has_folder_of(&Writer { boot: Some(0), ..own.clone() }), "it may be a backup");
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
