//! Scatters whose block goes into an array of the caller's.
//!
//! Invariant: the array is written only once the round has committed, so it never holds a part of a result.
//! journal/callers-output.md has the alternatives.

use crate::api::input::Index;
use crate::api::options::Options;
use crate::api::pattern::Pattern;
use crate::api::scattered::Scattered;
use crate::api::world::World;
use crate::error::{Error, Result};
use coscatter_base::{Layout, Op, Rank};
use coscatter_data::combine::Element;

/// What is wrong with an output of so many `values` for the block of `rank`.
#[doc(hidden)] // For the bindings.
pub fn check_output(layout: &Layout, rank: usize, values: usize) -> std::result::Result<(), String> {
    // A layout for fewer ranks fails its round with a complaint of its own.
    match (rank < layout.ranks()).then(|| layout.values_of(Rank(rank as u32))) {
        Some(due) if due != values as u64 => {
            Err(format!("`out` has {values} values, but this rank's block has {due}"))
        }
        _ => Ok(()),
    }
}

impl<T: Element> Scattered<T> {
    /// Replaces all of `out` with the values of [`local`](Self::local), for which it needs no memory. Not collective.
    ///
    /// # Errors
    /// [`Error::Usage`] if `out` has another length. It is then unchanged.
    pub fn copy_into(&self, out: &mut [T]) -> Result<()> {
        check_output(self.layout(), self.rank(), out.len()).map_err(Error::Usage)?;
        self.block.write_all(out);
        Ok(())
    }
}

impl World {
    /// Like [`scatter_with`](World::scatter_with), and puts this rank's block into `out`, with the fill. Collective.
    ///
    /// The result and the kept round have values of their own: what the caller later does to `out` changes neither.
    ///
    /// # Errors
    /// As for [`scatter`](World::scatter). An `out` of another length than the block is bad input too.
    /// After any error `out` is as it was. If a round in doubt turns out to have committed, [`open`](World::open) it.
    ///
    /// ```
    /// # use coscatter::{Config, Layout, Options, Sum, World};
    /// # let world = World::join(Config::default())?;
    /// let mut mass = [9.0; 3];
    /// world.scatter_into(&Layout::blocks(3, 1), Sum, &[2_u32, 2], &[0.5, 0.25], &mut mass, Options::new())?;
    /// assert_eq!(mass, [0.0, 0.0, 0.75]);
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    pub fn scatter_into<I: Index, T: Element>(
        &self,
        layout: &Layout,
        op: Op,
        cells: &[I],
        values: &[T],
        out: &mut [T],
        options: Options<T>,
    ) -> Result<Scattered<T>> {
        check_output(layout, self.rank(), out.len())
            .map_err(|why| self.refuse_within(&why, options.deadline))?;
        let result = self.scatter_with(layout, op, cells, values, options)?;
        result.copy_into(out).map(|()| result)
    }
}

impl Pattern {
    /// Like [`World::scatter_into`], with this pattern's layout, indices and first index. Collective.
    pub fn scatter_into<T: Element>(
        &self,
        op: Op,
        values: &[T],
        out: &mut [T],
        options: Options<T>,
    ) -> Result<Scattered<T>> {
        check_output(self.layout(), self.rank(), out.len())
            .map_err(|why| self.refuse_within(&why, options.deadline))?;
        let result = self.scatter_with(op, values, options)?;
        result.copy_into(out).map(|()| result)
    }
}
