//! A block's dense array: where it comes from, and how it is completed.
//!
//! The engine serves reads from a block while the caller's thread asks for its dense slice. They need no lock,
//! because they use different values: a reader only *set* ones (those of a thick span, and the touched ones of
//! a thin span), and the caller only the gaps between. This file has all the `unsafe` that relies on it.

use super::{Block, BlockError, Span, fill_by_turns};
use crate::combine::element::Element;
use coscatter_base::Type;
use coscatter_os::cpu::write_past_cache;
use coscatter_os::fork::ProcessGuard;
use coscatter_os::memory::{Buffer, Freed, Mapping};
use std::ops::Range;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicBool, Ordering, fence};

/// A larger output would not stay in a core's share of the cache. Where memory is the limit, passing the cache halves its time.
const CACHED_OUTPUT_BYTES: usize = 2 << 20;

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
    /// The gaps hold the fill, so no shared reference writes any more.
    is_complete: AtomicBool,
}

// SAFETY: `start` points into `words`, which it owns.
unsafe impl Send for Dense {}
// SAFETY: only `fill_gap` writes through a shared reference, and its caller excludes all others from that range.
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
    /// No other thread may use `gap` meanwhile.
    unsafe fn fill_gap<T: Element>(&self, gap: Range<usize>, fill: [T; 2]) {
        // SAFETY: the caller excludes all other uses.
        fill_by_turns(unsafe { self.range(gap).as_mut() }, fill);
    }

    #[inline(always)]
    fn range<T: Element>(&self, range: Range<usize>) -> NonNull<[T]> {
        assert!(size_of::<T>() == self.ty.bytes() && range.start <= range.end && range.end <= self.len);
        // SAFETY: `words` holds `len` values of this width.
        NonNull::slice_from_raw_parts(unsafe { self.start.cast::<T>().add(range.start) }, range.len())
    }
}

/// The set values of one span, wherever they lie.
pub(super) enum View<'a, T> {
    Thin(Slots<'a>, ThinValues<'a, T>),
    /// A bitmap, and all the values.
    Thick(&'a [u64], &'a [T]),
}

/// Where the values of a thin span lie in it.
#[derive(Clone, Copy)]
pub(super) struct Slots<'a>(&'a [u16], Option<&'a [u64]>);

impl Slots<'_> {
    #[inline(always)]
    pub fn get(self, nth: usize) -> usize {
        self.1.map_or_else(|| self.0[nth].into(), |far| far[nth] as usize)
    }

    /// Each with its number.
    pub fn iter(self) -> impl Iterator<Item = (usize, usize)> {
        (0..self.1.map_or(self.0.len(), <[u64]>::len)).map(move |nth| (nth, self.get(nth)))
    }

    /// The numbers of those in a `part`.
    pub fn within(self, part: Range<usize>) -> Range<usize> {
        let before = |bound: usize| match self.1 {
            Some(far) => far.partition_point(|&place| place < bound as u64),
            None => self.0.partition_point(|&slot| usize::from(slot) < bound),
        };
        before(part.start)..before(part.end)
    }
}

pub(super) struct ThinValues<'a, T>(Place<'a, T>);

enum Place<'a, T> {
    Packed(&'a [T]),
    Dense { dense: &'a Dense, start: usize, slots: Slots<'a> },
}

impl<T: Element> ThinValues<'_, T> {
    /// The value of the `nth` slot of the list.
    #[inline(always)]
    pub fn get(&self, nth: usize) -> T {
        match self.0 {
            Place::Packed(values) => values[nth],
            Place::Dense { dense, start, slots } => {
                let at = start + slots.get(nth);
                // SAFETY: a touched value is in no gap.
                unsafe { dense.range::<T>(at..at + 1).as_ref()[0] }
            }
        }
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
        if let Some(values) = self.dense.get().and_then(Dense::complete) {
            return Ok(values);
        }
        let _alone = self.densifying.lock();
        let dense = match self.dense.get() {
            Some(dense) => dense,
            None => {
                let (mut dense, _) = self.allocate(self.pages_for_slice()).ok_or(self.no_memory())?;
                if !std::mem::replace(dense.is_complete.get_mut(), true) {
                    fill_by_turns(dense.values_mut(), self.fill_from::<T>(0));
                }
                self.unpack::<T>(dense)
            }
        };
        if dense.complete::<T>().is_none() {
            let fill = |gap: &Range<usize>| self.fill_from::<T>(gap.start as u64);
            // SAFETY: others read only set values until the array is complete, and we hold `densifying`.
            self.for_each_gap(|gap| unsafe { dense.fill_gap(gap.clone(), fill(&gap)) });
            dense.is_complete.store(true, Ordering::Release);
        }
        Ok(dense.complete().expect("it has just been completed"))
    }

    /// The stretches of the dense array that can be read as they are, each with its start. None, if it would take over `effort` steps to find them.
    pub(super) fn stretches<T: Element>(&self, effort: usize) -> Vec<(u64, &[T])> {
        let Some(dense) = self.dense.get() else { return Vec::new() };
        if let Some(values) = dense.complete() {
            return vec![(0, values)];
        }
        let mut stretches = Vec::<Range<usize>>::new();
        for (&start, span) in self.spans.iter().take(if self.spans.len() <= effort { effort } else { 0 }) {
            let (start, &Span::Thick { width, .. }) = (start as usize, span) else { continue };
            let joined = stretches.pop_if(|last| last.end == start).map_or(start, |last| last.start);
            stretches.push(joined..start + width as usize);
        }
        // SAFETY: a thick span is in no gap.
        stretches.into_iter().map(|it| (it.start as u64, unsafe { dense.range(it).as_ref() })).collect()
    }

    pub(super) fn slots_of(&self, first: usize, count: u16, far: u32) -> Slots<'_> {
        match self.far.get(far as usize) {
            Some((page, _)) => Slots(&[], Some(&page[first..][..count.into()])),
            None => Slots(&self.slots[first..][..count.into()], None),
        }
    }

    /// Calls `look` with the span that begins at `start`.
    #[inline(always)]
    pub(super) fn view<T: Element, R>(&self, start: u64, span: Span, look: impl FnOnce(View<T>) -> R) -> R {
        assert!(T::TYPE == self.ty || T::TYPE == self.word_type);
        // The lock comes first: it is refused, and the packed values are freed, only after `dense` is set.
        let guard = if self.dense.get().is_none() { self.packed.try_read().ok() } else { None };
        let (dense, start) = (self.dense.get(), start as usize);
        let packed = || guard.as_deref().expect("the values are packed until there is a dense array");
        let seen = look(match span {
            Span::Thin { first, count, far } => {
                let slots = self.slots_of(first, count, far);
                let place = match (self.far.get(far as usize), dense) {
                    (Some((page, _)), _) => {
                        Place::Packed(bytemuck::cast_slice(&page[first + usize::from(count)..]))
                    }
                    (None, Some(dense)) => Place::Dense { dense, start, slots },
                    (None, None) => {
                        Place::Packed(&bytemuck::cast_slice(&packed().thin)[first..][..count.into()])
                    }
                };
                View::Thin(slots, ThinValues(place))
            }
            Span::Thick { first, width } => {
                let values = match dense {
                    // SAFETY: a thick span is in no gap.
                    Some(dense) => unsafe { dense.range(start..start + width as usize).as_ref() },
                    None => &bytemuck::cast_slice(&packed().thick)[first * 64..][..width as usize],
                };
                View::Thick(&self.bits[first..][..values.len().div_ceil(64)], values)
            }
        });
        // If the slice was made meanwhile, its maker has left the packed values to their last reader.
        if let Some(guard) = guard {
            drop(guard);
            self.give_up_packed_if_dense();
        }
        seen
    }

    fn give_up_packed_if_dense(&self) {
        // Of a thread that has set `dense` and one that has just unlocked, at least one sees what the other did.
        fence(Ordering::SeqCst);
        if self.dense.get().is_some() {
            self.give_up_packed();
        }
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
        let (start, is_complete) =
            (NonNull::from(&mut words[..]).cast(), (is_zero && self.fill == [0; 2]).into());
        Some((Dense { words, start, ty: self.ty, len, pages, is_complete }, bits))
    }

    /// Moves the packed values into `dense`, which becomes the block's. Only one thread may be here.
    pub(super) fn unpack<T: Element>(&self, mut dense: Dense) -> &Dense {
        self.spread_into(dense.values_mut::<T>(), false);
        self.adopt(dense)
    }

    /// Makes `dense` the block's. It has the values of every span.
    pub(super) fn adopt(&self, dense: Dense) -> &Dense {
        let dense = self.dense.set(dense);
        self.give_up_packed_if_dense();
        dense
    }

    /// Replaces `out` with what [`values`](Self::values) would give, without making that.
    ///
    /// # Panics
    /// If `out` has not the block's shape.
    pub fn write_all<T: Element>(&self, out: &mut [T]) {
        assert_eq!((T::TYPE, out.len() as u64), self.shape());
        let (mut from, passes_cache) = (0, size_of_val(out) > CACHED_OUTPUT_BYTES);
        let thick = self.spans.iter().filter_map(|(&start, span)| match *span {
            Span::Thick { width, .. } => Some((start as usize, width as usize)),
            _ => None,
        });
        for (start, width) in thick.chain([(out.len(), 0)]) {
            let (gap, fill) = (&mut out[from..start], self.fill_from(from as u64));
            match passes_cache {
                true => write_past_cache(gap, |at| fill[at % 2]),
                false => fill_by_turns(gap, fill),
            }
            from = start + width;
        }
        self.spread_into(out, passes_cache);
    }

    /// Writes the set values to their places in `all`.
    pub(super) fn spread_into<T: Element>(&self, all: &mut [T], passes_cache: bool) {
        self.spans.iter().for_each(|(&start, &span)| self.spread_span((start, span), all, passes_cache));
    }

    pub(super) fn spread_span<T: Element>(
        &self,
        (start, span): (u64, Span),
        all: &mut [T],
        passes_cache: bool,
    ) {
        let out = &mut all[start as usize..];
        self.view(start, span, |view| match view {
            View::Thick(_, values) if passes_cache => {
                write_past_cache(&mut out[..values.len()], |at| values[at])
            }
            View::Thick(_, values) => out[..values.len()].copy_from_slice(values),
            View::Thin(slots, values) => slots.iter().for_each(|(nth, slot)| out[slot] = values.get(nth)),
        });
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
                Span::Thin { first, count, far } => self
                    .slots_of(first, count, far)
                    .iter()
                    .for_each(|(_, at)| pass(start + at..start + at + 1)),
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
        self.give_up_packed();
    }
}
