//! A caller's restore, as the public call makes it: first the index from some block's label, then the records of a range of items.

use crate::agenda::Draw;
use crate::judge::Judge;
use anyhow::{Result, ensure};
use coscatter_base::{CheckpointRecord, Rank};
use coscatter_core::node::{Answer, Request, Ticket};
use coscatter_core::{CheckpointIndex, Extent};
use fastrand::Rng;
use std::ops::Range;
use std::sync::Arc;

const MOST_RECORDS: usize = 12;

/// A request for one record.
pub struct Restore {
    checkpoint: Arc<CheckpointRecord>,
    extent: Extent,
    /// For a label, the items that are then to be restored. For another record, which bytes of the whole checkpoint it must give.
    range: Range<u64>,
    must_reach: bool,
}

impl Restore {
    pub fn draw(
        rng: &mut Rng,
        judge: &Judge,
        (rank, checkpoint): (Rank, &Arc<CheckpointRecord>),
        must_reach: bool,
    ) -> Restore {
        let own = judge
            .taken(checkpoint)
            .ok()
            .and_then(|taken| Some((rank, taken.ranges.get(rank.index())?.clone())));
        let (owner, range) = own.filter(|_| rng.one_in(3)).unwrap_or_else(|| {
            let first = rng.u64(..=checkpoint.items);
            (Rank(rng.u32(..checkpoint.ranks.max(1))), first..rng.u64(first..=checkpoint.items))
        });
        Restore {
            checkpoint: checkpoint.clone(),
            extent: Extent { owner, record: 0, bytes: 0..0 },
            range,
            must_reach,
        }
    }

    pub fn request(&self, ticket: Ticket) -> Request {
        Request::Restore(ticket, self.checkpoint.block(self.extent.owner), self.extent.record)
    }

    /// Checks the answer, and gives what is to be asked for next.
    pub fn answered(self, judge: &mut Judge, answer: Answer) -> Result<Vec<Restore>> {
        let Restore { checkpoint, extent, range, must_reach } = self;
        let id = checkpoint.block(extent.owner);
        let Some(record) = judge.restored(id, must_reach, answer)? else { return Ok(Vec::new()) };
        let taken = judge.taken(&checkpoint)?;
        if extent.record > 0 {
            let due = &taken.bytes[range.start as usize..range.end as usize];
            ensure!(
                record.get(extent.bytes) == Some(due),
                "promise 27: {id:?} gave other bytes for {range:?}"
            );
            return Ok(Vec::new());
        }
        let index = CheckpointIndex::of_label(&checkpoint, &record)?;
        let ranges = Vec::from_iter((0..checkpoint.ranks).map(|rank| index.items_of(Rank(rank))));
        ensure!(ranges == taken.ranges, "promise 27: {id:?} numbers the items as {ranges:?}");
        let mut next = range.start * checkpoint.item_bytes;
        let ask = |extent: Extent| {
            let range = next..next + extent.bytes.len() as u64;
            next = range.end;
            Restore { checkpoint: checkpoint.clone(), extent, range, must_reach }
        };
        Ok(index.extents(range).take(MOST_RECORDS).map(ask).collect())
    }
}
