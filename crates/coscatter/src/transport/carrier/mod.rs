//! What carries a link's bytes, once the handshake is over. A new kind is one more file here.

mod shm;
mod tcp;

pub(super) use shm::Rings;
pub(super) use tcp::Stream;

use coscatter_channel::Payload;
use mio::Interest;
use std::io::{self, IoSlice};
use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

/// An ordered stream of bytes each way. No call blocks, and after an error that direction is dead.
pub(super) trait Transport: Send {
    /// The descriptor that the poll should watch, and for what.
    fn signal(&self) -> (BorrowedFd<'_>, Interest);

    /// The poll has reported the descriptor. Reports come only on a change, and may be false alarms.
    fn notify(&mut self, event: &mio::event::Event);

    /// Whether a read may give bytes or an error. It is asked every turn, so this must be cheap.
    fn readable(&self) -> bool;

    /// Whether a write may take bytes or give an error. As cheap.
    fn writable(&self) -> bool;

    /// Appends up to `limit` bytes, for which `into` has room. The end of the stream is an error.
    fn read(&mut self, into: &mut Payload, limit: usize) -> io::Result<usize>;

    /// Takes as much of `parts` as fits.
    fn write(&mut self, parts: &[IoSlice<'_>]) -> io::Result<usize>;

    /// Whether a read costs so much that it pays to fetch several frames at once, and copy them.
    fn reads_are_dear(&self) -> bool;

    /// Whether there is nothing to read, and the poll will report it when there is.
    fn is_at_rest(&self) -> bool {
        false
    }

    /// A read is of no use until so many bytes have come, so the poll need not report fewer.
    fn await_bytes(&mut self, _bytes: usize) {}

    /// The most bytes in one packet, if there are packets.
    fn packet_bytes(&self) -> Option<usize> {
        None
    }

    /// How much of what was written may not have reached the other host.
    fn unacknowledged_bytes(&self) -> u64 {
        0
    }

    /// Starts to fetch what the next write or read will touch, so that the cache misses of many links overlap.
    fn prefetch(&self, _for_write: bool) {}

    /// Called at each audit, about twice a second.
    fn tend(&mut self) {}

    /// Whether written bytes have stood still for `limit`, judging by this call and the earlier ones.
    fn is_stuck(&mut self, _now: Instant, _limit: Duration) -> bool {
        false
    }

    /// From the next `SeqCst` fence on, the descriptor must signal bytes to read, and with `wants_room` also room to write.
    fn prepare_to_sleep(&mut self, _wants_room: bool) {}

    /// It need not any more.
    fn wake_up(&mut self) {}

    /// Nothing more will be written. The peer reads what has been, and then the end.
    fn finish(&mut self);
}
