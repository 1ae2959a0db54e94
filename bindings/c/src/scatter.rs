//! Rounds. The caller's arrays are lent to the library, never copied.

use crate::args::{self, Checked, cleared, given};
use crate::array::Array;
use crate::codes::{OpCode, op_of, with_index};
use crate::error::{Code, guard};
use crate::layout::LayoutHandle;
use crate::options::Options;
use crate::output::Output;
use crate::result::ResultHandle;
use crate::world::WorldHandle;
use coscatter::{Element, Index, Item, Layout, Op, Pending, Scattered, World, with_element};
use std::ffi::c_char;
use std::mem::MaybeUninit;
use std::ptr::NonNull;
use std::time::Duration;

/// An open round. It is released by coscatter_wait, and in no other way.
pub struct PendingHandle(Box<dyn AnyPending>, Item);

impl PendingHandle {
    pub(crate) fn new<T: Element>(open: Pending<T>, out: Output<T>, item: Item) -> PendingHandle {
        PendingHandle(Box::new((open, out)), item)
    }

    pub(crate) fn of_refusal(open: Pending<u32>) -> PendingHandle {
        PendingHandle::new(open, Output::NONE, Item::Plain(u32::TYPE))
    }

    fn wait(self, deadline: Option<Duration>) -> coscatter::Result<Box<ResultHandle>> {
        Ok(self.0.wait(deadline)?.of_items(self.1))
    }
}

/// Collective: merges every rank's `values` into the `cells` that they name, in a new result.
/// The round commits on all ranks or fails on all. `values` holds all components of each index in turn.
/// No other thread may change the arrays meanwhile: see coscatter_begin.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_scatter(
    world: Option<&WorldHandle>,
    layout: Option<&LayoutHandle>,
    op: OpCode,
    cells: Array,
    values: Array,
    options: Option<&Options>,
    result: Option<&mut MaybeUninit<Option<Box<ResultHandle>>>>,
) -> Code {
    let _call = coscatter::OneCall::enter();
    guard(|| {
        let result = cleared(result, "result");
        let world = &given(world, "world")?.0;
        let result = result.map_err(|why| world.refuse_within(&why, Options::deadline_of(options)))?;
        // SAFETY: the arrays outlive this call, which waits for the round.
        let pending = unsafe { begin(world, layout, op, (cells, values), options, Until::Decided) }?;
        *result = Some(pending.wait(None)?);
        Ok(())
    })
}

/// Collective: like coscatter_scatter, but returns at once, so that the caller can compute meanwhile.
/// The arrays must stay valid and unchanged until coscatter_wait returns. They are read in place, some items more
/// than once, and nothing can guard them: after a change each write still counts once, with the index and the value
/// that were read for it, or the round fails as bad input.
/// Bad arguments open a round too, which fails as bad input: every rank hears that from coscatter_wait.
/// If `pending` is NULL, this gives COSCATTER_USAGE, and the failure cancels this rank's next call.
/// One round fewer than the setting COSCATTER_KEEP may be open.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_begin(
    world: Option<&WorldHandle>,
    layout: Option<&LayoutHandle>,
    op: OpCode,
    cells: Array,
    values: Array,
    options: Option<&Options>,
    pending: Option<&mut MaybeUninit<Option<Box<PendingHandle>>>>,
) -> Code {
    // SAFETY: the caller keeps the arrays until it has waited.
    unsafe { open(world, layout, op, (cells, values), options, pending, Until::Begun) }
}

/// Collective: coscatter_begin for Fortran, whose compiler may free the arrays before the wait. The round has the writes
/// as they are at this call, or fails as bad input. For that it reads them all before it returns, and copies a small input.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_begin_checked(
    world: Option<&WorldHandle>,
    layout: Option<&LayoutHandle>,
    op: OpCode,
    cells: Array,
    values: Array,
    options: Option<&Options>,
    pending: Option<&mut MaybeUninit<Option<Box<PendingHandle>>>>,
) -> Code {
    // SAFETY: the arrays are valid during this call, which is all that a checked round needs.
    unsafe { open(world, layout, op, (cells, values), options, pending, Until::Checked) }
}

/// # Safety
/// As for [`begin`].
unsafe fn open(
    world: Option<&WorldHandle>,
    layout: Option<&LayoutHandle>,
    op: OpCode,
    arrays: (Array, Array),
    options: Option<&Options>,
    pending: Option<&mut MaybeUninit<Option<Box<PendingHandle>>>>,
    until: Until,
) -> Code {
    guard(|| {
        let pending = cleared(pending, "pending");
        let world = &given(world, "world")?.0;
        let pending = pending.inspect_err(|why| drop(begin_refusal(world, why, options)))?;
        // SAFETY: the caller's.
        *pending = Some(Box::new(unsafe { begin(world, layout, op, arrays, options, until) }?));
        Ok(())
    })
}

/// Waits at most `patience_s` seconds, and says whether coscatter_wait would now return at once.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_ready(
    pending: Option<&PendingHandle>,
    patience_s: f64,
    ready: Option<&mut MaybeUninit<bool>>,
) -> Code {
    guard(|| {
        given(ready, "ready")?.write(given(pending, "pending")?.0.ready_within(args::duration(patience_s)?));
        Ok(())
    })
}

/// Waits for an open round, releases it and sets `*pending` to NULL. The round's arrays are then the caller's
/// again, whatever the status. Only bad arguments, or a call from a callback, leave `*pending` open.
/// `deadline_s`, unless it is 0, replaces that of the round's options.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_wait(
    pending: Option<&mut Option<Box<PendingHandle>>>,
    deadline_s: f64,
    result: Option<&mut MaybeUninit<Option<Box<ResultHandle>>>>,
) -> Code {
    guard(|| {
        let (result, deadline) = (cleared(result, "result")?, args::deadline(deadline_s)?);
        coscatter::check_not_in_callback()?;
        *result = Some(given(given(pending, "pending")?.take(), "*pending")?.wait(deadline)?);
        Ok(())
    })
}

/// Collective: takes this rank's place in the next round, and fails it everywhere as bad input, saying `why`.
/// For a rank that cannot make its input. It never returns COSCATTER_OK.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_refuse(world: Option<&WorldHandle>, why: *const c_char) -> Code {
    // SAFETY: it is the caller's C string, used only during this call.
    let why = unsafe { args::text(why, "why") }.unwrap_or("it refused, and gave no reason");
    guard(|| Err(given(world, "world")?.0.refuse(why).into()))
}

/// For Fortran, which judges its own arrays: returns COSCATTER_USAGE, with `why` as this thread's last error.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_usage_error(why: *const c_char) -> Code {
    // SAFETY: it is the caller's C string, used only during this call.
    guard(|| Err(unsafe { args::text(why, "why") }?.to_owned().into()))
}

/// Collective: coscatter_refuse in the place of a coscatter_begin. The failure comes from coscatter_wait.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_begin_refusal(
    world: Option<&WorldHandle>,
    why: *const c_char,
    options: Option<&Options>,
    pending: Option<&mut MaybeUninit<Option<Box<PendingHandle>>>>,
) -> Code {
    // SAFETY: it is the caller's C string, used only during this call.
    let why = unsafe { args::text(why, "why") }.unwrap_or("it refused, and gave no reason");
    guard(|| {
        let pending = cleared(pending, "pending");
        let open = begin_refusal(&given(world, "world")?.0, why, options)?;
        *pending? = Some(Box::new(open));
        Ok(())
    })
}

fn begin_refusal(world: &World, why: &str, options: Option<&Options>) -> coscatter::Result<PendingHandle> {
    world
        .begin_refusal(coscatter::Stay::Open, why, Options::deadline_of(options))
        .map(PendingHandle::of_refusal)
}

trait AnyPending: Send {
    fn ready_within(&self, patience: Duration) -> bool;
    fn wait(self: Box<Self>, deadline: Option<Duration>) -> coscatter::Result<Box<ResultHandle>>;
}

impl<T: Element> AnyPending for (Pending<T>, Output<T>) {
    fn ready_within(&self, patience: Duration) -> bool {
        self.0.ready_within(patience)
    }

    fn wait(self: Box<Self>, deadline: Option<Duration>) -> coscatter::Result<Box<ResultHandle>> {
        let (pending, out) = *self;
        let result = match deadline {
            Some(deadline) => pending.wait_for(deadline),
            None => pending.wait(),
        };
        out.take(result?).map(ResultHandle::new)
    }
}

impl<T: Element> AnyPending for Scattered<T> {
    fn ready_within(&self, _: Duration) -> bool {
        true
    }

    fn wait(self: Box<Self>, _: Option<Duration>) -> coscatter::Result<Box<ResultHandle>> {
        Ok(ResultHandle::new(*self))
    }
}

/// How long a call blocks. One that waits at once spares the engine's thread a waking.
#[derive(Clone, Copy)]
enum Until {
    Begun,
    /// Begun, with a copy or a checksum of the input.
    Checked,
    Decided,
}

/// A complaint about the arguments, or else what the library said.
type Begun = Checked<coscatter::Result<Box<dyn AnyPending>>>;

/// Begins a round. Bad arguments fail it everywhere, so that no rank is left waiting for this one.
///
/// # Safety
/// The fill is valid now, and the arrays until the round has been waited for.
unsafe fn begin(
    world: &World,
    layout: Option<&LayoutHandle>,
    op: OpCode,
    (cells, values): (Array, Array),
    options: Option<&Options>,
    until: Until,
) -> coscatter::Result<PendingHandle> {
    let checked = || {
        let (layout, options) = (&given(layout, "layout")?.0, options.copied().unwrap_or_default());
        let (op, (item, values)) = (op_of(op)?, values.flat()?);
        item.check(op)?;
        let call = Call { world, layout: &item.flat_layout(layout), op, cells, values, item, options, until };
        Ok(with_element!(item.ty(), begin_with_values(&call))?.map(|open| PendingHandle(open, item)))
    };
    checked().unwrap_or_else(|why: String| match until {
        Until::Begun | Until::Checked => begin_refusal(world, &why, options),
        Until::Decided => Err(world.refuse_within(&why, Options::deadline_of(options))),
    })
}

/// Arguments whose pointers are as valid as [`begin`] demands. Only it makes one.
struct Call<'a> {
    world: &'a World,
    layout: &'a Layout,
    op: Op,
    cells: Array,
    /// It is flat, and so is the layout.
    values: Array,
    item: Item,
    options: Options,
    until: Until,
}

fn begin_with_values<T: Element>(call: &Call) -> Begun {
    with_index!(call.cells.r#type, begin_typed::<_, T>(call))
}

fn begin_typed<I: Index, T: Element>(call: &Call) -> Begun {
    let cells = Lent(args::items(call.cells.data.cast::<I>(), call.cells.count, "cells")?);
    let values = Lent(args::items(call.values.data.cast::<T>(), call.values.count, "values")?);
    if !matches!(call.until, Until::Decided) {
        coscatter::Guarded::check_open_input("cells", cells.0)?;
        coscatter::Guarded::check_open_input("values", values.0)?;
    }
    // SAFETY: a call's fill is one item of its values' type.
    let options = unsafe { call.options.typed(call.item) }?;
    let Call { world, layout, op, .. } = *call;
    // SAFETY: a call's output has its values' type, and lasts as long as its input.
    let out = unsafe { Output::of(&call.options, call.item, layout, world.rank()) }?;
    Ok(match call.until {
        Until::Begun => world.begin(layout, op, cells, values, options).map(|it| Box::new((it, out)) as _),
        Until::Checked => {
            world.begin_checked((layout, op), cells, values, options).map(|it| Box::new((it, out)) as _)
        }
        Until::Decided => world
            .scatter_with(layout, op, cells.as_ref(), values.as_ref(), options)
            .and_then(|it| out.take(it))
            .map(|it| Box::new(it) as _),
    })
}

/// An array of a [`Call`]. The library drops it before `wait` returns, even in doubt.
pub(crate) struct Lent<T>(pub NonNull<[T]>);

// SAFETY: it is only read, like a shared slice.
unsafe impl<T: Sync> Send for Lent<T> {}

impl<T> AsRef<[T]> for Lent<T> {
    fn as_ref(&self) -> &[T] {
        // SAFETY: `args::items` checked its shape, and the caller leaves it alone until `wait` returns.
        unsafe { self.0.as_ref() }
    }
}
