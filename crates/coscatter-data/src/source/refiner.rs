//! The second level of the radix partition: sorts coarse partitions by tile, in their own pages, as they are handed over.
//!
//! A span takes far more time and memory than an entry. So a scatter's writes to nearly empty tiles are only sorted by owner, into
//! [thin buckets](Tiling::THIN). A plan may still give each a span of its own, so they leave in lots of bounded length.

use super::buckets::Rewriter;
use super::pool::Pool;
use super::radix::Radix;
use crate::combine::{BucketSort, Entry, Write};
use crate::flow::context::QUANTUM;
use crate::flow::message::Span;
use crate::plan::Tiling;
use coscatter_base::Rank;

#[derive(Default)]
pub(super) struct Refiner {
    /// The lot that is being made, and the most spans that a plan could make of it.
    spans: Vec<Span>,
    most_made: usize,
    pages: Vec<Span>,
    writes: Vec<Write>,
    /// The owner and the offset of each, the entries of the thin ones by owner, and where each owner's end.
    places: Vec<(Rank, u64)>,
    thin: Vec<[Entry; 2]>,
    ends: Vec<u32>,
    counts: Vec<u8>,
    sort: BucketSort,
    entries: Vec<Entry>,
}

impl Refiner {
    /// Makes about `most` spans at most, in the order of their positions, from the first partitions that have pages.
    /// A tile with less than a `crowd` of writes is thin. None if that takes another quantum.
    pub fn take(
        &mut self,
        (tiling, crowd): (&Tiling, u8),
        (radix, pool): (&mut Radix, &mut Pool),
        most: usize,
    ) -> Option<Vec<Span>> {
        let (mut spans, mut effort) = (std::mem::take(&mut self.spans), 0);
        while let Some((positions, writes)) = radix.first_filled(pool) {
            // A host merges its ranks' entries only in sweeps that they have handed over whole.
            let ends_sweep = |last: &Span| tiling.sweep(last.position) < tiling.sweep(positions.start);
            let made = spans.len().max(self.most_made);
            let is_long = 2 * made >= most && spans.last().is_some_and(ends_sweep);
            let (writes, tiles) = (writes.min(most), (positions.end - positions.start) >> tiling.shift());
            let more = writes.min((tiles as usize).saturating_add(writes / pool.page_entries() as usize + 2));
            if is_long || made + more > most {
                break;
            } else if effort >= QUANTUM {
                self.spans = spans;
                return None;
            }
            self.pages.clear();
            radix.take_first(pool, most, &mut self.pages);
            self.writes.clear();
            for (at, page) in self.pages.iter().enumerate() {
                pool.pages().prefetch(&self.pages[at + 1..]);
                // Shared memory is never trusted with an index, not even our own.
                let read = |&[entry, at]: &[Entry; 2]| {
                    (at.word.max(positions.start).min(positions.end - 1), entry.word)
                };
                self.writes.extend(pool.entries(page.extent).as_chunks().0.iter().map(read));
            }
            effort += self.writes.len();
            let (shift, ranks) = (tiling.shift(), tiling.layout().ranks());
            let first = u64::from(tiling.sweep(positions.start)) * tiling.sweep_values();
            self.ends.clear();
            if crowd > 0 && tiling.may_be_thin(tiles) && self.writes.len() >= 2 * ranks {
                self.find_thin(tiling, crowd);
            }
            // Thin writes come first, so that no page parts their entries.
            let (mut rewriter, mut thin) = (Rewriter::new(&self.pages), 0);
            for (owner, end) in (0..).map(Rank).zip(self.ends.iter().map(|&end| end as usize)) {
                let entries = self.thin[std::mem::replace(&mut thin, end)..end].as_flattened();
                rewriter.write(
                    &mut pool.pages(),
                    Tiling::THIN | tiling.position(owner, first),
                    entries,
                    &mut spans,
                );
            }
            let thin_spans = spans.len();
            for tile in self.sort.sort(&self.writes, shift).chunk_by(|a, b| a.0 >> shift == b.0 >> shift) {
                let start = tile[0].0 >> shift << shift;
                self.entries.clear();
                self.entries.extend(tile.iter().map(|&(at, word)| Entry { slot: (at - start) as u16, word }));
                rewriter.write(&mut pool.pages(), start, &self.entries, &mut spans);
            }
            rewriter.release(&mut pool.pages());
            self.most_made = made + thin.min(more) + spans.len() - thin_spans;
        }
        // A crowded partition was sorted a part at a time.
        spans.sort_by_key(Span::order);
        self.most_made = 0;
        Some(spans)
    }

    /// Moves the writes of tiles that have less than a `crowd` to `thin`, in a counting sort. It counts by a hash, so a few of them stay.
    fn find_thin(&mut self, tiling: &Tiling, crowd: u8) {
        let (bits, shift) = ((4 * self.writes.len() + 2).ilog2(), tiling.shift());
        let hash = move |write: &Write| {
            ((write.0 >> shift).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - bits)) as usize
        };
        self.counts.clear();
        self.counts.resize(1 << bits, 0);
        // The others count as those of one more rank.
        let (counts, nobody) = (&mut self.counts[..], Rank(tiling.layout().ranks() as u32));
        self.writes.iter().for_each(|it| counts[hash(it)] = counts[hash(it)].saturating_add(1));
        self.ends.clear();
        self.ends.resize(nobody.index() + 1, 0);
        let (ends, len) = (&mut self.ends[..], self.writes.len().max(self.thin.len()));
        self.thin.resize(len, Default::default());
        self.places.resize(len, (nobody, 0));
        for (write, place) in self.writes.iter().zip(&mut self.places) {
            *place = if counts[hash(write)] < crowd { tiling.place(write.0) } else { (nobody, 0) };
            ends[place.0.index()] += 1;
        }
        ends.iter_mut().fold(0, |start, end| start + std::mem::replace(end, start));
        let (writes, thin, mut kept) = (&mut self.writes[..], &mut self.thin[..], 0);
        for (at, &(owner, offset)) in self.places[..writes.len()].iter().enumerate() {
            if owner == nobody {
                (writes[kept], kept) = (writes[at], kept + 1);
            } else {
                let end = &mut ends[owner.index()];
                let [value, place] = &mut thin[*end as usize];
                (value.word, place.word, *end) = (writes[at].1, offset, *end + 1);
            }
        }
        self.ends.pop();
        self.writes.truncate(kept);
    }
}
