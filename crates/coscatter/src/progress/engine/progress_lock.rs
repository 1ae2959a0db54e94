//! Who drives the engine: its own thread, or for a brief round the caller who is waiting for it.
//!
//! That caller is running already, on a core of its own. The engine's thread has to be woken, often on
//! a core that other ranks' engines were woken on too, and must wake the caller in turn.
//! journal/small-rounds.md has the figures.

use std::sync::{Mutex, MutexGuard, PoisonError};

/// A lock on an engine, which a caller gets ahead of the engine's thread.
pub(super) struct ProgressLock<Engine> {
    /// The thread passes this before each turn, so a caller who holds it is next.
    gate: Mutex<()>,
    engine: Mutex<Engine>,
}

impl<Engine> ProgressLock<Engine> {
    pub fn new(engine: Engine) -> ProgressLock<Engine> {
        ProgressLock { gate: Mutex::new(()), engine: Mutex::new(engine) }
    }

    /// For the engine's thread. It sleeps for as long as a caller steers.
    pub fn lock(&self) -> MutexGuard<'_, Engine> {
        drop(self.gate.lock());
        self.engine.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// For a caller: runs `steer` on the engine, unless `gives_up` before the progress lock is free.
    ///
    /// It does not sleep meanwhile, which would cost it its core.
    pub fn take_over(&self, gives_up: impl Fn() -> bool, steer: impl FnOnce(&mut Engine)) {
        let Some(_gate) = spin_for(&self.gate, &gives_up) else { return };
        let Some(mut engine) = spin_for(&self.engine, &gives_up) else { return };
        steer(&mut engine);
    }
}

fn spin_for<T>(lock: &Mutex<T>, gives_up: impl Fn() -> bool) -> Option<MutexGuard<'_, T>> {
    while !gives_up() {
        match lock.try_lock() {
            Ok(guard) => return Some(guard),
            Err(_) => std::thread::yield_now(),
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    #[test]
    fn a_caller_who_gives_up_on_a_held_progress_lock_leaves_it_free_for_the_next() {
        let (progress_lock, tries) = (ProgressLock::new(0), Cell::new(0));
        let held = progress_lock.lock();
        progress_lock.take_over(|| tries.replace(tries.get() + 1) == 3, |turns| *turns += 1);
        drop(held);
        progress_lock.take_over(|| false, |turns| *turns += 10);
        assert_eq!(*progress_lock.lock(), 10);
    }
}
