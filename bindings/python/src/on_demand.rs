//! From the arguments of `scatter_from` to its outcome. The GIL is held only while the callback runs.

use crate::arrays::{Array, Lent, dtype_of, item_of};
use crate::cells;
use crate::errors::{describe, raise, shown, usage};
use crate::layout::Layout;
use crate::locking::lock;
use crate::output::Output;
use crate::pending::Pending;
use crate::results::Scattered;
use crate::round::{Argument, Keywords, Value, extract};
use crate::{convert, single_value, waiting};
use coscatter::{Accumulation, Chunk, Item, Type, World, with_element};
use numpy::PyArrayDescr;
use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use pyo3::types::PyString;
use std::ops::Range;
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// The arguments, unchecked, as in [`Call`](crate::round::Call).
pub(crate) struct OnDemand<'a, 'py> {
    pub layout: Argument<'a, 'py>,
    pub op: Argument<'a, 'py>,
    pub items: Argument<'a, 'py>,
    pub callback: Argument<'a, 'py>,
    pub dtype: Option<Argument<'a, 'py>>,
    pub keywords: Keywords<'a, 'py>,
}

/// A complaint about the arguments, or else the outcome.
type Ended = PyResult<PyResult<Py<Scattered>>>;

impl OnDemand<'_, '_> {
    pub fn run(&self, world: &World, default_deadline: Option<Duration>) -> Ended {
        let item = item_named(self.layout.py(), self.dtype)?;
        let deadline = self.keywords.deadline()?;
        with_element!(item.ty(), run_typed(self, world, item, deadline.or(default_deadline)))
    }
}

/// That of a `dtype` argument, which is float64 by default.
pub(crate) fn item_named<'py>(py: Python<'py>, dtype: Option<Argument<'_, 'py>>) -> PyResult<Item> {
    let dtype = dtype.map_or(Ok(dtype_of(py, Item::Plain(Type::F64))), |it| PyArrayDescr::new(py, it))?;
    match item_of(&dtype) {
        Some(item) => Ok(item),
        None => Err(usage(format!("dtype is {}, not a native one of 32 or 64 bits", shown(&dtype)?))),
    }
}

fn run_typed<T: Value>(call: &OnDemand, world: &World, item: Item, deadline: Option<Duration>) -> Ended {
    let (py, layout, began) = (call.layout.py(), &call.layout.cast::<Layout>()?.get().0, Instant::now());
    let options = call.keywords.untimed_options::<T>(item)?;
    let options = deadline.map_or(options, |deadline| options.deadline(deadline));
    let (op, items) = (convert::op(&call.op.str()?.to_cow()?)?, extract(Some(call.items), "items")?);
    item.check(op).map_err(usage)?;
    let output = Output::new(call.keywords.out, item, layout, world.rank())?;
    if !call.callback.is_callable() {
        return Err(usage(format!("callback is {:?}, which cannot be called", call.callback)));
    }

    let (callback, raised) = (call.callback.as_unbound(), Mutex::new(None));
    let make = |range, out: &mut Chunk<i64, T>| {
        let error = make(callback, (layout, item), range, out).err()?;
        Python::attach(|py| {
            let text = describe(py, || {
                PyString::new(py, "{0.__class__.__qualname__}: {0!s}")
                    .call_method1("format", (error.value(py),))?
                    .str()
            });
            let complaint = text.as_deref().unwrap_or("it was interrupted").to_owned();
            *lock(&raised) = Some(text.err().unwrap_or(error));
            Some(complaint)
        })
    };
    let round = (&item.flat_layout(layout), op, options);
    let (fed, interrupt) = waiting::until_interrupted(py, || world.feed(round, items.unwrap_or(0), make));
    let pending = match fed {
        Ok(open) => {
            Pending::new((open, output), item, deadline.map(|whole| whole.saturating_sub(began.elapsed())))
        }
        Err(error) => return Ok(Err(raise(error))),
    };
    let mut raised = lock(&raised).take();
    let from_callback = interrupt.is_none();
    if let Some(interrupt) = interrupt.or_else(|| raised.take_if(|it| !it.is_instance_of::<PyException>(py)))
    {
        pending.give_up(py, from_callback);
        return Ok(Err(interrupt));
    }
    Ok(pending.wait(py, None).inspect_err(|error| {
        pending.give_up(py, false);
        raised.into_iter().for_each(|cause| error.set_cause(py, Some(cause)));
    }))
}

/// A callback's indices in their own type, which the chunk widens a buffer at a time.
enum Indices {
    I32(Lent<i32>),
    U32(Lent<u32>),
    I64(Lent<i64>),
    U64(Lent<u64>),
}

/// The arrays of some writes, to be copied without the GIL, since the round may be behind. They must be dropped with it.
pub(crate) struct Writes<T>(Indices, Values<T>);

enum Values<T> {
    Each(Lent<T>),
    /// The numbers of one item, which serves all writes.
    Single(Vec<T>),
}

/// Gives `$body` the slice of some [`Indices`].
macro_rules! with_cells {
    ($indices:expr, |$cells:ident| $body:expr) => {
        match $indices {
            Indices::I32($cells) => $body,
            Indices::U32($cells) => $body,
            Indices::I64($cells) => $body,
            Indices::U64($cells) => $body,
        }
    };
}

impl<T: Value> Writes<T> {
    /// For a round that the function of this `name` has opened.
    pub fn new(
        (name, layout, item): (&str, &coscatter::Layout, Item),
        cells: Argument,
        values: Argument,
    ) -> PyResult<Self> {
        let (py, cells, array) = (cells.py(), cells::table(cells, layout)?, Array::new(values, "values")?);
        let values = if array.is_scalar() {
            Values::Single(single_value::numbers(values, &array, item)?)
        } else {
            // NumPy takes an empty list for floats, but a range may well have no writes.
            if array.item != item && !array.shape().contains(&0) {
                let (found, wanted) = (shown(&dtype_of(py, array.item))?, shown(&dtype_of(py, item))?);
                return Err(usage(format!("values has dtype {found}, but the dtype of {name} is {wanted}")));
            }
            array.check_rows(cells.shape()[0], layout)?;
            Values::Each(array.cast(T::TYPE)?.lend()?)
        };
        let cells = match cells.ty {
            Type::I32 => Indices::I32(cells.lend()?),
            Type::U32 => Indices::U32(cells.lend()?),
            Type::I64 => Indices::I64(cells.lend()?),
            _ => Indices::U64(cells.lend()?),
        };
        Ok(Writes(cells, values))
    }

    pub fn add_to(&self, writes: &Accumulation<T>) -> coscatter::Result<()> {
        with_cells!(&self.0, |cells| match &self.1 {
            Values::Each(values) => writes.add(cells.as_ref(), values.as_ref()),
            Values::Single(item) => writes.add_single(cells.as_ref(), item),
        })
    }

    fn copy_to(&self, out: &mut Chunk<i64, T>) {
        with_cells!(&self.0, |cells| match &self.1 {
            Values::Each(values) => out.extend_any(cells.as_ref(), values.as_ref()),
            Values::Single(item) => out.extend_single(cells.as_ref(), item),
        })
    }
}

/// Calls the callback, and copies its arrays.
fn make<T: Value>(
    callback: &Py<PyAny>,
    (layout, item): (&coscatter::Layout, Item),
    range: Range<usize>,
    out: &mut Chunk<i64, T>,
) -> PyResult<()> {
    let writes = Python::attach(|py| {
        py.check_signals()?;
        let made = callback.bind(py).call1((range.start, range.end))?;
        let (cells, values): (Bound<PyAny>, Bound<PyAny>) =
            made.extract().map_err(|_| usage("the callback must return the pair (cells, values)"))?;
        Writes::new(("scatter_from", layout, item), &cells, &values)
    })?;
    writes.copy_to(out);
    Python::attach(|_| drop(writes));
    Ok(())
}
