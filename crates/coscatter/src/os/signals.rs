//! Keeps the program's signal handlers from holding up the engine.
//!
//! A handler may run for any time, or never return. So a caller blocks its signals while it holds anything that the
//! engine needs, and they are delivered when it lets go. It does not block them while it sleeps.

use nix::sys::signal::{SigSet, SigmaskHow, Signal};
use rustix::thread::futex;
use std::cell::Cell;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{self, PoisonError};
use std::time::{Duration, Instant};

/// The thread raises these itself. If one were blocked, the kernel would end the process without its handler.
const FAULTS: [Signal; 6] =
    [Signal::SIGSEGV, Signal::SIGBUS, Signal::SIGFPE, Signal::SIGILL, Signal::SIGTRAP, Signal::SIGSYS];

thread_local! {
    static ARE_BLOCKED: Cell<bool> = const { Cell::new(false) };
    static IS_IN_CALL: Cell<bool> = const { Cell::new(false) };
    /// Until it is restored.
    static PROGRAMS_MASK: Cell<Option<SigSet>> = const { Cell::new(None) };
}

/// This thread is one of ours, so [`Blocked`] needs no system call on it.
pub(crate) fn note_all_blocked() {
    ARE_BLOCKED.set(true);
}

/// While this is held, the thread takes no signals. Several must be dropped in reverse order.
pub(crate) struct Blocked {
    is_outermost: bool,
    thread: PhantomData<*const ()>,
}

impl Blocked {
    #[inline]
    pub fn new() -> Blocked {
        let is_outermost = !ARE_BLOCKED.get();
        if is_outermost {
            block();
        }
        Blocked { is_outermost, thread: PhantomData }
    }

    /// Whether they were so already: the thread is one of ours, or is doing the engine's work.
    pub fn was_blocked(&self) -> bool {
        !self.is_outermost
    }
}

impl Drop for Blocked {
    #[inline]
    fn drop(&mut self) {
        if self.is_outermost {
            ARE_BLOCKED.set(false);
            restore_if_due();
        }
    }
}

#[inline(never)]
fn block() {
    if PROGRAMS_MASK.get().is_none() {
        let mut signals = SigSet::all();
        FAULTS.into_iter().for_each(|fault| signals.remove(fault));
        PROGRAMS_MASK.set(signals.thread_swap_mask(SigmaskHow::SIG_BLOCK).ok());
    }
    ARE_BLOCKED.set(true);
}

#[inline(never)]
fn restore_if_due() {
    if !ARE_BLOCKED.get()
        && !IS_IN_CALL.get()
        && let Some(mask) = PROGRAMS_MASK.take()
    {
        let _ = mask.thread_set_mask();
    }
}

/// While this is held, signals that have been blocked stay so, and a call changes the mask twice, not twice for each lock.
///
/// Whatever may sleep or run the program's code meanwhile goes through `with_signals`.
pub struct OneCall {
    was_in_call: bool,
    thread: PhantomData<*const ()>,
}

impl OneCall {
    /// It blocks nothing by itself.
    pub fn enter() -> OneCall {
        OneCall { was_in_call: IS_IN_CALL.replace(true), thread: PhantomData }
    }
}

impl Drop for OneCall {
    fn drop(&mut self) {
        IS_IN_CALL.set(self.was_in_call);
        restore_if_due();
    }
}

/// Runs `work` as if there were no [`OneCall`].
pub(crate) fn with_signals<R>(work: impl FnOnce() -> R) -> R {
    let _resumes = OneCall { was_in_call: IS_IN_CALL.replace(false), thread: PhantomData };
    restore_if_due();
    work()
}

/// A lock and its condition variable, for what callers share with the engine. No handler runs while it is held.
#[derive(Default)]
pub(crate) struct Monitor<T> {
    value: sync::Mutex<T>,
    /// Counts notifications. The standard library's condition variable would take the lock back with signals unblocked.
    changes: AtomicU32,
    sleepers: AtomicU32,
}

/// The fields are dropped in this order: the lock is free before a handler runs.
pub(crate) struct Guard<'a, T> {
    value: sync::MutexGuard<'a, T>,
    _blocked: Blocked,
}

impl<T> Monitor<T> {
    pub fn new(value: T) -> Monitor<T> {
        Monitor { value: value.into(), changes: AtomicU32::new(0), sleepers: AtomicU32::new(0) }
    }

    pub fn lock(&self) -> Guard<'_, T> {
        let _blocked = Blocked::new();
        Guard { value: self.value.lock().unwrap_or_else(PoisonError::into_inner), _blocked }
    }

    /// Gives up the lock until `is_done`, or for at most `patience`.
    pub fn wait<'a>(
        &'a self,
        mut guard: Guard<'a, T>,
        patience: Duration,
        is_done: impl Fn(&T) -> bool,
    ) -> Guard<'a, T> {
        let began = Instant::now();
        loop {
            // Read under the lock, so a change that `is_done` misses is notified later than this.
            let (seen, left) = (self.changes.load(SeqCst), patience.saturating_sub(began.elapsed()));
            if is_done(&guard) || left.is_zero() {
                return guard;
            }
            drop(guard);
            self.sleepers.fetch_add(1, SeqCst);
            let left = left.try_into().ok();
            let _ = with_signals(|| futex::wait(&self.changes, futex::Flags::PRIVATE, seen, left.as_ref()));
            self.sleepers.fetch_sub(1, SeqCst);
            guard = self.lock();
        }
    }

    pub fn notify_all(&self) {
        self.changes.fetch_add(1, SeqCst);
        // One who is not counted yet will find the change in its `wait`.
        if self.sleepers.load(SeqCst) > 0 {
            let _ = futex::wake(&self.changes, futex::Flags::PRIVATE, i32::MAX as u32);
        }
    }
}

impl<T> Deref for Guard<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> DerefMut for Guard<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.value
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_keeps_signals_blocked_between_its_locks_but_not_for_a_sleep_nor_afterwards() {
        let is_blocked = || SigSet::thread_get_mask().unwrap().contains(Signal::SIGUSR1);
        let call = OneCall::enter();
        drop(Blocked::new());
        drop(OneCall::enter());
        assert!(is_blocked() && !Blocked::new().was_blocked());
        assert!(!with_signals(|| (drop(Blocked::new()), is_blocked()).1));
        drop(Blocked::new());
        assert!(is_blocked());
        drop(call);
        assert!(!is_blocked());
    }

    #[test]
    fn signals_are_blocked_for_just_as_long_as_the_lock_is_held() {
        let is_blocked = |signal| SigSet::thread_get_mask().unwrap().contains(signal);
        let monitor = Monitor::new(0);
        let guard = monitor.wait(monitor.lock(), Duration::from_millis(1), |_| !is_blocked(Signal::SIGUSR1));
        drop(Blocked::new());
        assert!(is_blocked(Signal::SIGUSR1) && !is_blocked(Signal::SIGSEGV));
        drop(guard);
        assert!(!is_blocked(Signal::SIGUSR1));
    }
}
