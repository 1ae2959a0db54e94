//! A link over a plain socket: TCP, between hosts.

use super::Transport;
use crate::transport::socket::{Socket, if_ready};
use coscatter_channel::Payload;
use mio::Interest;
use std::io::{self, IoSlice};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};

/// So much of a frame comes in one or two bunches of packets anyway.
const LEAST_AWAITED_BYTES: usize = 32 << 10;
/// TCP gives up waiting for our answer after 40 ms at the earliest.
const BETWEEN_REMINDERS: Duration = Duration::from_millis(20);

pub(in crate::transport) struct Stream {
    socket: Socket,
    readable: bool,
    writable: bool,
    /// The end of the stream has been signalled, and will not be again.
    ending: bool,
    written: u64,
    /// How many of those bytes had arrived at the last look, and since when the rest has been seen waiting.
    arrived: u64,
    waiting_since: Option<Instant>,
    /// How many more audits follow the last read. TCP may forget between the read and the second.
    reminders: u8,
    reminded_at: Instant,
    /// How many bytes make the socket readable.
    awaited_bytes: usize,
    /// Before Linux 4.18, a socket that awaited more than its buffer holds would never be reported.
    most_awaited_bytes: usize,
}

impl Stream {
    pub fn new(socket: Socket) -> Stream {
        socket.stop_keepalives();
        Stream {
            most_awaited_bytes: socket.receive_buffer_bytes() / 3,
            socket,
            readable: true,
            writable: true,
            ending: false,
            written: 0,
            arrived: 0,
            waiting_since: None,
            reminders: 0,
            reminded_at: Instant::now(),
            awaited_bytes: 1,
        }
    }

    /// With hundreds of hosts a link rests between messages, and TCP would then acknowledge each packet by itself.
    fn remind(&mut self) {
        let now = Instant::now();
        if now >= self.reminded_at + BETWEEN_REMINDERS {
            self.reminded_at = now;
            self.socket.expect_to_answer();
        }
    }
}

impl Transport for Stream {
    fn signal(&self) -> (BorrowedFd<'_>, Interest) {
        (self.socket.as_fd(), Interest::READABLE | Interest::WRITABLE)
    }

    fn notify(&mut self, event: &mio::event::Event) {
        self.ending |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.ending;
        self.writable |= event.is_writable() || self.ending;
    }

    fn readable(&self) -> bool {
        self.readable
    }

    fn writable(&self) -> bool {
        self.writable
    }

    fn read(&mut self, into: &mut Payload, limit: usize) -> io::Result<usize> {
        let count = if_ready(self.socket.fill(&mut into.spare_capacity_mut()[..limit]))?.unwrap_or(0);
        // SAFETY: the kernel has just written the first `count` bytes of the spare capacity.
        unsafe { into.set_len(into.len() + count) };
        // A short read has emptied the socket. Asking again would double the calls for a small frame.
        self.readable = count == limit || (self.ending && count > 0);
        self.reminders = 2;
        self.remind();
        Ok(count)
    }

    fn write(&mut self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        let count = if_ready(self.socket.send(parts, &[]))?;
        self.writable = count.is_some();
        self.written += count.unwrap_or(0) as u64;
        self.remind();
        Ok(count.unwrap_or(0))
    }

    fn reads_are_dear(&self) -> bool {
        true
    }

    fn is_at_rest(&self) -> bool {
        !self.readable
    }

    fn await_bytes(&mut self, bytes: usize) {
        let bytes = bytes.min(self.most_awaited_bytes);
        let bytes = if bytes < LEAST_AWAITED_BYTES { 1 } else { bytes };
        if std::mem::replace(&mut self.awaited_bytes, bytes) != bytes {
            self.socket.await_bytes(bytes);
        }
    }

    fn unacknowledged_bytes(&self) -> u64 {
        self.socket.unacknowledged()
    }

    fn packet_bytes(&self) -> Option<usize> {
        self.socket.packet_bytes()
    }

    fn tend(&mut self) {
        if let Some(fewer) = self.reminders.checked_sub(1) {
            self.reminders = fewer;
            self.socket.expect_to_answer();
        }
    }

    /// The kernel's own limit counts only from its first repeat, and it may put that off.
    fn is_stuck(&mut self, now: Instant, limit: Duration) -> bool {
        if self.arrived == self.written {
            return false;
        }
        let arrived = self.written.wrapping_sub(self.socket.unacknowledged());
        if std::mem::replace(&mut self.arrived, arrived) != arrived {
            self.waiting_since = None;
        }
        arrived != self.written && now >= *self.waiting_since.get_or_insert(now) + limit
    }

    fn finish(&mut self) {
        self.socket.finish();
    }
}
