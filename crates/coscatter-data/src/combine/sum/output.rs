//! How sums leave their table: drained as a main word and remainders, or rounded.
//!
//! Most are a plain pair, and leave in bulk. One with limbs or leftovers is first gathered in a `Wide`.

use super::pair::{Pair, two_sum};
use super::{ExactSum, Stage};
use crate::combine::element::Element;
use crate::combine::run::Run;
use crate::combine::touched::ones;
use coscatter_base::Type;
use coscatter_os::cpu::at_full_speed;
use std::mem::take;

const BATCH: usize = 256;

impl ExactSum {
    /// Replaces `slots` with the lowest touched ones, and says where the first one's pair is if the pairs are ranked.
    fn take_slots(&mut self, limit: usize, slots: &mut Vec<u32>) -> Option<usize> {
        if let Stage::Ranked { first, end } = self.stage {
            slots.clear();
            slots.extend(self.ranked_slots[first..end].iter().take(limit).map(|&slot| u32::from(slot)));
            return Some(first);
        }
        self.mark_pairs();
        self.touched.take(limit, slots);
        None
    }

    pub(super) fn drain_lowest(&mut self, max_entries: usize, run: &mut Run) -> bool {
        if self.stage == Stage::Listed {
            self.rank();
        }
        let first = self.take_slots(max_entries, &mut run.slots);
        self.sort_list();
        at_full_speed(
            #[inline(always)]
            || {
                while let Some(&slot) = run.slots.get(run.words.len()) {
                    let done = run.words.len();
                    let place = first.map_or(slot as usize, |first| first + done);
                    if self.stage != Stage::Limbs {
                        self.drain_pairs(first.map(|_| place), max_entries, run);
                    }
                    if run.words.len() == done && !self.drain_one(place, slot, max_entries, run) {
                        break;
                    }
                }
            },
        );
        let empty = if let Stage::Ranked { first, end } = &mut self.stage {
            *first += run.words.len();
            first == end
        } else {
            self.touched.put_back(&run.slots[run.words.len()..]);
            self.touched.is_empty()
        };
        run.slots.truncate(run.words.len());
        if empty {
            debug_assert!(self.list.is_empty(), "a leftover belongs to no touched slot");
            self.reset();
        }
        empty
    }

    /// Moves a batch of the run's next sums into it, up to the first that is not a plain pair.
    ///
    /// The main word of an `f32` sum is as short as an `f32`, or one long sum would lengthen its whole column.
    #[inline(always)]
    fn drain_pairs(&mut self, ranked: Option<usize>, max_entries: usize, run: &mut Run) {
        let short = self.ty == Type::F32;
        let room = (max_entries - run.words.len() - run.extra_words.len()) / 3;
        let slots = &run.slots[run.words.len()..];
        let slots = &slots[..slots.len().min(room).min(BATCH)];
        let listed = self.list.last().map_or(usize::MAX, |entry| entry.slot.into());
        let slots = &slots[..match ranked {
            Some(first) => slots.len().min(listed - first),
            None => slots.partition_point(|&slot| (slot as usize) < listed),
        }];
        let (table, mut gathered) = (&mut self.pairs[..], [Pair::default(); 64]);
        for (nth, slots) in slots.chunks(64).enumerate() {
            let pairs = match ranked {
                Some(first) => &mut table[first + 64 * nth..][..slots.len()],
                None => {
                    gathered
                        .iter_mut()
                        .zip(slots)
                        .for_each(|(pair, &slot)| *pair = take(&mut table[slot as usize]));
                    &mut gathered[..slots.len()]
                }
            };
            let (mut sums, mut losts, mut with_extras, mut finite) = ([0.0; 64], [0.0; 64], 0, true);
            let main_mask =
                if short { u64::MAX << (f64::MANTISSA_DIGITS - f32::MANTISSA_DIGITS) } else { u64::MAX };
            for (at, ((pair, sum), lost)) in pairs.iter().zip(&mut sums).zip(&mut losts).enumerate() {
                (*sum, *lost) = two_sum(pair.high, -pair.minus_low);
                with_extras |= u64::from((*lost != 0.0) | (sum.to_bits() & !main_mask != 0)) << at;
                finite &= !lost.is_nan();
            }
            let count =
                if finite { slots.len() } else { losts.iter().take_while(|lost| !lost.is_nan()).count() };
            pairs[..count].fill(Pair::default());
            run.words.extend(sums[..count].iter().map(|sum| sum.to_bits() & main_mask));
            let with_extras = with_extras & !u64::MAX.unbounded_shl(count as u32);
            if short {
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
            if !finite {
                if ranked.is_none() {
                    slots.iter().zip(gathered).for_each(|(&slot, pair)| table[slot as usize] = pair);
                }
                return;
            }
        }
    }

    /// Moves any sum into the run, unless that would pass `max_entries`. Says whether it did.
    #[inline(always)]
    fn drain_one(&mut self, place: usize, slot: u32, max_entries: usize, run: &mut Run) -> bool {
        let (mains, extras) = (run.words.len(), run.extra_words.len());
        let mut give =
            |word| if run.words.len() == mains { run.words.push(word) } else { run.extra_words.push(word) };
        let (Pair { high, minus_low }, others) = (self.pairs[place], self.list_before(place));
        let (sum, lost) = two_sum(high, -minus_low);
        if !high.is_finite() {
            give(high.to_word());
        } else if self.ty == Type::F64
            && self.stage != Stage::Limbs
            && others == self.list.len()
            && !lost.is_nan()
        {
            // Rounding to nearest can leave one remainder where cutting toward zero would leave many.
            give(sum.to_bits());
            (lost != 0.0).then(|| give(lost.to_bits()));
        } else {
            self.gather(place, others);
            let main_bits = if self.ty == Type::F32 { f32::MANTISSA_DIGITS } else { f64::MANTISSA_DIGITS };
            self.wide.split(main_bits as usize, give);
        }
        let fits = run.words.len() + run.extra_words.len() <= max_entries;
        if fits {
            run.extra_slots.resize(run.extra_words.len(), slot);
            self.pairs[place] = Pair::default();
            self.limbs.clear(place);
            self.list.truncate(others);
        } else {
            run.words.truncate(mains);
            run.extra_words.truncate(extras);
        }
        fits
    }

    /// The length of the sorted list without the terms of `place`, which are its last if it has any.
    #[inline(always)]
    fn list_before(&self, place: usize) -> usize {
        self.list.iter().rposition(|entry| usize::from(entry.slot) != place).map_or(0, |last| last + 1)
    }

    /// Adds to `wide` the finite pair and the limbs at `place`, and the list from `others` on.
    #[inline(always)]
    fn gather(&mut self, place: usize, others: usize) {
        self.wide.add(self.pairs[place].high.to_bits());
        self.wide.add((-self.pairs[place].minus_low).to_bits());
        self.limbs.gather(place, &mut self.wide);
        self.list[others..].iter().for_each(|entry| self.wide.add(entry.word));
    }

    /// Replaces each sum that is more than a pair with a pair that rounds to the same.
    pub(super) fn round_into_pairs(&mut self) {
        self.sort_list();
        while let Some(place) = self.list.last().map(|entry| usize::from(entry.slot)) {
            let others = self.list_before(place);
            if self.pairs[place].high.is_finite() {
                self.gather(place, others);
                self.pairs[place] = Pair::of(self.wide.round(self.ty));
            }
            self.limbs.clear(place);
            self.list.truncate(others);
        }
        if self.stage == Stage::Limbs {
            let (ty, pairs, limbs, touched) =
                (self.ty, &mut self.pairs[..], &mut self.limbs, self.touched.words());
            at_full_speed(
                #[inline(always)]
                move || {
                    for (nth, &word) in touched.iter().enumerate().filter(|&(_, &word)| word != 0) {
                        let rounded = limbs.take_rounded(nth, ty);
                        for at in ones(word) {
                            if !pairs[64 * nth + at].is_touched() {
                                pairs[64 * nth + at] = Pair::of(rounded[at]);
                            }
                        }
                    }
                },
            );
        }
    }

    pub(super) fn finish_touched(&mut self, run: &mut Run) {
        if self.stage == Stage::Listed {
            self.rank();
        }
        self.round_into_pairs();
        let first = self.take_slots(usize::MAX, &mut run.slots);
        let (ty, pairs) = (self.ty, &mut self.pairs[..]);
        run.words.resize(run.slots.len(), 0);
        let (slots, words) = (&run.slots[..], &mut run.words[..]);
        at_full_speed(
            #[inline(always)]
            move || match first {
                Some(first) => {
                    let pairs = &mut pairs[first..][..words.len()];
                    for (word, pair) in words.iter_mut().zip(&*pairs) {
                        *word = pair.round(ty);
                    }
                    pairs.fill(Pair::default());
                }
                None => words
                    .iter_mut()
                    .zip(slots)
                    .for_each(|(word, &slot)| *word = take(&mut pairs[slot as usize]).round(ty)),
            },
        );
        self.reset();
    }
}
