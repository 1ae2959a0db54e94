//! Answers at once a gather's indices of the rank's own block, so that they are never staged.
//!
//! Invariant: all passes cut the indices into the same batches. It decides for each batch, and only the first pass answers.

use crate::flow::units::with_size;
use crate::plan::Lane;
use coscatter_os::cpu::prefetch;
use std::ops::Range;

/// Where fewer than one cell in so many is the rank's own, sorting them out costs more than staging them.
const FEWEST_ONE_IN: usize = 4;

#[derive(Default)]
pub(super) struct Sieve<'a> {
    pub own: Range<u64>,
    pub block: &'a [u8],
    /// Only the first pass writes to it, before any answer has come.
    pub output: Option<&'a mut [u8]>,
    /// Cells beyond the array are neither answered nor staged.
    pub skips_outside: bool,
    pub components: usize,
    pub value_bytes: usize,
    /// The first position of a batch, and its offsets in the block. It is answered a batch late, when those have been fetched.
    pub pending: (usize, Vec<usize>),
    pub spare: Vec<usize>,
}

impl Sieve<'_> {
    /// Takes the cells from index `first` on. If it answers any, it says so, and moves their `positions` beyond any window.
    #[inline(always)]
    pub fn take<L: Lane>(&mut self, first: usize, cells: &[L], positions: &mut [L]) -> bool {
        let [start, end, beyond] = [self.own.start, self.own.end, u64::MAX].map(L::truncate);
        let is_own = |cell: L| (cell >= start) & (cell < end);
        if FEWEST_ONE_IN * (cells.iter().map(|&cell| u32::from(is_own(cell))).sum::<u32>() as usize)
            < cells.len()
        {
            return false;
        }
        if self.output.is_some() {
            // The others get the first cell's values for now, which saves a branch.
            let mut offsets = std::mem::take(&mut self.spare);
            offsets.resize(cells.len(), 0);
            for (offset, &cell) in offsets.iter_mut().zip(cells) {
                *offset = if is_own(cell) { (cell.into() - start.into()) as usize } else { 0 };
            }
            self.answer(&offsets);
            self.spare = std::mem::replace(&mut self.pending, (first, offsets)).1;
        }
        if self.components == 1 {
            positions
                .iter_mut()
                .zip(cells)
                .for_each(|(at, &cell)| *at = if is_own(cell) { beyond } else { *at });
        } else {
            let own =
                positions.chunks_exact_mut(self.components).zip(cells).filter(|&(_, &cell)| is_own(cell));
            own.for_each(|(positions, _)| positions.fill(beyond));
        }
        true
    }

    /// Answers the pending cells, and meanwhile fetches the `next`. It must be called once more after the last batch.
    #[inline(always)]
    pub fn answer(&mut self, next: &[usize]) {
        let (Some(output), (first, offsets)) = (self.output.as_deref_mut(), &self.pending) else { return };
        let (block, size) = (self.block, self.components * self.value_bytes);
        with_size!(size => copy_cells(block, [offsets, next], &mut output[first * size..], size))
    }
}

/// A constant `size` makes each copy one move.
#[inline(always)]
fn copy_cells(block: &[u8], [offsets, next]: [&[usize]; 2], output: &mut [u8], size: usize) {
    for (at, (cell, offset)) in output.chunks_exact_mut(size).zip(offsets).enumerate() {
        next.get(at).inspect(|&next| prefetch(block.as_ptr(), next * size));
        cell.copy_from_slice(&block[offset * size..][..size]);
    }
}
