//! The two parts of a Rice-coded column, written and read a batch at a time, in loops that vectorise.
//!
//! Short codes go eight at a time, as the bytes of one word.

use super::bits::{Burst, Number, Reader, STEP, mask};
use super::vectorised;
use crate::combine::touched::ONES;
use coscatter_base::Malformed;

/// Numbers at a time: few enough for the stack and the first-level cache.
pub(super) const BATCH: usize = 256;

const EACH_BYTE: u64 = u64::MAX / 0xff;
/// The lower byte of every two, the lower two of every four, and the lower four.
const LOWER: [u64; 3] = [0x00ff_00ff_00ff_00ff, 0x0000_ffff_0000_ffff, 0xffff_ffff];

/// Writes the code and length that `join` makes of the `byte` of each of eight numbers, or where that is too long, each `alone`.
#[inline(always)]
fn write_short<N: Number>(
    burst: &mut Burst,
    numbers: &[N],
    (byte, join): (impl Fn(N) -> u8, impl Fn(u64) -> (u64, u64)),
    alone: impl Fn(&mut Burst, u64),
) {
    let (mut bytes, mut codes, mut lens) = ([[0; 8]; BATCH / 8], [0; BATCH / 8], [0; BATCH / 8]);
    for numbers in numbers.chunks(BATCH) {
        let (groups, rest) = numbers.as_chunks::<8>();
        for (place, &number) in bytes.as_flattened_mut().iter_mut().zip(numbers) {
            *place = byte(number);
        }
        for at in 0..groups.len() {
            (codes[at], lens[at]) = join(u64::from_le_bytes(bytes[at]));
        }
        for ((group, &code), &len) in groups.iter().zip(&codes).zip(&lens) {
            if len <= STEP.into() {
                burst.put_short(code, len as u32);
                continue;
            }
            for &number in group {
                alone(burst, number.into());
            }
        }
        for &number in rest {
            alone(burst, number.into());
        }
    }
}

/// Writes the low `bits` of each number.
#[inline(always)]
pub(super) fn write_lows<N: Number>(burst: &mut Burst, numbers: &[N], bits: u32) {
    let mask = mask(bits);
    let join = |mut word: u64| {
        for (step, lower) in LOWER.into_iter().enumerate() {
            word = word & lower | (word & !lower) >> ((8 - bits) << step);
        }
        (word, 8 * u64::from(bits))
    };
    match bits {
        0 => {}
        1..8 => write_short(
            burst,
            numbers,
            (|number: N| number.into() as u8 & mask as u8, join),
            #[inline(always)]
            |burst, number| burst.put_short(number & mask, bits),
        ),
        _ => burst.put_all(numbers, bits),
    }
}

/// Writes in unary what lies above the `low_bits` of each number.
#[inline(always)]
pub(super) fn write_unary<N: Number>(burst: &mut Burst, numbers: &[N], low_bits: u32) {
    #[inline(always)]
    fn join(bytes: u64) -> (u64, u64) {
        let (mut code, mut len) = (0, 0);
        for at in 0..8 {
            len += bytes >> (8 * at) & 0xff;
            code |= (1u64 << at).wrapping_shl(len as u32);
        }
        (code, len + 8)
    }
    write_short(
        burst,
        numbers,
        // The column's shape keeps the sum of these below eight for each number.
        (|number: N| ((number >> low_bits).into() as u32).min(0xff) as u8, join),
        #[inline(always)]
        |burst, number| burst.unary(number >> low_bits),
    );
}

/// Reads `bits` for each of up to [`BATCH`] numbers.
#[inline(always)]
pub(super) fn read_lows<N: Number>(input: &mut Reader, numbers: &mut [N], bits: u32) {
    let mut rest = *input;
    input.skip(numbers.len() as u64 * u64::from(bits));
    if bits < 8 {
        let (mut words, count) = ([0; BATCH / 8], numbers.len().div_ceil(8));
        for word in &mut words[..count] {
            *word = rest.get(8 * bits);
        }
        for word in &mut words[..count] {
            for (step, lower) in LOWER.into_iter().enumerate().rev() {
                let kept = (lower & !(lower << 1)) * mask(bits << step);
                *word = *word & kept | (*word & !kept) << ((8 - bits) << step);
            }
            *word = word.to_le();
        }
        for (number, &byte) in numbers.iter_mut().zip(bytemuck::bytes_of(&words)) {
            *number = N::cut(byte.into());
        }
        return;
    }
    let groups =
        if bits <= STEP { vectorised!(unpack(rest.rest().0, rest.rest().1, numbers, bits)) } else { 0 };
    rest.skip(8 * groups as u64 * u64::from(bits));
    for number in &mut numbers[8 * groups..] {
        *number = N::cut(rest.get(bits));
    }
}

/// For each byte, the places of its ones, in the bytes of a word.
static PLACES: [u64; 256] = {
    let (mut table, mut at) = ([0; 256], 0);
    while at < 256 * 8 {
        table[at / 8] |= (ONES[at / 8][at % 8] as u64) << (at % 8 * 8);
        at += 1;
    }
    table
};

/// Puts a unary code above the `low_bits` of each of up to [`BATCH`] numbers.
///
/// A table takes a byte at a time, which avoids both a step and a branch for each code. While no word is all zeros,
/// the codes are short, and it is enough to know where each ends modulo 256.
#[inline(always)]
pub(super) fn read_unary<N: Number>(
    input: &mut Reader,
    numbers: &mut [N],
    low_bits: u32,
) -> Result<(), Malformed> {
    let ((bytes, first_bit), mut ends, mut found) = (input.rest(), [0u8; BATCH + 80], 0);
    let passed = bytes.first().map_or(0, |&byte| (u64::from(byte) & mask(first_bit)).count_ones() as usize);
    for (nth, word) in bytes.as_chunks::<8>().0.iter().enumerate() {
        if found >= passed + numbers.len() || *word == [0; 8] {
            break;
        }
        let (ends, mut more) = (&mut ends[found + 1..][..64], 0);
        let mut first = (nth as u64 % 4 * 64) * EACH_BYTE;
        for &byte in word {
            ends[more..more + 8].copy_from_slice(&(PLACES[usize::from(byte)] + first).to_le_bytes());
            (more, first) = (more + byte.count_ones() as usize, first.wrapping_add(8 * EACH_BYTE));
        }
        found += more;
    }
    ends[passed] = (first_bit as u8).wrapping_sub(1);
    let (short, rest) = numbers.split_at_mut(found.saturating_sub(passed).min(numbers.len()));
    let (mut highs, mut zeros) = ([0u8; BATCH], 0u16);
    for ((high, start), end) in highs[..short.len()].iter_mut().zip(&ends[passed..]).zip(&ends[passed + 1..])
    {
        *high = end.wrapping_sub(*start).wrapping_sub(1);
        zeros = zeros.wrapping_add((*high).into());
    }
    for (number, &high) in short.iter_mut().zip(&highs) {
        *number = *number | N::cut(high.into()) << low_bits;
    }
    input.skip(u64::from(zeros) + short.len() as u64);
    for number in rest {
        *number = *number | N::cut(input.unary()?) << low_bits;
    }
    Ok(())
}
