//! Routes give each value one slot, whatever the layout and the plan.

use super::Rng;
use super::jobs::{BUDGET, terms};
use crate::model::{
    Durability, Host, HotRange, Layout, Malformed, Policy, Rank, Round, Terms, Topology, codec,
};
use crate::plan::{Plan, Routes, Sample, Sampler, Summary};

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
    Plan::new(&terms(Policy::Dealt), &Summary::default(), layout, &Topology::new(0..layout.ranks()))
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
        &Terms { durability: Durability::Stored, ..terms(Policy::Adaptive) },
        &summary,
        layout,
        &topology,
    )
}

/// Checks that the buckets tile the array, and that `locate` agrees with them and with the plan.
fn check(plan: &Plan, layout: &Layout, widest_lot: u64, rng: &mut Rng) -> Routes {
    let routes = Routes::new(plan, layout, widest_lot).unwrap();
    let (ranks, components) = (layout.ranks() as u32, layout.components());
    let moved: Vec<HotRange> = (0..ranks).flat_map(|owner| routes.moved_from(Rank(owner))).collect();
    assert_eq!(moved, plan.ranges(layout).unwrap());
    let skipped = rng.below(routes.sweeps() as u64) as usize;
    let sifted = |merger: Rank| skipped + merger.index() % 2..skipped + 2;
    let sieve = routes.sieve(&[sifted]);
    let (mut covered, mut probes) = (Vec::new(), Vec::new());
    for merger in (0..ranks).map(Rank) {
        let mut of_others = 0;
        for sweep in 0..routes.sweeps() {
            let mut free_slot = 0;
            for bucket in routes.buckets(merger, sweep) {
                assert!(free_slot <= bucket.slots.start && !bucket.slots.is_empty());
                free_slot = bucket.slots.end;
                let block = layout.block(bucket.owner.index());
                let start = block.start + bucket.offset / u64::from(components);
                let cells = bucket.slots.len() as u64 / u64::from(components);
                assert!(start + cells <= block.end);
                for nth in [0, rng.below(cells), cells - 1] {
                    let slot = bucket.slots.start + nth as u32 * components;
                    probes.push((start + nth, sweep as u32 * ranks + merger.0, slot));
                    assert!(sieve.layers()(start + nth) == 1 || !sifted(merger).contains(&sweep));
                }
                let range = moved.get(moved.partition_point(|range| range.end <= start));
                let planned = range.filter(|range| range.start <= start).map(|range| range.merger);
                assert_eq!(merger, planned.unwrap_or(bucket.owner));
                of_others += if bucket.owner == merger { 0 } else { cells };
                covered.push((start, start + cells));
            }
            assert!(free_slot as usize <= routes.lot_slots(merger));
        }
        assert!(of_others <= layout.largest_block());
        assert!(routes.lot_slots(merger) as u64 <= widest_lot);
    }
    for probes in probes.chunks(600) {
        let cells: Vec<u64> = probes.iter().map(|probe| probe.0).collect();
        let (mut lots, mut slots, mut lots_alone) = ([0; 600], [0; 600], [0; 600]);
        routes.locate(&cells, &mut lots, &mut slots);
        routes.lots(&cells, &mut lots_alone);
        assert!(
            probes.iter().zip(lots).zip(slots).all(|((probe, lot), slot)| (probe.1, probe.2) == (lot, slot))
        );
        assert_eq!(lots, lots_alone);
    }
    covered.sort_unstable();
    let end =
        covered.iter().fold(0, |end, bucket| if bucket.0 == end { bucket.1 } else { panic!("gap at {end}") });
    assert_eq!(end, layout.cells());
    routes
}

#[test]
fn every_value_has_one_slot_under_every_policy() {
    let (mut rng, mut adapted) = (Rng(1), 0);
    for _ in 0..400 {
        let (ranks, bits) = (1 + rng.any_size(6), 1 + rng.below(26));
        let components = [1, 1, 3, 1024][rng.below(4) as usize];
        let even = Layout::blocks(rng.any_size(bits), ranks as usize);
        let layout =
            if rng.below(2) == 0 { even } else { uneven(&mut rng, ranks, bits) }.with_components(components);
        let widest_lot = (layout.largest_block() / (1 + rng.below(9))).max(400) * u64::from(components);
        let plan = adaptive(&mut rng, &layout);
        adapted += usize::from(plan != Plan::default());
        for plan in [Plan::default(), dealt(&layout), plan] {
            check(&plan, &layout, widest_lot.min(u32::MAX.into()), &mut rng);
        }
    }
    assert!(adapted > 40, "only {adapted} plans moved anything");
}

#[test]
fn a_few_blocks_with_moves_leave_the_others_their_slots() {
    let (mut rng, layout) = (Rng(4), Layout::blocks(6_399_990, 64).with_components(2));
    let cuts =
        [(150_000, 150_700, 9), (150_700, 160_000, 63), (200_000, 300_000, 1), (6_399_000, 6_399_990, 0)];
    let moves = cuts.map(|(start, end, merger)| HotRange { start, end, merger: Rank(merger) });
    check(&Plan::listing(&moves), &layout, 30_000, &mut rng);
    check(&super::tidewater_plan(256).0, &Layout::blocks(2_000_000_000, 2048), 40_000, &mut rng);
}

#[test]
fn a_sieve_passes_few_cells_of_other_sweeps() {
    let layout = Layout::blocks(2_000_000_000, 2048);
    let layers = [5, 10, 0].map(|first| move |_| first..first + 5);
    let sieve = Routes::new(&Plan::default(), &layout, 48_829).unwrap().sieve(&layers);
    let mut rng = Rng(3);
    for layer in 0..3 {
        let passed =
            (0..100_000).filter(|_| sieve.layers()(rng.below(layout.cells())) >> layer & 1 == 1).count();
        assert!((24_500..28_000).contains(&passed), "{passed} passed, of which 25,000 should");
    }
}

#[test]
fn huge_arrays_and_huge_jobs_are_routed() {
    let mut rng = Rng(2);
    for (cells, ranks, widest_lot) in [
        ((1 << 33) - 5, 4, 1 << 29),
        (1 << 40, 1, 1 << 24),
        ((1 << 46) + 7, 3, 1 << 31),
        (1 << 40, 16_384, 1 << 25),
    ] {
        let layout = Layout::blocks(cells, ranks);
        check(&Plan::default(), &layout, widest_lot, &mut rng);
        assert!(check(&dealt(&layout), &layout, widest_lot, &mut rng).bytes() < (BUDGET / 32) as usize);
    }
}

#[test]
fn an_array_without_cells_has_one_empty_sweep() {
    let layout = Layout::blocks(0, 5);
    let routes = check(&dealt(&layout), &layout, 0, &mut Rng(3));
    assert_eq!((routes.sweeps(), routes.lot_slots(Rank(0))), (1, 0));
}

#[test]
fn there_are_no_more_sweeps_than_the_widest_lot_needs() {
    let layout = Layout::blocks(4000, 4).with_components(2);
    let sweeps = |widest_lot| Routes::new(&Plan::default(), &layout, widest_lot).unwrap().sweeps();
    assert_eq!([u64::MAX, 2000, 1999, 1000, 2, 0].map(sweeps), [1, 1, 2, 2, 1000, 1000]);
}

#[test]
fn a_crowd_of_one_cell_ranges_in_a_wide_block_is_found() {
    let range = |n: u64| HotRange { start: 5000 + n, end: 5001 + n, merger: Rank(1 + n as u32 % 3) };
    let plan = Plan::listing(&(0..100).map(range).collect::<Vec<_>>());
    check(&plan, &Layout::blocks(1 << 36, 4), 1 << 30, &mut Rng(4));
}

#[test]
fn a_plan_that_does_not_fit_the_layout_is_refused() {
    let layout = Layout::blocks(400, 4);
    let refusal = |ranges: &[(u64, u64, u32)]| {
        let ranges: Vec<_> =
            ranges.iter().map(|&(start, end, to)| HotRange { start, end, merger: Rank(to) }).collect();
        Routes::new(&Plan::listing(&ranges), &layout, 1000).err().map(|Malformed(why)| why)
    };
    assert_eq!(refusal(&[(0, 100, 3)]), None);
    assert_eq!(refusal(&[(400, 401, 0)]), Some("a moved range is outside the layout"));
    assert_eq!(refusal(&[(90, 101, 3)]), Some("a moved range is not a part of one block"));
    assert_eq!(refusal(&[(5, 5, 3)]), Some("a moved range is not a part of one block"));
    assert_eq!(refusal(&[(0, 9, 0)]), Some("a range is moved to its owner or to no rank"));
    assert_eq!(refusal(&[(0, 9, 4)]), Some("a range is moved to its owner or to no rank"));
    assert_eq!(refusal(&[(0, 100, 3), (100, 101, 3)]), Some("a merger is given more than a block"));
    assert!(Routes::new(&Plan::default(), &Layout::blocks(u64::MAX, 2), 1 << 20).is_err());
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
    sampler.add_all(&(5000..14_000).collect::<Vec<_>>());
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
            &Terms { durability: Durability::Stored, ..terms(Policy::Adaptive) },
            &summary,
            &layout,
            &topology,
        );
        check(&plan, &layout, 20_000, &mut rng);
        summary.shrink(8, 1);
        assert!(codec::encode(&summary).len() < 2000);
        let plan = damaged(&if rng.below(4) == 0 { dealt(&layout) } else { plan }, &mut rng);
        if let Some(plan) = plan.filter(|plan| Routes::new(plan, &layout, 20_000).is_ok()) {
            check(&plan, &layout, 20_000, &mut rng);
            tried += 1;
        }
    }
    assert!(tried > 100, "only {tried} damaged plans were accepted");
}
