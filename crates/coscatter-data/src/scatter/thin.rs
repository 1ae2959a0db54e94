//! A merger's entries for nearly empty tiles of its own block, which share lists in place of having a list and a table each.
//!
//! The lists are the leaves of a B+ tree that are sorted only when they split, and when they are finished. So a thin write
//! costs an append and its part of a few short sorts, and no sort holds up the rank.
//!
//! Invariant: a leaf has whole tiles of one sweep. After a split, none of those is crowded.

use crate::combine::{BucketSort, Write};
use crate::flow::context::Context;
use crate::plan::Tiling;
use std::collections::BTreeMap;

/// Sorting so many entries takes about as long as opening and finishing a bucket.
const CROWDED_ENTRIES: usize = 32;
/// In small tiles fewer are a crowd, so that the lists stay under a byte a slot.
const SLOTS_A_THIN_ENTRY: usize = 512;
/// A leaf is sorted in the second-level cache.
const MOST_LEAF_WRITES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Thin {
    /// By the first offset that each may hold.
    leaves: BTreeMap<u64, Vec<Write>>,
    /// The leaf that is being finished, in order, and how much of it has been taken.
    sorted: Vec<Write>,
    taken: usize,
    leaf_bytes: usize,
    sort: BucketSort,
}

/// A tile with so many entries is not thin.
pub(super) fn crowd(tiling: &Tiling) -> usize {
    CROWDED_ENTRIES.min(tiling.slots() / SLOTS_A_THIN_ENTRY)
}

impl Thin {
    /// Adds whole operands, by their offsets in one sweep. Gives back the writes of tiles that turn out crowded, tile by tile.
    pub fn add(&mut self, context: &Context, sweep: u32, mut writes: &[Write]) -> Vec<Write> {
        let (tiling, mut crowded) = (&context.routes.tiling, Vec::new());
        // Until a leaf splits, nobody knows whether it holds only repeats.
        let room =
            context.real_room_bytes().min(tiling.sweep_values() as usize * tiling.sweeps() as usize / 4);
        let most =
            (room / tiling.sweeps() as usize / size_of::<Write>()).clamp(4 * crowd(tiling), MOST_LEAF_WRITES);
        self.leaves.entry(u64::from(sweep) * tiling.sweep_values()).or_default();
        while let Some(&(offset, _)) = writes.first() {
            let end = self.leaves.range(offset + 1..).next().map_or(u64::MAX, |(&next, _)| next);
            let (&start, leaf) = self.leaves.range_mut(..=offset).next_back().expect("its sweep has one");
            let (before, count) =
                (leaf.capacity(), writes.iter().take_while(|it| (start..end).contains(&it.0)).count());
            leaf.extend_from_slice(&writes[..count]);
            writes = &writes[count..];
            let mut upper = Vec::new();
            if leaf.len() >= most {
                let (shift, sorted) = (tiling.shift(), self.sort.sort(leaf, tiling.shift()));
                leaf.clear();
                for tile in sorted.chunk_by(|a, b| a.0 >> shift == b.0 >> shift) {
                    let kept = if leaf.len() < most / 2 { &mut *leaf } else { &mut upper };
                    if tile.len() < crowd(tiling) { kept } else { &mut crowded }.extend_from_slice(tile);
                }
                leaf.shrink_to(most);
            }
            self.leaf_bytes += (leaf.capacity() + upper.capacity()) * size_of::<Write>();
            self.leaf_bytes -= before * size_of::<Write>();
            if let Some(&(first, _)) = upper.first() {
                self.leaves.insert(first >> tiling.shift() << tiling.shift(), upper);
            }
        }
        crowded
    }

    /// The first writes, in order, if there are any before the sweep that begins at `end`. No more may be added before that.
    pub fn first(&mut self, context: &Context, end: u64) -> &[Write] {
        while self.taken == self.sorted.len()
            && let Some(leaf) = self.leaves.first_entry().filter(|leaf| *leaf.key() < end)
        {
            let leaf = leaf.remove();
            std::mem::swap(
                &mut self.sorted,
                self.sort.sort(&leaf, context.spec.op.operand_entries().ilog2()),
            );
            (self.leaf_bytes, self.taken) = (self.leaf_bytes - leaf.capacity() * size_of::<Write>(), 0);
        }
        &self.sorted[self.taken..]
    }

    /// Takes those of the [`first`](Self::first) writes that lie before offset `end`, for at most `most` values. That is an even number.
    pub fn take(&mut self, end: u64, most: usize) -> &[Write] {
        let rest = &self.sorted[self.taken..];
        let end = rest.get(most).map_or(end, |next| end.min(next.0.max(rest[0].0 + 2) & !1));
        let count = rest.partition_point(|&(offset, _)| offset < end);
        self.taken += count;
        &rest[..count]
    }

    pub fn bytes(&self) -> usize {
        self.leaf_bytes
    }
}
