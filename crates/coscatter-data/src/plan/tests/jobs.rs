//! Runs a job's sampling and planning without a network, and counts the loads that its plan gives.

use super::Rng;
use crate::plan::{Plan, Routes, Sample, Sampler, Summary, Tiling, Weights};
use coscatter_base::{Durability, Host, JobConfig, Layout, Policy, Rank, Round, Topology, codec, mix};

pub const BUDGET: u64 = 256 << 20;

/// Bare, because the loads that are counted here have no copies. The planner takes the size from the layout.
pub fn job_config(policy: Policy) -> JobConfig {
    JobConfig { size: 0, budget_bytes: BUDGET, durability: Durability::Bare, keep: 2, policy }
}

/// One rank's view of a job, from which it makes its writes.
pub struct Writer<'a> {
    pub rng: Rng,
    pub rank: u64,
    pub writes: u64,
    pub cells: u64,
    pub layout: &'a Layout,
    seed: u64,
}

impl Writer<'_> {
    pub fn each(&mut self, mut cell: impl FnMut(&mut Rng) -> u64) -> Vec<u64> {
        (0..self.writes).map(|_| cell(&mut self.rng)).collect()
    }

    /// The `nth` number below `bound` on which all ranks agree.
    pub fn shared(&self, nth: u64, bound: u64) -> u64 {
        Rng(mix(self.seed) ^ mix(nth + 1)).below(bound)
    }
}

pub type Workload = fn(&mut Writer) -> Vec<u64>;

pub struct Job {
    pub topology: Topology,
    pub layout: Layout,
    pub writes: u64,
}

/// Entries by link and by rank.
pub struct Counts {
    pub links: Vec<f64>,
    pub ranks: Vec<f64>,
}

fn busiest(loads: &[f64]) -> f64 {
    loads.iter().copied().fold(0.0, f64::max)
}

impl Counts {
    pub fn none(topology: &Topology) -> Counts {
        Counts { links: vec![0.0; topology.hosts()], ranks: vec![0.0; topology.size()] }
    }

    pub fn busiest_link(&self) -> f64 {
        busiest(&self.links)
    }

    pub fn traffic(&self) -> f64 {
        self.links.iter().sum()
    }

    pub fn link_skew(&self) -> f64 {
        self.busiest_link() * self.links.len() as f64 / self.traffic()
    }

    pub fn rank_skew(&self) -> f64 {
        busiest(&self.ranks) * self.ranks.len() as f64 / self.ranks.iter().sum::<f64>()
    }
}

/// What one round wrote: a bit for each host and cell. And what rank 0 heard of it.
pub struct Written<'a> {
    job: &'a Job,
    touched: Vec<Vec<u64>>,
    pub summary: Summary,
    /// By host: the bytes of the summaries that came in.
    pub summary_bytes: Vec<usize>,
}

impl Job {
    /// A job with Tidewater's 50 cells for each of a rank's writes.
    pub fn new(hosts: usize, ranks_each: usize, writes: u64) -> Job {
        Job::on(Topology::new((0..hosts * ranks_each).map(|rank| rank / ranks_each)), writes)
    }

    pub fn on(topology: Topology, writes: u64) -> Job {
        Job { layout: Layout::blocks(50 * writes, topology.size()), topology, writes }
    }

    pub fn writes_of(&self, rank: u64, workload: Workload, seed: u64) -> Vec<u64> {
        let (rng, layout) = (Rng(mix(seed << 32 | rank)), &self.layout);
        workload(&mut Writer { rng, rank, writes: self.writes, cells: layout.cells(), layout, seed })
    }

    pub fn write(&self, workload: Workload, seed: u64) -> Written<'_> {
        let cells = self.layout.cells();
        let mut touched = vec![vec![0u64; cells.div_ceil(64) as usize]; self.topology.hosts()];
        let mut samples = vec![Sample::default(); self.topology.hosts()];
        for rank in self.topology.ranks() {
            let (host, written) = (self.topology.host(rank), self.writes_of(rank.0.into(), workload, seed));
            let mut sampler = Sampler::new(host, Round(seed), written.len());
            written.chunks(1024).for_each(|chunk| sampler.add_all(chunk));
            samples[host.index()].unite(sampler.finish());
            written.iter().for_each(|cell| touched[host.index()][*cell as usize / 64] |= 1 << (cell % 64));
        }
        let (summary, summary_bytes) = self.summarise(&samples, seed, false);
        Written { job: self, touched, summary, summary_bytes }
    }

    /// What rank 0 has, once the hosts' samples have come up the tree, and the bytes that each host took in.
    pub fn summarise(&self, samples: &[Sample], seed: u64, remainders: bool) -> (Summary, Vec<usize>) {
        let of_host =
            |(host, sample)| Summary::of_host(sample, Host(host), &self.layout, &self.topology, remainders);
        let mut summaries: Vec<Summary> = (0..).zip(samples).map(of_host).collect();
        let mut received = vec![0; samples.len()];
        for host in (1..samples.len()).rev() {
            let mut summary = summaries.pop().unwrap();
            summary.shrink(self.topology.size(), seed << 32 | host as u64);
            let parent = self.topology.parent(self.topology.members(Host(host as u32))[0]).unwrap();
            let (parent, bytes) = (self.topology.host(parent).index(), codec::encode(&summary));
            summaries[parent].merge(codec::decode(&bytes).unwrap());
            received[parent] += bytes.len();
        }
        (summaries.remove(0), received)
    }

    pub fn plan(&self, policy: Policy, summary: &Summary) -> Plan {
        Plan::new(
            &job_config(policy),
            (summary, Weights::default()),
            (&self.layout, self.sweep_cells()),
            &self.topology,
        )
    }

    /// A block has three sweeps.
    pub fn sweep_cells(&self) -> u64 {
        self.layout.largest_block().div_ceil(3)
    }
}

impl Written<'_> {
    pub fn plan(&self, policy: Policy) -> Plan {
        self.job.plan(policy, &self.summary)
    }

    /// The true loads: an entry from each host that writes a cell, and one more if it is forwarded.
    pub fn counts(&self, policy: Policy) -> Counts {
        self.counts_under(&self.plan(policy))
    }

    pub fn counts_under(&self, plan: &Plan) -> Counts {
        self.counts_within(plan, 0..u64::MAX)
    }

    /// Those of some offsets of every block.
    pub fn counts_within(&self, plan: &Plan, within: std::ops::Range<u64>) -> Counts {
        let Job { topology, layout, .. } = self.job;
        let routes = Routes::new(Tiling::new(layout, 15).unwrap(), plan, u64::MAX).unwrap();
        let (mut counts, mut by_any) = (Counts::none(topology), vec![0; self.touched[0].len()]);
        self.touched.iter().for_each(|bits| by_any.iter_mut().zip(bits).for_each(|(any, word)| *any |= word));
        for owner in topology.ranks() {
            for (offsets, merger) in routes.ranges_of(owner) {
                let start = layout.block(owner.index()).start;
                let offsets = offsets.start.clamp(within.start, within.end)
                    ..offsets.end.clamp(within.start, within.end);
                let ones = |bits: &[u64]| {
                    ones(bits, (start + offsets.start) as usize, (start + offsets.end) as usize)
                };
                let link = |rank: Rank| topology.host(rank).index();
                let entries: f64 = self.touched.iter().map(|bits| ones(bits)).sum();
                counts.ranks[merger.index()] += entries;
                counts.links[link(merger)] += entries - ones(&self.touched[link(merger)]);
                if link(owner) != link(merger) {
                    counts.links[link(owner)] += ones(&by_any);
                }
            }
        }
        counts
    }
}

fn ones(bits: &[u64], start: usize, end: usize) -> f64 {
    let below = |at: usize| bits.get(at / 64).map_or(0, |word| (word & ((1 << (at % 64)) - 1)).count_ones());
    let whole: u32 = bits[start / 64..end / 64].iter().map(|word| word.count_ones()).sum();
    f64::from(whole + below(end) - below(start))
}
