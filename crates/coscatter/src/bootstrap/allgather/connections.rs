//! The program's TCP connections that carry an allgather. They show which network its data may take.
//!
//! That a connection is open shows nothing: it may be a rendezvous's, on a network that is not meant for data.
//! Nor does its being busy, which may be another thread's doing. What it sends must follow the sizes of several allgathers exactly.

use crate::bootstrap::interfaces;
use crate::error::Result;
use coscatter_base::networks::Interface;
use rustix::net::{SocketAddrAny, getpeername, getsockname};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::BorrowedFd;

/// The bytes that each rank adds to the probing allgathers. They lie close together, so that MPI sends all in one way.
pub(super) const PROBE_BYTES: [usize; 4] = [520, 536, 528, 520];

/// So many fit an allgather.
const MOST_CARRIERS: usize = 8;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Connection {
    pub own: Interface,
    pub peer: IpAddr,
}

/// The bytes that each connection has sent so far, by its own address and its peer's.
pub(super) struct Traffic(BTreeMap<[SocketAddr; 2], u64>);

impl Traffic {
    pub fn now() -> Traffic {
        let address = |it: SocketAddrAny| SocketAddr::try_from(it).ok();
        let read = |entry: std::fs::DirEntry| {
            // SAFETY: it is only asked about itself. If another thread closes it meanwhile, that fails or asks another.
            let socket = unsafe { BorrowedFd::borrow_raw(entry.file_name().to_str()?.parse().ok()?) };
            let ends = [address(getsockname(socket).ok()?)?, address(getpeername(socket).ok()??)?];
            Some((ends, crate::os::tcp::written(socket)?))
        };
        Traffic(std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten().filter_map(read).collect())
    }
}

/// The connections to other machines that have carried the probes: one from each address, of those that `count`.
/// There are `readings` from before the first probe, and from after each.
pub(super) fn carriers(readings: &[Traffic], count: impl Fn(&Connection) -> bool) -> Result<Vec<Connection>> {
    let Some(first) = readings.first() else { return Ok(Vec::new()) };
    let all = interfaces::outward()?;
    let here = |ip| all.iter().find(|it| it.ip == ip).copied();
    let carriers = first.0.keys().filter_map(|ends| {
        let sent = readings.windows(2).map(|it| it[1].0.get(ends)?.checked_sub(*it[0].0.get(ends)?));
        let [own, peer] = ends.map(|it| it.ip().to_canonical());
        (follows_probes(&sent.collect::<Option<Vec<_>>>()?) && here(peer).is_none())
            .then_some(Connection { own: here(own)?, peer })
    });
    let by_address = BTreeMap::from_iter(carriers.filter(count).map(|it| (it.own.ip, it)));
    Ok(by_address.into_values().take(MOST_CARRIERS).collect())
}

/// Whether a connection has `sent` the same number of ranks' shares in each probe, with the same bytes of headers.
fn follows_probes(sent: &[u64]) -> bool {
    let sizes = PROBE_BYTES.map(|it| it as u64);
    let shares = sent[1].saturating_sub(sent[0]) / (sizes[1] - sizes[0]);
    let headers = sent[0].checked_sub(shares * sizes[0]).filter(|_| shares > 0);
    headers.is_some_and(|headers| sent == sizes.map(|size| headers + shares * size))
}
