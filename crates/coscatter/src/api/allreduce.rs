//! A reduction whose result every rank gets.

use crate::api::options::Options;
use crate::api::world::World;
use crate::error::{Error, Result};
use coscatter_base::{Collective, Layout, Op};
use coscatter_data::combine::Element;

/// Up to so many values fit one cell, and up to so many writes a rank cost less than a second round.
const MOST_COMPONENTS: usize = 1024;
const MOST_WRITES: usize = 1 << 15;

/// Reductions.
impl World {
    /// Merges the `values` of all ranks, item by item, and gives every rank the result. Collective.
    ///
    /// A float sum is exact, and rounded once. It stores nothing. A few values take one round, and many take two.
    ///
    /// # Errors
    /// Those of a [scatter](World::scatter). The round that is [in doubt](crate::Error::InDoubt) has the outcome of the whole call.
    /// If that has committed, the other ranks have gone on, and this one has no values: do not call again alone.
    ///
    /// ```
    /// # use coscatter::{Config, Sum, World};
    /// # let world = World::join(Config::default())?;
    /// assert_eq!(world.allreduce(Sum, &[0.5])?, [0.5 * world.size() as f64]);
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    pub fn allreduce<T: Element>(&self, op: Op, values: &[T]) -> Result<Vec<T>> {
        self.allreduce_with(op, values, Options::new())
    }

    /// Like [`allreduce`](World::allreduce), with a tag or a deadline. Collective.
    pub fn allreduce_with<T: Element>(&self, op: Op, values: &[T], options: Options<T>) -> Result<Vec<T>> {
        self.allreduce_shaped(op, (values, &[]), options)
    }

    /// The same for an array of that `shape`, with the slowest axis first.
    #[doc(hidden)] // For the bindings.
    pub fn allreduce_shaped<T: Element>(
        &self,
        op: Op,
        (values, shape): (&[T], &[usize]),
        options: Options<T>,
    ) -> Result<Vec<T>> {
        let (_call, ranks) = (crate::OneCall::enter(), self.size());
        let steps =
            self.steps(Collective::Allreduce { values: values.len() as u64 }, shape, options.deadline)?;
        let mut out = steps.array(values.len())?;
        let cells = |count: usize| {
            let mut cells = steps.array::<u64>(count)?;
            cells.iter_mut().zip(0..).for_each(|(cell, number)| *cell = number);
            Result::Ok((steps.need(Layout::try_blocks(count as u64, ranks))?, cells))
        };
        if (1..=MOST_COMPONENTS.min(MOST_WRITES / ranks)).contains(&values.len()) {
            let ((layout, cells), mut copies) = (cells(ranks)?, steps.array(values.len() * ranks)?);
            copies.chunks_mut(values.len()).for_each(|copy| copy.copy_from_slice(values));
            let layout = layout.with_components(values.len() as u32);
            self.scatter_into(&layout, op, &cells, &copies, &mut out, steps.options(options))?;
        } else {
            let (layout, cells) = cells(values.len() / op.operand_entries())?;
            let layout = layout.with_components(op.operand_entries() as u32);
            let parts = self.scatter_with(&layout, op, &cells, values, steps.options(options));
            let parts = parts.map_err(|error| steps.cut_short(error))?;
            let mine = parts.try_local().map_err(|error| match error {
                Error::NoMemory { bytes, .. } => steps.lack(bytes as usize),
                other => steps.refuse(&other.to_string()),
            })?;
            self.gather_into(&layout, mine, &cells, &mut out, steps.options(options))?;
        }
        Ok(out)
    }
}
