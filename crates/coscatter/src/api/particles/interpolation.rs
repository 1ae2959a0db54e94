//! One rank's part in an interpolation, between the rounds.
//!
//! A particle whose cloud lies in the rank's first box reads the block. The others are *strays*, and are served by
//! gathers of bounded size. If they crowd, one gather fetches the box round them all. Otherwise each takes the cells
//! of some strays, spelled out.
//!
//! Invariant: whichever way a particle's values come, they are multiplied and added in the order of its corners.

use super::Real;
use super::clouds::{BATCH, Clouds, Indices, Mesh};
use super::scratch;
use coscatter_base::{Order, Values};
use coscatter_core::node::Refusal;
use coscatter_os::cpu::at_full_speed;
use std::ops::Range;

/// In place of a particle's first cell, if its cloud is not in the array at hand.
const ABSENT: usize = usize::MAX;

/// A box of cells that lie in one array.
struct Window {
    ranges: Vec<Range<i64>>,
    /// In cells.
    strides: Vec<usize>,
}

impl Window {
    fn new(ranges: Vec<Range<i64>>, order: Order) -> Window {
        let (mut strides, mut stride) = (vec![0; ranges.len()], 1_usize);
        for nth in 0..ranges.len() {
            let axis = if order == Order::C { ranges.len() - 1 - nth } else { nth };
            (strides[axis], stride) = (stride, stride.saturating_mul(length(&ranges[axis])));
        }
        Window { ranges, strides }
    }

    fn cells(&self) -> usize {
        self.ranges.iter().map(length).fold(1, usize::saturating_mul)
    }

    /// Where each corner lies, from the first.
    fn offsets(&self, mesh: &Mesh) -> Vec<usize> {
        let offset = |corner| {
            mesh.steps(corner)
                .iter()
                .zip(&self.strides)
                .map(|(step, it)| step.wrapping_mul(*it))
                .fold(0, usize::wrapping_add)
        };
        Vec::from_iter((0..mesh.corners()).map(offset))
    }

    /// Where the first corner of each cloud lies, or [`ABSENT`].
    fn locate(&self, clouds: &Clouds, width: usize, out: &mut [usize; BATCH]) {
        #[inline(always)]
        fn each<const D: usize>(window: &Window, (firsts, width): (&[i64], usize), out: &mut [usize]) {
            let axes: [_; D] = std::array::from_fn(|axis| {
                let range = &window.ranges[axis];
                (range.start, (length(range) + 1).saturating_sub(width), window.strides[axis])
            });
            for (out, first) in out.iter_mut().zip(firsts.as_chunks::<D>().0) {
                let (mut place, mut is_inside) = (0_usize, true);
                for (first, (start, starts, stride)) in first.iter().zip(axes) {
                    let along = first.wrapping_sub(start) as u64;
                    place = place.wrapping_add((along as usize).wrapping_mul(stride));
                    is_inside &= along < starts as u64;
                }
                *out = if is_inside { place } else { ABSENT };
            }
        }
        let from = (&clouds.firsts[..], width);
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
    shares: Vec<[f64; BATCH]>,
    places: [usize; BATCH],
    /// A bit for each particle: those strays that have no values yet.
    strays: Vec<u64>,
    /// The words before this one are zero.
    next_word: usize,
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
            strays: scratch::zeros(count.div_ceil(64))?,
            next_word: 0,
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
        let signed = |range: Range<u64>| range.start.min(1 << 62) as i64..range.end.min(1 << 62) as i64;
        let own = Window::new(Vec::from_iter(layout.box_of(rank).into_iter().map(signed)), layout.order());
        let (offsets, dimensions) = (own.offsets(&self.mesh), layout.dimensions());
        let mut around = vec![Range { start: i64::MAX, end: i64::MIN }; dimensions];
        let mut particles = [0; BATCH];
        for first in (0..count).step_by(BATCH) {
            self.clouds.load(&self.mesh, self.positions, first..count.min(first + BATCH))?;
            own.locate(&self.clouds, width, &mut self.places);
            particles.iter_mut().zip(first..).for_each(|(it, particle)| *it = particle);
            self.add_up((block, &offsets), &particles);
            let places = &self.places[..self.clouds.count];
            if !places.iter().fold(false, |any, &place| any | (place == ABSENT)) {
                continue;
            }
            for nth in (0..places.len()).filter(|&nth| places[nth] == ABSENT) {
                self.strays[(first + nth) / 64] |= 1 << ((first + nth) % 64);
                self.stray_count += 1;
                for (range, &cell) in around.iter_mut().zip(&self.clouds.firsts[nth * dimensions..]) {
                    *range = range.start.min(cell)..range.end.max(cell + width as i64);
                }
            }
            self.reaches_outside |= !self.clouds.is_inside;
            for corner in (0..offsets.len()).filter(|_| !self.clouds.is_inside && !self.mesh.skips_outside) {
                self.clouds.cells(&self.mesh, corner, (&mut self.cells, 0));
                let cells = self.cells.part(0..self.clouds.count * dimensions);
                self.clouds.judge(&self.mesh, (cells, &self.shares[corner]), first)?;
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
                let (mut cursor, mut particles, mut cells) = (self.cursor(), [0; BATCH], 0);
                for first in (0..self.asked).step_by(BATCH) {
                    let particles = &mut particles[..BATCH.min(self.asked - first)];
                    cursor.fill(&self.strays, particles);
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

    fn cursor(&self) -> Cursor {
        Cursor { word: self.next_word, bits: self.strays.get(self.next_word).copied().unwrap_or(0) }
    }

    /// Serves the strays of the gather that has just committed.
    pub fn take_answer(&mut self) {
        let (values, asked) = (std::mem::take(&mut self.values), std::mem::take(&mut self.asked));
        let (mut cursor, mut particles, corners) = (self.cursor(), [0; BATCH], self.mesh.corners());
        let mut offsets =
            if let Way::Boxed(window) = &self.way { window.offsets(&self.mesh) } else { vec![0; corners] };
        for first in (0..asked).step_by(BATCH) {
            let count = BATCH.min(asked - first);
            cursor.fill(&self.strays, &mut particles[..count]);
            // Only a caller who has changed the positions meanwhile gets this. The other ranks may have gone on.
            if self.clouds.load_picked(&self.mesh, self.positions, &particles[..count]).is_err() {
                continue;
            }
            if let Way::Boxed(window) = &self.way {
                window.locate(&self.clouds, self.mesh.cloud.width(), &mut self.places);
            } else {
                self.places.iter_mut().zip(first * corners..).for_each(|(place, at)| *place = at);
                offsets.iter_mut().zip(0..).for_each(|(offset, corner)| *offset = corner * count);
            }
            self.add_up((&values, &offsets), &particles);
        }
        if asked > 0 {
            (self.next_word, self.strays[cursor.word]) = (cursor.word, cursor.bits);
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
            1 => batch.add_up::<T, 1>(array, (1, 0), self.out),
            2 => batch.add_up::<T, 2>(array, (2, 0), self.out),
            3 => batch.add_up::<T, 3>(array, (3, 0), self.out),
            all => {
                (0..all / 4).for_each(|nth| batch.add_up::<T, 4>(array, (all, 4 * nth), self.out));
                (all / 4 * 4..all).for_each(|nth| batch.add_up::<T, 1>(array, (all, nth), self.out));
            }
        }
    }
}

struct Batch<'a> {
    shares: &'a [[f64; BATCH]],
    places: &'a [usize],
    particles: &'a [usize; BATCH],
}

impl Batch<'_> {
    /// For `K` of the `components`, from the `first` on. The particles' sums grow side by side, so their loads overlap.
    #[inline(never)]
    fn add_up<T: Real, const K: usize>(
        &self,
        (array, offsets): (&[T], &[usize]),
        (components, first): (usize, usize),
        out: &mut [T],
    ) {
        let part = |cell: usize| cell * components + first..cell * components + first + K;
        // Adding to -0 changes no term.
        let mut sums = [[-0.0; K]; BATCH];
        for (shares, offset) in self.shares.iter().zip(offsets) {
            for ((sums, share), &place) in sums.iter_mut().zip(shares).zip(self.places) {
                if place != ABSENT {
                    let values = &array[part(place + offset)];
                    (0..K).for_each(|nth| sums[nth] += share * values[nth].into());
                }
            }
        }
        for ((sums, &particle), _) in
            sums.iter().zip(self.particles).zip(self.places).filter(|it| *it.1 != ABSENT)
        {
            out[part(particle)].copy_from_slice(&sums.map(T::nearest));
        }
    }
}

/// Fills `out` with the indices of all cells of a window in C order.
fn list<I>(window: &Window, out: &mut [I], index: impl Fn(i64) -> I) {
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

/// A place in a bitmap: a word, and those of its bits that are still to come.
struct Cursor {
    word: usize,
    bits: u64,
}

impl Cursor {
    /// Takes the next set bits, of which there must be enough.
    fn fill(&mut self, bitmap: &[u64], out: &mut [usize]) {
        for out in out {
            while self.bits == 0 {
                self.word += 1;
                self.bits = bitmap[self.word];
            }
            *out = 64 * self.word + self.bits.trailing_zeros() as usize;
            self.bits &= self.bits - 1;
        }
    }
}
