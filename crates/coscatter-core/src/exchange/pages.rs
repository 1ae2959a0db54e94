//! The staging memory. It is given out a page at a time, so that one pass grows as the one before shrinks.

use super::schedule::Trouble;
use crate::model::cpu;
use crate::model::memory::Buffer;
use std::collections::VecDeque;

/// Takes packed entries where they lie.
pub(super) type Give<'a> = dyn FnMut(&[u8]) -> Result<(), Trouble> + 'a;

pub(super) fn append_to(out: &mut Vec<u8>) -> impl FnMut(&[u8]) -> Result<(), Trouble> {
    |entries| {
        out.extend_from_slice(entries);
        Ok(())
    }
}

/// Pages are known by the places of their first bytes. The one at 0 is never given out.
pub(super) struct Pages {
    pub memory: Buffer<u8>,
    page_bytes: usize,
    /// The last is the likeliest to be in the cache.
    freed: Vec<u32>,
    /// The first page that has never been used.
    fresh: usize,
}

impl Pages {
    /// Places have 32 bits.
    pub const MOST_BYTES: usize = u32::MAX as usize;

    pub fn new(memory: Buffer<u8>) -> Pages {
        Pages { memory, page_bytes: 1, freed: Vec::new(), fresh: 0 }
    }

    /// Starts afresh with `least` bytes, or more if they are there already, but not over `most`.
    pub fn reset(&mut self, page_bytes: usize, least: usize, most: usize) -> Result<(), Trouble> {
        if self.memory.len() > most.max(least) {
            self.memory.truncate(most.max(least));
        } else if self.memory.len() < least {
            // Untouched pages cost nothing, so leave slack for the next round.
            let bytes = (least + least / 4).min(most).max(least);
            self.memory.renew(bytes).ok_or(Trouble::NoMemory(bytes))?;
        }
        self.freed.clear();
        (self.page_bytes, self.fresh) = (page_bytes, page_bytes);
        Ok(())
    }

    pub fn page_bytes(&self) -> usize {
        self.page_bytes
    }

    /// Whether more than one page in so many is free.
    pub fn has_free(&self, one_in: usize) -> bool {
        let all = self.memory.len() / self.page_bytes;
        self.freed.len() + all - self.fresh / self.page_bytes > all / one_in
    }

    pub fn take(&mut self) -> Option<u32> {
        self.freed.pop().or_else(|| {
            let page = Some(self.fresh).filter(|page| page + self.page_bytes <= self.memory.len())?;
            self.fresh += self.page_bytes;
            Some(page as u32)
        })
    }
}

/// How many entries of `entry_bytes` a page holds. One byte is spare, since every entry is written with its place.
pub(super) fn entries_in(page_bytes: usize, entry_bytes: usize) -> usize {
    (page_bytes - 1) / entry_bytes
}

/// The entries of one room, in pages of which all but the last are full.
#[derive(Default)]
pub(super) struct Chain {
    pub pages: VecDeque<u32>,
    /// What a full page holds.
    pub full_bytes: usize,
    /// What they all hold, and how much of that has been taken from the first.
    pub bytes: usize,
    taken_bytes: usize,
}

impl Chain {
    /// The entries of each page, before any are taken. The next page is fetched meanwhile.
    pub fn parts<'a>(&'a self, pages: &'a Pages) -> impl Iterator<Item = &'a [u8]> + Clone {
        (0..self.pages.len()).map(|nth| self.part(pages, nth))
    }

    fn part<'a>(&self, pages: &'a Pages, nth: usize) -> &'a [u8] {
        if let Some(&next) = self.pages.get(nth + 1) {
            (0..4).for_each(|line| {
                cpu::prefetch::<{ cpu::LATER }, _>(pages.memory.as_ptr(), next as usize + 64 * line)
            });
        }
        &pages.memory[self.pages[nth] as usize..][..self.full_bytes.min(self.bytes - nth * self.full_bytes)]
    }

    /// Gives up to `most` bytes to `give`, and frees the pages that this empties.
    pub fn take(&mut self, pages: &mut Pages, mut most: usize, give: &mut Give) -> Result<(), Trouble> {
        while !self.pages.is_empty() && most > 0 {
            let page = self.part(pages, 0);
            let (length, from) = (page.len(), self.taken_bytes);
            self.taken_bytes = length.min(from + most);
            most -= self.taken_bytes - from;
            give(&page[from..self.taken_bytes])?;
            if self.taken_bytes == length {
                (self.bytes, self.taken_bytes) = (self.bytes - length, 0);
                pages.freed.extend(self.pages.pop_front());
            }
        }
        Ok(())
    }

    /// Replaces the entries with `fewer`, and frees the pages that are left over.
    pub fn replace(&mut self, pages: &mut Pages, fewer: &[u8]) {
        for (&page, part) in self.pages.iter().zip(fewer.chunks(self.full_bytes)) {
            pages.memory[page as usize..][..part.len()].copy_from_slice(part);
        }
        self.bytes = fewer.len();
        pages.freed.extend(self.pages.drain(fewer.len().div_ceil(self.full_bytes)..));
    }

    pub fn clear(&mut self, pages: &mut Pages) {
        self.replace(pages, &[]);
    }
}
