//! NumPy arrays on their way in: lent as they are if possible, and never misread.

use crate::errors::{shown, usage};
use crate::pinned::Pinned;
use crate::read_only::ReadOnly;
use coscatter::{Guarded, Item, Type, with_element};
use numpy::npyffi::_PyArray_GET_ITEM_DATA;
use numpy::prelude::*;
use numpy::{Complex32, Complex64, PyArrayDescr, PyArrayDyn, PyUntypedArray, dtype};
use pyo3::prelude::*;
use pyo3::types::PyList;
use std::ptr::NonNull;

/// An aligned array in C order, of one of the library's types.
pub(crate) struct Array<'py> {
    /// Its plain numbers, which are of type `ty`.
    array: Bound<'py, PyUntypedArray>,
    given: Bound<'py, PyAny>,
    /// It counts items.
    shape: Vec<usize>,
    pub item: Item,
    pub ty: Type,
    /// It has no items, and the type that NumPy gives an empty list.
    pub is_untyped: bool,
}

impl<'py> Array<'py> {
    /// Copies only what is not such an array yet, like a list or a strided view. It never changes a type.
    pub fn new(given: &Bound<'py, PyAny>, name: &str) -> PyResult<Array<'py>> {
        let array = require(&unmasked(given, name)?)?;
        let Some(item) = item_of(&array.dtype()) else {
            // A fault's text is cut short, and a dtype with fields could push the remedy out of it.
            return Err(usage(if array.dtype().has_fields() {
                format!(
                    "{name} has a dtype with fields; use one plain array for each, \
                     coscatter.located for minloc and maxloc, or exchange to send records"
                )
            } else {
                let found = shown(&array.dtype())?;
                format!("{name} has dtype {found}, not a native one of 32 or 64 bits; use astype")
            }));
        };
        let shape = array.shape().to_vec();
        let array = match item {
            Item::Plain(_) => array,
            // NumPy asks no alignment of a structured array, but it does of its numbers.
            _ => require(&flat_view(&array, item)?)?,
        };
        let is_untyped =
            array.is_empty() && matches!(item, Item::Plain(Type::F64) | Item::Located(Type::F64));
        Ok(Array { array, given: given.clone(), shape, item, ty: item.ty(), is_untyped })
    }

    /// Like `new`, for integers of any shape.
    pub fn of_indices(given: &Bound<'py, PyAny>) -> PyResult<Array<'py>> {
        Array::of_integers(given, "cells")
    }

    /// The same for an argument of another name.
    pub fn of_integers(given: &Bound<'py, PyAny>, name: &str) -> PyResult<Array<'py>> {
        let indices = Array::new(given, name)?;
        if indices.item != Item::Plain(indices.ty) {
            let found = shown(&dtype_of(given.py(), indices.item))?;
            return Err(usage(format!("{name} has dtype {found}, but indices are integers")));
        }
        if indices.ty.is_float() && indices.array.is_empty() {
            // NumPy takes an empty list for floats, but a rank may well have no writes.
            return indices.cast(Type::U64);
        }
        if indices.ty.is_float() {
            let found = shown(&indices.array.dtype())?;
            return Err(usage(format!("{name} has dtype {found}, but indices are integers")));
        }
        Ok(indices)
    }

    /// Like `new`, for those of a scatter. Those that are [untyped](Self::is_untyped) take the type of `out`.
    pub fn of_values(given: &Bound<'py, PyAny>, out: Option<&Bound<'_, PyAny>>) -> PyResult<Array<'py>> {
        let values = Array::new(given, "values")?;
        let out = out.filter(|_| values.is_untyped).map(|out| viewed(out, "out")).transpose()?;
        let item = out.and_then(|out| {
            let first = out.cast::<PyList>().map_or(Some(out.clone()), |list| list.iter().next())?;
            item_of(&first.cast::<PyUntypedArray>().ok()?.dtype())
        });
        item.map_or(Ok(values), |item| Array::empty(given.py(), item))
    }

    pub fn empty(py: Python<'py>, item: Item) -> PyResult<Array<'py>> {
        let empty = py.import("numpy")?.call_method1("empty", (0, dtype_of(py, item)))?;
        Ok(Array { is_untyped: false, ..Array::new(&empty, "an array")? })
    }

    /// Its plain numbers.
    pub fn numbers(&self) -> &Bound<'py, PyUntypedArray> {
        &self.array
    }

    /// The library checks lengths. Only the shape can tell values of (k, n) from (n, k).
    pub fn check_rows(&self, rows: usize, layout: &coscatter::Layout) -> PyResult<()> {
        let (found, components) = (self.shape(), layout.components() as usize);
        if matches!(found, [] | [_]) || found == [rows, components] {
            return Ok(());
        }
        Err(usage(format!("values has shape {found:?}, not [{rows}, {components}]")))
    }

    /// The same numbers as `ty`s, which is a copy unless they are.
    pub fn cast(self, ty: Type) -> PyResult<Array<'py>> {
        if self.ty == ty {
            return Ok(self);
        }
        Array::new(
            &self.array.call_method1("astype", (dtype_of(self.given.py(), Item::Plain(ty)),))?,
            "an array",
        )
    }

    /// For a round that stays open: a copy of a buffer that NumPy's flag cannot guard, such as an `array.array`.
    pub fn guarded(mut self) -> PyResult<Array<'py>> {
        if !self.given.hasattr("__array__")? && !self.array.getattr("base")?.is_none() {
            self.array = self.array.call_method0("copy")?.cast_into()?;
        }
        Ok(self)
    }

    /// For a round that stays open: no other round's wait may write to it.
    pub fn check_open_input(&self, name: &str) -> PyResult<()> {
        Guarded::check_open_input(name, span(&self.array)).map_err(usage)
    }

    /// Whether it is one value, which serves all writes.
    pub fn is_scalar(&self) -> bool {
        self.shape.is_empty()
    }

    pub fn shape(&self) -> &[usize] {
        &self.shape
    }

    pub fn lend<T: numpy::Element>(&self) -> PyResult<Lent<T>> {
        let (_pinned, typed) = (Pinned::new(&self.array)?, self.array.cast::<PyArrayDyn<T>>()?);
        // NumPy calls any empty array aligned, whatever its address.
        let start = NonNull::new(typed.data()).filter(|_| !typed.is_empty()).unwrap_or(NonNull::dangling());
        let items = NonNull::slice_from_raw_parts(start, typed.len());
        let _read_only = Some(ReadOnly::new(&self.array, &self.given));
        Ok(Lent { _pinned, _read_only, items })
    }
}

/// What is given as an array, in any order and of any dtype. Converting it would drop a mask, so that is refused.
pub(crate) fn unmasked<'py>(given: &Bound<'py, PyAny>, name: &str) -> PyResult<Bound<'py, PyAny>> {
    if given.is_exact_instance_of::<PyUntypedArray>() {
        return Ok(given.clone());
    }
    // A library's own conversion knows more of its types than DLPack does.
    let given = if is_foreign(given)? && given.hasattr("__array__")? {
        given
            .py()
            .import("coscatter._dlpack")?
            .call_method1("check_device", (given, name))
            .map(|_| given.clone())?
    } else if is_foreign(given)? {
        viewed(given, name)?
    } else {
        given.clone()
    };
    match given.py().import("coscatter._masks")?.call_method1("converted", (given,))?.extract()? {
        (array, false) => Ok(array),
        _ => Err(usage(format!("{name} is a masked array, or holds one; pass only the items that count"))),
    }
}

fn is_foreign(given: &Bound<'_, PyAny>) -> PyResult<bool> {
    Ok(!given.is_instance_of::<PyUntypedArray>() && given.get_type().hasattr("__dlpack__")?)
}

/// NumPy's view of an array of another library, or a list of those for a list of such arrays. All else stays as it is.
pub(crate) fn viewed<'py>(given: &Bound<'py, PyAny>, name: &str) -> PyResult<Bound<'py, PyAny>> {
    let view = |it: Bound<'py, PyAny>| match is_foreign(&it)? {
        true => given.py().import("coscatter._dlpack")?.call_method1("view_of", (it, name)),
        false => Ok(it),
    };
    match given.cast_exact::<PyList>() {
        Ok(list) if list.iter().next().map_or(Ok(false), |first| is_foreign(&first))? => {
            Ok(PyList::new(given.py(), list.iter().map(view).collect::<PyResult<Vec<_>>>()?)?.into_any())
        }
        _ => view(given.clone()),
    }
}

/// The memory from an array's lowest item to the end of its highest.
pub(crate) fn span(array: &Bound<'_, PyUntypedArray>) -> NonNull<[u8]> {
    // SAFETY: it is a live array.
    let first = unsafe { (*_PyArray_GET_ITEM_DATA(array.as_array_ptr())).data }.cast::<u8>();
    let reach =
        || array.shape().iter().zip(array.strides()).map(|(&extent, stride)| (extent as isize - 1) * stride);
    let (below, all) = (reach().map(|it| it.min(0)).sum(), reach().map(isize::unsigned_abs).sum::<usize>());
    let bytes = if array.is_empty() { 0 } else { all + array.dtype().itemsize() };
    NonNull::slice_from_raw_parts(
        NonNull::new(first.wrapping_offset(below)).unwrap_or(NonNull::dangling()),
        bytes,
    )
}

fn require<'py>(given: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyUntypedArray>> {
    if let Ok(array) = given.cast_exact::<PyUntypedArray>()
        && array.is_c_contiguous()
        && array.is_aligned()
    {
        return Ok(array.clone());
    }
    let py = given.py();
    Ok(py.import("numpy")?.call_method1("require", (given, py.None(), "CAE"))?.cast_into()?)
}

pub(crate) fn dtype_of(py: Python<'_>, item: Item) -> Bound<'_, PyArrayDescr> {
    match item {
        Item::Plain(ty) => with_element!(ty, dtype(py)),
        Item::Complex(Type::F32) => dtype::<Complex32>(py),
        Item::Complex(_) => dtype::<Complex64>(py),
        Item::Located(ty) => {
            let payload = if ty.bytes() == 4 { Type::I32 } else { Type::I64 };
            let fields = [("value", ty), ("payload", payload)];
            let fields = fields.map(|(name, ty)| (name, dtype_of(py, Item::Plain(ty))));
            PyArrayDescr::new(py, fields).expect("two named numbers make a dtype")
        }
    }
}

pub(crate) fn item_of(dtype: &Bound<'_, PyArrayDescr>) -> Option<Item> {
    Item::all().find(|&item| dtype_of(dtype.py(), item).is_equiv_to(dtype))
}

/// The numbers of an array of `item`s in C order, in the same memory.
pub(crate) fn flat_view<'py>(array: &Bound<'py, PyAny>, item: Item) -> PyResult<Bound<'py, PyAny>> {
    let (py, numbers) = (array.py(), Item::Plain(item.ty()));
    let row = py.import("numpy")?.call_method1("asarray", (array,))?.call_method1("reshape", (-1,))?;
    row.call_method1("view", (dtype_of(py, numbers),))
}

/// The numbers that the library gave, as `item`s in the same memory, with a row for each cell of several.
pub(crate) fn item_view<'py>(
    flat: &Bound<'py, PyAny>,
    item: Item,
    components: u32,
) -> PyResult<Bound<'py, PyAny>> {
    let items = flat.call_method1("view", (dtype_of(flat.py(), item),))?;
    if components == 1 { Ok(items) } else { items.call_method1("reshape", (-1, components)) }
}

/// An array's items, which the library's thread can read without the GIL. The array is read-only meanwhile.
pub(crate) struct Lent<T> {
    _pinned: Pinned,
    _read_only: Option<ReadOnly>,
    items: NonNull<[T]>,
}

impl<T> Lent<T> {
    pub fn writeable(self) -> Lent<T> {
        Lent { _read_only: None, ..self }
    }
}

// SAFETY: the items are only read, like a shared slice, and a `Py` may be dropped on any thread.
unsafe impl<T: Sync> Send for Lent<T> {}
// SAFETY: as above.
unsafe impl<T: Sync> Sync for Lent<T> {}

impl<T> AsRef<[T]> for Lent<T> {
    fn as_ref(&self) -> &[T] {
        // SAFETY: the items are pinned, and `Array` checked their order, type and alignment. The docstrings forbid
        // writing by other views.
        unsafe { self.items.as_ref() }
    }
}

/// Calls a function whose first type parameter is the type of an array from [`Array::of_indices`].
macro_rules! with_index {
    ($ty:expr, $function:ident $(::<_, $rest:ty>)? ($($argument:expr),*)) => {
        match $ty {
            coscatter::Type::I32 => $function::<i32 $(, $rest)?>($($argument),*),
            coscatter::Type::U32 => $function::<u32 $(, $rest)?>($($argument),*),
            coscatter::Type::I64 => $function::<i64 $(, $rest)?>($($argument),*),
            _ => $function::<u64 $(, $rest)?>($($argument),*),
        }
    };
}
pub(crate) use with_index;
