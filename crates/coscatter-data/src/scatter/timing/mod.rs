//! Reports on one host of Tidewater at full size, and the job that they share. They assert nothing about time.

mod counts;
mod loopback;
mod mirror;

use super::*;
use crate::combine::Element;
use crate::flow::budget::Budget;
use crate::flow::message::Header;
use crate::plan::LinkSpeed;
use crate::plan::tests::tidewater::Tidewater;
use coscatter_base::{
    Cells, Durability, HostName, Incarnation, JobConfig, MemberInfo, Op, Policy, Topology, Type, Writes, mix,
};
use coscatter_channel::Payload;
use coscatter_os::cpu::Simd;
use std::time::{Duration, Instant};

const WRITES: u64 = 40_000_000;
/// So many of a storm's land on the shore.
const HOT_PART: f64 = 0.3;
/// Tidewater's links are slow, so everything is merged and encoded.
const CONDITIONS: Conditions = Conditions {
    link_is_fast: false,
    is_known_fast: false,
    window_bytes: 32 << 10,
    can_report: true,
    near_unacked_bytes: 0,
};

/// Its cells have 32 bits if the array allows.
struct Particles(Result<Vec<u32>, Vec<u64>>, Vec<f64>);

impl Input for Particles {
    fn writes(&self) -> Writes<'_> {
        let cells = self.0.as_ref().map_or_else(|wide| Cells::U64(wide), |narrow| Cells::U32(narrow));
        Writes { cells, values: f64::values(&self.1), first_index: 0 }
    }
}

fn particles(Rank(rank): Rank, step: &Tidewater, hot_part: f64) -> Particles {
    let random = |n: u64, salt: u64| mix(n << 8 | u64::from(rank) << 2 | salt);
    let unit = |n, salt| (random(n, salt) >> 11) as f64 / (1u64 << 53) as f64;
    let all = step.job.layout.cells();
    let cells = (0..WRITES).map(|n| match random(n, 1) {
        any if unit(n, 0) < hot_part => step.shore.start + 6 * (any % (all / 1000)),
        any => any % all,
    });
    let cells =
        if all >> 32 == 0 { Ok(cells.map(|cell| cell as u32).collect()) } else { Err(cells.collect()) };
    Particles(cells, (0..WRITES).map(|n| 1025.0 * unit(n, 2) * unit(n, 3)).collect())
}

fn bad_step(hosts: usize, ranks_each: usize) -> Tidewater {
    Tidewater::on(Topology::new((0..hosts * ranks_each).map(|rank| rank / ranks_each)), 1)
}

fn roster(topology: &Topology) -> Arc<Roster> {
    let (size, durability, policy) = (topology.size() as u32, Durability::Bare, Policy::Adaptive);
    let member_info = |rank: Rank| MemberInfo {
        rank,
        incarnation: Incarnation(1),
        address: ([127, 0, 0, 1], 1).into(),
        host: HostName { name: String::new(), machine: topology.host(rank).0.into(), domain: None },
        networks: Vec::new(),
        store: 0,
        job_config: JobConfig { size, budget_bytes: 256 << 20, durability, keep: 2, policy },
    };
    Arc::new(Roster::new(topology.ranks().map(member_info).collect()).unwrap())
}

fn exchange(
    (rank, roster): (Rank, &Arc<Roster>),
    round: Round,
    (layout, input): (&Layout, impl Input + 'static),
    workspace: &mut Workspace,
) -> Exchange {
    let job_config = roster.member_infos()[0].job_config;
    let settings = Settings { rank, job_config, timeout: Duration::MAX, estimates: false, planted: None };
    let spec = Spec::new(layout, Op::Sum, Type::F64, 0, 0);
    let call = ScatterCall { spec, layout: layout.clone(), input: Box::new(input), pattern: None };
    Exchange::new((&settings, roster.clone()), (EpochId::default(), round), (call, false), workspace).unwrap()
}

fn scan(exchange: &mut Exchange, workspace: &mut Workspace, conditions: Conditions) -> SourceReport {
    loop {
        exchange.work(workspace, conditions).unwrap();
        if let Some(report) = exchange.take_source_report() {
            return report;
        }
    }
}

/// Tells the tally that the other hosts have nothing for anybody.
fn silence_the_others(exchange: &mut Exchange, topology: &Topology) {
    let nothing = encode(&Message::Sent { until: exchange.context.sweeps() + 2, counts: Vec::new() }).into();
    for child in
        topology.children(exchange.context.me()).into_iter().filter(|&child| topology.host(child).0 > 0)
    {
        exchange.handle((child, None), &nothing).unwrap();
    }
}

/// The processor time of this thread.
fn thread_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap()
}

fn timed<T>(spent: &mut Duration, work: impl FnOnce() -> T) -> T {
    let (began, result) = (Instant::now(), work());
    *spent += began.elapsed();
    result
}

/// Follows `COSCATTER_SIMD`, as a join would.
fn choose_simd() {
    if let Some(name) = std::env::var("COSCATTER_SIMD").ok().filter(|name| name != "best") {
        let named = Simd::ALL.into_iter().find(|simd| format!("{simd:?}").eq_ignore_ascii_case(&name));
        let simd = named.expect("COSCATTER_SIMD is best, avx512, avx2 or plain");
        simd.force().expect("this processor lacks what COSCATTER_SIMD names");
    }
}
