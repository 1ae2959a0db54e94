//! An array of the caller's that takes this rank's block of a result.

use crate::arrays::{dtype_of, flat_view, item_of, span, viewed};
use crate::errors::{shown, usage};
use crate::grid;
use crate::pinned::Pinned;
use coscatter::{Element, Guarded, Item, Layout, Role, Scattered, check_output};
use numpy::ndarray::{IxDyn, RawArrayViewMut};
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
        let order = flat.order();
        let hint =
            if block.is_instance_of::<PyUntypedArray>() { "" } else { "; for a tensor, pass its .numpy()" };
        match shown(&dtype_of(block.py(), item)) {
            Ok(dtype) => usage(format!(
                "{name} must be a writeable, aligned, unmasked array of {dtype} in {order:?} order{hint}"
            )),
            Err(raised) => raised,
        }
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
fn is_inside_of_another(block: &Bound<'_, PyAny>) -> bool {
    block.cast::<PyUntypedArray>().is_ok_and(|array| {
        array.ndim() > 1 && !array.is_c_contiguous() && array.strides().is_sorted_by(|a, b| a >= b && *b > 0)
    })
}

/// A caller's arrays for a rank's block, as views in which C order is the layout's.
pub(crate) enum Block<'py> {
    Dense(Bound<'py, PyAny>),
    /// The inside of a padded array, or an array for each box, with a dense copy of them all.
    Parts(Vec<Bound<'py, PyAny>>, Bound<'py, PyAny>),
    /// The empty list of a rank without boxes.
    Nothing,
}

impl<'py> Block<'py> {
    pub fn new((block, name): (&Bound<'py, PyAny>, &str), layout: &Layout, rank: usize) -> PyResult<Self> {
        let block = &viewed(block, name)?;
        let parts = match grid::parts_as_stored(block, layout, rank)? {
            Some(parts) => parts,
            None => match grid::as_stored(block, layout, rank)? {
                inside if is_inside_of_another(&inside) => vec![inside],
                dense => return Ok(Block::Dense(dense)),
            },
        };
        for part in &parts {
            if part.hasattr("mask")? || !part.getattr("flags")?.getattr("writeable")?.is_truthy()? {
                return Err(usage(format!("{name} must be writeable and unmasked")));
            }
        }
        let dense = match &parts[..] {
            [] => return Ok(Block::Nothing),
            [only] => only.call_method0("copy")?,
            several => grid::joined(several)?,
        };
        Ok(Block::Parts(parts, dense))
    }
}

/// The `out` of a scatter, if it has one.
pub(crate) struct Output<T> {
    /// The numbers that take the block. If there are `parts`, they are a copy, and go on into those.
    dense: Option<NonNull<[T]>>,
    parts: Vec<RawArrayViewMut<T, IxDyn>>,
    held: Vec<(Guarded, Pinned)>,
}

// SAFETY: it stands for exclusive slices.
unsafe impl<T: Send> Send for Output<T> {}

impl<T: Element + numpy::Element> Output<T> {
    pub const NONE: Self = Output { dense: None, parts: Vec::new(), held: Vec::new() };

    pub fn new(out: Option<&Bound<'_, PyAny>>, item: Item, layout: &Layout, rank: usize) -> PyResult<Self> {
        let Some(out) = out else { return Ok(Output::NONE) };
        let (parts, dense) = match Block::new((out, "out"), layout, rank)? {
            Block::Dense(dense) => (Vec::new(), dense),
            Block::Parts(parts, dense) => (parts, dense),
            Block::Nothing => return Ok(Output::NONE),
        };
        let flat = &item.flat_layout(layout);
        let mut array = numbers::<T>((&dense, "out"), flat, item)?;
        check_output(flat, rank, array.len()).map_err(usage)?;
        let mut output = Output { dense: Some(array.as_slice_mut()?.into()), ..Output::NONE };
        output.hold(array.as_untyped())?;
        for part in parts {
            // A last axis of one item becomes that of the item's numbers.
            let items = out.py().import("numpy")?.call_method1("expand_dims", (part, -1))?;
            let part = items.call_method1("view", (T::get_dtype(out.py()),))?.cast_into::<PyArrayDyn<T>>()?;
            if !part.is_aligned() {
                return Err(usage("out must be aligned"));
            }
            output.parts.push(part.as_raw_array_mut());
            output.hold(part.as_untyped())?;
        }
        Ok(output)
    }

    fn hold(&mut self, view: &Bound<'_, PyUntypedArray>) -> PyResult<()> {
        let pinned = Pinned::new(view)?;
        self.held.push((Guarded::new(Role::Output, span(view)), pinned));
        Ok(())
    }

    /// Takes the values of a committed round, and passes that on. It needs no GIL.
    pub fn take(&mut self, result: Scattered<T>) -> coscatter::Result<Scattered<T>> {
        if let Some(dense) = &mut self.dense {
            // SAFETY: the memory is pinned, and the round has let go of its input, which may be the same array.
            let dense = unsafe { dense.as_mut() };
            result.copy_into(dense)?;
            let mut numbers = dense.iter();
            for part in &self.parts {
                // SAFETY: as above, and the dense numbers are a copy.
                let part = unsafe { part.clone().deref_into_view_mut() };
                part.into_iter().zip(&mut numbers).for_each(|(place, number)| *place = *number);
            }
        }
        Ok(result)
    }
}
