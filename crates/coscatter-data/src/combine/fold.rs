//! Operations whose state is one word a slot. A new one is an impl of [`Fold`].

use super::element::{Element, NAN_WORD, SIGN};
use super::run::Run;
use super::table::{Dense, NoMemory, Table, table};
use super::touched::{Touched, mark, ones};
use super::writes::{Write, Writes, slot_mask};
use coscatter_base::{Op, Type};
use coscatter_os::cpu::{at_full_speed, prefetch};
use coscatter_os::memory::Buffer;

/// The state, and a bit to mark it touched, rounded up.
pub(super) const SLOT_BYTES: usize = 9;

/// A commutative, associative operation. An untouched slot's state is zero, so fresh pages need no filling.
pub(super) trait Fold: Copy + Send + 'static {
    /// The state after one more write.
    fn add(self, state: u64, word: u64) -> u64;
    /// The one write that equals all those in `state`.
    fn word(self, state: u64) -> u64;
    /// The one write that equals these two.
    fn pair(self, a: u64, b: u64) -> u64 {
        self.word(self.add(self.add(0, a), b))
    }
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

/// Its state is the bits that some write lacked.
#[derive(Clone, Copy)]
pub(super) struct And;

impl Fold for And {
    fn add(self, state: u64, word: u64) -> u64 {
        state | !word
    }

    fn word(self, state: u64) -> u64 {
        !state
    }
}

#[derive(Clone, Copy)]
pub(super) struct Xor;

impl Fold for Xor {
    fn add(self, state: u64, word: u64) -> u64 {
        state ^ word
    }

    fn word(self, state: u64) -> u64 {
        state
    }
}

/// The machine's own addition: right for integers and for two floats. For more floats it is the planted bug.
#[derive(Clone, Copy)]
pub(super) struct Add<const FLOAT: bool>(pub Type);

impl<const FLOAT: bool> Fold for Add<FLOAT> {
    fn add(self, state: u64, word: u64) -> u64 {
        if FLOAT {
            (f64::from_bits(state) + f64::from_bits(word)).to_word()
        } else {
            state.wrapping_add(word)
        }
    }

    #[inline(always)]
    fn word(self, state: u64) -> u64 {
        match self.0 {
            Type::F32 if FLOAT => f32::from_word(state).to_word(),
            Type::I32 => i32::from_word(state).to_word(),
            Type::U32 => u32::from_word(state).to_word(),
            _ => state,
        }
    }

    /// Starting from +0 would lose the sign of two negative zeros.
    fn pair(self, a: u64, b: u64) -> u64 {
        self.add(a, b)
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

/// The table of a [`Fold`].
pub(super) struct Folded<F> {
    fold: F,
    states: Buffer<u64>,
    touched: Touched,
}

impl<F: Fold> Folded<F> {
    pub fn new(fold: F, slots: usize) -> Result<Self, NoMemory> {
        Ok(Folded { fold, states: table(slots)?, touched: Touched::new(slots)? })
    }
}

impl<F: Fold> Table for Folded<F> {
    fn add(&mut self, writes: impl Writes) -> Result<(), NoMemory> {
        let (fold, states, touched) = (self.fold, &mut self.states[..], self.touched.words());
        at_full_speed(
            #[inline(always)]
            move || {
                let (mask, start) = (slot_mask(states), states.as_ptr());
                let touched = &mut touched[..=mask / 64];
                let mut add = |(slot, word): Write| {
                    states[slot & mask] = fold.add(states[slot & mask], word);
                    mark(touched, slot & mask);
                    true
                };
                writes.fetch_start();
                let done = writes.in_groups(
                    |slot| prefetch(start, slot & mask),
                    #[inline(always)]
                    |[a, b, c, d]| add(a) & add(b) & add(c) & add(d),
                );
                (done..writes.len()).for_each(|at| _ = add(writes.get(at)));
            },
        );
        Ok(())
    }

    fn states(&mut self) -> &mut [u64] {
        &mut self.states
    }

    fn memory(&self) -> &[u64] {
        &self.states
    }

    fn settle(&mut self, slot: usize) -> Result<(), NoMemory> {
        mark(self.touched.words(), slot);
        Ok(())
    }

    #[inline(always)]
    fn mark_states(&mut self) {
        for (states, touched) in self.states.as_chunks::<64>().0.iter().zip(self.touched.words()) {
            let mut bits = 0;
            for (at, &state) in states.iter().enumerate() {
                bits |= u64::from(state != 0) << at;
            }
            *touched |= bits;
        }
    }

    fn drain(&mut self, max_entries: usize, run: &mut Run) -> bool {
        self.touched.take(max_entries, &mut run.slots);
        let (fold, states) = (self.fold, &mut self.states[..]);
        run.words.extend(run.slots.iter().map(|&slot| fold.word(std::mem::take(&mut states[slot as usize]))));
        self.touched.is_empty()
    }

    fn finish(&mut self, run: &mut Run) {
        self.drain(usize::MAX, run);
    }

    #[inline(always)]
    fn finish_dense<T: Element>(&mut self, out: &mut Dense<T>) {
        let fold = self.fold;
        for (nth, (states, touched)) in
            self.states.as_chunks_mut().0.iter_mut().zip(self.touched.words()).enumerate()
        {
            out.set(nth, std::mem::take(touched), states, |state| fold.word(state));
        }
    }

    fn clear(&mut self) {
        for (states, touched) in self.states.chunks_mut(64).zip(self.touched.words()) {
            ones(std::mem::take(touched)).for_each(|at| states[at] = 0);
        }
    }

    fn bytes(&self) -> usize {
        size_of_val(&self.states[..]) + self.touched.bytes()
    }
}
