//! A plan, laid over the tiles. A *bucket* is a tile, or a part of one that a moved range cuts off, and has one merger.
//!
//! Invariant: in any one sweep, the buckets that a merger takes from others fit its allowance of slots.

use super::moves::Plan;
use super::tiling::Tiling;
use coscatter_base::{HotRange, Malformed, Rank};
use std::collections::BTreeMap;
use std::ops::Range;

/// The smallest table of accumulators.
pub const FEWEST_SLOTS: u64 = 64;
/// The part of a merger's share that the unmerged entries of one bucket may add to it.
pub const SPARE_SHARE: f64 = 0.15;

/// Consecutive values of one tile that one rank merges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bucket {
    /// The position of its first value, from which its slots count.
    pub position: u64,
    /// The number of its values.
    pub width: usize,
    /// The owner of the values.
    pub owner: Rank,
    /// Where the first of them is in the owner's block.
    pub offset: u64,
    /// The rank where their writes meet.
    pub merger: Rank,
}

impl Bucket {
    /// See [`Tiling::THIN`].
    pub fn is_thin(&self) -> bool {
        self.position >= Tiling::THIN
    }

    /// The size of its table of accumulators.
    pub fn slots(&self) -> usize {
        table_slots(self.width as u64) as usize
    }
}

fn table_slots(width: u64) -> u64 {
    width.next_power_of_two().max(FEWEST_SLOTS)
}

/// Values of one block that another rank merges.
#[derive(Clone, Debug)]
struct Move {
    owner: Rank,
    offsets: Range<u64>,
    merger: Rank,
}

/// Every position's bucket. The same on all ranks.
#[derive(Clone, Debug)]
pub struct Routes {
    /// The tiles.
    pub tiling: Tiling,
    /// In the order of their cells.
    moves: Vec<Move>,
    /// By owner, and one more: how many of those are from earlier blocks. Empty if there are none.
    earlier_moves: Vec<u32>,
    most_moved_slots: u64,
    whole_slots: u64,
    /// The merged entries that a plan with moves expects for one merger.
    share: Option<f64>,
}

impl Routes {
    /// Every tile is merged by its owner.
    pub fn direct(tiling: Tiling) -> Routes {
        let block_values = tiling.layout().largest_block() * u64::from(tiling.layout().components());
        let whole_slots = slots_of(&tiling, &(0..block_values));
        Routes {
            tiling,
            moves: Vec::new(),
            earlier_moves: Vec::new(),
            most_moved_slots: 0,
            whole_slots,
            share: None,
        }
    }

    /// The routes of `plan`. What would give a merger more than `allowed_slots` of others' in a sweep stays with its owner.
    pub fn new(tiling: Tiling, plan: &Plan, allowed_slots: u64) -> Result<Routes, Malformed> {
        let (layout, sweep_values) = (tiling.layout(), tiling.sweep_values());
        let (mut moves, mut taken) = (Vec::<Move>::new(), BTreeMap::<(Rank, u64), u64>::new());
        for HotRange { start, end, merger } in plan.ranges(layout)? {
            let owner = layout.owner(start).ok_or(Malformed("a moved range is outside the layout"))?;
            let offset = |cell: u64| (cell - layout.block(owner).start) * u64::from(layout.components());
            let (owner, mut from) = (Rank(owner as u32), offset(start));
            while from < offset(end) {
                let sweep = from / sweep_values;
                let offsets = from..offset(end).min((sweep + 1) * sweep_values);
                let (taken, slots) = (taken.entry((merger, sweep)).or_default(), slots_of(&tiling, &offsets));
                from = offsets.end;
                if *taken + slots > allowed_slots {
                    continue;
                }
                *taken += slots;
                // Only the parts of one range are joined. Two within a tile could need a larger table than their sum.
                match moves.last_mut() {
                    Some(last)
                        if offsets.start > offset(start)
                            && (last.owner, last.offsets.end) == (owner, offsets.start)
                            && last.merger == merger =>
                    {
                        last.offsets.end = offsets.end
                    }
                    _ => moves.push(Move { owner, offsets, merger }),
                }
            }
        }
        let share =
            (plan.entries > 0 && !moves.is_empty()).then(|| plan.entries as f64 / layout.ranks() as f64);
        let mut earlier_moves = vec![0; if moves.is_empty() { 0 } else { layout.ranks() + 1 }];
        moves.iter().for_each(|moved| earlier_moves[moved.owner.index()] += 1);
        earlier_moves.iter_mut().fold(0, |earlier, own| earlier + std::mem::replace(own, earlier));
        let most_moved_slots = taken.into_values().max().unwrap_or(0);
        let mut routes = Routes { moves, earlier_moves, most_moved_slots, share, ..Routes::direct(tiling) };
        if !routes.is_direct() {
            let mut slots = vec![0; routes.tiling.layout().ranks()];
            for (offsets, merger) in (0..slots.len() as u32).flat_map(|owner| routes.ranges_of(Rank(owner))) {
                slots[merger.index()] =
                    slots_of(&routes.tiling, &offsets).saturating_add(slots[merger.index()]);
            }
            routes.whole_slots = slots.into_iter().max().unwrap_or(0);
        }
        Ok(routes)
    }

    /// Whether every tile is merged by its owner.
    pub fn is_direct(&self) -> bool {
        self.moves.is_empty()
    }

    /// The most slots that any merger needs for one sweep.
    pub fn sweep_slots(&self) -> u64 {
        self.tiling.sweep_values() + self.most_moved_slots
    }

    /// The most slots that any merger needs for all its buckets at once.
    pub fn whole_slots(&self) -> u64 {
        self.whole_slots
    }

    /// The one of [`ranges_of`](Self::ranges_of) that holds `offset`, if the block has a value there.
    #[inline]
    pub fn range(&self, owner: Rank, offset: u64) -> Option<(Range<u64>, Rank)> {
        let values = Some(self.tiling.layout().values_of(owner)).filter(|&values| offset < values)?;
        let moves = self.moves_from(owner);
        let at = moves.partition_point(|it| it.offsets.end <= offset);
        Some(match moves.get(at) {
            Some(moved) if moved.offsets.contains(&offset) => (moved.offsets.clone(), moved.merger),
            next => {
                let start = moves.get(at.wrapping_sub(1)).map_or(0, |before| before.offsets.end);
                (start..next.map_or(values, |next| next.offsets.start), owner)
            }
        })
    }

    /// The bucket that holds `position`, if the layout has a value there.
    pub fn bucket(&self, position: u64) -> Option<Bucket> {
        let ((owner, offset), slots) = (self.tiling.place(position), self.tiling.slots() as u64);
        let (offsets, merger) = self.range(owner, offset)?;
        if position >= Tiling::THIN {
            return Some(Bucket { position, width: 0, owner, offset, merger });
        }
        let tile_start = offset & !(slots - 1);
        let (start, end) = (offsets.start.max(tile_start), offsets.end.min(tile_start + slots));
        let position = position - (offset - start);
        Some(Bucket { position, width: (end - start) as usize, owner, offset: start, merger })
    }

    /// The offset at which a thin `bucket` ends.
    pub fn thin_end(&self, bucket: &Bucket) -> u64 {
        let (offsets, _) = self.range(bucket.owner, bucket.offset).expect("it is a bucket's");
        offsets.end.min(u64::from(self.tiling.sweep(bucket.position) + 1) * self.tiling.sweep_values())
    }

    /// The buckets of the tile that begins at `position`, in order.
    pub fn buckets(&self, position: u64) -> impl Iterator<Item = Bucket> + '_ {
        let end = position.saturating_add(self.tiling.slots() as u64);
        std::iter::successors(self.bucket(position), move |last| {
            Some(last.position + last.width as u64)
                .filter(|&next| next < end && !last.is_thin())
                .and_then(|next| self.bucket(next))
        })
    }

    /// The ranges that cover `owner`'s block, in order, each with its merger.
    pub fn ranges_of(&self, owner: Rank) -> Vec<(Range<u64>, Rank)> {
        let (mut ranges, mut start) = (Vec::new(), 0);
        for moved in self.moves_from(owner) {
            ranges.extend([(start..moved.offsets.start, owner), (moved.offsets.clone(), moved.merger)]);
            start = moved.offsets.end;
        }
        ranges.push((start..self.tiling.layout().values_of(owner), owner));
        ranges.retain(|(offsets, _)| !offsets.is_empty());
        ranges
    }

    /// The owner, the merger and the number of values of each moved range.
    pub fn moves(&self) -> impl Iterator<Item = (Rank, Rank, u64)> {
        self.moves.iter().map(|it| (it.owner, it.merger, it.offsets.end - it.offsets.start))
    }

    /// From so many entries on, one of `hosts` must merge what it has for `bucket`, however fast its link is.
    ///
    /// The plan has balanced merged entries. As they are, those of a block that it relieves would overload their mergers.
    /// So would those of a few hot cells, which it has left with their owner.
    pub fn overloading_entries(&self, bucket: &Bucket, hosts: usize) -> Option<usize> {
        if self.relieves(bucket.owner) {
            return Some(0);
        }
        let layout = self.tiling.layout();
        let part = bucket.width as f64 / (layout.largest_block() as f64 * f64::from(layout.components()));
        Some((self.share? / hosts as f64 * (part + SPARE_SHARE)) as usize)
    }

    /// Whether others merge any part of `owner`'s block.
    pub fn relieves(&self, owner: Rank) -> bool {
        !self.moves_from(owner).is_empty()
    }

    fn moves_from(&self, owner: Rank) -> &[Move] {
        let ends = self.earlier_moves.get(owner.index()..).and_then(<[u32]>::first_chunk);
        ends.map_or(&[], |&[first, end]| &self.moves[first as usize..end as usize])
    }

    /// The cells of `owner`'s block that others merge, in order.
    pub fn moved_from(&self, owner: Rank) -> Vec<HotRange> {
        let layout = self.tiling.layout();
        let cell = |offset: u64| layout.block(owner.index()).start + offset / u64::from(layout.components());
        let range = |it: &Move| HotRange {
            start: cell(it.offsets.start),
            end: cell(it.offsets.end),
            merger: it.merger,
        };
        self.moves_from(owner).iter().map(range).collect()
    }

    /// The memory that the table takes.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.moves[..]) + size_of_val(&self.earlier_moves[..])
    }
}

/// The slots of the tables for a range: a part of a tile at each end, and whole ones between them.
fn slots_of(tiling: &Tiling, offsets: &Range<u64>) -> u64 {
    let tile = tiling.slots() as u64;
    let head_end = offsets.start.next_multiple_of(tile).min(offsets.end);
    let tail_start = (offsets.end / tile * tile).max(head_end);
    let parts = [head_end - offsets.start, offsets.end - tail_start].into_iter().filter(|&width| width > 0);
    parts.map(table_slots).sum::<u64>() + (tail_start - head_end)
}
