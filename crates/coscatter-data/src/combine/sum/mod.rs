//! Exact float sums. journal/exact-sums.md says why they are kept this way.
//!
//! Invariant: a slot's sum is exactly its pair, plus its limbs, plus its terms in the list.
//! A tile passes through up to three stages as writes come, and returns to the first when it is emptied.

mod combiner;
mod kernel;
mod limbs;
mod output;
mod pair;
mod wide;
#[cfg(target_arch = "x86_64")]
mod x86;

pub use combiner::Combiner;

use super::element::Element;
use super::run::{Entry, Run};
use super::table::{Dense, NoMemory, Table, table, zeroed};
use super::touched::{Touched, mark, ones};
use super::writes::{Writes, slot_mask};
use coscatter_base::Type;
use coscatter_os::Allowance;

use coscatter_os::cpu::at_full_speed;
use coscatter_os::memory::Buffer;
use limbs::Limbs;
use pair::Pair;
use wide::{DIGIT_BITS, DIGITS, Wide, is_special};

/// The list has room for an entry for so many slots. With more writes than that, a scan of all pairs is cheap.
const SLOTS_A_LISTED_ENTRY: usize = 4;
/// A leftover for so many slots sends the tile to limbs. Until then, sorting the leftovers is cheaper.
const SLOTS_A_LEFTOVER: usize = 32;
/// A pair, its shares of the list and the ranks, and a bit to mark the slot, rounded up.
const BASE_SLOT_BYTES: usize = 20;
const _: () = assert!(
    size_of::<Pair>() + (size_of::<Entry>() + size_of::<u16>()).div_ceil(SLOTS_A_LISTED_ENTRY)
        < BASE_SLOT_BYTES
);

pub(super) fn slot_bytes(span_bits: u32) -> usize {
    // The span may start anywhere in a digit, and one more digit takes the carries.
    let planes = (span_bits as usize + DIGIT_BITS - 1).div_ceil(DIGIT_BITS) + 1;
    BASE_SLOT_BYTES + planes.min(DIGITS) * size_of::<i64>()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// Few writes. All are in the list, with their slots not yet masked.
    Listed,
    /// Those few are on their way out. The pairs that are left lie side by side
    /// in `first..end`, where they stay in the cache. The list names pairs, not slots.
    Ranked { first: usize, end: usize },
    /// Each slot has its own pair, and the list has the leftovers. `touched` is complete only if `marked`.
    Pairs { marked: bool },
    /// The terms were too far apart for pairs, which now hold only infinities and NaNs. `touched` is complete.
    Limbs,
}

/// The table of `f32` and `f64` sums.
pub(super) struct ExactSum {
    ty: Type,
    stage: Stage,
    pairs: Buffer<Pair>,
    limbs: Limbs,
    list: Vec<Entry>,
    touched: Touched,
    /// For each word of `touched`, the ones in the words before it.
    ranks: Vec<u16>,
    /// The slot of each pair, while they are ranked.
    ranked_slots: Vec<u16>,
    /// Scratch, for one slot at a time.
    wide: Wide,
}

impl ExactSum {
    pub fn new(ty: Type, slots: usize, most_slot_bytes: usize) -> Result<ExactSum, NoMemory> {
        let mut list = Vec::new();
        reserve(&mut list, slots / SLOTS_A_LISTED_ENTRY)?;
        Ok(ExactSum {
            ty,
            stage: Stage::Listed,
            pairs: table(slots)?,
            limbs: Limbs::new(slots, most_slot_bytes.saturating_sub(BASE_SLOT_BYTES) / size_of::<i64>()),
            list,
            touched: Touched::new(slots)?,
            ranks: zeroed(slots / 64)?,
            ranked_slots: zeroed(slots / SLOTS_A_LISTED_ENTRY)?,
            wide: Wide::ZERO,
        })
    }

    /// From `Listed` to `Ranked`: a counting sort, in which a slot's place is the number of touched slots below it.
    fn rank(&mut self) {
        let (pairs, list, touched) = (&mut self.pairs[..], &mut self.list[..], self.touched.words());
        let (ranks, slots) = (&mut self.ranks[..touched.len()], &mut self.ranked_slots[..]);
        let (end, leftovers) = at_full_speed(
            #[inline(always)]
            move || {
                let (mask, mut count, mut leftovers) = (slot_mask(pairs), 0, 0);
                let is_finite = |word: u64| f64::from_bits(word).is_finite();
                // A bit for each write that is not a slot's first, or not finite. A branch on that would wait for the pair.
                let mut later = [0u64; (1 << 16) / SLOTS_A_LISTED_ENTRY / 64];
                for (entries, later) in list.chunks(64).zip(&mut later) {
                    (0..64).step_by(6).for_each(|at| entries.fetch(2 * 64 + at));
                    let bits = entries.iter().fold(0, |bits, &Entry { slot, word }| {
                        let slot = usize::from(slot) & mask;
                        let is_later = (touched[slot / 64] >> (slot % 64) & 1 == 1) | !is_finite(word);
                        mark(touched, slot);
                        bits << 1 | u64::from(is_later)
                    });
                    *later = bits.reverse_bits() >> (64 - entries.len());
                }
                // Only the words that have ones, since most of a thin tile's have none.
                for (words, ranks) in touched.chunks(64).zip(ranks.chunks_mut(64)) {
                    let filled =
                        (0..).zip(words).fold(0, |bits, (at, &word)| bits | u64::from(word != 0) << at);
                    for at in ones(filled) {
                        (ranks[at], count) = (count as u16, count + words[at].count_ones() as usize);
                    }
                }
                let rank = |slot: usize| {
                    let below = touched[slot / 64] & ((1 << (slot % 64)) - 1);
                    usize::from(ranks[slot / 64]) + below.count_ones() as usize
                };
                // In the opposite order, so that each pair is left with its first term. A sum starts at +0.
                for &Entry { slot, word } in list.iter().rev() {
                    let (slot, term) = (usize::from(slot) & mask, if is_finite(word) { word } else { 0 });
                    let rank = rank(slot);
                    (slots[rank], pairs[rank]) =
                        (slot as u16, Pair::of((f64::from_bits(term) + 0.0).to_bits()));
                }
                for (nth, &later) in later[..list.len().div_ceil(64)].iter().enumerate() {
                    for at in ones(later).map(|bit| 64 * nth + bit) {
                        let rank = rank(usize::from(list[at].slot) & mask);
                        if let Some(word) = pairs[rank].add(list[at].word) {
                            list[leftovers] = Entry { slot: rank as u16, word };
                            leftovers += 1;
                        }
                    }
                }
                touched.fill(0);
                (count, leftovers)
            },
        );
        self.list.truncate(leftovers);
        self.stage = Stage::Ranked { first: 0, end };
    }

    /// From `Listed` or `Ranked` to `Pairs`.
    fn spread(&mut self) {
        match self.stage {
            Stage::Listed => {
                // The leftovers take the place of writes that have been read.
                let (mut batch, mut leftovers) = ([Entry::default(); 256], 0);
                for start in (0..self.list.len()).step_by(batch.len()) {
                    let count = batch.len().min(self.list.len() - start);
                    batch[..count].copy_from_slice(&self.list[start..start + count]);
                    kernel::add_all(&mut self.pairs, &batch[..count], &mut |leftover| {
                        self.list[leftovers] = leftover;
                        leftovers += 1;
                    });
                }
                self.list.truncate(leftovers);
            }
            Stage::Ranked { first, end } => {
                // From the top down, since a pair's slot is never below its rank.
                (first..end).rev().for_each(|rank| self.pairs.swap(rank, self.ranked_slots[rank].into()));
                self.list
                    .iter_mut()
                    .for_each(|entry| entry.slot = self.ranked_slots[usize::from(entry.slot)]);
            }
            Stage::Pairs { .. } | Stage::Limbs => return,
        }
        self.stage = Stage::Pairs { marked: false };
    }

    /// From `Pairs` to `Limbs`.
    fn widen(&mut self) -> Result<(), NoMemory> {
        self.mark_pairs();
        self.stage = Stage::Limbs;
        self.list.retain(|entry| !self.limbs.add(entry.slot.into(), entry.word));
        let mut parts = [Entry::default(); 2 * 64];
        for at in 0..self.pairs.len() / 64 {
            let mut count = 0;
            for slot in ones(self.touched.words()[at]).map(|bit| 64 * at + bit) {
                if self.pairs[slot].high.is_finite() {
                    let Pair { high, minus_low } = std::mem::take(&mut self.pairs[slot]);
                    // Whether a part is zero is a coin toss, so write it anyway and count it or not.
                    for part in [high, -minus_low] {
                        parts[count] = Entry { slot: slot as u16, word: part.to_bits() };
                        count += usize::from(part != 0.0);
                    }
                }
            }
            self.add_wide(&parts[..count])?;
        }
        Ok(())
    }

    fn add_wide(&mut self, mut writes: impl Writes) -> Result<(), NoMemory> {
        let (pairs, limbs, list, touched) =
            (&mut self.pairs[..], &mut self.limbs, &mut self.list, self.touched.words());
        at_full_speed(
            #[inline(always)]
            move || {
                let mask = slot_mask(pairs);
                writes.fetch_start();
                while writes.len() > 0 {
                    let (batch, later) = writes.split_at(writes.len().min(limbs::BATCH));
                    (0..limbs::BATCH).step_by(6).for_each(|at| later.fetch(2 * limbs::BATCH + at));
                    for (slot, word) in ones(limbs.add_batch(batch, touched)).map(|at| batch.get(at)) {
                        if is_special(word) {
                            pairs[slot & mask].add(word);
                        } else {
                            add_to_limbs(limbs, list, slot & mask, word)?;
                        }
                        mark(touched, slot & mask);
                    }
                    writes = later;
                }
                Ok(())
            },
        )
    }

    /// Completes `touched`, in the stage `Pairs`.
    fn mark_pairs(&mut self) {
        if self.stage == (Stage::Pairs { marked: false }) {
            let all = self.pairs.as_chunks().0.iter().zip(self.touched.words());
            at_full_speed(
                #[inline(always)]
                || {
                    for (pairs, touched) in all {
                        *touched = pair::touched(pairs);
                    }
                },
            );
            self.stage = Stage::Pairs { marked: true };
        }
    }

    /// Highest first, so that the next to leave is the last.
    fn sort_list(&mut self) {
        self.list.sort_unstable_by_key(|entry| !entry.slot);
    }

    /// Returns to `Listed`, once every pair, limb and mark is zero.
    fn reset(&mut self) {
        self.limbs.close();
        self.list.clear();
        self.list.shrink_to(self.pairs.len() / SLOTS_A_LISTED_ENTRY);
        self.stage = Stage::Listed;
    }
}

#[inline(always)]
fn add_to_limbs(limbs: &mut Limbs, list: &mut Vec<Entry>, slot: usize, word: u64) -> Result<(), NoMemory> {
    if !limbs.add(slot, word) {
        make_room(list)?;
        list.push(Entry { slot: slot as u16, word });
    }
    Ok(())
}

/// Grows a full list. That happens only when the limbs may have too few planes.
fn make_room(list: &mut Vec<Entry>) -> Result<(), NoMemory> {
    if list.len() == list.capacity() { reserve(list, list.len() / 2) } else { Ok(()) }
}

fn reserve(list: &mut Vec<Entry>, more: usize) -> Result<(), NoMemory> {
    let reserved = Allowance::take_for(list, more).and_then(|()| list.try_reserve_exact(more).ok());
    reserved.ok_or(NoMemory(more * size_of::<Entry>()))
}

impl Table for ExactSum {
    fn add(&mut self, mut writes: impl Writes) -> Result<(), NoMemory> {
        let slots = self.pairs.len();
        if self.stage == Stage::Listed && self.list.len() + writes.len() <= slots / SLOTS_A_LISTED_ENTRY {
            writes.append_to(&mut self.list);
            return Ok(());
        }
        while writes.len() > 0 {
            self.spread();
            if self.stage != Stage::Limbs
                && self.list.len() > slots / SLOTS_A_LEFTOVER
                && self.limbs.open()?
            {
                self.widen()?;
            }
            if self.stage == Stage::Limbs {
                return self.add_wide(writes);
            }
            // No more writes at a time than the list has room for leftovers.
            make_room(&mut self.list)?;
            let (now, later) = writes.split_at(writes.len().min(self.list.capacity() - self.list.len()));
            kernel::add_all(&mut self.pairs, now, &mut |leftover| self.list.push(leftover));
            (self.stage, writes) = (Stage::Pairs { marked: false }, later);
        }
        Ok(())
    }

    fn drain(&mut self, max_entries: usize, run: &mut Run) -> bool {
        self.drain_lowest(max_entries.max(wide::MOST_WORDS), run)
    }

    fn finish(&mut self, run: &mut Run) {
        self.finish_touched(run);
    }

    #[inline(always)]
    fn finish_dense<T: Element>(&mut self, out: &mut Dense<T>) {
        self.spread();
        self.round_into_pairs();
        for (nth, pairs) in self.pairs.as_chunks_mut().0.iter_mut().enumerate() {
            out.set(
                nth,
                pair::touched(pairs),
                pairs,
                #[inline(always)]
                |pair| pair.round(T::TYPE),
            );
            pairs.fill(Pair::default());
        }
        self.touched.words().fill(0);
        self.reset();
    }

    fn clear(&mut self) {
        match self.stage {
            Stage::Listed => return self.reset(),
            Stage::Ranked { first, end } => self.pairs[first..end].fill(Pair::default()),
            Stage::Pairs { .. } | Stage::Limbs => self.pairs.fill(Pair::default()),
        }
        if self.stage == Stage::Limbs {
            (0..self.pairs.len()).for_each(|slot| self.limbs.clear(slot));
        }
        self.touched.words().fill(0);
        self.reset();
    }

    fn bytes(&self) -> usize {
        let tables = size_of_val(&self.pairs[..]) + size_of_val(&self.ranks[..]) + self.touched.bytes();
        tables
            + size_of_val(&self.ranked_slots[..])
            + self.limbs.bytes()
            + self.list.capacity() * size_of::<Entry>()
    }
}
