//! Ranks with several threads. Their answers are those of any other run.

use super::harness::{Held, Job, Link, Running};
use super::zones::ZONED;
use super::{USUAL, total};
use crate::ExchangeError;
use crate::combine::Element;
use crate::workspace::Workspace;
use coscatter_base::{BadInput, Cells, Durability, Input, Next, Policy, Stats, Writes, mix};
use coscatter_os::{Crew, Workers};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// New threads for each fork, which it counts.
#[derive(Default)]
struct Spawner(AtomicUsize);

impl Workers for Spawner {
    fn run(&self, others: usize, work: &(dyn Fn() + Sync)) {
        self.0.fetch_add(1, Relaxed);
        std::thread::scope(|scope| {
            (0..others).for_each(|_| drop(scope.spawn(work)));
            work();
        });
    }
}

/// Most ranks have from two to five threads, and some have one. Odd seeds run the jobs one after another.
fn workspaces(job: Job, spawner: &Arc<Spawner>) -> Vec<Workspace> {
    let mut all = job.workspaces();
    for (rank, workspace) in (0..).zip(&mut all) {
        let workers = job.seed.is_multiple_of(2).then(|| spawner.clone() as _);
        workspace.crew = Crew::new(5 - (job.seed / 2 + rank) as usize % 5, workers);
    }
    all
}

/// Gives the counts, and how often threads were used.
fn run(job: Job) -> (Vec<Stats>, usize) {
    let spawner = Arc::default();
    let stats = Running::new(job, workspaces(job, &spawner), |rank| Box::new(job.input(rank))).finish().0;
    (stats, spawner.0.load(Relaxed))
}

const ROOMY: Job = Job { ranks: 4, writes: |_| 200_000, cells: 40_000, budget_bytes: 4 << 20, ..USUAL };

#[test]
fn hashed_keys_are_merged_exactly_for_a_slow_link() {
    for seed in 0..4 {
        let aim = |_, random| mix(random % 8000);
        run(Job {
            cells: 1 << 50,
            writes: |_| 40_000,
            aim,
            link: Link::Slow,
            moves: seed >= 2,
            seed,
            ..ROOMY
        });
    }
}

#[test]
fn any_input_link_and_plan_ends_with_the_right_answer() {
    let hosts: [fn(u32) -> u32; 3] = [|rank| rank / 2, |rank| rank, |_| 0];
    let writes: [fn(u32) -> u64; 3] =
        [|_| 60_000, |_| 300_000, |rank| if rank == 1 { 1_200_000 } else { 30 }];
    let aims: [fn(u64, u64) -> u64; 5] = [
        |_, random| random,
        |n, _| n / 9,
        |_, random| random % 700,
        |n, random| random >> (n % 60),
        |_, _| 9999,
    ];
    let (mut stats, mut forks) = (Vec::new(), 0);
    for seed in 0..90 {
        let pick = |salt: u64, bound: u64| (mix(seed << 8 | salt) % bound) as usize;
        let has_pairs = pick(0, 5) == 0;
        let (more, its_forks) = run(Job {
            host: hosts[pick(1, 3)],
            writes: writes[pick(2, 3)],
            aim: aims[pick(3, 5)],
            cells: [12_000, 40_000, 400_000][pick(4, 3)],
            binades: if has_pairs { 0 } else { [0, 0, 60, 2000][pick(5, 4)] },
            has_pairs,
            moves: pick(6, 3) == 0,
            link: [Link::Fast, Link::Slow, Link::Changing][pick(7, 3)],
            durability: [Durability::Bare, Durability::Stored][pick(8, 2)],
            seed,
            ..ROOMY
        });
        (forks, _) = (forks + its_forks, stats.extend(more));
    }
    assert!(stats.iter().any(|it| it.narrowings > 0) && stats.iter().any(|it| it.entries_streamed > 0));
    assert!(forks > 1000, "{forks}");
}

#[test]
fn a_host_still_holds_its_sums_from_lot_to_lot() {
    for seed in 0..8 {
        let (link, binades) = ([Link::Slow, Link::Fast][seed as usize / 4], [0, 0, 0, 40][seed as usize % 4]);
        let job = Job { writes: |_| 1_500_000, cells: 24_000, link, binades, seed, ..ROOMY };
        let (stats, _) = run(job);
        let (sent, streamed) = (total(&stats, |it| it.entries_sent), total(&stats, |it| it.entries_streamed));
        assert!(
            streamed > 4_000_000 && (binades > 0 || seed >= 4 || sent <= 2 * job.cells),
            "{sent} of {streamed} in {job:?}"
        );
    }
}

#[test]
fn held_sums_keep_to_their_room_though_later_terms_widen_them() {
    for seed in [1, 3] {
        let job = Job {
            writes: |_| 700_000,
            cells: 400_000,
            link: Link::Slow,
            policy: Policy::Dealt,
            seed,
            ..ROOMY
        };
        // Each cell then needs a digit more than a new table has.
        let input = |rank| {
            let Held(cells, values) = job.input(rank);
            let large = [1e36, -1e36].into_iter().flat_map(|term| std::iter::repeat_n(term, cells.len()));
            Box::new(Held(cells.repeat(3), values.iter().copied().chain(large).collect())) as _
        };
        let (mut running, mut fullest) = (Running::new(job, workspaces(job, &Arc::default()), input), 0);
        let mut weigh = |running: &mut Running, _: &mut _| {
            let aggregator = &running.members[running.turn.index()].exchange.routed.aggregator;
            fullest = fullest.max((100 * aggregator.bytes()).checked_div(aggregator.room_bytes).unwrap_or(0));
        };
        running.settle(&mut weigh).unwrap();
        running.finish();
        assert!((80..=110).contains(&fullest), "{fullest}% in {job:?}");
    }
}

#[test]
fn each_write_is_still_partitioned_twice() {
    for seed in 0..8 {
        let aim: fn(u64, u64) -> u64 =
            if seed < 4 { ZONED.aim } else { |n, random| if n % 3 == 0 { random % 50 } else { random } };
        let job = Job { budget_bytes: 4 << 20, aim, seed, ..ZONED };
        let job = Job {
            ranks: 24,
            host: |rank| rank / 2,
            writes: |_| 250_000,
            cells: 24 * if seed % 4 == 3 { 7000 } else { 15_000 },
            has_pairs: seed % 4 == 3,
            ..job
        };
        let (stats, forks) = run(job);
        assert_eq!(total(&stats, |it| it.entries_sorted), total(&stats, |it| it.writes), "{job:?}");
        assert!(seed % 2 == 1 || forks > 100, "{forks}");
    }
}

#[test]
fn a_local_input_leaves_next_to_nothing_in_the_pool_though_threads_share_tiles() {
    let aims: [fn(u64, u64) -> u64; 3] = [|position, _| position / 16, |_, _| 7, |_, random| random % 5000];
    for (aim, seed) in aims.into_iter().flat_map(|aim| (0..4).map(move |seed| (aim, seed))) {
        let (stats, forks) =
            run(Job { ranks: 1, writes: |_| 600_000, budget_bytes: 16 << 20, aim, seed, ..ROOMY });
        assert!(stats[0].entries_combined < 6000 && (seed % 2 == 1 || forks > 0), "{forks}: {stats:?}");
    }
}

/// Some writes of a rank, on demand.
struct Made {
    held: Arc<Held>,
    all: std::ops::Range<usize>,
    /// None between readings.
    first: Option<usize>,
}

impl Input for Made {
    fn writes(&self) -> Writes<'_> {
        let some = self.first.map_or(0..0, |first| first..self.all.end.min(first + 3000));
        Writes {
            cells: Cells::U64(&self.held.0[some.clone()]),
            values: f64::values(&self.held.1[some]),
            first_index: 0,
        }
    }

    fn expected_values(&self) -> Option<usize> {
        Some(self.all.len())
    }

    fn next_chunk(&mut self) -> Result<Next, BadInput> {
        self.first =
            Some(self.first.map_or(self.all.start, |first| first + 3000)).filter(|&it| it < self.all.end);
        Ok(if self.first.is_some() { Next::Chunk } else { Next::End })
    }

    fn parts(&self, count: usize) -> Vec<Box<dyn Input>> {
        let bound = |nth| self.all.end * nth / count;
        let part =
            |nth| Made { held: self.held.clone(), all: bound(nth)..bound(nth + 1), first: Some(bound(nth)) };
        Vec::from_iter((0..count).map(|nth| Box::new(part(nth)) as _))
    }
}

#[test]
fn writes_that_are_made_on_demand_count_once_however_often_they_are_read() {
    // Of rank 0's writes a quarter, or nearly all, are for other blocks.
    let aims: [fn(u64, u64) -> u64; 2] =
        [|n, random| if n % 4 == 0 { random } else { random % 3000 }, USUAL.aim];
    let passes = (0..8).map(|seed| {
        let writes = |rank| if rank == 0 { 1_400_000 } else { 50_000 };
        let job = Job {
            writes,
            aim: aims[seed / 4],
            link: Link::Slow,
            moves: seed % 3 == 0,
            seed: seed as u64,
            ..ROOMY
        };
        let input = |rank| {
            let held = Arc::new(job.input(rank));
            Box::new(Made { all: 0..held.0.len(), held, first: Some(0) }) as _
        };
        Running::new(job, workspaces(job, &Arc::default()), input).finish().0[0].passes
    });
    let passes = Vec::from_iter(passes);
    assert!(passes.iter().all(|&it| it > 1), "{passes:?}");
}

/// A caller whose deadline has passed returns only once nothing holds its writes, and a round can stay open for any time.
#[test]
fn the_threads_parts_of_an_input_are_dropped_with_it() {
    let job = Job { ranks: 2, aim: |_, random| random % 3000, seed: 1, ..ROOMY };
    let held = Vec::from_iter((0..job.ranks).map(|rank| Arc::new(job.input(rank))));
    let made = |held: &Arc<Held>| Made { all: 0..held.0.len(), held: held.clone(), first: Some(0) };
    let mut running =
        Running::new(job, workspaces(job, &Arc::default()), |rank| Box::new(made(&held[rank as usize])));
    assert!(Arc::strong_count(&held[0]) > 2, "rank 0 reads its own writes in parts");
    running.settle(&mut |_, _| {}).unwrap();
    assert!(!running.members[0].exchange.holds_input());
    assert_eq!(Arc::strong_count(&held[0]), 1);
    running.finish();
}

#[test]
fn the_first_bad_index_is_named_whichever_thread_finds_one_first() {
    for seed in 0..12 {
        let job = Job { writes: if seed < 6 { |_| 100_000 } else { |_| 400_000 }, seed, ..ROOMY };
        let first = 20_000 + 7001 * seed;
        let input = |rank| {
            let mut held = job.input(rank);
            held.0
                .iter_mut()
                .skip(first as usize)
                .step_by(150)
                .take(if rank == 0 { 9 } else { 0 })
                .for_each(|it| *it = job.cells);
            Box::new(held) as _
        };
        let error =
            Running::new(job, workspaces(job, &Arc::default()), input).settle(&mut |_, _| {}).unwrap_err();
        let is_first = matches!(error, ExchangeError::BadInput(BadInput::IndexOutOfRange { position, .. }) if position == first);
        assert!(is_first, "{error:?} for {first}");
    }
}
