//! Segregated free lists, which give a round's many small allocations the chunks that the last round has freed.
//!
//! A heap takes some hundred instructions to split a chunk and to join it again, and touches its neighbours.
//! Its lock waits for every store that is still on its way to memory. So an engine has lists of its own, which need none.

use crate::os::signals::Blocked;
use std::cell::Cell;
use std::ptr::{NonNull, null_mut};

/// The sizes of a class are those that dlmalloc gives the same chunk: a multiple of this, less its header.
const STEP_BYTES: usize = 2 * size_of::<usize>();
const HEADER_BYTES: usize = size_of::<usize>();
const CLASSES: usize = 1024 / STEP_BYTES;
/// What one list may hold. All are then within 256 KiB.
const LIST_BYTES: usize = 256 * 1024 / CLASSES;

/// A size of chunk.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Class(usize);

impl Class {
    /// That of a small allocation.
    pub fn of(bytes: usize, align: usize) -> Option<Class> {
        let class = bytes.saturating_sub(HEADER_BYTES + 1) / STEP_BYTES;
        (class < CLASSES && align <= STEP_BYTES).then_some(Class(class))
    }

    /// The most that it holds.
    pub fn bytes(self) -> usize {
        (self.0 + 1) * STEP_BYTES + HEADER_BYTES
    }
}

/// A free chunk begins with the next of its list.
type Link = Option<NonNull<u8>>;

/// Dropping them gives their chunks back to the heap.
pub(crate) struct FreeLists {
    /// For each class: the chunk that was freed last, and the bytes of all.
    heads: [(Link, usize); CLASSES],
    pub(super) process: u32,
}

// SAFETY: it owns its chunks.
unsafe impl Send for FreeLists {}

thread_local!(static LENT: Cell<*mut FreeLists> = const { Cell::new(null_mut()) });

/// Runs `work`, which must not allocate, on the lists that this thread has been lent.
#[inline(always)]
pub(super) fn if_lent<R>(work: impl FnOnce(&mut FreeLists) -> R) -> Option<R> {
    // SAFETY: `lend` holds the only reference, and leaves it unused. No handler can interrupt this thread.
    unsafe { LENT.get().as_mut() }.map(work)
}

impl FreeLists {
    /// Has this thread's small allocations use the lists during `work`, if the program has our allocator.
    pub fn lend<R>(&mut self, work: impl FnOnce() -> R) -> R {
        struct Restore(*mut FreeLists);
        impl Drop for Restore {
            fn drop(&mut self) {
                LENT.set(self.0);
            }
        }
        let _blocked = Blocked::new();
        let _restore = Restore(LENT.replace(self));
        work()
    }

    pub fn new() -> FreeLists {
        FreeLists { heads: [(None, 0); CLASSES], process: std::process::id() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.heads.iter().all(|(head, _)| head.is_none())
    }

    #[inline]
    pub(super) fn pop(&mut self, class: Class) -> Link {
        let (head, bytes) = &mut self.heads[class.0];
        let chunk = (*head)?;
        // SAFETY: `push` has written the link.
        (*head, *bytes) = (unsafe { chunk.cast::<Link>().read() }, *bytes - class.bytes());
        // Between rounds the chunks leave the cache, and the next of this class would wait for its link.
        head.inspect(|next| coscatter_os::cpu::prefetch(next.as_ptr(), 0));
        Some(chunk)
    }

    /// False if its list is full.
    ///
    /// # Safety
    /// `chunk` has the class's size, is aligned for a pointer, and is no longer used.
    #[inline]
    pub(super) unsafe fn push(&mut self, class: Class, chunk: *mut u8) -> bool {
        let (head, bytes) = &mut self.heads[class.0];
        let has_room = *bytes + class.bytes() <= LIST_BYTES;
        if has_room {
            // SAFETY: the caller's.
            unsafe { chunk.cast::<Link>().write(*head) };
            (*head, *bytes) = (NonNull::new(chunk), *bytes + class.bytes());
        }
        has_room
    }

    /// Gives up every chunk, with its size.
    pub(super) fn drain(&mut self, mut free: impl FnMut(*mut u8, usize)) {
        for class in (0..CLASSES).map(Class) {
            while let Some(chunk) = self.pop(class) {
                free(chunk.as_ptr(), class.bytes());
            }
        }
    }
}

#[test]
fn a_class_holds_each_of_its_sizes_and_a_list_is_bounded_and_gives_the_newest_first() {
    for bytes in 1..2000 {
        assert!(
            Class::of(bytes, 8).is_none_or(|it| it.bytes() >= bytes && Class::of(it.bytes(), 8) == Some(it))
        );
    }
    let (class, mut lists, mut chunks) = (Class::of(1000, 8).unwrap(), FreeLists::new(), [[0_u64; 125]; 5]);
    let chunks = chunks.each_mut().map(|chunk| chunk.as_mut_ptr().cast::<u8>());
    // SAFETY: each has 1,000 bytes, and is used for nothing else.
    assert_eq!(chunks.map(|chunk| unsafe { lists.push(class, chunk) }), [true, true, true, true, false]);
    let mut drained = Vec::new();
    lists.drain(|chunk, _| drained.push(chunk));
    assert!(drained.into_iter().eq(chunks[..4].iter().copied().rev()) && lists.pop(class).is_none());
}
