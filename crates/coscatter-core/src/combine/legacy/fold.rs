//! Operations whose state is one word a slot. A new one is an impl of [`Fold`].

use super::accumulator::{OUTSIDE, OldAccumulator};
use super::touched::Touched;
use crate::combine::element::{Element, NAN_WORD, SIGN};
use crate::combine::packing::{Entry, NARROW, Packing, WIDE, unpack};
use crate::combine::run::Run;
use crate::model::memory::{Buffer, Freed};
use crate::model::{Malformed, Op, Type};
use std::marker::PhantomData;
use std::ops::Range;

/// The state, and a bit to mark it touched, rounded up.
pub(super) const SLOT_BYTES: usize = 9;

/// A commutative, associative operation. An untouched slot's state is zero, so fresh pages need no filling.
pub(super) trait Fold: Copy + Send + 'static {
    /// The state after one more write.
    fn add(self, state: u64, word: u64) -> u64;
    /// The one write that equals all those in `state`.
    fn word(self, state: u64) -> u64;
}

#[derive(Clone, Copy)]
pub(super) struct Or;

impl Fold for Or {
    fn add(self, state: u64, word: u64) -> u64 {
        state | word
    }

    fn word(self, state: u64) -> u64 {
        state
    }
}

/// The machine's own addition: right for integers, and the planted bug for floats.
#[derive(Clone, Copy)]
pub(super) struct Add<T>(PhantomData<T>);

impl<T> Add<T> {
    pub fn new() -> Self {
        Add(PhantomData)
    }
}

impl<T: Element> Fold for Add<T> {
    fn add(self, state: u64, word: u64) -> u64 {
        if T::TYPE.is_float() {
            (f64::from_bits(state) + f64::from_bits(word)).to_word()
        } else {
            state.wrapping_add(word)
        }
    }

    fn word(self, state: u64) -> u64 {
        T::from_word(state).to_word()
    }
}

/// Max and min. Words map to unsigned keys, such that the greatest key wins.
#[derive(Clone, Copy)]
pub(super) struct Extreme<const FLOAT: bool> {
    flip: u64,
}

impl<const FLOAT: bool> Extreme<FLOAT> {
    pub fn new(op: Op, ty: Type) -> Self {
        let sign = if matches!(ty, Type::U32 | Type::U64) { 0 } else { SIGN };
        Extreme { flip: if op == Op::Min { !sign } else { sign } }
    }

    /// Turns a float's bits into a signed integer of the same order, with -0 below +0, and back.
    fn ordered(bits: u64) -> u64 {
        if FLOAT { bits ^ ((bits as i64 >> 63) as u64 >> 1) } else { bits }
    }
}

impl<const FLOAT: bool> Fold for Extreme<FLOAT> {
    fn add(self, state: u64, word: u64) -> u64 {
        if FLOAT && f64::from_bits(word).is_nan() {
            u64::MAX
        } else {
            state.max(Self::ordered(word) ^ self.flip)
        }
    }

    fn word(self, state: u64) -> u64 {
        if FLOAT && state == u64::MAX { NAN_WORD } else { Self::ordered(state ^ self.flip) }
    }
}

/// The accumulator of a [`Fold`].
pub(super) struct Folded<F> {
    fold: F,
    states: Buffer<u64>,
    touched: Touched,
}

impl<F: Fold> Folded<F> {
    pub fn boxed(fold: F, slots: usize, freed: Freed) -> Option<Box<dyn OldAccumulator>> {
        let touched = Touched::new(slots)?;
        Some(Box::new(Folded { fold, states: Buffer::zeroed(slots, freed)?, touched }))
    }

    fn add(
        &mut self,
        (mut fours, mut rest): (impl Iterator<Item = [Entry; 4]>, impl Iterator<Item = Entry>),
    ) -> Result<(), Malformed> {
        let (fold, states, mut mark) = (self.fold, &mut self.states[..], self.touched.marker());
        let mut add = |(slot, word): Entry| {
            let state = states.get_mut(slot as usize).ok_or(OUTSIDE)?;
            *state = fold.add(*state, word);
            mark(slot);
            Ok(())
        };
        fours.try_for_each(|four| four.into_iter().try_for_each(&mut add))?;
        rest.try_for_each(add)
    }

    fn take(&mut self, span: Range<u32>, limit: usize, run: &mut Run) {
        run.clear();
        self.touched.take(span, limit, &mut run.slots);
        let (fold, states) = (self.fold, &mut self.states[..]);
        run.words.extend(run.slots.iter().map(|&slot| fold.word(std::mem::take(&mut states[slot as usize]))));
    }
}

impl<F: Fold> OldAccumulator for Folded<F> {
    fn add_packed(&mut self, packing: Packing, packed: &[u8]) -> Result<(), Malformed> {
        match packing {
            Packing::Narrow => self.add(unpack::<NARROW, _>(packed, self.states.as_ptr())?),
            Packing::Wide => self.add(unpack::<WIDE, _>(packed, self.states.as_ptr())?),
        }
    }

    fn add_run(&mut self, run: &Run) -> Result<(), Malformed> {
        run.parts(self.states.as_ptr())?.into_iter().try_for_each(|part| self.add(part))
    }

    fn drain(&mut self, max_entries: usize, run: &mut Run) -> bool {
        self.take(0..u32::MAX, max_entries, run);
        self.touched.is_empty()
    }

    fn finish(&mut self, span: Range<u32>, run: &mut Run) {
        self.take(span.clone(), usize::MAX, run);
        run.slots.iter_mut().for_each(|slot| *slot -= span.start);
    }

    fn warm(&self) {
        super::warm(&self.states);
    }

    fn bytes(&self) -> usize {
        size_of_val(&self.states[..]) + self.touched.bytes()
    }
}
