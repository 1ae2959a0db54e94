//! Many hosts on slow links: each serves the others in turn, with long messages that their receivers admit.

use super::USUAL;
use super::harness::{Job, Link, Running};
use super::lagging::any_job;
use super::passes::Fickle;
use crate::ExchangeError;
use crate::flow::message::Message;
use crate::plan::Plan;
use bytes::Bytes;
use coscatter_base::{BadInput, HotRange, Rank, mix};
use std::cell::Cell;

/// A pair's entries are several times its credit, and fit one ask.
const LONG: Job = Job {
    ranks: 20,
    host: |rank| rank,
    writes: |_| 150_000,
    cells: 20 << 15,
    budget_bytes: 16 << 20,
    link: Link::Slow,
    ..USUAL
};

/// The first two ranks have two and a half pools of writes, for so many hosts that their passes take those in turn.
const ROTATING: Job = Job {
    ranks: 50,
    writes: |rank| if rank < 2 { 500_000 } else { 0 },
    cells: 50 << 13,
    budget_bytes: 4 << 20,
    ..LONG
};

/// Its plan expects so few entries that the round has one lap.
fn start(job: Job) -> Running {
    let mut running = job.start();
    running.plan.entries = 1;
    running
}

/// Settles a job, and counts its asks, and its messages about credit.
fn count_asks_and_credit(running: &mut Running) -> [usize; 2] {
    let mut counts = [0; 2];
    let mut look = |_: &mut Running, message: &mut Bytes| match Message::read(message).unwrap().0 {
        Message::Ask(_) => counts[0] += 1,
        Message::Credit(_) => counts[1] += 1,
        _ => {}
    };
    running.settle(&mut look).unwrap();
    counts
}

#[test]
fn a_pair_of_hosts_trades_one_ask_and_no_credit() {
    let mut running = start(LONG);
    assert_eq!(count_asks_and_credit(&mut running), [20 * 19, 0]);
    assert!(running.messages_of_entries <= 2 * 20 * 19, "{} messages", running.messages_of_entries);
    running.finish();
}

#[test]
fn short_messages_leave_unasked() {
    let mut running = start(Job { writes: |_| 10_000, ..LONG });
    assert_eq!(count_asks_and_credit(&mut running), [0, 0]);
    assert_eq!(running.messages_of_entries, 20 * 19);
    running.finish();
}

#[test]
fn each_host_begins_with_the_next_one() {
    let (mut running, mut asked) = (start(LONG), Vec::new());
    while !running.is_done() {
        (0..20).for_each(|rank| running.take_turn(Rank(rank), &mut |_, _| {}).unwrap());
        asked.extend(running.asks.drain(..).filter(|(from, _)| *from == Rank(7)).map(|(_, to)| to.0));
    }
    assert!(asked.iter().copied().eq((8..20).chain(0..7)), "{asked:?}");
}

/// Rank 7 reads nothing from the plan on. Gives the entries' bytes that it has been sent when the others can do no more, and its room.
fn sent_to_a_stopped_rank() -> (usize, usize, Running) {
    let mut running = start(LONG);
    while !running.members.iter().all(|it| it.exchange.is_planned()) {
        (0..20).for_each(|rank| running.take_turn(Rank(rank), &mut |_, _| {}).unwrap());
    }
    running.stopped = Some(Rank(7));
    running.settle(&mut |_, _| {}).unwrap();
    let context = &running.members[7].exchange.context;
    let room = 19 * context.credit_bytes() + context.admitted_bytes();
    (running.entry_bytes_on_their_way(Rank(7)), room, running)
}

#[test]
fn a_stopped_host_is_sent_no_more_than_its_room_and_holds_up_no_entries_between_the_others() {
    let (sent, room, mut running) = sent_to_a_stopped_rank();
    assert!(sent <= room, "{sent} of {room} bytes");
    let others = running.members.iter().map(|it| &it.exchange).filter(|it| it.context.me() != Rank(7));
    assert!(others.clone().all(|it| !it.is_awaited() && it.debtors().all(|rank| rank == Rank(7))));
    assert!(others.clone().any(|it| it.debtors().next().is_some()), "all that they had has fitted");
    let held = others.map(|it| it.routed.outbox.bytes()).max().unwrap();
    assert!(held < 150_000 / 20 * 8, "{held} bytes are more than the entries for one host");
    (running.stopped, running.members[7].is_idle) = (None, false);
    running.finish();
}

#[test]
fn a_host_whose_link_has_stalled_holds_up_no_entries_between_the_others() {
    let mut running = start(LONG);
    running.stalled = Some(Rank(7));
    running.settle(&mut |_, _| {}).unwrap();
    assert!(!running.is_done());
    // Its answers need no room on its link, so it has taken all that the others had for it too.
    for exchange in running.members.iter().map(|it| &it.exchange).filter(|it| it.context.me() != Rank(7)) {
        assert!(exchange.is_planned() && !exchange.is_awaited() && exchange.debtors().next().is_none());
        assert_eq!(exchange.routed.outbox.bytes(), 0);
    }
    (running.stalled, running.members[7].is_idle) = (None, false);
    running.finish();
}

#[test]
fn a_receiver_admits_no_more_than_its_room_however_many_ask() {
    // All write only to rank 0, whose link sends nothing but its answers.
    let job = Job { aim: |_, random| random % (1 << 15), ..LONG };
    let (mut running, mut most) = (start(job), 0);
    let mut look = |running: &mut Running, _: &mut _| {
        most = most.max(
            running.entry_bytes_on_their_way(Rank(0))
                + running.members[0].exchange.routed.merger.waiting_bytes(),
        );
    };
    running.settle(&mut look).unwrap();
    let context = &running.members[0].exchange.context;
    let room = context.admitted_bytes() + 19 * context.credit_bytes();
    let all = running.finish().0[0].entries_merged as usize * 6;
    assert!(all > 3 * room && (room / 8..=room).contains(&most), "{most} of {room} bytes, and {all} in all");
}

#[test]
fn a_merger_gathers_a_batch_that_holds_up_no_sender_and_keeps_to_its_share() {
    let (mut running, mut most) = (LONG.start(), 0);
    running.plan.entries = 1 << 30;
    let mut look = |running: &mut Running, _: &mut _| {
        most = most.max(running.members[0].exchange.routed.merger.batch_bytes())
    };
    running.settle(&mut look).unwrap();
    let share = LONG.job_config().long_turn_bytes() / 2;
    assert!((share / 2..=share).contains(&most), "{most} of {share} bytes");
    running.finish();
}

/// The messages that rank 0 sends, and its passes.
fn messages_and_passes(mut running: Running) -> (usize, u64) {
    running.settle(&mut |_, _| {}).unwrap();
    let turns = running.asks.iter().filter(|(from, _)| *from == Rank(0)).count();
    let stats = running.finish().0.swap_remove(0);
    assert_eq!((stats.narrowings, stats.entries_streamed), (0, 0));
    (turns, stats.passes)
}

#[test]
fn among_many_hosts_a_pass_serves_the_next_few_and_a_pair_trades_one_turn() {
    // The writes repeat so often that a pair's entries fit one ask.
    let job = Job { aim: |_, random| random / 2 * 2, ..ROTATING };
    assert_eq!(messages_and_passes(start(job)), (49, 3));
    assert_eq!(
        messages_and_passes(start(Job {
            has_pairs: true,
            cells: 50 << 12,
            aim: |_, random| random / 8 * 8,
            writes: |rank| 250_000 * u64::from(rank < 2),
            ..job
        })),
        (49, 3)
    );
}

#[test]
fn a_hot_range_is_spread_over_the_passes_as_the_plan_spreads_it_over_the_hosts() {
    let aim = |_, random| {
        if mix(random).is_multiple_of(2) { (9 << 13) + random % (49 << 7) } else { random / 2 * 2 }
    };
    let mergers = (0..50).filter(|&rank| rank != 9).map(Rank);
    let range = |(start, merger): (u64, Rank)| HotRange { start, end: start + (1 << 7), merger };
    let mut running = Job { aim, ..ROTATING }.start();
    let link = running.plan.link;
    running.plan = Plan::listing(&Vec::from_iter((9 << 13..).step_by(1 << 7).zip(mergers).map(range)));
    (running.plan.entries, running.plan.link) = (1, link);
    assert_eq!(messages_and_passes(running), (49, 3));
}

#[test]
fn writes_that_crowd_on_one_host_are_cut_by_sweeps_and_each_cell_still_crosses_once() {
    let stats = start(Job { aim: |_, random| (9 << 13) + random % (1 << 13), ..ROTATING }).finish().0;
    assert!(stats[0].entries_streamed == 0 && stats[0].entries_sent < 2 << 13, "{:?}", stats[0]);
}

#[test]
fn the_ranks_of_a_host_merge_their_entries_though_their_windows_differ() {
    let writes = |rank| [500_000, 330_000, 0][(rank as usize).min(2)];
    let job = Job {
        ranks: 51,
        host: |rank| rank.saturating_sub(1),
        writes,
        aim: |_, random| random / 64 * 64,
        ..ROTATING
    };
    let stats = start(job).finish().0;
    // A sum takes two entries at most.
    let (sent, cells) = (stats[0].entries_sent + stats[1].entries_sent, job.cells / 64);
    let unmerged = stats[0].entries_combined + stats[1].entries_combined;
    assert!(sent < 2 * cells && 3 * cells < unmerged, "{sent} of {unmerged} entries for {cells} cells");
}

#[test]
fn an_input_that_changes_during_a_rotation_is_bad_input() {
    let other = Job { aim: |_, random| (30 << 13) + random % 5000, seed: 9, ..ROTATING };
    for period in [3, 7, 12] {
        let fickle = |rank| Fickle([ROTATING, other].map(|it| it.input(rank)), period, Cell::new(0));
        let mut running = Running::new(ROTATING, ROTATING.workspaces(), |rank| Box::new(fickle(rank)));
        running.plan.entries = 1;
        assert!(matches!(running.settle(&mut |_, _| {}), Err(ExchangeError::BadInput(BadInput::Changed))));
    }
}

/// The entries are so many that few can be admitted, and some are handed over before the plan comes.
#[test]
fn no_job_jams_in_long_turns_whatever_its_hosts_and_links() {
    let shapes: [fn(u32) -> u32; 5] =
        [|rank| rank, |rank| rank / 2, |rank| rank % 18, |rank| rank % 35, |rank| rank.min(18)];
    let writes: [fn(u32) -> u64; 4] =
        [|_| 60_000, |_| 25_000, |rank| [0, 5, 90_000][rank as usize % 3], |rank| 3000 * u64::from(rank)];
    for seed in 0..20 {
        let pick = |salt: u64, bound: u64| (mix(seed * 77 + salt) % bound) as usize;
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
        let mut running = job.start();
        running.plan.entries = [u64::from(ranks) * 200_000, 1 << 27, 1 << 50][pick(6, 3)];
        running.finish();
    }
}

/// Ranks of one host rotate, take windows of sweeps, or fit one pass. Wide values leave room for only some of the sweeps.
#[test]
fn no_job_jams_whose_passes_take_hosts_in_turn() {
    let writes: [fn(u32) -> u64; 2] = [
        |rank| [260_000, 0, 300, 190_000, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0][rank as usize % 17],
        |rank| [300_000, 30_000, 420_000, 0][(rank as usize).min(3)],
    ];
    for seed in 0..12 {
        let (any, pick) = (any_job(seed), |salt: u64, bound: u64| (mix(seed * 91 + salt) % bound) as usize);
        let (ranks, host): (_, fn(u32) -> u32) =
            [(50, ROTATING.host), (53, |rank| rank.saturating_sub(3))][pick(0, 2)];
        let aims =
            [USUAL.aim, |at, random| if at < 150_000 { random } else { random % 40_000 }, |at, _| 3 * at];
        let (writes, aim, binades) = (writes[pick(1, 2)], aims[pick(2, 3)], [0, 0, 2040][pick(3, 3)]);
        let Job { durability, moves, may_start_early, .. } = any;
        start(Job {
            ranks,
            host,
            writes,
            aim,
            binades,
            durability,
            moves,
            may_start_early,
            seed,
            ..ROTATING
        })
        .finish();
    }
}

#[test]
fn a_host_that_has_merged_all_before_it_could_send_lets_its_entries_go_before_its_results() {
    let durability = coscatter_base::Durability::Stored;
    let mut running = start(Job { writes: |_| 20_000, durability, ..LONG });
    running.stalled = Some(Rank(7));
    running.settle(&mut |_, _| {}).unwrap();
    running.stalled = None;
    running.members[7].is_idle = false;
    let mut are_results = Vec::new();
    let mut look = |running: &mut Running, message: &mut Bytes| match Message::read(message).unwrap().0 {
        Message::Data(_) if running.turn == Rank(7) => are_results.push(false),
        Message::Results if running.turn == Rank(7) => are_results.push(true),
        _ => {}
    };
    running.settle(&mut look).unwrap();
    assert_eq!(are_results.iter().position(|&it| it), Some(19), "{are_results:?}");
    assert!(are_results.is_sorted());
    running.finish();
}

#[test]
fn short_turns_that_wait_take_no_slab_each() {
    let mut running = start(Job { budget_bytes: 256 << 20, ..LONG });
    running.stalled = Some(Rank(7));
    running.settle(&mut |_, _| {}).unwrap();
    let member = &running.members[7];
    let (waiting, slabs) = (member.exchange.routed.outbox.bytes(), member.workspace.messages.bytes());
    assert!(waiting > 19 * 32_000 && slabs < 4 * waiting, "{slabs} bytes of slabs for {waiting}");
}
