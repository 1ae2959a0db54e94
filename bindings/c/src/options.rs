//! The options that scatters and gathers have in common.

use crate::args::{self, Checked};
use coscatter::{Element, Item, with_default_floats};
use std::ffi::c_void;
use std::time::Duration;

/// What else a round can be told. All zeros, or NULL in place of the whole, gives the defaults.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct Options {
    /// A name of the caller's for the round, such as its step and field. The same on all ranks.
    pub tag: u64,
    /// The index that means cell 0: 1 for indices that count from 1. The result counts in the same way.
    pub first_index: u64,
    /// One value, of the values' type, for untouched cells. NULL: the operation's identity.
    pub fill: *const c_void,
    /// Seconds of waiting after which the call returns COSCATTER_IN_DOUBT. 0: the setting COSCATTER_DEADLINE.
    pub deadline_s: f64,
    /// An array of the values' type that takes this rank's whole block of a scatter, laid out as by coscatter_local.
    /// It is written only by a call or a coscatter_wait that returns COSCATTER_OK, and may overlap the input.
    /// Until that wait, another round that is begun with it as an input fails as bad input.
    /// The result has values of its own, which later changes of the array leave alone. NULL: none.
    pub out: *mut c_void,
    /// The number of its items. Any but the block's fails the round as bad input.
    pub out_count: usize,
    /// True for a scatter whose result the job does not keep. It commits or fails everywhere, but has no copy, is on no
    /// disk and expires nothing. coscatter_read refuses it, and no restart finds it. The same on all ranks.
    pub unstored: bool,
    /// The `block` of a gather has so many layers of ghosts on both sides of each axis. The gather copies its inside.
    pub ghosts: [i32; 3],
    /// True to leave out an index beyond the array, such as -1, with its values. A gather leaves that part of its output as
    /// it is. For patterns, see coscatter_pattern_new_skipping. Ranks may differ.
    pub skip_outside: bool,
    /// True if the array of `values` has only one item, or those of one cell, which serve all writes. Ranks may differ.
    pub single_value: bool,
}

impl Options {
    /// For the refusal that takes a call's place. A deadline that is no number of seconds counts as none.
    pub(crate) fn deadline_of(options: Option<&Options>) -> Option<Duration> {
        with_default_floats(|| args::deadline(options?.deadline_s).ok()?)
    }

    /// # Safety
    /// The fill is null, or one `item` of `T`s.
    pub(crate) unsafe fn typed<T: Element>(self, item: Item) -> Checked<coscatter::Options<T>> {
        let options = self.without_fill()?.of_items(item);
        if self.fill.is_null() {
            return Ok(options);
        }
        // SAFETY: the caller vouches for it.
        let parts = (0..item.parts()).map(|nth| unsafe { self.fill.cast::<T>().add(nth).read_unaligned() });
        let fill = item.fill(&Vec::from_iter(parts))?;
        Ok(options.fill(fill))
    }

    pub(crate) fn without_fill<T: Element>(self) -> Checked<coscatter::Options<T>> {
        let options =
            coscatter::Options::new().tag(self.tag).first_index(self.first_index).stored(!self.unstored);
        let options = options.skip_outside(self.skip_outside).single_value(self.single_value);
        let options =
            if self.ghosts == [0; 3] { options } else { options.ghosts(args::layers(&self.ghosts)?) };
        Ok(args::deadline(self.deadline_s)?.map_or(options, |deadline| options.deadline(deadline)))
    }
}
