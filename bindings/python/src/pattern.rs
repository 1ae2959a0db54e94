//! Indices that stay the same from round to round.

use crate::arrays::{Array, flat_view, with_index};
use crate::cells;
use crate::errors::{add_cause, converted, raise, reason, usage};
use crate::layout::Layout;
use crate::output::Output;
use crate::pending::Pending;
use crate::results::Scattered;
use crate::round::{Argument, Keywords, Value, readings};
use crate::{convert, gather, waiting};
use coscatter::{Index, Item, Stay, TakenType, Type, World, with_element};
use pyo3::prelude::*;
use std::time::Duration;

/// One rank's indices, from `World.pattern`, for any number of rounds of any operation and dtype.
///
/// A round of a pattern gives the same bits as one that is given the indices. Other ranks may use another
/// pattern, or none: that costs only time. A restarted rank makes its pattern again.
#[pyclass(frozen, module = "coscatter")]
pub(crate) struct Pattern {
    prepared: coscatter::Pattern,
    rank: usize,
    /// How many cells it was given.
    rows: usize,
    skips: bool,
    /// The world's.
    deadline: Option<Duration>,
}

/// A complaint about the arguments, or else how the round ended.
type Ended<T> = PyResult<PyResult<T>>;

impl Pattern {
    pub fn new(
        (world, deadline): (&World, Option<Duration>),
        layout: &coscatter::Layout,
        cells: Argument,
        (first_index, skips): (u64, bool),
    ) -> PyResult<Pattern> {
        fn prepare<I: Index + numpy::Element>(
            (py, world, layout): (Python, &World, &coscatter::Layout),
            cells: &Array,
            (first_index, skips): (u64, bool),
        ) -> PyResult<coscatter::Pattern> {
            let lent = cells.lend::<I>()?;
            let cells = lent.as_ref();
            let make = if skips { World::pattern_skipping } else { World::pattern_with };
            py.detach(|| make(world, layout, cells, first_index)).map_err(raise)
        }
        let (place, cells) = ((cells.py(), world, layout), cells::table(cells, layout)?);
        let prepared = with_index!(cells.ty, prepare(place, &cells, (first_index, skips)));
        Ok(Pattern { prepared: prepared?, rank: world.rank(), rows: cells.shape()[0], skips, deadline })
    }

    fn begin_untyped(
        &self,
        stay: Stay,
        op: Argument,
        keywords: &Keywords,
    ) -> PyResult<coscatter::Result<Pending>> {
        let readings = readings((self.prepared.layout(), self.rank), op, keywords)?;
        let deadline = keywords.deadline()?.or(self.deadline);
        Ok(self.prepared.begin_untyped(stay, readings).map(|open| Pending::untyped(open, deadline)))
    }

    /// Bad arguments fail the round everywhere, so that no rank is left waiting for this one.
    fn unless_refused<T: Send + 'static>(
        &self,
        py: Python<'_>,
        keywords: Keywords,
        call: impl FnOnce() -> Ended<T>,
    ) -> PyResult<T> {
        match converted(py, call)? {
            Err(complaint) => {
                let (why, deadline) = (reason(py, &complaint)?, keywords.deadline_if_sound());
                waiting::blocking(py, || Err(self.prepared.refuse_within(&why, deadline)))
                    .inspect_err(|error| add_cause(py, error, complaint))
            }
            Ok(ended) => ended,
        }
    }
}

fn scatter<T: Value>(
    pattern: &Pattern,
    op: Argument,
    values: &Array,
    keywords: &Keywords,
) -> Ended<Scattered> {
    let (py, item, options) = (op.py(), values.item, keywords.options::<T>(values.item)?);
    let mut out = Output::new(keywords.out, item, pattern.prepared.layout(), pattern.rank)?;
    let (op, lent) = (convert::op(&op.str()?.to_cow()?)?, values.lend::<T>()?);
    item.check(op).map_err(usage)?;
    let (options, values) = (options.single_value(values.is_scalar()), lent.as_ref());
    let result = waiting::interruptibly(py, |go_on| {
        out.take(item.flat_pattern(&pattern.prepared).scatter_while(op, values, options, Some(go_on))?)
    });
    Ok(result.map(|result| Scattered::new(result, item)))
}

fn begin<T: Value>(
    (pattern, stay): (&Pattern, Stay),
    op: Argument,
    values: &Array,
    keywords: &Keywords,
) -> PyResult<coscatter::Result<Pending>> {
    let (item, options) =
        (values.item, keywords.untimed_options::<T>(values.item)?.single_value(values.is_scalar()));
    if stay != Stay::Brief {
        values.check_open_input("values")?;
    }
    let out = Output::new(keywords.out, item, pattern.prepared.layout(), pattern.rank)?;
    let (op, deadline) = (convert::op(&op.str()?.to_cow()?)?, keywords.deadline()?.or(pattern.deadline));
    item.check(op).map_err(usage)?;
    let begun = item.flat_pattern(&pattern.prepared).begin_scatter(stay, op, values.lend::<T>()?, options);
    Ok(begun.map(|open| Pending::new((open, out), item, deadline).watched(values.numbers().py())))
}

fn gather<T: Value>(
    pattern: &Pattern,
    block: &Array,
    (out, taken): (Argument, Option<&TakenType>),
    keywords: &Keywords,
) -> Ended<()> {
    let (item, options, lent) = (block.item, keywords.options::<T>(block.item)?, block.lend::<T>()?);
    let block = lent.as_ref();
    gather::fill(&flat_view(out, item)?, |out, go_on| {
        item.flat_pattern(&pattern.prepared).gather_while(block, (out, taken), options, Some(go_on))
    })
}

#[pymethods]
impl Pattern {
    /// Collective: `World.scatter`, with this pattern's layout, cells and first index.
    #[pyo3(signature = (op, values, *, out = None, tag = None, fill = None, deadline = None, stored = None))]
    #[allow(clippy::too_many_arguments)] // They are Python's keyword arguments.
    fn scatter<'py>(
        &self,
        op: Argument<'_, 'py>,
        values: Argument<'_, 'py>,
        out: Option<Argument<'_, 'py>>,
        tag: Option<Argument<'_, 'py>>,
        fill: Option<Argument<'_, 'py>>,
        deadline: Option<Argument<'_, 'py>>,
        stored: Option<Argument<'_, 'py>>,
    ) -> PyResult<Py<Scattered>> {
        let keywords = Keywords { out, stored, tag, fill, deadline, ..Keywords::default() };
        self.unless_refused(op.py(), keywords, || {
            let values = Array::of_values(values, keywords.out)?;
            values.check_rows(self.rows, self.prepared.layout())?;
            if values.is_untyped && self.rows == 0 {
                let begun = self.begin_untyped(Stay::Brief, op, &keywords)?;
                return Ok(begun.map_err(raise).and_then(|open| open.wait_or_give_up(op.py())));
            }
            let ended = with_element!(values.ty, scatter(self, op, &values, &keywords))?;
            Ok(ended.and_then(|result| Py::new(op.py(), result)))
        })
    }

    /// Collective: `World.begin`, with this pattern's layout, cells and first index.
    #[pyo3(signature = (op, values, *, out = None, tag = None, fill = None, deadline = None, stored = None))]
    #[allow(clippy::too_many_arguments)] // They are Python's keyword arguments.
    fn begin<'py>(
        &self,
        op: Argument<'_, 'py>,
        values: Argument<'_, 'py>,
        out: Option<Argument<'_, 'py>>,
        tag: Option<Argument<'_, 'py>>,
        fill: Option<Argument<'_, 'py>>,
        deadline: Option<Argument<'_, 'py>>,
        stored: Option<Argument<'_, 'py>>,
    ) -> PyResult<Pending> {
        let (py, keywords) = (op.py(), Keywords { out, stored, tag, fill, deadline, ..Keywords::default() });
        let deadline = keywords.deadline_if_sound().or(self.deadline);
        let stay = waiting::for_room(py, deadline, |patience| self.prepared.await_dropped(patience))?;
        let begun = converted(py, || {
            let values = Array::of_values(values, keywords.out)?.guarded()?;
            values.check_rows(self.rows, self.prepared.layout())?;
            if values.is_untyped && self.rows == 0 {
                return self.begin_untyped(stay, op, &keywords);
            }
            with_element!(values.ty, begin((self, stay), op, &values, &keywords))
        })?;
        let refuse = |complaint: PyErr| {
            let open = self.prepared.begin_refusal(stay, &reason(py, &complaint)?, None);
            PyResult::Ok(
                open.map(|open| Pending::new((open, Output::NONE), Item::Plain(Type::U32), deadline)),
            )
        };
        begun.or_else(refuse)?.map_err(raise)
    }

    /// Collective: `World.gather`, with this pattern's layout, cells and first index.
    #[pyo3(signature = (block, *, out = None, tag = None, deadline = None))]
    fn gather<'py>(
        &self,
        block: Argument<'_, 'py>,
        out: Option<Argument<'_, 'py>>,
        tag: Option<Argument<'_, 'py>>,
        deadline: Option<Argument<'_, 'py>>,
    ) -> PyResult<Py<PyAny>> {
        let keywords = Keywords { tag, deadline, ..Keywords::default() };
        self.unless_refused(block.py(), keywords, || {
            let (block, out, taken) =
                gather::arrays((self.prepared.layout(), self.rank), &[block], (self.rows, self.skips), out)?;
            let ended = with_element!(block.ty, gather(self, &block, (&out, taken.as_ref()), &keywords))?;
            Ok(ended.and_then(|()| gather::values(out, taken)))
        })
    }

    /// The layout that it was made for.
    #[getter]
    fn layout(&self) -> Layout {
        Layout(self.prepared.layout().clone())
    }

    /// The memory that it holds between rounds. It is the program's own, outside the budget.
    #[getter]
    fn bytes(&self) -> usize {
        self.prepared.bytes()
    }
}
