//! From the arguments of `gather` to its values.

use crate::arrays::{Array, dtype_of, flat_view, item_of};
use crate::errors::{raise, usage};
use crate::layout::Layout;
use crate::round::{Argument, extract};
use crate::{convert, grid};
use coscatter::{Element, Index, Options, Type, World, with_element};
use numpy::prelude::*;
use numpy::{PyArrayDyn, PyUntypedArray};
use pyo3::prelude::*;

/// The arguments, unchecked. Were pyo3 to refuse one, it would leave the other ranks waiting.
pub(crate) struct Call<'a, 'py> {
    pub layout: Argument<'a, 'py>,
    pub block: Argument<'a, 'py>,
    pub cells: Argument<'a, 'py>,
    pub out: Option<Argument<'a, 'py>>,
    pub tag: Option<Argument<'a, 'py>>,
    pub deadline: Option<Argument<'a, 'py>>,
    pub first_index: Option<Argument<'a, 'py>>,
}

/// A complaint about the arguments, or else how the round ended.
type Gathered<T> = PyResult<PyResult<T>>;

impl Call<'_, '_> {
    pub fn gather(&self, world: &World) -> Gathered<Py<PyAny>> {
        let (py, layout) = (self.layout.py(), &self.layout.cast::<Layout>()?.get().0);
        let block = Array::new(&grid::as_stored(self.block, layout, world.rank())?, "block")?;
        let (cells, components) = (Array::of_cells(self.cells, layout)?, layout.components() as usize);
        // The library checks lengths. Only the shape can tell (k, n) from (n, k).
        if !layout.is_grid()
            && !matches!(*block.shape(), [_])
            && block.shape().get(1..) != Some(&[components])
        {
            return Err(usage(format!("block has shape {:?}, not [n, {components}]", block.shape())));
        }
        let (shape, dtype) =
            (&[cells.shape()[0], components][..1 + usize::from(components != 1)], dtype_of(py, block.item));
        let numpy = py.import("numpy")?;
        let out = self.out.cloned().map_or_else(|| numpy.call_method1("empty", (shape, &dtype)), Ok)?;
        // A copy would take the values and then be dropped, so nothing is converted.
        let fits = |it: &Bound<'_, PyUntypedArray>| {
            item_of(&it.dtype()) == Some(block.item) && it.is_c_contiguous() && it.shape() == shape
        };
        if !out.cast::<PyUntypedArray>().is_ok_and(fits) || out.hasattr("mask")? {
            return Err(usage(format!(
                "out must be an unmasked array of {dtype} in C order, of shape {shape:?}"
            )));
        }
        for given in [self.block, self.cells].into_iter().filter(|_| self.out.is_some()) {
            if numpy.call_method1("may_share_memory", (&out, given))?.is_truthy()? {
                return Err(usage("out overlaps block or cells"));
            }
        }
        let (layout, flat_out) = (block.item.flat_layout(layout), flat_view(&out, block.item)?);
        let checked = Checked { call: self, world, layout, block, cells, flat_out };
        Ok(with_element!(checked.block.ty, gather_with_values(&checked))?.map(|()| out.unbind()))
    }
}

struct Checked<'a, 'py> {
    call: &'a Call<'a, 'py>,
    world: &'a World,
    layout: coscatter::Layout,
    block: Array<'py>,
    cells: Array<'py>,
    flat_out: Bound<'py, PyAny>,
}

fn gather_with_values<T: Element + numpy::Element>(checked: &Checked) -> Gathered<()> {
    match checked.cells.ty {
        Type::I32 => gather_typed::<i32, T>(checked),
        Type::U32 => gather_typed::<u32, T>(checked),
        Type::I64 => gather_typed::<i64, T>(checked),
        _ => gather_typed::<u64, T>(checked),
    }
}

fn gather_typed<I: Index + numpy::Element, T: Element + numpy::Element>(checked: &Checked) -> Gathered<()> {
    let Checked { call, world, layout, block, cells, flat_out } = checked;
    let mut options = Options::new()
        .tag(extract(call.tag, "tag")?.unwrap_or(0))
        .first_index(extract(call.first_index, "first_index")?.unwrap_or(0));
    if let Some(seconds) = extract(call.deadline, "deadline")? {
        options = options.deadline(convert::duration(seconds)?);
    }
    let unfit = || usage("out must be writeable and aligned");
    let mut out = flat_out.cast::<PyArrayDyn<T>>()?.try_readwrite().map_err(|_| unfit())?;
    let out = out.as_slice_mut().map_err(|_| unfit())?;
    let (block, cells, mut interrupt) = (block.lend::<T>()?, cells.lend::<I>()?, None);
    let arrays = (block.as_ref(), cells.as_ref());
    let gathered = flat_out.py().detach(|| {
        // Python runs signal handlers only on its main thread, while that holds the GIL.
        let mut go_on = || {
            interrupt = Python::attach(|py| py.check_signals()).err();
            interrupt.is_none()
        };
        world.gather_while(layout, arrays, out, options, Some(&mut go_on))
    });
    Ok(interrupt.map_or_else(|| gathered.map(drop).map_err(raise), Err))
}
