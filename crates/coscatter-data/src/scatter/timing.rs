//! Prints what a write costs one host of Tidewater at full size. It asserts nothing about time. See bench/README.md.
//!
//! One thread takes the host's ranks in turn. There is no network, and the other 255 hosts write nothing, so each
//! record that leaves is decoded and merged here in place of one that would come.

use super::*;
use crate::combine::{Accumulator, Element, Entry, Run};
use crate::flow::accumulators::{self, Accumulators};
use crate::flow::credit::Grant;
use crate::flow::message::{Form, Header, take_record};
use coscatter_base::{
    Cells, Durability, HostName, Incarnation, JobConfig, MemberInfo, Op, Policy, Topology, Type, Writes, mix,
};
use coscatter_os::cpu::Simd;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

const RANKS: u32 = 2048;
const ON_HOST: u32 = 8;
const WRITES: u64 = 40_000_000;
const CELLS: u64 = 2_000_000_000;
const JOB_CONFIG: JobConfig = JobConfig {
    size: RANKS,
    budget_bytes: 256 << 20,
    durability: Durability::Bare,
    keep: 2,
    policy: Policy::Adaptive,
};
/// Tidewater's links are slow, so everything is merged and encoded.
const CONDITIONS: Conditions = Conditions {
    link_is_fast: false,
    is_known_fast: false,
    window_bytes: 32 << 10,
    can_report: true,
    near_unacked_bytes: 0,
};

struct Particles(Vec<u32>, Vec<f64>);

impl Input for Particles {
    fn writes(&self) -> Writes<'_> {
        Writes { cells: Cells::U32(&self.0), values: f64::values(&self.1), first_index: 0 }
    }
}

fn storm(rank: u32, shore: u64) -> Particles {
    let random = |n: u64, salt: u64| mix(n << 8 | u64::from(rank) << 2 | salt);
    let unit = |n, salt| (random(n, salt) >> 11) as f64 / (1u64 << 53) as f64;
    let cell = |n| match random(n, 1) {
        any if unit(n, 0) < 0.3 => shore + 6 * (any % (CELLS / 1000)),
        any => any % CELLS,
    };
    let masses = (0..WRITES).map(|n| 1025.0 * unit(n, 2) * unit(n, 3));
    Particles((0..WRITES).map(|n| cell(n) as u32).collect(), masses.collect())
}

fn roster() -> Arc<Roster> {
    let member_info = |rank: u32| MemberInfo {
        rank: Rank(rank),
        incarnation: Incarnation(1),
        address: ([127, 0, 0, 1], 1).into(),
        host: HostName { name: String::new(), machine: (rank / ON_HOST).into(), domain: None },
        networks: Vec::new(),
        store: 0,
        job_config: JOB_CONFIG,
    };
    Arc::new(Roster::new((0..RANKS).map(member_info).collect()).unwrap())
}

fn begin(rank: Rank, roster: &Arc<Roster>, input: Particles) -> (Exchange, Workspace) {
    let settings =
        Settings { rank, job_config: JOB_CONFIG, timeout: Duration::MAX, estimates: false, planted: None };
    let pool = Arc::new(Region::anonymous(JOB_CONFIG.staging_bytes()).unwrap());
    let (mut workspace, layout) =
        (Workspace::new(pool, Buffers::new(&JOB_CONFIG)), Layout::blocks(CELLS, RANKS as usize));
    let spec = Spec::new(&layout, Op::Sum, Type::F64, 0, 0);
    let (name, deposit) =
        ((EpochId::default(), Round(1)), ScatterCall { spec, layout, input: Box::new(input), pattern: None });
    (Exchange::new((&settings, roster.clone()), name, (deposit, false), &mut workspace).unwrap(), workspace)
}

/// Tells the tally that the other hosts have nothing for anybody.
fn silence_the_others(exchange: &mut Exchange, topology: &Topology) {
    let nothing = encode(&Message::Sent { until: exchange.context.sweeps() + 2, counts: Vec::new() }).into();
    for child in topology.children(exchange.context.me()).into_iter().filter(|child| child.0 >= ON_HOST) {
        exchange.handle((child, None), &nothing).unwrap();
    }
}

/// Does the work of the host's mergers on what leaves, which is as much as would come.
struct StandIn {
    table: Accumulator,
    run: Run,
    /// It rounds as many buckets as the next host has.
    finished: BTreeSet<u64>,
    entries: u64,
}

impl StandIn {
    fn merge(&mut self, to: Rank, mut records: Bytes) {
        while !records.is_empty() {
            let (Header { position, form, .. }, data, _) = take_record(&mut records).unwrap();
            match form {
                Form::Raw | Form::TaggedRaw => {
                    self.table.add(bytemuck::cast_slice(&data)).unwrap();
                    self.entries += (data.len() / size_of::<Entry>()) as u64;
                }
                Form::Run | Form::TaggedRun => {
                    self.run.decode(Type::F64, &data).unwrap();
                    self.table.add_run(&self.run).unwrap();
                    self.entries += self.run.entries() as u64;
                }
            }
            if to.0 < 2 * ON_HOST && self.finished.insert(position) {
                self.table.finish(&mut self.run);
            }
        }
    }
}

/// The time that this thread has spent in user mode and in the kernel.
fn thread_times() -> [Duration; 2] {
    let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
    let fields: Vec<_> = stat.rsplit(") ").next().unwrap().split(' ').collect();
    let tick = Duration::from_secs(1) / rustix::param::clock_ticks_per_second() as u32;
    [11, 12].map(|at| tick * fields[at].parse::<u32>().unwrap())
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

#[test]
#[ignore = "a report, not a check"]
fn report_cost_of_a_write() {
    choose_simd();
    let (roster, (mut plan, shore)) =
        (roster(), crate::plan::tests::tidewater_plan((RANKS / ON_HOST) as usize));
    let inputs: Vec<_> = (0..ON_HOST).map(|rank| storm(rank, shore.start)).collect();
    let [mut first_pass, mut source, mut aggregator, mut merger] = [Duration::ZERO; 4];
    let before = thread_times();

    let mut all: Vec<_> = (0..).zip(inputs).map(|(rank, input)| begin(Rank(rank), &roster, input)).collect();
    for (exchange, workspace) in &mut all {
        let source_report = timed(&mut first_pass, || {
            loop {
                exchange.work(workspace, CONDITIONS).unwrap();
                if let Some(source_report) = exchange.take_source_report() {
                    break source_report;
                }
            }
        });
        plan.exponents.merge(source_report.exponents);
    }
    for (exchange, _) in &mut all {
        exchange.follow(&plan).unwrap();
        silence_the_others(exchange, roster.topology());
    }
    let (context, address_bytes) = (&all[0].0.context, encode(&all[0].0.topic()).len());
    let table =
        Accumulators::default().take(context, context.routes.tiling.slots(), accumulators::Use::Merging);
    let mut stand_in =
        StandIn { table: table.unwrap(), run: Run::default(), finished: BTreeSet::new(), entries: 0 };

    let (mut bytes_sent, mut messages_sent, mut is_busy) = (0, 0, true);
    while std::mem::take(&mut is_busy) {
        for at in 0..all.len() {
            let (exchange, workspace) = &mut all[at];
            let (me, pool) = (exchange.context.me(), workspace.pool.clone());
            // The source goes on until it waits for pages, so that what follows is the other stages' time.
            let Routed { outbox, tally, .. } = &mut exchange.routed;
            while timed(&mut source, || {
                exchange
                    .source
                    .work(&exchange.context, (outbox, tally, &mut workspace.accumulators), false)
                    .unwrap()
            }) {}
            is_busy |= timed(&mut aggregator, || exchange.work(workspace, CONDITIONS).unwrap());
            while let Some((to, _, bytes)) = all[at].0.poll(usize::MAX) {
                let body = bytes.slice(address_bytes..);
                is_busy = true;
                if to.0 < ON_HOST {
                    let reader = &mut all[to.index()].0;
                    timed(&mut aggregator, || reader.handle((me, Some(pool.clone())), &body).unwrap());
                } else if let (Message::Data(_), records) = Message::read(&body).unwrap() {
                    (bytes_sent, messages_sent) = (bytes_sent + bytes.len(), messages_sent + 1);
                    all[at].0.routed.outbox.take_credit(to, Grant::new(1 << 30, false));
                    timed(&mut merger, || stand_in.merge(to, records));
                }
            }
        }
    }
    let after = thread_times();
    assert!(all.iter().all(|(it, _)| it.source.is_done() && it.routed.inboxes.bytes() == 0), "it is stuck");

    let [user, system, first_pass, source, aggregator, merger] =
        [after[0] - before[0], after[1] - before[1], first_pass, source, aggregator, merger]
            .map(|time| time.as_secs_f64() * 1e9 / (WRITES * u64::from(ON_HOST)) as f64);
    let Stats { sweeps, passes, .. } = all[0].0.routed.outbox.stats;
    println!("ns a write with {:?}: user {user:.1}, system {system:.1}", Simd::current());
    println!(
        "by the clock: first pass {first_pass:.1}, rest of the source {source:.1}, \
         aggregator {aggregator:.1}, merger {merger:.1}"
    );
    println!(
        "{sweeps} sweeps, {passes} passes, {} MB sent: {} entries in {messages_sent} messages",
        bytes_sent / 1_000_000,
        stand_in.entries
    );
}
