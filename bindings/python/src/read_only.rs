//! Keeps NumPy from writing to an array while a round reads it.
//!
//! NumPy's flag belongs to one view, and not to its memory. So this covers the view that was passed, and the
//! arrays that it is a view of if it spans them, as `reshape` does. The rest of a larger one may be in other use.

use crate::locking::lock;
use numpy::PyUntypedArray;
use numpy::npyffi::{_PyArray_GET_ITEM_DATA, NPY_ARRAY_WRITEABLE};
use numpy::prelude::*;
use pyo3::prelude::*;
use std::collections::BTreeMap;
use std::sync::Mutex;

/// For each array that we have made read-only, by its address: the number of its holders. Used only with the GIL.
static HOLDERS: Mutex<BTreeMap<usize, usize>> = Mutex::new(BTreeMap::new());

/// Arrays that are writeable again once their last holder has been dropped. One that never was is left alone.
pub(crate) struct ReadOnly(Vec<Py<PyUntypedArray>>);

impl ReadOnly {
    /// `array` is what the library reads, and `given` what the caller passed: the same, a subclass, or a copy's source.
    pub fn new(array: &Bound<'_, PyUntypedArray>, given: &Bound<'_, PyAny>) -> ReadOnly {
        let given = given.cast::<PyUntypedArray>().ok().cloned();
        let bases =
            std::iter::successors(Some(array.clone()), |it| it.getattr("base").ok()?.cast_into().ok());
        let same: Vec<_> = bases.chain(given).filter(|it| memory(it) == memory(array)).collect();
        let mut holders = lock(&HOLDERS);
        let held = same.into_iter().filter(|array| {
            let address = array.as_ptr() as usize;
            let is_ours = set_writeable(array, false) || holders.contains_key(&address);
            if is_ours {
                *holders.entry(address).or_default() += 1;
            }
            is_ours
        });
        ReadOnly(held.map(Bound::unbind).collect())
    }
}

impl Drop for ReadOnly {
    fn drop(&mut self) {
        // This fails only while Python exits.
        Python::try_attach(|py| {
            let mut holders = lock(&HOLDERS);
            for array in &self.0 {
                let address = array.as_ptr() as usize;
                match holders.remove(&address) {
                    Some(count @ 2..) => _ = holders.insert(address, count - 1),
                    _ => _ = set_writeable(array.bind(py), true),
                }
            }
        });
    }
}

/// The start and the size of an array's items.
fn memory(array: &Bound<'_, PyUntypedArray>) -> (usize, usize) {
    // SAFETY: it is a live array.
    let start = unsafe { (*_PyArray_GET_ITEM_DATA(array.as_array_ptr())).data };
    (start as usize, array.len() * array.dtype().itemsize())
}

/// Gives the flag's former value. `setflags` would refuse a view whose base another round still holds.
fn set_writeable(array: &Bound<'_, PyUntypedArray>, is_writeable: bool) -> bool {
    // SAFETY: it is a live array, and we hold the GIL. The flag is set only on an array that had it.
    let flags = unsafe { &mut (*_PyArray_GET_ITEM_DATA(array.as_array_ptr())).flags };
    let was_writeable = *flags & NPY_ARRAY_WRITEABLE != 0;
    *flags = if is_writeable { *flags | NPY_ARRAY_WRITEABLE } else { *flags & !NPY_ARRAY_WRITEABLE };
    was_writeable
}
