//! The `cells` of a call: a table with a row for each cell, or as in NumPy a tuple with an array for each axis.
//!
//! The type of the argument says which it is, and never its shape: with as many cells as axes, both have the same.

use crate::arrays::{Array, with_index};
use crate::errors::usage;
use coscatter::{Layout, Type};
use numpy::{PyArray2, PyArrayMethods, PyUntypedArray};
use pyo3::prelude::*;
use pyo3::types::PyTuple;

const FORMS: &str =
    "give a list or an array with a row for each cell, or a tuple with a NumPy array for each axis";

/// A row of integers, or for a grid a table with a row for each cell.
pub(crate) fn table<'py>(given: &Bound<'py, PyAny>, layout: &Layout) -> PyResult<Array<'py>> {
    let dimensions = layout.dimensions();
    if let Some(axes) = axes(given) {
        return table_of_axes(&axes, dimensions);
    }
    let cells = Array::of_indices(given)?;
    if dimensions > 1 && given.is_instance_of::<PyTuple>() && cells.shape() == [dimensions; 2] {
        return Err(usage(format!(
            "cells is a tuple that could hold {dimensions} cells or {dimensions} axes; {FORMS}"
        )));
    }
    match (cells.shape(), dimensions) {
        ([_], 1) | ([0], _) => Ok(cells),
        (&[_, indices], _) if layout.is_grid() && indices == dimensions => Ok(cells),
        (found, 1) => Err(usage(format!("cells has shape {found:?}, but must have one dimension"))),
        (found, _) => Err(usage(format!("cells has shape {found:?}, not [n, {dimensions}]; {FORMS}"))),
    }
}

/// The items of a tuple of NumPy arrays. An empty tuple is a table with no rows.
pub(crate) fn axes<'py>(given: &Bound<'py, PyAny>) -> Option<Vec<Bound<'py, PyAny>>> {
    let tuple = given.cast::<PyTuple>().ok().filter(|it| !it.is_empty())?;
    tuple.iter().map(|item| item.is_instance_of::<PyUntypedArray>().then_some(item)).collect()
}

/// The arrays are broadcast against each other, as NumPy does, and copied. A single one is lent as it is.
fn table_of_axes<'py>(axes: &[Bound<'py, PyAny>], dimensions: usize) -> PyResult<Array<'py>> {
    if axes.len() != dimensions {
        let found = axes.len();
        return Err(usage(format!(
            "cells has {found} array(s), but the layout has {dimensions} axes; {FORMS}"
        )));
    }
    let mut columns: Vec<_> = axes.iter().map(Array::of_indices).collect::<PyResult<_>>()?;
    let shapes = Vec::from_iter(columns.iter().map(Array::shape));
    let rows = shapes.iter().find(|shape| !matches!(shape, [] | [1])).map_or(1, |shape| shape[0]);
    if !shapes.iter().all(|shape| matches!(shape, [] | [1]) || **shape == [rows]) {
        return Err(usage(format!(
            "the arrays of cells have shapes {shapes:?}, but must have one dimension and one length"
        )));
    }
    if matches!(shapes[..], [[_]]) {
        return Ok(columns.remove(0));
    }
    let numpy = axes[0].py().import("numpy")?;
    let table = numpy.call_method1("empty", ((rows, dimensions), "int32"))?;
    if interleave(&columns, table.cast::<PyArray2<i32>>()?.readwrite().as_slice_mut()?)? {
        return Array::of_indices(&table);
    }
    // NumPy's common type of `uint64` and a signed integer is a float, which would round the indices.
    if columns.iter().any(|column| matches!(column.ty, Type::I32 | Type::I64)) {
        columns = columns.into_iter().map(signed).collect::<PyResult<_>>()?;
    }
    let columns = PyTuple::new(numpy.py(), columns.iter().map(Array::numbers))?;
    Array::of_indices(
        &numpy.call_method1("column_stack", (numpy.call_method1("broadcast_arrays", columns)?,))?,
    )
}

/// Fills the `table` with the `columns`, if their indices fit it. NumPy would pass over all of it for each, and take 64 bits.
fn interleave(columns: &[Array], table: &mut [i32]) -> PyResult<bool> {
    /// So many rows stay in the second-level cache.
    const ROWS: usize = 16 << 10;
    fn put<I: numpy::Element + Copy + TryInto<i32>>(
        (column, first): (&Array, usize),
        rows: &mut [i32],
        (axis, axes): (usize, usize),
    ) -> PyResult<bool> {
        let (lent, mut fits) = (column.lend::<I>()?, true);
        let put = |(row, &index): (&mut [i32], &I)| {
            index.try_into().map_or_else(|_| fits = false, |it| row[axis] = it)
        };
        match lent.as_ref() {
            [only] => rows.chunks_exact_mut(axes).zip(std::iter::repeat(only)).for_each(put),
            all => rows.chunks_exact_mut(axes).zip(&all[first..]).for_each(put),
        }
        Ok(fits)
    }
    for (rows, first) in table.chunks_mut(ROWS * columns.len()).zip((0..).step_by(ROWS)) {
        for (axis, column) in columns.iter().enumerate() {
            if !with_index!(column.ty, put((column, first), rows, (axis, columns.len())))? {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

fn signed(column: Array<'_>) -> PyResult<Array<'_>> {
    if column.ty != Type::U64 {
        return Ok(column);
    }
    if !column.shape().contains(&0)
        && column.numbers().call_method0("max")?.extract::<u64>()? > i64::MAX as u64
    {
        return Err(usage("cells has a signed array and an index beyond int64; give its arrays one dtype"));
    }
    column.cast(Type::I64)
}
