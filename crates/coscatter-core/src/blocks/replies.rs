//! Bounds the values that are under way to readers, or the records to ranks that catch up, while address space is scarce.
//!
//! Otherwise each may be owed two long replies or a batch, which together outgrow the engine's emergency reserve.

use bytes::Bytes;
use coscatter_base::LEAST_RECORD_BYTES;
use coscatter_os::Allowance;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// With no room to spare, a long reply is made only while less than this is under way.
const MOST_BYTES: usize = 256 << 10;
/// A reply of so few values is no larger than other messages.
const SHORT_VALUES: usize = 64;

/// The bytes of the replies that were made under a limit, and that a channel or a link still holds.
#[derive(Default)]
pub(super) struct Replies(Arc<AtomicUsize>);

struct Counted(Bytes, Arc<AtomicUsize>);

impl Replies {
    pub fn has_room_for(&self, values: usize) -> bool {
        values <= SHORT_VALUES || Allowance::take(values.saturating_mul(8)).is_some() || self.are_few()
    }

    pub fn are_few(&self) -> bool {
        self.bytes() < MOST_BYTES
    }

    pub fn bytes(&self) -> usize {
        self.0.load(Relaxed)
    }

    /// Counts `reply` until the last clone of what this gives is dropped.
    pub fn count(&self, reply: impl Into<Bytes>) -> Bytes {
        if Allowance::is_unlimited() { reply.into() } else { self.always_count(reply.into()) }
    }

    /// The same, whether or not address space is limited.
    pub fn always_count(&self, reply: Bytes) -> Bytes {
        self.0.fetch_add(reply.len().max(LEAST_RECORD_BYTES), Relaxed);
        Bytes::from_owner(Counted(reply, self.0.clone()))
    }
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.1.fetch_sub(self.0.len().max(LEAST_RECORD_BYTES), Relaxed);
    }
}
