//! The verdict on the links, which holds for all ranks and the whole of a round.

use serde::{Deserialize, Serialize};

/// What limits a round: the links, or the cores that feed them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkSpeed {
    /// Cores are spent on saving bytes.
    Slow,
    /// A link takes entries faster than its host's cores could encode them.
    Fast,
}

/// What some ranks know of their links.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Links {
    /// How many have found theirs slow, and fast.
    votes: [u32; 2],
}

impl Links {
    /// That of one rank.
    pub fn of_rank(is_fast: Option<bool>) -> Links {
        Links { votes: [false, true].map(|side| u32::from(is_fast == Some(side))) }
    }

    /// Adds those of other ranks.
    pub fn merge(&mut self, other: Links) {
        self.votes = [0, 1].map(|side| self.votes[side].saturating_add(other.votes[side]));
    }

    /// That of the majority. On unknown links, a round that is large enough for a plan saves bytes.
    pub fn verdict(&self) -> LinkSpeed {
        if self.votes[1] > self.votes[0] { LinkSpeed::Fast } else { LinkSpeed::Slow }
    }
}
