//! Finds the distinct cells of a read by hybrid hash aggregation (DeWitt et al., 1984), in memory that does not grow with the read.
//!
//! Each position of the output is unused until its value comes, so it holds a link to another. The positions that ask for one cell form a
//! *chain*, and a table has the chains' heads. Once that is full, the positions of other cells go on *lists*, by a hash of the cell, and a few
//! lists at a time are then made into chains.
//!
//! Invariant: a position that awaits its value is on one chain or one list, and all positions of a cell are on the same.

use crate::progress::requests::ReadTable;
use coscatter_base::{BadInput, Cells, Layout, mix};
use coscatter_data::combine::Element;
use coscatter_os::cpu::prefetch;
use std::collections::TryReserveError;
use std::hint::select_unpredictable;
use std::ops::Range;

/// The link of a chain's or a list's last position.
pub(super) const END: u32 = u32::MAX;
/// A slot of the table that names no cell.
const EMPTY: u16 = u16::MAX;
/// So many chains or lists are followed in turn, since each step misses the cache.
pub(super) const LANES: usize = 32;
/// With so many slots for a cell, most searches end at their first.
const SLOTS_A_CELL: usize = 4;
/// Neighbours share a list, so that a walk over sorted cells reads whole cache lines.
const NEIGHBOURS: u64 = 32;
const MOST_AXES: usize = 3;

/// A read's output, whose cells have `width` values.
pub(super) struct Output<'a, T> {
    pub values: &'a mut [T],
    pub width: usize,
}

impl<T: Element> Output<'_, T> {
    #[inline(always)]
    pub fn link(&mut self, position: u32, next: u32) {
        self.values[position as usize * self.width] = T::from_raw(next.into());
    }

    #[inline(always)]
    fn next(&self, position: u32) -> u32 {
        self.values[position as usize * self.width].to_raw() as u32
    }

    #[inline(always)]
    fn prefetch(&self, position: u32) {
        prefetch(self.values.as_ptr(), position as usize * self.width);
    }

    /// Gives all positions of each chain the bits that come with its head.
    pub fn fill<'v>(&mut self, mut chains: impl Iterator<Item = (u32, &'v [u64])>) {
        let (mut lanes, mut count) = ([(END, &[][..]); LANES], 0);
        loop {
            for (lane, chain) in lanes[count..].iter_mut().zip(&mut chains) {
                self.prefetch(chain.0);
                (*lane, count) = (chain, count + 1);
            }
            if count == 0 {
                return;
            }
            for nth in 0..std::mem::take(&mut count) {
                let (position, bits) = lanes[nth];
                let (next, values) =
                    (self.next(position), &mut self.values[position as usize * self.width..]);
                match bits {
                    &[bits] => values[0] = T::from_raw(bits),
                    _ => values.iter_mut().zip(bits).for_each(|(value, &bits)| *value = T::from_raw(bits)),
                }
                self.prefetch(select_unpredictable(next == END, position, next));
                (lanes[count], count) = ((next, bits), count + usize::from(next != END));
            }
        }
    }
}

/// A read's indices, from the `first` cell on.
#[derive(Clone, Copy)]
pub(super) struct Indices<'a> {
    pub cells: Cells<'a>,
    pub layout: &'a Layout,
    pub first_index: u64,
    pub first: usize,
}

impl Indices<'_> {
    /// The cells at consecutive positions.
    #[inline]
    pub fn number(&self, position: usize, out: &mut [u64]) -> Result<(), BadInput> {
        self.layout.number(self.cells, self.first_index, self.first + position, out)
    }

    /// The cells at any `positions`, of which there are at most [`LANES`].
    #[inline]
    fn number_at(&self, positions: &[u32], out: &mut [u64]) -> Result<(), BadInput> {
        let numbered = match self.cells {
            Cells::U32(all) => self.pick(all, |it| Cells::U32(it), positions, out),
            Cells::U64(all) => self.pick(all, |it| Cells::U64(it), positions, out),
            Cells::I32(all) => self.pick(all, |it| Cells::I32(it), positions, out),
            Cells::I64(all) => self.pick(all, |it| Cells::I64(it), positions, out),
        };
        // Only then does the error name the caller's position.
        numbered.or_else(|_| {
            positions.iter().zip(out.chunks_mut(1)).try_for_each(|(&at, out)| self.number(at as usize, out))
        })
    }

    fn pick<I: Copy + Default>(
        &self,
        all: &[I],
        as_cells: fn(&[I]) -> Cells,
        positions: &[u32],
        out: &mut [u64],
    ) -> Result<(), BadInput> {
        let (axes, mut picked) = (self.layout.dimensions(), [I::default(); LANES * MOST_AXES]);
        for axis in 0..axes {
            for (nth, &position) in positions.iter().enumerate() {
                picked[nth * axes + axis] = all[(self.first + position as usize) * axes + axis];
            }
        }
        self.layout.number(as_cells(&picked[..positions.len() * axes]), self.first_index, 0, out)
    }

    #[inline(always)]
    fn prefetch(&self, position: u32) {
        let at = (self.first + position as usize) * self.layout.dimensions();
        match self.cells {
            Cells::U32(all) => prefetch(all.as_ptr(), at),
            Cells::U64(all) => prefetch(all.as_ptr(), at),
            Cells::I32(all) => prefetch(all.as_ptr(), at),
            Cells::I64(all) => prefetch(all.as_ptr(), at),
        }
    }
}

/// Maps a hash to a number below `count`.
#[inline(always)]
fn below(count: usize, hash: u64) -> usize {
    ((u128::from(hash) * count as u128) >> 64) as usize
}

/// The chains and lists of some positions.
pub(super) struct Repeats<'a> {
    table: &'a mut ReadTable,
    most_cells: usize,
    /// How many lists should fill at most half of the table.
    lists_at_once: usize,
    /// The positions that come next on the lists that are being made into chains.
    fronts: Vec<u32>,
    next_list: usize,
}

impl<'a> Repeats<'a> {
    /// For so many `positions`, with a table of at most `most_cells`.
    pub fn new(
        table: &'a mut ReadTable,
        positions: usize,
        most_cells: usize,
    ) -> Result<Self, TryReserveError> {
        fn fill<T: Clone>(vector: &mut Vec<T>, len: usize, value: T) -> Result<(), TryReserveError> {
            vector.clear();
            vector.try_reserve_exact(len).map(|()| vector.resize(len, value))
        }
        let most_cells = most_cells.clamp(LANES, EMPTY.into()).min(positions).max(1);
        let halves = 2 * (positions.saturating_sub(1) / most_cells);
        let lists = (LANES * halves).clamp(1, most_cells);
        fill(&mut table.slots, SLOTS_A_CELL * most_cells, EMPTY)?;
        fill(&mut table.lists, lists, END)?;
        table.clear();
        table.cells.try_reserve_exact(most_cells).and_then(|()| table.heads.try_reserve_exact(most_cells))?;
        let lists_at_once = (lists / halves.max(1)).max(1);
        Ok(Repeats { table, most_cells, lists_at_once, fronts: Vec::new(), next_list: 0 })
    }

    /// Makes `position` the head of its cell's chain, and gives the head before it. None if the table has no room for the cell.
    #[inline(always)]
    fn chain(&mut self, cell: u64, position: u32) -> Option<u32> {
        let ReadTable { slots, cells, heads, .. } = self.table;
        let mut slot = below(slots.len(), mix(cell));
        while let Some(&other) = cells.get(slots[slot] as usize) {
            if other == cell {
                return Some(std::mem::replace(&mut heads[slots[slot] as usize], position));
            }
            slot = if slot + 1 == slots.len() { 0 } else { slot + 1 };
        }
        (cells.len() < self.most_cells).then(|| {
            slots[slot] = cells.len() as u16;
            cells.push(cell);
            heads.push(position);
            END
        })
    }

    /// Takes in a position, and gives its link.
    #[inline(always)]
    pub fn add(&mut self, cell: u64, position: u32) -> u32 {
        self.chain(cell, position).unwrap_or_else(|| {
            let list = below(self.table.lists.len(), mix(cell / NEIGHBOURS));
            std::mem::replace(&mut self.table.lists[list], position)
        })
    }

    /// The table's cells, and the heads of their chains.
    pub fn chains(&self) -> (&[u64], &[u32]) {
        (&self.table.cells, &self.table.heads)
    }

    fn clear(&mut self) {
        if !self.table.cells.is_empty() {
            self.table.slots.fill(EMPTY);
            self.table.clear();
        }
    }

    /// Replaces the table's chains with those of the next lists. False if none is left, and it can then take other positions.
    ///
    /// Lists with more cells than the table has room for are taken in parts, so a cell of theirs may come in each.
    pub fn advance<T: Element>(&mut self, indices: Indices, out: &mut Output<T>) -> Result<bool, BadInput> {
        self.clear();
        let (mut fronts, mut cells) = (std::mem::take(&mut self.fronts), [0; LANES]);
        while self.table.cells.len() + fronts.len() <= self.most_cells {
            if fronts.is_empty() {
                let lists = self.table.lists[self.next_list..].iter_mut().take(self.lists_at_once);
                if lists.len() == 0 || 2 * self.table.cells.len() > self.most_cells {
                    break;
                }
                self.next_list += lists.len();
                fronts.extend(lists.map(|head| std::mem::replace(head, END)).filter(|&head| head != END));
                continue;
            }
            indices.number_at(&fronts, &mut cells[..fronts.len()])?;
            for (front, &cell) in fronts.iter_mut().zip(&cells) {
                let position = std::mem::replace(front, out.next(*front));
                let later = select_unpredictable(*front == END, position, *front);
                out.prefetch(later);
                indices.prefetch(later);
                out.link(position, self.chain(cell, position).expect("there is room for each front"));
            }
            fronts.retain(|&front| front != END);
        }
        self.fronts = fronts;
        if self.table.cells.is_empty() {
            self.next_list = 0;
        }
        Ok(!self.table.cells.is_empty())
    }

    /// Whether a sample shows that under a fifth of the cells beyond `own` are repeats, in a read of so many `positions`.
    ///
    /// Of the pairs of positions with one cell, a sample of a share p has p². There are no more repeats than such pairs.
    pub fn are_rare(
        &mut self,
        indices: Indices,
        positions: usize,
        own: &Range<u64>,
    ) -> Result<bool, BadInput> {
        if positions <= self.most_cells {
            return Ok(false);
        }
        let (rounds, mut others, mut pairs) = ((16 * positions.isqrt()).min(self.most_cells) / LANES, 0, 0);
        for round in 0..rounds {
            let drawn: [u32; LANES] =
                std::array::from_fn(|nth| below(positions, mix((round * LANES + nth) as u64)) as u32);
            let mut cells = [0; LANES];
            indices.number_at(&drawn, &mut cells)?;
            for (cell, position) in cells.into_iter().zip(drawn).filter(|(cell, _)| !own.contains(cell)) {
                others += 1;
                pairs +=
                    usize::from(self.chain(cell, position).is_some_and(|it| it != END && it != position));
            }
        }
        self.clear();
        Ok(5 * pairs * positions < others * rounds * LANES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads cells whose values are their numbers, plus one in the second component. Gives how many were asked for.
    fn asked(cells: &[u64], most_cells: usize) -> usize {
        let (layout, mut table, mut values) =
            (Layout::blocks(1 << 50, 2), ReadTable::default(), vec![0_u32; 2 * cells.len()]);
        let indices = Indices { cells: Cells::U64(cells), layout: &layout, first_index: 0, first: 0 };
        let (mut repeats, out) = (
            Repeats::new(&mut table, cells.len(), most_cells).unwrap(),
            &mut Output { values: &mut values, width: 2 },
        );
        (0..).zip(cells).for_each(|(position, &cell)| out.link(position, repeats.add(cell, position)));
        let mut asked = 0;
        loop {
            let (distinct, heads) = repeats.chains();
            let answers = Vec::from_iter(distinct.iter().map(|&cell| [cell, cell + 1]));
            out.fill(heads.iter().copied().zip(answers.iter().map(|it| &it[..])));
            asked += answers.len();
            if !repeats.advance(indices, out).unwrap() {
                break;
            }
        }
        assert!(values.into_iter().eq(cells.iter().flat_map(|&cell| [cell as u32, cell as u32 + 1])));
        asked
    }

    fn drawn(positions: u64, cells: u64, stride: u64) -> Vec<u64> {
        Vec::from_iter((0..positions).map(|nth| mix(nth) % cells * stride))
    }

    #[test]
    fn each_cell_is_asked_for_once_also_if_they_are_many_times_what_the_table_holds() {
        for (cells, stride) in
            [1, 100, 8192, 8193, 100_000, 1 << 30].into_iter().flat_map(|it| [(it, 1), (it, 1 << 20)])
        {
            let mut cells = drawn(400_000, cells, stride);
            let shuffled = asked(&cells, 8192);
            cells.sort_unstable();
            let sorted = asked(&cells, 8192);
            cells.dedup();
            assert_eq!([shuffled, sorted], [cells.len(); 2]);
        }
    }

    #[test]
    fn a_table_that_is_too_small_for_one_list_still_gives_each_position_its_value() {
        for positions in [0, 1, 31, 33, 50_000] {
            assert!(asked(&drawn(positions, 20_000, 1), 1) as u64 <= positions);
        }
    }

    #[test]
    fn a_sample_finds_repeats_whether_they_lie_side_by_side_or_far_apart() {
        let (layout, mut table) = (Layout::blocks(1 << 40, 2), ReadTable::default());
        let mut are_rare = |cell: fn(u64) -> u64| {
            let cells = Vec::from_iter((0..1 << 20).map(cell));
            let indices = Indices { cells: Cells::U64(&cells), layout: &layout, first_index: 0, first: 0 };
            Repeats::new(&mut table, cells.len(), 1 << 15)
                .unwrap()
                .are_rare(indices, cells.len(), &(0..1))
                .unwrap()
        };
        assert!(are_rare(|nth| nth) && are_rare(|nth| nth % 2 * nth));
        assert!(
            !are_rare(|nth| nth / 2) && !are_rare(|nth| nth % (1 << 19)) && !are_rare(|nth| nth.max(1 << 18))
        );
    }
}
