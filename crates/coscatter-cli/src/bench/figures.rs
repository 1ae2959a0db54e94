//! What the benchmark reports. These types are its JSON, which `help/bench.txt` describes.

use super::args::Args;
use super::check::Verdict;
use super::step::{Counts, RankReport, Reports, STAGES};
use super::workload::{Operation, Workload};
use crate::units::median;
use coscatter::observe::{Finish, Straggler};
use coscatter::{Durability, Policy, World};
use serde::Serialize;
use std::collections::BTreeMap;
use std::time::SystemTime;

/// One line of output.
#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "kebab-case")]
pub enum Record<'a> {
    Setup(&'a Setup),
    /// The clock of a step has started.
    Begin {
        step: u32,
        unix: f64,
    },
    Step(&'a Step),
    Failure {
        step: u32,
        unix: f64,
        error: String,
    },
    Recovery(&'a Recovery),
    ReadBack {
        same: bool,
        #[serde(flatten)]
        of: &'a ReadBack,
    },
    Summary(&'a Summary),
}

#[derive(Serialize)]
pub struct Setup {
    pub workload: Workload,
    pub op: Operation,
    pub ranks: usize,
    pub hosts: usize,
    pub writes: u64,
    pub cells: u64,
    pub index_bits: u32,
    pub seed: u64,
    pub link_mbit: Option<u64>,
    pub policy: Policy,
    pub durability: Durability,
    pub budget_bytes: u64,
    /// The floor watches one in this many cells.
    pub floor_stride: u64,
    pub full_reference: bool,
}

#[derive(Serialize)]
pub struct Step {
    pub step: u32,
    pub warmup: bool,
    pub seconds: f64,
    pub floor_bytes: u64,
    pub floor_seconds: Option<f64>,
    pub x_floor: Option<f64>,
    pub links: Links,
    /// Whether the plan judged them to be fast.
    pub took_fast_way: bool,
    /// None if no entries went between hosts, like `last_host`.
    pub first_sent: Option<FirstSent>,
    pub last_host: Option<Straggler>,
    /// The most entries that a rank merged, over its share by weight.
    pub merger_skew: Option<f64>,
    /// The hosts that were given less to merge, with their weights.
    pub weights: BTreeMap<usize, f64>,
    /// The part of the bytes between hosts that was for sampling and planning.
    pub plan_share: Option<f64>,
    /// The most of any rank, like `commit_messages` and `passes`.
    pub plan_messages: u64,
    pub commit_messages: u64,
    pub passes: u64,
    /// Those of all ranks, like `resends` and `detours`.
    pub credit_stalls: u64,
    pub resends: u64,
    pub detours: u64,
    pub stages: BTreeMap<&'static str, StageSeconds>,
    pub memory: Memory,
    pub with_views: WithViews,
    /// The fresh pages that the timed round touched, on the rank with the most and on the mean one.
    pub page_faults: PageFaults,
    /// The part of a core that the memory meter took on the mean rank.
    pub meter_share: f64,
    pub checked_cells: u64,
    pub wrong_cells: u64,
    pub fingerprint: Verdict,
    pub digest: String,
}

#[derive(Serialize)]
pub struct Links {
    /// The busier direction of the busiest host's link.
    pub busiest_bytes: u64,
    pub mean_bytes: u64,
    pub skew: Option<f64>,
    /// The most that a host received, over the mean.
    pub received_skew: Option<f64>,
}

/// The seconds from the call until a host first sent entries, of the hosts that sent any.
#[derive(Clone, Copy, Serialize)]
pub struct FirstSent {
    pub median: f64,
    pub last: f64,
}

#[derive(Clone, Copy, Serialize)]
pub struct StageSeconds {
    pub mean: f64,
    pub max: f64,
}

/// The memory of the rank that came nearest to its bound.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Memory {
    pub rank: usize,
    pub peak_bytes: u64,
    pub bound_bytes: u64,
    pub resident_bytes: u64,
    pub shared_bytes: u64,
    pub socket_bytes: u64,
}

/// The ranks' peak resident sizes less the benchmark's buffers. A page of a pool counts in every rank that has read it.
#[derive(Serialize)]
pub struct WithViews {
    pub most_bytes: u64,
    /// The sum over the ranks of the fullest host.
    pub host_bytes: u64,
}

#[derive(Serialize)]
pub struct PageFaults {
    pub most: u64,
    pub mean: f64,
}

#[derive(Serialize)]
pub struct Recovery {
    pub step: u32,
    /// How many ranks heard of the failure. The others were restarted.
    pub survivors: usize,
    /// From the start of the latest timed round, until the last survivor had heard.
    pub seconds_to_refusal: f64,
    /// From the first refusal.
    pub seconds_to_next_commit: f64,
    pub first_refusal_unix: f64,
    pub last_refusal_unix: f64,
    pub next_commit_unix: f64,
}

/// A committed round, opened again after a failure.
#[derive(Serialize)]
pub struct ReadBack {
    pub step: u32,
    pub round: u64,
    pub digest: String,
    /// The digest of that step when it was checked.
    pub expected: Option<String>,
    pub lost_blocks: u64,
}

/// Skews and shares are the worst of the timed steps. Memory and the checks cover the warm-up too.
#[derive(Serialize)]
pub struct Summary {
    pub steps: usize,
    pub median_seconds: Option<f64>,
    pub worst_seconds: Option<f64>,
    pub floor_seconds: Option<f64>,
    pub x_floor: Option<f64>,
    pub stage_seconds: BTreeMap<&'static str, Option<f64>>,
    /// The medians of the timed steps.
    pub first_sent: Option<FirstSent>,
    /// That of the slowest timed step.
    pub last_host: Option<Straggler>,
    pub link_skew: Option<f64>,
    pub merger_skew: Option<f64>,
    pub plan_share: Option<f64>,
    pub memory: Memory,
    pub failed_rounds: u64,
    /// The blocks that a read-back found on no disk.
    pub lost_blocks: u64,
    pub wrong_cells: u64,
    pub correct: bool,
}

pub fn unix_now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

/// As text, because many readers of JSON round large integers.
pub fn whole_digest(blocks: impl Iterator<Item = u64>) -> String {
    format!("{:016x}", blocks.fold(0, u64::wrapping_add))
}

fn ratio(part: f64, whole: f64) -> Option<f64> {
    (whole > 0.0).then(|| part / whole)
}

fn merger_skew(ranks: &[RankReport]) -> Option<f64> {
    let each = || ranks.iter().map(|rank| (rank.counts.entries_merged as f64, rank.counts.weight));
    let (merged, weights) = each().fold((0.0, 0.0), |sum, (merged, weight)| (sum.0 + merged, sum.1 + weight));
    ratio(each().map(|(merged, weight)| merged / weight).fold(0.0, f64::max), merged / weights)
}

fn last_host(world: &World, ranks: &[RankReport]) -> Option<Straggler> {
    let mut hosts = vec![Finish::default(); world.hosts()];
    for (rank, report) in ranks.iter().enumerate() {
        hosts[world.host_of(rank)?].add(report.finish);
    }
    Straggler::among(&hosts)
}

impl FirstSent {
    fn new(world: &World, ranks: &[RankReport]) -> Option<FirstSent> {
        let mut hosts = BTreeMap::new();
        for (rank, report) in ranks.iter().enumerate().filter(|(_, it)| it.first_sent_seconds > 0.0) {
            let first = hosts.entry(world.host_of(rank)).or_insert(f64::INFINITY);
            *first = report.first_sent_seconds.min(*first);
        }
        Some(FirstSent {
            median: median(hosts.values().copied())?,
            last: hosts.into_values().fold(0.0, f64::max),
        })
    }
}

/// A count for each rank or host.
struct Loads(Vec<u64>);

impl Loads {
    fn of_hosts(world: &World, ranks: &[RankReport], count: fn(&RankReport) -> u64) -> Loads {
        let mut hosts = vec![0; world.hosts()];
        for (rank, report) in ranks.iter().enumerate() {
            hosts[world.host_of(rank).unwrap_or(0)] += count(report);
        }
        Loads(hosts)
    }

    fn most(&self) -> u64 {
        self.0.iter().copied().max().unwrap_or(0)
    }

    fn total(&self) -> u64 {
        self.0.iter().sum()
    }

    fn mean(&self) -> f64 {
        self.total() as f64 / self.0.len() as f64
    }

    fn skew(&self) -> Option<f64> {
        ratio(self.most() as f64, self.mean())
    }
}

impl Step {
    pub fn new(args: &Args, world: &World, step: u32, Reports { ranks, fingerprint }: Reports) -> Step {
        let counts =
            |count: fn(&Counts) -> u64| Loads(ranks.iter().map(|rank| count(&rank.counts)).collect());
        let seconds = ranks.iter().map(|rank| rank.seconds).fold(0.0, f64::max);
        let floor_bytes = 8 * Loads::of_hosts(world, &ranks, |rank| rank.floor_cells).most();
        let floor_seconds = args.link_mbit.map(|mbit| floor_bytes as f64 * 8e-6 / mbit as f64);
        let page_faults = Loads(ranks.iter().map(|rank| rank.page_faults).collect());
        let stage = |at: usize| {
            let times = ranks.iter().map(|rank| rank.stage_seconds[at]);
            StageSeconds {
                mean: times.clone().sum::<f64>() / ranks.len() as f64,
                max: times.fold(0.0, f64::max),
            }
        };
        Step {
            step,
            warmup: step < args.warmup,
            seconds,
            floor_bytes,
            floor_seconds,
            x_floor: floor_seconds.and_then(|floor| ratio(seconds, floor)),
            links: Links::new(world, &ranks),
            took_fast_way: counts(|counts| counts.took_fast_way).most() > 0,
            first_sent: FirstSent::new(world, &ranks),
            last_host: last_host(world, &ranks),
            merger_skew: merger_skew(&ranks),
            weights: (0..)
                .zip(&ranks)
                .filter(|(_, it)| it.counts.weight < 1.0)
                .filter_map(|(rank, it)| Some((world.host_of(rank)?, it.counts.weight)))
                .collect(),
            plan_share: ratio(
                counts(|c| c.plan_bytes).total() as f64,
                counts(|c| c.bytes_sent).total() as f64,
            ),
            plan_messages: counts(|counts| counts.plan_messages).most(),
            commit_messages: counts(|counts| counts.commit_messages).most(),
            passes: counts(|counts| counts.passes).most(),
            credit_stalls: counts(|counts| counts.credit_stalls).total(),
            resends: counts(|counts| counts.resends).total(),
            detours: counts(|counts| counts.detours).total(),
            stages: STAGES.into_iter().zip((0..).map(stage)).collect(),
            memory: Memory::fullest(ranks.iter().enumerate().map(Memory::new)),
            with_views: WithViews {
                most_bytes: ranks.iter().map(|rank| rank.peak.with_views_bytes).max().unwrap_or(0),
                host_bytes: Loads::of_hosts(world, &ranks, |rank| rank.peak.with_views_bytes).most(),
            },
            page_faults: PageFaults { most: page_faults.most(), mean: page_faults.mean() },
            meter_share: ranks.iter().map(|rank| rank.peak.meter_share).sum::<f64>() / ranks.len() as f64,
            checked_cells: ranks.iter().map(|rank| rank.checked_cells).sum(),
            wrong_cells: ranks.iter().map(|rank| rank.wrong_cells).sum(),
            fingerprint,
            digest: whole_digest(ranks.iter().map(|rank| rank.digest)),
        }
    }

    pub fn is_correct(&self) -> bool {
        self.wrong_cells == 0 && self.fingerprint != Verdict::Wrong
    }
}

impl Links {
    fn new(world: &World, ranks: &[RankReport]) -> Links {
        let sent = Loads::of_hosts(world, ranks, |rank| rank.counts.bytes_sent);
        let received = Loads::of_hosts(world, ranks, |rank| rank.counts.bytes_received);
        let busiest_bytes = sent.most().max(received.most());
        let skew = ratio(busiest_bytes as f64, sent.mean());
        Links { busiest_bytes, mean_bytes: sent.mean() as u64, skew, received_skew: received.skew() }
    }
}

impl Memory {
    fn new((rank, report): (usize, &RankReport)) -> Memory {
        let super::memory::Peak { resident_bytes, shared_bytes, socket_bytes, .. } = report.peak;
        let (peak_bytes, bound_bytes) = (resident_bytes + socket_bytes, report.memory_bound_bytes);
        Memory { rank, peak_bytes, bound_bytes, resident_bytes, shared_bytes, socket_bytes }
    }

    fn fullest(all: impl Iterator<Item = Memory>) -> Memory {
        let fullness = |memory: &Memory| memory.peak_bytes as f64 / memory.bound_bytes as f64;
        all.max_by(|a, b| fullness(a).total_cmp(&fullness(b))).unwrap_or_default()
    }
}

impl Summary {
    pub fn new(steps: &[Step], failed_rounds: u64, lost_blocks: u64, correct: bool) -> Summary {
        let timed = || steps.iter().filter(|step| !step.warmup);
        let worst = |figure: fn(&Step) -> Option<f64>| timed().filter_map(figure).reduce(f64::max);
        let median_seconds = median(timed().map(|step| step.seconds));
        let floor_seconds = median(timed().filter_map(|step| step.floor_seconds));
        let first_sent =
            |of: fn(FirstSent) -> f64| median(timed().filter_map(|step| step.first_sent).map(of));
        let first_sent = first_sent(|it| it.median).zip(first_sent(|it| it.last));
        Summary {
            steps: timed().count(),
            median_seconds,
            worst_seconds: timed().map(|step| step.seconds).reduce(f64::max),
            floor_seconds,
            x_floor: median_seconds.zip(floor_seconds).and_then(|(seconds, floor)| ratio(seconds, floor)),
            stage_seconds: STAGES
                .map(|name| (name, median(timed().map(|step| step.stages[name].mean))))
                .into(),
            first_sent: first_sent.map(|(median, last)| FirstSent { median, last }),
            last_host: timed().max_by(|a, b| a.seconds.total_cmp(&b.seconds)).and_then(|step| step.last_host),
            link_skew: worst(|step| step.links.skew),
            merger_skew: worst(|step| step.merger_skew),
            plan_share: worst(|step| step.plan_share),
            memory: Memory::fullest(steps.iter().map(|step| step.memory)),
            failed_rounds,
            lost_blocks,
            wrong_cells: steps.iter().map(|step| step.wrong_cells).sum(),
            correct,
        }
    }
}
