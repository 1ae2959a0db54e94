//! The B-spline weights of particle-in-cell codes: from a batch of positions to the cells that they reach, and their shares.
//!
//! Every loop runs over a whole batch, without branches, so the compiler makes vector code of it. A *corner* is the same
//! one of the cells of each particle, and corners count with the last axis fastest.
//!
//! Invariant: each position is read once, and a share depends on nothing but that position.

use bytemuck::{Pod, Zeroable};
use coscatter_base::{BadInput, Cells, Layout, Values};
use coscatter_os::cpu::{at_full_speed, prefetch_ahead};
use std::array::from_fn;
use std::ops::{Deref, Range};

/// The most particles in a batch.
pub(super) const BATCH: usize = 128;
const AXES: usize = 3;
/// From here on a double has no digit left for a share.
const FARTHEST: f64 = (1_u64 << 51) as f64;
/// Adding this to a whole number below [`FARTHEST`] leaves it in the low bits. Vector units have that, and no saturating cast.
const TO_INTEGER: f64 = 3.0 * FARTHEST;

/// How a particle is shared among the cells round it. Cell `i` of an axis lies at the position `i`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cloud {
    /// Order 0: all of it goes to the cell `floor(x + 0.5)`.
    Nearest,
    /// Order 1, or cloud-in-cell: with `i = floor(x)` and `d = x - i`, the cells `i` and `i + 1` get `1 - d` and `d`.
    Linear,
    /// Order 2, or the triangular-shaped cloud: with `i = floor(x + 0.5)` and `d = x - i`, the cells `i - 1` to `i + 1`
    /// get `0.5 * (0.5 - d)²`, `0.75 - d²` and `0.5 * (0.5 + d)²`.
    Quadratic,
}

impl Cloud {
    /// The one of this order.
    #[doc(hidden)] // For the bindings.
    pub fn of_order(order: i64) -> Result<Cloud, String> {
        let found = usize::try_from(order)
            .ok()
            .and_then(|it| [Cloud::Nearest, Cloud::Linear, Cloud::Quadratic].get(it));
        found.copied().ok_or_else(|| {
            format!("the order is {order}, not 0 (nearest cell), 1 (cloud-in-cell) or 2 (quadratic)")
        })
    }

    /// The cells that it has along each axis.
    pub(super) fn width(self) -> usize {
        self as usize + 1
    }
}

/// What all particles of a call have in common.
#[derive(Clone)]
pub(super) struct Mesh {
    pub layout: Layout,
    pub cloud: Cloud,
    /// The position of cell 0.
    pub first_index: i64,
    pub skips_outside: bool,
}

impl Mesh {
    pub fn corners(&self) -> usize {
        self.cloud.width().pow(self.layout.dimensions() as u32)
    }

    /// How far a corner lies from the first, along each axis.
    #[inline]
    pub fn steps(&self, corner: usize) -> [usize; AXES] {
        let [slow, middle, fast] = match self.cloud {
            Cloud::Nearest => [0; AXES],
            Cloud::Linear => [corner / 4, corner / 2 % 2, corner % 2],
            Cloud::Quadratic => [corner / 9, corner / 3 % 3, corner % 3],
        };
        [[fast, 0, 0], [middle, fast, 0], [slow, middle, fast]][self.layout.dimensions() - 1]
    }

    /// How many particles have these `positions`.
    pub fn count(&self, positions: Values) -> Result<usize, String> {
        let (numbers, dimensions) = (positions.shape().1, self.layout.dimensions());
        let ragged =
            || format!("a position in this grid has {dimensions} numbers, but there are {numbers} in all");
        numbers.is_multiple_of(dimensions).then_some(numbers / dimensions).ok_or_else(ragged)
    }

    /// Whether all indices that a batch can have fit 32 bits.
    pub fn is_narrow(&self) -> bool {
        self.layout.shape().iter().chain(&[self.first_index.cast_unsigned()]).all(|&it| it < 1 << 29)
    }

    fn has_gaps(&self) -> bool {
        self.layout.cells() != self.layout.shape().iter().product::<u64>()
    }
}

/// The indices of some cells, as a scatter or a gather takes them.
pub(super) enum Indices {
    Narrow(Vec<i32>),
    Wide(Vec<i64>),
}

impl Indices {
    pub fn part(&self, range: Range<usize>) -> Cells<'_> {
        match self {
            Indices::Narrow(all) => Cells::I32(&all[range]),
            Indices::Wide(all) => Cells::I64(&all[range]),
        }
    }

    pub fn copy_within(&mut self, from: Range<usize>, to: usize) {
        match self {
            Indices::Narrow(all) => all.copy_within(from, to),
            Indices::Wide(all) => all.copy_within(from, to),
        }
    }
}

/// The clouds of a batch. Like positions, its arrays have the axes of each particle next to each other.
#[repr(C, align(64))]
pub(super) struct Clouds {
    positions: [f64; AXES * BATCH],
    /// The indices of the first corner, from 0.
    pub firsts: [i64; AXES * BATCH],
    /// By the step from there.
    factors: [[f64; AXES * BATCH]; 3],
    /// The least of `firsts` that need no closer look, and how many do not.
    usual: [[i64; AXES * BATCH]; 2],
    pub count: usize,
    /// Whether it is known that every cell is one of the layout's.
    pub is_inside: bool,
}

/// Those of one corner of a batch. A vector that straddles two lines of the cache takes twice as long.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(super) struct Shares([f64; BATCH]);

impl Deref for Shares {
    type Target = [f64; BATCH];

    #[inline(always)]
    fn deref(&self) -> &[f64; BATCH] {
        &self.0
    }
}

impl Clouds {
    /// Readies zeroed memory.
    pub fn prepare(&mut self, mesh: &Mesh) {
        let (layout, width) = (&mesh.layout, mesh.cloud.width() as i64);
        let axes = layout.shape().iter().zip(layout.periods()).map(|(&extent, &is_periodic)| {
            let extent = extent.min(1 << 62) as i64;
            if is_periodic && extent > 0 { [-1, extent + 1] } else { [0, (extent - width + 1).max(0)] }
        });
        for (at, usual) in axes.cycle().take(layout.dimensions() * BATCH).enumerate() {
            [self.usual[0][at], self.usual[1][at]] = usual;
        }
    }

    /// Takes some of the `particles`, in a row.
    #[inline]
    pub fn load(&mut self, mesh: &Mesh, positions: Values, particles: Range<usize>) -> Result<(), String> {
        let dimensions = mesh.layout.dimensions();
        let range = particles.start * dimensions..particles.end * dimensions;
        let to = &mut self.positions[..range.len()];
        at_full_speed(
            #[inline(always)]
            || match positions {
                Values::F32(all) => widen(all, range, to),
                Values::F64(all) => widen(all, range, to),
                _ => unreachable!("positions are floats"),
            },
        );
        self.spread(mesh, particles.len(), &|nth| particles.start + nth)
    }

    /// The same for any few of them.
    #[inline]
    pub fn load_picked(&mut self, mesh: &Mesh, positions: Values, particles: &[usize]) -> Result<(), String> {
        let dimensions = mesh.layout.dimensions();
        match positions {
            Values::F32(all) => pick((all, dimensions), particles, &mut self.positions, f64::from),
            Values::F64(all) => pick((all, dimensions), particles, &mut self.positions, |it| it),
            _ => unreachable!("positions are floats"),
        }
        self.spread(mesh, particles.len(), &|nth| particles[nth])
    }

    #[inline]
    fn spread(&mut self, mesh: &Mesh, count: usize, particle: &dyn Fn(usize) -> usize) -> Result<(), String> {
        let numbers = count * mesh.layout.dimensions();
        let are_usual = at_full_speed(
            #[inline(always)]
            || match mesh.cloud {
                Cloud::Nearest => self.weigh(numbers, mesh.first_index, |x| ((x + 0.5).floor(), [1.0])),
                Cloud::Linear => self.weigh(numbers, mesh.first_index, |x| {
                    let (i, d) = (x.floor(), x - x.floor());
                    (i, [1.0 - d, d])
                }),
                Cloud::Quadratic => self.weigh(numbers, mesh.first_index, |x| {
                    let i = (x + 0.5).floor();
                    let (d, below, above) = (x - i, 0.5 - (x - i), 0.5 + (x - i));
                    (i - 1.0, [0.5 * (below * below), 0.75 - d * d, 0.5 * (above * above)])
                }),
            },
        );
        (self.count, self.is_inside) = (count, !mesh.has_gaps());
        if are_usual { Ok(()) } else { self.bring_near(mesh, particle) }
    }

    /// `spline` gives a position's first cell, and the factors of that and the next ones.
    #[inline(always)]
    fn weigh<const WIDTH: usize>(
        &mut self,
        numbers: usize,
        first_index: i64,
        spline: impl Fn(f64) -> (f64, [f64; WIDTH]),
    ) -> bool {
        let (origin, mut are_usual) = ((TO_INTEGER.to_bits() as i64).wrapping_add(first_index), true);
        for at in 0..numbers.min(AXES * BATCH) {
            let (first, factors) = spline(self.positions[at]);
            let first = ((first + TO_INTEGER).to_bits() as i64).wrapping_sub(origin);
            self.firsts[at] = first;
            (0..WIDTH).for_each(|step| self.factors[step][at] = factors[step]);
            are_usual &= (self.positions[at].abs() < FARTHEST - 2.0)
                & ((first.wrapping_sub(self.usual[0][at]) as u64) < self.usual[1][at] as u64);
        }
        are_usual
    }

    /// Wraps the clouds that lie beyond a periodic axis, and puts those beyond another just outside it.
    #[cold]
    fn bring_near(&mut self, mesh: &Mesh, particle: &dyn Fn(usize) -> usize) -> Result<(), String> {
        let (shape, periods) = (mesh.layout.shape(), mesh.layout.periods());
        for (at, axis) in (0..self.count * shape.len()).zip((0..shape.len()).cycle()) {
            let (extent, first) = (shape[axis].min(1 << 62) as i64, &mut self.firsts[at]);
            let (position, wraps) = (self.positions[at], periods[axis] && extent > 0);
            if position.abs() < FARTHEST - 2.0 {
                if (first.wrapping_sub(self.usual[0][at]) as u64) >= self.usual[1][at] as u64 {
                    *first = if wraps { first.rem_euclid(extent) } else { (*first).clamp(-3, extent) };
                    self.is_inside &= wraps;
                }
            } else if mesh.skips_outside && !wraps && !position.is_nan() {
                (*first, self.is_inside) = (-3, false);
                self.factors.iter_mut().for_each(|factors| factors[at] = 0.0);
            } else {
                let what = if position.is_finite() {
                    "too far away to lie in any cell"
                } else {
                    "no finite position"
                };
                let nth = at / shape.len();
                return Err(format!("{}, which is {what}", self.name(mesh, nth, particle(nth))));
            }
        }
        Ok(())
    }

    fn name(&self, mesh: &Mesh, nth: usize, particle: usize) -> String {
        let dimensions = mesh.layout.dimensions();
        format!("particle {particle} is at {:?}", &self.positions[nth * dimensions..][..dimensions])
    }

    /// Each particle's share of a corner: the product of its factors, from the first axis to the last.
    #[inline]
    pub fn shares(&self, mesh: &Mesh, corner: usize, out: &mut Shares) {
        #[inline(always)]
        fn of<const D: usize>(factors: [&[f64; AXES * BATCH]; AXES], out: &mut [f64]) {
            for (nth, out) in out.iter_mut().enumerate() {
                *out = (1..D).fold(factors[0][D * nth], |share, axis| share * factors[axis][D * nth + axis]);
            }
        }
        let out = &mut out.0;
        let factors = mesh.steps(corner).map(|step| &self.factors[step]);
        at_full_speed(
            #[inline(always)]
            || match mesh.layout.dimensions() {
                1 => of::<1>(factors, out),
                2 => of::<2>(factors, out),
                _ => of::<3>(factors, out),
            },
        );
    }

    /// Puts the indices of each particle's corner in `out`, behind those of so many `earlier` cells.
    #[inline]
    pub fn cells(&self, mesh: &Mesh, corner: usize, (out, earlier): (&mut Indices, usize)) {
        /// Whole particles in any dimensions, and whole vectors.
        const GROUP: usize = 24;
        #[inline(always)]
        fn fill<I>(out: &mut [I], firsts: &[i64], shifts: [i64; GROUP], narrow: impl Fn(i64) -> I) {
            let ((groups, rest), firsts) = (out.as_chunks_mut::<GROUP>(), firsts.as_chunks::<GROUP>().0);
            for (out, firsts) in groups.iter_mut().zip(firsts) {
                *out = from_fn(|at| narrow(firsts[at].wrapping_add(shifts[at])));
            }
            for (at, out) in rest.iter_mut().enumerate() {
                *out = narrow(firsts[groups.len()][at].wrapping_add(shifts[at]));
            }
        }
        let (dimensions, steps) = (mesh.layout.dimensions(), mesh.steps(corner));
        let shift = |axis: usize| mesh.first_index.wrapping_add(steps[axis] as i64);
        let shifts = match dimensions {
            1 => [shift(0); GROUP],
            2 => from_fn(|at| shift(at % 2)),
            _ => from_fn(|at| shift(at % 3)),
        };
        let range = earlier * dimensions..(earlier + self.count) * dimensions;
        at_full_speed(
            #[inline(always)]
            || match out {
                Indices::Narrow(all) => fill(&mut all[range], &self.firsts, shifts, |it| it as i32),
                Indices::Wide(all) => fill(&mut all[range], &self.firsts, shifts, |it| it),
            },
        );
    }

    /// Which of the `cells` of a corner are the layout's. Any other is an error, unless it is skipped or its share is 0.
    #[inline]
    pub fn judge(
        &self,
        mesh: &Mesh,
        (cells, shares): (Cells, &Shares),
        particles: &[usize],
    ) -> Result<[bool; BATCH], String> {
        let (layout, first_index) = (&mesh.layout, mesh.first_index.cast_unsigned());
        if mesh.has_gaps() && layout.number(cells, first_index, 0, &mut [0; BATCH][..self.count]).is_ok() {
            return Ok([true; BATCH]);
        }
        let mut are_inside = [false; BATCH];
        layout.for_runs_inside((cells, first_index), 0..self.count, &mut |run| are_inside[run].fill(true));
        let is_bad = |&nth: &usize| !are_inside[nth] && shares[nth] != 0.0 && !mesh.skips_outside;
        let Some(nth) = (0..self.count).find(is_bad) else { return Ok(are_inside) };
        let name = self.name(mesh, nth, particles[nth]);
        let axis = match layout.number(cells, first_index, nth, &mut [0]) {
            Err(BadInput::InGap { .. }) => {
                return Err(format!("{name}, and reaches into a gap between the boxes"));
            }
            Err(BadInput::OutsideGrid { axis, .. }) => usize::from(axis),
            _ => 0,
        };
        let (extent, first) = (layout.shape()[axis], mesh.first_index);
        Err(format!("{name}, and on axis {axis} reaches outside the {extent} cells from {first}"))
    }
}

// SAFETY: all its fields are numbers or flags.
unsafe impl Zeroable for Clouds {}

#[inline(always)]
fn widen<P: Copy + Into<f64>>(all: &[P], range: Range<usize>, out: &mut [f64]) {
    prefetch_ahead(all, range.clone());
    out.iter_mut().zip(&all[range]).for_each(|(out, &it)| *out = it.into());
}

/// Fills `out` with the numbers of the `picked` particles, of which each has so many in `all`.
pub(super) fn pick<A: Copy, B>(
    (all, each): (&[A], usize),
    picked: &[usize],
    out: &mut [B],
    convert: impl Fn(A) -> B,
) {
    let mut done = 0;
    for run in picked.chunk_by(|one, next| one + 1 == *next) {
        let numbers = &all[run[0] * each..][..run.len() * each];
        out[done..].iter_mut().zip(numbers).for_each(|(out, &it)| *out = convert(it));
        done += numbers.len();
    }
}
