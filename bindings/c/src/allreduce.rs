//! A reduction whose result every rank gets.

use crate::args::{self, Checked, given};
use crate::array::Array;
use crate::codes::{OpCode, op_of};
use crate::error::{Code, guard};
use crate::lent_blocks::writeable;
use crate::options::Options;
use crate::world::WorldHandle;
use coscatter::{Element, Item, Op, World, with_element};
use std::ffi::c_void;

/// Collective: merges the `values` of all ranks, item by item, and puts the result in every rank's `out`, which may be the
/// same array. That is written only if it returns COSCATTER_OK. A float sum is exact. Of `options` it takes the tag and the deadline.
/// It stores nothing. A few values take one round, and many take two, but in a step none of their own. The round that is in doubt has the outcome of the whole call.
/// If that has committed, the other ranks have gone on, and this one has no values: do not call again alone.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_allreduce(
    world: Option<&WorldHandle>,
    op: OpCode,
    values: Array,
    out: *mut c_void,
    options: Option<&Options>,
) -> Code {
    // SAFETY: the caller's, and there are no extents to read.
    unsafe { coscatter_allreduce_shaped(world, op, values, std::ptr::null(), 0, out, options) }
}

/// Collective: coscatter_allreduce of an array whose `shape` has so many `dimensions`, the slowest first.
/// Ranks that differ in it are a mismatch.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_allreduce_shaped(
    world: Option<&WorldHandle>,
    op: OpCode,
    values: Array,
    shape: *const usize,
    dimensions: usize,
    out: *mut c_void,
    options: Option<&Options>,
) -> Code {
    guard(|| {
        let world = &given(world, "world")?.0;
        let checked = || {
            let (op, (item, values), options) =
                (op_of(op)?, values.flat()?, options.copied().unwrap_or_default());
            item.check(op)?;
            // SAFETY: the caller has so many extents.
            let shape = unsafe { args::items(shape, dimensions, "shape")?.as_ref() };
            // SAFETY: the arrays are valid during this call, and have the type that `values` names.
            unsafe { with_element!(item.ty(), reduce((world, op, shape), (item, values), out, options)) }
        };
        Ok(checked().unwrap_or_else(|why| Err(world.refuse_within(&why, Options::deadline_of(options))))?)
    })
}

/// # Safety
/// `values` and `out` hold equally many `T`s.
unsafe fn reduce<T: Element>(
    (world, op, shape): (&World, Op, &[usize]),
    (item, values): (Item, Array),
    out: *mut c_void,
    options: Options,
) -> Checked<coscatter::Result<()>> {
    let out = args::items(out.cast::<T>(), values.count, "out")?;
    let mut out = writeable(out).map_err(|why| why.replace("`values`", "`out`"))?;
    let (values, options) =
        (args::items(values.data.cast::<T>(), values.count, "values")?, options.without_fill()?);
    // SAFETY: the caller vouches for both arrays, and the first is no longer in use when the second is.
    Ok(unsafe {
        world
            .allreduce_shaped(op, (values.as_ref(), shape), options.of_items(item))
            .map(|all| out.as_mut().copy_from_slice(&all))
    })
}
