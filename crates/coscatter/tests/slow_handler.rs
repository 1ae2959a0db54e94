//! A signal handler that keeps malloc's lock, in a program that has Rust's usual allocator. It needs glibc.

#![cfg(target_env = "gnu")]

use coscatter::{Config, Layout, Options, Pending, Sum, World};
use libc::{FILE, c_char, c_int, c_void};
use std::process::Command;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicPtr};
use std::time::Duration;

static ROUND: AtomicPtr<Pending<u64>> = AtomicPtr::new(null_mut());
static HAS_STALLED: AtomicBool = AtomicBool::new(false);

/// The functions that read, write, seek and close.
#[repr(C)]
struct Stream(usize, extern "C" fn(*mut c_void, *const c_char, usize) -> isize, usize, usize);

unsafe extern "C" {
    static mut stderr: *mut FILE;
    fn fopencookie(cookie: *mut c_void, mode: *const c_char, functions: Stream) -> *mut FILE;
}

extern "C" fn interrupt(_: *mut c_void, _: *const c_char, bytes: usize) -> isize {
    // SAFETY: it takes no pointers.
    unsafe { libc::raise(libc::SIGUSR1) };
    bytes as isize
}

/// Waiting for a large round allocates nothing, since its caller does not turn the engine.
extern "C" fn handler(_: c_int) {
    // SAFETY: the round outlives the call of `malloc_stats` that raises the signal.
    if let Some(round) = unsafe { ROUND.swap(null_mut(), SeqCst).as_ref() } {
        HAS_STALLED.store(!round.ready_within(Duration::from_secs(5)), SeqCst);
    }
}

#[test]
#[should_panic(expected = "the engine waited for the handler")]
fn known_issue_a_round_goes_on_while_a_handler_interrupts_rusts_usual_allocator() {
    // With one arena it happens whenever the engine allocates.
    if std::env::var("MALLOC_ARENA_MAX").as_deref() != Ok("1") {
        let child =
            Command::new(std::env::current_exe().unwrap()).env("MALLOC_ARENA_MAX", "1").output().unwrap();
        return assert!(!child.status.success(), "the engine waited for the handler");
    }
    let (world, cells) = (World::join(Config::default()).unwrap(), 1 << 22);
    // A round may be over before the handler runs.
    for _ in 0..20 {
        let (layout, writes) = (Layout::blocks(cells, 1), Vec::from_iter(0..cells));
        let mut round = world.begin(&layout, Sum, writes.clone(), writes, Options::new()).unwrap();
        ROUND.store(&raw mut round, SeqCst);
        // SAFETY: nothing else uses the C library's stderr. `malloc_stats` prints there while it holds an arena's lock.
        unsafe {
            libc::signal(libc::SIGUSR1, handler as extern "C" fn(c_int) as libc::sighandler_t);
            let (usual, ours) = (stderr, fopencookie(null_mut(), c"w".as_ptr(), Stream(0, interrupt, 0, 0)));
            libc::setvbuf(ours, null_mut(), libc::_IONBF, 0);
            stderr = ours;
            libc::malloc_stats();
            stderr = usual;
        }
        round.wait().unwrap();
        assert!(!HAS_STALLED.load(SeqCst), "the engine waited for the handler");
    }
}
