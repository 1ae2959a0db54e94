//! Holds the source's kernels to plain models, with every set of instructions that the processor has.

use super::buckets::has_many_repeats;
use super::checksum::Checksum;
use super::input::{Batch, Onlookers};
use super::pool::{self, Pool};
use super::radix::{self, Radix};
use super::refiner::Refiner;
use super::stripes::Claims;
use crate::combine::Entry;
use crate::flow::message::Span;
use crate::plan::{Lane, Tiling};
use coscatter_base::{BadInput, Cells, Layout, Rank, Values, Writes, mix};
use coscatter_os::Region;
use coscatter_os::cpu::Simd;
use std::sync::Arc;

const SHIFT: u32 = 8;
const SWEEPS: std::ops::Range<u32> = 1..4;

fn pool(entries: usize, page_entries: usize) -> Pool {
    Pool::new(
        (
            Arc::new(Region::anonymous(entries * size_of::<Entry>()).unwrap()),
            entries * size_of::<Entry>(),
            super::Part::Whole,
        ),
        (page_entries, entries),
        (Claims::default(), 1),
    )
}

/// Empties the pages into `found`, as words and positions.
fn collect(tiling: &Tiling, radix: &mut Radix, pool: &mut Pool, found: &mut Vec<(u64, u64)>) {
    let mut spans =
        if radix.is_coarse() { Vec::new() } else { radix.take(pool, tiling.positions(&SWEEPS).start) };
    while radix.first_filled(pool).is_some() {
        let lot = Refiner::default().take((tiling, 0), (radix, pool), 40).unwrap();
        assert!(lot.len() <= 42 && lot.is_sorted_by_key(|span| span.position));
        spans.extend(lot);
    }
    for Span { position, extent } in spans {
        found.extend(pool.entries(extent).iter().map(|entry| (entry.word, position + u64::from(entry.slot))));
        pool.release(extent);
    }
}

#[test]
fn a_pass_keeps_exactly_the_writes_of_its_window_in_any_order_though_the_pool_keeps_running_out() {
    // The window of the last has just too many tiles for buffers.
    for ranks in [4, 341, 342] {
        check_passes::<u32>(ranks);
        check_passes::<u64>(ranks);
    }
}

fn check_passes<L: Lane>(ranks: u64) {
    let tiling = Tiling::new(&Layout::blocks(1250 * ranks, ranks as usize), SHIFT).unwrap();
    let (window, values) = (tiling.positions(&SWEEPS), Vec::from_iter(0..20_003u64));
    let orders: [fn(u64) -> u64; 4] = [mix, |n| mix(n) % 5000, |n| n / 5, |n| 300 + mix(n) % 64 / 63 * 2500];
    let ways = Simd::ALL.into_iter().flat_map(|simd| [1, 3, ranks].map(|partitions| (simd, partitions)));
    for ((simd, partitions), order) in ways.flat_map(|way| orders.map(|order| (way, order))) {
        let (simd, cells) =
            (simd.min(Simd::best()), Vec::from_iter(values.iter().map(|&n| order(n) % (1250 * ranks))));
        simd.force().unwrap();
        let writes = Writes { cells: Cells::U64(&cells), values: Values::U64(&values), first_index: 0 };
        let (mut radix, mut pool) = (Radix::new(Vec::new(), &tiling, partitions, true), pool(1024, 64));
        let (mut batch, mut read, mut found) = (Batch::new(), 0, Vec::new());
        radix.begin(&SWEEPS, |_| 0);
        while read < cells.len() || !batch.is_empty() {
            if batch.is_empty() {
                let how = (simd, &tiling, Some(&window));
                read += batch.read::<L>((&writes, read..cells.len()), how, &mut Default::default()).unwrap();
            } else {
                pool::finish_writing();
                collect(&tiling, &mut radix, &mut pool, &mut found);
            }
            batch.offer::<L>(|positions, words| radix.put(&mut pool.pages(), positions, words));
        }
        pool::finish_writing();
        collect(&tiling, &mut radix, &mut pool, &mut found);
        while !radix.close(&mut pool) {
            assert!(ranks > 4, "the pool has a page for each partition");
            collect(&tiling, &mut radix, &mut pool, &mut found);
        }
        collect(&tiling, &mut radix, &mut pool, &mut found);
        found.sort_unstable();
        let positions = cells.iter().map(|cell| tiling.position(Rank((cell / 1250) as u32), cell % 1250));
        let expected = Vec::from_iter((0..).zip(positions).filter(|(_, position)| window.contains(position)));
        assert!(found == expected, "{simd:?}");
    }
}

#[test]
fn a_short_index_is_refused_exactly_if_it_lies_outside_the_layout() {
    let edges = [0, 1, 2, 4999, 5000, 5001, (1 << 31) - 1, 1 << 31, 3_000_000_000, u32::MAX];
    let layouts = [5000, 3_000_000_001, 1 << 40].into_iter().flat_map(|cells| [(cells, 0), (cells, 1)]);
    for ((cells, first_index), edge) in layouts.flat_map(|layout| edges.map(|edge| (layout, edge))) {
        let (tiling, mut all) = (Tiling::new(&Layout::blocks(cells, 4), 16).unwrap(), [7; 100]);
        all[42] = edge;
        let signed = (Cells::I32(bytemuck::cast_slice(&all)), i64::from(edge as i32));
        for (indices, index) in [(Cells::U32(&all), i64::from(edge)), signed] {
            let writes = Writes { cells: indices, values: Values::U32(&all), first_index };
            let read = if tiling.is_narrow() { Batch::read::<u32> } else { Batch::read::<u64> };
            let found = read(
                &mut Batch::new(),
                (&writes, 0..100),
                (Simd::Plain, &tiling, None),
                &mut Default::default(),
            );
            match (0..cells as i64).contains(&(index - first_index as i64)) {
                true => assert_eq!(found.unwrap(), 100),
                false => {
                    assert!(matches!(found, Err(BadInput::IndexOutOfRange { position: 42, .. })), "{index}")
                }
            }
        }
    }
}

/// The entries and the checksum of some writes, which come in chunks of `chunk`.
fn read_all(
    simd: Simd,
    (tiling, window): (&Tiling, Option<&std::ops::Range<u64>>),
    (cells, first_index): (&[u64], u64),
    widths: usize,
    chunk: usize,
) -> Result<(Vec<(u32, u64)>, Checksum), BadInput> {
    simd.force().unwrap();
    let (mut batch, mut found, mut checksum) = (Batch::new(), Vec::new(), Checksum::default());
    for (nth, wide) in cells.chunks(chunk).enumerate() {
        let (short, mut read) = (Vec::from_iter(wide.iter().map(|&cell| cell as u32)), 0);
        let [signed, long] =
            [Cells::I32(bytemuck::cast_slice(&short)), Cells::I64(bytemuck::cast_slice(wide))];
        let cells = [Cells::U32(&short), Cells::U64(wide), signed, long][widths % 4];
        // Some are NaNs.
        let bits =
            Vec::from_iter((0..wide.len()).map(|at| (nth * chunk + at) as u64).map(|n| mix(n) | mix(!n)));
        let halves = Vec::from_iter(bits.iter().map(|&bits| bits as u32));
        let values = [
            Values::U32(&halves),
            Values::I32(bytemuck::cast_slice(&halves)),
            Values::F32(bytemuck::cast_slice(&halves)),
            Values::U64(&bits),
            Values::I64(bytemuck::cast_slice(&bits)),
            Values::F64(bytemuck::cast_slice(&bits)),
        ];
        let writes = Writes { cells, values: values[widths / 4], first_index };
        while read < wide.len() {
            let onlookers = &mut Onlookers { checksum: Some(&mut checksum), ..Default::default() };
            read += batch.read::<u32>((&writes, read..wide.len()), (simd, tiling, window), onlookers)?;
            batch.offer::<u32>(|positions, words| {
                found.extend(positions.iter().copied().zip(words.iter().copied()));
                words.len()
            });
        }
    }
    Ok((found, checksum))
}

#[test]
fn flat_indices_of_any_type_give_the_entries_the_checksum_and_the_errors_of_plain_code() {
    let layouts = [(7, 4), (5000, 3), (1 << 20, 4), (2_000_000_000, 2048), ((1 << 31) - 1, 7), (1 << 31, 1)];
    for (nth, (cells, ranks)) in (0..192).flat_map(|nth| layouts.map(|layout| (nth, layout))) {
        let (tiling, base) = (Tiling::new(&Layout::blocks(cells, ranks), 6).unwrap(), nth as u64 / 24 % 2);
        let windows = [0..tiling.sweeps(), 0..tiling.sweeps() / 2, tiling.sweeps() / 2..tiling.sweeps()]
            .map(|it| tiling.positions(&it));
        let how = (&tiling, windows.get(nth / 48));
        let near_an_end =
            |n: u64| (mix(n) % (ranks as u64 + 1) * cells.div_ceil(ranks as u64)).saturating_sub(n % 2);
        let start = u64::from(tiling.sweeps() / 2) * tiling.sweep_values();
        let near_an_end =
            |n: u64| (near_an_end(n) + [0, 0, start, mix(n) % cells][n as usize / 2 % 4]) % (cells + 1);
        let sound = Vec::from_iter((0..1500).map(|n| near_an_end(n).min(cells - 1) + base));
        for edge in [base, base.wrapping_sub(1), cells + base, 1 << 31, (1 << 32) + 1, u64::MAX] {
            let mut all = sound.clone();
            all[700] = edge;
            let expected = read_all(Simd::Plain, how, (&all, base), nth % 24, 1500);
            assert!(
                read_all(Simd::best(), how, (&all, base), nth % 24, 1500) == expected,
                "{nth}, {cells}, {edge}"
            );
            assert!(
                read_all(Simd::best(), how, (&all, base), nth % 24, 601).ok() == expected.ok(),
                "{nth}, {cells}"
            );
        }
    }
}

#[test]
fn a_tile_is_combined_only_if_that_leaves_under_a_third_of_its_entries() {
    let has_many = |slot: fn(u64) -> u64| {
        let mut pool = pool(1 << 16, 256);
        let mut spans = Vec::new();
        for first in (0..1 << 16).step_by(256) {
            let extent = pool.allocate(0, 0).unwrap();
            for (entry, n) in pool.entries(extent).iter_mut().zip(first..) {
                entry.slot = slot(n) as u16;
            }
            spans.push(Span { position: 0, extent });
        }
        has_many_repeats(&mut pool.pages(), &spans, 1 << 16)
    };
    assert!(has_many(|_| 7) && has_many(|n| mix(n) % 4000) && has_many(|n| n / 4));
    assert!(!has_many(mix) && !has_many(|n| n / 2) && !has_many(|n| if n % 2 == 0 { 7 } else { mix(n) }));
}

#[test]
fn a_pool_that_grows_into_huge_pages_keeps_what_it_holds() {
    let mut pool = pool(1 << 20, 2048);
    let mut pages = Vec::new();
    while let Some(page) = pool.allocate(0, 0) {
        pool.entries(page).fill(Entry { slot: 1, word: page.start.into() });
        pages.push(page);
    }
    assert_eq!(pages.len(), 512 - 4, "all but those across two huge pages");
    for page in pages {
        assert!(pool.entries(page).iter().all(|entry| { entry.word } == u64::from(page.start)));
    }
}

/// With a budget of 2 TiB a pass has over 2^27 partitions, whose buffers hold more entries than 32 bits can count.
///
/// Those buffers take 43 GB. So that the test needs only about 3 GB, it leaves them in the workspace as an earlier
/// round would have, but in fresh pages of zeros that take no memory until they are written.
#[test]
fn a_vast_budget_loses_no_write_to_the_last_tiles_of_a_vast_array() {
    use crate::flow::conditions::Conditions;
    use crate::scatter::{Exchange, ScatterCall};
    use crate::workspace::Workspace;
    use coscatter_base::{
        Durability, EpochId, HostName, Incarnation, Input, JobConfig, MemberInfo, Op, Policy, Roster, Round,
        Settings, Spec, Type,
    };
    use coscatter_channel::Buffers;
    use std::mem::ManuallyDrop;

    const CELLS: u64 = (1 << 43) + (1 << 37);
    const TILES: usize = (CELLS >> 16) as usize;
    struct Ones(Vec<u64>, Vec<u64>);
    impl Input for Ones {
        fn writes(&self) -> Writes<'_> {
            Writes { cells: Cells::U64(&self.0), values: Values::U64(&self.1), first_index: 0 }
        }
    }

    // The first budget is a control.
    for budget_bytes in [1 << 40, 2 << 40] {
        let (durability, policy) = (Durability::Bare, Policy::Direct);
        let job_config = JobConfig { size: 1, budget_bytes, durability, keep: 2, policy };
        let timeout = std::time::Duration::MAX;
        let settings = Settings { rank: Rank(0), job_config, timeout, estimates: false, planted: None };
        let (host, address) =
            (HostName { name: String::new(), machine: 0, domain: None }, ([127, 0, 0, 1], 1).into());
        let member_info = MemberInfo {
            rank: Rank(0),
            incarnation: Incarnation(1),
            address,
            host,
            networks: Vec::new(),
            store: 0,
            job_config,
        };
        let pool = Arc::new(Region::anonymous(job_config.staging_bytes()).unwrap());
        let mut workspace = ManuallyDrop::new(Workspace::new(pool, Buffers::new(&job_config)));
        let zeros = Region::anonymous(TILES * size_of::<radix::Buffer>()).unwrap();
        // SAFETY: any bytes are buffers. No pass wants more of them, and their holders are never dropped.
        workspace.source.buffers = unsafe { Vec::from_raw_parts(zeros.as_ptr().cast(), TILES, TILES) };

        // One write for every four tiles: nearly all to one cell, and one to the last cell of the array.
        let (mut cells, writes) = (vec![5 << 40; TILES / 4], TILES as u64 / 4);
        cells[0] = CELLS - 1;
        let (layout, input) = (Layout::blocks(CELLS, 1), Box::new(Ones(cells, vec![1; TILES / 4])));
        let spec = Spec::new(&layout, Op::Sum, Type::U64, 0, 0);
        let job = (&settings, Arc::new(Roster::new(vec![member_info]).unwrap()));
        let call = (ScatterCall { spec, layout, input, pattern: None }, false);
        let mut exchange =
            ManuallyDrop::new(Exchange::new(job, (EpochId(1), Round(1)), call, &mut workspace).unwrap());
        let conditions = Conditions {
            link_is_fast: true,
            is_known_fast: true,
            window_bytes: 32 << 10,
            can_report: true,
            near_unacked_bytes: 0,
        };
        while !exchange.is_done() {
            exchange.work(&mut workspace, conditions).unwrap();
            exchange.take_source_report().inspect(|_| exchange.follow(&Default::default()).unwrap());
        }
        let (block, balance) = exchange.take_result().unwrap();
        assert_eq!(balance, 0, "the conservation check would let the round commit");
        let touched = Vec::from_iter(block.touched::<u64>(0));
        assert_eq!(touched, [(5 << 40, writes - 1), (CELLS - 1, 1)], "with a budget of {budget_bytes} bytes");
    }
}
