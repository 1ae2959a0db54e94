//! Large arrays, in anonymous mappings of the library's own.
//!
//! Only this module and `region` call `madvise`, and only on what they have mapped themselves. The heap is the
//! program's: advice there outlives the allocation, and an MPI library may have registered its pages.

use super::Allowance;
use super::fork::SetOnce;
use super::memory_file::MemoryFile;
use super::mman::{madvise, mmap_anonymous, munmap};
use super::region::HUGE_PAGE_BYTES;
use bytemuck::Pod;
use rustix::mm::{Advice, MapFlags, ProtFlags};
use rustix::param::page_size;
use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

static BEFORE_UNMAP: OnceLock<fn(usize)> = OnceLock::new();

/// Has `hook` called with the size of each large array just before it is unmapped. Only a process's first hook counts.
///
/// Such arrays bypass the allocator, so a memory profiler needs this beside it. The hook runs where the allocator does, under its rules.
pub fn before_unmap(hook: fn(usize)) {
    BEFORE_UNMAP.get_or_init(|| hook);
}

type Shield = fn(&mut dyn FnMut());
static SHIELD: OnceLock<Shield> = OnceLock::new();

/// Has `shield` run the brief work in which a caller's thread holds a lock that the node needs, so that it can block signals.
pub fn shield_locks(shield: Shield) {
    SHIELD.get_or_init(|| shield);
}

/// Runs `work` under the shield, if there is one.
pub fn uninterrupted<R>(work: impl FnOnce() -> R) -> R {
    let Some(shield) = SHIELD.get() else { return work() };
    let (mut work, mut result) = (Some(work), None);
    shield(&mut || result = work.take().map(|work| work()));
    result.expect("a shield runs its work once")
}

static EXPECTS_COPIES: AtomicBool = AtomicBool::new(false);

/// Says that this process will ask for copies of its blocks. Small ones are then mapped too, so that a copy can share their pages.
pub fn expect_copies() {
    EXPECTS_COPIES.store(true, Relaxed);
}

/// An array in a mapping of its own. Pages are resident from their first write until they are given up.
///
/// Invariant: exactly the pages that hold `start[..len]` are mapped.
#[derive(Debug)]
pub struct Mapping<T: Pod> {
    start: NonNull<T>,
    len: usize,
    /// Holds its pages from its first [`copy_on_write`](Mapping::copy_on_write) on.
    file: SetOnce<MemoryFile>,
}

// SAFETY: it owns its values as a `Box<[T]>` does.
unsafe impl<T: Pod + Send> Send for Mapping<T> {}
// SAFETY: likewise.
unsafe impl<T: Pod + Sync> Sync for Mapping<T> {}

impl<T: Pod> Mapping<T> {
    /// `len` zeros, aligned to a page, unless there is no memory for them.
    pub fn zeroed(len: usize) -> Option<Mapping<T>> {
        const { assert!(size_of::<T>() > 0 && align_of::<T>() <= 4096) };
        if len == 0 {
            return Some(Mapping::default());
        }
        let (bytes, access) = (len.checked_mul(size_of::<T>())?, ProtFlags::READ | ProtFlags::WRITE);
        Allowance::take(bytes)?;
        // SAFETY: the kernel chooses the address, so nothing is replaced.
        let start = unsafe { mmap_anonymous(std::ptr::null_mut(), bytes, access, MapFlags::PRIVATE) }.ok()?;
        Some(Mapping { start: NonNull::new(start.cast())?, len, file: SetOnce::default() })
    }

    /// A copy that shares each page until it is written to, if the system allows. The first one moves the array.
    /// Arrays with a low `serial` are the first to have no further copy.
    ///
    /// # Safety
    /// Only one thread may be here. Nothing may write to the array while the copy lives, nor later unless it
    /// [`is_reusable`](Buffer::is_reusable).
    pub unsafe fn copy_on_write(&self, serial: u64) -> Option<Mapping<T>> {
        let bytes = Self::page_bytes(self.len);
        let descriptor = if let Some(file) = self.file.get() {
            file.descriptor()?
        } else {
            let pages = std::ptr::slice_from_raw_parts_mut(self.start.as_ptr().cast(), bytes);
            let (file, descriptor) = MemoryFile::new(pages, serial)?;
            // Set first, so that a child that is forked halfway knows that some pages are shared.
            let file = self.file.set(file);
            // SAFETY: the pages are ours by the invariant, and the caller excludes writes.
            unsafe { file.take_over(&descriptor, pages) }?;
            descriptor
        };
        let start = NonNull::new(self.file.get()?.map_copy(&descriptor, bytes)?.cast())?;
        Some(Mapping { start, len: self.len, file: SetOnce::default() })
    }

    /// For an array that will be written all over: small pages would cost a fault each, and keep missing the TLB.
    pub fn prefer_huge_pages(&mut self) {
        self.advise(Advice::LinuxHugepage);
    }

    /// For an array of which little will be written: on some systems each write would otherwise take a huge page.
    pub fn avoid_huge_pages(&mut self) {
        self.advise(Advice::LinuxNoHugepage);
    }

    fn advise(&mut self, advice: Advice) {
        let bytes = Self::page_bytes(self.len);
        if bytes >= HUGE_PAGE_BYTES {
            // SAFETY: the pages are ours, and advice on their size leaves their contents as they are.
            _ = unsafe { madvise(self.start.as_ptr().cast(), bytes, advice) };
        }
    }

    /// Unmaps what lies beyond `len`.
    pub fn truncate(&mut self, len: usize) {
        let (kept, all) = (Self::page_bytes(len.min(self.len)), Self::page_bytes(self.len));
        self.len = len.min(self.len);
        if kept < all {
            BEFORE_UNMAP.get().inspect(|hook| hook(all - kept));
            // SAFETY: the pages are ours, and no slice reaches them any more.
            _ = unsafe { munmap(self.start.as_ptr().byte_add(kept).cast(), all - kept) };
            self.file.get().inspect(|file| file.truncate(kept));
        }
    }

    /// The size of the whole pages that hold `len` values.
    fn page_bytes(len: usize) -> usize {
        (len * size_of::<T>()).next_multiple_of(page_size())
    }
}

impl<T: Pod> Default for Mapping<T> {
    fn default() -> Mapping<T> {
        Mapping { start: NonNull::dangling(), len: 0, file: SetOnce::default() }
    }
}

impl<T: Pod> Drop for Mapping<T> {
    fn drop(&mut self) {
        self.truncate(0);
    }
}

impl<T: Pod> Deref for Mapping<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        // SAFETY: by the invariant the values are mapped, and any bytes are a valid `Pod`.
        unsafe { std::slice::from_raw_parts(self.start.as_ptr(), self.len) }
    }
}

impl<T: Pod> DerefMut for Mapping<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as in `deref`, and the borrow is unique.
        unsafe { std::slice::from_raw_parts_mut(self.start.as_ptr(), self.len) }
    }
}

/// Whether the allocator may keep an array's memory once it is freed.
#[derive(Clone, Copy, Debug)]
pub enum Freed {
    /// It may, below the size of a huge page. The next round then gets it without page faults.
    MayBeCached,
    /// It may not, beyond a few pages: the same share of the budget is about to be used for something else.
    GoesToKernel,
    /// It may not, beyond one page: only a mapping can share its pages with a copy.
    AfterCopies,
}

impl Freed {
    /// For a block's dense array. A copy of one on the heap would take as much memory again.
    pub fn for_a_block() -> Freed {
        if EXPECTS_COPIES.load(Relaxed) { Freed::AfterCopies } else { Freed::MayBeCached }
    }
}

/// An array of any size. A small one is on the heap, since a mapping costs two system calls and a whole page.
#[derive(Debug)]
pub enum Buffer<T: Pod> {
    /// It is never advised.
    Heap(Vec<T>),
    /// It prefers huge pages.
    Mapped(Mapping<T>),
}

impl<T: Pod> Buffer<T> {
    /// `len` zeros, unless there is no memory for them.
    pub fn zeroed(len: usize, freed: Freed) -> Option<Buffer<T>> {
        let mapped_from_bytes = match freed {
            Freed::MayBeCached => HUGE_PAGE_BYTES,
            Freed::GoesToKernel => 32 << 10,
            Freed::AfterCopies => 4 << 10,
        };
        if len.saturating_mul(size_of::<T>()) < mapped_from_bytes {
            Allowance::take(len * size_of::<T>())?;
            return bytemuck::allocation::try_zeroed_vec(len).ok().map(Buffer::Heap);
        }
        let mut mapping = Mapping::zeroed(len)?;
        mapping.prefer_huge_pages();
        Some(Buffer::Mapped(mapping))
    }

    /// Whether it may take other values. It may not if a forked child, or the parent, can see its pages.
    pub fn is_reusable(&self) -> bool {
        let Buffer::Mapped(mapping) = self else { return true };
        mapping.file.get().is_none_or(MemoryFile::is_reusable)
    }

    /// For one that is used again: see [`Mapping::copy_on_write`].
    pub fn set_serial(&self, serial: u64) {
        if let Buffer::Mapped(mapping) = self {
            mapping.file.get().inspect(|file| file.set_serial(serial));
        }
    }
}

impl<T: Pod> Default for Buffer<T> {
    fn default() -> Buffer<T> {
        Buffer::Heap(Vec::new())
    }
}

impl<T: Pod + PartialEq> PartialEq for Buffer<T> {
    fn eq(&self, other: &Buffer<T>) -> bool {
        self[..] == other[..]
    }
}

impl<T: Pod + Eq> Eq for Buffer<T> {}

impl<T: Pod> Deref for Buffer<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        match self {
            Buffer::Heap(values) => values,
            Buffer::Mapped(mapping) => mapping,
        }
    }
}

impl<T: Pod> DerefMut for Buffer<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        match self {
            Buffer::Heap(values) => values,
            Buffer::Mapped(mapping) => mapping,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mapping_starts_as_zeros_and_keeps_what_lies_before_a_cut() {
        let mut mapping = Mapping::<u32>::zeroed(10 * page_size()).unwrap();
        assert!(mapping.iter().all(|&value| value == 0));
        mapping.fill(7);
        for (cut, left) in [(usize::MAX, 10 * page_size()), (page_size() + 1, page_size() + 1), (0, 0)] {
            mapping.truncate(cut);
            assert_eq!(mapping[..], vec![7; left]);
        }
    }

    #[test]
    fn the_hook_hears_of_every_page_that_is_unmapped() {
        thread_local!(static HEARD_BYTES: std::cell::Cell<usize> = const { std::cell::Cell::new(0) });
        before_unmap(|bytes| HEARD_BYTES.set(HEARD_BYTES.get() + bytes));
        let mut mapping = Mapping::<u8>::zeroed(10 * page_size()).unwrap();
        mapping.truncate(page_size() + 1);
        assert_eq!(HEARD_BYTES.get(), 8 * page_size());
        drop(mapping);
        assert_eq!(HEARD_BYTES.get(), 10 * page_size());
    }

    #[test]
    fn a_mapping_too_large_for_the_machine_is_refused() {
        assert!(
            [usize::MAX, usize::MAX / 8, 1 << 57].iter().all(|&len| Mapping::<u64>::zeroed(len).is_none())
        );
    }
}
