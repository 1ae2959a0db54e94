//! How an accumulator's loops read their entries: several at a time, while later ones are fetched.

use super::run::Entry;
use coscatter_os::cpu::prefetch;

/// A slot, which may be any number until it is masked, and a word.
pub(super) type Write = (usize, u64);

/// How many writes ahead the input is fetched. It usually comes from DRAM.
const INPUT_AHEAD: usize = 192;

pub(super) trait Writes: Copy {
    fn len(self) -> usize;
    fn split_at(self, count: usize) -> (Self, Self);
    fn get(self, at: usize) -> Write;
    /// Starts to fetch the write at `at`, which may lie beyond the end: the next page often follows.
    fn fetch(self, at: usize);

    /// Starts to fetch the first writes, which no earlier step of a loop can.
    #[inline(always)]
    fn fetch_start(self) {
        (0..self.len().min(INPUT_AHEAD)).step_by(6).for_each(|at| self.fetch(at));
    }

    /// Removes the first `N` writes, if there are so many, and fetches ahead.
    #[inline(always)]
    fn take<const N: usize>(&mut self) -> Option<[Write; N]> {
        if self.len() < N {
            return None;
        }
        self.fetch(INPUT_AHEAD);
        let ((first, rest), mut writes) = (self.split_at(N), [(0, 0); N]);
        *self = rest;
        writes.iter_mut().enumerate().for_each(|(at, write)| *write = first.get(at));
        Some(writes)
    }

    /// Visits them all, and fetches ahead once a cache line.
    #[inline(always)]
    fn for_each(mut self, mut each: impl FnMut(Write)) {
        while let Some([a, b, c, d, e, f]) = self.take() {
            each(a);
            each(b);
            each(c);
            each(d);
            each(e);
            each(f);
        }
        for at in 0..self.len() {
            each(self.get(at));
        }
    }
}

impl Writes for &[Entry] {
    #[inline(always)]
    fn len(self) -> usize {
        <[Entry]>::len(self)
    }

    #[inline(always)]
    fn split_at(self, count: usize) -> (Self, Self) {
        <[Entry]>::split_at(self, count)
    }

    #[inline(always)]
    fn get(self, at: usize) -> Write {
        (self[at].slot.into(), self[at].word)
    }

    #[inline(always)]
    fn fetch(self, at: usize) {
        prefetch(self.as_ptr(), at);
    }
}

/// Slots and as many words. They have just been made, and are in the cache.
impl Writes for (&[u32], &[u64]) {
    #[inline(always)]
    fn len(self) -> usize {
        self.0.len()
    }

    #[inline(always)]
    fn split_at(self, count: usize) -> (Self, Self) {
        let (slots, words) = (self.0.split_at(count), self.1[..self.0.len()].split_at(count));
        ((slots.0, words.0), (slots.1, words.1))
    }

    #[inline(always)]
    fn get(self, at: usize) -> Write {
        (self.0[at] as usize, self.1[at])
    }

    #[inline(always)]
    fn fetch(self, _: usize) {}
}

/// The mask that takes a slot modulo the length of `table`. It also shows the compiler that the index is in bounds.
#[inline(always)]
pub(super) fn slot_mask<T>(table: &[T]) -> usize {
    assert!(!table.is_empty());
    table.len() - 1
}
