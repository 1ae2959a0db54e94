//! Partitioning by sorting, for writes that are too thinly spread to have a buffer and a page for each tile.
//!
//! Its time and memory follow the writes, whatever the size of the array.

use super::pool::Pool;
use crate::combine::Entry;
use crate::exchange::message::{Extent, Span};

/// Sorting so many entries takes about a quantum.
const MOST_UNSORTED: usize = 32 << 10;

pub(super) struct Sorter {
    shift: u32,
    /// Positions and words that are not yet in pages.
    unsorted: Vec<(u64, u64)>,
    spans: Vec<Span>,
    /// The limit for these and the lent ones together, since a span can take far more memory than its entries.
    most_spans: usize,
}

impl Sorter {
    pub fn new(shift: u32, most_spans: usize) -> Sorter {
        Sorter { shift, unsorted: Vec::new(), spans: Vec::new(), most_spans }
    }

    /// Takes entries until there is no room, and says how many.
    pub fn put(&mut self, pool: &mut Pool, positions: &[u64], words: &[u64]) -> usize {
        let most = MOST_UNSORTED.min(self.most_spans / 2);
        let mut taken = 0;
        while taken < positions.len() && (self.unsorted.len() < most || self.close(pool)) {
            let count = (positions.len() - taken).min(most - self.unsorted.len());
            self.unsorted
                .extend(positions[taken..][..count].iter().copied().zip(words[taken..].iter().copied()));
            taken += count;
        }
        taken
    }

    /// Sorts what it holds into pages, which the tiles share. False if there was no room for all.
    pub fn close(&mut self, pool: &mut Pool) -> bool {
        if self.spans.len() + pool.lent_extents() + self.unsorted.len() > self.most_spans {
            return self.unsorted.is_empty();
        }
        let (shift, mut done) = (self.shift, 0);
        while done < self.unsorted.len()
            && let Some(page) = pool.allocate(0, 0)
        {
            if done == 0 {
                self.unsorted.sort_unstable_by_key(|&(position, _)| position >> shift);
            }
            let (some, mut start) =
                (&self.unsorted[done..self.unsorted.len().min(done + page.len as usize)], page.start);
            for (entry, &(position, word)) in pool.entries(page).iter_mut().zip(some) {
                *entry = Entry { slot: (position & ((1 << shift) - 1)) as u16, word };
            }
            for tile in some.chunk_by(|a, b| a.0 >> shift == b.0 >> shift) {
                let extent = Extent { start, len: tile.len() as u32 };
                self.spans.push(Span { position: tile[0].0 >> shift << shift, extent });
                start += extent.len;
            }
            pool.release(Extent { start, len: page.start + page.len - start });
            done += some.len();
        }
        self.unsorted.drain(..done);
        self.unsorted.is_empty()
    }

    /// Positions, and the entries that are in pages there.
    pub fn counts(&self) -> impl Iterator<Item = (u64, usize)> {
        self.spans.iter().map(|span| (span.position, span.extent.len as usize))
    }

    /// Gives up the pages of the tiles from position `from` on, in order.
    pub fn take(&mut self, from: u64, spans: &mut Vec<Span>) {
        self.spans.sort_by_key(|span| span.position);
        spans.extend(self.spans.drain(self.spans.partition_point(|span| span.position < from)..));
    }

    /// Ends the window at position `end`. The pages beyond it must have been taken.
    pub fn truncate(&mut self, end: u64) {
        self.unsorted.retain(|&(position, _)| position < end);
    }
}
