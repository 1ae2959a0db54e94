//! A first-come, first-served semaphore whose permits carry memory. Threads that read at once share the reads' part of the budget by it.

use rustix::thread::{Pid, gettid};
use std::collections::VecDeque;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

#[derive(Default)]
pub(crate) struct Permits<T> {
    queue: Mutex<Queue<T>>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue<T> {
    /// What those left who have sat here before.
    free: Vec<T>,
    taken: usize,
    /// By the kernel's ids: `thread::current` panics in a late destructor of a thread's key.
    waiting: VecDeque<Pid>,
}

/// What it holds goes to the next who sits here.
pub(crate) struct Permit<'a, T: Default> {
    permits: &'a Permits<T>,
    pub held: T,
}

impl<T: Default> Permits<T> {
    fn lock(&self) -> MutexGuard<'_, Queue<T>> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Waits at most `patience` for one of `count` permits.
    pub fn take(&self, count: usize, patience: Duration) -> Option<Permit<'_, T>> {
        let (me, mut queue) = (gettid(), self.lock());
        queue.waiting.push_back(me);
        let must_wait = |queue: &mut Queue<T>| queue.taken >= count || queue.waiting[0] != me;
        let waited = self.changed.wait_timeout_while(queue, patience, must_wait);
        let mut queue = waited.unwrap_or_else(PoisonError::into_inner).0;
        let held = (!must_wait(&mut queue)).then(|| queue.free.pop().unwrap_or_default());
        queue.taken += usize::from(held.is_some());
        // A read may have used up all memory by the time that it leaves.
        let taken = queue.taken;
        queue.free.reserve(taken);
        queue.waiting.retain(|&waiter| waiter != me);
        if !queue.waiting.is_empty() && queue.taken < count {
            self.changed.notify_all();
        }
        drop(queue);
        held.map(|held| Permit { permits: self, held })
    }
}

impl<T: Default> Drop for Permit<'_, T> {
    fn drop(&mut self) {
        let mut queue = self.permits.lock();
        queue.free.push(std::mem::take(&mut self.held));
        queue.taken -= 1;
        if !queue.waiting.is_empty() {
            self.permits.changed.notify_all();
        }
    }
}

#[test]
fn a_wait_for_a_permit_ends_at_its_deadline_and_holds_up_nobody_behind_it() {
    let permits = Permits::<u32>::default();
    let mut first = permits.take(1, Duration::ZERO).unwrap();
    first.held = 7;
    std::thread::scope(|scope| {
        assert!(scope.spawn(|| permits.take(1, Duration::from_millis(1)).is_none()).join().unwrap());
        let next = scope.spawn(|| permits.take(1, Duration::MAX).map(|permit| permit.held));
        drop(first);
        assert_eq!(next.join().unwrap(), Some(7));
    });
}

#[test]
fn a_thread_gets_a_permit_after_the_standard_library_has_forgotten_it() {
    use std::sync::atomic::Ordering::SeqCst;
    use std::sync::atomic::{AtomicBool, AtomicU32};
    static KEY: AtomicU32 = AtomicU32::new(0);
    static HAS_SAT: AtomicBool = AtomicBool::new(false);
    /// Puts itself off to a later pass, in which all other destructors have run.
    extern "C" fn destroy(passes: *mut libc::c_void) {
        if passes.addr() > 1 {
            // SAFETY: the key exists.
            unsafe { libc::pthread_setspecific(KEY.load(SeqCst), passes.wrapping_byte_sub(1)) };
        } else {
            let sit = || Permits::<u32>::default().take(1, Duration::ZERO).is_some();
            HAS_SAT.store(std::panic::catch_unwind(sit).unwrap_or(false), SeqCst);
        }
    }
    // SAFETY: the key has a place, and its values are never read through.
    let arm = || unsafe {
        assert_eq!(libc::pthread_key_create(KEY.as_ptr(), Some(destroy)), 0);
        libc::pthread_setspecific(KEY.load(SeqCst), std::ptr::without_provenance(3));
    };
    std::thread::spawn(arm).join().unwrap();
    assert!(HAS_SAT.load(SeqCst));
}
