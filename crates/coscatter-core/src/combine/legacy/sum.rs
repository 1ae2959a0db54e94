//! Exact float sums. journal/exact-sums.md says why they are kept this way.
//!
//! A slot is a pair of doubles whose exact sum is the slot's. The rare slot whose sum stops fitting a
//! pair moves to a [`Wide`] until it is next drained.

use super::Vectors;
use super::accumulator::{OUTSIDE, OldAccumulator};
use super::pair::{Pair, two_sum};
use super::touched::Touched;
use super::wide::{MOST_WORDS, Wide};
use crate::combine::packing::{Entry, NARROW, Packing, WIDE, unpack};
use crate::combine::run::Run;
use crate::model::cpu::{self, at_full_speed};
use crate::model::memory::{Buffer, Freed};
use crate::model::{Malformed, Type};
use bytemuck::Zeroable;
use bytemuck::allocation::{try_zeroed_box, try_zeroed_vec};
use std::ops::Range;

/// A wide sum, and the word that an allocator keeps beside it.
const WIDE_BYTES: usize = size_of::<Wide>() + 8;
/// The pair, the pointer to a wide sum, that sum, and a bit to mark the slot touched, rounded up.
pub(super) const WIDEST_SLOT_BYTES: usize = size_of::<Pair>() + size_of::<usize>() + WIDE_BYTES + 1;

const NO_MEMORY: Malformed = Malformed("there is no memory for a sum of values so far apart");

/// The wide sums of one lot. Most lots never have any, so even the table is made on demand.
struct Wides {
    slots: usize,
    table: Vec<Option<Box<Wide>>>,
    count: usize,
}

impl Wides {
    #[cold]
    fn add(&mut self, slot: u32, pair: &mut Pair, word: u64) -> Result<(), Malformed> {
        if self.table.is_empty() {
            self.table = try_zeroed_vec(self.slots).map_err(|()| NO_MEMORY)?;
        }
        let wide = match &mut self.table[slot as usize] {
            Some(wide) => wide,
            vacant => {
                let wide = vacant.insert(try_zeroed_box().map_err(|()| NO_MEMORY)?);
                self.count += 1;
                wide.add(pair.high.to_bits());
                wide.add(pair.low.to_bits());
                *pair = Pair::WIDE;
                wide
            }
        };
        wide.add(word);
        Ok(())
    }

    /// The sum of a slot, whether it is in `pair` or here.
    #[cold]
    fn get(&self, slot: u32, pair: Pair) -> Wide {
        if let Some(Some(wide)) = self.table.get(slot as usize) {
            return **wide;
        }
        let mut wide = Wide::zeroed();
        wide.add(pair.high.to_bits());
        wide.add(pair.low.to_bits());
        wide
    }

    fn free(&mut self, slot: u32) {
        self.count -= usize::from(self.table.get_mut(slot as usize).and_then(Option::take).is_some());
    }
}

/// The accumulator of `f32` and `f64` sums.
///
/// The main words of `f32` sums drain as short as an `f32`, or one long sum would lengthen its whole column.
pub(super) struct ExactSum {
    ty: Type,
    pairs: Buffer<Pair>,
    wides: Wides,
    touched: Touched,
}

impl ExactSum {
    pub fn boxed(ty: Type, slots: usize, freed: Freed) -> Option<Box<dyn OldAccumulator>> {
        let touched = Touched::new(slots)?;
        let wides = Wides { slots, table: Vec::new(), count: 0 };
        Some(Box::new(ExactSum { ty, pairs: Buffer::zeroed(slots, freed)?, wides, touched }))
    }

    #[inline(always)]
    fn add(
        &mut self,
        (fours, rest): (impl Iterator<Item = [Entry; 4]>, impl Iterator<Item = Entry>),
    ) -> Result<(), Malformed> {
        let (pairs, mut mark, vectors) = (&mut self.pairs[..], self.touched.marker(), Vectors::detect());
        for four in fours {
            let [a, b, c, d] = four.map(|(slot, _)| slot as usize);
            let apart = pairs.get_disjoint_mut([a, b, c, d]);
            if !apart.is_ok_and(|pairs| Pair::try_add_four(vectors, pairs, four.map(|(_, word)| word))) {
                for entry in four {
                    add_one(pairs, &mut self.wides, entry)?;
                }
            }
            [a, b, c, d].into_iter().for_each(|slot| mark(slot as u32));
        }
        for entry in rest {
            add_one(pairs, &mut self.wides, entry)?;
            mark(entry.0);
        }
        Ok(())
    }

    /// Moves the sums of the run's next slots into it, up to the first that is not a plain pair.
    #[inline(always)]
    fn drain_pairs(&mut self, max_entries: usize, run: &mut Run) {
        const BATCH: usize = 256;
        const AHEAD: usize = 48;
        let (mut mains, mut extras, mut extra_slots) = ([0; BATCH], [0; 2 * BATCH], [0; 2 * BATCH]);
        let (pairs, short) = (&mut self.pairs[..], self.ty == Type::F32);
        loop {
            let room = (max_entries - run.words.len() - run.extra_words.len()) / 3;
            let (mut done, mut extra_count) = (0, 0);
            let slots = &run.slots[run.words.len()..];
            for (at, &slot) in slots.iter().enumerate().take(room.min(BATCH)) {
                if let Some(&coming) = slots.get(at + AHEAD) {
                    cpu::prefetch::<{ cpu::SOON }, _>(pairs.as_ptr(), coming as usize);
                }
                let pair = &mut pairs[slot as usize];
                let (sum, lost) = two_sum(pair.high, pair.low);
                if lost.is_nan() {
                    break;
                }
                // Whether a sum has a remainder is a coin toss, so write it anyway and count it or not.
                let mut extra = |value: f64| {
                    (extras[extra_count], extra_slots[extra_count]) = (value.to_bits(), slot);
                    extra_count += usize::from(value.to_bits() << 1 != 0);
                };
                let mut main = sum.to_bits();
                if short {
                    main &= u64::MAX << (f64::MANTISSA_DIGITS - f32::MANTISSA_DIGITS);
                    extra(sum - f64::from_bits(main));
                }
                extra(lost);
                (*pair, mains[done]) = (Pair::default(), main);
                done += 1;
            }
            run.words.extend_from_slice(&mains[..done]);
            run.extra_words.extend_from_slice(&extras[..extra_count]);
            run.extra_slots.extend_from_slice(&extra_slots[..extra_count]);
            if done < BATCH {
                return;
            }
        }
    }

    /// Moves any sum into the run, unless that would pass `max_entries`. Says whether it did.
    fn drain_slot(&mut self, slot: u32, max_entries: usize, run: &mut Run) -> bool {
        let (mains, extras) = (run.words.len(), run.extra_words.len());
        let main_digits = if self.ty == Type::F32 { f32::MANTISSA_DIGITS } else { f64::MANTISSA_DIGITS };
        self.wides.get(slot, self.pairs[slot as usize]).split(main_digits as usize, |word| {
            if run.words.len() == mains { run.words.push(word) } else { run.extra_words.push(word) }
        });
        let fits = run.words.len() + run.extra_words.len() <= max_entries;
        if fits {
            run.extra_slots.resize(run.extra_words.len(), slot);
            self.pairs[slot as usize] = Pair::default();
            self.wides.free(slot);
        } else {
            run.words.truncate(mains);
            run.extra_words.truncate(extras);
        }
        fits
    }
}

#[inline(always)]
fn add_one(pairs: &mut [Pair], wides: &mut Wides, (slot, word): Entry) -> Result<(), Malformed> {
    let pair = pairs.get_mut(slot as usize).ok_or(OUTSIDE)?;
    if pair.try_add(f64::from_bits(word)) { Ok(()) } else { wides.add(slot, pair, word) }
}

impl OldAccumulator for ExactSum {
    fn add_packed(&mut self, packing: Packing, packed: &[u8]) -> Result<(), Malformed> {
        at_full_speed(
            #[inline(always)]
            || match packing {
                Packing::Narrow => self.add(unpack::<NARROW, _>(packed, self.pairs.as_ptr())?),
                Packing::Wide => self.add(unpack::<WIDE, _>(packed, self.pairs.as_ptr())?),
            },
        )
    }

    fn add_run(&mut self, run: &Run) -> Result<(), Malformed> {
        run.parts(self.pairs.as_ptr())?.into_iter().try_for_each(|part| {
            at_full_speed(
                #[inline(always)]
                || self.add(part),
            )
        })
    }

    fn drain(&mut self, max_entries: usize, run: &mut Run) -> bool {
        let max_entries = max_entries.max(MOST_WORDS);
        run.clear();
        self.touched.take(0..u32::MAX, max_entries, &mut run.slots);
        while let Some(&slot) = run.slots.get(run.words.len()) {
            let done = run.words.len();
            if !self.pairs[slot as usize].high.is_nan() {
                at_full_speed(
                    #[inline(always)]
                    || self.drain_pairs(max_entries, run),
                );
            }
            if run.words.len() == done && !self.drain_slot(slot, max_entries, run) {
                break;
            }
        }
        self.touched.put_back(&run.slots[run.words.len()..]);
        run.slots.truncate(run.words.len());
        self.touched.is_empty()
    }

    fn finish(&mut self, span: Range<u32>, run: &mut Run) {
        run.clear();
        self.touched.take(span.clone(), usize::MAX, &mut run.slots);
        let (ty, pairs, wides) = (self.ty, &mut self.pairs[..], &mut self.wides);
        run.words.extend(run.slots.iter().map(|&slot| {
            let pair = std::mem::take(&mut pairs[slot as usize]);
            if !pair.high.is_nan() {
                return pair.round(ty);
            }
            let word = wides.get(slot, pair).round(ty);
            wides.free(slot);
            word
        }));
        run.slots.iter_mut().for_each(|slot| *slot -= span.start);
    }

    fn warm(&self) {
        super::warm(&self.pairs);
    }

    fn bytes(&self) -> usize {
        let tables = size_of_val(&self.pairs[..]) + size_of_val(&self.wides.table[..]);
        tables + self.wides.count * WIDE_BYTES + self.touched.bytes()
    }
}
