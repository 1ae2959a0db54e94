//! Streams of bits, lowest first.

use super::vectorised;
use coscatter_base::Malformed;
use std::ops::{BitOr, Shl, Shr};

/// The most bits that one unaligned 8-byte access can move, wherever they start.
pub(super) const STEP: u32 = 56;

/// Eight numbers of up to [`STEP`] bits are read or written within so many bytes, as the compiler can see.
pub(super) const WINDOW_BYTES: usize = 72;

const CUT_SHORT: Malformed = Malformed("a run is cut short");

/// What a column holds. Vectors take twice as many of 32 bits.
pub(super) trait Number:
    Copy + Into<u64> + Shl<u32, Output = Self> + Shr<u32, Output = Self> + BitOr<Output = Self>
{
    /// The low bits of a word.
    fn cut(word: u64) -> Self;
}

impl Number for u32 {
    #[inline(always)]
    fn cut(word: u64) -> u32 {
        word as u32
    }
}

impl Number for u64 {
    #[inline(always)]
    fn cut(word: u64) -> u64 {
        word
    }
}

/// The number of bits up to the highest one set.
#[inline(always)]
pub(super) fn width(value: u64) -> u32 {
    64 - value.leading_zeros()
}

/// A word with its lowest `bits` set.
#[inline(always)]
pub(super) fn mask(bits: u32) -> u64 {
    !u64::MAX.unbounded_shl(bits)
}

/// Maps 0, -1, 1, -2 to 0, 1, 2, 3, so that small numbers of either sign have few bits.
#[inline(always)]
pub(super) fn zigzag(number: i64) -> u64 {
    (number << 1 ^ number >> 63) as u64
}

#[inline(always)]
pub(super) fn unzigzag(number: u64) -> i64 {
    (number >> 1) as i64 ^ -((number & 1) as i64)
}

/// Appends bits to a vector.
pub(super) struct Writer<'a> {
    out: &'a mut Vec<u8>,
    /// How many bits of the last byte are in use, or zero if all are.
    used: u32,
}

impl<'a> Writer<'a> {
    pub fn new(out: &'a mut Vec<u8>) -> Self {
        Writer { out, used: 0 }
    }

    /// Makes room for `most_bits`, and has `write` fill as many as it needs.
    #[inline(always)]
    pub fn burst(&mut self, most_bits: u64, write: impl FnOnce(&mut Burst)) {
        let at = self.out.len() - usize::from(self.used != 0);
        self.out.resize(self.out.len() + most_bits.div_ceil(8) as usize + WINDOW_BYTES, 0);
        let mut burst = Burst { pending: self.out[at].into(), used: self.used, at, bytes: self.out };
        write(&mut burst);
        let Burst { at, used, .. } = burst;
        self.used = used;
        self.out.truncate(at + usize::from(used != 0));
    }

    /// Writes a value that fits in `bits`.
    pub fn put(&mut self, value: u64, bits: u32) {
        let pending = self.out.pop_if(|_| self.used != 0).unwrap_or(0);
        let end = self.out.len() + (self.used + bits).div_ceil(8) as usize;
        self.out.extend_from_slice(&(u128::from(value) << self.used | u128::from(pending)).to_le_bytes());
        self.out.truncate(end);
        self.used = (self.used + bits) % 8;
    }

    /// Writes any value, small ones in few bits: Elias's delta code, with zero as one bit.
    pub fn number(&mut self, value: u64) {
        let (digits, scale) = (width(value), width(width(value).into()));
        self.put(1 << scale, scale + 1);
        for (value, bits) in [(digits.into(), scale.saturating_sub(1)), (value, digits.saturating_sub(1))] {
            self.put(value & mask(bits), bits);
        }
    }
}

/// A writer with its room already made, small enough to live in registers.
pub(super) struct Burst<'a> {
    bytes: &'a mut [u8],
    at: usize,
    pending: u64,
    used: u32,
}

impl Burst<'_> {
    /// Writes a value that fits in `bits`, which are at most [`STEP`].
    #[inline(always)]
    pub fn put_short(&mut self, value: u64, bits: u32) {
        // Storing every time is cheaper than a branch on whether the word is full.
        self.pending |= value << self.used;
        self.bytes[self.at..self.at + 8].copy_from_slice(&self.pending.to_le_bytes());
        self.used += bits;
        self.at += self.used as usize / 8;
        self.pending >>= self.used & 56;
        self.used %= 8;
    }

    /// Writes a value that fits in `bits`.
    #[inline(always)]
    pub fn put(&mut self, value: u64, bits: u32) {
        if bits <= STEP {
            self.put_short(value, bits);
        } else {
            self.put_short(value & mask(32), 32);
            self.put_short(value >> 32, bits - 32);
        }
    }

    /// Writes the low `bits` of each number, which are 8 or more.
    #[inline(always)]
    pub fn put_all(&mut self, numbers: &[impl Number], bits: u32) {
        let (Some(&first), mask, mut rest) = (numbers.first(), mask(bits), numbers) else { return };
        self.put(first.into() & mask, bits);
        if bits <= STEP {
            let groups = vectorised!(pack(numbers, bits, &mut self.bytes[self.at..], self.used));
            (rest, self.at) = (&numbers[8 * groups..], self.at + groups * bits as usize);
            self.pending = (rest[0].into() & mask) >> (bits - self.used);
        }
        for &number in &rest[1..] {
            self.put(number.into() & mask, bits);
        }
    }

    /// Writes that many zeros, then a one.
    #[inline(always)]
    pub fn unary(&mut self, mut zeros: u64) {
        while zeros >= STEP.into() {
            self.put_short(0, STEP);
            zeros -= u64::from(STEP);
        }
        self.put_short(1 << zeros, zeros as u32 + 1);
    }
}

/// Reads bits. Beyond the end it sees zeros, so that loops need no test: ask [`Reader::check`] afterwards.
#[derive(Clone, Copy)]
pub(super) struct Reader<'a> {
    bytes: &'a [u8],
    at_bit: u64,
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Reader { bytes, at_bit: 0 }
    }

    /// The bytes that have been read, in whole or in part, unless that is more than there are.
    #[inline(always)]
    pub fn check(&self) -> Result<usize, Malformed> {
        let read = self.at_bit.div_ceil(8);
        if read <= self.bytes.len() as u64 { Ok(read as usize) } else { Err(CUT_SHORT) }
    }

    /// A word that starts with at least the next [`STEP`] bits.
    #[inline(always)]
    pub fn peek(&self) -> u64 {
        #[cold]
        #[inline(never)]
        fn last_bytes(bytes: &[u8], at: usize) -> u64 {
            bytes.iter().skip(at).rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
        }
        let at = (self.at_bit / 8) as usize;
        let word = match self.bytes.get(at..at + 8) {
            Some(bytes) => u64::from_le(bytemuck::pod_read_unaligned(bytes)),
            None => last_bytes(self.bytes, at),
        };
        word >> (self.at_bit % 8)
    }

    #[inline(always)]
    pub fn skip(&mut self, bits: u64) {
        self.at_bit += bits;
    }

    /// Reads up to 64 bits.
    #[inline(always)]
    pub fn get(&mut self, bits: u32) -> u64 {
        let mut word = self.peek();
        if bits > STEP {
            word |= Reader { at_bit: self.at_bit + 32, ..*self }.peek() << 32;
        }
        self.skip(bits.into());
        word & mask(bits)
    }

    /// Reads what [`Burst::unary`] wrote.
    pub fn unary(&mut self) -> Result<u64, Malformed> {
        let start = self.at_bit;
        while self.peek() == 0 {
            self.skip(STEP.into());
            self.check()?;
        }
        self.skip(u64::from(self.peek().trailing_zeros()) + 1);
        Ok(self.at_bit - start - 1)
    }

    /// The bytes from the one that holds the next bit, and how many bits of that have been read.
    #[inline(always)]
    pub fn rest(&self) -> (&'a [u8], u32) {
        (self.bytes.get((self.at_bit / 8) as usize..).unwrap_or_default(), (self.at_bit % 8) as u32)
    }

    /// Reads what [`Writer::number`] wrote, if it is at most `most`.
    pub fn number(&mut self, most: u64) -> Result<u64, Malformed> {
        const TOO_LARGE: Malformed = Malformed("a number in a run is too large");
        let scale = self.peek().trailing_zeros();
        self.skip(u64::from(scale) + 1);
        self.check()?;
        let mut with_leading_one = |digits: u64| match digits {
            0 => Ok(0),
            1..=64 => Ok(1 << (digits - 1) | self.get(digits as u32 - 1)),
            _ => Err(TOO_LARGE),
        };
        let digits = with_leading_one(scale.into())?;
        let value = with_leading_one(digits)?;
        if value <= most { Ok(value) } else { Err(TOO_LARGE) }
    }
}
