//! Columns of unsigned numbers, Rice-coded.
//!
//! The low bits of all numbers come first, at a fixed width, and then what is left of each in unary.
//! Kept apart like that, neither part makes the decoder wait for the number before. The width follows
//! from the mean, which bounds the unary part as a whole, so an outlier needs no escape code.

use super::batch::{self, BATCH, UnaryReader};
use super::bits::{Reader, Writer, mask, unzigzag, width, zigzag};
use coscatter_base::Malformed;
use coscatter_os::cpu::{at_full_speed, with_simd};

/// How a column is written.
struct Shape {
    low_bits: u32,
    /// At most this many bits of unary follow, or none if the low bits are everything.
    unary_bits: u64,
}

impl Shape {
    /// The shortest shape for `count` numbers, none wider than `widest`, that add up to `sum`.
    fn choose(count: u64, sum: u128, widest: u32) -> Shape {
        let mean_width = width((sum / u128::from(count)) as u64);
        let mut best = (count * u64::from(widest), Shape { low_bits: widest, unary_bits: 0 });
        for low_bits in mean_width.saturating_sub(2)..widest.min(mean_width + 1) {
            let zeros = (sum >> low_bits) as u64;
            // Each number loses a fraction when it is shifted: nearly a half, if the mean is not small.
            let lost = if low_bits == 0 { 0.0 } else { fraction_lost(zeros as f64 / count as f64, low_bits) };
            let bits = count * u64::from(low_bits + 1) + zeros - zeros.min((lost * count as f64) as u64);
            if bits < best.0 {
                best = (bits, Shape { low_bits, unary_bits: count + zeros });
            }
        }
        best.1
    }
}

/// Roughly the mean of what a shift drops from geometrically spread numbers, whose mean it makes `mean`.
fn fraction_lost(mean: f64, shift: u32) -> f64 {
    (0.5 - 1.0 / (12.0 * mean + 2.0)) * (1.0 - 1.0 / (1u64 << shift) as f64)
}

/// Writes the numbers, but not how many they are.
#[inline(always)]
pub(super) fn write(out: &mut Writer, numbers: impl ExactSizeIterator<Item = u64>) {
    // Unlike `collect`, this loop is sure to be compiled with the caller's vector instructions.
    let mut listed = vec![0; numbers.len()];
    listed.iter_mut().zip(numbers).for_each(|(place, number)| *place = number);
    if !listed.is_empty() {
        at_full_speed(
            #[inline(always)]
            || write_listed(out, &listed),
        );
    }
}

#[inline(always)]
fn write_listed(out: &mut Writer, numbers: &[u64]) {
    // Summing the halves apart is exact, and unlike a 128-bit sum it vectorises.
    let (count, mut low_sum, mut high_sum, mut any) = (numbers.len() as u64, 0, 0, 0);
    for number in numbers {
        (low_sum, high_sum, any) = (low_sum + (number & mask(32)), high_sum + (number >> 32), any | number);
    }
    let Shape { low_bits, unary_bits } =
        Shape::choose(count, (u128::from(high_sum) << 32) + u128::from(low_sum), width(any));
    out.put(u64::from(low_bits) << 1 | u64::from(unary_bits != 0), 8);
    let mut scratch = batch::Scratch::EMPTY;
    out.burst(
        count * u64::from(low_bits) + unary_bits,
        #[inline(always)]
        |burst| {
            for numbers in numbers.chunks(BATCH).filter(|_| low_bits != 0) {
                batch::write_lows(burst, numbers, low_bits, &mut scratch);
            }
            for numbers in numbers.chunks(BATCH).filter(|_| unary_bits != 0) {
                batch::write_unary(burst, numbers, low_bits, &mut scratch);
            }
        },
    );
}

/// Fills `numbers`.
pub(super) fn read(input: &mut Reader, numbers: &mut [u64]) -> Result<(), Malformed> {
    if numbers.is_empty() {
        return Ok(());
    }
    let (has_unary, low_bits) = (input.get(1) == 1, input.get(7) as u32);
    if low_bits + u32::from(has_unary) > 64 {
        return Err(Malformed("a column is wider than a word"));
    }
    let mut lows = *input;
    input.skip(numbers.len() as u64 * u64::from(low_bits));
    input.check()?;
    let mut highs = UnaryReader::new(input);
    with_simd(
        #[inline(always)]
        |simd| {
            for numbers in numbers.chunks_mut(BATCH) {
                batch::read_lows(simd, &mut lows, numbers, low_bits);
                if has_unary {
                    input.skip(highs.add_to(numbers, low_bits)?);
                }
            }
            Ok(())
        },
    )
}

/// Writes signed numbers, as their distances from the least.
#[inline(always)]
pub(super) fn write_signed(out: &mut Writer, numbers: impl ExactSizeIterator<Item = i64> + Clone) {
    let least = numbers.clone().fold(if numbers.len() == 0 { 0 } else { i64::MAX }, i64::min);
    out.number(zigzag(least));
    write(out, numbers.map(|number| number.wrapping_sub(least) as u64));
}

/// Reads what [`write_signed`] wrote, in two's complement.
#[inline(always)]
pub(super) fn read_signed(input: &mut Reader, numbers: &mut [u64]) -> Result<(), Malformed> {
    let least = unzigzag(input.number(u64::MAX)?);
    read(input, numbers)?;
    numbers.iter_mut().for_each(|number| *number = number.wrapping_add_signed(least));
    Ok(())
}
