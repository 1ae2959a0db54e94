//! Which of rank 0's addresses all ranks can reach.
//!
//! Names may not resolve and there may be no default route, so neither is used. Nor is anything probed: a
//! probe to the wrong network waits for a timeout. The ranks compare their interfaces instead.

use super::connections::Connection;
use crate::bootstrap::interfaces;
use crate::error::{Error, Result};
use coscatter_base::networks::Interface;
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
    addresses: Vec<Interface>,
}

impl Machine {
    /// This rank's machine. With a list of interfaces, only its first is shown.
    pub fn here(interface: Option<&str>) -> Result<Machine> {
        let interface = interfaces::list_in(interface);
        let (mut addresses, most) = match interface {
            Some(setting) => (interfaces::listed(setting, true)?, 1),
            None => (interfaces::outward()?, MAX_ADDRESSES),
        };
        addresses.truncate(most);
        let loopback = if interface.is_none() { network_stack() } else { None };
        Ok(Machine { loopback, addresses })
    }

    fn is_cut_short(&self) -> bool {
        self.addresses.len() == MAX_ADDRESSES
    }

    fn has(&self, ip: IpAddr) -> bool {
        self.addresses.iter().any(|it| it.ip == ip)
    }

    fn is_on_link(&self, ip: IpAddr) -> bool {
        self.addresses.iter().any(|it| it.is_on_link(ip))
    }

    pub fn shares_loopback(&self, other: &Machine) -> bool {
        self.loopback.is_some() && self.loopback == other.loopback
    }
}

/// The machines that are not the first.
fn others(machines: &[Machine]) -> Vec<&Machine> {
    machines[1..].iter().filter(|other| !other.shares_loopback(&machines[0])).collect()
}

/// The fastest of the first machine's addresses that fit best.
pub(super) fn fastest(machines: &[Machine]) -> Result<IpAddr> {
    let (first, others) = (&machines[0], others(machines));
    if others.is_empty() && first.loopback.is_some() {
        return Ok(Ipv4Addr::LOCALHOST.into());
    }
    let misfit = |&ip: &IpAddr| {
        // A container bridge has the same address on every machine, and leads nowhere.
        let doubles = others.iter().filter(|other| other.has(ip));
        (doubles.count(), others.iter().filter(|other| !other.is_on_link(ip)).count())
    };
    first.addresses.iter().map(|address| address.ip).min_by_key(misfit).ok_or_else(|| {
        interface_error("rank 0 has only a loopback, but ranks are on other machines".to_owned())
    })
}

fn may_be_on_link(other: &Machine, own: &Interface) -> bool {
    other.is_on_link(own.ip) || other.is_cut_short()
}

/// Whether a connection of the first machine leads to another, on a network that reaches all.
pub(super) fn reaches_all(machines: &[Machine], Connection { own, peer }: &Connection) -> bool {
    let (others, is_routed) = (others(machines), !own.is_on_link(*peer));
    // MPI has met only a few ranks, perhaps on a network that the rest lack.
    others.iter().any(|other| other.has(*peer) || (other.is_cut_short() && !is_routed))
        && (is_routed || others.iter().all(|other| may_be_on_link(other, own)))
}

/// The address for the seed, on the first machine, if the user has named none. It is in the one network of the `carriers`,
/// or else in the only one that may reach all. Of several, any may be the protected one, so none is taken.
pub(super) fn seed(machines: &[Machine], carriers: &[Connection]) -> Result<IpAddr> {
    let (first, others) = (&machines[0], others(machines));
    if others.is_empty() {
        return fastest(machines);
    }
    let mut candidates =
        Vec::from_iter(carriers.iter().filter(|it| reaches_all(machines, it)).map(|it| it.own));
    if candidates.is_empty() {
        let may_be_routed = |other: &Machine| other.addresses.iter().any(|it| !first.is_on_link(it.ip));
        let may_reach_all = |own: &&Interface| {
            others
                .iter()
                .all(|other| !other.has(own.ip) && (may_be_on_link(other, own) || may_be_routed(other)))
        };
        candidates.extend(first.addresses.iter().filter(may_reach_all));
    }
    let Some(one) = candidates.first() else { return fastest(machines) };
    match candidates.iter().find(|it| !one.is_on_link(it.ip)) {
        None => Ok(one.ip),
        Some(other) => Err(interface_error(format!(
            "name the network for the job's data, or give `fastest` if all are trusted; rank 0 has {} and {}",
            one.ip, other.ip
        ))),
    }
}

fn network_stack() -> Option<String> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(format!("{}{}", boot.trim(), fs::read_link("/proc/self/ns/net").ok()?.display()))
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
            Interface {
                merit: Default::default(),
                ip: ip.parse().unwrap(),
                prefix_bits: bits.parse().unwrap(),
            }
        };
        Machine { loopback: Some(name.to_owned()), addresses: addresses.iter().map(address).collect() }
    }

    fn seed_of(machines: &[Machine]) -> String {
        seed(machines, &[]).unwrap().to_string()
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
    fn of_two_shared_networks_the_faster_is_taken_only_on_request() {
        let both = |name, n| machine(name, &[&format!("fd00::{n}/64"), &format!("10.1.0.{n}/16")]);
        let machines = [both("a", 1), both("b", 2)];
        assert_eq!(fastest(&machines).unwrap().to_string(), "fd00::1");
        let carrier =
            |at: usize| Connection { own: machines[0].addresses[at], peer: machines[1].addresses[at].ip };
        assert!(seed(&machines, &[]).is_err() && seed(&machines, &[0, 0, 1].map(carrier)).is_err());
    }

    #[test]
    fn a_shared_network_is_not_taken_unasked_beside_a_routed_one() {
        let both = |name, n| machine(name, &[&format!("10.1.0.{n}/16"), &format!("10.9.{n}.1/32")]);
        assert!(seed(&[both("a", 1), both("b", 2)], &[]).is_err());
    }

    /// The seed, if the first of `machines` has a connection from 10.9.0.1/24 to `peer`.
    fn seed_beside(machines: &[Machine], peer: &str) -> String {
        let (own, peer) = (machine("", &["10.9.0.1/24"]).addresses[0], peer.parse().unwrap());
        seed(machines, &[Connection { own, peer }]).unwrap().to_string()
    }

    #[test]
    fn the_programs_connections_are_followed_only_onto_a_network_that_reaches_all() {
        let both = |name, n, second| machine(name, &[&format!("10.1.0.{n}/16"), second]);
        let all = [both("a", 1, "10.9.0.1/24"), both("b", 2, "10.9.0.2/24"), both("c", 3, "10.9.1.3/24")];
        assert_eq!(seed_beside(&all[..2], "10.9.0.2"), "10.9.0.1");
        let with_one_apart = [&all[..2], &[machine("c", &["10.1.0.3/16"])]].concat();
        assert_eq!(seed_beside(&with_one_apart, "10.9.0.2"), "10.1.0.1");
        assert_eq!(seed_beside(&all, "10.9.1.3"), "10.9.0.1");
    }

    #[test]
    fn they_are_followed_onto_a_network_that_no_machine_had_room_to_show() {
        let full = |name, address| machine(name, &[address; MAX_ADDRESSES]);
        assert_eq!(
            seed_beside(&[full("a", "10.1.0.1/16"), full("b", "10.1.0.2/16")], "10.9.0.2"),
            "10.9.0.1"
        );
    }

    #[test]
    fn machines_on_different_subnets_rely_on_routing() {
        let routed = |name, ip| machine(name, &["172.17.0.1/16", ip]);
        assert_eq!(seed_of(&[routed("a", "10.1.0.1/32"), routed("b", "10.2.0.1/32")]), "10.1.0.1");
    }

    #[test]
    fn a_first_rank_that_others_cannot_reach_is_an_error() {
        assert!(seed(&[machine("a", &[]), machine("b", &["10.1.0.2/16"])], &[]).is_err());
    }
}
