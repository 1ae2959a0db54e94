//! In a committed round, each cell is the sequential combine of exactly the writes submitted to it.

use crate::harness::reference::{Value, assert_same, bits, combine, masses, noise, skewed_cells};
use crate::harness::threads::{job, job_with};
use coscatter::{
    And, Config, Durability, Error, Index, Layout, Max, Min, Op, Options, Or, Policy, Round, Scattered, Sum,
    World, Xor,
};

/// This rank's share of the writes, when all ranks share them out.
fn share<'a, T>(world: &World, all: &'a [T], components: usize) -> &'a [T] {
    let bound = |rank: usize| all.len() / components * rank / world.size() * components;
    &all[bound(world.rank())..bound(world.rank() + 1)]
}

fn check<I: Index + TryFrom<u64>, T: Value>(world: &World, layout: &Layout, op: Op) {
    let (k, seed) = (layout.components() as usize, noise((op, T::TYPE, size_of::<I>())));
    let cells = skewed_cells(seed, 4 * layout.cells() as usize, layout.cells());
    let values: Vec<T> = (0..cells.len() * k).map(|at| T::awkward(noise((seed, at)))).collect();
    let indices: Vec<I> = cells.iter().filter_map(|&cell| cell.try_into().ok()).collect();
    let result = world.scatter(layout, op, share(world, &indices, 1), share(world, &values, k)).unwrap();

    let (expected, what) = (combine(op, layout.cells(), &cells, &values), format!("{op:?} of {:?}", T::TYPE));
    let block = result.local_cells();
    assert_eq!(block, layout.block(world.rank()));
    assert_same(&bits(result.local()), &expected[block.start as usize * k..block.end as usize * k], &what);
    assert_same(&bits(&result.read(&(0..layout.cells()).collect::<Vec<_>>()).unwrap()), &expected, &what);
}

fn check_every_operation_and_type<I: Index + TryFrom<u64>>(world: &World, layout: &Layout) {
    for op in [Sum, Max, Min, Or, And, Xor] {
        check::<I, i32>(world, layout, op);
        check::<I, i64>(world, layout, op);
        check::<I, u32>(world, layout, op);
        check::<I, u64>(world, layout, op);
    }
    for op in [Sum, Max, Min] {
        check::<I, f32>(world, layout, op);
        check::<I, f64>(world, layout, op);
    }
}

#[test]
fn every_operation_and_type_gives_the_sequential_combine_with_both_index_widths() {
    job(&[2, 2], |world| {
        let layout = Layout::blocks(3001, world.size());
        check_every_operation_and_type::<u32>(world, &layout);
        check_every_operation_and_type::<u64>(world, &layout);
    });
}

#[test]
fn signed_and_native_indices_name_the_same_cells() {
    job(&[1, 2], |world| {
        let layout = Layout::blocks(1000, world.size());
        check::<i32, f64>(world, &layout, Sum);
        check::<i64, f32>(world, &layout, Max);
        check::<usize, u64>(world, &layout, Or);
    });
}

#[test]
fn a_world_of_one_needs_no_settings() {
    let world = World::join(Config::default()).unwrap();
    assert_eq!((world.rank(), world.size(), world.hosts(), world.restarted()), (0, 1, 1, false));
    check_every_operation_and_type::<u32>(&world, &Layout::blocks(1000, 1));
    world.close().unwrap();
}

#[test]
fn the_components_of_a_cell_are_combined_apart() {
    job(&[2, 1], |world| {
        check_every_operation_and_type::<u32>(world, &Layout::blocks(500, 3).with_components(3));
        check::<u64, f64>(world, &Layout::blocks(7, 3).with_components(1024), Sum);
    });
}

#[test]
fn rows_wider_than_a_tile_or_a_question_come_from_arrays_patterns_and_accumulations() {
    for (components, budget_bytes) in [(4096, 9 << 20), (4099, 9 << 20), (65_536, 9 << 20), (4096, 256 << 20)]
    {
        let body = |world: &World| {
            let (layout, k) = (Layout::blocks(7, 3).with_components(components), components as usize);
            check::<u64, f64>(world, &layout, Sum);
            check::<u32, i32>(world, &layout, Max);
            // Most of these are the rank's own.
            let own = layout.block(world.rank()).start;
            let cells = [own, 6, own, own, own, own, own, own, own, own];
            let values = Vec::from_iter((0..cells.len() * k).map(|at| (at % k) as f32));
            let writes = world.accumulate::<f32>(&layout, Sum, Options::new()).unwrap();
            writes.add(&cells, &values).unwrap();
            let added = writes.finish().unwrap();
            let pattern = world.pattern(&layout, &cells).unwrap();
            let results = [
                added,
                pattern.scatter(Sum, &values).unwrap(),
                world.scatter(&layout, Sum, &cells, &values).unwrap(),
            ];
            let writes_to = |cell: u64| {
                9 * (0..3).filter(|&rank| layout.block(rank).start == cell).count()
                    + 3 * usize::from(cell == 6)
            };
            let expected = Vec::from_iter(
                cells.iter().flat_map(|&cell| (0..k).map(move |at| (at * writes_to(cell)) as f32)),
            );
            assert!(results.iter().all(|result| pattern.gather(result.local()).unwrap() == expected));
            assert!(results[2].read(&cells).unwrap() == expected);
        };
        job_with(&[2, 1], |config| config.budget_bytes = budget_bytes, body);
    }
}

#[test]
fn blocks_may_be_uneven_or_empty() {
    job(&[2, 2, 1], |world| {
        check::<u32, f64>(world, &Layout::ranges([0..0, 0..1, 1..1, 1..5000, 0..0]).unwrap(), Sum);
        check::<u32, i64>(world, &Layout::ranges([0..4000, 0..0, 0..0, 0..0, 0..0]).unwrap(), Min);
        check::<u32, f32>(world, &Layout::blocks(2, 5), Sum);
    });
}

#[test]
fn ranks_may_have_no_writes_and_an_array_no_cells() {
    let blocks = job(&[2, 1], |world| {
        let nothing = world.scatter::<u32, f64>(&Layout::blocks(0, 3), Sum, &[], &[]).unwrap();
        assert_eq!((nothing.local(), nothing.read::<u64>(&[]).unwrap()), (&[][..], vec![]));
        let count = if world.rank() == 1 { 2 } else { 0 };
        world
            .scatter(&Layout::blocks(3, 3), Max, &[0, 2][..count], &[5, -5][..count])
            .unwrap()
            .local()
            .to_vec()
    });
    assert_eq!(blocks.concat(), [5, i32::MIN, -5]);
}

#[test]
fn the_fill_is_in_untouched_cells_and_in_no_others() {
    let blocks = job(&[1, 1], |world| {
        let layout = Layout::blocks(4, 2);
        // Both written cells come to what an untouched one would hold without a fill.
        let values = [[1.5, -0.0], [-1.5, -0.0]][world.rank()];
        let sum = world.scatter_with(&layout, Sum, &[0, 3], &values, Options::new().fill(7.0)).unwrap();
        let max = world.scatter_with(&layout, Max, &[1, 2], &[0_u32, 3], Options::new().fill(9)).unwrap();
        (sum.read(&[0, 1, 2, 3]).unwrap(), max.read(&[0, 1, 2, 3]).unwrap())
    });
    assert_eq!(blocks, vec![(vec![0.0, 7.0, 7.0, 0.0], vec![9, 0, 3, 9]); 2]);
}

#[test]
fn each_rank_says_which_index_means_the_first_cell() {
    let blocks = job(&[2], |world| {
        let first = world.rank() as i32;
        let options = Options::new().first_index(first as u64);
        let result = world.scatter_with(&Layout::blocks(4, 2), Sum, &[first, first + 3], &[1, 10], options);
        result.unwrap().local().to_vec()
    });
    assert_eq!(blocks.concat(), [2, 0, 0, 20]);
}

#[test]
fn a_result_counts_cells_as_its_scatter_did_also_after_a_restart_with_an_empty_disk() {
    let (store, layout) = (tempfile::tempdir().unwrap(), Layout::blocks(8, 4));
    let adjust = |config: &mut Config| config.store = Some(store.path().into());
    let first_of = |world: &World| [1, 0, 1, 1000][world.rank()];
    let check = |world: &World, result: Scattered<i32>| {
        let (first, start) = (first_of(world), first_of(world) + 2 * world.rank() as u64);
        assert_eq!(result.read(&[first + 1, first + 7]).unwrap(), [4, 40]);
        assert_eq!((result.first_index(), result.local_cells()), (first, start..start + 2));
        for outside in [first.wrapping_sub(1), first + 8] {
            assert!(matches!(result.read(&[outside]), Err(Error::Usage(_))));
        }
    };
    job_with(&[2, 2], adjust, |world| {
        let (first, options) = (first_of(world), Options::new().first_index(first_of(world)));
        check(world, world.scatter_with(&layout, Sum, &[first + 1, first + 7], &[1, 10], options).unwrap());
        world.scatter(&layout, Sum, &[0], &[0]).unwrap();
        check(world, world.open(Round(1), &layout).unwrap());
    });
    std::fs::remove_dir_all(store.path().join("rank-3")).unwrap();
    job_with(&[2, 2], adjust, |world| check(world, world.open(Round(1), &layout).unwrap()));
}

#[test]
fn every_rank_can_have_a_first_index_of_its_own() {
    job(&[7, 5], |world| {
        let (layout, first) = (Layout::blocks(12, 12), u64::MAX / 13 * world.rank() as u64);
        let result = world.scatter_with(&layout, Sum, &[first], &[1], Options::new().first_index(first));
        assert_eq!(result.unwrap().read(&[first, first + 1]).unwrap(), [12, 0]);
    });
}

#[test]
fn a_float_sum_has_the_same_bits_for_any_ranks_hosts_policy_and_durability() {
    let (cells, masses) = (skewed_cells(1, 600_000, 200_000), masses(1, 600_000));
    let expected = combine(Sum, 200_000, &cells, &masses);
    let mut naive = vec![0.0; 200_000];
    cells.iter().zip(&masses).for_each(|(&cell, mass)| naive[cell as usize] += mass);
    assert_ne!(bits(&naive), expected, "the input is too easy");

    for shape in [&[1][..], &[3], &[1, 1], &[3, 1, 2], &[2; 6]] {
        for policy in [Policy::Adaptive, Policy::Direct, Policy::Dealt] {
            let durability = if policy == Policy::Direct { Durability::Bare } else { Durability::Stored };
            let adjust = |config: &mut Config| (config.policy, config.durability) = (policy, durability);
            let blocks = job_with(shape, adjust, |world| {
                let (cells, masses) = (share(world, &cells, 1), share(world, &masses, 1));
                let result =
                    world.scatter(&Layout::blocks(200_000, world.size()), Sum, cells, masses).unwrap();
                assert_eq!(result.stats().writes, cells.len() as u64);
                bits(result.local())
            });
            assert_same(&blocks.concat(), &expected, &format!("{shape:?} with {policy:?}"));
        }
    }
}

#[test]
fn an_input_of_several_budgets_aimed_at_one_block_is_summed_within_the_budget() {
    const BUDGET: u64 = 9 << 20;
    let (cells, masses) = (skewed_cells(2, 2_400_000, 100_000), masses(2, 2_400_000));
    let expected = combine(Sum, 400_000, &cells, &masses.iter().map(|mass| 4.0 * mass).collect::<Vec<_>>());
    let blocks = job_with(
        &[2, 2],
        |config| config.budget_bytes = BUDGET,
        |world| {
            let result = world.scatter(&Layout::blocks(400_000, 4), Sum, &cells, &masses).unwrap();
            let accumulators = 2 * 8 * 100_000;
            assert!(result.stats().peak_buffer_bytes <= BUDGET + accumulators, "{:?}", result.stats());
            bits(result.local())
        },
    );
    assert_same(&blocks.concat(), &expected, "one hot block");
}

#[test]
fn a_read_of_many_batches_gives_each_cell_in_its_place() {
    job_with(
        &[2, 1],
        |config| config.budget_bytes = 9 << 20,
        |world| check::<u32, i64>(world, &Layout::blocks(20_011, 3).with_components(3), Sum),
    );
}

#[test]
fn a_long_read_in_any_order_from_uneven_blocks_gives_each_cell_also_after_one_that_failed() {
    job_with(
        &[2, 2],
        |config| config.budget_bytes = 9 << 20,
        |world| {
            let layout = Layout::ranges([0..7, 7..7, 7..200_000, 200_000..300_000]).unwrap();
            // Thick spans, thin ones and gaps, with values of over 32 bits and of fewer.
            let is_written = |cell: &u64| (cell / 40_000).is_multiple_of(2) || cell.is_multiple_of(100);
            let value = |cell: u64| if is_written(&cell) { cell * cell } else { 0 };
            let own = Vec::from_iter(layout.block(world.rank()).filter(is_written));
            let result = world.scatter(&layout, Sum, &own, &Vec::from_iter(own.iter().map(|&it| value(it))));
            let (result, mut cells) = (result.unwrap(), skewed_cells(world.rank() as u64, 100_000, 300_000));
            cells.push(300_000);
            assert!(matches!(result.read(&cells), Err(coscatter::Error::Usage(_))));
            cells.pop();
            assert!(result.read_into(&cells, &mut [0]).is_err());
            assert!(result.read(&cells).unwrap().into_iter().eq(cells.into_iter().map(value)));
            world.scatter(&layout, Sum, &[0], &[0]).unwrap();
        },
    );
}

#[test]
fn a_read_of_a_grid_gives_each_position_its_cell_however_often_cells_repeat() {
    let body = |world: &World| {
        let layout = Layout::even_grid([300, 400], [3, 1], coscatter::Order::C).unwrap().with_components(2);
        let indices = |cells: &[u64]| {
            Vec::from_iter(cells.iter().flat_map(|cell| [(cell / 400) as i32, (cell % 400) as i32]))
        };
        let values =
            |cells: &[u64]| Vec::from_iter(cells.iter().flat_map(|&cell| [cell as f32, -(cell as f32)]));
        let written = Vec::from_iter(0..120_000);
        let result = world.scatter(&layout, Max, &indices(&written), &values(&written)).unwrap();
        for (count, distinct) in [(200_000, 1), (200_000, 500), (200_000, 120_000), (9000, 120_000), (20, 5)]
        {
            let cells = Vec::from_iter((0..count).map(|nth| noise(nth) % distinct * (120_000 / distinct)));
            assert!(result.read(&indices(&cells)).unwrap() == values(&cells), "{count} of {distinct}");
        }
        world.allreduce(Max, &[0]).unwrap();
    };
    job_with(&[2, 1], |config| config.budget_bytes = 9 << 20, body);
}

#[test]
fn values_spread_over_all_binades_are_summed_exactly() {
    let cells = skewed_cells(3, 200_000, 5000);
    let wide = |at| Some(f64::from_bits(noise(at))).filter(|value| value.abs() < 1e300).unwrap_or(1.0);
    let values: Vec<f64> = (0..cells.len()).map(wide).collect();
    let blocks = job(&[2, 1, 2], |world| {
        let (cells, values) = (share(world, &cells, 1), share(world, &values, 1));
        bits(world.scatter(&Layout::blocks(5000, 5), Sum, cells, values).unwrap().local())
    });
    assert_same(&blocks.concat(), &combine(Sum, 5000, &cells, &values), "2,000 binades");
}

#[test]
#[cfg(debug_assertions)]
fn the_reference_catches_planted_bugs() {
    for bug in ["inexact-sum", "doubled-frame"] {
        let plant = |config: &mut Config| config.set("COSCATTER_PLANTED", bug).unwrap();
        let wrong = job_with(&[2, 2], plant, |world| {
            let is_wrong = |&seed: &u64| {
                let (cells, masses) = (skewed_cells(seed, 20_000, 4000), masses(seed, 20_000));
                let expected = combine(Sum, 4000, &cells, &masses);
                let (cells, masses) = (share(world, &cells, 1), share(world, &masses, 1));
                let result = world.scatter(&Layout::blocks(4000, 4), Sum, cells, masses).unwrap();
                bits(result.local()) != expected[world.rank() * 1000..][..1000]
            };
            (0..20).filter(is_wrong).count()
        });
        assert_ne!(wrong, [0; 4], "{bug} went unnoticed");
    }
}

#[test]
fn small_rounds_need_no_plan_and_begin_again_with_one_if_any_rank_has_many_writes() {
    job(&[2, 1, 2], |world| {
        let layout = Layout::blocks(5000, world.size());
        // The first round of an epoch always has a plan.
        for (step, heavy_rank) in [None, None, Some(0), None, Some(2), Some(4), None].into_iter().enumerate()
        {
            let writes = |rank: usize| {
                let (seed, count) =
                    (noise((step, rank)), if Some(rank) == heavy_rank { 50_000 } else { 300 });
                (skewed_cells(seed, count, layout.cells()), masses(seed, count))
            };
            let (cells, values) = writes(world.rank());
            let result = world.scatter(&layout, Sum, &cells, &values).unwrap();
            let (cells, values): (Vec<_>, Vec<_>) = (0..world.size()).map(writes).unzip();
            let expected = combine(Sum, layout.cells(), &cells.concat(), &values.concat());
            let all: Vec<u64> = (0..layout.cells()).collect();
            assert_same(&bits(&result.read(&all).unwrap()), &expected, &format!("step {step}"));
            // A leaf of the tree sends a report, and may get a plan.
            if world.rank() == 4 {
                assert_eq!(result.stats().plan_messages, 1 + u64::from(step == 0 || heavy_rank.is_some()));
            }
        }
    });
}
