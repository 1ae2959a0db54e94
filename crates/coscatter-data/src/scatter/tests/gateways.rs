//! Jobs of so many hosts that the ranks of each share their connections.

use super::USUAL;
use super::harness::{Job, Link, Running};
use super::lagging::any_job;
use crate::flow::message::Message;
use bytes::Bytes;
use coscatter_base::Rank;

const MANY: Job =
    Job { ranks: 68, writes: |_| 20_000, cells: 68 << 17, budget_bytes: 16 << 20, link: Link::Slow, ..USUAL };

/// Its plan tells of so many entries, which decides how long its laps are.
fn start(job: Job, entries: u64) -> Running {
    let mut running = job.start();
    running.plan.entries = entries;
    running
}

#[test]
fn bulk_takes_one_connection_for_each_pair_of_hosts_and_one_message_for_each_lap() {
    let job = Job { writes: |_| 100_000, ..MANY };
    let mut running = start(job, 68 * 100_000);
    running.settle(&mut |_, _| {}).unwrap();
    let context = &running.members[0].exchange.context;
    let laps = (0..context.sweeps()).filter(|&sweep| context.lap(sweep).start == sweep).count();
    assert!(4 * laps <= context.sweeps() as usize, "{laps} laps");
    assert_eq!(running.pairs.len(), 34 * 33);
    // A pass may end within a lap.
    let (messages, passes) = (running.messages_of_entries, running.finish().0[0].passes as usize);
    assert!(
        messages <= 34 * 33 * (laps + passes - 1),
        "{messages} messages in {laps} laps and {passes} passes"
    );
}

#[test]
fn credit_has_no_message_of_its_own_while_no_window_is_half_full() {
    let (mut running, mut count) = (start(MANY, 68 * 20_000), 0);
    let mut look = |_: &mut Running, message: &mut Bytes| {
        count += usize::from(matches!(Message::read(message), Ok((Message::Credit(_), _))));
    };
    running.settle(&mut look).unwrap();
    running.finish();
    assert_eq!(count, 0);
}

#[test]
fn a_message_that_was_made_for_a_slow_link_leaves_though_the_link_has_turned_fast() {
    let writes = |rank| if rank == 1 { 300_000 } else { 1000 };
    let aim = |position, random| (u64::from(position < 1000) << 20) + random % (1 << 20);
    let job =
        Job { ranks: 10, host: |rank| rank, writes, aim, cells: 10 << 20, budget_bytes: 256 << 20, ..MANY };
    let mut running = job.start();
    running.stalled = Some(Rank(1));
    running.settle(&mut |_, _| {}).unwrap();
    (running.job.link, running.stalled, running.members[1].is_idle) = (Link::Fast, None, false);
    running.finish();
}

#[test]
fn no_job_jams_that_forwards_or_has_long_laps_whoever_lags() {
    for seed in 0..120 {
        start(any_job(seed), 1).finish();
    }
    let writes: [fn(u32) -> u64; 2] = [|_| 2000, |rank| [0, 5, 3000, 0, 12_000][rank as usize % 5]];
    for seed in 0..24 {
        let (ranks, writes) = (66 + seed as u32 % 3 * 4, writes[seed as usize / 2 % 2]);
        start(Job { ranks, host: |rank| rank % 33, writes, ..any_job(seed) }, seed % 2).finish();
    }
}

#[test]
fn a_merger_that_all_hosts_flood_keeps_to_its_windows_and_so_do_its_gateways() {
    // Wide values leave room for one open sweep, which the stalled rank holds back.
    let job = Job {
        aim: |_, random| random % (1 << 17),
        binades: 2000,
        budget_bytes: 2 << 20,
        writes: |_| 5000,
        ..MANY
    };
    let mut running = job.start();
    running.stalled = Some(Rank(3));
    running.settle(&mut |_, _| {}).unwrap();
    let [hot, gateway] = [0, 1].map(|at| &running.members[at].exchange);
    let credit = hot.context.peers * job.job_config().credit_bytes(hot.context.peers);
    let waiting = hot.routed.merger.bytes() - hot.routed.merger.table_bytes();
    assert!(waiting <= credit + hot.context.forwarding_bytes(), "{waiting} bytes");
    let held = gateway.routed.forwarder.bytes();
    assert!((credit / 4..=credit).contains(&held), "{held} of {credit} bytes");
    assert!(gateway.debtors().any(|rank| rank == Rank(0)));
    (running.stalled, running.members[3].is_idle) = (None, false);
    running.finish();
}
