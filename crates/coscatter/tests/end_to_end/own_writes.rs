//! Writes to a rank's own block go straight into its accumulators, in every form of input.

use crate::harness::reference::{Value, assert_same, bits, combine, noise};
use crate::harness::threads::job;
use coscatter::{
    And, Fault, Layout, Located, Max, Min, MinLoc, Op, Options, Or, Order, Scattered, Sum, World, Xor,
};

const WRITES: usize = 60_000;

/// Every third cell of the rank's block, but for one write in 16, which goes anywhere.
fn cells_of(layout: &Layout, rank: usize) -> Vec<u64> {
    let block = layout.block(rank);
    let cell = |bits: u64| match bits >> 60 {
        0 => bits % layout.cells(),
        _ => block.start + bits % (block.end - block.start) / 3 * 3,
    };
    Vec::from_iter((0..WRITES / layout.components() as usize).map(|at| cell(noise((rank, at)))))
}

fn in_every_form<T: Value>(
    world: &World,
    layout: &Layout,
    op: Op,
    cells: &[u64],
    values: &[T],
) -> [Scattered<T>; 3] {
    let k = layout.components() as usize;
    let results = [
        world.scatter(layout, op, cells, values),
        world.pattern(layout, cells).unwrap().scatter(op, values),
        world.scatter_from(layout, op, cells.len(), |items, out| {
            out.extend(&cells[items.clone()], &values[k * items.start..k * items.end])
        }),
    ];
    results.map(|result| {
        let stats = result.as_ref().unwrap().stats();
        assert!(
            stats.writes == values.len() as u64 && stats.entries_combined < stats.writes / 4,
            "{op:?} of {k}: {stats:?}"
        );
        result.unwrap()
    })
}

/// Many values are zeros or cancel, and a few are awkward.
fn check<T: Value>(world: &World, layout: &Layout, op: Op, usual: fn(i32) -> T) {
    let k = layout.components() as usize;
    let cells = Vec::from_iter((0..world.size()).flat_map(|rank| cells_of(layout, rank)));
    let value =
        |bits: u64| if bits >> 54 == 0 { T::awkward(noise(bits)) } else { usual((bits % 5) as i32 - 2) };
    let values = Vec::from_iter((0..cells.len() * k).map(|at| value(noise((op, at)))));
    let (expected, count) = (combine(op, layout.cells(), &cells, &values), cells.len() / world.size());
    let mine = (&cells[world.rank() * count..][..count], &values[world.rank() * count * k..][..count * k]);
    let block = layout.block(world.rank());
    let touched =
        std::collections::BTreeSet::from_iter(cells.iter().copied().filter(|cell| block.contains(cell)));
    for result in in_every_form(world, layout, op, mine.0, mine.1) {
        let what = format!("{op:?} of {k} {:?}", T::TYPE);
        assert_same(
            &bits(result.local()),
            &expected[block.start as usize * k..block.end as usize * k],
            &what,
        );
        assert!(
            result
                .touched()
                .map(|(cell, _)| cell)
                .eq(touched.iter().flat_map(|&cell| std::iter::repeat_n(cell, k))),
            "{what}"
        );
    }
}

#[test]
fn they_need_no_pool_with_any_operation_type_and_number_of_components() {
    job(&[2, 1], |world| {
        let mut layouts = [1, 2, 3, 4, 7]
            .map(|k| Layout::blocks(3 * 60_001 / k, 3).with_components(k as u32))
            .into_iter()
            .cycle();
        let mut next = || layouts.next().unwrap();
        for op in [Sum, Max, Min, Or, And, Xor] {
            check(world, &next(), op, |it| it);
            check(world, &next(), op, i64::from);
            check(world, &next(), op, |it| it as u32);
            check(world, &next(), op, |it| it as u64);
        }
        for op in [Sum, Sum, Sum, Sum, Sum, Max, Min] {
            check(world, &next(), op, |it| it as f32 / 3.0);
            check(world, &next(), op, |it| f64::from(it).powi(9) / 7.0);
        }
    });
}

#[test]
fn long_stretches_of_writes_to_one_cell_merge_as_any_others_do() {
    fn check<T: Value>(world: &World, op: Op, value: fn(u64) -> T) {
        // The strays fall into the middle of batches.
        let cells = Vec::from_iter((0..600_000).map(|at| if at % 9999 == 0 { 0 } else { 1 + at / 250_000 }));
        let values = Vec::from_iter((0..cells.len()).map(|at| value(noise(at))));
        for result in in_every_form(world, &Layout::blocks(5, 1), op, &cells, &values) {
            assert_same(&bits(result.local()), &combine(op, 5, &cells, &values), &format!("{op:?}"));
        }
    }
    job(&[1], |world| {
        [Sum, Max, Min, Or, And, Xor].into_iter().for_each(|op| check(world, op, |bits| bits as i64));
        [Sum, Min].into_iter().for_each(|op| check(world, op, |bits| (bits >> 40) as f64 / 7.0));
    });
}

#[test]
fn located_values_keep_their_payloads() {
    job(&[1], |world| {
        let layout = Layout::blocks(30_000, 1).with_components(2);
        let cells = cells_of(&layout, 0);
        // The last is the pair that loses to every other.
        let pair =
            |at: usize| [(1, at as i32), (-3, -(at as i32)), (i32::MAX, i32::MAX)][noise(at) as usize % 3];
        let pairs =
            Vec::from_iter((0..cells.len()).map(pair).map(|(value, payload)| Located { value, payload }));
        let mut expected = Vec::from_iter(cells.iter().enumerate().map(|(at, &cell)| (cell, pair(at))));
        expected.sort_unstable();
        expected.dedup_by_key(|it| it.0);
        for result in in_every_form(world, &layout, MinLoc, &cells, Located::<i32>::flat(&pairs)) {
            assert!(
                result.touched().eq(expected.iter().flat_map(|&(cell, it)| [(cell, it.0), (cell, it.1)]))
            );
        }
    });
}

#[test]
fn a_grid_s_indices_may_leave_the_box_and_a_bad_one_is_named_by_its_position() {
    job(&[1, 1], |world| {
        let grid =
            Layout::even_grid([20, 60, 10], [1, 2, 1], Order::Fortran).unwrap().periodic([true, true, false]);
        // Each rank writes to its box and to the cells around it, counted from 1.
        let around = (0..=21).flat_map(|i| {
            (0..=31).flat_map(move |j| (1..=10).flat_map(move |k| [i, j + 30 * world.rank() as i64, k]))
        });
        let (mut cells, options) = (Vec::from_iter(around), Options::new().first_index(1));
        let (short, ones) = (Vec::from_iter(cells.iter().map(|&it| it as i32)), vec![1; cells.len() / 3]);
        let writers = |at: usize, extent: usize| 1 + i32::from((at + 1) % extent < 2);
        let expected = Vec::from_iter((0..6000).map(|at| writers(at, 20) * writers(at / 20, 30)));
        for result in [
            world.scatter_with(&grid, Sum, &cells, &ones, options),
            world.scatter_with(&grid, Sum, &short, &ones, options),
        ] {
            assert!(
                result.is_ok_and(|it| it.local() == expected && it.stats().entries_combined == 2 * 22 * 10)
            );
        }
        cells[3 * 5001 + 2] += 1 << 32;
        let error = world.scatter_with(&grid, Sum, &cells, &ones, options).unwrap_err();
        assert!(
            matches!(error.fault(), Some(Fault::BadInput { .. }))
                && error.to_string().contains("position 5001"),
            "{error}"
        );
    });
}
