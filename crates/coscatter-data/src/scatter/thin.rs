//! A merger's entries for nearly empty tiles, which share lists in place of having a list and a table each.
//!
//! The lists are the leaves of a B+ tree that are sorted only when they split, and when they are finished. So a thin write
//! costs an append and its part of a few short sorts, and no sort holds up the rank.
//!
//! Once they outgrow the merger's room, a full leaf first merges its repeats, and splits only if it is still over half full.
//! So they grow with the cells that are written, and not with the writes.
//!
//! Invariant: a leaf has whole tiles of one block and sweep. After a split, none of those is crowded.

use crate::combine::{BucketSort, Write};
use crate::flow::accumulators::Accumulators;
use crate::flow::context::Context;
use crate::flow::error::ExchangeError;
use crate::flow::keys::{KeyedRun, count_before};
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
    pub run: KeyedRun,
    /// By owner: how many writes have been merged into others, and are in no receipt yet.
    merged_away: BTreeMap<Rank, usize>,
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
    ///
    /// It is given `accumulators` if memory is short.
    pub fn add(
        &mut self,
        context: &Context,
        mut accumulators: Option<&mut Accumulators>,
        values: u64,
        mut writes: &[Write],
    ) -> Result<Vec<Write>, ExchangeError> {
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
                let before = leaf.take(&mut self.joined).len();
                if let Some(accumulators) = &mut accumulators {
                    let sorted = self.sort.sort(&self.joined, context.spec.op.operand_entries().ilog2());
                    self.run.merge_all((context, accumulators), sorted, &mut self.joined)?;
                    *self.merged_away.entry(place(tiling, key).0).or_default() += before - self.joined.len();
                    self.writes -= before - self.joined.len();
                }
                let (shift, left, mut upper) = (tiling.shift(), self.joined.len(), Leaf::default());
                let half = if 2 * left <= most { left } else { left / 2 };
                for tile in self.sort.sort(&self.joined, shift).chunk_by(|a, b| a.0 >> shift == b.0 >> shift)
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
        Ok(crowded)
    }

    /// Another host has merged so many writes to `owner`'s block into those that are about to be added.
    pub fn note_merged_away(&mut self, owner: Rank, writes: u64) {
        // No count from a peer may overflow the sums. One so large is wrong, and the round's balance shows that.
        *self.merged_away.entry(owner).or_default() += writes.min(1 << 40) as usize;
    }

    /// How many writes to `owner`'s block have been merged into others since the last call. A receipt for those others follows.
    pub fn take_merged_away(&mut self, owner: Rank) -> usize {
        self.merged_away.remove(&owner).unwrap_or(0)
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

    /// Takes those of the [`first`](Self::first) writes that lie before key `end`, for at most `most` values.
    pub fn take(&mut self, end: u64, most: usize) -> &[Write] {
        let rest = &self.sorted[self.taken..];
        let count = count_before(rest, end, most);
        self.taken += count;
        &rest[..count]
    }

    /// A list may be half empty.
    pub fn bytes(&self) -> usize {
        2 * self.writes * size_of::<Write>()
    }
}
