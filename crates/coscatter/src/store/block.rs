//! A block on disk: the format's header, a title, checksummed records, and a trailer. Bytes after that are leftovers.
//!
//! Each record has a header of its length, its checksum and the header's own checksum. That one also
//! covers the title and the record's number, so no record passes in another place or block. The
//! trailer is a header with no record: it binds the id and the count, and without it there is no block.
//!
//! A second trailer, the *sync mark*, is written only after a sync of all that has succeeded. A block without it may
//! read back whole from the page cache and yet be on no disk: a failed write leaves its pages clean.
//!
//! The block of an earlier release is never converted on the disk. Its records are upgraded as they are read.

use super::format::{BLOCK_FORMAT, FORMAT_BYTES};
use super::upgrade::Release;
use bytes::{Buf, BufMut, Bytes};
use coscatter_base::codec::checksum;
use coscatter_base::{Batch, BlockId, EpochId, LEAST_RECORD_BYTES, Rank, Round, SHORT_BATCH_BYTES};
use std::hint::black_box;
use std::io::{self, ErrorKind, IoSlice, Read, Seek, SeekFrom, Write};

pub(super) const TITLE_BYTES: usize = 28;
pub(super) const HEADER_BYTES: usize = 12;
/// The length that marks the trailer.
const TRAILER: u32 = u32::MAX;
/// Records are gathered up to this size or number for one system call. They are not copied for that.
const GATHER_BYTES: usize = 512 << 10;
const GATHER_RECORDS: usize = 256;

pub(super) type SyncMark = [u8; HEADER_BYTES];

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

    fn stamp(&self) -> u64 {
        (&self.0[TITLE_BYTES - 8..]).get_u64_le()
    }

    fn sync_mark(&self, index: &Index) -> SyncMark {
        self.header(index.records + 1, TRAILER, 0)
    }

    fn header(&self, number: u64, length: u32, record_sum: u32) -> [u8; HEADER_BYTES] {
        let (length, record_sum) = (length.to_le_bytes(), record_sum.to_le_bytes());
        let mut covered = [0; TITLE_BYTES + 16];
        let mut out = &mut covered[..];
        [&self.0[..], &number.to_le_bytes(), &length, &record_sum].iter().for_each(|it| out.put_slice(it));
        bytemuck::cast([length, record_sum, checksum(&covered).to_le_bytes()])
    }
}

/// A sparse index of a block's file: it has the place of one record in each short batch.
#[derive(Debug, PartialEq)]
pub(super) struct Index {
    /// Numbers of records and their offsets, ascending.
    starts: Vec<(u64, u64)>,
    records: u64,
    /// Where the last record ends.
    end: u64,
}

impl Index {
    fn new(release: Option<Release>) -> Index {
        let end = (TITLE_BYTES + if release == Some(Release::Unversioned) { 0 } else { FORMAT_BYTES }) as u64;
        Index { starts: vec![(0, end)], records: 0, end }
    }

    fn push(&mut self, length: usize) {
        self.records += 1;
        self.end += (HEADER_BYTES + length) as u64;
        if self.starts.last().is_some_and(|&(_, start)| self.end - start >= SHORT_BATCH_BYTES as u64) {
            self.starts.push((self.records, self.end));
        }
    }

    /// The size of the block, with its trailer. The sync mark begins here.
    pub fn bytes(&self) -> u64 {
        self.end + HEADER_BYTES as u64
    }
}

pub(super) struct Encoder<W> {
    pub out: W,
    pub index: Index,
    pub written_bytes: u64,
    title: Title,
    /// The records that have yet to be written, each with its header.
    gathered: Vec<([u8; HEADER_BYTES], Bytes)>,
}

impl<W: Write> Encoder<W> {
    pub fn new(out: W, id: BlockId, stamp: u64) -> Encoder<W> {
        let (index, title) = (Index::new(None), Title::new(id, stamp));
        Encoder { out, index, written_bytes: 0, title, gathered: Vec::new() }
    }

    pub fn append(&mut self, record: Bytes) -> io::Result<()> {
        let length = u32::try_from(record.len()).ok().filter(|&length| length != TRAILER);
        let length = length.ok_or_else(|| io::Error::other("a record is too long"))?;
        let header = self.title.header(self.index.records, length, checksum(&record));
        self.index.push(record.len());
        self.gathered.push((header, record));
        let is_full = self.index.end - self.written_bytes >= GATHER_BYTES as u64;
        if is_full || self.gathered.len() == GATHER_RECORDS { self.write() } else { Ok(()) }
    }

    /// Writes the rest, and the trailer.
    pub fn finish(&mut self) -> io::Result<()> {
        self.gathered.push((self.title.header(self.index.records, TRAILER, 0), Bytes::new()));
        self.write()
    }

    pub fn sync_mark(&self) -> SyncMark {
        self.title.sync_mark(&self.index)
    }

    pub fn write(&mut self) -> io::Result<()> {
        let format = BLOCK_FORMAT.header();
        let start = [&format[..], &self.title.0].into_iter().filter(|_| self.written_bytes == 0);
        let records = self.gathered.iter().flat_map(|(header, record)| [&header[..], record]);
        let mut slices: Vec<_> = start.chain(records).map(IoSlice::new).collect();
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            let bytes = match self.out.write_vectored(rest) {
                Ok(0) => return Err(ErrorKind::WriteZero.into()),
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                written => written?,
            };
            self.written_bytes += bytes as u64;
            IoSlice::advance_slices(&mut rest, bytes);
        }
        self.gathered.clear();
        Ok(())
    }
}

/// What is written over the start of a file that no longer holds a block.
pub(super) fn erased() -> Vec<u8> {
    [&BLOCK_FORMAT.header()[..], &[0; TITLE_BYTES + HEADER_BYTES]].concat()
}

/// Whether a file begins as one that this release or an earlier one has erased.
pub(super) fn is_erased(start: &[u8]) -> bool {
    match BLOCK_FORMAT.split(start) {
        // Damage zeroes files too, so one without a header is never taken for erased.
        (Some(Release::Unversioned), _) => false,
        (_, body) => body.starts_with(&[0; TITLE_BYTES + HEADER_BYTES]),
    }
}

pub(super) fn damaged() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "the block's file is damaged")
}

/// Hands over the records one at a time. They belong to an intact block only if its id follows.
pub(super) fn decode(mut input: impl Read, mut take: impl FnMut(Bytes)) -> io::Result<(BlockId, Index)> {
    let (title, release) = read_title(&mut input)?;
    let mut index = Index::new(release);
    while let Some(record) = read_record(&mut input, &title, index.records)? {
        let number = index.records;
        index.push(record.len());
        take(upgraded(release, number, record)?);
    }
    release.and_then(Release::added_record).into_iter().for_each(take);
    Ok((title.id(), index))
}

/// The records of the block `id`, each verified as it is read.
pub(super) fn records<R: Read>(
    mut input: R,
    id: BlockId,
) -> io::Result<impl Iterator<Item = io::Result<Bytes>>> {
    let (title, release) = read_title_of(&mut input, id)?;
    Ok((0..).map_while(move |number| {
        let record = read_record(&mut input, &title, number).transpose()?;
        Some(record.and_then(|record| upgraded(release, number, record)))
    }))
}

/// Which block a file is for. It may not be whole.
pub(super) fn peek(mut input: impl Read) -> Option<BlockId> {
    let (title, release) = read_title(&mut input).ok()?;
    // Any bytes make a title, so one without a header before it must pass the first record's checksums.
    (release != Some(Release::Unversioned) || read_record(&mut input, &title, 0).is_ok()).then(|| title.id())
}

/// Whether a file begins as an intact block from before formats had versions.
pub(super) fn is_unversioned(mut input: impl Read) -> bool {
    read_title(&mut input).is_ok_and(|(title, release)| {
        release == Some(Release::Unversioned) && read_record(&mut input, &title, 0).is_ok()
    })
}

/// The sync mark that a decoded block's file lacks, if it does.
pub(super) fn missing_mark(mut input: impl Read + Seek, index: &Index) -> io::Result<Option<SyncMark>> {
    input.rewind()?;
    let (mark, mut found) = (read_title(&mut input)?.0.sync_mark(index), Vec::new());
    input.seek(SeekFrom::Start(index.bytes()))?;
    input.take(HEADER_BYTES as u64).read_to_end(&mut found)?;
    Ok((found != mark).then_some(mark))
}

/// The records of a block from number `first`, until one brings them to `batch_bytes`.
pub(super) fn decode_batch(
    mut input: impl Read + Seek,
    id: BlockId,
    index: &Index,
    first: u64,
    batch_bytes: usize,
) -> io::Result<Batch> {
    let (title, release) = read_title_of(&mut input, id)?;
    let next = index.starts.partition_point(|&(number, _)| number <= first);
    let ((mut number, offset), total) = (index.starts[next - 1], index.records);
    input.seek(SeekFrom::Start(offset))?;
    let (mut records, mut bytes) = (Vec::new(), 0);
    while number < total && bytes < batch_bytes {
        let record = read_record(&mut input, &title, number)?.ok_or_else(damaged)?;
        if number >= first {
            bytes += (HEADER_BYTES + record.len()).max(LEAST_RECORD_BYTES);
            records.try_reserve(1)?;
            records.push(upgraded(release, number, record)?);
        }
        number += 1;
    }
    if number == total && read_record(&mut input, &title, total)?.is_some() {
        return Err(damaged());
    }
    let added = release.and_then(Release::added_record);
    records.extend(added.clone().filter(|_| number == total && first <= total));
    // The engine copies a record at a time into its message, and can't fail cleanly. So the batch must leave room for that.
    let longest = records.iter().map(Bytes::len).max().unwrap_or(0);
    black_box(&mut Vec::<u8>::new()).try_reserve_exact(2 * longest + (256 << 10))?;
    Ok(Batch { records, total: total + u64::from(added.is_some()), stamp: title.stamp() })
}

fn cut_short(error: io::Error) -> io::Error {
    if error.kind() == ErrorKind::UnexpectedEof { damaged() } else { error }
}

/// With the earlier release that wrote it, if one did.
fn read_title(input: &mut impl Read) -> io::Result<(Title, Option<Release>)> {
    let (mut start, mut title) = ([0; FORMAT_BYTES], Title([0; TITLE_BYTES]));
    input.read_exact(&mut start).map_err(cut_short)?;
    let (release, begun) = BLOCK_FORMAT.split(&start);
    Read::chain(begun, input).read_exact(&mut title.0).map_err(cut_short)?;
    Ok((title, release))
}

fn read_title_of(input: &mut impl Read, id: BlockId) -> io::Result<(Title, Option<Release>)> {
    Some(read_title(input)?).filter(|(title, _)| title.id() == id).ok_or_else(damaged)
}

/// An intact label that can't be upgraded is no damage, so its file is never given up.
fn upgraded(release: Option<Release>, number: u64, record: Bytes) -> io::Result<Bytes> {
    let Some(release) = release.filter(|_| number == 0) else { return Ok(record) };
    let unknown = |_| io::Error::other("another version of coscatter wrote its label");
    release.label(&record).map(Bytes::from).map_err(unknown)
}

/// Gives nothing for the trailer.
fn read_record(input: &mut impl Read, title: &Title, number: u64) -> io::Result<Option<Bytes>> {
    let mut header = [0; HEADER_BYTES];
    input.read_exact(&mut header).map_err(cut_short)?;
    let mut fields = &header[..];
    let (length, record_sum) = (fields.get_u32_le(), fields.get_u32_le());
    if header != title.header(number, length, record_sum) {
        return Err(damaged());
    }
    if length == TRAILER {
        return Ok(None);
    }
    let mut record = Vec::new();
    record.try_reserve_exact(length as usize)?;
    input.take(length.into()).read_to_end(&mut record)?;
    if record.len() != length as usize || checksum(&record) != record_sum {
        return Err(damaged());
    }
    Ok(Some(record.into()))
}
