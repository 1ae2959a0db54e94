//! The accumulators of the old exchange. Delete this folder, and `packing.rs`, with it.

mod accumulator;
mod fold;
mod pair;
mod sum;
mod touched;
mod wide;

use super::Run;
use super::packing::{Entry, Packing};
use crate::model::Malformed;
use crate::model::cpu::{SOON, Simd, prefetch};
use crate::model::memory::Freed;
use crate::model::{Op, Type};
pub use accumulator::OldAccumulator;
use fold::{Add, Extreme, Folded, Or};
use sum::ExactSum;

/// An empty accumulator, unless there is no memory for it or `op` does not apply to `ty`.
///
/// `inexact` plants a bug for the checkers to find: float sums that depend on their order. Only
/// builds with debug assertions honour it.
pub fn accumulator(op: Op, ty: Type, slots: usize, inexact: bool) -> Option<Box<dyn OldAccumulator>> {
    accumulator_with(op, ty, slots, inexact, Freed::MayBeCached)
}

/// Like [`accumulator`], and says what becomes of its table's memory.
pub(crate) fn accumulator_with(
    op: Op,
    ty: Type,
    slots: usize,
    inexact: bool,
    freed: Freed,
) -> Option<Box<dyn OldAccumulator>> {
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

#[derive(Clone, Copy)]
struct Vectors(());

impl Vectors {
    #[inline(always)]
    fn detect() -> Option<Vectors> {
        (Simd::current() >= Simd::Avx2).then_some(Vectors(()))
    }
}

fn warm<T: Copy>(table: &[T]) {
    table.iter().step_by(64 / size_of::<T>()).for_each(|&item| _ = std::hint::black_box(item));
}

const AHEAD: usize = 16;

impl Run {
    /// Appends all entries to `out`, packed.
    pub fn pack(&self, packing: Packing, out: &mut Vec<u8>) {
        packing.append(&self.slots, &self.words, out);
        packing.append(&self.extra_slots, &self.extra_words, out);
    }

    /// The main entries, and the extras. Each come four at a time, and then the rest.
    ///
    /// Sorted slots still lie too far apart for the processor to foresee, so their `states` are fetched ahead.
    #[inline(always)]
    fn parts<State>(
        &self,
        states: *const State,
    ) -> Result<[(impl Iterator<Item = [Entry; 4]>, impl Iterator<Item = Entry>); 2], Malformed> {
        let parts = [(&self.slots, &self.words), (&self.extra_slots, &self.extra_words)];
        if parts.iter().any(|(slots, words)| slots.len() != words.len()) {
            return Err(Malformed("a run has unequal numbers of slots and words"));
        }
        Ok(parts.map(|(slots, words)| {
            let (slots, words) = (slots.as_chunks::<4>(), words.as_chunks::<4>());
            let fours = slots.0.iter().zip(words.0).enumerate().map(
                #[inline(always)]
                move |(at, (four, words))| {
                    for &slot in slots.0.get(at + AHEAD).into_iter().flatten() {
                        prefetch::<SOON, _>(states, slot as usize);
                    }
                    std::array::from_fn(|nth| (four[nth], words[nth]))
                },
            );
            (fours, slots.1.iter().copied().zip(words.1.iter().copied()))
        }))
    }
}
