//! Lets a plugin that holds a world be unloaded.
//!
//! `dlclose` holds the loader's lock while a plugin's destructors run. A thread needs that lock for its first use of each
//! thread-local variable that has a destructor, and Rust uses one as a thread begins.

use crate::error::Result;
use crate::os::signals::Monitor;
use crate::os::threads;
use std::ffi::{c_char, c_int, c_void};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::sync_channel;
use std::thread::JoinHandle;
use std::time::Duration;

/// A thread that has not begun by then waits for somebody's `dlopen`.
const PATIENCE: Duration = Duration::from_secs(3);

/// For a thread that a world waits for at its end: starts it, and returns once it needs the loader's lock no more.
pub(crate) fn spawn_and_await(
    name: &str,
    stack_bytes: usize,
    body: impl FnOnce() + Send + 'static,
) -> Result<JoinHandle<()>> {
    let has_begun = Arc::new(Monitor::new(false));
    // See `threads::spawn` for the box.
    let (its, body) = (has_begun.clone(), Box::new(body));
    let thread = threads::spawn_with_stack(name, stack_bytes, move || {
        // The variables with which it logs, and waits on a channel.
        drop(tracing::dispatcher::get_default(tracing::Dispatch::clone));
        let (_sender, receiver) = sync_channel::<()>(0);
        _ = receiver.recv_timeout(Duration::ZERO);
        *its.lock() = true;
        its.notify_all();
        body();
    })?;
    drop(has_begun.wait(has_begun.lock(), PATIENCE, |it| *it));
    Ok(thread)
}

/// Keeps the shared object that holds this code loaded for good. Each new load would leave behind a heap, a spare region
/// and a `pthread` key, and Rust aborts when the keys are used up.
pub(crate) fn stay_loaded() {
    static IS_DONE: AtomicBool = AtomicBool::new(false);
    /// `dladdr` would give the program's `argv[0]`, which `dlopen` then looks for on disk. Here the program has no name.
    unsafe extern "C" fn find(object: *mut libc::dl_phdr_info, _: usize, name: *mut c_void) -> c_int {
        // SAFETY: the C library passes a loaded object with so many headers, and `name` is the one below.
        unsafe {
            let at = (&raw const IS_DONE).addr().wrapping_sub((*object).dlpi_addr as usize);
            let is_ours =
                (0..usize::from((*object).dlpi_phnum)).map(|nth| *(*object).dlpi_phdr.add(nth)).any(|it| {
                    it.p_type == libc::PT_LOAD && at.wrapping_sub(it.p_vaddr as usize) < it.p_memsz as usize
                });
            if is_ours {
                *name.cast() = (*object).dlpi_name;
            }
            is_ours.into()
        }
    }
    if IS_DONE.swap(true, SeqCst) {
        return;
    }
    let mut name: *const c_char = std::ptr::null();
    // SAFETY: `find` does not unwind. The name lives as long as this code, and opening a loaded object again runs nothing.
    unsafe {
        libc::dl_iterate_phdr(Some(find), (&raw mut name).cast());
        if !name.is_null() && *name != 0 {
            libc::dlopen(name, libc::RTLD_LAZY | libc::RTLD_NOLOAD | libc::RTLD_NODELETE);
        }
    }
}
