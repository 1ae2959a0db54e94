//! Starts threads that keep out of the program's way.

use crate::error::{Error, Result};
use crate::floats::with_default_floats;
use nix::sys::signal::{SigSet, SigmaskHow};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread::{Builder, JoinHandle};

/// Starts a thread with all signals blocked, so that they reach the program's own threads, and with default floats.
pub(crate) fn spawn(name: &str, body: impl FnOnce() + Send + 'static) -> Result<JoinHandle<()>> {
    let doing = "starting a thread";
    // A thread inherits its mask. Blocking from inside it would leave a moment unblocked.
    let before = SigSet::all().thread_swap_mask(SigmaskHow::SIG_SETMASK);
    let before = before.map_err(|error| Error::from_io(doing, error))?;
    let thread = Builder::new().name(name.to_owned()).spawn(|| with_default_floats(body));
    before.thread_set_mask().map_err(|error| Error::from_io(doing, error))?;
    thread.map_err(|error| Error::from_io(doing, error))
}

/// Runs `body`, and turns a panic into an error. Whatever it was working on must not be used again.
pub(crate) fn contain<R>(body: impl FnOnce() -> R) -> Result<R> {
    catch_unwind(AssertUnwindSafe(body)).map_err(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        Error::Internal(text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic").to_owned())
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use nix::sys::signal::Signal;

    #[test]
    fn signals_are_blocked_in_our_thread_and_not_in_the_callers() {
        let blocked = || SigSet::thread_get_mask().unwrap().contains(Signal::SIGUSR1);
        spawn("test", move || assert!(blocked())).unwrap().join().unwrap();
        assert!(!blocked());
    }
}
