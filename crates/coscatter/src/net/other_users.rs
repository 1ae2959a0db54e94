//! Gets rid of local connections with other users, without waiting for what they have sent.
//!
//! Anybody can connect to an abstract socket, and before Linux 6.16 send descriptors with the first byte. Whoever
//! reads that byte or closes the socket also closes those, and one with `SO_LINGER` takes as long as its sender likes.
//! But the kernel does not linger for a thread that is exiting. So a thread takes a private copy of the descriptor
//! table, we close our descriptors, which are then not the last, and the thread exits.

use super::socket::Socket;
use crate::threads;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::channel;

/// Where a sandbox allows no private table, each thread may be held up. This bounds their number.
const MOST_HELD_UP: usize = 64;

/// Those threads, and the sockets for which no thread could be started.
static HELD_UP: AtomicUsize = AtomicUsize::new(0);

/// Whether local connections must wait, since one more of another user could not be closed.
pub(super) fn is_clogged() -> bool {
    HELD_UP.load(Relaxed) >= MOST_HELD_UP
}

/// Closes connections or listeners. It waits at most for a thread to start.
pub(super) fn discard(mut sockets: Vec<Socket>) {
    sockets.iter().for_each(Socket::shut);
    // Descriptors come only with bytes. A listener gives an error.
    sockets.retain(|socket| rustix::io::ioctl_fionread(socket) != Ok(0));
    if sockets.is_empty() {
        return;
    }
    let ((report, reports), (hand_over, handed)) = (channel(), channel::<Vec<Socket>>());
    let close = move || {
        let _ = report.send(unshare_descriptors());
        if let Ok(sockets) = handed.recv() {
            sockets.into_iter().for_each(Socket::close_slowly);
            HELD_UP.fetch_sub(1, Relaxed);
        }
    };
    match (!is_clogged())
        .then(|| threads::spawn("coscatter-close", close).ok())
        .flatten()
        .and_then(|_| reports.recv().ok())
    {
        // The thread exits when `hand_over` is dropped, which is after this.
        Some(true) => drop(sockets),
        Some(false) => {
            HELD_UP.fetch_add(1, Relaxed);
            let _ = hand_over.send(sockets);
        }
        None => {
            HELD_UP.fetch_add(sockets.len(), Relaxed);
            std::mem::forget(sockets);
        }
    }
}

/// Gives this thread its own copy of the descriptor table. Containers often forbid the one call, and Linux has the other since 5.9.
fn unshare_descriptors() -> bool {
    // SAFETY: no descriptor has so high a number, and after a success this thread uses none.
    unsafe {
        libc::unshare(libc::CLONE_FILES) == 0
            || libc::syscall(libc::SYS_close_range, u32::MAX, u32::MAX, libc::CLOSE_RANGE_UNSHARE) == 0
    }
}
