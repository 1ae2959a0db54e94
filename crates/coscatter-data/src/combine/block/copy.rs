//! A dense slice for a caller that cannot be kept from writing to it.

use super::dense::{Dense, Pages};
use super::{Block, BlockError};
use crate::combine::element::Element;
use coscatter_os::memory::{Buffer, Freed};
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

/// The bound counts a sparse block as dense, and a copy of one takes at most an eighth of that.
const FREE_SPARSE_COPIES: u32 = 4;

/// A copy of a rank's block, as a slice. Writing to it changes nothing else.
#[derive(Debug)]
pub struct LocalCopy<T> {
    words: Buffer<u64>,
    /// Its array must not be recycled while `words` shares the pages, so it is dropped last.
    block: Arc<Block>,
    is_sparse: bool,
    /// Whoever has given it room sees it go.
    _lease: Arc<()>,
    element: PhantomData<T>,
}

impl Block {
    /// Like [`values`](Self::values), but a copy. That of a large array shares its pages until they are written to.
    ///
    /// One that takes memory beside its block first asks `has_room` for so many bytes, which it needs as long as the lease lives.
    ///
    /// # Errors
    /// If there is no memory for it, or no room.
    ///
    /// # Panics
    /// If `T` is not the type of the values.
    pub fn copy<T: Element>(
        self: &Arc<Block>,
        has_room: impl FnOnce(usize, Weak<()>) -> bool,
    ) -> Result<LocalCopy<T>, BlockError> {
        assert_eq!(T::TYPE, self.ty);
        let is_sparse = self.dense.get().map_or(self.pages_for_slice(), Dense::pages) == Pages::Small;
        let (lease, earlier) = (Arc::new(()), self.sparse_copies.fetch_add(is_sparse.into(), Relaxed));
        let room = Arc::downgrade(&lease);
        let mut copy = LocalCopy {
            words: Buffer::default(),
            block: self.clone(),
            is_sparse,
            _lease: lease,
            element: PhantomData,
        };
        let words = if is_sparse {
            // The few pages that hold values are all that it costs, and the block stays packed.
            let fits = earlier < FREE_SPARSE_COPIES || has_room(self.touched_page_bytes(), room);
            fits.then(|| self.allocate(Pages::Small)).flatten().map(|(mut dense, _)| {
                let all = dense.values_mut::<T>();
                self.spans
                    .iter()
                    .for_each(|(&start, &span)| self.spread_span(start, span, &mut all[start as usize..]));
                dense.into_words()
            })
        } else {
            let values = self.values::<T>()?;
            self.dense
                .get()
                .and_then(|dense| dense.copy_on_write(self.serial, self.densifying.lock()))
                .or_else(|| {
                    has_room(8 * self.dense_words(), room).then_some(())?;
                    let mut words = Buffer::zeroed(self.dense_words(), Freed::MayBeCached)?;
                    bytemuck::cast_slice_mut(&mut words)[..values.len()].copy_from_slice(values);
                    Some(words)
                })
        };
        copy.words = words.ok_or(self.no_memory())?;
        Ok(copy)
    }

    /// The most that the pages with set values take. A thick span may begin and end within a page.
    fn touched_page_bytes(&self) -> usize {
        (self.thin_values() + 2 * self.spans.len()) * coscatter_os::page_size() + self.bits.len() * 64 * 8
    }
}

impl<T> Drop for LocalCopy<T> {
    fn drop(&mut self) {
        self.block.sparse_copies.fetch_sub(self.is_sparse.into(), Relaxed);
    }
}

impl<T: Element> Deref for LocalCopy<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &bytemuck::cast_slice(&self.words)[..self.block.len as usize]
    }
}

impl<T: Element> DerefMut for LocalCopy<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        &mut bytemuck::cast_slice_mut(&mut self.words)[..self.block.len as usize]
    }
}
