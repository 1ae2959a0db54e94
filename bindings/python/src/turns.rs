//! Lets threads use one value in turn. They wait without the GIL, which the holder may need, and Ctrl-C ends the wait.

use crate::errors::usage;
use crate::locking::lock;
use crate::waiting;
use pyo3::prelude::*;
use std::sync::{Condvar, Mutex, PoisonError};
use std::thread::{self, ThreadId};

pub(crate) struct Turns<T> {
    /// Never locked around Python code.
    slot: Mutex<Slot<T>>,
    returned: Condvar,
}

enum Slot<T> {
    Free(T),
    Lent(ThreadId),
}

/// The value, until this is dropped.
pub(crate) struct Turn<'a, T: Default> {
    pub value: T,
    of: &'a Turns<T>,
}

impl<T: Default + Send> Turns<T> {
    pub fn new(value: T) -> Turns<T> {
        Turns { slot: Mutex::new(Slot::Free(value)), returned: Condvar::new() }
    }

    /// Waits until no other thread has the value.
    pub fn take(&self, py: Python<'_>) -> PyResult<Turn<'_, T>> {
        let me = thread::current().id();
        let is_lent = |slot: &mut Slot<T>| matches!(slot, Slot::Lent(_));
        loop {
            let mut slot = lock(&self.slot);
            let holder = match &mut *slot {
                Slot::Lent(holder) => *holder,
                Slot::Free(value) => {
                    let value = std::mem::take(value);
                    *slot = Slot::Lent(me);
                    return Ok(Turn { value, of: self });
                }
            };
            drop(slot);
            // As from a signal's handler, or an argument's `__array__`.
            if holder == me {
                return Err(usage("this call was made within another of the same accumulation"));
            }
            waiting::poll(py, None, |slice| {
                let waited = self.returned.wait_timeout_while(lock(&self.slot), slice, is_lent);
                !waited.unwrap_or_else(PoisonError::into_inner).1.timed_out()
            })?;
        }
    }
}

impl<T: Default> Drop for Turn<'_, T> {
    fn drop(&mut self) {
        *lock(&self.of.slot) = Slot::Free(std::mem::take(&mut self.value));
        self.of.returned.notify_all();
    }
}
