//! The connections that the program has, such as MPI's. They show which network its data may take.

use rustix::net::{SocketAddrAny, getpeername, getsockname};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::BorrowedFd;

#[derive(Clone, Copy)]
pub(super) struct Connection {
    pub own: IpAddr,
    pub peer: IpAddr,
}

pub(super) fn of_this_process() -> Vec<Connection> {
    let ip = |address: SocketAddrAny| Some(SocketAddr::try_from(address).ok()?.ip().to_canonical());
    let ends = |entry: std::fs::DirEntry| {
        // SAFETY: it is only asked for its addresses. If another thread closes it meanwhile, that fails or asks another.
        let socket = unsafe { BorrowedFd::borrow_raw(entry.file_name().to_str()?.parse().ok()?) };
        Some(Connection { own: ip(getsockname(socket).ok()?)?, peer: ip(getpeername(socket).ok()??)? })
    };
    std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten().filter_map(ends).collect()
}
