//! Writing beyond `ulimit -f` raises SIGXFSZ, which ends a program that has not thought of it.

use std::mem::zeroed;
use std::ptr::null_mut;

/// Runs `grow`, whose writes beyond the limit only fail: the signal is discarded.
///
/// A look at the limit beforehand would not do, since another thread or process can lower it at any time.
pub fn growing_a_file<R>(grow: impl FnOnce() -> R) -> R {
    // SAFETY: zeros are an empty set of signals, and a time of no length.
    let (mut raised, mut before, at_once) =
        unsafe { zeroed::<(libc::sigset_t, libc::sigset_t, libc::timespec)>() };
    // SAFETY: the calls use only these two sets.
    unsafe {
        libc::sigaddset(&raw mut raised, libc::SIGXFSZ);
        libc::pthread_sigmask(libc::SIG_BLOCK, &raw const raised, &raw mut before);
    }
    let grown = grow();
    // SAFETY: the calls only read what they are given, and need no place for their details.
    unsafe {
        libc::sigtimedwait(&raw const raised, null_mut(), &raw const at_once);
        if libc::sigismember(&raw const before, libc::SIGXFSZ) == 0 {
            libc::pthread_sigmask(libc::SIG_UNBLOCK, &raw const raised, null_mut());
        }
    }
    grown
}
