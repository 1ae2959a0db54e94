//! Writes that the caller adds as it goes.
//!
//! Invariant: the round commits only if every `add` that began before its end has returned well. Its caller may never
//! look at the exception of one that has not, as in a pool of threads.

use crate::errors::{add_cause, converted, describe, raise, reason, usage};
use crate::layout::Layout;
use crate::on_demand::{Writes, item_named};
use crate::output::Output;
use crate::results::Scattered;
use crate::round::{Argument, Keywords, Value};
use crate::turns::Turns;
use crate::{convert, waiting};
use coscatter::{Item, Op, World, with_element};
use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

/// A scatter whose writes are being added, from `World.accumulate`. Threads that add at once take turns.
///
/// As a context manager it is finished at the end of the block. If an exception ends the block, the round fails on all ranks.
#[pyclass(frozen, module = "coscatter")]
pub(crate) struct Accumulation {
    /// `None` once it has been finished.
    open: Turns<Option<Box<dyn Open>>>,
    /// The adds that have begun and not ended.
    adds: AtomicUsize,
    /// Why the round must fail. The next turn tells the library, since a call that was refused may have had none.
    refusal: OnceLock<&'static str>,
    result: OnceLock<Py<Scattered>>,
}

/// An accumulation of any type.
trait Open: Send {
    /// A complaint about the arguments, or else what the library said.
    fn add(&mut self, cells: Argument, values: Argument) -> PyResult<PyResult<()>>;
    fn refuse(&mut self, why: &str) -> coscatter::Error;
    fn refuse_foreseen(&mut self, why: &str) -> coscatter::Result<()>;
    fn finish(self: Box<Self>) -> coscatter::Result<Scattered>;
}

struct Typed<T: Value> {
    writes: coscatter::Accumulation<T>,
    out: Output<T>,
    layout: coscatter::Layout,
    item: Item,
}

impl<T: Value> Open for Typed<T> {
    fn add(&mut self, cells: Argument, values: Argument) -> PyResult<PyResult<()>> {
        let writes = Writes::new(("accumulate", &self.layout, self.item), cells, values)?;
        Ok(waiting::blocking(cells.py(), || {
            writes.add_to(&self.writes).inspect_err(|_| self.out = Output::NONE)
        }))
    }

    fn refuse(&mut self, why: &str) -> coscatter::Error {
        self.out = Output::NONE;
        self.writes.refuse(why)
    }

    fn refuse_foreseen(&mut self, why: &str) -> coscatter::Result<()> {
        self.writes.refuse_foreseen(why)
    }

    fn finish(mut self: Box<Self>) -> coscatter::Result<Scattered> {
        self.out.take(self.writes.finish()?).map(|result| Scattered::new(result, self.item))
    }
}

impl Accumulation {
    /// A complaint about the arguments, or else what the library said.
    pub fn new<'py>(
        world: &World,
        [layout, op]: [Argument<'_, 'py>; 2],
        dtype: Option<Argument<'_, 'py>>,
        keywords: Keywords,
    ) -> PyResult<PyResult<Accumulation>> {
        fn open<T: Value>(
            (world, layout, op, item): (&World, &coscatter::Layout, Op, Item),
            keywords: Keywords,
        ) -> PyResult<coscatter::Result<Box<dyn Open>>> {
            let out = Output::<T>::new(keywords.out, item, layout, world.rank())?;
            let writes = world.accumulate(&item.flat_layout(layout), op, keywords.options(item)?);
            Ok(writes.map(|writes| Box::new(Typed { writes, out, layout: layout.clone(), item }) as _))
        }
        let (item, op) = (item_named(layout.py(), dtype)?, convert::op(&op.str()?.to_cow()?)?);
        item.check(op).map_err(usage)?;
        let open =
            with_element!(item.ty(), open((world, &layout.cast::<Layout>()?.get().0, op, item), keywords))?;
        Ok(open.map_err(raise).map(|open| Accumulation {
            open: Turns::new(Some(open)),
            adds: AtomicUsize::new(0),
            refusal: OnceLock::new(),
            result: OnceLock::new(),
        }))
    }

    fn add_in_turn(&self, cells: Argument, values: Argument) -> PyResult<()> {
        let (py, mut turn) = (cells.py(), self.open.take(cells.py())?);
        let open = turn.value.as_mut().ok_or_else(|| usage("this accumulation is finished"))?;
        if let Some(why) = self.refusal.get() {
            return waiting::blocking(py, || Err(open.refuse(why)));
        }
        converted(py, || open.add(cells, values))?.unwrap_or_else(|complaint| {
            let why = reason(py, &complaint)?;
            waiting::blocking(py, || Err(open.refuse(&why)))
                .inspect_err(|error| add_cause(py, error, complaint))
        })
    }
}

/// Sorts the arguments of an `add`, or raises Python's usual TypeError.
#[pyfunction(name = "add")]
fn arguments_of_add(cells: Py<PyAny>, values: Py<PyAny>) -> (Py<PyAny>, Py<PyAny>) {
    (cells, values)
}

#[pymethods]
impl Accumulation {
    /// Adds some writes, from arguments like those of `World.scatter`, which are not needed afterwards. If it raises
    /// anything, the round fails.
    ///
    /// Once the budget is full it waits for the round, and so for the other ranks to add or to finish.
    /// If the round has ended already, it raises what `finish` would.
    #[pyo3(signature = (*given, **named), text_signature = "($self, cells, values)")]
    fn add(&self, given: &Bound<'_, PyTuple>, named: Option<&Bound<'_, PyDict>>) -> PyResult<()> {
        let add = || {
            let (cells, values): (Bound<PyAny>, Bound<PyAny>) = match (given.len(), named) {
                (2, None) => given.extract()?,
                _ => wrap_pyfunction!(arguments_of_add, given.py())?.call(given, named)?.extract()?,
            };
            self.add_in_turn(&cells, &values)
        };
        self.adds.fetch_add(1, SeqCst);
        let added = add().inspect_err(|_| _ = self.refusal.set("one of its adds raised an exception"));
        self.adds.fetch_sub(1, SeqCst);
        added
    }

    /// Commits all that has been added, and gives the result. It raises what `World.scatter` would.
    ///
    /// If another thread is still in an `add`, the round fails.
    fn finish(&self, py: Python<'_>) -> PyResult<Py<Scattered>> {
        if self.adds.load(SeqCst) > 0 {
            _ = self.refusal.set("it finished its accumulation during an add");
        }
        let open = self.open.take(py)?.value.take();
        if let Some(mut open) = open {
            let finished = waiting::blocking(py, || match self.refusal.get() {
                Some(why) => Err(open.refuse(why)),
                None => open.finish(),
            });
            drop(self.result.set(Py::new(py, finished?)?));
        }
        self.result(py)
    }

    /// The result, once it has been finished.
    #[getter]
    fn result(&self, py: Python<'_>) -> PyResult<Py<Scattered>> {
        let result = self.result.get().map(|result| result.clone_ref(py));
        result.ok_or_else(|| usage("this accumulation is still open, or its round has not committed"))
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __exit__(&self, kind: Argument, error: Argument, _traceback: Argument) -> PyResult<()> {
        if kind.is_none() {
            return self.finish(kind.py()).map(drop);
        }
        if self.open.is_forked() {
            return Ok(());
        }
        _ = self.refusal.set("an exception ended its accumulation");
        let py = kind.py();
        let open = self.open.take(py)?.value.take();
        // After Ctrl-C it is only dropped, which fails the round without a wait.
        let Some(mut open) = open.filter(|_| error.is_instance_of::<PyException>()) else { return Ok(()) };
        let why = describe(py, || error.repr())?;
        waiting::blocking(py, || open.refuse_foreseen(&why))
    }
}
