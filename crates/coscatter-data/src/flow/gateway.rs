//! Node-aware routing (Priest et al., YGM): which connection a host's entries take to a merger.
//!
//! One rank, the *gateway*, sends all that its host has for a connection, and the far end hands it on. Where two hosts have several
//! connections, a source that has little for all of them takes only the first. Where even one message for each pair is too many, hosts
//! form a square, and entries go along their row to a *relay* and from there along the column.
//!
//! Invariant: relayed entries need no credit, since each source keeps to its share of what any rank on the way can hold.

use super::context::Context;
use super::credit::WAITING_RECORD_BYTES;
use super::message::{Header, Span, Stage};
use super::outbox::Kind;
use crate::combine::Entry;
use coscatter_base::{Host, Malformed, Rank};
use std::collections::BTreeMap;

/// A message of this size on a connection of its own costs less than the far end's extra copy does.
const RAIL_BYTES: usize = 32 << 10;
/// More for one pair of hosts would keep one rank busy while its neighbours wait.
const GATEWAY_BYTES: usize = 256 << 10;
/// A second hop doubles the bytes, which pays only if a pair's message is no more than a few packets.
const RELAYED_BYTES: usize = 4 << 10;
/// With fewer hosts, two hops save too few messages to be worth waiting for.
const FEWEST_HOSTS_FOR_RELAYS: usize = 25;

/// The hosts in a row of the square.
fn row_hosts(context: &Context) -> usize {
    (context.topology().hosts() - 1).isqrt() + 1
}

/// The first rank of the host in our row and in the column of `to`.
pub(crate) fn relay(context: &Context, to: Host) -> Rank {
    let (row_hosts, hosts, from) = (row_hosts(context), context.topology().hosts(), context.host.index());
    let in_row = |row: usize| row * row_hosts + to.index() % row_hosts;
    // The last row may be short. Each of its hosts then borrows a different row, so that none takes them all.
    let (corner, borrowed) = (in_row(from / row_hosts), in_row(from % row_hosts % (hosts / row_hosts)));
    context.topology().members(Host(if corner < hosts { corner } else { borrowed } as u32))[0]
}

/// The ends of the first connection to host `to`. The ranks of a host take those in turn.
fn first_connection(context: &Context, to: Host) -> [Rank; 2] {
    let (topology, far) = (context.topology(), context.topology().members(to));
    let turn = (context.host.index() + to.index()) / topology.ranks_a_connection();
    // Towards a larger host, our first ranks have two connections each, and could not tell which is meant.
    let near = context.neighbours().len();
    let sole = far.get(far.len().saturating_sub(near)..near).filter(|it| !it.is_empty()).unwrap_or(far);
    topology.gateways(context.host, sole[turn % sole.len()])
}

/// The rank of this host that reads its entries for `merger`, and the stage that does. `thin` is from [`thin_ways`].
pub(crate) fn reader(context: &Context, thin: Option<Stage>, merger: Rank) -> (Rank, Stage) {
    match thin {
        _ if context.is_near(merger) => (merger, Stage::Merger),
        Some(Stage::Relay) => (context.neighbours()[0], Stage::Relay),
        Some(_) => (first_connection(context, context.topology().host(merger))[0], Stage::Gateway),
        None => (context.topology().gateways(context.host, merger)[0], Stage::Gateway),
    }
}

/// Where this rank sends what it has read for `merger`.
pub(crate) fn next_hop(context: &Context, stage: Stage, merger: Rank) -> Result<(Rank, Kind), Malformed> {
    let to = context.topology().host(merger);
    let connections = [context.topology().gateways(context.host, merger), first_connection(context, to)];
    match (stage, connections.into_iter().find(|[near, _]| *near == context.me())) {
        (Stage::Gateway, Some([_, far])) if to != context.host => Ok((far, Kind::Data)),
        (Stage::Bundles, Some([_, far])) if to != context.host => Ok((far, Kind::Bundles)),
        (Stage::Relay, _) if to != context.host => Ok((relay(context, to), Kind::Relay)),
        _ => Err(Malformed("a span for another stage")),
    }
}

/// The far end that takes in `merger`'s results for `keeper`, if that is another rank.
pub(crate) fn entrance(context: &Context, merger: Rank, keeper: Rank) -> Option<Rank> {
    let (topology, from) = (context.topology(), context.topology().host(merger));
    (from != topology.host(keeper)).then(|| topology.gateways(from, keeper)[1]).filter(|&far| far != keeper)
}

/// The far ends that hand on results of moved ranges, and the bytes of those. A hot owner would else be dialled by every host.
///
/// Results have no credit. So a far end is left out if it could not hold all of them for a keeper that has stopped.
pub(crate) fn entrances(context: &Context) -> BTreeMap<Rank, usize> {
    if context.topology().ranks_a_connection() == 1 {
        return BTreeMap::new();
    }
    let mut bytes = vec![0_usize; context.topology().size()];
    for (owner, merger, values) in context.routes.moves() {
        for far in context.keepers(owner).filter_map(|keeper| entrance(context, merger, keeper)) {
            let sum = &mut bytes[far.index()];
            *sum = sum.saturating_add((values as usize).saturating_mul(8));
        }
    }
    let fitting = 1..=context.result_limit_bytes() / 4 * 3;
    context.topology().ranks().zip(bytes).filter(|(_, bytes)| fitting.contains(bytes)).collect()
}

/// By host: the way that a source takes to it, if it has little for it. `routed` is all that it has, with the mergers.
pub(crate) fn thin_ways(context: &Context, routed: &[(Span, Rank)]) -> Vec<Option<Stage>> {
    let (topology, job_config, near) =
        (context.topology(), &context.settings.job_config, context.neighbours().len());
    let buckets = routed.chunk_by(|a, b| a.0.position == b.0.position);
    let mut records = Vec::from_iter(buckets.filter(|it| !context.is_near(it[0].1)).map(|same| {
        let entries: usize = same.iter().map(|(span, _)| span.extent.len as usize).sum();
        (same[0].1, entries * size_of::<Entry>() + Header::MOST_BYTES)
    }));
    records.sort_unstable_by_key(|&(merger, _)| merger);
    // By host: the bytes for it, and whether each of its mergers could hold as much from every source.
    let (mut by_host, of_merger) =
        (vec![(0, true); topology.hosts()], job_config.thin_bytes() / topology.size());
    for same in records.chunk_by(|a, b| a.0 == b.0) {
        let (all, fit) = &mut by_host[topology.host(same[0].0).index()];
        let bytes: usize = same.iter().map(|&(_, bytes)| bytes).sum();
        *all += bytes;
        *fit &= bytes + same.len() * WAITING_RECORD_BYTES <= of_merger;
    }
    let largest = topology.most_ranks_a_host();
    let little = 1..=RAIL_BYTES.min(GATEWAY_BYTES / near);
    let if_little = |(host, (bytes, fit))| (fit && little.contains(&bytes)).then_some((Host(host), bytes));
    let hosts = Vec::from_iter((0..).zip(by_host).filter_map(if_little));

    let (row_hosts, bytes) = (row_hosts(context), hosts.iter().map(|&(_, bytes)| bytes).sum::<usize>());
    let relays_pay = topology.hosts() >= FEWEST_HOSTS_FOR_RELAYS
        && hosts.len() > 2 * row_hosts
        && bytes * near <= RELAYED_BYTES * hosts.len();
    // A relay serves its row and one host of a short one. The first rank at the far end takes in a whole column's.
    let of_relay = job_config.relay_bytes() / 2 / (largest * (row_hosts + 2));
    let (mut relayed, mut ways) = (vec![0; row_hosts], vec![None; topology.hosts()]);
    for (host, bytes) in hosts {
        // Each column has its relay.
        let load = &mut relayed[host.index() % row_hosts];
        if relays_pay && *load + bytes <= of_relay && bytes * (row_hosts + 1) <= of_relay {
            *load += bytes;
            ways[host.index()] = Some(Stage::Relay);
        } else {
            ways[host.index()] = Some(Stage::Gateway);
        }
    }
    ways
}
