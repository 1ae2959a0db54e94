//! The memory of a page pool: a mapping that one process writes, and the other ranks of its host read in place.

use super::mman::{madvise, mmap, mmap_anonymous, munmap};
use rustix::fd::BorrowedFd;
use rustix::mm::{Advice, MapFlags, ProtFlags};
use std::io;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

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
    /// How this process frees its pages, if it may. It also does so when it exchanges them for huge ones.
    freeing: Option<Advice>,
    /// The kernel has refused that, as it does for locked memory.
    is_stuck: AtomicBool,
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

/// Maps the pages of some `words` for writing, all at once. Their contents stay. Where that is refused, they are mapped as they are used.
pub fn populate(words: &[u64]) {
    let skipped = words.as_ptr().addr() % rustix::param::page_size();
    let start = words.as_ptr().cast_mut().wrapping_byte_sub(skipped);
    // SAFETY: those pages are mapped, and this advice leaves their contents as they are.
    _ = unsafe { madvise(start.cast(), skipped + size_of_val(words), Advice::LinuxPopulateWrite) };
}

impl Region {
    /// Memory that no other process sees, unless there is no address space for it. It costs one system call.
    pub fn anonymous(bytes: usize) -> Option<Region> {
        Region::map(bytes, READ_WRITE, Some(Advice::LinuxDontNeed))
    }

    fn map(bytes: usize, protection: ProtFlags, freeing: Option<Advice>) -> Option<Region> {
        let flags = MapFlags::PRIVATE | MapFlags::NORESERVE;
        // SAFETY: the kernel chooses the address, so nothing is replaced.
        let start = unsafe { mmap_anonymous(null_mut(), bytes.max(1), protection, flags) }.ok()?;
        Some(Region::new(start.cast(), bytes, freeing))
    }

    fn new(start: *mut u8, bytes: usize, freeing: Option<Advice>) -> Region {
        Region {
            start,
            bytes,
            freeing,
            is_stuck: false.into(),
            huge_bytes: 0.into(),
            usable_bytes: bytes.into(),
        }
    }

    /// The first `bytes` of `file`, which need not stay open. A forked child does not inherit the mapping.
    ///
    /// The file must be sealed against shrinking, since touching a page beyond its end raises SIGBUS.
    /// It must not be sealed against writes, or its pages can never be freed.
    pub fn shared(file: BorrowedFd<'_>, bytes: usize, access: Access) -> Option<Region> {
        let protection = if access == Access::Read { ProtFlags::READ } else { READ_WRITE };
        // A file's huge pages can be mapped only at their own alignment, which the kernel does not choose by itself.
        let room = Region::map(bytes.checked_add(HUGE_PAGE_BYTES)?, ProtFlags::empty(), None);
        let hint =
            room.map_or(null_mut(), |room| room.start.map_addr(|at| at.next_multiple_of(HUGE_PAGE_BYTES)));
        // SAFETY: the address is only a hint, so nothing is replaced.
        let start = unsafe { mmap(hint.cast(), bytes.max(1), protection, MapFlags::SHARED, file, 0) }.ok()?;
        let region =
            Region::new(start.cast(), bytes, (access == Access::Write).then_some(Advice::LinuxRemove));
        // SAFETY: the pages are ours, and this advice leaves their contents as they are.
        match unsafe { madvise(start, bytes, Advice::LinuxDontFork) } {
            // Some sandboxes and emulators lack it.
            Err(error)
                if !matches!(error.raw_os_error(), Some(libc::EINVAL | libc::ENOSYS | libc::EPERM)) =>
            {
                None
            }
            _ => Some(region),
        }
    }

    /// Whether this process has address space for `bytes` more of other processes' pools.
    pub fn would_fit(bytes: usize) -> bool {
        Region::map(bytes, ProtFlags::empty(), None).is_some()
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
        self.freeing.is_some() && !self.is_stuck.load(Relaxed)
    }

    /// Makes only the first `bytes` usable. The pages beyond are freed, and what they held is lost.
    ///
    /// # Errors
    /// If the kernel keeps them. They then stay usable, and [`may_free_pages`](Self::may_free_pages) is false for good.
    pub fn limit(&self, bytes: usize) -> io::Result<()> {
        assert!(bytes <= self.bytes);
        let (start, end) = (bytes.next_multiple_of(rustix::param::page_size()), self.usable_bytes());
        if start < end {
            let advice = self.freeing.ok_or(io::ErrorKind::PermissionDenied)?;
            // SAFETY: the pages are ours, and those who go through `as_ptr` expect any bytes.
            unsafe { madvise(self.start.add(start).cast(), end - start, advice) }
                .inspect_err(|_| self.is_stuck.store(true, Relaxed))?;
        }
        self.set_usable(bytes);
        Ok(())
    }

    /// Makes all of it usable again.
    pub fn lift_limit(&self) {
        self.set_usable(self.bytes);
    }

    fn set_usable(&self, bytes: usize) {
        let before = self.usable_bytes.swap(bytes, Relaxed);
        if bytes != before {
            self.huge_bytes.fetch_min(bytes.min(before) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES, Relaxed);
        }
    }

    /// Its first byte. Only the owner may write through this.
    pub fn as_ptr(&self) -> *mut u8 {
        self.start
    }

    /// Faults in a range for writing, if the system can (Linux 5.14). Its contents stay, so a refusal costs only time.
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
        if bytes <= from || self.freeing.is_none() {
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

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::fd::AsFd;
    use rustix::fs::{self, MemfdFlags, SealFlags};

    const BYTES: usize = 1 << 20;

    #[test]
    fn a_limit_frees_a_files_pages_or_else_fails_and_leaves_them_usable() {
        for is_sealed in [false, true] {
            let file = fs::memfd_create("test", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING).unwrap();
            fs::ftruncate(&file, BYTES as u64).unwrap();
            let region = Region::shared(file.as_fd(), BYTES, Access::Write).unwrap();
            // SAFETY: these are the region's bytes.
            unsafe { region.as_ptr().write_bytes(1, BYTES) };
            if is_sealed {
                fs::fcntl_add_seals(&file, SealFlags::FUTURE_WRITE).unwrap();
            }
            assert_eq!([region.limit(BYTES / 4).is_ok(), region.may_free_pages()], [!is_sealed; 2]);
            let held = fs::fstat(&file).unwrap().st_blocks as usize * 512;
            assert_eq!([held, region.usable_bytes()], [if is_sealed { BYTES } else { BYTES / 4 }; 2]);
        }
    }
}
