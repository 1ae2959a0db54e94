//! Keeps an array's memory in place while the library uses it without the GIL.
//!
//! A reference is not enough: `resize(refcheck=False)` frees the memory even of a read-only array that has views. But NumPy
//! never resizes an array that has a weak reference, and a `bytearray` or an `mmap` stays while it has a `memoryview`.

use numpy::PyUntypedArray;
use numpy::npyffi::_PyArray_GET_ITEM_DATA;
use numpy::prelude::*;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyMemoryView, PyWeakrefReference};

/// Any object can have a `base`, so a chain of them need not end.
const MOST_OWNERS: usize = 32;

/// An array, and whatever keeps the owner of its memory from resizing or closing that.
pub(crate) struct Pinned {
    _array: Py<PyUntypedArray>,
    _pins: Vec<Py<PyAny>>,
}

impl Pinned {
    pub fn new(array: &Bound<'_, PyUntypedArray>) -> PyResult<Pinned> {
        let (py, mut pins, mut next) = (array.py(), Vec::new(), Some(array.as_any().clone()));
        for _ in 0..MOST_OWNERS {
            let Some(owner) = next.take() else { break };
            if let Ok(array) = owner.cast::<PyUntypedArray>() {
                // SAFETY: it is a live array, whose base is null or a live object.
                next = unsafe {
                    Bound::from_borrowed_ptr_or_opt(py, (*_PyArray_GET_ITEM_DATA(array.as_array_ptr())).base)
                };
                // NumPy resizes no array that has a base.
                if next.is_none() {
                    pins.push(PyWeakrefReference::new(array)?.into_any().unbind());
                }
            } else if let Ok(view) = PyMemoryView::from(&owner) {
                next = Some(view.getattr(intern!(py, "obj"))?).filter(|it| !it.is(&owner));
                pins.push(view.into_any().unbind());
            } else {
                // As for `as_strided`.
                next = owner.getattr_opt(intern!(py, "base"))?;
            }
        }
        Ok(Pinned { _array: array.clone().unbind(), _pins: pins })
    }
}
