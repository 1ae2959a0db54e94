//! Whether all that one host has for another should pass between one pair of ranks.
//!
//! That makes fewer and fuller packets. But a host that writes mostly to a few others would leave all its
//! merging to a few of its ranks.

use crate::model::{Host, Topology};
use serde::{Deserialize, Serialize};

/// The busiest gate may have this many times an even share, and so many entries more, which take no time to speak of.
const TOLERATED: (f64, f64) = (1.25, 4096.0);
/// With fewer hosts than this for each rank of one, a rank has few peers anyway.
const HOSTS_A_SEAT: usize = 2;

/// The entries for other hosts. Each figure is the greatest of any host.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct GateLoads {
    all: u64,
    even_share: u64,
    busiest: u64,
}

impl GateLoads {
    /// From the entries that each rank of a host would send as a gate.
    pub fn of_host(by_seat: &[f64]) -> GateLoads {
        let (all, busiest) = (by_seat.iter().sum::<f64>(), by_seat.iter().copied().fold(0.0, f64::max));
        GateLoads { all: all as u64, even_share: all as u64 / by_seat.len() as u64, busiest: busiest as u64 }
    }

    pub fn merge(&mut self, other: GateLoads) {
        self.all = self.all.max(other.all);
        self.even_share = self.even_share.max(other.even_share);
        self.busiest = self.busiest.max(other.busiest);
    }

    /// The most entries that a host sends, unless gates would gain nothing or be unevenly loaded.
    pub fn entries_if_suited(self, topology: &Topology) -> Option<u64> {
        let seats = (0..topology.hosts()).map(|host| topology.members(Host(host as u32)).len()).max()?;
        let is_even = self.busiest as f64 <= TOLERATED.0 * self.even_share as f64 + TOLERATED.1;
        (seats > 1 && topology.hosts() >= HOSTS_A_SEAT * seats && is_even).then_some(self.all)
    }
}
