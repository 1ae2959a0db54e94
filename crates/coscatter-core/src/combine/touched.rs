//! A bitmap of the slots that hold something. Reading it gives them sorted, with no sort.

use super::table::{NoMemory, zeroed};
use crate::model::cpu::{Simd, with_simd};

/// Words are counted, and skipped if empty, so many at a time.
const STRETCH: usize = 32;

pub(super) struct Touched {
    words: Vec<u64>,
    /// No earlier word has a bit set. This keeps a drain in many pieces from starting over each time.
    first_word: usize,
}

impl Touched {
    pub fn new(slots: usize) -> Result<Touched, NoMemory> {
        Ok(Touched { words: zeroed(slots / 64)?, first_word: 0 })
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.words[..])
    }

    #[inline(always)]
    pub fn words(&mut self) -> &mut [u64] {
        self.first_word = 0;
        &mut self.words
    }

    /// Undoes the taking of `slots`, which are sorted.
    pub fn put_back(&mut self, slots: &[u32]) {
        let Some(&lowest) = slots.first() else { return };
        self.first_word = self.first_word.min(lowest as usize / 64);
        slots.iter().for_each(|&slot| mark(&mut self.words, slot as usize));
    }

    pub fn is_empty(&mut self) -> bool {
        self.first_word += self.words[self.first_word..].iter().take_while(|&&word| word == 0).count();
        self.first_word == self.words.len()
    }

    /// Unmarks the lowest marked slots, at most `limit`, and replaces `slots` with them.
    pub fn take(&mut self, limit: usize, slots: &mut Vec<u32>) {
        let mut count = 0;
        with_simd(
            #[inline(always)]
            |simd| {
                for words in self.words[self.first_word..].chunks_mut(STRETCH) {
                    if count >= limit {
                        break;
                    }
                    if words.iter().fold(0, |any, word| any | word) != 0 {
                        let ones = words.iter().map(|word| word.count_ones() as usize).sum::<usize>();
                        slots.resize(slots.len().max(count + ones + 16), 0);
                        list_ones(simd, words, ones, 64 * self.first_word as u32, &mut slots[count..]);
                        count += ones;
                    }
                    self.first_word += words.len();
                }
            },
        );
        self.put_back(&slots[count.min(limit)..count]);
        slots.truncate(count.min(limit));
    }
}

#[inline(always)]
pub(super) fn mark(words: &mut [u64], slot: usize) {
    words[slot / 64] |= 1 << (slot % 64);
}

/// The places of a word's ones, lowest first.
#[inline(always)]
pub(super) fn ones(mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (word != 0).then_some(word.trailing_zeros() as usize);
        word &= word.wrapping_sub(1);
        lowest
    })
}

/// Clears `words`, and lists their `ones` in `slots`, which has room for 16 more.
#[inline(always)]
fn list_ones(simd: Simd, words: &mut [u64], ones: usize, first_slot: u32, slots: &mut [u32]) {
    match simd {
        _ if ones < words.len() * 3 / 2 => list_in_strides::<3>(words, first_slot, slots),
        #[cfg(target_arch = "x86_64")]
        // SAFETY: `with_simd` names only a set that the processor has, and it has just been asked for the rest.
        Simd::Avx512 if is_x86_feature_detected!("avx512vbmi2") => unsafe {
            list_by_compress(words, first_slot, slots)
        },
        _ if ones < words.len() * 5 => list_in_strides::<7>(words, first_slot, slots),
        _ => list_in_strides::<12>(words, first_slot, slots),
    }
}

/// Writes `STRIDE` slots at a time, whether or not a word has so many, and lets the next word overwrite
/// the surplus. A loop that stopped at the last one would be mispredicted once a word.
#[inline(always)]
fn list_in_strides<const STRIDE: usize>(words: &mut [u64], first_slot: u32, slots: &mut [u32]) {
    let mut count = 0;
    for (at, word) in (0..).zip(words) {
        let (mut word, mut next) = (std::mem::take(word), count);
        count += word.count_ones() as usize;
        loop {
            for slot in &mut slots[next..next + STRIDE] {
                *slot = (first_slot + 64 * at) | word.trailing_zeros();
                word &= word.wrapping_sub(1);
            }
            next += STRIDE;
            if word == 0 {
                break;
            }
        }
    }
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f,avx512bw,avx512vbmi2,popcnt")]
fn list_by_compress(words: &mut [u64], first_slot: u32, slots: &mut [u32]) {
    use std::arch::x86_64::*;
    let (places, mut count) = (bytemuck::cast(std::array::from_fn::<u8, 64, _>(|place| place as u8)), 0);
    for (at, word) in (0..).zip(words) {
        let (word, first_slot) = (std::mem::take(word), _mm512_set1_epi32(first_slot as i32 + 64 * at));
        let (mut listed, mut next) = (_mm512_maskz_compress_epi8(word, places), count);
        count += word.count_ones() as usize;
        loop {
            let sixteen = _mm512_add_epi32(_mm512_cvtepu8_epi32(_mm512_castsi512_si128(listed)), first_slot);
            slots[next..next + 16].copy_from_slice(&bytemuck::cast::<_, [u32; 16]>(sixteen));
            next += 16;
            if next >= count {
                break;
            }
            listed = _mm512_alignr_epi32::<4>(listed, listed);
        }
    }
}
