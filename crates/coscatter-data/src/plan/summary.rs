//! Where the entries of some hosts go, as quantiles of bounded size that can be merged.

use super::phase::Phase;
use super::sample::{Sample, Tally};
use coscatter_base::{Host, Layout, Rank, Topology, mix};
use serde::{Deserialize, Serialize};

const POINTS_PER_RANK: usize = 8;
const FEWEST_POINTS: usize = 256;
const MOST_POINTS: usize = 16_384;
/// A plan of several phases needs that many points for each. But a summary grows only to so many for each of its
/// hosts, to so many in all, and to one for so many entries of a link, which is a thousandth of the bytes.
const DETAILED_POINTS_A_HOST: usize = 1024;
const MOST_DETAILED_POINTS: usize = 65_536;
const LINK_ENTRIES_A_POINT: f64 = 250.0;
/// How uneven a summary is, is judged over so many equal stripes of its cells.
const STRIPES: usize = 64;
/// A point of one host's summary takes 2 bytes and stands for at least this many entries, of 8 bytes each.
const LEAST_ENTRIES_A_POINT: f64 = 56.0;
/// For several hosts, it is this many times the root of their number. Coarser points leave single links overloaded.
const LEAST_ENTRIES_OF_HOSTS: f64 = 40.0;
/// The digits of a word, and the bits that a link needs for an entry, and for a remainder beside its digits.
const WORD_DIGITS: f64 = 53.0;
const ENTRY_BITS: f64 = 61.0;
const REMAINDER_BITS: f64 = 8.0;
/// A point is a gap of one or two bytes wherever summaries are a noticeable part of the traffic.
const POINT_BITS: f64 = 12.0;
/// What a subtree's counts for one rank take: 3 bytes as a merger and 1 as a relay, before the plan and again under it.
const COUNTS_BITS: f64 = 64.0;

/// Some entries, all put at one cell near those that they are for.
#[derive(Clone, Copy, Debug)]
pub(super) struct Point {
    pub cell: u64,
    pub entries: f64,
}

/// Makes a peer's number safe to add up and to divide by.
fn sane(number: f32) -> f64 {
    if number.is_finite() { number.max(0.0).into() } else { 0.0 }
}

/// Points of equal weight, in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Quantiles {
    entries_each: f32,
    gaps: Vec<u64>,
}

impl Quantiles {
    fn new(entries_each: f64, sorted: impl IntoIterator<Item = u64>) -> Quantiles {
        let mut last = 0;
        let gaps = sorted.into_iter().map(|cell| cell - std::mem::replace(&mut last, cell)).collect();
        Quantiles { entries_each: entries_each as f32, gaps }
    }

    fn points(&self) -> impl Iterator<Item = Point> + '_ {
        let (mut cell, entries) = (0u64, sane(self.entries_each));
        self.gaps.iter().map(move |&gap| {
            cell = cell.saturating_add(gap);
            Point { cell, entries }
        })
    }
}

/// How one kind of entries is spread over the cells, and how well that is known.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Spread {
    parts: Vec<Quantiles>,
    /// The variance that sampling gives to the total. A range has its share of it.
    sampling_variance: f32,
    /// The variance that resampling gives to any one range, however wide.
    resampling_variance: f32,
}

impl Spread {
    fn merge(&mut self, other: Spread) {
        self.parts.extend(other.parts);
        self.sampling_variance += other.sampling_variance;
        self.resampling_variance += other.resampling_variance;
    }

    /// Makes points of at least `step` entries, all alike.
    fn resample(&mut self, step: f64, salt: u64) {
        if self.parts.len() > 1 || self.parts.iter().any(|part| sane(part.entries_each) < step) {
            let mut points: Vec<Point> = self.parts().flatten().collect();
            points.sort_by_key(|point| point.cell);
            self.become_steps_of(&points, step, salt);
        }
    }

    /// Systematic resampling: a point after every `step` entries, from a random start. Any range keeps
    /// its entries to within one step, and exactly on average.
    fn become_steps_of(&mut self, points: &[Point], step: f64, salt: u64) {
        let (mut cells, mut steps) = (Vec::new(), (mix(salt) >> 11) as f64 / (1u64 << 53) as f64);
        for point in points {
            steps += point.entries / step;
            cells.resize(steps as usize, point.cell);
        }
        self.parts = if cells.is_empty() { Vec::new() } else { vec![Quantiles::new(step, cells)] };
        self.resampling_variance += (step * step / 6.0) as f32;
    }

    /// The points, in lists that are each in order.
    pub fn parts(&self) -> impl Iterator<Item = impl Iterator<Item = Point>> {
        self.parts.iter().map(Quantiles::points)
    }

    /// The points that lie in `phase`, with their owners.
    pub fn owned<'a>(&'a self, phase: &'a Phase) -> impl Iterator<Item = (usize, Point)> + 'a {
        let layout = phase.layout;
        self.parts().flat_map(move |part| {
            let mut owner = 0;
            part.take_while(|point| point.cell < layout.cells()).filter_map(move |point| {
                while point.cell >= layout.block(owner).end {
                    owner += 1;
                }
                phase.cells(owner).contains(&point.cell).then_some((owner, point))
            })
        })
    }

    /// The entries for each rank's cells in `phase`.
    pub fn by_owner(&self, phase: &Phase) -> Vec<f64> {
        let mut entries = vec![0.0; phase.layout.ranks()];
        self.owned(phase).for_each(|(owner, point)| entries[owner] += point.entries);
        entries
    }

    pub fn entries(&self) -> f64 {
        self.parts.iter().map(|part| sane(part.entries_each) * part.gaps.len() as f64).sum()
    }

    /// About what part of the entries would have to move, for all stripes to have the same.
    fn uneven_part(&self) -> f64 {
        let last = self.parts().flatten().map(|point| point.cell).max().unwrap_or(0);
        let (mut stripes, width) = ([0.0; STRIPES], last / STRIPES as u64 + 1);
        self.parts().flatten().for_each(|point| stripes[(point.cell / width) as usize] += point.entries);
        let all = self.entries().max(1.0);
        stripes.iter().map(|entries| (entries / all - 1.0 / STRIPES as f64).max(0.0)).sum()
    }

    pub fn noise(&self) -> Noise {
        let for_each_entry = sane(self.sampling_variance) / self.entries().max(1.0);
        Noise { for_each_entry, for_each_range: sane(self.resampling_variance) }
    }
}

/// The variances that a spread's estimates have.
#[derive(Clone, Copy, Debug)]
pub(super) struct Noise {
    for_each_entry: f64,
    for_each_range: f64,
}

impl Noise {
    /// The entries that resampling may have hidden in any range, however narrow: two deviations.
    pub fn unseen(self) -> f64 {
        2.0 * self.for_each_range.sqrt()
    }

    /// The variance of the estimate for `ranges` separate ranges that have `entries` between them.
    pub fn variance(self, entries: f64, ranges: usize) -> f64 {
        entries * self.for_each_entry + ranges as f64 * self.for_each_range
    }
}

/// What the exact sum of many values has beside its main word.
#[derive(Clone, Copy, Default)]
struct Remainders {
    most: f64,
    /// What each costs a link, in entries.
    on_link: f64,
}

impl Remainders {
    fn of_binades(binades: f64) -> Remainders {
        let most = (binades / WORD_DIGITS).ceil().max(1.0);
        Remainders { most, on_link: (binades / most + REMAINDER_BITS) / ENTRY_BITS }
    }
}

/// What one host's writes to one cell come to, in entries.
struct Weights {
    /// Merged and sent. On a lone host, the writes of the other ranks.
    remote: f64,
    home: f64,
    surplus: f64,
}

impl Weights {
    fn new(tally: Tally, at_home: bool, hosts: usize, remainders: Remainders) -> Weights {
        if hosts == 1 {
            // A lone host has only ranks to balance, so they play the part of hosts. One writer of
            // each cell is taken to be its owner, which keeps spatially local input where it is.
            let writers = f64::from(tally.writers.max(1));
            // Only a sum of many words weighs more.
            let each = (f64::from(tally.handed) / writers - 2.0).max(1.0);
            return Weights { remote: (writers - 1.0) * each, home: each, surplus: 0.0 };
        }
        let handed = f64::from(tally.handed.max(1));
        // Two terms often fit one word, unless they lie far apart, and more seldom do.
        let count = ((handed - 1.0) * (1.0 - 0.5 / remainders.most.max(1.0))).min(remainders.most);
        let (on_link, merged) = (1.0 + remainders.on_link * count, 1.0 + count);
        if at_home {
            return Weights { remote: 0.0, home: on_link, surplus: merged - on_link };
        }
        // A merger is its own aggregator, so its host's entries reach it unmerged. One host's sample has too
        // few cells of a block to show that, so each of the others vouches for a part of it.
        let unmerged = (handed - merged) / (hosts - 1) as f64;
        Weights { remote: on_link, home: 0.0, surplus: merged - on_link + unmerged }
    }
}

/// Where the entries of some hosts go. A host makes one entry for each distinct cell that it writes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    /// Entries for the cells of other hosts. They load a link and a merger.
    pub(super) remote: Spread,
    /// Entries for a host's own cells. They load only a merger, unless their range is moved.
    pub(super) home: Spread,
    /// What a merger takes beyond those, wherever it is. Its variance is what it adds to theirs.
    pub(super) surplus: Spread,
    /// The fewest remote entries of any one host.
    least_sent: Option<f32>,
    hosts: u32,
}

impl Summary {
    /// The summary of one host, from the united sample of all its ranks.
    ///
    /// With `remainders`, as in a float sum, a cell that is written several times makes more entries:
    /// the exact sum of its values seldom fits one word.
    pub fn of_host(
        sample: &Sample,
        host: Host,
        layout: &Layout,
        topology: &Topology,
        remainders: bool,
    ) -> Summary {
        let remainders =
            if remainders { Remainders::of_binades(sample.binades.into()) } else { Remainders::default() };
        let (mut points, mut squares) = ([const { Vec::new() }; 3], [0.0; 3]);
        let (mut block_end, mut at_home, weight) = (0, false, sample.weight());
        for (cell, tally) in sample.cells() {
            if cell >= block_end {
                let Some(owner) = layout.owner(cell).filter(|&owner| owner < topology.size()) else { break };
                block_end = layout.block(owner).end;
                at_home = topology.host(Rank(owner as u32)) == host;
            }
            let Weights { remote, home, surplus } =
                Weights::new(tally, at_home, topology.hosts(), remainders);
            let kinds = [(remote, remote), (home, home), (surplus, surplus + 2.0 * (remote + home))];
            for (kind, (entries, factor)) in kinds.into_iter().enumerate().filter(|(_, kind)| kind.0 > 0.0) {
                points[kind].push(Point { cell, entries: entries * weight });
                squares[kind] += entries * factor;
            }
        }
        let totals = points.each_ref().map(|points| points.iter().map(|point| point.entries).sum());
        let steps = steps(totals, topology.size(), 1, 1);
        let [remote, home, surplus] = [0, 1, 2].map(|kind| {
            let sampling_variance = (squares[kind] * weight * (weight - 1.0)) as f32;
            let mut spread = Spread { sampling_variance, ..Spread::default() };
            if !points[kind].is_empty() {
                spread.become_steps_of(&points[kind], steps[kind].max(weight), sample.salt() ^ kind as u64);
            }
            spread
        });
        Summary { least_sent: Some(totals[0] as f32), remote, home, surplus, hosts: 1 }
    }

    /// Adds the summary of other hosts. Nothing is lost until [`Summary::shrink`].
    pub fn merge(&mut self, other: Summary) {
        self.remote.merge(other.remote);
        self.home.merge(other.home);
        self.surplus.merge(other.surplus);
        self.hosts = self.hosts.saturating_add(other.hosts);
        self.least_sent = self.least_sent.into_iter().chain(other.least_sent).reduce(f32::min);
    }

    /// About how many entries the hosts make.
    pub fn entries(&self) -> f64 {
        self.remote.entries() + self.home.entries()
    }

    pub(super) fn least_sent(&self) -> f64 {
        self.least_sent.map_or(0.0, sane)
    }

    /// About what a link takes, in entries, for the summary and the tally's counts of `hosts` of those in this one.
    pub(super) fn cost_of_part(&self, hosts: u32, ranks: usize, phases: u64) -> f64 {
        let part = f64::from(hosts) / f64::from(self.hosts.max(hosts));
        let entries = [&self.remote, &self.home, &self.surplus].map(|spread| spread.entries() * part);
        let points =
            entries.iter().zip(steps(entries, ranks, hosts, phases)).map(|(entries, step)| entries / step);
        (points.sum::<f64>() * POINT_BITS + entries[0].min(ranks as f64) * COUNTS_BITS) / ENTRY_BITS
    }

    /// Cuts the summary down to a size that is bounded by `ranks`, and small beside the traffic that it
    /// describes. Each sender needs its own `salt`.
    pub fn shrink(&mut self, ranks: usize, salt: u64) {
        let phases = Phase::count(self.remote.uneven_part());
        let spreads = [&mut self.remote, &mut self.home, &mut self.surplus];
        let steps = steps(spreads.each_ref().map(|spread| spread.entries()), ranks, self.hosts, phases);
        for (kind, (spread, step)) in (0..).zip(spreads.into_iter().zip(steps)) {
            spread.resample(step, mix(salt) ^ kind);
        }
    }
}

/// The entries that a point should stand for, given the remote, home and surplus entries of `hosts`.
fn steps([remote, home, surplus]: [f64; 3], ranks: usize, hosts: u32, phases: u64) -> [f64; 3] {
    let usual = ranks.saturating_mul(POINTS_PER_RANK).clamp(FEWEST_POINTS, MOST_POINTS);
    let affordable = (remote / f64::from(hosts.max(1)) / LINK_ENTRIES_A_POINT) as usize;
    let most = affordable.min(DETAILED_POINTS_A_HOST * hosts as usize).min(MOST_DETAILED_POINTS);
    let points = ranks.saturating_mul(POINTS_PER_RANK * phases as usize).min(most).max(usual) as f64;
    // With the root, each level of the tree adds the same variance.
    let least = (LEAST_ENTRIES_OF_HOSTS * f64::from(hosts).sqrt()).max(LEAST_ENTRIES_A_POINT);
    // The last two matter only as a part of a rank's whole load, so a few of them need few points.
    [remote, remote + home + surplus, remote + home + surplus].map(|entries| (entries / points).max(least))
}
