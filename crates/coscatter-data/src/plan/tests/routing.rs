//! Routes give each value one bucket, whatever the layout and the plan.

use super::Rng;
use super::jobs::{BUDGET, job_config};
use crate::plan::{Bucket, Plan, Routes, Sample, Sampler, Summary, Tiling, Weights};
use coscatter_base::{
    Durability, Host, HotRange, JobConfig, Layout, Malformed, Policy, Rank, Round, Topology, codec,
};
use coscatter_os::cpu::{Simd, at_full_speed};
use std::collections::BTreeMap;

fn uneven(rng: &mut Rng, ranks: u64, bits: u64) -> Layout {
    let mut end = 0;
    let blocks = (0..ranks).map(|_| {
        let start = end;
        end += rng.any_size(bits);
        start..end
    });
    Layout::ranges(blocks).unwrap()
}

fn dealt(layout: &Layout) -> Plan {
    Plan::new(
        &job_config(Policy::Dealt),
        (&Summary::default(), Weights::default()),
        (layout, 64),
        &Topology::new(0..layout.ranks()),
    )
}

/// The plan for hosts that all write the same clusters of cells.
fn adaptive(rng: &mut Rng, layout: &Layout) -> Plan {
    let hosts = 1 + rng.below(layout.ranks() as u64);
    let topology = Topology::new((0..layout.ranks()).map(|_| rng.below(hosts)));
    let mut cells = Vec::new();
    for _ in 0..layout.cells().min(3) {
        let (start, stride) = (rng.below(layout.cells()), 1 + rng.any_size(20));
        cells.extend((0..rng.any_size(14)).map(|n| start.wrapping_add(n * stride) % layout.cells()));
    }
    let mut summary = Summary::default();
    for host in (0..topology.hosts() as u32).map(Host) {
        let mut sampler = Sampler::new(host, Round(1), cells.len());
        sampler.add_all(&cells);
        summary.merge(Summary::of_host(&sampler.finish(), host, layout, &topology, false));
    }
    Plan::new(
        &JobConfig { durability: Durability::Stored, ..job_config(Policy::Adaptive) },
        (&summary, Weights::default()),
        (layout, 64),
        &topology,
    )
}

fn routes(plan: &Plan, layout: &Layout, shift: u32, allowed_slots: u64) -> Result<Routes, Malformed> {
    Routes::new(Tiling::new(layout, shift).unwrap(), plan, allowed_slots)
}

/// The bucket of the value at `offset` of `owner`'s block, once it is checked against its tile and its merger's ranges.
fn checked_bucket(routes: &Routes, owner: Rank, offset: u64) -> Bucket {
    let (tiling, position) = (&routes.tiling, routes.tiling.position(owner, offset));
    assert_eq!(tiling.place(position), (owner, offset));
    let (bucket, sweep) = (routes.bucket(position).unwrap(), tiling.sweep(position));
    assert!(sweep < tiling.sweeps() && tiling.positions(&(sweep..sweep + 1)).contains(&position));
    assert_eq!(u64::from(sweep), offset / tiling.sweep_values());
    assert_eq!((bucket.owner, offset - bucket.offset), (owner, position - bucket.position));
    assert!(offset - bucket.offset < bucket.width as u64);
    assert!((bucket.width..=tiling.slots()).contains(&bucket.slots()));
    for end in [bucket.position, bucket.position + bucket.width as u64 - 1] {
        assert_eq!((routes.bucket(end), tiling.tile(end)), (Some(bucket), tiling.tile(position)));
    }
    bucket
}

/// Checks that `locate` gives these cells' values their positions, with every set of instructions.
fn check_locate(tiling: &Tiling, cells: &[u64]) {
    let (layout, components) = (tiling.layout(), u64::from(tiling.layout().components()));
    let positions_of = |&cell: &u64| {
        let owner = layout.owner(cell).unwrap();
        let first = (cell - layout.block(owner).start) * components;
        (first..first + components).map(move |offset| tiling.position(Rank(owner as u32), offset))
    };
    let expected: Vec<u64> = cells.iter().flat_map(positions_of).collect();
    for simd in Simd::ALL.into_iter().filter(|simd| simd.force().is_ok()) {
        let mut positions = vec![u64::MAX; expected.len()];
        at_full_speed(
            #[inline(always)]
            || tiling.locate(cells, &mut positions),
        );
        assert!(positions == expected, "{simd:?} in {layout:?}");
        if tiling.is_narrow() {
            let (cells, mut short) =
                (Vec::from_iter(cells.iter().map(|&it| it as u32)), vec![0; expected.len()]);
            at_full_speed(
                #[inline(always)]
                || tiling.locate(&cells, &mut short),
            );
            assert!(short.into_iter().map(u64::from).eq(positions), "32 bits, {simd:?} in {layout:?}");
        }
    }
}

/// Checks that the mergers' ranges cover the array once, and that the buckets, `locate` and the plan agree with them.
fn check(plan: &Plan, layout: &Layout, (shift, allowed_slots): (u32, u64), rng: &mut Rng) -> Routes {
    let (routes, planned) =
        (routes(plan, layout, shift, allowed_slots).unwrap(), plan.ranges(layout).unwrap());
    let (tiling, components) = (&routes.tiling, u64::from(layout.components()));
    let (mut covered, mut cells, mut moved) = (Vec::new(), Vec::new(), Vec::new());
    let mut of_others = vec![0; layout.ranks()];
    for owner in (0..layout.ranks() as u32).map(Rank) {
        assert_eq!(routes.bucket(tiling.position(owner, layout.values_of(owner))), None);
        for (offsets, merger) in routes.ranges_of(owner) {
            let first = layout.block(owner.index()).start * components;
            let width = offsets.end - offsets.start;
            for offset in [offsets.start, offsets.start + rng.below(width), offsets.end - 1] {
                let (bucket, cell) = (checked_bucket(&routes, owner, offset), (first + offset) / components);
                assert!(offsets.start <= bucket.offset && bucket.offset + bucket.width as u64 <= offsets.end);
                let range = planned.get(planned.partition_point(|range| range.end <= cell));
                let wanted = range.filter(|range| range.start <= cell).map_or(owner, |range| range.merger);
                assert_eq!(bucket.merger, merger);
                assert!(merger == wanted || (merger == owner && allowed_slots < u64::MAX));
                cells.push(cell);
            }
            covered.push((first + offsets.start, first + offsets.end));
            if owner != merger {
                of_others[merger.index()] += width;
                let [start, end] = [offsets.start, offsets.end].map(|offset| (first + offset) / components);
                moved.push(HotRange { start, end, merger });
            }
        }
    }
    assert!(of_others.iter().all(|&values| values <= layout.largest_block() * components));
    covered.sort_unstable();
    let end =
        covered.iter().fold(0, |end, range| if range.0 == end { range.1 } else { panic!("gap at {end}") });
    assert_eq!(end, layout.cells() * components);
    let mut reported: Vec<_> =
        (0..layout.ranks() as u32).flat_map(|it| routes.moved_from(Rank(it))).collect();
    for ranges in [&mut moved, &mut reported] {
        ranges.sort_by_key(|range| (range.start, range.end, range.merger));
    }
    assert_eq!(reported, moved);
    assert_eq!(routes.is_direct(), moved.is_empty());
    cells.chunks(600).for_each(|cells| check_locate(tiling, cells));
    if tiling.tiles_a_sweep() * u64::from(tiling.sweeps()) < 50_000 {
        check_every_bucket(&routes, allowed_slots);
    }
    routes
}

/// Checks that each tile's buckets follow each other to its end, and that no sweep gives a merger too many slots.
fn check_every_bucket(routes: &Routes, allowed_slots: u64) {
    let (tiling, mut taken) = (&routes.tiling, BTreeMap::new());
    for tile in tiling.positions(&(0..tiling.sweeps())).step_by(tiling.slots()) {
        let (owner, start) = tiling.place(tile);
        let mut end = start;
        for bucket in routes.buckets(tile) {
            assert_eq!(bucket, checked_bucket(routes, owner, end));
            end = bucket.offset + bucket.width as u64;
            if bucket.merger != owner {
                *taken.entry((bucket.merger, tiling.sweep(tile))).or_insert(0) += bucket.slots() as u64;
            }
        }
        assert_eq!(end, tiling.layout().values_of(owner).clamp(start, start + tiling.slots() as u64));
    }
    let most = taken.into_values().max().unwrap_or(0);
    assert!(most <= allowed_slots && tiling.sweep_values() + most <= routes.sweep_slots());
}

/// Tiles of the usual size, and room for all that a plan moves.
const AMPLE: (u32, u64) = (15, u64::MAX);

#[test]
fn every_value_has_one_bucket_under_every_policy() {
    let (mut rng, mut adapted) = (Rng(1), 0);
    for _ in 0..400 {
        let (ranks, bits) = (1 + rng.any_size(6), 1 + rng.below(26));
        let components = [1, 1, 3, 1024][rng.below(4) as usize];
        let even = Layout::blocks(rng.any_size(bits), ranks as usize);
        let layout =
            if rng.below(2) == 0 { even } else { uneven(&mut rng, ranks, bits) }.with_components(components);
        let (shift, plan) = (6 + rng.below(11) as u32, adaptive(&mut rng, &layout));
        adapted += usize::from(plan != Plan::default());
        check(&Plan::default(), &layout, (shift, 0), &mut rng);
        for plan in [dealt(&layout), plan] {
            for allowed_slots in [u64::MAX, rng.any_size(20)] {
                check(&plan, &layout, (shift, allowed_slots), &mut rng);
            }
        }
    }
    assert!(adapted > 40, "only {adapted} plans moved anything");
}

#[test]
fn cells_at_the_ends_of_equal_blocks_find_their_owners_up_to_and_beyond_32_bits() {
    let mut rng = Rng(6);
    for _ in 0..3000 {
        let near_the_limit = (1 << 32) + 2 - rng.any_size(20);
        let cells = [near_the_limit, 1 + rng.any_size(32), 1 << rng.below(34)][rng.below(3) as usize];
        let layout = Layout::blocks(cells, 1 + rng.any_size(9) as usize);
        let ends = layout.bounds().iter().flat_map(|&bound| [bound.wrapping_sub(1), bound, bound + 1]);
        let ends: Vec<u64> = ends.filter(|&cell| cell < cells).collect();
        check_locate(&Tiling::new(&layout, 6 + rng.below(11) as u32).unwrap(), &ends);
    }
}

#[test]
fn a_few_blocks_with_moves_leave_the_others_their_buckets() {
    let (mut rng, layout) = (Rng(4), Layout::blocks(6_399_990, 64).with_components(2));
    let cuts =
        [(150_000, 150_700, 9), (150_700, 160_000, 63), (200_000, 300_000, 1), (6_399_000, 6_399_990, 0)];
    let moves = cuts.map(|(start, end, merger)| HotRange { start, end, merger: Rank(merger) });
    let routes = check(&Plan::listing(&moves), &layout, AMPLE, &mut rng);
    assert!((0..64).flat_map(|owner| routes.moved_from(Rank(owner))).eq(moves));
    let step = super::tidewater::Tidewater::new(256, 1);
    check(&step.job.plan(Policy::Adaptive, &step.summary), &step.job.layout, AMPLE, &mut rng);
}

#[test]
fn what_would_exceed_a_mergers_slots_in_a_sweep_stays_with_its_owner() {
    let range = |(start, end)| HotRange { start, end, merger: Rank(3) };
    // Tiles of 1,024. The first three ranges meet in sweep 0, and the last has one slot of sweep 1 and all of sweep 2.
    let plan = Plan::listing(&[(0, 500), (4096, 4196), (8192, 8193), (10_239, 11_264)].map(range));
    let moved = |allowed_slots| {
        let routes = check(&plan, &Layout::blocks(16_384, 4), (10, allowed_slots), &mut Rng(7));
        let ranges = (0..4).flat_map(|owner| routes.moved_from(Rank(owner)));
        ranges.map(|range| range.end - range.start).collect::<Vec<_>>()
    };
    assert_eq!(moved(1024), [500, 100, 1, 1025]);
    assert_eq!(moved(512 + 128 + 63), [500, 100, 1]);
    assert_eq!(moved(127), [1, 1]);
    assert_eq!(moved(63), []);
}

#[test]
fn huge_arrays_and_huge_jobs_are_routed() {
    let mut rng = Rng(2);
    for (cells, ranks) in
        [((1 << 33) - 5, 4), (1 << 40, 1), ((1 << 46) + 7, 3), (1 << 40, 16_384), (1 << 62, 5)]
    {
        let layout = Layout::blocks(cells, ranks);
        check(&Plan::default(), &layout, (6, 0), &mut rng);
        assert!(check(&dealt(&layout), &layout, (16, u64::MAX), &mut rng).bytes() < (BUDGET / 32) as usize);
    }
}

#[test]
fn an_array_with_more_positions_than_can_be_counted_has_no_tiling() {
    assert!(Tiling::new(&Layout::blocks(u64::MAX, 2), 16).is_none());
    assert!(Tiling::new(&Layout::blocks(1 << 60, 2).with_components(1024), 16).is_none());
    assert!(Tiling::new(&Layout::ranges([0..1 << 62, 0..0, 0..0, 0..0]).unwrap(), 16).is_none());
}

#[test]
fn an_array_without_cells_has_one_empty_sweep() {
    let layout = Layout::blocks(0, 5);
    let routes = check(&dealt(&layout), &layout, AMPLE, &mut Rng(3));
    assert_eq!((routes.tiling.sweeps(), routes.bucket(0)), (1, None));
}

#[test]
fn a_sweep_is_one_tile_of_each_block_until_there_would_be_over_128() {
    let sweeps =
        |cells: u64| Tiling::new(&Layout::blocks(4 * cells, 4).with_components(2), 6).unwrap().sweeps();
    assert_eq!([1, 32, 33, 4096, 4097, 1 << 40].map(sweeps), [1, 1, 2, 128, 65, 128]);
}

#[test]
fn a_crowd_of_one_cell_ranges_in_a_wide_block_is_found() {
    let range = |n: u64| HotRange { start: 5000 + n, end: 5001 + n, merger: Rank(1 + n as u32 % 3) };
    let plan = Plan::listing(&(0..100).map(range).collect::<Vec<_>>());
    check(&plan, &Layout::blocks(1 << 36, 4), AMPLE, &mut Rng(4));
}

#[test]
fn a_plan_that_does_not_fit_the_layout_is_refused() {
    let layout = Layout::blocks(400, 4);
    let refusal = |ranges: &[(u64, u64, u32)]| {
        let ranges: Vec<_> =
            ranges.iter().map(|&(start, end, to)| HotRange { start, end, merger: Rank(to) }).collect();
        routes(&Plan::listing(&ranges), &layout, 6, 1000).err().map(|Malformed(why)| why)
    };
    assert_eq!(refusal(&[(0, 100, 3)]), None);
    assert_eq!(refusal(&[(400, 401, 0)]), Some("a moved range is outside the layout"));
    assert_eq!(refusal(&[(90, 101, 3)]), Some("a moved range is not a part of one block"));
    assert_eq!(refusal(&[(5, 5, 3)]), Some("a moved range is not a part of one block"));
    assert_eq!(refusal(&[(0, 9, 0)]), Some("a range is moved to its owner or to no rank"));
    assert_eq!(refusal(&[(0, 9, 4)]), Some("a range is moved to its owner or to no rank"));
    assert_eq!(refusal(&[(0, 100, 3), (100, 101, 3)]), Some("a merger is given more than a block"));
}

#[test]
fn ranges_that_meet_at_one_merger_take_no_more_slots_than_were_counted() {
    let ranges = [(0, 100), (100, 140)].map(|(start, end)| HotRange { start, end, merger: Rank(1) });
    check(&Plan::listing(&ranges), &Layout::blocks(2000, 2), (12, u64::MAX), &mut Rng(1));
}

/// The value after some of its bytes are overwritten, if they still make one.
fn damaged<T: serde::Serialize + serde::de::DeserializeOwned>(value: &T, rng: &mut Rng) -> Option<T> {
    let mut bytes = codec::encode(value);
    for _ in 0..1 + rng.below(3) {
        // Weights and counts lie near the ends.
        let near = rng.any_size(12) as usize % bytes.len();
        let at = if rng.below(2) == 0 { near } else { bytes.len() - 1 - near };
        match rng.below(3) {
            0 => bytes[at] = rng.next() as u8,
            1 => bytes[at] = [0, 0x7f, 0xff][rng.below(3) as usize],
            _ => drop(bytes.splice(at..at, vec![0xff; rng.below(9) as usize])),
        }
    }
    codec::decode(&bytes).ok()
}

#[test]
fn damaged_messages_give_a_valid_plan_or_an_error() {
    let (mut rng, mut tried) = (Rng(5), 0);
    let layout = Layout::blocks(80_000, 8);
    let mut sampler = Sampler::new(Host(1), Round(1), 9000);
    sampler.add_all(&(5000..14_000u64).collect::<Vec<_>>());
    let sound = sampler.finish();
    for _ in 0..5000 {
        let hosts = 1 + rng.below(8);
        let [topology, senders] =
            [hosts, hosts.max(3)].map(|hosts| Topology::new((0..8).map(|rank| rank % hosts)));
        let mut sample: Sample = damaged(&sound, &mut rng).unwrap_or_default();
        sample.unite(damaged(&sound, &mut rng).unwrap_or_default());
        let mut summary = Summary::of_host(&sample, Host(2), &layout, &senders, false);
        for _ in 0..3 {
            summary.merge(damaged(&summary, &mut rng).unwrap_or_default());
        }
        let plan = Plan::new(
            &JobConfig { durability: Durability::Stored, ..job_config(Policy::Adaptive) },
            (&summary, damaged(&Weights([(Host(1), 40)].into()), &mut rng).unwrap_or_default()),
            (&layout, 4096),
            &topology,
        );
        check(&plan, &layout, (12, u64::MAX), &mut rng);
        summary.shrink(8, 1);
        assert!(codec::encode(&summary).len() < 2000);
        let plan = damaged(&if rng.below(4) == 0 { dealt(&layout) } else { plan }, &mut rng);
        if let Some(plan) = plan.filter(|plan| routes(plan, &layout, 12, 0).is_ok()) {
            check(&plan, &layout, (12, u64::MAX), &mut rng);
            tried += 1;
        }
    }
    assert!(tried > 100, "only {tried} damaged plans were accepted");
}
