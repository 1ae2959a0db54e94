//! What the log records of a checkpoint. Which rank gave which items is in its blocks, since that grows with the job.

use super::Record;
use crate::{BlockId, EpochId, Field, Rank, Round, mix};
use serde::{Deserialize, Serialize};

/// A committed checkpoint. Each rank's items are one stored block.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CheckpointRecord {
    /// Its own round.
    pub round: Round,
    /// The epoch in which its blocks were made.
    pub epoch: EpochId,
    /// How many ranks the job had then, and so how many blocks there are.
    #[serde(deserialize_with = "Rank::decode_count")]
    pub ranks: u32,
    /// The caller's tag.
    pub tag: u64,
    /// The size of one item.
    pub item_bytes: u64,
    /// How many items all ranks gave together.
    pub items: u64,
    /// The scatters that stay readable for as long as it is the last, in the caller's order.
    pub pinned: Vec<Record>,
}

impl CheckpointRecord {
    /// The most scatters that one can pin. They must fit the saved state.
    pub const MAX_PINNED: usize = 64;

    /// The name of the block that holds `owner`'s items.
    pub fn block(&self, owner: Rank) -> BlockId {
        BlockId { round: self.round, epoch: self.epoch, owner }
    }
}

/// Everything about a checkpoint on which all ranks must agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointSpec {
    tag: u64,
    /// The size of one item.
    pub item_bytes: u64,
    /// How many rounds it names, the newest of them, and a digest of all in their order.
    rounds: (u32, Round, u64),
}

impl CheckpointSpec {
    /// That of a call with these arguments.
    pub fn new(tag: u64, item_bytes: u64, rounds: &[Round]) -> CheckpointSpec {
        let digest = rounds.iter().fold(1_u64, |digest, round| mix(digest.wrapping_add(1) ^ round.0));
        let newest = rounds.iter().copied().max().unwrap_or_default();
        CheckpointSpec { tag, item_bytes, rounds: (rounds.len() as u32, newest, digest) }
    }

    /// The first field in which two specs differ, with both values in words.
    pub fn difference(&self, other: &CheckpointSpec) -> Option<(Field, [String; 2])> {
        let show_rounds = |spec: &CheckpointSpec| match spec.rounds {
            (0, ..) => "checkpoint of no rounds".to_owned(),
            (1, round, _) => format!("checkpoint of round {round}"),
            (count, newest, digest) => {
                format!("checkpoint of {count} rounds up to {newest} (digest {digest:x})")
            }
        };
        let both = |show: fn(&CheckpointSpec) -> String| [show(self), show(other)];
        let fields = [
            (Field::Type, both(|spec| format!("items of {} bytes", spec.item_bytes))),
            (Field::Tag, both(|spec| spec.tag.to_string())),
            (Field::Call, both(show_rounds)),
        ];
        fields.into_iter().find(|(_, [ours, theirs])| ours != theirs)
    }
}
