//! One rank's part in an interpolation, between the rounds.
//!
//! A particle whose cloud lies in the rank's first box reads the block. The others are *strays*, and are served by
//! gathers of bounded size. If they crowd, one gather fetches the box round them all. Otherwise each takes the cells
//! of some strays, spelled out.
//!
//! Invariant: whichever way a particle's values come, they are multiplied and added in the order of its corners.

use super::Real;
use super::bitmap::{Bitmap, Cursor};
use super::clouds::{BATCH, Clouds, Indices, Mesh, Shares};
use super::scratch;
use super::window::{ABSENT, Window, list};
use coscatter_base::{Order, Values};
use coscatter_core::node::Refusal;
use coscatter_os::cpu::at_full_speed;
use std::ops::Range;

/// How the strays get their cells.
enum Way {
    Boxed(Window),
    /// So many strays in each gather.
    SpelledOut(usize),
}

pub(super) struct Interpolation<'a, T> {
    mesh: Mesh,
    positions: Values<'a>,
    out: &'a mut [T],
    clouds: Box<Clouds>,
    /// Of the batch: by corner the shares, and where each first corner lies.
    shares: Vec<Shares>,
    places: [u64; BATCH],
    /// Those from the cursor on have no values yet, and are so many.
    strays: Bitmap,
    cursor: Cursor,
    stray_count: usize,
    way: Way,
    /// Whether any stray reaches outside the layout. Such cells count as 0.
    pub reaches_outside: bool,
    /// Of the gather in hand.
    cells: Indices,
    values: Vec<T>,
    asked: usize,
}

impl<'a, T: Real> Interpolation<'a, T> {
    /// Checks all particles, and serves all but the strays. Their gathers will take about `room_bytes` at most.
    pub fn new(
        mesh: Mesh,
        (rank, block): (usize, &[T]),
        (positions, out): (Values<'a>, &'a mut [T]),
        room_bytes: usize,
    ) -> Result<Self, Refusal> {
        let count = mesh.count(positions).map_err(Refusal::BadInput)?;
        let (components, room) = (mesh.layout.components() as usize, out.len());
        if count.checked_mul(components) != Some(room) {
            let why = format!(
                "{count} particles need {components} value(s) each, but the output has room for {room}"
            );
            return Err(Refusal::BadInput(why));
        }
        let mut it = Interpolation {
            clouds: scratch::clouds(&mesh)?,
            shares: scratch::zeros(mesh.corners())?,
            places: [0; BATCH],
            strays: Bitmap::new(count, false)?,
            cursor: Cursor::default(),
            stray_count: 0,
            way: Way::SpelledOut(1),
            reaches_outside: false,
            cells: scratch::indices(&mesh, BATCH)?,
            values: Vec::new(),
            asked: 0,
            mesh,
            positions,
            out,
        };
        let around = it.serve_own((rank, block), count).map_err(Refusal::BadInput)?;
        let (around, corners) = (Window::new(around, Order::C), it.mesh.corners());
        let most_cells = room_bytes / (scratch::cell_bytes(&it.mesh) + components * size_of::<T>());
        let cells = if it.stray_count > 0
            && around.cells() <= most_cells.min(it.stray_count.saturating_mul(corners))
        {
            let cells = around.cells();
            it.way = Way::Boxed(around);
            cells
        } else {
            let most_strays = (most_cells / corners).clamp(1, it.stray_count.max(1));
            it.way = Way::SpelledOut(most_strays);
            most_strays.min(it.stray_count) * corners
        };
        (it.cells, it.values) = (scratch::indices(&it.mesh, cells)?, scratch::zeros(cells * components)?);
        Ok(it)
    }

    /// Gives the box round the clouds of all strays.
    fn serve_own(&mut self, (rank, block): (usize, &[T]), count: usize) -> Result<Vec<Range<i64>>, String> {
        let (layout, width) = (&self.mesh.layout, self.mesh.cloud.width());
        let own = Window::of_rank(layout, rank);
        let (offsets, dimensions) = (own.offsets(&self.mesh), layout.dimensions());
        let mut around = vec![Range { start: i64::MAX, end: i64::MIN }; dimensions];
        let mut particles = [0; BATCH];
        for first in (0..count).step_by(BATCH) {
            self.clouds.load(&self.mesh, self.positions, first..count.min(first + BATCH))?;
            own.locate(&self.clouds, (width, 0), &mut self.places);
            particles.iter_mut().zip(first..).for_each(|(it, particle)| *it = particle);
            self.add_up((block, &offsets), &particles);
            let places = &self.places[..self.clouds.count];
            if !places.iter().fold(false, |any, &place| any | (place == ABSENT)) {
                continue;
            }
            for nth in (0..places.len()).filter(|&nth| places[nth] == ABSENT) {
                self.strays.set(first + nth);
                self.stray_count += 1;
                for (range, &cell) in around.iter_mut().zip(&self.clouds.firsts[nth * dimensions..]) {
                    *range = range.start.min(cell)..range.end.max(cell + width as i64);
                }
            }
            self.reaches_outside |= !self.clouds.is_inside;
            for corner in (0..offsets.len()).filter(|_| !self.clouds.is_inside && !self.mesh.skips_outside) {
                self.clouds.cells(&self.mesh, corner, (&mut self.cells, 0));
                let cells = self.cells.part(0..self.clouds.count * dimensions);
                self.clouds.judge(&self.mesh, (cells, &self.shares[corner]), &particles)?;
            }
        }
        Ok(around)
    }

    /// How many gathers it needs.
    pub fn gathers(&self) -> usize {
        match self.way {
            Way::Boxed(_) => 1,
            Way::SpelledOut(most_strays) => self.stray_count.div_ceil(most_strays),
        }
    }

    /// Readies the next gather, which is empty if it needs no more. Gives so many of these indices, and room for their values.
    pub fn ask(&mut self) -> Result<(&Indices, usize, &mut [T]), String> {
        let dimensions = self.mesh.layout.dimensions();
        let cells = match &self.way {
            Way::Boxed(_) if self.stray_count == 0 => 0,
            Way::Boxed(window) => {
                self.asked = self.stray_count;
                let first_index = self.mesh.first_index;
                match &mut self.cells {
                    Indices::Narrow(all) => list(window, all, |it| (it + first_index) as i32),
                    Indices::Wide(all) => list(window, all, |it| it.wrapping_add(first_index)),
                }
                window.cells()
            }
            &Way::SpelledOut(most_strays) => {
                self.asked = most_strays.min(self.stray_count);
                let (mut cursor, mut particles, mut cells) = (self.cursor, [0; BATCH], 0);
                for first in (0..self.asked).step_by(BATCH) {
                    let particles = &mut particles[..BATCH.min(self.asked - first)];
                    particles.iter_mut().zip(cursor.over(&self.strays)).for_each(|(it, stray)| *it = stray);
                    self.clouds.load_picked(&self.mesh, self.positions, particles)?;
                    for corner in 0..self.mesh.corners() {
                        self.clouds.cells(&self.mesh, corner, (&mut self.cells, cells));
                        cells += particles.len();
                    }
                }
                cells
            }
        };
        let values = &mut self.values[..cells * self.mesh.layout.components() as usize];
        if self.reaches_outside {
            values.fill(T::zeroed());
        }
        Ok((&self.cells, cells * dimensions, values))
    }

    /// Serves the strays of the gather that has just committed.
    pub fn take_answer(&mut self) {
        let (values, asked) = (std::mem::take(&mut self.values), std::mem::take(&mut self.asked));
        let (mut particles, corners) = ([0; BATCH], self.mesh.corners());
        let mut offsets =
            if let Way::Boxed(window) = &self.way { window.offsets(&self.mesh) } else { vec![0; corners] };
        for first in (0..asked).step_by(BATCH) {
            let count = BATCH.min(asked - first);
            particles[..count]
                .iter_mut()
                .zip(self.cursor.over(&self.strays))
                .for_each(|(it, stray)| *it = stray);
            // Only a caller who has changed the positions meanwhile gets this. The other ranks may have gone on.
            if self.clouds.load_picked(&self.mesh, self.positions, &particles[..count]).is_err() {
                continue;
            }
            if let Way::Boxed(window) = &self.way {
                window.locate(&self.clouds, (self.mesh.cloud.width(), 0), &mut self.places);
            } else {
                self.places.iter_mut().zip(first * corners..).for_each(|(place, at)| *place = at as u64);
                offsets.iter_mut().zip(0..).for_each(|(offset, corner)| *offset = corner * count);
            }
            self.add_up((&values, &offsets), &particles);
        }
        (self.values, self.stray_count) = (values, self.stray_count - asked);
    }

    /// Gives those `particles` of the batch their values whose clouds are in this array.
    fn add_up(&mut self, array: (&[T], &[usize]), particles: &[usize; BATCH]) {
        for (corner, shares) in self.shares.iter_mut().enumerate() {
            self.clouds.shares(&self.mesh, corner, shares);
        }
        let batch = Batch { shares: &self.shares, places: &self.places[..self.clouds.count], particles };
        match self.mesh.layout.components() as usize {
            all if all % 4 == 0 => batch.add_up::<T, 4>(array, all / 4, self.out),
            all if all % 3 == 0 => batch.add_up::<T, 3>(array, all / 3, self.out),
            all if all % 2 == 0 => batch.add_up::<T, 2>(array, all / 2, self.out),
            all => batch.add_up::<T, 1>(array, all, self.out),
        }
    }
}

struct Batch<'a> {
    shares: &'a [Shares],
    places: &'a [u64],
    particles: &'a [usize; BATCH],
}

impl Batch<'_> {
    /// For cells that have so many `parts` of `K` components.
    #[inline(never)]
    fn add_up<T: Real, const K: usize>(
        &self,
        (array, offsets): (&[T], &[usize]),
        parts: usize,
        out: &mut [T],
    ) {
        /// So many particles' sums grow side by side, in registers. With `K` = 1 they are a vector.
        const TOGETHER: usize = 4;
        let (array, out) = (array.as_chunks::<K>().0, out.as_chunks_mut::<K>().0);
        let Some(&any) = self.places.iter().find(|&&place| place != ABSENT) else { return };
        at_full_speed(
            #[inline(always)]
            || {
                for (some, nth) in self.places.chunks(TOGETHER).zip(0..BATCH / TOGETHER) {
                    let present = |at: usize| some.get(at).copied().filter(|&place| place != ABSENT);
                    let firsts: [_; TOGETHER] =
                        std::array::from_fn(|at| present(at).unwrap_or(any) as usize * parts);
                    for part in 0..parts {
                        // Adding to -0 changes no term.
                        let mut sums = [[-0.0; K]; TOGETHER];
                        for (shares, offset) in self.shares.iter().zip(offsets) {
                            for at in 0..TOGETHER {
                                let (share, values) =
                                    (shares[nth * TOGETHER + at], array[firsts[at] + offset * parts + part]);
                                (0..K).for_each(|it| sums[at][it] += share * values[it].into());
                            }
                        }
                        for at in (0..TOGETHER).filter(|&at| present(at).is_some()) {
                            out[self.particles[nth * TOGETHER + at] * parts + part] =
                                sums[at].map(T::nearest);
                        }
                    }
                }
            },
        );
    }
}
