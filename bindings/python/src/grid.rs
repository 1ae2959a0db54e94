//! Grids: their arguments, and blocks as arrays of a box's shape.

use crate::arrays::unmasked;
use crate::errors::{is_complaint, shown, unless_unfit, usage};
use coscatter::{Layout, Order};
use numpy::PyUntypedArray;
use numpy::prelude::*;
use pyo3::prelude::*;
use pyo3::types::{IntoPyDict, PyList, PySlice, PyTuple};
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
    if flags.len() != dimensions {
        return Err(usage(format!(
            "periodic is {}, but the grid has {dimensions} dimensions",
            shown(given)?
        )));
    }
    Ok(flags)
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
    match all {
        Err(why) if is_complaint(given.py(), &why) => {
            let (given, why) = (shown(given)?, shown(why.value(given.py()))?);
            Err(usage(format!("{given} is no box, with a slice, range or pair from 0 for each axis: {why}")))
        }
        all => all,
    }
}

/// One box, or a sequence of any number. Each is converted in its turn, so that none takes memory that cannot fail.
pub(crate) fn boxes<'a, 'py>(
    given: &Bound<'py, PyAny>,
    shape: &'a [u64],
) -> PyResult<impl Iterator<Item = PyResult<Vec<Range<u64>>>> + use<'a, 'py>> {
    Ok(listed(given)?.into_iter().map(|its| ranges(&its, shape)))
}

fn listed<'py>(given: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyTuple>> {
    let py = given.py();
    let Some(items) = unless_unfit(py, given.try_iter())? else { return PyTuple::new(py, [given]) };
    let items = py.get_type::<PyTuple>().call1((items,))?.cast_into::<PyTuple>()?;
    // What an axis begins with is a number, if it is a sequence at all.
    let is_axis = |it: Bound<'_, PyAny>| PyResult::Ok(it.hasattr("step")? || it.hasattr("__len__")?);
    let is_box =
        |item: &Bound<'_, PyAny>| unless_unfit(item.py(), item.get_item(0))?.map_or(Ok(false), is_axis);
    if items.iter().next().as_ref().map_or(Ok(true), is_box)? { Ok(items) } else { PyTuple::new(py, [items]) }
}

pub(crate) fn only_box(layout: &Layout, rank: usize) -> PyResult<Vec<Range<u64>>> {
    match layout.boxes_of(rank).len() {
        0 | 1 => Ok(layout.box_of(rank)),
        count => Err(usage(format!("rank {rank} has {count} boxes: see Layout.boxes"))),
    }
}

/// A box as a slice for each axis, counted from `first`.
pub(crate) fn slices(py: Python<'_>, its: Vec<Range<u64>>, first: u64) -> PyResult<Bound<'_, PyTuple>> {
    let slice = |range: Range<u64>| {
        py.get_type::<PySlice>().call1((range.start.wrapping_add(first), range.end.wrapping_add(first)))
    };
    PyTuple::new(py, its.into_iter().map(slice).collect::<PyResult<Vec<_>>>()?)
}

/// The shape of a box, and then the components if there are several.
fn box_shape(layout: &Layout, its: &[Range<u64>]) -> Vec<u64> {
    let extents = its.iter().map(|range| range.end - range.start);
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

/// A view of a rank's values, which have a row for each cell, as an array of its box's shape. With several boxes they stay so.
pub(crate) fn shaped<'py>(
    values: &Bound<'py, PyAny>,
    layout: &Layout,
    rank: usize,
) -> PyResult<Bound<'py, PyAny>> {
    let is_one_box = layout.is_grid() && layout.boxes_of(rank).len() == 1;
    if is_one_box { Ok(split(values, layout, rank)?.remove(0)) } else { Ok(values.clone()) }
}

/// The same values as a view for each box.
pub(crate) fn split<'py>(
    values: &Bound<'py, PyAny>,
    layout: &Layout,
    rank: usize,
) -> PyResult<Vec<Bound<'py, PyAny>>> {
    let (axes, mut end) = (axes(layout), 0);
    let view = |its: Vec<Range<u64>>| {
        let (shape, start) = (box_shape(layout, &its), end);
        end += shape[..its.len()].iter().product::<u64>() as isize;
        let stored = Vec::from_iter(axes.iter().map(|&axis| shape[axis]));
        let rows = values.get_item(PySlice::new(values.py(), start, end, 1))?;
        rows.call_method1("reshape", (stored,))?.call_method1("transpose", (&axes,))
    };
    layout.boxes_of(rank).map(view).collect()
}

/// If a `block` is a list with an array for each box: views of those, in which C order is the layout's.
pub(crate) fn parts_as_stored<'py>(
    block: &Bound<'py, PyAny>,
    layout: &Layout,
    rank: usize,
) -> PyResult<Option<Vec<Bound<'py, PyAny>>>> {
    let Some(list) = block.cast::<PyList>().ok().filter(|_| layout.is_grid()) else { return Ok(None) };
    let axes = axes(layout);
    let array = |item: Bound<'py, PyAny>| {
        item.cast_into::<PyUntypedArray>().ok().filter(|it| it.ndim() == axes.len())
    };
    let Some(arrays) = list.iter().map(array).collect::<Option<Vec<_>>>() else { return Ok(None) };
    let found =
        Vec::from_iter(arrays.iter().map(|it| Vec::from_iter(it.shape().iter().map(|&it| it as u64))));
    let due = Vec::from_iter(layout.boxes_of(rank).map(|its| box_shape(layout, &its)));
    if found != due && !(found.is_empty() && layout.block(rank).is_empty()) {
        return Err(usage(format!(
            "block has arrays of the shapes {found:?}, but this rank's boxes have {due:?}"
        )));
    }
    arrays.iter().map(|array| array.call_method1("transpose", (&axes,)).map(Some)).collect()
}

/// A copy of the values of one array or more, which have one dtype, as one row.
pub(crate) fn joined<'py>(parts: &[Bound<'py, PyAny>]) -> PyResult<Bound<'py, PyAny>> {
    let py = parts[0].py();
    let parts = parts.iter().map(|part| unmasked(part, "block")).collect::<PyResult<Vec<_>>>()?;
    let keywords = [("axis", None), ("casting", Some("no"))].into_py_dict(py)?;
    py.import("numpy")?.call_method("concatenate", (parts,), Some(&keywords))
}

/// The inverse of [`shaped`]: a view of a caller's block in which C order is the layout's. A row is taken to be so already.
pub(crate) fn as_stored<'py>(
    block: &Bound<'py, PyAny>,
    layout: &Layout,
    rank: usize,
) -> PyResult<Bound<'py, PyAny>> {
    let numpy = block.py().import("numpy")?;
    // NumPy would transpose a copy of anything else, and the caller must see that it is no array.
    if !layout.is_grid() || !block.is_instance_of::<PyUntypedArray>() {
        return Ok(block.clone());
    }
    let has_several = layout.boxes_of(rank).len() > 1;
    let due = box_shape(layout, &if has_several { vec![layout.block(rank)] } else { layout.box_of(rank) });
    let found = numpy.call_method1("shape", (block,))?.extract::<Vec<u64>>()?;
    match found.len() {
        1 => Ok(block.clone()),
        _ if found == due && has_several => Ok(block.clone()),
        _ if found == due => numpy.call_method1("transpose", (block, axes(layout))),
        _ => Err(usage(format!("block has shape {found:?}, but this rank's has {due:?}"))),
    }
}
