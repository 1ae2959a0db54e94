//! Starts threads that keep out of the program's way.

use crate::error::{Error, Result};
use crate::os::floats::with_default_floats;
use crate::os::signals::{self, Monitor};
use nix::sys::signal::{SigSet, SigmaskHow};
use std::ffi::{c_int, c_void};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::{Builder, JoinHandle};
use std::time::Duration;

pub(crate) const STACK_BYTES: usize = 2 << 20;
/// The address space that a thread needs beyond its stack as it begins. The heaps may grow for it, malloc's by 132 KiB.
const FIRST_BYTES: usize = 320 << 10;

/// Starts a thread with all signals blocked, so that they reach the program's own threads, and with default floats.
///
/// Never call it on the engine: both it and the new thread take the loader's locks, which the program may hold in a long `dlopen`.
pub(crate) fn spawn(name: &str, body: impl FnOnce() + Send + 'static) -> Result<JoinHandle<()>> {
    // The engine's body takes kilobytes, and starting a thread would copy it several times on a stack that may be small.
    spawn_with_stack(name, STACK_BYTES, Box::new(body))
}

/// [`spawn`] with so many bytes of stack for its own use.
pub(crate) fn spawn_with_stack(
    name: &str,
    bytes: usize,
    body: impl FnOnce() + Send + 'static,
) -> Result<JoinHandle<()>> {
    let (doing, bytes) = ("starting a thread", bytes + thread_local_bytes());
    if would_abort(bytes) {
        return Err(Error::from_io(doing, nix::errno::Errno::ENOMEM));
    }
    // A thread inherits its mask. Blocking from inside it would leave a moment unblocked.
    let before = SigSet::all().thread_swap_mask(SigmaskHow::SIG_SETMASK);
    let before = before.map_err(|error| Error::from_io(doing, error))?;
    let thread = Builder::new().name(name.to_owned()).stack_size(bytes).spawn(|| {
        signals::note_all_blocked();
        with_default_floats(body)
    });
    before.thread_set_mask().map_err(|error| Error::from_io(doing, error))?;
    thread.map_err(|error| Error::from_io(doing, error))
}

/// A thread allocates as it begins, and the C library aborts if it can't. A stack that doesn't fit may still be in its cache.
fn would_abort(stack_bytes: usize) -> bool {
    let fits = |bytes| memmap2::MmapMut::map_anon(bytes).is_ok();
    !fits(stack_bytes + FIRST_BYTES) && (fits(stack_bytes) || !fits(FIRST_BYTES))
}

/// Fails unless a new thread comes to run within `patience`. None does while the caller is in `dlopen`, and a world waits for its threads.
pub(crate) fn check_that_they_start(patience: Duration) -> Result<()> {
    let runs = Arc::new(Monitor::new(false));
    let its = runs.clone();
    let thread = spawn("coscatter-first", move || raise(&its))?;
    if !*runs.wait(runs.lock(), patience, |it| *it) {
        let cause = "it has not begun to run within COSCATTER_JOIN_TIMEOUT. None can during a `dlopen`, so don't \
                     join in a constructor of a library that is loaded by one";
        return Err(Error::from_io("starting a thread", cause));
    }
    // The next thread then gets its stack and its arena.
    let _ = thread.join();
    Ok(())
}

fn raise(flag: &Monitor<bool>) {
    *flag.lock() = true;
    flag.notify_all();
}

/// The C library takes the thread-local variables of the program and of its libraries out of each new thread's stack.
pub fn thread_local_bytes() -> usize {
    unsafe extern "C" fn add(object: *mut libc::dl_phdr_info, _: usize, sum: *mut c_void) -> c_int {
        // SAFETY: the C library passes a loaded object with so many headers, and `sum` is the one below.
        unsafe {
            let headers = (0..usize::from((*object).dlpi_phnum)).map(|at| *(*object).dlpi_phdr.add(at));
            for header in headers.filter(|header| header.p_type == libc::PT_TLS) {
                // The stack's size, its top and the variables are each rounded to the alignment.
                *sum.cast::<usize>() += (header.p_memsz + 3 * header.p_align) as usize;
            }
        }
        0
    }
    let mut sum = 0_usize;
    // SAFETY: `add` does not unwind, and `sum` outlives the call.
    unsafe { libc::dl_iterate_phdr(Some(add), (&raw mut sum).cast()) };
    sum
}

/// Runs `body`, and turns a panic into an error. Whatever it was working on must not be used again.
pub(crate) fn contain<R>(body: impl FnOnce() -> R) -> Result<R> {
    catch_unwind(AssertUnwindSafe(body)).map_err(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        Error::Internal(text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic").to_owned())
    })
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use nix::sys::signal::Signal;
    use rustix::fs::{CWD, Mode, mkfifoat};
    use std::sync::mpsc::channel;

    /// Runs `body` while another thread is in `dlopen`, and fails if it waits for that. The test needs a process of its own.
    pub fn while_a_library_loads(body: impl FnOnce()) {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("slow.so");
        mkfifoat(CWD, &path, Mode::RWXU).unwrap();
        let name = std::ffi::CString::new(path.to_str().unwrap()).unwrap();
        let ((load, loads), (start, started)) = (channel(), channel());
        let [opened, done] = [(); 2].map(|()| Monitor::new(false));
        let is_raised = |flag: &Monitor<bool>| *flag.wait(flag.lock(), Duration::from_secs(30), |it| *it);
        std::thread::scope(|scope| {
            scope.spawn(move || {
                // SAFETY: the name is a C string, and a pipe that stays empty runs no code.
                loads.recv().map(|()| _ = unsafe { libc::dlopen(name.as_ptr(), libc::RTLD_NOW) })
            });
            let disk = scope.spawn(|| {
                start.send(()).unwrap();
                let _pipe = std::fs::File::create(&path).unwrap();
                raise(&opened);
                is_raised(&done)
            });
            started.recv().unwrap();
            load.send(()).unwrap();
            assert!(is_raised(&opened));
            body();
            raise(&done);
            assert!(disk.join().unwrap(), "it waited for the library");
        });
    }

    #[test]
    fn signals_are_blocked_in_our_thread_and_not_in_the_callers() {
        let blocked = || SigSet::thread_get_mask().unwrap().contains(Signal::SIGUSR1);
        spawn("test", move || assert!(blocked())).unwrap().join().unwrap();
        assert!(!blocked());
    }
}
