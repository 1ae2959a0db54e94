//! A reserve of resident free memory in malloc's heap, so that the short-lived vectors and maps of a round take no page faults.
//!
//! The heap is the program's, so no option of malloc's is set. A thread allocates the reserve, writes to it, and frees all but the
//! highest block. malloc gives memory back to the kernel only from the top of a thread's arena, so what lies below that block stays.
//! Under another allocator this may gain nothing. See journal/fresh-pages.md.

use crate::os::allocator;
use coscatter_base::{JobConfig, Stats};
use std::hint::black_box;
use std::sync::Mutex;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// Far below the size from which malloc makes a mapping of its own.
const BLOCK_BYTES: usize = 16 << 10;
/// What the brief rounds that a caller drives need, and the store's thread.
pub(crate) const LIGHT_BYTES: usize = 512 << 10;
/// Scratch space is sized by tiles and samples, and not by the input.
const MOST_BYTES: usize = 8 << 20;
/// What scratch space takes for an entry, until it has that size.
const ENTRY_BYTES: u64 = 32;

/// No page is smaller.
const PAGE_BYTES: usize = 4096;

/// It writes one byte of each page. Filling them would cost milliseconds even where they are resident, and empty the cache.
fn resident_block() -> Option<Vec<u8>> {
    let mut block = Vec::new();
    block.try_reserve_exact(BLOCK_BYTES).ok().filter(|()| !allocator::was_refused())?;
    for at in (0..BLOCK_BYTES).step_by(PAGE_BYTES).chain([BLOCK_BYTES - 1]) {
        block.spare_capacity_mut()[at].write(u8::MAX);
    }
    Some(black_box(block))
}

/// The reserve in one thread's arena.
#[derive(Default)]
pub(crate) struct Reserve {
    top: Mutex<Vec<u8>>,
    /// It is to be filled up to so many bytes.
    wanted_bytes: AtomicUsize,
}

impl Reserve {
    /// What a job should have that has just committed its `nth` round, counted from 1. Nothing if it has enough.
    ///
    /// A job of one round needs none. Until the kept blocks exist, each round may take one out of the reserve.
    pub fn bytes_after(job_config: &JobConfig, nth: u64, stats: &Stats) -> usize {
        let entries = (stats.writes + stats.entries_merged).min(MOST_BYTES as u64 / ENTRY_BYTES);
        let bytes = LIGHT_BYTES.max((entries * ENTRY_BYTES) as usize).min(job_config.stocked_heap_bytes());
        if (2..=u64::from(job_config.keep) + 1).contains(&nth) { bytes } else { 0 }
    }

    /// Any thread may ask.
    pub fn want(&self, bytes: usize) {
        self.wanted_bytes.fetch_max(bytes, Relaxed);
    }

    pub fn is_due(&self) -> bool {
        self.wanted_bytes.load(Relaxed) > 0
    }

    /// Fills it in this thread's arena, if that is due. Free memory that is resident already counts.
    pub fn fill(&self) {
        if !self.is_due() {
            return;
        }
        let count = self.wanted_bytes.swap(0, Relaxed) / BLOCK_BYTES;
        let mut blocks = Vec::with_capacity(count);
        blocks.extend((0..count).map_while(|_| resident_block()));
        if let Some(highest) = blocks.into_iter().max_by_key(|block| block.as_ptr())
            && let Ok(mut top) = self.top.try_lock()
            && highest.as_ptr() > top.as_ptr()
        {
            *top = highest;
        }
    }
}
