//! A holder's part in a poll. Files rot unseen, so one whose copy may become the last reads it back before it vouches for it.

use coscatter_base::{BlockId, Rank, Time};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// One reading serves all polls of an epoch that follow each other within this.
const READING_LIFE: Duration = Duration::from_secs(30);

/// "Of which of these owners do you have all blocks?"
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Question {
    pub owners: Vec<Rank>,
    /// Each is given by rank 0's block, and its number of ranks.
    pub rounds: Vec<(BlockId, u32)>,
    /// The other holder of some of them is to be replaced.
    pub may_be_last: bool,
}

#[derive(Default)]
pub(super) struct Holder {
    /// Only what this rank's disk has read since then counts.
    pub rereads_since: Time,
    /// When it was last asked as what may be the last holder, in this epoch.
    pub asked_at: Option<Time>,
}

impl Holder {
    /// The owners for which it vouches.
    pub fn answer(
        &mut self,
        now: Time,
        question: Question,
        is_settled: impl Fn(BlockId) -> bool,
    ) -> Vec<Rank> {
        let Question { mut owners, rounds, may_be_last } = question;
        if may_be_last && self.asked_at.replace(now).is_none_or(|last| now >= last + READING_LIFE) {
            self.rereads_since = now;
            return Vec::new();
        }
        owners.retain(|&owner| {
            rounds.iter().all(|&(id, ranks)| owner.0 >= ranks || is_settled(BlockId { owner, ..id }))
        });
        owners
    }
}
