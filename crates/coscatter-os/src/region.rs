//! The memory of a page pool: a mapping that one process writes, and the other ranks of its host read in place.

use super::mman::{madvise, mmap, mmap_anonymous, munmap};
use rustix::fd::BorrowedFd;
use rustix::mm::{Advice, MapFlags, ProtFlags};
use std::ptr::null_mut;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// The size of a transparent huge page.
pub const HUGE_PAGE_BYTES: usize = 2 << 20;
const READ_WRITE: ProtFlags = ProtFlags::READ.union(ProtFlags::WRITE);

/// Linux's number on every architecture. Not every C library names it.
pub(super) const MADV_COLLAPSE: libc::c_int = 25;
/// Each request for huge pages interrupts all cores, and the caller waits while they are zeroed: a few milliseconds for these.
const HUGE_STEP_BYTES: usize = 4 * HUGE_PAGE_BYTES;

/// A page-aligned mapping, which is zero until it is written and is unmapped on drop.
///
/// It gives out no slices: another process may change its bytes at any time.
#[derive(Debug)]
pub struct Region {
    start: *mut u8,
    bytes: usize,
    /// Whether this process may free its pages, as it does when it exchanges them for huge ones.
    may_free_pages: bool,
    /// Huge pages have been asked for up to here.
    huge_bytes: AtomicUsize,
    /// No page beyond so many is resident.
    usable_bytes: AtomicUsize,
}

// SAFETY: a mapping belongs to no thread, and whoever goes through `as_ptr` answers for that access.
unsafe impl Send for Region {}
// SAFETY: likewise.
unsafe impl Sync for Region {}

/// What a process may do with the file of a pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Only read it: it is a neighbour's.
    Read,
    /// Write it.
    Write,
    /// Write it. Its pages have been allocated, and stay so: the kernel might refuse them a second time.
    WriteReserved,
}

impl Region {
    /// Memory that no other process sees, unless there is no address space for it. It costs one system call.
    pub fn anonymous(bytes: usize) -> Option<Region> {
        Region::map(bytes, READ_WRITE, true)
    }

    fn map(bytes: usize, protection: ProtFlags, may_free_pages: bool) -> Option<Region> {
        let flags = MapFlags::PRIVATE | MapFlags::NORESERVE;
        // SAFETY: the kernel chooses the address, so nothing is replaced.
        let start = unsafe { mmap_anonymous(null_mut(), bytes.max(1), protection, flags) }.ok()?;
        Some(Region {
            start: start.cast(),
            bytes,
            may_free_pages,
            huge_bytes: AtomicUsize::new(0),
            usable_bytes: bytes.into(),
        })
    }

    /// The first `bytes` of `file`, which need not stay open. A forked child does not inherit the mapping.
    ///
    /// The file must be sealed against shrinking, since touching a page beyond its end raises SIGBUS.
    pub fn shared(file: BorrowedFd<'_>, bytes: usize, access: Access) -> Option<Region> {
        let protection = if access == Access::Read { ProtFlags::READ } else { READ_WRITE };
        // A file's huge pages can be mapped only at their own alignment, which the kernel does not choose by itself.
        let room = Region::map(bytes.checked_add(HUGE_PAGE_BYTES)?, ProtFlags::empty(), false);
        let hint =
            room.map_or(null_mut(), |room| room.start.map_addr(|at| at.next_multiple_of(HUGE_PAGE_BYTES)));
        // SAFETY: the address is only a hint, so nothing is replaced.
        let start = unsafe { mmap(hint.cast(), bytes.max(1), protection, MapFlags::SHARED, file, 0) }.ok()?;
        // SAFETY: the pages are ours, and this advice leaves their contents as they are.
        _ = unsafe { madvise(start, bytes, Advice::LinuxDontFork) };
        let may_free_pages = access == Access::Write;
        Some(Region {
            start: start.cast(),
            bytes,
            may_free_pages,
            huge_bytes: AtomicUsize::new(0),
            usable_bytes: bytes.into(),
        })
    }

    /// Whether this process has address space for `bytes` more of other processes' pools.
    pub fn would_fit(bytes: usize) -> bool {
        Region::map(bytes, ProtFlags::empty(), false).is_some()
    }

    /// Its size.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// So many of its first bytes may be touched.
    pub fn usable_bytes(&self) -> usize {
        self.usable_bytes.load(Relaxed)
    }

    /// Whether [`limit`](Self::limit) can give any memory back.
    pub fn may_free_pages(&self) -> bool {
        self.may_free_pages
    }

    /// Makes only the first `bytes` usable. The pages beyond are freed, and what they held is lost.
    pub fn limit(&self, bytes: usize) {
        assert!(bytes == self.bytes || (bytes < self.bytes && self.may_free_pages));
        let (start, end) =
            (bytes.next_multiple_of(rustix::param::page_size()), self.usable_bytes.swap(bytes, Relaxed));
        if bytes != end {
            self.huge_bytes.fetch_min(bytes.min(end) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES, Relaxed);
        }
        // The first advice frees a file's pages, and the second private ones.
        for advice in [Advice::LinuxRemove, Advice::LinuxDontNeed].into_iter().filter(|_| start < end) {
            // SAFETY: the pages are ours, and those who go through `as_ptr` expect any bytes.
            _ = unsafe { madvise(self.start.add(start).cast(), end - start, advice) };
        }
    }

    /// Its first byte. Only the owner may write through this.
    pub fn as_ptr(&self) -> *mut u8 {
        self.start
    }

    /// Faults in a range for writing, if the system can (Linux 5.14). Its contents stay.
    pub fn populate(&self, range: std::ops::Range<usize>) {
        assert!(range.end <= self.bytes);
        let start = range.start - range.start % rustix::param::page_size();
        // SAFETY: the pages are ours, and this advice leaves their contents as they are.
        _ = unsafe { madvise(self.start.add(start).cast(), range.end - start, Advice::LinuxPopulateWrite) };
    }

    /// Asks that the first `bytes`, and a few more, lie in huge pages. Their contents stay, and they become resident.
    ///
    /// A partitioner writes to thousands of places in turn, and in small pages each write would miss the TLB.
    /// Shared memory gets huge pages only on request (Linux 6.1). Where that is refused, the small ones stay.
    pub fn prefer_huge_pages(&self, bytes: usize) {
        let from = self.huge_bytes.load(Relaxed);
        if bytes <= from || !self.may_free_pages {
            return;
        }
        let end = bytes
            .max((2 * from).min(from + HUGE_STEP_BYTES))
            .next_multiple_of(HUGE_PAGE_BYTES)
            .min(self.usable_bytes());
        self.huge_bytes.store(end, Relaxed);
        // SAFETY: the pages are ours, and neither advice changes what they hold.
        unsafe {
            // The kernel does not collapse a range that has no page yet.
            for at in (from..end).step_by(HUGE_PAGE_BYTES) {
                _ = madvise(self.start.add(at).cast(), 1, Advice::LinuxPopulateWrite);
            }
            libc::madvise(self.start.add(from).cast(), end - from, MADV_COLLAPSE);
        }
    }
}

impl Drop for Region {
    fn drop(&mut self) {
        // SAFETY: the pages are ours, and pointers into them are good only while `self` lives.
        _ = unsafe { munmap(self.start.cast(), self.bytes.max(1)) };
    }
}
