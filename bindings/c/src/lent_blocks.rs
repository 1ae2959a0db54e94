//! The blocks that coscatter_local has given out, so that no call takes one as its output.
//!
//! Fortran has no pointer to constants, and a write there would change what all ranks read of a committed round.

use crate::args::Checked;
use std::collections::BTreeMap;
use std::ptr::NonNull;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

/// By its start: a block's end, and the number of results that hold it.
type Blocks = BTreeMap<usize, (usize, usize)>;

/// A forked child does without them, since it may have inherited the lock in a locked state.
fn blocks() -> Option<MutexGuard<'static, Blocks>> {
    static BLOCKS: Mutex<Blocks> = Mutex::new(BTreeMap::new());
    (*PROCESS.get()? == std::process::id()).then(|| BLOCKS.lock().unwrap_or_else(PoisonError::into_inner))
}

static PROCESS: OnceLock<u32> = OnceLock::new();

pub(crate) fn add(start: usize, bytes: usize) {
    PROCESS.get_or_init(std::process::id);
    if let Some(mut blocks) = blocks() {
        blocks.entry(start).or_insert((start + bytes, 0)).1 += 1;
    }
}

pub(crate) fn remove(start: usize) {
    let Some(mut blocks) = blocks() else { return };
    if let Some((end, holders @ 2..)) = blocks.remove(&start) {
        blocks.insert(start, (end, holders - 1));
    }
}

/// Gives an output back, unless it lies in such a block.
pub(crate) fn writeable<T>(values: NonNull<[T]>) -> Checked<NonNull<[T]>> {
    let start = values.addr().get();
    let end_before = blocks().and_then(|blocks| Some(blocks.range(..=start).next_back()?.1.0));
    match end_before.is_some_and(|end| start < end && !values.is_empty()) {
        true => Err("`values` is a result's own block, which is read-only; use a copy of it".to_owned()),
        false => Ok(values),
    }
}
