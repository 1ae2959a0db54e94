use super::boxes::Cuboid;
use super::*;
use proptest::prelude::*;

type Boxes = Vec<Vec<Range<u64>>>;

/// A recursive bisection at random places, in which the ranks are shuffled and some boxes are empty.
fn bisected(shape: &[u64], ranks: usize, seed: u64) -> Boxes {
    let mut draws = (1..).map(|nth| mix(mix(seed).wrapping_add(nth)));
    let mut below = move |limit: u64| draws.next().unwrap() % limit;
    let mut boxes: Boxes = vec![shape.iter().map(|&extent| 0..extent).collect()];
    while boxes.len() < ranks {
        let (which, axis) = (below(boxes.len() as u64) as usize, below(shape.len() as u64) as usize);
        let mut upper = boxes[which].clone();
        let cut = upper[axis].start + below(upper[axis].end - upper[axis].start + 1);
        (boxes[which][axis].end, upper[axis].start) = (cut, cut);
        boxes.insert(below(boxes.len() as u64) as usize, upper);
    }
    boxes
}

/// The number of the cell at `point`, by looking at every box.
fn plainly(boxes: &Boxes, order: Order, point: &[u64]) -> u64 {
    let rank =
        boxes.iter().position(|its| its.iter().zip(point).all(|(range, at)| range.contains(at))).unwrap();
    let before: u64 =
        boxes[..rank].iter().map(|its| its.iter().map(|it| it.end - it.start).product::<u64>()).sum();
    let mut axes: Vec<_> = boxes[rank].iter().zip(point).collect();
    if order == Order::Fortran {
        axes.reverse();
    }
    before + axes.iter().fold(0, |offset, (range, at)| offset * (range.end - range.start) + *at - range.start)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn any_tiling_numbers_its_cells_box_after_box(
        shape in prop::collection::vec(prop_oneof![1..40_u64, 1..2_000_000_u64], 1..=3),
        ranks in prop_oneof![1..10_usize, 1..400_usize],
        order in prop_oneof![Just(Order::C), Just(Order::Fortran)],
        seed: u64,
    ) {
        let boxes = bisected(&shape, ranks, seed);
        let layout = Layout::grid(&shape, &boxes, order).unwrap().periodic([true; 3]);
        prop_assert_eq!(layout.cells(), shape.iter().product::<u64>());
        for its in boxes.iter().filter(|its| its.iter().all(|range| !range.is_empty())) {
            for corner in 0..1 << shape.len() {
                let at = |axis: usize| if corner >> axis & 1 == 0 { its[axis].start } else { its[axis].end - 1 };
                let point: Vec<u64> = (0..shape.len()).map(at).collect();
                let cell = plainly(&boxes, order, &point);
                for periods in [0, -1, 1, -2, 1000] {
                    let moved = point.iter().zip(&shape).map(|(&at, &extent)| at as i64 + periods * extent as i64);
                    prop_assert_eq!(layout.cell_at(Vec::from_iter(moved)), Some(cell));
                }
                let back = [
                    layout.coordinates::<1>(cell).map(Vec::from),
                    layout.coordinates::<2>(cell).map(Vec::from),
                    layout.coordinates::<3>(cell).map(Vec::from),
                ];
                prop_assert_eq!(Vec::from_iter(back.into_iter().flatten()), [point]);
            }
        }
    }

    #[test]
    fn a_box_that_is_a_cell_too_long_or_too_short_is_refused(ranks in 1..200_usize, axis in 0..3_usize, seed: u64) {
        let shape = [50, 100_000, 70];
        let mut boxes = bisected(&shape, ranks, seed);
        let rank = boxes.iter().position(|its| its.iter().all(|range| !range.is_empty())).unwrap();
        let was = Cuboid::new(&boxes[rank]);
        boxes[rank][axis].end += 1;
        match Layout::grid(shape, &boxes, Order::C) {
            Err(GridError::Outside { rank: named, .. }) => prop_assert_eq!(named, rank),
            Err(GridError::Overlap { rank: a, other: b, .. }) => prop_assert!(a == rank || b == rank),
            other => prop_assert!(false, "{other:?}"),
        }
        boxes[rank][axis].end -= 2;
        let Err(GridError::Gap { cell, .. }) = Layout::grid(shape, &boxes, Order::C) else { panic!("no gap") };
        prop_assert!(was.contains([cell[0], cell[1], cell[2]]) && cell[axis] == was.end[axis] - 1);
    }
}

#[test]
fn a_pinwheel_is_a_tiling_though_no_plane_cuts_it() {
    let boxes = [[0..2, 0..1], [2..3, 0..2], [1..3, 2..3], [0..1, 1..3], [1..2, 1..2]];
    let layout = Layout::grid([3, 3], boxes, Order::C).unwrap();
    let owners = (0..9).map(|at| layout.owner(layout.cell_at([at / 3, at % 3]).unwrap()).unwrap());
    assert!(owners.eq([0, 3, 3, 0, 4, 2, 1, 1, 2]));
}

#[test]
fn a_product_decomposition_needs_no_search() {
    for parts in [[2048, 1, 1], [1, 32, 64], [16, 16, 8], [41, 41, 41]] {
        let layout = Layout::even_grid([4000, 1260, 1260], parts, Order::Fortran).unwrap();
        assert_eq!(layout.grid.unwrap().lattice.shared_patches(), 0);
    }
}

#[test]
fn refusals_name_the_ranks_and_the_cell() {
    let why = |boxes: &[[Range<u64>; 2]]| Layout::grid([4, 4], boxes, Order::C).unwrap_err().to_string();
    assert!(why(&[[0..4, 0..3], [9..9, 0..7], [0..4, 2..4]]).contains("ranks 0 and 2 overlap at [0, 2]"));
    assert!(
        why(&[[0..4, 0..2], [0..4, 2..3]]).contains("gap at [0, 3] (from 0), nearest to the box of rank 1")
    );
    assert!(why(&[[0..4, 0..2], [0..4, 2..5]]).contains("rank 1 is [0..4, 2..5]"));
    assert!(why(&[[0..4, 0..4], [0..0, Range { start: 3, end: 2 }]]).contains("rank 1"));
    assert!(why(&[]).contains("all are empty"));
    for shape in [&[][..], &[1; 4], &[1 << 32, 1 << 31], &[0, u64::MAX]] {
        assert!(matches!(
            Layout::even_grid(shape, vec![1; shape.len()], Order::C),
            Err(GridError::Shape { .. })
        ));
    }
    for parts in [&[2][..], &[0, 2], &[1 << 20, 1 << 20]] {
        assert!(matches!(Layout::even_grid([4, 4], parts, Order::C), Err(GridError::Parts { .. })));
    }
}

#[test]
fn a_bad_index_is_named_with_its_position_and_axis() {
    let layout = Layout::even_grid([4, 5], [2, 1], Order::C).unwrap().periodic([true, false]);
    let error = layout.number(Cells::I32(&[1, 1, -7, 5, 9, 0]), 1, 1, &mut [0; 2]).unwrap_err();
    assert_eq!(error, BadInput::OutsideGrid { position: 2, axis: 1, index: 0, first: 1, extent: 5 });
    assert!(layout.checked_count(Cells::U32(&[1, 2, 3])).is_err());
    let nothing = Layout::even_grid([0, 5], [2, 1], Order::C).unwrap().periodic([true; 2]);
    assert_eq!(nothing.cell_at([0, 0]), None);
}

#[test]
fn the_extremes_of_each_index_type_wrap_as_integers_do() {
    let layout = Layout::even_grid([7], [2], Order::C).unwrap().periodic([true]);
    let (signed, narrow) = ([i64::MIN, i64::MAX], [i32::MIN, i32::MAX]);
    for indices in
        [Cells::I64(&signed), Cells::I32(&narrow), Cells::U64(&[0, u64::MAX]), Cells::U32(&[0, u32::MAX])]
    {
        let mut cells = [0; 2];
        layout.number(indices, 1, 0, &mut cells).unwrap();
        assert_eq!(cells, [0, 1].map(|at| (indices.index(at) - 1).rem_euclid(7) as u64));
    }
}

#[test]
fn grids_with_the_same_blocks_differ_by_shape_boxes_order_and_periods() {
    let even = |shape: &[u64], parts: &[usize], order| Layout::even_grid(shape, parts, order).unwrap();
    let plain = even(&[4, 4], &[2, 1], Order::C);
    let all = [
        Layout::blocks(16, 2),
        even(&[2, 8], &[2, 1], Order::C),
        even(&[4, 4, 1], &[2, 1, 1], Order::C),
        even(&[4, 4], &[1, 2], Order::C),
        even(&[4, 4], &[2, 1], Order::Fortran),
        Layout::grid([4, 4], [[2..4, 0..4], [0..2, 0..4]], Order::C).unwrap(),
        plain.clone().periodic([true, false]),
        plain.clone().periodic([false, true]),
        plain,
    ];
    for (at, one) in all.iter().enumerate() {
        assert!(all[..at].iter().all(|other| other != one && other.digest() != one.digest()), "{one:?}");
    }
    let with = |empty| Layout::grid([2, 2], [[0..2, 0..2], empty], Order::C).unwrap();
    assert_eq!(with([0..0, 0..0]).digest(), with([9..9, 0..2]).digest());
}

/// A long axis rounds the lattice's planes, and many ragged boxes thin them out. A patch with one box may then be partly a gap.
#[test]
fn a_cell_in_a_gap_has_no_number_however_near_it_lies_to_a_box() {
    let long = (
        vec![1_000_003],
        Vec::from_iter((0..9).map(|nth| Vec::from([nth * 99_991 + 5..nth * 99_991 + 70; 1]))),
    );
    let diagonal = (vec![1000; 3], Vec::from_iter((0..99).map(|nth| vec![10 * nth + 1..10 * nth + 4; 3])));
    for (shape, boxes) in [long, diagonal] {
        let grid = Layout::from_boxes(shape, [&boxes], Order::C, true).unwrap();
        for its in &boxes {
            let has = |corner: fn(&Range<u64>) -> u64| {
                grid.cell_at(Vec::from_iter(its.iter().map(|it| corner(it) as i64))).is_some()
            };
            assert!(has(|it| it.start) && has(|it| it.end - 1), "{its:?}");
            assert!(!has(|it| it.start - 1) && !has(|it| it.end), "{its:?}");
        }
    }
}

#[test]
fn an_even_grid_whose_shape_and_parts_are_swapped_is_refused() {
    assert!(matches!(Layout::even_grid([2, 2], [1025, 1024], Order::C), Err(GridError::Parts { .. })));
}
