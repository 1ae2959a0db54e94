//! Who holds a store's lock.
//!
//! `mpirun` returns once it has sent SIGKILL, and a killed process gives up its locks only after it has freed its
//! memory. On a busy machine, or with a large process, that takes many seconds.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

/// A process that is stuck in the kernel may never be gone.
const DYING_PATIENCE: Duration = Duration::from_secs(300);
const LOOK_GAP: Duration = Duration::from_secs(1);
/// `/proc/locks` comes in pieces, and skips lines if other locks are released in between.
const READS: usize = 8;

/// The kernel's `PF_EXITING`.
const EXITING: u64 = 4;

/// A wait for a lock. It goes on beyond its patience for as long as the holder is seen to be dying.
pub(super) struct Watch {
    began: Instant,
    patience: Duration,
    look_after: Duration,
    has_run_out: bool,
}

impl Watch {
    pub fn new(patience: Duration) -> Watch {
        Watch { began: Instant::now(), patience, look_after: patience, has_run_out: false }
    }

    /// True from before the last try on.
    pub fn is_impatient(&self) -> bool {
        self.began.elapsed() > self.patience
    }

    /// The lock was not to be had. `file` is the one that carries it, if that could be opened.
    ///
    /// Says whether to try again, as it does once after the last look: the holder may have gone meanwhile.
    pub fn goes_on(&mut self, file: Option<&File>) -> bool {
        let (waited, goes_on) = (self.began.elapsed(), !self.has_run_out);
        if waited > self.look_after {
            self.has_run_out = waited > DYING_PATIENCE || !file.is_some_and(is_dying);
            self.look_after = waited + LOOK_GAP;
        }
        goes_on
    }
}

/// Whether the process that locked `file` has been killed or is exiting, as far as `/proc` tells.
fn is_dying(file: &File) -> bool {
    let Ok(about) = file.metadata() else { return false };
    // The device is left out, since on btrfs and overlays it is not the one that `stat` gives.
    let inode = format!(":{}", about.ino());
    let names_dying = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [_, "FLOCK", _, _, pid, place, ..] => place.ends_with(&inode) && process_is_dying(pid) == Some(true),
        _ => false,
    };
    (0..READS).any(|_| fs::read_to_string("/proc/locks").is_ok_and(|it| it.lines().any(names_dying)))
}

fn process_is_dying(pid: &str) -> Option<bool> {
    let read =
        |name| Some(String::from_utf8_lossy(&fs::read(format!("/proc/{pid}/{name}")).ok()?).into_owned());
    let flags: u64 = read("stat")?.rsplit_once(") ")?.1.split(' ').nth(6)?.parse().ok()?;
    let status = read("status")?;
    let pending =
        u64::from_str_radix(status.lines().find_map(|it| it.strip_prefix("ShdPnd:"))?.trim(), 16).ok()?;
    Some(flags & EXITING != 0 || pending & (1 << (libc::SIGKILL - 1)) != 0)
}

#[cfg(test)]
mod tests {
    use crate::store::{Place, Store};
    use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
    use std::fs::File;
    use std::process::{Child, Command};
    use std::time::Duration;

    /// The child takes the lock on our descriptor. Until we reap it, it is a holder that has not finished dying.
    fn dying_holder(lock: &File) -> Child {
        let child = Command::new("flock").arg("0").stdin(lock.try_clone().unwrap()).spawn().unwrap();
        waitid(WaitId::Pid(Pid::from_child(&child)), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).unwrap();
        child
    }

    #[test]
    fn a_dying_holder_is_seen_while_other_locks_come_and_go() {
        let [lock, others @ ..] = &[(); 200].map(|()| tempfile::tempfile().unwrap());
        let mut child = dying_holder(lock);
        std::thread::scope(|scope| {
            let misses = scope.spawn(|| (0..2000).filter(|_| !super::is_dying(lock)).count());
            while !misses.is_finished() {
                others.iter().for_each(|it| it.lock().unwrap());
                others.iter().for_each(|it| it.unlock().unwrap());
            }
            assert_eq!(misses.join().unwrap(), 0);
        });
        child.wait().unwrap();
    }

    #[test]
    fn a_predecessor_that_is_slow_to_die_is_waited_for() {
        let root = tempfile::tempdir().unwrap();
        let open = || Store::open(Place::Given(root.path().join("rank-0")), "tide").map(drop);
        open().unwrap();
        let lock = File::options().write(true).open(root.path().join("rank-0/state")).unwrap();
        crate::store::lock::range_lock(&lock, libc::F_OFD_SETLK, libc::F_WRLCK).unwrap();
        let mut child = dying_holder(&lock);
        std::thread::scope(|scope| {
            let successor = scope.spawn(open);
            std::thread::sleep(Duration::from_secs(6));
            assert!(!successor.is_finished());
            crate::store::lock::range_lock(&lock, libc::F_OFD_SETLK, libc::F_UNLCK).unwrap();
            lock.unlock().unwrap();
            successor.join().unwrap().unwrap();
        });
        child.wait().unwrap();
    }
}
