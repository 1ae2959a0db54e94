//! The touched values of a block that has no dense array, span after span in pages.
//!
//! Each *shelf* has the pages of the spans that begin in one part of the block. So they can move to the dense array a shelf at a time,
//! and the block is never held twice.
//!
//! Invariant: the first `moved` shelves are in the dense array. Only those are ever locked for writing, and nobody waits for
//! a lock: in a forked child its holder may be gone.

use super::BlockError;
use coscatter_os::HUGE_PAGE_BYTES;
use coscatter_os::memory::{Buffer, Freed};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicUsize, fence};
use std::sync::{PoisonError, RwLock, RwLockReadGuard};

/// A shelf is at most a sixteenth of a block, or one span.
pub(super) const MOST_SHELVES: usize = 32;
const LEAST_SHIFT: u32 = u16::BITS;
/// The first page of a shelf of a small block, and of a large one. That is mapped, since the heap would keep what a move has freed.
const FIRST_PAGE_WORDS: [usize; 2] = [64, 4096];
/// Pages double while what lies unused at their ends is not resident. Huge ones are an eighth of their shelf at most.
const SMALL_PAGE_WORDS: usize = HUGE_PAGE_BYTES / 2 / 8;
const MOST_PAGE_WORDS: usize = 2 * HUGE_PAGE_BYTES / 8;

pub(super) type Page = Buffer<u64>;

/// Where a span's words begin: a page of its shelf, and a word of that. So a shelf holds up to 32 GiB.
pub(super) type Address = u32;

/// The words from an address on.
#[inline(always)]
pub(super) fn words(shelf: &[Page], address: Address) -> &[u64] {
    &shelf[address as usize / MOST_PAGE_WORDS][address as usize % MOST_PAGE_WORDS..]
}

#[derive(Debug, Default)]
struct Shelf {
    pages: RwLock<Vec<Page>>,
    /// The words that are used of the last page, and of all.
    used: usize,
    words: usize,
}

#[derive(Debug, Default)]
pub(super) struct Packed {
    shift: u32,
    shelves: Vec<Shelf>,
    moved: AtomicUsize,
    /// Those of earlier blocks, which it has not used yet.
    spare_pages: RwLock<Vec<Page>>,
}

impl Packed {
    /// For a block of `len` values.
    pub fn new(len: u64, spare_pages: Vec<Page>) -> Packed {
        let shift = len.div_ceil(MOST_SHELVES as u64).next_power_of_two().ilog2().max(LEAST_SHIFT);
        Packed { shift, spare_pages: spare_pages.into(), ..Packed::default() }
    }

    /// The shelf of a span that begins at `start`.
    #[inline(always)]
    pub fn shelf(&self, start: u64) -> usize {
        (start >> self.shift) as usize
    }

    /// Room for so many `words` of the span that begins at `start`, with arbitrary contents.
    pub fn append(&mut self, start: u64, words: usize) -> Result<(Address, &mut [u64]), BlockError> {
        let number = self.shelf(start);
        self.shelves.resize_with(self.shelves.len().max(number + 1), Shelf::default);
        let shelf = &mut self.shelves[number];
        let pages = shelf.pages.get_mut().unwrap_or_else(PoisonError::into_inner);
        if pages.last().is_none_or(|page| shelf.used + words > page.len()) {
            let huge = 1 << (shelf.words / 8).clamp(1, MOST_PAGE_WORDS).ilog2();
            let len = shelf
                .words
                .clamp(FIRST_PAGE_WORDS[usize::from(self.shift > LEAST_SHIFT)], SMALL_PAGE_WORDS)
                .max(words)
                .max(huge)
                .next_power_of_two();
            let spares = self.spare_pages.get_mut().unwrap_or_else(PoisonError::into_inner);
            let spare = spares.iter().rposition(|page| page.len() == len).map(|at| spares.swap_remove(at));
            super::reserve(pages, 1)?;
            pages.push(
                spare
                    .or_else(|| Buffer::zeroed(len, Freed::GoesToKernel))
                    .ok_or(BlockError::NoMemory(8 * len))?,
            );
            shelf.used = 0;
        }
        let (page, first) = (pages.len() - 1, shelf.used);
        let address =
            Address::try_from(page * MOST_PAGE_WORDS + first).map_err(|_| BlockError::NoMemory(8 * words))?;
        (shelf.used, shelf.words) = (first + words, shelf.words + words);
        Ok((address, &mut pages[page][first..][..words]))
    }

    /// The pages of a shelf, unless it has moved. [`take_moved`](Self::take_moved) must follow, once they are unlocked.
    #[inline(always)]
    pub fn read(&self, shelf: usize) -> Option<RwLockReadGuard<'_, Vec<Page>>> {
        // The lock is refused, and the pages are taken, only after the shelf has moved.
        let pages = (!self.has_moved(shelf)).then(|| self.shelves.get(shelf)?.pages.try_read().ok())??;
        (!self.has_moved(shelf)).then_some(pages)
    }

    #[inline(always)]
    pub fn has_moved(&self, shelf: usize) -> bool {
        shelf < self.moved.load(SeqCst)
    }

    /// The shelves before this one are in the dense array now.
    pub fn move_until(&self, shelf: usize) {
        self.moved.fetch_max(shelf, SeqCst);
    }

    /// The pages that are no longer needed, but for those that are being read.
    pub fn take_moved(&self) -> Vec<Page> {
        // Of a thread that has moved a shelf and one that has just unlocked it, at least one sees what the other did.
        fence(SeqCst);
        let moved = self.moved.load(SeqCst);
        let shelves = self.shelves.iter().take(moved).map(|shelf| &shelf.pages);
        let all = shelves.chain((moved > 0).then_some(&self.spare_pages));
        all.filter_map(|pages| Some(std::mem::take(&mut *pages.try_write().ok()?))).flatten().collect()
    }
}
