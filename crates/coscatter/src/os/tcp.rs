//! What the kernel knows of a TCP connection.

use std::os::fd::{AsRawFd, BorrowedFd};

/// Whatever the kernel does not say is zero, as all is for another kind of socket.
pub(crate) fn info(socket: BorrowedFd) -> libc::tcp_info {
    // SAFETY: it holds only integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (fd, mut size) = (socket.as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the pointer is to a live `tcp_info` of `size` bytes.
    unsafe { libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut size) };
    info
}

/// How much of what was written the other end has not acknowledged. Zero if the kernel does not say.
pub(crate) fn unacknowledged(socket: BorrowedFd) -> u64 {
    let mut bytes: libc::c_int = 0;
    // SAFETY: this request writes one `c_int`.
    unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    bytes.try_into().unwrap_or(0)
}

/// The bytes that the process has written. Gives nothing if the kernel's count never stands still.
pub(crate) fn written(socket: BorrowedFd) -> Option<u64> {
    let arrived = || info(socket).tcpi_bytes_acked;
    (0..16).find_map(|_| {
        let before = arrived();
        let total = before + unacknowledged(socket);
        (arrived() == before).then_some(total)
    })
}
