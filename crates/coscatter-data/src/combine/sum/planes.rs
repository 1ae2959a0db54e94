//! A fixed-point sum for every slot of a tile, with only the digits that its terms have needed.
//!
//! A *plane* holds one digit of all slots, uncarried. Planes are handed out as terms ask for them, so a new
//! exponent moves nothing, and one stray value costs two planes however far away it lies. They are interleaved in twos.

use super::limbs::Limbs;
use super::wide::{DIGIT_BITS, DIGIT_MASK, DIGITS, Rounding, Wide, digits_of};
use crate::combine::table::{NoMemory, table};
use crate::combine::touched::mark;
use crate::combine::writes::Writes;
use coscatter_base::Type;
use coscatter_os::cpu::prefetch;
use coscatter_os::memory::{Buffer, Mapping};
use std::ops::Range;

pub(super) const BATCH: usize = 64;

/// The start of a plane that does not exist. It lies beyond any memory, so a bounds check finds it.
const ABSENT: usize = usize::MAX / 2;

pub(super) struct Planes {
    slots: usize,
    most_planes: usize,
    /// Room for two planes, and address space for `most_planes` once they have been open.
    memory: Buffer<i64>,
    /// How many have ever been written.
    resident_planes: usize,
    is_open: bool,
    planes: usize,
    /// Where each digit's plane starts in `memory`.
    starts: [usize; DIGITS + 2],
    /// From the lowest digit that has a plane to the highest.
    places: Range<usize>,
}

impl Planes {
    pub fn new(slots: usize, most_planes: usize) -> Result<Planes, NoMemory> {
        Ok(Planes {
            slots,
            most_planes: most_planes.min(DIGITS + 1) / 2 * 2,
            memory: table(2 * slots)?,
            resident_planes: 2,
            is_open: false,
            planes: 0,
            starts: [ABSENT; _],
            places: 0..0,
        })
    }

    pub fn slots(&self) -> usize {
        self.slots
    }

    pub fn bytes(&self) -> usize {
        self.resident_planes * self.slots * size_of::<i64>()
    }

    /// The memory of the first two planes.
    #[inline(always)]
    pub fn limbs(&mut self) -> &mut [Limbs] {
        &mut self.memory.as_chunks_mut().0[..self.slots]
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// Whether they are closed, and may be more than a slot has limbs.
    pub fn can_open(&self) -> bool {
        !self.is_open && self.most_planes > 2
    }

    /// Gets ready for terms. A slot's limbs must be taken out before it gets one.
    pub fn open(&mut self) -> Result<(), NoMemory> {
        let len = self.most_planes * self.slots;
        if self.memory.len() < len {
            let mut memory = Mapping::zeroed(len).ok_or(NoMemory(len * size_of::<i64>()))?;
            memory[..self.memory.len()].copy_from_slice(&self.memory);
            self.memory = Buffer::Mapped(memory);
        }
        self.is_open = true;
        Ok(())
    }

    /// Frees the planes for limbs, or other digits. All slots must be zero.
    pub fn close(&mut self) {
        if std::mem::take(&mut self.is_open) {
            (self.planes, self.starts, self.places) = (0, [ABSENT; _], 0..0);
        }
    }

    /// Adds and marks up to [`BATCH`] writes. Returns a bit for each that it left for [`add`](Self::add).
    ///
    /// The planes outgrow the second-level cache, so all places are found and fetched before any is added to.
    #[inline(always)]
    pub fn add_batch(&mut self, writes: impl Writes, touched: &mut [u64]) -> u64 {
        let (count, mask, memory) = (writes.len().min(BATCH), self.slots - 1, &mut self.memory[..]);
        let (mut words, mut slots, mut places, mut digits) =
            ([0; BATCH], [0; BATCH], [0; BATCH], [[0; BATCH]; 2]);
        for at in 0..count {
            (slots[at], words[at]) = (writes.get(at).0 & mask, writes.get(at).1);
        }
        for at in 0..BATCH {
            (places[at], [digits[0][at], digits[1][at]]) = digits_of(words[at]);
            places[at] = if f64::from_bits(words[at]).is_finite() { places[at] } else { DIGITS };
        }
        let mut indices = [[0; 2]; BATCH];
        for at in 0..count {
            indices[at] =
                [self.starts[places[at]] + 2 * slots[at], self.starts[places[at] + 1] + 2 * slots[at]];
            indices[at].iter().for_each(|&index| prefetch(memory.as_ptr(), index));
            mark(touched, slots[at]);
        }
        let mut left = 0;
        for (at, &[lower, upper]) in indices[..count].iter().enumerate() {
            if let (Some(a), Some(b)) = (memory.get(lower), memory.get(upper))
                && let (Some(a), Some(b)) = (a.checked_add(digits[0][at]), b.checked_add(digits[1][at]))
            {
                (memory[lower], memory[upper]) = (a, b);
            } else {
                left |= 1 << at;
            }
        }
        left
    }

    /// Adds a term that is not special, unless it needs a plane too many. Says whether it did.
    pub fn add(&mut self, slot: usize, word: u64) -> bool {
        let (place, digits) = digits_of(word);
        let needed =
            [(place, digits[0]), (place + 1, digits[1])].into_iter().filter(|&(_, digit)| digit != 0);
        let fits = needed.clone().all(|(place, digit)| self.make_room(slot, place, digit));
        if fits {
            needed.for_each(|(place, digit)| self.memory[self.starts[place] + 2 * slot] += digit);
        }
        fits
    }

    /// Sees to it that `digit` can be added at `place`, by a new plane or by a carry. The sum stays the same.
    fn make_room(&mut self, slot: usize, place: usize, digit: i64) -> bool {
        if self.starts[place] == ABSENT {
            if self.planes == self.most_planes || place == DIGITS {
                return false;
            }
            let others = if self.planes == 0 { place..place } else { self.places.clone() };
            self.places = others.start.min(place)..others.end.max(place + 1);
            self.starts[place] = self.planes / 2 * 2 * self.slots + self.planes % 2;
            self.planes += 1;
            self.resident_planes = self.resident_planes.max(self.planes.next_multiple_of(2));
        }
        let at = self.starts[place] + 2 * slot;
        if self.memory[at].checked_add(digit).is_none() {
            let carry = self.memory[at] >> DIGIT_BITS;
            if !self.make_room(slot, place + 1, carry) {
                return false;
            }
            self.memory[self.starts[place + 1] + 2 * slot] += carry;
            self.memory[at] &= DIGIT_MASK;
        }
        true
    }

    /// Adds a slot's sum to `wide`.
    #[inline(always)]
    pub fn gather(&self, slot: usize, wide: &mut Wide) {
        if self.planes > 0 {
            let digit = |start: &usize| self.memory.get(start + 2 * slot).copied().unwrap_or(0);
            wide.add_digits(self.places.clone(), self.starts[self.places.clone()].iter().map(digit));
        }
    }

    /// Clears the `nth` 64 slots, and returns the words of their sums, rounded once.
    #[inline(always)]
    pub fn take_rounded(&mut self, nth: usize, ty: Type) -> [u64; 64] {
        let mut rounding = Rounding::<64>::from(self.places.start);
        for start in &self.starts[self.places.clone()] {
            let pairs =
                self.memory.as_chunks::<2>().0.get(start / 2 + 64 * nth..).and_then(<[_]>::first_chunk::<64>);
            let mut digits = [0; 64];
            for (digit, pair) in digits.iter_mut().zip(pairs.unwrap_or(&[[0; 2]; 64])) {
                *digit = if start % 2 == 0 { pair[0] } else { pair[1] };
            }
            rounding.push(&digits);
        }
        self.clear_range(64 * nth, 64);
        rounding.words(ty)
    }

    /// Clears the limbs or digits of `count` slots.
    #[inline(always)]
    fn clear_range(&mut self, first: usize, count: usize) {
        for pair in 0..self.planes.div_ceil(2).max(1) {
            self.memory[2 * (pair * self.slots + first)..][..2 * count].fill(0);
        }
    }

    #[inline(always)]
    pub fn clear(&mut self, slot: usize) {
        self.clear_range(slot, 1);
    }

    pub fn clear_all(&mut self) {
        self.clear_range(0, self.slots);
    }
}
