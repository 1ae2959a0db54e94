//! How many of a rank's threads a stage uses: as many as it has work for, and as their memory allows.
//!
//! The pool gives up that memory, so the bound is the same for any number. journal/threads.md has the figures.

use super::context::Context;

/// Waking a thread pays for so many slices.
const FEWEST_SLICES: usize = 4;

/// What the further threads keep, each with its share of their memory in fourteenths. The last is for their stacks.
#[derive(Clone, Copy)]
pub(crate) enum Scratch {
    /// A source has one such share, and a far end another.
    Partitions,
    /// The merger's, for the record that a thread decodes.
    Records,
    /// The aggregator's sorter.
    Sorting,
    /// A [slim table](super::slim), and the sums on their way out of it.
    Combining,
}

impl Context {
    /// What the threads leave of the pool.
    pub fn pool_bytes(&self) -> usize {
        let job_config = &self.settings.job_config;
        job_config.staging_bytes() - job_config.crew_bytes(self.crew.threads())
    }

    /// The values that a thread reads in a row. A chunk has several such slices.
    pub fn slice_values(&self) -> usize {
        (self.settings.job_config.chunk_bytes() / 64).max(1)
    }

    /// How many have enough to do with so many values.
    pub fn threads_for(&self, values: usize) -> usize {
        (values / (FEWEST_SLICES * self.slice_values())).clamp(1, self.crew.threads())
    }

    fn scratch_bytes(&self, scratch: Scratch) -> usize {
        let fourteenths = match scratch {
            Scratch::Partitions | Scratch::Records => 1,
            Scratch::Sorting => 2,
            Scratch::Combining => 8,
        };
        self.settings.job_config.crew_bytes(self.crew.threads()) / 14 * fourteenths
    }

    /// How many can each have so many `bytes` of it. The first has those anyway.
    pub fn threads_within(&self, scratch: Scratch, bytes: usize) -> usize {
        (1 + self.scratch_bytes(scratch) / bytes.max(1)).min(self.crew.threads())
    }
}
