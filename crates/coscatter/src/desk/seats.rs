//! A first-come, first-served semaphore whose permits carry memory. Threads that read at once share the reads' part of the budget by it.

use std::collections::VecDeque;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::{self, ThreadId};
use std::time::Duration;

#[derive(Default)]
pub(crate) struct Seats<T> {
    queue: Mutex<Queue<T>>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue<T> {
    /// What those left who have sat here before.
    free: Vec<T>,
    taken: usize,
    waiting: VecDeque<ThreadId>,
}

/// What it holds goes to the next who sits here.
pub(crate) struct Seat<'a, T: Default> {
    seats: &'a Seats<T>,
    pub held: T,
}

impl<T: Default> Seats<T> {
    fn lock(&self) -> MutexGuard<'_, Queue<T>> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Waits at most `patience` for one of `count` seats.
    pub fn take(&self, count: usize, patience: Duration) -> Option<Seat<'_, T>> {
        let (me, mut queue) = (thread::current().id(), self.lock());
        queue.waiting.push_back(me);
        let must_wait = |queue: &mut Queue<T>| queue.taken >= count || queue.waiting[0] != me;
        let waited = self.changed.wait_timeout_while(queue, patience, must_wait);
        let mut queue = waited.unwrap_or_else(PoisonError::into_inner).0;
        let held = (!must_wait(&mut queue)).then(|| queue.free.pop().unwrap_or_default());
        queue.taken += usize::from(held.is_some());
        queue.waiting.retain(|&waiter| waiter != me);
        if !queue.waiting.is_empty() && queue.taken < count {
            self.changed.notify_all();
        }
        drop(queue);
        held.map(|held| Seat { seats: self, held })
    }
}

impl<T: Default> Drop for Seat<'_, T> {
    fn drop(&mut self) {
        let mut queue = self.seats.lock();
        queue.free.push(std::mem::take(&mut self.held));
        queue.taken -= 1;
        if !queue.waiting.is_empty() {
            self.seats.changed.notify_all();
        }
    }
}

#[test]
fn a_wait_for_a_seat_ends_at_its_deadline_and_holds_up_nobody_behind_it() {
    let seats = Seats::<u32>::default();
    let mut first = seats.take(1, Duration::ZERO).unwrap();
    first.held = 7;
    thread::scope(|scope| {
        assert!(scope.spawn(|| seats.take(1, Duration::from_millis(1)).is_none()).join().unwrap());
        let next = scope.spawn(|| seats.take(1, Duration::MAX).map(|seat| seat.held));
        drop(first);
        assert_eq!(next.join().unwrap(), Some(7));
    });
}
