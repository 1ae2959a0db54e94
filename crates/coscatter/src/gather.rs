//! Reading cells from the blocks that the callers hold.

use crate::error::Result;
use crate::input::{self, Index};
use crate::options::Options;
use crate::world::World;
use coscatter_core::combine::Element;
use coscatter_core::model::{Layout, Stats};
use coscatter_core::node::{Answer, Call};

/// Gathers.
impl World {
    /// The values of `cells`, in that order, from the array of which each rank gives its `block`. Collective.
    ///
    /// `block` is this rank's part of `layout`. If that has k components, there are k values for each cell, next to
    /// each other, in the block and in the result. Cells may repeat, and a rank may ask for none. The arrays are read
    /// in place, and never changed.
    ///
    /// It is a round, but stores nothing and expires no kept result. Every value has the very bits that its owner
    /// gave to this call.
    ///
    /// # Errors
    /// As for [`scatter`](World::scatter). A block of the wrong length is bad input too.
    #[doc(hidden)]
    pub fn gather<I: Index, T: Element>(&self, layout: &Layout, block: &[T], cells: &[I]) -> Result<Vec<T>> {
        let values = layout.count(I::as_cells(cells)).saturating_mul(layout.components() as usize);
        let Ok(mut out) = bytemuck::allocation::try_zeroed_vec(values) else {
            return Err(self.refuse(&format!("there is no memory for the {values} values asked for")));
        };
        self.gather_into(layout, block, cells, &mut out, Options::new()).map(|_| out)
    }

    /// Like [`gather`](World::gather), into `out`, and with a tag, a deadline or a first index. Collective.
    ///
    /// A fill means nothing here. After any error, also [`InDoubt`](crate::Error::InDoubt), `out` may hold anything;
    /// but it is the caller's again, and so are the block and the indices.
    #[doc(hidden)]
    pub fn gather_into<I: Index, T: Element>(
        &self,
        layout: &Layout,
        block: &[T],
        cells: &[I],
        out: &mut [T],
        options: Options<T>,
    ) -> Result<Stats> {
        self.expect_scatter(layout, out.len());
        let answer = input::lend_to_gather((cells, options.first_index), block, out, |input| {
            let call = Call::Gather { spec: options.gather_spec(layout), layout: layout.clone(), input };
            self.call(call, options.deadline)
        })?;
        match answer {
            Answer::Gathered(_, stats) => Ok(*stats),
            other => Err(self.engine.desk.hand_over(other)),
        }
    }
}
