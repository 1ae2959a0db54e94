//! Which network the links of a job take, out of those on which its ranks listen.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

/// An address of a machine, with its subnet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interface {
    /// The address.
    pub ip: IpAddr,
    /// How many of its first bits name the subnet.
    pub prefix_bits: u8,
    /// Greater is better.
    pub merit: Merit,
}

/// What speaks for a network, the weightiest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Merit {
    /// The user has named it.
    pub is_listed: bool,
    /// The speed that the kernel reports, or zero.
    pub mbit: u32,
    /// Its name is that of a fabric, such as InfiniBand.
    pub is_fabric: bool,
}

impl Merit {
    /// Whether a job on the `other` network should hear of this one. A device that reports no speed is only no match for a fabric.
    pub fn is_far_above(self, other: Merit) -> bool {
        const TIMES: u32 = 4;
        match other.mbit {
            0 => self.is_fabric && !other.is_fabric,
            mbit => self.mbit / TIMES >= mbit,
        }
    }
}

impl Interface {
    /// Whether `ip` is in its subnet.
    pub fn is_on_link(&self, ip: IpAddr) -> bool {
        let same_bits = match (self.ip, ip) {
            (IpAddr::V4(a), IpAddr::V4(b)) => (a.to_bits() ^ b.to_bits()).leading_zeros(),
            (IpAddr::V6(a), IpAddr::V6(b)) => (a.to_bits() ^ b.to_bits()).leading_zeros(),
            _ => return false,
        };
        same_bits >= self.prefix_bits.into()
    }
}

/// The interfaces and ports on which a rank listens, if it has several. The first is that of its own address.
pub type Networks = Vec<(Interface, u16)>;

/// The port of a far better network on which a rank has not been asked to listen.
pub const UNUSED: u16 = 0;

/// Where each of `ranks` is best dialled, if not at its own address. Each is given by its networks and its local rank. The port may be [`UNUSED`].
///
/// Interfaces that the user has listed are dealt out among a host's ranks. Otherwise all take the network that is best
/// on the host where it is worst.
pub(crate) fn choose(ranks: &[(&Networks, usize)]) -> Vec<Option<SocketAddr>> {
    let Some((first, _)) = ranks.first().filter(|_| ranks.iter().any(|(its, _)| !its.is_empty())) else {
        return Vec::new();
    };
    let on = |subnet: &Interface, its: &Networks| {
        its.iter().skip(1).find(|it| subnet.is_on_link(it.0.ip)).copied()
    };
    let merit = |subnet: &Interface| {
        // A container bridge has the same address on every machine, and leads nowhere.
        let mut machines = BTreeMap::new();
        ranks.iter().try_fold(subnet.merit, |least, (its, _)| {
            let (found, _) = on(subnet, its)?;
            (*machines.entry(found.ip).or_insert(its[0].0.ip) == its[0].0.ip).then(|| least.min(found.merit))
        })
    };
    let usual = ranks.iter().filter_map(|(its, _)| Some(its.first()?.0.merit)).min();
    let subnets = first.iter().rev().map(|(subnet, _)| (merit(subnet), subnet));
    let best = subnets.filter(|&(merit, _)| merit > usual).max_by_key(|&(merit, _)| merit);
    let chosen = |&(its, local_rank): &(&Networks, usize)| match its.first()?.0.merit.is_listed {
        true => Some(local_rank % its.len()).filter(|&at| at > 0).map(|at| its[at]),
        false => on(best?.1, its),
    };
    ranks.iter().map(|rank| chosen(rank).map(|(it, port)| SocketAddr::new(it.ip, port))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// From words such as `10.1.0.2=1000`, with an `f` for a fabric, or an `l` if it is listed.
    fn networks(text: &str) -> Networks {
        let interface = |word: &str| {
            let (ip, rest) = word.split_once('=').unwrap();
            let mbit = rest.trim_end_matches(['f', 'l']).parse().unwrap();
            let merit = Merit { is_listed: rest.ends_with('l'), mbit, is_fabric: rest.ends_with('f') };
            (Interface { ip: ip.parse().unwrap(), prefix_bits: 16, merit }, 7)
        };
        text.split_whitespace().map(interface).collect()
    }

    /// Where the second of two hosts is dialled.
    fn second(first: &str, second: &str) -> Option<String> {
        choose(&[(&networks(first), 0), (&networks(second), 0)])[1].map(|it| it.ip().to_string())
    }

    #[test]
    fn speed_decides_on_the_host_where_it_is_least_and_then_a_fabrics_name() {
        let first = "10.0.0.1=1000 10.1.0.1=100000 10.2.0.1=25000f 10.3.0.1=25000";
        for (other, wanted) in [
            ("10.0.0.2=1000 10.2.0.2=25000f 10.1.0.2=100000", "10.1.0.2"),
            ("10.0.0.2=1000 10.3.0.2=25000 10.2.0.2=25000f 10.1.0.2=10000", "10.2.0.2"),
            ("10.0.0.2=1000 10.3.0.2=25000", "10.3.0.2"),
        ] {
            assert_eq!(second(first, other).as_deref(), Some(wanted));
        }
    }

    #[test]
    fn the_seeds_network_stays_unless_all_share_a_better_one() {
        let first = "10.0.0.1=1000 172.17.0.1=10000 10.1.0.1=25000";
        for other in [
            "",
            "10.0.0.2=1000 172.17.0.1=10000",
            "10.0.0.2=1000 10.9.0.2=25000",
            "10.0.0.2=1000 10.1.0.2=1000",
        ] {
            assert_eq!(second(first, other), None, "{other}");
        }
    }

    #[test]
    fn a_network_is_far_above_one_with_a_quarter_of_its_speed_and_a_fabric_above_one_with_none() {
        let merit = |word: &str| networks(&format!("10.0.0.1={word}"))[0].0.merit;
        let is_far_above = |[one, other]: [&str; 2]| merit(one).is_far_above(merit(other));
        assert_eq!([["100000", "25000"], ["10000", "1000f"], ["0f", "0"]].map(is_far_above), [true; 3]);
        assert_eq!([["25000f", "10000"], ["10000", "0"], ["100000f", "0f"]].map(is_far_above), [false; 3]);
    }

    #[test]
    fn a_list_is_dealt_out_among_a_hosts_ranks() {
        let listed = networks("10.0.0.1=0l 10.1.0.1=0l");
        let chosen = choose(&[0, 1, 2, 3].map(|local_rank| (&listed, local_rank)));
        assert_eq!(chosen, [None, "10.1.0.1:7".parse().ok()].repeat(2));
    }
}
