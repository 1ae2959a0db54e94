//! A bit for each particle, and a place in it that can be kept beside it.

use super::scratch;
use coscatter_core::node::Refusal;

pub(super) struct Bitmap(Vec<u64>);

impl Bitmap {
    pub fn new(bits: usize, are_set: bool) -> Result<Bitmap, Refusal> {
        let mut words = scratch::zeros(bits.div_ceil(64))?;
        if are_set {
            words
                .iter_mut()
                .zip((0..bits).step_by(64))
                .for_each(|(word, first)| *word = u64::MAX >> (64 - (bits - first).min(64)));
        }
        Ok(Bitmap(words))
    }

    pub fn set(&mut self, bit: usize) {
        self.0[bit / 64] |= 1 << (bit % 64);
    }

    pub fn clear(&mut self, bit: usize) {
        self.0[bit / 64] &= !(1 << (bit % 64));
    }

    /// From the `first` bit on, which begins a word, clears each whose mark is not the `kept` one.
    #[inline]
    pub fn keep(&mut self, first: usize, marks: &[u64], kept: u64) {
        coscatter_os::cpu::at_full_speed(
            #[inline(always)]
            || {
                for (word, marks) in self.0[first / 64..].iter_mut().zip(marks.chunks(64)) {
                    *word &= (0..marks.len()).fold(0, |bits, at| bits | u64::from(marks[at] == kept) << at);
                }
            },
        );
    }
}

/// The next word, and those bits of the last that are still to come.
#[derive(Clone, Copy, Default)]
pub(super) struct Cursor {
    word: usize,
    bits: u64,
}

impl Cursor {
    /// The bits that are set, from here on.
    pub fn over(&mut self, bitmap: &Bitmap) -> impl Iterator<Item = usize> {
        std::iter::from_fn(|| {
            while self.bits == 0 {
                (self.bits, self.word) = (*bitmap.0.get(self.word)?, self.word + 1);
            }
            let bit = 64 * (self.word - 1) + self.bits.trailing_zeros() as usize;
            self.bits &= self.bits - 1;
            Some(bit)
        })
    }
}
