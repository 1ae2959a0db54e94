//! Columns of unsigned numbers, Rice-coded.
//!
//! The low bits of all numbers come first, at a fixed width, and then what is left of each in unary.
//! Kept apart like that, neither part makes the decoder wait for the number before. The width follows
//! from the mean, which bounds the unary part as a whole, so an outlier needs no escape code.

use super::batch::{self, BATCH, UnaryReader};
use super::bits::{Reader, Writer, mask, unzigzag, width, zigzag};
use crate::model::Malformed;
use crate::model::cpu::{at_full_speed, with_simd};
use std::ops::Range;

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

/// Writes `count` numbers, but not how many they are. `numbers` gives any range of them.
///
/// It is asked three times for each, a batch at a time. That is cheaper than keeping them all.
#[inline(always)]
pub(super) fn write<I: Iterator<Item = u64>>(
    out: &mut Writer,
    count: usize,
    numbers: impl Fn(Range<usize>) -> I,
) {
    if count == 0 {
        return;
    }
    let (low_sum, high_sum, any) = at_full_speed(
        #[inline(always)]
        || {
            // Summing the halves apart is exact, and unlike a 128-bit sum it vectorises.
            let (mut low_sum, mut high_sum, mut any) = (0, 0, 0);
            for number in numbers(0..count) {
                (low_sum, high_sum, any) =
                    (low_sum + (number & mask(32)), high_sum + (number >> 32), any | number);
            }
            (low_sum, high_sum, any)
        },
    );
    let shape = Shape::choose(count as u64, (u128::from(high_sum) << 32) + u128::from(low_sum), width(any));
    write_as(out, count, shape, &|start, batch| {
        at_full_speed(
            #[inline(always)]
            || {
                let numbers = numbers(start..start + batch.len());
                batch.iter_mut().zip(numbers).for_each(|(place, number)| *place = number);
            },
        );
    });
}

fn write_as(
    out: &mut Writer,
    count: usize,
    Shape { low_bits, unary_bits }: Shape,
    fill: &dyn Fn(usize, &mut [u64]),
) {
    out.put(u64::from(low_bits) << 1 | u64::from(unary_bits != 0), 8);
    let (mut numbers, mut scratch) = ([0; BATCH], batch::Scratch::EMPTY);
    let batches = || (0..count).step_by(BATCH).map(|start| (start, BATCH.min(count - start)));
    at_full_speed(
        #[inline(always)]
        || {
            out.burst(
                count as u64 * u64::from(low_bits) + unary_bits,
                #[inline(always)]
                |burst| {
                    for (start, len) in batches().filter(|_| low_bits != 0) {
                        fill(start, &mut numbers[..len]);
                        batch::write_lows(burst, &numbers[..len], low_bits, &mut scratch);
                    }
                    for (start, len) in batches().filter(|_| unary_bits != 0) {
                        fill(start, &mut numbers[..len]);
                        batch::write_unary(burst, &numbers[..len], low_bits, &mut scratch);
                    }
                },
            )
        },
    );
}

/// Reads one number for each of `places`, and has `store` put it there.
#[inline(always)]
pub(super) fn read<T>(
    input: &mut Reader,
    places: &mut [T],
    mut store: impl FnMut(&mut T, u64) + Copy,
) -> Result<(), Malformed> {
    read_batches(input, places.len(), &mut |start, numbers| {
        let places = &mut places[start..];
        store = at_full_speed(
            #[inline(always)]
            move || {
                // A copy of its own, so that what it carries from number to number stays in a register.
                let mut store = store;
                places.iter_mut().zip(numbers).for_each(|(place, &number)| store(place, number));
                store
            },
        );
    })
}

/// Gives `each` the numbers a batch at a time, with the index of the first.
fn read_batches(
    input: &mut Reader,
    count: usize,
    each: &mut dyn FnMut(usize, &[u64]),
) -> Result<(), Malformed> {
    if count == 0 {
        return Ok(());
    }
    let (has_unary, low_bits) = (input.get(1) == 1, input.get(7) as u32);
    if low_bits + u32::from(has_unary) > 64 {
        return Err(Malformed("a column is wider than a word"));
    }
    let mut lows = *input;
    input.skip(count as u64 * u64::from(low_bits));
    input.check()?;
    let (mut numbers, mut highs) = ([0; BATCH], UnaryReader::new(input));
    with_simd(
        #[inline(always)]
        |simd| {
            for start in (0..count).step_by(BATCH) {
                let numbers = &mut numbers[..BATCH.min(count - start)];
                batch::read_lows(simd, &mut lows, numbers, low_bits);
                if has_unary {
                    input.skip(highs.add_to(numbers, low_bits)?);
                }
                each(start, numbers);
            }
            Ok(())
        },
    )
}

/// Writes a signed number for each item, as its distance from the least.
#[inline(always)]
pub(super) fn write_signed<T>(out: &mut Writer, items: &[T], number: impl Fn(&T) -> i64 + Copy) {
    let least = items.iter().map(number).fold(if items.is_empty() { 0 } else { i64::MAX }, i64::min);
    out.number(zigzag(least));
    write(out, items.len(), |range| {
        items[range].iter().map(move |item| number(item).wrapping_sub(least) as u64)
    });
}

/// Reads what [`write_signed`] wrote.
#[inline(always)]
pub(super) fn read_signed<T>(
    input: &mut Reader,
    places: &mut [T],
    mut store: impl FnMut(&mut T, i64) + Copy,
) -> Result<(), Malformed> {
    let least = unzigzag(input.number(u64::MAX)?);
    read(input, places, move |place, number| store(place, least.wrapping_add(number as i64)))
}
