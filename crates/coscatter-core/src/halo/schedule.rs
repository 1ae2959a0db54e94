//! A communication schedule: which cells a rank sends to which slots, and what it does with its own slots.
//!
//! Invariant: each slot of each rank is written by one cell, and a cell that takes slots is in one pair or in one group.

use super::fields::{BATCH, Fields, Point};
use coscatter_base::Op;
use coscatter_data::combine::{Accumulator, NoMemory, Run, from_words, merge_words, to_words};
use std::ops::Range;

/// Those of the table in which groups are merged. It holds the values of any one cell.
pub(super) const TABLE_SLOTS: usize = 4096;

pub(super) fn reserve<T>(vector: &mut Vec<T>, more: usize) -> Result<(), NoMemory> {
    vector.try_reserve(more).map_err(|_| NoMemory(more.saturating_mul(size_of::<T>())))
}

pub(super) fn push<T>(vector: &mut Vec<T>, item: T) -> Result<(), NoMemory> {
    reserve(vector, 1).map(|()| vector.push(item))
}

#[derive(Default)]
pub(super) struct Schedule {
    /// By rank: how many slots it has.
    pub slots: Vec<u64>,
    /// The cells that this rank sends, and in the same order the ranks and the slots that they go to.
    pub sends: Vec<Point>,
    pub targets: Vec<(usize, Range<u64>)>,
    /// The cells that take one slot and nothing else, and those slots.
    pairs: (Vec<Point>, Vec<usize>),
    /// Cells and slots that all merge into one total, each with the number of its group. Both are in the order of those.
    members: (Vec<Point>, Vec<usize>),
    terms: (Vec<usize>, Vec<usize>),
    groups: usize,
}

impl Schedule {
    /// Says that all these `cells` get the total of themselves and the `slots`.
    pub fn receive(
        &mut self,
        mut cells: impl ExactSizeIterator<Item = Point>,
        mut slots: impl ExactSizeIterator<Item = usize>,
    ) -> Result<(), NoMemory> {
        match (cells.len(), slots.len()) {
            (1, 0) => Ok(()),
            (1, 1) => {
                cells.try_for_each(|cell| push(&mut self.pairs.0, cell))?;
                slots.try_for_each(|slot| push(&mut self.pairs.1, slot))
            }
            _ => {
                let (group, Schedule { members, terms, groups, .. }) = (self.groups, self);
                *groups += 1;
                cells.try_for_each(|cell| push(&mut members.0, cell).and(push(&mut members.1, group)))?;
                slots.try_for_each(|slot| push(&mut terms.0, slot).and(push(&mut terms.1, group)))
            }
        }
    }

    pub fn has_groups(&self) -> bool {
        self.groups > 0
    }

    /// The bits of every group's total. After an error the `table` must be cleared.
    pub fn totals(
        &self,
        (op, fields): (Op, &Fields),
        block: &[u64],
        table: &mut Accumulator,
    ) -> Result<Vec<u64>, NoMemory> {
        let (width, ty) = (fields.width(), fields.spec.ty);
        let (mut totals, mut run) = (Vec::new(), Run::default());
        reserve(&mut totals, self.groups * width)?;
        let (batch, step) = (cells_a_batch(width), TABLE_SLOTS / width);
        let (mut places, mut words, mut done) = (vec![0; batch * width], vec![0; batch * width], [0; 2]);
        for first in (0..self.groups).step_by(step) {
            for (is_own, groups) in [(true, &self.members.1), (false, &self.terms.1)] {
                let end = groups.partition_point(|&group| group < first + step);
                for start in (std::mem::replace(&mut done[usize::from(is_own)], end)..end).step_by(batch) {
                    let some = start..end.min(start + batch);
                    let words = &mut words[..some.len() * width];
                    match is_own {
                        true => fields.load(&self.members.0[some.clone()], words),
                        false => pick(block, &self.terms.0[some.clone()], words),
                    }
                    for (places, &group) in places.chunks_exact_mut(width).zip(&groups[some]) {
                        places.iter_mut().zip(((group - first) * width) as u32..).for_each(|it| *it.0 = it.1);
                    }
                    to_words(op, ty, words);
                    table.add_columns(&places, words)?;
                }
            }
            table.finish(&mut run);
            totals.extend(&run.words);
        }
        debug_assert_eq!(totals.len(), self.groups * width, "every group has a member");
        from_words(op, ty, &mut totals);
        Ok(totals)
    }

    /// Changes the fields, by a round's `block` and its groups' `totals`.
    pub fn apply(&self, fields: &mut Fields, block: &[u64], totals: &[u64]) {
        let (width, ty) = (fields.width(), fields.spec.ty);
        let batch = cells_a_batch(width);
        let (mut words, mut terms) = (vec![0; batch * width], vec![0; batch * width]);
        for (cells, slots) in self.pairs.0.chunks(batch).zip(self.pairs.1.chunks(batch)) {
            let (words, terms) = (&mut words[..cells.len() * width], &mut terms[..cells.len() * width]);
            pick(block, slots, words);
            if let Some(op) = fields.spec.op {
                fields.load(cells, terms);
                [&mut *words, terms].into_iter().for_each(|it| to_words(op, ty, it));
                merge_words(op, ty, words, terms);
                from_words(op, ty, words);
            }
            fields.store(cells, words);
        }
        for (cells, groups) in self.members.0.chunks(batch).zip(self.members.1.chunks(batch)) {
            let words = &mut words[..cells.len() * width];
            pick(totals, groups, words);
            fields.store(cells, words);
        }
    }

    pub fn bytes(&self) -> usize {
        let points = self.sends.capacity() + self.pairs.0.capacity() + self.members.0.capacity();
        let numbers = [&self.pairs.1, &self.members.1, &self.terms.0, &self.terms.1].map(Vec::capacity);
        let lists = size_of_val(&self.slots[..]) + size_of_val(&self.targets[..]);
        points * size_of::<Point>() + numbers.iter().sum::<usize>() * size_of::<usize>() + lists
    }
}

fn cells_a_batch(width: usize) -> usize {
    (4 * BATCH / width).clamp(1, BATCH)
}

/// Fills `out` with some `rows` of `all`.
fn pick(all: &[u64], rows: &[usize], out: &mut [u64]) {
    #[inline(always)]
    fn each(all: &[u64], rows: &[usize], out: &mut [u64], width: usize) {
        for (out, &row) in out.chunks_exact_mut(width).zip(rows) {
            out.copy_from_slice(&all[row * width..][..width]);
        }
    }
    // A constant width needs no call of `memcpy`.
    match out.len() / rows.len() {
        1 => each(all, rows, out, 1),
        2 => each(all, rows, out, 2),
        3 => each(all, rows, out, 3),
        4 => each(all, rows, out, 4),
        width => each(all, rows, out, width),
    }
}
