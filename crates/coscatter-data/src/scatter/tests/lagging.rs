//! Credit and the return of pages hold every stage back. That must bound memory, and never jam.

use super::USUAL;
use super::harness::{Held, Job, Link, Member, Running};
use crate::flow::conditions::Conditions;
use crate::flow::credit::WAITING_RECORD_BYTES;
use crate::flow::message::{Form, Header, Message, begin_record};
use crate::has_entries;
use crate::plan::Plan;
use crate::plan::tests::plan_that_moves;
use crate::scatter::Exchange;
use crate::workspace::Workspace;
use bytes::Bytes;
use coscatter_base::{Bug, Durability, JobConfig, Rank, mix};
use coscatter_channel::Topic;

const AIMS: [fn(u64, u64) -> u64; 6] = [
    USUAL.aim,
    |_, random| 5000 + random % 5000,
    |_, random| random % 200,
    |position, random| position / 2000 * 41_000 + random % 3000,
    |position, _| u64::MAX / 2 - 3 * position,
    |_, random| random >> (mix(random) % 24 + 40),
];

/// A job of any shape, with a budget so small that every limit is met.
pub(super) fn any_job(seed: u64) -> Job {
    let mut draws = 0;
    let mut below = |bound: u64| {
        draws += 1;
        (mix(seed << 8 | draws) % bound) as usize
    };
    let hosts: [fn(u32) -> u32; 5] = [|_| 0, |rank| rank, |rank| rank / 2, |rank| rank % 3, u32::isqrt];
    let writes: [fn(u32) -> u64; 4] =
        [|_| 3000, |_| 16_000, |rank| 70_000 >> (2 * rank), |rank| [0, 5, 40_000][rank as usize % 3]];
    Job {
        has_pairs: false,
        ranks: 1 + below(10) as u32,
        host: hosts[below(5)],
        writes: writes[below(4)],
        cells: [300, 20_000, 90_000, 2_000_000, 1 << 34][below(5)],
        aim: AIMS[below(6)],
        binades: [0, 0, 100, 2040][below(4)],
        budget_bytes: [128 << 10, 256 << 10, 1 << 20][below(3)],
        durability: [Durability::Bare, Durability::Stored][below(2)],
        moves: below(2) == 0,
        policy: USUAL.policy,
        may_start_early: below(2) == 0,
        link: [Link::Slow, Link::Fast, Link::Changing][below(3)],
        planted: None,
        seed,
    }
}

#[test]
fn no_job_jams_whichever_ranks_and_links_lag() {
    (0..150).for_each(|seed| drop(any_job(seed).run()));
}

#[test]
#[ignore = "takes minutes"]
fn no_job_of_many_more_jams() {
    std::thread::scope(|scope| {
        for first in 150..154 {
            scope.spawn(move || (first..6000).step_by(4).for_each(|seed| drop(any_job(seed).run())));
        }
    });
}

/// Runs `job`, and says whether every rank kept to the shares that `peak_buffer_bytes` counts, and to its credit.
fn keeps_to_the_budget(job: Job, workspaces: Vec<Workspace>) -> Result<(), String> {
    let (job_config, mut running) =
        (job.job_config(), Running::new(job, workspaces, |rank| Box::new(job.input(rank))));
    running.settle(&mut |_, _| {}).unwrap();
    let hosts = (job.host)(job.ranks - 1) as usize + 1;
    let (in_flight, credit) = (running.most_in_flight, job_config.credit_bytes(hosts, false));
    let queues =
        job_config.staging_bytes() + job_config.outbox_bytes() + hosts * credit + job_config.spare_bytes();
    let allowed = queues as u64 + job_config.accumulator_bytes(job.layout().largest_block());
    let peak = running.finish().0.iter().map(|stats| stats.peak_buffer_bytes).max().unwrap();
    let is_kept = peak <= allowed && in_flight <= credit;
    is_kept.then_some(()).ok_or(format!("{peak} of {allowed} bytes, and {in_flight} of {credit}, in {job:?}"))
}

/// Several pools' worth for each rank, within the least budget that a job can have.
fn heavy(seed: u64) -> Job {
    let binades = [0, 2040][seed as usize % 2];
    let writes: fn(u32) -> u64 = if binades == 0 { |_| 600_000 } else { |_| 200_000 };
    let (aim, link) =
        (AIMS[seed as usize / 2 % 6], [Link::Slow, Link::Fast, Link::Changing][seed as usize % 3]);
    let budget_bytes = JobConfig::min_budget_bytes(6);
    Job { writes, aim, binades, link, budget_bytes, cells: 400_000, moves: seed % 5 < 2, seed, ..USUAL }
}

#[test]
fn the_budget_is_kept_whoever_lags_also_with_values_over_2000_binades() {
    (0..12).for_each(|seed| keeps_to_the_budget(heavy(seed), heavy(seed).workspaces()).unwrap());
}

#[test]
fn a_merger_of_two_blocks_whose_link_stalls_holds_results_of_two_and_not_three() {
    let job = Job {
        ranks: 3,
        host: |rank| rank,
        writes: |rank| [0, 0, 600_000][rank as usize],
        aim: |position, _| position,
        cells: 600_000,
        budget_bytes: JobConfig::min_budget_bytes(3),
        durability: Durability::Stored,
        ..USUAL
    };
    let (mut running, block_bytes) = (job.start(), 8 * job.layout().largest_block() as usize);
    // It is the most that a plan gives a rank. Rank 0 keeps neither that block nor its copy.
    running.plan = plan_that_moves(job.layout().block(1), Rank(0));
    running.stalled = Some(Rank(0));
    running.settle(&mut |_, _| {}).unwrap();
    let held = running.members[0].exchange.routed.outbox.result_bytes();
    assert!(block_bytes < held && held <= 2 * block_bytes, "{held} bytes, with blocks of {block_bytes}");
    (running.stalled, running.members[0].is_idle) = (None, false);
    running.finish();
}

#[test]
fn the_accumulators_that_a_round_leaves_do_not_add_to_those_of_one_with_other_values() {
    let job = |binades| Job {
        ranks: 2,
        host: |rank| rank,
        link: Link::Slow,
        writes: |_| 300_000,
        cells: 400_000,
        binades,
        ..USUAL
    };
    for (before, after) in [(300, 2040), (600, 2040), (2040, 600)] {
        keeps_to_the_budget(job(after), job(before).start().finish().1).unwrap();
    }
    // These stream, and so fill their bands with tables.
    for (cells, before, after) in
        [(100_000, 2040, 100), (100_000, 100, 2040), (400_000, 600, 100), (400_000, 100, 600)]
    {
        let job = |binades| Job { writes: |_| 1_500_000, cells, ..job(binades) };
        keeps_to_the_budget(job(after), job(before).start().finish().1).unwrap();
    }
}

#[test]
fn a_wide_table_that_is_taken_before_the_plan_does_not_add_to_the_band_that_the_plan_allows() {
    let wide =
        Job { ranks: 4, host: |rank| rank, writes: |_| 100_000, cells: 800_000, binades: 2040, ..USUAL };
    // Rank 0 sets off early, and opens its first sweep. The odd ranks stream into its block, and so fill its band.
    let narrow = Job {
        writes: |rank| [600, 300_000][rank as usize % 2],
        aim: |position, random| random % if position < 600 { 4096 } else { 200_000 },
        binades: 200,
        may_start_early: true,
        ..wide
    };
    let mut running = Running::new(narrow, wide.start().finish().1, |rank| Box::new(narrow.input(rank)));
    let (mut most, mut allowed) = ([0; 2], 0);
    let mut look = |running: &mut Running, _: &mut _| {
        let Exchange { context, routed, .. } = &running.members[0].exchange;
        let most = &mut most[usize::from(context.is_planned)];
        *most = routed.merger.table_bytes().max(*most);
        allowed = (context.band_slots() * context.budget.slot_bytes) as usize;
    };
    // The plan is held back until rank 0 has done all that it can without.
    running.awaited += 1;
    running.settle(&mut look).unwrap();
    look(&mut running, &mut Default::default());
    (running.awaited, running.members[0].is_idle) = (0, false);
    running.settle(&mut look).unwrap();
    running.finish();
    assert!(most.iter().all(|bytes| (allowed / 2..=allowed).contains(bytes)), "{most:?} of {allowed} bytes");
}

#[test]
fn after_two_rounds_no_table_is_made_or_freed_whoever_lags_and_whatever_small_rounds_come_between() {
    let job =
        Job { writes: |_| 200_000, cells: 2_400_000, budget_bytes: 16 << 20, link: Link::Fast, ..USUAL };
    let small = Job { writes: |_| 3000, cells: 6000, ..job };
    let run =
        |workspaces, job: Job| Running::new(job, workspaces, |rank| Box::new(job.input(rank))).finish().1;
    let bytes =
        |workspaces: &[Workspace]| Vec::from_iter(workspaces.iter().map(|it| it.accumulators.bytes()));
    let mut workspaces = [job, small, job, small].into_iter().fold(job.workspaces(), run);
    let stocked = bytes(&workspaces);
    for (seed, job) in (1..).zip([job, small, job, job]) {
        workspaces = run(workspaces, Job { link: Link::Slow, seed, ..job });
        assert_eq!(bytes(&workspaces), stocked);
    }
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs are planted only with debug assertions")]
fn a_sender_that_waits_for_no_credit_is_caught() {
    assert!((0..12).any(|seed| {
        keeps_to_the_budget(Job { planted: Some(Bug::NoCredit), ..heavy(seed) }, heavy(seed).workspaces())
            .is_err()
    }));
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs are planted only with debug assertions")]
fn a_record_that_is_merged_twice_or_a_sum_that_rounds_early_is_caught() {
    for bug in [Bug::DoubledFrame, Bug::InexactSum] {
        let panic =
            std::panic::catch_unwind(|| Job { planted: Some(bug), binades: 200, ..USUAL }.run()).unwrap_err();
        assert!(panic.downcast_ref::<String>().unwrap().ends_with("gives a wrong answer"));
    }
}

/// The most deliveries that ever wait at rank 0's merger.
fn most_waiting(job: Job) -> usize {
    let (mut running, mut most) = (job.start(), 0);
    let mut look = |running: &mut Running, _: &mut _| {
        most = most.max(running.members[0].exchange.routed.merger.waiting_deliveries());
    };
    running.settle(&mut look).unwrap();
    running.finish();
    most
}

#[test]
fn records_of_one_entry_each_take_no_more_of_a_merger_than_its_credit() {
    let aim = |_, random| random % (1 << 34);
    let job =
        Job { host: |rank| rank, writes: |rank| 5000 * u64::from(rank.min(1)), cells: 6 << 34, aim, ..USUAL };
    // Wide values leave room for few open sweeps, so records must wait.
    for (seed, binades) in (0..4).flat_map(|seed| [(seed, 0), (seed, 2000)]) {
        let bytes = most_waiting(Job { seed, link: Link::Fast, binades, ..job }) * WAITING_RECORD_BYTES;
        assert!((1..=5 * job.job_config().credit_bytes(6, false)).contains(&bytes), "{bytes} bytes");
    }
}

#[test]
fn a_merger_opens_one_sweep_at_a_time_while_nobody_waits_for_it() {
    for seed in 0..4 {
        let job = Job { cells: 900_000, budget_bytes: 8 << 20, link: Link::Fast, seed, ..USUAL };
        let (mut running, mut most) = (job.start(), 0);
        let mut look = |running: &mut Running, _: &mut _| {
            most = most.max(running.members[0].exchange.routed.merger.open_buckets());
        };
        running.settle(&mut look).unwrap();
        assert!(running.finish().0[0].sweeps > 2 && most <= 1, "{most} buckets");
    }
}

/// Rank 0 is sent a record for its second sweep, and no counts, so its first stays open. Gives the entries that it
/// merged in the turn in which it fed its link, and in the next, when it had nothing left to send.
fn merged_ahead(link_is_fast: bool) -> [u64; 2] {
    let job = Job { ranks: 2, host: |rank| rank, cells: 900_000, budget_bytes: 64 << 20, ..USUAL };
    let input = |first: u64| Held(Vec::from_iter(first..first + 1000), vec![1.0; 1000]);
    let firsts = [450_000, 1 << 15];
    let mut running = Running::new(job, job.workspaces(), |rank| Box::new(input(firsts[rank as usize])));
    let turn = |Member { exchange, workspace, .. }: &mut Member, link_is_fast| {
        exchange
            .work(
                workspace,
                Conditions {
                    link_is_fast,
                    is_known_fast: false,
                    window_bytes: 32 << 10,
                    can_report: true,
                    near_unacked_bytes: 0,
                },
            )
            .unwrap();
        exchange.routed.outbox.stats.clone()
    };
    for member in &mut running.members {
        turn(member, false);
        member.exchange.follow(&Plan::default()).unwrap();
    }
    let [merger, sender] = &mut running.members[..] else { unreachable!() };
    turn(sender, false);
    while let Some((_, _, message)) = sender.exchange.poll(usize::MAX) {
        if let Some(body) = Some(Topic::read(&message).unwrap().1).filter(has_entries) {
            merger.exchange.handle((Rank(1), None), &body).unwrap();
        }
    }
    let turns = [turn(merger, link_is_fast), turn(merger, link_is_fast)];
    assert!(turns.iter().all(|stats| stats.entries_sent == 1000), "{turns:?}");
    turns.map(|stats| stats.entries_merged)
}

#[test]
fn a_merger_does_not_run_ahead_while_its_rank_has_a_slow_link_to_feed() {
    assert_eq!(merged_ahead(false), [0, 1000]);
    assert_eq!(merged_ahead(true), [1000, 1000], "a fast link is soon fed");
}

/// The most bytes of lists that ever wait at one rank, when a host of many ranks has everything for one block.
fn most_lent(aim: fn(u64, u64) -> u64, cells: u64, planted: Option<Bug>) -> (usize, usize) {
    let job = Job { ranks: 32, host: |rank| rank / 16, cells, aim, planted, link: Link::Slow, ..USUAL };
    let (mut running, mut most) = (Job { writes: |_| 6000, ..job }.start(), 0);
    let mut look = |running: &mut Running, _: &mut _| {
        most = most.max(running.members[running.turn.index()].exchange.routed.inboxes.bytes());
    };
    running.settle(&mut look).unwrap();
    running.finish();
    (most, job.job_config().handoff_bytes())
}

#[test]
fn the_lists_that_wait_at_a_reader_keep_to_its_share_however_many_sources_have_everything_for_it() {
    let aims: [fn(u64, u64) -> u64; 2] = [|_, random| random % 20_000, |_, random| random % (1 << 30)];
    for (aim, cells) in aims.into_iter().zip([32 * 20_000, 32 << 30]) {
        let (most, share) = most_lent(aim, cells, None);
        assert!((1..=share).contains(&most), "{most} of {share} bytes");
        let (most, share) = most_lent(aim, cells, Some(Bug::NoCredit));
        assert!(most > share || !cfg!(debug_assertions), "without a window, {most} of {share} bytes");
    }
}

#[test]
fn a_record_that_waits_for_its_sweep_does_not_keep_the_rest_of_its_message() {
    let job = Job { ranks: 2, host: |rank| rank, ..USUAL };
    let mut running = job.start();
    let exchange = &mut running.members[0].exchange;
    let tiling = exchange.context.routes.tiling.clone();
    let mut message = coscatter_base::codec::encode(&Message::Data(Default::default()));
    for (sweep, entries) in [(0, 1000), (1, 1)] {
        let position = tiling.position(Rank(0), sweep * tiling.sweep_values());
        let header = Header { position, counted: entries, form: Form::Raw, is_streamed: sweep == 0 };
        begin_record(&mut message, &header, 10 * entries as usize);
        message.resize(message.len() + 10 * entries as usize, 0);
    }
    let message = Bytes::from(message);
    exchange.handle((Rank(1), None), &message).unwrap();
    let Member { exchange, workspace, .. } = &mut running.members[0];
    let conditions = Conditions {
        link_is_fast: true,
        is_known_fast: true,
        window_bytes: 1,
        can_report: true,
        near_unacked_bytes: 0,
    };
    while exchange.work(workspace, conditions).unwrap() {}
    exchange.follow(&Plan::default()).unwrap();
    while exchange.work(workspace, conditions).unwrap() {}
    assert_eq!(exchange.routed.merger.waiting_deliveries(), 1);
    assert!(message.is_unique(), "10 bytes keep {}", message.len());
}
