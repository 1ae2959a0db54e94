//! The network interfaces of this machine.

use crate::error::{Error, Result};
use coscatter_base::networks::{Interface, Merit, Networks, UNUSED};
use std::cmp::Reverse;
use std::net::{IpAddr, SocketAddr};

/// How the names of InfiniBand, Slingshot, Omni-Path and Aries begin.
const FABRICS: [&str; 4] = ["ib", "hsn", "opa", "ipogif"];
/// As `COSCATTER_INTERFACE`, it lets links take the fastest network that all hosts share.
// Off, since that may lead out of a tunnel or IPsec. It gains what that network has over the seeds'. Turn it on where all
// networks are trusted, as on most clusters. See journal/bug-traffic-leaves-tunnel.md.
const FASTEST: &str = "fastest";
/// The most that a rank then listens on. Each makes every roster longer.
const MOST_UNLISTED: usize = 4;

fn list() -> Result<Vec<if_addrs::Interface>> {
    if_addrs::get_if_addrs().map_err(|error| Error::from_io("listing the network interfaces", error))
}

/// In Mbit/s. None if `/sys` is missing, or has another network namespace's device under that name.
fn speed(interface: &if_addrs::Interface) -> Option<u32> {
    let name = interface.name.split(':').next()?; // An address may have a label, such as `eth0:1`.
    let number =
        |file| std::fs::read_to_string(format!("/sys/class/net/{name}/{file}")).ok()?.trim().parse().ok();
    number("speed").filter(|_| number("ifindex") == interface.index)
}

fn describe(found: &if_addrs::Interface) -> Interface {
    let is_fabric = FABRICS.iter().any(|start| found.name.starts_with(start));
    let prefix_bits = match &found.addr {
        if_addrs::IfAddr::V4(v4) => v4.prefixlen,
        if_addrs::IfAddr::V6(v6) => v6.prefixlen,
    };
    let mbit = speed(found).unwrap_or(0);
    let merit = Merit { is_listed: false, mbit, is_fabric };
    Interface { ip: found.ip(), prefix_bits, merit }
}

/// Those that may lead to other machines, the best first.
pub(crate) fn outward() -> Result<Vec<Interface>> {
    let all = list()?;
    let mut found =
        Vec::from_iter(all.iter().filter(|it| !it.is_loopback() && !it.is_link_local()).map(describe));
    found.sort_by_key(|it| (Reverse(it.merit), it.ip.is_ipv6()));
    Ok(found)
}

/// `COSCATTER_INTERFACE`, if it lists interfaces.
pub(crate) fn list_in(setting: Option<&str>) -> Option<&str> {
    setting.filter(|it| *it != FASTEST)
}

/// Where a rank at `ip` listens, if anywhere else. Unasked it does not: nothing shows whether its network is protected.
pub(crate) fn offered(setting: Option<&str>, ip: IpAddr) -> Result<Vec<Interface>> {
    match setting {
        Some(FASTEST) => Ok(as_good_as(ip)),
        Some(list) => listed(list, ip.is_ipv4()),
        None => Ok(Vec::new()),
    }
}

/// For a rank at `address` that has been given no setting: its network, and any that are far better.
pub(crate) fn unused(address: SocketAddr) -> Networks {
    let all = as_good_as(address.ip());
    let better = all.iter().filter(|it| it.merit.is_far_above(all[0].merit)).map(|&it| (it, UNUSED));
    let networks =
        Networks::from_iter(all.first().map(|&own| (own, address.port())).into_iter().chain(better));
    if networks.len() > 1 { networks } else { Networks::new() }
}

/// Tells the user that the job keeps to the network of `used`, though all its machines share that of `unused`.
pub(crate) fn warn_of_unused(used: IpAddr, unused: IpAddr) {
    let all = list().unwrap_or_default();
    let [used, unused] = [used, unused]
        .map(|ip| all.iter().find(|it| it.ip() == ip).map_or(ip.to_string(), |it| it.name.clone()));
    tracing::warn!(
        "the job uses {used}, though all its machines share the much faster network of {unused}; set \
         COSCATTER_INTERFACE={FASTEST} if that one may carry its data, or COSCATTER_INTERFACE={used} to stay"
    );
}

/// That of `ip`, and the best of those that are no worse. None for the loopback.
fn as_good_as(ip: IpAddr) -> Vec<Interface> {
    let all = outward().unwrap_or_default();
    let Some(own) = all.iter().find(|it| it.ip == ip) else { return Vec::new() };
    let others = all.iter().filter(|it| it.merit >= own.merit && !own.is_on_link(it.ip));
    [own].into_iter().chain(others).take(MOST_UNLISTED).copied().collect()
}

/// Those of `COSCATTER_INTERFACE`, in its order. There is at least one.
pub(crate) fn listed(setting: &str, prefers_ipv4: bool) -> Result<Vec<Interface>> {
    let wrong = |problem| Error::bad_setting("COSCATTER_INTERFACE", problem);
    let find = |word: &str| {
        let given = word.parse::<IpAddr>().ok();
        if let Some(ip) = given.filter(IpAddr::is_unspecified) {
            return Err(wrong(format!("other ranks cannot dial {ip}; name an address or an interface")));
        }
        let all = list().or_else(|error| given.map(|_| Vec::new()).ok_or(error))?;
        let named = all.iter().filter(|it| it.name == word || Some(it.ip()) == given);
        let found = named.min_by_key(|it| it.ip().is_ipv4() != prefers_ipv4).map(describe);
        // Only listening shows whether any other address is this machine's.
        let unlisted = given.map(|ip| Interface { ip, prefix_bits: u8::MAX, merit: Merit::default() });
        let found = found.or(unlisted).ok_or_else(|| {
            let known = Vec::from_iter(all.iter().map(|it| format!("{} ({})", it.name, it.ip())));
            wrong(format!("no interface `{word}` has an address; use one of {}", known.join(", ")))
        })?;
        Ok(Interface { merit: Merit { is_listed: true, ..found.merit }, ..found })
    };
    setting.split(',').map(str::trim).map(find).collect()
}
