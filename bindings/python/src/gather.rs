//! From the arguments of `gather` to its values.

use crate::arrays::{Array, dtype_of, flat_view, item_of, unmasked, viewed, with_index};
use crate::cells;
use crate::errors::{shown, usage};
use crate::layout::Layout;
use crate::pinned::Pinned;
use crate::round::{Argument, Keywords, Value};
use crate::{grid, waiting};
use coscatter::{Element, Index, Item, Stats, TakenType, Type, World, with_element};
use numpy::prelude::*;
use numpy::{PyArrayDyn, PyUntypedArray};
use pyo3::prelude::*;
use pyo3::types::PyList;

/// The arguments, unchecked. Were pyo3 to refuse one, it would leave the other ranks waiting.
pub(crate) struct Call<'a, 'py> {
    pub layout: Argument<'a, 'py>,
    pub block: Argument<'a, 'py>,
    pub cells: Argument<'a, 'py>,
    pub out: Option<Argument<'a, 'py>>,
    pub keywords: Keywords<'a, 'py>,
}

/// A complaint about the arguments, or else how the round ended.
type Gathered<T> = PyResult<PyResult<T>>;

impl Call<'_, '_> {
    pub fn gather(&self, world: &World) -> Gathered<Py<PyAny>> {
        let layout = &self.layout.cast::<Layout>()?.get().0;
        let cells = cells::table(self.cells, layout)?;
        let axes = cells::axes(self.cells).unwrap_or_else(|| vec![self.cells.clone()]);
        let inputs = Vec::from_iter([self.block].into_iter().chain(&axes));
        let (block, out, taken) = arrays(
            (layout, world.rank()),
            &inputs,
            (cells.shape()[0], self.keywords.skips_outside()?),
            self.out,
        )?;
        let (layout, flat_out) = (block.item.flat_layout(layout), flat_view(&out, block.item)?);
        let checked = Checked { call: self, world, layout, block, cells, flat_out, taken };
        Ok(with_element!(checked.block.ty, gather_with_values(&checked))?
            .and_then(|()| values(out, checked.taken)))
    }
}

/// The block, which is the first of a call's `inputs`, and the output for so many `rows` of cells: the `wanted` one, or a new one.
/// If the block has no type, the third will say which it has taken.
pub(crate) fn arrays<'py>(
    (layout, rank): (&coscatter::Layout, usize),
    inputs: &[Argument<'_, 'py>],
    (rows, skips): (usize, bool),
    wanted: Option<Argument<'_, 'py>>,
) -> PyResult<(Array<'py>, Bound<'py, PyAny>, Option<TakenType>)> {
    let (py, components) = (inputs[0].py(), layout.components() as usize);
    let wanted = wanted.map(|out| viewed(out, "out")).transpose()?;
    let wanted = wanted.as_ref();
    let listed =
        if inputs[0].is_instance_of::<PyList>() { viewed(inputs[0], "block")? } else { inputs[0].clone() };
    let parts = grid::parts_as_stored(&listed, layout, rank)?.filter(|parts| !parts.is_empty());
    let block = match &parts {
        Some(parts) => grid::joined(parts)?,
        None => grid::as_stored(&unmasked(inputs[0], "block")?, layout, rank)?,
    };
    let block = Array::new(&block, "block")?;
    // The library checks lengths. Only the shape can tell (k, n) from (n, k).
    if !layout.is_grid() && !matches!(*block.shape(), [_]) && block.shape().get(1..) != Some(&[components]) {
        return Err(usage(format!("block has shape {:?}, not [n, {components}]", block.shape())));
    }
    let of_out = wanted
        .filter(|_| block.is_untyped)
        .and_then(|out| item_of(&out.cast::<PyUntypedArray>().ok()?.dtype()));
    let block = of_out.map_or(Ok(block), |item| Array::empty(py, item))?;
    let taken = block.is_untyped.then(|| TakenType::new(block.item));
    let block = if taken.is_some() { Array::empty(py, Item::Plain(Type::F64))? } else { block };
    let (mut shape, dtype) =
        ([rows, components][..1 + usize::from(components != 1)].to_vec(), dtype_of(py, block.item));
    // The other ranks' items may be pairs.
    shape.extend(taken.is_some().then_some(2));
    let numpy = py.import("numpy")?;
    let out = wanted
        .cloned()
        .map_or_else(|| numpy.call_method1(if skips { "zeros" } else { "empty" }, (&shape, &dtype)), Ok)?;
    // A copy would take the values and then be dropped, so nothing is converted.
    let fits = |it: &Bound<'_, PyUntypedArray>| {
        item_of(&it.dtype()) == Some(block.item) && it.is_c_contiguous() && it.shape() == shape
    };
    if !out.cast::<PyUntypedArray>().is_ok_and(fits) || out.hasattr("mask")? {
        return Err(usage(format!(
            "out must be an unmasked array of {} in C order, of shape {shape:?}",
            shown(&dtype)?
        )));
    }
    let arrays = inputs[usize::from(parts.is_some())..].iter().copied().chain(parts.iter().flatten());
    for given in arrays.filter(|_| wanted.is_some()) {
        let given = if given.hasattr("__array__")? { given.clone() } else { viewed(given, "cells")? };
        if numpy.call_method1("may_share_memory", (&out, given))?.is_truthy()? {
            return Err(usage("out overlaps block or cells"));
        }
    }
    Ok((block, out, taken))
}

/// What a gather returns for its `out`, which has a further axis of two doubles if the block has `taken` its type from other ranks.
pub(crate) fn values(out: Bound<'_, PyAny>, taken: Option<TakenType>) -> PyResult<Py<PyAny>> {
    let Some(item) = taken.and_then(|it| it.get()) else { return Ok(out.unbind()) };
    let (py, shape) = (out.py(), out.cast::<PyUntypedArray>()?.shape());
    let shape = &shape[..shape.len() - 1];
    Ok(py.get_type::<PyUntypedArray>().call1((shape, dtype_of(py, item), &out))?.unbind())
}

struct Checked<'a, 'py> {
    call: &'a Call<'a, 'py>,
    world: &'a World,
    layout: coscatter::Layout,
    block: Array<'py>,
    cells: Array<'py>,
    flat_out: Bound<'py, PyAny>,
    taken: Option<TakenType>,
}

fn gather_with_values<T: Value>(checked: &Checked) -> Gathered<()> {
    with_index!(checked.cells.ty, gather_typed::<_, T>(checked))
}

fn gather_typed<I: Index + numpy::Element, T: Value>(checked: &Checked) -> Gathered<()> {
    let Checked { call, world, layout, block, cells, flat_out, taken } = checked;
    let options = call.keywords.options(block.item)?;
    let (block, cells) = (block.lend::<T>()?, cells.lend::<I>()?);
    let arrays = (block.as_ref(), cells.as_ref());
    fill(flat_out, |out, go_on| {
        world.gather_while(layout, arrays, (out, taken.as_ref()), options, Some(go_on))
    })
}

/// Has `gather` write to the numbers of an output, without the GIL.
pub(crate) fn fill<T: Element + numpy::Element>(
    flat_out: &Bound<'_, PyAny>,
    gather: impl FnOnce(&mut [T], &mut dyn FnMut() -> bool) -> coscatter::Result<Stats> + Send,
) -> Gathered<()> {
    with_numbers(flat_out, |out| waiting::interruptibly(flat_out.py(), |go_on| gather(out, go_on).map(drop)))
}

/// Gives `write` the numbers of an output, if it can have them.
pub(crate) fn with_numbers<T: numpy::Element, R>(
    flat_out: &Bound<'_, PyAny>,
    write: impl FnOnce(&mut [T]) -> R,
) -> PyResult<R> {
    let unfit = || usage("out must be writeable and aligned");
    let mut out = flat_out.cast::<PyArrayDyn<T>>()?.try_readwrite().map_err(|_| unfit())?;
    let (_pinned, out) = (Pinned::new(out.as_untyped())?, out.as_slice_mut().map_err(|_| unfit())?);
    Ok(write(out))
}
