//! Gathers that hand each other their messages. Every run checks every bit of every output.

mod harness;
mod long_inputs;

use crate::ExchangeError;
use crate::flow::message::{Extent, Span};
use crate::scatter::tests::hostile::damage;
use crate::source::Staged;
use bytes::Bytes;
use coscatter_base::{Policy, Rank, Stats, Type, mix};
use harness::Job;

/// Four hosts, with several sweeps. The pool holds 52,428 entries, and values are any bits, NaNs among them.
const USUAL: Job = Job {
    ranks: 8,
    host: |rank| rank / 2,
    reads: |_| 30_000,
    cells: 90_001,
    components: 1,
    ty: Type::F64,
    aim: |_, _, random| random,
    bits: |random| random,
    budget_bytes: 1 << 20,
    policy: Policy::Adaptive,
    may_start_early: false,
    link_is_fast: None,
    seed: 0,
};

const TYPES: [Type; 6] = [Type::F32, Type::F64, Type::I32, Type::I64, Type::U32, Type::U64];

/// 30% of the reads are for 0.1% of the cells: every sixth of a stretch.
fn storm(job: &Job, _: u32, random: u64) -> u64 {
    if random % 10 < 3 { job.cells / 3 + 6 * (mix(random) % (job.cells / 1000).max(1)) } else { mix(random) }
}

/// Cell k is read with a probability of about 1/k.
fn zipf(job: &Job, _: u32, random: u64) -> u64 {
    (job.cells as f64).powf(random as f64 / u64::MAX as f64) as u64 - 1
}

/// One read in twenty is not of the rank's own block.
fn halo(job: &Job, rank: u32, random: u64) -> u64 {
    let block = job.cells.div_ceil(job.ranks.into());
    (u64::from(rank) + u64::from(random.is_multiple_of(20))) * block + mix(random) % block
}

fn total(stats: &[Stats], count: fn(&Stats) -> u64) -> u64 {
    stats.iter().map(count).sum()
}

fn any_job(seed: u64, reads: &[fn(u32) -> u64]) -> Job {
    let pick = |salt: u64, bound: usize| mix(seed << 8 | salt) as usize % bound;
    let hosts: [fn(u32) -> u32; 5] =
        [USUAL.host, |_| 0, |rank| rank, |rank| rank % 3, |rank| rank.saturating_sub(4)];
    let bits: [fn(u64) -> u64; 3] =
        [USUAL.bits, |random| random % 100, |random| random | 0x7ff0_0000_7f80_0000];
    let components = [1, 1, 3, 100][pick(0, 4)];
    Job {
        ranks: [1, 2, 5, 8, 11][pick(1, 5)],
        host: hosts[pick(2, 5)],
        reads: if components == 100 { |rank| u64::from(rank % 3) * 200 } else { reads[pick(3, reads.len())] },
        cells: ([3, 333, 5003, 400_001][pick(4, 4)] / u64::from(components)).max(1),
        components,
        ty: TYPES[pick(5, 6)],
        aim: [USUAL.aim, storm, zipf, halo, |_, _, _| 0][pick(6, 5)],
        bits: bits[pick(7, 3)],
        budget_bytes: [128 << 10, 1 << 20, 64 << 20][pick(8, 3)],
        policy: [Policy::Adaptive, Policy::Adaptive, Policy::Dealt, Policy::Direct][pick(9, 4)],
        may_start_early: pick(10, 2) == 0,
        link_is_fast: [None, Some(true), Some(false)][pick(11, 3)],
        seed,
    }
}

#[test]
fn every_value_comes_back_bit_for_bit_whatever_the_type_the_components_the_skew_and_the_lags() {
    let reads: [fn(u32) -> u64; 5] =
        [|_| 0, |_| 5, |_| 700, |_| 12_000, |rank| if rank == 1 { 70_000 } else { 5 }];
    let stats = Vec::from_iter((0..600).flat_map(|seed| any_job(seed, &reads).run()));
    let ways: [fn(&Stats) -> u64; 5] = [
        |it| it.entries_streamed,
        |it| it.entries_sorted,
        |it| it.narrowings,
        |it| it.entries_forwarded,
        |it| it.credit_stalls,
    ];
    assert!(ways.iter().all(|&way| total(&stats, way) > 0), "{:?}", ways.map(|way| total(&stats, way)));
}

#[test]
fn an_output_larger_than_the_cache_is_right_in_one_pass_and_in_several() {
    for (seed, budget_bytes) in (0..).zip([64 << 20, 16 << 20, 8 << 20, 64 << 20, 12 << 20, 1 << 20]) {
        let (aim, ty) = ([USUAL.aim, storm, zipf][seed as usize % 3], TYPES[seed as usize % 2]);
        Job { ranks: 5, reads: |_| 500_001, cells: 2_000_000, aim, ty, budget_bytes, seed, ..USUAL }.run();
    }
}

#[test]
fn cells_of_several_components_take_no_more_passes_or_entries_than_cells_of_one() {
    let job = Job {
        ranks: 4,
        reads: |_| 300_000,
        cells: 400_000,
        budget_bytes: 32 << 20,
        link_is_fast: Some(false),
        ..USUAL
    };
    let counts = |components, ty| {
        let stats = Job { components, ty, ..job }.run();
        [total(&stats, |it| it.passes), total(&stats, |it| it.entries_sent) / u64::from(components)]
    };
    for (components, ty) in [(2, Type::F32), (2, Type::F64), (3, Type::U32), (7, Type::I64)] {
        assert_eq!(counts(components, ty), counts(1, ty), "{components} of {ty:?}");
    }
}

#[test]
fn all_passes_agree_on_which_own_cells_are_answered_at_once_if_about_a_quarter_are_own() {
    let reads: [fn(u32) -> u64; 4] = [|_| 30_000, |_| 50_001, |_| 120_000, |_| 400_000];
    for seed in 0..24 {
        let (reads, cells) = (reads[seed as usize % 4], [16_000, 2_000_000][seed as usize / 4 % 2]);
        let link_is_fast = [None, Some(true), Some(false)][seed as usize / 8];
        Job { ranks: 4, reads, cells, link_is_fast, seed, ..USUAL }.run();
    }
}

#[test]
fn on_a_slow_link_a_host_asks_once_for_each_distinct_cell_of_other_hosts_however_many_passes_that_takes() {
    for (seed, aim) in (0..).zip([USUAL.aim, storm, zipf, halo]) {
        for reads in [USUAL.reads, |_| 900, |rank| 20_000 + 8000 * u64::from(rank)] {
            let job = Job { aim, reads, seed, policy: Policy::Direct, link_is_fast: Some(false), ..USUAL };
            let (stats, distinct) = (job.run(), job.distinct_cells());
            let is_streamed = total(&stats, |it| it.entries_streamed) > 0;
            assert!(!is_streamed || seed == 2, "only zipf's first sweep exceeds the pool");
            let asked = stats.chunks(2).map(|host| total(host, |it| it.entries_sent));
            assert!(is_streamed || asked.eq(distinct.iter().map(|it| it[0])), "{job:?}");
        }
    }
}

#[test]
fn on_a_slow_link_a_rank_awaits_only_a_window_of_answers_and_no_message_is_long() {
    let job = Job {
        ranks: 4,
        host: |rank| rank,
        reads: |_| 400_000,
        cells: 1 << 19,
        budget_bytes: 256 << 20,
        ..USUAL
    };
    let mut running = Job { link_is_fast: Some(false), ..job }.start();
    let (mut longest, mut awaited) = (0, 0);
    let watch = &mut |running: &mut harness::Running, _: &mut Bytes| {
        longest = running.longest_on_a_link;
        awaited =
            running.members.iter().map(|it| it.gather.aggregator.awaited_bytes).fold(awaited, usize::max);
    };
    running.settle(watch).unwrap();
    assert!((60_000..66_000).contains(&longest), "{longest} bytes");
    assert!((300_000..300_000 + (256 << 10)).contains(&awaited), "{awaited} bytes");
    running.finish();
}

#[test]
fn a_rank_stages_none_of_its_own_cells_where_they_are_many() {
    let stats = Job { aim: halo, cells: 9_000_000, ..USUAL }.run();
    assert!(total(&stats, |it| it.entries_combined) < 8 * 30_000 / 19);
}

#[test]
fn the_busiest_link_stays_near_the_floor_under_skew_and_far_above_it_without_a_plan() {
    let job = Job {
        ranks: 128,
        reads: |_| 100_000,
        cells: 2_500_000,
        bits: |random| (1025.0 * (random >> 11) as f64 / (1u64 << 53) as f64).to_bits(),
        budget_bytes: 256 << 20,
        link_is_fast: Some(false),
        ..USUAL
    };
    for (aim, least_direct) in [(storm as fn(&Job, u32, u64) -> u64, 1.7), (zipf, 10.0)] {
        let floor = 8 * Job { aim, ..job }.distinct_cells().into_iter().flatten().max().unwrap();
        let [planned, direct] = [Policy::Adaptive, Policy::Direct].map(|policy| {
            let mut running = Job { aim, policy, ..job }.start();
            running.settle(&mut |_, _| {}).unwrap();
            let busiest = *running.link_bytes.iter().flatten().max().unwrap();
            running.finish();
            busiest as f64 / floor as f64
        });
        println!("{planned:.2} floors with a plan, and {direct:.2} without");
        assert!(planned < 1.35 && direct > least_direct, "{planned} and {direct} floors");
    }
}

#[test]
fn an_owner_sends_an_intermediate_only_the_cells_that_all_hosts_want_of_a_wide_range() {
    let job = Job {
        ranks: 32,
        cells: 1 << 22,
        aim: |_, _, random| random % 500 * 256,
        policy: Policy::Dealt,
        budget_bytes: 64 << 20,
        ..USUAL
    };
    assert!((400..=500).contains(&total(&job.run(), |it| it.entries_forwarded)));
}

#[test]
fn a_tiny_gather_keeps_to_the_rails_and_is_silent_towards_ranks_that_it_needs_nothing_from() {
    let pairs = |aim| {
        let job =
            Job { ranks: 48, host: |rank| rank / 8, reads: |_| 300, aim, may_start_early: true, ..USUAL };
        let mut running = Job { budget_bytes: 64 << 20, cells: 48_000, ..job }.start();
        running.settle(&mut |_, _| {}).unwrap();
        running.pairs.len()
    };
    assert_eq!([pairs(USUAL.aim), pairs(halo)], [48 * 5, 2 * 6]);
}

#[test]
fn among_many_hosts_a_gather_takes_one_connection_for_each_pair_and_never_jams() {
    for seed in 0..24 {
        let hosts: [fn(u32) -> u32; 2] = [|rank| rank / 2, |rank| rank % 33];
        let job = Job { ranks: 70, host: hosts[seed as usize % 2], ..any_job(seed, &[|_| 5, |_| 3000]) };
        job.run();
    }
    let mut running = Job { ranks: 66, reads: |_| 3000, policy: Policy::Direct, ..USUAL }.start();
    running.settle(&mut |_, _| {}).unwrap();
    assert_eq!(running.pairs.len(), 33 * 32);
    running.finish();
}

#[test]
fn the_budget_is_kept_whoever_lags_when_all_read_one_block_many_times_the_pool() {
    let hosts: [fn(u32) -> u32; 3] = [USUAL.host, |rank| rank / 12, |rank| rank];
    for seed in 0..9 {
        let (host, policy) =
            (hosts[seed as usize % 3], [Policy::Direct, Policy::Adaptive, Policy::Dealt][seed as usize / 3]);
        let job = Job {
            ranks: 24,
            reads: |_| 120_000,
            cells: 480_000,
            aim: |_, _, random| random % 20_000,
            ..USUAL
        };
        let peak =
            Job { host, policy, seed, ..job }.run().iter().map(|it| it.peak_buffer_bytes).max().unwrap();
        assert!(peak <= job.budget_bytes, "{peak} bytes with seed {seed}");
    }
}

#[test]
fn a_rank_that_has_let_go_of_its_block_says_so_only_if_it_is_still_needed() {
    for (aim, is_needed) in [(USUAL.aim, true), (|job, _, _| job.cells - 1, false)] {
        let mut running =
            Job { reads: |rank| u64::from(rank) * 100, aim, may_start_early: true, ..USUAL }.start();
        while !running.members[0].gather.is_done() {
            running.take_turn(Rank(0), &mut |_, _| {}).unwrap();
        }
        running.members[0].gather.withdraw();
        assert_eq!(matches!(running.settle(&mut |_, _| {}), Err(ExchangeError::Withdrawn)), is_needed);
    }
}

#[test]
fn no_change_to_a_gathers_message_and_none_that_stands_in_for_another_causes_a_panic() {
    let stops = |&seed: &u64| {
        let job = any_job(seed, &[|_| 5, |_| 700]);
        let (mut running, mut seen) =
            (Job { cells: job.cells.min(20_003), ..job }.start(), Vec::<Bytes>::new());
        let outcome = running.settle(&mut |running, message| {
            seen.push(message.clone());
            match running.below(8 << (seed % 5)) {
                0 => damage(|bound| running.below(bound), message),
                1 if seed % 3 == 0 => *message = seen[running.below(seen.len() as u64) as usize].clone(),
                _ => {}
            }
        });
        outcome.is_err()
    };
    let stopped = (0..2000).filter(stops).count();
    assert!((200..1900).contains(&stopped), "{stopped} rounds stopped");
}

/// Garbage in its own pool gives a source such entries, when it sorts a coarse partition.
#[test]
fn a_staged_entry_beyond_its_block_is_refused() {
    let gather = &mut USUAL.start().members.remove(0).gather;
    let (tiling, slots) = (&gather.context.routes.tiling, gather.context.routes.tiling.slots() as u64);
    let beyond = tiling.layout().values_of(Rank(7)).next_multiple_of(slots);
    for (offset, is_good) in [(beyond - slots, true), (beyond, false)] {
        let spans = vec![Span { position: tiling.position(Rank(7), offset), extent: Extent::EMPTY }];
        assert_eq!(gather.asker.take_lot(&gather.context, Staged { spans, until: 0 }).is_ok(), is_good);
    }
}
