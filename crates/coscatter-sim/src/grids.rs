//! Grid layouts, and the indices by which a caller names their cells.

use crate::agenda::Draw;
use coscatter_base::{Layout, Order};
use fastrand::Rng;
use std::ops::Range;

/// A grid of at most `cells` cells, bisected at random places into shuffled boxes, some of them empty.
pub fn layout(rng: &mut Rng, cells: u64, ranks: usize) -> Layout {
    let (mut shape, mut left) = (Vec::new(), cells);
    for _ in 1..rng.usize(2..=3) {
        shape.push(rng.u64(1..=left.isqrt()));
        left /= shape[shape.len() - 1];
    }
    shape.push(left);
    rng.shuffle(&mut shape);
    let mut boxes: Vec<Vec<Range<u64>>> = vec![shape.iter().map(|&extent| 0..extent).collect()];
    while boxes.len() < ranks {
        let (mut lower, axis) = (boxes.remove(0), rng.usize(..shape.len()));
        let (mut upper, cut) = (lower.clone(), rng.u64(lower[axis].start..=lower[axis].end));
        (lower[axis].end, upper[axis].start) = (cut, cut);
        boxes.extend([lower, upper]);
    }
    rng.shuffle(&mut boxes);
    let grid =
        Layout::grid(shape, boxes, rng.pick(&[Order::C, Order::Fortran])).expect("bisection tiles a grid");
    grid.periodic([(); 3].map(|()| rng.bool()))
}

/// The same with three times the boxes, which are dealt out at random. Some may be left out.
pub fn with_several_boxes(rng: &mut Rng, cells: u64, ranks: usize) -> Layout {
    let (whole, mut by_rank, has_gaps) = (layout(rng, cells, 3 * ranks), vec![Vec::new(); ranks], rng.bool());
    for nth in 0..whole.ranks() {
        if !has_gaps || whole.owner(0) == Some(nth) || !rng.one_in(4) {
            by_rank[rng.usize(..ranks)].push(whole.box_of(nth));
        }
    }
    let grid = Layout::from_boxes(whole.shape(), by_rank, whole.order(), has_gaps);
    grid.expect("the boxes are disjoint").periodic(whole.periods())
}

/// The indices of `cells`, from 0 and in two's complement, some of them periods away. It does not use the layout's tables.
///
/// A cell beyond the grid gets an index beyond each axis, or, where that would wrap, one index too few.
pub fn indices(rng: &mut Rng, layout: &Layout, cells: &[u64], are_signed: bool) -> Vec<u64> {
    let (shape, periods) = (layout.shape(), layout.periods());
    let mut indices = Vec::with_capacity(cells.len() * shape.len());
    let boxes = Vec::from_iter((0..layout.ranks()).flat_map(|rank| layout.boxes_of(rank)));
    let volume = |its: &Vec<Range<u64>>| its.iter().map(|it| it.end - it.start).product::<u64>();
    let starts =
        Vec::from_iter(boxes.iter().scan(0, |end, its| Some(std::mem::replace(end, *end + volume(its)))));
    for &cell in cells {
        let owner = starts.partition_point(|&start| start <= cell) - 1;
        if cell >= layout.cells() {
            indices.extend(&shape[usize::from(!periods.contains(&false))..]);
            continue;
        }
        let (mut offset, mut point) = (cell - starts[owner], [0; 3]);
        for nth in 0..shape.len() {
            let axis = if layout.order() == Order::C { shape.len() - 1 - nth } else { nth };
            let Range { start, end } = boxes[owner][axis];
            let laps: i64 = if periods[axis] { rng.pick(&[0, 0, 0, 1, -1, 7, -7]) } else { 0 };
            let laps = if are_signed { laps } else { laps.abs() };
            point[axis] = (start + offset % (end - start)).wrapping_add_signed(laps * shape[axis] as i64);
            offset /= end - start;
        }
        indices.extend(&point[..shape.len()]);
    }
    indices
}
