//! Exact float sums. journal/exact-sums.md says why they are kept this way.
//!
//! A slot is two integer `limbs`, under a scale that the table takes from its first terms. The few terms that do not fit
//! are listed. If many do not, all are while the list has room. Then the table turns into `planes` of digits, in the same memory and more, until it is emptied.
//!
//! A table may be *pinned* to a scale that suits all the usual values of a round. It then takes their sums into its limbs too, and
//! turns into planes only once its list is as large as those. So its memory follows the rare terms alone.
//!
//! Invariant: a slot's sum is exactly its limbs or digits, plus its terms in the list, plus its infinities.

pub(super) mod limbs;
mod output;
mod planes;
mod wide;
#[cfg(target_arch = "x86_64")]
pub(super) mod x86;

use super::element::Element;
use super::run::Run;
use super::table::{Dense, NoMemory, Table, zeroed};
use super::touched::{Touched, count_ones, mark, ones};
use super::writes::{Writes, slot_mask};
use coscatter_base::Type;
use coscatter_os::Allowance;
use coscatter_os::cpu::{Simd, at_full_speed};
use limbs::{Scale, ZERO_TERM};
use planes::Planes;
use std::ops::Range;
use wide::{DIGIT_BITS, DIGITS, Wide, is_special};

/// Until there is a write for so many slots, each is marked in the bitmap. With more, a scan of all limbs is cheaper.
const SLOTS_A_MARKED_WRITE: usize = 8;
/// The list has room for a term for so many slots.
const SLOTS_A_LISTED_TERM: usize = 4;
/// Once one term in so many is listed, planes are cheaper than sorting the list.
const WIDENING_RATIO: usize = 32;
/// A slot's share of the list, and its bits in five bitmaps, rounded up.
pub(super) const BASE_SLOT_BYTES: usize = size_of::<Listed>() / SLOTS_A_LISTED_TERM + 1;
/// The most that a slot takes, and the most words that it is drained as.
pub const WIDEST_SLOT_BYTES: usize = BASE_SLOT_BYTES + DIGITS * size_of::<i64>();
pub const MOST_WORDS: usize = wide::MOST_WORDS;
/// What a listed term takes, in a list that grows by half.
pub const LISTED_WORD_BYTES: usize = size_of::<Listed>() / 2 * 3;

pub(super) fn slot_bytes(span_bits: u32) -> usize {
    BASE_SLOT_BYTES + planes_for(span_bits) * size_of::<i64>()
}

fn planes_for(span_bits: u32) -> usize {
    // The span may start anywhere in a digit, and one more digit takes the carries.
    ((span_bits as usize + DIGIT_BITS - 1).div_ceil(DIGIT_BITS) + 1).clamp(2, DIGITS)
}

/// The word of the sum of the doubles with these bits, rounded once to `ty`.
#[cold]
pub(super) fn sum_of(ty: Type, terms: &mut dyn Iterator<Item = u64>) -> u64 {
    let (mut finite, mut others) = (Wide::ZERO, 0.0);
    for term in terms.map(f64::from_bits) {
        if term.is_finite() { finite.add(term.to_bits()) } else { others += term }
    }
    if others == 0.0 { finite.round(ty) } else { others.to_word() }
}

/// A finite term that is in neither limbs nor planes.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, packed)]
struct Listed {
    slot: u32,
    word: u64,
}

/// The table of `f32` and `f64` sums.
pub(super) struct ExactSum {
    ty: Type,
    /// None until a term needs one.
    scale: Option<Scale>,
    is_pinned: bool,
    /// While they are closed, their memory holds the limbs.
    planes: Planes,
    list: Vec<Listed>,
    /// Whether it has all finite terms, and the limbs are zero.
    is_listed: bool,
    /// Whether its terms are known to repeat their slots, so that few in such a list would be their own sum.
    pub(super) has_repeats: bool,
    /// How many writes it has had, at least.
    writes: usize,
    touched: Touched,
    /// Whether `touched` is complete. Only with limbs it may not be.
    is_marked: bool,
    /// For each 64 slots, those that have had +∞ and those that have had -∞. A NaN is both. Empty until one comes.
    infinities: Vec<[u64; 2]>,
    /// Scratch, for one slot at a time.
    wide: Wide,
}

impl ExactSum {
    pub fn new(ty: Type, slots: usize, most_slot_bytes: usize) -> Result<ExactSum, NoMemory> {
        let mut list = Vec::new();
        reserve(&mut list, slots / SLOTS_A_LISTED_TERM)?;
        Ok(ExactSum {
            ty,
            scale: None,
            is_pinned: false,
            planes: Planes::new(slots, most_slot_bytes.saturating_sub(BASE_SLOT_BYTES) / size_of::<i64>())?,
            list,
            is_listed: false,
            has_repeats: false,
            writes: 0,
            touched: Touched::new(slots)?,
            is_marked: true,
            infinities: Vec::new(),
            wide: Wide::ZERO,
        })
    }

    /// Makes room in a slot whose limbs are full. A sum that has outgrown them is set aside.
    fn carry(&mut self, slot: usize) -> Result<(), NoMemory> {
        match self.planes.is_open() || !limbs::is_full(self.planes.limbs()[slot][1]) {
            true => Ok(()),
            false => self.carry_now(slot),
        }
    }

    fn carry_now(&mut self, slot: usize) -> Result<(), NoMemory> {
        let (scale, sum) = (self.scale(), &mut self.planes.limbs()[slot]);
        if limbs::carry(sum) {
            for part in scale.parts(std::mem::replace(sum, ZERO_TERM)) {
                self.set_aside(slot, part.to_bits())?;
            }
        }
        Ok(())
    }

    /// Zeros are alike under any scale.
    fn scale(&self) -> Scale {
        self.scale.unwrap_or(Scale::UNIT)
    }

    /// Adds at least one write to the limbs, and stops after the first that does not fit them. Returns how many it added.
    fn add_to_limbs(&mut self, writes: impl Writes) -> Result<usize, NoMemory> {
        let (scale, sums) = (self.scale(), self.planes.limbs());
        let (mask, writes) =
            (slot_mask(sums), writes.split_at(writes.len().min(limbs::MOST_UNCHECKED_TERMS)).0);
        let touched = &mut self.touched.words()[..=mask / 64];
        let (mut count, mut lows) = match Simd::current() {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: the processor has the current set, and both include AVX2.
            Simd::Avx2 | Simd::Avx512 => unsafe {
                match self.is_marked {
                    true => x86::add_fours(sums, scale, writes, |slot| mark(touched, slot)),
                    false => x86::add_fours(sums, scale, writes, drop),
                }
            },
            _ => (0, 0),
        };
        let mut misfit = None;
        while count < writes.len() && misfit.is_none() {
            let (slot, word) = writes.get(count);
            let (term, fits) = scale.split(f64::from_bits(word));
            lows |= limbs::add(&mut sums[slot & mask], if fits { term } else { ZERO_TERM });
            mark(touched, slot & mask);
            (count, misfit) = (count + 1, (!fits).then_some((slot & mask, word)));
        }
        if limbs::is_full(lows) {
            (0..count).try_for_each(|at| self.carry(writes.get(at).0 & mask))?;
        }
        misfit.map_or(Ok(()), |(slot, word)| self.set_aside(slot, word)).map(|()| count)
    }

    /// Adds all the writes to the planes, and returns how many they are.
    fn add_to_planes(&mut self, writes: impl Writes) -> Result<usize, NoMemory> {
        at_full_speed(
            #[inline(always)]
            || {
                let (mut rest, mut left) = (writes, Vec::new());
                while rest.len() > 0 {
                    let (batch, later) = rest.split_at(rest.len().min(planes::BATCH));
                    self.planes.add_batch(batch, self.touched.words(), &mut left);
                    for (slot, word) in left.drain(..) {
                        self.set_aside(slot & (self.planes.slots() - 1), word)?;
                    }
                    rest = later;
                }
                Ok(writes.len())
            },
        )
    }

    /// Adds all the writes to the list, which has room for them. Most are their slot's only term, and so their own sum.
    fn add_to_list(&mut self, writes: impl Writes) -> Result<usize, NoMemory> {
        for (slot, word) in (0..writes.len()).map(|at| writes.get(at)) {
            let slot = slot & (self.planes.slots() - 1);
            mark(self.touched.words(), slot);
            match is_special(word) {
                true => self.set_aside(slot, word)?,
                false => self.list.push(Listed { slot: slot as u32, word }),
            }
        }
        Ok(writes.len())
    }

    fn has_limbs(&self) -> bool {
        !self.planes.is_open() && !self.is_listed
    }

    fn list_room(&self) -> usize {
        self.planes.slots() / SLOTS_A_LISTED_TERM
    }

    /// Adds any term, the slow way.
    fn set_aside(&mut self, slot: usize, word: u64) -> Result<(), NoMemory> {
        let slots = self.planes.slots();
        mark(self.touched.words(), slot);
        if is_special(word) {
            if self.infinities.is_empty() {
                self.infinities = zeroed(slots / 64)?;
            }
            let (term, [positive, negative]) = (f64::from_bits(word), &mut self.infinities[slot / 64]);
            *positive |= u64::from(term != f64::NEG_INFINITY) << (slot % 64);
            *negative |= u64::from(term != f64::INFINITY) << (slot % 64);
            return Ok(());
        }
        let is_pinned = self.is_pinned && self.has_limbs();
        if is_pinned && let Some(term) = self.scale().split_large(f64::from_bits(word)) {
            limbs::add(&mut self.planes.limbs()[slot], term);
            return self.carry_now(slot);
        }
        let most_listed = match is_pinned {
            true => slots * self.planes.allowed.len() * size_of::<i64>() / LISTED_WORD_BYTES,
            false => (self.writes / WIDENING_RATIO).clamp(16, self.list_room()),
        };
        if self.list.len() >= most_listed && self.planes.can_open() {
            self.widen()?;
        }
        if !self.planes.is_open() || !self.planes.add(slot, word) {
            // It outgrows its room only if the table may not have the planes that it needs.
            if self.list.len() == self.list.capacity() {
                let more = self.list.len() / 2;
                reserve(&mut self.list, more)?;
            }
            self.list.push(Listed { slot: slot as u32, word });
        }
        Ok(())
    }

    /// Moves the limbs into the list, if that has room for all writes so far. If not, moves both into planes.
    #[cold]
    fn widen(&mut self) -> Result<(), NoMemory> {
        self.mark_all();
        let (scale, groups) = (self.scale(), if self.is_listed { 0 } else { self.planes.slots() / 64 });
        let parts = |limbs| <[f64; 2]>::from(scale.nearest(limbs)).map(f64::to_bits);
        let listed = self.list.len() + 2 * count_ones(&self.touched.words()[..groups]);
        self.is_listed = !self.is_listed && !self.has_repeats && listed.max(self.writes) < self.list_room();
        for (nth, &touched) in self.touched.words()[..groups].iter().enumerate() {
            for slot in ones(touched).map(|bit| 64 * nth + bit) {
                if self.is_listed {
                    let words = parts(std::mem::take(&mut self.planes.limbs()[slot]));
                    let words = &words[..1 + usize::from(words[1] << 1 != 0)];
                    self.list.extend(words.iter().map(|&word| Listed { slot: slot as u32, word }));
                } else {
                    parts(self.planes.limbs()[slot]).into_iter().for_each(|word| self.planes.expect(word));
                }
            }
        }
        if self.is_listed {
            return Ok(());
        }
        self.list.iter().take(planes::BATCH).for_each(|term| self.planes.expect(term.word));
        self.planes.open()?;
        let (mut slots, mut words) = ([[0; 2]; 64], [[0; 2]; 64]);
        for nth in (0..groups).rev() {
            let touched = self.touched.words()[nth];
            for (at, slot) in ones(touched).map(|bit| 64 * nth + bit).enumerate() {
                (slots[at], words[at]) =
                    ([slot as u32; 2], parts(std::mem::take(&mut self.planes.limbs()[slot])));
            }
            let count = touched.count_ones() as usize;
            self.add_to_planes((slots[..count].as_flattened(), words[..count].as_flattened()))?;
        }
        for end in (1..=self.list.len()).rev().step_by(128) {
            let (slots, words, count) = (slots.as_flattened_mut(), words.as_flattened_mut(), end.min(128));
            for at in 0..count {
                Listed { slot: slots[at], word: words[at] } = self.list.swap_remove(end - 1 - at);
            }
            self.add_to_planes((&slots[..count], &words[..count]))?;
        }
        self.list.shrink_to(self.list_room());
        Ok(())
    }

    /// Completes `touched`.
    fn mark_all(&mut self) {
        if !std::mem::replace(&mut self.is_marked, true) {
            let all = self.planes.limbs().as_chunks().0.iter().zip(self.touched.words());
            at_full_speed(
                #[inline(always)]
                || {
                    for (sums, touched) in all {
                        *touched = limbs::touched(sums);
                    }
                },
            );
        }
    }

    /// Begins again, once every limb, digit and mark is zero.
    fn reset(&mut self) {
        self.planes.close();
        (self.is_listed, self.is_pinned, self.has_repeats) = (false, false, false);
        self.list.clear();
        self.list.shrink_to(self.list_room());
        (self.scale, self.writes, self.is_marked, self.infinities) = (None, 0, true, Vec::new());
    }

    pub(super) fn confine(&mut self, places: &Range<u32>) {
        let first = places.start as usize / DIGIT_BITS;
        self.planes.allowed = first..DIGITS.min(first + planes_for(places.end - places.start));
    }

    /// Whether it is pinned to `scale`, as it will be unless it has terms of another.
    pub(super) fn pin(&mut self, scale: Scale) -> bool {
        self.is_pinned |= self.scale.is_none() && self.has_limbs();
        self.is_pinned && *self.scale.get_or_insert(scale) == scale
    }

    /// Whether its slots are limbs of that scale, which it takes if it has none yet.
    pub(super) fn takes_scale(&mut self, scale: Scale) -> bool {
        self.has_limbs() && *self.scale.get_or_insert(scale) == scale
    }
}

fn reserve(list: &mut Vec<Listed>, more: usize) -> Result<(), NoMemory> {
    let reserved = Allowance::take_for(list, more).and_then(|()| list.try_reserve_exact(more).ok());
    reserved.ok_or(NoMemory(more * size_of::<Listed>()))
}

impl Table for ExactSum {
    fn add(&mut self, mut writes: impl Writes) -> Result<(), NoMemory> {
        writes.fetch_start();
        self.writes = self.writes.saturating_add(writes.len());
        self.is_marked &= !self.has_limbs() || self.writes <= self.planes.slots() / SLOTS_A_MARKED_WRITE;
        if self.scale.is_none() {
            // From all over, since the first of a sorted run may be the hottest cells.
            let spread = (0..writes.len()).step_by(writes.len() / limbs::SAMPLE + 1);
            self.scale = Scale::of(spread.chain(0..writes.len()).map(|at| writes.get(at).1));
        }
        while writes.len() > 0 {
            let count = if self.planes.is_open() {
                self.add_to_planes(writes)
            } else if self.is_listed && self.list.len() + writes.len() > self.list_room() {
                self.widen().map(|()| 0)
            } else if self.is_listed {
                self.add_to_list(writes)
            } else {
                self.add_to_limbs(writes)
            };
            writes = writes.split_at(count?).1;
        }
        Ok(())
    }

    fn states(&mut self) -> &mut [u64] {
        self.is_marked = false;
        bytemuck::cast_slice_mut(self.planes.limbs())
    }

    fn memory(&self) -> &[u64] {
        if self.has_limbs() { self.planes.limb_words() } else { &[] }
    }

    fn settle(&mut self, slot: usize) -> Result<(), NoMemory> {
        self.carry(slot)
    }

    /// Limbs show by themselves what is touched.
    fn mark_states(&mut self) {}

    fn drain(&mut self, max_entries: usize, run: &mut Run) -> bool {
        self.drain_lowest(max_entries.max(wide::MOST_WORDS), run)
    }

    fn finish(&mut self, run: &mut Run) {
        self.finish_touched(run);
    }

    #[inline(always)]
    fn finish_dense<T: Element>(&mut self, out: &mut Dense<T>) {
        self.finish_all(out);
    }

    fn clear(&mut self) {
        if self.writes > 0 || !self.is_marked {
            self.planes.clear(0..self.planes.slots());
            self.touched.words().fill(0);
        }
        self.reset();
    }

    fn bytes(&self) -> usize {
        let bitmaps = self.touched.bytes() + size_of_val(&self.infinities[..]);
        self.planes.bytes() + self.list.capacity() * size_of::<Listed>() + bitmaps
    }
}
