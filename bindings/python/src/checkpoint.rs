//! From the arguments of `checkpoint` and `restore` to the library's bytes. `coscatter/_items.py` judges the arrays.

use crate::arrays::{unmasked, viewed};
use crate::errors::{is_outcome, unless_unfit, usage};
use crate::pinned::Pinned;
use crate::read_only::ReadOnly;
use crate::results::Commit;
use crate::round::{Argument, Keywords};
use crate::{convert, waiting};
use coscatter::{Round, World};
use numpy::PyArray1;
use numpy::prelude::*;
use pyo3::prelude::*;
use pyo3::types::PyBytes;

/// A checkpoint that has committed. Its items are numbered from 0, in the order of the ranks that gave them.
#[pyclass(frozen, eq, module = "coscatter")]
#[derive(PartialEq)]
pub(crate) struct Checkpoint(pub coscatter::Checkpoint);

#[pymethods]
impl Checkpoint {
    /// The round in which it was taken.
    #[getter]
    fn round(&self) -> u64 {
        self.0.round().0
    }

    /// The caller's tag.
    #[getter]
    fn tag(&self) -> u64 {
        self.0.tag()
    }

    /// The scatters that it names, in the caller's order. `World.open` takes them until the next checkpoint.
    #[getter]
    fn rounds(&self) -> Vec<Commit> {
        self.0.rounds().into_iter().map(Commit).collect()
    }

    /// The size of one item.
    #[getter]
    fn item_bytes(&self) -> usize {
        self.0.item_bytes()
    }

    /// How many items all ranks gave together.
    #[getter]
    fn items(&self) -> u64 {
        self.0.items()
    }

    /// How many ranks took it.
    #[getter]
    fn ranks(&self) -> usize {
        self.0.ranks()
    }

    /// The range of items that this rank gave.
    #[getter]
    fn own_items<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        convert::range(py, self.0.own_items())
    }

    /// The range of items that a rank gave.
    fn items_of<'py>(&self, py: Python<'py>, rank: usize) -> PyResult<Bound<'py, PyAny>> {
        convert::range(py, self.0.items_of(rank))
    }

    fn __repr__(&self) -> String {
        format!("<Checkpoint: round {}, tag {}, {} items>", self.round(), self.tag(), self.items())
    }
}

/// A complaint about the arguments, or else how the round ended. Were pyo3 to refuse one, it would leave the other ranks waiting.
pub(crate) fn take(
    world: &World,
    rounds: Argument,
    items: Argument,
    keywords: Keywords,
) -> PyResult<PyResult<()>> {
    let py = items.py();
    let (tag, deadline) = (keywords.tag()?, keywords.deadline()?);
    // A NumPy integer has a method that is called `round`.
    let number =
        |named: Bound<'_, PyAny>| named.extract().or_else(|_| named.getattr("round")?.extract()).map(Round);
    let unfit = || usage("rounds must be a list of results, commits or numbers of rounds");
    let named = match unless_unfit(py, rounds.try_iter())?.ok_or_else(unfit)?.collect::<PyResult<Vec<_>>>() {
        // The iterable has waited for a round. That outcome is its caller's, as if it had made a list first.
        Err(outcome) if is_outcome(py, &outcome)? => return Ok(Err(outcome)),
        named => named?,
    };
    let rounds = named.into_iter().map(|it| unless_unfit(py, number(it))?.ok_or_else(unfit));
    let rounds = rounds.collect::<PyResult<Vec<_>>>()?;
    let plain = if items.is_instance_of::<PyBytes>() { items.clone() } else { unmasked(items, "items")? };
    let (bytes, item_bytes): (Bound<'_, PyArray1<u8>>, Option<usize>) =
        py.import("coscatter._items")?.call_method1("to_save", (plain,))?.extract()?;
    let Some(item_bytes) = item_bytes else {
        return Ok(waiting::blocking(py, || world.checkpoint_untyped(tag, rounds, deadline).map(drop)));
    };
    let (_read_only, bytes) = (ReadOnly::new(bytes.as_untyped(), items), bytes.try_readonly()?);
    let (_pinned, bytes) = (Pinned::new(bytes.as_untyped())?, bytes.as_slice()?);
    Ok(waiting::blocking(py, || world.checkpoint_bytes(tag, &rounds, bytes, item_bytes, deadline).map(drop)))
}

pub(crate) fn restore<'py>(
    world: &World,
    Checkpoint(saved): &Checkpoint,
    items: Bound<'py, PyAny>,
    [dtype, out]: [Option<Argument<'_, 'py>>; 2],
) -> PyResult<Bound<'py, PyAny>> {
    let (py, out) = (items.py(), out.map(|out| viewed(out, "out")).transpose()?);
    let (out, bytes): (Bound<'_, PyAny>, Bound<'_, PyArray1<u8>>) = py
        .import("coscatter._items")?
        .call_method1("to_restore", (&items, saved.item_bytes(), dtype, out))?
        .extract()?;
    let items = items.getattr("start")?.extract()?..items.getattr("stop")?.extract()?;
    let mut room = bytes.try_readwrite().map_err(|_| usage("out is in use by another call"))?;
    let (_pinned, room) = (Pinned::new(room.as_untyped())?, room.as_slice_mut()?);
    waiting::blocking(py, || world.restore_into(saved, items, room))?;
    py.import("coscatter._items")?.call_method1("restored", (out, &bytes))
}
