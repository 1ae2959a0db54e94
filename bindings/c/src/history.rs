//! Earlier rounds: for a rank that was in doubt, or has been restarted.

use crate::args::{self, cleared, given};
use crate::codes::{OpCode, TypeCode, item_code, item_of, op_code};
use crate::error::{Code, Trouble, guard};
use crate::layout::LayoutHandle;
use crate::result::ResultHandle;
use crate::world::WorldHandle;
use coscatter::{Element, Item, Layout, Round, World, with_element};
use std::mem::MaybeUninit;

/// A committed round.
#[repr(C)]
#[derive(Default)]
pub struct Commit {
    /// Its number. Rounds count from 1.
    pub round: u64,
    /// The caller's tag.
    pub tag: u64,
    /// The number of cells in its layout.
    pub cells: u64,
    /// The number of values in a cell.
    pub components: u32,
    /// Its operation.
    pub op: OpCode,
    /// The type of its values. A complex sum shows as one of floats, with twice the components.
    pub r#type: TypeCode,
}

impl From<coscatter::Commit> for Commit {
    fn from(commit: coscatter::Commit) -> Commit {
        let coscatter::Commit { round, tag, op, ty, cells, components, .. } = commit;
        let item = Item::of(op, ty);
        let components = item.components(components);
        Commit { round: round.0, tag, cells, components, op: op_code(op), r#type: item_code(item) }
    }
}

/// Waits for a round's outcome, and returns COSCATTER_OK if it committed. This ends a doubt: the round is in
/// coscatter_last_failure. `deadline_s` is as in coscatter_options. Not collective.
/// For a gather, a checkpoint or a close that went through, `commit->round` is 0: it commits no array.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_outcome(
    world: Option<&WorldHandle>,
    round: u64,
    deadline_s: f64,
    commit: Option<&mut MaybeUninit<Commit>>,
) -> Code {
    guard(|| {
        let (world, commit) = (&given(world, "world")?.0, given(commit, "commit")?);
        let outcome = world.outcome(Round(round), args::deadline(deadline_s)?)?;
        commit.write(outcome.map(Commit::from).unwrap_or_default());
        Ok(())
    })
}

/// Gives the round that committed last. If none has, `commit->round` is 0.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_last_committed(
    world: Option<&WorldHandle>,
    commit: Option<&mut MaybeUninit<Commit>>,
) -> Code {
    guard(|| {
        let last = given(world, "world")?.0.try_last_committed()?;
        given(commit, "commit")?.write(last.map(Commit::from).unwrap_or_default());
        Ok(())
    })
}

/// Gives the committed rounds that can still be opened, oldest first. `count` gets their number,
/// which is at most the setting COSCATTER_KEEP, and `commits` the first `capacity` of them.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_kept(
    world: Option<&WorldHandle>,
    commits: *mut Commit,
    capacity: usize,
    count: Option<&mut MaybeUninit<usize>>,
) -> Code {
    guard(|| {
        let kept = given(world, "world")?.0.try_kept()?;
        // SAFETY: the caller has room for `capacity` commits, which need not be initialised.
        let room =
            unsafe { args::items(commits.cast::<MaybeUninit<Commit>>(), capacity, "commits")?.as_mut() };
        given(count, "count")?.write(kept.len());
        for (place, commit) in room.iter_mut().zip(kept) {
            place.write(commit.into());
        }
        Ok(())
    })
}

/// Opens the result of a round that is kept, or that the last checkpoint names. It had this layout and type. Not collective.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_open(
    world: Option<&WorldHandle>,
    round: u64,
    layout: Option<&LayoutHandle>,
    r#type: TypeCode,
    result: Option<&mut MaybeUninit<Option<Box<ResultHandle>>>>,
) -> Code {
    coscatter_open_counting(world, round, layout, r#type, 0, result)
}

/// coscatter_open for Fortran. A round that the first release stored has no `first_index`, and counts from this one.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_open_counting(
    world: Option<&WorldHandle>,
    round: u64,
    layout: Option<&LayoutHandle>,
    r#type: TypeCode,
    first_index: u64,
    result: Option<&mut MaybeUninit<Option<Box<ResultHandle>>>>,
) -> Code {
    guard(|| {
        let result = cleared(result, "result")?;
        let (world, layout) = (&given(world, "world")?.0, &given(layout, "layout")?.0);
        let item = item_of(r#type)?;
        *result = Some(with_element!(item.ty(), open(world, Round(round), layout, item, first_index))?);
        Ok(())
    })
}

fn open<T: Element>(
    world: &World,
    round: Round,
    layout: &Layout,
    item: Item,
    first_index: u64,
) -> Result<Box<ResultHandle>, Trouble> {
    let result = world.open_items::<T>(round, layout, item)?.or_counting_from(first_index);
    item.check(result.op())?;
    Ok(ResultHandle::new(result).of_items(item))
}
