//! Gets rid of local connections with other users, without waiting for what they have sent.
//!
//! Anybody can connect to an abstract socket, and before Linux 6.16 send descriptors with the first byte. Whoever
//! reads that byte or closes the socket also closes those, and one with `SO_LINGER` takes as long as its sender likes.
//! But the kernel does not linger for a thread that is exiting. So a thread starts with a private copy of the descriptor
//! table, we close our descriptors, which are then not the last, and the thread exits.
//!
//! That thread comes from a bare `clone`. One of the C library's would wait for any `dlopen` of the program's, and would
//! leave a stack and a malloc arena behind.

use super::socket::{Socket, local_name};
use crate::bootstrap::key::Key;
use nix::sys::signal::{SigSet, SigmaskHow};
use rustix::net::{self, SocketAddrUnix};
use rustix::thread::futex;
use std::ffi::{c_int, c_void};
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::sync::{Mutex, PoisonError};

const MOST_UNCLOSED: usize = 64;
/// The thread makes one system call, and takes no signal.
const STACK_BYTES: usize = 16 << 10;

/// The sockets for which no thread could be started, as under `ulimit -u`, and their number. Each [`discard`] tries them again.
static UNCLOSED: Mutex<Vec<Socket>> = Mutex::new(Vec::new());
static UNCLOSED_COUNT: AtomicUsize = AtomicUsize::new(0);

impl Socket {
    pub fn connect_locally(key: &Key, beside: SocketAddr) -> io::Result<Socket> {
        Socket::connect_to(&local_name(key, beside))
    }

    /// Another user may have taken a dead rank's name. That counts as nobody listening.
    pub fn connect_to(name: &str) -> io::Result<Socket> {
        if is_clogged() {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let socket = Socket::local()?;
        net::connect(&socket, &SocketAddrUnix::new_abstract_name(name.as_bytes())?)?;
        if socket.admit_own_user() {
            return Ok(socket);
        }
        discard(vec![socket]);
        Err(io::ErrorKind::ConnectionRefused.into())
    }
}

/// Whether local connections must wait, since one more of another user could not be closed.
pub(super) fn is_clogged() -> bool {
    let is_full = || UNCLOSED_COUNT.load(SeqCst) >= MOST_UNCLOSED;
    if is_full() {
        discard(Vec::new());
    }
    is_full()
}

/// Closes connections or listeners. It waits for nothing but the kernel's scheduler.
pub(super) fn discard(mut sockets: Vec<Socket>) {
    sockets.iter().for_each(Socket::shut);
    // Descriptors come only with bytes. A listener gives an error.
    sockets.retain(|socket| socket.takes_files() && rustix::io::ioctl_fionread(socket) != Ok(0));
    let unclosed = || UNCLOSED.lock().unwrap_or_else(PoisonError::into_inner);
    if UNCLOSED_COUNT.load(SeqCst) > 0 {
        let earlier = std::mem::take(&mut *unclosed());
        UNCLOSED_COUNT.fetch_sub(earlier.len(), SeqCst);
        sockets.extend(earlier);
    }
    if !sockets.is_empty() && close_by_exit(&mut sockets).is_none() {
        UNCLOSED_COUNT.fetch_add(sockets.len(), SeqCst);
        unclosed().append(&mut sockets);
    }
}

/// Empties `sockets` while a brief thread has a copy of each, unless none can be started.
fn close_by_exit(sockets: &mut Vec<Socket>) -> Option<()> {
    extern "C" fn wait(is_needed: *mut c_void) -> c_int {
        // SAFETY: it is the word below, which outlives this thread.
        wait_for_zero(unsafe { &*is_needed.cast::<AtomicU32>() });
        0
    }
    // A thread but for `CLONE_FILES`. The kernel clears `is_alive` once it has no more use for the stack, and before it closes anything.
    const FLAGS: c_int = libc::CLONE_VM
        | libc::CLONE_FS
        | libc::CLONE_SIGHAND
        | libc::CLONE_THREAD
        | libc::CLONE_CHILD_CLEARTID;
    let (mut stack, is_needed, is_alive) = (Vec::<u128>::new(), AtomicU32::new(1), AtomicU32::new(1));
    stack.try_reserve_exact(STACK_BYTES / size_of::<u128>()).ok()?;
    let (top, none) = (stack.spare_capacity_mut().as_mut_ptr_range().end, std::ptr::null_mut::<c_void>());
    let before = SigSet::all().thread_swap_mask(SigmaskHow::SIG_SETMASK).ok()?;
    // SAFETY: the thread has no thread-local variables of its own, and uses none: it runs only `wait`, with all signals
    // blocked. Nothing below unwinds, so its stack and the two words outlive it.
    let id = unsafe {
        libc::clone(wait, top.cast(), FLAGS, is_needed.as_ptr().cast(), none, none, is_alive.as_ptr())
    };
    let _ = before.thread_set_mask();
    (id > 0).then(|| {
        sockets.clear();
        is_needed.store(0, SeqCst);
        let _ = futex::wake(&is_needed, futex::Flags::empty(), 1);
        wait_for_zero(&is_alive);
    })
}

/// The futex is not private, since the kernel's own wake at an exit is not.
fn wait_for_zero(word: &AtomicU32) {
    while word.load(SeqCst) != 0 {
        let _ = futex::wait(word, futex::Flags::empty(), 1, None);
    }
}
