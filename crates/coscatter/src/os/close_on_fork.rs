//! Close-on-fork, which Linux lacks, by `pthread_atfork`.
//!
//! Peers learn of a rank's death when its sockets close, and its successor when the store's lock is free. Both
//! wait for the last descriptor, so a forked child that lives on, as with Python's multiprocessing, must have none.
//!
//! Invariant: such a descriptor is opened and closed under the registry's lock, which `fork` takes too. So the
//! registry is exact in every child.

use crate::os::signals::Blocked;
use coscatter_os::standard_streams;
use std::cell::Cell;
use std::collections::BTreeSet;
use std::mem::ManuallyDrop;
use std::ops::Deref;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::{Mutex, MutexGuard, Once, PoisonError};

struct Registry {
    open: BTreeSet<RawFd>,
    /// How many forks lie between the first process and this one.
    generation: u64,
}

static REGISTRY: Mutex<Registry> = Mutex::new(Registry { open: BTreeSet::new(), generation: 0 });

/// The lock is free before a handler runs.
type Held = (MutexGuard<'static, Registry>, Blocked);

thread_local! {
    /// The lock, while this thread forks. It has no destructor, so that a thread can fork as it exits.
    static FORKING: Cell<Option<ManuallyDrop<Held>>> = const { Cell::new(None) };
}

fn registry() -> MutexGuard<'static, Registry> {
    REGISTRY.lock().unwrap_or_else(PoisonError::into_inner)
}

/// How many such descriptors are open.
pub(crate) fn count() -> usize {
    let (_blocked, registry) = (Blocked::new(), registry());
    registry.open.len()
}

extern "C" fn before_fork() {
    let blocked = Blocked::new();
    FORKING.set(Some(ManuallyDrop::new((registry(), blocked))));
}

extern "C" fn in_parent() {
    drop(FORKING.take().map(ManuallyDrop::into_inner));
}

extern "C" fn in_child() {
    let Some((registry, _)) = &mut FORKING.take().map(ManuallyDrop::into_inner) else { return };
    registry.generation += 1;
    // Not freed: the child of a threaded program may not be able to use the allocator.
    for &fd in ManuallyDrop::new(std::mem::take(&mut registry.open)).iter() {
        // SAFETY: it is open, and its owner, being of an older generation, will not close it again.
        unsafe { rustix::io::close(fd) };
    }
}

/// A descriptor that a forked child does not have. There it can only be dropped.
#[derive(Debug)]
pub(crate) struct CloseOnFork<F: AsFd = OwnedFd> {
    file: ManuallyDrop<F>,
    generation: u64,
}

impl<F: AsFd> CloseOnFork<F> {
    /// No thread can fork while `open` runs.
    pub fn open<E: From<rustix::io::Errno>>(open: impl FnOnce() -> Result<F, E>) -> Result<CloseOnFork<F>, E>
    where
        F: From<OwnedFd>,
    {
        static HANDLERS: Once = Once::new();
        HANDLERS.call_once(|| {
            // SAFETY: the handlers neither unwind nor allocate. This fails only for lack of memory.
            _ = unsafe { libc::pthread_atfork(Some(before_fork), Some(in_parent), Some(in_child)) }
        });
        let (_blocked, mut registry) = (Blocked::new(), registry());
        let file = ManuallyDrop::new(standard_streams::avoid(open)?);
        let is_new = registry.open.insert(file.as_fd().as_raw_fd());
        debug_assert!(is_new, "a descriptor was closed behind its owner's back");
        Ok(CloseOnFork { file, generation: registry.generation })
    }
}

impl<F: AsFd> Drop for CloseOnFork<F> {
    fn drop(&mut self) {
        let (_blocked, mut registry) = (Blocked::new(), registry());
        if registry.generation == self.generation {
            registry.open.remove(&self.file.as_fd().as_raw_fd());
            // SAFETY: this is its last use.
            unsafe { ManuallyDrop::drop(&mut self.file) };
        }
    }
}

impl<F: AsFd> Deref for CloseOnFork<F> {
    type Target = F;

    fn deref(&self) -> &F {
        &self.file
    }
}

impl<F: AsFd> AsFd for CloseOnFork<F> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}
