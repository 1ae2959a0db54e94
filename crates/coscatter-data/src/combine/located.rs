//! Min and max with the winner's payload, as `MPI_MINLOC` and `MPI_MAXLOC`.
//!
//! A pair is two components of a cell, and so two entries, whose words are their own bits. Each maps to an unsigned
//! key, and the greatest of the 128-bit numbers wins. That is a total order, so any route gives the same bits.
//!
//! Invariant: a payload's entry follows its value's, which has an even slot. So entries are cut only at even
//! counts, and sorted only by stable sorts that take both slots for one. journal/operations.md has the options.

use super::element::{Element, NAN_WORD, SIGN};
use super::run::Run;
use super::table::{Dense, NoMemory, Table, table};
use super::touched::{Touched, mark, ones};
use super::writes::{Writes, slot_mask};
use bytemuck::{Pod, Zeroable};
use coscatter_base::{Op, Type};
use coscatter_os::cpu::prefetch;
use coscatter_os::memory::Buffer;

/// A value and its payload, for [`Op::MinLoc`] and [`Op::MaxLoc`]. They are two components of a cell.
///
/// The payload is a signed integer as wide as the value. Calls take and give flat slices of `T`, in which every
/// second item holds a payload's bits. The two functions here turn one view into the other, without a copy.
#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(C)]
pub struct Located<T: Element> {
    /// What is compared.
    pub value: T,
    /// What comes with it, such as the index of a particle. Among equal values the least payload wins.
    pub payload: T::Payload,
}

// SAFETY: both fields are plain numbers of one size, so any bits are valid and there is no padding.
unsafe impl<T: Element> Zeroable for Located<T> {}
// SAFETY: as above.
unsafe impl<T: Element> Pod for Located<T> {}

impl<T: Element> Located<T> {
    /// Pairs as the values of a call.
    pub fn flat(pairs: &[Self]) -> &[T] {
        bytemuck::cast_slice(pairs)
    }

    /// Pairs as a block to merge into, or as a call's output.
    pub fn flat_mut(pairs: &mut [Self]) -> &mut [T] {
        bytemuck::cast_slice_mut(pairs)
    }

    /// The values of a result as pairs.
    ///
    /// # Panics
    /// If their number is odd.
    pub fn pairs(values: &[T]) -> &[Self] {
        bytemuck::cast_slice(values)
    }
}

/// Maps the bits of a pair to a key, and back. It works at the top of a word, so that both widths are alike.
#[derive(Clone, Copy)]
pub(super) struct Order {
    shift: u32,
    flip: u64,
    /// The bits of a float's infinity, above which lie its NaNs, and of the one NaN.
    float: Option<[u64; 2]>,
}

impl Order {
    /// Makes the least signed integer the greatest key.
    const PAYLOAD_FLIP: u64 = !SIGN;

    pub fn new(op: Op, ty: Type) -> Order {
        let sign = if matches!(ty, Type::U32 | Type::U64) { 0 } else { SIGN };
        let float = match ty {
            Type::F32 => Some([f32::INFINITY, f32::from_word(NAN_WORD)].map(|it| it.to_raw() << 32)),
            Type::F64 => Some([f64::INFINITY.to_raw(), NAN_WORD]),
            _ => None,
        };
        Order { shift: 64 - 8 * ty.bytes() as u32, flip: if op == Op::MinLoc { !sign } else { sign }, float }
    }

    /// Turns a float's bits into a signed integer of the same order, with -0 below +0, and back.
    #[inline(always)]
    fn ordered(self, bits: u64) -> u64 {
        if self.float.is_some() { bits ^ ((bits as i64 >> 63) as u64 >> 1) } else { bits }
    }

    #[inline(always)]
    pub fn key(self, pair: [u64; 2]) -> u128 {
        let [value, payload] = pair.map(|bits| bits << self.shift);
        let is_nan = self.float.is_some_and(|[infinity, _]| value & !SIGN > infinity);
        let high = if is_nan { u64::MAX } else { self.ordered(value) ^ self.flip };
        u128::from(high) << 64 | u128::from(payload ^ Self::PAYLOAD_FLIP)
    }

    #[inline(always)]
    fn pair(self, key: u128) -> [u64; 2] {
        let value = match ((key >> 64) as u64, self.float) {
            (u64::MAX, Some([_, nan])) => nan,
            (high, _) => self.ordered(high ^ self.flip),
        };
        [value, key as u64 ^ Self::PAYLOAD_FLIP].map(|bits| bits >> self.shift)
    }

    /// The one of two pairs that wins.
    pub fn winner(self, a: [u64; 2], b: [u64; 2]) -> [u64; 2] {
        self.pair(self.key(a).max(self.key(b)))
    }
}

/// The table of pairs. An untouched one's key is zero, which any other beats or equals.
pub(super) struct Winners {
    order: Order,
    keys: Buffer<u128>,
    /// It has both slots of each pair.
    touched: Touched,
}

impl Winners {
    pub fn new(op: Op, ty: Type, slots: usize) -> Result<Winners, NoMemory> {
        Ok(Winners { order: Order::new(op, ty), keys: table(slots / 2)?, touched: Touched::new(slots)? })
    }
}

impl Table for Winners {
    fn add(&mut self, writes: impl Writes) -> Result<(), NoMemory> {
        assert!(writes.len().is_multiple_of(2), "a pair was cut in two");
        let (order, keys, touched) = (self.order, &mut self.keys[..], self.touched.words());
        let (mask, start) = (slot_mask(keys), keys.as_ptr());
        writes.fetch_start();
        writes.in_groups(
            |slot| prefetch(start, (slot / 2) & mask),
            |[(slot, value), (_, payload)]| {
                let nth = (slot / 2) & mask;
                keys[nth] = keys[nth].max(order.key([value, payload]));
                touched[nth / 32] |= 0b11 << (2 * (nth % 32));
                true
            },
        );
        Ok(())
    }

    fn states(&mut self) -> &mut [u64] {
        bytemuck::cast_slice_mut(&mut self.keys)
    }

    fn memory(&self) -> &[u64] {
        bytemuck::cast_slice(&self.keys)
    }

    fn settle(&mut self, slot: usize) -> Result<(), NoMemory> {
        mark(self.touched.words(), slot);
        Ok(())
    }

    fn mark_states(&mut self) {
        for (keys, touched) in self.keys.chunks(32).zip(self.touched.words()) {
            keys.iter()
                .enumerate()
                .for_each(|(at, &key)| *touched |= (0b11 * u64::from(key != 0)) << (2 * at));
        }
    }

    fn drain(&mut self, max_entries: usize, run: &mut Run) -> bool {
        self.touched.take(max_entries / 2 * 2, &mut run.slots);
        let keys = run.slots.iter().step_by(2).map(|&slot| std::mem::take(&mut self.keys[slot as usize / 2]));
        run.words.extend(keys.flat_map(|key| self.order.pair(key)));
        self.touched.is_empty()
    }

    fn finish(&mut self, run: &mut Run) {
        self.drain(usize::MAX, run);
    }

    fn finish_dense<T: Element>(&mut self, out: &mut Dense<T>) {
        for (nth, (keys, touched)) in self.keys.chunks_mut(32).zip(self.touched.words()).enumerate() {
            let mut words = [0; 64];
            for at in ones(*touched & 0x5555_5555_5555_5555) {
                [words[at], words[at + 1]] = self.order.pair(std::mem::take(&mut keys[at / 2]));
            }
            out.set(nth, std::mem::take(touched), &mut words, |word| word);
        }
    }

    fn clear(&mut self) {
        for (keys, touched) in self.keys.chunks_mut(32).zip(self.touched.words()) {
            ones(std::mem::take(touched)).for_each(|at| keys[at / 2] = 0);
        }
    }

    fn bytes(&self) -> usize {
        size_of_val(&self.keys[..]) + self.touched.bytes()
    }
}
