//! The stored form of a checkpoint. Each rank's items are one block: a label, and then their bytes in records of one size.
//!
//! Every label has the index of *all* blocks. So any one of them says where any item is, whatever ranks ask.

use bytes::Bytes;
use coscatter_base::codec::{decode, encode};
use coscatter_base::{CheckpointRecord, Malformed, Rank};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// No scatter's label begins so.
const MAGIC: [u8; 4] = *b"ckpt";
const UNSOUND: Malformed = Malformed("not the index of this checkpoint");

/// Record 0 of a checkpoint's block.
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckpointLabel {
    magic: [u8; 4],
    index: CheckpointIndex,
    /// As in a scatter's [`Label`](crate::Label).
    pub memory: Bytes,
}

impl CheckpointLabel {
    pub fn encode(index: CheckpointIndex, memory: Bytes) -> Bytes {
        encode(&CheckpointLabel { magic: MAGIC, index, memory }).into()
    }

    pub fn decode(record: &[u8]) -> Option<CheckpointLabel> {
        decode(record).ok().filter(|label: &CheckpointLabel| label.magic == MAGIC)
    }
}

/// Where each item of a checkpoint is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointIndex {
    item_bytes: u64,
    record_bytes: u32,
    /// By rank: the number after its last item.
    ends: Vec<u64>,
}

/// Some consecutive bytes of one record.
#[derive(Clone, Debug)]
pub struct Extent {
    /// Whose block has the record.
    pub owner: Rank,
    /// Its number there.
    pub record: u64,
    /// Which of its bytes.
    pub bytes: Range<usize>,
}

impl CheckpointIndex {
    /// That of ranks that give so many items each, in the order of the ranks.
    pub(crate) fn new(
        item_bytes: u64,
        record_bytes: u32,
        counts: impl Iterator<Item = u64>,
    ) -> CheckpointIndex {
        let add = |end: &mut u64, count| {
            *end = end.saturating_add(count);
            Some(*end)
        };
        CheckpointIndex { item_bytes, record_bytes, ends: counts.scan(0, add).collect() }
    }

    /// The one in record 0 of any block of `checkpoint`.
    pub fn of_label(checkpoint: &CheckpointRecord, record: &[u8]) -> Result<CheckpointIndex, Malformed> {
        let index = CheckpointLabel::decode(record).ok_or(UNSOUND)?.index;
        index.check(checkpoint).map(|()| index)
    }

    /// After this no method overflows, or divides by zero.
    pub(crate) fn check(&self, checkpoint: &CheckpointRecord) -> Result<(), Malformed> {
        let is_sound = (self.item_bytes, self.items()) == (checkpoint.item_bytes, checkpoint.items)
            && self.ends.len() == checkpoint.ranks as usize
            && self.ends.is_sorted()
            && self.item_bytes.min(self.record_bytes.into()) > 0
            && self.items().checked_mul(self.item_bytes).is_some_and(|bytes| bytes < 1 << 63);
        is_sound.then_some(()).ok_or(UNSOUND)
    }

    pub(crate) fn items(&self) -> u64 {
        self.ends.last().copied().unwrap_or(0)
    }

    /// The items that `rank` gave. One that the job did not have gave none.
    pub fn items_of(&self, rank: Rank) -> Range<u64> {
        let end = |at: usize| self.ends.get(at).copied().unwrap_or(self.items());
        rank.index().checked_sub(1).map_or(0, end)..end(rank.index())
    }

    fn bytes_of(&self, rank: Rank) -> Range<u64> {
        let items = self.items_of(rank);
        items.start * self.item_bytes..items.end * self.item_bytes
    }

    /// How many records follow the label of `owner`'s block.
    pub(crate) fn records(&self, owner: Rank) -> u64 {
        let bytes = self.bytes_of(owner);
        (bytes.end - bytes.start).div_ceil(self.record_bytes.into())
    }

    /// Which of `owner`'s bytes one of those holds. They count from 1.
    pub(crate) fn record(&self, owner: Rank, number: u64) -> Range<u64> {
        let (bytes, size) = (self.bytes_of(owner), u64::from(self.record_bytes));
        (number - 1) * size..(number * size).min(bytes.end - bytes.start)
    }

    /// Where the bytes of `items` are, in order. The checkpoint must have those items.
    pub fn extents(&self, items: Range<u64>) -> impl Iterator<Item = Extent> {
        let (mut next, end) = (items.start * self.item_bytes, items.end * self.item_bytes);
        std::iter::from_fn(move || {
            let item = (next < end).then(|| next / self.item_bytes)?;
            let owner = Rank(self.ends.partition_point(|&end| end <= item) as u32);
            let offset = next - self.bytes_of(owner).start;
            let record = 1 + offset / u64::from(self.record_bytes);
            let whole = self.record(owner, record);
            let (skipped, length) = (offset - whole.start, (whole.end - offset).min(end - next));
            next += length;
            Some(Extent { owner, record, bytes: skipped as usize..(skipped + length) as usize })
        })
    }
}

#[test]
fn every_range_of_items_is_found_across_records_and_empty_blocks() {
    let index = CheckpointIndex::new(3, 4, [0, 5, 0, 0, 1, 4, 0].into_iter());
    let bytes_at = |Extent { owner, record, bytes }| {
        assert!((1..=index.records(owner)).contains(&record) && !bytes.is_empty());
        let start = index.bytes_of(owner).start;
        index.record(owner, record).map(move |at| start + at).take(bytes.end).skip(bytes.start)
    };
    for (first, end) in (0..=10).flat_map(|end| (0..=end).map(move |first| (first, end))) {
        assert!(index.extents(first..end).flat_map(bytes_at).eq(3 * first..3 * end), "{first}..{end}");
    }
    assert_eq!([0, 4, 7, 99].map(|rank| index.items_of(Rank(rank))), [0..0, 5..6, 10..10, 10..10]);
}

#[test]
fn the_stored_bytes_of_format_6_keep_their_meaning() {
    let checkpoint: CheckpointRecord = decode(b"\x05\x09\x02\x07\x18\x04\x00").unwrap();
    let CheckpointRecord { round, epoch, ranks, tag, item_bytes, items, .. } = checkpoint;
    assert_eq!((round.0, epoch.0, ranks, tag, item_bytes, items), (5, 9, 2, 7, 24, 4));
    let (label, index) = (b"ckpt\x18\x40\x02\x01\x04\x01m", CheckpointIndex::new(24, 64, [1, 3].into_iter()));
    assert_eq!(CheckpointIndex::of_label(&checkpoint, label), Ok(index));
    assert!(decode::<crate::Label>(label).is_err());
}
