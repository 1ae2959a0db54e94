//! Grids: their arguments, and blocks as arrays of a box's shape.

use crate::errors::{is_complaint, usage};
use coscatter::{Layout, Order};
use pyo3::prelude::*;
use pyo3::types::{PySlice, PyTuple};
use std::ops::Range;

pub(crate) fn order(name: &str) -> PyResult<Order> {
    match name {
        "C" => Ok(Order::C),
        "F" => Ok(Order::Fortran),
        _ => Err(usage(format!(r#"the order is {name:?}, not "C" or "F""#))),
    }
}

/// One flag for all axes, or one for each.
pub(crate) fn periodic(given: Option<&Bound<'_, PyAny>>, dimensions: usize) -> PyResult<Vec<bool>> {
    let Some(given) = given else { return Ok(vec![false; dimensions]) };
    let Ok(flags) = given.try_iter() else { return Ok(vec![given.is_truthy()?; dimensions]) };
    let flags: Vec<bool> = flags.map(|flag| flag?.is_truthy()).collect::<PyResult<_>>()?;
    let unfit = || usage(format!("periodic is {given}, but the grid has {dimensions} dimensions"));
    (flags.len() == dimensions).then_some(flags).ok_or_else(unfit)
}

/// A slice, a range or a pair along each axis.
pub(crate) fn ranges(given: &Bound<'_, PyAny>, shape: &[u64]) -> PyResult<Vec<Range<u64>>> {
    let range = |(axis, along): (usize, PyResult<Bound<'_, PyAny>>)| {
        let along = along?;
        if !along.hasattr("step")? {
            return along.extract().map(|[start, end]: [u64; 2]| start..end);
        }
        let part = |name| along.getattr(name)?.extract::<Option<u64>>();
        let whole = shape.get(axis).copied().unwrap_or(0);
        match part("step")? {
            None | Some(1) => Ok(part("start")?.unwrap_or(0)..part("stop")?.unwrap_or(whole)),
            _ => Err(usage("a box has no gaps")),
        }
    };
    let all: PyResult<_> = given.try_iter().and_then(|axes| axes.enumerate().map(range).collect());
    all.map_err(|why| match is_complaint(given.py(), &why) {
        true => usage(format!("{given} is no box, with a slice, range or pair from 0 for each axis: {why}")),
        false => why,
    })
}

/// A rank's box as a slice for each axis, counted from `first`.
pub(crate) fn slices<'py>(
    py: Python<'py>,
    layout: &Layout,
    rank: usize,
    first: u64,
) -> PyResult<Bound<'py, PyTuple>> {
    let slice = |range: Range<u64>| {
        py.get_type::<PySlice>().call1((range.start.wrapping_add(first), range.end.wrapping_add(first)))
    };
    PyTuple::new(py, layout.box_of(rank).into_iter().map(slice).collect::<PyResult<Vec<_>>>()?)
}

/// The shape of a rank's block: that of its box, and then the components if there are several.
pub(crate) fn block_shape(layout: &Layout, rank: usize) -> Vec<u64> {
    let extents = layout.box_of(rank).into_iter().map(|range| range.end - range.start);
    extents.chain(Some(layout.components().into()).filter(|&components| components != 1)).collect()
}

/// The axes of a block's array as its memory has them, the slowest first. It is its own inverse.
fn axes(layout: &Layout) -> Vec<usize> {
    let mut axes = Vec::from_iter(0..layout.dimensions() + usize::from(layout.components() != 1));
    if layout.order() == Order::Fortran {
        axes[..layout.dimensions()].reverse();
    }
    axes
}

/// A view of a rank's values, in C order, as an array of its block's shape.
pub(crate) fn shaped<'py>(
    values: &Bound<'py, PyAny>,
    layout: &Layout,
    rank: usize,
) -> PyResult<Bound<'py, PyAny>> {
    if !layout.is_grid() {
        return Ok(values.clone());
    }
    let (shape, axes) = (block_shape(layout, rank), axes(layout));
    let stored = Vec::from_iter(axes.iter().map(|&axis| shape[axis]));
    values.call_method1("reshape", (stored,))?.call_method1("transpose", (axes,))
}

/// The inverse of [`shaped`]: a view of a caller's block in which C order is the layout's. A row is taken to be so already.
pub(crate) fn as_stored<'py>(
    block: &Bound<'py, PyAny>,
    layout: &Layout,
    rank: usize,
) -> PyResult<Bound<'py, PyAny>> {
    let numpy = block.py().import("numpy")?;
    // NumPy would transpose a copy of anything else, and the caller must see that it is no array.
    if !layout.is_grid() || !block.is_instance_of::<numpy::PyUntypedArray>() {
        return Ok(block.clone());
    }
    let (found, due) =
        (numpy.call_method1("shape", (block,))?.extract::<Vec<u64>>()?, block_shape(layout, rank));
    match found.len() {
        1 => Ok(block.clone()),
        _ if found == due => numpy.call_method1("transpose", (block, axes(layout))),
        _ => Err(usage(format!("block has shape {found:?}, but this rank's has {due:?}"))),
    }
}
