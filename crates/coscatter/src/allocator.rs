//! A heap whose lock no signal handler can keep: Doug Lea's malloc, behind a lock that is taken only with signals blocked.
//!
//! A handler that interrupts the C library's `malloc` keeps an arena's lock for as long as it runs. An engine that shared
//! that arena, or freed what the caller had allocated there, would fall silent. See journal/bug-47-slow-signal-handler.md.

use crate::signals::Blocked;
use dlmalloc::Dlmalloc;
use std::alloc::{GlobalAlloc, Layout};
use std::cell::{Cell, UnsafeCell};
use std::ptr::null_mut;
use std::sync::atomic::{AtomicU8, AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError, TryLockError};

/// From this size on an allocation is a mapping of its own.
const MAPPED_BYTES: usize = 2 << 20;
/// From this size on, the pages of a freed allocation go back to the kernel. One live neighbour would keep them resident.
const RETURNED_BYTES: usize = 128 << 10;
/// No page is smaller.
const PAGE_BYTES: usize = 4096;
/// For when the heap cannot grow. The engine may take 100 ms to notice a new limit, and can't fail its small allocations.
const RESERVE_BYTES: usize = 8 << 20;
/// A caller's allocations beyond this size can fail cleanly, and must leave the reserve to those that can't.
const CALLERS_BYTES: usize = 4 << 10;

/// It is not resident until it is used.
static mut RESERVE: [u128; RESERVE_BYTES / 16] = [0; RESERVE_BYTES / 16];

struct Heaps {
    main: Dlmalloc<Pages>,
    reserve: Dlmalloc<Pages>,
}

/// A forked child may find the lock held by a thread that it lacks, and the heaps half changed. It then begins new ones.
///
/// `fork` must not wait for the lock instead: the program's own handlers run while it would be held, and may call us.
struct Renewable(UnsafeCell<Mutex<Heaps>>);

// SAFETY: it is replaced only in a new child, which has one thread.
unsafe impl Sync for Renewable {}

static HEAPS: Renewable = Renewable(UnsafeCell::new(new_heaps(false)));
/// The process whose threads hold the lock.
static PROCESS: AtomicU32 = AtomicU32::new(0);
/// Counts new beginnings. It is kept in a byte after each allocation, since memory of earlier heaps can't be freed.
static GENERATION: AtomicU8 = AtomicU8::new(0);

const fn new_heaps(is_reserve_gone: bool) -> Mutex<Heaps> {
    Mutex::new(Heaps {
        main: Dlmalloc::new_with_allocator(Pages::Mapped),
        reserve: Dlmalloc::new_with_allocator(Pages::Reserved { is_given: Cell::new(is_reserve_gone) }),
    })
}

fn heaps() -> &'static Mutex<Heaps> {
    // SAFETY: no thread that holds a reference is left when it is replaced.
    unsafe { &*HEAPS.0.get() }
}

extern "C" fn in_child() {
    let _blocked = Blocked::new();
    PROCESS.store(std::process::id(), Relaxed);
    if matches!(heaps().try_lock(), Err(TryLockError::WouldBlock)) {
        GENERATION.fetch_add(1, Relaxed);
        // SAFETY: this is the child's only thread, and it is in no allocation.
        unsafe { HEAPS.0.get().write(new_heaps(true)) };
    }
}

fn is_reserved(start: *mut u8) -> bool {
    start.addr().wrapping_sub((&raw const RESERVE).addr()) < RESERVE_BYTES
}

/// The fields are dropped in this order: the lock is free before a handler runs.
struct Locked(MutexGuard<'static, Heaps>, Blocked);

fn lock() -> Locked {
    let blocked = Blocked::new();
    if PROCESS.load(Relaxed) == 0 && PROCESS.swap(std::process::id(), Relaxed) == 0 {
        // SAFETY: the handler neither unwinds nor allocates. This fails only for lack of memory.
        _ = unsafe { libc::pthread_atfork(None, None, Some(in_child)) };
    }
    if let Ok(heaps) = heaps().try_lock() {
        return Locked(heaps, blocked);
    }
    // A handler of the program's may run in the child before ours.
    if PROCESS.load(Relaxed) != std::process::id() {
        in_child();
    }
    Locked(heaps().lock().unwrap_or_else(PoisonError::into_inner), blocked)
}

/// # Safety
/// `start` must be null, or have room for a byte beyond `bytes`.
unsafe fn marked(start: *mut u8, bytes: usize) -> *mut u8 {
    if !start.is_null() {
        // SAFETY: the caller's.
        unsafe { start.add(bytes).write(GENERATION.load(Relaxed)) };
    }
    start
}

impl Locked {
    /// The heap of an allocation, unless that has been given up.
    ///
    /// # Safety
    /// It must have been [`marked`].
    unsafe fn heap_of(&mut self, start: *mut u8, bytes: usize) -> Option<&mut Dlmalloc<Pages>> {
        let heap = if is_reserved(start) { &mut self.0.reserve } else { &mut self.0.main };
        // SAFETY: the caller's.
        (unsafe { start.add(bytes).read() } == GENERATION.load(Relaxed)).then_some(heap)
    }
}

/// An allocator that no signal handler can hold up. The libraries for C, Fortran and Python always use it.
///
/// A Rust program has one allocator, which the engine shares. If its signal handlers can run for as long as
/// `COSCATTER_TIMEOUT`, it needs this one. On the program's threads, each small allocation then takes two system calls.
///
/// ```
/// #[global_allocator]
/// static ALLOCATOR: coscatter::Allocator = coscatter::Allocator;
/// # fn main() { coscatter::World::join(Default::default()).unwrap().close().unwrap() }
/// ```
#[derive(Clone, Copy, Debug)]
pub struct Allocator;

fn is_mapped(bytes: usize, align: usize) -> bool {
    bytes >= MAPPED_BYTES && align <= PAGE_BYTES
}

// SAFETY: the layout, which the caller gives back unchanged, decides whether memory is the heap's or a mapping.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (bytes, align) = (layout.size(), layout.align());
        if is_mapped(bytes, align) {
            return map(bytes);
        }
        let Locked(heaps, blocked) = &mut lock();
        // SAFETY: the caller's promises are those that a heap needs.
        unsafe {
            let start = heaps.main.malloc(bytes + 1, align);
            let may_use_reserve = bytes <= CALLERS_BYTES || blocked.was_blocked();
            marked(
                if start.is_null() && may_use_reserve {
                    heaps.reserve.malloc(bytes + 1, align)
                } else {
                    start
                },
                bytes,
            )
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as for `alloc`, and the memory has that size. A new mapping is zero already.
        unsafe {
            let start = self.alloc(layout);
            if !start.is_null() && !is_mapped(layout.size(), layout.align()) {
                start.write_bytes(0, layout.size());
            }
            start
        }
    }

    unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
        // SAFETY: it came from the same place, and is no longer used.
        unsafe {
            if is_mapped(layout.size(), layout.align()) {
                libc::munmap(start.cast(), layout.size());
                return;
            }
            if layout.size() >= RETURNED_BYTES && !is_reserved(start) {
                let page = rustix::param::page_size();
                let skipped = start.align_offset(page);
                let bytes = layout.size().saturating_sub(skipped) / page * page;
                libc::madvise(start.add(skipped).cast(), bytes, libc::MADV_DONTNEED);
            }
            if let Some(heap) = lock().heap_of(start, layout.size()) {
                heap.free(start, layout.size() + 1, layout.align());
            }
        }
    }

    unsafe fn realloc(&self, start: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        let (old_bytes, align) = (layout.size(), layout.align());
        // SAFETY: the caller says that `start` has `layout`, and that `bytes` makes a valid one.
        unsafe {
            let resized = match (is_mapped(old_bytes, align), is_mapped(bytes, align)) {
                (true, true) => {
                    return or_null(libc::mremap(start.cast(), old_bytes, bytes, libc::MREMAP_MAYMOVE));
                }
                (false, false) if old_bytes < RETURNED_BYTES && !is_reserved(start) => {
                    lock().heap_of(start, old_bytes).map_or(null_mut(), |heap| {
                        marked(heap.realloc(start, old_bytes + 1, align, bytes + 1), bytes)
                    })
                }
                _ => null_mut(),
            };
            if !resized.is_null() {
                return resized;
            }
            let moved = self.alloc(Layout::from_size_align_unchecked(bytes, align));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(start, old_bytes.min(bytes));
                self.dealloc(start, layout);
            }
            moved
        }
    }
}

/// By way of the C library, where MPI watches for pages that come and go.
fn map(bytes: usize) -> *mut u8 {
    let (access, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: the kernel chooses the address, so nothing is replaced.
    or_null(unsafe { libc::mmap(null_mut(), bytes, access, flags, -1, 0) })
}

fn or_null(start: *mut libc::c_void) -> *mut u8 {
    if start == libc::MAP_FAILED { null_mut() } else { start.cast() }
}

/// Where a heap gets its memory.
enum Pages {
    Mapped,
    Reserved { is_given: Cell<bool> },
}

// SAFETY: it gives fresh zeros, each only once, and unmaps only what the heap gives back.
unsafe impl dlmalloc::Allocator for Pages {
    fn alloc(&self, bytes: usize) -> (*mut u8, usize, u32) {
        /// A heap never frees a segment with this flag.
        const FOREIGN: u32 = 1;
        match self {
            Pages::Mapped => (map(bytes), bytes, 0),
            Pages::Reserved { is_given } if is_given.replace(true) => (null_mut(), 0, 0),
            Pages::Reserved { .. } => ((&raw mut RESERVE).cast(), RESERVE_BYTES, FOREIGN),
        }
    }

    fn remap(&self, _: *mut u8, _: usize, _: usize, _: bool) -> *mut u8 {
        null_mut()
    }

    fn free_part(&self, start: *mut u8, bytes: usize, kept_bytes: usize) -> bool {
        self.free(start.wrapping_add(kept_bytes), bytes - kept_bytes)
    }

    fn free(&self, start: *mut u8, bytes: usize) -> bool {
        // SAFETY: the heap has no more use for these pages, which `alloc` mapped.
        unsafe { libc::munmap(start.cast(), bytes) == 0 }
    }

    fn can_release_part(&self, _: u32) -> bool {
        true
    }

    fn allocates_zeros(&self) -> bool {
        true
    }

    fn page_size(&self) -> usize {
        rustix::param::page_size()
    }
}

#[test]
fn memory_keeps_its_contents_and_alignment_as_it_moves_between_the_heap_and_mappings() {
    for align in [1, 64, 2 * PAGE_BYTES] {
        let mut layout = Layout::from_size_align(100, align).unwrap();
        // SAFETY: each step has the layout of the last, and stays within it.
        unsafe {
            let mut start = Allocator.alloc_zeroed(layout);
            assert_eq!(*start.cast::<[u8; 100]>(), [0; 100]);
            start.write_bytes(7, 100);
            for bytes in [5000, MAPPED_BYTES - 1, MAPPED_BYTES, 9 * MAPPED_BYTES + 1, 3 * MAPPED_BYTES, 100] {
                start = Allocator.realloc(start, layout, bytes);
                layout = Layout::from_size_align(bytes, align).unwrap();
                assert_eq!((start.addr() % align, *start.cast::<[u8; 100]>()), (0, [7; 100]));
                start.add(bytes - 1).write(7);
            }
            Allocator.dealloc(start, layout);
        }
    }
}
