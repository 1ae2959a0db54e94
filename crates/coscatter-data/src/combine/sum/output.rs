//! How sums leave their table: drained as a main word and remainders, or rounded.
//!
//! Most are only limbs, and leave in bulk. One with listed terms is first gathered in a `Wide`, unless it is a single term.

use super::limbs::{self, Limbs};
use super::{ExactSum, Listed};
use crate::combine::element::{Element, NAN_WORD};
use crate::combine::run::Run;
use crate::combine::table::Dense;
use crate::combine::touched::{ones, signs};
use bytemuck::cast_slice_mut;
use coscatter_base::Type;
use coscatter_os::cpu::at_full_speed;
use std::mem::take;
use std::ops::Range;

impl ExactSum {
    pub(super) fn drain_lowest(&mut self, max_entries: usize, run: &mut Run) -> bool {
        self.mark_all();
        self.touched.take(max_entries, &mut run.slots);
        self.sort_list();
        at_full_speed(
            #[inline(always)]
            || {
                while let Some(&slot) = run.slots.get(run.words.len()) {
                    let has_drained = self.has_limbs() && self.drain_limbs(max_entries, run);
                    if !has_drained && !self.drain_one(slot, max_entries, run) {
                        break;
                    }
                }
            },
        );
        self.touched.put_back(&run.slots[run.words.len()..]);
        run.slots.truncate(run.words.len());
        if self.planes.is_open() {
            self.planes.clear_lowest(&run.slots);
        }
        let is_empty = self.touched.is_empty();
        if is_empty {
            debug_assert!(self.list.is_empty(), "a listed term belongs to no touched slot");
            self.reset();
        }
        is_empty
    }

    /// Moves a batch of the run's next sums into it, up to the first that is more than its limbs. Says whether there were any.
    ///
    /// The main word of an `f32` sum is as short as an `f32`, or one long sum would lengthen its whole column.
    #[inline(always)]
    fn drain_limbs(&mut self, max_entries: usize, run: &mut Run) -> bool {
        let room = (max_entries - run.words.len() - run.extra_words.len()) / 3;
        let mut slots = &run.slots[run.words.len()..];
        slots = &slots[..slots.len().min(room).min(64)];
        let listed = self.list.last().map_or(u32::MAX, |term| term.slot);
        if slots.last() >= Some(&listed) || !self.infinities.is_empty() {
            let is_plain = |&&slot: &&u32| slot < listed && self.infinity(slot as usize).is_none();
            slots = &slots[..slots.iter().take_while(is_plain).count()];
        }
        if slots.is_empty() {
            return false;
        }
        let (scale, table, mut gathered) = (self.scale(), self.planes.limbs(), [Limbs::default(); 64]);
        gathered.iter_mut().zip(slots).for_each(|(limbs, &slot)| *limbs = take(&mut table[slot as usize]));
        let cut_bits = if self.ty == Type::F32 { f64::MANTISSA_DIGITS - f32::MANTISSA_DIGITS } else { 0 };
        let (main_mask, mut sums, mut losts, mut flags) =
            (u64::MAX << cut_bits, [0.0; 64], [0.0; 64], [0; 64]);
        for (at, ((&limbs, sum), lost)) in
            gathered[..slots.len()].iter().zip(&mut sums).zip(&mut losts).enumerate()
        {
            (*sum, *lost) = scale.nearest(limbs);
            flags[at] = u64::from((*lost != 0.0) | (sum.to_bits() & !main_mask != 0)).wrapping_neg();
        }
        let with_extras = signs(&flags);
        run.words.extend(sums[..slots.len()].iter().map(|sum| sum.to_bits() & main_mask));
        if self.ty == Type::F32 {
            for at in ones(with_extras) {
                let cut = sums[at] - f64::from_bits(sums[at].to_bits() & main_mask);
                for extra in [cut, losts[at]].into_iter().filter(|&extra| extra != 0.0) {
                    run.extra_slots.push(slots[at]);
                    run.extra_words.push(extra.to_bits());
                }
            }
        } else {
            let places = || {
                let mut rest = with_extras;
                (0..with_extras.count_ones())
                    .map(move |_| (rest.trailing_zeros() as usize, rest &= rest - 1).0)
            };
            run.extra_slots.extend(places().map(|at| slots[at]));
            run.extra_words.extend(places().map(|at| losts[at].to_bits()));
        }
        true
    }

    /// Moves any sum into the run, unless that would pass `max_entries`. Says whether it did.
    #[inline(always)]
    fn drain_one(&mut self, slot: u32, max_entries: usize, run: &mut Run) -> bool {
        let (mains, extras, place) = (run.words.len(), run.extra_words.len(), slot as usize);
        let mut give =
            |word| if run.words.len() == mains { run.words.push(word) } else { run.extra_words.push(word) };
        let others = self.list.iter().rposition(|term| term.slot != slot).map_or(0, |last| last + 1);
        if let Some(word) = self.infinity(place).or(self.single(others..self.list.len())) {
            give(word);
        } else if self.ty == Type::F64 && !self.planes.is_open() && others == self.list.len() {
            // As in bulk, so that a sum has the same words wherever its run is cut.
            let (sum, lost) = self.scale().nearest(self.planes.limbs()[place]);
            give(sum.to_bits());
            (lost != 0.0).then(|| give(lost.to_bits()));
        } else {
            self.gather(place, others..self.list.len());
            let main_bits = if self.ty == Type::F32 { f32::MANTISSA_DIGITS } else { f64::MANTISSA_DIGITS };
            self.wide.split(main_bits as usize, give);
        }
        let fits = run.words.len() + run.extra_words.len() <= max_entries;
        if fits {
            run.extra_slots.resize(run.extra_words.len(), slot);
            if self.has_limbs() {
                self.planes.limbs()[place] = Limbs::default();
            }
            self.list.truncate(others);
            self.infinities
                .get_mut(place / 64)
                .into_iter()
                .flatten()
                .for_each(|bits| *bits &= !(1 << (place % 64)));
        } else {
            run.words.truncate(mains);
            run.extra_words.truncate(extras);
        }
        fits
    }

    /// The word of a slot that has had an infinity or a NaN. That is its sum, whatever its finite terms.
    #[inline(always)]
    fn infinity(&self, slot: usize) -> Option<u64> {
        match self.infinities.get(slot / 64)?.map(|bits| bits >> (slot % 64) & 1 == 1) {
            [false, false] => None,
            [true, false] => Some(f64::INFINITY.to_bits()),
            [false, true] => Some(f64::NEG_INFINITY.to_bits()),
            [true, true] => Some(NAN_WORD),
        }
    }

    /// Adds to `wide` a slot's limbs or digits, and its terms in the list.
    #[inline(always)]
    fn gather(&mut self, slot: usize, listed: Range<usize>) {
        if self.planes.is_open() {
            self.planes.load(slot, &mut self.wide);
        } else if !self.is_listed {
            self.scale()
                .parts(self.planes.limbs()[slot])
                .iter()
                .for_each(|part| self.wide.add(part.to_bits()));
        }
        self.list[listed].iter().for_each(|term| self.wide.add(term.word));
    }

    /// Sorts the list from the highest slot down, so that the next to leave is the last. Limbs that are not in use make room for a radix sort.
    fn sort_list(&mut self) {
        let (count, bits) = (self.list.len(), self.planes.slots().ilog2());
        if !self.is_listed || count < 256 || self.list.is_sorted_by_key(|term| !term.slot) {
            return self.list.sort_unstable_by_key(|term| !term.slot);
        }
        let room = &mut cast_slice_mut::<_, u8>(self.planes.limbs())[..count * size_of::<Listed>()];
        let (mut from, mut to) = (&mut self.list[..], cast_slice_mut(room));
        for shift in (0..bits.next_multiple_of(16)).step_by(8) {
            let (mut next, digit) = ([0; 256], |term: &Listed| usize::from((!term.slot >> shift) as u8));
            from.iter().for_each(|term| next[digit(term)] += 1);
            next.iter_mut().fold(0, |start, next| start + std::mem::replace(next, start));
            for term in &*from {
                to[next[digit(term)]] = *term;
                next[digit(term)] += 1;
            }
            std::mem::swap(&mut from, &mut to);
        }
        room.fill(0);
    }

    /// The word of a slot whose `listed` terms are all that it has, and are one value of the type.
    #[inline(always)]
    fn single(&self, listed: Range<usize>) -> Option<u64> {
        let [Listed { word, .. }] = self.list[listed] else { return None };
        // A sum of zeros has no sign.
        let sum = f64::from_bits(word) + 0.0;
        let is_value = sum.is_finite() && (self.ty != Type::F32 || f64::from(sum as f32) == sum);
        (self.is_listed && is_value).then_some(sum.to_bits())
    }

    /// Replaces the listed terms of each slot with the final word of that slot.
    fn round_listed(&mut self) {
        self.sort_list();
        let (mut first, mut count) = (0, 0);
        while let Some(&Listed { slot, .. }) = self.list.get(first) {
            let end = first + self.list[first..].iter().take_while(|term| term.slot == slot).count();
            let word = self.single(first..end).unwrap_or_else(|| {
                self.gather(slot as usize, first..end);
                self.wide.round(self.ty)
            });
            self.list[count] = Listed { slot, word };
            (first, count) = (end, count + 1);
        }
        self.list.truncate(count);
    }

    /// After [`round_listed`](Self::round_listed) and the bulk, gives `set` the final words that the bulk has wrong, and empties the table.
    fn correct(&mut self, mut set: impl FnMut(usize, u64)) {
        self.list.iter().for_each(|term| set(term.slot as usize, term.word));
        for (nth, [positive, negative]) in self.infinities.iter().enumerate() {
            for slot in ones(positive | negative).map(|bit| 64 * nth + bit) {
                self.infinity(slot).inspect(|&word| set(slot, word));
            }
        }
        self.reset();
    }

    pub(super) fn finish_touched(&mut self, run: &mut Run) {
        self.mark_all();
        self.round_listed();
        self.touched.take(usize::MAX, &mut run.slots);
        if self.is_listed && self.infinities.is_empty() {
            run.words.extend(self.list.iter().rev().map(|term| term.word));
            return self.reset();
        }
        run.words.resize(run.slots.len(), 0);
        let (ty, scale, planes, wide) = (self.ty, self.scale(), &mut self.planes, &mut self.wide);
        let (slots, words) = (&run.slots[..], &mut run.words[..]);
        at_full_speed(
            #[inline(always)]
            move || {
                if planes.is_open() {
                    for (words, slots) in words.chunks_mut(64).zip(slots.chunks(64)) {
                        planes.round(slots, ty, wide, words);
                    }
                    return planes.clear_lowest(slots);
                }
                let (table, mut gathered) = (planes.limbs(), [Limbs::default(); 64]);
                for (words, slots) in words.chunks_mut(64).zip(slots.chunks(64)) {
                    for (limbs, &slot) in gathered.iter_mut().zip(slots) {
                        *limbs = take(&mut table[slot as usize]);
                    }
                    for (word, &limbs) in words.iter_mut().zip(&gathered) {
                        *word = scale.round(limbs, ty);
                    }
                }
            },
        );
        self.correct(|slot, word| run.words[run.slots.partition_point(|&other| other < slot as u32)] = word);
    }

    #[inline(always)]
    pub(super) fn finish_all<T: Element>(&mut self, out: &mut Dense<T>) {
        self.round_listed();
        let scale = self.scale();
        if self.planes.is_open() {
            let (mut slots, mut rounded) = ([0; 64], [0; 64]);
            for (nth, &touched) in self.touched.words().iter().enumerate() {
                let (slots, mut words) = (&mut slots[..touched.count_ones() as usize], [0; 64]);
                slots.iter_mut().zip(ones(touched)).for_each(|(slot, at)| *slot = (64 * nth + at) as u32);
                self.planes.round(slots, T::TYPE, &mut self.wide, &mut rounded);
                slots.iter().zip(&rounded).for_each(|(&slot, &word)| words[slot as usize % 64] = word);
                out.set(nth, touched, &mut words, |word| word);
                self.planes.clear(64 * nth..64 * (nth + 1));
            }
        } else {
            for (nth, sums) in self.planes.limbs().as_chunks_mut().0.iter_mut().enumerate() {
                out.set(
                    nth,
                    limbs::touched(sums) | self.touched.words()[nth],
                    sums,
                    #[inline(always)]
                    |limbs| scale.round(limbs, T::TYPE),
                );
            }
        }
        self.touched.words().fill(0);
        self.correct(|slot, word| {
            out.values.get_mut(slot).into_iter().for_each(|value| *value = T::from_word(word))
        });
    }
}
