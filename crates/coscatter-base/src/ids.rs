//! Names for ranks, hosts, rounds, epochs and blocks, and the caller's clock.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::Duration;

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $int);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

id! {
    /// A process of the job, counted from 0.
    Rank(u32)
}
id! {
    /// A machine with one link. Hosts are counted from 0, in the order of their lowest ranks.
    Host(u32)
}
id! {
    /// One collective call, counted from 1.
    Round(u64)
}
id! {
    /// The random name of an epoch. Round numbers can recur when a disk is old; these do not.
    EpochId(u64)
}
id! {
    /// The name of one start of one rank: its wall clock in nanoseconds, raised above any predecessor's.
    Incarnation(u64)
}

/// Names one rank's block of one round, wherever it is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId {
    /// The round.
    pub round: Round,
    /// The epoch in which it ran.
    pub epoch: EpochId,
    /// The block's owner.
    pub owner: Rank,
}

impl Rank {
    /// No job has more ranks.
    #[doc(hidden)]
    pub const MAX_COUNT: u32 = 1 << 20;

    /// Decodes a job's number of ranks, which sizes tables and loops, from a peer or a disk.
    #[doc(hidden)]
    pub fn decode_count<'de, D: serde::Deserializer<'de>>(from: D) -> Result<u32, D::Error> {
        match u32::deserialize(from)? {
            count @ 1..=Rank::MAX_COUNT => Ok(count),
            _ => Err(serde::de::Error::custom("no job has that many ranks")),
        }
    }

    /// The owners whose blocks fall to this rank in a job of `size`, of a round that had so many `ranks`.
    #[doc(hidden)]
    pub fn stands_for(self, ranks: u32, size: usize) -> impl Iterator<Item = Rank> {
        (self.0..ranks).step_by(size).map(Rank)
    }

    /// The rank as a position in a table.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl Host {
    /// The host as a position in a table.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl Round {
    /// The round after this one.
    pub fn next(self) -> Round {
        Round(self.0.saturating_add(1))
    }
}

/// A reading of a monotonic clock: how long ago the node was made.
pub type Time = Duration;

/// A reading of a machine's own monotonic clock, which all of its processes share until it boots again.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Uptime {
    /// Tells the clocks of different machines and boots apart.
    pub boot: u64,
    /// The time since that boot.
    pub elapsed: Duration,
}

impl Uptime {
    /// The reading that comes `time` later.
    pub fn after(self, time: Duration) -> Uptime {
        Uptime { elapsed: self.elapsed.saturating_add(time), ..self }
    }

    /// How long after `earlier` this is, if it is a later reading of the same clock.
    pub fn since(self, earlier: Uptime) -> Option<Duration> {
        self.elapsed.checked_sub(earlier.elapsed).filter(|_| self.boot == earlier.boot)
    }
}

/// Scrambles 64 bits, one to one (the finaliser of SplitMix64).
#[inline]
pub const fn mix(x: u64) -> u64 {
    let x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}
