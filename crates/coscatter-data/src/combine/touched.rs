//! A bitmap of the slots that hold something. Reading it gives them sorted, with no sort.

use super::table::{NoMemory, zeroed};
use coscatter_os::cpu::{Simd, with_simd};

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
        slots.clear();
        with_simd(
            #[inline(always)]
            |simd| {
                for words in self.words[self.first_word..].chunks_mut(STRETCH) {
                    if slots.len() >= limit {
                        break;
                    }
                    if words.iter().fold(0, |any, word| any | word) != 0 {
                        list_ones(simd, words, 64 * self.first_word as u32, slots);
                        words.fill(0);
                    }
                    self.first_word += words.len();
                }
            },
        );
        self.put_back(&slots[limit.min(slots.len())..]);
        slots.truncate(limit);
    }
}

/// Appends the slots that are marked in a bitmap, in order.
pub(crate) fn list_slots(words: &[u64], slots: &mut Vec<u32>) {
    with_simd(
        #[inline(always)]
        |simd| list_ones(simd, words, 0, slots),
    );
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

/// The highest bit of each word.
#[inline(always)]
pub(super) fn signs(words: &[u64; 64]) -> u64 {
    let mut bits = 0;
    for (nth, &words) in words.as_chunks::<16>().0.iter().enumerate() {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 processor has SSE2.
        let sixteen = unsafe {
            use std::arch::x86_64::{__m128i, _mm_movemask_epi8, _mm_packs_epi16, _mm_packs_epi32 as halve};
            let [a, b, c, d, e, f, g, h]: [__m128i; 8] = bytemuck::cast(words);
            _mm_movemask_epi8(_mm_packs_epi16(
                halve(halve(a, b), halve(c, d)),
                halve(halve(e, f), halve(g, h)),
            )) as u64
        };
        #[cfg(not(target_arch = "x86_64"))]
        let sixteen = words.iter().rfold(0, |bits, word| bits << 1 | word >> 63);
        bits |= sixteen << (16 * nth);
    }
    bits
}

/// For each byte, the places of its ones. The rest of its row means nothing.
pub(super) static ONES: [[u32; 8]; 256] = {
    let (mut table, mut at) = ([[0; 8]; 256], 0);
    while at < 256 * 8 {
        let (byte, bit) = (at / 8, at % 8);
        table[byte][(byte % (1 << bit)).count_ones() as usize] = bit as u32;
        at += 1;
    }
    table
};

#[inline(always)]
pub(super) fn count_ones(words: &[u64]) -> usize {
    words.iter().map(|word| word.count_ones() as usize).sum()
}

/// Appends the places of the ones in `words`, counted from `first`.
///
/// Each step writes several places, whether or not there are so many, and the next overwrites the surplus. A loop that
/// stopped at the last one would be mispredicted once a word.
#[inline(always)]
pub(super) fn list_ones(simd: Simd, words: &[u64], first: u32, out: &mut Vec<u32>) {
    let (start, ones) = (out.len(), count_ones(words));
    out.resize(start + ones + 16, 0);
    let placed = words.iter().enumerate().map(|(at, &word)| (first.wrapping_add(64 * at as u32), word));
    match &mut out[start..] {
        places if ones < words.len() * 3 / 2 => list_in_strides::<3>(placed, places),
        #[cfg(target_arch = "x86_64")]
        // SAFETY: `with_simd` names only a set that the processor has, and it has just been asked for the rest.
        places if simd == Simd::Avx512 && is_x86_feature_detected!("avx512vbmi2") => unsafe {
            list_by_compress(placed, places)
        },
        places if ones < words.len() * 5 => list_in_strides::<7>(placed, places),
        places => list_by_table(placed, places),
    }
    out.truncate(start + ones);
}

#[inline(always)]
fn list_in_strides<const STRIDE: usize>(words: impl Iterator<Item = (u32, u64)>, places: &mut [u32]) {
    let mut count = 0;
    for (first, mut word) in words {
        let mut next = count;
        count += word.count_ones() as usize;
        loop {
            for place in &mut places[next..next + STRIDE] {
                *place = first.wrapping_add(word.trailing_zeros());
                word &= word.wrapping_sub(1);
            }
            next += STRIDE;
            if word == 0 {
                break;
            }
        }
    }
}

#[inline(always)]
fn list_by_table(words: impl Iterator<Item = (u32, u64)>, places: &mut [u32]) {
    let mut count = 0;
    for (first, word) in words {
        for nth in 0..8 {
            let (byte, mut eight) = ((word >> (8 * nth)) as u8, [first.wrapping_add(8 * nth); 8]);
            for (place, one) in eight.iter_mut().zip(&ONES[usize::from(byte)]) {
                *place = place.wrapping_add(*one);
            }
            places[count..count + 8].copy_from_slice(&eight);
            count += byte.count_ones() as usize;
        }
    }
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f,avx512bw,avx512vbmi2,popcnt")]
fn list_by_compress(words: impl Iterator<Item = (u32, u64)>, slots: &mut [u32]) {
    use std::arch::x86_64::*;
    let (places, mut count) = (bytemuck::cast(std::array::from_fn::<u8, 64, _>(|place| place as u8)), 0);
    for (first, word) in words {
        let first = _mm512_set1_epi32(first as i32);
        let (mut listed, mut next) = (_mm512_maskz_compress_epi8(word, places), count);
        count += word.count_ones() as usize;
        loop {
            let sixteen = _mm512_add_epi32(_mm512_cvtepu8_epi32(_mm512_castsi512_si128(listed)), first);
            slots[next..next + 16].copy_from_slice(&bytemuck::cast::<_, [u32; 16]>(sixteen));
            next += 16;
            if next >= count {
                break;
            }
            listed = _mm512_alignr_epi32::<4>(listed, listed);
        }
    }
}
