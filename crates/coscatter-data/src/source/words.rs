//! What a pattern's entries carry: a scatter's values, or their places in a gather's output. These are `replay`'s inner loops.

use crate::combine::{Element, Entry, Pick};
use crate::flow::units::{self, with_size};
use crate::plan::Exponents;
use coscatter_os::cpu;
use std::ops::Range;

/// Each method gets the range of one chunk's values.
pub(super) trait Words {
    /// Whether the cells of the rank's own block go to [`answer`](Self::answer), and not into pages.
    const ANSWERS_OWN: bool;

    /// A lot is about to take some of a chunk, or all. Gives the effort.
    fn look_over(&mut self, chunk: Range<usize>, takes_all: bool) -> usize;

    /// Makes an entry for each pick, with a slot under `mask`.
    fn put(&self, chunk: Range<usize>, picks: (&[Pick], u16), entries: &mut [Entry]);

    /// The word of one pick of the chunk that begins at `first`.
    fn word(&self, first: usize, pick: Pick) -> u64;

    /// Starts to fetch that.
    fn fetch(&self, _first: usize, _pick: Pick) {}

    /// Serves picks of the tile that begins at `offset` of the rank's own block.
    fn answer(&mut self, chunk: Range<usize>, picks: &[Pick], offset: u64);
}

pub(super) struct Deposit<'a, T> {
    pub all: &'a [T],
    pub exponents: Option<&'a mut Exponents>,
}

impl<T: Element> Words for Deposit<'_, T> {
    const ANSWERS_OWN: bool = false;

    /// Reading from front to back is the quickest way into the cache.
    #[inline(always)]
    fn look_over(&mut self, chunk: Range<usize>, takes_all: bool) -> usize {
        const BATCH: usize = 128;
        const AHEAD: usize = 4 * BATCH;
        if !takes_all && self.exponents.is_none() {
            return 0;
        }
        let mut words = [0; BATCH];
        for batch in self.all[chunk.clone()].chunks(BATCH) {
            (0..BATCH).step_by(64 / size_of::<T>()).for_each(|at| cpu::prefetch(batch.as_ptr(), AHEAD + at));
            if let Some(exponents) = self.exponents.as_deref_mut() {
                words.iter_mut().zip(batch).for_each(|(word, value)| *word = value.to_word());
                exponents.add_all(&words[..batch.len()]);
            }
        }
        chunk.len() / 4
    }

    #[inline(always)]
    fn put(&self, chunk: Range<usize>, (picks, mask): (&[Pick], u16), entries: &mut [Entry]) {
        let values = &self.all[chunk];
        for (entry, &Pick { place, offset }) in entries.iter_mut().zip(picks) {
            *entry = Entry { slot: offset & mask, word: values[usize::from(place)].to_word() };
        }
    }

    #[inline(always)]
    fn word(&self, first: usize, pick: Pick) -> u64 {
        self.all[first + usize::from(pick.place)].to_word()
    }

    #[inline(always)]
    fn fetch(&self, first: usize, pick: Pick) {
        cpu::prefetch(self.all.as_ptr(), first + usize::from(pick.place));
    }

    /// Those have been added already.
    fn answer(&mut self, _: Range<usize>, _: &[Pick], _: u64) {}
}

/// For units of `size` bytes.
pub(super) struct Places<'a> {
    pub block: &'a [u8],
    pub output: &'a mut [u8],
    pub size: usize,
}

impl Words for Places<'_> {
    const ANSWERS_OWN: bool = true;

    fn look_over(&mut self, _: Range<usize>, _: bool) -> usize {
        0
    }

    #[inline(always)]
    fn put(&self, chunk: Range<usize>, (picks, mask): (&[Pick], u16), entries: &mut [Entry]) {
        for (entry, &pick) in entries.iter_mut().zip(picks) {
            *entry = Entry { slot: pick.offset & mask, word: self.word(chunk.start, pick) };
        }
    }

    #[inline(always)]
    fn word(&self, first: usize, pick: Pick) -> u64 {
        (first + usize::from(pick.place)) as u64
    }

    #[inline(always)]
    fn answer(&mut self, chunk: Range<usize>, picks: &[Pick], offset: u64) {
        // No tile crosses a multiple of 2^16, so the low bits of a pick's offset count from there.
        let size = self.size;
        let (block, output) =
            (&self.block[(offset as usize & !0xffff) * size..], &mut self.output[chunk.start * size..]);
        with_size!(size => for pick in picks {
            units::nth_mut(output, pick.place.into(), size).copy_from_slice(units::nth(block, pick.offset.into(), size))
        })
    }
}
