//! The settings that the protocol needs, and how the memory budget is shared out.

use super::codec::decode;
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
    // Not the default: under skew its busiest link took up to 64 times the mean, where `Adaptive` took 1.07. It saves
    // the planning, 1.1 ms at 256x8 ranks. Choose it for writes that are known to be even. See journal/planning.md.
    Direct,
    /// Short runs of cells are dealt round all ranks, with no sampling.
    // Not the default: it moves local writes too, so a halo's busiest link took 34 times the mean, against 1.02. It evens
    // out a storm with no samples (1.28, against 1.91 direct). Choose it as a baseline for plans. See journal/planning.md.
    Dealt,
}

/// What limits a round: the links between hosts, or the cores that feed them. The answer is the same under each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LinkSpeed {
    /// Cores are spent on saving bytes.
    Slow,
    /// A link takes entries faster than its host's cores could encode them.
    Fast,
}

/// What a commit waits for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Durability {
    /// Each block is on its owner's disk and on another host's.
    #[default]
    Stored,
    /// No copy and no disk, for results that can be recomputed.
    // Not the default, since a block then dies with its rank. A stored step took 1.03 to 1.36 times a bare one with stores
    // in memory, and 1.6 to 2 on a disk. Choose it if a restart would recompute anyway. See journal/whose-store.md.
    Bare,
}

/// The settings that all ranks of a job must share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobConfig {
    /// The number of ranks.
    pub size: u32,
    /// The memory that a rank may use beside its blocks.
    pub budget_bytes: u64,
    /// What a commit waits for.
    pub durability: Durability,
    /// How many committed rounds stay readable, from 2 to [`JobConfig::MAX_KEEP`].
    pub keep: u32,
    /// How buckets get their mergers.
    pub policy: Policy,
}

/// A defect that tests switch on, to show that they can fail. Release builds ignore it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Bug {
    /// Senders don't wait for credit or for room in their outbox.
    NoCredit,
    /// Every host reports straight to rank 0.
    FlatTree,
    /// A record is now and then merged twice, behind the back of the conservation check.
    DoubledFrame,
    /// A rank votes yes before its block and copies are synced.
    VoteBeforeSync,
    /// A restarted voter counts as its former self, whatever its disk holds.
    ReusedVoter,
    /// A read is served from the newest block, committed or not.
    UncommittedRead,
    /// Float sums round at each step.
    InexactSum,
    /// A fetched block that the disk refuses counts as stored.
    FailedRepair,
    /// After a few rounds, a rank takes up no more calls, and always has more to do.
    Livelock,
    /// Rounds go on, but a rank never sleeps.
    BusyWait,
    /// A process takes part in no round for 5.1 s after its start.
    LateRecovery,
    /// An intermediate of a gather answers without waiting for the values that it has asked their owner for.
    HastyAnswer,
    /// Patterns that remember different rounds pass for the same.
    StalePattern,
    /// A rank votes for a checkpoint before its block and copies are synced.
    CheckpointBeforeSync,
    /// A spare is granted a host, whether or not a holder of its blocks answers.
    HastyGrant,
}

impl Bug {
    /// Every variant, so that no test needs a list that could miss one. Each is encoded as its number.
    pub fn all() -> impl Iterator<Item = Bug> {
        (0..=u8::MAX).map_while(|number| decode(&[number]).ok())
    }
}

/// The settings of one rank.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Which rank this is.
    pub rank: Rank,
    /// What all ranks share.
    pub job_config: JobConfig,
    /// How long a rank may be silent before the round is refused.
    pub timeout: Duration,
    /// Whether statistics come with [`Estimates`](super::Estimates) and a [`Timeline`](super::Timeline).
    pub estimates: bool,
    /// See [`Bug`].
    // Off, since it breaks the library and gains nothing. Turn it on only to see a check fail. See journal/simulator.md.
    pub planted: Option<Bug>,
}

impl Settings {
    /// Whether `bug` is switched on. In a release build this is the constant `false`.
    #[inline]
    pub fn has(&self, bug: Bug) -> bool {
        cfg!(debug_assertions) && self.planted == Some(bug)
    }
}

// The budget, in 32nds. Every holder of memory has its share here.
/// The pool of pages.
const STAGING: u64 = 16;
/// Write-combining buffers and, beside those of coarse partitions, the entries being sorted and their spans.
const PARTITIONS: u64 = 1;
/// Accumulators at their widest, beside two blocks.
const ACCUMULATORS: u64 = 4;
const OUTBOX: u64 = 1;
/// Frames in flight. Their image in socket buffers takes as much again.
const FLIGHT: u64 = 1;
/// Entries from other hosts, in socket buffers or waiting to be merged. Long turns cut it into credit, admission and a batch.
const CREDIT: u64 = 3;
const RINGS: u64 = 1;
/// Frames and entries that are relayed for others.
const RELAYS: u64 = 1;
/// Reads, routes, samples, counts, scratch space, spare accumulators and the log.
const SLACK: u64 = 3;
const _: () = assert!(
    STAGING + PARTITIONS + ACCUMULATORS + OUTBOX + 2 * FLIGHT + CREDIT + RINGS + RELAYS + SLACK == 32
);

/// What the slack of a small budget can't hold: the library's code, its threads' stacks and malloc's spares.
const FIXED_BYTES: usize = 3 << 20;

impl JobConfig {
    /// The most rounds that can be kept.
    pub const MAX_KEEP: u32 = 64;
    /// So much of the room for accumulators is never touched before it is needed: a small budget has nothing to spare.
    pub const UNSTOCKED_BYTES: usize = FIXED_BYTES;

    /// The code can make more resident than the pool gives up for it, so budgets up to 24 MiB pay so much more, from every share.
    pub const RESERVED_BYTES: u64 = 5 << 20;

    /// What the memory bound adds for the rest of the code. A shared library has about 12 MB, which the least budget can't hold.
    pub const CODE_BYTES: u64 = 7 << 20;

    /// The first setting in which two ranks differ, as each has it.
    pub fn difference(&self, other: &JobConfig) -> Option<[String; 2]> {
        let settings: [fn(&JobConfig) -> String; 5] = [
            |job_config| format!("size {}", job_config.size),
            |job_config| format!("a budget of {} bytes", job_config.budget_bytes),
            |job_config| match job_config.durability {
                Durability::Stored => "durability Stored".into(),
                Durability::Bare => {
                    "durability Bare (no COSCATTER_STORE, or COSCATTER_DURABILITY=bare)".into()
                }
            },
            |job_config| format!("keep {}", job_config.keep),
            |job_config| format!("policy {:?}", job_config.policy),
        ];
        settings.into_iter().map(|show| [show(self), show(other)]).find(|[ours, theirs]| ours != theirs)
    }

    fn share(&self, parts: u64) -> usize {
        usize::try_from((self.budget_bytes - self.unshared_bytes()) / 32 * parts).unwrap_or(usize::MAX)
    }

    /// What is taken off a small budget before it is shared out. From 32 MiB on, what the shares leave unused holds the code.
    ///
    /// Tests use budgets below the least, to meet every limit with few writes. Those are shared out whole.
    fn unshared_bytes(&self) -> u64 {
        let is_legal = self.budget_bytes >= JobConfig::min_budget_bytes(1);
        if is_legal {
            let under = |mib: u64| (mib << 20).saturating_sub(self.budget_bytes);
            // Under 12 MiB the pool has too little to give up for stacks and malloc's spares.
            (under(32) / 8 * 5).min(JobConfig::RESERVED_BYTES) + under(12) / 4
        } else {
            0
        }
    }

    /// The smallest budget with which `size` ranks can work.
    pub fn min_budget_bytes(size: u32) -> u64 {
        (8 << 20) + u64::from(size) * (4 << 10)
    }

    /// The size of the pool, where a rank's writes are partitioned.
    pub fn staging_bytes(&self) -> usize {
        let share = self.share(STAGING);
        share.saturating_sub(FIXED_BYTES).max(share.min(2 << 20))
    }

    /// What a rank with so many `threads` leaves unused of its pool, for the stacks and the scratch space of all but the first.
    pub fn crew_bytes(&self, threads: usize) -> usize {
        const THREAD_BYTES: usize = 7 << 20;
        (threads - 1).saturating_mul(THREAD_BYTES).min(self.staging_bytes() / 3)
    }

    /// The most threads whose stacks fit a fourteenth of that.
    pub fn most_threads(&self) -> usize {
        const RESIDENT_STACK_BYTES: usize = 48 << 10;
        1 + self.crew_bytes(usize::MAX) / 14 / RESIDENT_STACK_BYTES
    }

    /// Room for what partitioning needs beside the pool.
    pub fn partition_bytes(&self) -> usize {
        self.share(PARTITIONS)
    }

    /// Room for the lists of spans that the sources of a host have sent to one reader. It comes out of the slack.
    pub fn handoff_bytes(&self) -> usize {
        self.share(1) / 2
    }

    /// The address space that must be free for a quantum of work, for what it allocates infallibly: partition buffers and scratch space.
    pub fn turn_bytes(&self) -> usize {
        self.partition_bytes() + self.share(SLACK) / 3
    }

    /// Room for accumulators, when blocks hold up to `block_values` values.
    ///
    /// Their two blocks of the bound also pay for what blocks take beyond 8 bytes a value: 2% for the record of what was
    /// touched, in each kept one, the one being made and a loaded copy, and an eighth of a block for packed values.
    pub fn accumulator_bytes(&self, block_values: u64) -> u64 {
        const _: () = assert!(2 * (JobConfig::MAX_KEEP + 2) + 13 < 150, "over half a block is left");
        let percent = 200 - 2 * (u64::from(self.keep.min(JobConfig::MAX_KEEP)) + 2) - 13;
        let blocks = u64::try_from(u128::from(block_values) * u128::from(8 * percent) / 100);
        (self.share(ACCUMULATORS) as u64).saturating_add(blocks.unwrap_or(u64::MAX))
    }

    /// Room for empty accumulators of sizes that are not in demand.
    pub fn spare_bytes(&self) -> usize {
        self.share(SLACK) / 6
    }

    /// The most entries that a source holds outside its pages while it combines or cuts a tile. Each takes up to 32 bytes.
    pub fn scratch_entries(&self) -> usize {
        (self.share(SLACK) / 3 / 32).max(256)
    }

    /// Room for entries that are encoded, but not yet sent.
    pub fn outbox_bytes(&self) -> usize {
        self.share(OUTBOX)
    }

    /// Room for frames that are sent to other hosts, but not yet acknowledged.
    pub fn flight_bytes(&self) -> usize {
        self.share(FLIGHT)
    }

    /// How much each of so many peers may have sent to a rank unasked, and not seen taken.
    pub fn credit_bytes(&self, peers: usize, has_long_turns: bool) -> usize {
        let ceded = if has_long_turns { self.long_turn_bytes() } else { 0 };
        (self.share(CREDIT).saturating_sub(ceded) / peers).max(4 << 10)
    }

    /// The most that a connection's turn asks room for at once. The outbox then holds others, to go on with meanwhile.
    pub fn ask_bytes(&self) -> usize {
        (self.outbox_bytes() / 4).clamp(4 << 10, 2 << 20)
    }

    /// The most of a step's letter that is sent unasked. Steps take no credit, so the neighbours share its room.
    pub fn letter_part_bytes(&self) -> usize {
        (self.share(CREDIT) / 64).clamp(4 << 10, 256 << 10)
    }

    /// The same for a rank that trades records with so many `peers`. Four parts for each fit the share for credit.
    pub fn shared_part_bytes(&self, peers: usize) -> usize {
        (self.letter_part_bytes() * 16 / peers.max(16)).max(512)
    }

    /// What long turns take of the share for credit: the messages that a rank has admitted, and up to half for its merger's batch.
    pub fn long_turn_bytes(&self) -> usize {
        2 * self.share(1).max(self.ask_bytes())
    }

    /// The size of each of the two rings between two ranks of a host with `ranks_on_host` ranks.
    pub fn ring_bytes(&self, ranks_on_host: usize) -> usize {
        1 << (self.share(RINGS) / (2 * ranks_on_host.max(1))).clamp(4 << 10, 1 << 20).ilog2()
    }

    /// The largest step in which the memory for payloads grows: several of the longest messages, unless the budget is small.
    pub fn slab_bytes(&self) -> usize {
        self.share(1).min(1 << 20)
    }

    /// The memory for payloads that may be touched before it is needed, when blocks hold up to `block_values` and have so many `keepers`.
    ///
    /// That is the shares that hold nothing else, and a part of the bound's blocks in transit: all pieces of a round may have to wait
    /// for the disk. The share for credit may be in socket buffers, so a block stands in for it. A small budget has nothing to spare.
    pub fn stocked_payload_bytes(&self, block_values: u64, keepers: usize) -> usize {
        let shares = self.outbox_bytes() + self.flight_bytes() + self.relay_bytes() + self.thin_bytes();
        let block_bytes = usize::try_from(block_values.saturating_mul(8)).unwrap_or(usize::MAX);
        let stored = if self.durability == Durability::Stored { keepers } else { 0 };
        let pieces = block_bytes.saturating_mul(stored).min(self.share(32));
        let credit = self.stocked_result_bytes(block_bytes as u64) as usize;
        (shares + credit).saturating_add(pieces).saturating_sub(FIXED_BYTES)
    }

    /// The part of that which stands in for credit, and comes out of the room for results that wait to leave.
    pub fn stocked_result_bytes(&self, block_bytes: u64) -> u64 {
        block_bytes.min(self.share(CREDIT) as u64)
    }

    /// The free memory of malloc's that may be touched before it is needed: the slack, whose holders are on the heap.
    pub fn stocked_heap_bytes(&self) -> usize {
        self.share(SLACK).saturating_sub(FIXED_BYTES / 2)
    }

    /// Room for frames that a rank may drop: those relayed for others, and probes.
    pub fn relay_bytes(&self) -> usize {
        self.share(RELAYS)
    }

    /// The most that a merger is sent by relays, or by the other ranks of its host. It comes out of the slack.
    pub fn thin_bytes(&self) -> usize {
        self.share(1)
    }

    /// The most entries that a merger is sent before there is a plan, which may void them. They come out of the slack.
    pub fn void_entries(&self) -> usize {
        self.share(1) / 16
    }

    /// The most values, of a rank's input and of a block together, for which a round's buffers are a small part of the slack.
    pub fn light_values(&self) -> u64 {
        self.share(1) as u64 / 16
    }

    /// The size of a chunk of writes that are made on demand. Four come out of the slack, and larger ones would leave the cache.
    pub fn chunk_bytes(&self) -> usize {
        (self.share(1) / 16).min(512 << 10)
    }

    /// Room for Python's copies of kept blocks that can't share their pages, or for Fortran's of the inputs of open rounds.
    /// It comes out of the slack, and is never less than a page for each.
    pub fn copy_bytes(&self) -> usize {
        (self.share(1) / 2).max(self.keep as usize * (4 << 10))
    }

    /// The most values in one request of a read, so that all ranks can ask one owner twice at once.
    pub fn read_values(&self) -> usize {
        (self.share(1) / self.size.max(1) as usize / 32).clamp(8, 16 << 10)
    }

    /// Whether a block of a job of so many `ranks` fits into the room for the one that was read last, which is that of two.
    pub fn can_cache_block_of(&self, ranks: u32) -> bool {
        ranks >= self.size.div_ceil(2)
    }

    /// The most values in a batch of a read. Two are in hand at once, of 16 bytes a value and room to grow, beside a table of 6.
    pub fn read_batch_values(&self) -> usize {
        (self.share(1) / 48).min(1 << 20)
    }

    /// The size of a checkpoint's records.
    pub fn checkpoint_record_bytes(&self) -> usize {
        (self.share(1) / 8).clamp(256, crate::SHORT_BATCH_BYTES)
    }

    /// How many of its own a rank may have on their way to the disks, and as many of its primaries'.
    /// They take the room of entries in transit, since such a round has none.
    pub fn checkpoint_window(&self) -> u64 {
        (self.share(1) / self.checkpoint_record_bytes()).clamp(4, 64) as u64
    }

    /// How many a rank may be restoring. It may be repairing as many, and serving twice as many. They come out of the slack.
    pub fn restore_window(&self) -> u64 {
        self.checkpoint_window() / 2
    }

    /// The most memory that a rank with `primaries` primaries uses, if no round has blocks larger than `layout`'s.
    ///
    /// A block counts 8 bytes a value. Beside the kept ones there are: one being made or recycled, two for
    /// accumulators, and three for results on their way from and to other mergers and the disk.
    /// Each primary adds its copy, in transit and once more when it is read.
    /// Batches, chunks and reads each hold a whole cell, and the shares have room for that only up to 1,024 components.
    pub fn memory_bound_bytes(&self, layout: &Layout, primaries: usize) -> u64 {
        let cell_bytes = 128 * u64::from(layout.components().saturating_sub(1024));
        let block_bytes = layout.largest_block().saturating_mul(8 * u64::from(layout.components()));
        let copies = if self.durability == Durability::Stored { 2 * primaries as u64 } else { 0 };
        let blocks = block_bytes.saturating_mul(u64::from(self.keep) + 6 + copies);
        self.budget_bytes.saturating_add(JobConfig::CODE_BYTES + cell_bytes).saturating_add(blocks)
    }
}

#[test]
fn credit_admission_and_the_batch_together_keep_to_their_share() {
    let (durability, policy) = Default::default();
    let job_config = JobConfig { size: 8000, budget_bytes: 256 << 20, durability, keep: 2, policy };
    let rest = job_config.long_turn_bytes();
    assert!(job_config.ask_bytes() <= rest / 2, "any ask can be admitted");
    for hosts in 1..=1000 {
        assert!(hosts * job_config.credit_bytes(hosts, false) <= job_config.share(CREDIT), "{hosts} hosts");
        assert!(
            hosts * job_config.credit_bytes(hosts, true) + rest <= job_config.share(CREDIT),
            "{hosts} hosts"
        );
    }
}
