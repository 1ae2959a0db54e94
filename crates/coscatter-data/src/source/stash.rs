//! Byte strings of any length in the back of a rank's pool, where a gather holds the values that it has fetched.
//!
//! On the heap they would stay resident after the round, when the next source takes the whole pool.

use super::pool::{Part, Pool};
use crate::combine::Entry;
use crate::flow::message::Extent;
use coscatter_os::Region;
use std::sync::Arc;

/// What is known of a string takes about 100 bytes of the heap, so none may take much less than this here.
const PAGE_ENTRIES: usize = 256;
const PAGE_BYTES: usize = PAGE_ENTRIES * size_of::<Entry>();

pub(crate) struct Stash(Pool);

/// A string in a [`Stash`].
pub(crate) struct Stashed {
    pages: Vec<Extent>,
    bytes: usize,
}

impl Stash {
    pub fn new(region: Arc<Region>, pool_bytes: usize) -> Stash {
        Stash(Pool::new((region, pool_bytes, Part::Back), (PAGE_ENTRIES, 0), (Default::default(), 1)))
    }

    /// Whether strings of these `lengths` fit, in the place of some `old` ones.
    pub fn has_room(&self, lengths: &[usize], old: &[&Stashed]) -> bool {
        let needed = lengths.iter().map(|bytes| bytes.div_ceil(PAGE_BYTES)).sum::<usize>();
        needed <= self.0.free_pages() + old.iter().map(|old| old.pages.len()).sum::<usize>()
    }

    /// It must [have room](Self::has_room).
    pub fn put(&mut self, bytes: &[u8]) -> Stashed {
        let fill = |some: &[u8]| {
            let page = self.0.allocate(0, 0).expect("nothing is lent, so the free pages can be had");
            bytemuck::cast_slice_mut(self.0.entries(page))[..some.len()].copy_from_slice(some);
            page
        };
        Stashed { pages: bytes.chunks(PAGE_BYTES).map(fill).collect(), bytes: bytes.len() }
    }

    /// Replaces `out` with a string.
    pub fn read(&mut self, stashed: &Stashed, out: &mut Vec<u8>) {
        out.clear();
        for &page in &stashed.pages {
            out.extend_from_slice(bytemuck::cast_slice(self.0.entries(page)));
        }
        out.truncate(stashed.bytes);
    }

    pub fn free(&mut self, stashed: Stashed) {
        stashed.pages.into_iter().rev().for_each(|page| self.0.release(page));
    }

    pub fn bytes(&self) -> usize {
        self.0.bytes()
    }
}
