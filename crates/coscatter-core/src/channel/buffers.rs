//! A free list of payload buffers, for messages that are built and for those that are received.
//!
//! malloc hands a freed buffer of this size back to the kernel, and the next then costs a page fault for every
//! 4 KiB. Here the buffer that was freed last is used first, while it is still in the cache.
//!
//! Invariant: all buffers together hold at most `slack_bytes` more than were ever in use at once. Those in use have
//! their shares of the budget, so a free one is kept until a buffer of another size needs its room.

use crate::model::Terms;
use bytes::Bytes;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// malloc recycles smaller buffers well by itself.
const LEAST_BYTES: usize = 16 << 10;

/// The payload buffers of one rank. Clones share them.
#[derive(Clone)]
pub struct Buffers(Arc<Mutex<Idle>>);

struct Idle {
    /// The last that was freed is at the back.
    buffers: VecDeque<Vec<u8>>,
    bytes: usize,
    slack_bytes: usize,
}

/// A buffer that returns to its list when it is dropped, on whichever thread.
struct Frozen(Vec<u8>, Buffers);

impl Buffers {
    /// An empty list, with a slack of [`Terms::idle_buffer_bytes`].
    pub fn new(terms: &Terms) -> Buffers {
        let idle = Idle { buffers: VecDeque::new(), bytes: 0, slack_bytes: terms.idle_buffer_bytes() };
        Buffers(Arc::new(Mutex::new(idle)))
    }

    /// An empty buffer with room for `capacity` bytes, and for less than a quarter more.
    pub fn take(&self, capacity: usize) -> Vec<u8> {
        if capacity < LEAST_BYTES {
            return Vec::with_capacity(capacity);
        }
        let class = size_class(capacity);
        let recycled = self.idle().take(class);
        recycled.unwrap_or_else(|| Vec::with_capacity(class))
    }

    /// Makes a payload of a buffer from [`take`](Buffers::take). Dropping its last clone returns the buffer.
    ///
    /// Credit counts a payload's length. So one that leaves most of its buffer empty is copied to one that fits.
    pub fn freeze(&self, mut buffer: Vec<u8>) -> Bytes {
        if buffer.capacity() >= LEAST_BYTES && buffer.len() < buffer.capacity() / 2 {
            let mut fitting = self.take(buffer.len());
            fitting.extend_from_slice(&buffer);
            self.idle().put(std::mem::replace(&mut buffer, fitting));
        }
        if buffer.capacity() < LEAST_BYTES {
            buffer.into()
        } else {
            Bytes::from_owner(Frozen(buffer, self.clone()))
        }
    }

    fn idle(&self) -> MutexGuard<'_, Idle> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Rounds up to one of four sizes for each power of two.
fn size_class(bytes: usize) -> usize {
    bytes.next_multiple_of(1 << (bytes.ilog2() - 2))
}

impl Idle {
    /// A buffer of this size, or else room for a new one.
    fn take(&mut self, class: usize) -> Option<Vec<u8>> {
        if let Some(at) = self.buffers.iter().rposition(|buffer| buffer.capacity() == class) {
            self.bytes -= class;
            return self.buffers.remove(at);
        }
        let kept_bytes = self.bytes.saturating_sub(class).max(self.slack_bytes);
        while let Some(oldest) = self.buffers.pop_front_if(|_| self.bytes > kept_bytes) {
            self.bytes -= oldest.capacity();
        }
        None
    }

    fn put(&mut self, mut buffer: Vec<u8>) {
        buffer.clear();
        self.bytes += buffer.capacity();
        self.buffers.push_back(buffer);
    }
}

impl AsRef<[u8]> for Frozen {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Frozen {
    fn drop(&mut self) {
        self.1.idle().put(std::mem::take(&mut self.0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::{Durability, Policy, mix};

    const TERMS: Terms = Terms {
        size: 2,
        budget_bytes: 64 << 20,
        durability: Durability::Bare,
        keep: 2,
        policy: Policy::Direct,
    };

    fn payload(buffers: &Buffers, capacity: usize, length: usize) -> Bytes {
        let mut buffer = buffers.take(capacity);
        assert!(buffer.is_empty() && (capacity..=capacity + capacity / 4).contains(&buffer.capacity()));
        buffer.resize(length, length as u8);
        buffers.freeze(buffer)
    }

    #[test]
    fn a_buffer_is_used_again_once_its_last_slice_is_dropped_and_not_before() {
        let buffers = Buffers::new(&TERMS);
        let first = payload(&buffers, 100_000, 100_000);
        let (place, slice) = (first.as_ptr(), first.slice(5..9));
        drop(first);
        assert_ne!(payload(&buffers, 100_000, 100_000).as_ptr(), place);
        drop(slice);
        assert_eq!(payload(&buffers, 100_001, 100_001).as_ptr(), place);
    }

    #[test]
    fn a_short_payload_holds_no_long_buffer() {
        let buffers = Buffers::new(&TERMS);
        let short = payload(&buffers, 256 << 10, 3);
        assert_eq!((&short[..], buffers.idle().bytes), (&[3; 3][..], 256 << 10));
    }

    #[test]
    fn buffers_hold_only_their_slack_more_than_was_ever_in_use_whatever_the_sizes() {
        let (buffers, mut most_used) = (Buffers::new(&TERMS), 0);
        for seed in 0..100 {
            let sizes =
                Vec::from_iter((0..20).map(|at| LEAST_BYTES + mix(seed << 8 | at) as usize % (4 << at)));
            most_used = most_used.max(sizes.iter().map(|&size| size_class(size)).sum());
            drop(Vec::from_iter(sizes.iter().map(|&size| payload(&buffers, size, size))));
            let idle = buffers.idle();
            assert_eq!(idle.buffers.iter().map(Vec::capacity).sum::<usize>(), idle.bytes);
            assert!((1..=most_used + TERMS.idle_buffer_bytes()).contains(&idle.bytes));
        }
    }
}
