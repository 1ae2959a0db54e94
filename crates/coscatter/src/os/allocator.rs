//! A heap whose lock no signal handler can keep: Doug Lea's malloc, behind a lock that is taken only with signals blocked.
//!
//! A handler that interrupts the C library's `malloc` keeps an arena's lock for as long as it runs. An engine that shared
//! that arena, or freed what the caller had allocated there, would fall silent. See journal/bug-47-slow-signal-handler.md.

use crate::os::free_lists::{Class, FreeLists, if_lent};
use crate::os::signals::Blocked;
use coscatter_os::Allowance;
use dlmalloc::Dlmalloc;
use std::alloc::{GlobalAlloc, Layout};
use std::cell::UnsafeCell;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU8, AtomicU32, AtomicUsize};
use std::sync::{Mutex, MutexGuard, PoisonError, TryLockError};

/// From this size on an allocation is a mapping of its own.
const MAPPED_BYTES: usize = 2 << 20;
/// From this size on, the pages of a freed allocation go back to the kernel. One live neighbour would keep them resident.
const RETURNED_BYTES: usize = 128 << 10;
/// Smaller ones go back together, once so much more has been freed than allocated, beside what a world may keep.
const IDLE_BYTES: usize = 1 << 20;
/// No page is smaller.
const PAGE_BYTES: usize = 4096;
/// For when the heap cannot grow. The engine notices a new limit only at its next turn, and can't fail its small allocations.
pub(crate) const RESERVE_BYTES: usize = 8 << 20;
/// A caller's allocations beyond this size can fail cleanly, and must leave the reserve to those that can't.
const CALLERS_BYTES: usize = 4 << 10;

/// It is not resident until it is used.
static mut RESERVE: [u128; RESERVE_BYTES / 16] = [0; RESERVE_BYTES / 16];

struct Heaps {
    main: Dlmalloc<Pages>,
    reserve: Dlmalloc<Pages>,
    /// How far the small allocations have fallen below their peak since the last purge. So much may be free and resident.
    idle_bytes: usize,
    /// The free chunks of the last purge. Each must be paid for by a KiB, or freeing a fragmented heap would take quadratic time.
    purged_chunks: usize,
    /// Those of either heap that have not been freed.
    allocations: usize,
}

static STOCKED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Lets so much free memory stay resident, for which a world's budget has room.
pub(crate) fn allow_idle(bytes: usize) {
    STOCKED_BYTES.fetch_max(bytes, Relaxed);
}

/// The system has refused the heap memory since the reserve was last renewed.
static IS_REFUSED: AtomicBool = AtomicBool::new(false);

pub(crate) fn was_refused() -> bool {
    IS_REFUSED.load(Relaxed)
}

/// Ends a shortage. Some of what was taken from the reserve is never freed, so the next shortage gets a whole one again.
pub(crate) fn renew_reserve() {
    if let Pages::Reserved { next } = lock().0.reserve.allocator_mut() {
        let next = next.get_mut();
        if next.is_null() {
            *next = map(RESERVE_BYTES);
        }
        IS_REFUSED.store(next.is_null(), Relaxed);
    }
}

impl Heaps {
    /// Counts an allocation that has changed its size from one to another, and purges if that is due.
    #[inline]
    fn count(&mut self, old_bytes: usize, bytes: usize) {
        let [old_bytes, bytes] = [old_bytes, bytes].map(|it| if it < RETURNED_BYTES { it } else { 0 });
        self.idle_bytes = (self.idle_bytes + old_bytes).saturating_sub(bytes);
        if self.idle_bytes > IDLE_BYTES + STOCKED_BYTES.load(Relaxed) + (self.purged_chunks << 10) {
            (self.idle_bytes, self.purged_chunks) = (0, self.purge());
        }
    }

    fn take_back(&mut self, lists: &mut FreeLists) {
        lists.drain(|start, bytes| {
            // SAFETY: the lists hold only chunks of this heap, to which they are still in use.
            unsafe { self.main.free(start, bytes, 1) };
            self.allocations -= 1;
        });
    }

    /// Gives the pages of all free chunks back to the kernel, and counts the chunks.
    ///
    /// dlmalloc does not list them. So this allocates them, the largest first, while the heap may not grow, and frees them again.
    #[cold]
    fn purge(&mut self) -> usize {
        /// Each chunk begins with the start and the size of the one before.
        type Link = (*mut u8, usize);
        let (mut last, mut bytes, mut chunks): (Link, _, _) = ((null_mut(), 0), 1 << 30, 0);
        if_lent(|lists| self.take_back(lists));
        *self.main.allocator_mut() = Pages::Refused;
        // SAFETY: each chunk is ours from its `malloc` to its `free`, and has room for a link.
        unsafe {
            while bytes >= 2 * PAGE_BYTES {
                let start = self.main.malloc(bytes, align_of::<Link>());
                if start.is_null() {
                    bytes -= bytes / 16;
                    continue;
                }
                start.cast::<Link>().write(last);
                return_pages(start.add(size_of::<Link>()), bytes - size_of::<Link>());
                (last, chunks) = ((start, bytes), chunks + 1);
            }
            *self.main.allocator_mut() = Pages::Mapped;
            while !last.0.is_null() {
                let (start, bytes) = last;
                last = start.cast::<Link>().read();
                self.main.free(start, bytes, align_of::<Link>());
            }
        }
        chunks
    }
}

impl Drop for FreeLists {
    fn drop(&mut self) {
        // A forked child may have begun new heaps.
        if !self.is_empty() && self.process == std::process::id() {
            lock().0.take_back(self);
        }
    }
}

/// Gives the whole pages among these bytes back to the kernel.
///
/// # Safety
/// They are an allocation of ours, whose contents are no longer needed.
unsafe fn return_pages(start: *mut u8, bytes: usize) {
    let page = rustix::param::page_size();
    let skipped = start.align_offset(page);
    let bytes = bytes.saturating_sub(skipped) / page * page;
    // SAFETY: the caller's.
    unsafe { libc::madvise(start.wrapping_add(skipped).cast(), bytes, libc::MADV_DONTNEED) };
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
/// The bit of that byte which marks an allocation from the reserve. The count lies above it.
const RESERVED: u8 = 1;

const fn new_heaps(is_reserve_gone: bool) -> Mutex<Heaps> {
    let next = AtomicPtr::new(if is_reserve_gone { null_mut() } else { (&raw mut RESERVE).cast() });
    Mutex::new(Heaps {
        main: Dlmalloc::new_with_allocator(Pages::Mapped),
        reserve: Dlmalloc::new_with_allocator(Pages::Reserved { next }),
        idle_bytes: 0,
        purged_chunks: 0,
        allocations: 0,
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
        GENERATION.fetch_add(RESERVED << 1, Relaxed);
        // SAFETY: this is the child's only thread, and it is in no allocation.
        unsafe { HEAPS.0.get().write(new_heaps(true)) };
    }
}

/// The priority puts it after the destructors of the plugin that holds the library, which may free its last handles.
#[used]
// SAFETY: the section holds pointers to functions of this type.
#[unsafe(link_section = ".fini_array.00100")]
static AT_UNLOAD: extern "C" fn() = unmap_if_empty;

/// Each load of a plugin that holds the library would otherwise leave a heap behind.
///
/// It runs at the process's exit too, where other threads may go on. They begin a new heap.
extern "C" fn unmap_if_empty() {
    let _blocked = Blocked::new();
    if let Ok(mut heaps) = heaps().try_lock()
        && heaps.allocations == 0
    {
        let empty = std::mem::replace(&mut heaps.main, Dlmalloc::new_with_allocator(Pages::Mapped));
        // SAFETY: nothing in it is in use.
        unsafe { empty.destroy() };
    }
}

/// The fields are dropped in this order: the lock is free before a handler runs.
struct Locked(MutexGuard<'static, Heaps>, Blocked);

#[inline(always)]
fn lock() -> Locked {
    let blocked = Blocked::new();
    let at_once = (PROCESS.load(Relaxed) != 0).then(|| heaps().try_lock().ok()).flatten();
    Locked(at_once.unwrap_or_else(wait_for_lock), blocked)
}

#[cold]
fn wait_for_lock() -> MutexGuard<'static, Heaps> {
    if PROCESS.load(Relaxed) == 0 && PROCESS.swap(std::process::id(), Relaxed) == 0 {
        // SAFETY: the handler neither unwinds nor allocates. This fails only for lack of memory.
        _ = unsafe { libc::pthread_atfork(None, None, Some(in_child)) };
    }
    // A handler of the program's may run in the child before ours.
    if PROCESS.load(Relaxed) != std::process::id() {
        in_child();
    }
    heaps().lock().unwrap_or_else(PoisonError::into_inner)
}

/// # Safety
/// `start` must be null, or have room for a byte beyond `bytes`.
unsafe fn marked(start: *mut u8, bytes: usize, heap: u8) -> *mut u8 {
    if !start.is_null() {
        // SAFETY: the caller's.
        unsafe { start.add(bytes).write(GENERATION.load(Relaxed) | heap) };
    }
    start
}

/// False for an allocation from heaps that have been given up.
///
/// # Safety
/// It must have been [`marked`], and this process must have taken the lock before.
unsafe fn is_of_these_heaps(start: *mut u8, bytes: usize) -> bool {
    // SAFETY: the caller's.
    unsafe { start.add(bytes).read() & !RESERVED == GENERATION.load(Relaxed) }
}

/// # Safety
/// It must have been [`marked`].
unsafe fn is_reserved(start: *mut u8, bytes: usize) -> bool {
    // SAFETY: the caller's.
    unsafe { start.add(bytes).read() & RESERVED != 0 }
}

/// What a heap is asked for. A small chunk must suit any later allocation of its class.
fn chunk_bytes(bytes: usize, align: usize) -> usize {
    Class::of(bytes + 1, align).map_or(bytes + 1, Class::bytes)
}

/// An allocator that no signal handler can hold up. The libraries for C, Fortran and Python always use it.
///
/// A Rust program has one allocator, which the engine shares. If its signal handlers can run for as long as
/// `COSCATTER_TIMEOUT`, it needs this one. On the program's threads, each small allocation then takes two system calls.
///
/// It also has a reserve, on which the engine fails its round if another thread or process takes the last memory.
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
        if let Some(chunk) = Class::of(bytes + 1, align).and_then(|class| if_lent(|lists| lists.pop(class))?)
        {
            // SAFETY: it has its class's size.
            return unsafe { marked(chunk.as_ptr(), bytes, 0) };
        }
        let Locked(heaps, blocked) = &mut lock();
        // SAFETY: the caller's promises are those that a heap needs.
        unsafe {
            let mut start = heaps.main.malloc(chunk_bytes(bytes, align), align);
            heaps.count(0, chunk_bytes(bytes, align));
            let is_reserved = start.is_null() && (bytes <= CALLERS_BYTES || blocked.was_blocked());
            if is_reserved {
                IS_REFUSED.store(true, Relaxed);
                Allowance::revoke();
                start = heaps.reserve.malloc(chunk_bytes(bytes, align), align);
            }
            heaps.allocations += usize::from(!start.is_null());
            marked(start, bytes, if is_reserved { RESERVED } else { 0 })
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
            let is_reserved = is_reserved(start, layout.size());
            if layout.size() >= RETURNED_BYTES && !is_reserved {
                return_pages(start, layout.size());
            }
            if let Some(class) = Class::of(layout.size() + 1, layout.align()).filter(|_| !is_reserved)
                && if_lent(|lists| is_of_these_heaps(start, layout.size()) && lists.push(class, start))
                    == Some(true)
            {
                return;
            }
            let mut locked = lock();
            if !is_of_these_heaps(start, layout.size()) {
                return;
            }
            let (heaps, bytes, align) = (&mut *locked.0, layout.size(), layout.align());
            if is_reserved {
                heaps.reserve.free(start, chunk_bytes(bytes, align), align);
            } else {
                heaps.main.free(start, chunk_bytes(bytes, align), align);
            }
            heaps.count(chunk_bytes(bytes, align), 0);
            heaps.allocations -= 1;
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
                _ if Class::of(old_bytes.max(bytes) + 1, align).is_some() => null_mut(),
                (false, false) if old_bytes < RETURNED_BYTES && !is_reserved(start, old_bytes) => {
                    let mut locked = lock();
                    let [old, new] = [old_bytes, bytes].map(|bytes| chunk_bytes(bytes, align));
                    let resized = match is_of_these_heaps(start, old_bytes) {
                        true => marked(locked.0.main.realloc(start, old, align, new), bytes, 0),
                        false => null_mut(),
                    };
                    locked.0.count(old, if resized.is_null() { old } else { new });
                    resized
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
    /// As mapped, during a purge.
    Refused,
    Reserved {
        /// The segment that it gets when it is full, or null.
        next: AtomicPtr<u8>,
    },
}

// SAFETY: it gives fresh zeros, each only once, and unmaps only what the heap gives back.
unsafe impl dlmalloc::Allocator for Pages {
    fn alloc(&self, bytes: usize) -> (*mut u8, usize, u32) {
        /// A heap never frees a segment with this flag.
        const FOREIGN: u32 = 1;
        match self {
            Pages::Mapped => (map(bytes), bytes, 0),
            Pages::Refused => (null_mut(), 0, 0),
            Pages::Reserved { next } => (next.swap(null_mut(), Relaxed), RESERVE_BYTES, FOREIGN),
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
