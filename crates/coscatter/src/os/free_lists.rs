//! Segregated free lists, which give a round's many small allocations the chunks that the last round has freed.
//!
//! A heap takes some hundred instructions to split a chunk and to join it again, and touches its neighbours.

use std::ptr::NonNull;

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

/// For each class: the chunk that was freed last, and the bytes of all.
pub(super) struct FreeLists([(Link, usize); CLASSES]);

// SAFETY: it owns its chunks.
unsafe impl Send for FreeLists {}

impl FreeLists {
    pub const fn new() -> FreeLists {
        FreeLists([(None, 0); CLASSES])
    }

    pub fn pop(&mut self, class: Class) -> Link {
        let (head, bytes) = &mut self.0[class.0];
        let chunk = (*head)?;
        // SAFETY: `push` has written the link.
        (*head, *bytes) = (unsafe { chunk.cast::<Link>().read() }, *bytes - class.bytes());
        Some(chunk)
    }

    /// False if its list is full.
    ///
    /// # Safety
    /// `chunk` has the class's size, is aligned for a pointer, and is no longer used.
    pub unsafe fn push(&mut self, class: Class, chunk: *mut u8) -> bool {
        let (head, bytes) = &mut self.0[class.0];
        let has_room = *bytes + class.bytes() <= LIST_BYTES;
        if has_room {
            // SAFETY: the caller's.
            unsafe { chunk.cast::<Link>().write(*head) };
            (*head, *bytes) = (NonNull::new(chunk), *bytes + class.bytes());
        }
        has_room
    }

    /// Gives up every chunk, with its size.
    pub fn drain(&mut self, mut free: impl FnMut(*mut u8, usize)) {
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
