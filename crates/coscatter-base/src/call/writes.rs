//! A caller's input, as the caller holds it.

use super::spec::Type;
use crate::fault::BadInput;
use crate::layout::Layout;
use std::ops::Range;

/// Indices, in any of their types.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub enum Cells<'a> {
    U32(&'a [u32]),
    U64(&'a [u64]),
    I32(&'a [i32]),
    I64(&'a [i64]),
}

/// Values, in any of their types.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub enum Values<'a> {
    F32(&'a [f32]),
    F64(&'a [f64]),
    I32(&'a [i32]),
    I64(&'a [i64]),
    U32(&'a [u32]),
    U64(&'a [u64]),
}

/// One rank's writes.
#[derive(Clone, Copy, Debug)]
pub struct Writes<'a> {
    /// Where they go.
    pub cells: Cells<'a>,
    /// What they carry: a cell's components next to each other.
    pub values: Values<'a>,
    /// The index that means cell 0: 1 for Fortran.
    pub first_index: u64,
}

/// Whatever holds the writes of an open round. It is dropped as soon as they have been read.
///
/// Arrays are one chunk. Writes that are made on demand come in many, with the same bounds in every reading.
pub trait Input: Send {
    /// The chunk in hand, which at first is the first.
    fn writes(&self) -> Writes<'_>;

    /// If the writes are made on demand: how many values there will be in all, to judge by the chunks so far.
    fn expected_values(&self) -> Option<usize> {
        None
    }

    /// If so: asks for what follows the chunk in hand, which has been read. After [`Next::End`], that is another reading.
    fn next_chunk(&mut self) -> Result<Next, BadInput> {
        Ok(Next::End)
    }

    /// If so: whether there can be no other reading. Writes beyond the pool then make every merger keep all its sums open.
    fn is_read_once(&self) -> bool {
        false
    }

    /// If so: `count` inputs that have its writes among them, and that threads can read side by side in its place. None if it can't be cut.
    fn parts(&self, _count: usize) -> Vec<Box<dyn Input>> {
        Vec::new()
    }

    /// If so, and before any chunk has been left: some more of a float sum's writes that are not in the chunk in hand.
    ///
    /// Who asks for any asks for all. Those that it takes are in no chunk of any reading.
    fn next_stencils(&mut self) -> Result<Option<Stencils<'_>>, BadInput> {
        Ok(None)
    }
}

/// Groups of writes that lie alike, such as the clouds of particles: each in some rows of consecutive cells.
#[derive(Debug)]
pub struct Stencils<'a> {
    /// The number of each one's first cell. For one that is not to be taken, or has not been, it is [`LEFT`](Self::LEFT).
    pub cells: &'a mut [u64],
    /// How far from there each row begins.
    pub rows: &'a [u64],
    /// The cells of a row.
    pub width: usize,
    /// For each cell of each row in turn: the components of all stencils.
    pub terms: Values<'a>,
}

impl Stencils<'_> {
    /// No cell's number.
    pub const LEFT: u64 = u64::MAX;
    /// Those of three cells along three axes.
    pub const MOST_ROWS: usize = 9;
}

/// What follows a chunk of writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    /// Another, which is now in hand.
    Chunk,
    /// One that is still being made. Its maker gives the node a turn when it is ready.
    NotYet,
    /// One for whose so many bytes its maker found no memory.
    NoMemory(usize),
    /// Nothing. The chunk in hand is now empty.
    End,
}

impl<'a> Writes<'a> {
    /// Some of them, by their numbers. Each index has its values.
    pub fn part(self, layout: &Layout, some: Range<usize>) -> Writes<'a> {
        let [indices, values] = [layout.dimensions(), layout.components() as usize]
            .map(|each| some.start * each..some.end * each);
        let cells = match self.cells {
            Cells::U32(all) => Cells::U32(&all[indices]),
            Cells::U64(all) => Cells::U64(&all[indices]),
            Cells::I32(all) => Cells::I32(&all[indices]),
            Cells::I64(all) => Cells::I64(&all[indices]),
        };
        let values = match self.values {
            Values::F32(all) => Values::F32(&all[values]),
            Values::F64(all) => Values::F64(&all[values]),
            Values::I32(all) => Values::I32(&all[values]),
            Values::I64(all) => Values::I64(&all[values]),
            Values::U32(all) => Values::U32(&all[values]),
            Values::U64(all) => Values::U64(&all[values]),
        };
        Writes { cells, values, ..self }
    }

    /// Checks that each index has its values.
    pub fn check_lengths(&self, layout: &Layout) -> Result<(), BadInput> {
        let (indices, values) = (layout.checked_count(self.cells)? as u64, self.values.shape().1 as u64);
        let components = layout.components();
        if indices.checked_mul(components.into()) != Some(values) {
            return Err(BadInput::UnequalLengths { indices, values, components });
        }
        Ok(())
    }
}

impl Cells<'_> {
    /// The number of indices.
    pub fn count(&self) -> usize {
        match self {
            Cells::U32(cells) => cells.len(),
            Cells::U64(cells) => cells.len(),
            Cells::I32(cells) => cells.len(),
            Cells::I64(cells) => cells.len(),
        }
    }

    /// The index at `position`, as the caller wrote it.
    pub fn index(&self, position: usize) -> i128 {
        match self {
            Cells::U32(cells) => cells[position].into(),
            Cells::U64(cells) => cells[position].into(),
            Cells::I32(cells) => cells[position].into(),
            Cells::I64(cells) => cells[position].into(),
        }
    }
}

impl<'a> Values<'a> {
    /// The same memory as unsigned integers of the same width.
    pub fn bits(self) -> Values<'a> {
        match self {
            Values::F32(values) => Values::U32(bytemuck::cast_slice(values)),
            Values::I32(values) => Values::U32(bytemuck::cast_slice(values)),
            Values::F64(values) => Values::U64(bytemuck::cast_slice(values)),
            Values::I64(values) => Values::U64(bytemuck::cast_slice(values)),
            Values::U32(_) | Values::U64(_) => self,
        }
    }

    /// The type and number of the values.
    pub fn shape(&self) -> (Type, usize) {
        match self {
            Values::F32(values) => (Type::F32, values.len()),
            Values::F64(values) => (Type::F64, values.len()),
            Values::I32(values) => (Type::I32, values.len()),
            Values::I64(values) => (Type::I64, values.len()),
            Values::U32(values) => (Type::U32, values.len()),
            Values::U64(values) => (Type::U64, values.len()),
        }
    }
}
