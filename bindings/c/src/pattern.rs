//! Indices that stay the same from round to round.

use crate::args::{self, Checked, cleared, given};
use crate::array::{Array, overlap};
use crate::codes::{OpCode, op_of, with_index};
use crate::error::{Code, free, guard};
use crate::layout::LayoutHandle;
use crate::lent_blocks::writeable;
use crate::options::Options;
use crate::output::Output;
use crate::result::ResultHandle;
use crate::scatter::{Lent, PendingHandle};
use crate::world::WorldHandle;
use coscatter::{Element, Index, Item, Layout, Op, Pattern, Stay, World, with_element};
use std::ffi::{c_char, c_void};
use std::mem::MaybeUninit;

/// One rank's indices, prepared for any number of rounds of any operation and type.
pub struct PatternHandle(pub(crate) Pattern);

/// Prepares `cells`, which count from `first_index` and are not needed afterwards. Not collective.
/// An index outside the layout fails, on all ranks, every round that uses the pattern.
/// The pattern is the caller's memory, outside the budget. A restarted rank makes it again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_pattern_new(
    world: Option<&WorldHandle>,
    layout: Option<&LayoutHandle>,
    cells: Array,
    first_index: u64,
    pattern: Option<&mut MaybeUninit<Option<Box<PatternHandle>>>>,
) -> Code {
    // SAFETY: the array is valid during this call.
    unsafe { make((world, layout), cells, (first_index, false), pattern) }
}

/// Like coscatter_pattern_new, but it leaves out any index beyond the array, as `skip_outside` does.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_pattern_new_skipping(
    world: Option<&WorldHandle>,
    layout: Option<&LayoutHandle>,
    cells: Array,
    first_index: u64,
    pattern: Option<&mut MaybeUninit<Option<Box<PatternHandle>>>>,
) -> Code {
    // SAFETY: the array is valid during this call.
    unsafe { make((world, layout), cells, (first_index, true), pattern) }
}

/// Collective: like coscatter_scatter, with the pattern's layout, indices and first index, and the same bits.
/// Other ranks may use another pattern, or none. That costs only time.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_pattern_scatter(
    pattern: Option<&PatternHandle>,
    op: OpCode,
    values: Array,
    options: Option<&Options>,
    result: Option<&mut MaybeUninit<Option<Box<ResultHandle>>>>,
) -> Code {
    guard(|| {
        let result = cleared(result, "result");
        let pattern = &given(pattern, "pattern")?.0;
        let result = result.map_err(|why| pattern.refuse_within(&why, Options::deadline_of(options)))?;
        let checked = || {
            let (op, (item, values), options) =
                (op_of(op)?, values.flat()?, options.copied().unwrap_or_default());
            item.check(op)?;
            // SAFETY: the array and the fill outlive this call, which waits for the round.
            unsafe { with_element!(item.ty(), scatter(pattern, op, (item, values), options)) }
        };
        *result = Some(
            checked()
                .unwrap_or_else(|why| Err(pattern.refuse_within(&why, Options::deadline_of(options))))?,
        );
        Ok(())
    })
}

/// Collective: like coscatter_begin, with the pattern's layout, indices and first index.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_pattern_begin(
    pattern: Option<&PatternHandle>,
    op: OpCode,
    values: Array,
    options: Option<&Options>,
    pending: Option<&mut MaybeUninit<Option<Box<PendingHandle>>>>,
) -> Code {
    // SAFETY: the caller keeps the arrays until it has waited.
    unsafe { open(pattern, Ok((op, values, false)), options, pending) }
}

/// Collective: coscatter_pattern_begin for Fortran, whose compiler may free the values before the wait. It copies them.
/// If there is a `complaint`, the round fails as bad input, saying that.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_pattern_begin_copy(
    pattern: Option<&PatternHandle>,
    op: OpCode,
    values: Array,
    options: Option<&Options>,
    complaint: *const c_char,
    pending: Option<&mut MaybeUninit<Option<Box<PendingHandle>>>>,
) -> Code {
    // SAFETY: the text and the values are used only during this call.
    unsafe {
        let complaint = args::text(complaint, "complaint").ok().filter(|why| !why.is_empty());
        open(pattern, complaint.map_or(Ok((op, values, true)), |why| Err(why.into())), options, pending)
    }
}

/// Collective: like coscatter_gather, with the pattern's layout, indices and first index.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_pattern_gather(
    pattern: Option<&PatternHandle>,
    block: Array,
    values: *mut c_void,
    count: usize,
    options: Option<&Options>,
) -> Code {
    guard(|| {
        let pattern = &given(pattern, "pattern")?.0;
        let checked = || {
            let (item, block) = block.flat()?;
            let options = options.copied().unwrap_or_default();
            let out = (values, count.saturating_mul(item.parts()));
            // SAFETY: the arrays outlive this call, which waits for the round.
            unsafe { with_element!(item.ty(), gather(pattern, (item, block), out, options)) }
        };
        Ok(checked().unwrap_or_else(|why| Err(pattern.refuse_within(&why, Options::deadline_of(options))))?)
    })
}

/// Collective: coscatter_refuse, for a caller that has only the pattern at hand.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_pattern_refuse(
    pattern: Option<&PatternHandle>,
    why: *const c_char,
) -> Code {
    // SAFETY: it is the caller's C string, used only during this call.
    let why = unsafe { args::text(why, "why") }.unwrap_or("it refused, and gave no reason");
    guard(|| Err(given(pattern, "pattern")?.0.refuse(why).into()))
}

/// Collective: coscatter_refuse with the deadline of `options`, for a `world`, or else for that of a `pattern`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_refuse_with(
    world: Option<&WorldHandle>,
    pattern: Option<&PatternHandle>,
    why: *const c_char,
    options: Option<&Options>,
) -> Code {
    // SAFETY: it is the caller's C string, used only during this call.
    let why = unsafe { args::text(why, "why") }.unwrap_or("it refused, and gave no reason");
    guard(|| match (pattern.filter(|_| world.is_none()), Options::deadline_of(options)) {
        (Some(pattern), deadline) => Err(pattern.0.refuse_within(why, deadline).into()),
        (None, deadline) => Err(given(world, "world")?.0.refuse_within(why, deadline).into()),
    })
}

/// Gives the memory that a pattern holds between rounds. Rust's `Pattern::bytes` says how much that can be.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_pattern_bytes(
    pattern: Option<&PatternHandle>,
    bytes: Option<&mut MaybeUninit<usize>>,
) -> Code {
    guard(|| {
        given(bytes, "bytes")?.write(given(pattern, "pattern")?.0.bytes());
        Ok(())
    })
}

/// Releases a pattern.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_pattern_free(pattern: Option<Box<PatternHandle>>) {
    free(pattern);
}

/// # Safety
/// `cells` is valid.
unsafe fn make(
    (world, layout): (Option<&WorldHandle>, Option<&LayoutHandle>),
    cells: Array,
    counting: (u64, bool),
    pattern: Option<&mut MaybeUninit<Option<Box<PatternHandle>>>>,
) -> Code {
    guard(|| {
        let pattern = cleared(pattern, "pattern")?;
        let place = (&given(world, "world")?.0, &given(layout, "layout")?.0, counting);
        // SAFETY: the array is valid during this call, and has the type that it names.
        let made = unsafe { with_index!(cells.r#type, prepare(place, cells)) };
        *pattern = Some(Box::new(PatternHandle(made??)));
        Ok(())
    })
}

/// # Safety
/// `cells` is valid, and holds `I`s.
unsafe fn prepare<I: Index>(
    (world, layout, (first_index, skips)): (&World, &Layout, (u64, bool)),
    cells: Array,
) -> Checked<coscatter::Result<Pattern>> {
    // SAFETY: the caller vouches for it.
    let cells = unsafe { args::items(cells.data.cast::<I>(), cells.count, "cells")?.as_ref() };
    let make = if skips { World::pattern_skipping } else { World::pattern_with };
    Ok(make(world, layout, cells, first_index))
}

/// # Safety
/// `values`, the fill and the output are valid, and hold `T`s.
unsafe fn scatter<T: Element>(
    pattern: &Pattern,
    op: Op,
    (item, values): (Item, Array),
    given: Options,
) -> Checked<coscatter::Result<Box<ResultHandle>>> {
    // SAFETY: the caller vouches for both.
    let (values, options) = unsafe {
        (args::items(values.data.cast::<T>(), values.count, "values")?.as_ref(), given.typed(item)?)
    };
    let pattern = item.flat_pattern(pattern);
    // SAFETY: the caller vouches for the output too.
    let out = unsafe { Output::of(&given, item, pattern.layout(), pattern.rank()) }?;
    Ok(pattern
        .scatter_with(op, values, options)
        .and_then(|it| out.take(it))
        .map(|it| ResultHandle::new(it).of_items(item)))
}

/// # Safety
/// `block` holds `T`s, and `values` has room for `count` of them.
unsafe fn gather<T: Element>(
    pattern: &Pattern,
    (item, block): (Item, Array),
    (values, count): (*mut c_void, usize),
    options: Options,
) -> Checked<coscatter::Result<()>> {
    let block = args::items(block.data.cast::<T>(), block.count, "block")?;
    let mut values = writeable(args::items(values.cast::<T>(), count, "values")?)?;
    if overlap(values, block) {
        return Err("`values` overlaps `block`".to_owned());
    }
    // SAFETY: the caller vouches for both arrays, which do not overlap.
    let (block, values) = unsafe { (block.as_ref(), values.as_mut()) };
    Ok(item
        .flat_pattern(pattern)
        .gather_into(block, values, options.without_fill()?.of_items(item))
        .map(drop))
}

/// # Safety
/// As for [`begin`], with the type that the array names.
unsafe fn open(
    pattern: Option<&PatternHandle>,
    call: Checked<(OpCode, Array, bool)>,
    options: Option<&Options>,
    pending: Option<&mut MaybeUninit<Option<Box<PendingHandle>>>>,
) -> Code {
    guard(|| {
        let pending = cleared(pending, "pending");
        let pattern = &given(pattern, "pattern")?.0;
        let checked = || {
            pending.as_ref()?;
            let (op, values, copies) = call?;
            let (op, (item, values), options) =
                (op_of(op)?, values.flat()?, options.copied().unwrap_or_default());
            item.check(op)?;
            // SAFETY: the caller's.
            unsafe { with_element!(item.ty(), begin(pattern, op, (item, values, copies), options)) }
        };
        let open = checked().unwrap_or_else(|why| {
            pattern
                .begin_refusal(Stay::Open, &why, Options::deadline_of(options))
                .map(PendingHandle::of_refusal)
        })?;
        *pending? = Some(Box::new(open));
        Ok(())
    })
}

/// # Safety
/// As for [`scatter`]. The output lasts until the round has been waited for, and so do the values unless it `copies` them.
unsafe fn begin<T: Element>(
    pattern: &Pattern,
    op: Op,
    (item, values, copies): (Item, Array, bool),
    given: Options,
) -> Checked<coscatter::Result<PendingHandle>> {
    let (values, pattern) =
        (Lent(args::items(values.data.cast::<T>(), values.count, "values")?), item.flat_pattern(pattern));
    if !copies {
        coscatter::Guarded::check_open_input("values", values.0)?;
    }
    // SAFETY: the caller vouches for the fill and the output.
    let (options, out) =
        unsafe { (given.typed(item)?, Output::of(&given, item, pattern.layout(), pattern.rank())?) };
    let open = if copies {
        pattern.begin_copied(op, values.as_ref(), options)
    } else {
        pattern.begin(op, values, options)
    };
    Ok(open.map(|open| PendingHandle::new(open, out, item)))
}
