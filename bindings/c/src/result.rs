//! A committed result, whose type is known only at run time.

use crate::args::{self, Checked, given};
use crate::array::{Array, overlap};
use crate::codes::{COSCATTER_I64, COSCATTER_U64, TypeCode, item_of, with_index};
use crate::error::{Code, Trouble, free, guard};
use crate::lent_blocks::writeable;
use crate::world::write_json;
use coscatter::{Element, Guarded, Index, Item, Layout, Role, Scattered, Stats};
use std::ffi::{c_char, c_void};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::ptr::NonNull;
use std::sync::OnceLock;

/// The result of a committed round.
pub struct ResultHandle(Box<dyn AnyResult>, Item, OnceLock<Guarded>);

/// The claim on its block must end before that memory can be used again.
impl Drop for ResultHandle {
    fn drop(&mut self) {
        self.2.take();
    }
}

/// This rank's part of a result.
#[repr(C)]
pub struct Block {
    /// The values, a cell's components next to each other. Read-only, and valid until the result is released.
    pub values: *const c_void,
    /// The number of values: (end - start) * components.
    pub count: usize,
    /// The first cell, counted from `first_index`. For the box of a grid, see coscatter_local_view.
    pub start: u64,
    /// The cell after the last.
    pub end: u64,
    /// The round that made it.
    pub round: u64,
    /// That round's tag.
    pub tag: u64,
    /// The number of values in a cell.
    pub components: u32,
    /// The index that means cell 0, as this rank gave it to that round. coscatter_read counts from it too.
    pub first_index: u64,
}

impl ResultHandle {
    pub(crate) fn new<T: Element>(result: Scattered<T>) -> Box<ResultHandle> {
        let item = Item::of(result.op(), T::TYPE);
        Box::new(ResultHandle(Box::new(result), item, OnceLock::new()))
    }

    /// The same numbers, as the parts of the caller's items.
    pub(crate) fn of_items(mut self: Box<Self>, item: Item) -> Box<ResultHandle> {
        self.1 = item;
        self
    }

    /// Without its values.
    pub(crate) fn block(&self) -> Block {
        let flat = self.0.block();
        Block { count: flat.count / self.1.parts(), components: self.1.components(flat.components), ..flat }
    }

    /// Its layout of plain numbers, and the rank whose block it holds.
    pub(crate) fn place(&self) -> (&Layout, usize) {
        self.0.place()
    }

    /// The numbers in so many items.
    fn flat_count(&self, items: usize) -> usize {
        items.saturating_mul(self.1.parts())
    }

    /// C would misread values of another type than it expects, so it must name that.
    fn holding(&self, expected: TypeCode) -> Checked<&dyn AnyResult> {
        match (self.1, item_of(expected)?) {
            (held, expected) if held == expected => Ok(&*self.0),
            (Item::Plain(held), Item::Plain(expected)) => {
                Err(format!("the result holds {held:?}, not {expected:?}"))
            }
            (held, expected) => Err(format!("the result holds {held:?}, not {expected:?}")),
        }
    }
}

/// Its counts are of plain numbers.
trait AnyResult: Send + Sync {
    /// Without its values.
    fn block(&self) -> Block;
    /// Its layout, and the rank whose block it holds.
    fn place(&self) -> (&Layout, usize);
    fn local(&self) -> Result<NonNull<[u8]>, Trouble>;
    fn touched_count(&self) -> usize;
    /// Fills `cells` and `values` from the front, and gives the number of cells.
    ///
    /// # Safety
    /// `values` has room for all components of as many cells as `cells` can name, of this result's type.
    unsafe fn touched(
        &self,
        cursor: &mut u64,
        cells: &mut [MaybeUninit<u64>],
        values: *mut c_void,
    ) -> Checked<usize>;
    /// # Safety
    /// `values` holds `count` values of this result's type, which nothing else uses meanwhile.
    unsafe fn merge_into(&self, values: *mut c_void, count: usize, ghosts: &[u64]) -> Result<(), Trouble>;
    /// # Safety
    /// As for `merge_into`.
    unsafe fn copy_into(&self, values: *mut c_void, count: usize) -> Result<(), Trouble>;
    fn stats(&self) -> &Stats;
    /// # Safety
    /// `cells` is valid, and `values` has room for `capacity` values of this result's type.
    unsafe fn read_into(&self, cells: Array, values: *mut c_void, capacity: usize) -> Result<(), Trouble>;
}

impl<T: Element> AnyResult for Scattered<T> {
    fn block(&self) -> Block {
        let Range { start, end } = self.local_cells();
        Block {
            values: std::ptr::null(),
            count: (end.wrapping_sub(start) as usize).saturating_mul(self.layout().components() as usize),
            start,
            end,
            round: self.round().0,
            tag: self.tag(),
            components: self.layout().components(),
            first_index: self.first_index(),
        }
    }

    fn place(&self) -> (&Layout, usize) {
        (self.layout(), self.rank())
    }

    fn local(&self) -> Result<NonNull<[u8]>, Trouble> {
        let values = self.try_local()?;
        Ok(NonNull::slice_from_raw_parts(NonNull::from(values).cast(), size_of_val(values)))
    }

    fn touched_count(&self) -> usize {
        Scattered::touched_count(self)
    }

    unsafe fn touched(
        &self,
        cursor: &mut u64,
        cells: &mut [MaybeUninit<u64>],
        values: *mut c_void,
    ) -> Checked<usize> {
        let (width, start) = (self.layout().components() as usize, self.local_cells().start);
        let dimensions = self.layout().dimensions();
        let room = (cells.len() / dimensions).saturating_mul(width);
        let mut values = writeable(args::items(values.cast::<MaybeUninit<T>>(), room, "values")?)?;
        // SAFETY: the caller has that much room.
        let values = unsafe { values.as_mut() };
        let (mut count, mut component) = (0, 0);
        for (place, (cell, value)) in values.iter_mut().zip(self.touched_from(*cursor)) {
            place.write(value);
            component += 1;
            if component == width {
                let indices = cells[count * dimensions..][..dimensions].iter_mut().zip(self.indices_of(cell));
                indices.for_each(|(place, index)| _ = place.write(index as u64));
                (count, component, *cursor) = (count + 1, 0, cell.wrapping_sub(start) + 1);
            }
        }
        Ok(count)
    }

    unsafe fn merge_into(&self, values: *mut c_void, count: usize, ghosts: &[u64]) -> Result<(), Trouble> {
        // SAFETY: the values are the caller's, and lent to this call alone.
        let values = unsafe { writeable(args::items(values.cast::<T>(), count, "values")?)?.as_mut() };
        Ok(self.merge_into_padded(values, ghosts)?)
    }

    unsafe fn copy_into(&self, values: *mut c_void, count: usize) -> Result<(), Trouble> {
        // SAFETY: the values are the caller's, and lent to this call alone.
        let values = unsafe { writeable(args::items(values.cast::<T>(), count, "values")?)?.as_mut() };
        Ok(Scattered::copy_into(self, values)?)
    }

    fn stats(&self) -> &Stats {
        Scattered::stats(self)
    }

    unsafe fn read_into(&self, cells: Array, values: *mut c_void, capacity: usize) -> Result<(), Trouble> {
        let room = writeable(args::items(values.cast::<T>(), capacity, "values")?)?;
        // SAFETY: the caller vouches for both arrays.
        Ok(unsafe { with_index!(cells.r#type, read::<_, T>(self, cells, room)) }??)
    }
}

/// # Safety
/// `cells` holds `I`s, and `room` may be written to.
unsafe fn read<I: Index, T: Element>(
    result: &Scattered<T>,
    cells: Array,
    room: NonNull<[T]>,
) -> Checked<coscatter::Result<()>> {
    let (cells, layout) = (args::items(cells.data.cast::<I>(), cells.count, "cells")?, result.layout());
    let count = cells.len() / layout.dimensions() * layout.components() as usize;
    if count > room.len() {
        return Err(format!("`values` has room for {}, but {count} are needed", room.len()));
    }
    let mut out = NonNull::slice_from_raw_parts(room.cast::<T>(), count);
    // SAFETY: there is room, which is only written. If it overlaps the cells, that is once they are no longer needed.
    Ok(unsafe {
        match overlap(out, cells) {
            true => result.read(cells.as_ref()).map(|read| out.as_mut().copy_from_slice(&read)),
            false => result.read_into(cells.as_ref(), out.as_mut()),
        }
    })
}

/// Gives this rank's block of a result as a dense array, without a copy. `type` must be the result's.
/// If few cells were touched, the first call makes that array, or returns COSCATTER_NO_MEMORY.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_local(
    result: Option<&ResultHandle>,
    r#type: TypeCode,
    block: Option<&mut MaybeUninit<Block>>,
) -> Code {
    guard(|| {
        let (block, result) = (given(block, "block")?, given(result, "result")?);
        let values = result.holding(r#type)?.local()?;
        drop(result.2.set(Guarded::new(Role::Result, values)));
        block.write(Block { values: values.as_ptr().cast(), ..result.block() });
        Ok(())
    })
}

/// Gives what coscatter_local does, but with NULL for the values. It never makes the dense array.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_describe(
    result: Option<&ResultHandle>,
    block: Option<&mut MaybeUninit<Block>>,
) -> Code {
    guard(|| {
        given(block, "block")?.write(given(result, "result")?.block());
        Ok(())
    })
}

/// Gives the number of this rank's cells that any rank wrote to.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_touched_count(
    result: Option<&ResultHandle>,
    count: Option<&mut MaybeUninit<usize>>,
) -> Code {
    guard(|| {
        given(count, "count")?.write(given(result, "result")?.0.touched_count());
        Ok(())
    })
}

/// Walks this rank's cells that any rank wrote to, in order, and counted as in the scatter. Not collective.
/// Set `cursor` to 0, and call until `count` is 0. Each call gives the next `count` cells, at most `capacity`.
/// `values` has room for all components of `capacity` cells, of `type`, which must be the result's.
/// For a grid of D dimensions, `cells` has room for D * `capacity` indices.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_touched(
    result: Option<&ResultHandle>,
    cursor: Option<&mut u64>,
    cells: *mut u64,
    r#type: TypeCode,
    values: *mut c_void,
    capacity: usize,
    count: Option<&mut MaybeUninit<usize>>,
) -> Code {
    guard(|| {
        let count = given(count, "count")?.write(0);
        let (result, cursor) = (given(result, "result")?.holding(r#type)?, given(cursor, "cursor")?);
        let indices = capacity.saturating_mul(result.place().0.dimensions());
        let cells = writeable(args::items(cells.cast(), indices, "cells")?);
        let mut cells = cells.map_err(|why| why.replace("`values`", "`cells`"))?;
        // SAFETY: the caller has room for `capacity` cells, and for their values of the type just checked.
        *count = unsafe { result.touched(cursor, cells.as_mut(), values)? };
        Ok(())
    })
}

/// Folds the touched cells into the caller's own block with the round's operation, and leaves the others as they
/// are. `values` holds `count` values of `type`, laid out as those of coscatter_local. Not collective.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_merge_into(
    result: Option<&ResultHandle>,
    r#type: TypeCode,
    values: *mut c_void,
    count: usize,
) -> Code {
    guard(|| {
        let result = given(result, "result")?;
        // SAFETY: the caller lends `count` values of the type that is checked first.
        unsafe { result.holding(r#type)?.merge_into(values, result.flat_count(count), &[]) }
    })
}

/// For Fortran, whose wait takes the round's `out`: like coscatter_merge_into, but replaces all of `values`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_copy_into(
    result: Option<&ResultHandle>,
    r#type: TypeCode,
    values: *mut c_void,
    count: usize,
) -> Code {
    guard(|| {
        let result = given(result, "result")?;
        // SAFETY: the caller lends `count` values of the type that is checked first.
        unsafe { result.holding(r#type)?.copy_into(values, result.flat_count(count)) }
    })
}

/// Like coscatter_merge_into, into an array that has ghosts[d] layers on both sides of each axis d of the box.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_merge_into_padded(
    result: Option<&ResultHandle>,
    r#type: TypeCode,
    values: *mut c_void,
    count: usize,
    ghosts: *const i32,
) -> Code {
    guard(|| {
        let result = given(result, "result")?;
        // SAFETY: the caller has a count for each axis, and lends `count` values of the type that is checked first.
        unsafe {
            let ghosts =
                args::layers(args::items(ghosts, result.place().0.dimensions(), "ghosts")?.as_ref())?;
            result.holding(r#type)?.merge_into(values, result.flat_count(count), &ghosts)
        }
    })
}

/// Reads any rank's cells of a result. `values` has room for `capacity` values of `type`, which must be the
/// result's, and gets all components of each of the `count` cells. Not collective.
/// Cells count from the `first_index` that this rank gave to the round, also after coscatter_open.
/// For a grid, `count` is the number of all indices, and each is taken as an int64_t.
/// After an error, `values` may hold anything.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_read(
    result: Option<&ResultHandle>,
    cells: *const u64,
    count: usize,
    r#type: TypeCode,
    values: *mut c_void,
    capacity: usize,
) -> Code {
    let is_grid = result.is_some_and(|result| result.place().0.is_grid());
    let cells =
        Array { data: cells.cast(), count, r#type: if is_grid { COSCATTER_I64 } else { COSCATTER_U64 } };
    // SAFETY: the same is asked of our caller.
    unsafe { coscatter_read_array(result, cells, r#type, values, capacity) }
}

/// Like coscatter_read, with indices of any type, which name cells as they do in coscatter_scatter.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_read_array(
    result: Option<&ResultHandle>,
    cells: Array,
    r#type: TypeCode,
    values: *mut c_void,
    capacity: usize,
) -> Code {
    guard(|| {
        let result = given(result, "result")?;
        let (result, capacity) = (result.holding(r#type)?, result.flat_count(capacity));
        // SAFETY: the caller has the cells, and room for `capacity` values of the type just checked.
        unsafe { result.read_into(cells, values, capacity) }
    })
}

/// Gives one figure of what this rank did in a result's round, such as "bytes_sent", "entries_merged" or
/// "exchanging". Times are in seconds. The error for an unknown name lists all names.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_stat(
    result: Option<&ResultHandle>,
    name: *const c_char,
    value: Option<&mut MaybeUninit<f64>>,
) -> Code {
    guard(|| {
        // SAFETY: it is the caller's C string, used only during this call.
        let name = unsafe { args::text(name, "name")? };
        let figure = figure(given(result, "result")?.0.stats(), name)?;
        given(value, "value")?.write(figure);
        Ok(())
    })
}

/// Gives all that this rank did in a result's round as JSON, with the hot ranges of its block.
/// `text`, `capacity` and `length` are as in coscatter_status_json.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_stats_json(
    result: Option<&ResultHandle>,
    text: *mut c_char,
    capacity: usize,
    length: Option<&mut MaybeUninit<usize>>,
) -> Code {
    // SAFETY: the caller has `capacity` bytes at `text`.
    guard(|| unsafe { write_json(given(result, "result")?.0.stats(), text, capacity, length) })
}

/// Releases a result, and with it the values that coscatter_local gave.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_result_free(result: Option<Box<ResultHandle>>) {
    let _call = coscatter::OneCall::enter();
    free(result);
}

/// Goes by the serialised form, so that a new figure needs no change here, and none to the ABI.
fn figure(stats: &Stats, name: &str) -> Checked<f64> {
    let all = serde_json::to_value(stats).map_err(|error| error.to_string())?;
    all[name].as_f64().ok_or_else(|| {
        let fields = all.as_object().into_iter().flatten();
        let names: Vec<&str> =
            fields.filter(|(_, value)| value.is_number()).map(|(name, _)| &**name).collect();
        format!("there is no figure `{name}`; there are {}", names.join(", "))
    })
}
