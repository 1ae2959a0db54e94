//! A cap on this thread's fallible allocations, so that one which only just fits cannot leave the infallible ones to abort.
//!
//! The core cannot ask how much address space is left, so its driver says. What is freed meanwhile is not credited.

use std::cell::Cell;
use std::marker::PhantomData;

thread_local! {
    static LEFT_BYTES: Cell<Option<usize>> = const { Cell::new(None) };
}

/// While this lives, blocks and accumulators that this thread allocates are refused beyond a number of bytes in all.
#[derive(Debug)]
pub struct Allowance(PhantomData<*const ()>);

impl Allowance {
    /// A thread has one at a time.
    pub fn of(bytes: usize) -> Allowance {
        let earlier = LEFT_BYTES.replace(Some(bytes));
        debug_assert_eq!(earlier, None);
        Allowance(PhantomData)
    }

    /// Whether this thread has none, and may take memory that it can do without.
    pub fn is_unlimited() -> bool {
        LEFT_BYTES.get().is_none()
    }

    /// Whether `bytes` could be charged.
    pub fn has(bytes: usize) -> bool {
        LEFT_BYTES.get().is_none_or(|left| left >= bytes)
    }

    /// Charges `bytes`, unless they are too many.
    pub fn take(bytes: usize) -> Option<()> {
        if let Some(left) = LEFT_BYTES.get() {
            LEFT_BYTES.set(Some(left.checked_sub(bytes)?));
        }
        Some(())
    }

    /// Charges what `vector` may allocate to hold `more`: if it must grow, it at least doubles.
    pub fn take_for<T>(vector: &Vec<T>, more: usize) -> Option<()> {
        let len = vector.len().checked_add(more)?;
        let grown = if len > vector.capacity() { len.max(2 * vector.capacity()) } else { 0 };
        Allowance::take(grown.checked_mul(size_of::<T>())?)
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        LEFT_BYTES.set(None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory::{Buffer, Freed};

    #[test]
    fn arrays_on_the_heap_and_mapped_ones_share_an_allowance_until_it_is_dropped() {
        let fits = |bytes| Buffer::<u8>::zeroed(bytes, Freed::MayBeCached).is_some();
        let allowance = Allowance::of(5 << 20);
        assert_eq!([3 << 20, 3 << 20, 1 << 20, 1 << 20, 1].map(fits), [true, false, true, true, false]);
        drop(allowance);
        assert!(fits(8 << 20));
    }
}
