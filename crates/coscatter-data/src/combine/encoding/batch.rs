//! The two parts of a Rice-coded column, written and read a batch at a time, in loops that vectorise.

use super::bits::{Burst, CUT_SHORT, Reader, STEP, mask};
use crate::combine::touched::ONES;
use coscatter_base::Malformed;
use coscatter_os::cpu::Simd;

/// Numbers at a time: few enough for the stack and the first-level cache.
pub(super) const BATCH: usize = 256;

/// Codes and their lengths in bits.
struct Codes<const N: usize> {
    codes: [u64; N],
    lens: [u64; N],
}

impl<const N: usize> Codes<N> {
    const EMPTY: Self = Codes { codes: [0; N], lens: [0; N] };

    /// Sets the first `count` to `pair`'s two codes joined. One that is longer than a word keeps only its length.
    #[inline(always)]
    fn join(&mut self, count: usize, pair: impl Fn(usize) -> [(u64, u64); 2]) {
        for at in 0..count.min(N) {
            let [(first, first_len), (second, second_len)] = pair(at);
            (self.codes[at], self.lens[at]) = (first | second << (first_len % 64), first_len + second_len);
        }
    }

    #[inline(always)]
    fn pair(&self, at: usize) -> [(u64, u64); 2] {
        [(self.codes[2 * at], self.lens[2 * at]), (self.codes[2 * at + 1], self.lens[2 * at + 1])]
    }
}

pub(super) struct Scratch {
    words: [u64; BATCH],
    twos: Codes<{ BATCH / 2 }>,
    fours: Codes<{ BATCH / 4 }>,
    eights: Codes<{ BATCH / 8 }>,
}

impl Scratch {
    pub const EMPTY: Scratch =
        Scratch { words: [0; _], twos: Codes::EMPTY, fours: Codes::EMPTY, eights: Codes::EMPTY };

    /// Writes each number's `code`, eight in one step where they fit, and by `alone` where they don't.
    #[inline(always)]
    fn write_short(
        &mut self,
        burst: &mut Burst,
        numbers: &[u64],
        code: impl Fn(u64) -> (u64, u64),
        alone: impl Fn(&mut Burst, u64),
    ) {
        let ((groups, rest), pairs) = (numbers.as_chunks::<8>(), numbers.as_chunks::<2>().0);
        self.twos.join(
            pairs.len(),
            #[inline(always)]
            |at| [code(pairs[at][0]), code(pairs[at][1])],
        );
        self.fours.join(
            2 * groups.len(),
            #[inline(always)]
            |at| self.twos.pair(at),
        );
        self.eights.join(
            groups.len(),
            #[inline(always)]
            |at| self.fours.pair(at),
        );
        for ((group, &joined), &len) in groups.iter().zip(&self.eights.codes).zip(&self.eights.lens) {
            if len <= STEP.into() {
                burst.put_short(joined, len as u32);
            } else {
                for &number in group {
                    alone(burst, number);
                }
            }
        }
        for &number in rest {
            alone(burst, number);
        }
    }
}

/// Writes the low `bits` of each number.
#[inline(always)]
pub(super) fn write_lows(burst: &mut Burst, numbers: &[u64], bits: u32, scratch: &mut Scratch) {
    let mask = mask(bits);
    match bits {
        ..8 => scratch.write_short(
            burst,
            numbers,
            |number| (number & mask, bits.into()),
            #[inline(always)]
            |burst, number| burst.put_short(number & mask, bits),
        ),
        8..=STEP => burst.put_all(numbers, bits, &mut scratch.words),
        _ => {
            for number in numbers {
                burst.put(number & mask, bits);
            }
        }
    }
}

/// Writes in unary what lies above the `low_bits` of each number.
#[inline(always)]
pub(super) fn write_unary(burst: &mut Burst, numbers: &[u64], low_bits: u32, scratch: &mut Scratch) {
    let code = |number: u64| (1 << ((number >> low_bits) % 64), (number >> low_bits) + 1);
    scratch.write_short(
        burst,
        numbers,
        code,
        #[inline(always)]
        |burst, number| burst.unary(number >> low_bits),
    );
}

/// Reads `bits` for each number.
#[inline(always)]
pub(super) fn read_lows(simd: Simd, input: &mut Reader, numbers: &mut [u64], bits: u32) {
    // Eight numbers take whole bytes, so all groups have them at the same places. Each may look at 64 bytes.
    let ((bytes, first_bit), mask) = (input.rest(), mask(bits));
    let places: [u64; 8] = std::array::from_fn(|nth| u64::from(first_bit + nth as u32 * bits));
    let (mut done, mut at) = (0, 0);
    for group in numbers.as_chunks_mut::<8>().0 {
        let Some(window) = bytes[at..].first_chunk::<64>().filter(|_| bits <= STEP) else { break };
        let word = |byte: u64| u64::from_le(bytemuck::pod_read_unaligned(&window[byte as usize..][..8]));
        match simd {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: `with_simd` names only a set that the processor has.
            Simd::Avx512 => *group = unsafe { words_at(window, places) },
            _ if bits < 8 => {
                group.iter_mut().zip(places).for_each(|(number, place)| *number = word(0) >> place)
            }
            _ => group
                .iter_mut()
                .zip(places)
                .for_each(|(number, place)| *number = word((place / 8).min(56)) >> (place % 8)),
        }
        group.iter_mut().for_each(|number| *number &= mask);
        (done, at) = (done + 8, at + bits as usize);
    }
    input.skip(8 * at as u64);
    for number in &mut numbers[done..] {
        *number = input.get(bits);
    }
}

/// The 64 bits of `window` from each of eight `places` on.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f")]
#[inline]
fn words_at(window: &[u8; 64], places: [u64; 8]) -> [u64; 8] {
    use bytemuck::cast;
    use std::arch::x86_64::{
        _mm512_or_si512, _mm512_permutexvar_epi64, _mm512_sllv_epi64, _mm512_srlv_epi64,
    };
    let word =
        |next: u64| _mm512_permutexvar_epi64(cast(places.map(|place| place / 64 + next)), cast(*window));
    let (down, up) = (cast(places.map(|place| place % 64)), cast(places.map(|place| 64 - place % 64)));
    cast(_mm512_or_si512(_mm512_srlv_epi64(word(0), down), _mm512_sllv_epi64(word(1), up)))
}

/// Reads unary codes. A table takes a byte at a time, which avoids both a step and a branch for each code.
pub(super) struct UnaryReader<'a> {
    bytes: &'a [u8],
    at: usize,
    /// The bits of the next byte that belong to the codes.
    unread: u8,
    /// The bit at which the next code starts, and then the bit after each of `found` codes.
    ends: [u32; BATCH + 16],
    found: usize,
}

impl<'a> UnaryReader<'a> {
    pub fn new(input: &Reader<'a>) -> Self {
        let (bytes, start) = input.rest();
        let bytes = &bytes[..bytes.len().min(u32::MAX as usize / 8 - 1)];
        UnaryReader { bytes, at: 0, unread: u8::MAX << start, ends: [start; _], found: 0 }
    }

    /// Puts a code above the `low_bits` of each number. Returns the bits that the codes took.
    #[inline(always)]
    pub fn add_to(&mut self, numbers: &mut [u64], low_bits: u32) -> Result<u64, Malformed> {
        let (count, mut found, mut at, mut unread) =
            (numbers.len().min(BATCH), self.found, self.at, self.unread);
        while found < count {
            let byte =
                usize::from(self.bytes.get(at).ok_or(CUT_SHORT)? & std::mem::replace(&mut unread, u8::MAX));
            self.ends[found + 1..found + 9]
                .copy_from_slice(&ONES[byte].map(|place| 8 * at as u32 + 1 + place));
            (found, at) = (found + byte.count_ones() as usize, at + 1);
        }
        for ((number, start), end) in numbers.iter_mut().zip(&self.ends).zip(&self.ends[1..]) {
            *number |= u64::from(end.wrapping_sub(*start).wrapping_sub(1)).wrapping_shl(low_bits);
        }
        let bits = self.ends[count] - self.ends[0];
        self.ends.copy_within(count..count + 8, 0);
        (self.found, self.at, self.unread) = (found - count, at, unread);
        Ok(bits.into())
    }
}
