//! Keeps a join within its caller's stack, which may be small.

use crate::error::Result;

/// Makes a large value in a frame of its own. The caller's frame would keep room for each copy of it during all its calls.
#[inline(never)]
pub(crate) fn boxed<T>(make: impl FnOnce() -> Result<T>) -> Result<Box<T>> {
    make().map(Box::new)
}
