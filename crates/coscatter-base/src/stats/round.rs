//! What one rank did in one round.

use super::seconds;
use super::timeline::Timeline;
use crate::ids::Rank;
use crate::settings::LinkSpeed;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A range of cells that was merged away from its owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HotRange {
    /// Its first cell.
    pub start: u64,
    /// The cell after its last.
    pub end: u64,
    /// The rank that merged it.
    pub merger: Rank,
}

/// What one rank did in one round. An *entry* is one value with its place: a write, or a merge of some.
///
/// The six times follow each other, and add up to the time from the call to the outcome.
/// In a gather, `writes` are the values asked for and `entries_combined` those not read in place, less the repeats in crowded tiles. `entries_sent` were
/// asked of other hosts, `entries_merged` were answered, and `entries_forwarded` were given to intermediates.
/// Byte counts are of frames with their headers, without TCP's.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
#[non_exhaustive]
pub struct Stats {
    /// Waiting for this rank's earlier rounds to be decided.
    #[serde(with = "seconds")]
    pub queued: Duration,
    /// Checking and sampling the input. One that fits the pool, or is made on demand, is partitioned meanwhile.
    #[serde(with = "seconds")]
    pub sampling: Duration,
    /// Waiting for late ranks to call, and for the plan. A small round needs none, and exchanges meanwhile.
    #[serde(with = "seconds")]
    pub waiting: Duration,
    /// Combining, sending and merging, until this rank's block was whole.
    #[serde(with = "seconds")]
    pub exchanging: Duration,
    /// Storing the block and the copies, until this rank voted.
    #[serde(with = "seconds")]
    pub storing: Duration,
    /// Waiting for slower ranks' votes, and for the log.
    #[serde(with = "seconds")]
    pub committing: Duration,

    /// From the call until this rank first sent entries to another host. Zero if it never did, like the next two.
    #[serde(with = "seconds")]
    pub first_sent: Duration,
    /// Until it last did. Results and copies are not entries here.
    #[serde(with = "seconds")]
    pub last_sent: Duration,
    /// Until it last took in entries from another host.
    #[serde(with = "seconds")]
    pub last_received: Duration,
    /// From the first to the last entries that it sent to other hosts or took in from them.
    #[serde(with = "seconds")]
    pub flowing: Duration,
    /// The part of `flowing` in which it had work for a core, whether it ran or waited for one.
    #[serde(with = "seconds")]
    pub working: Duration,
    /// The part of `flowing` in which it could send no more until its link had delivered. It may have worked meanwhile.
    #[serde(with = "seconds")]
    pub link_full: Duration,

    /// Values that the caller submitted.
    pub writes: u64,
    /// Entries left after this rank combined its writes. Those that went straight into its block's accumulators make none.
    pub entries_combined: u64,
    /// Entries that this rank sent to other hosts, after merging those of its host.
    pub entries_sent: u64,
    /// Entries that this rank merged as a merger, from all hosts.
    pub entries_merged: u64,
    /// How much it was meant to merge beside other ranks: 1, or less if its host held up the rounds before.
    ///
    /// It falls by twice the host's delay beyond 5% of the round, down to 0.05, as far as other links can take what it sheds.
    /// It rises while the host is on time, and is 1 again once the host ends among the first.
    pub weight: f64,
    /// Finished values that this rank forwarded to their owners.
    pub entries_forwarded: u64,
    /// Entries that this rank partitioned a second time, since the tiles were too many for a buffer each. They may be other hosts'.
    pub entries_sorted: u64,
    /// Entries that it handed over in the middle of a pass, so that its host could not merge them all.
    pub entries_streamed: u64,
    /// Entries that it sent by way of a third host, to save messages.
    pub entries_relayed: u64,
    /// Entries that it had sent before the plan came, and had to send again.
    pub entries_rerouted: u64,
    /// How many times a pass ran out of pages, and left a part of its work to later ones.
    pub narrowings: u64,
    /// How many times the input was read in order to partition it within the budget.
    pub passes: u64,
    /// How many sweeps the round had.
    pub sweeps: u64,

    /// What the plan took the links to be, and so which way the round took. None on one host, and if there was no plan.
    pub link_speed: Option<LinkSpeed>,
    /// Bytes sent to other hosts.
    pub bytes_sent: u64,
    /// Bytes received from other hosts.
    pub bytes_received: u64,
    /// Bytes sent within the host.
    pub bytes_shared: u64,
    /// Messages sent and received for sampling and planning.
    pub plan_messages: u64,
    /// The part of `bytes_sent` that was for sampling, probing the links and planning.
    pub plan_bytes: u64,
    /// Messages sent and received for liveness, votes and the log, from the call to the outcome.
    pub commit_messages: u64,
    /// Frames that were sent again.
    pub resends: u64,
    /// Frames that were sent through a third host.
    pub detours: u64,
    /// How often sending stopped for want of credit or of room in the outbox.
    pub credit_stalls: u64,
    /// The most bytes held at once in pages, accumulators and queues: blocks are not counted.
    pub peak_buffer_bytes: u64,

    /// The ranges of this rank's block that others merged.
    pub hot_ranges: Vec<HotRange>,
    /// What the samples showed. Empty unless the run is recorded and the policy samples.
    pub estimates: Estimates,
    /// When its bytes were sent and received. Empty unless the run is recorded.
    pub timeline: Timeline,
}

impl Stats {
    /// The time from the call to the outcome.
    pub fn total(&self) -> Duration {
        let stages =
            [self.queued, self.sampling, self.waiting, self.exchanging, self.storing, self.committing];
        stages.into_iter().fold(Duration::ZERO, Duration::saturating_add)
    }
}

/// What a round's samples showed, on the ranks that saw them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
#[non_exhaustive]
pub struct Estimates {
    /// On the first rank of each host: the distinct cells of other hosts that this host wrote.
    pub remote_cells: Option<u64>,
    /// On rank 0, by host: the entries that would have come in over its link if no range had been moved.
    pub direct_entries: Vec<u64>,
    /// On rank 0: the entries of all hosts for each of up to [`STRIPES`](Self::STRIPES) equal ranges of cells.
    pub entries_by_stripe: Vec<u64>,
}

impl Estimates {
    /// The most stripes that an array is cut into.
    pub const STRIPES: usize = 128;
}
