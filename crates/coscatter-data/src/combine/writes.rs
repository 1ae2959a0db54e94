//! How an accumulator's loops read their entries: several at a time, while later ones are fetched.

use super::run::Entry;
use coscatter_os::cpu::prefetch;

/// A slot, which may be any number until it is masked, and a word.
pub(super) type Write = (usize, u64);

/// How many writes ahead the input is fetched. It usually comes from DRAM.
const INPUT_AHEAD: usize = 192;
/// How many writes ahead their slots are fetched. A merger has many tables open, and a cache holds one.
const TABLE_AHEAD: usize = 48;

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

    /// Gives `each` the writes `N` at a time, until it refuses some or too few are left. Returns how many it took.
    ///
    /// Meanwhile it fetches later writes, and has `fetch_slot` fetch their places in the table.
    #[inline(always)]
    fn in_groups<const N: usize>(
        self,
        fetch_slot: impl Fn(usize),
        mut each: impl FnMut([Write; N]) -> bool,
    ) -> usize {
        let mut rest = self.split_at(0).1;
        for ahead in [TABLE_AHEAD, 0] {
            while rest.len() >= ahead + N {
                let mut group = [(0, 0); N];
                rest.fetch(INPUT_AHEAD);
                for (at, write) in group.iter_mut().enumerate() {
                    fetch_slot(rest.get(ahead + at).0);
                    *write = rest.get(at);
                }
                if !each(group) {
                    return self.len() - rest.len();
                }
                rest = rest.split_at(N).1;
            }
        }
        self.len() - rest.len()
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

/// Where a value lies among up to 65,536, and the low bits of where it goes in its owner's block.
#[derive(Clone, Copy)]
pub(crate) struct Pick {
    pub place: u16,
    pub offset: u16,
}

/// Picks, and the words that they pick from.
impl Writes for (&[Pick], &[u64]) {
    #[inline(always)]
    fn len(self) -> usize {
        self.0.len()
    }

    #[inline(always)]
    fn split_at(self, count: usize) -> (Self, Self) {
        let (first, rest) = self.0.split_at(count);
        ((first, self.1), (rest, self.1))
    }

    #[inline(always)]
    fn get(self, at: usize) -> Write {
        (self.0[at].offset.into(), self.1[usize::from(self.0[at].place)])
    }

    #[inline(always)]
    fn fetch(self, at: usize) {
        prefetch(self.0.as_ptr(), 2 * at);
    }
}

/// The mask that takes a slot modulo the length of `table`. It also shows the compiler that the index is in bounds.
#[inline(always)]
pub(super) fn slot_mask<T>(table: &[T]) -> usize {
    assert!(!table.is_empty());
    table.len() - 1
}
