//! An array of the caller's that takes this rank's block of a result.

use crate::arrays::{dtype_of, flat_view, item_of};
use crate::errors::usage;
use crate::grid;
use coscatter::{Element, Item, Layout, Scattered, check_output};
use numpy::prelude::*;
use numpy::{PyArrayDyn, PyReadwriteArrayDyn, PyUntypedArray};
use pyo3::prelude::*;
use std::ptr::NonNull;

/// The numbers of a `block` of items, whose C order is that of the `flat` layout. A copy would take the values and then
/// be dropped, so nothing is converted.
pub(crate) fn numbers<'py, T: numpy::Element>(
    (block, name): (&Bound<'py, PyAny>, &str),
    flat: &Layout,
    item: Item,
) -> PyResult<PyReadwriteArrayDyn<'py, T>> {
    let width = item.components(flat.components()) as usize;
    let unfit = || {
        let (dtype, order) = (dtype_of(block.py(), item), flat.order());
        usage(format!("{name} must be a writeable, aligned, unmasked array of {dtype} in {order:?} order"))
    };
    let array = block.cast::<PyUntypedArray>().map_err(|_| unfit())?;
    if item_of(&array.dtype()) != Some(item) || !array.is_c_contiguous() || block.hasattr("mask")? {
        return Err(unfit());
    }
    if width > 1 && array.ndim() > 1 && array.shape().last() != Some(&width) {
        return Err(usage(format!("{name} has shape {:?}, but a cell has {width} values", array.shape())));
    }
    let array = flat_view(block, item)?.cast_into::<PyArrayDyn<T>>()?;
    let mut array = array.try_readwrite().map_err(|_| unfit())?;
    array.as_slice_mut().map_err(|_| unfit())?;
    Ok(array)
}

/// Whether it is an array in C order, but with gaps between its rows.
pub(crate) fn is_inside_of_another(block: &Bound<'_, PyAny>) -> bool {
    block.cast::<PyUntypedArray>().is_ok_and(|array| {
        array.ndim() > 1 && !array.is_c_contiguous() && array.strides().is_sorted_by(|a, b| a >= b && *b > 0)
    })
}

/// The `out` of a scatter, if it has one: its numbers, and a view that keeps them alive.
pub(crate) struct Output<T>(Option<(NonNull<[T]>, Py<PyAny>)>);

// SAFETY: it stands for an exclusive slice.
unsafe impl<T: Send> Send for Output<T> {}

impl<T: Element + numpy::Element> Output<T> {
    pub const NONE: Self = Output(None);

    pub fn new(out: Option<&Bound<'_, PyAny>>, item: Item, layout: &Layout, rank: usize) -> PyResult<Self> {
        let Some(out) = out else { return Ok(Output::NONE) };
        let flat = &item.flat_layout(layout);
        let mut array = numbers::<T>((&grid::as_stored(out, layout, rank)?, "out"), flat, item)?;
        check_output(flat, rank, array.len()).map_err(usage)?;
        Ok(Output(Some((array.as_slice_mut()?.into(), array.as_any().clone().unbind()))))
    }

    /// Takes the values of a committed round, and passes that on. It needs no GIL.
    pub fn take(&mut self, result: Scattered<T>) -> coscatter::Result<Scattered<T>> {
        if let Some((numbers, _)) = &mut self.0 {
            // SAFETY: the view keeps the memory, and the round has let go of its input, which may be the same array.
            result.copy_into(unsafe { numbers.as_mut() })?;
        }
        Ok(result)
    }
}
