//! Turns a batch of a gather's indices into entries. Cells of the rank's own block are answered at once, and never staged.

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
    pub components: usize,
    pub value_bytes: usize,
    /// The first position of a batch, and its offsets in the block. It is answered a batch late, when those have been fetched.
    pub pending: (usize, Vec<usize>),
    pub spare: Vec<usize>,
}

impl Sieve<'_> {
    /// Takes the cells from position `first` on. Moves those that it leaves to the front, with their values' places for words, and counts them.
    #[inline(always)]
    pub fn take(&mut self, first: usize, cells: &mut [u64], words: &mut [u64]) -> usize {
        let (Range { start, end }, components) = (self.own.clone(), self.components);
        let is_own = |cell: u64| cell.wrapping_sub(start) < end - start;
        let own = cells.iter().filter(|&&cell| is_own(cell)).count();
        if FEWEST_ONE_IN * own < cells.len() {
            let words = words[..cells.len() * components].iter_mut().enumerate();
            words.for_each(|(at, word)| *word = (first * components + at) as u64);
            return cells.len();
        }
        if self.output.is_some() {
            // The others get the first cell's values for now, which saves a branch.
            let mut offsets = std::mem::take(&mut self.spare);
            offsets.resize(cells.len(), 0);
            for (offset, &cell) in offsets.iter_mut().zip(&*cells) {
                *offset = if is_own(cell) { (cell - start) as usize } else { 0 };
            }
            self.answer(&offsets);
            self.spare = std::mem::replace(&mut self.pending, (first, offsets)).1;
        }
        let mut kept = 0;
        for from in (0..cells.len()).step_by(64) {
            let bit = |(at, &cell): (usize, &u64)| u64::from(!is_own(cell)) << at;
            let some = &cells[from..cells.len().min(from + 64)];
            let mut others = some.iter().enumerate().map(bit).fold(0, |all, bit| all | bit);
            while others != 0 {
                let at = from + others.trailing_zeros() as usize;
                cells[kept] = cells[at];
                let words = words[kept * components..][..components].iter_mut().enumerate();
                words.for_each(|(nth, word)| *word = ((first + at) * components + nth) as u64);
                (kept, others) = (kept + 1, others & (others - 1));
            }
        }
        kept
    }

    /// Answers the pending cells, and meanwhile fetches the `next`. It must be called once more after the last batch.
    #[inline(always)]
    pub fn answer(&mut self, next: &[usize]) {
        let (Some(output), (first, offsets)) = (self.output.as_deref_mut(), &self.pending) else { return };
        let (block, size) = (self.block, self.components * self.value_bytes);
        match size {
            4 => copy_cells(block, [offsets, next], &mut output[first * 4..], 4),
            8 => copy_cells(block, [offsets, next], &mut output[first * 8..], 8),
            _ => copy_cells(block, [offsets, next], &mut output[first * size..], size),
        }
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
