//! Parks a daemon thread that an ending interpreter stops beneath one of our calls, as Python 3.14 does by itself.
//!
//! Older ones call `pthread_exit`, whose forced unwinding aborts the process once it reaches Rust. Any conversion may run Python
//! code, so the one place that sees them all is the *personality routine*, which the unwinder asks before it touches a frame.

use std::ffi::{c_int, c_void};
use std::time::Duration;

/// `_UA_FORCE_UNWIND` of the Itanium ABI, which all targets but 32-bit ARM follow.
const FORCE_UNWIND: c_int = 8;

// Should a compiler name its routine otherwise, nothing is wrapped, and the module still loads.
std::arch::global_asm!(".weak __real_rust_eh_personality");

unsafe extern "C" {
    fn __real_rust_eh_personality(
        version: c_int,
        actions: c_int,
        class: u64,
        exception: *mut c_void,
        context: *mut c_void,
    ) -> c_int;
}

/// `build.rs` has the linker put this in the place of Rust's own, in this module alone.
#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_rust_eh_personality(
    version: c_int,
    actions: c_int,
    class: u64,
    exception: *mut c_void,
    context: *mut c_void,
) -> c_int {
    if actions & FORCE_UNWIND != 0 {
        loop {
            std::thread::sleep(Duration::MAX);
        }
    }
    // SAFETY: the unwinder's arguments go to the routine that they were meant for.
    unsafe { __real_rust_eh_personality(version, actions, class, exception, context) }
}
