//! A deposit so small that waiting for a plan would cost more than any plan could save.

use super::intake::Deposit;
use super::scan::{self, OverValues};
use crate::combine::{Block, Element};
use crate::model::{Cells, Input, Policy, Terms, Writes};

impl Deposit {
    /// Whether this rank may set off before there is a plan. See `node/head_start.rs`.
    ///
    /// No block may be empty: a rank that merges nothing would not learn what the others have called.
    pub fn is_small(&self, terms: &Terms) -> bool {
        let (layout, values) = (&self.layout, self.input.writes().values.shape().1 as u64);
        terms.policy == Policy::Adaptive
            && values <= terms.small_values() / u64::from(terms.size)
            && layout.largest_block() <= terms.small_values() / u64::from(layout.components())
            && (0..layout.ranks()).all(|rank| !layout.block(rank).is_empty())
    }

    /// A second deposit of the same checked writes, if there is memory for it.
    pub fn duplicate(&self, block_values: u64) -> Option<Deposit> {
        let writes = self.input.writes();
        let cell = |at| (writes.cells.index(at) as u64).wrapping_sub(writes.first_index);
        let input =
            scan::over_values(writes.values, WithCells((0..writes.cells.count()).map(cell).collect()));
        let block = Block::zeroed(self.spec.ty, block_values)?;
        Some(Deposit { spec: self.spec, layout: self.layout.clone(), input, block })
    }
}

struct WithCells(Vec<u64>);

impl OverValues for WithCells {
    type Output = Box<dyn Input>;

    fn run<T: Element>(self, values: &[T]) -> Box<dyn Input> {
        Box::new(Copied(self.0, values.to_vec()))
    }
}

struct Copied<T>(Vec<u64>, Vec<T>);

impl<T: Element> Input for Copied<T> {
    fn writes(&self) -> Writes<'_> {
        Writes { cells: Cells::U64(&self.0), values: T::values(&self.1), first_index: 0 }
    }
}
