//! Deposits and interpolations by position. The caller's arrays are lent to the library, never copied.

use crate::args::{self, Checked, cleared, given};
use crate::array::{Array, overlap};
use crate::codes::type_of;
use crate::error::{Code, guard};
use crate::layout::LayoutHandle;
use crate::lent_blocks::writeable;
use crate::options::Options;
use crate::output::Output;
use crate::result::ResultHandle;
use crate::world::WorldHandle;
use coscatter::{Cloud, Item, Layout, Real, Type, World};
use std::ffi::c_void;
use std::mem::MaybeUninit;

/// Collective: sums the `values` of particles into the cells round their `positions`, in a new result. It is a
/// coscatter_scatter of each value times each of its shares, with the same bits and `options`, that never holds those terms.
/// `order` is 0 for the nearest cell, 1 for cloud-in-cell or 2 for the quadratic shape.
/// `positions` has a float or a double for each axis of each particle in turn, and the cell with index i lies at i.
/// `values` are floats or doubles, real or complex: all components of each particle in turn.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_deposit(
    world: Option<&WorldHandle>,
    layout: Option<&LayoutHandle>,
    order: i32,
    positions: Array,
    values: Array,
    options: Option<&Options>,
    result: Option<&mut MaybeUninit<Option<Box<ResultHandle>>>>,
) -> Code {
    let _call = coscatter::OneCall::enter();
    guard(|| {
        let result = cleared(result, "result");
        let world = &given(world, "world")?.0;
        let refuse = |why: String| world.refuse_within(&why, Options::deadline_of(options));
        let result = result.map_err(refuse)?;
        let call =
            Call::new((world, layout, options), order, positions, (values, "values")).map_err(refuse)?;
        *result = Some(with_reals!(call, deposit(&call)).map_err(refuse)??.of_items(call.item));
        Ok(())
    })
}

/// Collective: the reverse of coscatter_deposit. Fills `values` with those at `positions` of the array of which each rank
/// gives its `block`. They have the same bits on any number of ranks. The other arguments are as for coscatter_gather,
/// but a cell that is skipped counts as 0. It takes two rounds or more, and after COSCATTER_IN_DOUBT has no values.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_interpolate(
    world: Option<&WorldHandle>,
    layout: Option<&LayoutHandle>,
    order: i32,
    block: Array,
    positions: Array,
    values: *mut c_void,
    count: usize,
    options: Option<&Options>,
) -> Code {
    guard(|| {
        let world = &given(world, "world")?.0;
        let refuse = |why: String| world.refuse_within(&why, Options::deadline_of(options));
        let call = Call::new((world, layout, options), order, positions, (block, "block")).map_err(refuse)?;
        Ok(with_reals!(call, interpolate(&call, values, count)).map_err(refuse)??)
    })
}

/// The arguments of a running call, whose arrays are valid. Counts and components are of plain numbers.
struct Call<'a> {
    world: &'a World,
    layout: Layout,
    cloud: Cloud,
    positions: Array,
    /// The values of a deposit, or the block of an interpolation.
    numbers: Array,
    item: Item,
    /// Of the positions, and of the numbers.
    are_doubles: (bool, bool),
    options: Options,
}

impl<'a> Call<'a> {
    fn new(
        (world, layout, options): (&'a World, Option<&LayoutHandle>, Option<&Options>),
        order: i32,
        positions: Array,
        (numbers, name): (Array, &str),
    ) -> Checked<Call<'a>> {
        let (item, numbers) = numbers.flat()?;
        let is_double = |ty: Type, name: &str| match ty.is_float() {
            true => Ok(ty == Type::F64),
            false => Err(format!("`{name}` must be floats or doubles")),
        };
        item.check(coscatter::Sum)?;
        Ok(Call {
            world,
            layout: item.flat_layout(&given(layout, "layout")?.0),
            cloud: Cloud::of_order(order.into())?,
            are_doubles: (is_double(type_of(positions.r#type)?, "positions")?, is_double(item.ty(), name)?),
            positions,
            numbers,
            item,
            options: options.copied().unwrap_or_default(),
        })
    }
}

/// Calls a function with the types of a call's positions and numbers.
macro_rules! with_reals {
    ($call:expr, $function:ident($($argument:expr),*)) => {
        match $call.are_doubles {
            (false, false) => $function::<f32, f32>($($argument),*),
            (false, true) => $function::<f32, f64>($($argument),*),
            (true, false) => $function::<f64, f32>($($argument),*),
            (true, true) => $function::<f64, f64>($($argument),*),
        }
    };
}
use with_reals;

fn deposit<P: Real, T: Real>(call: &Call) -> Checked<coscatter::Result<Box<ResultHandle>>> {
    let positions = args::items(call.positions.data.cast::<P>(), call.positions.count, "positions")?;
    let values = args::items(call.numbers.data.cast::<T>(), call.numbers.count, "values")?;
    // SAFETY: a call's fill and output have its values' type. Its arrays are checked, and are read before the output is written.
    let (options, out, positions, values) = unsafe {
        let out = Output::of(&call.options, call.item, &call.layout, call.world.rank())?;
        (call.options.typed(call.item)?, out, positions.as_ref(), values.as_ref())
    };
    let result = call.world.deposit_with(&call.layout, call.cloud, positions, values, options);
    Ok(result.and_then(|it| out.take(it)).map(ResultHandle::new))
}

fn interpolate<P: Real, T: Real>(
    call: &Call,
    values: *mut c_void,
    count: usize,
) -> Checked<coscatter::Result<()>> {
    let positions = args::items(call.positions.data.cast::<P>(), call.positions.count, "positions")?;
    let block = args::items(call.numbers.data.cast::<T>(), call.numbers.count, "block")?;
    let mut values =
        writeable(args::items(values.cast::<T>(), count.saturating_mul(call.item.parts()), "values")?)?;
    if overlap(values, block) || overlap(values, positions) {
        return Err("`values` overlaps `block` or `positions`".to_owned());
    }
    let options = call.options.without_fill()?.of_items(call.item);
    // SAFETY: their shapes are checked, the one that is written overlaps no other, and they outlive the call.
    let (block, positions, values) = unsafe { (block.as_ref(), positions.as_ref(), values.as_mut()) };
    Ok(call.world.interpolate_into(&call.layout, call.cloud, block, positions, values, options))
}
