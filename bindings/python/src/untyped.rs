//! A scatter whose values are an empty list, and so take the type of the other ranks'.

use crate::convert;
use crate::errors::unless_unfit;
use crate::output::Output;
use crate::results::Scattered;
use crate::round::{Argument, Keywords, Value};
use coscatter::{Item, Layout, Op, Reading, Type, with_element};
use pyo3::prelude::*;
use std::cmp::Reverse;

/// What the call is if no rank has values, and what it is for each other item that its arguments allow.
pub(crate) fn readings(
    (layout, rank): (&Layout, usize),
    op: Argument,
    keywords: &Keywords,
) -> PyResult<(Reading, Vec<Reading>)> {
    fn reading<T: Value>(call: (&Layout, Op), item: Item, keywords: &Keywords) -> PyResult<Reading> {
        Ok(Reading::new(call, item, keywords.untimed_options::<T>(item)?))
    }
    let (py, op) = (op.py(), convert::op(&op.str()?.to_cow()?)?);
    Output::<f64>::new(keywords.out, Item::Plain(Type::F64), layout, rank)?;
    let suits = |item: &Item| item.check(op).is_ok() && !(op.is_bitwise() && item.ty().is_float());
    let mut items = Vec::from_iter(Item::all().filter(suits));
    items.sort_by_key(|item| Reverse(item.ty().bytes()));
    let read = |&item: &Item| with_element!(item.ty(), reading((layout, op), item, keywords));
    let sound = items.iter().filter_map(|item| unless_unfit(py, read(item)).transpose());
    let sound = sound.collect::<PyResult<Vec<_>>>()?;
    Ok((sound.first().copied().map_or_else(|| read(&items[0]), Ok)?, sound))
}

/// The result of such a round, in the type that it has taken.
pub(crate) fn result(untyped: coscatter::Scattered<u32>) -> Scattered {
    fn typed<T: Value>(untyped: coscatter::Scattered<u32>, item: Item) -> Scattered {
        Scattered::new(untyped.retyped::<T>(), item)
    }
    let item = untyped.item();
    with_element!(item.ty(), typed(untyped, item))
}
