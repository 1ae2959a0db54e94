//! The remainders of sums. One lies just below the last bit of its main word, and has few bits itself.

use super::bits::{Reader, Writer};
use super::{column, floats};
use crate::combine::element::FRACTION;
use crate::combine::run::Run;
use coscatter_base::Malformed;
use std::hint::select_unpredictable;

fn exponent(word: u64) -> i64 {
    (word >> 52 & 0x7ff) as i64
}

/// The length of a fraction without its trailing zeros.
fn digits(word: u64) -> u32 {
    52 - (word | 1 << 52).trailing_zeros()
}

#[inline(always)]
pub(super) fn write(out: &mut Writer, run: &Run) {
    // Each extra names its main entry by index, since indices lie closer together than slots.
    let count = run.extra_words.len();
    let (mut indices, mut index) = (vec![0; count + 1], 0);
    if 16 * count < run.slots.len() {
        // Binary searches side by side have no branch, and do not wait for each other.
        let mut left = run.slots.len();
        while left > 1 {
            let half = left / 2;
            for (place, &slot) in indices[1..].iter_mut().zip(&run.extra_slots) {
                *place += select_unpredictable(run.slots[*place as usize + half] <= slot, half as u32, 0);
            }
            left -= half;
        }
    } else {
        for (place, &slot) in indices[1..].iter_mut().zip(&run.extra_slots) {
            index += count_below(&run.slots[index..], slot);
            *place = index as u32;
        }
    }
    let depth = |(&index, &word): (&u32, &u64)| exponent(run.words[index as usize]) - exponent(word);
    let depths = Vec::from_iter(indices[1..].iter().zip(&run.extra_words).map(depth));
    column::write(out, indices.iter().zip(&indices[1..]).map(|(a, b)| b - a));
    column::write_signed(out, depths.iter().copied());
    column::write(out, run.extra_words.iter().map(|&word| digits(word)));
    out.burst(
        52 * run.extra_words.len() as u64,
        #[inline(always)]
        |burst| {
            for &word in &run.extra_words {
                // The last digit is a one, and goes without saying.
                let sent = digits(word).saturating_sub(1);
                burst.put_short((word & FRACTION) >> (52 - sent), sent);
            }
        },
    );
    floats::write_signs(out, &run.extra_words);
}

/// How many of the sorted `slots` are less than `slot`, when the answer is likely to be small.
#[inline(always)]
fn count_below(slots: &[u32], slot: u32) -> usize {
    if slots.len() > 1 && slots[1] >= slot {
        return usize::from(slots[0] < slot);
    }
    let mut passed = 0;
    while let Some(eight) = slots[passed..].first_chunk::<8>() {
        if eight[7] >= slot {
            return passed + eight.iter().map(|&other| u32::from(other < slot)).sum::<u32>() as usize;
        }
        passed += 8;
    }
    passed + slots[passed..].partition_point(|&other| other < slot)
}

/// Fills the run's extras, which have their length already, from its main entries and `input`.
#[inline(always)]
pub(super) fn read(input: &mut Reader, run: &mut Run) -> Result<(), Malformed> {
    let (mut depths, mut index) = (vec![0; run.extra_words.len()], 0usize);
    column::read(input, &mut run.extra_words)?;
    column::read_signed(input, &mut depths)?;
    for ((slot, word), &depth) in run.extra_slots.iter_mut().zip(&mut run.extra_words).zip(&depths) {
        index = index.saturating_add(*word as usize);
        *slot = *run.slots.get(index).ok_or(Malformed("a remainder belongs to no slot"))?;
        *word = ((exponent(run.words[index]) as u64).wrapping_sub(depth) & 0x7ff) << 52;
    }
    let mut digits = depths;
    column::read(input, &mut digits)?;
    for (word, digits) in run.extra_words.iter_mut().zip(digits) {
        let digits = digits.min(52) as u32;
        *word |= (input.get(digits.saturating_sub(1)) << 1 | 1) << (52 - digits) & FRACTION;
    }
    floats::read_signs(input, &mut run.extra_words);
    Ok(())
}
