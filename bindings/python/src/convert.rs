//! Small values, between Python's form and the library's.

use crate::errors::usage;
use coscatter::{Op, with_default_floats};
use pyo3::prelude::*;
use pyo3::types::PyRange;
use std::ops::Range;
use std::time::Duration;

pub(crate) fn op_name(op: Op) -> &'static str {
    match op {
        Op::Sum => "sum",
        Op::Max => "max",
        Op::Min => "min",
        Op::Or => "or",
        Op::And => "and",
        Op::Xor => "xor",
        Op::MinLoc => "minloc",
        Op::MaxLoc => "maxloc",
    }
}

pub(crate) fn op(name: &str) -> PyResult<Op> {
    let op = Op::ALL.into_iter().find(|&op| op_name(op) == name);
    op.ok_or_else(|| usage(format!("{name:?} is not one of {:?}", Op::ALL.map(op_name))))
}

pub(crate) fn duration(seconds: f64) -> PyResult<Duration> {
    with_default_floats(|| {
        Duration::try_from_secs_f64(seconds).map_err(|_| usage(format!("cannot wait {seconds} seconds")))
    })
}

pub(crate) fn range(py: Python<'_>, cells: Range<u64>) -> PyResult<Bound<'_, PyAny>> {
    py.get_type::<PyRange>().call1((cells.start, cells.end))
}

/// A struct as a dict. A field that the library gains needs no change here.
pub(crate) fn dict<'py>(py: Python<'py>, fields: &impl serde::Serialize) -> PyResult<Bound<'py, PyAny>> {
    with_default_floats(|| {
        let json = serde_json::to_string(fields).map_err(|error| usage(error.to_string()))?;
        py.import("json")?.call_method1("loads", (json,))
    })
}
