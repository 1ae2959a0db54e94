//! Lets threads use an accumulation in turn. They wait without the GIL, which the holder may need, and Ctrl-C ends the wait.
//!
//! A turn that nobody waits for makes no system call, which would take as long as a small `add`.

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
    process: u32,
}

enum Slot<T> {
    Free(T),
    Lent { to: ThreadId, is_awaited: bool },
}

/// The value, until this is dropped.
pub(crate) struct Turn<'a, T: Default> {
    pub value: T,
    of: &'a Turns<T>,
}

impl<T: Default + Send> Turns<T> {
    pub fn new(value: T) -> Turns<T> {
        Turns { slot: Mutex::new(Slot::Free(value)), returned: Condvar::new(), process: std::process::id() }
    }

    pub fn is_forked(&self) -> bool {
        std::process::id() != self.process
    }

    /// Waits until no other thread has the value.
    pub fn take(&self, py: Python<'_>) -> PyResult<Turn<'_, T>> {
        let me = thread::current().id();
        loop {
            let holder = match self.slot.try_lock().as_deref_mut() {
                Ok(slot) => match slot {
                    Slot::Free(value) => {
                        let value = std::mem::take(value);
                        *slot = Slot::Lent { to: me, is_awaited: false };
                        return Ok(Turn { value, of: self });
                    }
                    Slot::Lent { to, .. } => Some(*to),
                },
                Err(_) => None,
            };
            // As from a signal's handler, or an argument's `__array__`.
            if holder == Some(me) {
                return Err(usage("this call was made within another of the same accumulation"));
            }
            // The child lacks the thread that would end the present turn.
            if self.is_forked() {
                return Err(usage("this accumulation belongs to the process that opened it"));
            }
            waiting::poll(py, None, |slice| {
                let mut slot = lock(&self.slot);
                let Slot::Lent { is_awaited, .. } = &mut *slot else { return true };
                *is_awaited = true;
                drop(self.returned.wait_timeout(slot, slice).unwrap_or_else(PoisonError::into_inner));
                true
            })?;
        }
    }
}

impl<T: Default> Drop for Turn<'_, T> {
    fn drop(&mut self) {
        let lent = std::mem::replace(&mut *lock(&self.of.slot), Slot::Free(std::mem::take(&mut self.value)));
        if matches!(lent, Slot::Lent { is_awaited: true, .. }) {
            self.of.returned.notify_all();
        }
    }
}
