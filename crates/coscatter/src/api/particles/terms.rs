//! A deposit as the input of a scatter, whose terms are made from the particles a chunk at a time.
//!
//! A *strip* is the terms of one corner of one batch of particles. [`Terms`] makes any strips, and never changes. So
//! several threads may share it, each with a [`Chunk`] of its own.
//!
//! Invariant: a strip has the same terms whenever, and in whichever chunk, it is made.

use super::Real;
use super::clouds::{BATCH, Clouds, Indices, Mesh};
use super::scratch;
use crate::api::input::Borrowed;
use crate::api::rewritten::copies_in_a_cell;
use coscatter_base::{BadInput, Fault, Input, Next, Writes};
use coscatter_core::node::Refusal;
use coscatter_os::cpu::{at_full_speed, prefetch_ahead};
use std::ops::Range;

/// The terms of a chunk are still in the second-level cache when they are read, beside the tables that they go to.
const CHUNK_BYTES: usize = 128 << 10;

pub(super) struct Terms<P, T> {
    mesh: Mesh,
    /// The positions and the values.
    particles: Borrowed<P, T>,
    count: usize,
    /// The particles of a batch. Wide cells make them fewer.
    batch: usize,
    /// If one value serves all particles: the values of a batch.
    copies: Option<Vec<T>>,
}

/// Some strips, and the memory in which they are made.
pub(super) struct Chunk<T> {
    clouds: Box<Clouds>,
    cells: Indices,
    values: Vec<T>,
    writes: usize,
}

impl<P: Real, T: Real> Terms<P, T> {
    pub fn new(
        mesh: Mesh,
        (particles, has_single_value): (Borrowed<P, T>, bool),
        chunk_bytes: usize,
    ) -> Result<Self, Refusal> {
        let ((positions, values), components) = (particles.slices(), mesh.layout.components() as usize);
        let count = mesh.count(P::values(positions)).map_err(Refusal::BadInput)?;
        let batch = (chunk_bytes / Self::write_bytes(&mesh)).clamp(1, BATCH);
        let mut copies = None;
        if has_single_value && copies_in_a_cell(&mesh.layout, values.len()).is_some() {
            let all = copies.insert(scratch::zeros(batch.min(count) * components)?);
            all.iter_mut().zip(values.iter().cycle()).for_each(|(copy, &value)| *copy = value);
        } else if count.checked_mul(components) != Some(values.len()) {
            let found = values.len();
            let why =
                format!("{count} particles need {components} value(s) each, but there are {found} values");
            return Err(Refusal::BadInput(why));
        }
        Ok(Terms { mesh, particles, count, batch, copies })
    }

    fn write_bytes(mesh: &Mesh) -> usize {
        scratch::cell_bytes(mesh) + mesh.layout.components() as usize * size_of::<T>()
    }

    pub fn strips(&self) -> usize {
        self.count.div_ceil(self.batch) * self.mesh.corners()
    }

    /// How many values it has, unless some are left out.
    pub fn values(&self) -> usize {
        self.count.saturating_mul(self.mesh.corners() * self.mesh.layout.components() as usize)
    }

    /// An empty chunk with room for so many `strips`.
    pub fn chunk(&self, strips: usize) -> Result<Chunk<T>, Refusal> {
        let writes = strips * self.batch.min(self.count);
        Ok(Chunk {
            clouds: scratch::clouds(&self.mesh)?,
            cells: scratch::indices(&self.mesh, writes)?,
            values: scratch::zeros(writes * self.mesh.layout.components() as usize)?,
            writes: 0,
        })
    }

    /// Replaces what a `chunk` holds with these `strips`. The error names a bad particle.
    pub fn make(&self, strips: Range<usize>, chunk: &mut Chunk<T>) -> Result<(), String> {
        let (mesh, (positions, all_values)) = (&self.mesh, self.particles.slices());
        let (corners, components) = (mesh.corners(), mesh.layout.components() as usize);
        let (mut shares, mut particles) = ([0.0; BATCH], 0..0);
        chunk.writes = 0;
        for strip in strips {
            let corner = strip % corners;
            if corner == 0 || particles.is_empty() {
                let first = strip / corners * self.batch;
                particles = first..self.count.min(first + self.batch);
                chunk.clouds.load(mesh, P::values(positions), particles.clone())?;
                prefetch_ahead(all_values, first * components..particles.end * components);
            }
            let values =
                self.copies.as_deref().unwrap_or_else(|| &all_values[particles.start * components..]);
            let terms = &mut chunk.values[chunk.writes * components..][..particles.len() * components];
            chunk.clouds.shares(mesh, corner, &mut shares);
            chunk.clouds.cells(mesh, corner, (&mut chunk.cells, chunk.writes));
            multiply(values, (&shares, components), terms);
            if chunk.clouds.is_inside {
                chunk.writes += particles.len();
            } else {
                chunk.keep_inside(mesh, &shares, particles.start)?;
            }
        }
        Ok(())
    }
}

impl<T: Real> Chunk<T> {
    /// Takes those writes of the strip just made whose cells are the layout's.
    fn keep_inside(
        &mut self,
        mesh: &Mesh,
        shares: &[f64; BATCH],
        first_particle: usize,
    ) -> Result<(), String> {
        let (dimensions, components) = (mesh.layout.dimensions(), mesh.layout.components() as usize);
        let (mut from, count) = (self.writes, self.clouds.count);
        let cells = self.cells.part(from * dimensions..(from + count) * dimensions);
        for run in self.clouds.judge(mesh, (cells, shares), first_particle)?[..count].chunk_by(|a, b| a == b)
        {
            let (to, end) = (self.writes, from + run.len());
            if run[0] {
                self.cells.copy_within(from * dimensions..end * dimensions, to * dimensions);
                self.values.copy_within(from * components..end * components, to * components);
                self.writes += run.len();
            }
            from = end;
        }
        Ok(())
    }

    pub fn writes(&self, mesh: &Mesh) -> Writes<'_> {
        Writes {
            cells: self.cells.part(0..self.writes * mesh.layout.dimensions()),
            values: T::values(&self.values[..self.writes * mesh.layout.components() as usize]),
            first_index: mesh.first_index.cast_unsigned(),
        }
    }
}

/// Fills `terms` with each particle's values times its share.
fn multiply<T: Real>(values: &[T], (shares, components): (&[f64; BATCH], usize), terms: &mut [T]) {
    #[inline(always)]
    fn each<T: Real, const K: usize>(values: &[T], shares: &[f64], terms: &mut [T]) {
        for ((terms, values), share) in
            terms.as_chunks_mut::<K>().0.iter_mut().zip(values.as_chunks::<K>().0).zip(shares)
        {
            (0..K).for_each(|nth| terms[nth] = T::nearest(values[nth].into() * share));
        }
    }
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

/// Reads all strips in order, as often as the round wants.
pub(super) struct Reading<P, T> {
    terms: Terms<P, T>,
    chunk: Chunk<T>,
    /// The strips of a full chunk, and the first that this reading has yet to make.
    most_strips: usize,
    next: usize,
}

impl<P: Real, T: Real> Reading<P, T> {
    /// It has the first chunk in hand.
    pub fn new(terms: Terms<P, T>, chunk_bytes: usize) -> Result<Self, Refusal> {
        let strip_bytes = terms.batch * Terms::<P, T>::write_bytes(&terms.mesh);
        let most_strips = (chunk_bytes.min(CHUNK_BYTES) / strip_bytes).max(1).min(terms.strips());
        let mut reading = Reading { chunk: terms.chunk(most_strips)?, terms, most_strips, next: 0 };
        reading.advance().map_err(Refusal::BadInput)?;
        Ok(reading)
    }

    fn advance(&mut self) -> Result<(), String> {
        let strips = self.next..self.terms.strips().min(self.next + self.most_strips);
        self.next = strips.end;
        self.terms.make(strips, &mut self.chunk)
    }
}

impl<P: Real, T: Real> Input for Reading<P, T> {
    fn writes(&self) -> Writes<'_> {
        self.chunk.writes(&self.terms.mesh)
    }

    fn expected_values(&self) -> Option<usize> {
        (self.most_strips < self.terms.strips()).then(|| self.terms.values())
    }

    fn next_chunk(&mut self) -> Result<Next, BadInput> {
        if self.next == self.terms.strips() {
            (self.next, self.chunk.writes) = (0, 0);
            return Ok(Next::End);
        }
        self.advance().map(|()| Next::Chunk).map_err(|why| BadInput::Refused { why: Fault::brief(&why) })
    }
}
