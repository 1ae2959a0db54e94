//! A disk that hangs, for ranks that are threads. This program's own `fdatasync` takes the place of the C library's.

use std::fs::File;
use std::mem::ManuallyDrop;
use std::os::fd::FromRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Condvar, Mutex, OnceLock};

static HUNG: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());
static CHANGED: Condvar = Condvar::new();
/// Spares other tests the lock, which a forked child could find taken.
static COUNT: AtomicUsize = AtomicUsize::new(0);

/// If set, a folder that gets a numbered copy of the saved state at each of its syncs: what a power loss could leave.
pub static SAVES: OnceLock<PathBuf> = OnceLock::new();

/// If set, the process is killed as it is about to sync a file under this folder, after so many such syncs.
pub static KILL_AT: OnceLock<(PathBuf, AtomicUsize)> = OnceLock::new();

/// Until this is dropped, syncs of the files under a path don't return.
pub struct Hang(PathBuf);

impl Hang {
    pub fn under(path: &Path) -> Hang {
        let path = path.canonicalize().unwrap();
        HUNG.lock().unwrap().push(path.clone());
        COUNT.fetch_add(1, SeqCst);
        Hang(path)
    }
}

impl Drop for Hang {
    fn drop(&mut self) {
        HUNG.lock().unwrap().retain(|path| *path != self.0);
        COUNT.fetch_sub(1, SeqCst);
        CHANGED.notify_all();
    }
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: libc::c_int) -> libc::c_int {
    if let Some(folder) = SAVES.get()
        && let Ok(path) = std::fs::read_link(format!("/proc/self/fd/{file}"))
        && path.ends_with("state")
    {
        // Not by its path: closing a second descriptor would give up the rank's lock.
        // SAFETY: the caller keeps it open during this call, and it is not closed here.
        let state = ManuallyDrop::new(unsafe { File::from_raw_fd(file) });
        let mut bytes = vec![0; state.metadata().unwrap().len() as usize];
        state.read_exact_at(&mut bytes, 0).unwrap();
        std::fs::write(folder.join(folder.read_dir().unwrap().count().to_string()), bytes).unwrap();
    }
    if let Some((folder, left)) = KILL_AT.get()
        && std::fs::read_link(format!("/proc/self/fd/{file}")).is_ok_and(|path| path.starts_with(folder))
        && left.fetch_sub(1, SeqCst) == 0
    {
        rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::KILL).unwrap();
    }
    if COUNT.load(SeqCst) > 0
        && let Ok(path) = std::fs::read_link(format!("/proc/self/fd/{file}"))
    {
        let is_hung = |all: &mut Vec<PathBuf>| all.iter().any(|hung| path.starts_with(hung));
        let waited = CHANGED.wait_timeout_while(HUNG.lock().unwrap(), super::PATIENCE, is_hung).unwrap().1;
        if waited.timed_out() {
            // The test has not let go, so one of its calls is waiting for this.
            OUTWAITED.fetch_add(1, SeqCst);
        }
    }
    // SAFETY: the call takes no pointer.
    unsafe { libc::syscall(libc::SYS_fdatasync, file) as libc::c_int }
}

static OUTWAITED: AtomicUsize = AtomicUsize::new(0);

/// Whether a sync has had to end by itself.
pub fn was_outwaited() -> bool {
    OUTWAITED.load(SeqCst) > 0
}
