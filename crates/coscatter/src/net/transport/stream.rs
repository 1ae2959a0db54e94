//! A link over a plain socket: TCP, between hosts.

use super::Transport;
use crate::net::socket::{Socket, if_ready};
use mio::Interest;
use std::io::{self, IoSlice};
use std::os::fd::{AsFd, BorrowedFd};

pub(in crate::net) struct Stream {
    socket: Socket,
    readable: bool,
    writable: bool,
    /// The end of the stream has been signalled, and will not be again.
    ending: bool,
}

impl Stream {
    pub fn new(socket: Socket) -> Stream {
        Stream { socket, readable: true, writable: true, ending: false }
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

    fn read(&mut self, into: &mut Vec<u8>, limit: usize) -> io::Result<usize> {
        let count = if_ready(self.socket.append(into, limit))?.unwrap_or(0);
        // A short read has emptied the socket. Asking again would double the calls for a small frame.
        self.readable = count == limit || (self.ending && count > 0);
        Ok(count)
    }

    fn write(&mut self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        let count = if_ready(self.socket.send(parts, None))?;
        self.writable = count.is_some();
        Ok(count.unwrap_or(0))
    }

    fn reads_are_dear(&self) -> bool {
        true
    }

    fn is_at_rest(&self) -> bool {
        !self.readable
    }

    fn finish(&mut self) {
        self.socket.finish();
    }
}
