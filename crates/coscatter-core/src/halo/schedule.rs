//! A communication schedule: which cells a rank sends to which slots, and what it does with its own slots.
//!
//! Cells and slots that merge into one total are a *group*. Groups of one size lie side by side, as the rows of a sliced
//! ELLPACK matrix do, so that they are merged in vectors.
//!
//! Invariant: each slot of each rank is written by one cell, and no cell is in two groups.

use super::fields::{BATCH, Fields};
use super::points::{Point, Points, push, reserve};
use coscatter_data::combine::{NoMemory, merge_rows};
use std::collections::BTreeMap;
use std::ops::Range;

/// So many terms are merged at a time, in the first-level cache, unless one group has more.
const BATCH_TERMS: usize = 2048;

pub(super) struct Schedule {
    /// By rank: how many slots it has.
    pub slots: Vec<u64>,
    /// The cells that this rank sends, and in the same order the ranks and the slots that they go to.
    pub sends: Points,
    pub targets: Vec<(usize, Range<u64>)>,
    groups: Vec<Groups>,
}

/// So many groups of one size: the first cell of each, then the second, and likewise their slots.
struct Groups {
    count: usize,
    cells: Points,
    slots: Vec<u32>,
}

/// A schedule that is being made.
#[derive(Default)]
pub(super) struct Builder {
    pub slots: Vec<u64>,
    pub sends: Vec<Point>,
    pub targets: Vec<(usize, Range<u64>)>,
    /// By their numbers of cells and slots, group after group.
    groups: BTreeMap<[usize; 2], (Vec<Point>, Vec<u32>)>,
}

impl Builder {
    /// Says that all these `cells` get the total of themselves and the `slots`. Groups that follow each other should lie close.
    pub fn receive(
        &mut self,
        mut cells: impl ExactSizeIterator<Item = Point>,
        mut slots: impl ExactSizeIterator<Item = usize>,
    ) -> Result<(), NoMemory> {
        if cells.len() + slots.len() == 1 {
            return Ok(());
        }
        let all = self.groups.entry([cells.len(), slots.len()]).or_default();
        cells.try_for_each(|cell| push(&mut all.0, cell))?;
        slots.try_for_each(|slot| push(&mut all.1, slot.try_into().map_err(|_| NoMemory(usize::MAX))?))
    }

    pub fn finish(self, has_nodes: bool) -> Result<Schedule, NoMemory> {
        fn transposed<T: Copy>(all: &[T], each: usize) -> impl Iterator<Item = T> {
            (0..each).flat_map(move |nth| all[nth..].iter().step_by(each).copied())
        }
        let mut groups = Vec::new();
        for (size, (cells, by_group)) in self.groups {
            let (count, mut slots) = (cells.len() / size[0], Vec::new());
            reserve(&mut slots, by_group.len())?;
            slots.extend(transposed(&by_group, size[1]));
            push(
                &mut groups,
                Groups { count, cells: Points::new(has_nodes, transposed(&cells, size[0]))?, slots },
            )?;
        }
        let sends = Points::new(has_nodes, self.sends.into_iter())?;
        Ok(Schedule { slots: self.slots, sends, targets: self.targets, groups })
    }
}

impl Groups {
    /// How many are merged at a time, and their terms.
    fn batch(&self, width: usize) -> (usize, usize) {
        let terms = (self.cells.len() + self.slots.len()) / self.count * width;
        let groups = (BATCH_TERMS / terms).clamp(1, BATCH.min(self.count));
        (groups, groups * terms)
    }
}

impl Schedule {
    /// How many terms [`apply`](Self::apply) needs room for.
    pub fn most_terms(&self, width: usize) -> usize {
        self.groups.iter().map(|it| it.batch(width).1).max().unwrap_or(0)
    }

    /// Changes the fields by a round's `block`.
    pub fn apply(&self, fields: &mut Fields, block: &[u64], terms: &mut [u64]) {
        let width = fields.width();
        for groups @ &Groups { count, ref cells, ref slots } in &self.groups {
            let (batch, [own_rows, slot_rows]) =
                (groups.batch(width).0, [cells.len() / count, slots.len() / count]);
            for first in (0..count).step_by(batch) {
                let some = batch.min(count - first);
                let (places, columns) =
                    (|row: usize| row * count + first..row * count + first + some, some * width);
                let terms = &mut terms[..(slot_rows + own_rows) * columns];
                let (theirs, own) = terms.split_at_mut(slot_rows * columns);
                for (row, terms) in theirs.chunks_mut(columns).enumerate() {
                    pick(block, &slots[places(row)], terms, width);
                }
                if let Some(op) = fields.spec.op {
                    own.chunks_mut(columns)
                        .enumerate()
                        .for_each(|(row, it)| fields.load(cells, places(row), it));
                    merge_rows(op, fields.spec.ty, terms, columns);
                }
                (0..own_rows).for_each(|row| fields.store(cells, places(row), &mut terms[..columns]));
            }
        }
    }

    pub fn bytes(&self) -> usize {
        let groups =
            self.groups.iter().map(|it| size_of::<Groups>() + it.cells.bytes() + size_of_val(&it.slots[..]));
        let lists = size_of_val(&self.slots[..]) + size_of_val(&self.targets[..]);
        self.sends.bytes() + groups.sum::<usize>() + lists
    }
}

/// Fills `out` with some `rows` of `all`.
fn pick(all: &[u64], rows: &[u32], out: &mut [u64], width: usize) {
    #[inline(always)]
    fn each(all: &[u64], rows: &[u32], out: &mut [u64], width: usize) {
        for (out, &row) in out.chunks_exact_mut(width).zip(rows) {
            out.copy_from_slice(&all[row as usize * width..][..width]);
        }
    }
    // A constant width needs no call of `memcpy`.
    match width {
        1 => each(all, rows, out, 1),
        2 => each(all, rows, out, 2),
        3 => each(all, rows, out, 3),
        4 => each(all, rows, out, 4),
        width => each(all, rows, out, width),
    }
}
