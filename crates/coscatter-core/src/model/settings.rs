//! The settings that the protocol needs, and how the memory budget is shared out.

use super::ids::Rank;
use super::layout::Layout;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How buckets get their mergers. The answer is the same under each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Policy {
    /// Sample the writes, and move only the ranges that would overload a link or a rank.
    #[default]
    Adaptive,
    /// Every bucket stays with its owner.
    Direct,
    /// Short runs of cells are dealt round all ranks, with no sampling.
    Dealt,
}

/// What a commit waits for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Durability {
    /// Each block is on its owner's disk and on another host's.
    #[default]
    Stored,
    /// No copy and no disk, for results that can be recomputed.
    Bare,
}

/// The settings that all ranks of a job must share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// The number of ranks.
    pub size: u32,
    /// The memory that a rank may use beside its blocks.
    pub budget_bytes: u64,
    /// What a commit waits for.
    pub durability: Durability,
    /// How many committed rounds stay readable, from 2 to [`Terms::MAX_KEEP`].
    pub keep: u32,
    /// How buckets get their mergers.
    pub policy: Policy,
}

/// A defect that tests switch on, to show that they can fail. Release builds ignore it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// Senders don't wait for credit or for room in their outbox. Nor does a speaker fetch from its own rank,
    /// which is another way of waiting and would hide the bug: that rank sends to it as the others do.
    NoCredit,
    /// Every host reports straight to rank 0.
    FlatTree,
    /// A parcel is now and then merged twice, behind the back of the conservation check.
    DoubledFrame,
    /// A rank votes yes before its block and copies are synced.
    VoteBeforeSync,
    /// A restarted voter counts as its former self, whatever its disk holds.
    ReusedVoter,
    /// A read is served from the newest block, committed or not.
    UncommittedRead,
    /// Float sums round at each step.
    InexactSum,
}

/// The settings of one rank.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Which rank this is.
    pub rank: Rank,
    /// What all ranks share.
    pub terms: Terms,
    /// How long a rank may be silent before the round is refused.
    pub timeout: Duration,
    /// Whether statistics come with [`Estimates`](super::Estimates).
    pub estimates: bool,
    /// See [`Bug`].
    pub planted: Option<Bug>,
}

impl Settings {
    /// Whether `bug` is switched on. In a release build this is the constant `false`.
    #[inline]
    pub fn has(&self, bug: Bug) -> bool {
        cfg!(debug_assertions) && self.planted == Some(bug)
    }
}

/// The budget, in 32nds. Every holder of memory has its share here, and the shares add up to 32:
///
/// | holder | 32nds |
/// |---|---|
/// | staged writes | 12 |
/// | accumulators, at their widest; staging borrows what its own cannot need | 6 |
/// | outbox | 1 |
/// | frames in flight, and their image in socket buffers | 1 + 1 |
/// | parcels from other hosts, in socket buffers, waiting for their sweep, or on their way from a gate | 4 |
/// | batches from this host, at the sender and at the speaker | 1 + 1 |
/// | shared-memory rings | 1 |
/// | frames relayed for others | 1 |
/// | reads, tables, samples, a head start, the log and slack | 3 |
impl Terms {
    /// The most rounds that can be kept.
    pub const MAX_KEEP: u32 = 64;

    /// The first setting in which two ranks differ, as each has it.
    pub fn difference(&self, other: &Terms) -> Option<[String; 2]> {
        let settings: [fn(&Terms) -> String; 5] = [
            |terms| format!("size {}", terms.size),
            |terms| format!("a budget of {} bytes", terms.budget_bytes),
            |terms| format!("durability {:?}", terms.durability),
            |terms| format!("keep {}", terms.keep),
            |terms| format!("policy {:?}", terms.policy),
        ];
        settings.into_iter().map(|show| [show(self), show(other)]).find(|[ours, theirs]| ours != theirs)
    }

    fn share(&self, parts: u64) -> usize {
        usize::try_from(self.budget_bytes / 32 * parts).unwrap_or(usize::MAX)
    }

    /// The smallest budget with which `size` ranks can work.
    pub fn min_budget_bytes(size: u32) -> u64 {
        (8 << 20) + u64::from(size) * (4 << 10)
    }

    /// Room for a rank's own writes, grouped by lot.
    pub fn staging_bytes(&self) -> usize {
        self.share(12)
    }

    /// Room for accumulators, when blocks hold up to `block_values` values.
    pub fn accumulator_bytes(&self, block_values: u64) -> u64 {
        (self.share(6) as u64).saturating_add(block_values.saturating_mul(2 * 8))
    }

    /// Room for parcels that are encoded, but not yet sent.
    pub fn outbox_bytes(&self) -> usize {
        self.share(1)
    }

    /// Room for frames that are sent to other hosts, but not yet acknowledged.
    pub fn flight_bytes(&self) -> usize {
        self.share(1)
    }

    /// How much a speaker may have sent to a merger and not seen merged, or to one of so many `gates` and not seen passed on.
    pub fn remote_credit_bytes(&self, hosts: usize, gates: Option<usize>) -> usize {
        let pool = self.share(4);
        gates.map_or(pool / hosts, |gates| pool / 8 * 7 / hosts.div_ceil(gates)).clamp(4 << 10, 8 << 20)
    }

    /// How much a gate may have passed on to a merger and not seen merged. Both hold it, in the last eighth of that pool.
    pub fn gate_credit_bytes(&self, ranks_on_host: usize) -> usize {
        (self.share(4) / 16 / ranks_on_host).clamp(4 << 10, 2 << 20)
    }

    /// How much a rank may have sent to a speaker of its host and not seen merged.
    pub fn local_credit_bytes(&self, ranks_on_host: usize) -> usize {
        (self.share(1) / ranks_on_host).clamp(4 << 10, 2 << 20)
    }

    /// The size of each of the two rings between two ranks of a host with `ranks_on_host` ranks.
    pub fn ring_bytes(&self, ranks_on_host: usize) -> usize {
        1 << (self.share(1) / (2 * ranks_on_host.max(1))).clamp(4 << 10, 1 << 20).ilog2()
    }

    /// Room for payload buffers that wait to be used again. It comes out of the slack.
    pub fn idle_buffer_bytes(&self) -> usize {
        self.share(1) / 2
    }

    /// Room for frames that a rank may drop: those relayed for others, and probes.
    pub fn relay_bytes(&self) -> usize {
        self.share(1)
    }

    /// The most values that all ranks together write in a small round, and the most in one of its blocks.
    ///
    /// A small round has no plan, so all of them may cross one link. See journal/small-rounds.md.
    pub fn small_values(&self) -> u64 {
        (self.budget_bytes >> 12).min(32 << 10)
    }

    /// The most values, of a rank's input and of a block together, for which a round's buffers are a small part of the slack.
    pub fn light_values(&self) -> u64 {
        self.share(1) as u64 / 64
    }

    /// The most values in one request of a read, so that all ranks can ask one owner twice at once.
    pub fn read_values(&self) -> usize {
        (self.share(1) / self.size.max(1) as usize / 32).clamp(8, 16 << 10)
    }

    /// The most values that a reader has in hand at once. A longer read is made in batches.
    pub fn read_batch_values(&self) -> usize {
        self.share(1) / 32
    }

    /// The most memory that a rank with `wards` wards uses, if no round has blocks larger than `layout`'s.
    ///
    /// A block counts 8 bytes a value. Beside the kept ones there are: one being made, two for
    /// accumulators, and three for results on their way from and to other mergers and the disk.
    /// Each ward adds its copy, in transit and once more when it is read.
    pub fn memory_bound_bytes(&self, layout: &Layout, wards: usize) -> u64 {
        let block_bytes = layout.largest_block().saturating_mul(8 * u64::from(layout.components()));
        let copies = if self.durability == Durability::Stored { 2 * wards as u64 } else { 0 };
        self.budget_bytes.saturating_add(block_bytes.saturating_mul(u64::from(self.keep) + 6 + copies))
    }
}
