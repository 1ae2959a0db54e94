//! The high-water mark of this process's own memory, without its read-only views of its neighbours' page pools.
//!
//! The kernel's mark includes the views, so this one is kept in the way that the kernel keeps its own. Resident memory falls only when
//! some is released, so its peak comes just before a release, or at the end. The allocator and the library call [`before_release`],
//! which reads the kernel's counts on the releasing thread. No thread has to be scheduled in time, and the views are never subtracted.

use super::sockets;
use rustix::time::{ClockId, Timespec, clock_gettime};
use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

/// A thread releases less than this without a reading, so the mark misses no more. A reading costs as much as a few page faults.
const RESOLUTION_BYTES: usize = 1 << 20;
const POOL: &str = "/memfd:coscatter-pool";
const RINGS: &str = "/memfd:coscatter-rings";

static COUNTS: OnceLock<Counts> = OnceLock::new();
static PEAK_BYTES: AtomicU64 = AtomicU64::new(0);
static SPENT_NANOS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// The clock's tick at this thread's last reading, and the bytes that it has released since.
    static UNREAD: Cell<(Timespec, usize)> = const { Cell::new((Timespec { tv_sec: 0, tv_nsec: 0 }, 0)) };
}

/// The kernel's counts, which can be read without allocating.
struct Counts {
    statm: File,
    /// A rank that is alone on its host has its pool in private memory.
    own_pool: Option<File>,
}

impl Counts {
    /// Private memory, and the pool.
    fn own_bytes(&self) -> Option<u64> {
        let mut text = [0; 128];
        let len = self.statm.read_at(&mut text, 0).ok()?;
        let mut pages = str::from_utf8(&text[..len]).ok()?.split(' ').map(|it| it.parse::<u64>().ok());
        let (resident, in_files) = (pages.nth(1)??, pages.next()??);
        Some((resident - in_files) * rustix::param::page_size() as u64 + self.pool_bytes())
    }

    fn pool_bytes(&self) -> u64 {
        self.own_pool.as_ref().and_then(|file| file.metadata().ok()).map_or(0, |file| file.blocks() * 512)
    }
}

/// Starts to keep the mark. The world must have been joined, so that its pool exists.
pub fn install() -> anyhow::Result<()> {
    let files = fs::read_dir("/proc/self/fd")?.flatten().map(|file| file.path());
    let is_pool = |path: &PathBuf| fs::read_link(path).is_ok_and(|it| it.to_string_lossy().starts_with(POOL));
    // A neighbour's is open only during a handshake, and ours was opened first.
    let own_pool = { files }.find(is_pool).map(File::open).transpose()?;
    let counts = Counts { statm: File::open("/proc/self/statm")?, own_pool };
    anyhow::ensure!(counts.own_bytes().is_some(), "cannot make sense of /proc/self/statm");
    COUNTS.get_or_init(|| counts);
    coscatter::observe::before_unmap(before_release);
    Ok(())
}

/// The peak of private memory and the pool together, since the last call.
pub fn take_peak_bytes() -> u64 {
    let now = COUNTS.get().and_then(Counts::own_bytes).unwrap_or(0);
    PEAK_BYTES.swap(0, Relaxed).max(now)
}

/// The time that readings have taken since the last call, on all threads.
pub fn take_spent_seconds() -> f64 {
    SPENT_NANOS.swap(0, Relaxed) as f64 / 1e9
}

pub fn pool_bytes() -> u64 {
    COUNTS.get().map_or(0, Counts::pool_bytes)
}

#[inline]
fn before_release(bytes: usize) {
    let Some(counts) = COUNTS.get() else { return };
    // Freeing a few bytes can make malloc return many that were freed earlier. So the first release of each tick is read too.
    let (tick, (last_tick, unread)) = (clock_gettime(ClockId::MonotonicCoarse), UNREAD.get());
    if tick == last_tick && unread + bytes < RESOLUTION_BYTES {
        return UNREAD.set((tick, unread + bytes));
    }
    UNREAD.set((tick, 0));
    let began = Instant::now();
    PEAK_BYTES.fetch_max(counts.own_bytes().unwrap_or(0), Relaxed);
    sockets::sample_if_due();
    SPENT_NANOS.fetch_add(began.elapsed().as_nanos() as u64, Relaxed);
}

/// The system's allocator, as a user's program has it.
struct Metered;

#[global_allocator]
static ALLOCATOR: Metered = Metered;

// SAFETY: every call goes to `System` with its arguments unchanged.
unsafe impl GlobalAlloc for Metered {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promise, passed on.
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: likewise.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, start: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        before_release(layout.size());
        // SAFETY: likewise.
        unsafe { System.realloc(start, layout, bytes) }
    }

    unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
        before_release(layout.size());
        // SAFETY: likewise.
        unsafe { System.dealloc(start, layout) }
    }
}

/// The pages of this process's rings that either end has touched. They are never released.
pub fn ring_bytes() -> u64 {
    let bytes = |line: &str| {
        let (start, end) = line.split(' ').next()?.split_once('-')?;
        let (start, end) = (usize::from_str_radix(start, 16).ok()?, usize::from_str_radix(end, 16).ok()?);
        let page = rustix::param::page_size();
        let mut flags = vec![0u8; (end - start) / page];
        // SAFETY: the kernel writes a byte for each page to `flags`, or fails if the range is no longer mapped.
        unsafe { libc::mincore(std::ptr::without_provenance_mut(start), end - start, flags.as_mut_ptr()) };
        Some((flags.iter().filter(|&&flag| flag & 1 == 1).count() * page) as u64)
    };
    let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
    maps.lines().filter(|line| line.contains(RINGS)).filter_map(bytes).sum()
}
