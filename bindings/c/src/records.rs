//! Calls that move records and merge none. The caller's are lent to the library, never copied.

use crate::args::{self, Checked, given};
use crate::array::Array;
use crate::codes::with_index;
use crate::error::{Code, free, guard};
use crate::halo::HaloHandle;
use crate::lent_blocks::writeable;
use crate::options::Options;
use crate::world::WorldHandle;
use coscatter::{Arrived, Index, World};
use std::ffi::c_void;
use std::mem::MaybeUninit;

/// The records that a call has brought. They are yours to read and change, until coscatter_records_free.
#[repr(C)]
pub struct Records {
    /// Those of rank 0 come first, and each rank's are in the order that it gave. They are aligned to 16 bytes.
    pub items: *mut c_void,
    /// How many there are.
    pub count: usize,
    /// How many came from each rank.
    pub counts: *const u64,
    /// The library's.
    pub owner: Option<Box<RecordsOwner>>,
}

/// What holds the memory of some coscatter_records.
pub struct RecordsOwner(Arrived<u8>);

impl Records {
    const NONE: Records =
        Records { items: std::ptr::null_mut(), count: 0, counts: std::ptr::null(), owner: None };

    fn of(arrived: Arrived<u8>, item_bytes: usize) -> Records {
        let mut owner = Box::new(RecordsOwner(arrived));
        let (items, counts) = (owner.0.as_mut_ptr().cast(), owner.0.counts().as_ptr());
        Records { items, count: owner.0.len() / item_bytes, counts, owner: Some(owner) }
    }
}

/// Makes a call with these `options`. Bad arguments fail its round everywhere, so that no rank is left waiting for this one.
fn checked_call<'a>(
    world: Option<&'a WorldHandle>,
    options: Option<&Options>,
    call: impl FnOnce(&'a World, coscatter::Records<'a>) -> Checked<coscatter::Result<()>>,
) -> Code {
    guard(|| {
        let (world, Options { tag, deadline_s, .. }) =
            (&given(world, "world")?.0, options.copied().unwrap_or_default());
        let records = world.records().tag(tag);
        let made = args::deadline(deadline_s)
            .and_then(|it| call(world, it.map_or(records, |it| records.deadline(it))));
        Ok(made.unwrap_or_else(|why| Err(world.refuse_within(&why, Options::deadline_of(options))))?)
    })
}

/// # Safety
/// They are valid, and outlive the result.
unsafe fn bytes<'a>(items: *const c_void, count: usize, item_bytes: usize) -> Checked<&'a [u8]> {
    // SAFETY: the caller's.
    Ok(unsafe { args::items(items.cast::<u8>(), count.saturating_mul(item_bytes), "items")?.as_ref() })
}

/// Collective: sends each of the `items`, of `item_bytes` each, to the rank at the same place in `ranks`, and gives those
/// that were sent to this one. It is MPI_Alltoallv, with no counts to trade first, and the items need not be sorted.
/// It is one round, or a part of the open step, and stores nothing. Of `options` it takes the tag and the deadline.
///
/// `among` may be NULL. If all ranks give a halo, each may send only to itself and to its neighbours in that, and
/// in a step waits only for those. After COSCATTER_IN_DOUBT, make the same call again at once: it then waits for that round.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_exchange(
    world: Option<&WorldHandle>,
    among: Option<&HaloHandle>,
    ranks: Array,
    items: *const c_void,
    item_bytes: usize,
    options: Option<&Options>,
    arrived: Option<&mut MaybeUninit<Records>>,
) -> Code {
    /// # Safety
    /// `ranks` is valid, and holds `I`s.
    unsafe fn send<I: Index>(
        records: coscatter::Records,
        ranks: Array,
        (bytes, item_bytes): (&[u8], usize),
    ) -> Checked<coscatter::Result<Arrived<u8>>> {
        // SAFETY: the caller vouches for it.
        let ranks = unsafe { args::items(ranks.data.cast::<I>(), ranks.count, "ranks")?.as_ref() };
        Ok(records.exchange_bytes(ranks, bytes, item_bytes))
    }
    let arrived = arrived.map(|it| it.write(Records::NONE));
    checked_call(world, options, |_, records| {
        let (arrived, records) =
            (given(arrived, "arrived")?, among.map_or(records, |it| records.among(&it.0)));
        // SAFETY: the arrays are valid during this call, and `ranks` has the type that it names.
        let sent = unsafe {
            let items = (bytes(items, ranks.count, item_bytes)?, item_bytes);
            with_index!(ranks.r#type, send(records, ranks, items))
        };
        Ok(sent
            .map_err(|why| why.replace("`cells`", "`ranks`"))?
            .map(|it| *arrived = Records::of(it, item_bytes)))
    })
}

/// Collective: gives every rank the `items` of all. Ranks may differ in `count`. The rest is as for coscatter_exchange.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_allgather_items(
    world: Option<&WorldHandle>,
    items: *const c_void,
    count: usize,
    item_bytes: usize,
    options: Option<&Options>,
    arrived: Option<&mut MaybeUninit<Records>>,
) -> Code {
    let arrived = arrived.map(|it| it.write(Records::NONE));
    checked_call(world, options, |_, records| {
        // SAFETY: they are valid during this call.
        let (arrived, bytes) = (given(arrived, "arrived")?, unsafe { bytes(items, count, item_bytes) }?);
        Ok(records.allgather_bytes(bytes, item_bytes).map(|it| *arrived = Records::of(it, item_bytes)))
    })
}

/// Releases the memory of some records, and leaves none in `records`. That may be NULL, or all zeros.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_records_free(records: Option<&mut Records>) {
    free(records.and_then(|it| std::mem::replace(it, Records::NONE).owner));
}

/// Collective: replaces so many `bytes` of `data` with those of `root`. It is one round, or a part of the open step, and
/// stores nothing. Of `options` it takes the tag and the deadline. After an error `data` may hold anything, except on the
/// root. But if the call was in doubt, and coscatter_outcome then says that it committed, `data` is whole.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_broadcast(
    world: Option<&WorldHandle>,
    root: i32,
    data: *mut c_void,
    bytes: usize,
    options: Option<&Options>,
) -> Code {
    checked_call(world, options, |world, records| {
        let (root, data) = (args::rank(root, world.size())?, args::items(data.cast::<u8>(), bytes, "data")?);
        if root == world.rank() {
            // SAFETY: it is valid during this call.
            return Ok(records.broadcast_from_here(unsafe { data.as_ref() }));
        }
        let mut data = writeable(data).map_err(|why| why.replace("`values`", "`data`"))?;
        // SAFETY: the same, and nothing else uses it meanwhile.
        Ok(records.broadcast(root, unsafe { data.as_mut() }))
    })
}
