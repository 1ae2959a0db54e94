//! Streams of bits, lowest first.

use coscatter_base::Malformed;

/// The most bits that one unaligned 8-byte access can move, wherever they start.
pub(super) const STEP: u32 = 56;

pub(super) const CUT_SHORT: Malformed = Malformed("a run is cut short");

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
        self.out.resize(self.out.len() + most_bits.div_ceil(8) as usize + 8, 0);
        let mut burst = Burst { pending: self.out[at].into(), used: self.used, at, bytes: self.out };
        write(&mut burst);
        let Burst { at, used, .. } = burst;
        self.used = used;
        self.out.truncate(at + usize::from(used != 0));
    }

    /// Writes a value that fits in `bits`.
    pub fn put(&mut self, value: u64, bits: u32) {
        self.burst(bits.into(), |burst| burst.put(value, bits));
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

    /// Writes the low `bits` of each number, from 8 to [`STEP`]. `words` is scratch, and as long.
    ///
    /// A number fills a byte at least, so each store needs only its own number and the one before. Vectors
    /// prepare them all, and no store waits for another.
    #[inline(always)]
    pub fn put_all(&mut self, numbers: &[u64], bits: u32, words: &mut [u64]) {
        let ([first, later @ ..], [first_word, later_words @ ..]) = (numbers, &mut *words) else { return };
        let (mask, bits, mut bit) = (mask(bits), u64::from(bits), u64::from(self.used));
        *first_word = self.pending | (first & mask) << bit;
        for ((word, number), before) in later_words.iter_mut().zip(later).zip(numbers) {
            bit += bits;
            *word = (number & mask) << (bit % 8) | (before & mask) >> (bits - bit % 8);
        }
        let (bytes, mut bit) = (&mut self.bytes[self.at..], self.used as usize);
        for word in &words[..numbers.len()] {
            bytes[bit / 8..bit / 8 + 8].copy_from_slice(&word.to_le_bytes());
            bit += bits as usize;
        }
        (self.at, self.used) = (self.at + bit / 8, bit as u32 % 8);
        self.pending = (numbers[numbers.len() - 1] & mask) >> (bits - u64::from(self.used));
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
