//! The second level of the radix partition: sorts coarse partitions by tile, in their own pages, as they are handed over.
//!
//! A thin write has a span to itself, which takes far more memory than its entry. So they leave in lots of bounded length.

use super::buckets::Rewriter;
use super::pool::Pool;
use super::radix::Radix;
use crate::combine::Entry;
use crate::flow::context::QUANTUM;
use crate::flow::message::Span;
use crate::plan::Tiling;
use std::ops::Range;

#[derive(Default)]
pub(super) struct Refiner {
    /// The lot that is being made.
    spans: Vec<Span>,
    pages: Vec<Span>,
    /// Positions and words.
    writes: Vec<(u64, u64)>,
    sorted: Vec<(u64, u64)>,
    ends: Vec<u32>,
    entries: Vec<Entry>,
}

impl Refiner {
    /// Makes about `most` spans at most, in the order of their tiles, from the first partitions that have pages.
    /// None if that takes another quantum.
    pub fn take(
        &mut self,
        tiling: &Tiling,
        (radix, pool): (&mut Radix, &mut Pool),
        most: usize,
    ) -> Option<Vec<Span>> {
        let (mut spans, mut effort) = (std::mem::take(&mut self.spans), 0);
        while let Some((positions, writes)) = radix.first_filled() {
            // A host merges its ranks' entries only in sweeps that they have handed over whole.
            let ends_sweep = |last: &Span| tiling.sweep(last.position) < tiling.sweep(positions.start);
            let is_long = 2 * spans.len() >= most && spans.last().is_some_and(ends_sweep);
            let (writes, tiles) = (writes.min(most), (positions.end - positions.start) >> tiling.shift());
            let more = writes.min((tiles as usize).saturating_add(writes / pool.page_entries() as usize + 2));
            if is_long || spans.len() + more > most {
                break;
            } else if effort >= QUANTUM {
                self.spans = spans;
                return None;
            }
            self.pages.clear();
            radix.take_first(pool, most, &mut self.pages);
            self.writes.clear();
            for page in &self.pages {
                // Shared memory is never trusted with an index, not even our own.
                let read = |&[entry, at]: &[Entry; 2]| {
                    (at.word.clamp(positions.start, positions.end - 1), entry.word)
                };
                self.writes.extend(pool.entries(page.extent).as_chunks().0.iter().map(read));
            }
            let shift = tiling.shift();
            self.sort(&positions, shift);
            let mut rewriter = Rewriter::new(&self.pages);
            for tile in self.sorted.chunk_by(|a, b| a.0 >> shift == b.0 >> shift) {
                let start = tile[0].0 >> shift << shift;
                self.entries.clear();
                self.entries.extend(tile.iter().map(|&(at, word)| Entry { slot: (at - start) as u16, word }));
                rewriter.write(pool, start, &self.entries, &mut spans);
            }
            rewriter.release(pool);
            effort += self.writes.len();
        }
        // A crowded partition was sorted a part at a time.
        spans.sort_by_key(|span| span.position);
        Some(spans)
    }

    /// A counting sort by tile. Where tiles outnumber the writes, several share a bin, which is then sorted by comparing.
    ///
    /// It is stable, so a payload stays behind its value.
    fn sort(&mut self, positions: &Range<u64>, shift: u32) {
        let last = positions.end - 1 - positions.start;
        let bin_shift = shift.max((last / self.writes.len() as u64 + 1).next_power_of_two().ilog2());
        let bin = |position: u64| ((position - positions.start) >> bin_shift) as usize;
        self.ends.clear();
        self.ends.resize((last >> bin_shift) as usize + 2, 0);
        self.writes.iter().for_each(|write| self.ends[bin(write.0) + 1] += 1);
        (1..self.ends.len()).for_each(|at| self.ends[at] += self.ends[at - 1]);
        self.sorted.resize(self.writes.len(), (0, 0));
        for &write in &self.writes {
            let end = &mut self.ends[bin(write.0)];
            (self.sorted[*end as usize], *end) = (write, *end + 1);
        }
        if bin_shift > shift {
            let bins = self.sorted.chunk_by_mut(|a, b| bin(a.0) == bin(b.0));
            bins.for_each(|bin| bin.sort_by_key(|write| write.0 >> shift));
        }
    }
}
