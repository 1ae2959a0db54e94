//! Where a job meets once moves have replaced the hosts of all its seeds.

use coscatter_base::{MemberInfo, Roster, Time};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

/// The seeds' lowest port on the voters' hosts, if no seed's host is on the `roster`.
pub fn reserve_seeds(roster: &Roster, seeds: &[SocketAddr]) -> Vec<SocketAddr> {
    let members = roster.member_infos();
    let is_served = |seed: &SocketAddr| {
        let has_it = |it: &MemberInfo| {
            it.address.ip() == seed.ip() || it.networks.iter().any(|it| it.0.ip == seed.ip())
        };
        seed.ip().is_loopback() || members.iter().any(has_it)
    };
    let Some(port) = seeds.iter().map(SocketAddr::port).min().filter(|_| !seeds.iter().any(is_served)) else {
        return Vec::new();
    };
    let hosts =
        BTreeSet::from_iter(roster.topology().voters().iter().map(|it| members[it.index()].address.ip()));
    hosts.into_iter().map(|ip| SocketAddr::new(ip, port)).collect()
}

/// When a process that misses its peers greets the voters. It may have been replaced, and so may the seeds that would say so.
#[derive(Default)]
pub(crate) struct Doubt {
    /// Only a launcher's processes are replaced unasked.
    pub has_launcher: bool,
    greets_at: Option<Time>,
}

impl Doubt {
    pub fn is_due(&mut self, now: Time, misses_peers: bool, gap: Duration) -> bool {
        let is_due = self.greets_at.take_if(|at| *at <= now).is_some();
        self.greets_at = (self.has_launcher && misses_peers).then(|| self.greets_at.unwrap_or(now + gap));
        is_due
    }
}
