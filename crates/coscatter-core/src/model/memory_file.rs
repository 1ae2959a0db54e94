//! Copy-on-write within one process, which Linux has only for files.
//!
//! An array moves into an anonymous file, and keeps its address and its contents. From then on a private mapping
//! of that file is a copy, which shares each page until it is written to.
//!
//! Invariant: the array does not change while there is such a copy, or once a forked child may share the file.

use super::fork::Mark;
use super::mman::mmap;
use super::region::{HUGE_PAGE_BYTES, MADV_COLLAPSE, Region};
use super::standard_streams;
use rustix::fd::OwnedFd;
use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use rustix::io::pwrite;
use rustix::mm::{MapFlags, ProtFlags};
use rustix::process::{Resource, getrlimit};
use std::cmp::Reverse;
use std::ffi::c_void;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, Weak};

const READ_WRITE: ProtFlags = ProtFlags::READ.union(ProtFlags::WRITE);
/// Enough for the blocks of the memory bound at the greatest `keep`. A program that holds on to thousands of
/// results must not use up the descriptors that its sockets need, so that of the oldest block is closed for a new one.
const MOST_OPEN_FILES: usize = 64 + 6;
/// Each takes two mappings, of the 65,530 that Linux usually allows a process.
const MOST_FILES: usize = 8192;

/// The files of small arrays stay open only if the process may have so many descriptors.
const AMPLE_DESCRIPTORS: u64 = 1024;

/// Those of large arrays and of small ones, which must not take the files that save the most.
static FILES: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; 2];
/// Likewise. Nobody waits for these locks: in a forked child the holder may be gone.
static OPEN_FILES: [Mutex<Vec<OpenFile>>; 2] = [const { Mutex::new(Vec::new()) }; 2];

struct OpenFile {
    descriptor: Arc<OwnedFd>,
    /// That of the block whose values it holds. The order of the files won't do: an expired block may get one last.
    serial: u64,
}

#[derive(Debug)]
pub(super) struct MemoryFile {
    /// Without it the array can have no further copy.
    kept: Weak<OwnedFd>,
    /// Where the array begins in the file. A huge page can be mapped only where address and offset are both aligned.
    offset: usize,
    made: Mark,
    is_small: bool,
    is_whole: AtomicBool,
}

impl MemoryFile {
    /// An empty file for the array in `pages`, if the limits allow one. With it comes its descriptor, which may not stay open.
    pub fn new(pages: *mut [u8], serial: u64) -> Option<(MemoryFile, Arc<OwnedFd>)> {
        let is_small = pages.len() < HUGE_PAGE_BYTES;
        // Writing beyond `ulimit -f` raises a signal. Huge pages give way to that.
        let limit = getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX);
        let aligned = if is_small { 0 } else { pages.addr() % HUGE_PAGE_BYTES };
        let offset = [aligned, 0].into_iter().find(|offset| (offset + pages.len()) as u64 <= limit)?;
        let is_short =
            is_small && getrlimit(Resource::Nofile).current.is_some_and(|it| it < AMPLE_DESCRIPTORS);
        if FILES[usize::from(is_small)].load(SeqCst) >= MOST_FILES {
            return None;
        }
        let made = Mark::now();
        let file =
            standard_streams::avoid(|| memfd_create("block of coscatter", MemfdFlags::CLOEXEC)).ok()?;
        let file = Arc::new(file);
        FILES[usize::from(is_small)].fetch_add(1, SeqCst);
        if let Some(mut open) = OPEN_FILES[usize::from(is_small)].try_lock().ok().filter(|_| !is_short) {
            open.push(OpenFile { descriptor: file.clone(), serial });
            open.sort_by_key(|it| Reverse(it.serial));
            open.truncate(MOST_OPEN_FILES);
        }
        Some((
            MemoryFile { kept: Arc::downgrade(&file), offset, made, is_small, is_whole: false.into() },
            file,
        ))
    }

    /// Its array now belongs to another block.
    pub fn set_serial(&self, serial: u64) {
        if let Ok(mut open) = OPEN_FILES[usize::from(self.is_small)].try_lock() {
            let own = open.iter_mut().filter(|it| Arc::as_ptr(&it.descriptor) == self.kept.as_ptr());
            own.for_each(|it| it.serial = serial);
        }
    }

    pub fn descriptor(&self) -> Option<Arc<OwnedFd>> {
        self.kept.upgrade()
    }

    /// Writes the array to the file, and maps the file in its place. Other threads may read it meanwhile.
    ///
    /// # Safety
    /// `pages` must be those that the file was made for, of a mapping of ours. Nobody may write to them during the call.
    pub unsafe fn take_over(&self, file: &OwnedFd, pages: *mut [u8]) -> Option<()> {
        let (flags, end) = (MapFlags::SHARED | MapFlags::FIXED, self.offset + pages.len());
        // A huge page at a time, so that little is held twice.
        for step in (0..end).step_by(HUGE_PAGE_BYTES) {
            let at = step.max(self.offset);
            let bytes = end.min(step + HUGE_PAGE_BYTES) - at;
            // SAFETY: the pages are ours, and are replaced at one go by others with the same contents.
            unsafe {
                let start = pages.cast::<u8>().add(at - self.offset);
                let written = pwrite(file, std::slice::from_raw_parts(start, bytes), at as u64);
                (written == Ok(bytes)).then_some(())?;
                mmap(start.cast(), bytes, READ_WRITE, flags, file, at as u64).ok()?;
                // In small pages, faulting a copy in costs as much as copying would. Where this is refused, they stay.
                libc::madvise(start.cast(), bytes, MADV_COLLAPSE);
            }
        }
        self.is_whole.store(true, SeqCst);
        Some(())
    }

    /// A new private mapping of the array, which the caller must unmap.
    pub fn map_copy(&self, file: &OwnedFd, bytes: usize) -> Option<*mut c_void> {
        self.is_whole.load(SeqCst).then_some(())?;
        let room = Region::anonymous(bytes + 2 * HUGE_PAGE_BYTES)?.as_ptr();
        let hint = room.map_addr(|at| at.next_multiple_of(HUGE_PAGE_BYTES) + self.offset);
        // SAFETY: the address is only a hint, so nothing is replaced.
        unsafe { mmap(hint.cast(), bytes, READ_WRITE, MapFlags::PRIVATE, file, self.offset as u64) }.ok()
    }

    /// Whether the array may take other values, once this process has no more use for these.
    pub fn is_reusable(&self) -> bool {
        self.kept.strong_count() > 0 && self.is_whole.load(SeqCst) && !self.made.has_forked_since()
    }

    /// Frees the pages beyond `bytes`, unless another process may need them.
    pub fn truncate(&self, bytes: usize) {
        if let Some(file) = self.descriptor().filter(|_| self.is_reusable()) {
            _ = ftruncate(file, (self.offset + bytes) as u64);
        }
    }
}

impl Drop for MemoryFile {
    fn drop(&mut self) {
        FILES[usize::from(self.is_small)].fetch_sub(1, SeqCst);
        if let Ok(mut open) = OPEN_FILES[usize::from(self.is_small)].try_lock() {
            open.retain(|it| Arc::as_ptr(&it.descriptor) != self.kept.as_ptr());
        }
    }
}
