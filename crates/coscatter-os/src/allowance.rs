//! A cap on this thread's fallible allocations, so that one which only just fits cannot leave the infallible ones to abort.
//!
//! The core cannot ask how much address space is left, so its driver says. What is freed meanwhile is not credited.

use std::cell::Cell;
use std::marker::PhantomData;

thread_local! {
    static LEFT_BYTES: Cell<Option<usize>> = const { Cell::new(None) };
    static IS_HELD: Cell<bool> = const { Cell::new(false) };
}

/// While this lives, blocks and accumulators that this thread allocates are refused beyond a number of bytes in all.
#[derive(Debug)]
pub struct Allowance(PhantomData<*const ()>);

impl Allowance {
    /// A thread has one at a time.
    pub fn of(bytes: usize) -> Allowance {
        let allowance = Allowance::unlimited();
        LEFT_BYTES.set(Some(bytes));
        allowance
    }

    /// One that refuses nothing, unless it is [revoked](Self::revoke).
    pub fn unlimited() -> Allowance {
        let was_held = IS_HELD.replace(true);
        debug_assert!(!was_held);
        Allowance(PhantomData)
    }

    /// Leaves nothing of this thread's, if it has one. It is for an allocator to which the system has refused memory.
    pub fn revoke() {
        LEFT_BYTES.set(IS_HELD.get().then_some(0));
    }

    /// Whether this thread has no cap, and may take memory that it can do without.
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
        IS_HELD.set(false);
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
