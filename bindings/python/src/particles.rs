//! From the arguments of `deposit` and `interpolate` to their outcomes.

use crate::arrays::{Array, dtype_of, flat_view};
use crate::errors::{shown, usage};
use crate::layout::Layout;
use crate::output::Output;
use crate::results::Scattered;
use crate::round::{Argument, Keywords, Value, extract};
use crate::{cells, gather, waiting};
use coscatter::{Cloud, Item, Real, Type, World};
use pyo3::prelude::*;

/// A complaint about the arguments, or else how the call ended.
type Ended<T> = PyResult<PyResult<T>>;

/// What both calls take, checked.
pub(crate) struct Particles<'py> {
    layout: coscatter::Layout,
    cloud: Cloud,
    positions: Array<'py>,
    /// The caller's own arrays of them.
    given: Vec<Bound<'py, PyAny>>,
}

/// Calls a method with the types of the positions and of some other floats.
macro_rules! with_reals {
    ($particles:ident.$method:ident($ty:expr, $($argument:expr),*)) => {
        match ($particles.positions.ty, $ty) {
            (Type::F32, Type::F32) => $particles.$method::<f32, f32>($($argument),*),
            (Type::F32, _) => $particles.$method::<f32, f64>($($argument),*),
            (_, Type::F32) => $particles.$method::<f64, f32>($($argument),*),
            _ => $particles.$method::<f64, f64>($($argument),*),
        }
    };
}

impl<'py> Particles<'py> {
    pub fn new(layout: Argument, positions: Argument<'_, 'py>, order: Option<Argument>) -> PyResult<Self> {
        let (layout, axes) = (layout.cast::<Layout>()?.get().0.clone(), cells::axes(positions));
        let cloud = Cloud::of_order(extract(order, "order")?.unwrap_or(1)).map_err(usage)?;
        let (numpy, dimensions) = (positions.py().import("numpy")?, layout.dimensions());
        let table = match axes.as_deref() {
            None => Array::new(positions, "positions")?,
            Some(axes) => {
                let columns = axes.iter().map(|axis| crate::arrays::unmasked(axis, "positions"));
                let table = numpy.call_method1("stack", (columns.collect::<PyResult<Vec<_>>>()?, -1))?;
                Array::new(&table, "positions")?
            }
        };
        let is_ambiguous = axes.is_none() && positions.is_instance_of::<pyo3::types::PyTuple>();
        match (table.shape(), dimensions) {
            (&[rows, _], 2..) if rows == dimensions && is_ambiguous => {
                return Err(usage(format!(
                    "positions is a tuple that could hold particles or axes; {FORMS}"
                )));
            }
            ([_], 1) | ([0], _) => {}
            (&[_, numbers], _) if numbers == dimensions => {}
            (found, _) => {
                return Err(usage(format!("positions has shape {found:?}, not [n, {dimensions}]; {FORMS}")));
            }
        }
        if !matches!(table.item, Item::Plain(_)) {
            return Err(not_floats("positions", &table));
        }
        let given = axes.unwrap_or_else(|| vec![positions.clone()]);
        Ok(Particles { layout, cloud, positions: as_floats(table)?, given })
    }

    fn count(&self) -> usize {
        self.positions.shape()[0]
    }

    /// None if there are no particles, and their values have no type. That is a scatter of nothing, which takes the other ranks'.
    pub fn deposit(
        &self,
        world: &World,
        values: Argument<'_, 'py>,
        keywords: Keywords,
    ) -> Ended<Option<Py<Scattered>>> {
        let values = Array::of_values(values, keywords.out)?;
        if values.is_untyped && self.count() == 0 {
            return Ok(Ok(None));
        }
        values.item.check(coscatter::Sum).map_err(usage)?;
        values.check_rows(self.count(), &self.layout)?;
        let values = as_floats(values)?;
        let result = with_reals!(self.deposit_typed(values.ty, world, &values, keywords))?;
        Ok(result.and_then(|it| Py::new(values.numbers().py(), it)).map(Some))
    }

    fn deposit_typed<P: Real + Value, T: Real + Value>(
        &self,
        world: &World,
        values: &Array,
        keywords: Keywords,
    ) -> Ended<Scattered> {
        let (item, cloud) = (values.item, self.cloud);
        let options = keywords.options(item)?.single_value(values.is_scalar());
        let (mut out, layout) =
            (Output::new(keywords.out, item, &self.layout, world.rank())?, item.flat_layout(&self.layout));
        let (positions, lent) = (self.positions.lend::<P>()?, values.lend::<T>()?);
        let result = waiting::blocking(values.numbers().py(), || {
            out.take(world.deposit_with(&layout, cloud, positions.as_ref(), lent.as_ref(), options)?)
        });
        Ok(result.map(|it| Scattered::new(it, item)))
    }

    pub fn interpolate(
        &self,
        world: &World,
        (block, wanted): (Argument<'_, 'py>, Option<Argument<'_, 'py>>),
        keywords: Keywords,
    ) -> Ended<Py<PyAny>> {
        let inputs = Vec::from_iter([block].into_iter().chain(&self.given));
        let arrays = |out| gather::arrays((&self.layout, world.rank()), &inputs, (self.count(), false), out);
        let (block, out, _) = match arrays(wanted)? {
            // An empty list counts as doubles. Its output has a further axis, for other types.
            (_, out, Some(_)) => {
                let doubles = out.call_method1("take", (0, -1))?;
                (Array::empty(out.py(), Item::Plain(Type::F64))?, doubles, None)
            }
            typed => typed,
        };
        if !block.ty.is_float() || block.item.check(coscatter::Sum).is_err() {
            return Err(not_floats("block", &block));
        }
        let flat_out = flat_view(&out, block.item)?;
        Ok(with_reals!(self.interpolate_typed(block.ty, world, (&block, &flat_out), keywords))?
            .map(|()| out.unbind()))
    }

    fn interpolate_typed<P: Real + Value, T: Real + Value>(
        &self,
        world: &World,
        (block, flat_out): (&Array, Argument),
        keywords: Keywords,
    ) -> Ended<()> {
        let (options, cloud, layout) =
            (keywords.options(block.item)?, self.cloud, block.item.flat_layout(&self.layout));
        let (positions, block) = (self.positions.lend::<P>()?, block.lend::<T>()?);
        gather::with_numbers(flat_out, |out| {
            waiting::blocking(flat_out.py(), || {
                world.interpolate_into(&layout, cloud, block.as_ref(), positions.as_ref(), out, options)
            })
        })
    }
}

const FORMS: &str = "give an array with a row for each particle, or a tuple with a NumPy array for each axis";

/// Integers become doubles, as they do in NumPy when they meet a share.
fn as_floats(array: Array<'_>) -> PyResult<Array<'_>> {
    if array.ty.is_float() { Ok(array) } else { array.cast(Type::F64) }
}

fn not_floats(name: &str, array: &Array) -> PyErr {
    let found = shown(&dtype_of(array.numbers().py(), array.item));
    found.map_or_else(|raised| raised, |found| usage(format!("{name} has dtype {found}, but must be floats")))
}
