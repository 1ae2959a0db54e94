//! The blocks that coscatter_local has given out, so that no call takes one as its output.
//!
//! Fortran has no pointer to constants, and a write there would change what all ranks read of a committed round.

use crate::args::Checked;
use coscatter::{Guarded, Role};
use std::ffi::c_void;
use std::ptr::NonNull;

/// Gives an output back, unless a part of it lies in such a block.
pub(crate) fn writeable<T>(values: NonNull<[T]>) -> Checked<NonNull<[T]>> {
    match Guarded::overlaps(Role::Result, values) {
        true => Err("`values` is a result's own block, which is read-only; use a copy of it".to_owned()),
        false => Ok(values),
    }
}

/// For Fortran, which copies an output that has strides: whether `place` is in a block that coscatter_local gave.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_is_in_result(place: *const c_void) -> bool {
    NonNull::new(place.cast_mut().cast::<u8>())
        .is_some_and(|place| writeable(NonNull::slice_from_raw_parts(place, 1)).is_err())
}
