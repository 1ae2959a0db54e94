//! Turns away the requests of a callback, and the calls of a rank that accumulates. A round behind theirs would wait for ever.

use super::RequestQueue;
use crate::error::{Error, Result};
use crate::os::threads;
use std::cell::Cell;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Arc, PoisonError};
use std::time::Duration;

thread_local! {
    static IS_IN_CALLBACK: Cell<bool> = const { Cell::new(false) };
}

/// While this is held, its thread is making the writes of a round.
pub(crate) struct InCallback(());

impl InCallback {
    pub fn enter() -> Result<InCallback> {
        InCallback::check()?;
        IS_IN_CALLBACK.set(true);
        Ok(InCallback(()))
    }

    pub fn check() -> Result<()> {
        let text =
            "a callback that makes writes cannot call the world; make this call before or after the scatter";
        if IS_IN_CALLBACK.get() { Err(Error::Usage(text.into())) } else { Ok(()) }
    }
}

impl Drop for InCallback {
    fn drop(&mut self) {
        IS_IN_CALLBACK.set(false);
    }
}

/// While this is held, its rank has an accumulation open.
pub(crate) struct Accumulating(Arc<RequestQueue>);

impl Accumulating {
    pub fn enter(requests: &Arc<RequestQueue>) -> Result<Accumulating> {
        InCallback::check()?;
        requests.commit_state()?;
        requests.check_may_call()?;
        Accumulating::check(requests.is_accumulating.swap(true, SeqCst))
            .map(|()| Accumulating(requests.clone()))
    }

    fn check(is_accumulating: bool) -> Result<()> {
        let text = "this rank has an accumulation open; finish that before any other collective call";
        if is_accumulating { Err(Error::Usage(text.into())) } else { Ok(()) }
    }
}

impl Drop for Accumulating {
    fn drop(&mut self) {
        self.0.is_accumulating.store(false, SeqCst);
    }
}

impl RequestQueue {
    pub(super) fn check_not_accumulating(&self) -> Result<()> {
        self.drop_unwound();
        Accumulating::check(self.is_accumulating.load(SeqCst))
    }

    /// A collective call shows that the rank has outlived its panic.
    pub(super) fn drop_unwound(&self) {
        if self.has_unwound.load(SeqCst) && !self.is_forked() {
            self.replace_unwound(None);
        }
    }

    /// Puts off the drop of what a panic has `unwound` until this rank's next collective call, or for a `timeout`.
    ///
    /// Until then the panic may yet end the rank, and the others must hear of that as a crash, which they can outlast.
    pub fn drop_if_caught(self: &Arc<Self>, unwound: impl Send + 'static, timeout: Duration) {
        let ((is_held, dropped), requests) = (channel::<()>(), self.clone());
        self.replace_unwound(Some(Box::new((unwound, is_held))));
        let watch = move || {
            if dropped.recv_timeout(timeout) == Err(RecvTimeoutError::Timeout) {
                requests.replace_unwound(None);
            }
        };
        if threads::spawn("coscatter-drop", watch).is_err() {
            self.replace_unwound(None);
        }
    }

    /// The old one is dropped under the lock, so that no call overtakes its round.
    fn replace_unwound(&self, new: Option<Box<dyn Send>>) {
        let mut unwound = self.unwound.lock().unwrap_or_else(PoisonError::into_inner);
        *unwound = new;
        self.has_unwound.store(unwound.is_some(), SeqCst);
    }
}
