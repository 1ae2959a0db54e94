//! Waiting without the GIL, in a way that Ctrl-C can end.
//!
//! Python runs signal handlers only on its main thread, while that holds the GIL. So every wait is cut
//! into short ones.

use crate::errors::raise;
use crate::locking::lock;
use coscatter::Stay;
use pyo3::prelude::*;
use std::cell::RefCell;
use std::hint::black_box;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// How long Ctrl-C can go unnoticed.
const SLICE: Duration = Duration::from_millis(50);

/// Calls `ready_within` until it says yes, or `patience` is spent.
pub(crate) fn poll(
    py: Python<'_>,
    patience: Option<Duration>,
    ready_within: impl Fn(Duration) -> bool + Sync,
) -> PyResult<bool> {
    let start = Instant::now();
    loop {
        let left = patience.map_or(Duration::MAX, |patience| patience.saturating_sub(start.elapsed()));
        let ready = py.detach(|| ready_within(left.min(SLICE)));
        py.check_signals()?;
        if ready || left <= SLICE {
            return Ok(ready);
        }
    }
}

/// Waits until dropped rounds let another be begun, and says how that one then counts.
pub(crate) fn for_room(
    py: Python<'_>,
    patience: Option<Duration>,
    await_dropped: impl Fn(Duration) -> bool + Sync,
) -> PyResult<Stay> {
    let has_room = await_dropped(Duration::ZERO) || poll(py, patience, await_dropped)?;
    Ok(if has_room { Stay::Open } else { Stay::Overdue })
}

/// For the join and for reads, which are no rounds and hold no world: makes it on a thread, which Ctrl-C leaves to finish alone.
/// With no thread to be had, it is made on this one.
pub(crate) fn aside<T: Send + 'static>(
    py: Python<'_>,
    call: impl FnOnce() -> coscatter::Result<T> + Send + 'static,
) -> PyResult<T> {
    coscatter::check_not_in_callback().map_err(raise)?;
    let (sender, mut receiver) = mpsc::channel();
    let stack_bytes = (2 << 20) + coscatter::thread_local_bytes();
    // A thread whose stack only just fits would abort for want of its thread-local variables.
    let has_room = black_box(&mut Vec::<u8>::new()).try_reserve_exact(stack_bytes + (2 << 20)).is_ok();
    let (kept, builder) =
        (Arc::new(Mutex::new(Some(call))), std::thread::Builder::new().stack_size(stack_bytes));
    let lent = kept.clone();
    let take = |call: &Mutex<Option<_>>| lock(call).take().expect("one thread makes the call");
    let body = move || drop(sender.send(take(&lent)()));
    if !has_room || builder.name("coscatter-call".into()).spawn(body).is_err() {
        return blocking(py, take(&kept));
    }
    loop {
        let receiver = &mut receiver; // Only a unique borrow of it is `Send`.
        match py.detach(move || receiver.recv_timeout(SLICE)) {
            Ok(answer) => return answer.map_err(raise),
            Err(RecvTimeoutError::Timeout) => py.check_signals()?,
            Err(RecvTimeoutError::Disconnected) => {
                return Err(raise(coscatter::Error::Internal("a call panicked".into())));
            }
        }
    }
}

/// Makes a call without the GIL. The call asks its argument now and then whether to go on, which is so until Ctrl-C.
pub(crate) fn interruptibly<T: Send>(
    py: Python<'_>,
    call: impl FnOnce(&mut dyn FnMut() -> bool) -> coscatter::Result<T> + Send,
) -> PyResult<T> {
    let mut interrupt = None;
    let ended = py.detach(|| {
        call(&mut || {
            interrupt = Python::attach(|py| py.check_signals()).err();
            interrupt.is_none()
        })
    });
    interrupt.map_or_else(|| ended.map_err(raise), Err)
}

thread_local! {
    /// What a signal's handler has raised during this thread's innermost [`blocking`] call.
    static INTERRUPT: RefCell<Option<PyErr>> = const { RefCell::new(None) };
}

/// Makes a call of the world without the GIL. Ctrl-C gives it up, as a deadline does.
pub(crate) fn blocking<T: Send>(
    py: Python<'_>,
    call: impl FnOnce() -> coscatter::Result<T> + Send,
) -> PyResult<T> {
    let (ended, interrupt) = until_interrupted(py, call);
    interrupt.map_or_else(|| ended.map_err(raise), Err)
}

/// The same, but it gives what the call did together with any interruption.
pub(crate) fn until_interrupted<T: Send>(
    py: Python<'_>,
    call: impl FnOnce() -> T + Send,
) -> (T, Option<PyErr>) {
    fn go_on() -> bool {
        // A handler may call the world, and so come here again.
        let interrupt = INTERRUPT.take().or_else(|| Python::attach(|py| py.check_signals()).err());
        let is_wanted = interrupt.is_none();
        INTERRUPT.set(interrupt);
        is_wanted
    }
    (py.detach(|| coscatter::while_wanted(go_on, call)), INTERRUPT.take())
}
