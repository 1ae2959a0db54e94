//! Which rank owns which cells.

use crate::args::{self, cleared, given};
use crate::error::{Code, free, guard};
use crate::world::WorldHandle;
use coscatter::Layout;
use std::mem::MaybeUninit;

/// How a distributed array is cut into blocks, one for each rank, in rank order.
pub struct LayoutHandle(pub(crate) Layout);

/// Makes blocks of ceil(cells / ranks) cells; the last may be shorter or empty.
/// A cell holds `components` values under its one index, usually 1. Not collective.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_layout_blocks(
    world: Option<&WorldHandle>,
    cells: u64,
    components: u32,
    layout: Option<&mut MaybeUninit<Option<Box<LayoutHandle>>>>,
) -> Code {
    guard(|| {
        let layout = cleared(layout, "layout")?;
        let blocks = Layout::try_blocks(cells, given(world, "world")?.0.size())?;
        *layout = Some(Box::new(LayoutHandle(blocks.with_components(components))));
        Ok(())
    })
}

/// Makes blocks from `ranks + 1` bounds, which start at 0 and never fall: rank r owns the cells from
/// bounds[r] to just before bounds[r + 1]. PETSc's VecGetOwnershipRanges has this form. Not collective.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_layout_ranges(
    bounds: *const u64,
    ranks: i32,
    components: u32,
    layout: Option<&mut MaybeUninit<Option<Box<LayoutHandle>>>>,
) -> Code {
    guard(|| {
        let layout = cleared(layout, "layout")?;
        let ranks = usize::try_from(ranks).map_err(|_| format!("{ranks} is not a number of ranks"))?;
        // SAFETY: the caller has this many bounds, which are read only during this call.
        let bounds = unsafe { args::items(bounds, ranks + 1, "bounds")?.as_ref() };
        let ranges = Layout::try_ranges(bounds.windows(2).map(|pair| pair[0]..pair[1]))?;
        let ranges = ranges.map_err(|error| error.to_string())?;
        *layout = Some(Box::new(LayoutHandle(ranges.with_components(components))));
        Ok(())
    })
}

/// Gives the first cell of a rank's block, and the cell after its last.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_layout_block(
    layout: Option<&LayoutHandle>,
    rank: i32,
    start: Option<&mut MaybeUninit<u64>>,
    end: Option<&mut MaybeUninit<u64>>,
) -> Code {
    guard(|| {
        let layout = &given(layout, "layout")?.0;
        let block = layout.block(args::rank(rank, layout.ranks())?);
        given(start, "start")?.write(block.start);
        given(end, "end")?.write(block.end);
        Ok(())
    })
}

/// Gives the rank that owns a cell, or -1 if there is no such cell.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_layout_owner(
    layout: Option<&LayoutHandle>,
    cell: u64,
    rank: Option<&mut MaybeUninit<i32>>,
) -> Code {
    guard(|| {
        let owner = given(layout, "layout")?.0.owner(cell);
        given(rank, "rank")?.write(owner.map_or(-1, |owner| owner as i32));
        Ok(())
    })
}

/// Gives the most memory that this rank uses, whatever the skew, if no round has larger blocks than these.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_memory_bound(
    world: Option<&WorldHandle>,
    layout: Option<&LayoutHandle>,
    bytes: Option<&mut MaybeUninit<u64>>,
) -> Code {
    guard(|| {
        let bound = given(world, "world")?.0.memory_bound_bytes(&given(layout, "layout")?.0);
        given(bytes, "bytes")?.write(bound);
        Ok(())
    })
}

/// Releases a layout. Rounds and results that use it are not affected.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_layout_free(layout: Option<Box<LayoutHandle>>) {
    free(layout);
}
