//! A deposit as the input of a scatter, whose terms are made from the particles as they are read.
//!
//! The first chunk is a sample from all over the particles, by which the source judges them. If most are its rank's own,
//! it first takes all the clouds that it can as stencils. The other particles follow as writes, a *strip* at a time: one
//! corner of one batch. Threads share the [`Particles`], and each has [`Terms`] of its own for a part of them.
//!
//! Invariant: each particle is in the sample, in a stencil that was taken, or in the rest. All readings have the same chunks.

use super::Real;
use super::bitmap::{Bitmap, Cursor};
use super::clouds::{BATCH, Clouds, Indices, Mesh, Shares, pick};
use super::scratch;
use super::window::Window;
use crate::api::input::Borrowed;
use crate::api::rewritten::copies_in_a_cell;
use bytemuck::{Zeroable, cast_slice, cast_slice_mut};
use coscatter_base::{BadInput, Fault, Input, Next, Stencils, Writes};
use coscatter_core::node::Refusal;
use coscatter_os::cpu::{at_full_speed, prefetch_ahead};
use std::ops::Range;
use std::sync::Arc;

/// The terms of a chunk are still in the second-level cache when they are read, beside the tables that they go to.
const CHUNK_BYTES: usize = 128 << 10;

/// What a deposit was given.
pub(super) struct Particles<P, T> {
    mesh: Mesh,
    /// The positions and the values.
    arrays: Borrowed<P, T>,
    count: usize,
    has_single_value: bool,
    /// The first box of this rank, and the number of its first cell.
    home: (Window, u64),
    chunk_bytes: usize,
}

impl<P: Real, T: Real> Particles<P, T> {
    pub fn new(
        (mesh, rank): (Mesh, usize),
        (arrays, has_single_value): (Borrowed<P, T>, bool),
        chunk_bytes: usize,
    ) -> Result<Self, Refusal> {
        let ((positions, values), components) = (arrays.slices(), mesh.layout.components() as usize);
        let count = mesh.count(P::values(positions)).map_err(Refusal::BadInput)?;
        let has_single_value = has_single_value && copies_in_a_cell(&mesh.layout, values.len()).is_some();
        if !has_single_value && count.checked_mul(components) != Some(values.len()) {
            let found = values.len();
            let why =
                format!("{count} particles need {components} value(s) each, but there are {found} values");
            return Err(Refusal::BadInput(why));
        }
        let home = (Window::of_rank(&mesh.layout, rank), mesh.layout.block(rank).start);
        Ok(Particles { mesh, arrays, count, has_single_value, home, chunk_bytes })
    }
}

/// The terms of some particles.
pub(super) struct Terms<P, T> {
    particles: Arc<Particles<P, T>>,
    /// It counts from `first` below.
    first: usize,
    count: usize,
    /// Those of the rest. The sample has so many, so far apart.
    rest: Bitmap,
    sample: (usize, usize),
    /// The batch in hand: its particles' numbers, clouds and values. Wide cells make it shorter.
    most_particles: usize,
    picked: Vec<usize>,
    clouds: Box<Clouds>,
    values: Vec<T>,
    /// Of this reading: the next corner of that batch, the particles of the sample so far, and the place in the rest.
    corner: usize,
    sampled: usize,
    cursor: Cursor,
    chunk: Chunk<T>,
    is_whole: bool,
    offer: Option<Offer>,
}

/// Some strips.
struct Chunk<T> {
    cells: Indices,
    values: Vec<T>,
    writes: usize,
    most_writes: usize,
}

/// The stencils of a batch, which begins with the particle `first`.
struct Offer {
    first: usize,
    cells: Vec<u64>,
    /// They are `T`s, which this aligns.
    terms: Vec<Shares>,
    /// The corners in the order of their cells, and where each row of them begins.
    corners: Vec<usize>,
    rows: Vec<u64>,
}

impl<P: Real, T: Real> Terms<P, T> {
    /// For one of so many equal parts of the `particles`. It has its first chunk in hand.
    pub fn new(particles: Arc<Particles<P, T>>, (nth, parts): (usize, usize)) -> Result<Self, Refusal> {
        let (mesh, bound) =
            (&particles.mesh, |nth| (particles.count as u128 * nth as u128 / parts as u128) as usize);
        let (first, count) = (bound(nth), bound(nth + 1) - bound(nth));
        let (corners, components) = (mesh.corners(), mesh.layout.components() as usize);
        let chunk_bytes = (particles.chunk_bytes / parts).min(CHUNK_BYTES);
        let fitting = (chunk_bytes / (scratch::cell_bytes(mesh) + components * size_of::<T>())).max(1);
        let (most_writes, most_particles) = (fitting.min(count * corners), fitting.min(BATCH).min(count));
        let sampled = (fitting / corners).max(1).min(count);
        let (mut rest, apart) = (Bitmap::new(count, true)?, count / sampled.max(1));
        (0..sampled).for_each(|nth| rest.clear(nth * apart));
        let (cells, values) =
            (scratch::indices(mesh, most_writes)?, scratch::zeros(most_writes * components)?);
        let is_whole = most_writes == count * corners;
        let has_stencils = !is_whole
            && most_particles == BATCH
            && corners * BATCH * components * size_of::<T>() <= 2 * chunk_bytes;
        let mut terms = Terms {
            first,
            count,
            rest,
            sample: (sampled, apart),
            most_particles,
            picked: Vec::with_capacity(most_particles),
            clouds: scratch::clouds(mesh)?,
            values: scratch::zeros(most_particles * components)?,
            corner: 0,
            sampled: 0,
            cursor: Cursor::default(),
            chunk: Chunk { cells, values, writes: 0, most_writes },
            is_whole,
            offer: has_stencils.then(|| Offer::new(mesh, &particles.home.0)).transpose()?,
            particles,
        };
        if terms.particles.has_single_value {
            let single = terms.particles.arrays.slices().1.iter().cycle();
            terms.values.iter_mut().zip(single).for_each(|(copy, &value)| *copy = value);
        }
        terms.fill_chunk().map_err(Refusal::BadInput)?;
        // Stencils would overwrite a batch of which some corners are still to come.
        terms.offer.take_if(|_| terms.corner > 0);
        Ok(terms)
    }

    /// How many values it has, unless some are left out.
    pub fn values(&self) -> usize {
        let mesh = &self.particles.mesh;
        self.count.saturating_mul(mesh.corners() * mesh.layout.components() as usize)
    }

    /// Makes the next strips, and says whether there were any. No chunk has both the sample and the rest.
    fn fill_chunk(&mut self) -> Result<bool, String> {
        let (mut room, is_sample) = (self.chunk.most_writes, self.sampled < self.sample.0);
        self.chunk.writes = 0;
        loop {
            let is_batch_due = self.corner == 0;
            if is_batch_due && is_sample && self.sampled == self.sample.0 {
                break;
            }
            // A batch is cut short to fit, unless it needs several chunks anyway.
            let fitting = room / self.particles.mesh.corners();
            let most =
                if fitting == 0 && room == self.chunk.most_writes { self.most_particles } else { fitting };
            if (is_batch_due && !self.pick(most.min(self.most_particles))?) || self.picked.len() > room {
                break;
            }
            self.add_strip()?;
            (room, self.corner) =
                (room - self.picked.len(), (self.corner + 1) % self.particles.mesh.corners());
        }
        Ok(room < self.chunk.most_writes)
    }

    /// Takes up to so many more particles in hand, if there are any.
    fn pick(&mut self, most: usize) -> Result<bool, String> {
        let Particles { mesh, arrays, has_single_value, .. } = &*self.particles;
        let ((sampled, apart), (positions, values)) = (self.sample, arrays.slices());
        self.picked.clear();
        if self.sampled < sampled {
            self.picked.extend((self.sampled..sampled).take(most).map(|nth| self.first + nth * apart));
            self.sampled += self.picked.len();
        } else {
            self.picked.extend(self.cursor.over(&self.rest).take(most).map(|at| self.first + at));
        }
        self.clouds.load_picked(mesh, P::values(positions), &self.picked)?;
        if !has_single_value {
            pick((values, mesh.layout.components() as usize), &self.picked, &mut self.values, |it| it);
        }
        Ok(!self.picked.is_empty())
    }

    fn add_strip(&mut self) -> Result<(), String> {
        let (mesh, chunk, count) = (&self.particles.mesh, &mut self.chunk, self.picked.len());
        let (dimensions, components) = (mesh.layout.dimensions(), mesh.layout.components() as usize);
        let (mut shares, mut from) = (Shares::zeroed(), chunk.writes);
        self.clouds.shares(mesh, self.corner, &mut shares);
        self.clouds.cells(mesh, self.corner, (&mut chunk.cells, from));
        multiply(
            &self.values,
            (&shares, components),
            &mut chunk.values[from * components..][..count * components],
        );
        if self.clouds.is_inside {
            chunk.writes += count;
            return Ok(());
        }
        let cells = chunk.cells.part(from * dimensions..(from + count) * dimensions);
        for run in self.clouds.judge(mesh, (cells, &shares), &self.picked)?[..count].chunk_by(|a, b| a == b) {
            let (to, end) = (chunk.writes, from + run.len());
            if run[0] {
                chunk.cells.copy_within(from * dimensions..end * dimensions, to * dimensions);
                chunk.values.copy_within(from * components..end * components, to * components);
                chunk.writes += run.len();
            }
            from = end;
        }
        Ok(())
    }

    /// Takes the last stencils that were added out of the rest, and makes those of the next batch.
    fn offer_next(&mut self) -> Result<(), String> {
        let (Particles { mesh, arrays, has_single_value, home, .. }, Some(offer)) =
            (&*self.particles, &mut self.offer)
        else {
            return Ok(());
        };
        self.rest.keep(offer.first, &offer.cells, Stencils::LEFT);
        offer.first += offer.cells.len();
        let some: Range<usize> = self.first + offer.first..self.first + self.count.min(offer.first + BATCH);
        if some.is_empty() {
            self.offer = None;
            return Ok(());
        }
        let ((positions, all), components) = (arrays.slices(), mesh.layout.components() as usize);
        let mut shares = Shares::zeroed();
        self.clouds.load(mesh, P::values(positions), some.clone())?;
        offer.cells.resize(some.len(), 0);
        home.0.locate(&self.clouds, (mesh.cloud.width(), home.1), &mut offer.cells);
        let apart = self.sample.1;
        let sampled = (offer.first.div_ceil(apart)..self.sample.0).map(|nth| nth * apart - offer.first);
        sampled.take_while(|&at| at < some.len()).for_each(|at| offer.cells[at] = Stencils::LEFT);
        let own = some.start * components..some.end * components;
        let values = if *has_single_value { &self.values } else { &all[own.clone()] };
        if !has_single_value {
            prefetch_ahead(all, own.clone());
        }
        for (&corner, terms) in
            offer.corners.iter().zip(cast_slice_mut(&mut offer.terms).chunks_exact_mut(own.len()))
        {
            self.clouds.shares(mesh, corner, &mut shares);
            multiply(values, (&shares, components), terms);
        }
        Ok(())
    }
}

impl Offer {
    fn new(mesh: &Mesh, home: &Window) -> Result<Offer, Refusal> {
        let (offsets, mut corners) = (home.offsets(mesh), Vec::from_iter(0..mesh.corners()));
        corners.sort_by_key(|&corner| offsets[corner]);
        let rows = Vec::from_iter(corners.iter().step_by(mesh.cloud.width()).map(|&it| offsets[it] as u64));
        let terms = scratch::zeros(corners.len() * mesh.layout.components() as usize)?;
        Ok(Offer { first: 0, cells: Vec::with_capacity(BATCH), terms, corners, rows })
    }
}

/// Fills `terms` with each particle's values times its share.
fn multiply<T: Real>(values: &[T], (shares, components): (&Shares, usize), terms: &mut [T]) {
    #[inline(always)]
    fn each<T: Real, const K: usize>(values: &[T], shares: &[f64], terms: &mut [T]) {
        for ((terms, values), share) in
            terms.as_chunks_mut::<K>().0.iter_mut().zip(values.as_chunks::<K>().0).zip(shares)
        {
            (0..K).for_each(|nth| terms[nth] = T::nearest(values[nth].into() * share));
        }
    }
    let shares = &shares[..];
    at_full_speed(
        #[inline(always)]
        || match components {
            1 => each::<T, 1>(values, shares, terms),
            2 => each::<T, 2>(values, shares, terms),
            3 => each::<T, 3>(values, shares, terms),
            4 => each::<T, 4>(values, shares, terms),
            _ => {
                for ((terms, values), share) in
                    terms.chunks_mut(components).zip(values.chunks(components)).zip(shares)
                {
                    terms
                        .iter_mut()
                        .zip(values)
                        .for_each(|(term, &it)| *term = T::nearest(it.into() * share));
                }
            }
        },
    );
}

fn refused(why: String) -> BadInput {
    BadInput::Refused { why: Fault::brief(&why) }
}

impl<P: Real, T: Real> Input for Terms<P, T> {
    fn writes(&self) -> Writes<'_> {
        let (Mesh { layout, first_index, .. }, chunk) = (&self.particles.mesh, &self.chunk);
        Writes {
            cells: chunk.cells.part(0..chunk.writes * layout.dimensions()),
            values: T::values(&chunk.values[..chunk.writes * layout.components() as usize]),
            first_index: first_index.cast_unsigned(),
        }
    }

    fn expected_values(&self) -> Option<usize> {
        (!self.is_whole).then(|| self.values())
    }

    fn next_chunk(&mut self) -> Result<Next, BadInput> {
        self.offer = None;
        if self.fill_chunk().map_err(refused)? {
            return Ok(Next::Chunk);
        }
        (self.sampled, self.cursor) = (0, Cursor::default());
        Ok(Next::End)
    }

    fn next_stencils(&mut self) -> Result<Option<Stencils<'_>>, BadInput> {
        self.offer_next().map_err(refused)?;
        let mesh = &self.particles.mesh;
        Ok(self.offer.as_mut().map(|Offer { cells, terms, corners, rows, .. }| {
            let terms = T::values(
                &cast_slice(terms)[..cells.len() * corners.len() * mesh.layout.components() as usize],
            );
            Stencils { cells, rows, width: mesh.cloud.width(), terms }
        }))
    }

    /// A part that can't be made is left to the whole, which then finds the bad particle or does with less memory.
    fn parts(&self, count: usize) -> Vec<Box<dyn Input>> {
        let part = |nth| Some(Box::new(Terms::new(self.particles.clone(), (nth, count)).ok()?) as _);
        (0..count).map(part).collect::<Option<_>>().unwrap_or_default()
    }
}
