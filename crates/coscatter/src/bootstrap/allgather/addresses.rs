//! Which of rank 0's addresses all ranks can reach.
//!
//! Names may not resolve and there may be no default route, so neither is used. Nor is anything probed: a
//! probe to the wrong network waits for a timeout. The ranks compare their interfaces instead.

use crate::error::{Error, Result};
use serde::{Deserialize, Serialize};
use std::fs;
use std::net::{IpAddr, Ipv4Addr};

/// The most addresses that a machine shows: its best.
const MAX_ADDRESSES: usize = 16;

/// A network stack: a machine, or a namespace on one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Machine {
    /// Equal for ranks that share a loopback. `None` if that is unknown, or they must not use it.
    loopback: Option<String>,
    /// The fastest first.
    addresses: Vec<Address>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Address {
    ip: IpAddr,
    prefix_bits: u8,
}

impl Machine {
    /// This rank's machine. With an `interface`, a name or an address, only that is shown.
    pub fn here(interface: Option<&str>) -> Result<Machine> {
        let mut found = if_addrs::get_if_addrs()
            .map_err(|error| Error::from_io("listing the network interfaces", error))?;
        found.retain(|it| match interface {
            Some(wanted) => it.name == wanted || wanted.parse() == Ok(it.ip()),
            None => !it.is_loopback() && !it.is_link_local(),
        });
        if let (Some(wanted), []) = (interface, &found[..]) {
            return Err(interface_error(format!("this machine has no interface or address `{wanted}`")));
        }
        found.sort_by_cached_key(|it| (-speed_mbit(&it.name), it.ip().is_ipv6()));
        let address = |it: &if_addrs::Interface| match &it.addr {
            if_addrs::IfAddr::V4(v4) => Address { ip: it.ip(), prefix_bits: v4.prefixlen },
            if_addrs::IfAddr::V6(v6) => Address { ip: it.ip(), prefix_bits: v6.prefixlen },
        };
        let loopback = if interface.is_none() { network_stack() } else { None };
        Ok(Machine { loopback, addresses: found.iter().take(MAX_ADDRESSES).map(address).collect() })
    }

    fn shares_loopback(&self, other: &Machine) -> bool {
        self.loopback.is_some() && self.loopback == other.loopback
    }
}

impl Address {
    fn is_on_link(self, ip: IpAddr) -> bool {
        let same_bits = match (self.ip, ip) {
            (IpAddr::V4(a), IpAddr::V4(b)) => (a.to_bits() ^ b.to_bits()).leading_zeros(),
            (IpAddr::V6(a), IpAddr::V6(b)) => (a.to_bits() ^ b.to_bits()).leading_zeros(),
            _ => return false,
        };
        same_bits >= self.prefix_bits.into()
    }
}

/// The address for the seed, on the first machine: the fastest of those that fit best.
pub(super) fn seed(machines: &[Machine]) -> Result<IpAddr> {
    let first = &machines[0];
    let others: Vec<&Machine> = machines[1..].iter().filter(|other| !other.shares_loopback(first)).collect();
    if others.is_empty() && first.loopback.is_some() {
        return Ok(Ipv4Addr::LOCALHOST.into());
    }
    let misfit = |&ip: &IpAddr| {
        // A container bridge has the same address on every machine, and leads nowhere.
        let doubles = others.iter().filter(|other| other.addresses.iter().any(|its| its.ip == ip));
        let routed = others.iter().filter(|other| !other.addresses.iter().any(|its| its.is_on_link(ip)));
        (doubles.count(), routed.count())
    };
    let best = first.addresses.iter().map(|address| address.ip).min_by_key(misfit);
    best.ok_or_else(|| {
        interface_error("rank 0 has only a loopback, but ranks are on other machines".to_owned())
    })
}

fn network_stack() -> Option<String> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(format!("{}{}", boot.trim(), fs::read_link("/proc/self/ns/net").ok()?.display()))
}

fn speed_mbit(interface: &str) -> i64 {
    let text = fs::read_to_string(format!("/sys/class/net/{interface}/speed")).unwrap_or_default();
    text.trim().parse().unwrap_or(0).max(0)
}

fn interface_error(problem: String) -> Error {
    Error::bad_setting("COSCATTER_INTERFACE", problem)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn machine(name: &str, addresses: &[&str]) -> Machine {
        let address = |text: &&str| {
            let (ip, bits) = text.split_once('/').unwrap();
            Address { ip: ip.parse().unwrap(), prefix_bits: bits.parse().unwrap() }
        };
        Machine { loopback: Some(name.to_owned()), addresses: addresses.iter().map(address).collect() }
    }

    fn seed_of(machines: &[Machine]) -> String {
        seed(machines).unwrap().to_string()
    }

    #[test]
    fn ranks_of_one_machine_meet_on_its_loopback() {
        assert_eq!(seed_of(&[machine("a", &["10.0.0.1/8"]), machine("a", &["10.0.0.1/8"])]), "127.0.0.1");
    }

    #[test]
    fn a_container_bridge_and_a_network_of_rank_0_alone_are_passed_over() {
        let head = machine("a", &["172.17.0.1/16", "203.0.113.9/24", "10.1.0.1/16"]);
        let node = machine("b", &["172.17.0.1/16", "10.1.0.2/16"]);
        assert_eq!(seed_of(&[head.clone(), head, node]), "10.1.0.1");
    }

    #[test]
    fn of_two_shared_networks_the_faster_is_taken() {
        let both = |name, n| machine(name, &[&format!("fd00::{n}/64"), &format!("10.1.0.{n}/16")]);
        assert_eq!(seed_of(&[both("a", 1), both("b", 2)]), "fd00::1");
    }

    #[test]
    fn machines_on_different_subnets_rely_on_routing() {
        let routed = |name, ip| machine(name, &["172.17.0.1/16", ip]);
        assert_eq!(seed_of(&[routed("a", "10.1.0.1/32"), routed("b", "10.2.0.1/32")]), "10.1.0.1");
    }

    #[test]
    fn a_first_rank_that_others_cannot_reach_is_an_error() {
        assert!(seed(&[machine("a", &[]), machine("b", &["10.1.0.2/16"])]).is_err());
    }
}
