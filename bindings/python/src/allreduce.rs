//! From the arguments of `allreduce` to its values.

use crate::arrays::{Array, item_view};
use crate::errors::usage;
use crate::round::{Argument, Keywords, Value};
use crate::{convert, waiting};
use coscatter::{Op, World, with_element};
use numpy::PyArray1;
use pyo3::prelude::*;

/// A complaint about the arguments, or else how the call ended.
type Reduced = PyResult<PyResult<Py<PyAny>>>;

pub(crate) fn allreduce(world: &World, op: Argument, values: Argument, keywords: Keywords) -> Reduced {
    let (py, values) = (op.py(), Array::new(values, "values")?);
    let op = convert::op(&op.str()?.to_cow()?)?;
    values.item.check(op).map_err(usage)?;
    Ok(with_element!(values.ty, reduce(world, op, &values, keywords))?.and_then(|flat| {
        let all = item_view(flat.bind(py), values.item, 1)?.call_method1("reshape", (values.shape(),))?;
        // An empty index turns an array of no dimensions into a scalar.
        Ok(all.get_item(())?.unbind())
    }))
}

fn reduce<T: Value>(world: &World, op: Op, values: &Array, keywords: Keywords) -> Reduced {
    let (py, options, lent) = (values.numbers().py(), keywords.options(values.item)?, values.lend::<T>()?);
    let array = (lent.as_ref(), values.shape());
    let all = waiting::blocking(py, || world.allreduce_shaped(op, array, options));
    Ok(all.map(|all| PyArray1::from_vec(py, all).into_any().unbind()))
}
