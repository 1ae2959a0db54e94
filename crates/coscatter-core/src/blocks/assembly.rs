//! Builds a block from its stored records, or only checks them, a quantum at a time.
//!
//! The records come in batches, from the disk or from a holder. The next batch is asked for while the last is being
//! decoded, and no sooner. Invariant: at most two batches wait here, however large the block is.

use super::block_store::Label;
use bytes::Bytes;
use coscatter_base::codec::decode;
use coscatter_base::{BATCH_BYTES, Malformed};
use coscatter_data::combine::{Block, BlockError, Piece, Recycler, Run};
use std::collections::VecDeque;

/// How many values one turn may write: about a millisecond, with the page faults of a new array.
pub(super) const QUANTUM_VALUES: u64 = 1 << 17;
/// A record counts as at least so many values, and as no more untouched ones than the second.
const RECORD_VALUES: [u64; 2] = [1 << 6, 1 << 16];

const NOT_WHOLE: Malformed = Malformed("the records don't make a whole block");

/// What is left of a turn, for all the blocks that share it.
pub(super) struct Quantum {
    values: u64,
    run: Run,
}

impl Quantum {
    pub fn new() -> Quantum {
        Quantum { values: QUANTUM_VALUES, run: Run::default() }
    }

    pub fn is_spent(&self) -> bool {
        self.values == 0
    }
}

pub(super) struct Assembly {
    /// Without one, the records are only checked, and the block stays empty.
    recycler: Option<Recycler>,
    /// From the label on.
    block: Option<Block>,
    /// The records that have not been decoded. Those of a batch that is still coming wait for its end.
    waiting: VecDeque<Bytes>,
    waiting_bytes: usize,
    received: u64,
    /// How many records the block has, as the last batch said.
    total: u64,
    /// The first record of the batch that is on its way.
    asked: Option<u64>,
    /// Of the writing that the batches so far were from.
    stamp: Option<u64>,
}

impl Assembly {
    pub fn building(recycler: &Recycler) -> Assembly {
        Assembly { recycler: Some(recycler.clone()), ..Assembly::checking() }
    }

    pub fn checking() -> Assembly {
        let (waiting, total) = (VecDeque::new(), u64::MAX);
        Assembly {
            recycler: None,
            block: None,
            waiting,
            waiting_bytes: 0,
            received: 0,
            total,
            asked: None,
            stamp: None,
        }
    }

    /// The first record of the next batch, if it is time to ask for that.
    pub fn ask(&mut self) -> Option<u64> {
        let is_due = self.asked.is_none() && self.received < self.total && self.waiting_bytes <= BATCH_BYTES;
        is_due.then(|| *self.asked.insert(self.received))
    }

    /// The batch that was asked for will not come.
    pub fn unask(&mut self) {
        self.asked = None;
    }

    pub fn builds(&self) -> bool {
        self.recycler.is_some()
    }

    pub fn has_begun(&self) -> bool {
        self.stamp.is_some()
    }

    /// Whether a batch with this stamp goes with the earlier ones.
    pub fn accepts(&mut self, stamp: u64) -> bool {
        *self.stamp.get_or_insert(stamp) == stamp
    }

    pub fn push(&mut self, record: Bytes) {
        self.received += 1;
        self.waiting_bytes += record.len();
        self.waiting.push_back(record);
    }

    /// A batch has ended. After an empty one no more is asked for.
    pub fn end_batch(&mut self, total: u64) {
        self.total = if self.asked.take() == Some(self.received) { self.received } else { total };
    }

    /// Decodes records, and passes the sound ones on. Gives the block once it is whole.
    ///
    /// Lack of memory says nothing against the records, and may pass.
    pub fn work(
        &mut self,
        quantum: &mut Quantum,
        mut sound: impl FnMut(Bytes),
    ) -> Result<Option<Block>, BlockError> {
        while !quantum.is_spent() && self.decoded() < self.asked.unwrap_or(self.received) {
            let record = self.waiting.pop_front().expect("it has been received");
            self.waiting_bytes -= record.len();
            if self.decoded() == self.total {
                let mut block = self.block.take().filter(Block::is_covered).ok_or(NOT_WHOLE)?;
                block.first_index = (!record.is_empty()).then(|| decode(&record)).transpose()?;
                sound(record);
                return Ok(Some(block));
            }
            let width = self.add(&record, &mut quantum.run)?;
            let values = width.clamp(RECORD_VALUES[0], RECORD_VALUES[1]).max(quantum.run.slots.len() as u64);
            quantum.values = quantum.values.saturating_sub(values);
            sound(record);
        }
        if self.decoded() < self.total { Ok(None) } else { Err(NOT_WHOLE.into()) }
    }

    fn decoded(&self) -> u64 {
        self.received - self.waiting.len() as u64
    }

    /// Gives the number of values that the record covers.
    fn add(&mut self, record: &[u8], run: &mut Run) -> Result<u64, BlockError> {
        let Some(block) = &mut self.block else {
            let Label { spec, values, subarray, .. } = decode(record)?;
            let block = Block::of(&spec, values, &self.recycler.clone().unwrap_or_default());
            self.block.insert(block).subarray = subarray;
            return Ok(0);
        };
        let Piece { offset, width } = Piece::decode(block.shape().0, record, run)?;
        if self.recycler.is_none() {
            return Ok(block.skip(offset, width, run).map(|()| width)?);
        }
        block.insert(offset, width, run)?;
        Ok(width)
    }
}
