//! Prints what a write costs one host of Tidewater at full size, and what that host sends in larger jobs.
//!
//! `cargo test --release -p coscatter-data --lib NAME -- --ignored --nocapture`, where the name is `report_cost_of_a_write`
//! or `report_counts_at_scale`. Each needs about 7 GB. `COSCATTER_SIMD=avx2` shows what a host without AVX-512 pays.
//!
//! One thread takes the host's ranks in turn. There is no network, and the other hosts write nothing, so each
//! record that leaves is decoded and merged here in place of one that would come. It asserts nothing about time.

use super::*;
use crate::combine::{Accumulator, Element, Entry, Run};
use crate::flow::accumulators::{self, Accumulators};
use crate::flow::credit::Grant;
use crate::flow::message::{Form, Header, take_record};
use crate::plan::tests::tidewater::Tidewater;
use coscatter_base::{
    Cells, Durability, HostName, Incarnation, JobConfig, MemberInfo, Op, Policy, Topology, Type, Writes, mix,
};
use coscatter_os::cpu::Simd;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

const WRITES: u64 = 40_000_000;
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

fn storm(rank: u32, step: &Tidewater) -> Particles {
    let random = |n: u64, salt: u64| mix(n << 8 | u64::from(rank) << 2 | salt);
    let unit = |n, salt| (random(n, salt) >> 11) as f64 / (1u64 << 53) as f64;
    let all = step.job.layout.cells();
    let cells = (0..WRITES).map(|n| match random(n, 1) {
        any if unit(n, 0) < 0.3 => step.shore.start + 6 * (any % (all / 1000)),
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

fn begin(rank: Rank, roster: &Arc<Roster>, (layout, input): (&Layout, Particles)) -> (Exchange, Workspace) {
    let job_config = roster.member_infos()[0].job_config;
    let settings = Settings { rank, job_config, timeout: Duration::MAX, estimates: false, planted: None };
    let pool = Arc::new(Region::anonymous(job_config.staging_bytes()).unwrap());
    let (mut workspace, layout) = (Workspace::new(pool, Buffers::new(&job_config)), layout.clone());
    let spec = Spec::new(&layout, Op::Sum, Type::F64, 0, 0);
    let (name, deposit) =
        ((EpochId::default(), Round(1)), ScatterCall { spec, layout, input: Box::new(input), pattern: None });
    (Exchange::new((&settings, roster.clone()), name, (deposit, false), &mut workspace).unwrap(), workspace)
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

/// Does the work of the host's mergers on what leaves, which is as much as would come.
struct StandIn {
    table: Accumulator,
    run: Run,
    /// It rounds as many buckets as the next host has.
    finished: BTreeSet<u64>,
    ranks_each: u32,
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
            if to.0 < 2 * self.ranks_each && self.finished.insert(position) {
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

/// Runs the first host's part of a step, and prints its costs. Gives its ranks' exchanges, and the messages and bytes that left.
fn run_one_host(step: &Tidewater) -> (Vec<Exchange>, usize, usize) {
    let (roster, mut plan) = (roster(&step.job.topology), step.job.plan(Policy::Adaptive, &step.summary));
    plan.entries = step.summary.entries() as u64;
    let on_host = roster.topology().members(coscatter_base::Host(0)).len() as u32;
    let inputs: Vec<_> = (0..on_host).map(|rank| storm(rank, step)).collect();
    let [mut scan, mut source, mut aggregator, mut merger] = [Duration::ZERO; 4];
    let before = thread_times();

    let mut all: Vec<_> = (0..)
        .zip(inputs)
        .map(|(rank, input)| begin(Rank(rank), &roster, (&step.job.layout, input)))
        .collect();
    for (exchange, workspace) in &mut all {
        let source_report = timed(&mut scan, || {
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
    let mut stand_in = StandIn {
        table: table.unwrap(),
        run: Run::default(),
        finished: BTreeSet::new(),
        ranks_each: on_host,
        entries: 0,
    };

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
                if to.0 < on_host {
                    let reader = &mut all[to.index()].0;
                    timed(&mut aggregator, || reader.handle((me, Some(pool.clone())), &body).unwrap());
                } else if let (Message::Data(grant), records) = Message::read(&body).unwrap() {
                    (bytes_sent, messages_sent) = (bytes_sent + bytes.len(), messages_sent + 1);
                    let (exchange, answer) = (&mut all[at].0, Grant::new(Grant::MOST_BYTES, false));
                    exchange.routed.outbox.take_grant(&exchange.context, to, answer.in_cycle(grant.cycle()));
                    timed(&mut merger, || stand_in.merge(to, records));
                }
            }
        }
    }
    let after = thread_times();
    assert!(all.iter().all(|(it, _)| it.source.is_done() && it.routed.inboxes.bytes() == 0), "it is stuck");

    let [user, system, scan, source, aggregator, merger] =
        [after[0] - before[0], after[1] - before[1], scan, source, aggregator, merger]
            .map(|time| time.as_secs_f64() * 1e9 / (WRITES * u64::from(on_host)) as f64);
    let Stats { sweeps, passes, .. } = all[0].0.routed.outbox.stats;
    println!("ns a write with {:?}: user {user:.1}, system {system:.1}", Simd::current());
    println!(
        "by the clock: scan {scan:.1}, passes {source:.1}, \
         aggregator {aggregator:.1}, merger {merger:.1}"
    );
    println!(
        "{sweeps} sweeps, {passes} passes, {} MB sent: {} entries in {messages_sent} messages",
        bytes_sent / 1_000_000,
        stand_in.entries
    );
    (all.into_iter().map(|(exchange, _)| exchange).collect(), messages_sent, bytes_sent)
}

/// By host: its connections for entries, for the tree, and for the results and copies of a stored round.
fn connections(Exchange { context, owner: stage, routed, .. }: &mut Exchange) -> Vec<usize> {
    context.settings.job_config.durability = Durability::Stored;
    stage.reroute(context, &mut Outbox::new(context, Vec::new(), routed.outbox.buffers.clone()));
    let (context, stage) = (&*context, &*stage);
    let (topology, mut others) = (context.topology(), BTreeSet::new());
    for owner in topology.ranks() {
        let mergers = context.routes.ranges_of(owner).into_iter().map(|(_, merger)| merger);
        let keepers = [owner].into_iter().chain(topology.partner(owner));
        let results = mergers.flat_map(|merger| {
            keepers.clone().map(move |keeper| [merger, stage.first_hop(context, [owner, merger, keeper])])
        });
        for [from, to] in results.chain(topology.parent(owner).map(|parent| [owner, parent])) {
            let (host, near) = (topology.host(from), topology.aggregator(topology.host(from), to));
            if host != topology.host(to) && topology.gateways(host, to) != [near, to] {
                others.insert([near.min(to), near.max(to)]);
            }
        }
    }
    let for_entries = context.neighbours().iter().map(|&rank| topology.gateway_peers(rank).count()).sum();
    let mut counts = vec![for_entries; topology.hosts()];
    others.iter().flatten().for_each(|&end| counts[topology.host(end).index()] += 1);
    counts
}

#[test]
#[ignore = "a report, not a check"]
fn report_cost_of_a_write() {
    choose_simd();
    run_one_host(&bad_step(256, 8));
}

#[test]
#[ignore = "a report, not a check"]
fn report_counts_at_scale() {
    for (hosts, ranks_each) in [(256, 8), (1024, 2), (2048, 8)] {
        println!("\n{hosts} hosts of {ranks_each} ranks");
        let step = bad_step(hosts, ranks_each);
        let ((mut exchanges, messages, bytes), loads) = (run_one_host(&step), step.counts(Policy::Adaptive));
        let mut connections = connections(&mut exchanges[0]);
        let (context, cells) = (&exchanges[0].context, step.job.layout.cells() as f64);
        let distinct =
            |cells: f64, part: f64| cells * -(-part * (WRITES as usize * ranks_each) as f64 / cells).exp_m1();
        let floor = 8.0 * (distinct(cells / 1000.0, 0.3) + distinct(cells, 0.7)) * (1.0 - 1.0 / hosts as f64);
        connections.sort_unstable();
        println!(
            "a host sends {messages} messages of entries, and {:.3} floors; a window is {} kB, and a lap {} sweeps",
            bytes as f64 / floor,
            context.settings.job_config.credit_bytes(context.peers) / 1000,
            context.budget.lap
        );
        println!(
            "connections: median host {}, most {}; busiest link {:.3}, busiest merger {:.3}",
            connections[hosts / 2],
            connections[hosts - 1],
            loads.link_skew(),
            loads.rank_skew()
        );
    }
}
