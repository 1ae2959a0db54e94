//! Turns a batch of a gather's indices into entries. Cells of the rank's own block are answered at once, and never staged.

use std::ops::Range;

/// Where fewer than one cell in so many is the rank's own, sorting them out costs more than staging them.
const FEWEST_ONE_IN: usize = 4;

pub(super) struct Sieve<'a> {
    pub own: Range<u64>,
    pub block: &'a [u8],
    /// Only the first pass writes to it, before any answer has come.
    pub output: Option<&'a mut [u8]>,
    pub components: usize,
    pub value_bytes: usize,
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
        if let Some(output) = self.output.as_deref_mut() {
            let size = components * self.value_bytes;
            // The others get the first cell's values for now, which saves a branch.
            let offsets = cells.iter().map(|&cell| if is_own(cell) { (cell - start) as usize } else { 0 });
            match size {
                4 => copy_cells(self.block, offsets, &mut output[first * 4..], 4),
                8 => copy_cells(self.block, offsets, &mut output[first * 8..], 8),
                _ => copy_cells(self.block, offsets, &mut output[first * size..], size),
            }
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
}

/// A constant `size` makes each copy one move.
#[inline(always)]
fn copy_cells(block: &[u8], offsets: impl Iterator<Item = usize>, output: &mut [u8], size: usize) {
    for (cell, offset) in output.chunks_exact_mut(size).zip(offsets) {
        cell.copy_from_slice(&block[offset * size..][..size]);
    }
}
