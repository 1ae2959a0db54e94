//! Grid layouts: callers name cells by their global indices, and get their boxes back.

use crate::harness::threads::job;
use coscatter::{BadInput, Error, Fault, Field, Layout, Max, Options, Order, Rank, Sum, World};
use std::collections::BTreeMap;
use std::ops::Range;

const SHAPE: [u64; 3] = [30, 20, 11];
const PERIODIC: [bool; 3] = [true, false, true];
/// A pinwheel, which no plane cuts, and an empty box.
const BOXES: [[Range<u64>; 3]; 6] = [
    [12..17, 8..13, 0..11],
    [0..17, 0..8, 0..11],
    [5..5, 0..20, 0..11],
    [17..30, 0..13, 0..11],
    [12..30, 13..20, 0..11],
    [0..12, 8..20, 0..11],
];

fn grid(order: Order) -> Layout {
    Layout::grid(SHAPE, BOXES, order).unwrap().periodic(PERIODIC)
}

/// A rank's points from 0, up to three periods away. A third of them are the same cell.
fn points(rank: usize) -> Vec<[i64; 3]> {
    let point = |nth: i64| {
        let draw = |salt: u64, limit: u64| (coscatter_base::mix(nth as u64 * 4 + salt) % limit) as i64;
        if nth % 3 == 0 { [-1, 19, 11] } else { [draw(0, 210) - 90, draw(1, 20), draw(2, 77) - 33] }
    };
    (1500 * rank as i64..).take(1500).map(point).collect()
}

fn wrapped(point: [i64; 3]) -> [i64; 3] {
    [0, 1, 2].map(|axis| point[axis].rem_euclid(SHAPE[axis] as i64))
}

/// How many points all ranks have in each cell.
fn counts() -> BTreeMap<[i64; 3], i64> {
    let mut counts = BTreeMap::new();
    (0..BOXES.len()).flat_map(points).for_each(|point| *counts.entry(wrapped(point)).or_default() += 1);
    counts
}

/// The cells of a rank's box, as its block holds them.
fn cells_of(rank: usize, order: Order) -> Vec<[i64; 3]> {
    let [is, js, ks] = &BOXES[rank];
    let all = is.clone().flat_map(|i| js.clone().flat_map(move |j| ks.clone().map(move |k| [i, j, k])));
    let mut all = Vec::from_iter(all.map(|cell| cell.map(|at| at as i64)));
    if order == Order::Fortran {
        all.sort_by_key(|&[i, j, k]| [k, j, i]);
    }
    all
}

#[test]
fn a_scatter_gives_each_rank_its_box_in_either_order_and_from_any_first_index() {
    let counts = counts();
    let pair = |cell: &[i64; 3]| counts.get(cell).map_or([0, 0], |&count| [count, -2 * count]);
    job(&[2, 3, 1], |world| {
        let (rank, first) = (world.rank(), world.rank() as i64 % 2);
        let shifted = |cell: [i64; 3]| cell.map(|at| at + first);
        let indices = Vec::from_iter(points(rank).into_iter().flat_map(shifted));
        for order in [Order::C, Order::Fortran] {
            let (grid, options) = (grid(order).with_components(2), Options::new().first_index(first as u64));
            let result =
                world.scatter_with(&grid, Sum, &indices, &[1_i64, -2].repeat(1500), options).unwrap();

            let mine = cells_of(rank, order);
            assert_eq!(result.local(), Vec::from_iter(mine.iter().flat_map(pair)));
            assert_eq!(
                result.local_box(),
                BOXES[rank].clone().map(|it| it.start as i64 + first..it.end as i64 + first)
            );
            let strides = grid.strides(rank);
            for (at, &cell) in mine.iter().enumerate() {
                assert_eq!(result.local_position(shifted(cell)), Some(2 * at));
                let steps = (0..3).map(|axis| (cell[axis] as u64 - BOXES[rank][axis].start) * strides[axis]);
                assert_eq!(steps.sum::<u64>(), 2 * at as u64);
            }
            assert_eq!(result.local_position(shifted([0, 0, 0])).is_some(), rank == 1);
            let touched = mine.iter().filter(|cell| counts.contains_key(*cell));
            let touched = touched.flat_map(|cell| pair(cell).map(|value| (shifted(*cell), value)));
            assert!(result.touched_points().unwrap().eq(touched));
            assert!(result.touched_points::<2>().is_err());
            let read = points(rank).into_iter().flat_map(|point| pair(&wrapped(point)));
            assert_eq!(result.read(&indices).unwrap(), Vec::from_iter(read));
            for bad in [&[1, 21, 1][..], &[1, 1]] {
                assert!(matches!(result.read(bad), Err(Error::Usage(_))));
            }
        }
    });
}

/// The one fault that all hear when rank 3 makes `call`, and the others a good scatter.
fn fault_when_one(call: impl Fn(&World) -> Option<Error> + Sync) -> Fault {
    let good = |world: &World| world.scatter(&grid(Order::C), Max, &[1, 2, 3], &[1.0]).err();
    let faults = job(&[3, 3], |world| {
        let error = if world.rank() == 3 { call(world) } else { good(world) };
        assert_eq!(good(world), None);
        error.expect("the round fails").fault().cloned()
    });
    assert_eq!(faults, vec![faults[0].clone(); 6]);
    faults[0].clone().unwrap()
}

#[test]
fn a_bad_index_is_named_with_its_position_and_axis() {
    let fault_of = |indices: &[i32]| {
        fault_when_one(|world| world.scatter(&grid(Order::C), Max, indices, &[1.0; 2]).err())
    };
    let blamed = |what| Fault::BadInput { rank: Rank(3), what };
    let outside = BadInput::OutsideGrid { position: 1, axis: 1, index: -1, first: 0, extent: 20 };
    assert_eq!(fault_of(&[-5, 0, 99, -5, -1, 99]), blamed(outside));
    assert_eq!(fault_of(&[0; 7]), blamed(BadInput::PartOfACell { indices: 7, dimensions: 3 }));
}

#[test]
fn a_grid_that_differs_only_in_its_order_or_periods_is_a_mismatch_and_opens_nothing() {
    let others = [grid(Order::Fortran), grid(Order::C).periodic([true; 3])];
    for other in &others {
        let fault = fault_when_one(|world| world.scatter(other, Max, &[1, 2, 3], &[1.0]).err());
        assert!(matches!(fault, Fault::Mismatch { rank: Rank(3), field: Field::Layout, .. }), "{fault}");
    }
    job(&[3, 3], |world| {
        let round = world.scatter(&grid(Order::C), Max, &[1, 2, 3], &[1.0]).unwrap().round();
        assert!(others.iter().all(|other| matches!(world.open::<f64>(round, other), Err(Error::Usage(_)))));
        assert_eq!(world.open::<f64>(round, &grid(Order::C)).unwrap().read(&[31, 2, -8]).unwrap(), [1.0]);
    });
}

#[test]
fn ranks_that_name_only_their_own_boxes_get_the_same_grid_and_store_nothing() {
    job(&[2, 3, 1], |world| {
        let learnt = world.grid(SHAPE, &BOXES[world.rank()], Order::Fortran, PERIODIC).unwrap();
        assert_eq!((learnt, world.last_committed()), (grid(Order::Fortran), None));
    });
}

#[test]
fn a_bad_box_on_one_rank_fails_the_grid_everywhere_and_names_the_rank() {
    type Case<'a> = (&'a [u64], &'a [Range<u64>], Order, &'a [bool], &'a str);
    let cases: [Case; 7] = [
        (&SHAPE, &[16..30, 0..8, 0..11], Order::C, &PERIODIC, "ranks 1 and 3 overlap at [16, 0, 0]"),
        (&SHAPE, &[17..30, 0..13, 0..10], Order::C, &PERIODIC, "gap at [17, 0, 10]"),
        (&SHAPE, &[17..31, 0..13, 0..11], Order::C, &PERIODIC, "rank 3 is [17..31, 0..13, 0..11]"),
        (&SHAPE, &BOXES[3][..2], Order::C, &PERIODIC, "dimensions"),
        (&[30, 20], &BOXES[3][..2], Order::C, &PERIODIC[..2], "are ([30, 20], C"),
        (&SHAPE, &BOXES[3], Order::Fortran, &PERIODIC, "Fortran"),
        (&SHAPE, &BOXES[3], Order::C, &[true; 3], "[true, true, true]"),
    ];
    let heard = job(&[3, 3], |world| {
        let good = || world.grid(SHAPE, &BOXES[world.rank()], Order::C, PERIODIC);
        cases.map(|(shape, its, order, periodic, words)| {
            let error =
                if world.rank() == 3 { world.grid(shape, its, order, periodic) } else { good() }.unwrap_err();
            assert!(matches!(error.fault(), Some(Fault::BadInput { rank: Rank(3), .. })), "{error}");
            assert!(error.to_string().contains(words), "{error}");
            assert_eq!(good(), Ok(grid(Order::C)));
            error
        })
    });
    assert_eq!(heard, vec![heard[0].clone(); 6]);
}

/// Two values that tell one cell from any other.
fn label([i, j, k]: [i64; 3]) -> [i64; 2] {
    [10_000 * i + 100 * j + k, -i]
}

#[test]
fn a_gather_takes_global_indices_and_blocks_in_either_order() {
    job(&[2, 3, 1], |world| {
        let points = points(world.rank());
        for order in [Order::C, Order::Fortran] {
            let block = Vec::from_iter(cells_of(world.rank(), order).into_iter().flat_map(label));
            let values =
                world.gather(&grid(order).with_components(2), &block, points.as_flattened()).unwrap();
            assert_eq!(values, Vec::from_iter(points.iter().flat_map(|&point| label(wrapped(point)))));
        }
    });
}

#[test]
fn writes_on_demand_take_global_indices() {
    let counts = counts();
    job(&[2, 3, 1], |world| {
        let (grid, points) = (grid(Order::Fortran), points(world.rank()));
        let result = world.scatter_from(&grid, Sum, points.len(), |range, out| {
            points[range].iter().for_each(|point| out.extend(point, &[1_i64]));
        });
        let mine = cells_of(world.rank(), Order::Fortran);
        assert_eq!(
            result.unwrap().local(),
            Vec::from_iter(mine.iter().map(|cell| *counts.get(cell).unwrap_or(&0)))
        );
    });
}

#[test]
fn a_pattern_scatters_and_gathers_by_global_indices() {
    let counts = counts();
    job(&[2, 3, 1], |world| {
        let (points, mine) = (points(world.rank()), cells_of(world.rank(), Order::C));
        let pattern = world.pattern(&grid(Order::C), points.as_flattened()).unwrap();
        for value in 1..=3_i64 {
            let sums = mine.iter().map(|cell| value * counts.get(cell).unwrap_or(&0));
            let result = pattern.scatter(Sum, &[value; 1500]).unwrap();
            assert_eq!(result.local(), Vec::from_iter(sums));
            let theirs = points.iter().map(|&point| value * counts[&wrapped(point)]);
            assert_eq!(pattern.gather(result.local()).unwrap(), Vec::from_iter(theirs));
        }
    });
}
