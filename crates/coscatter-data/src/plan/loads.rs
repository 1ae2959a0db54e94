//! What each link and each rank would take if nothing moved, and which of them take too much.

use super::phase::Phase;
use super::summary::Summary;
use super::weights::Weights;
use coscatter_base::{Durability, Host, Rank, Topology};
use std::slice;

/// When a load is more than its share by enough to act on.
#[derive(Clone, Copy)]
struct Margin {
    ratio: f64,
    entries: f64,
    deviations: f64,
}

/// A second stage has a price, and among thousands of noisy estimates some are always high.
const LINK_ALARM: Margin = Margin { ratio: 1.04, entries: 1000.0, deviations: 5.0 };
const RANK_ALARM: Margin = Margin { ratio: 1.2, entries: 1000.0, deviations: 5.0 };
/// With no link to relieve, moving saves only merging, and the owner must still store each value.
const LONE_HOST_ALARM: Margin = Margin { ratio: 2.0, entries: 50_000.0, deviations: 5.0 };
/// Between two hosts, moving also has the other host merge and pack that block's entries, which costs its cores.
const TWO_HOSTS_ALARM: Margin = Margin { ratio: 3.0, ..LONE_HOST_ALARM };
/// Once there is a second stage anyway, smaller excesses are worth moving too.
const WORTH_MOVING: Margin = Margin { ratio: 1.0, entries: 1000.0, deviations: 2.5 };
/// A load that is this near below the usual one is taken to be usual.
const DOUBT_DEVIATIONS: f64 = 2.0;
/// A light load is compared with so many on either side.
const NEIGHBOURS: usize = 8;
/// What a value of a copy costs a link, in entries. Where there are many, their places take few bits.
const COPIED_VALUE: f64 = 0.8;
/// What a frame of results costs beside its values, in entries: about 100 bytes of headers.
const RESULT_FRAME: f64 = 13.0;
/// The same for the six or so frames that a child in the tree sends in a round: its report, counts, vote and acknowledgements.
const CHILD_FRAMES: f64 = 50.0;

/// The estimated entries of one link or one rank.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Load {
    pub entries: f64,
    /// What it would have if all were even, by their weights.
    pub share: f64,
    /// How much less that is than a full share.
    pub spared: f64,
    pub deviation: f64,
}

impl Load {
    fn exceeds(&self, margin: Margin) -> bool {
        let excess = self.entries - self.share;
        self.entries > self.share * margin.ratio
            && excess > margin.entries.max(margin.deviations * self.deviation)
    }

    /// Whether the excess is real, and large enough to move. The part that a weight makes is known, and no noise.
    pub fn is_heavy(&self) -> bool {
        let deviation = (self.deviation - self.spared / WORTH_MOVING.deviations).max(0.0);
        Load { deviation, ..*self }.exceeds(WORTH_MOVING)
    }

    /// Its share, as a part of a full one.
    pub fn weight(&self) -> f64 {
        1.0 - self.spared / (self.share + self.spared).max(1.0)
    }

    /// What it has beyond its share, if it is heavy.
    pub fn excess(&self) -> f64 {
        if self.is_heavy() { self.entries - self.share } else { 0.0 }
    }
}

/// The loads of a phase under the direct plan.
pub(super) struct Loads<'a> {
    /// The ranks behind each link. On a lone host, each rank counts as having its own.
    pub members: Vec<&'a [Rank]>,
    /// Entries that come in, by link.
    pub links: Vec<Load>,
    /// Entries merged, by rank.
    pub ranks: Vec<Load>,
    /// How many entries are merged for each that comes over a link.
    pub mean_rate: f64,
    /// See [`Loads::stay_within`].
    pub stay_within_hosts: bool,
    /// The share of a rank whose weight is 1.
    full_share: f64,
    /// By rank: the entries for its block, without the surplus.
    written: Vec<f64>,
}

impl<'a> Loads<'a> {
    pub fn new(summary: &Summary, weights: &Weights, phase: &Phase, topology: &'a Topology) -> Loads<'a> {
        let (remote, home) = (summary.remote.by_owner(phase), summary.home.by_owner(phase));
        let (remote_total, home_total) = (remote.iter().sum::<f64>(), home.iter().sum::<f64>());
        let members: Vec<&[Rank]> = match topology.hosts() as u32 {
            1 => topology.members(Host(0)).iter().map(slice::from_ref).collect(),
            hosts => (0..hosts).map(|host| topology.members(Host(host))).collect(),
        };
        let (size, noise) = (topology.size() as f64, summary.remote.noise());
        let link = |ranks: &&[Rank]| {
            // A host with more ranks than most also sends more, so it gains nothing by receiving less.
            let share = remote_total * (ranks.len() as f64 / size).max(1.0 / members.len() as f64);
            let ranges = ranks.chunk_by(|a, b| a.0 + 1 == b.0).count();
            let entries = ranks.iter().map(|rank| remote[rank.index()]).sum();
            Load { entries, share, spared: 0.0, deviation: noise.variance(share, ranges).sqrt() }
        };
        let links: Vec<Load> = members.iter().map(link).collect();

        let surplus = summary.surplus.by_owner(phase);
        let spreads = [(&summary.remote, &remote), (&summary.home, &home), (&summary.surplus, &surplus)];
        let variances =
            spreads.map(|(spread, entries)| spread.noise().variance(entries.iter().sum::<f64>() / size, 1));
        let variance: f64 = variances.iter().sum();
        let weight = |rank: Rank| weights.of(topology.host(rank));
        let full_share = (remote_total + home_total + surplus.iter().sum::<f64>())
            / topology.ranks().map(weight).sum::<f64>();
        let written: Vec<f64> = remote.iter().zip(&home).map(|(remote, home)| remote + home).collect();
        let rank = |rank: Rank| Load {
            entries: written[rank.index()] + surplus[rank.index()],
            share: full_share * weight(rank),
            spared: full_share * (1.0 - weight(rank)),
            deviation: variance.sqrt(),
        };
        let ranks: Vec<Load> = topology.ranks().map(rank).collect();
        let mean_rate = ranks.iter().map(|rank| rank.entries).sum::<f64>() / (remote_total + home_total);
        let stay_within_hosts = Loads::stay_within(topology);
        Loads { members, links, ranks, mean_rate, stay_within_hosts, full_share, written }
    }

    /// Whether a range may move only to another rank of its owner's host. Between two hosts a cell has one
    /// remote entry, which forwarding would only replace by another.
    pub fn stay_within(topology: &Topology) -> bool {
        topology.hosts() == 2
    }

    /// Whether any load is so high that something should move.
    pub fn are_uneven(&self, summary: &Summary, topology: &Topology) -> bool {
        if self.stay_within_hosts {
            return self.ranks.iter().any(|rank| rank.exceeds(TWO_HOSTS_ALARM));
        }
        // Of two ranks, one would merge the other's entries only to hand it as many values.
        if self.links.len() < 3 {
            return false;
        }
        let (link_alarm, rank_alarm) =
            if topology.hosts() == 1 { (LONE_HOST_ALARM, LONE_HOST_ALARM) } else { (LINK_ALARM, RANK_ALARM) };
        // A host receives nothing from itself, so even under even input the quietest receives the most.
        let (all, others) =
            (self.links.iter().map(|link| link.entries).sum::<f64>(), self.links.len() as f64 - 1.0);
        let natural = (all / (others + 1.0) - summary.least_sent()).max(0.0) / others;
        self.links.iter().any(|&link| Load { share: link.share + natural, ..link }.exceeds(link_alarm))
            || self.ranks.iter().any(|rank| rank.exceeds(rank_alarm))
    }

    /// The smallest share of any link, or of a rank whose weight is 1.
    pub fn least_share(&self) -> f64 {
        self.links.iter().map(|link| link.share).fold(self.full_share, f64::min)
    }

    /// What the copies of the blocks cost their partners' links. Those can't move, but they take room, and
    /// under a wide hot spot the copy of a full block is far larger than that of a cold one.
    pub fn copies(&self, phase: &Phase, topology: &Topology) -> Vec<f64> {
        let mut copies = vec![0.0; self.links.len()];
        for (owner, partner) in topology.ranks().filter_map(|rank| Some((rank, topology.partner(rank)?))) {
            let cells = phase.cells(owner.index());
            let cells = ((cells.end - cells.start) as f64).max(1.0);
            copies[topology.host(partner).index()] +=
                COPIED_VALUE * touched(cells, self.written[owner.index()]);
        }
        copies
    }

    /// What the parents in the tree take in of summaries and counts. With little input
    /// and many hosts, those are a tenth of what the root's link carries.
    pub fn summaries(&self, summary: &Summary, topology: &Topology, phases: u64) -> Vec<f64> {
        let (mut hosts_below, mut costs) = (vec![1; self.links.len()], vec![0.0; self.links.len()]);
        for (host, members) in self.members.iter().enumerate().rev() {
            let Some(parent) = topology.parent(members[0]).map(|rank| topology.host(rank).index()) else {
                continue;
            };
            hosts_below[parent] += hosts_below[host];
            costs[parent] += CHILD_FRAMES + summary.cost_of_part(hosts_below[host], topology.size(), phases);
        }
        costs
    }

    /// What the keepers of overloaded blocks pay for the frames that will bring their results, one from each taker.
    /// A taker gets at least `smallest_piece` entries. With little input and many hosts, frames outweigh the values.
    pub fn result_frames(
        &self,
        topology: &Topology,
        durability: Durability,
        smallest_piece: f64,
    ) -> Vec<f64> {
        let (all, mut costs) =
            (self.ranks.iter().map(Load::excess).sum::<f64>(), vec![0.0; self.links.len()]);
        let piece = smallest_piece.max(all / self.ranks.len() as f64);
        for (owner, load) in topology.ranks().zip(&self.ranks) {
            let partner = topology.partner(owner).filter(|_| durability == Durability::Stored);
            for keeper in partner.into_iter().chain([owner]) {
                costs[topology.host(keeper).index()] += RESULT_FRAME * load.excess() / piece;
            }
        }
        costs
    }

    /// Adds entries that can't move to each link, and raises the shares to match.
    pub fn charge(&mut self, entries: &[f64]) {
        let before = self.links.iter().map(|link| link.entries).sum::<f64>();
        let growth = 1.0 + entries.iter().sum::<f64>() / before.max(1.0);
        for (link, entries) in self.links.iter_mut().zip(entries) {
            (link.entries, link.share) = (link.entries + entries, link.share * growth);
        }
    }
}

/// How many of `cells` are touched by `entries` that fall on them at random.
pub(super) fn touched(cells: f64, entries: f64) -> f64 {
    -cells * (-entries / cells).exp_m1()
}

/// Whoever looks lightest is given most, and is the likeliest to have been underestimated.
pub(super) fn doubt_light_ones(loads: &mut [Load]) {
    let mut entries: Vec<f64> = loads.iter().map(|load| load.entries).collect();
    let usual = *entries.select_nth_unstable_by(loads.len() / 2, f64::total_cmp).1;
    for load in loads.iter_mut().filter(|load| load.entries < usual) {
        load.entries = usual.min(load.entries + DOUBT_DEVIATIONS * load.deviation);
    }
}

/// Lee's filter: draws each load towards the mean of its neighbours, as far as noise explains how they differ.
/// Otherwise equal ranks would be dealt unequal parts.
pub(super) fn denoised(loads: &[Load], at: usize) -> Load {
    let near = &loads[at.saturating_sub(NEIGHBOURS)..loads.len().min(at + NEIGHBOURS + 1)];
    let mean =
        |of: &dyn Fn(f64) -> f64| near.iter().map(|load| of(load.entries)).sum::<f64>() / near.len() as f64;
    let (load, usual) = (loads[at], mean(&|entries| entries));
    let variance = mean(&|entries| (entries - usual).powi(2));
    let noise = (load.deviation.powi(2) / variance.max(1.0)).min(1.0);
    Load { entries: load.entries + noise * (usual - load.entries), ..load }
}
