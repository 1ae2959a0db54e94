//! A checkpoint's block on its way to this rank's disk.
//!
//! It may be far larger than the budget. So the disk is asked now and then how far it has written, and whoever
//! supplies the records stays within a window of that.

use super::CheckpointIndex;
use crate::blocks::BlockStore;
use bytes::Bytes;
use coscatter_base::{BlockId, DiskRequest, Malformed};
use std::collections::VecDeque;
use std::sync::Arc;

pub(crate) struct Draft {
    id: BlockId,
    index: Arc<CheckpointIndex>,
    /// The last record: of the block, of those that the disk has been given, and of those that have left the memory.
    pub last: u64,
    pub appended: u64,
    pub written: u64,
    /// The last record before each flush that has no answer yet.
    flushes: VecDeque<u64>,
    pub flush_gap: u64,
}

impl Draft {
    /// Writes the `label`. The window is in records.
    pub fn begin(
        block_store: &mut BlockStore,
        id: BlockId,
        (label, index): (Bytes, Arc<CheckpointIndex>),
        window: u64,
    ) -> Draft {
        let (last, flush_gap) = (index.records(id.owner), (window / 4).max(1));
        block_store.append(id, label);
        if last == 0 {
            block_store.seal_fetched(id);
        }
        Draft { id, index, last, appended: 0, written: 0, flushes: VecDeque::new(), flush_gap }
    }

    /// Writes the next record, and after the last seals the block.
    pub fn append(&mut self, block_store: &mut BlockStore, record: Bytes) -> Result<(), Malformed> {
        let due = (!self.is_whole()).then(|| self.index.record(self.id.owner, self.appended + 1));
        if due.is_none_or(|due| due.end - due.start != record.len() as u64) {
            return Err(Malformed("a record that does not fit its checkpoint"));
        }
        block_store.append(self.id, record);
        self.appended += 1;
        if self.is_whole() {
            block_store.seal_fetched(self.id);
        } else if self.appended.is_multiple_of(self.flush_gap) {
            block_store.disk.push_back(DiskRequest::Flush(self.id));
            self.flushes.push_back(self.appended);
        }
        Ok(())
    }

    pub fn flushed(&mut self) {
        self.written = self.flushes.pop_front().unwrap_or(self.written);
    }

    pub fn is_whole(&self) -> bool {
        self.appended == self.last
    }
}
