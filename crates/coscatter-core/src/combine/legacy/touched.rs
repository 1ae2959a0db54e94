//! Which slots of an accumulator hold something. Reading the bitmap gives them sorted, with no sort.

use crate::model::cpu::at_full_speed;
use std::ops::Range;

pub(super) struct Touched {
    bits: Vec<u64>,
    /// No earlier word has a bit set. This keeps a drain in many pieces from starting over each time.
    first_word: usize,
}

impl Touched {
    pub fn new(slots: usize) -> Option<Touched> {
        u32::try_from(slots).ok()?;
        Some(Touched { bits: bytemuck::allocation::try_zeroed_vec(slots.div_ceil(64)).ok()?, first_word: 0 })
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.bits[..])
    }

    /// A function that marks a slot, which must lie in the lot.
    #[inline(always)]
    pub fn marker(&mut self) -> impl FnMut(u32) {
        self.first_word = 0;
        let bits = &mut self.bits[..];
        move |slot| bits[slot as usize / 64] |= 1 << (slot % 64)
    }

    /// Undoes the taking of `slots`, which are sorted.
    pub fn put_back(&mut self, slots: &[u32]) {
        let Some(&lowest) = slots.first() else { return };
        let first_word = self.first_word.min(lowest as usize / 64);
        slots.iter().copied().for_each(self.marker());
        self.first_word = first_word;
    }

    pub fn is_empty(&mut self) -> bool {
        self.first_word += self.bits[self.first_word..].iter().take_while(|&&word| word == 0).count();
        self.first_word == self.bits.len()
    }

    /// Unmarks the lowest marked slots of `span`, at most `limit`, and replaces `slots` with them.
    pub fn take(&mut self, span: Range<u32>, limit: usize, slots: &mut Vec<u32>) {
        let end = (span.end as usize).div_ceil(64).min(self.bits.len());
        let start = (span.start as usize / 64).max(self.first_word).min(end);
        // Whole words are taken, and then what was not asked for is put back.
        let words = &mut self.bits[start..end];
        at_full_speed(
            #[inline(always)]
            || take_words(words, start, limit.saturating_add(64), slots),
        );
        let before = slots.partition_point(|&slot| slot < span.start);
        let until =
            slots.partition_point(|&slot| slot < span.end).clamp(before, before.saturating_add(limit));
        self.put_back(&slots[..before]);
        self.put_back(&slots[until..]);
        slots.truncate(until);
        slots.drain(..before);
    }
}

/// Clears `words` from the front until they have given `enough` slots, or there are no more.
#[inline(always)]
fn take_words(words: &mut [u64], first_word: usize, enough: usize, slots: &mut Vec<u32>) {
    let (mut count, mut len) = (0, 0);
    for chunk in words.chunks(16) {
        if count >= enough {
            break;
        }
        count += chunk.iter().map(|word| word.count_ones() as usize).sum::<usize>();
        len += chunk.len();
    }
    slots.resize(count + 7, 0);
    if count < len * 3 / 2 {
        list_ones::<3>(&mut words[..len], first_word, slots);
    } else {
        list_ones::<7>(&mut words[..len], first_word, slots);
    }
    slots.truncate(count);
}

/// Writes `STRIDE` slots at a time, whether or not a word has so many, and lets the next word overwrite
/// the surplus. A loop that stopped at the last one would be mispredicted once a word.
#[inline(always)]
fn list_ones<const STRIDE: usize>(words: &mut [u64], first_word: usize, slots: &mut [u32]) {
    let mut count = 0;
    for (at, word) in (first_word..).zip(words) {
        let (mut word, mut next) = (std::mem::take(word), count);
        count += word.count_ones() as usize;
        loop {
            for slot in &mut slots[next..next + STRIDE] {
                *slot = (at as u32 * 64) | word.trailing_zeros();
                word &= word.wrapping_sub(1);
            }
            next += STRIDE;
            if word == 0 {
                break;
            }
        }
    }
}
