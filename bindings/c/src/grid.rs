//! Grids: layouts whose blocks are boxes.

use crate::args::{self, Checked, cleared, given};
use crate::error::{Code, guard};
use crate::layout::LayoutHandle;
use crate::result::ResultHandle;
use crate::world::WorldHandle;
use coscatter::{BoxList, GridError, Layout, Order};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::ptr::{from_ref, null};

/// How the cells of a box follow each other in memory: COSCATTER_ORDER_C or _FORTRAN.
pub type OrderCode = i32;
/// The last index varies fastest.
pub const COSCATTER_ORDER_C: OrderCode = 501;
/// The first index varies fastest, as in PETSc's DMDA.
pub const COSCATTER_ORDER_FORTRAN: OrderCode = 502;

/// What all ranks say alike about a grid. With its layout, every call takes `dimensions` indices for each cell, next
/// to each other. Here and in boxes, the entries beyond the grid's dimensions are not read.
#[repr(C)]
pub struct Grid {
    /// 1, 2 or 3.
    pub dimensions: i32,
    /// The number of cells along each axis.
    pub shape: [i64; 3],
    /// How a block holds its box. A cell's components are innermost in either order.
    pub order: OrderCode,
    /// The number of values in a cell. 0 means 1.
    pub components: u32,
    /// Whether indices wrap around along each axis, by any number of periods.
    pub periodic: [bool; 3],
}

/// The cells from `start` to just before `end` along each axis, counted from 0. It may be empty.
#[repr(C)]
pub struct GridBox {
    /// The first cell.
    pub start: [i64; 3],
    /// The cell after the last.
    pub end: [i64; 3],
}

/// A rank's box, and how its block holds that: see coscatter_position. A linear layout has one dimension.
#[repr(C)]
pub struct View {
    /// The number of indices that name a cell.
    pub dimensions: i32,
    /// The layout's order.
    pub order: OrderCode,
    /// The first cell along each axis. Beyond the dimensions it is 0.
    pub start: [i64; 3],
    /// The cell after the last. Beyond the dimensions it is 1, so three loops suit any grid.
    pub end: [i64; 3],
    /// How many values apart two neighbours are along each axis.
    pub strides: [i64; 3],
}

impl Grid {
    fn checked(&self) -> Checked<(Vec<u64>, Order)> {
        let shape = usize::try_from(self.dimensions).ok().and_then(|dimensions| self.shape.get(..dimensions));
        let shape = shape.ok_or_else(|| format!("a grid has 1 to 3 dimensions, not {}", self.dimensions))?;
        let order = match self.order {
            COSCATTER_ORDER_C => Order::C,
            COSCATTER_ORDER_FORTRAN => Order::Fortran,
            other => return Err(format!("{other} is not an order such as COSCATTER_ORDER_C")),
        };
        Ok((unsigned(shape, "the grid's shape")?, order))
    }

    fn finish(&self, layout: Layout) -> Option<Box<LayoutHandle>> {
        Some(Box::new(LayoutHandle(layout.periodic(self.periodic).with_components(self.components.max(1)))))
    }
}

impl GridBox {
    fn all(boxes: &[GridBox], rank: usize, dimensions: usize) -> Checked<BoxList> {
        boxes.iter().map(|its| its.ranges(rank, dimensions)).collect()
    }

    fn ranges(&self, rank: usize, dimensions: usize) -> Checked<Vec<Range<u64>>> {
        let corner =
            |corner: &[i64]| unsigned(&corner[..dimensions], &format!("a corner of the box of rank {rank}"));
        Ok(corner(&self.start)?.into_iter().zip(corner(&self.end)?).map(|(start, end)| start..end).collect())
    }
}

fn unsigned<N: TryFrom<I>, I: Copy + std::fmt::Debug>(numbers: &[I], name: &str) -> Checked<Vec<N>> {
    let all = numbers.iter().map(|&number| number.try_into().ok()).collect::<Option<_>>();
    all.ok_or_else(|| format!("{name} is {numbers:?}, but cannot be negative"))
}

impl View {
    pub(crate) fn new(layout: &Layout, rank: usize, first_index: u64) -> View {
        let order = if layout.order() == Order::C { COSCATTER_ORDER_C } else { COSCATTER_ORDER_FORTRAN };
        let dimensions = layout.dimensions() as i32;
        let mut view = View { dimensions, order, start: [0; 3], end: [1; 3], strides: [0; 3] };
        for (axis, (range, stride)) in layout.box_of(rank).into_iter().zip(layout.strides(rank)).enumerate() {
            view.start[axis] = range.start.wrapping_add(first_index) as i64;
            (view.end[axis], view.strides[axis]) =
                (range.end.wrapping_add(first_index) as i64, stride as i64);
        }
        view
    }

    fn of(result: &ResultHandle) -> View {
        let (block, (layout, rank)) = (result.block(), result.place());
        View::new(&layout.clone().with_components(block.components), rank, block.first_index)
    }
}

/// Collective: makes the layout of a grid in which this rank owns the box `mine`. Any boxes will do that have each
/// cell once. If they overlap, leave a gap or stick out, it fails on all ranks as bad input, and names those at fault.
/// A rank that is restarted alone cannot call it, since the others don't: use one of the next two.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_layout_grid(
    world: Option<&WorldHandle>,
    grid: Option<&Grid>,
    mine: Option<&GridBox>,
    layout: Option<&mut MaybeUninit<Option<Box<LayoutHandle>>>>,
) -> Code {
    // SAFETY: it is null, or one box.
    unsafe { coscatter_layout_grid_boxes(world, grid, mine.map_or(null(), from_ref), 1, false, layout) }
}

/// Collective: like coscatter_layout_grid, with `count` boxes, or none. A block holds them one after another, and a
/// coscatter_view is that of the first. With `gaps`, a cell may be in no box, and then counts as beyond the array.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_layout_grid_boxes(
    world: Option<&WorldHandle>,
    grid: Option<&Grid>,
    mine: *const GridBox,
    count: usize,
    gaps: bool,
    layout: Option<&mut MaybeUninit<Option<Box<LayoutHandle>>>>,
) -> Code {
    guard(|| {
        let layout = cleared(layout, "layout");
        let world = &given(world, "world")?.0;
        let checked = || {
            // SAFETY: the caller has this many boxes, which are read only during this call.
            let (grid, mine) = (given(grid, "grid")?, unsafe { args::items(mine, count, "mine")?.as_ref() });
            let (shape, order) = grid.checked()?;
            Checked::Ok((layout?, grid, GridBox::all(mine, world.rank(), shape.len())?, shape, order))
        };
        let (layout, grid, mine, shape, order) = checked().map_err(|why| world.refuse(&why))?;
        let (periodic, components) = (&grid.periodic[..shape.len()], grid.components.max(1));
        *layout =
            grid.finish(world.grid_with_components((&shape, &mine, gaps), order, periodic, components)?);
        Ok(())
    })
}

/// Makes the layout of a grid from the boxes of all ranks. Not collective.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_layout_boxes(
    grid: Option<&Grid>,
    boxes: *const GridBox,
    ranks: i32,
    layout: Option<&mut MaybeUninit<Option<Box<LayoutHandle>>>>,
) -> Code {
    // SAFETY: the caller has a box for each rank.
    unsafe { coscatter_layout_counted_boxes(grid, boxes, null(), ranks, false, layout) }
}

/// Like coscatter_layout_boxes, but rank r owns the next counts[r] boxes: see coscatter_layout_grid_boxes.
/// If `counts` is NULL, each has one.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_layout_counted_boxes(
    grid: Option<&Grid>,
    boxes: *const GridBox,
    counts: *const i32,
    ranks: i32,
    gaps: bool,
    layout: Option<&mut MaybeUninit<Option<Box<LayoutHandle>>>>,
) -> Code {
    guard(|| {
        let (layout, grid) = (cleared(layout, "layout")?, given(grid, "grid")?);
        let sound = usize::try_from(ranks).ok().filter(|&ranks| ranks <= Layout::MAX_RANKS);
        let ranks = sound.ok_or_else(|| format!("{ranks} is not a number of ranks"))?;
        let (shape, order) = grid.checked()?;
        // SAFETY: the caller has this many counts, which are read only during this call.
        let counts =
            unsafe { args::items(counts, if counts.is_null() { 0 } else { ranks }, "counts")?.as_ref() };
        if let Some(count) = counts.iter().find(|&&count| count < 0) {
            return Err(format!("`counts` has {count}, but cannot be negative").into());
        }
        let counts = (0..ranks).map(|rank| counts.get(rank).map_or(1, |&count| count as usize));
        // SAFETY: the same for the boxes.
        let boxes = unsafe { args::items(boxes, counts.clone().sum(), "boxes")?.as_ref() };
        let dimensions = shape.len();
        let by_rank = counts.scan(boxes, |rest, count| rest.split_off(..count)).enumerate();
        let by_rank = by_rank.map(|(rank, all)| all.iter().map(move |its| its.ranges(rank, dimensions)));
        by_rank.clone().flatten().try_for_each(|its| its.map(drop))?;
        let made = Layout::from_boxes(shape, by_rank.map(Iterator::flatten), order, gaps);
        *layout = grid.finish(GridError::split(made)?.map_err(|error| error.to_string())?);
        Ok(())
    })
}

/// Makes the layout of a grid that is cut evenly into parts[d] parts along each axis d. The first parts take what is
/// left over, and the ranks follow each other in the grid's order: as in a DMDA in Fortran order, and as in
/// MPI_Cart_create in C order. Not collective.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_layout_even_grid(
    grid: Option<&Grid>,
    parts: *const i32,
    layout: Option<&mut MaybeUninit<Option<Box<LayoutHandle>>>>,
) -> Code {
    guard(|| {
        let (layout, grid) = (cleared(layout, "layout")?, given(grid, "grid")?);
        let (shape, order) = grid.checked()?;
        // SAFETY: the caller has a number for each dimension.
        let parts: Vec<usize> =
            unsigned(unsafe { args::items(parts, shape.len(), "parts")?.as_ref() }, "`parts`")?;
        let made = Layout::even_grid(shape, parts, order);
        *layout = grid.finish(GridError::split(made)?.map_err(|error| error.to_string())?);
        Ok(())
    })
}

/// Gives a rank's box, counted from 0.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_layout_view(
    layout: Option<&LayoutHandle>,
    rank: i32,
    view: Option<&mut MaybeUninit<View>>,
) -> Code {
    guard(|| {
        let layout = &given(layout, "layout")?.0;
        given(view, "view")?.write(View::new(layout, args::rank(rank, layout.ranks())?, 0));
        Ok(())
    })
}

/// Gives the box that coscatter_local holds, counted as in the scatter.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_local_view(
    result: Option<&ResultHandle>,
    view: Option<&mut MaybeUninit<View>>,
) -> Code {
    guard(|| {
        given(view, "view")?.write(View::of(given(result, "result")?));
        Ok(())
    })
}

/// For Fortran, which judges shapes: the view of `result`, or if that is NULL of `rank` in `layout`.
/// A block of several boxes is a table of components by cells.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_block_shape(
    layout: Option<&LayoutHandle>,
    rank: i32,
    result: Option<&ResultHandle>,
    view: Option<&mut MaybeUninit<View>>,
) -> Code {
    guard(|| {
        let ((layout, rank), components) = match result {
            Some(result) => (result.place(), result.block().components),
            None => {
                let layout = &given(layout, "layout")?.0;
                ((layout, args::rank(rank, layout.ranks())?), layout.components())
            }
        };
        let (mut shape, cells) = (View::new(layout, rank, 0), layout.block(rank));
        if layout.boxes_of(rank).len() > 1 {
            let end = [components.into(), (cells.end - cells.start).cast_signed(), 1];
            shape = View { dimensions: 2, order: COSCATTER_ORDER_FORTRAN, start: [0; 3], end, ..shape };
        }
        given(view, "view")?.write(View { strides: [0; 3], ..shape });
        Ok(())
    })
}

/// Gives the bounds of coscatter_local as a Fortran array of `dimensions` dimensions, the fastest first: the components,
/// which may be left out if there is one, and then the box. `lower` and `upper` have room for so many, and are inclusive.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_local_bounds(
    result: Option<&ResultHandle>,
    dimensions: usize,
    lower: *mut i64,
    upper: *mut i64,
) -> Code {
    guard(|| {
        let result = given(result, "result")?;
        if result.place().0.boxes_of(result.place().1).len() > 1 {
            return Err("the block holds several boxes, so take it as one row".to_owned().into());
        }
        let (view, components) = (View::of(result), result.block().components);
        let mut bounds = Vec::from_iter(
            (0..view.dimensions as usize).map(|axis| [view.start[axis], view.end[axis].wrapping_sub(1)]),
        );
        if view.order == COSCATTER_ORDER_C {
            bounds.reverse();
        }
        if components > 1 || dimensions > bounds.len() {
            bounds.insert(0, [1, components.into()]);
        }
        if bounds.len() != dimensions {
            return Err(format!("the block has the bounds {bounds:?}, which are not {dimensions}").into());
        }
        for (side, out) in [(lower, "lower"), (upper, "upper")].into_iter().enumerate() {
            // SAFETY: the caller has room for so many.
            let out = unsafe { args::items(out.0.cast::<MaybeUninit<i64>>(), dimensions, out.1)?.as_mut() };
            out.iter_mut().zip(&bounds).for_each(|(out, pair)| _ = out.write(pair[side]));
        }
        Ok(())
    })
}
