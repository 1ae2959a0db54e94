//! A box of cells that lie in one array, and where the clouds of a batch lie in it.

use super::clouds::{Clouds, Mesh};
use coscatter_base::{Layout, Order, Stencils};
use coscatter_os::cpu::at_full_speed;
use std::ops::Range;

/// In place of a particle's first cell, if its cloud is not in the array at hand.
pub(super) const ABSENT: u64 = Stencils::LEFT;

pub(super) struct Window {
    ranges: Vec<Range<i64>>,
    /// In cells.
    strides: Vec<usize>,
}

impl Window {
    pub fn new(ranges: Vec<Range<i64>>, order: Order) -> Window {
        let (mut strides, mut stride) = (vec![0; ranges.len()], 1_usize);
        for nth in 0..ranges.len() {
            let axis = if order == Order::C { ranges.len() - 1 - nth } else { nth };
            (strides[axis], stride) = (stride, stride.saturating_mul(length(&ranges[axis])));
        }
        Window { ranges, strides }
    }

    /// The first box of `rank`, as its block holds it.
    pub fn of_rank(layout: &Layout, rank: usize) -> Window {
        let signed = |range: Range<u64>| range.start.min(1 << 62) as i64..range.end.min(1 << 62) as i64;
        Window::new(Vec::from_iter(layout.box_of(rank).into_iter().map(signed)), layout.order())
    }

    pub fn cells(&self) -> usize {
        self.ranges.iter().map(length).fold(1, usize::saturating_mul)
    }

    /// Where each corner lies, from the first.
    pub fn offsets(&self, mesh: &Mesh) -> Vec<usize> {
        let offset = |corner| {
            mesh.steps(corner)
                .iter()
                .zip(&self.strides)
                .map(|(step, it)| step.wrapping_mul(*it))
                .fold(0, usize::wrapping_add)
        };
        Vec::from_iter((0..mesh.corners()).map(offset))
    }

    /// Where the first corner of each cloud of this `width` lies, if the window begins at `origin`. Or else [`ABSENT`].
    #[inline]
    pub fn locate(&self, clouds: &Clouds, (width, origin): (usize, u64), out: &mut [u64]) {
        #[inline(always)]
        fn each<const D: usize>(
            window: &Window,
            (firsts, width, origin): (&[i64], usize, u64),
            out: &mut [u64],
        ) {
            let axes: [_; D] = std::array::from_fn(|axis| {
                let range = &window.ranges[axis];
                (range.start, (length(range) + 1).saturating_sub(width) as u64, window.strides[axis] as u64)
            });
            for (out, first) in out.iter_mut().zip(firsts.as_chunks::<D>().0) {
                let (mut place, mut is_inside) = (origin, true);
                for (first, (start, starts, stride)) in first.iter().zip(axes) {
                    let along = first.wrapping_sub(start) as u64;
                    place = place.wrapping_add(along.wrapping_mul(stride));
                    is_inside &= along < starts;
                }
                *out = if is_inside { place } else { ABSENT };
            }
        }
        let from = (&clouds.firsts[..], width, origin);
        at_full_speed(
            #[inline(always)]
            || match self.ranges.len() {
                1 => each::<1>(self, from, out),
                2 => each::<2>(self, from, out),
                _ => each::<3>(self, from, out),
            },
        );
    }
}

fn length(range: &Range<i64>) -> usize {
    usize::try_from(range.end.saturating_sub(range.start).max(0)).unwrap_or(usize::MAX - 1)
}

/// Fills `out` with the indices of all cells of a window in C order.
pub(super) fn list<I>(window: &Window, out: &mut [I], index: impl Fn(i64) -> I) {
    let mut point = Vec::from_iter(window.ranges.iter().map(|range| range.start));
    for cell in out.chunks_exact_mut(point.len()) {
        cell.iter_mut().zip(&point).for_each(|(out, &along)| *out = index(along));
        for (along, range) in point.iter_mut().zip(&window.ranges).rev() {
            *along = if *along + 1 < range.end { *along + 1 } else { range.start };
            if *along != range.start {
                break;
            }
        }
    }
}
