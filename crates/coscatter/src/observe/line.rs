//! What a recording holds.

use coscatter_base::{Durability, Op, Policy, Rank, Round, SlowHost, Stats, Type};
use serde::{Deserialize, Serialize};

/// One line of a rank's recording. Its file is `JOB.RANK.START.jsonl`, with a new one for each restart.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum Line {
    /// An epoch began. This holds for the lines that follow.
    Place(Place),
    /// A call of this rank committed.
    Committed(Box<Committed>),
    /// A checkpoint committed. Only rank 0 records it.
    Checkpoint {
        /// Its round.
        round: Round,
        /// The size of all ranks' items.
        bytes: u64,
        /// From rank 0's call until the commit.
        seconds: f64,
    },
    /// A host was found slow, or more was done about it. Only rank 0 records it.
    SlowHost(Box<SlowHost>),
    /// A call of this rank failed.
    Failed {
        /// Its round.
        round: Round,
        /// Why, in words.
        fault: String,
    },
}

/// Where a rank stands in its job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    /// Which rank it is.
    pub rank: Rank,
    /// The number of ranks.
    pub size: u32,
    /// Its host, counted from 0.
    pub host: u32,
    /// The number of hosts.
    pub hosts: u32,
    /// The name of its host.
    pub host_name: String,
    /// The other host that keeps the copy of its block, if any does.
    pub copy_host: Option<u32>,
    /// What a commit waits for.
    pub durability: Durability,
    /// How buckets get their mergers.
    pub policy: Policy,
    /// The random name of the job's history, which tells apart jobs that share a key. Older recordings have 0.
    #[serde(default)]
    pub history: u64,
}

/// One rank's part in a round that committed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Committed {
    /// The round's number, which can recur in another epoch.
    pub round: Round,
    /// The random name of its epoch.
    pub epoch: u64,
    /// The caller's tag.
    pub tag: u64,
    /// The operation.
    pub op: Op,
    /// The type of the values.
    pub ty: Type,
    /// The number of cells in the whole array.
    pub cells: u64,
    /// The number of values in a cell.
    pub components: u32,
    /// When this rank heard the outcome: microseconds since 1970, by its own clock.
    pub ended_micros: u64,
    /// The values of its block that were touched.
    pub written_values: u64,
    /// What it did.
    pub stats: Stats,
}
