//! A first-come, first-served semaphore whose permits carry memory. Threads that read at once share the reads' part of the budget by it.

use std::collections::VecDeque;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::{self, ThreadId};
use std::time::Duration;

pub(crate) struct Seats<T> {
    queue: Mutex<Queue<T>>,
    changed: Condvar,
}

struct Queue<T> {
    free: Vec<T>,
    waiting: VecDeque<ThreadId>,
}

/// What it holds goes to the next who sits here.
pub(crate) struct Seat<'a, T: Default> {
    seats: &'a Seats<T>,
    pub held: T,
}

impl<T: Default> Seats<T> {
    pub fn new(count: usize) -> Seats<T> {
        let queue = Queue { free: (0..count).map(|_| T::default()).collect(), waiting: VecDeque::new() };
        Seats { queue: Mutex::new(queue), changed: Condvar::new() }
    }

    fn lock(&self) -> MutexGuard<'_, Queue<T>> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Waits at most `patience` for a seat.
    pub fn take(&self, patience: Duration) -> Option<Seat<'_, T>> {
        let (me, mut queue) = (thread::current().id(), self.lock());
        queue.waiting.push_back(me);
        let must_wait = |queue: &mut Queue<T>| queue.free.is_empty() || queue.waiting[0] != me;
        let waited = self.changed.wait_timeout_while(queue, patience, must_wait);
        let mut queue = waited.unwrap_or_else(PoisonError::into_inner).0;
        let held = if must_wait(&mut queue) { None } else { queue.free.pop() };
        queue.waiting.retain(|&waiter| waiter != me);
        if !queue.waiting.is_empty() && !queue.free.is_empty() {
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
        if !queue.waiting.is_empty() {
            self.seats.changed.notify_all();
        }
    }
}

#[test]
fn a_wait_for_a_seat_ends_at_its_deadline_and_holds_up_nobody_behind_it() {
    let seats = Seats::<u32>::new(1);
    let mut first = seats.take(Duration::ZERO).unwrap();
    first.held = 7;
    thread::scope(|scope| {
        assert!(scope.spawn(|| seats.take(Duration::from_millis(1)).is_none()).join().unwrap());
        let next = scope.spawn(|| seats.take(Duration::MAX).map(|seat| seat.held));
        drop(first);
        assert_eq!(next.join().unwrap(), Some(7));
    });
}
