//! What threads need in order to share memory that a forked child goes on using.
//!
//! A child inherits locks without the threads that held them. The standard library's would then wait for good.

use rustix::thread::futex;
use std::marker::PhantomData;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32, AtomicU64};

static IS_COUNTING: AtomicBool = AtomicBool::new(false);
static FORKS_BEGUN: AtomicU64 = AtomicU64::new(0);
static FORKS_ENDED: AtomicU64 = AtomicU64::new(0);

/// Has the C library count this process's forks from now on. Until then, one is always presumed.
pub fn count_forks() {
    extern "C" fn before() {
        FORKS_BEGUN.fetch_add(1, SeqCst);
    }
    extern "C" fn after() {
        FORKS_ENDED.fetch_add(1, SeqCst);
    }
    // Two threads may both get through. Each fork then counts twice, which does no harm.
    if !IS_COUNTING.load(SeqCst) {
        // SAFETY: the handlers neither unwind nor allocate.
        let status = unsafe { libc::pthread_atfork(Some(before), Some(after), Some(after)) };
        IS_COUNTING.fetch_or(status == 0, SeqCst);
    }
}

/// A lock that holds its holder's process id, so that a child can take over one that it inherited.
///
/// The child finds the guarded work at any stage, so that must be safe to begin again.
#[derive(Debug, Default)]
pub struct ProcessLock(AtomicU32);

/// Holds a [`ProcessLock`] until it is dropped.
pub struct ProcessGuard<'a>(&'a AtomicU32);

impl ProcessLock {
    /// Waits for the lock.
    pub fn lock(&self) -> ProcessGuard<'_> {
        let process = std::process::id();
        while self.0.swap(process, SeqCst) == process {
            _ = futex::wait(&self.0, futex::Flags::PRIVATE, process, None);
        }
        ProcessGuard(&self.0)
    }
}

impl Drop for ProcessGuard<'_> {
    fn drop(&mut self) {
        self.0.store(0, SeqCst);
        _ = futex::wake(self.0, futex::Flags::PRIVATE, 1);
    }
}

/// A `OnceLock` that is set by one atomic write, so that no fork finds it half set.
#[derive(Debug)]
pub struct SetOnce<T>(AtomicPtr<T>, PhantomData<std::sync::OnceLock<T>>);

impl<T> SetOnce<T> {
    /// The value, once it has been set.
    pub fn get(&self) -> Option<&T> {
        // SAFETY: it is null or from a box, which only a unique borrow frees.
        unsafe { self.0.load(SeqCst).as_ref() }
    }

    /// Like [`get`](Self::get), to change it.
    pub fn get_mut(&mut self) -> Option<&mut T> {
        // SAFETY: it is null or from a box, and the borrow is unique.
        unsafe { self.0.get_mut().as_mut() }
    }

    /// # Panics
    /// If it is set already.
    pub fn set(&self, value: T) -> &T {
        let value = Box::into_raw(Box::new(value));
        assert!(self.0.compare_exchange(null_mut(), value, SeqCst, SeqCst).is_ok(), "it is set twice");
        // SAFETY: as in `get`.
        unsafe { &*value }
    }

    /// Takes the value out, so that another can be set.
    pub fn take(&mut self) -> Option<T> {
        let value = std::mem::take(self.0.get_mut());
        // SAFETY: it is from a box, and this was the only pointer to it.
        (!value.is_null()).then(|| *unsafe { Box::from_raw(value) })
    }
}

impl<T> Default for SetOnce<T> {
    fn default() -> SetOnce<T> {
        SetOnce(AtomicPtr::default(), PhantomData)
    }
}

impl<T> Drop for SetOnce<T> {
    fn drop(&mut self) {
        self.take();
    }
}

/// A moment in the life of a process.
#[derive(Clone, Copy, Debug)]
pub struct Mark {
    process: u32,
    forks_ended: Option<u64>,
}

impl Mark {
    /// The present one.
    pub fn now() -> Mark {
        Mark {
            process: std::process::id(),
            forks_ended: IS_COUNTING.load(SeqCst).then(|| FORKS_ENDED.load(SeqCst)),
        }
    }

    /// A fork that was under way at the mark counts. It is true in the parent and in the child.
    pub fn has_forked_since(self) -> bool {
        self.has_counted_fork_since() || std::process::id() != self.process
    }

    /// The same without a system call, and so only for the C library's forks.
    pub fn has_counted_fork_since(self) -> bool {
        Some(FORKS_BEGUN.load(SeqCst)) != self.forks_ended
    }
}
