//! One rank's part of a result.

use super::element::Element;
use crate::model::memory::{Buffer, Freed};
use crate::model::{Malformed, Type};
use std::ops::Range;

/// The values of one rank's cells, in their own type.
#[derive(Debug, PartialEq, Eq)]
pub struct Block {
    /// The index by which its owner called the array's first cell: 0 in C, 1 in Fortran.
    pub first_index: u64,
    ty: Type,
    len: usize,
    memory: Buffer<u64>,
}

impl Block {
    /// A block of no values.
    pub const EMPTY: Block =
        Block { first_index: 0, ty: Type::U64, len: 0, memory: Buffer::Heap(Vec::new()) };

    /// A block of `len` zeros, unless there is no memory for it. Pages are touched only when written.
    pub fn zeroed(ty: Type, len: u64) -> Option<Block> {
        let len = usize::try_from(len).ok()?;
        let memory = Buffer::zeroed(len.checked_mul(ty.bytes())?.div_ceil(8), Freed::MayBeCached)?;
        Some(Block { first_index: 0, ty, len, memory })
    }

    /// The type and number of the values.
    pub fn shape(&self) -> (Type, usize) {
        (self.ty, self.len)
    }

    /// The values, or none if `T` is not their type.
    pub fn values<T: Element>(&self) -> &[T] {
        if T::TYPE == self.ty { &bytemuck::cast_slice(&self.memory)[..self.len] } else { &[] }
    }

    /// The bits of the value at `at`, if there is one.
    pub fn raw(&self, at: usize) -> Option<u64> {
        (at < self.len).then(|| match self.ty.bytes() {
            4 => bytemuck::cast_slice::<u64, u32>(&self.memory)[at].into(),
            _ => self.memory[at],
        })
    }

    /// Sets all of `span`: the values at `slots`, counted from its start, to `words`, and the rest to `fill`.
    pub fn set(
        &mut self,
        span: Range<usize>,
        fill: u64,
        slots: &[u32],
        words: &[u64],
    ) -> Result<(), Malformed> {
        match self.ty {
            Type::F32 => self.set_as::<f32>(span, fill, slots, words),
            Type::F64 => self.set_as::<f64>(span, fill, slots, words),
            Type::I32 | Type::U32 => self.set_as::<u32>(span, fill, slots, words),
            Type::I64 | Type::U64 => self.set_as::<u64>(span, fill, slots, words),
        }
        .ok_or(Malformed("a value lies outside its block"))
    }

    fn set_as<T: Element>(
        &mut self,
        span: Range<usize>,
        fill: u64,
        slots: &[u32],
        words: &[u64],
    ) -> Option<()> {
        let values = bytemuck::cast_slice_mut::<u64, T>(&mut self.memory)[..self.len].get_mut(span)?;
        values.fill(T::from_raw(fill));
        for (&slot, &word) in slots.iter().zip(words) {
            *values.get_mut(slot as usize)? = T::from_word(word);
        }
        Some(())
    }
}
