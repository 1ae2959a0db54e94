//! Reading cells from the blocks that the callers hold.

use crate::api::input::{self, Index};
use crate::api::options::Options;
use crate::api::padded;
use crate::api::untyped::TakenType;
use crate::api::world::World;
use crate::error::Result;
use coscatter_base::{Layout, Stats};
use coscatter_core::node::Call;
use coscatter_data::combine::Element;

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
    ///
    /// ```
    /// # use coscatter::{Config, Layout, World};
    /// # let world = World::join(Config::from_env()?)?;
    /// let grid = Layout::blocks(100, world.size());
    /// let my_block = Vec::from_iter(grid.block(world.rank()).map(|cell| cell as f64 / 2.0));
    /// assert_eq!(world.gather(&grid, &my_block, &[99_u32, 3, 99])?, [49.5, 1.5, 49.5]);
    /// # world.close()?;
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    pub fn gather<I: Index, T: Element>(&self, layout: &Layout, block: &[T], cells: &[I]) -> Result<Vec<T>> {
        let values = layout.count(I::as_cells(cells)).saturating_mul(layout.components() as usize);
        let mut out = self.engine.requests.output(values)?;
        self.gather_into(layout, block, cells, &mut out, Options::new()).map(|_| out)
    }

    /// Like [`gather`](World::gather), into `out`, and with a tag, a deadline or a first index. Collective.
    ///
    /// A fill means nothing here. After an error `out` may hold anything, with one exception: if the call was
    /// [in doubt](crate::Error::InDoubt), and [`outcome`](World::outcome) then says that it committed, `out` is whole.
    pub fn gather_into<I: Index, T: Element>(
        &self,
        layout: &Layout,
        block: &[T],
        cells: &[I],
        out: &mut [T],
        options: Options<T>,
    ) -> Result<Stats> {
        self.gather_while(layout, (block, cells), (out, None), options, None)
    }

    /// For a binding whose waits can be interrupted. It asks `go_on` now and then, and gives up if that says no.
    #[doc(hidden)]
    pub fn gather_while<I: Index, T: Element>(
        &self,
        layout: &Layout,
        (block, cells): (&[T], &[I]),
        (out, untyped): (&mut [T], Option<&TakenType>),
        options: Options<T>,
        go_on: Option<&mut dyn FnMut() -> bool>,
    ) -> Result<Stats> {
        let _call = crate::OneCall::enter();
        let block = padded::inside((layout, self.rank()), &options.ghosts, block);
        let block = &*block.map_err(|why| self.engine.requests.fail(why, options.deadline))?;
        self.expect_scatter(layout, out.len());
        let answer = input::lend_to_gather(
            (cells, options.first_index, options.skips_outside),
            block,
            out,
            |input| {
                let call = Call::Gather { spec: options.gather_spec(layout), layout: layout.clone(), input };
                let call = if let Some(taken) = untyped { taken.defer(call, None) } else { call };
                self.engine.requests.call(call, options.deadline, go_on)
            },
        )?;
        self.engine.requests.gathered(answer)
    }
}
