//! What the first host of Tidewater sends, at full size and in larger jobs.
//!
//! `cargo test --release -p coscatter-data --lib report_counts_at_scale -- --ignored --nocapture`. It needs about 7 GB.
//!
//! One thread takes the host's ranks in turn. There is no network, and the other hosts write nothing and have room for everything.

use super::*;
use crate::flow::credit::Grant;
use std::collections::BTreeSet;

/// Runs the host's part of a step. Gives its ranks' exchanges, and the messages and bytes that left.
fn run_one_host(step: &Tidewater) -> (Vec<Exchange>, usize, usize) {
    let (roster, mut plan) = (roster(&step.job.topology), step.job.plan(Policy::Adaptive, &step.summary));
    (plan.entries, plan.link) = (step.summary.entries() as u64, Some(LinkSpeed::Slow));
    let (job_config, mut all) = (roster.member_infos()[0].job_config, Vec::new());
    for &rank in roster.topology().members(coscatter_base::Host(0)) {
        let pool = Arc::new(Region::anonymous(job_config.staging_bytes()).unwrap());
        let (mut workspace, input) =
            (Workspace::new(pool, Buffers::new(&job_config)), particles(rank, step, HOT_PART));
        let mut exchange = exchange((rank, &roster), Round(1), (&step.job.layout, input), &mut workspace);
        plan.exponents.merge(scan(&mut exchange, &mut workspace, CONDITIONS).exponents);
        all.push((exchange, workspace));
    }
    for (exchange, _) in &mut all {
        exchange.follow(&plan).unwrap();
        silence_the_others(exchange, roster.topology());
    }
    let (mut bytes_sent, mut messages_sent, mut is_busy) = (0, 0, true);
    while std::mem::take(&mut is_busy) {
        for at in 0..all.len() {
            let (exchange, workspace) = &mut all[at];
            let (me, pool) = (exchange.context.me(), workspace.pool.clone());
            is_busy |= exchange.work(workspace, CONDITIONS).unwrap();
            while let Some((to, _, bytes)) = all[at].0.poll(usize::MAX) {
                let body = Topic::read(&bytes).unwrap().1;
                is_busy = true;
                match (all.get_mut(to.index()), Message::read(&body).unwrap().0) {
                    (Some((reader, _)), _) => reader.handle((me, Some(pool.clone())), &body).unwrap(),
                    (None, Message::Ask(_)) => all[at].0.routed.outbox.take_go(to).unwrap(),
                    (None, Message::Data(_)) => {
                        (bytes_sent, messages_sent) = (bytes_sent + bytes.len(), messages_sent + 1);
                        all[at].0.routed.outbox.take_credit(to, Grant::new(Grant::MOST_BYTES, false));
                    }
                    (None, _) => {}
                }
            }
        }
    }
    assert!(all.iter().all(|(it, _)| it.source.is_done() && it.routed.inboxes.bytes() == 0), "it is stuck");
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
            "a host sends {messages} messages of entries, and {:.3} floors; a lap is {} sweeps",
            bytes as f64 / floor,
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
