//! Copy-on-write within one process, which Linux has only for files.
//!
//! An array moves into an anonymous file, and keeps its address and its contents. From then on a private mapping
//! of that file is a copy, which shares each page until it is written to. `ulimit -f` limits each file, so a larger array has several *parts*.
//!
//! Invariant: the array does not change while there is such a copy, or once a forked child may share the file.

use super::file_size::growing_a_file;
use super::fork::Mark;
use super::mman::{mmap, munmap};
use super::region::{HUGE_PAGE_BYTES, MADV_COLLAPSE, Region};
use super::standard_streams;
use rustix::fd::OwnedFd;
use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use rustix::io::pwrite;
use rustix::mm::{MapFlags, ProtFlags};
use rustix::process::{Resource, getrlimit};
use rustix::thread::{Timespec, nanosleep};
use std::cmp::Reverse;
use std::ffi::c_void;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize, fence};
use std::sync::{Arc, Mutex, OnceLock, Weak};

const READ_WRITE: ProtFlags = ProtFlags::READ.union(ProtFlags::WRITE);
/// Enough for the blocks of the memory bound at the greatest `keep`. A program that holds on to thousands of
/// results must not use up the descriptors that its sockets need, so that of the oldest block is closed for a new one.
const MOST_OPEN_FILES: usize = 64 + 6;
/// Each takes two mappings, of the 65,530 that Linux usually allows a process.
const MOST_FILES: usize = 8192;
/// All parts of an array are open at once.
const MOST_PARTS: usize = 64;
/// A file that is not listed is closed at once, so a new one waits for the list's lock, though not for good.
const LISTING_TRIES: usize = 500;

static SPARE_DESCRIPTORS: OnceLock<fn() -> u64> = OnceLock::new();

/// Has `count` say how many descriptors are free beyond those that the worlds need. The files of arrays keep at most half.
pub fn ask_for_spare_descriptors(count: fn() -> u64) {
    SPARE_DESCRIPTORS.get_or_init(|| count);
}

/// The descriptors of a file's parts.
type Parts = Arc<Vec<OwnedFd>>;

/// Those of large arrays and of small ones, which must not take the files that save the most.
static FILES: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; 2];
/// Likewise. Nobody blocks on these locks: in a forked child the holder may be gone.
static OPEN_FILES: [Mutex<Vec<OpenFile>>; 2] = [const { Mutex::new(Vec::new()) }; 2];
/// Whether that list may have the file of an array that is gone. Whoever had the lock then closes it.
static HAS_UNUSED: [AtomicBool; 2] = [const { AtomicBool::new(false) }; 2];

struct OpenFile {
    descriptor: Parts,
    is_used: Arc<AtomicBool>,
    /// That of the block whose values it holds. The order of the files won't do: an expired block may get one last.
    serial: u64,
}

#[derive(Debug)]
pub(super) struct MemoryFile {
    /// Without it the array can have no further copy.
    kept: Weak<Vec<OwnedFd>>,
    is_used: Arc<AtomicBool>,
    parts: usize,
    /// The size of each but the last: whole huge pages, if there are several.
    part_bytes: usize,
    /// Where the array begins in the file. A huge page can be mapped only where address and offset are both aligned.
    offset: usize,
    made: Mark,
    is_small: bool,
    is_whole: AtomicBool,
}

/// Changes a list of open files, unless another thread is at it.
fn with_open_files(is_small: bool, change: impl FnOnce(&mut Vec<OpenFile>)) {
    let (list, has_unused) = (&OPEN_FILES[usize::from(is_small)], &HAS_UNUSED[usize::from(is_small)]);
    let mut change = Some(change);
    loop {
        // It orders the flag and the lock, so that of two threads one sees what the other has done.
        fence(SeqCst);
        let is_due = change.is_some() || has_unused.load(SeqCst);
        let Some(mut open) = is_due.then(|| list.try_lock().ok()).flatten() else { return };
        has_unused.store(false, SeqCst);
        open.retain(|it| it.is_used.load(SeqCst));
        change.take().into_iter().for_each(|change| change(&mut open));
    }
}

impl MemoryFile {
    /// An empty file for the array in `pages`, if the limits allow one. With it comes its descriptor, which may not stay open.
    pub fn new(pages: *mut [u8], serial: u64) -> Option<(MemoryFile, Parts)> {
        let is_small = pages.len() < HUGE_PAGE_BYTES;
        let (offset, part_bytes) = placement(pages).filter(|_| !pages.is_empty())?;
        let parts = (offset + pages.len()).div_ceil(part_bytes);
        let spare = SPARE_DESCRIPTORS.get().map_or(u64::MAX, |count| count()).min(u32::MAX.into()) as usize;
        if parts > (spare / 2).clamp(1, MOST_PARTS)
            || FILES[usize::from(is_small)].load(SeqCst) + parts > MOST_FILES
        {
            return None;
        }
        let made = Mark::now();
        let create =
            |_| standard_streams::avoid(|| memfd_create("block of coscatter", MemfdFlags::CLOEXEC)).ok();
        let file = Parts::new((0..parts).map(create).collect::<Option<_>>()?);
        FILES[usize::from(is_small)].fetch_add(parts, SeqCst);
        let is_used = Arc::new(AtomicBool::new(true));
        let mut entry = Some(OpenFile { descriptor: file.clone(), is_used: is_used.clone(), serial });
        for _ in 0..LISTING_TRIES {
            with_open_files(is_small, |open| {
                let held: usize = open.iter().map(|it| it.descriptor.len()).sum();
                let mut counted = 0;
                open.extend(entry.take());
                open.sort_by_key(|it| Reverse(it.serial));
                open.truncate(MOST_OPEN_FILES);
                open.retain(|it| {
                    counted += it.descriptor.len();
                    counted <= (held + spare) / 2
                });
            });
            if entry.is_none() {
                break;
            }
            _ = nanosleep(&Timespec { tv_sec: 0, tv_nsec: 100_000 });
        }
        let (kept, is_whole) = (Arc::downgrade(&file), false.into());
        Some((MemoryFile { kept, is_used, parts, part_bytes, offset, made, is_small, is_whole }, file))
    }

    /// Its array now belongs to another block.
    pub fn set_serial(&self, serial: u64) {
        with_open_files(self.is_small, |open| {
            let own = open.iter_mut().filter(|it| Arc::as_ptr(&it.descriptor) == self.kept.as_ptr());
            own.for_each(|it| it.serial = serial);
        });
    }

    pub fn descriptor(&self) -> Option<Parts> {
        self.kept.upgrade()
    }

    /// Writes the array to the file, and maps the file in its place. Other threads may read it meanwhile.
    ///
    /// # Safety
    /// `pages` must be those that the file was made for, of a mapping of ours. Nobody may write to them during the call.
    pub unsafe fn take_over(&self, parts: &Parts, pages: *mut [u8]) -> Option<()> {
        let (flags, end) = (MapFlags::SHARED | MapFlags::FIXED, self.offset + pages.len());
        // A huge page at a time, so that little is held twice.
        for step in (0..end).step_by(HUGE_PAGE_BYTES) {
            let at = step.max(self.offset);
            let bytes = end.min(step + HUGE_PAGE_BYTES) - at;
            let (file, in_file) = (&parts[at / self.part_bytes], (at % self.part_bytes) as u64);
            // SAFETY: the pages are ours, and are replaced at one go by others with the same contents.
            unsafe {
                let start = pages.cast::<u8>().add(at - self.offset);
                let written =
                    growing_a_file(|| pwrite(file, std::slice::from_raw_parts(start, bytes), in_file));
                (written == Ok(bytes)).then_some(())?;
                mmap(start.cast(), bytes, READ_WRITE, flags, file, in_file).ok()?;
                // In small pages, faulting a copy in costs as much as copying would. Where this is refused, they stay.
                libc::madvise(start.cast(), bytes, MADV_COLLAPSE);
            }
        }
        self.is_whole.store(true, SeqCst);
        Some(())
    }

    /// A new private mapping of the array, which the caller must unmap.
    pub fn map_copy(&self, parts: &Parts, bytes: usize) -> Option<*mut c_void> {
        self.is_whole.load(SeqCst).then_some(())?;
        let room = Region::anonymous(bytes + 2 * HUGE_PAGE_BYTES)?.as_ptr();
        let hint = room.map_addr(|at| at.next_multiple_of(HUGE_PAGE_BYTES) + self.offset);
        let (private, end) = (MapFlags::PRIVATE, self.offset + bytes);
        // SAFETY: the address is only a hint, so nothing is replaced. Later parts replace only pages of that new mapping.
        unsafe {
            let start = mmap(hint.cast(), bytes, READ_WRITE, private, &parts[0], self.offset as u64).ok()?;
            for (at, file) in (0..end).step_by(self.part_bytes).zip(parts.iter()).skip(1) {
                let (place, length) = (start.byte_add(at - self.offset), self.part_bytes.min(end - at));
                if mmap(place, length, READ_WRITE, private | MapFlags::FIXED, file, 0).is_err() {
                    munmap(start, bytes);
                    return None;
                }
            }
            Some(start)
        }
    }

    /// Whether the array may take other values, once this process has no more use for these.
    pub fn is_reusable(&self) -> bool {
        self.kept.strong_count() > 0 && self.is_whole.load(SeqCst) && !self.made.has_forked_since()
    }

    /// Frees the pages beyond `bytes`, unless another process may need them.
    pub fn truncate(&self, bytes: usize) {
        let Some(parts) = self.descriptor().filter(|_| self.is_reusable()) else { return };
        for (nth, file) in parts.iter().enumerate() {
            let left = (self.offset + bytes).saturating_sub(nth * self.part_bytes);
            _ = ftruncate(file, left.min(self.part_bytes) as u64);
        }
    }
}

/// Where an array begins in its file, and the size of that file's parts. None may exceed `ulimit -f`.
fn placement(pages: *mut [u8]) -> Option<(usize, usize)> {
    let limit =
        getrlimit(Resource::Fsize).current.and_then(|it| usize::try_from(it).ok()).unwrap_or(usize::MAX);
    let aligned = if pages.len() < HUGE_PAGE_BYTES { 0 } else { pages.addr() % HUGE_PAGE_BYTES };
    // Huge pages give way to having one part.
    match [aligned, 0].into_iter().find(|offset| offset + pages.len() <= limit) {
        Some(offset) => Some((offset, limit)),
        None => (limit >= HUGE_PAGE_BYTES).then_some((aligned, limit - limit % HUGE_PAGE_BYTES)),
    }
}

impl Drop for MemoryFile {
    fn drop(&mut self) {
        FILES[usize::from(self.is_small)].fetch_sub(self.parts, SeqCst);
        self.is_used.store(false, SeqCst);
        HAS_UNUSED[usize::from(self.is_small)].store(true, SeqCst);
        with_open_files(self.is_small, |_| {});
    }
}

#[test]
fn a_file_is_closed_though_its_array_goes_while_another_thread_has_the_list() {
    let pages = std::ptr::slice_from_raw_parts_mut(std::ptr::null_mut(), HUGE_PAGE_BYTES);
    // Other tests use the list too, so each step is tried until it has had it.
    let make = || Some(MemoryFile::new(pages, u64::MAX).unwrap().0).filter(|it| it.descriptor().is_some());
    let mut file = std::iter::repeat_with(make).find_map(|file| file);
    let kept = file.as_ref().unwrap().kept.clone();
    while file.is_some() {
        with_open_files(false, |_| file = None);
    }
    let is_closed = |_| (std::thread::sleep(std::time::Duration::from_millis(1)), kept.strong_count() == 0).1;
    assert!((0..10_000).any(is_closed));
}

#[test]
fn a_new_file_stays_open_though_another_thread_has_the_list() {
    let is_kept = |_| {
        let (list, before) = (OPEN_FILES[1].lock().unwrap(), FILES[1].load(SeqCst));
        let pages = || std::ptr::slice_from_raw_parts_mut(std::ptr::null_mut(), 4096);
        let maker = std::thread::spawn(move || MemoryFile::new(pages(), u64::MAX).unwrap().0);
        // A file is counted just before it is listed.
        while FILES[1].load(SeqCst) == before && !maker.is_finished() {
            std::thread::yield_now();
        }
        std::thread::sleep(std::time::Duration::from_millis(10));
        drop(list);
        maker.join().unwrap().descriptor().is_some()
    };
    // The wait has a bound, which a busy machine can make one try outlast.
    assert!((0..20).any(is_kept));
}

#[test]
fn a_limit_on_the_size_of_files_that_comes_before_an_array_moves_ends_no_program() {
    // The limit is the whole process's.
    if std::env::var_os("IS_ALONE").is_none() {
        let mut child = std::process::Command::new(std::env::current_exe().unwrap());
        let output = child.arg("that_comes_before_an_array_moves").env("IS_ALONE", "").output().unwrap();
        return assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
    }
    let region = Region::anonymous(1 << 16).unwrap();
    let pages = std::ptr::slice_from_raw_parts_mut(region.as_ptr(), 1 << 16);
    let ((file, parts), usual) = (MemoryFile::new(pages, 0).unwrap(), getrlimit(Resource::Fsize));
    rustix::process::setrlimit(Resource::Fsize, rustix::process::Rlimit { current: Some(0), ..usual })
        .unwrap();
    // SAFETY: the pages are the region's, which nobody else uses.
    assert!(unsafe { file.take_over(&parts, pages) }.is_none());
}
