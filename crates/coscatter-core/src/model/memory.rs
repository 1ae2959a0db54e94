//! Large stretches of memory. An allocator may keep what is freed, and the budget has no share for that.

use bytemuck::{Pod, Zeroable};
use rustix::mm::{Advice, madvise};
use rustix::param::page_size;
use std::ops::{Deref, DerefMut};

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Advises the kernel about the whole pages, of `page_bytes`, within `memory`.
///
/// # Safety
/// Whatever the advice does to the contents must leave valid values of `T`.
unsafe fn advise<T>(memory: &mut [T], page_bytes: usize, advice: Advice) {
    let start = memory.as_mut_ptr().cast::<u8>();
    let skip = start.align_offset(page_bytes);
    let bytes = size_of_val(memory).saturating_sub(skip) / page_bytes * page_bytes;
    if bytes > 0 {
        // SAFETY: the range lies inside the slice, which nobody else can see meanwhile.
        _ = unsafe { madvise(start.add(skip).cast(), bytes, advice) };
    }
}

/// Zeroed memory, unless there is none. A large stretch asks for huge pages: it is about to be written
/// all over, and small pages would cost a fault each and then keep missing the TLB.
pub fn zeroed<T: Zeroable>(len: usize) -> Option<Vec<T>> {
    let mut memory = bytemuck::allocation::try_zeroed_vec::<T>(len).ok()?;
    // SAFETY: this advice leaves the contents as they are.
    unsafe { advise(&mut memory, HUGE_PAGE_BYTES, Advice::LinuxHugepage) };
    Some(memory)
}

/// Lets the kernel have the pages of memory that is about to be freed. Its contents are lost.
pub fn give_back<T: Pod>(memory: &mut [T]) {
    // SAFETY: any bytes are a valid `Pod`.
    unsafe { advise(memory, page_size(), Advice::LinuxDontNeed) };
}

/// A large buffer whose size changes between rounds. What it gives up is no longer resident.
pub struct Buffer<T: Pod>(Vec<T>);

impl<T: Pod> Buffer<T> {
    /// Replaces it with `len` zeros, unless there is no memory for them. The old memory goes first.
    pub fn renew(&mut self, len: usize) -> Option<()> {
        self.truncate(0);
        zeroed(len).map(|memory| self.0 = memory)
    }

    /// Gives up what lies beyond `len`.
    pub fn truncate(&mut self, len: usize) {
        give_back(self.0.get_mut(len..).unwrap_or_default());
        self.0.truncate(len);
        self.0.shrink_to_fit();
    }
}

impl<T: Pod> Default for Buffer<T> {
    fn default() -> Buffer<T> {
        Buffer(Vec::new())
    }
}

impl<T: Pod> Drop for Buffer<T> {
    fn drop(&mut self) {
        give_back(&mut self.0);
    }
}

impl<T: Pod> Deref for Buffer<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.0
    }
}

impl<T: Pod> DerefMut for Buffer<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_pages_that_are_given_back_lose_their_contents() {
        let mut memory = vec![1u8; 10 * page_size()];
        give_back(&mut memory[1000..5 * page_size() + 1000]);
        let zeros = memory.iter().filter(|&&byte| byte == 0).count();
        assert!(zeros >= 4 * page_size());
        assert!(memory[..1000].iter().chain(&memory[5 * page_size() + 1000..]).all(|&byte| byte == 1));
    }
}
