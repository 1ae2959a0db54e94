//! The array that a caller supplies for its block of a scatter.

use crate::args::{self, Checked};
use crate::lent_blocks::writeable;
use crate::options::Options;
use coscatter::{Element, Guarded, Item, Layout, Role, Scattered, check_output};
use std::ptr::NonNull;

/// The `out` of a call's options, if they have one.
pub(crate) struct Output<T>(Option<(NonNull<[T]>, Guarded)>);

// SAFETY: it stands for an exclusive slice.
unsafe impl<T: Send> Send for Output<T> {}
// SAFETY: a shared one gives access to nothing.
unsafe impl<T> Sync for Output<T> {}

impl<T: Element> Output<T> {
    pub const NONE: Self = Output(None);

    /// For the block of `rank` in a `layout` of plain numbers.
    ///
    /// # Safety
    /// The array holds `item`s of `T`s. It is valid when [`take`](Self::take) is called, and nothing else uses it then.
    pub unsafe fn of(options: &Options, item: Item, layout: &Layout, rank: usize) -> Checked<Self> {
        if options.out.is_null() && options.out_count == 0 {
            return Ok(Output::NONE);
        }
        let count = options.out_count.saturating_mul(item.parts());
        check_output(layout, rank, count)?;
        let out = writeable(args::items(options.out.cast::<T>(), count, "out")?);
        let out = out.map_err(|why| why.replace("`values`", "`out`"))?;
        Ok(Output(Some((out, Guarded::new(Role::Output, out)))))
    }

    /// Takes the values of a committed round, and passes that on.
    pub fn take(self, result: Scattered<T>) -> coscatter::Result<Scattered<T>> {
        // SAFETY: whoever made it has vouched for the array.
        self.0.map(|(mut out, _guarded)| result.copy_into(unsafe { out.as_mut() })).transpose()?;
        Ok(result)
    }
}
