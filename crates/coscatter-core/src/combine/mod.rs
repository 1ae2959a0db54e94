//! Operations, exact sums, runs and their encoding. Nothing here knows of ranks or networks.
//!
//! A *lot* is a range of cells small enough to merge in cache, and a *slot* is a value's place in its
//! lot. Writes go into an [`Accumulator`] and come out as a [`Run`]: sorted, merged, and not yet
//! rounded. Runs can be merged again in any order and grouping, and the answer keeps the same bits.

mod accumulator;
mod block;
mod element;
mod encoding;
mod fold;
mod packing;
mod pair;
mod piece;
mod run;
mod sum;
mod touched;
mod wide;

pub use accumulator::Accumulator;
pub use block::{Block, BlockError, Recycler};
pub use element::{Element, identity};
pub use packing::Packing;
pub(crate) use packing::{NARROW, WIDE, pack};
pub use piece::Piece;
pub use run::Run;

use crate::model::memory::Freed;
use crate::model::{Op, Type};
use fold::{Add, Extreme, Folded, Or};
use sum::ExactSum;

/// An empty accumulator, unless there is no memory for it or `op` does not apply to `ty`.
///
/// `inexact` plants a bug for the checkers to find: float sums that depend on their order. Only
/// builds with debug assertions honour it.
pub fn accumulator(op: Op, ty: Type, slots: usize, inexact: bool) -> Option<Box<dyn Accumulator>> {
    accumulator_with(op, ty, slots, inexact, Freed::MayBeCached)
}

/// Like [`accumulator`], and says what becomes of its table's memory.
pub(crate) fn accumulator_with(
    op: Op,
    ty: Type,
    slots: usize,
    inexact: bool,
    freed: Freed,
) -> Option<Box<dyn Accumulator>> {
    let inexact = inexact && cfg!(debug_assertions);
    match (op, ty) {
        (Op::Sum, Type::F32) if inexact => Folded::boxed(Add::<f32>::new(), slots, freed),
        (Op::Sum, Type::F64) if inexact => Folded::boxed(Add::<f64>::new(), slots, freed),
        (Op::Sum, Type::F32 | Type::F64) => ExactSum::boxed(ty, slots, freed),
        (Op::Sum, Type::I32) => Folded::boxed(Add::<i32>::new(), slots, freed),
        (Op::Sum, Type::U32) => Folded::boxed(Add::<u32>::new(), slots, freed),
        (Op::Sum, Type::I64 | Type::U64) => Folded::boxed(Add::<u64>::new(), slots, freed),
        (Op::Max | Op::Min, Type::F32 | Type::F64) => {
            Folded::boxed(Extreme::<true>::new(op, ty), slots, freed)
        }
        (Op::Max | Op::Min, _) => Folded::boxed(Extreme::<false>::new(op, ty), slots, freed),
        (Op::Or, Type::F32 | Type::F64) => None,
        (Op::Or, _) => Folded::boxed(Or, slots, freed),
    }
}

/// The most memory that an accumulator holds for each slot, whatever the values.
///
/// Lots of fewer than eight slots can take up to eight bytes more in all.
pub fn widest_slot_bytes(op: Op, ty: Type) -> usize {
    if op == Op::Sum && ty.is_float() { sum::WIDEST_SLOT_BYTES } else { fold::SLOT_BYTES }
}
