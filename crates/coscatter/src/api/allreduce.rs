//! A reduction whose result every rank gets.

use crate::api::chain::Chain;
use crate::api::options::Options;
use crate::api::world::World;
use crate::error::{Error, Result};
use crate::os::spare;
use crate::progress::requests::OpenStep;
use coscatter_base::{Collective, Layout, Op};
use coscatter_core::step::Exchange;
use coscatter_data::combine::Element;

/// Up to so many values fit one cell, and up to so many writes a rank cost less than a second round.
const MOST_COMPONENTS: usize = 1024;
const MOST_WRITES: usize = 1 << 15;

/// Reductions.
impl World {
    /// Merges the `values` of all ranks, item by item, and gives every rank the result. Collective.
    ///
    /// A float sum is exact, and rounded once. It stores nothing. A few values take one round, and many take two.
    /// Inside a [step](World::step) it takes none of its own, and has that step's errors.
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
        let _call = crate::OneCall::enter();
        if let Some(step) = self.engine.requests.step()? {
            return self.allreduce_in(&step, op, (values, shape), options);
        }
        let chain =
            self.chain(Collective::Allreduce { values: values.len() as u64 }, shape, options.deadline)?;
        self.allreduce_by(&chain, op, values, options)
    }

    /// The same as the next rounds of a `chain`.
    pub(super) fn allreduce_by<T: Element>(
        &self,
        chain: &Chain,
        op: Op,
        values: &[T],
        options: Options<T>,
    ) -> Result<Vec<T>> {
        let (mut out, ranks) = (chain.array(values.len())?, self.size());
        let cells = |count: usize| {
            let mut cells = chain.array::<u64>(count)?;
            cells.iter_mut().zip(0..).for_each(|(cell, number)| *cell = number);
            Result::Ok((chain.need(Layout::try_blocks(count as u64, ranks))?, cells))
        };
        if (1..=MOST_COMPONENTS.min(MOST_WRITES / ranks)).contains(&values.len()) {
            let ((layout, cells), mut copies) = (cells(ranks)?, chain.array(values.len() * ranks)?);
            copies.chunks_mut(values.len()).for_each(|copy| copy.copy_from_slice(values));
            let layout = layout.with_components(values.len() as u32);
            self.scatter_into(&layout, op, &cells, &copies, &mut out, chain.options(options))?;
        } else {
            let (layout, cells) = cells(values.len() / op.operand_entries())?;
            let layout = layout.with_components(op.operand_entries() as u32);
            let parts = self.scatter_with(&layout, op, &cells, values, chain.options(options));
            let parts = parts.map_err(|error| chain.cut_short(error))?;
            let mine = parts.try_local().map_err(|error| match error {
                Error::NoMemory { bytes, .. } => chain.lack(bytes as usize),
                other => chain.refuse(&other.to_string()),
            })?;
            self.gather_into(&layout, mine, &cells, &mut out, chain.options(options))?;
        }
        Ok(out)
    }

    fn allreduce_in<T: Element>(
        &self,
        step: &OpenStep,
        op: Op,
        (values, shape): (&[T], &[usize]),
        options: Options<T>,
    ) -> Result<Vec<T>> {
        let (requests, deadline) = (&self.engine.requests, options.deadline);
        let mut out = requests.output_within::<T>(values.len(), deadline)?;
        let (bits, shape) =
            (values.iter().map(|it| it.to_raw()), shape.iter().copied().filter(|&extent| extent != 1));
        let exchange = Exchange::of_allreduce((op, T::TYPE), (bits, shape), options.tag);
        let exchange = exchange.map_err(|refusal| requests.fail_step(step, refusal, deadline))?;
        spare::make_room();
        let delivery = requests.exchange(step, exchange, false)?;
        requests.await_delivery(step, &delivery, deadline)?;
        let buffers = delivery.take().expect("it has been delivered");
        out.iter_mut().zip(buffers.totals()).for_each(|(out, &bits)| *out = T::from_raw(bits));
        Ok(out)
    }
}
