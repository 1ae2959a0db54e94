//! When a rank sets off without a plan: if it stays within its share of what each link can take while a plan is made.
//!
//! Any rank may write to a host, so each has one part in all the ranks. But a mesh code writes to a few *neighbour* hosts, and each
//! host hears from few ranks. No rank can tell that from its own writes, which look the same if all write to one hot host. So the survey
//! counts the ranks that name each host, and a plan brings back the most, the *fan-in*. From then on, that many share a neighbour's link.
//!
//! Invariant: the shares of a link add up, once for all ranks and once for its neighbours. So those who set off can't overload it
//! together, whatever each of them writes, and a plan for the others need not know of them. journal/small-rounds.md has the figures.

use crate::flow::context::{Context, LEAST_REPEATS};
use crate::flow::message::Span;
use coscatter_base::{Host, Rank};
use std::collections::{BTreeMap, BTreeSet};

/// Beside the time that more values take, a plan costs next to nothing.
pub(super) const MOST_VALUES: usize = 256 << 10;
/// What a link of a gigabit takes in about the time that a plan for so few entries does.
const LINK_ENTRIES: usize = 8 << 10;
/// A plan takes longer with each rank. So however many share a link, one with a tiny input may send it so many entries.
const LEAST_SHARE: usize = 64;
const TINY_ENTRIES: usize = 4 << 10;
/// What a merger adds in about the time of a plan. A link that is known to be fast is trusted with as much.
const MERGER_ENTRIES: usize = 512 << 10;
/// It keeps a rank's report short, and has room for the 27 hosts that a brick of a 3-D grid can write to.
const MOST_NEIGHBOURS: usize = 32;

/// The hosts of whose links this rank has a larger share. It outlasts the round.
#[derive(Default)]
pub(super) struct Neighbourhood {
    hosts: BTreeSet<Host>,
    /// No host is in the neighbourhood of more ranks.
    fan_in: usize,
    /// The hosts that this rank named in this round's report, if they were few.
    pub named: Option<BTreeSet<Host>>,
}

impl Neighbourhood {
    pub fn next_round(&self) -> Neighbourhood {
        Neighbourhood { hosts: self.hosts.clone(), fan_in: self.fan_in, named: None }
    }

    /// A plan has counted the hosts that all ranks named.
    pub fn adopt(&mut self, fan_in: u32) {
        if let Some(hosts) = self.named.take() {
            (self.hosts, self.fan_in) = (hosts, fan_in as usize);
        }
    }

    /// Names the hosts of these spans' mergers, and says whether they exceed this rank's share of any link or merger.
    /// So many `own` values have needed no spans.
    pub fn needs_plan(
        &mut self,
        context: &Context,
        (routed, own): (&[(Span, Rank)], usize),
        (may_be_fast, is_known_fast): (bool, bool),
    ) -> bool {
        let (topology, near) = (context.topology(), context.neighbours().len());
        let (mut by_host, mut by_local_rank) = (BTreeMap::<Host, usize>::new(), vec![0; near]);
        let routed = routed.iter().map(|&(span, merger)| (span.extent.len as usize, merger));
        for (entries, merger) in routed.chain((own > 0).then_some((own, context.me()))) {
            *by_host.entry(topology.host(merger)).or_default() += entries;
            if context.is_near(merger) {
                by_local_rank[topology.local_rank(merger)] += entries;
            }
        }
        // A far corner is not written to in every round, so earlier neighbours stay while there is room.
        let named = |earlier| BTreeSet::from_iter(by_host.keys().chain(earlier).copied());
        self.named =
            [&self.hosts, &BTreeSet::new()].into_iter().map(named).find(|it| it.len() <= MOST_NEIGHBOURS);

        let for_merger = MERGER_ENTRIES.min(context.settings.job_config.void_entries());
        // A halo may never fill its link, and so never show it to be fast. The first one that does shows it to be slow.
        let [for_neighbour, for_link] = [may_be_fast, is_known_fast]
            .map(|is_fast| if is_fast { for_merger } else { LINK_ENTRIES.min(for_merger) });
        let all_entries: usize = by_host.values().sum();
        let least_share = if all_entries <= TINY_ENTRIES { LEAST_SHARE } else { 0 };
        let share = (for_link / topology.size()).max(least_share.min(for_merger / topology.size()));
        let stays_at_home = 2 * by_local_rank.iter().sum::<usize>() >= all_entries;
        let is_local = stays_at_home || by_host.keys().all(|host| self.hosts.contains(host));
        let own = std::mem::take(&mut by_local_rank[topology.local_rank(context.me())]);
        by_host.iter().any(|(host, &entries)| match (is_local, *host == context.host) {
            (true, true) => by_local_rank.iter().any(|&entries| entries > for_merger / near),
            (true, false) if self.hosts.contains(host) => entries > for_neighbour / self.fan_in.max(1),
            (_, false) => entries > share,
            // It counts as if it crossed the link, so that a hot host's own ranks are sampled, as the rest are.
            // What stays with this rank is never combined. In other ranks' lots, the same hot cells would be.
            (false, true) => entries - own + own / LEAST_REPEATS > share,
        })
    }
}
