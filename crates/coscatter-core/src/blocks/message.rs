//! The messages of reads and of catching up. They name blocks, not epochs, so they work between epochs too.

use bytes::Bytes;
use coscatter_base::{BlockId, EpochId, Incarnation, Rank};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Pairs a question with its reply.
pub(super) type Nonce = u64;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Message {
    /// Asks for the cells at these places of a block.
    Read {
        nonce: Nonce,
        block: BlockId,
        components: u32,
        places: Words,
    },
    Values(Nonce, Words),
    /// Says nothing, but must be acknowledged.
    Nudge,
    /// Asks for a batch of a stored block's records, from the one with this number on. They come back and then `End`, or else `NotFetched`.
    Fetch(Nonce, BlockId, u64),
    /// The same for a block that a caller waits for. Like values, its records pass a round's bulk.
    FetchNow(Nonce, BlockId, u64),
    Record(Nonce, Bytes),
    /// Says how many records the whole block has, and the stamp of the writing that they are from.
    End(Nonce, u64, u64),
    NotFetched(Nonce, Lack),
    /// Asks whether a rank has a sound copy of a block, as a holder in this epoch.
    Check(EpochId, BlockId),
    Checked(EpochId, BlockId, bool),
    Refusal(Nonce, Refusal),
    /// Asks a rank of the same host whether this one is dead. Only `Died` comes back.
    Inquiry(Rank),
    Died(Rank, Incarnation),
    /// To the partner, for its copy: the first index of the sender's call.
    FirstIndex(BlockId, u64),
    /// The durability check: up the tree for a subtree, and down it for all ranks.
    CaughtUp(Count),
    AllCaughtUp(Count),
    /// To the ranks of its host: the sender's disk has refused a block that it needs in order to catch up.
    NoRoom,
    /// Asks for the record with this number of a checkpoint's block. One of the next two comes back.
    Restore(BlockId, u64),
    Restored(BlockId, u64, Bytes),
    NotRestored(BlockId, u64, Lack),
}

/// Why a rank can't give a stored block's records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Lack {
    /// Its queue is full, or the block is on its way to its disk.
    Busy,
    /// It has the block, and has failed to read it.
    Cannot,
    /// It lacks the block, and may yet get it from another holder.
    Fetching,
    Missing,
    Expired,
}

/// Numbers of 32 bits each if they all fit, or else of 64. Unlike varints, they are copied at the speed of memory.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Words {
    is_wide: bool,
    bytes: Bytes,
}

impl Words {
    /// Each number less `base`.
    pub fn new(numbers: &[u64], base: u64) -> Words {
        let numbers = numbers.iter().map(|number| number.wrapping_sub(base));
        let is_wide = numbers.clone().fold(0, |all, number| all | number) > u32::MAX.into();
        let bytes = match is_wide {
            true => Vec::from_iter(numbers.map(u64::to_le_bytes)).into_flattened(),
            false => Vec::from_iter(numbers.map(|number| (number as u32).to_le_bytes())).into_flattened(),
        };
        Words { is_wide, bytes: bytes.into() }
    }

    pub fn len(&self) -> usize {
        self.bytes.len() / if self.is_wide { 8 } else { 4 }
    }

    /// Fills the front of `out`.
    pub fn copy_to(&self, out: &mut [u64]) {
        let out = out.iter_mut();
        match self.is_wide {
            true => out.zip(self.bytes.as_chunks().0).for_each(|(out, &it)| *out = u64::from_le_bytes(it)),
            false => {
                out.zip(self.bytes.as_chunks().0).for_each(|(out, &it)| *out = u32::from_le_bytes(it).into())
            }
        }
    }
}

/// Why a rank can't give what it was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Refusal {
    /// It is catching up, and may have the block later. Or it has no room for the reply just now.
    NotYet,
    Missing,
    Expired,
}

/// What some ranks found when they had caught up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Count {
    pub epoch: EpochId,
    pub lost: BTreeSet<BlockId>,
}

#[cfg(test)]
coscatter_pins::pin!(results: Message, super::block_store::Label);
