//! A merger's entries for nearly empty tiles of its own block, which share lists in place of having a list and a table each.
//!
//! The lists are the leaves of a B+ tree that are sorted only when they split, and when they are finished. So a thin write
//! costs an append and its part of a few short sorts, and no sort holds up the rank.
//!
//! Invariant: a leaf has whole tiles of one sweep. After a split, none of those is crowded.

use crate::combine::Entry;
use crate::plan::Tiling;
use coscatter_base::Op;
use std::collections::BTreeMap;

/// Sorting so many entries takes about as long as opening and finishing a bucket.
const CROWDED_ENTRIES: usize = 32;
/// In small tiles fewer are a crowd, so that the lists stay under a byte a slot.
const SLOTS_A_THIN_ENTRY: usize = 512;
const LEAF_CROWDS: usize = 16;

/// A position and a word.
pub(super) type Write = (u64, u64);

#[derive(Default)]
pub(super) struct Thin {
    /// By the first position that each may hold.
    leaves: BTreeMap<u64, Vec<Write>>,
    /// The leaf that is being finished, in order, and how much of it has been taken.
    sorted: Vec<Write>,
    taken: usize,
    leaf_bytes: usize,
}

/// A tile with so many entries is not thin.
pub(super) fn crowd(tiling: &Tiling) -> usize {
    CROWDED_ENTRIES.min(tiling.slots() / SLOTS_A_THIN_ENTRY)
}

/// Gives the position at which a write's operand begins. A stable sort by it leaves each payload behind its value.
pub(super) fn operand(op: Op) -> impl Fn(&Write) -> u64 {
    let mask = !(op.operand_entries() as u64 - 1);
    move |&(position, _)| position & mask
}

impl Thin {
    /// Adds less than a crowd to the tile at `position`. Gives back, in order, the writes of tiles that turn out crowded.
    pub fn add(
        &mut self,
        (tiling, op): (&Tiling, Op),
        (position, sweep): (u64, u32),
        entries: &[Entry],
    ) -> Vec<Write> {
        let (start, most) = (tiling.positions(&(sweep..sweep)).start, LEAF_CROWDS * crowd(tiling));
        let leaf = match self.leaves.range_mut(..=position).next_back() {
            Some((&first, leaf)) if first >= start => leaf,
            _ => self.leaves.entry(start).or_default(),
        };
        let (before, mask) = (leaf.capacity(), tiling.slots() as u64 - 1);
        leaf.extend(entries.iter().map(|&Entry { slot, word }| (position | u64::from(slot) & mask, word)));
        self.leaf_bytes += (leaf.capacity() - before) * size_of::<Write>();
        let mut crowded = Vec::new();
        if leaf.len() + crowd(tiling) > most {
            leaf.sort_by_key(operand(op));
            let mut kept = Vec::with_capacity(most);
            for tile in leaf.chunk_by(|a, b| tiling.tile(a.0) == tiling.tile(b.0)) {
                if tile.len() < crowd(tiling) { &mut kept } else { &mut crowded }.extend_from_slice(tile);
            }
            let middle = kept.get(most / 2).map(|&(position, _)| position & !mask);
            let lower = middle.map_or(kept.len(), |middle| kept.partition_point(|it| it.0 < middle));
            leaf.clear();
            leaf.extend(kept.drain(..lower));
            if let Some(middle) = middle {
                self.leaf_bytes += kept.capacity() * size_of::<Write>();
                self.leaves.insert(middle, kept);
            }
        }
        crowded
    }

    /// The first writes, in order, if there are any before the sweep that begins at `end`. No more may be added before that.
    pub fn first(&mut self, op: Op, end: u64) -> &[Write] {
        while self.taken == self.sorted.len()
            && let Some(leaf) = self.leaves.first_entry().filter(|leaf| *leaf.key() < end)
        {
            (self.sorted, self.taken) = (leaf.remove(), 0);
            self.leaf_bytes -= self.sorted.capacity() * size_of::<Write>();
            self.sorted.sort_by_key(operand(op));
        }
        &self.sorted[self.taken..]
    }

    /// Takes those of the [`first`](Self::first) writes that lie before position `end`.
    pub fn take(&mut self, end: u64) -> &[Write] {
        let rest = &self.sorted[self.taken..];
        let count = rest.partition_point(|&(position, _)| position < end);
        self.taken += count;
        &rest[..count]
    }

    pub fn bytes(&self) -> usize {
        self.leaf_bytes
    }
}
