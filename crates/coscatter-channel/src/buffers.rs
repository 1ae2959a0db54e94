//! An arena for payloads, both those that are built and those that are received: best fit, with coalescing.
//!
//! malloc hands a freed buffer of this size back to the kernel, and the next then costs a page fault for every 4 KiB.
//! Here a payload of any length is cut from *slabs* that stay.
//! A gap that has just been freed fits better than an idle slab, and is still in the cache.
//!
//! Invariant: a slab is added only if a payload fits nowhere, or within [`JobConfig::stocked_payload_bytes`].

use bytes::{Bytes, BytesMut};
use coscatter_base::JobConfig;
use coscatter_os::Allowance;
use std::ops::{Deref, DerefMut, RangeInclusive};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// malloc recycles smaller buffers well by itself. No message of a round is larger, and a rare frame should leave no slab behind.
const ARENA_BYTES: RangeInclusive<usize> = 16 << 10..=(1 << 20) + (1 << 10);
/// Payloads are aligned as malloc's are.
const GRAIN_BYTES: usize = 16;

/// The payload buffers of one rank. Clones share them.
#[derive(Clone)]
pub struct Buffers(Arc<Mutex<Arena>>);

struct Arena {
    job_config: JobConfig,
    /// By address, each as long as its capacity. No two could be joined.
    free: Vec<BytesMut>,
    /// The address and the length of each slab.
    slabs: Vec<(usize, usize)>,
    /// What the slabs have, and should have.
    bytes: usize,
    wanted_bytes: usize,
    /// What has been taken since the last round ended.
    taken_bytes: usize,
}

/// A payload in the making, which must keep to its capacity. It returns to its arena when it is dropped, on whichever thread.
#[derive(Default)]
pub struct Payload {
    bytes: BytesMut,
    arena: Option<Buffers>,
}

impl Buffers {
    /// An empty arena.
    pub fn new(job_config: &JobConfig) -> Buffers {
        let arena = Arena {
            job_config: *job_config,
            free: Vec::new(),
            slabs: Vec::new(),
            bytes: 0,
            wanted_bytes: 0,
            taken_bytes: 0,
        };
        Buffers(Arc::new(Mutex::new(arena)))
    }

    /// An empty payload with room for `capacity` bytes.
    pub fn take(&self, capacity: usize) -> Payload {
        if !ARENA_BYTES.contains(&capacity) {
            return Payload { bytes: BytesMut::with_capacity(capacity), arena: None };
        }
        let bytes = self.arena().take(capacity.next_multiple_of(GRAIN_BYTES));
        Payload { bytes, arena: Some(self.clone()) }
    }

    /// How many payloads wait at once is up to the scheduler. So from now on there should be room for all of this round's, twice,
    /// up to `most_bytes`.
    pub fn end_round(&self, most_bytes: usize) {
        let mut arena = self.arena();
        let taken_bytes = std::mem::take(&mut arena.taken_bytes);
        if taken_bytes > arena.wanted_bytes {
            arena.wanted_bytes = taken_bytes.saturating_mul(2).min(most_bytes).max(arena.wanted_bytes);
        }
    }

    /// Adds a slab towards that, unless address space is scarce.
    pub fn prefault(&self) {
        let mut arena = self.arena();
        let bytes = arena.wanted_bytes.saturating_sub(arena.bytes).min(arena.job_config.slab_bytes());
        if bytes >= *ARENA_BYTES.start() && Allowance::is_unlimited() {
            arena.grow(bytes);
        }
    }

    /// Frees idle slabs while it has more than `most_bytes`.
    pub fn shed(&self, most_bytes: usize) {
        let Arena { free, slabs, bytes, .. } = &mut *self.arena();
        free.retain(|range| {
            let whole = (range.as_ptr().addr(), range.len());
            let slab = slabs.iter().position(|&slab| *bytes > most_bytes && slab == whole);
            slab.inspect(|&at| *bytes -= slabs.swap_remove(at).1).is_none()
        });
    }

    /// What its slabs take.
    pub fn bytes(&self) -> usize {
        self.arena().bytes
    }

    fn arena(&self) -> MutexGuard<'_, Arena> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Arena {
    fn take(&mut self, capacity: usize) -> BytesMut {
        self.taken_bytes = self.taken_bytes.saturating_add(capacity);
        let fitting = self.free.iter().enumerate().filter(|(_, range)| range.len() >= capacity);
        let at = fitting.min_by_key(|(_, range)| range.len()).map(|(at, _)| at);
        // The first slabs are short, since a small job may never have a second long message.
        let slab_bytes = (self.bytes + 4 * capacity).min(self.job_config.slab_bytes()).max(capacity);
        let at = at.unwrap_or_else(|| self.grow(slab_bytes));
        let mut taken = self.free[at].split_to(capacity);
        if self.free[at].is_empty() {
            self.free.remove(at);
        }
        taken.clear();
        taken
    }

    /// Adds a slab, and gives its place in the list. It is written all over, so that its pages are faulted in now or never.
    fn grow(&mut self, bytes: usize) -> usize {
        let mut slab = BytesMut::with_capacity(bytes);
        slab.resize(bytes, u8::MAX);
        self.bytes += bytes;
        self.slabs.push((slab.as_ptr().addr(), bytes));
        self.put(slab)
    }

    /// Frees a range of a slab, and gives its place in the list.
    fn put(&mut self, mut range: BytesMut) -> usize {
        // SAFETY: `grow` has written every byte of a slab, and `Payload` lets no range leave its slab.
        unsafe { range.set_len(range.capacity()) };
        let at = self.free.partition_point(|other| other.as_ptr() < range.as_ptr());
        self.free.insert(at, range);
        self.join(at + 1);
        at - usize::from(self.join(at))
    }

    /// Joins a free range to the one before it, if they adjoin.
    fn join(&mut self, at: usize) -> bool {
        let Some([before, range]) = at.checked_sub(1).and_then(|first| self.free.get_mut(first..=at)) else {
            return false;
        };
        let is_joined = before.try_unsplit(std::mem::take(range)).map_err(|apart| *range = apart).is_ok();
        if is_joined {
            self.free.remove(at);
        }
        is_joined
    }
}

impl Payload {
    /// Dropping the last clone of what this gives returns the memory.
    ///
    /// Credit counts a payload's length. So what it leaves empty returns at once, and a short one moves out of the arena.
    pub fn freeze(mut self) -> Bytes {
        match &self.arena {
            None => return std::mem::take(&mut self.bytes).freeze(),
            Some(_) if self.len() < *ARENA_BYTES.start() => return Bytes::copy_from_slice(&self),
            Some(_) => self.shrink_to_fit(),
        }
        Bytes::from_owner(self)
    }

    /// Gives its arena what it has left empty.
    pub fn shrink_to_fit(&mut self) {
        let used = self.len().next_multiple_of(GRAIN_BYTES);
        if let Some(buffers) = self.arena.as_ref().filter(|_| used < self.bytes.capacity()) {
            buffers.arena().put(self.bytes.split_off(used));
        }
    }

    /// The most that it can hold.
    pub fn capacity(&self) -> usize {
        self.bytes.capacity()
    }

    /// Appends bytes.
    ///
    /// # Panics
    /// If there is no room for them.
    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        assert!(bytes.len() <= self.capacity() - self.len(), "a payload keeps to its capacity");
        self.bytes.extend_from_slice(bytes);
    }

    /// Appends so many bytes of any value, which are written later.
    ///
    /// # Panics
    /// If there is no room for them.
    pub fn skip(&mut self, bytes: usize) {
        assert!(bytes <= self.capacity() - self.len(), "a payload keeps to its capacity");
        let len = self.len() + bytes;
        match self.arena {
            // SAFETY: `grow` has written every byte of a slab.
            Some(_) => unsafe { self.bytes.set_len(len) },
            None => self.bytes.resize(len, 0),
        }
    }

    /// Forgets its bytes, and keeps its capacity.
    pub fn clear(&mut self) {
        self.bytes.clear();
    }

    /// As for a vector.
    pub fn spare_capacity_mut(&mut self) -> &mut [std::mem::MaybeUninit<u8>] {
        self.bytes.spare_capacity_mut()
    }

    /// # Safety
    /// As for a vector: so many bytes must have been written.
    pub unsafe fn set_len(&mut self, len: usize) {
        // SAFETY: the caller has seen to it.
        unsafe { self.bytes.set_len(len) };
    }
}

/// One that is not in any arena.
impl From<Vec<u8>> for Payload {
    fn from(bytes: Vec<u8>) -> Payload {
        Payload { bytes: Bytes::from(bytes).into(), arena: None }
    }
}

impl std::io::Write for Payload {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.extend_from_slice(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

impl Deref for Payload {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

impl DerefMut for Payload {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }
}

impl AsRef<[u8]> for Payload {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Drop for Payload {
    fn drop(&mut self) {
        if let Some(buffers) = &self.arena {
            buffers.arena().put(std::mem::take(&mut self.bytes));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coscatter_base::{Durability, Policy, mix};
    use std::collections::VecDeque;

    const JOB_CONFIG: JobConfig = JobConfig {
        size: 2,
        budget_bytes: 64 << 20,
        durability: Durability::Bare,
        keep: 2,
        policy: Policy::Direct,
    };

    fn payload(buffers: &Buffers, capacity: usize, length: usize) -> Bytes {
        let mut payload = buffers.take(capacity);
        assert!(payload.is_empty() && (capacity..capacity + GRAIN_BYTES).contains(&payload.capacity()));
        payload.extend_from_slice(&vec![length as u8; length]);
        payload.freeze()
    }

    fn used_bytes(buffers: &Buffers) -> usize {
        let arena = buffers.arena();
        arena.bytes - arena.free.iter().map(BytesMut::len).sum::<usize>()
    }

    #[test]
    fn only_slabs_that_are_wholly_idle_are_shed_and_no_more_than_are_too_many() {
        let buffers = Buffers::new(&JOB_CONFIG);
        let mut payloads = Vec::from_iter((0..40).map(|_| payload(&buffers, 250_000, 250_000)));
        payloads.truncate(1);
        buffers.shed(5 << 20);
        assert!((4 << 20..=5 << 20).contains(&buffers.arena().bytes));
        buffers.shed(0);
        assert_eq!(used_bytes(&buffers), 250_000);
        assert_eq!(buffers.arena().bytes, 1_000_000);
    }

    #[test]
    fn a_buffer_is_used_again_once_its_last_slice_is_dropped_and_not_before() {
        let buffers = Buffers::new(&JOB_CONFIG);
        let first = payload(&buffers, 100_000, 100_000);
        let (place, slice) = (first.as_ptr(), first.slice(5..9));
        drop(first);
        assert_ne!(payload(&buffers, 100_000, 100_000).as_ptr(), place);
        drop(slice);
        assert_eq!(payload(&buffers, 200_000, 200_000).as_ptr(), place);
    }

    #[test]
    fn a_short_payload_holds_no_long_buffer() {
        let buffers = Buffers::new(&JOB_CONFIG);
        let short = payload(&buffers, 256 << 10, 3);
        assert_eq!((&short[..], used_bytes(&buffers)), (&[3; 3][..], 0));
        let _longer = payload(&buffers, 256 << 10, 20 << 10);
        assert_eq!(used_bytes(&buffers), 20 << 10);
    }

    #[test]
    fn buffers_hold_only_their_slack_more_than_was_ever_in_use_whatever_the_sizes() {
        let (buffers, mut most_used) = (Buffers::new(&JOB_CONFIG), 0);
        for seed in 0..100 {
            let size = |at: u64| ARENA_BYTES.start() + mix(seed << 8 | at) as usize % (4 << at);
            let held = Vec::from_iter((0..20).map(size).map(|size| payload(&buffers, size, size)));
            most_used = most_used.max(used_bytes(&buffers));
            drop(held);
            assert_eq!(used_bytes(&buffers), 0);
            assert!((1..=most_used + JOB_CONFIG.slab_bytes()).contains(&buffers.arena().bytes));
        }
    }

    #[test]
    fn payloads_that_return_in_any_order_keep_their_bytes_and_leave_few_gaps() {
        let (buffers, mut held, mut most_used) = (Buffers::new(&JOB_CONFIG), VecDeque::new(), 0);
        for seed in 0..5000 {
            let capacity = ARENA_BYTES.start() + mix(seed) as usize % (240 << 10);
            held.push_back(payload(&buffers, capacity, capacity >> (seed % 2)));
            most_used = most_used.max(used_bytes(&buffers));
            if let Some(back) = held.remove(mix(!seed) as usize % 100) {
                assert!(back.iter().all(|&byte| byte == back.len() as u8));
            }
        }
        held.clear();
        let arena = buffers.arena();
        assert!(
            arena.bytes <= most_used / 3 * 4 + JOB_CONFIG.slab_bytes(),
            "{} for {most_used}",
            arena.bytes
        );
        assert!(arena.free.len() <= arena.bytes / JOB_CONFIG.slab_bytes() + 3, "all slabs are whole again");
    }

    #[test]
    fn a_round_leaves_room_for_all_its_payloads_at_once_up_to_their_shares() {
        for (count, room) in [(0, 0), (16, 4 << 20), (1000, 6 << 20)] {
            let buffers = Buffers::new(&JOB_CONFIG);
            (0..count).for_each(|_| drop(payload(&buffers, 128 << 10, 128 << 10)));
            buffers.end_round(6 << 20);
            (0..100).for_each(|_| buffers.prefault());
            assert_eq!(buffers.arena().bytes, room);
        }
    }
}
