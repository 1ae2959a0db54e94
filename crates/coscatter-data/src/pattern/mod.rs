//! Fixed patterns, as in an inspector-executor scheme: indices are examined once, and later rounds move values alone.
//!
//! A pattern has two parts. Its [`Order`] is made from this rank's indices and never changes. Its [`Memory`] of earlier
//! rounds is a cache of what depends on the other ranks: the plan, and a [`dictionary`](super::flow::dictionary) of the slots that crossed a link.
//! journal/patterns.md has the options.

mod memory;

pub(crate) use memory::PatternUse;

use super::flow::error::ExchangeError;
use super::flow::units;
use super::source::{MOST_COMPONENTS, Order};
use coscatter_base::{BadInput, Cells, Host, JobConfig, Layout};
use memory::{Kind, Memory};
use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock};

/// One rank's indices, prepared for any number of rounds, of any operation and type.
pub struct Pattern {
    job_config: JobConfig,
    host: Host,
    layout: Layout,
    first_index: u64,
    /// What is wrong with the indices fails each round that uses them.
    order: Result<Arc<Order>, ExchangeError>,
    /// Only the node locks it. Both are shared with `of_units`, so that all dictionaries keep to one room.
    memories: Arc<Mutex<BTreeMap<Kind, Memory>>>,
    remembered_bytes: Arc<AtomicUsize>,
    /// The same indices in a gather's units, if those have several values.
    of_units: OnceLock<Arc<Pattern>>,
}

impl Pattern {
    /// Sorts and samples the `cells` of a rank on `host`. It takes time in proportion to them, so no node does it.
    pub fn new(job: (&JobConfig, Host), layout: &Layout, cells: Cells, first_index: u64) -> Pattern {
        let number = |first, out: &mut [u64]| layout.number(cells, first_index, first, out);
        Pattern::of(job, (layout.clone(), first_index), |job| {
            Order::new(job, layout, layout.checked_count(cells)?, number)
        })
    }

    /// The same, but an index beyond the array is left out. Its values are not read, nor its part of an output written.
    pub fn skipping(job: (&JobConfig, Host), layout: &Layout, cells: Cells, first_index: u64) -> Pattern {
        let number = |first: usize, out: &mut [u64]| {
            let mut numbered = Ok(());
            out.fill(Order::SKIPPED);
            layout.for_runs_inside((cells, first_index), first..first + out.len(), &mut |run| {
                let out = &mut out[run.start - first..run.end - first];
                layout.number(cells, first_index, run.start, out).unwrap_or_else(|bad| numbered = Err(bad));
            });
            numbered
        };
        Pattern::of(job, (layout.clone(), first_index), |job| {
            Order::new(job, layout, layout.checked_count(cells)?, number)
        })
    }

    /// The same indices, for cells of so many `components`. It takes about as long as [`new`](Self::new).
    pub fn with_components(&self, components: u32) -> Pattern {
        let layout = &self.layout.clone().with_components(components);
        Pattern::of((&self.job_config, self.host), (layout.clone(), self.first_index), |job| {
            let cells = self.order()?.cells()?;
            Order::new(job, layout, cells.len(), |first, out| {
                out.copy_from_slice(&cells[first..][..out.len()]);
                Ok(())
            })
        })
    }

    /// What its gathers use. For cells of several components the first call takes as long as [`new`](Self::new), so a caller makes it.
    ///
    /// One that there was no memory for fails its round, and is not kept.
    pub fn for_gathers(self: &Arc<Pattern>) -> Arc<Pattern> {
        if self.order.is_err() || units::values(&self.layout) == 1 {
            return self.clone();
        }
        let make = || Pattern {
            memories: self.memories.clone(),
            remembered_bytes: self.remembered_bytes.clone(),
            ..self.with_components(units::layout(&self.layout).components())
        };
        match self.of_units.get().cloned().unwrap_or_else(|| make().into()) {
            made if made.lacks_memory() => made,
            made => self.of_units.get_or_init(|| made).clone(),
        }
    }

    fn of(
        (&job_config, host): (&JobConfig, Host),
        (layout, first_index): (Layout, u64),
        order: impl FnOnce((&JobConfig, Host)) -> Result<Order, ExchangeError>,
    ) -> Pattern {
        let checked = check_layout(&layout, job_config.size).map_err(ExchangeError::from);
        let order = checked.and_then(|()| order((&job_config, host))).map(Arc::new);
        let (memories, remembered_bytes, of_units) = Default::default();
        Pattern { job_config, host, layout, first_index, order, memories, remembered_bytes, of_units }
    }

    /// The layout of its cells.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The index that means cell 0.
    pub fn first_index(&self) -> u64 {
        self.first_index
    }

    /// The memory that it holds, as of the last round that used it.
    pub fn bytes(&self) -> usize {
        let of_order = |it: &Pattern| it.order.as_ref().map_or(0, |order| order.bytes());
        of_order(self)
            + self.remembered_bytes.load(Relaxed)
            + self.of_units.get().map_or(0, |it| of_order(it))
    }

    /// How many cells it names. None if they are bad.
    pub fn indices(&self) -> usize {
        self.order.as_ref().map_or(0, |order| order.indices)
    }

    /// Whether there was no memory to make it.
    pub fn lacks_memory(&self) -> bool {
        matches!(self.order, Err(ExchangeError::NoMemory(_)))
    }

    pub(crate) fn order(&self) -> Result<&Arc<Order>, ExchangeError> {
        self.order.as_ref().map_err(ExchangeError::clone)
    }
}

/// All that can be wrong with a layout, in a job of so many ranks.
pub(crate) fn check_layout(layout: &Layout, ranks: u32) -> Result<(), BadInput> {
    if layout.ranks() != ranks as usize {
        Err(BadInput::LayoutRanks { blocks: layout.ranks() as u64, ranks })
    } else if !(1..=MOST_COMPONENTS).contains(&(layout.components() as usize)) {
        Err(BadInput::Components { components: layout.components() })
    } else {
        Ok(())
    }
}
