//! Gathers. The caller's arrays are lent to the library, never copied.

use crate::args::{self, Checked, given};
use crate::array::{Array, overlap};
use crate::codes::with_index;
use crate::error::{Code, guard};
use crate::layout::LayoutHandle;
use crate::lent_blocks::writeable;
use crate::options::Options;
use crate::world::WorldHandle;
use coscatter::{Element, Index, Item, Layout, World, with_element};
use std::ffi::c_void;

/// Collective: fills `values` with the `cells` that this rank names, from the array of which each rank gives its
/// `block`. `values` has room for exactly `count` items of the block's type: all components of each index in turn.
/// It must not overlap the other arrays, and after an error it may hold anything; but it is whole if a round in doubt
/// turns out to have committed. The `fill` and `out` of `options` are ignored.
/// The round commits on all ranks or fails on all, and stores nothing. No other thread may use `values` meanwhile,
/// or change the other arrays.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_gather(
    world: Option<&WorldHandle>,
    layout: Option<&LayoutHandle>,
    block: Array,
    cells: Array,
    values: *mut c_void,
    count: usize,
    options: Option<&Options>,
) -> Code {
    guard(|| {
        let world = &given(world, "world")?.0;
        let checked = || {
            let (layout, options) = (&given(layout, "layout")?.0, options.copied().unwrap_or_default());
            let (item, block) = block.flat()?;
            let (layout, count) = (&item.flat_layout(layout), count.saturating_mul(item.parts()));
            let call = Call { world, layout, item, block, cells, values, count, options };
            with_element!(item.ty(), gather_with_values(&call))
        };
        // Bad arguments fail the round everywhere, so that no rank is left waiting for this one.
        Ok(checked()
            .unwrap_or_else(|why: String| Err(world.refuse_within(&why, Options::deadline_of(options))))?)
    })
}

/// The arguments of a running [`coscatter_gather`]. Only it makes one. Counts and components are of plain numbers.
struct Call<'a> {
    world: &'a World,
    layout: &'a Layout,
    item: Item,
    block: Array,
    cells: Array,
    values: *mut c_void,
    count: usize,
    options: Options,
}

/// A complaint about the arguments, or else what the library said.
type Gathered = Checked<coscatter::Result<()>>;

fn gather_with_values<T: Element>(call: &Call) -> Gathered {
    with_index!(call.cells.r#type, gather_typed::<_, T>(call))
}

fn gather_typed<I: Index, T: Element>(call: &Call) -> Gathered {
    let block = args::items(call.block.data.cast::<T>(), call.block.count, "block")?;
    let cells = args::items(call.cells.data.cast::<I>(), call.cells.count, "cells")?;
    let mut values = writeable(args::items(call.values.cast::<T>(), call.count, "values")?)?;
    if overlap(values, block) || overlap(values, cells) {
        return Err("`values` overlaps `block` or `cells`".to_owned());
    }
    let options = call.options.without_fill()?.of_items(call.item);
    // SAFETY: their shapes are checked, the one that is written overlaps no other, and they outlive the call.
    let (block, cells, values) = unsafe { (block.as_ref(), cells.as_ref(), values.as_mut()) };
    Ok(call.world.gather_into(call.layout, block, cells, values, options).map(drop))
}
