//! One value that serves all writes of an accumulation or a callback, whose round has a type already.

use crate::arrays::{Array, dtype_of};
use crate::errors::{shown, usage};
use crate::round::{Argument, Value, extract, narrowed};
use coscatter::Item;
use pyo3::prelude::*;

/// The numbers of the scalar `array` as one `item`. It is narrowed as a fill is.
pub(crate) fn numbers<T: Value>(given: Argument, array: &Array, item: Item) -> PyResult<Vec<T>> {
    let py = given.py();
    let plain = py.import("numpy")?.call_method1("asarray", (given,))?.call_method0("item")?;
    let part = |part: PyResult<Bound<'_, PyAny>>| narrowed::<T>(&part?, "the value");
    match (array.item, item) {
        (Item::Plain(_), Item::Plain(_)) => Ok(vec![part(Ok(plain))?]),
        (Item::Plain(_) | Item::Complex(_), Item::Complex(_)) => {
            Ok(vec![part(plain.getattr("real"))?, part(plain.getattr("imag"))?])
        }
        (Item::Located(_), Item::Located(ty)) => {
            let payload = Some(&plain.get_item(1)?);
            let bits = match ty.bytes() {
                4 => extract::<i32>(payload, "the payload")?.map(|it| it.cast_unsigned().into()),
                _ => extract::<i64>(payload, "the payload")?.map(i64::cast_unsigned),
            };
            Ok(Vec::from_iter([part(plain.get_item(0))?].into_iter().chain(bits.map(T::from_raw))))
        }
        (found, wanted) => {
            let (found, wanted) = (shown(&dtype_of(py, found))?, shown(&dtype_of(py, wanted))?);
            Err(usage(format!("the value has dtype {found}, but the round has {wanted}")))
        }
    }
}
