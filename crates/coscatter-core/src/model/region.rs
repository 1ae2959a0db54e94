//! The memory of a page pool: a mapping that one process writes, and the other ranks of its host read in place.

use rustix::fd::BorrowedFd;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, mmap_anonymous, munmap};
use rustix::param::page_size;
use std::ptr::null_mut;

const READ_WRITE: ProtFlags = ProtFlags::READ.union(ProtFlags::WRITE);

/// A page-aligned mapping, which is zero until it is written and is unmapped on drop.
///
/// It gives out no slices: another process may change its bytes at any time.
#[derive(Debug)]
pub struct Region {
    start: *mut u8,
    bytes: usize,
    /// How its pages return to the kernel, if this process may return them.
    release: Option<Advice>,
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
    /// Write it, and give its pages back.
    Write,
    /// Write it. Its pages have been allocated, and stay so: the kernel might refuse them a second time.
    WriteReserved,
}

impl Region {
    /// Memory that no other process sees, unless there is no address space for it. It costs one system call.
    pub fn anonymous(bytes: usize) -> Option<Region> {
        let flags = MapFlags::PRIVATE | MapFlags::NORESERVE;
        // SAFETY: the kernel chooses the address, so nothing is replaced.
        let start = unsafe { mmap_anonymous(null_mut(), bytes.max(1), READ_WRITE, flags) }.ok()?;
        Some(Region { start: start.cast(), bytes, release: Some(Advice::LinuxDontNeed) })
    }

    /// The first `bytes` of `file`, which need not stay open. A forked child does not inherit the mapping.
    ///
    /// The file must be sealed against shrinking, since touching a page beyond its end raises SIGBUS.
    pub fn shared(file: BorrowedFd<'_>, bytes: usize, access: Access) -> Option<Region> {
        let protection = if access == Access::Read { ProtFlags::READ } else { READ_WRITE };
        // SAFETY: the kernel chooses the address, so nothing is replaced.
        let start = unsafe { mmap(null_mut(), bytes.max(1), protection, MapFlags::SHARED, file, 0) }.ok()?;
        // SAFETY: the pages are ours, and this advice leaves their contents as they are.
        _ = unsafe { madvise(start, bytes, Advice::LinuxDontFork) };
        let release = (access == Access::Write).then_some(Advice::LinuxRemove);
        Some(Region { start: start.cast(), bytes, release })
    }

    /// Whether this process has address space for `bytes` more of other processes' pools.
    pub fn would_fit(bytes: usize) -> bool {
        // SAFETY: the kernel chooses the address, so nothing is replaced.
        let start =
            unsafe { mmap_anonymous(null_mut(), bytes.max(1), ProtFlags::empty(), MapFlags::PRIVATE) };
        start.map(|start| Region { start: start.cast(), bytes, release: None }).is_ok()
    }

    /// Its size.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Its first byte. Only the owner may write through this.
    pub fn as_ptr(&self) -> *mut u8 {
        self.start
    }

    /// Returns the whole pages from `from_byte` on to the kernel, and everybody then reads zeros there.
    ///
    /// This does nothing to a neighbour's pool, or to a [reserved](Access::WriteReserved) one.
    pub fn give_back(&self, from_byte: usize) {
        let kept = from_byte.min(self.bytes).next_multiple_of(page_size());
        if let Some(advice) = self.release.filter(|_| kept < self.bytes) {
            // SAFETY: the pages are ours and stay mapped. This is as a write of zeros through `as_ptr`.
            _ = unsafe { madvise(self.start.add(kept).cast(), self.bytes - kept, advice) };
        }
    }
}

impl Drop for Region {
    fn drop(&mut self) {
        // SAFETY: the pages are ours, and pointers into them are good only while `self` lives.
        _ = unsafe { munmap(self.start.cast(), self.bytes.max(1)) };
    }
}
