//! The messages of reads and of catching up. They name blocks, not epochs, so they work between epochs too.

use crate::model::{BlockId, EpochId, Incarnation, Rank};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Pairs a question with its reply.
pub(super) type Nonce = u64;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Message {
    /// Asks for the cells at these places of a block.
    Read {
        nonce: Nonce,
        block: BlockId,
        components: u32,
        places: Vec<u64>,
    },
    Values(Nonce, Vec<u64>),
    /// Says nothing, but must be acknowledged.
    Nudge,
    /// Asks for a batch of a stored block's records, from the one with this number on. They come back, then `End`.
    Fetch(Nonce, BlockId, u64),
    Record(Nonce, Bytes),
    /// Says how many records the whole block has: none, if the holder lacks it.
    End(Nonce, u64),
    Refusal(Nonce, Refusal),
    /// Asks a rank of the same host whether this one is dead. Only `Died` comes back.
    Inquiry(Rank),
    Died(Rank, Incarnation),
    /// To the partner, for its copy: the first index of the sender's call.
    FirstIndex(BlockId, u64),
    /// The census: up the tree for a subtree, and down it for all ranks.
    CaughtUp(Count),
    AllCaughtUp(Count),
}

/// Why a rank can't give what it was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Refusal {
    /// It is catching up, and may have the block later.
    NotYet,
    Missing,
    Expired,
}

/// What some ranks found when they had caught up.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Count {
    pub epoch: EpochId,
    pub has_loss: bool,
}
