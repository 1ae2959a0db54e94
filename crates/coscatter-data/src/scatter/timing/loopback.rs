//! What carries the mirror's frames, at the cost that they have in the runtime. Each comes with its checksum.

use bytes::Bytes;
use coscatter_channel::{Buffers, Payload};
use rustix::net::{RecvFlags, recv};
use std::collections::VecDeque;
use std::io::Write;
use std::net::{TcpListener, TcpStream};

/// Both ends of a connection.
pub struct Loopback {
    out: TcpStream,
    back: TcpStream,
    /// The frames that have not come back. So many are written whole, and so much of the next.
    frames: VecDeque<(Bytes, u32)>,
    written: (usize, usize),
    payload: Option<Payload>,
}

impl Loopback {
    pub fn new() -> Loopback {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let out = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let back = listener.accept().unwrap().0;
        out.set_nodelay(true).and(out.set_nonblocking(true)).and(back.set_nonblocking(true)).unwrap();
        Loopback { out, back, frames: VecDeque::new(), written: (0, 0), payload: None }
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn write(&mut self, frame: Bytes, sum: u32) {
        self.frames.push_back((frame, sum));
        self.flush();
    }

    fn flush(&mut self) {
        while let Some((frame, _)) = self.frames.get(self.written.0)
            && let Ok(count) = self.out.write(&frame[self.written.1..])
        {
            self.written.1 += count;
            if self.written.1 == frame.len() {
                self.written = (self.written.0 + 1, 0);
            }
        }
    }

    pub fn read(&mut self, buffers: &Buffers) -> Option<(Payload, u32)> {
        self.flush();
        let length = self.frames.front()?.0.len();
        let payload = self.payload.get_or_insert_with(|| buffers.take(length));
        let had = payload.len();
        let (_, count) =
            recv(&self.back, &mut payload.spare_capacity_mut()[..length - had], RecvFlags::empty()).ok()?;
        // SAFETY: the kernel has written so many bytes.
        unsafe { payload.set_len(had + count) };
        let payload = self.payload.take_if(|it| it.len() == length)?;
        self.written.0 -= 1;
        Some((payload, self.frames.pop_front()?.1))
    }

    pub fn clear(&mut self, buffers: &Buffers) {
        while !self.is_empty() {
            self.read(buffers);
        }
    }
}

/// From one rank of a host to another.
#[derive(Default)]
pub struct Ring {
    bytes: VecDeque<u8>,
    frames: VecDeque<(usize, u32)>,
}

impl Ring {
    pub fn write(&mut self, frame: &[u8], sum: u32) {
        self.bytes.extend(frame);
        self.frames.push_back((frame.len(), sum));
    }

    pub fn read(&mut self, buffers: &Buffers) -> Option<(Payload, u32)> {
        let ((length, sum), (front, back)) = (self.frames.pop_front()?, self.bytes.as_slices());
        let (mut payload, first) = (buffers.take(length), length.min(front.len()));
        payload.extend_from_slice(&front[..first]);
        payload.extend_from_slice(&back[..length - first]);
        self.bytes.drain(..length);
        Some((payload, sum))
    }
}
