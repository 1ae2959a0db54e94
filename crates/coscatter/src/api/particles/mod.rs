//! Scatters and gathers by position: a deposit of particles on a grid, and an interpolation back to them.
//!
//! journal/deposit.md has the options.

mod bitmap;
mod clouds;
mod interpolation;
mod scratch;
mod terms;
mod window;

pub use clouds::Cloud;

use crate::api::chain::Chain;
use crate::api::options::Options;
use crate::api::scattered::Scattered;
use crate::api::world::World;
use crate::api::{input, padded};
use crate::error::Result;
use crate::os::spare;
use crate::with_default_floats;
use clouds::{Indices, Mesh};
use coscatter_base::{BadInput, Collective, Fault, Layout, Op, Values};
use coscatter_core::node::{Call, Refusal};
use coscatter_data::combine::Element;
use interpolation::Interpolation;
use std::sync::Arc;
use terms::{Particles, Terms};

/// An interpolation's gathers take up to this part of the budget. Smaller ones would be many, and ask for a hot cell in each.
const GATHERS_A_BUDGET: u64 = 8;

/// A type of positions, and of the values that are shared out by them: `f32` or `f64`.
pub trait Real: Element + Into<f64> {
    #[doc(hidden)]
    fn nearest(value: f64) -> Self;
}

impl Real for f32 {
    #[inline(always)]
    fn nearest(value: f64) -> f32 {
        value as f32
    }
}

impl Real for f64 {
    #[inline(always)]
    fn nearest(value: f64) -> f64 {
        value
    }
}

/// Particles on a grid.
impl World {
    /// Sums the `values` of particles into the cells round their `positions`, in a new array. Collective.
    ///
    /// A position has a number for each axis, in cells, and may lie in any rank's box. This is a [scatter](World::scatter)
    /// of each value times each share of its [`Cloud`], with the same bits and promises, but in place of those terms it holds two bits a particle.
    ///
    /// # Errors
    /// Those of a scatter. It is bad input if a position is not finite, or has a share in a cell that the layout lacks.
    ///
    /// ```
    /// # use coscatter::{Cloud, Config, Layout, Order, World};
    /// # let world = World::join(Config::default())?;
    /// let grid = Layout::even_grid([2, 2], [1, 1], Order::C).unwrap().periodic([false, true]);
    /// let mass = world.deposit(&grid, Cloud::Linear, &[0.5, 1.25], &[8.0])?;
    /// assert_eq!(mass.local(), [1.0, 3.0, 1.0, 3.0]);
    /// assert_eq!(world.interpolate(&grid, Cloud::Linear, mass.local(), &[1.0, 0.5])?, [2.0]);
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    pub fn deposit<P: Real, T: Real>(
        &self,
        layout: &Layout,
        cloud: Cloud,
        positions: &[P],
        values: &[T],
    ) -> Result<Scattered<T>> {
        self.deposit_with(layout, cloud, positions, values, Options::new())
    }

    /// Like [`deposit`](World::deposit), with the options of a scatter. The first index is also the position of cell 0. Collective.
    pub fn deposit_with<P: Real, T: Real>(
        &self,
        layout: &Layout,
        cloud: Cloud,
        positions: &[P],
        values: &[T],
        options: Options<T>,
    ) -> Result<Scattered<T>> {
        let (_call, chunk_bytes) = (crate::OneCall::enter(), self.job_config.chunk_bytes());
        self.engine.requests.check_may_call()?;
        spare::make_room();
        let answer = input::lend_typed(positions, values, |arrays| {
            let terms = with_default_floats(|| {
                let (mesh, arrays) = (mesh((layout, cloud), &options)?, (arrays, options.has_single_value));
                Terms::new(Arc::new(Particles::new((mesh, self.rank()), arrays, chunk_bytes)?), (0, 1))
            });
            let terms = terms.map_err(|why| self.engine.requests.fail(brief(why), options.deadline))?;
            self.expect_scatter(layout, terms.values());
            let (spec, input) = (options.spec(layout, Op::Sum), Box::new(terms));
            self.call(Call::Scatter { spec, layout: layout.clone(), input }, options.deadline)
        })?;
        Scattered::new(&self.engine.requests, self.rank, layout, answer)
    }

    /// The values at some `positions` of the array of which each rank gives its `block`. Collective.
    ///
    /// It is the reverse of a [deposit](World::deposit): each is the sum of a particle's cells times their shares, added
    /// in order with the last axis fastest. So it has the same bits on any number of ranks. It stores nothing.
    ///
    /// Beside the memory bound it takes a bit for each particle, and up to an eighth of the budget for the cells of other ranks.
    ///
    /// # Errors
    /// Those of a deposit and of a [gather](World::gather). It takes two rounds or more, and the one that is [in doubt](crate::Error::InDoubt) has the
    /// outcome of the whole call. If that has committed, the other ranks have gone on, and this one has no values: do not call again alone.
    pub fn interpolate<P: Real, T: Real>(
        &self,
        layout: &Layout,
        cloud: Cloud,
        block: &[T],
        positions: &[P],
    ) -> Result<Vec<T>> {
        let values = (positions.len() / layout.dimensions()).saturating_mul(layout.components() as usize);
        let mut out = self.engine.requests.output(values)?;
        self.interpolate_into(layout, cloud, block, positions, &mut out, Options::new()).map(|()| out)
    }

    /// Like [`interpolate`](World::interpolate), into `out`, and with the options of a gather. Collective.
    ///
    /// A cell that is skipped counts as 0. After an error `out` may hold anything.
    pub fn interpolate_into<P: Real, T: Real>(
        &self,
        layout: &Layout,
        cloud: Cloud,
        block: &[T],
        positions: &[P],
        out: &mut [T],
        options: Options<T>,
    ) -> Result<()> {
        let chain = self.chain(Collective::Interpolate, &[], options.deadline)?;
        with_default_floats(|| {
            self.interpolate_by(&chain, (layout, cloud), block, (P::values(positions), out), options)
        })
    }

    fn interpolate_by<T: Real>(
        &self,
        chain: &Chain,
        (layout, cloud): (&Layout, Cloud),
        block: &[T],
        arrays: (Values, &mut [T]),
        options: Options<T>,
    ) -> Result<()> {
        let fail = |why| chain.fail(brief(why));
        let block = &*padded::inside((layout, self.rank()), &options.ghosts, block).map_err(fail)?;
        let (values, expected) = (block.len() as u64, layout.values_of(self.rank));
        if layout.ranks() != self.size() {
            let what = BadInput::LayoutRanks { blocks: layout.ranks() as u64, ranks: self.job_config.size };
            return Err(chain.refuse(&what.to_string()));
        } else if values != expected {
            return Err(chain.refuse(&BadInput::BlockLength { values, expected }.to_string()));
        }
        let room_bytes =
            usize::try_from(self.job_config.budget_bytes / GATHERS_A_BUDGET).unwrap_or(usize::MAX);
        let begin = |mesh| Interpolation::new(mesh, (self.rank(), block), arrays, room_bytes);
        let mut interpolation = mesh((layout, cloud), &options).and_then(begin).map_err(fail)?;
        // Even if no rank needs one, a gather compares their layouts.
        let needed = [interpolation.gathers().max(1) as u64];
        let gathers = self.allreduce_by(chain, Op::Max, &needed, Options::new().tag(options.tag));
        for left in (0..gathers.map_err(|error| chain.cut_short(error))?[0]).rev() {
            let skips = interpolation.reaches_outside;
            let options = chain.options(options).first_index(options.first_index).skip_outside(skips);
            let gathered = match interpolation.ask().map_err(|why| chain.refuse(&why))? {
                (Indices::Narrow(all), count, out) => {
                    self.gather_into(layout, block, &all[..count], out, options)
                }
                (Indices::Wide(all), count, out) => {
                    self.gather_into(layout, block, &all[..count], out, options)
                }
            };
            gathered.map_err(|error| if left > 0 { chain.cut_short(error) } else { error })?;
            interpolation.take_answer();
        }
        Ok(())
    }
}

fn mesh<T>((layout, cloud): (&Layout, Cloud), options: &Options<T>) -> Result<Mesh, Refusal> {
    let components = layout.components();
    if !(1..=1 << 16).contains(&components) {
        return Err(Refusal::BadInput(BadInput::Components { components }.to_string()));
    }
    let (first_index, skips_outside) = (options.first_index.cast_signed(), options.skips_outside);
    Ok(Mesh { layout: layout.clone(), cloud, first_index, skips_outside })
}

fn brief(refusal: Refusal) -> Refusal {
    match refusal {
        Refusal::BadInput(why) => Refusal::BadInput(Fault::brief(&why)),
        other => other,
    }
}
