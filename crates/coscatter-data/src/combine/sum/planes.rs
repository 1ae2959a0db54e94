//! A fixed-point sum for every slot of a table, with only the digits that its terms have needed.
//!
//! A *plane* is one digit of all slots, uncarried. A slot's digits lie side by side, so that a term touches one cache line.
//! They move when a term lies beyond them, which is rare: the next tile begins with the planes of the last.

use super::limbs::Limbs;
use super::wide::{DIGIT_BITS, DIGIT_MASK, DIGITS, Wide, digits_of, digits_of_normal, round_if_clear};
use crate::combine::element::NAN_WORD;
use crate::combine::table::{NoMemory, table};
use crate::combine::touched::mark;
use crate::combine::writes::{Write, Writes};
use coscatter_base::Type;
use coscatter_os::cpu::prefetch;
use coscatter_os::memory::{Buffer, Mapping};
use std::ops::Range;

pub(super) const BATCH: usize = 128;
/// How many writes ahead their digits are fetched.
const AHEAD: usize = 32;

pub(super) struct Planes {
    slots: usize,
    most_planes: usize,
    /// No new plane lies beyond these places.
    pub allowed: Range<usize>,
    /// Room for two planes, and address space for `most_planes` once they have been open.
    memory: Buffer<i64>,
    is_open: bool,
    /// The places of the digits that a slot has in memory. They never become fewer.
    held: Range<usize>,
    /// Those among them that terms have needed. The others are zero.
    used: Range<usize>,
}

impl Planes {
    pub fn new(slots: usize, most_planes: usize) -> Result<Planes, NoMemory> {
        let (memory, most_planes) = (table(2 * slots)?, most_planes.min(DIGITS));
        Ok(Planes { slots, most_planes, allowed: 0..DIGITS, memory, is_open: false, held: 0..2, used: 0..0 })
    }

    pub fn slots(&self) -> usize {
        self.slots
    }

    pub fn bytes(&self) -> usize {
        self.held.len() * self.slots * size_of::<i64>()
    }

    /// The start of their memory, which limbs use while they are closed.
    #[inline(always)]
    pub fn limbs(&mut self) -> &mut [Limbs] {
        &mut self.memory.as_chunks_mut().0[..self.slots]
    }

    pub fn limb_words(&self) -> &[u64] {
        bytemuck::cast_slice(&self.memory[..2 * self.slots])
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// Whether they are closed, and may be more than a slot has limbs.
    pub fn can_open(&self) -> bool {
        !self.is_open && self.most_planes > 2
    }

    /// Before they open, says that a term will come. Adding it will then move nothing.
    pub fn expect(&mut self, word: u64) {
        nonzero_digits(word).for_each(|(place, _)| _ = self.need(place));
    }

    /// Gets ready for terms. The limbs of a slot, and of all above it, must be taken out before it gets one.
    pub fn open(&mut self) -> Result<(), NoMemory> {
        let len = self.most_planes * self.slots;
        if self.memory.len() < len {
            let mut memory = Mapping::zeroed(len).ok_or(NoMemory(len * size_of::<i64>()))?;
            memory[..self.memory.len()].copy_from_slice(&self.memory);
            self.memory = Buffer::Mapped(memory);
        }
        (self.held, self.is_open) = (self.to_hold(), true);
        Ok(())
    }

    /// Gives the memory back to the limbs. All slots must be zero.
    pub fn close(&mut self) {
        (self.used, self.is_open) = (0..0, false);
    }

    /// The places that are nearest to those held, and include those used.
    fn to_hold(&self) -> Range<usize> {
        let len = self.held.len().max(self.used.len());
        let start = self.held.start.clamp(self.used.end.saturating_sub(len), self.used.start);
        start..start + len
    }

    /// Sees to it that there is a plane at `place`, unless they would be too many. Says whether there is.
    fn need(&mut self, place: usize) -> bool {
        let before = if self.used.is_empty() { place..place } else { self.used.clone() };
        let used = before.start.min(place)..before.end.max(place + 1);
        if used.len() > self.most_planes || !(self.allowed.contains(&place) || used == before) {
            return false;
        }
        self.used = used;
        if self.is_open && !self.held.contains(&place) {
            let (old, new, mut digits) = (self.held.clone(), self.to_hold(), [0; 2 * DIGITS]);
            for slot in (0..self.slots).rev() {
                digits[old.clone()].copy_from_slice(&self.memory[slot * old.len()..][..old.len()]);
                self.memory[slot * new.len()..][..new.len()].copy_from_slice(&digits[new.clone()]);
            }
            self.held = new;
        }
        true
    }

    /// Adds and marks up to [`BATCH`] writes. It leaves some in `left`, for [`add`](Self::add).
    ///
    /// The planes outgrow the second-level cache, so all places are found before any is added to.
    #[inline(always)]
    pub fn add_batch(&mut self, writes: impl Writes, touched: &mut [u64], left: &mut Vec<Write>) {
        let (count, mask, memory) = (writes.len().min(BATCH), self.slots - 1, &mut self.memory[..]);
        let (stride, first, used) = (self.held.len(), self.held.start, self.used.clone());
        let (mut indices, mut digits) = ([0; BATCH + AHEAD], [[0; BATCH]; 2]);
        let touched = &mut touched[..=mask / 64];
        for at in 0..count {
            let (slot, word) = writes.get(at);
            (indices[at], digits[0][at]) = ((slot & mask) * stride, word as i64);
            mark(touched, slot & mask);
        }
        for at in 0..count {
            let (place, [lower, upper]) = digits_of_normal(digits[0][at] as u64);
            let (term, zero) = (f64::from_bits(digits[0][at] as u64), (used.start, 0, 0));
            let (place, lower, upper) = if term == 0.0 { zero } else { (place, lower, upper) };
            let fits = (place as i64 >= used.start as i64) & (place as i64 + 1 < used.end as i64);
            let fits = fits & term.is_finite() & ((term.abs() >= f64::MIN_POSITIVE) | (term == 0.0));
            // An index beyond the memory, which the bounds check finds.
            indices[at] = if fits { indices[at] + place - first } else { memory.len() };
            (digits[0][at], digits[1][at]) = (lower, upper);
        }
        indices[..AHEAD].iter().for_each(|&index| prefetch(memory.as_ptr(), index));
        for (at, &index) in indices[..count].iter().enumerate() {
            prefetch(memory.as_ptr(), indices[at + AHEAD]);
            prefetch(memory.as_ptr(), indices[at + AHEAD] + 1);
            writes.fetch(2 * BATCH + at);
            if let Some([lower, upper]) = memory.get_mut(index..index + 2)
                && let (Some(a), Some(b)) =
                    (lower.checked_add(digits[0][at]), upper.checked_add(digits[1][at]))
            {
                (*lower, *upper) = (a, b);
            } else {
                left.push(writes.get(at));
            }
        }
    }

    /// Adds a term that is not special, unless it needs a plane too many. Says whether it did.
    pub fn add(&mut self, slot: usize, word: u64) -> bool {
        let fits = nonzero_digits(word).all(|(place, digit)| self.make_room(slot, place, digit));
        if fits {
            nonzero_digits(word).for_each(|(place, digit)| *self.digit(slot, place) += digit);
        }
        fits
    }

    fn digit(&mut self, slot: usize, place: usize) -> &mut i64 {
        &mut self.memory[slot * self.held.len() + place - self.held.start]
    }

    /// Sees to it that `digit` can be added at `place`, by a new plane or by a carry. The sum stays the same.
    fn make_room(&mut self, slot: usize, place: usize, digit: i64) -> bool {
        if !self.need(place) {
            return false;
        }
        let old = *self.digit(slot, place);
        if old.checked_add(digit).is_none() {
            if !self.make_room(slot, place + 1, old >> DIGIT_BITS) {
                return false;
            }
            *self.digit(slot, place + 1) += old >> DIGIT_BITS;
            *self.digit(slot, place) = old & DIGIT_MASK;
        }
        true
    }

    #[inline(always)]
    fn digits(&self, slot: usize) -> &[i64] {
        &self.memory[self.start(slot) + self.used.start - self.held.start..][..self.used.len()]
    }

    /// Gives a slot's sum to `wide`, which is zero.
    #[inline(always)]
    pub fn load(&self, slot: usize, wide: &mut Wide) {
        wide.load(self.used.start, self.digits(slot));
    }

    /// The `words` of up to 64 slots' sums, each rounded once to the nearest value of `ty`. `wide` is scratch.
    ///
    /// Finding their highest digits has a loop of its own, so that the rounding vectorises.
    #[inline(always)]
    pub fn round(&self, slots: &[u32], ty: Type, wide: &mut Wide, words: &mut [u64]) {
        let (mut tops, mut highest, count) = ([0; 64], [[0; 64]; 3], slots.len().min(64));
        for at in 0..count {
            let digits = self.digits(slots[at] as usize);
            let nonzero = digits.iter().rfold(0u64, |bits, &digit| 2 * bits + u64::from(digit != 0));
            let Some(top) = nonzero.checked_ilog2().map(|top| top as usize) else { continue };
            for (below, highest) in highest.iter_mut().enumerate() {
                highest[at] = digits[top.saturating_sub(below)] & -i64::from(top >= below);
            }
            tops[at] = (self.used.start + top) as u64;
        }
        let mut is_doubtful = false;
        for (at, word) in words[..count].iter_mut().enumerate() {
            *word = round_if_clear(tops[at], [highest[0][at], highest[1][at], highest[2][at]], ty);
            is_doubtful |= *word == NAN_WORD;
        }
        for (word, &slot) in
            words.iter_mut().zip(slots).take_while(|_| is_doubtful).filter(|it| *it.0 == NAN_WORD)
        {
            self.load(slot as usize, wide);
            *word = wide.round(ty);
        }
    }

    /// Where a slot's limbs or digits start.
    #[inline(always)]
    fn start(&self, slot: usize) -> usize {
        slot * if self.is_open { self.held.len() } else { 2 }
    }

    /// Clears the lowest touched slots. Doing so as each is read would stall the loads of the next.
    pub fn clear_lowest(&mut self, slots: &[u32]) {
        for near in slots.chunk_by(|a, b| b - a <= 8) {
            self.clear(near[0] as usize..near[near.len() - 1] as usize + 1);
        }
    }

    /// Clears the limbs or digits of some slots.
    #[inline(always)]
    pub fn clear(&mut self, slots: Range<usize>) {
        let range = self.start(slots.start)..self.start(slots.end);
        self.memory[range].fill(0);
    }
}

/// A term's digits with their places. A remainder's lower digit may lie below those of all the caller's terms, but then it is zero.
fn nonzero_digits(word: u64) -> impl Iterator<Item = (usize, i64)> {
    let (place, digits) = digits_of(word);
    (place..).zip(digits).filter(|&(_, digit)| digit != 0)
}
