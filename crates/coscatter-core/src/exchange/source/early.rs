//! When a rank sets off without a plan: if no link would take long, were all ranks to write as it does.
//!
//! So each rank has a share of what a link can take while a plan is made. The shares add up, so those who set off can't
//! overload a link together, whatever each of them writes, and a plan for the others need not know of them.
//! journal/small-rounds.md has the figures.

use super::buckets::LEAST_REPEATS;
use crate::combine::Entry;
use crate::exchange::context::Context;
use crate::exchange::message::Span;
use crate::model::Rank;
use std::collections::BTreeMap;

/// Beside the time that more values take, a plan costs next to nothing.
pub(super) const MOST_VALUES: usize = 256 << 10;
/// What a link of a gigabit takes in about the time that a plan for so few entries does.
const SLOW_LINK_ENTRIES: usize = 8 << 10;
/// How long a fast link may take, at the rate that was measured. That includes its receivers' computing.
const FAST_LINK_S: f64 = 0.012;
/// What a merger adds in about the time of a plan. No link is trusted with more.
const MERGER_ENTRIES: usize = 512 << 10;

/// Whether these spans, with their mergers, exceed this rank's share of any link or merger.
///
/// `fast_bytes_per_s` is what this rank gets through its link, if that is known to be fast.
pub(super) fn needs_plan(context: &Context, routed: &[(Span, Rank)], fast_bytes_per_s: Option<f64>) -> bool {
    let (topology, near) = (context.topology(), context.neighbours().len());
    let for_merger = MERGER_ENTRIES.min(context.settings.terms.void_entries());
    let in_time = fast_bytes_per_s.unwrap_or(0.0) * near as f64 * FAST_LINK_S / size_of::<Entry>() as f64;
    let for_link = (in_time as usize).max(SLOW_LINK_ENTRIES).min(for_merger);
    let hosts_apart = |merger: Rank| {
        let apart = topology.host(merger).index().abs_diff(context.host.index());
        apart.min(topology.hosts() - apart)
    };
    // Local input strays only to the next host on either side. Few ranks are next to a host, so they have larger shares.
    let is_local = routed.iter().all(|&(_, merger)| hosts_apart(merger) <= 1);
    let sharers = if is_local { topology.size().min(4 * near) } else { topology.size() };
    let mut loads = BTreeMap::<_, usize>::new();
    routed.iter().any(|&(span, merger)| {
        let host = topology.host(merger);
        // Other input counts against this host's link too. So a hot host's own ranks are sampled, as the rest are.
        let (place, share) = match is_local && host == context.host {
            true if merger == context.me() => return false,
            true => (Some(merger), for_merger / near),
            false => (None, for_link / sharers),
        };
        let load = loads.entry((host, place)).or_default();
        // What stays with this rank is never combined. In other ranks' lots, the same hot cells would be.
        *load += span.extent.len as usize / if merger == context.me() { LEAST_REPEATS } else { 1 };
        *load > share
    })
}
