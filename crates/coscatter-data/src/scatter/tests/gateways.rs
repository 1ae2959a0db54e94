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
    // So many entries give each connection two turns in a lap, on the schedule.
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

#[test]
fn a_connection_with_several_messages_in_a_lap_sends_them_in_turn_with_the_others() {
    // As many entries as would fill two messages in each sweep.
    let job = Job { cells: 68 << 10, writes: |_| 20_000, ..MANY };
    let mut running = start(job, 68 * 17 * (256 << 10) / 8);
    running.settle(&mut |_, _| {}).unwrap();
    let context = &running.members[0].exchange.context;
    let mut mergers = Vec::from_iter((2..68).map(Rank));
    mergers
        .sort_by_key(|&it| crate::flow::inbox::Turn::of(context, context.routes.tiling.position(it, 0), it));
    assert!(mergers.iter().map(|it| it.0 / 2).eq((1..34).chain(1..34)), "{mergers:?}");
    running.finish();
}

/// A job on the schedule, whose hosts have one rank. Its messages are so long that only two turns can be open.
fn paired() -> Running {
    let job = Job {
        ranks: 20,
        host: |rank| rank,
        writes: |_| 200_000,
        cells: 20 << 17,
        budget_bytes: 64 << 20,
        ..MANY
    };
    start(job, 20 * 200_000)
}

#[test]
fn a_host_runs_no_further_ahead_of_its_partners_than_its_window() {
    let mut running = paired();
    let is_planned = |running: &Running| running.members[0].exchange.is_planned();
    for rank in (0..20).cycle().map(Rank) {
        running.take_turn(rank, &mut |_, _| {}).unwrap();
        if is_planned(&running) {
            break;
        }
    }
    (0..200).for_each(|_| running.take_turn(Rank(0), &mut |_, _| {}).unwrap());
    assert_eq!(running.pairs.len(), 2);
    running.finish();
}

#[test]
fn a_host_whose_link_has_stalled_is_sent_one_turn_and_holds_up_no_entries_between_the_others() {
    let mut running = paired();
    running.stalled = Some(Rank(7));
    running.settle(&mut |_, _| {}).unwrap();
    for exchange in running.members.iter().map(|it| &it.exchange).filter(|it| it.context.me() != Rank(7)) {
        // It has been sent one turn, though its credit covers all.
        assert!(!exchange.is_awaited() && exchange.routed.outbox.stats.credit_stalls == 0);
        assert_eq!(Vec::from_iter(exchange.debtors()), [Rank(7)]);
        assert!(
            exchange.routed.outbox.bytes() < 200_000 / 20 * 8,
            "it holds more than the rest for one host"
        );
    }
    (running.stalled, running.members[7].is_idle) = (None, false);
    running.finish();
}

/// The entries are so many that few turns can be open, and some are handed over before the plan comes.
#[test]
fn no_job_jams_on_the_schedule_whatever_its_hosts_and_links() {
    let shapes: [fn(u32) -> u32; 5] =
        [|rank| rank, |rank| rank / 2, |rank| rank % 18, |rank| rank % 35, |rank| rank.min(18)];
    let writes: [fn(u32) -> u64; 4] =
        [|_| 60_000, |_| 25_000, |rank| [0, 5, 90_000][rank as usize % 3], |rank| 3000 * u64::from(rank)];
    for seed in 0..20 {
        let pick = |salt: u64, bound: u64| (coscatter_base::mix(seed * 77 + salt) % bound) as usize;
        let (ranks, any) = ([19, 36, 29, 50, 26][pick(0, 5)], any_job(seed));
        let job = Job {
            ranks,
            host: shapes[pick(0, 5)],
            writes: writes[pick(1, 4)],
            cells: [2_000_000, 300_000, 1 << 34][pick(2, 3)],
            budget_bytes: [1, 2, 8, 64][pick(3, 4)] << 20,
            aim: [USUAL.aim, any.aim][pick(4, 2)],
            binades: 0,
            link: [Link::Slow, Link::Slow, Link::Changing][pick(5, 3)],
            ..any
        };
        start(job, [u64::from(ranks) * 200_000, 1 << 27, 1 << 50][pick(6, 3)]).finish();
    }
}
