//! From the arguments of `exchange`, `allgather` and `broadcast` to the library's bytes. `coscatter/_records.py` judges the arrays.

use crate::arrays::{Array, unmasked, with_index};
use crate::errors::{quoted, unless_unfit, usage};
use crate::halo::Halo;
use crate::pinned::Pinned;
use crate::read_only::ReadOnly;
use crate::round::{Argument, Keywords};
use crate::waiting;
use coscatter::{Arrived, Index, Records, World};
use numpy::ndarray::ArrayView1;
use numpy::prelude::*;
use numpy::{PyArray1, PyReadonlyArray1};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyModule};
use pyo3::{intern, sync::PyOnceLock};

/// A complaint about the arguments, or else how the call ended. Were pyo3 to refuse one, it would leave the other ranks waiting.
type Made = PyResult<PyResult<Py<PyAny>>>;

/// The base of the arrays that have arrived.
#[pyclass(frozen, module = "coscatter._native")]
struct Memory {
    _arrived: Arrived<u8>,
}

fn helpers(py: Python<'_>) -> PyResult<&Bound<'_, PyModule>> {
    static MODULE: PyOnceLock<Py<PyModule>> = PyOnceLock::new();
    Ok(MODULE.get_or_try_init(py, || py.import("coscatter._records").map(Bound::unbind))?.bind(py))
}

fn records<'a>(world: &'a World, keywords: Keywords) -> PyResult<Records<'a>> {
    let records = world.records().tag(keywords.tag()?);
    Ok(keywords.deadline()?.map_or(records, |deadline| records.deadline(deadline)))
}

fn plain<'py>(given: Argument<'_, 'py>, name: &str) -> PyResult<Bound<'py, PyAny>> {
    if given.is_instance_of::<PyBytes>() || given.is_none() {
        Ok(given.clone())
    } else {
        unmasked(given, name)
    }
}

/// Runs a call without the GIL, while the bytes of what was `given` are read-only.
fn with_bytes(
    (bytes, given): (PyReadonlyArray1<u8>, Argument),
    call: impl FnOnce(&[u8]) -> coscatter::Result<Arrived<u8>> + Send,
) -> PyResult<PyResult<Arrived<u8>>> {
    let (_pinned, _read_only) = (Pinned::new(bytes.as_untyped())?, ReadOnly::new(bytes.as_untyped(), given));
    let bytes = bytes.as_slice()?;
    Ok(waiting::blocking(given.py(), || call(bytes)))
}

/// The same memory, as an array that keeps it alive.
fn array_of(py: Python<'_>, mut arrived: Arrived<u8>) -> PyResult<Bound<'_, PyArray1<u8>>> {
    // SAFETY: the bytes do not move with their owner, which uses them no more, and lives as long as the array.
    unsafe {
        let view = ArrayView1::from_shape_ptr(arrived.len(), arrived.as_mut_ptr());
        Ok(PyArray1::borrow_from_array(&view, Bound::new(py, Memory { _arrived: arrived })?.into_any()))
    }
}

/// Makes a `call` with the bytes of the `items` and the size of each. Gives the records that arrive, and their counts.
fn send(
    records: Records,
    items: Argument,
    call: impl FnOnce(Records, &[u8], usize) -> coscatter::Result<Arrived<u8>> + Send,
) -> Made {
    let (py, helpers) = (items.py(), helpers(items.py())?);
    let (like, bytes, item_bytes, kind): (Bound<PyAny>, PyReadonlyArray1<u8>, usize, u64) =
        helpers.call_method1(intern!(py, "to_send"), (plain(items, "items")?,))?.extract()?;
    Ok(with_bytes((bytes, items), |bytes| call(records.of_kind(kind), bytes, item_bytes))?.and_then(
        |arrived| {
            let counts = PyArray1::from_iter(py, arrived.counts().iter().map(|&count| count as i64));
            let count = arrived.len() / item_bytes;
            let all = helpers.call_method1(intern!(py, "arrived"), (array_of(py, arrived)?, count, like))?;
            Ok((all, counts).into_pyobject(py)?.into_any().unbind())
        },
    ))
}

pub(crate) fn exchange(
    world: &World,
    [ranks, items]: [Argument; 2],
    among: Option<Argument>,
    keywords: Keywords,
) -> Made {
    fn to<I: Index + numpy::Element>(records: Records, ranks: &Array, items: Argument) -> Made {
        let ranks = ranks.lend::<I>()?;
        send(records, items, |records, bytes, item_bytes| {
            records.exchange_bytes(ranks.as_ref(), bytes, item_bytes)
        })
    }
    let (mut records, ranks) = (records(world, keywords)?, Array::of_integers(ranks, "ranks")?);
    if let Some(among) = among {
        let Ok(halo) = among.cast::<Halo>() else {
            return Err(usage(format!("among is {}, not a halo", quoted(among)?)));
        };
        records = records.among(&halo.get().halo);
    }
    if ranks.shape().len() > 1 {
        return Err(usage(format!("ranks has shape {:?}, not one rank for each record", ranks.shape())));
    }
    with_index!(ranks.ty, to(records, &ranks, items))
}

pub(crate) fn allgather(world: &World, items: Argument, keywords: Keywords) -> Made {
    send(records(world, keywords)?, items, |records, bytes, item_bytes| {
        records.allgather_bytes(bytes, item_bytes)
    })
}

pub(crate) fn broadcast(world: &World, data: Argument, root: Option<Argument>, keywords: Keywords) -> Made {
    let (py, helpers, records) = (data.py(), helpers(data.py())?, records(world, keywords)?);
    let root = match root.map(|root| Ok::<_, PyErr>((unless_unfit(py, root.extract())?, root))).transpose()? {
        Some((None, given)) => return Err(usage(format!("root is {}, not a rank", quoted(given)?))),
        root => root.and_then(|it| it.0).unwrap_or(0),
    };
    if root != world.rank() {
        return Ok(waiting::blocking(py, || records.broadcast_described(root, &[], &[])).and_then(
            |arrived| {
                let description = PyBytes::new(py, arrived.description());
                Ok(helpers
                    .call_method1(intern!(py, "described"), (array_of(py, arrived)?, description))?
                    .unbind())
            },
        ));
    }
    let (own, bytes, description): (Py<PyAny>, PyReadonlyArray1<u8>, Vec<u8>) =
        helpers.call_method1(intern!(py, "to_broadcast"), (plain(data, "data")?,))?.extract()?;
    Ok(with_bytes((bytes, data), |bytes| records.broadcast_described(root, &description, bytes))?
        .map(|_| own))
}
