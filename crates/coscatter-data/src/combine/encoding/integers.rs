//! The main words of integers: as numbers, or as lists of their ones if they are sets of a few flags.

use super::bits::{Reader, Writer, mask, width};
use super::column;
use coscatter_base::Malformed;

/// Flags begin with so many ones. No numbers do: their column would be wider than a word.
const MARK_BITS: u32 = 9;
/// The bits that name a place in a word.
const PLACE_BITS: u32 = 6;
/// Places go so many at a time, whether or not a word has so many. A loop that stopped at its last would be mispredicted.
const STRIDE: u32 = 7;
/// About the bits that say how many ones a word has.
const COUNT_BITS: u64 = 2;

#[inline(always)]
pub(super) fn write(out: &mut Writer, words: &[u64]) {
    let (mut ones, mut differing) = (0, 0);
    for word in words {
        ones += u64::from(word.count_ones());
        differing |= word ^ words[0];
    }
    // As numbers they take at most the bits that differ, and less if the large ones are rare.
    let (count, listed) = (words.len() as u64, ones * u64::from(PLACE_BITS));
    let is_shorter_than = |number| listed + count * COUNT_BITS < count * u64::from(width(number));
    let as_flags = is_shorter_than(differing) && is_shorter_than(mean(words));
    if !as_flags {
        return column::write_signed(out, words.iter().map(|&word| word as i64));
    }
    out.put(mask(MARK_BITS), MARK_BITS);
    column::write_signed(out, words.iter().map(|word| word.count_ones().into()));
    out.burst(
        listed,
        #[inline(always)]
        |burst| {
            for mut word in words.iter().copied() {
                while word != 0 {
                    let (mut places, count) = (0, word.count_ones().min(STRIDE));
                    for nth in 0..STRIDE {
                        places |= u64::from(word.trailing_zeros() % u64::BITS) << (nth * PLACE_BITS);
                        word &= word.wrapping_sub(1);
                    }
                    burst.put_short(places, count * PLACE_BITS);
                }
            }
        },
    );
}

fn mean(words: &[u64]) -> u64 {
    (words.iter().map(|&word| u128::from(word)).sum::<u128>() / words.len() as u128) as u64
}

#[inline(always)]
pub(super) fn read(input: &mut Reader, words: &mut [u64]) -> Result<(), Malformed> {
    if words.is_empty() || input.peek().trailing_ones() < MARK_BITS {
        return column::read_signed(input, words);
    }
    input.skip(MARK_BITS.into());
    column::read_signed(input, words)?;
    let mut rest = *input;
    for word in words {
        if *word > u64::BITS.into() {
            return Err(Malformed("a word has more ones than bits"));
        }
        let mut left = std::mem::take(word) as u32;
        while left != 0 {
            let count = left.min(STRIDE);
            let places = rest.get(count * PLACE_BITS);
            // Those that it lacks repeat the first.
            let repeated = (places & mask(PLACE_BITS)) * (mask(STRIDE * PLACE_BITS) / mask(PLACE_BITS));
            let places = places | repeated << (count * PLACE_BITS);
            for nth in 0..STRIDE {
                *word |= 1 << (places >> (nth * PLACE_BITS) & mask(PLACE_BITS));
            }
            left -= count;
        }
    }
    *input = rest;
    Ok(())
}
