//! What a rank must find out about its machine: which address to use, its name, and its descriptor limit.

use crate::bootstrap::{OWN_NAME, interfaces};
use crate::error::Error;
use crate::os::close_on_fork;
use coscatter_base::HostName;
use coscatter_os::standard_streams;
use rustix::fs::{Dir, Mode, OFlags};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::cell::Cell;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

/// An address reserved for documentation, which only the default route leads to. Nothing is sent to it.
const FAR_AWAY: IpAddr = IpAddr::V4(Ipv4Addr::new(203, 0, 113, 1));
const MOST_PLACES: u64 = 256;
/// Beside its links, a rank needs listeners, its store, and a few connections in the making.
const OTHER_FILES: u64 = 48;
/// Of those, so many are not for connections.
const KEPT_FILES: u64 = 32;
/// Of those in turn, so many are usually open: the standard streams, and what the engine waits on.
const USUAL_FILES: u64 = 16;

pub(super) fn io_error(doing: &str, error: &io::Error) -> Error {
    let exhausted = error.raw_os_error() == Some(libc::EMFILE);
    let advice = if exhausted { "; raise the limit (ulimit -n)" } else { "" };
    Error::from_io(doing, format_args!("{error}{advice}"))
}

/// The address to listen on and to tell others: the first of `interface`, else the one that routes to the seeds.
pub(super) fn choose_address(interface: Option<&str>, seeds: &[SocketAddr]) -> Result<IpAddr, Error> {
    if let Some(interface) = interfaces::list_in(interface) {
        return Ok(interfaces::listed(interface, seeds.first().is_none_or(SocketAddr::is_ipv4))?[0].ip);
    }
    let (near, far): (Vec<_>, Vec<_>) = seeds.iter().map(SocketAddr::ip).partition(IpAddr::is_loopback);
    if let Some(seed) = far.first() {
        return far.iter().find_map(|&seed| route_to(seed)).ok_or_else(|| {
            let problem = format!("no route leads to {seed}; check the seeds, or set COSCATTER_INTERFACE");
            Error::bad_setting("COSCATTER_SEEDS", problem)
        });
    }
    let chosen =
        if near.contains(&OWN_NAME) { address_of_own_name()? } else { near.into_iter().find_map(route_to) };
    Ok(chosen.unwrap_or(Ipv4Addr::LOCALHOST.into()))
}

/// Connecting a UDP socket sends nothing, but makes the kernel choose the source address.
fn route_to(target: IpAddr) -> Option<IpAddr> {
    let any: IpAddr =
        if target.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0)).ok()?;
    socket.connect((target, 9)).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

/// Where other machines find a name that leads to the loopback here: on the default route, or at the only address.
fn address_of_own_name() -> Result<Option<IpAddr>, Error> {
    let (all, routed) = (outward_addresses(), route_to(FAR_AWAY));
    if all.len() > 1 {
        let doubt = format!(
            "the seed's name is a loopback address here, and other machines may find it at any of {all:?}"
        );
        let Some(routed) = routed else {
            let problem = format!("is needed, since {doubt}; or give the seed by its address");
            return Err(Error::bad_setting("COSCATTER_INTERFACE", problem));
        };
        static WARNING: std::sync::Once = std::sync::Once::new();
        WARNING.call_once(|| tracing::warn!("{doubt}; unless that is {routed}, set COSCATTER_INTERFACE"));
    }
    Ok(routed.or(all.first().copied()))
}

fn outward_addresses() -> Vec<IpAddr> {
    let all = if_addrs::get_if_addrs().unwrap_or_default();
    all.iter().map(if_addrs::Interface::ip).filter(|ip| ip.is_ipv4() && !ip.is_loopback()).collect()
}

/// Equal for two ranks only if they share a kernel, the names of local sockets, a user, and a link.
pub(super) fn host_name(configured: Option<String>, ip: IpAddr) -> HostName {
    let own_name = rustix::system::uname().nodename().to_string_lossy().into_owned();
    // Without /proc the address has to do: ranks that have the same one could reach each other by no other way.
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    let namespace = std::fs::metadata("/proc/thread-self/ns/net").map_or(0, |file| file.ino());
    let user = rustix::process::geteuid().as_raw();
    let hash = |text: &str| {
        u64::from_le_bytes(std::array::from_fn(|at| blake3::hash(text.as_bytes()).as_bytes()[at]))
    };
    let kernel = hash(&boot) & HostName::KERNEL;
    let machine = kernel | hash(&format!("{boot} {namespace} {user} {ip}")) & !HostName::KERNEL;
    HostName { name: configured.unwrap_or(own_name), machine, domain: None }
}

/// How many descriptors the program holds beyond the usual ones. Without `/proc`, none are known.
pub(super) fn programs_descriptors() -> u64 {
    const LIST: &str = "/proc/self/fd";
    // Since Linux 6.2 the folder's size is their number.
    let open = match std::fs::metadata(LIST).map_or(0, |list| list.len()) {
        0 => match standard_streams::avoid(|| {
            rustix::fs::open(LIST, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())
        })
        .and_then(Dir::new)
        {
            Ok(list) => list.count().saturating_sub(3) as u64, // Less `.`, `..` and itself.
            Err(rustix::io::Errno::MFILE) => getrlimit(Resource::Nofile).current.unwrap_or(0),
            Err(_) => 0,
        },
        count => count,
    };
    open.saturating_sub(close_on_fork::count() as u64 + USUAL_FILES)
}

/// The worlds of this process that hold a [`Claim`], and the sum of their claims.
static WORLDS: AtomicU64 = AtomicU64::new(0);
static CLAIMED: AtomicU64 = AtomicU64::new(0);

/// The descriptors that a world has been promised at its join. Links are made late, so others can't go by what is open.
#[derive(Default)]
pub(super) struct Claim(Cell<u64>);

impl Claim {
    fn set(&self, descriptors: u64) {
        let before = self.0.replace(descriptors);
        CLAIMED.fetch_add(descriptors.wrapping_sub(before), SeqCst);
        WORLDS.fetch_add(u64::from(descriptors > 0).wrapping_sub(u64::from(before > 0)), SeqCst);
    }

    /// The number of other worlds, and their claims.
    fn others(&self) -> (u64, u64) {
        let own = self.0.get();
        (WORLDS.load(SeqCst) - u64::from(own > 0), CLAIMED.load(SeqCst) - own)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.set(0);
    }
}

fn too_few(limit: u64, taken: u64, wanted: u64) -> String {
    let taken = match taken {
        0 => String::new(),
        _ if WORLDS.load(SeqCst) == 0 => format!(", and has open over {taken} of its own"),
        _ => format!(", and has open or keeps for its worlds over {taken}"),
    };
    format!("this process may open only {limit} files{taken}; raise the limit (ulimit -n) to {wanted}")
}

/// Raises the soft descriptor limit if a job of `size` ranks could reach it. Gives the number of places
/// that there are for each kind of short-lived connection: silent visitors, vouched ones, and posts. The program has `taken` some.
pub(super) fn reserve_descriptors(size: u32, taken: u64) -> Result<usize, Error> {
    let (other_worlds, claimed) = Claim::default().others();
    let taken = taken + claimed;
    // At worst every rank is a neighbour, and each has crossed its dial with ours.
    let wanted = 2 * u64::from(size) + 8 * MOST_PLACES * (1 + other_worlds) + taken;
    let limit = getrlimit(Resource::Nofile);
    let mut soft = limit.current.unwrap_or(u64::MAX);
    let raised = wanted.min(limit.maximum.unwrap_or(u64::MAX));
    if soft < raised && setrlimit(Resource::Nofile, Rlimit { current: Some(raised), ..limit }).is_ok() {
        soft = raised;
    }
    places_within(soft.saturating_sub(taken), size).ok_or_else(|| Error::Io {
        doing: format!("reserving sockets for a job of {size} ranks"),
        error: too_few(soft, taken, wanted),
    })
}

/// Checks the descriptor limit again, once the hosts are known, and claims what they need. On a host with fewer ranks than others, a rank has more `rails`.
pub(super) fn check_descriptors(
    hosts: usize,
    ranks_on_host: usize,
    rails: usize,
    (taken, claim): (u64, &Claim),
) -> Result<(), Error> {
    if hosts * ranks_on_host == 1 {
        return Ok(());
    }
    let (limit, needed) =
        (getrlimit(Resource::Nofile).current, rails.max(hosts + ranks_on_host) as u64 + OTHER_FILES);
    // A limit that has been lowered since can be raised again, so it must not end a running rank.
    if claim.0.get() >= needed - USUAL_FILES {
        return Ok(());
    }
    // The claim comes first, so that of two worlds that join at once, at least one sees the other.
    // To other worlds, the usual files of this one count as the program's.
    claim.set(needed - USUAL_FILES);
    let taken = taken + claim.others().1;
    let Some(limit) = limit.filter(|&limit| limit < needed + taken) else { return Ok(()) };
    claim.set(0);
    Err(Error::Io {
        doing: format!("reserving sockets for {hosts} hosts and {ranks_on_host} ranks on this one"),
        error: too_few(limit, taken, 2 * needed + taken),
    })
}

/// The places for each kind of short-lived connection, and the most links off the rails, beside so many on them and what the program now holds.
///
/// What no world has claimed is shared equally among them.
pub(super) fn spare_descriptors(rails: usize, claim: &Claim) -> (usize, usize) {
    let (other_worlds, claimed) = claim.others();
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let limit = limit.saturating_sub(programs_descriptors() + claimed);
    let unclaimed = limit.saturating_sub(rails as u64 + OTHER_FILES);
    let share = (OTHER_FILES - KEPT_FILES + unclaimed / (1 + other_worlds)) / 4;
    (share.min(limit / 8).clamp(1, MOST_PLACES) as usize, share as usize)
}

/// The descriptors that are free, and that no world needs. A world of one has a store too, but no claim.
pub(super) fn unneeded_descriptors() -> u64 {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let open = programs_descriptors() + close_on_fork::count() as u64;
    limit.saturating_sub(open + CLAIMED.load(SeqCst) + OTHER_FILES)
}

fn places_within(limit: u64, size: u32) -> Option<usize> {
    // However the ranks are spread, hosts + ranks on a host is at least twice the root of their number.
    // As much again is left for the places.
    let least = 64 + 4 * u64::from(size.isqrt());
    (limit >= least).then_some((limit / 8).min(MOST_PLACES) as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_low_descriptor_limit_leaves_fewer_places_and_a_hopeless_one_none() {
        assert_eq!(places_within(1 << 20, 2048), Some(256));
        assert_eq!(places_within(1024, 2048), Some(128));
        assert_eq!(places_within(128, 2048), None);
        assert_eq!(places_within(128, 4), Some(16));
    }

    #[test]
    fn an_interface_is_given_by_name_or_address() {
        let chosen = |interface| choose_address(Some(interface), &[]);
        assert_eq!(chosen("lo").unwrap(), Ipv4Addr::LOCALHOST);
        assert_eq!(chosen("127.0.0.9").unwrap(), Ipv4Addr::new(127, 0, 0, 9));
        assert!(matches!(chosen("0.0.0.0"), Err(Error::Config { .. })));
        assert!(
            matches!(chosen("nope0"), Err(Error::Config { problem, .. }) if problem.contains("lo (127.0.0.1)"))
        );
    }

    #[test]
    fn a_seed_that_is_the_machines_own_name_does_not_confine_a_rank_to_loopback() {
        let chosen = |seed: &str| choose_address(None, &[seed.parse().unwrap()]).unwrap();
        assert_eq!(chosen("127.0.0.1:7000"), Ipv4Addr::LOCALHOST);
        let own = choose_address(None, &[SocketAddr::new(OWN_NAME, 7000)]);
        assert_eq!(own.is_ok_and(|it| it.is_loopback()), outward_addresses().is_empty());
    }

    #[test]
    fn hosts_differ_by_name_and_by_address() {
        let host = |name: &str, last| host_name(Some(name.to_owned()), Ipv4Addr::new(127, 0, 0, last).into());
        assert_eq!(host("a", 1), host("a", 1));
        assert_ne!(host("a", 1), host("b", 1));
        assert_ne!(host("a", 1), host("a", 2));
    }
}
