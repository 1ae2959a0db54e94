//! Parks a daemon thread that an ending interpreter stops beneath one of our calls, as Python 3.14 does by itself.
//!
//! Older ones call `pthread_exit`, whose forced unwinding aborts the process once it reaches Rust. Any conversion may run Python
//! code, so the one place that sees them all is the *personality routine*, which the unwinder asks before it touches a frame.

use std::ffi::{c_int, c_void};
use std::hint::black_box;
use std::sync::OnceLock;
use std::time::Duration;

/// `_UA_FORCE_UNWIND` of the Itanium ABI, which all targets but 32-bit ARM follow.
const FORCE_UNWIND: c_int = 8;

type Personality = unsafe extern "C" fn(c_int, c_int, u64, *mut c_void, *mut c_void) -> c_int;

// Should a compiler name its routine otherwise, nothing is replaced, and the module still loads.
std::arch::global_asm!(".weak DW.ref.rust_eh_personality");

unsafe extern "C" {
    /// The word in which the unwinder finds the routine for this module's frames, and for no others.
    /// The linker's `--wrap` would not do: GNU ld passes over references within one object, and LTO makes only one.
    #[link_name = "DW.ref.rust_eh_personality"]
    static mut IN_USE: Personality;
}

static RUSTS_OWN: OnceLock<Personality> = OnceLock::new();

/// Puts [`park_if_forced`] in the place of Rust's routine. The import calls this, before any other code of the module runs.
pub(crate) fn install() {
    // The compiler would take the address of a static for non-null.
    let in_use = black_box(&raw mut IN_USE);
    if !in_use.is_null() {
        // SAFETY: the word lies in the module's writable data, and no other thread is in its code yet.
        RUSTS_OWN.get_or_init(|| unsafe { in_use.replace(park_if_forced) });
    }
}

unsafe extern "C" fn park_if_forced(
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
    unsafe { RUSTS_OWN.wait()(version, actions, class, exception, context) }
}
