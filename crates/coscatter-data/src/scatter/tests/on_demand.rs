//! Inputs that come a chunk at a time, and whose size is only guessed until they have been read once.

use super::harness::{Held, Job, Link, Running};
use super::{USUAL, total};
use crate::ExchangeError;
use crate::combine::Element;
use coscatter_base::{BadInput, Cells, Input, Next, Stats, Writes};

const CHUNK: usize = 1000;
/// Its pool holds 209,715 entries, and it has a buffer for each tile.
const ROOMY: Job = Job { ranks: 4, budget_bytes: 4 << 20, ..USUAL };

/// The first reading gives `states[0]`, and all later ones `states[1]`.
struct Chunked {
    states: [Held; 2],
    readings: usize,
    /// None between readings.
    first: Option<usize>,
    expected: usize,
    is_read_once: bool,
}

impl Chunked {
    fn state(&self) -> &Held {
        &self.states[self.readings.min(1)]
    }
}

impl Input for Chunked {
    fn writes(&self) -> Writes<'_> {
        let Held(cells, values) = self.state();
        let range = self.first.map_or(0..0, |first| first..cells.len().min(first + CHUNK));
        let components = values.len() / cells.len().max(1);
        Writes {
            cells: Cells::U64(&cells[range.clone()]),
            values: f64::values(&values[components * range.start..components * range.end]),
            first_index: 0,
        }
    }

    fn expected_values(&self) -> Option<usize> {
        Some(self.expected)
    }

    fn is_read_once(&self) -> bool {
        self.is_read_once
    }

    fn next_chunk(&mut self) -> Result<Next, BadInput> {
        assert!(self.readings == 0 || !self.is_read_once, "it is read again");
        let next = self.first.map_or(0, |first| first + CHUNK);
        self.first = Some(next).filter(|&first| first < self.state().0.len());
        self.readings += usize::from(self.first.is_none());
        Ok(if self.first.is_some() { Next::Chunk } else { Next::End })
    }
}

pub(super) fn start(job: Job, guess: fn(usize) -> usize, change: fn(&mut [Held; 2])) -> Running {
    Running::new(job, job.workspaces(), |rank| {
        let mut states = [job.input(rank), job.input(rank)];
        change(&mut states);
        Box::new(Chunked {
            expected: guess(states[0].0.len()),
            states,
            readings: 0,
            first: Some(0),
            is_read_once: false,
        })
    })
}

pub(super) fn start_once(job: Job, change: fn(&mut Held)) -> Running {
    Running::new(job, job.workspaces(), |rank| {
        let mut states = [job.input(rank), Held(Vec::new(), Vec::new())];
        change(&mut states[0]);
        Box::new(Chunked { expected: 0, states, readings: 0, first: Some(0), is_read_once: true })
    })
}

#[test]
fn an_input_that_can_be_read_only_once_is_whatever_its_length() {
    let sizes: [fn(u32) -> u64; 3] = [|_| 300, |rank| 90_000 * u64::from(rank), |_| 150_000];
    for seed in 0..36 {
        let (writes, cells) = (sizes[seed % 3], [700, 90_000, 600_000, 1 << 40][seed / 3 % 4]);
        let (link, seed) = ([Link::Fast, Link::Slow, Link::Changing][seed / 12], seed as u64);
        let (moves, may_start_early, has_pairs) = (seed % 2 == 1, seed % 5 < 3, seed % 7 == 0);
        let job = Job { ranks: 4, writes, cells, link, seed, moves, may_start_early, has_pairs, ..USUAL };
        assert!(start_once(job, |_| {}).finish().0.iter().all(|it| it.passes == 1), "{job:?}");
    }
}

#[test]
fn wide_values_late_in_such_an_input_are_exact_if_the_sums_fit_the_bound_and_refused_if_not() {
    let widen: fn(&mut Held) = |held| {
        for (at, sign) in [1.0, -1.0].into_iter().flat_map(|sign| (0..150_000).map(move |at| (at, sign))) {
            held.0.push(held.0[at]);
            held.1.push(sign / 3.0 * 2f64.powi(at as i32 % 2000 - 1000));
        }
    };
    start_once(Job { writes: |_| 300_000, cells: 700, ..ROOMY }, widen).finish();
    let ended = start_once(Job { writes: |_| 300_000, ..ROOMY }, widen).settle(&mut |_, _| {});
    assert!(matches!(ended, Err(ExchangeError::NoMemory(_))), "{ended:?}");
}

#[test]
fn sums_of_such_an_input_whose_tables_would_not_fit_the_bound_are_packed_and_stay_exact() {
    for seed in 0..12 {
        let (binades, cells) = ([40, 70][seed % 2], [90_000, 300_000][seed / 2 % 2]);
        let (link, moves) = ([Link::Fast, Link::Slow, Link::Changing][seed / 4], seed % 3 == 0);
        let job = Job { writes: |_| 150_000, cells, binades, link, moves, seed: seed as u64, ..USUAL };
        let bound = job.budget_bytes + 5 * 8 * job.layout().largest_block();
        let all = start_once(job, |_| {}).finish().0;
        assert!(all.iter().all(|stats| stats.peak_buffer_bytes <= bound), "{job:?}");
    }
}

pub(super) fn start_once_with_disks(job: Job) -> Running {
    let mut running = start_once(job, |_| {});
    running.members.iter_mut().for_each(|it| it.workspace.spill.has_disk = true);
    running
}

#[test]
fn sums_of_such_an_input_that_would_not_fit_packed_are_spilled_and_stay_exact() {
    for seed in 0..6 {
        let (binades, cells) = ([200, 2000][seed % 2], [90_000, 300_000][seed / 2 % 2]);
        let (link, moves) = ([Link::Fast, Link::Slow, Link::Changing][seed / 2], seed % 3 == 0);
        let job = Job { writes: |_| 150_000, cells, binades, link, moves, seed: seed as u64, ..USUAL };
        let bound = job.budget_bytes + 5 * 8 * job.layout().largest_block();
        let all = start_once_with_disks(job).finish().0;
        assert!(all.iter().all(|stats| stats.peak_buffer_bytes <= bound), "{job:?}");
    }
}

#[test]
fn a_spilled_sum_that_the_disk_has_changed_fails_the_round() {
    let job = Job { writes: |_| 150_000, cells: 300_000, binades: 2000, ..USUAL };
    let mut is_changed = false;
    let ended = start_once_with_disks(job).settle(&mut |running, _| {
        if !is_changed && let Some(record) = running.members[0].spilled.get_mut(&0) {
            let mut bytes = record.to_vec();
            bytes[record.len() / 2] ^= 1;
            (*record, is_changed) = (bytes.into(), true);
        }
    });
    assert!(matches!(ended, Err(ExchangeError::Disk(_))), "{ended:?}");
}

#[test]
#[should_panic(expected = "stops: NoMemory")]
fn known_issue_without_a_disk_such_an_input_lacks_memory_for_wide_sums_that_arrays_commit() {
    let job = Job { writes: |_| 150_000, cells: 300_000, binades: 2000, ..USUAL };
    assert!(job.start().settle(&mut |_, _| {}).is_ok());
    start_once(job, |_| {}).finish();
}

#[test]
fn repeats_of_hashed_keys_take_no_memory_of_their_own() {
    const KEYS: u64 = 20_000;
    for seed in 0..4 {
        let (moves, has_pairs, binades) = (seed % 2 == 1, seed == 3, if seed == 2 { 40 } else { 0 });
        let (writes, aim) = (|_| 30 * KEYS, |nth, _| coscatter_base::mix(nth % KEYS));
        let job = Job {
            ranks: 3,
            host: |rank| rank,
            writes,
            aim,
            cells: 1 << 50,
            moves,
            has_pairs,
            binades,
            seed,
            ..USUAL
        };
        for stats in start_once(job, |_| {}).finish().0 {
            assert!(stats.peak_buffer_bytes < 2 * job.budget_bytes + 400 * KEYS / 3, "{job:?}: {stats:?}");
        }
    }
}

/// The counts of all ranks, with and without moved ranges, and with guesses that are right, low and high.
fn runs(job: Job) -> Vec<Stats> {
    let guesses: [fn(usize) -> usize; 3] = [|values| values, |_| CHUNK, |values| 100 * values];
    let run = |seed: usize| {
        let job = Job { seed: seed as u64, moves: seed % 2 == 1, may_start_early: seed >= 3, ..job };
        start(job, guesses[seed % 3], |_| {}).finish().0
    };
    (0..6).flat_map(run).collect()
}

fn passes(all: &[Stats]) -> Vec<u64> {
    all.iter().map(|stats| stats.passes).collect()
}

#[test]
fn writes_on_demand_that_fit_the_pool_are_read_once_whatever_the_guess() {
    for link in [Link::Fast, Link::Slow] {
        let all = runs(Job { link, writes: |_| 160_000, ..ROOMY });
        assert!(all.iter().all(|it| (it.passes, it.writes) == (1, 160_000)), "{:?}", passes(&all));
    }
    for job in [
        Job { writes: |rank| 700 * u64::from(rank), ..ROOMY },
        Job { writes: |_| 5000, cells: 1 << 40, budget_bytes: 8 << 20, ..ROOMY },
    ] {
        assert!(runs(job).iter().all(|it| it.passes == 1), "{job:?}");
    }
}

#[test]
fn a_few_pools_on_demand_take_fewer_readings_on_a_fast_link_and_fewer_entries_on_a_slow_one() {
    let job = Job { writes: |_| 800_000, cells: 100_000, ..ROOMY };
    let run = |link| start(Job { link, ..job }, |values| values, |_| {}).finish().0;
    let ([fast, slow], arrays) = ([Link::Fast, Link::Slow].map(run), Job { link: Link::Fast, ..job }.run());
    for stats in [&fast[0], &arrays[0]] {
        assert!(stats.passes <= 3 && slow[0].passes >= 5 && stats.entries_streamed > 0, "{stats:?}");
    }
    let sent = |stats: &[Stats]| total(stats, |stats| stats.entries_sent);
    assert!(10 * sent(&slow) < 11 * sent(&Job { link: Link::Slow, ..job }.run()), "{:?}", slow[0]);
}

#[test]
fn writes_on_demand_far_beyond_the_pool_are_read_once_and_once_more_for_each_band() {
    let all = runs(Job { writes: |_| 1_100_000, ranks: 2, cells: 4000, ..ROOMY });
    assert!(all.iter().all(|it| (it.passes, it.writes) == (2, 1_100_000)), "{:?}", passes(&all));
    let job = Job { writes: |_| 1_100_000, ranks: 2, cells: 400_000, ..ROOMY };
    let bands = job.run()[0].passes;
    assert_eq!(passes(&start(job, |_| CHUNK, |_| {}).finish().0), [1 + bands; 2]);
}

#[test]
fn a_later_reading_with_other_writes_or_another_count_is_bad_input() {
    let changes: [fn(&mut [Held; 2]); 6] = [
        |[_, it]| it.0[77_777] ^= 1,
        |[_, it]| _ = (it.0.pop(), it.1.pop()),
        |[_, it]| *it = Held(Vec::new(), Vec::new()),
        |[_, it]| *it = Held(it.0.repeat(3), it.1.repeat(3)),
        |[_, it]| _ = (it.0.push(0), it.1.push(0.0)),
        // Only the count differs.
        |both| *both = [100_000, 100_001].map(|count| Held(vec![0; count], vec![0.0; count])),
    ];
    for (change, link) in changes.into_iter().flat_map(|it| [(it, Link::Fast), (it, Link::Slow)]) {
        let job = Job { ranks: 4, writes: |_| 120_000, cells: 600_000, link, ..USUAL };
        let ended = start(job, |values| values, change).settle(&mut |_, _| {});
        assert!(matches!(ended, Err(ExchangeError::BadInput(BadInput::Changed))), "{ended:?}");
    }
}

#[test]
fn a_later_reading_with_changes_that_cancel_in_a_plain_sum_is_bad_input() {
    let changes: [fn(&mut [Held; 2]); 4] = [
        |[_, it]| it.1.swap(70_000, 70_001),
        |[_, it]| it.0.swap(70_000, 70_128),
        |[_, it]| it.1[70_000..70_002].iter_mut().for_each(|value| *value = -*value),
        |[first, later]| (first.1[500], first.1[501], later.1[500], later.1[501]) = (0.0, 1.0, 1.0, 0.0),
    ];
    for (change, link) in changes.into_iter().flat_map(|it| [(it, Link::Fast), (it, Link::Slow)]) {
        let job = Job { ranks: 4, writes: |_| 120_000, cells: 600_000, link, ..USUAL };
        let ended = start(job, |values| values, change).settle(&mut |_, _| {});
        assert!(matches!(ended, Err(ExchangeError::BadInput(BadInput::Changed))), "{ended:?}");
    }
}

#[test]
#[ignore = "it prints the counts for journal/on-demand.md"]
fn readings_and_entries_on_the_link() {
    let sizes: [fn(u32) -> u64; 5] = [|_| 300_000, |_| 600_000, |_| 1_200_000, |_| 1_900_000, |_| 6_000_000];
    for (writes, cells) in sizes.into_iter().flat_map(|it| [(it, 600_000), (it, 6_000_000)]) {
        for link in [Link::Fast, Link::Slow] {
            let job = Job { writes, cells, link, budget_bytes: 8 << 20, ..USUAL };
            let counts = |stats: Vec<Stats>| (stats[0].passes, total(&stats, |stats| stats.entries_sent));
            let (arrays, on_demand) = (counts(job.run()), counts(start(job, |it| it, |_| {}).finish().0));
            println!("{} writes, {cells} cells, {link:?}: {arrays:?} {on_demand:?}", writes(0));
        }
    }
}
