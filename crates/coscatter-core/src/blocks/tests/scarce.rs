//! An allocator that a test can tell to refuse large requests, on its own thread only.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    static MOST_BYTES: Cell<usize> = const { Cell::new(usize::MAX) };
}

struct Scarce;

#[global_allocator]
static ALLOCATOR: Scarce = Scarce;

// SAFETY: a request is either refused, or passed on unchanged.
unsafe impl GlobalAlloc for Scarce {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are those that `System` needs.
        if layout.size() > MOST_BYTES.get() { std::ptr::null_mut() } else { unsafe { System.alloc(layout) } }
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        // SAFETY: it came from `System`.
        unsafe { System.dealloc(memory, layout) }
    }
}

pub fn refusing_over(bytes: usize, work: impl FnOnce()) {
    MOST_BYTES.set(bytes);
    work();
    MOST_BYTES.set(usize::MAX);
}
