//! Rounds whose writes a callback makes.

use crate::args::{self, Checked, cleared, given};
use crate::array::Array;
use crate::codes::{OpCode, TypeCode, item_of, op_of, type_of};
use crate::error::{Code, guard_in_callers_floats};
use crate::layout::LayoutHandle;
use crate::options::Options;
use crate::output::Output;
use crate::result::ResultHandle;
use crate::world::WorldHandle;
use coscatter::{Chunk, Element, Item, Layout, Op, Type, World, with_default_floats, with_element};
use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;

/// Takes the writes of a callback. It is valid until that call of the callback returns, for one thread at a time.
pub struct ChunkHandle<'a> {
    chunk: &'a mut dyn AnyChunk,
    item: Item,
    /// The first thing that was wrong with what it was given.
    complaint: Option<String>,
}

/// Gives `out` the writes of the items from `start` up to but not including `end`. Anything but 0 fails the round.
pub type Callback = Option<
    unsafe extern "C" fn(context: *mut c_void, start: usize, end: usize, out: *mut ChunkHandle) -> c_int,
>;

/// Collective: like coscatter_scatter, but `callback` makes the writes, for a range of the `items` at a time.
/// An item may give any number of writes, with values of `type`, and they need no array. `context` is passed on, and may be NULL.
/// The callback runs on this thread alone, in its floating-point mode. It must return, and not throw or jump.
/// If it calls the world it gets COSCATTER_USAGE. Writes that don't fit the pool are asked for several times:
/// a range must then give the same ones in the same order, or the round fails as bad input.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_scatter_from(
    world: Option<&WorldHandle>,
    layout: Option<&LayoutHandle>,
    op: OpCode,
    r#type: TypeCode,
    items: usize,
    callback: Callback,
    context: *mut c_void,
    options: Option<&Options>,
    result: Option<&mut MaybeUninit<Option<Box<ResultHandle>>>>,
) -> Code {
    guard_in_callers_floats(|| {
        let result = cleared(result, "result");
        let world = &given(world, "world")?.0;
        let result = result.map_err(|why| world.refuse_within(&why, Options::deadline_of(options)))?;
        let checked = || {
            if isize::try_from(items).is_err() {
                return Err(format!("there cannot be {items} items; is their count negative?"));
            }
            let (layout, options) = (&given(layout, "layout")?.0, options.copied().unwrap_or_default());
            let callback = given(callback, "callback")?;
            // SAFETY: the caller vouches for its callback and its context.
            let make = &|start, end, out: &mut ChunkHandle| unsafe { callback(context, start, end, out) };
            let (op, item) = (op_of(op)?, item_of(r#type)?);
            item.check(op)?;
            with_element!(
                item.ty(),
                scatter((world, &item.flat_layout(layout), op, item), options, items, make)
            )
        };
        *result = Some(
            checked().unwrap_or_else(|why| Err(world.refuse_within(&why, Options::deadline_of(options))))?,
        );
        Ok(())
    })
}

/// Adds one write or many to a callback's chunk, from arrays like those of coscatter_scatter, which it copies.
/// A few dozen at a time cost much less than one. After an error the round fails, whatever the callback returns.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_chunk_add(
    out: Option<&mut ChunkHandle>,
    cells: Array,
    values: Array,
) -> Code {
    guard_in_callers_floats(|| {
        let out = given(out, "out")?;
        // SAFETY: the arrays are valid during this call, and the values have the chunk's type.
        let added = numbers_of(values, out.item).and_then(|values| unsafe { out.chunk.add(cells, values) });
        Ok(added.inspect_err(|why| _ = out.complaint.get_or_insert_with(|| why.clone()))?)
    })
}

fn scatter<T: Element>(
    (world, layout, op, item): (&World, &Layout, Op, Item),
    options: Options,
    items: usize,
    make: &dyn Fn(usize, usize, &mut ChunkHandle) -> c_int,
) -> Checked<coscatter::Result<Box<ResultHandle>>> {
    // SAFETY: the output has the round's type, and outlives this call.
    let output = unsafe { Output::of(&options, item, layout, world.rank()) }?;
    // SAFETY: the fill is one item of the round's type.
    let options = with_default_floats(|| unsafe { options.typed::<T>(item) })?;
    let callback = |range: std::ops::Range<usize>, chunk: &mut Chunk<i64, T>| {
        let mut out = ChunkHandle { chunk, item, complaint: None };
        let status = make(range.start, range.end, &mut out);
        out.complaint.or_else(|| (status != 0).then(|| format!("it returned {status}"))).map_or(Ok(()), Err)
    };
    Ok(world
        .scatter_from_with(layout, op, items, callback, options)
        .and_then(|it| output.take(it))
        .map(|it| ResultHandle::new(it).of_items(item)))
}

/// The plain numbers of `values` for a round of such `item`s.
pub(crate) fn numbers_of(values: Array, item: Item) -> Checked<Array> {
    match values.flat()? {
        (given, values) if given == item => Ok(values),
        (given, _) => Err(format!("`values` are {given:?}, but the round's type is {item:?}")),
    }
}

trait AnyChunk {
    /// # Safety
    /// The arrays are valid, and the values have the chunk's type.
    unsafe fn add(&mut self, cells: Array, values: Array) -> Checked<()>;
}

impl<T: Element> AnyChunk for Chunk<'_, i64, T> {
    unsafe fn add(&mut self, cells: Array, values: Array) -> Checked<()> {
        // SAFETY: the caller vouches for the arrays, and each is read as the type that it names.
        unsafe {
            let values = slice(values, "values")?;
            match type_of(cells.r#type)? {
                Type::I32 => self.extend_any::<i32>(slice(cells, "cells")?, values),
                Type::U32 => self.extend_any::<u32>(slice(cells, "cells")?, values),
                Type::I64 => self.extend_any::<i64>(slice(cells, "cells")?, values),
                Type::U64 => self.extend_any::<u64>(slice(cells, "cells")?, values),
                Type::F32 | Type::F64 => return Err("`cells` must be integers".to_owned()),
            }
        }
        Ok(())
    }
}

/// # Safety
/// The array holds `T`s, and outlives the result.
pub(crate) unsafe fn slice<'a, T>(array: Array, name: &str) -> Checked<&'a [T]> {
    // SAFETY: `args::items` checks its shape.
    args::items(array.data.cast::<T>(), array.count, name).map(|items| unsafe { items.as_ref() })
}
