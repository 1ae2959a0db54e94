//! Cuts the blocks into stretches, and says what moving each would gain.

use super::loads::{Loads, touched};
use super::phase::Phase;
use super::summary::{Noise, Point, Summary};
use coscatter_base::Rank;
use std::ops::Range;

/// Density is judged over at least this part of a fair share.
const SHORTEST_STRETCH: f64 = 0.25;
/// Neighbouring cells make one stretch until their density changes by this factor.
const LIKE_DENSITY: f64 = 1.5;
/// A change by this factor is the edge of a hot spot.
const JUMP: f64 = 4.0;
/// An edge adds at most this part to a hot spot. Many narrow ones would otherwise add more than they hold.
const MOST_ADDED: f64 = 0.06;
/// So many points are seldom close together by chance.
const CROWD: usize = 8;
/// An owner must still store each value, so within its host a stretch moves only if it has so many entries for each.
const LEAST_MERGING: f64 = 1.5;

/// The cells around one or more points of the summary. Their entries are taken to lie evenly on them.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sliver {
    pub start: u64,
    pub end: u64,
    pub entries: f64,
    /// How many of the entries are from the owner's own host.
    home: f64,
}

impl Sliver {
    fn density(&self) -> f64 {
        self.entries / (self.end - self.start) as f64
    }

    /// Some of its cells, with their share of its entries.
    pub fn part(&self, cells: Range<u64>) -> Sliver {
        let share = (cells.end - cells.start) as f64 / (self.end - self.start) as f64;
        Sliver { start: cells.start, end: cells.end, entries: self.entries * share, home: self.home * share }
    }
}

/// Enough neighbouring slivers that their density is more than noise.
#[derive(Clone, Debug)]
pub(super) struct Stretch {
    pub owner: Rank,
    slivers: Range<usize>,
    /// What part it is of the owner's cells in the phase.
    pub width: f64,
    /// What its merger takes.
    pub entries: f64,
    /// How many times its slivers' entries that is. Those are what its merger's link takes.
    pub rate: f64,
    /// How many fewer entries the owner's link takes, if another host merges it.
    pub relief: f64,
    /// The values that its owner's link then takes instead.
    pub forwarded: f64,
    /// Remote entries for each cell.
    pub density: f64,
}

/// The stretches that are worth moving, in the order of their cells.
pub(super) struct Stretches {
    slivers: Vec<Sliver>,
    pub stretches: Vec<Stretch>,
    /// By rank: the entries that its slivers have beyond its load, for doubt of where their edges are.
    pub added: Vec<f64>,
}

impl Stretches {
    /// Cuts what each rank owns of `phase` into stretches.
    pub fn new(summary: &Summary, phase: &Phase, loads: &Loads) -> Stretches {
        let (mut points, mut slivers, mut stretches) = (points(summary, phase), Vec::new(), Vec::new());
        let (mut first, unseen_home) = (0, summary.home.noise().unseen());
        let (noise, entries_each) = (summary.remote.noise(), loads.least_share() * SHORTEST_STRETCH);
        let mut added = vec![0.0; loads.ranks.len()];
        let mut surplus: Vec<Point> = summary.surplus.owned(phase).map(|(_, point)| point).collect();
        surplus.sort_by_key(|point| point.cell);
        while let Some(owner) = points.get(first).and_then(|point| phase.layout.owner(point.start)) {
            let block = phase.cells(owner);
            let end = first + points[first..].partition_point(|point| point.start < block.end);
            let (mut runs, own) = (Vec::new(), slivers.len());
            for pair in widen(&mut points[first..end], &block).windows(2) {
                let before = slivers.len();
                smooth(&points[first + pair[0]..first + pair[1]], noise, &mut slivers);
                runs.extend(runs_of_like_density(&slivers, before..slivers.len(), entries_each));
            }
            added[owner] = cover_edges(&mut slivers[own..], noise.unseen());
            // The less an owner should merge, the less it matters if some cells move in vain.
            let unseen_home = unseen_home * loads.ranks[owner].weight();
            let stretch = |run| stretch((Rank(owner as u32), &block), &slivers, run, &surplus, unseen_home);
            let gains = |(stretch, touched): &(Stretch, f64)| match loads.stay_within_hosts {
                true => stretch.entries > LEAST_MERGING * touched,
                // It stays if its owner's host writes it about as much as all others do.
                false => stretch.relief > (stretch.relief + stretch.forwarded) / 4.0,
            };
            stretches.extend(runs.into_iter().filter_map(stretch).filter(gains).map(|(stretch, _)| stretch));
            first = end;
        }
        Stretches { slivers, stretches, added }
    }

    /// A stretch's cells, with so many entries lying evenly on them.
    pub fn evenly(&self, stretch: &Stretch, entries: f64) -> Sliver {
        let own = &self.slivers[stretch.slivers.clone()];
        Sliver { start: own[0].start, end: own[own.len() - 1].end, entries, home: 0.0 }
    }

    /// A stretch's cells in order, with the entries that its merger takes.
    pub fn slivers(&self, stretch: &Stretch) -> impl Iterator<Item = Sliver> {
        let scaled = |sliver: &Sliver| Sliver { entries: sliver.entries * stretch.rate, ..*sliver };
        self.slivers[stretch.slivers.clone()].iter().map(scaled)
    }
}

/// Joins slivers, except where their density changes by more than noise explains. The gaps between
/// single points are mostly chance, and whoever was dealt a wide one would take too much.
fn smooth(slivers: &[Sliver], noise: Noise, into: &mut Vec<Sliver>) {
    let (Some(first), Some(last)) = (slivers.first(), slivers.last()) else { return };
    let sum = |part: fn(&Sliver) -> f64| slivers.iter().map(part).sum::<f64>();
    let whole =
        Sliver { end: last.end, entries: sum(|one| one.entries), home: sum(|one| one.home), ..*first };
    let (mut before, mut worst) = (0.0, (0.0, 0));
    for (at, sliver) in slivers.iter().enumerate() {
        let expected = whole.part(whole.start..sliver.start).entries;
        let variance = noise.variance(expected * (1.0 - expected / whole.entries), 1);
        let error = (before - expected).abs() / variance.sqrt().max(1.0);
        worst = if error > worst.0 { (error, at) } else { worst };
        before += sliver.entries;
    }
    // The largest of so many errors would be about this many deviations by chance.
    if worst.0 <= (2.0 * (slivers.len() as f64).ln()).sqrt() {
        return into.push(whole);
    }
    // Never too near an end, so that the depth is logarithmic whatever a summary holds.
    let margin = slivers.len().div_ceil(16);
    let (left, right) = slivers.split_at(worst.1.clamp(margin, slivers.len() - margin));
    smooth(left, noise, into);
    smooth(right, noise, into);
}

/// Where the density jumps, extends the denser sliver by about `unseen` entries, and returns how many that adds. The summary
/// can't place the edge better than that, and whoever merged the thin side would get the hot cells that it missed.
fn cover_edges(slivers: &mut [Sliver], unseen: f64) -> f64 {
    let reach = |dense: Sliver, thin: Sliver| {
        let cells = ((unseen.min(MOST_ADDED * dense.entries) / dense.density()).round() as u64)
            .min((thin.end - thin.start) / 2);
        if dense.density() > JUMP * thin.density() { cells } else { 0 }
    };
    let mut added = 0.0;
    for at in 1..slivers.len() {
        let (left, right) = (slivers[at - 1], slivers[at]);
        let edge = right.start + reach(left, right) - reach(right, left);
        (slivers[at - 1], slivers[at]) = (left.part(left.start..edge), right.part(edge..right.end));
        added += slivers[at - 1].entries + slivers[at].entries - left.entries - right.entries;
    }
    added
}

/// The summary's points in `phase`, as slivers of one cell, in order.
fn points(summary: &Summary, phase: &Phase) -> Vec<Sliver> {
    let mut slivers = Vec::new();
    for (spread, home_part) in [(&summary.remote, 0.0), (&summary.home, 1.0)] {
        let points = spread.owned(phase).map(|(_, point)| point).filter(|point| point.entries > 0.0);
        slivers.extend(points.map(|Point { cell, entries }| Sliver {
            start: cell,
            end: cell + 1,
            entries,
            home: entries * home_part,
        }));
    }
    slivers.sort_by_key(|sliver| sliver.start);
    slivers.dedup_by(|next, kept| {
        let same = next.start == kept.start;
        if same {
            (kept.entries, kept.home) = (kept.entries + next.entries, kept.home + next.home);
        }
        same
    });
    slivers
}

/// Gives the cells of a block to the nearest points, but a crowd of points reaches out no further than
/// [`CROWD`] of them span: the cold cells beside it would be forwarded for nothing. Returns where such
/// edges are among the slivers, with both ends.
fn widen(slivers: &mut [Sliver], block: &Range<u64>) -> Vec<usize> {
    let cells: Vec<u64> = slivers.iter().map(|sliver| sliver.start).collect();
    let span = |first: usize| cells.get(first + CROWD).map_or(u64::MAX, |last| last - cells[first]);
    let (mut edges, mut start) = (vec![0], block.start.max(cells[0].saturating_sub(span(0))));
    for (at, sliver) in slivers.iter_mut().enumerate() {
        let reach = sliver.end.saturating_add(at.checked_sub(CROWD).map_or(u64::MAX, span));
        let mut end = block.end.min(reach);
        if let Some(&next) = cells.get(at + 1) {
            let middle = sliver.end.midpoint(next);
            end = middle.min(reach).max(next.saturating_sub(span(at + 1)));
            edges.extend((end != middle).then_some(at + 1));
        }
        (sliver.start, sliver.end) = (start, end);
        start = end;
    }
    edges.push(slivers.len());
    edges
}

/// Cuts some slivers only where the density really changes. If noise could choose the stretches
/// that move, those left behind would be the ones that were underestimated.
fn runs_of_like_density(all: &[Sliver], some: Range<usize>, entries_each: f64) -> Vec<Range<usize>> {
    let mut runs: Vec<Range<usize>> = Vec::new();
    let (mut first, mut entries, mut run_entries) = (some.start, 0.0, 0.0);
    for last in some.clone() {
        entries += all[last].entries;
        if entries < entries_each && last + 1 < some.end {
            continue;
        }
        let cells = |slivers: &Range<usize>| (all[slivers.end - 1].end - all[slivers.start].start) as f64;
        let next = first..last + 1;
        let change = |run: &Range<usize>| (entries / cells(&next)) / (run_entries / cells(run));
        match runs.last_mut() {
            Some(run) if (1.0 / LIKE_DENSITY..LIKE_DENSITY).contains(&change(run)) => run.end = next.end,
            _ => {
                runs.push(next);
                run_entries = 0.0;
            }
        }
        (first, run_entries, entries) = (last + 1, run_entries + entries, 0.0);
    }
    runs
}

/// The stretch of some slivers, and about how many of its cells are touched.
/// The summary may have missed `unseen_home` of the entries from its owner's host.
fn stretch(
    (owner, block): (Rank, &Range<u64>),
    all: &[Sliver],
    slivers: Range<usize>,
    surplus: &[Point],
    unseen_home: f64,
) -> Option<(Stretch, f64)> {
    let own = &all[slivers.clone()];
    let (start, end) = (own.first()?.start, own.last()?.end);
    let [first, last] = [start, end].map(|cell| surplus.partition_point(|point| point.cell < cell));
    let (cells, surplus) =
        ((end - start) as f64, surplus.get(first..last)?.iter().map(|point| point.entries));
    let (entries, home) =
        own.iter().fold((0.0, 0.0), |sum, sliver| (sum.0 + sliver.entries, sum.1 + sliver.home));
    let remote = entries - home;
    // A value comes back for each touched cell.
    let touched = touched(cells, entries);
    // Hosts may instead write the same few cells of a wide range, which the summary can't show. To miss
    // that costs far more than to move in vain, so at least half the entries are expected to merge away.
    let forwarded = touched.min(remote / 2.0).max((home + unseen_home).min(cells));
    let relief = remote - forwarded;
    let merged = entries + surplus.sum::<f64>();
    let (rate, density, width) = (merged / entries, remote / cells, cells / (block.end - block.start) as f64);
    Some((Stretch { owner, slivers, width, entries: merged, rate, relief, forwarded, density }, touched))
}
