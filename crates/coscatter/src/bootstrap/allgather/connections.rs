//! The program's TCP connections that carry an allgather. They show which network its data may take.
//!
//! That a connection is open shows nothing: it may be a rendezvous's, on a network that is not meant for data.

use crate::bootstrap::interfaces;
use crate::error::Result;
use coscatter_base::networks::Interface;
use rustix::net::{SocketAddrAny, getpeername, getsockname};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::BorrowedFd;

/// So many fit an allgather.
const MOST_CARRIERS: usize = 8;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Connection {
    pub own: Interface,
    pub peer: IpAddr,
}

/// The bytes that each connection has carried so far, by its own address and its peer's.
pub(super) struct Traffic(BTreeMap<[SocketAddr; 2], u64>);

impl Traffic {
    pub fn now() -> Traffic {
        let address = |it: SocketAddrAny| SocketAddr::try_from(it).ok();
        let read = |entry: std::fs::DirEntry| {
            // SAFETY: it is only asked about itself. If another thread closes it meanwhile, that fails or asks another.
            let socket = unsafe { BorrowedFd::borrow_raw(entry.file_name().to_str()?.parse().ok()?) };
            let ends = [address(getsockname(socket).ok()?)?, address(getpeername(socket).ok()??)?];
            Some((ends, crate::os::tcp::carried(socket)?))
        };
        Traffic(std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten().filter_map(read).collect())
    }

    /// The connections to other machines that have since carried at least `bytes`: one from each address, of those that `count`.
    pub fn carriers_since(
        &self,
        bytes: usize,
        count: impl Fn(&Connection) -> bool,
    ) -> Result<Vec<Connection>> {
        let (now, all) = (Traffic::now(), interfaces::outward()?);
        let here = |ip| all.iter().find(|it| it.ip == ip).copied();
        let carriers = now.0.into_iter().filter_map(|(ends, total)| {
            let more = total.saturating_sub(self.0.get(&ends).copied().unwrap_or(0));
            let [own, peer] = ends.map(|it| it.ip().to_canonical());
            (more >= bytes as u64 && here(peer).is_none()).then_some(Connection { own: here(own)?, peer })
        });
        let by_address = BTreeMap::from_iter(carriers.filter(count).map(|it| (it.own.ip, it)));
        Ok(by_address.into_values().take(MOST_CARRIERS).collect())
    }
}
