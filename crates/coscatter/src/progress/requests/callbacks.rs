//! Turns away the requests of a callback. A round behind its own would wait for the callback to return, for ever.

use crate::error::{Error, Result};
use std::cell::Cell;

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
