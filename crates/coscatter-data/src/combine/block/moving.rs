//! Moves a growing block's packed values to a dense array, a little with each insert, as incremental rehashing does.
//!
//! Moving a sixteenth of a large block at once would hold up its rank. Invariant: the array is no part of the block until
//! it has every span. A block that is whole before that stays packed.

use super::dense::{Dense, Pages};
use super::{Block, SPAN_VALUES, Span};
use crate::combine::element::Element;

/// An insert moves so many times as much as it adds. So the packed values grow by at most a seventh more.
const PACE: usize = 8;
/// So few values are moved at once.
const SHORT_VALUES: usize = PACE * SPAN_VALUES;

#[derive(Debug)]
pub(super) struct Move {
    dense: Dense,
    /// It may have more room than the block's own vector of bitmaps.
    bits: Vec<u64>,
    /// The starts of the spans that the array lacks, and how many values they hold.
    starts: Vec<u64>,
    values: usize,
}

impl Move {
    fn add(&mut self, start: u64, span: Span) {
        self.starts.push(start);
        self.values += span.values();
    }
}

impl Span {
    fn values(self) -> usize {
        match self {
            Span::Thin(thin) => thin.count.into(),
            Span::Thick { width, .. } => width as usize,
        }
    }
}

impl Block {
    /// It holds so many `values`.
    pub(super) fn add_span(&mut self, start: u64, span: Span, values: usize) {
        self.held_values += values;
        self.directory.take();
        self.spans.insert(start, span);
        self.moving.iter_mut().for_each(|moving| moving.add(start, span));
    }

    /// Goes on with the move, before so many `more` values are added. With no memory for the array, all stay packed.
    pub(super) fn move_to_dense<T: Element>(&mut self, more: usize) {
        let Some(mut moving) = self.moving.take().or_else(|| self.begin_move()) else { return };
        let left = if moving.values <= SHORT_VALUES { 0 } else { moving.values.saturating_sub(PACE * more) };
        while let Some(start) = moving.starts.pop_if(|_| moving.values > left) {
            let span = self.spans[&start];
            self.spread_span(start, span, &mut moving.dense.values_mut::<T>()[start as usize..]);
            moving.values -= span.values();
        }
        if moving.values > 0 {
            return self.moving = Some(moving);
        }
        let Move { dense, mut bits, .. } = *moving;
        self.adopt(dense);
        if bits.capacity() > self.bits.capacity() {
            bits.clone_from(&self.bits);
            self.bits = bits;
        }
    }

    fn begin_move(&self) -> Option<Box<Move>> {
        let (dense, bits) = self.allocate(Pages::Huge)?;
        let (starts, values) =
            (self.spans.keys().copied().collect(), self.spans.values().map(|it| it.values()).sum());
        Some(Box::new(Move { dense, bits, starts, values }))
    }

    /// No insert will go on with the move.
    pub(super) fn abandon_move(&mut self) {
        if let Some(moving) = self.moving.take() {
            self.give_up_array(moving.dense.into_words(), moving.bits);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::combine::{Recycler, Run};
    use coscatter_base::Type;

    const SPANS: u64 = 1024;

    /// Adds so many spans, of which each value in `step` holds its place. Gives the most values that one insert has moved.
    fn fill(block: &mut Block, spans: u64, step: usize) -> usize {
        let all = |block: &Block| block.spans.values().map(|it| it.values()).sum::<usize>();
        let moved = |block: &Block| match &block.moving {
            Some(moving) => all(block) - moving.values,
            None => all(block) * usize::from(block.is_dense()),
        };
        let insert = |nth| {
            let (offset, slots, before) =
                (nth * SPAN_VALUES as u64, (0..SPAN_VALUES as u32).step_by(step), moved(block));
            let words = slots.clone().map(|slot| offset + u64::from(slot)).collect();
            block
                .insert(offset, SPAN_VALUES as u64, &Run { slots: slots.collect(), words, ..Run::default() })
                .unwrap();
            moved(block) - before
        };
        (0..spans).map(insert).max().unwrap()
    }

    #[test]
    fn a_block_becomes_dense_without_one_long_move_and_has_its_values_wherever_it_ends() {
        let full = [(SPANS / 16 + 3, 1, false), (SPANS / 14 + 1, 1, true)];
        for (spans, step, is_dense) in [full, [(SPANS / 8 + 3, 2, false), (SPANS / 5, 2, true)]].concat() {
            let (len, end) = (SPANS * SPAN_VALUES as u64, spans * SPAN_VALUES as u64);
            let mut block = Block::new(Type::U64, len, 0, &Recycler::default());
            let most = fill(&mut block, spans, step);
            assert!((1..len as usize / 100).contains(&most), "{most} values moved at once");
            block.insert(end, len - end, &Run::default()).unwrap();
            assert_eq!((block.is_dense(), block.moving.is_some()), (is_dense, false));
            assert!(block.touched::<u64>(0).eq((0..end).step_by(step).map(|at| (at, at))));
        }
    }
}
