//! Turns away the requests of a callback, and the calls of a rank that accumulates. A round behind theirs would wait for ever.

use super::RequestQueue;
use crate::error::{Error, Result};
use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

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
    pub fn check_not_accumulating(&self) -> Result<()> {
        Accumulating::check(self.is_accumulating.load(SeqCst))
    }
}
