//! Checkpoints. The caller's items are lent to the library, never copied.

use crate::args::{self, Checked, given};
use crate::error::{Code, guard};
use crate::history::Commit;
use crate::lent_blocks::writeable;
use crate::options::Options;
use crate::world::WorldHandle;
use coscatter::Round;
use std::ffi::c_void;
use std::mem::MaybeUninit;
use std::ptr::NonNull;

/// A checkpoint that has committed. Its items count from 0, in the order of the ranks that gave them.
#[repr(C)]
pub struct Saved {
    /// The round in which it was taken, or 0 if there is no checkpoint.
    pub round: u64,
    /// The caller's tag.
    pub tag: u64,
    /// How many items all ranks gave together.
    pub items: u64,
    /// The first item that this rank gave.
    pub first: u64,
    /// How many it gave.
    pub count: usize,
    /// The size of one item.
    pub item_bytes: usize,
    /// How many ranks took it.
    pub ranks: i32,
    /// How many scatters it names.
    pub round_count: i32,
    /// Those, in the caller's order. coscatter_open takes them until the next checkpoint.
    pub rounds: [Commit; 64],
}

/// Collective: commits this rank's `count` `items`, on its disk and its partner's, together with the scatters whose
/// numbers are in `rounds`. Each must be kept, or be named by the last checkpoint. They and the items last until the
/// next checkpoint has committed. Ranks may differ in `count`, and must agree on `item_bytes`, `rounds` and the tag.
/// Of `options`, only the tag and the deadline count. No other thread may change the items meanwhile.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_checkpoint(
    world: Option<&WorldHandle>,
    rounds: *const u64,
    round_count: usize,
    items: *const c_void,
    count: usize,
    item_bytes: usize,
    options: Option<&Options>,
) -> Code {
    guard(|| {
        let (world, options) = (&given(world, "world")?.0, options.copied().unwrap_or_default());
        let checked = || {
            let (rounds, bytes) =
                (args::items(rounds, round_count, "rounds")?, bytes(items, count, item_bytes)?);
            // SAFETY: their shapes are checked, and they outlive the call.
            let (rounds, bytes) = unsafe { (rounds.as_ref(), bytes.as_ref()) };
            let (rounds, deadline) =
                (Vec::from_iter(rounds.iter().copied().map(Round)), args::deadline(options.deadline_s)?);
            Ok(world.checkpoint_bytes(options.tag, &rounds, bytes, item_bytes, deadline).map(drop))
        };
        // Bad arguments fail the round everywhere, so that no rank is left waiting for this one.
        Ok(checked().unwrap_or_else(|why: String| {
            Err(world.refuse_within(&why, Options::deadline_of(Some(&options))))
        })?)
    })
}

fn bytes(items: *const c_void, count: usize, item_bytes: usize) -> Checked<NonNull<[u8]>> {
    args::items(items.cast::<u8>(), count.saturating_mul(item_bytes), "items")
}

/// Gives the last checkpoint. If there is none, all of `saved` is 0. Not collective.
/// After COSCATTER_FAULT_RESTARTED it is the same checkpoint on all ranks.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_last_checkpoint(
    world: Option<&WorldHandle>,
    saved: Option<&mut MaybeUninit<Saved>>,
) -> Code {
    guard(|| {
        let (world, saved) = (&given(world, "world")?.0, given(saved, "saved")?);
        *saved = MaybeUninit::zeroed();
        let Some(last) = world.last_checkpoint()? else { return Ok(()) };
        let (own, rounds) = (last.own_items(), last.rounds());
        saved.write(Saved {
            round: last.round().0,
            tag: last.tag(),
            items: last.items(),
            first: own.start,
            count: (own.end - own.start) as usize,
            item_bytes: last.item_bytes(),
            ranks: last.ranks() as i32,
            round_count: rounds.len() as i32,
            rounds: std::array::from_fn(|at| rounds.get(at).copied().map(Commit::from).unwrap_or_default()),
        });
        Ok(())
    })
}

/// Collective: says whether the job wants a checkpoint now, because a host is to be drained. It is a short round, and
/// gives all ranks the same answer.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_wants_checkpoint(
    world: Option<&WorldHandle>,
    wanted: Option<&mut MaybeUninit<bool>>,
) -> Code {
    guard(|| {
        let world = &given(world, "world")?.0;
        let wanted = wanted.ok_or_else(|| world.refuse("`wanted` is NULL"))?.write(false);
        *wanted = world.wants_checkpoint()?;
        Ok(())
    })
}

/// Gives the `first` item that `rank` gave to the checkpoint of `round`, and their `count`. Not collective.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_items_of(
    world: Option<&WorldHandle>,
    round: u64,
    rank: i32,
    first: Option<&mut MaybeUninit<u64>>,
    count: Option<&mut MaybeUninit<usize>>,
) -> Code {
    guard(|| {
        let saved = given(world, "world")?.0.checkpoint_of(Round(round))?;
        let items = saved.items_of(args::rank(rank, saved.ranks())?);
        given(first, "first")?.write(items.start);
        given(count, "count")?.write((items.end - items.start) as usize);
        Ok(())
    })
}

/// Fills `items` with `count` items of the checkpoint of `round`, from `first` on, whichever ranks gave them.
/// `item_bytes` must be the checkpoint's. Not collective. It gives COSCATTER_EXPIRED once the next checkpoint has
/// committed. After an error `items` may hold anything.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_restore(
    world: Option<&WorldHandle>,
    round: u64,
    first: u64,
    items: *mut c_void,
    count: usize,
    item_bytes: usize,
) -> Code {
    guard(|| {
        let world = &given(world, "world")?.0;
        let (saved, mut out) =
            (world.checkpoint_of(Round(round))?, writeable(bytes(items, count, item_bytes)?)?);
        if item_bytes != saved.item_bytes() {
            return Err(format!(
                "the checkpoint has items of {} bytes, not {item_bytes}",
                saved.item_bytes()
            )
            .into());
        }
        // SAFETY: its shape is checked, and it outlives the call.
        Ok(world.restore_into(&saved, first..first.saturating_add(count as u64), unsafe { out.as_mut() })?)
    })
}
