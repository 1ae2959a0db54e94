//! A fixed-point sum for every slot of a tile, with only the digits that its terms have needed.
//!
//! A *plane* holds one digit of all slots, uncarried. Planes are handed out as terms ask for them, so a new
//! exponent moves nothing, and one stray value costs two planes however far away it lies.

use super::wide::{DIGIT_BITS, DIGIT_MASK, DIGITS, Rounding, Wide, digits_of};
use crate::combine::table::NoMemory;
use crate::combine::touched::mark;
use crate::combine::writes::Writes;
use coscatter_base::Type;
use coscatter_os::cpu::prefetch;
use coscatter_os::memory::Mapping;
use std::ops::Range;

pub(super) const BATCH: usize = 64;

/// The start of a plane that does not exist. It lies beyond any memory, so a bounds check finds it.
const ABSENT: usize = usize::MAX / 2;

pub(super) struct Limbs {
    slots: usize,
    most_planes: usize,
    /// Address space for `most_planes`, once any is needed. Only `resident_planes` have ever been written.
    memory: Mapping<i64>,
    resident_planes: usize,
    planes: usize,
    /// Where each digit's plane starts in `memory`.
    starts: [usize; DIGITS + 2],
    /// From the lowest digit that has a plane to the highest.
    places: Range<usize>,
}

impl Limbs {
    pub fn new(slots: usize, most_planes: usize) -> Limbs {
        let (memory, most_planes) = (Mapping::default(), most_planes.min(DIGITS));
        Limbs { slots, most_planes, memory, resident_planes: 0, planes: 0, starts: [ABSENT; _], places: 0..0 }
    }

    pub fn bytes(&self) -> usize {
        self.resident_planes * self.slots * size_of::<i64>()
    }

    /// Gets ready for terms. Says no if there may not be more planes than a pair has doubles.
    pub fn open(&mut self) -> Result<bool, NoMemory> {
        let len = self.most_planes * self.slots;
        if self.most_planes > 2 && self.memory.is_empty() {
            self.memory = Mapping::zeroed(len).ok_or(NoMemory(len * size_of::<i64>()))?;
        }
        Ok(!self.memory.is_empty())
    }

    /// Frees the planes for other digits. All slots must be zero.
    pub fn close(&mut self) {
        (self.planes, self.starts, self.places) = (0, [ABSENT; _], 0..0);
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
            indices[at] = [self.starts[places[at]] + slots[at], self.starts[places[at] + 1] + slots[at]];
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
            needed.for_each(|(place, digit)| self.memory[self.starts[place] + slot] += digit);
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
            self.starts[place] = self.planes * self.slots;
            self.planes += 1;
            self.resident_planes = self.resident_planes.max(self.planes);
        }
        let at = self.starts[place] + slot;
        if self.memory[at].checked_add(digit).is_none() {
            let carry = self.memory[at] >> DIGIT_BITS;
            if !self.make_room(slot, place + 1, carry) {
                return false;
            }
            self.memory[self.starts[place + 1] + slot] += carry;
            self.memory[at] &= DIGIT_MASK;
        }
        true
    }

    /// Adds a slot's sum to `wide`.
    #[inline(always)]
    pub fn gather(&self, slot: usize, wide: &mut Wide) {
        if self.planes > 0 {
            let digit = |start: &usize| self.memory.get(start + slot).copied().unwrap_or(0);
            wide.add_digits(self.places.clone(), self.starts[self.places.clone()].iter().map(digit));
        }
    }

    /// Clears the `nth` 64 slots, and returns the words of their sums, rounded once.
    #[inline(always)]
    pub fn take_rounded(&mut self, nth: usize, ty: Type) -> [u64; 64] {
        let mut rounding = Rounding::<64>::from(self.places.start);
        for start in &self.starts[self.places.clone()] {
            let digits = self.memory.get_mut(start + 64 * nth..).and_then(<[i64]>::first_chunk_mut);
            rounding.push(&digits.map_or([0; 64], |digits| std::mem::replace(digits, [0; 64])));
        }
        rounding.words(ty)
    }

    #[inline(always)]
    pub fn clear(&mut self, slot: usize) {
        (0..self.planes).for_each(|plane| self.memory[plane * self.slots + slot] = 0);
    }
}
