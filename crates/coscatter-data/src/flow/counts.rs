//! What the messages of a [`Tally`](super::tally::Tally) hold.

use serde::{Deserialize, Serialize};

/// A place on the way, at which a rank adds up what its senders have counted. Within a rank, counts only move to later ones.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Level {
    /// This rank's own.
    Source,
    /// Those of a subtree, or of a host.
    Outbound,
    /// Those for a subtree, or for a host.
    Inbound,
    /// All for this rank.
    Total,
}

impl Level {
    pub const ALL: [Level; 4] = [Level::Source, Level::Outbound, Level::Inbound, Level::Total];
}

/// The counts of some steps, for one level of their receiver.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Counts {
    pub level: Level,
    /// They follow their sender's last, and end before this step.
    pub until: u32,
    /// Entries by `step * ranks + rank`. In a message, each key is the gap from the one before, which takes a byte.
    pub entries: Vec<(u64, u64)>,
    pub sources: Sources,
}

/// What every rank learns of all sources. It goes with a level's first counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Sources {
    /// How many write widely.
    pub wide: u32,
    /// Whether any has waited for a plan, which is then on its way to all.
    pub has_waited: bool,
}
