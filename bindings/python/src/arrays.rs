//! NumPy arrays on their way in: lent as they are if possible, and never misread.

use crate::errors::usage;
use crate::read_only::ReadOnly;
use coscatter::{Type, with_element};
use numpy::prelude::*;
use numpy::{PyArrayDescr, PyArrayDyn, PyUntypedArray, dtype};
use pyo3::prelude::*;
use std::ptr::NonNull;

/// An aligned array in C order, of one of the library's types.
pub(crate) struct Array<'py> {
    array: Bound<'py, PyUntypedArray>,
    given: Bound<'py, PyAny>,
    pub ty: Type,
}

impl<'py> Array<'py> {
    /// Copies only what is not such an array yet, like a list or a strided view. It never changes a type.
    pub fn new(given: &Bound<'py, PyAny>, name: &str) -> PyResult<Array<'py>> {
        let py = given.py();
        if given.hasattr("mask")? && given.is_instance_of::<PyUntypedArray>() {
            return Err(usage(format!("{name} is a masked array; pass only the items that count")));
        }
        let array = py.import("numpy")?.call_method1("require", (given, py.None(), "CAE"))?;
        let array = array.cast_into::<PyUntypedArray>()?;
        let all = [Type::F32, Type::F64, Type::I32, Type::I64, Type::U32, Type::U64];
        let Some(ty) = all.into_iter().find(|&ty| dtype_of(py, ty).is_equiv_to(&array.dtype())) else {
            let found = array.dtype();
            return Err(usage(format!(
                "{name} has dtype {found}, not a native one of 32 or 64 bits; use astype"
            )));
        };
        Ok(Array { array, given: given.clone(), ty })
    }

    /// Like `new`, for a row of integers.
    pub fn of_cells(given: &Bound<'py, PyAny>) -> PyResult<Array<'py>> {
        let cells = Array::new(given, "cells")?;
        if cells.ty.is_float() && cells.array.is_empty() {
            // NumPy takes an empty list for floats, but a rank may well have no writes.
            return Array::of_cells(&cells.array.call_method1("astype", ("u8",))?);
        }
        if cells.ty.is_float() {
            return Err(usage(format!("cells has dtype {}, but indices are integers", cells.array.dtype())));
        }
        if cells.shape().len() != 1 {
            return Err(usage(format!("cells has shape {:?}, but must have one dimension", cells.shape())));
        }
        Ok(cells)
    }

    pub fn shape(&self) -> &[usize] {
        self.array.shape()
    }

    pub fn lend<T: numpy::Element>(&self) -> PyResult<Lent<T>> {
        let typed = self.array.cast::<PyArrayDyn<T>>()?;
        // NumPy calls any empty array aligned, whatever its address.
        let start = NonNull::new(typed.data()).filter(|_| !typed.is_empty()).unwrap_or(NonNull::dangling());
        let items = NonNull::slice_from_raw_parts(start, typed.len());
        let _read_only = ReadOnly::new(&self.array, &self.given);
        Ok(Lent { _owner: self.array.clone().into_any().unbind(), _read_only, items })
    }
}

pub(crate) fn dtype_of(py: Python<'_>, ty: Type) -> Bound<'_, PyArrayDescr> {
    with_element!(ty, dtype(py))
}

/// An array's items, which the library's thread can read without the GIL. The array is read-only meanwhile.
pub(crate) struct Lent<T> {
    _owner: Py<PyAny>,
    _read_only: ReadOnly,
    items: NonNull<[T]>,
}

// SAFETY: the items are only read, like a shared slice, and a `Py` may be dropped on any thread.
unsafe impl<T: Sync> Send for Lent<T> {}

impl<T> AsRef<[T]> for Lent<T> {
    fn as_ref(&self) -> &[T] {
        // SAFETY: the owner keeps the items alive, NumPy won't resize an array to which we hold a reference,
        // and `Array` checked their order, type and alignment. The docstrings forbid writing by other views.
        unsafe { self.items.as_ref() }
    }
}
