//! Who is in the job, and the shapes drawn over them: rails, the tree, partners and voters.

use super::ids::{Host, Incarnation, Rank};
use super::settings::JobConfig;
use crate::networks::{self, Networks};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

/// The most children that a rank has on its own host.
const ARITY: usize = 8;
/// The most that it has on others. With more, their summaries and counts would overload its link in small rounds.
const MOST_FAR_ARITY: usize = 16;
const VOTERS: usize = 5;
/// A rank with so many connections to other hosts can still give each a long window, and the ranks of a host have about as many each.
const GATEWAY_PEERS: usize = 32;
const FEW_PEERS: usize = 16;

/// Ranks with equal host names share one link, and can share memory.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HostName {
    /// The name shown to people.
    pub name: String,
    /// Tells apart machines and network namespaces that go by one name. The bits of [`KERNEL`](Self::KERNEL) name only the machine.
    pub machine: u64,
    /// A digest of the name of its failure domain, such as a rack, if the user has given one.
    pub domain: Option<u32>,
}

impl HostName {
    /// These bits of `machine` are the same for all ranks under one running kernel.
    pub const KERNEL: u64 = u64::MAX << 32;
}

/// How one incarnation of a rank introduces itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberInfo {
    /// Which rank it is.
    pub rank: Rank,
    /// Which start of that rank.
    pub incarnation: Incarnation,
    /// Where it listens.
    pub address: SocketAddr,
    /// Where else, for links.
    pub networks: Networks,
    /// Where it runs.
    pub host: HostName,
    /// The random name of the store whose lock it holds. A bare rank makes one up at each start.
    pub store: u64,
    /// The settings that it needs all ranks to share.
    pub job_config: JobConfig,
}

/// A member info for every rank.
#[derive(Clone, Debug)]
pub struct Roster {
    member_infos: Vec<MemberInfo>,
    topology: Topology,
    /// By rank, or empty.
    preferred: Vec<Option<SocketAddr>>,
    unused: Option<IpAddr>,
}

impl Roster {
    /// Where a link to `rank` is dialled first, if not at its own address.
    pub fn preferred_address(&self, rank: Rank) -> Option<SocketAddr> {
        *self.preferred.get(rank.index())?
    }

    /// Rank 0's address on a far better network than the one in use, if all of several machines have that and not all listen there.
    pub fn unused_network(&self) -> Option<IpAddr> {
        self.unused
    }

    /// The roster of `member_infos`, if they are those of ranks 0, 1, 2 and so on.
    pub fn new(member_infos: Vec<MemberInfo>) -> Option<Roster> {
        let in_order =
            member_infos.iter().enumerate().all(|(at, member_info)| member_info.rank.index() == at);
        let hosts = || member_infos.iter().map(|member_info| &member_info.host);
        let mut topology = Topology::new(hosts());
        // Ranks that can't share memory or a link may still share a disk. A container may have a name or a boot id
        // of its own, so either joins two ranks. Where that joins all, one of the two must tell the machines apart.
        let kernels = grouped(hosts().map(|host| host.machine & HostName::KERNEL)).1;
        let names = grouped(hosts().map(|host| &host.name)).1;
        let domains = [connected(member_infos.len(), kernels.iter().chain(&names)), kernels, names];
        let machines = domains.into_iter().find(|domains| domains.len() > 1);
        // A domain that the user has named joins whole machines. One that joins all says nothing.
        let mut named = grouped(hosts().map(|host| host.domain)).1;
        named.retain(|ranks| member_infos[ranks[0].index()].host.domain.is_some());
        let parts = machines.as_ref().unwrap_or(&topology.members);
        let racks = connected(member_infos.len(), parts.iter().chain(&named));
        if let Some(domains) = Some(racks).filter(|racks| racks.len() > 1).or(machines) {
            topology.spread_over(domains);
        }
        let listening = member_infos.iter().zip(topology.ranks());
        let mut preferred = networks::choose(&Vec::from_iter(
            listening.map(|(it, rank)| (&it.networks, topology.local_rank(rank))),
        ));
        let is_unused = |it: &Option<SocketAddr>| it.is_some_and(|it| it.port() == networks::UNUSED);
        let is_spread = member_infos.iter().any(|it| it.address.ip() != member_infos[0].address.ip());
        let unused =
            preferred.first().copied().flatten().filter(|_| is_spread && preferred.iter().any(is_unused));
        if preferred.iter().any(is_unused) {
            preferred.clear();
        }
        let unused = unused.map(|it| it.ip());
        (in_order && !member_infos.is_empty()).then_some(Roster { member_infos, topology, preferred, unused })
    }

    /// The member infos, by rank.
    pub fn member_infos(&self) -> &[MemberInfo] {
        &self.member_infos
    }

    /// The same ranks under a tree of one level, to show what the tree saves.
    pub fn flattened(mut self) -> Roster {
        (self.topology.near_arity, self.topology.far_arity) =
            (self.member_infos.len(), self.member_infos.len());
        self
    }

    /// Which rank is on which host.
    pub fn topology(&self) -> &Topology {
        &self.topology
    }
}

/// Which rank is on which host.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Topology {
    /// By rank: its host, and its local rank among that host's ranks.
    places: Vec<(Host, u32)>,
    /// By rank: how it shares its host's connections. Each bucket asks, and the answer takes four divisions.
    sharing: Vec<Sharing>,
    members: Vec<Vec<Rank>>,
    partners: Vec<Rank>,
    voters: Vec<Rank>,
    /// The most children that a rank has on its own host, and on others.
    near_arity: usize,
    far_arity: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Sharing {
    /// How many bring each other host's bulk to the rank's host.
    connections: u32,
    /// See [`Topology::place_at_connection`].
    place: u32,
    sharers: u32,
}

impl Topology {
    /// From each rank's host, in rank order.
    pub fn new<Name: Ord>(hosts: impl IntoIterator<Item = Name>) -> Topology {
        let (places, members) = grouped(hosts);
        let far_arity = far_arity(members.len());
        let sharing = places.iter().map(|&(host, local_rank)| {
            let ranks = members[host.index()].len() as u32;
            let connections = (ranks / ranks_a_connection(members.len()) as u32).max(1);
            let sharers = (ranks - local_rank % connections).div_ceil(connections);
            Sharing { connections, place: local_rank / connections, sharers }
        });
        Topology {
            sharing: sharing.collect(),
            partners: partners(&members),
            voters: voters(&members),
            places,
            members,
            near_arity: ARITY,
            far_arity,
        }
    }

    /// Places copies and voters by failure domains, each of which has whole hosts.
    fn spread_over(&mut self, mut domains: Vec<Vec<Rank>>) {
        self.partners = partners(&domains);
        domains.iter_mut().for_each(|ranks| ranks.sort_by_key(|&rank| self.local_rank(rank)));
        self.voters = voters(&domains);
    }

    /// The number of ranks.
    pub fn size(&self) -> usize {
        self.places.len()
    }

    /// The number of hosts.
    pub fn hosts(&self) -> usize {
        self.members.len()
    }

    /// Every rank, in order.
    pub fn ranks(&self) -> impl Iterator<Item = Rank> + use<> {
        (0..self.places.len() as u32).map(Rank)
    }

    /// The host of `rank`.
    pub fn host(&self, rank: Rank) -> Host {
        self.places[rank.index()].0
    }

    /// The position of `rank` among the ranks of its host.
    pub fn local_rank(&self, rank: Rank) -> usize {
        self.places[rank.index()].1 as usize
    }

    /// The ranks of `host`, by local rank.
    pub fn members(&self, host: Host) -> &[Rank] {
        &self.members[host.index()]
    }

    /// No host has more.
    pub fn most_ranks_a_host(&self) -> usize {
        self.members.iter().map(Vec::len).max().unwrap_or(1)
    }

    /// The rank of `host` that gathers its entries for `rank`: the one in the same local rank. These pairs are the rails.
    pub fn aggregator(&self, host: Host, rank: Rank) -> Rank {
        let members = self.members(host);
        members[self.local_rank(rank) % members.len()]
    }

    /// How many ranks of a host share each connection to another, if it has so many.
    pub fn ranks_a_connection(&self) -> usize {
        ranks_a_connection(self.hosts())
    }

    /// The ends of the connection that carries the bulk of host `from` for `to`: one on that host, and one on the host of `to`.
    ///
    /// Among few hosts each rail is one, so that all cores share the copying. Among many there is one for each pair of hosts,
    /// which a host's ranks take in turn. Hosts of equal size use the same connection both ways.
    pub fn gateways(&self, from: Host, to: Rank) -> [Rank; 2] {
        let (Sharing { connections, place, sharers }, host) = (self.sharing[to.index()], self.host(to));
        let [turn, place] = [(from.0 + host.0) % sharers, place].map(|nth| (nth * connections) as usize);
        let far = self.members(host)[self.local_rank(to) - place + turn];
        [self.aggregator(from, far), far]
    }

    /// The place of `rank` among the ranks of its host that share its connections, and their number.
    pub fn place_at_connection(&self, rank: Rank) -> (u32, u32) {
        let Sharing { place, sharers, .. } = self.sharing[rank.index()];
        (place, sharers)
    }

    /// The far ends of the connections by which `rank` sends bulk.
    pub fn gateway_peers(&self, rank: Rank) -> impl Iterator<Item = Rank> {
        let host = self.host(rank);
        self.ranks().filter(move |&to| self.host(to) != host && self.gateways(host, to) == [rank, to])
    }

    /// No rank is the far end of more connections.
    pub fn most_gateway_peers(&self) -> usize {
        self.hosts().div_ceil(self.members.iter().map(Vec::len).fold(self.ranks_a_connection(), usize::min))
    }

    /// Whether those are so few that a connection's next turn comes before any answer to its last can.
    pub fn has_few_peers(&self) -> bool {
        self.hosts() <= FEW_PEERS
    }

    /// The next rank on the way from `from` to `to`, keeping to one host or one rail at a time.
    pub fn next_hop(&self, from: Rank, to: Rank) -> Rank {
        let aggregator = self.aggregator(self.host(from), to);
        if aggregator == from || self.aggregator(self.host(to), from) == to { to } else { aggregator }
    }

    /// The parent in the tree. A host's ranks hang below its first, and only first ranks cross links.
    pub fn parent(&self, rank: Rank) -> Option<Rank> {
        match (self.host(rank), self.local_rank(rank)) {
            (Host(0), 0) => None,
            (host, 0) => Some(self.members[(host.index() - 1) / self.far_arity][0]),
            (host, local_rank) => Some(self.members(host)[(local_rank - 1) / self.near_arity]),
        }
    }

    /// The most links between hosts that lie on a way to the root.
    pub fn depth(&self) -> u32 {
        levels(self.hosts(), self.far_arity) as u32
    }

    /// The children in the tree: first those on other hosts, which have the longest way to go.
    pub fn children(&self, rank: Rank) -> Vec<Rank> {
        let (host, local_rank) = (self.host(rank), self.local_rank(rank));
        let hosts = self.members.iter().skip(host.index() * self.far_arity + 1);
        let far = hosts.take(if local_rank == 0 { self.far_arity } else { 0 }).map(|members| members[0]);
        far.chain(
            self.members(host).iter().skip(local_rank * self.near_arity + 1).take(self.near_arity).copied(),
        )
        .collect()
    }

    /// The rank that keeps the copy of `owner`'s block: on another host, if there is one.
    pub fn partner(&self, owner: Rank) -> Option<Rank> {
        Some(self.partners[owner.index()]).filter(|&partner| partner != owner)
    }

    /// The ranks that must hold `owner`'s blocks: the owner, and then its partner. An owner of the time before a resize
    /// may be beyond the job's size, and counts modulo that.
    pub fn holders(&self, owner: Rank) -> impl Iterator<Item = Rank> + use<> {
        let first = Rank(owner.0 % self.size() as u32);
        [first].into_iter().chain(self.partner(first))
    }

    /// The ranks whose copies `rank` keeps. There is at most one, unless a host has over half the ranks.
    pub fn primaries(&self, rank: Rank) -> Vec<Rank> {
        self.ranks().filter(|&owner| self.partner(owner) == Some(rank)).collect()
    }

    /// The ranks that keep the log, spread over the hosts. Rank 0 is the first.
    pub fn voters(&self) -> Vec<Rank> {
        self.voters.clone()
    }
}

fn ranks_a_connection(hosts: usize) -> usize {
    hosts.div_ceil(GATEWAY_PEERS)
}

/// The least arity that gives the tree over `hosts` two levels, or else its fewest. journal/flatter-tree.md has the figures.
fn far_arity(hosts: usize) -> usize {
    let is_as_flat = |&arity: &usize| levels(hosts, arity) <= levels(hosts, MOST_FAR_ARITY).max(2);
    (ARITY..MOST_FAR_ARITY).find(is_as_flat).unwrap_or(MOST_FAR_ARITY)
}

fn levels(hosts: usize, arity: usize) -> usize {
    let up = |&host: &usize| host.checked_sub(1).map(|it| it / arity);
    std::iter::successors(Some(hosts.saturating_sub(1)), up).count() - 1
}

/// Groups the ranks that have one name, in the order of their first. Also gives each rank's group, and its place in that.
fn grouped<Name: Ord>(names: impl IntoIterator<Item = Name>) -> (Vec<(Host, u32)>, Vec<Vec<Rank>>) {
    let (mut known, mut places, mut members) = (BTreeMap::new(), Vec::new(), Vec::<Vec<Rank>>::new());
    for (rank, name) in names.into_iter().enumerate() {
        let host = *known.entry(name).or_insert(members.len());
        members.resize(members.len().max(host + 1), Vec::new());
        places.push((Host(host as u32), members[host].len() as u32));
        members[host].push(Rank(rank as u32));
    }
    (places, members)
}

/// The groups that remain when all of these that share a rank are joined, by union-find.
fn connected<'a>(size: usize, groups: impl Iterator<Item = &'a Vec<Rank>>) -> Vec<Vec<Rank>> {
    fn root(parents: &mut [usize], mut at: usize) -> usize {
        while parents[at] != at {
            parents[at] = parents[parents[at]];
            at = parents[at];
        }
        at
    }
    let mut parents = Vec::from_iter(0..size);
    for pair in groups.flat_map(|ranks| ranks.windows(2)) {
        let [first, second] = [pair[0], pair[1]].map(|rank| root(&mut parents, rank.index()));
        parents[second] = first;
    }
    grouped((0..size).map(|rank| root(&mut parents, rank))).1
}

fn voters(domains: &[Vec<Rank>]) -> Vec<Rank> {
    let spread = domains.len().min(VOTERS);
    let chosen: Vec<_> = (0..spread).map(|n| &domains[n * domains.len() / spread]).collect();
    let by_local_rank = (0..VOTERS).flat_map(|local_rank| {
        chosen.iter().filter_map(move |ranks| Some((local_rank, *ranks.get(local_rank)?)))
    });
    let mut voters: Vec<(usize, Rank)> = by_local_rank.take(VOTERS).collect();
    // A majority on one host could decide a round, and then lose the only disks that say so.
    if voters.get(VOTERS - 1).is_some_and(|&(local_rank, _)| local_rank == VOTERS / 2) {
        voters.pop();
    }
    voters.into_iter().map(|(_, rank)| rank).collect()
}

/// In a ring of the ranks, host by host, a step as long as the largest host always leaves one's own.
///
/// Where it can, it goes a third of the way round. Hot blocks lie together, and their links are full
/// without each other's copies.
fn partners(members: &[Vec<Rank>]) -> Vec<Rank> {
    let ring = members.concat();
    let mut partners = ring.clone();
    let Some(largest) = members.iter().max_by_key(|ranks| ranks.len()) else { return partners };
    if members.len() == 1 || 2 * largest.len() <= ring.len() {
        let hosts_on = (ring.len() / largest.len() / 3).max(1);
        let step = if members.len() == 1 { 1 } else { hosts_on * largest.len() };
        for (at, owner) in ring.iter().enumerate() {
            partners[owner.index()] = ring[(at + step) % ring.len()];
        }
    } else {
        let others: Vec<Rank> = members.iter().filter(|ranks| *ranks != largest).flatten().copied().collect();
        for (owners, keepers) in [(largest, &others), (&others, largest)] {
            for (at, owner) in owners.iter().enumerate() {
                partners[owner.index()] = keepers[at % keepers.len()];
            }
        }
    }
    partners
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_depth_counts_the_links_between_the_root_and_the_furthest_host() {
        let depth = |hosts: u32| Topology::new((0..20 * hosts).map(|rank| rank / 20)).depth();
        assert_eq!([1, 2, 9, 10, 273, 274, 4369].map(depth), [0, 1, 1, 2, 2, 3, 3]);
    }

    #[test]
    fn a_host_has_no_more_children_than_the_fewest_levels_need() {
        let children = |hosts: u32| Topology::new(0..hosts).children(Rank(0)).len();
        assert_eq!([17, 64, 80, 256, 1000, 2048].map(children), [8, 8, 9, 16, 10, 13]);
    }

    #[test]
    fn many_hosts_have_one_connection_for_each_pair_and_few_have_one_for_each_rail() {
        for (hosts, each, connections) in [(2, 32, 32), (32, 4, 4), (64, 8, 4), (256, 8, 1), (1024, 2, 1)] {
            let topology = Topology::new((0..hosts * each).map(|rank| rank / each));
            let ranks = topology.members(Host(1)).iter();
            let links =
                Vec::from_iter(ranks.flat_map(|&me| topology.gateway_peers(me).map(move |to| [me, to])));
            assert_eq!(links.len(), (hosts - 1) * connections);
            assert!(links.iter().all(|&[me, to]| topology.gateways(topology.host(to), me) == [to, me]));
        }
    }

    #[test]
    fn no_rank_of_uneven_hosts_is_sent_bulk_by_more_peers_than_its_budget_is_shared_among() {
        for (size, hosts) in [(700u32, 97), (1000, 300), (333, 33), (2047, 256), (1200, 70)] {
            let topology = Topology::new((0..size).map(|rank| rank % hosts));
            let mut senders = vec![0; size as usize];
            topology
                .ranks()
                .flat_map(|rank| topology.gateway_peers(rank))
                .for_each(|to| senders[to.index()] += 1);
            assert!(senders.iter().all(|count| (1..=topology.most_gateway_peers()).contains(count)));
        }
    }

    #[test]
    fn copies_and_most_voters_leave_a_machine_whose_ranks_count_as_several_hosts() {
        let (durability, policy) = Default::default();
        let job_config = crate::JobConfig { size: 12, budget_bytes: 0, durability, keep: 2, policy };
        let name = |name: u32, machine: u64| HostName { name: name.to_string(), machine, domain: None };
        let hosts: [&dyn Fn(u32) -> HostName; 4] = [
            // Two member infos a machine, no shared memory, and containers with boot ids or names of their own.
            &|rank| name(rank / 6, (rank / 3).into()),
            &|rank| name(rank / 6, rank.into()),
            &|rank| name(rank / 6, u64::from(rank) << 32),
            &|rank| name(rank, u64::from(rank / 6) << 32 | u64::from(rank)),
        ];
        for host in hosts {
            let (incarnation, address) = (Incarnation(1), ([127, 0, 0, 1], 1).into());
            let member_info = |rank| MemberInfo {
                rank: Rank(rank),
                incarnation,
                address,
                host: host(rank),
                networks: Vec::new(),
                store: 0,
                job_config,
            };
            let roster = Roster::new((0..12).map(member_info).collect()).unwrap();
            let topology = roster.topology();
            assert!(topology.ranks().all(|owner| topology.partner(owner).unwrap().0 / 6 != owner.0 / 6));
            assert_eq!(Vec::from_iter(topology.voters().iter().map(|voter| voter.0 / 6)), [0, 1, 0, 1]);
        }
    }

    #[test]
    fn copies_and_half_of_the_voters_leave_each_named_domain() {
        let (durability, policy) = Default::default();
        let job_config = crate::JobConfig { size: 24, budget_bytes: 0, durability, keep: 2, policy };
        let topology = |domain: &dyn Fn(u32) -> Option<u32>| {
            let member_info = |rank: u32| MemberInfo {
                rank: Rank(rank),
                incarnation: Incarnation(1),
                address: ([127, 0, 0, 1], 1).into(),
                host: HostName { name: (rank / 2).to_string(), machine: 0, domain: domain(rank / 2) },
                networks: Vec::new(),
                store: 0,
                job_config,
            };
            Roster::new((0..24).map(member_info).collect()).unwrap().topology
        };
        // Striped, halved, unequal, and named for only some hosts.
        let racks: [&dyn Fn(u32) -> Option<u32>; 4] =
            [&|host| Some(host % 4), &|host| Some(host / 6), &|host| Some(host / 9), &|host| {
                (host < 6).then_some(0)
            }];
        for rack in racks {
            let (topology, place) = (topology(rack), |rank: Rank| rack(rank.0 / 2).ok_or(rank.0 / 2));
            for rank in topology.ranks() {
                assert_ne!(place(topology.partner(rank).unwrap()), place(rank));
                let beside = topology.voters.iter().filter(|&&voter| place(voter) == place(rank));
                assert!(2 * beside.count() <= topology.voters.len());
            }
        }
        assert_eq!(topology(&|_| Some(7)), topology(&|_| None));
    }

    #[test]
    fn a_copy_is_on_another_host_and_a_third_of_the_way_round_where_there_are_many() {
        for (hosts, hosts_on) in [(2, 1), (5, 1), (6, 2), (64, 21)] {
            let topology = Topology::new((0..4 * hosts).map(|rank| rank / 4));
            let expected = |owner: Rank| Some(Rank((owner.0 + 4 * hosts_on) % (4 * hosts)));
            assert!(topology.ranks().all(|owner| topology.partner(owner) == expected(owner)));
        }
        for size in 2..200u32 {
            let topology = Topology::new((0..size).map(u32::isqrt));
            let host = |rank| topology.host(rank);
            assert!(
                topology
                    .ranks()
                    .all(|owner| topology.partner(owner).is_some_and(|it| host(it) != host(owner)))
            );
        }
    }
}
