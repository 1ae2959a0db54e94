//! From the arguments of `scatter_from` to its outcome. The GIL is held only while the callback runs.

use crate::arrays::{Array, Lent, dtype_of, item_of};
use crate::cells;
use crate::convert;
use crate::errors::{raise, usage};
use crate::layout::Layout;
use crate::locking::lock;
use crate::output::Output;
use crate::pending::Pending;
use crate::results::Scattered;
use crate::round::{Argument, Keywords, Value, extract};
use coscatter::{Chunk, Item, Type, World, with_element};
use numpy::PyArrayDescr;
use pyo3::exceptions::PyException;
use pyo3::prelude::*;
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
        let py = self.layout.py();
        let dtype =
            self.dtype.map_or(Ok(dtype_of(py, Item::Plain(Type::F64))), |it| PyArrayDescr::new(py, it))?;
        let item = item_of(&dtype)
            .ok_or_else(|| usage(format!("dtype is {dtype}, not a native one of 32 or 64 bits")))?;
        let deadline = self.keywords.deadline()?;
        with_element!(item.ty(), run_typed(self, world, item, deadline.or(default_deadline)))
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

    // What the callback raised, or a signal's handler while the round was waited for.
    let (callback, raised, signalled) = (call.callback.as_unbound(), Mutex::new(None), Mutex::new(None));
    let make = |range, out: &mut Chunk<i64, T>| {
        let error = make(callback, (layout, item), range, out).err()?;
        Some(lock(&raised).insert(error).to_string())
    };
    let is_interrupted = || {
        let error = Python::attach(|py| py.check_signals()).err();
        error.map(|error| *lock(&signalled) = Some(error)).is_some()
    };
    let round = (&item.flat_layout(layout), op, options);
    let pending = match py.detach(|| world.feed(round, items.unwrap_or(0), make, is_interrupted)) {
        Ok(open) => {
            Pending::new((open, output), item, deadline.map(|whole| whole.saturating_sub(began.elapsed())))
        }
        Err(error) => return Ok(Err(raise(error))),
    };
    let mut raised = lock(&raised).take();
    let interrupt = lock(&signalled).take();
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

/// Calls the callback, and copies its arrays without the GIL, since the round may be behind.
fn make<T: Value>(
    callback: &Py<PyAny>,
    (layout, item): (&coscatter::Layout, Item),
    range: Range<usize>,
    out: &mut Chunk<i64, T>,
) -> PyResult<()> {
    let (cells, values) = Python::attach(|py| {
        py.check_signals()?;
        let made = callback.bind(py).call1((range.start, range.end))?;
        let (cells, values): (Bound<PyAny>, Bound<PyAny>) =
            made.extract().map_err(|_| usage("the callback must return the pair (cells, values)"))?;
        let (cells, values) = (cells::table(&cells, layout)?, Array::new(&values, "values")?);
        // NumPy takes an empty list for floats, but a range may well have no writes.
        if values.item != item && !values.shape().contains(&0) {
            let (found, wanted) = (dtype_of(py, values.item), dtype_of(py, item));
            return Err(usage(format!(
                "values has dtype {found}, but the dtype of scatter_from is {wanted}"
            )));
        }
        values.check_rows(cells.shape()[0], layout)?;
        let cells = match cells.ty {
            Type::I32 => Indices::I32(cells.lend()?),
            Type::U32 => Indices::U32(cells.lend()?),
            Type::I64 => Indices::I64(cells.lend()?),
            _ => Indices::U64(cells.lend()?),
        };
        Ok((cells, values.cast(T::TYPE)?.lend::<T>()?))
    })?;
    match &cells {
        Indices::I32(cells) => out.extend_widening(cells.as_ref(), values.as_ref()),
        Indices::U32(cells) => out.extend_widening(cells.as_ref(), values.as_ref()),
        Indices::I64(cells) => out.extend(cells.as_ref(), values.as_ref()),
        Indices::U64(cells) => out.extend_unsigned(cells.as_ref(), values.as_ref()),
    }
    Python::attach(|_| drop((cells, values)));
    Ok(())
}
