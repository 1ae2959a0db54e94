//! Encodes a block from its owner's memory, a quantum at a time, when it has gone from the disk.

use super::assembly::QUANTUM_VALUES;
use super::block_store::{BlockStore, Label};
use super::replies::Replies;
use bytes::Bytes;
use coscatter_base::codec::encode;
use coscatter_base::{BlockId, Spec};
use coscatter_data::combine::{Block, Piece, Run};
use std::sync::Arc;

/// How many values are looked at in one go, and the most that a record takes. A record must fit a message.
const WINDOW_VALUES: u64 = 1 << 16;
const RECORD_VALUES: usize = 1 << 11;
/// A window counts as at least so many values.
const LEAST_VALUES: u64 = 1 << 8;

pub(super) struct Rewrite {
    pub id: BlockId,
    /// A checkpoint may come to pin it meanwhile, and then nothing else holds it in memory.
    block: Arc<Block>,
    /// The first value that has yet to be encoded.
    from: u64,
    /// The records that are not on the disk yet.
    pub unwritten: Replies,
}

impl Rewrite {
    /// `memory` is for the label.
    pub fn begin(block_store: &mut BlockStore, id: BlockId, spec: Spec, memory: Bytes) -> Option<Rewrite> {
        let block = block_store.blocks.get(&id)?.clone();
        block_store.discard(id);
        block_store
            .begin(id, &Label { spec, values: block.shape().1, subarray: block.subarray.clone(), memory });
        Some(Rewrite { id, block, from: 0, unwritten: Replies::default() })
    }

    /// Gives the disk a quantum of records. True after the last.
    pub fn work(&mut self, block_store: &mut BlockStore) -> bool {
        let write = |record| block_store.append(self.id, self.unwritten.always_count(record));
        encode_some(&self.block, self.from, write).map(|next| self.from = next).is_none()
    }
}

/// Gives the records that follow the label, from the value `from` on. Says where to go on, unless that was all.
fn encode_some(block: &Block, mut from: u64, mut take: impl FnMut(Bytes)) -> Option<u64> {
    let ((ty, len), mut run, mut spent) = (block.shape(), Run::default(), 0);
    let mut give = |offset: u64, end: u64, run: &Run| {
        let mut bytes = Vec::new();
        Piece { offset, width: end - offset }.encode(ty, run, &mut bytes);
        take(bytes.into());
    };
    while from < len {
        if spent >= QUANTUM_VALUES {
            return Some(from);
        }
        let start = block.untouched_until(from);
        if start > from {
            give(from, start, &Run::default());
        }
        let end = len.min(start.saturating_add(WINDOW_VALUES));
        block.extract(start, (end - start) as usize, &mut run);
        spent += LEAST_VALUES.max(run.slots.len() as u64);
        from = start;
        for (slots, words) in run.slots.chunks(RECORD_VALUES).zip(run.words.chunks(RECORD_VALUES)) {
            let (skipped, last) = ((from - start) as u32, start + u64::from(slots[slots.len() - 1]));
            let slots = slots.iter().map(|slot| slot - skipped).collect();
            give(from, last + 1, &Run { slots, words: words.to_vec(), ..Run::default() });
            from = last + 1;
        }
        if end > from {
            give(from, end, &Run::default());
        }
        from = end;
    }
    take(block.first_index.as_ref().map(encode).unwrap_or_default().into());
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::blocks::assembly::{Assembly, Quantum};
    use coscatter_base::{Layout, Op, Type};
    use coscatter_data::combine::Recycler;

    #[test]
    fn a_block_is_built_again_from_its_records_whether_dense_thin_vast_or_empty() {
        let spec = Spec::new(&Layout::blocks(1, 1), Op::Max, Type::U64, 0, 0);
        // Groups of touched values: how many, how far apart, and how many values each has.
        for (groups, gap, width) in [(5, 60_001, 60_001), (999, 777, 3), (900, 1 << 40, 1), (0, 1, 0)] {
            let len = groups * gap;
            let mut block = Block::of(&spec, len, &Recycler::default());
            for at in (0..groups).map(|nth| nth * gap) {
                let (slots, words) = ((0..width as u32).collect(), (at..at + width).collect());
                block.insert(at, width, &Run { slots, words, ..Run::default() }).unwrap();
            }
            block.first_index = Some(1);
            let mut records =
                vec![encode(&Label { spec, values: len, subarray: None, memory: Bytes::new() }).into()];
            let mut from = Some(0);
            while let Some(at) = from {
                from = encode_some(&block, at, |record| records.push(record));
            }
            let (mut assembly, total) = (Assembly::building(&Recycler::default()), records.len() as u64);
            records.into_iter().for_each(|record| assembly.push(record));
            assembly.end_batch(total);
            let mut turns = std::iter::repeat_with(|| assembly.work(&mut Quantum::new(), drop).unwrap());
            let again = turns.find_map(|block| block).unwrap();
            assert!(again.first_index == Some(1) && again.touched::<u64>(0).eq(block.touched::<u64>(0)));
        }
    }
}
