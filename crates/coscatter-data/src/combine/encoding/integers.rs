//! The main words of integers: as numbers, or as lists of their ones if they are sets of a few flags.

use super::bits::{Reader, Writer, mask, width};
use super::column;
use coscatter_base::Malformed;

/// Flags begin with so many ones. No numbers do: their column would be wider than a word.
const MARK_BITS: u32 = 9;
/// The bits that name a place in a word.
const PLACE_BITS: u32 = 6;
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
    out.burst(listed, |burst| {
        for mut word in words.iter().copied() {
            while word != 0 {
                burst.put_short(word.trailing_zeros().into(), PLACE_BITS);
                word &= word - 1;
            }
        }
    });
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
    for word in words {
        if *word > u64::BITS.into() {
            return Err(Malformed("a word has more ones than bits"));
        }
        *word = (0..*word).fold(0, |flags, _| flags | 1 << input.get(PLACE_BITS));
    }
    Ok(())
}
