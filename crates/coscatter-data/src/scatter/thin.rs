//! A merger's entries for nearly empty tiles, which share lists in place of having a list and a table each.
//!
//! The lists are the leaves of a B+ tree that are sorted only when they split, and when they are finished. So a thin write
//! costs an append and its part of a few short sorts, and no sort holds up the rank.
//!
//! Invariant: a leaf has whole tiles of one block and sweep. After a split, none of those is crowded.

use crate::combine::{BucketSort, Write};
use crate::flow::context::Context;
use crate::plan::Tiling;
use coscatter_base::Rank;
use std::collections::BTreeMap;

/// Sorting so many entries takes about as long as opening and finishing a bucket.
const CROWDED_ENTRIES: usize = 32;
/// In small tiles fewer are a crowd, so that the lists stay under a byte a slot.
const SLOTS_A_THIN_ENTRY: usize = 512;
/// A leaf is sorted in the second-level cache.
const MOST_LEAF_WRITES: usize = 32 << 10;
/// The heap gives a longer list back to the kernel, so each would take fresh pages.
const MOST_LISTED_WRITES: usize = 1 << 10;

#[derive(Default)]
struct Leaf {
    lists: Vec<Vec<Write>>,
    len: usize,
}

impl Leaf {
    fn extend(&mut self, writes: &[Write]) {
        self.len += writes.len();
        match self.lists.last_mut().filter(|last| last.len() + writes.len() <= MOST_LISTED_WRITES) {
            Some(last) => last.extend_from_slice(writes),
            None => self.lists.extend(writes.chunks(MOST_LISTED_WRITES).map(Vec::from)),
        }
    }

    /// Moves all its writes into `joined`.
    fn take<'a>(&mut self, joined: &'a mut Vec<Write>) -> &'a [Write] {
        joined.clear();
        std::mem::take(self).lists.iter().for_each(|list| joined.extend_from_slice(list));
        joined
    }
}

#[derive(Default)]
pub(super) struct Thin {
    /// By the first [`key`] that each may hold.
    leaves: BTreeMap<u64, Leaf>,
    /// The leaf that is being finished, in order, and how much of it has been taken.
    sorted: Vec<Write>,
    taken: usize,
    writes: usize,
    sort: BucketSort,
    joined: Vec<Write>,
}

/// A tile with so many entries is not thin.
pub(super) fn crowd(tiling: &Tiling) -> usize {
    CROWDED_ENTRIES.min(tiling.slots() / SLOTS_A_THIN_ENTRY)
}

/// The order in which a merger finishes values: by sweep, by owner, and then by offset.
pub(super) fn key(tiling: &Tiling, owner: Rank, offset: u64) -> u64 {
    let (values, ranks) = (tiling.sweep_values(), tiling.layout().ranks() as u64);
    (offset / values * ranks + u64::from(owner.0)) * values + offset % values
}

/// The inverse of that.
pub(super) fn place(tiling: &Tiling, key: u64) -> (Rank, u64) {
    let (values, ranks) = (tiling.sweep_values(), tiling.layout().ranks() as u64);
    (Rank((key / values % ranks) as u32), key / values / ranks * values + key % values)
}

impl Thin {
    /// Adds whole operands of a range of so many `values`, by their keys. Gives back the writes of tiles that turn out crowded, tile by tile.
    pub fn add(&mut self, context: &Context, values: u64, mut writes: &[Write]) -> Vec<Write> {
        let (tiling, mut crowded) = (&context.routes.tiling, Vec::new());
        // Until a leaf splits, nobody knows whether it holds only repeats.
        let sweep_bytes =
            (context.real_room_bytes() as u64 / u64::from(tiling.sweeps())).min(tiling.sweep_values() / 4);
        let bytes = sweep_bytes / (tiling.sweep_values() / values);
        let most = (bytes as usize / size_of::<Write>()).clamp(16 * crowd(tiling), MOST_LEAF_WRITES);
        if let Some(&(key, _)) = writes.first() {
            self.leaves.entry(key - key % tiling.sweep_values()).or_default();
        }
        while let Some(&(key, _)) = writes.first() {
            let end = self.leaves.range(key + 1..).next().map_or(u64::MAX, |(&next, _)| next);
            let (&start, leaf) = self.leaves.range_mut(..=key).next_back().expect("its sweep has one");
            let count = writes.iter().take_while(|it| (start..end).contains(&it.0)).count();
            leaf.extend(&writes[..count]);
            (writes, self.writes) = (&writes[count..], self.writes + count);
            if leaf.len >= most {
                let (shift, half, mut upper) = (tiling.shift(), leaf.len / 2, Leaf::default());
                for tile in self
                    .sort
                    .sort(leaf.take(&mut self.joined), shift)
                    .chunk_by(|a, b| a.0 >> shift == b.0 >> shift)
                {
                    match (tile.len() < crowd(tiling), leaf.len < half) {
                        (true, true) => leaf.extend(tile),
                        (true, false) => upper.extend(tile),
                        (false, _) => crowded.extend_from_slice(tile),
                    }
                }
                if let Some(list) = upper.lists.first() {
                    self.leaves.insert(list[0].0 >> shift << shift, upper);
                }
            }
        }
        self.writes -= crowded.len();
        crowded
    }

    /// The first writes, in order, if there are any before the sweep that begins at `end`. No more may be added before that.
    pub fn first(&mut self, context: &Context, end: u64) -> &[Write] {
        while self.taken == self.sorted.len()
            && let Some(leaf) = self.leaves.first_entry().filter(|leaf| *leaf.key() < end)
        {
            let (writes, shift) =
                (leaf.remove().take(&mut self.joined), context.spec.op.operand_entries().ilog2());
            std::mem::swap(&mut self.sorted, self.sort.sort(writes, shift));
            (self.writes, self.taken) = (self.writes - writes.len(), 0);
        }
        &self.sorted[self.taken..]
    }

    /// Takes those of the [`first`](Self::first) writes that lie before key `end`, for at most `most` values. That is an even number.
    pub fn take(&mut self, end: u64, most: usize) -> &[Write] {
        let rest = &self.sorted[self.taken..];
        let end = rest.get(most).map_or(end, |next| end.min(next.0.max(rest[0].0 + 2) & !1));
        let count = rest.partition_point(|&(key, _)| key < end);
        self.taken += count;
        &rest[..count]
    }

    /// A list may be half empty.
    pub fn bytes(&self) -> usize {
        2 * self.writes * size_of::<Write>()
    }
}
