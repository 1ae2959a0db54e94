//! Exchanges that hand each other their messages directly. The speed of a link is the test's to choose here.

use super::*;
use crate::combine::Element;
use crate::model::{
    Card, Cells, Durability, HostName, Incarnation, Input, Layout, Op, Policy, Spec, Terms, Type, Writes, mix,
};
use std::cell::Cell;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// A job with a budget that takes several sweeps and passes.
#[derive(Clone, Copy)]
struct Job {
    ranks: u32,
    cells: u64,
    writes: u64,
    /// Makes a cell from a write's position and random bits.
    aim: fn(u64, u64) -> u64,
    /// Gives a rank's host.
    host: fn(u32) -> u32,
    has_gates: bool,
}

const USUAL: Job = Job {
    ranks: 6,
    cells: 90_000,
    writes: 40_000,
    aim: |_, random| random,
    host: |rank| rank / 2,
    has_gates: false,
};

struct Held(Vec<u64>, Vec<f64>);

impl Input for Held {
    fn writes(&self) -> Writes<'_> {
        Writes { cells: Cells::U64(&self.0), values: f64::values(&self.1), first_index: 0 }
    }
}

/// Whole numbers of 50 bits, so that sums need rounding, and 128-bit integers can check them.
fn writes(job: Job, rank: u32) -> Held {
    let random = |salt: u64| (0..job.writes).map(move |n| mix(n << 8 | u64::from(rank) << 1 | salt));
    Held(
        (0..).zip(random(0)).map(|(n, x)| (job.aim)(n, x) % job.cells).collect(),
        random(1).map(|x| (x >> 14) as f64).collect(),
    )
}

fn exchanges(job: Job) -> Vec<Exchange> {
    exchanges_of(job, |rank| (Box::new(writes(job, rank)), Legacy::default()))
}

fn exchanges_of(job: Job, mut start: impl FnMut(u32) -> (Box<dyn Input>, Legacy)) -> Vec<Exchange> {
    let (durability, policy) = (Durability::Bare, Policy::Direct);
    let terms = Terms { size: job.ranks, budget_bytes: 1 << 20, durability, keep: 2, policy };
    let card = |rank: u32| Card {
        rank: Rank(rank),
        incarnation: Incarnation(1),
        address: ([127, 0, 0, 1], 1).into(),
        host: HostName { name: String::new(), machine: (job.host)(rank).into() },
        store: 0,
        terms,
    };
    let roster = Arc::new(Roster::new((0..job.ranks).map(card).collect()).unwrap());
    let mut plan = Plan::default();
    plan.suits_gates = job.has_gates.then_some(0);
    let exchange = |rank: u32| {
        let (timeout, layout) = (Duration::MAX, Layout::blocks(job.cells, job.ranks as usize));
        let settings = Settings { rank: Rank(rank), terms, timeout, estimates: false, planted: None };
        let block = Block::new(Type::F64, layout.values_of(Rank(rank)), 0, &Default::default());
        let (spec, (input, legacy)) = (Spec::new(&layout, Op::Sum, Type::F64, 0, 0), start(rank));
        let deposit = Deposit { spec, layout, input, block };
        Exchange::new(&settings, roster.clone(), deposit, &plan, (Vec::new(), legacy)).unwrap()
    };
    (0..job.ranks).map(exchange).collect()
}

/// Runs a round, checks its answer and its conservation, and gives each rank's counts.
fn run(job: Job, is_fast: impl Fn(u64) -> bool) -> Vec<Stats> {
    watch(job, is_fast, |_| {})
}

fn watch(job: Job, is_fast: impl Fn(u64) -> bool, look: impl FnMut(&Exchange)) -> Vec<Stats> {
    finish(job, (exchanges(job), |rank| writes(job, rank)), is_fast, look)
}

/// Runs these exchanges, whose answer must be the sum of what each rank has `written`.
fn finish(
    job: Job,
    (mut all, written): (Vec<Exchange>, impl Fn(u32) -> Held),
    is_fast: impl Fn(u64) -> bool,
    mut look: impl FnMut(&Exchange),
) -> Vec<Stats> {
    for step in 0..20_000 * u64::from(job.ranks) {
        let at = step as usize % all.len();
        all[at].work(is_fast(step)).unwrap();
        look(&all[at]);
        while let Some((to, _, bytes)) = all[at].poll(usize::MAX) {
            all[to.index()].handle(Rank(at as u32), &bytes).unwrap();
        }
    }
    check(job, all, written)
}

fn check(job: Job, mut all: Vec<Exchange>, written: impl Fn(u32) -> Held) -> Vec<Stats> {
    assert!(all.iter().all(Exchange::is_done));
    let mut exact = vec![0_u128; job.cells as usize];
    for Held(cells, values) in (0..job.ranks).map(written) {
        cells.iter().zip(values).for_each(|(&cell, value)| exact[cell as usize] += value as u128);
    }
    let (blocks, balances): (Vec<Block>, Vec<u64>) = all.iter_mut().map(Exchange::take_result).unzip();
    assert!(
        blocks
            .iter()
            .flat_map(|it| it.values::<f64>().unwrap())
            .copied()
            .eq(exact.iter().map(|&sum| sum as f64))
    );
    assert_eq!(balances.into_iter().fold(0, u64::wrapping_add), 0);
    all.into_iter().map(|exchange| exchange.end().0).collect()
}

fn total(stats: &[Stats], count: fn(&Stats) -> u64) -> u64 {
    stats.iter().map(count).sum()
}

#[test]
fn a_host_merges_its_entries_for_a_slow_link_and_passes_them_on_to_a_fast_one() {
    let [slow, mixed, fast] =
        [0, 1, 2].map(|speed| run(Job { writes: 60_000, ..USUAL }, |step| mix(step) % 2 < speed));
    assert!(slow.iter().all(|stats| stats.sweeps > 2 && stats.passes > 1));
    let [slow, mixed, fast] = [slow, mixed, fast].map(|stats| total(&stats, |stats| stats.entries_sent));
    assert!(slow < mixed && mixed < fast, "{slow}, {mixed} and {fast} entries");
}

#[test]
fn lots_too_wide_for_short_slots_give_the_same_answers() {
    let job = Job { cells: 60_000_000, ..USUAL };
    assert_eq!(exchanges(job)[0].schedule.packing, crate::combine::Packing::Wide);
    run(job, |step| mix(step).is_multiple_of(2));
}

#[test]
fn thousands_of_lots_are_bundled_beside_dense_ones_and_give_the_same_answers() {
    let aim = |_, random: u64| if random >> 62 == 0 { 3_000_000 + random % 700 } else { random };
    let job = Job { ranks: 64, cells: 12_800_000, aim, ..USUAL };
    let mut first = exchanges(job).remove(0);
    first.work(false).unwrap();
    assert!(first.source.staging.bundles());
    let mut stats = run(job, |step| mix(step).is_multiple_of(2));
    // The owner of the crowded cells has no dense lot, so it can borrow enough for one pass.
    assert_eq!(stats.remove(15).passes, 1);
    assert!(stats.iter().all(|stats| stats.passes > 1));
}

#[test]
fn each_pass_is_read_while_the_last_is_handed_over() {
    let plain = Job { cells: 3_000_000, writes: 1_000_000, ..USUAL };
    let bundled = Job { ranks: 128, cells: 6_400_000, writes: 150_000, ..USUAL };
    for job in [plain, bundled] {
        let (mut overlaps, mut before) = (0, 0);
        let count = |exchange: &Exchange| {
            let staging = &exchange.source.staging;
            if exchange.schedule.me() == Rank(0) && std::mem::replace(&mut before, staging.passes) < before {
                assert_eq!(staging.bundles(), job.ranks > 100);
                overlaps += u64::from(before > 1 && !staging.is_empty());
            }
        };
        let passes = watch(job, |_| false, count)[0].passes;
        assert!(passes > 2 && overlaps == passes - 1, "{overlaps} of {passes}");
    }
}

#[test]
fn one_sifting_serves_several_passes_and_an_input_far_beyond_the_budget_needs_a_few() {
    for (writes, siftings) in [(600_000, 1..=1), (2_000_000, 2..=7)] {
        let (mut sifted, mut before) = (0, 0);
        let count = |exchange: &Exchange| {
            let staging = &exchange.source.staging;
            if exchange.schedule.me() == Rank(0) && std::mem::replace(&mut before, staging.passes) < before {
                sifted += u64::from(staging.has_sifted());
            }
        };
        let passes = watch(Job { cells: 3_000_000, writes, ..USUAL }, |_| false, count)[0].passes;
        assert!(passes >= 3 * sifted && siftings.contains(&sifted), "{sifted} of {passes}");
    }
}

#[test]
fn a_sample_that_misses_most_writes_to_some_lots_costs_only_a_count() {
    /// The chunks that a census with a stride of 16 reads are spread evenly, and the rest crowd.
    fn crowd<const CELLS: u64>(position: u64, random: u64) -> u64 {
        let chunk = position / scan::CHUNK as u64;
        if mix(chunk / 16) % 16 == chunk % 16 { random } else { 1_000_000 + random % CELLS }
    }
    let even = Job { cells: 1_200_000, ranks: 2, writes: 16 * scan::QUANTUM as u64, ..USUAL };
    for (aim, is_misled) in [(even.aim, false), (crowd::<300>, true), (crowd::<50_000>, true)] {
        let mut sampled = [false; 2];
        let look =
            |exchange: &Exchange| sampled[usize::from(exchange.source.staging.has_counted_all())] = true;
        watch(Job { aim, ..even }, |_| false, look);
        assert!(sampled[0] && (sampled[1] || !is_misled));
    }
}

#[test]
fn a_round_with_other_writes_stages_them_in_the_memory_that_the_last_one_left() {
    let (job, mut legacy) =
        (Job { ranks: 1, cells: 3_000_000, writes: 3_000_000, ..USUAL }, Legacy::default());
    for round in 0..6 {
        let mut all = exchanges_of(job, |_| (Box::new(writes(job, round)), std::mem::take(&mut legacy)));
        (0..20).for_each(|_| _ = all[0].work(false).unwrap());
        assert!(all[0].holds_input());
        legacy = all.remove(0).end().1;
        // No entry is ever put in the middle of the first page.
        assert_eq!(std::mem::replace(&mut legacy.memory[99], 1), u8::from(round > 0));
    }
}

/// An input that changes once it has been counted.
struct Fickle([Held; 2], Cell<usize>);

impl Input for Fickle {
    fn writes(&self) -> Writes<'_> {
        // The first look is for the number of writes, and the second is the count.
        self.0[usize::from(self.1.replace(self.1.get() + 1) >= 2)].writes()
    }
}

#[test]
fn writes_that_move_within_a_bundle_after_they_were_counted_go_where_they_were_read() {
    let job = Job { ranks: 64, cells: 12_800_000, writes: 10_000, ..USUAL };
    let (schedule, counted) = (&exchanges(job)[0].schedule, writes(job, 0));
    let mut census = census::Census::new(schedule.lots(), counted.0.len());
    assert!(census.work(schedule, &counted.writes()));
    let allotment = allotment::Allotment::new(schedule, &census, allotment::USUAL_SLOT_BYTES);
    let rooms = allotment.rooms(schedule, allotment.draft(schedule, &census, 0)).unwrap();
    let turns = &rooms.iter().find(|room| room.turns.len() > 2).unwrap().turns;
    let is_in = |cell: u64, turn: u32| {
        let mut lot = [0];
        schedule.routes.lots(&[cell], &mut lot);
        lot[0] as usize == schedule.lot(turn as usize)
    };
    // The bundle's first and last lots are left empty, and one between them gets more than was counted.
    let target = *counted.0.iter().find(|&&cell| is_in(cell, turns[1])).unwrap();
    let read = |rank| {
        let mut held = writes(job, rank);
        let moves = |cell| rank == 0 && (is_in(cell, turns[0]) || is_in(cell, turns[turns.len() - 1]));
        held.0.iter_mut().filter(|cell| moves(**cell)).for_each(|cell| *cell = target);
        held
    };
    assert_ne!(read(0).0, counted.0);
    let fickle = |rank| Fickle([writes(job, rank), read(rank)], Cell::new(0));
    let all = exchanges_of(job, |rank| (Box::new(fickle(rank)), Legacy::default()));
    finish(job, (all, read), |_| false, |_| {});
}

#[test]
fn writes_that_move_to_a_lot_which_had_none_when_they_were_counted_are_noticed() {
    let fickle = || Fickle([0, 89_999].map(|cell| Held(vec![7, cell], vec![1.0; 2])), Cell::new(0));
    let mut first = exchanges_of(USUAL, |_| (Box::new(fickle()), Legacy::default())).remove(0);
    first.work(false).unwrap();
    assert!(matches!(first.work(false), Err(Trouble::Malformed(pass::CHANGED))));
}

#[test]
fn a_rank_combines_its_own_writes_only_where_cells_repeat() {
    let left = |aim| run(Job { aim, ..USUAL }, |_| false).into_iter().map(|stats| stats.entries_combined);
    assert!(left(USUAL.aim).sum::<u64>() > 239_000);
    // Rank 0 owns these cells, and leaves the work to its merger.
    assert!(left(|_, random| random % 500).skip(1).sum::<u64>() < 10_000);
}

/// Sixteen hosts of four ranks, with parcels of about a kilobyte.
const MANY_HOSTS: Job = Job { ranks: 64, cells: 320_000, writes: 15_000, host: |rank| rank / 4, ..USUAL };

#[test]
fn through_gates_a_rank_has_a_quarter_of_the_peers_and_sends_to_them_far_less_often() {
    let [rails, gates] = [false, true].map(|has_gates| {
        let job = Job { has_gates, ..MANY_HOSTS };
        let (mut all, mut pairs, mut bursts) = (exchanges(job), BTreeSet::new(), 0);
        for at in (0..all.len()).cycle().take(2000 * all.len()) {
            all[at].work(false).unwrap();
            while let Some((to, _, bytes)) = all[at].poll(usize::MAX) {
                if to.index() / 4 != at / 4 {
                    pairs.insert((at, to));
                    bursts += usize::from(!all[at].is_mid_burst());
                }
                all[to.index()].handle(Rank(at as u32), &bytes).unwrap();
            }
        }
        check(job, all, |rank| writes(job, rank));
        (pairs.len(), bursts)
    });
    assert_eq!([rails.0, gates.0], [64 * 15, 16 * 15]);
    assert!(3 * gates.1 < rails.1, "{} bursts against {}", gates.1, rails.1);
}

#[test]
fn gates_keep_to_the_budget_and_never_jam_whichever_ranks_and_links_lag() {
    let aims: [fn(u64, u64) -> u64; 3] = [
        USUAL.aim,
        |_, random| 5000 + random % 5000,
        |position, random| position / 2000 * 41_000 + random % 3000,
    ];
    let hosts: [fn(u32) -> u32; 2] = [MANY_HOSTS.host, u32::isqrt];
    for seed in 0..24 {
        let job = Job { aim: aims[seed % 3], host: hosts[seed % 2], has_gates: true, ..MANY_HOSTS };
        let mut all = exchanges(job);
        let mut on_the_way = vec![VecDeque::new(); all.len()];
        for step in (seed as u64) << 32..((seed as u64) << 32) + 400_000 {
            // An eighth of the ranks are held up for a long while at a time.
            let at = mix(step) as usize % all.len();
            if mix((step >> 13) << 8 | at as u64).is_multiple_of(8) {
                continue;
            }
            let mut passed = [0; 64];
            for (from, bytes) in std::mem::take(&mut on_the_way[at]) {
                if let Ok((Message::Passed { .. }, run)) = Message::read(&bytes) {
                    passed[Rank::index(from)] += run.len();
                }
                all[at].handle(from, &bytes).unwrap();
            }
            let schedule = &all[at].schedule;
            assert!(passed.iter().all(|&bytes| bytes <= schedule.gate_credit(schedule.host).0));
            all[at].work(seed % 4 == 0).unwrap();
            while let Some((to, _, bytes)) = all[at].poll([0, 1, usize::MAX][mix(!step) as usize % 3]) {
                on_the_way[to.index()].push_back((Rank(at as u32), bytes));
            }
            let pool = all[at].schedule.settings.terms.budget_bytes as usize / 8;
            assert!(all[at].gate.bytes() <= pool);
        }
        check(job, all, |rank| writes(job, rank));
    }
}

#[test]
fn a_parcel_waits_for_others_of_its_own_sweep_but_never_for_a_later_one() {
    let Exchange { schedule, mut outbox, .. } = exchanges(Job { has_gates: true, ..MANY_HOSTS }).remove(1);
    let mut leaving_after = |sweep: usize, merger| {
        outbox.parcel(&schedule, (sweep, Rank(merger)), sweep + 1, message::Form::Packed, &[0; 10]);
        std::iter::from_fn(|| outbox.poll(usize::MAX)).count()
    };
    assert_eq!(
        [(0, 4), (0, 5), (1, 4), (1, 8)].map(|(sweep, merger)| leaving_after(sweep, merger)),
        [0, 0, 2, 1]
    );
}
