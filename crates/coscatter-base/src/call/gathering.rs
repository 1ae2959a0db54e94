//! A caller's part in a gather, as the caller holds it.

use super::spec::Type;
use super::writes::{Cells, Values};
use crate::fault::BadInput;
use crate::ids::Rank;
use crate::layout::Layout;

/// Room for values, in any of their types.
#[derive(Debug)]
#[allow(missing_docs)]
pub enum ValuesMut<'a> {
    F32(&'a mut [f32]),
    F64(&'a mut [f64]),
    I32(&'a mut [i32]),
    I64(&'a mut [i64]),
    U32(&'a mut [u32]),
    U64(&'a mut [u64]),
}

/// Whatever holds the arrays of an open gather. It is dropped before the caller is answered.
///
/// Each method gives the same array each time. The block and the output have the type of the round's spec.
pub trait Gathering: Send {
    /// The cells that this rank asks for.
    fn cells(&self) -> Cells<'_>;

    /// The index that means cell 0: 1 for Fortran.
    fn first_index(&self) -> u64;

    /// Whether a cell beyond the array leaves its part of the output as it is. Otherwise it is bad input.
    fn skips_outside(&self) -> bool {
        false
    }

    /// This rank's block, from which it answers: a cell's components next to each other.
    fn block(&self) -> Values<'_>;

    /// The cells and the block again, and with them the output: the values of each cell, in the order asked.
    fn parts(&mut self) -> (Cells<'_>, Values<'_>, ValuesMut<'_>);

    /// The output alone.
    fn output(&mut self) -> ValuesMut<'_> {
        self.parts().2
    }
}

impl dyn Gathering {
    /// Whether the block and the output have the lengths that `layout` and so many `indices` ask of `rank`.
    pub fn check_lengths(
        &mut self,
        (layout, indices): (&Layout, usize),
        (rank, ranks): (Rank, u32),
    ) -> Result<(), BadInput> {
        let (_, block, output) = self.parts();
        let (indices, components) = (indices as u64, layout.components());
        let (values, room) = (block.shape().1 as u64, output.shape().1 as u64);
        if layout.ranks() != ranks as usize {
            Err(BadInput::LayoutRanks { blocks: layout.ranks() as u64, ranks })
        } else if values != layout.values_of(rank) {
            Err(BadInput::BlockLength { values, expected: layout.values_of(rank) })
        } else if indices.checked_mul(components.into()) != Some(room) {
            Err(BadInput::OutputLength { indices, values: room, components })
        } else {
            Ok(())
        }
    }
}

impl<'a> Values<'a> {
    /// Their bits. A gather moves nothing else, so it keeps even a NaN's payload.
    pub fn bytes(self) -> &'a [u8] {
        match self {
            Values::F32(values) => bytemuck::cast_slice(values),
            Values::F64(values) => bytemuck::cast_slice(values),
            Values::I32(values) => bytemuck::cast_slice(values),
            Values::I64(values) => bytemuck::cast_slice(values),
            Values::U32(values) => bytemuck::cast_slice(values),
            Values::U64(values) => bytemuck::cast_slice(values),
        }
    }
}

impl<'a> ValuesMut<'a> {
    /// Their bits.
    pub fn bytes(self) -> &'a mut [u8] {
        match self {
            ValuesMut::F32(values) => bytemuck::cast_slice_mut(values),
            ValuesMut::F64(values) => bytemuck::cast_slice_mut(values),
            ValuesMut::I32(values) => bytemuck::cast_slice_mut(values),
            ValuesMut::I64(values) => bytemuck::cast_slice_mut(values),
            ValuesMut::U32(values) => bytemuck::cast_slice_mut(values),
            ValuesMut::U64(values) => bytemuck::cast_slice_mut(values),
        }
    }

    /// The type and number of the values.
    pub fn shape(&self) -> (Type, usize) {
        match self {
            ValuesMut::F32(values) => (Type::F32, values.len()),
            ValuesMut::F64(values) => (Type::F64, values.len()),
            ValuesMut::I32(values) => (Type::I32, values.len()),
            ValuesMut::I64(values) => (Type::I64, values.len()),
            ValuesMut::U32(values) => (Type::U32, values.len()),
            ValuesMut::U64(values) => (Type::U64, values.len()),
        }
    }
}
