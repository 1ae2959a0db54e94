//! A block's dense array: where it comes from, and how it is completed.
//!
//! The engine serves reads from a block while the caller's thread asks for its dense slice. They need no lock,
//! because they use different values: a reader only the *set* ones of spans that have moved there (those of a thick span, and the
//! touched ones of a thin span), and the caller only the rest.

use super::packed::MOST_SHELVES;
use super::{Block, BlockError, Span, fill_by_turns};
use crate::combine::element::Element;
use coscatter_base::Type;
use coscatter_os::fork::ProcessGuard;
use coscatter_os::memory::{Buffer, Freed, Mapping};
use std::ops::Range;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicBool, Ordering};

/// A page fault costs about as much as writing so many bytes.
const FAULT_BYTES: usize = 32 << 10;
/// So does making and removing a mapping.
const MAPPING_BYTES: usize = 256 << 10;

/// What an array is backed by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Pages {
    /// For one that is written all over. It is recycled.
    Huge,
    /// For a few values among zeros. The pages between them never become resident.
    Small,
}

#[derive(Debug)]
pub(super) struct Dense {
    /// Reached only through `start`, since a slice of all of it would overlap another thread's writes.
    words: Buffer<u64>,
    start: NonNull<u64>,
    ty: Type,
    len: usize,
    pages: Pages,
    /// It held the fill when it was made.
    is_filled: bool,
    /// It has all spans, and the gaps hold the fill. So no shared reference writes any more.
    is_complete: AtomicBool,
}

// SAFETY: `start` points into `words`, which it owns.
unsafe impl Send for Dense {}
// SAFETY: only `unset_values` writes through a shared reference, and its caller excludes all others from that range.
unsafe impl Sync for Dense {}

impl Dense {
    pub fn values_mut<T: Element>(&mut self) -> &mut [T] {
        // SAFETY: the borrow is unique, and any bits are a valid `T`.
        unsafe { self.range(0..self.len).as_mut() }
    }

    /// All values, if the gaps have been filled.
    pub fn complete<T: Element>(&self) -> Option<&[T]> {
        // SAFETY: nothing writes to a complete array while it is shared.
        self.is_complete.load(Ordering::Acquire).then(|| unsafe { self.range(0..self.len).as_ref() })
    }

    pub fn pages(&self) -> Pages {
        self.pages
    }

    pub fn into_words(self) -> Buffer<u64> {
        self.words
    }

    /// A copy of a complete array, if it is large and the system allows. It must not outlive the block.
    pub fn copy_on_write(&self, serial: u64, _densifying: ProcessGuard<'_>) -> Option<Buffer<u64>> {
        assert!(self.is_complete.load(Ordering::Acquire));
        let Buffer::Mapped(mapping) = &self.words else { return None };
        // SAFETY: we hold the lock, nothing writes to a complete array, and the recycler asks before it reuses one.
        unsafe { mapping.copy_on_write(serial) }.map(Buffer::Mapped)
    }

    /// # Safety
    /// The range holds only set values of spans that have moved.
    #[inline(always)]
    pub unsafe fn set_values<T: Element>(&self, range: Range<usize>) -> &[T] {
        // SAFETY: nothing writes to those while the array is shared.
        unsafe { self.range(range).as_ref() }
    }

    /// # Safety
    /// No other thread may use the range meanwhile.
    #[expect(clippy::mut_from_ref)]
    unsafe fn unset_values<T: Element>(&self, range: Range<usize>) -> &mut [T] {
        // SAFETY: the caller excludes all other uses.
        unsafe { self.range(range).as_mut() }
    }

    #[inline(always)]
    fn range<T: Element>(&self, range: Range<usize>) -> NonNull<[T]> {
        assert!(size_of::<T>() == self.ty.bytes() && range.start <= range.end && range.end <= self.len);
        // SAFETY: `words` holds `len` values of this width.
        NonNull::slice_from_raw_parts(unsafe { self.start.cast::<T>().add(range.start) }, range.len())
    }
}

impl Block {
    /// All values as one slice, which the first call makes. It is empty if `T` is not their type.
    ///
    /// # Errors
    /// If there is no memory for it. The block is then unchanged.
    pub fn values<T: Element>(&self) -> Result<&[T], BlockError> {
        if T::TYPE != self.ty {
            return Ok(&[]);
        }
        if self.dense.get().map_or_else(|| self.pages_for_slice(), Dense::pages) == Pages::Huge {
            self.note_need_of_array();
        }
        if let Some(values) = self.dense.get().and_then(Dense::complete) {
            return Ok(values);
        }
        let _alone = self.densifying.lock();
        let dense = match self.dense.get() {
            Some(dense) => dense,
            None => self.dense.set(self.allocate(self.pages_for_slice()).ok_or(self.no_memory())?.0),
        };
        if dense.complete::<T>().is_none() {
            if self.has_moved() {
                self.for_each_gap(|gap| {
                    // SAFETY: others read only set values until the array is complete, and we hold `densifying`.
                    let values = unsafe { dense.unset_values(gap.clone()) };
                    fill_by_turns(values, self.fill_from::<T>(gap.start as u64))
                });
            } else {
                self.unpack::<T>(dense);
            }
            dense.is_complete.store(true, Ordering::Release);
        }
        Ok(dense.complete().expect("it has just been completed"))
    }

    /// Whether the dense array has every span.
    pub(super) fn has_moved(&self) -> bool {
        self.packed.has_moved(MOST_SHELVES)
    }

    /// The stretches of the dense array that can be read as they are, each with its start. None, if it would take over `effort` steps to find them.
    pub(super) fn stretches<T: Element>(&self, effort: usize) -> Vec<(u64, &[T])> {
        let Some(dense) = self.dense.get().filter(|_| self.has_moved()) else { return Vec::new() };
        if let Some(values) = dense.complete() {
            return vec![(0, values)];
        }
        let mut stretches = Vec::<Range<usize>>::new();
        for (&start, span) in self.spans.iter().take(if self.spans.len() <= effort { effort } else { 0 }) {
            let (start, &Span::Thick { width, .. }) = (start as usize, span) else { continue };
            let joined = stretches.pop_if(|last| last.end == start).map_or(start, |last| last.start);
            stretches.push(joined..start + width as usize);
        }
        // SAFETY: they are thick spans that have moved.
        stretches.into_iter().map(|it| (it.start as u64, unsafe { dense.set_values(it) })).collect()
    }

    pub(super) fn no_memory(&self) -> BlockError {
        BlockError::NoMemory(self.dense_words().saturating_mul(8))
    }

    /// The size of the dense array, or more than can be allocated.
    pub(super) fn dense_words(&self) -> usize {
        usize::try_from(self.len.div_ceil(8 / self.ty.bytes() as u64)).unwrap_or(usize::MAX)
    }

    /// Fresh zeros serve as the fill, if faulting in the touched pages is cheaper than writing all.
    pub(super) fn pages_for_slice(&self) -> Pages {
        let cost_bytes = MAPPING_BYTES + (self.thin_values() + self.bits.len() / 8) * FAULT_BYTES;
        if self.fill == [0; 2] && cost_bytes / 8 < self.dense_words() { Pages::Small } else { Pages::Huge }
    }

    /// An array for this block, and an empty vector that may have room for its bitmaps.
    pub(super) fn allocate(&self, pages: Pages) -> Option<(Dense, Vec<u64>)> {
        let (len, count) = (usize::try_from(self.len).ok()?, self.dense_words());
        let spare = if pages == Pages::Huge { self.take_spare_array() } else { None };
        let (mut words, bits, is_zero) = match (spare, pages) {
            (Some((words, bits)), _) => (words, bits, false),
            (None, Pages::Huge) => (Buffer::zeroed(count, Freed::for_a_block())?, Vec::new(), true),
            (None, Pages::Small) => {
                let mut mapping = Mapping::zeroed(count)?;
                mapping.avoid_huge_pages();
                (Buffer::Mapped(mapping), Vec::new(), true)
            }
        };
        assert_eq!(words.len(), count);
        words.set_serial(self.serial);
        let (start, is_filled) = (NonNull::from(&mut words[..]).cast(), is_zero && self.fill == [0; 2]);
        Some((Dense { words, start, ty: self.ty, len, pages, is_filled, is_complete: false.into() }, bits))
    }

    /// Moves the packed values into `dense`, with the fill between them, and frees each shelf as it is done. The caller holds `densifying`.
    ///
    /// A forked child may find that half done.
    fn unpack<T: Element>(&self, dense: &Dense) {
        let mut last = 0;
        for (span, places) in self.extents() {
            let (start, shelf) = (places.start as u64, self.packed.shelf(places.start as u64));
            if std::mem::replace(&mut last, shelf) < shelf {
                self.move_until(shelf);
            }
            if !self.packed.has_moved(shelf) {
                // SAFETY: the span has not moved, so nobody reads its places.
                let out = unsafe { dense.unset_values::<T>(places) };
                match dense.is_filled {
                    true => span.into_iter().for_each(|span| self.spread_span(start, span, out)),
                    false => self.write_extent(start, span, out, None),
                }
            }
        }
        self.move_until(usize::MAX);
    }

    fn move_until(&self, shelf: usize) {
        self.packed.move_until(shelf);
        self.give_up_moved_pages();
    }

    /// Makes `dense` the block's. It has the values of every span.
    pub(super) fn adopt(&self, mut dense: Dense) {
        *dense.is_complete.get_mut() = dense.is_filled;
        self.dense.set(dense);
        self.move_until(usize::MAX);
    }

    /// Visits the ranges between the set values.
    #[inline(always)]
    fn for_each_gap(&self, mut visit: impl FnMut(Range<usize>)) {
        let mut from = 0;
        let mut pass = |set: Range<usize>| visit(std::mem::replace(&mut from, set.end)..set.start);
        for (&start, &span) in &self.spans {
            let start = start as usize;
            match span {
                Span::Thick { width, .. } => pass(start..start + width as usize),
                Span::Thin(thin) => {
                    self.slots_of(thin).iter().for_each(|(_, at)| pass(start + at..start + at + 1))
                }
            }
        }
        pass(self.len as usize..self.len as usize);
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        self.leave_recycler();
        self.abandon_move();
        if let Some(Dense { words, pages: Pages::Huge, .. }) = self.dense.take() {
            let bits = std::mem::take(&mut self.bits);
            self.give_up_array(words, bits);
        }
        self.packed.move_until(usize::MAX);
        self.give_up_moved_pages();
    }
}
