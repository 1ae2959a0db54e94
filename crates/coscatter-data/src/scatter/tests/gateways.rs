//! Jobs of so many hosts that the ranks of each share their connections.

use super::USUAL;
use super::harness::{Job, Link, Running};
use super::lagging::any_job;
use crate::flow::message::Message;
use crate::plan::Plan;
use bytes::Bytes;
use coscatter_base::{Durability, HotRange, Rank};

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
    // Only a guess can turn.
    (running.stalled, running.plan.link) = (Some(Rank(1)), None);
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
    // So many entries make each sweep a lap.
    for seed in 24..40 {
        start(
            Job { ranks: 66, host: |rank| rank % 33, writes: writes[seed as usize % 2], ..any_job(seed) },
            1 << 50,
        )
        .finish();
    }
}

#[test]
fn a_merger_that_all_hosts_flood_keeps_to_its_windows_and_so_do_its_gateways() {
    for link in [Link::Fast, Link::Slow] {
        // Wide values leave room for one open sweep, which the stalled rank holds back.
        let aim = |_, random| random % (1 << 17);
        let job = Job { aim, binades: 2000, budget_bytes: 2 << 20, writes: |_| 5000, link, ..MANY };
        let mut running = job.start();
        running.stalled = Some(Rank(3));
        running.settle(&mut |_, _| {}).unwrap();
        let [hot, gateway] = [0, 1].map(|at| &running.members[at].exchange);
        let credit = hot.context.peers * hot.context.credit_bytes();
        let waiting = hot.routed.merger.bytes() - hot.routed.merger.table_bytes();
        assert!(waiting <= credit + hot.context.forwarding_bytes(), "{waiting} bytes");
        let held = gateway.routed.forwarder.bytes();
        if let Link::Fast = link {
            assert!((credit / 4..=credit).contains(&held), "{held} of {credit} bytes");
            assert!(gateway.debtors().any(|rank| rank == Rank(0)));
        } else {
            // What its merger could not take at once has not been admitted.
            assert!(
                held <= credit && gateway.routed.outbox.admission.wanted_until().is_some(),
                "{held} bytes"
            );
        }
        (running.stalled, running.members[3].is_idle) = (None, false);
        running.finish();
    }
}

/// Runs a stored job in which each merger takes one of so many parts of an owner's block. Gives the far ranks that those send results to.
fn receivers_of_moved_results(
    budget_bytes: u64,
    parts: u64,
    moves: &[(usize, u64, u32)],
) -> Vec<(Rank, Rank)> {
    let job = Job { durability: Durability::Stored, writes: |_| 3000, budget_bytes, ..MANY };
    let range = |&(owner, nth, merger): &(usize, u64, u32)| {
        let (first, cells) = (job.layout().block(owner).start, job.layout().largest_block() / parts);
        HotRange { start: first + nth * cells, end: first + (nth + 1) * cells, merger: Rank(merger) }
    };
    let mut running = job.start();
    running.plan = Plan::listing(&Vec::from_iter(moves.iter().map(range)));
    running.settle(&mut |_, _| {}).unwrap();
    let topology = running.members[0].exchange.context.topology();
    let pairs = running.result_pairs.iter().copied().filter(|&(from, to)| topology.partner(from) != Some(to));
    let pairs = pairs.collect();
    running.finish();
    pairs
}

#[test]
fn the_results_for_a_hot_owner_and_its_partner_take_the_connections_of_the_entries() {
    let moves = Vec::from_iter((0..16).map(|nth| (0, nth, 4 + nth as u32)));
    let pairs = receivers_of_moved_results(16 << 20, 16, &moves);
    let topology = coscatter_base::Topology::new((0..68).map(MANY.host));
    assert_eq!(pairs.len(), 2 * moves.len());
    assert!(pairs.iter().all(|&(from, to)| topology.gateways(topology.host(from), to)[1] == to), "{pairs:?}");
}

#[test]
fn results_that_a_far_end_could_not_hold_for_a_stopped_keeper_go_straight_to_that() {
    // Rank 0 keeps both blocks, and rank 1 is the far end for the hosts of both mergers.
    let to_host_0 = |moves: &[_]| {
        let pairs = receivers_of_moved_results(2 << 20, 1, moves);
        Vec::from_iter(pairs.into_iter().map(|(_, to)| to.0).filter(|&to| to < 2))
    };
    assert_eq!(to_host_0(&[(0, 0, 2)]), [1]);
    assert_eq!(to_host_0(&[(0, 0, 2), (46, 0, 6)]), [0, 0]);
}
