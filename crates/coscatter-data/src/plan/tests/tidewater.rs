//! Tidewater's bad step, too large to generate: 2,048 ranks of 40M writes, into 2e9 cells.
//!
//! Samples are drawn from the distribution that real ones have, and loads are expected values.

use super::Rng;
use super::jobs::{Counts, Job};
use crate::plan::sample::Tally;
use crate::plan::{Plan, Sample, Summary};
use coscatter_base::{Host, Policy, Rank, Topology, codec};
use std::ops::Range;

/// A job of several times the ranks has as many times the cells, the shore's too.
pub const RANKS: usize = 2048;
pub const CELLS: u64 = 2_000_000_000;
/// A rank's writes to one cell of the shore, and to any other.
const HOT_WRITES: f64 = 6.0;
const COLD_WRITES: f64 = 28e6 / CELLS as f64;
/// The level at which a rank's 30M distinct cells fit its table.
const LEVEL: u8 = 13;
const MASS_BINADES: u16 = 6;
/// How often the sum of a cold cell's few writes has a remainder. That of a hot cell's always has.
const COLD_REMAINDERS: f64 = 0.7;

pub struct Tidewater {
    pub job: Job,
    pub shore: Range<u64>,
    pub summary: Summary,
}

pub fn poisson(rng: &mut Rng, mean: f64) -> u16 {
    let (mut count, mut product, limit) = (0, rng.unit(), (-mean).exp());
    while product > limit {
        (count, product) = (count + 1, product * rng.unit());
    }
    count
}

fn sample_of_host(rng: &mut Rng, ranks: u16, shore: &Range<u64>, growth: u64) -> Sample {
    let [hot_writes, cold_writes] = [HOT_WRITES, COLD_WRITES].map(|writes| writes / growth as f64);
    let (mut cells, mut cell) = (Vec::new(), 0);
    let salt = rng.next();
    // Cells are kept at random, so the gaps between the kept ones are geometric.
    let level = (LEVEL..).find(|&level| {
        let written = -(-cold_writes * f64::from(ranks)).exp_m1() * ((CELLS * growth) >> level) as f64;
        written < Sample::room_of_host(level) as f64
    });
    let level = level.unwrap();
    while cell < CELLS * growth {
        cell += 1 + (-(1.0 - rng.unit()).ln() * f64::from(1 << level)) as u64;
        if shore.contains(&cell) && cell % 6 == 0 {
            let handed: u16 = (0..ranks).map(|_| poisson(rng, hot_writes).min(3)).sum();
            cells.extend(
                (handed > 0).then_some((cell, Tally { writers: ranks.min(handed), handed, further: 0 })),
            );
        } else if let writes @ 1.. = poisson(rng, cold_writes * f64::from(ranks)) {
            cells.push((cell, Tally { writers: writes, handed: writes, further: 0 }));
        }
    }
    let mut sample = Sample::new(salt, level, cells.into_iter());
    sample.binades = MASS_BINADES;
    sample
}

impl Tidewater {
    pub fn new(hosts: usize, seed: u64) -> Tidewater {
        Tidewater::on(Topology::new((0..2048).map(|rank| rank * hosts / 2048)), seed)
    }

    pub fn on(topology: Topology, seed: u64) -> Tidewater {
        let growth = topology.size().div_ceil(RANKS) as u64;
        let (hosts, job) = (topology.hosts(), Job::on(topology, 40_000_000 * growth));
        let mut rng = Rng(seed);
        let start = rng.below(1_988_000_000 * growth);
        let shore = start..start + 12_000_000 * growth;
        let ranks = |host| job.topology.members(Host(host as u32)).len() as u16;
        let samples: Vec<_> =
            (0..hosts).map(|host| sample_of_host(&mut rng, ranks(host), &shore, growth)).collect();
        Tidewater { summary: job.summarise(&samples, seed, true).0, job, shore }
    }

    /// The expected loads of a float sum. A link's are in whole entries, of which a remainder is a fifth.
    pub fn counts(&self, policy: Policy) -> Counts {
        self.counts_within(&self.job.plan(policy, &self.summary), 0..u64::MAX)
    }

    /// Those of some offsets of every block.
    pub fn counts_within(&self, plan: &Plan, within: Range<u64>) -> Counts {
        let Job { topology, layout, .. } = &self.job;
        let (mut counts, others) = (Counts::none(topology), topology.hosts() as f64 - 1.0);
        let ranks = topology.size() as f64 / topology.hosts() as f64;
        let [hot_writes, cold_writes] =
            [HOT_WRITES, COLD_WRITES].map(|it| it / (layout.cells() / CELLS) as f64);
        let writes = cold_writes * ranks;
        let written = -(-writes).exp_m1();
        let remainders = COLD_REMAINDERS * (written - writes * (-writes).exp());
        // By merger: its hot cells, and its others.
        let mut cells = vec![(0.0, 0.0); topology.size()];
        let mut add = |merger: Rank, Range { start, end }: Range<u64>, sign: f64| {
            let hot = end.min(self.shore.end).saturating_sub(start.max(self.shore.start)) as f64 / 6.0;
            cells[merger.index()].0 += sign * hot;
            cells[merger.index()].1 += sign * ((end - start) as f64 - hot);
        };
        let clamp = |owner: Rank, cell: u64| {
            let first = layout.block(owner.index()).start;
            first + (cell - first).clamp(within.start, within.end)
        };
        for (rank, block) in topology.ranks().map(|rank| (rank, layout.block(rank.index()))) {
            add(rank, clamp(rank, block.start)..clamp(rank, block.end), 1.0);
        }
        for mut range in plan.ranges(layout).unwrap() {
            let owner = Rank(layout.owner(range.start).unwrap() as u32);
            (range.start, range.end) = (clamp(owner, range.start), clamp(owner, range.end));
            add(owner, range.start..range.end, -1.0);
            add(range.merger, range.start..range.end, 1.0);
            if topology.host(owner) != topology.host(range.merger) {
                counts.links[topology.host(owner).index()] += (range.end - range.start) as f64;
            }
        }
        for (merger, (hot, cold)) in topology.ranks().zip(cells) {
            // The merger's own host is not merged first. Each rank combines the tile only if that pays.
            let (raw, distinct) = (hot * hot_writes + cold * cold_writes, hot + cold * cold_writes);
            let own = ranks * if raw > 3.0 * distinct { distinct + hot } else { raw };
            counts.ranks[merger.index()] = own + others * (2.0 * hot + cold * (written + remainders));
            counts.links[topology.host(merger).index()] +=
                others * (1.2 * hot + cold * (written + 0.2 * remainders));
        }
        counts
    }
}

#[test]
fn tidewater_is_even_at_full_size_with_small_messages() {
    for hosts in [64, 256, 1000] {
        let mut tidewater = Tidewater::new(hosts, 1);
        let (direct, planned) = (tidewater.counts(Policy::Direct), tidewater.counts(Policy::Adaptive));
        // 1,000 hosts don't divide 2,048 ranks, and one with three ranks may take half as much again.
        let fullest_host = 2048usize.div_ceil(hosts) as f64 * hosts as f64 / 2048.0;
        assert!(planned.link_skew() <= 1.15 * fullest_host, "{hosts}: {}", planned.link_skew());
        assert!(planned.rank_skew() <= 1.25, "{hosts}: {}", planned.rank_skew());
        assert!(planned.traffic() <= 1.01 * direct.traffic());
        assert!(codec::encode(&tidewater.job.plan(Policy::Adaptive, &tidewater.summary)).len() < 20_000);
        tidewater.summary.shrink(2048, 1);
        assert!(codec::encode(&tidewater.summary).len() < 60_000);
    }
}

#[test]
fn an_owner_on_the_shore_keeps_little_more_than_its_share_however_large_its_host() {
    for (hosts, seed) in [64, 128, 256].into_iter().flat_map(|hosts| (1..4).map(move |seed| (hosts, seed))) {
        let skew = Tidewater::new(hosts, seed).counts(Policy::Adaptive).rank_skew();
        assert!(skew <= 1.15, "{hosts} hosts, seed {seed}: {skew}");
    }
}

/// Prints the table of journal/full-size.md.
#[test]
#[ignore = "a report, not a check"]
fn report_tidewater() {
    println!(
        "| hosts | direct: link | merger | adaptive: link, median and worst | merger, median and worst |"
    );
    for hosts in [64, 128, 256, 1024] {
        let rounds: Vec<[f64; 4]> = std::thread::scope(|scope| {
            let round = move |seed| {
                let tidewater = Tidewater::new(hosts, seed);
                let [direct, planned] =
                    [Policy::Direct, Policy::Adaptive].map(|policy| tidewater.counts(policy));
                [direct.link_skew(), direct.rank_skew(), planned.link_skew(), planned.rank_skew()]
            };
            let runs: Vec<_> = (1..=50).map(|seed| scope.spawn(move || round(seed))).collect();
            runs.into_iter().map(|run| run.join().unwrap()).collect()
        });
        let [[a, _], [b, _], link, rank] = [0, 1, 2, 3].map(|nth| {
            let mut figures: Vec<f64> = rounds.iter().map(|round| round[nth]).collect();
            figures.sort_by(f64::total_cmp);
            [figures[figures.len() / 2], figures[figures.len() - 1]]
        });
        println!("| {hosts} | {a:.2} | {b:.2} | {link:.3?} | {rank:.3?} |");
    }
}
