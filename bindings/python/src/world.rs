//! One rank's handle on its job.

use crate::accumulation::Accumulation;
use crate::allreduce::allreduce;
use crate::checkpoint::{self, Checkpoint};
use crate::convert;
use crate::errors::{add_cause, converted, raise, reason, usage};
use crate::gather;
use crate::grid;
use crate::halo::Halo;
use crate::layout::Layout;
use crate::locking::lock;
use crate::on_demand::OnDemand;
use crate::output::Output;
use crate::particles::Particles;
use crate::pattern::Pattern;
use crate::pending::Pending;
use crate::records;
use crate::results::{Commit, Scattered};
use crate::round::{Argument, Call, Keywords};
use crate::step::Step;
use crate::waiting;
use coscatter::{Element, Item, Op, Round, Stay, with_element};
use pyo3::prelude::*;
use pyo3::types::{PyList, PyString};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// The ranks of a job, from `join`. All make the same collective calls, in the same order.
///
/// As a context manager it closes at the end of the block. If an exception ends the block, this rank
/// leaves at once instead, which to the others is a crash.
#[pyclass(frozen, module = "coscatter")]
pub(crate) struct World {
    /// `None` once an exception has ended its block.
    joined: Mutex<Option<Arc<coscatter::World>>>,
    deadline: Option<Duration>,
    /// Which rank this is, from 0.
    #[pyo3(get)]
    rank: usize,
    /// The number of ranks.
    #[pyo3(get)]
    size: usize,
    /// Whether the job has a history from before this process. See `last_committed` and `open`.
    #[pyo3(get)]
    restarted: bool,
    /// The job's id. `join(job=...)` or COSCATTER_JOB resumes the job with it.
    #[pyo3(get)]
    job: String,
}

impl World {
    pub fn new(world: coscatter::World, deadline: Option<Duration>) -> World {
        let (rank, size, restarted, job) =
            (world.rank(), world.size(), world.restarted(), world.job().into());
        World { joined: Mutex::new(Some(Arc::new(world))), deadline, rank, size, restarted, job }
    }

    fn joined(&self) -> PyResult<Arc<coscatter::World>> {
        let joined = lock(&self.joined).clone();
        joined.ok_or_else(|| usage("an exception made this rank leave its world"))
    }

    /// Bad arguments fail the round everywhere, so that no rank is left waiting for this one.
    fn begin_call(&self, call: Call, stays_open: bool) -> PyResult<Pending> {
        let (py, world) = (call.layout.py(), self.joined()?);
        let patience = || call.keywords.deadline_if_sound().or(self.deadline);
        let stay = match stays_open {
            true => waiting::for_room(py, patience(), |it| world.await_dropped(it))?,
            false => Stay::Brief,
        };
        let begun = match converted(py, || call.begin(&world, self.deadline, stay))? {
            Ok(begun) => begun,
            Err(complaint) if stays_open => {
                let deadline = call.keywords.deadline_if_sound().or(self.deadline);
                let open = world.begin_refusal(stay, &reason(py, &complaint)?, None);
                open.map(|open| Pending::new((open, Output::NONE), Item::Plain(u32::TYPE), deadline))
            }
            Err(complaint) => self.refuse_for(py, call.keywords, complaint)?,
        };
        begun.map_err(raise)
    }

    fn unless_refused<T: Send + 'static>(
        &self,
        py: Python<'_>,
        keywords: Keywords,
        convert: impl FnOnce() -> PyResult<T>,
    ) -> PyResult<T> {
        converted(py, convert)?.or_else(|complaint| self.refuse_for(py, keywords, complaint))
    }

    fn refuse_for<T: Send + 'static>(
        &self,
        py: Python<'_>,
        keywords: Keywords,
        complaint: PyErr,
    ) -> PyResult<T> {
        let world = self.joined()?;
        let (why, deadline) = (reason(py, &complaint)?, keywords.deadline_if_sound());
        waiting::blocking(py, move || Err(world.refuse_within(&why, deadline)))
            .inspect_err(|error| add_cause(py, error, complaint))
    }
}

#[pymethods]
#[allow(clippy::too_many_arguments)] // They are Python's keyword arguments.
impl World {
    /// Collective: merges every rank's values[i] into the cell cells[i] of a new array, by "sum", "max",
    /// "min", "or", "and", "xor", "minloc" or "maxloc". The round commits on all ranks, or raises RoundFailed on all.
    ///
    /// Values are floats or integers, and cells integers, of 32 or 64 bits. With k components, values
    /// has the shape (n, k). Contiguous arrays are not copied, and are read-only meanwhile: see `begin`.
    /// A negative index is out of range: it does not count from the end. For a grid, cells has the shape (n, dimensions).
    /// As in `np.add.at`, a tuple of NumPy arrays such as `(i, j)` has one array for each axis, and is copied. Any other
    /// tuple has a row for each cell, and is refused if it has as many rows as axes.
    ///
    /// A scalar in place of `values` serves all writes. With `outside="skip"` an index that is out of range is left out.
    ///
    /// A sum also takes complex values, whose fill must have equal parts. "minloc" and "maxloc" take and give
    /// values with payloads: see `located`. Among equal values the least payload wins. An untouched cell has
    /// the fill as its value, and the greatest integer as its payload.
    ///
    /// `tag` names the round, `fill` is what untouched cells hold, and `first_index` is the index of
    /// cell 0, here and in the result. After `deadline` seconds it raises InDoubt. Ctrl-C gives the round
    /// up in the same way.
    ///
    /// With `stored=False` on all ranks the job does not keep the result: it expires nothing, `read` refuses it, and no restart finds it.
    ///
    /// `out` takes this rank's whole block, and is laid out as for `merge_into`. It is written only by a call, or a `wait`,
    /// that gives a result. That has values of its own, which later changes of `out` leave alone.
    #[pyo3(signature = (layout, op, cells, values, *, out = None, tag = None, fill = None, deadline = None, first_index = None, stored = None, outside = None))]
    fn scatter<'py>(
        &self,
        layout: Argument<'_, 'py>,
        op: Argument<'_, 'py>,
        cells: Argument<'_, 'py>,
        values: Argument<'_, 'py>,
        out: Option<Argument<'_, 'py>>,
        tag: Option<Argument<'_, 'py>>,
        fill: Option<Argument<'_, 'py>>,
        deadline: Option<Argument<'_, 'py>>,
        first_index: Option<Argument<'_, 'py>>,
        stored: Option<Argument<'_, 'py>>,
        outside: Option<Argument<'_, 'py>>,
    ) -> PyResult<Py<Scattered>> {
        let keywords = Keywords { out, stored, tag, fill, deadline, first_index, outside };
        self.begin_call(Call { layout, op, cells, values, keywords }, false)?.wait_or_give_up(layout.py())
    }

    /// Collective: like `scatter`, but returns at once, so that the caller can compute meanwhile.
    /// Bad arguments open a round too, whose `wait` raises RoundFailed.
    ///
    /// The arrays are read in place, so they are read-only until the round has been waited for, and a view
    /// that is made of them meanwhile stays so. NumPy cannot guard their memory against other views that
    /// exist already, against the larger array of which one is a slice, or against compiled code.
    /// Don't write through those: each write then still counts once, as it was read, or the round fails as bad input.
    #[pyo3(signature = (layout, op, cells, values, *, out = None, tag = None, fill = None, deadline = None, first_index = None, stored = None, outside = None))]
    fn begin<'py>(
        &self,
        layout: Argument<'_, 'py>,
        op: Argument<'_, 'py>,
        cells: Argument<'_, 'py>,
        values: Argument<'_, 'py>,
        out: Option<Argument<'_, 'py>>,
        tag: Option<Argument<'_, 'py>>,
        fill: Option<Argument<'_, 'py>>,
        deadline: Option<Argument<'_, 'py>>,
        first_index: Option<Argument<'_, 'py>>,
        stored: Option<Argument<'_, 'py>>,
        outside: Option<Argument<'_, 'py>>,
    ) -> PyResult<Pending> {
        let keywords = Keywords { out, stored, tag, fill, deadline, first_index, outside };
        self.begin_call(Call { layout, op, cells, values, keywords }, true)
    }

    /// Collective: like `scatter`, but `callback(start, stop)` makes the writes of those of the `items`, and returns
    /// them as the pair (cells, values). Values have `dtype`, by default float64. An item may give any number of writes.
    ///
    /// Ranges grow until each gives about 250,000 values. The callback runs on this thread, and may not call the world.
    /// Writes that don't fit the pool are asked for several times: a range must then give the same ones in the same order.
    /// If it does not, or raises an exception, all ranks raise RoundFailed, here with that exception as its cause.
    #[pyo3(signature = (layout, op, items, callback, *, dtype = None, out = None, tag = None, fill = None, deadline = None, first_index = None, stored = None, outside = None))]
    fn scatter_from<'py>(
        &self,
        layout: Argument<'_, 'py>,
        op: Argument<'_, 'py>,
        items: Argument<'_, 'py>,
        callback: Argument<'_, 'py>,
        dtype: Option<Argument<'_, 'py>>,
        out: Option<Argument<'_, 'py>>,
        tag: Option<Argument<'_, 'py>>,
        fill: Option<Argument<'_, 'py>>,
        deadline: Option<Argument<'_, 'py>>,
        first_index: Option<Argument<'_, 'py>>,
        stored: Option<Argument<'_, 'py>>,
        outside: Option<Argument<'_, 'py>>,
    ) -> PyResult<Py<Scattered>> {
        let keywords = Keywords { out, stored, tag, fill, deadline, first_index, outside };
        let call = OnDemand { layout, op, items, callback, dtype, keywords };
        let world = self.joined()?;
        self.unless_refused(layout.py(), keywords, || call.run(&world, self.deadline))?
    }

    /// Collective: opens a `scatter` that takes its writes in any number of parts, each of them once, by `add`.
    ///
    /// They are one round, with the bits and the memory bound of one scatter. Ranks may add unequally often, or never.
    /// Values have `dtype`, by default float64. Until it is finished, any other collective call of this rank raises UsageError.
    /// The `deadline` counts anew in each `add`, and in the finish.
    #[pyo3(signature = (layout, op, *, dtype = None, out = None, tag = None, fill = None, deadline = None, first_index = None, stored = None, outside = None))]
    fn accumulate<'py>(
        &self,
        layout: Argument<'_, 'py>,
        op: Argument<'_, 'py>,
        dtype: Option<Argument<'_, 'py>>,
        out: Option<Argument<'_, 'py>>,
        tag: Option<Argument<'_, 'py>>,
        fill: Option<Argument<'_, 'py>>,
        deadline: Option<Argument<'_, 'py>>,
        first_index: Option<Argument<'_, 'py>>,
        stored: Option<Argument<'_, 'py>>,
        outside: Option<Argument<'_, 'py>>,
    ) -> PyResult<Accumulation> {
        let (world, keywords) =
            (self.joined()?, Keywords { out, stored, tag, fill, deadline, first_index, outside });
        self.unless_refused(op.py(), keywords, || Accumulation::new(&world, [layout, op], dtype, keywords))?
    }

    /// Prepares `cells` that stay the same for many rounds. They are not needed afterwards. Not collective.
    /// An index outside the layout fails, on all ranks, every round that uses the pattern, unless `outside` is "skip".
    #[pyo3(signature = (layout, cells, *, first_index = 0, outside = None))]
    fn pattern(
        &self,
        layout: &Layout,
        cells: Argument,
        first_index: u64,
        outside: Option<Argument>,
    ) -> PyResult<Pattern> {
        let skips = Keywords { outside, ..Keywords::default() }.skips_outside()?;
        Pattern::new((&*self.joined()?, self.deadline), &layout.0, cells, (first_index, skips))
    }

    /// The halo of arrays that hold this rank's box, and so many layers of `ghosts` on both sides of each axis. Not collective.
    ///
    /// Edges and corners count. A ghost beyond the grid stays as it is, unless that axis is `periodic`, which by default is
    /// as in the layout. Either argument is one for all axes, or one for each.
    #[pyo3(signature = (layout, ghosts, *, periodic = None))]
    fn halo(&self, layout: &Layout, ghosts: Argument, periodic: Option<Argument>) -> PyResult<Halo> {
        Halo::of_grid((&*self.joined()?, self.deadline), &layout.0, ghosts, periodic)
    }

    /// Collective: the halo of arrays with a row for each of the integer `ids`. Equal ids, here or on other ranks, name the same node.
    ///
    /// It is three rounds. After InDoubt or Ctrl-C, call it again at once. A rank that is restarted alone cannot call it.
    fn shared(&self, ids: Argument) -> PyResult<Halo> {
        let world = self.joined()?;
        self.unless_refused(ids.py(), Keywords::default(), || Halo::of_nodes((&world, self.deadline), ids))?
    }

    /// Collective: `Layout.grid`, in which this rank names only its own `box`, or a list of them. It fails on all ranks if boxes overlap,
    /// leave a gap or stick out. A rank that is restarted alone cannot call it, since the others don't.
    /// After InDoubt or Ctrl-C, call it again at once.
    #[pyo3(signature = (shape, r#box, *, order = None, periodic = None, components = None, gaps = None))]
    fn grid<'py>(
        &self,
        shape: Argument<'_, 'py>,
        r#box: Argument<'_, 'py>,
        order: Option<Argument<'_, 'py>>,
        periodic: Option<Argument<'_, 'py>>,
        components: Option<Argument<'_, 'py>>,
        gaps: Option<Argument<'_, 'py>>,
    ) -> PyResult<Layout> {
        let (py, world) = (shape.py(), self.joined()?);
        let checked = || {
            let shape: Vec<u64> = shape.extract()?;
            let order = order.map_or(Ok(coscatter::Order::C), |name| grid::order(&name.str()?.to_cow()?))?;
            let (mine, periodic) = (
                (
                    grid::boxes(r#box, &shape)?.collect::<PyResult<coscatter::BoxList>>()?,
                    gaps.map_or(Ok(false), |it| it.is_truthy())?,
                ),
                grid::periodic(periodic, shape.len())?,
            );
            PyResult::Ok((shape, mine, order, periodic, components.map_or(Ok(1), |it| it.extract())?))
        };
        let keywords = Keywords::default();
        let (shape, (mine, gaps), order, periodic, components) =
            self.unless_refused(py, keywords, checked)?;
        waiting::blocking(py, move || {
            world.grid_with_components((&shape, &mine, gaps), order, &periodic, components).map(Layout)
        })
    }

    /// Collective: the values of `cells`, from the array of which each rank gives its `block`. It is a round
    /// that stores nothing: it commits on all ranks, or raises RoundFailed on all.
    ///
    /// `block` has the shape of a result's `local`. With k components, the values have the shape (n, k).
    /// Contiguous arrays are not copied, and are read-only meanwhile. The other arguments are as for `scatter`.
    ///
    /// The values are put in `out`, if it is given. After an error it may hold anything; but it is whole
    /// if a round that was in doubt turns out to have committed. A skipped index leaves its part of `out` as it is, or 0.
    #[pyo3(signature = (layout, block, cells, *, out = None, tag = None, deadline = None, first_index = None, outside = None))]
    fn gather<'py>(
        &self,
        layout: Argument<'_, 'py>,
        block: Argument<'_, 'py>,
        cells: Argument<'_, 'py>,
        out: Option<Argument<'_, 'py>>,
        tag: Option<Argument<'_, 'py>>,
        deadline: Option<Argument<'_, 'py>>,
        first_index: Option<Argument<'_, 'py>>,
        outside: Option<Argument<'_, 'py>>,
    ) -> PyResult<Py<PyAny>> {
        let keywords = Keywords { out: None, stored: None, tag, fill: None, deadline, first_index, outside };
        let call = gather::Call { layout, block, cells, out, keywords };
        let world = self.joined()?;
        self.unless_refused(layout.py(), keywords, || call.gather(&world))?
    }

    /// Collective: sums the `values` of particles into the cells round their `positions`, in a new array. It is a `scatter`
    /// of each value times each of its shares, with the same bits and keywords, that never holds those terms.
    ///
    /// `positions` has the shape (n, dimensions), or is a tuple with an array for each axis, which is copied. The cell with
    /// index i lies at the position i. `order` is 0 for the nearest cell, 1 (the default) for cloud-in-cell, or 2 for the
    /// quadratic shape. Values are real or complex, and integers become float64.
    #[pyo3(signature = (layout, positions, values, *, order = None, out = None, tag = None, fill = None, deadline = None, first_index = None, stored = None, outside = None))]
    fn deposit<'py>(
        &self,
        layout: Argument<'_, 'py>,
        positions: Argument<'_, 'py>,
        values: Argument<'_, 'py>,
        order: Option<Argument<'_, 'py>>,
        out: Option<Argument<'_, 'py>>,
        tag: Option<Argument<'_, 'py>>,
        fill: Option<Argument<'_, 'py>>,
        deadline: Option<Argument<'_, 'py>>,
        first_index: Option<Argument<'_, 'py>>,
        stored: Option<Argument<'_, 'py>>,
        outside: Option<Argument<'_, 'py>>,
    ) -> PyResult<Py<Scattered>> {
        let keywords = Keywords { out, stored, tag, fill, deadline, first_index, outside };
        let (py, world) = (layout.py(), self.joined()?);
        let deposit = || Particles::new(layout, positions, order)?.deposit(&world, values, keywords);
        if let Some(result) = self.unless_refused(py, keywords, deposit)?? {
            return Ok(result);
        }
        let (op, cells) = (&PyString::new(py, "sum").into_any(), &PyList::empty(py).into_any());
        self.begin_call(Call { layout, op, cells, values, keywords }, false)?.wait_or_give_up(py)
    }

    /// Collective: the reverse of `deposit`. It gives the values at `positions` of the array of which each rank gives its
    /// `block`, with the same bits on any number of ranks. The other arguments are as for `gather`, but a skipped cell counts as 0.
    ///
    /// It takes two rounds or more, and the one that is in doubt has the outcome of the whole call. If that has committed,
    /// the other ranks have gone on, and this one has no values: do not call again alone. The same holds after Ctrl-C.
    #[pyo3(signature = (layout, block, positions, *, order = None, out = None, tag = None, deadline = None, first_index = None, outside = None))]
    fn interpolate<'py>(
        &self,
        layout: Argument<'_, 'py>,
        block: Argument<'_, 'py>,
        positions: Argument<'_, 'py>,
        order: Option<Argument<'_, 'py>>,
        out: Option<Argument<'_, 'py>>,
        tag: Option<Argument<'_, 'py>>,
        deadline: Option<Argument<'_, 'py>>,
        first_index: Option<Argument<'_, 'py>>,
        outside: Option<Argument<'_, 'py>>,
    ) -> PyResult<Py<PyAny>> {
        let (world, keywords) =
            (self.joined()?, Keywords { tag, deadline, first_index, outside, ..Keywords::default() });
        self.unless_refused(layout.py(), keywords, || {
            Particles::new(layout, positions, order)?.interpolate(&world, (block, out), keywords)
        })?
    }

    /// Collective: merges the `values` of all ranks, item by item, and gives every rank the result, in the same shape.
    ///
    /// A float sum is exact, and rounded once. It stores nothing. A few values take one round, and many take two,
    /// but in a step none of their own.
    /// The round that is in doubt has the outcome of the whole call. If that has committed, the other ranks
    /// have gone on, and this one has no values: do not call again alone. The same holds after Ctrl-C.
    #[pyo3(signature = (op, values, *, tag = None, deadline = None))]
    fn allreduce<'py>(
        &self,
        op: Argument<'_, 'py>,
        values: Argument<'_, 'py>,
        tag: Option<Argument<'_, 'py>>,
        deadline: Option<Argument<'_, 'py>>,
    ) -> PyResult<Py<PyAny>> {
        let (world, keywords) = (self.joined()?, Keywords { tag, deadline, ..Keywords::default() });
        self.unless_refused(op.py(), keywords, || allreduce(&world, op, values, keywords))?
    }

    /// Collective: sends each row of `items` to the rank at the same place in `ranks`. It gives the rows that were sent to this
    /// rank, in the order of their senders, and how many came from each. They may have any dtype, which all ranks must share.
    ///
    /// It is one round, or a part of the open step, and stores nothing. If all ranks give a halo as `among`, each may send only
    /// to itself and to its neighbours in that, and in a step waits only for those.
    /// After InDoubt or Ctrl-C, make the same call again at once: it then waits for that round.
    #[pyo3(signature = (ranks, items, *, among = None, tag = None, deadline = None))]
    fn exchange<'py>(
        &self,
        ranks: Argument<'_, 'py>,
        items: Argument<'_, 'py>,
        among: Option<Argument<'_, 'py>>,
        tag: Option<Argument<'_, 'py>>,
        deadline: Option<Argument<'_, 'py>>,
    ) -> PyResult<Py<PyAny>> {
        let (world, keywords) = (self.joined()?, Keywords { tag, deadline, ..Keywords::default() });
        self.unless_refused(items.py(), keywords, || {
            records::exchange(&world, [ranks, items], among, keywords)
        })?
    }

    /// Collective: gives every rank the rows of all ranks' `items`, in order, and how many each gave. A number is one row.
    /// The rest is as for `exchange`.
    #[pyo3(signature = (items, *, tag = None, deadline = None))]
    fn allgather<'py>(
        &self,
        items: Argument<'_, 'py>,
        tag: Option<Argument<'_, 'py>>,
        deadline: Option<Argument<'_, 'py>>,
    ) -> PyResult<Py<PyAny>> {
        let (world, keywords) = (self.joined()?, Keywords { tag, deadline, ..Keywords::default() });
        self.unless_refused(items.py(), keywords, || records::allgather(&world, items, keywords))?
    }

    /// Collective: gives every rank the `data` of `root`, which is rank 0 by default: an array of any dtype and shape, a number
    /// or bytes. What other ranks pass is ignored, and may be None. The rest is as for `exchange`.
    #[pyo3(signature = (data, root = None, *, tag = None, deadline = None))]
    fn broadcast<'py>(
        &self,
        data: Argument<'_, 'py>,
        root: Option<Argument<'_, 'py>>,
        tag: Option<Argument<'_, 'py>>,
        deadline: Option<Argument<'_, 'py>>,
    ) -> PyResult<Py<PyAny>> {
        let (world, keywords) = (self.joined()?, Keywords { tag, deadline, ..Keywords::default() });
        self.unless_refused(data.py(), keywords, || records::broadcast(&world, data, root, keywords))?
    }

    /// Collective: opens a step, for a `with` block whose end commits it. The whole step is one round.
    ///
    /// Each call of a halo, `allreduce`, `exchange`, `broadcast` and `allgather` of this rank belongs to it meanwhile. Such a call
    /// waits only for the ranks whose values it needs, and gives complete, exact values at once. They are not yet committed, however: if the step fails,
    /// another rank may never get its own. So after StepFailed, put the fields back as they were before the step, and make it again.
    /// Any other collective call raises UsageError meanwhile. The `deadline` is that of the commit.
    #[pyo3(signature = (*, deadline = None))]
    fn step(&self, py: Python<'_>, deadline: Option<Argument>) -> PyResult<Step> {
        let keywords = Keywords { deadline, ..Keywords::default() };
        let deadline = if deadline.is_some() {
            self.unless_refused(py, keywords, || keywords.deadline())?
        } else {
            None
        };
        Ok(Step::new(self.joined()?.step().map_err(raise)?, deadline))
    }

    /// Collective: commits this rank's `items`, on its disk and its partner's, together with the scatters in `rounds`.
    /// Those are results, commits or numbers of rounds that are kept, or that the last checkpoint names.
    /// They and the items last until the next checkpoint has committed.
    ///
    /// `items` is bytes, or an array with a row for each item. One in C order is not copied, and is read-only meanwhile.
    /// Ranks may have any number of rows, and must agree on their size, on `tag` and on `rounds`.
    #[pyo3(signature = (tag, rounds, items, *, deadline = None))]
    fn checkpoint<'py>(
        &self,
        tag: Argument<'_, 'py>,
        rounds: Argument<'_, 'py>,
        items: Argument<'_, 'py>,
        deadline: Option<Argument<'_, 'py>>,
    ) -> PyResult<()> {
        let (world, keywords) =
            (self.joined()?, Keywords { tag: Some(tag), deadline, ..Keywords::default() });
        self.unless_refused(tag.py(), keywords, || checkpoint::take(&world, rounds, items, keywords))?
    }

    /// Collective: whether the job wants a checkpoint now, because a host is to be drained. It is the same on all ranks.
    /// After InDoubt or Ctrl-C, call it again at once.
    fn wants_checkpoint(&self, py: Python<'_>) -> PyResult<bool> {
        let world = self.joined()?;
        waiting::blocking(py, move || world.wants_checkpoint())
    }

    /// The last checkpoint, if there is one. Not collective. After a restart it is the same on all ranks.
    fn last_checkpoint(&self, py: Python<'_>) -> PyResult<Option<Checkpoint>> {
        let world = self.joined()?;
        Ok(waiting::blocking(py, move || world.last_checkpoint())?.map(Checkpoint))
    }

    /// A range of a checkpoint's `items`, whichever ranks gave them, or else those that this rank gave. Not collective.
    ///
    /// They are put in `out`, or in a new array with a row for each. Its `dtype` is the item's or that of its parts,
    /// or else bytes. Once the next checkpoint has committed, this raises Expired.
    #[pyo3(signature = (saved, items = None, dtype = None, *, out = None))]
    fn restore<'py>(
        &self,
        py: Python<'py>,
        saved: &Checkpoint,
        items: Option<Bound<'py, PyAny>>,
        dtype: Option<Argument<'_, 'py>>,
        out: Option<Argument<'_, 'py>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let items = items.map_or_else(|| convert::range(py, saved.0.own_items()), Ok)?;
        checkpoint::restore(&*self.joined()?, saved, items, [dtype, out])
    }

    /// Collective: takes this rank's place in the next round, and raises RoundFailed on all ranks.
    /// They are told `str(why)`.
    fn refuse(&self, py: Python<'_>, why: Argument) -> PyResult<()> {
        let world = self.joined()?;
        // Were pyo3 to refuse the argument, it would leave the other ranks waiting.
        let why = || why.str().map(|text| text.to_string_lossy().into_owned());
        let why = self.unless_refused(py, Keywords::default(), why)?;
        waiting::blocking(py, move || Err(world.refuse(&why)))
    }

    /// Waits for the outcome of a round, such as one in doubt. Raises RoundFailed if it failed.
    /// A gather, a checkpoint or a `close` that went through is given as None: it commits no array.
    #[pyo3(signature = (round, deadline = None))]
    fn outcome(&self, py: Python<'_>, round: u64, deadline: Option<f64>) -> PyResult<Option<Commit>> {
        let (world, deadline) = (self.joined()?, deadline.map(convert::duration).transpose()?);
        Ok(waiting::blocking(py, move || world.outcome(Round(round), deadline))?.map(Commit))
    }

    /// The round that committed last, if any has.
    fn last_committed(&self) -> PyResult<Option<Commit>> {
        Ok(self.joined()?.try_last_committed().map_err(raise)?.map(Commit))
    }

    /// The committed rounds that can still be opened, oldest first.
    fn kept(&self) -> PyResult<Vec<Commit>> {
        Ok(self.joined()?.try_kept().map_err(raise)?.into_iter().map(Commit).collect())
    }

    /// The result of a kept round, which had this layout. `commit` is the round's commit or its number. Not collective.
    fn open(&self, py: Python<'_>, commit: &Bound<'_, PyAny>, layout: &Layout) -> PyResult<Scattered> {
        let (world, layout) = (self.joined()?, layout.0.clone());
        let known = commit.cast::<Commit>().ok().map(|it| it.get().0);
        let round = known.map_or_else(|| commit.extract().map(Round), |it| Ok(it.round))?;
        let found =
            known.map_or_else(|| waiting::blocking(py, || commit_of(&world, round)), |it| Ok(Some(it)))?;
        // The library says what has become of it.
        let Some(commit) = found else {
            return waiting::blocking(py, || {
                open::<f64>(&world, round, &layout, Item::Plain(coscatter::Type::F64))
            });
        };
        // The log has a complex sum as one of floats. The caller's layout tells, and the library checks it.
        let is_doubled = u64::from(commit.components) == 2 * u64::from(layout.components());
        let is_complex = is_doubled && commit.op == Op::Sum && commit.ty.is_float();
        let item = if is_complex { Item::Complex(commit.ty) } else { Item::of(commit.op, commit.ty) };
        waiting::blocking(py, move || with_element!(commit.ty, open(&world, commit.round, &layout, item)))
    }

    /// The number of hosts.
    #[getter]
    fn hosts(&self) -> PyResult<usize> {
        Ok(self.joined()?.hosts())
    }

    /// The host of a rank, counted from 0.
    fn host_of(&self, rank: usize) -> PyResult<Option<usize>> {
        Ok(self.joined()?.host_of(rank))
    }

    /// The name of a rank's host.
    fn host_name(&self, rank: usize) -> PyResult<Option<String>> {
        Ok(self.joined()?.host_name(rank))
    }

    /// The most memory that this rank uses, if no round has larger blocks than these.
    ///
    /// A complex or a located value counts as two components.
    fn memory_bound_bytes(&self, layout: &Layout) -> PyResult<u64> {
        Ok(self.joined()?.memory_bound_bytes(&layout.0))
    }

    /// What this rank is doing, and whom it waits for.
    fn status<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let world = self.joined()?;
        convert::dict(py, &py.detach(|| world.status()).map_err(raise)?)
    }

    /// Collective: ends the job. It is a round like any other, so after a failure the world is still open.
    fn close(&self, py: Python<'_>) -> PyResult<()> {
        let world = self.joined()?;
        waiting::blocking(py, move || world.close())
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __exit__(&self, kind: Argument, _error: Argument, _traceback: Argument) -> PyResult<()> {
        if kind.is_none() {
            return self.close(kind.py());
        }
        let world = lock(&self.joined).take();
        // A call on another thread may still hold it.
        kind.py().detach(|| world.into_iter().for_each(|world| world.leave()));
        Ok(())
    }

    fn __repr__(&self) -> String {
        format!("<World: rank {} of {}>", self.rank, self.size)
    }
}

/// That of a kept `round`, or of one that the last checkpoint names.
fn commit_of(world: &coscatter::World, round: Round) -> coscatter::Result<Option<coscatter::Commit>> {
    let among = |commits: Vec<coscatter::Commit>| commits.into_iter().find(|it| it.round == round);
    match among(world.try_kept()?) {
        None => Ok(world.last_checkpoint()?.and_then(|it| among(it.rounds()))),
        kept => Ok(kept),
    }
}

fn open<T: Element + numpy::Element>(
    world: &coscatter::World,
    round: Round,
    layout: &coscatter::Layout,
    item: Item,
) -> coscatter::Result<Scattered> {
    world.open_items::<T>(round, layout, item).map(|result| Scattered::new(result, item))
}
