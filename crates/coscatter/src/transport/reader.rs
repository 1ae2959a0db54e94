//! Cuts a link's bytes into frames.
//!
//! A link has no buffer of its own, only the frame that it is in the middle of. Each payload gets a
//! buffer of about its size, because the core may hold one for long.

use super::carrier::Transport;
use coscatter_channel::{Buffers, Frame, HEADER_BYTES, Payload};
use std::io;

/// The size of the one buffer that all links share for small frames.
pub(super) const SCRATCH_BYTES: usize = 64 << 10;
/// From this size on, one more system call costs less than copying a payload.
pub(super) const LARGE_BYTES: usize = 32 << 10;
/// How far to read ahead after a large frame, when the next is likely to be large too.
const GLANCE_BYTES: usize = 2 << 10;

pub(super) struct Reader {
    header: [u8; HEADER_BYTES],
    header_bytes: usize,
    payload: Payload,
    /// The length of the payload being read, or between frames, of the last one.
    length: usize,
    /// Since the last large one began.
    small_frames: u8,
}

impl Reader {
    pub fn new() -> Reader {
        Reader {
            header: [0; HEADER_BYTES],
            header_bytes: 0,
            payload: Payload::default(),
            length: 0,
            small_frames: u8::MAX,
        }
    }

    /// What has yet to come of the payload that it is in the middle of.
    pub fn missing_bytes(&self) -> usize {
        if self.header_bytes == HEADER_BYTES { self.length - self.payload.len() } else { 0 }
    }

    /// Whether large frames have lately come.
    pub fn expects_large(&self) -> bool {
        self.small_frames < 4
    }

    /// Makes one read, and passes on the frames that it completes. Gives the number of bytes read.
    pub fn read(
        &mut self,
        transport: &mut dyn Transport,
        scratch: &mut Payload,
        buffers: &Buffers,
        emit: &mut impl FnMut(Frame),
    ) -> io::Result<usize> {
        let dear = transport.reads_are_dear();
        let missing = self.missing_bytes();
        if missing > 0 && (!dear || (self.length >= LARGE_BYTES && missing > GLANCE_BYTES)) {
            let count = transport.read(&mut self.payload, missing)?;
            self.emit_if_whole(emit);
            return Ok(count);
        }
        let limit = match dear {
            false => HEADER_BYTES - self.header_bytes,
            true if self.length >= LARGE_BYTES => missing + GLANCE_BYTES,
            true => SCRATCH_BYTES,
        };
        scratch.clear();
        transport.read(scratch, limit)?;
        self.take(scratch, buffers, emit)?;
        Ok(scratch.len())
    }

    fn take(&mut self, mut bytes: &[u8], buffers: &Buffers, emit: &mut impl FnMut(Frame)) -> io::Result<()> {
        while !bytes.is_empty() {
            let piece;
            if self.header_bytes < HEADER_BYTES {
                (piece, bytes) = bytes.split_at(bytes.len().min(HEADER_BYTES - self.header_bytes));
                self.header[self.header_bytes..][..piece.len()].copy_from_slice(piece);
                self.header_bytes += piece.len();
                if self.header_bytes < HEADER_BYTES {
                    break;
                }
                self.length = Frame::payload_bytes(&self.header).map_err(io::Error::other)?;
                self.small_frames =
                    if self.length < LARGE_BYTES { self.small_frames.saturating_add(1) } else { 0 };
                self.payload = buffers.take(self.length);
            } else {
                (piece, bytes) = bytes.split_at(bytes.len().min(self.length - self.payload.len()));
                self.payload.extend_from_slice(piece);
            }
            self.emit_if_whole(emit);
        }
        Ok(())
    }

    fn emit_if_whole(&mut self, emit: &mut impl FnMut(Frame)) {
        if self.payload.len() == self.length {
            self.header_bytes = 0;
            emit(Frame::new(self.header, std::mem::take(&mut self.payload).freeze()).checked());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transport::carrier::{Rings, Stream};
    use crate::transport::socket::Socket;
    use crate::transport::tests::JOB_CONFIG;
    use coscatter_base::codec::checksum;
    use proptest::prelude::*;
    use std::io::IoSlice;

    /// A header with a good checksum, which claims `claimed` bytes and is followed by `length`.
    fn frame((claimed, length): (u32, usize)) -> Vec<u8> {
        let mut bytes = [&claimed.to_le_bytes()[..], &[7; HEADER_BYTES - 8]].concat();
        bytes.extend(checksum(&bytes).to_le_bytes());
        bytes.extend((0..length).map(|at| at as u8));
        bytes
    }

    fn ends(is_local: bool) -> [Box<dyn Transport>; 2] {
        let ((one, other), file) = (Socket::pair(), Rings::new_file(4096).unwrap());
        [(one, false), (other, true)].map(|(socket, dialled)| match is_local {
            true => Box::new(Rings::new(socket, &file, dialled).unwrap()) as Box<dyn Transport>,
            false => Box::new(Stream::new(socket)),
        })
    }

    fn lengths() -> impl Strategy<Value = (u32, usize)> {
        let honest = prop_oneof![0..99_u32, 0..99_999_u32].prop_map(|length| (length, length as usize));
        prop_oneof![8 => honest, 1 => (0..99_u32, 0..99_usize), 1 => (any::<u32>(), 0..99_usize)]
    }

    proptest! {
        #[test]
        fn any_stream_in_any_pieces_gives_its_own_bytes_as_frames_up_to_its_first_lie(
            is_local: bool,
            lengths in prop::collection::vec(lengths(), 1..6),
            piece in prop_oneof![17..99_usize, 99..40_000_usize],
        ) {
            let stream: Vec<u8> = lengths.iter().copied().flat_map(frame).collect();
            let ([mut sender, mut receiver], mut reader) = (ends(is_local), Reader::new());
            let (mut scratch, mut frames) = (Vec::with_capacity(SCRATCH_BYTES).into(), Vec::new());
            let (mut sent, mut read, buffers) = (0, 0, Buffers::new(&JOB_CONFIG));
            while read < stream.len() {
                let offered = &stream[sent..stream.len().min(sent + piece)];
                sent += if sent == read { sender.write(&[IoSlice::new(offered)]).unwrap() } else { 0 };
                let mut emit = |it: Frame| frames.push([&it.header[..], &it.payload].concat());
                let Ok(count) = reader.read(&mut *receiver, &mut scratch, &buffers, &mut emit) else { break };
                read += count;
            }
            let honest = lengths.iter().take_while(|&&(claimed, length)| claimed as usize == length);
            prop_assert!(frames.len() >= honest.count() && stream.starts_with(&frames.concat()));
        }
    }
}
