//! The main words of floats: signs, the places of zeros, and magnitudes.
//!
//! A float's bits grow like its logarithm. Away from the greatest or the median of a run, the bits of
//! physical quantities thin out about geometrically, which is what a Rice code wants. So the exponent
//! needs no code of its own.

use super::bits::{Reader, Writer, mask, unzigzag, width, zigzag};
use super::{column, positions};
use crate::combine::element::SIGN;
use crate::combine::touched::{ones, signs};
use coscatter_base::Malformed;

/// A pivot is sent to this many bits of the magnitudes' spread. More would not shorten the column.
const PIVOT_DIGITS: u32 = 8;
/// How many magnitudes are looked at to find a median.
const SAMPLE: usize = 63;

#[inline(always)]
pub(super) fn write(out: &mut Writer, words: &[u64]) {
    let survey = Survey::of(words);
    if survey.least != 0 || survey.greatest == 0 {
        out.number(0);
        write_magnitudes(out, &survey, words);
    } else {
        // A zero lies a thousand binades below its neighbours, and would drag the mean with it.
        let (mut zeros, mut others) = (Vec::new(), Vec::with_capacity(words.len()));
        for (first, chunk) in (0..).step_by(64).zip(words.chunks(64)) {
            let found =
                chunk.iter().enumerate().fold(0, |found, (at, word)| found | u64::from(word << 1 == 0) << at);
            let mut from = 0;
            for at in ones(found) {
                zeros.push(first + at as u32);
                others.extend_from_slice(&chunk[std::mem::replace(&mut from, at + 1)..at]);
            }
            others.extend_from_slice(&chunk[from..]);
        }
        out.number(zeros.len() as u64);
        positions::write(out, &zeros);
        write_magnitudes(out, &Survey::of(&others), &others);
    }
    let mixed = (survey.any ^ survey.all) & SIGN != 0;
    out.put(u64::from(mixed), 1);
    if mixed {
        write_signs(out, words);
    } else {
        out.put(survey.any >> 63, 1);
    }
}

#[inline(always)]
pub(super) fn read(input: &mut Reader, words: &mut [u64]) -> Result<(), Malformed> {
    let mut zeros = vec![0; input.number(words.len() as u64)? as usize];
    positions::read(input, &mut zeros)?;
    if zeros.last().is_some_and(|&last| last as usize >= words.len()) {
        return Err(Malformed("a zero lies outside its run"));
    }
    read_magnitudes(input, &mut words[zeros.len()..])?;
    // The magnitudes lie at the end. Move each stretch of them down to its place before a zero.
    let mut done = 0;
    for (zero, zeros_left) in zeros.iter().map(|&zero| zero as usize).zip((1..=zeros.len()).rev()) {
        words.copy_within(done + zeros_left..zero + zeros_left, done);
        words[zero] = 0;
        done = zero + 1;
    }
    if input.get(1) == 1 {
        read_signs(input, words);
    } else if input.get(1) == 1 {
        words.iter_mut().for_each(|word| *word |= SIGN);
    }
    Ok(())
}

/// What one pass over some words finds.
struct Survey {
    /// The least and greatest magnitude.
    least: u64,
    greatest: u64,
    /// The bits set in any word, and in all.
    any: u64,
    all: u64,
}

impl Survey {
    #[inline(always)]
    fn of(words: &[u64]) -> Survey {
        let (mut least, mut greatest, mut any, mut all) = (i64::MAX, 0, 0, u64::MAX);
        for word in words {
            // Signed, because x86 has vector comparisons for those only.
            let magnitude = (word & !SIGN) as i64;
            (least, greatest) = (least.min(magnitude), greatest.max(magnitude));
            (any, all) = (any | word, all & word);
        }
        Survey { least: least as u64, greatest: greatest as u64, any, all }
    }
}

/// The median magnitude and the spread around it, if a sample lies closer to that than to the greatest.
///
/// It does for sums, which bunch in the middle. Evenly spread values bunch at the top of their bits.
fn closer_median(words: &[u64], greatest: u64) -> Option<(u64, u64)> {
    let stride = Some(words.len() / SAMPLE).filter(|&stride| stride > 1)?;
    let mut sample: [u64; SAMPLE] = std::array::from_fn(|i| words[i * stride] & !SIGN);
    let median = *sample.select_nth_unstable(SAMPLE / 2).1;
    let spread = |pivot| sample.iter().map(|other| other.abs_diff(pivot) / SAMPLE as u64).sum::<u64>();
    // A distance that can go either way costs one more bit.
    (2 * spread(median) < spread(greatest)).then(|| (median, spread(median)))
}

/// Writes each magnitude as its distance from a pivot, without the trailing zeros that all share.
#[inline(always)]
fn write_magnitudes(out: &mut Writer, survey: &Survey, words: &[u64]) {
    let shift = (survey.any | SIGN).trailing_zeros();
    let median = closer_median(words, survey.greatest);
    let (pivot, spread) = median.unwrap_or((survey.greatest, survey.greatest - survey.least));
    let coarse = width(spread >> shift).saturating_sub(PIVOT_DIGITS);
    let pivot = pivot >> shift | mask(coarse);
    out.put(u64::from(median.is_some()) << 12 | u64::from(coarse << 6 | shift), 13);
    out.put(pivot >> coarse, 63 - shift - coarse);
    let distances = words.iter().map(|word| pivot.wrapping_sub((word & !SIGN) >> shift));
    column::write(out, distances.map(|it| if median.is_some() { zigzag(it as i64) } else { it }));
}

#[inline(always)]
fn read_magnitudes(input: &mut Reader, words: &mut [u64]) -> Result<(), Malformed> {
    let (shift, coarse, either_way) = (input.get(6) as u32, input.get(6) as u32, input.get(1) == 1);
    let digits = 63u32.checked_sub(shift + coarse).ok_or(Malformed("a magnitude is wider than a word"))?;
    let pivot = input.get(digits) << coarse | mask(coarse);
    column::read(input, words)?;
    for word in words {
        *word = pivot.wrapping_sub(if either_way { unzigzag(*word) as u64 } else { *word }) << shift;
    }
    Ok(())
}

#[inline(always)]
pub(super) fn write_signs(out: &mut Writer, words: &[u64]) {
    out.burst(
        words.len() as u64,
        #[inline(always)]
        |burst| {
            let (chunks, rest) = words.as_chunks();
            chunks.iter().for_each(|chunk| burst.put(signs(chunk), 64));
            burst.put(rest.iter().rfold(0, |signs, word| signs << 1 | word >> 63), rest.len() as u32);
        },
    );
}

#[inline(always)]
pub(super) fn read_signs(input: &mut Reader, words: &mut [u64]) {
    for chunk in words.chunks_mut(32) {
        let signs = input.get(chunk.len() as u32);
        chunk.iter_mut().enumerate().for_each(|(i, word)| *word |= signs >> i << 63);
    }
}
