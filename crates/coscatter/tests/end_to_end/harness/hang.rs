//! A disk that hangs, for ranks that are threads. This program's own `fdatasync` takes the place of the C library's.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Condvar, Mutex};

static HUNG: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());
static CHANGED: Condvar = Condvar::new();
/// Spares other tests the lock, which a forked child could find taken.
static COUNT: AtomicUsize = AtomicUsize::new(0);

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
