//! Writes that the caller adds as it goes.

use crate::errors::{add_cause, converted, describe, raise, reason, usage};
use crate::layout::Layout;
use crate::on_demand::{Writes, item_named};
use crate::output::Output;
use crate::results::Scattered;
use crate::round::{Argument, Keywords, Value};
use crate::{convert, waiting};
use coscatter::{Item, Op, World, with_element};
use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use std::sync::{Mutex, MutexGuard, OnceLock};

/// A scatter whose writes are being added, from `World.accumulate`, by one thread at a time.
///
/// As a context manager it is finished at the end of the block. If an exception ends the block, the round fails on all ranks.
#[pyclass(frozen, module = "coscatter")]
pub(crate) struct Accumulation {
    /// `None` once it has been finished.
    open: Mutex<Option<Box<dyn Open>>>,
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
            writes.add_to(&mut self.writes).inspect_err(|_| self.out = Output::NONE)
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
        Ok(open
            .map(|open| Accumulation { open: Mutex::new(Some(open)), result: OnceLock::new() })
            .map_err(raise))
    }

    /// It never waits, since its holder may be waiting for the GIL.
    fn open(&self) -> PyResult<MutexGuard<'_, Option<Box<dyn Open>>>> {
        self.open.try_lock().map_err(|_| usage("this accumulation is in use by another call"))
    }
}

#[pymethods]
impl Accumulation {
    /// Adds some writes, from arguments like those of `World.scatter`, which are not needed afterwards. Bad ones fail the round.
    ///
    /// Once the budget is full it waits for the round, and so for the other ranks to add or to finish.
    /// If the round has ended already, it raises what `finish` would.
    fn add(&self, cells: Argument, values: Argument) -> PyResult<()> {
        let (py, mut open) = (cells.py(), self.open()?);
        let open = open.as_mut().ok_or_else(|| usage("this accumulation is finished"))?;
        converted(py, || open.add(cells, values))?.unwrap_or_else(|complaint| {
            let why = reason(py, &complaint)?;
            waiting::blocking(py, || Err(open.refuse(&why)))
                .inspect_err(|error| add_cause(py, error, complaint))
        })
    }

    /// Commits all that has been added, and gives the result. It raises what `World.scatter` would.
    fn finish(&self, py: Python<'_>) -> PyResult<Py<Scattered>> {
        let open = self.open()?.take();
        if let Some(open) = open {
            drop(self.result.set(Py::new(py, waiting::blocking(py, || open.finish())?)?));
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
        // After Ctrl-C it is only dropped, which fails the round without a wait.
        let Some(mut open) = self.open()?.take().filter(|_| error.is_instance_of::<PyException>()) else {
            return Ok(());
        };
        let py = kind.py();
        let why = describe(py, || error.repr())?;
        waiting::blocking(py, || open.refuse_foreseen(&why))
    }
}
