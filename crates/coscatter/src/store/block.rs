//! A block on disk: the format's header, a title, checksummed records, and a trailer. Bytes after that are leftovers.
//!
//! Each record has a header of its length, its checksum and the header's own checksum. That one also
//! covers the title and the record's number, so no record passes in another place or block. The
//! trailer is a header with no record: it binds the id and the count, and without it there is no block.

use super::format::{BLOCK_FORMAT, FORMAT_BYTES};
use bytes::{Buf, BufMut, Bytes};
use coscatter_core::model::codec::checksum;
use coscatter_core::model::{BlockId, EpochId, Rank, Round};
use std::io::{self, ErrorKind, Read, Write};

pub(super) const TITLE_BYTES: usize = 28;
pub(super) const HEADER_BYTES: usize = 12;
/// The length that marks the trailer.
const TRAILER: u32 = u32::MAX;

/// A block's id, and a stamp that tells this writing of the file from earlier ones.
#[derive(Clone, Copy)]
struct Title([u8; TITLE_BYTES]);

impl Title {
    fn new(id: BlockId, stamp: u64) -> Title {
        let mut title = [0; TITLE_BYTES];
        let mut out = &mut title[..];
        [id.round.0, id.epoch.0].into_iter().for_each(|field| out.put_u64_le(field));
        out.put_u32_le(id.owner.0);
        out.put_u64_le(stamp);
        Title(title)
    }

    fn id(&self) -> BlockId {
        let mut fields = &self.0[..];
        let (round, epoch) = (Round(fields.get_u64_le()), EpochId(fields.get_u64_le()));
        BlockId { round, epoch, owner: Rank(fields.get_u32_le()) }
    }

    fn header(&self, number: u64, length: u32, record_sum: u32) -> [u8; HEADER_BYTES] {
        let (length, record_sum) = (length.to_le_bytes(), record_sum.to_le_bytes());
        let covered = [&self.0[..], &number.to_le_bytes(), &length, &record_sum].concat();
        bytemuck::cast([length, record_sum, checksum(&covered).to_le_bytes()])
    }
}

pub(super) struct Encoder<W> {
    pub out: W,
    title: Title,
    records: u64,
    bytes: usize,
}

impl<W: Write> Encoder<W> {
    pub fn new(out: W, id: BlockId, stamp: u64) -> Encoder<W> {
        Encoder { out, title: Title::new(id, stamp), records: 0, bytes: 0 }
    }

    pub fn append(&mut self, record: &[u8]) -> io::Result<()> {
        let length = u32::try_from(record.len()).ok().filter(|&length| length != TRAILER);
        self.put_header(length.ok_or_else(|| io::Error::other("a record is too long"))?, checksum(record))?;
        self.put(record)
    }

    /// Writes the trailer, and gives the block's size.
    pub fn finish(&mut self) -> io::Result<usize> {
        self.put_header(TRAILER, 0).and_then(|()| self.out.flush()).map(|()| self.bytes)
    }

    fn put_header(&mut self, length: u32, record_sum: u32) -> io::Result<()> {
        let (title, number) = (self.title, self.records);
        self.records += 1;
        if number == 0 {
            self.put(&BLOCK_FORMAT.header())?;
            self.put(&title.0)?;
        }
        self.put(&title.header(number, length, record_sum))
    }

    fn put(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.bytes += bytes.len();
        self.out.write_all(bytes)
    }
}

/// What is written over the start of a file that no longer holds a block.
pub(super) fn erased() -> Vec<u8> {
    [&BLOCK_FORMAT.header()[..], &[0; TITLE_BYTES + HEADER_BYTES]].concat()
}

pub(super) fn damaged() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "the block's file is damaged")
}

/// Hands over the records one at a time. They belong to an intact block only if its id follows.
pub(super) fn decode(mut input: impl Read, mut take: impl FnMut(Bytes)) -> io::Result<BlockId> {
    let cut_short =
        |error: io::Error| if error.kind() == ErrorKind::UnexpectedEof { damaged() } else { error };
    let (mut format, mut title) = ([0; FORMAT_BYTES], Title([0; TITLE_BYTES]));
    input.read_exact(&mut format).map_err(cut_short)?;
    BLOCK_FORMAT.body(&format).ok_or_else(damaged)?;
    input.read_exact(&mut title.0).map_err(cut_short)?;
    for number in 0.. {
        let mut header = [0; HEADER_BYTES];
        input.read_exact(&mut header).map_err(cut_short)?;
        let mut fields = &header[..];
        let (length, record_sum) = (fields.get_u32_le(), fields.get_u32_le());
        if header != title.header(number, length, record_sum) {
            return Err(damaged());
        }
        if length == TRAILER {
            break;
        }
        let mut record = Vec::new();
        record.try_reserve_exact(length as usize)?;
        input.by_ref().take(length.into()).read_to_end(&mut record)?;
        if record.len() != length as usize || checksum(&record) != record_sum {
            return Err(damaged());
        }
        take(record.into());
    }
    Ok(title.id())
}
