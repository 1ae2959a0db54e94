//! The connections that the program has, such as MPI's. They show which network its data may take.

use crate::bootstrap::interfaces;
use crate::error::Result;
use coscatter_base::networks::Interface;
use rustix::net::{SocketAddrAny, getpeername, getsockname};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::BorrowedFd;

#[derive(Clone, Copy)]
pub(super) struct Connection {
    pub own: Interface,
    pub peer: IpAddr,
}

/// Those that leave this machine.
pub(super) fn outward() -> Result<Vec<Connection>> {
    let all = interfaces::outward()?;
    let here = |ip| all.iter().find(|it| it.ip == ip).copied();
    let ip = |address: SocketAddrAny| Some(SocketAddr::try_from(address).ok()?.ip().to_canonical());
    let ends = |entry: std::fs::DirEntry| {
        // SAFETY: it is only asked for its addresses. If another thread closes it meanwhile, that fails or asks another.
        let socket = unsafe { BorrowedFd::borrow_raw(entry.file_name().to_str()?.parse().ok()?) };
        Some(Connection { own: here(ip(getsockname(socket).ok()?)?)?, peer: ip(getpeername(socket).ok()??)? })
    };
    let descriptors = std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    Ok(descriptors.filter_map(ends).filter(|it| here(it.peer).is_none()).collect())
}
