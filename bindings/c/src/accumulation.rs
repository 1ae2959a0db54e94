//! Writes that the caller adds as it goes.

use crate::args::{self, Checked, cleared, given};
use crate::array::Array;
use crate::codes::{OpCode, TypeCode, item_of, op_of, with_index};
use crate::error::{Code, guard, guard_in_callers_floats};
use crate::layout::LayoutHandle;
use crate::on_demand::{numbers_of, slice};
use crate::options::Options;
use crate::output::Output;
use crate::result::ResultHandle;
use crate::world::WorldHandle;
use coscatter::{Accumulation, Element, Index, Item, Layout, Op, World, with_element};
use std::ffi::c_char;
use std::mem::MaybeUninit;

/// A scatter whose writes are being added, by any number of threads at once. When all adds have returned, it is released
/// by coscatter_accumulate_finish or coscatter_accumulate_refuse, and in no other way.
pub struct AccumulationHandle(Box<dyn AnyAccumulation>, Item);

/// Collective: opens a scatter that takes its writes, with values of `type`, in any number of parts, each of them once.
/// They are one round, with the bits and the memory bound of one scatter. Ranks may add unequally often, or never.
/// Until it is finished, any other collective call of this rank gives COSCATTER_USAGE.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_accumulate(
    world: Option<&WorldHandle>,
    layout: Option<&LayoutHandle>,
    op: OpCode,
    r#type: TypeCode,
    options: Option<&Options>,
    writes: Option<&mut MaybeUninit<Option<Box<AccumulationHandle>>>>,
) -> Code {
    guard(|| {
        let writes = cleared(writes, "writes");
        let world = &given(world, "world")?.0;
        let refuse = |why: String| world.refuse_within(&why, Options::deadline_of(options));
        let checked = || {
            let (layout, op, item) = (&given(layout, "layout")?.0, op_of(op)?, item_of(r#type)?);
            item.check(op)?;
            let call = (world, &item.flat_layout(layout), op, item);
            // SAFETY: the fill and the output have the round's type, and the caller keeps the output until the end.
            unsafe { with_element!(item.ty(), open(call, options.copied().unwrap_or_default())) }
        };
        let writes = writes.map_err(refuse)?;
        *writes = Some(Box::new(checked().map_err(refuse)??));
        Ok(())
    })
}

/// Adds some writes, from arrays like those of coscatter_scatter, which are not needed afterwards.
/// Once the budget is full it waits for the round, and so
/// for the other ranks to add or to finish. Bad arguments fail the round. After an error, any later call gives the same.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_accumulate_add(
    writes: Option<&AccumulationHandle>,
    cells: Array,
    values: Array,
) -> Code {
    // It only copies, and changing the floating-point environment would take several times as long as a small part does.
    guard_in_callers_floats(|| {
        let AccumulationHandle(writes, item) = given(writes, "writes")?;
        // SAFETY: the arrays are valid during this call.
        Ok(unsafe { writes.add(*item, cells, values) }?)
    })
}

/// Commits all that has been added, releases the accumulation and sets `*writes` to NULL.
/// The deadline of its options counts anew in this and in each coscatter_accumulate_add.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_accumulate_finish(
    writes: Option<&mut Option<Box<AccumulationHandle>>>,
    result: Option<&mut MaybeUninit<Option<Box<ResultHandle>>>>,
) -> Code {
    guard(|| {
        let result = cleared(result, "result")?;
        let AccumulationHandle(writes, item) = *given(given(writes, "writes")?.take(), "*writes")?;
        *result = Some(writes.finish()?.of_items(item));
        Ok(())
    })
}

/// In the place of coscatter_accumulate_finish: fails the round everywhere as bad input, saying `why`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_accumulate_refuse(
    writes: Option<&mut Option<Box<AccumulationHandle>>>,
    why: *const c_char,
) -> Code {
    // SAFETY: it is the caller's C string, used only during this call.
    let why = unsafe { args::text(why, "why") }.unwrap_or("it refused, and gave no reason");
    guard(|| Err(given(given(writes, "writes")?.take(), "*writes")?.0.refuse(why).into()))
}

/// # Safety
/// The fill and the output hold `item`s of `T`s, and the output lasts as long as the result.
unsafe fn open<T: Element>(
    (world, layout, op, item): (&World, &Layout, Op, Item),
    given: Options,
) -> Checked<coscatter::Result<AccumulationHandle>> {
    // SAFETY: the caller's.
    let (options, out) =
        unsafe { (given.typed::<T>(item)?, Output::<T>::of(&given, item, layout, world.rank())?) };
    Ok(world.accumulate(layout, op, options).map(|writes| AccumulationHandle(Box::new((writes, out)), item)))
}

/// # Safety
/// The arrays are valid, and hold `I`s and `T`s.
unsafe fn add<I: Index, T: Element>(
    writes: &Accumulation<T>,
    cells: Array,
    values: Array,
) -> Checked<coscatter::Result<()>> {
    // SAFETY: the caller's.
    Ok(unsafe { writes.add::<I>(slice(cells, "cells")?, slice(values, "values")?) })
}

trait AnyAccumulation: Send + Sync {
    /// # Safety
    /// The arrays are valid, and it holds such `item`s.
    unsafe fn add(&self, item: Item, cells: Array, values: Array) -> coscatter::Result<()>;
    fn refuse(&self, why: &str) -> coscatter::Error;
    fn finish(self: Box<Self>) -> coscatter::Result<Box<ResultHandle>>;
}

impl<T: Element> AnyAccumulation for (Accumulation<T>, Output<T>) {
    unsafe fn add(&self, item: Item, cells: Array, values: Array) -> coscatter::Result<()> {
        // SAFETY: the caller's.
        let checked =
            || unsafe { with_index!(cells.r#type, add::<_, T>(&self.0, cells, numbers_of(values, item)?)) };
        checked().unwrap_or_else(|why| Err(self.refuse(&why)))
    }

    fn refuse(&self, why: &str) -> coscatter::Error {
        self.0.refuse(why)
    }

    fn finish(self: Box<Self>) -> coscatter::Result<Box<ResultHandle>> {
        let (writes, out) = *self;
        out.take(writes.finish()?).map(ResultHandle::new)
    }
}
