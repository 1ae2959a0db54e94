//! Columns of unsigned numbers, Rice-coded.
//!
//! The low bits of all numbers come first, at a fixed width, and then what is left of each in unary.
//! Kept apart like that, neither part makes the decoder wait for the number before. The width follows
//! from the mean, which bounds the unary part as a whole, so an outlier needs no escape code.

use super::batch::{self, BATCH};
use super::bits::{Number, Reader, Writer, unzigzag, width, zigzag};
use coscatter_base::Malformed;
use coscatter_os::cpu::at_full_speed;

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
pub(super) fn write<N: Number>(out: &mut Writer, numbers: impl ExactSizeIterator<Item = N>) {
    // Unlike `collect`, this loop is sure to be compiled with the caller's vector instructions.
    let (mut listed, mut wrapped_sum, mut high_sum, mut any) =
        (vec![N::cut(0); numbers.len()], 0u64, 0, N::cut(0));
    for (place, number) in listed.iter_mut().zip(numbers) {
        (*place, any) = (number, any | number);
        (wrapped_sum, high_sum) = (wrapped_sum.wrapping_add(number.into()), high_sum + (number.into() >> 32));
    }
    // Summing the high halves apart makes this exact, and unlike a 128-bit sum it vectorises.
    let sum = (u128::from(high_sum) << 32) + u128::from(wrapped_sum.wrapping_sub(high_sum << 32));
    if !listed.is_empty() {
        write_listed(out, &listed, Shape::choose(listed.len() as u64, sum, width(any.into())));
    }
}

#[inline(never)]
fn write_listed<N: Number>(out: &mut Writer, numbers: &[N], Shape { low_bits, unary_bits }: Shape) {
    out.put(u64::from(low_bits) << 1 | u64::from(unary_bits != 0), 8);
    at_full_speed(
        #[inline(always)]
        move || {
            out.burst(
                numbers.len() as u64 * u64::from(low_bits) + unary_bits,
                #[inline(always)]
                |burst| {
                    batch::write_lows(burst, numbers, low_bits);
                    if unary_bits != 0 {
                        batch::write_unary(burst, numbers, low_bits);
                    }
                },
            )
        },
    );
}

/// Fills `numbers`.
#[inline(never)]
pub(super) fn read<N: Number>(input: &mut Reader, numbers: &mut [N]) -> Result<(), Malformed> {
    if numbers.is_empty() {
        return Ok(());
    }
    let (has_unary, low_bits) = (input.get(1) == 1, input.get(7) as u32);
    if low_bits + u32::from(has_unary) > 8 * size_of::<N>() as u32 {
        return Err(Malformed("a column is wider than its numbers"));
    }
    let mut lows = *input;
    input.skip(numbers.len() as u64 * u64::from(low_bits));
    input.check()?;
    at_full_speed(
        #[inline(always)]
        move || {
            for numbers in numbers.chunks_mut(BATCH) {
                batch::read_lows(&mut lows, numbers, low_bits);
                if has_unary {
                    batch::read_unary(input, numbers, low_bits)?;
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
