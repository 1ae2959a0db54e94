//! Plans are level in time: in each part of the real sweeps, and not only over the whole round.
//!
//! The rounds are too large to generate. As for Tidewater, samples are drawn and loads are expected values.

use super::Rng;
use super::jobs::{Counts, Job, job_config};
use super::tidewater::{Tidewater, poisson};
use crate::plan::sample::Tally;
use crate::plan::{Plan, Routes, Sample, Summary, Tiling, Weights};
use coscatter_base::{Durability, JobConfig, Policy, Topology, codec};
use std::ops::Range;

/// Tidewater's hosts, with the ranks of each.
const SIZES: [(usize, usize); 3] = [(64, 32), (256, 8), (1000, 2)];
/// Those of its tiles.
const SHIFT: u32 = 15;
/// A range is counted from so many of its cells.
const PROBES: u64 = 256;

/// A rank's mean writes to a cell.
type Density = fn(&Job, u64) -> f64;

/// `share` of the writes fall on `hot`, and the rest anywhere.
fn spot(job: &Job, cell: u64, share: f64, hot: Range<u64>) -> f64 {
    let on_spot = if hot.contains(&cell) { share / (hot.end - hot.start) as f64 } else { 0.0 };
    job.writes as f64 * (on_spot + (1.0 - share) / job.layout.cells() as f64)
}

fn wide_spot(job: &Job, cell: u64) -> f64 {
    let first = job.layout.cells() / 7;
    spot(job, cell, 0.5, first..first + job.layout.cells() / 20)
}

fn spot_in_one_sweep(job: &Job, cell: u64) -> f64 {
    let first = job.layout.block(job.layout.ranks() / 7).start + (5 << SHIFT);
    spot(job, cell, 0.9, first..first + (1 << SHIFT))
}

fn power_law(job: &Job, cell: u64) -> f64 {
    job.writes as f64 / (cell + 1) as f64 / (job.layout.cells() as f64).ln()
}

/// A host's mean entries for a cell to which it makes so many writes: on a link, and at a merger.
fn entries(writes: f64) -> (f64, f64) {
    let none = (-writes).exp();
    let remainders = 1.0 - none * (1.0 + writes + writes * writes / 4.0);
    (1.0 - none + 0.23 * remainders, 1.0 - none + remainders)
}

/// Some cells that stand for all of a range, each with how many it stands for.
fn probes(cells: Range<u64>, most: u64, rng: &mut Rng) -> impl Iterator<Item = (u64, f64)> {
    let (width, count) = (cells.end - cells.start, most.min(cells.end - cells.start));
    (0..count).map(move |nth| {
        let (start, end) = (nth * width / count, (nth + 1) * width / count);
        (cells.start + start + rng.below(end - start), (end - start) as f64)
    })
}

struct Step {
    job: Job,
    density: Density,
    summary: Summary,
}

impl Step {
    fn new(job: Job, density: Density, seed: u64) -> Step {
        let (mut rng, cells) = (Rng(seed), job.layout.cells());
        let ranks = job.topology.size() / job.topology.hosts();
        let distinct = |(cell, cells): (u64, f64)| -cells * (-density(&job, cell)).exp_m1();
        let distinct: f64 = probes(0..cells, 1 << 20, &mut rng).map(distinct).sum();
        // A rank keeps 4,096 cells at most, and begins with one for each 32,768 writes.
        let level = ((distinct / 4096.0).log2().ceil() as u8).max((job.writes >> 15).ilog2() as u8);
        let sample = |_| {
            let (mut kept, mut cell) = (Vec::new(), 0);
            loop {
                cell += (-(1.0 - rng.unit()).ln() * f64::from(1 << level)) as u64;
                if cell >= cells {
                    break;
                }
                if let writes @ 1.. = poisson(&mut rng, (density(&job, cell) * ranks as f64).min(20.0)) {
                    kept.push((cell, Tally { writers: 1, handed: writes.min(3 * ranks as u16), further: 0 }));
                }
                cell += 1;
            }
            let mut sample = Sample::new(rng.next(), level, kept.into_iter());
            sample.binades = 6;
            sample
        };
        let samples: Vec<Sample> = (0..job.topology.hosts()).map(sample).collect();
        Step { summary: job.summarise(&samples, seed, true).0, job, density }
    }

    /// The loads of some offsets of every block.
    fn counts_within(&self, plan: &Plan, within: Range<u64>) -> Counts {
        let Job { topology, layout, .. } = &self.job;
        let routes = Routes::new(Tiling::new(layout, SHIFT).unwrap(), plan, u64::MAX).unwrap();
        let (mut counts, mut rng, hosts) = (Counts::none(topology), Rng(1), topology.hosts() as f64);
        for owner in topology.ranks() {
            let cell =
                |offset: u64| layout.block(owner.index()).start + offset.clamp(within.start, within.end);
            for (offsets, merger) in routes.ranges_of(owner) {
                let [from, to] = [owner, merger].map(|rank| topology.host(rank).index());
                for (cell, cells) in probes(cell(offsets.start)..cell(offsets.end), PROBES, &mut rng) {
                    let writes = (self.density)(&self.job, cell) * topology.size() as f64;
                    let (on_link, merged) = entries(writes / hosts);
                    counts.ranks[merger.index()] += cells * hosts * merged;
                    counts.links[to] += cells * (hosts - 1.0) * on_link;
                    counts.links[from] -= if from == to { 0.0 } else { cells * (-writes).exp_m1() };
                }
            }
        }
        counts
    }
}

/// Adds what the copies of some offsets of every block cost their partners' links: 0.8 entries for each written cell.
fn add_copies(
    counts: &mut Counts,
    Job { topology, layout, .. }: &Job,
    writes: impl Fn(u64) -> f64,
    within: Range<u64>,
) {
    for owner in topology.ranks() {
        let (block, partner) = (layout.block(owner.index()), topology.partner(owner).unwrap());
        let cell = |offset: u64| block.end.min(block.start + offset);
        for (cell, cells) in probes(cell(within.start)..cell(within.end), PROBES, &mut Rng(1)) {
            counts.links[topology.host(partner).index()] -=
                0.8 * cells * (-writes(cell) * topology.size() as f64).exp_m1();
        }
    }
}

fn topology((hosts, ranks_each): (usize, usize)) -> Topology {
    Topology::new((0..hosts * ranks_each).map(|rank| rank / ranks_each))
}

/// In every quarter of the sweeps, every link takes in within 15% of the mean: entries, forwarded results and copies.
/// No merger pays for that with more than 1.25 shares of the round.
fn assert_level(
    (job, density, summary): (&Job, Density, &Summary),
    counts_within: impl Fn(&Plan, Range<u64>) -> Counts,
    most_bytes: usize,
) {
    let (tiling, hosts) = (Tiling::new(&job.layout, SHIFT).unwrap(), job.topology.hosts());
    let job_config = JobConfig { durability: Durability::Stored, ..job_config(Policy::Adaptive) };
    let plan = Plan::new(
        &job_config,
        (summary, Weights::default()),
        (&job.layout, tiling.sweep_values()),
        &job.topology,
    );
    let start = |quarter: u64| quarter * u64::from(tiling.sweeps()) / 4 * tiling.sweep_values();
    let (mut least, mut most) = (1.0f64, 1.0f64);
    for quarter in (0..4).map(|nth| start(nth)..start(nth + 1)) {
        let mut counts = counts_within(&plan, quarter.clone());
        add_copies(&mut counts, job, |cell| density(job, cell), quarter);
        let mean = counts.traffic() / hosts as f64;
        least = counts.links.iter().map(|link| link / mean).fold(least, f64::min);
        most = most.max(counts.link_skew());
    }
    let (merger, bytes) = (counts_within(&plan, 0..start(4)).rank_skew(), codec::encode(&plan).len());
    println!("{hosts} hosts: links {least:.3} to {most:.3}, mergers to {merger:.3}; {bytes} bytes");
    assert!(least >= 0.85 && most <= 1.15 && merger <= 1.25 && bytes < most_bytes);
}

fn assert_level_at_all_sizes(density: Density, most_bytes: usize) {
    let check = |size| {
        let step = Step::new(Job::on(topology(size), 40_000_000), density, 1);
        assert_level(
            (&step.job, density, &step.summary),
            |plan, within| step.counts_within(plan, within),
            most_bytes,
        );
    };
    std::thread::scope(|scope| _ = SIZES.map(|size| scope.spawn(move || check(size))));
}

#[test]
fn tidewater_is_level_in_every_quarter() {
    // The shore's cells are all written even without the storm, so it adds nothing to the copies.
    let calm: Density = |job, _| 0.7 * job.writes as f64 / job.layout.cells() as f64;
    for size in SIZES {
        let step = Tidewater::on(topology(size), 1);
        assert_level(
            (&step.job, calm, &step.summary),
            |plan, within| step.counts_within(plan, within),
            20_000,
        );
    }
}

#[test]
fn a_spot_in_one_sweep_is_level_in_every_quarter() {
    assert_level_at_all_sizes(spot_in_one_sweep, 20_000);
}

/// Half of all entries move, in eight phases. The plan is then about a thousandth of what a link carries.
const DETAILED_PLAN_BYTES: usize = 200_000;

#[test]
fn a_wide_spot_is_level_in_every_quarter() {
    assert_level_at_all_sizes(wide_spot, DETAILED_PLAN_BYTES);
}

#[test]
fn a_power_law_is_level_in_every_quarter() {
    assert_level_at_all_sizes(power_law, DETAILED_PLAN_BYTES);
}

fn storm(job: &Job, cell: u64) -> f64 {
    let (first, hot) = (job.layout.cells() / 7, job.layout.cells() / 1000);
    let is_hot = (first..first + 6 * hot).contains(&cell) && coscatter_base::mix(cell).is_multiple_of(6);
    spot(job, if is_hot { first } else { 0 }, 0.3, first..first + hot)
}

/// Each bit of a cell is set one time in four.
fn graph(job: &Job, cell: u64) -> f64 {
    let (cells, all) = (job.layout.cells(), job.layout.cells().next_power_of_two());
    let chance = |cell: u64| 0.75f64.powi(all.ilog2() as i32) / 3f64.powi(cell.count_ones() as i32);
    job.writes as f64 * (cell..all).step_by(cells as usize).map(chance).sum::<f64>()
}

/// By sweep and link: the entries of a job with the shape of `bench/model`, on so many hosts.
fn loads_of_the_model(hosts: usize, density: Density, seed: u64) -> Vec<Vec<f64>> {
    let layout = coscatter_base::Layout::blocks(61_000_000, hosts);
    let step = Step::new(Job { topology: topology((hosts, 1)), layout, writes: 10_000_000 }, density, seed);
    let (job, sweep) = (&step.job, step.job.layout.largest_block().div_ceil(30));
    let job_config = JobConfig { durability: Durability::Stored, ..job_config(Policy::Adaptive) };
    let plan =
        Plan::new(&job_config, (&step.summary, Weights::default()), (&job.layout, sweep), &job.topology);
    print!(
        "{} kB, merger {:.3}, ",
        codec::encode(&plan).len() / 1000,
        step.counts_within(&plan, 0..u64::MAX).rank_skew()
    );
    let loads = (0..30).map(|nth| {
        let mut counts = step.counts_within(&plan, nth * sweep..(nth + 1) * sweep);
        add_copies(&mut counts, job, |cell| density(job, cell), nth * sweep..(nth + 1) * sweep);
        counts.links
    });
    loads.collect()
}

/// When the last link could end, over the mean link's time, if it gets each sweep as soon as the mean link does.
fn soonest_end(sweeps: &[Vec<f64>]) -> f64 {
    let (mut now, mut ends) = (0.0f64, vec![0.0; sweeps[0].len()]);
    for links in sweeps {
        ends.iter_mut().zip(links).for_each(|(end, entries)| *end = now.max(*end) + entries);
        now += links.iter().sum::<f64>() / links.len() as f64;
    }
    ends.into_iter().fold(0.0, f64::max) / now
}

#[test]
#[ignore = "a report, not a check"]
fn report_ends_in_the_model() {
    let densities: [(&str, Density); 4] =
        [("storm", storm), ("wide", wide_spot), ("zipf", power_law), ("graph", graph)];
    for (hosts, (name, density)) in [62, 250].into_iter().flat_map(|hosts| densities.map(|it| (hosts, it))) {
        let sweeps = loads_of_the_model(hosts, density, 1);
        let links =
            Vec::from_iter((0..hosts).map(|host| sweeps.iter().map(|links| links[host]).sum::<f64>()));
        let mean = links.iter().sum::<f64>() / hosts as f64;
        let busiest = (0..hosts).max_by(|&a, &b| links[a].total_cmp(&links[b])).unwrap();
        println!(
            "{hosts} hosts, {name}: mean {mean:.0}, busiest link {:.3}, end {:.3}",
            links[busiest] / mean,
            soonest_end(&sweeps)
        );
    }
}
