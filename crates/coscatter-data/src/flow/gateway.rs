//! Node-aware routing of thin traffic (Priest et al., YGM), where a round is paid by the packet and not by the byte.
//!
//! Bulk keeps to the rails, under credit. What a source has for a host goes through that pair of hosts' *gateway* instead, if it is
//! little: one rank sends it with that of its neighbours, and the far side hands it on. Where even one message for each
//! pair is too many, hosts form a square, and entries go along their row to a *relay* and from there along the column.
//!
//! Invariant: thin traffic needs no credit, since each source keeps to its share of what any rank on the way can hold.

use super::context::Context;
use super::credit::WAITING_RECORD_BYTES;
use super::message::{Header, Span, Stage, take_record};
use super::outbox::{Kind, Outbox};
use super::tally::{Step, Tally};
use crate::combine::Entry;
use bytes::Bytes;
use coscatter_base::{Host, Malformed, Rank};
use std::collections::BTreeMap;

/// A rail's message of this size costs less than the gateway's extra copy does.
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

/// The rank of this host that reads its entries for `merger`. Both ends of a pair of hosts choose the same local rank for a
/// gateway, so that they share a connection.
pub(crate) fn reader(context: &Context, stage: Stage, merger: Rank) -> Rank {
    let (near, to) = (context.neighbours(), context.topology().host(merger));
    match stage {
        Stage::Merger | Stage::Rail => context.topology().aggregator(context.host, merger),
        Stage::Gateway => near[(context.host.index() + to.index()) % near.len()],
        Stage::Relay => near[0],
    }
}

/// Where this rank sends what it has read for `merger`.
pub(crate) fn next_hop(context: &Context, stage: Stage, merger: Rank) -> Result<(Rank, Kind), Malformed> {
    let to = context.topology().host(merger);
    match stage {
        Stage::Rail if to != context.host => Ok((merger, Kind::Data)),
        Stage::Gateway if to != context.host => {
            Ok((context.topology().aggregator(to, context.me()), Kind::Thin))
        }
        Stage::Relay if to != context.host => Ok((relay(context, to), Kind::Relay)),
        _ => Err(Malformed("a span for another stage")),
    }
}

/// The hosts for which a source has little, and the way that it takes to each. `routed` is all that it has, with the mergers.
pub(crate) fn thin_ways(context: &Context, routed: &[(Span, Rank)]) -> BTreeMap<Host, Stage> {
    let (topology, job_config, near) =
        (context.topology(), &context.settings.job_config, context.neighbours().len());
    let mut mergers = BTreeMap::<Rank, (usize, usize)>::new();
    for same in routed.chunk_by(|a, b| a.0.position == b.0.position).filter(|it| !context.is_near(it[0].1)) {
        let (bytes, records) = mergers.entry(same[0].1).or_default();
        let entries: usize = same.iter().map(|(span, _)| span.extent.len as usize).sum();
        (*bytes, *records) = (*bytes + entries * size_of::<Entry>() + Header::MOST_BYTES, *records + 1);
    }
    // By host: the bytes for it, and whether each of its mergers could hold as much from every source.
    let mut hosts = BTreeMap::<Host, (usize, bool)>::new();
    for (merger, (bytes, records)) in mergers {
        let (all, fit) = hosts.entry(topology.host(merger)).or_insert((0, true));
        *all += bytes;
        *fit &= bytes + records * WAITING_RECORD_BYTES <= job_config.thin_bytes() / topology.size();
    }
    let sizes = || (0..topology.hosts()).map(|host| topology.members(Host(host as u32)).len());
    let (smallest, largest) = (sizes().min().unwrap_or(1), sizes().max().unwrap_or(1));
    let of_gateway = job_config.relay_bytes() / 2 / (largest * topology.hosts().div_ceil(smallest));
    hosts.retain(|_, &mut (bytes, fit)| fit && bytes <= RAIL_BYTES.min(GATEWAY_BYTES / near).min(of_gateway));

    let (row_hosts, bytes) = (row_hosts(context), hosts.values().map(|&(bytes, _)| bytes).sum::<usize>());
    let relays_pay = topology.hosts() >= FEWEST_HOSTS_FOR_RELAYS
        && hosts.len() > 2 * row_hosts
        && bytes * near <= RELAYED_BYTES * hosts.len();
    // A relay serves its row and one host of a short one. The first rank at the far end takes in a whole column's.
    let of_relay = job_config.relay_bytes() / 2 / (largest * (row_hosts + 2));
    let (mut relayed, mut ways) = (BTreeMap::<Rank, usize>::new(), BTreeMap::new());
    for (host, (bytes, _)) in hosts {
        let load = relayed.entry(relay(context, host)).or_default();
        if relays_pay && *load + bytes <= of_relay && bytes * (row_hosts + 1) <= of_relay {
            *load += bytes;
            ways.insert(host, Stage::Relay);
        } else if near > 1 || topology.members(host).len() > 1 {
            ways.insert(host, Stage::Gateway);
        }
    }
    ways
}

/// Passes records on as they are.
#[derive(Default)]
pub(crate) struct Forwarder {
    /// What has come to be relayed. It waits for the rest, so that each host of the column gets one message.
    held: Vec<Bytes>,
}

impl Forwarder {
    /// Takes a message for this host. Gives `own` the records for this rank's merger, and hands the others on.
    pub fn deliver(
        context: &Context,
        outbox: &mut Outbox,
        (from, records): (Rank, Bytes),
        mut own: impl FnMut(Bytes) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        if context.is_near(from) {
            return own(records);
        }
        for record in split(context, records) {
            match record? {
                (_, merger, record) if merger == context.me() => own(record)?,
                (_, merger, record) if context.is_near(merger) => pass_on(outbox, merger, &record),
                _ => return Err(Malformed("entries for another host")),
            }
        }
        Ok(())
    }

    /// Takes a message from a host of this row.
    pub fn hold(&mut self, context: &Context, tally: &mut Tally, records: Bytes) -> Result<(), Malformed> {
        self.held.push(records.clone());
        split(context, records)
            .try_for_each(|it| it.map(|(header, ..)| tally.receive(Step::Relay, header.counted)))
    }

    /// Sends on what it holds, once that is all. True if it did.
    pub fn work(&mut self, context: &Context, tally: &Tally, outbox: &mut Outbox) -> Result<bool, Malformed> {
        if self.held.is_empty() || !tally.is_complete(Step::Relay)? {
            return Ok(false);
        }
        for record in std::mem::take(&mut self.held).into_iter().flat_map(|records| split(context, records)) {
            let (_, merger, record) = record?;
            let on_rail = context.topology().aggregator(context.topology().host(merger), context.me());
            pass_on(outbox, if context.is_near(merger) { merger } else { on_rail }, &record);
        }
        Ok(true)
    }

    pub fn bytes(&self) -> usize {
        self.held.iter().map(Bytes::len).sum()
    }
}

fn pass_on(outbox: &mut Outbox, to: Rank, record: &[u8]) {
    outbox.add((to, Kind::Thin), record.len(), |out| out.extend_from_slice(record));
}

/// The header, the merger and all the bytes of each record. Nothing after an error is sound.
fn split(
    context: &Context,
    mut records: Bytes,
) -> impl Iterator<Item = Result<(Header, Rank, Bytes), Malformed>> {
    let next = move |records: &mut Bytes| {
        let (header, _, length) = take_record::<Header>(&mut records.clone())?;
        Ok((header, context.bucket(header.position)?.merger, records.split_to(length)))
    };
    std::iter::from_fn(move || (!records.is_empty()).then(|| next(&mut records)))
}
