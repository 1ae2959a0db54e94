//! The messages of an exchange. Each is a [`Message`] followed by its data.

use super::admission::Ask;
use super::counts::Counts;
use super::credit::Grant;
use crate::combine::Entry;
use crate::plan::Tiling;
use bytemuck::{Pod, Zeroable};
use bytes::{Buf, Bytes};
use coscatter_base::codec::{append, decode_prefix};
use coscatter_base::{Malformed, Rank};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// Source to a rank of its host: records follow, each a [`Handoff`] with a list of [`Span`]s.
    Handoff,
    /// The answer: so many more spans have been read by each [`Stage`], and their pages can be used again.
    Return([u32; Stage::ALL.len()]),
    /// Gateway to the far end of its connection: records follow, each with a [`Header`], for any merger of that host.
    Data(Grant),
    /// From there to a merger, or from a relay to a host: the same, outside the connection's credit.
    Forwarded,
    /// To a relay: the same, for the hosts of its column.
    Relay,
    /// Credit that can't wait for a message of entries, or the request for it.
    Credit(Grant),
    /// Long messages of entries are ready for that far end. The answer says that it has room for them.
    Ask(Ask),
    Go,
    /// To a merger of this host: records wait for room in its window, or an ask for a later sweep to open.
    Blocked,
    /// The answer: forwarded records of that cost have been merged, and the sweeps before `oldest` are finished.
    Merged {
        bytes: u32,
        oldest: u32,
    },
    /// Merger to an owner or its partner: records follow, each a [`Receipt`] with a finished piece of a block.
    Results,
    /// Up the tree, and down: the counts of the steps before `until`. See `tally`.
    Sent {
        until: u32,
        counts: Vec<(u64, u64)>,
    },
    Expected {
        until: u32,
        counts: Vec<(u64, u64)>,
    },
    /// The same on other ways, or with word of their sources.
    Counts(Counts),
    /// A gather's records follow: requests, which cost credit and bring some as [`Message::Data`] does, or any others.
    Requests(Grant),
    Gather,
    /// As [`Message::Data`], with [`Bundle`]s in its records.
    Bundles(Grant),
}

/// The part of a rank that reads a span.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// The aggregator, which sends it by way of a third host, or straight to the merger's.
    Relay,
    Gateway,
    Merger,
    /// Only in a round that is partitioned twice: the aggregator for a zone's bundles, and the merger for what a far end has made of them.
    Bundles,
    Unbundled,
}

impl Stage {
    pub const ALL: [Stage; 5] =
        [Stage::Relay, Stage::Gateway, Stage::Merger, Stage::Bundles, Stage::Unbundled];
    /// So many of those are in every round.
    pub const USUAL: usize = 3;
}

pub(crate) const BUNDLE_WRITES: usize = 29;

/// Writes to one zone, in the room of 32 entries. Each has 16 bits for its slot, 8 for its tile's place in the zone, and its word.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Bundle {
    writes: [[u8; 11]; BUNDLE_WRITES],
    pub count: u8,
}

impl Bundle {
    pub const ENTRIES: usize = size_of::<Bundle>() / size_of::<Entry>();

    /// Those of a record.
    pub fn all_in(data: &[u8]) -> Result<&[Bundle], Malformed> {
        bytemuck::try_cast_slice(data).map_err(|_| Malformed("bundles end in the middle of one"))
    }

    /// Sets write `nth` to the low 24 bits of `place`, and `word`.
    ///
    /// # Safety
    /// `bundle` can be written, and `nth` is less than [`BUNDLE_WRITES`].
    #[inline(always)]
    pub unsafe fn write(bundle: *mut Bundle, nth: usize, place: u32, word: u64) {
        // SAFETY: both lie within that write.
        unsafe {
            let write = bundle.cast::<[u8; 11]>().add(nth).cast::<u8>();
            write.cast::<u32>().write_unaligned(place.to_le());
            write.add(3).cast::<u64>().write_unaligned(word);
        }
    }

    /// Its writes from `first` on: the place, with 8 bits of no meaning above it, and the word.
    #[inline(always)]
    pub fn writes(&self, first: usize) -> impl ExactSizeIterator<Item = (u32, u64)> {
        let end = usize::from(self.count).min(BUNDLE_WRITES);
        self.writes[first.min(end)..end].iter().map(|write| {
            (
                u32::from_le(bytemuck::pod_read_unaligned(&write[..4])),
                bytemuck::pod_read_unaligned(&write[3..]),
            )
        })
    }
}

/// What a reader must know of a list of spans.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Handoff {
    pub stage: Stage,
    /// With the list that `is_last` of its lot, the source has handed over all of the sweeps before this.
    pub until: u32,
    pub served: Served,
    pub is_last: bool,
}

/// A source that takes the hosts in turn has also handed over what it has for so many, in the sweeps before `until`.
/// Nothing but the merging of a host's entries depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Served {
    pub hosts: u32,
    pub until: u32,
}

/// Consecutive entries of one page, by their places in the pool.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Extent {
    pub start: u32,
    pub len: u32,
}

impl Extent {
    pub const EMPTY: Extent = Extent { start: 0, len: 0 };

    /// Takes `len` entries off the front.
    pub fn split_off(&mut self, len: u32) -> Extent {
        (self.start, self.len) = (self.start + len, self.len - len);
        Extent { start: self.start - len, len }
    }
}

/// Entries of the tile or bucket that begins at `position`.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Span {
    pub position: u64,
    pub extent: Extent,
}

impl Span {
    /// The values that its entries stand for.
    pub fn values(&self) -> usize {
        self.extent.len as usize >> (self.position / Tiling::THIN)
    }

    /// Sorts by position, with a thin bucket behind the tile that names it.
    pub fn order(&self) -> u64 {
        self.position.rotate_left(1)
    }
}

/// What a merger must know of a record of entries.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    /// Where its bucket begins.
    pub position: u64,
    /// How many of the entries that the sources counted are delivered with it. Merging leaves fewer.
    pub counted: u64,
    pub form: Form,
    /// Its source is streaming, so it must be merged as soon as its band is open.
    pub is_streamed: bool,
}

/// What an owner or its partner must know of a piece.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Receipt {
    /// Whose block it is of.
    pub owner: Rank,
    /// With the last piece of a moved bucket: the entries that the sources counted for that.
    pub counted: u64,
}

/// How the entries of a record are written.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Form {
    /// Merged, sorted and encoded: the fewest bytes.
    Run,
    /// As they lay in their pages: the least work.
    Raw,
    /// The same two, after a pattern's [`Tag`](super::dictionary::Tag). Unless that is new, the slots are left out.
    TaggedRun,
    TaggedRaw,
}

impl Header {
    /// The most that it takes, with its record's length.
    pub const MOST_BYTES: usize = 32;
}

impl Message {
    pub fn read(bytes: &Bytes) -> Result<(Message, Bytes), Malformed> {
        let (message, data) = decode_prefix(bytes)?;
        Ok((message, bytes.slice(bytes.len() - data.len()..)))
    }
}

/// Begins a record, whose `bytes` of data must follow.
pub(crate) fn begin_record(out: &mut impl std::io::Write, header: &impl Serialize, bytes: usize) {
    append(&(header, bytes as u32), out);
}

/// Takes the first record off `bytes`. Gives its header, its data and its whole length.
pub(crate) fn take_record<H: DeserializeOwned>(bytes: &mut Bytes) -> Result<(H, Bytes, usize), Malformed> {
    let (before, ((header, length), rest)) = (bytes.len(), decode_prefix::<(H, u32)>(bytes)?);
    if length as usize > rest.len() {
        return Err(Malformed("a message ends inside a record"));
    }
    bytes.advance(before - rest.len());
    let data = bytes.split_to(length as usize);
    Ok((header, data, before - bytes.len()))
}

/// The entries of a raw record.
pub(crate) fn entries(data: &[u8]) -> Result<&[Entry], Malformed> {
    bytemuck::try_cast_slice(data).map_err(|_| Malformed("entries end in the middle of one"))
}

/// Whether a message, without its address, carries entries.
pub fn has_entries(bytes: &Bytes) -> bool {
    use Message::{Bundles, Data, Forwarded, Gather, Relay, Requests};
    matches!(Message::read(bytes), Ok((Bundles(_) | Data(_) | Forwarded | Relay | Requests(_) | Gather, data)) if !data.is_empty())
}

#[cfg(test)]
coscatter_pins::pin!(exchange: Message, Handoff, Header, Receipt, super::dictionary::Tag, crate::combine::Piece);
