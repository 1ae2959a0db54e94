//! The index by which each rank called cell 0 in a round: 0 in C, 1 in Fortran.
//!
//! It is part of the log's record, so that a result counts cells alike after any restart, with any disk.

use super::ids::Rank;
use super::roster::Topology;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A record has a bounded size. Programs in several languages need one run for each.
const MOST_RUNS: usize = 8;

/// Every rank's first index, run-length encoded in rank order. By default all are 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "Vec<(Rank, u64)>", try_from = "Vec<(Rank, u64)>")]
pub struct FirstIndices {
    runs: u8,
    /// Where each run begins.
    ranks: [u32; MOST_RUNS],
    indices: [u64; MOST_RUNS],
}

impl FirstIndices {
    /// The first index of `rank`.
    pub fn of(&self, rank: Rank) -> u64 {
        self.runs().take_while(|&(start, _)| start <= rank).last().map_or(0, |(_, index)| index)
    }

    fn runs(&self) -> impl Iterator<Item = (Rank, u64)> {
        self.ranks.into_iter().map(Rank).zip(self.indices).take(self.runs.into())
    }
}

impl From<FirstIndices> for Vec<(Rank, u64)> {
    fn from(indices: FirstIndices) -> Self {
        indices.runs().collect()
    }
}

impl TryFrom<Vec<(Rank, u64)>> for FirstIndices {
    type Error = &'static str;

    fn try_from(runs: Vec<(Rank, u64)>) -> Result<Self, &'static str> {
        let mut all = FirstIndices::default();
        for (at, (rank, index)) in runs.into_iter().enumerate() {
            *all.ranks.get_mut(at).ok_or("too many runs of first indices")? = rank.0;
            (all.indices[at], all.runs) = (index, all.runs + 1);
        }
        Ok(all)
    }
}

/// The first indices in a subtree, on their way up with its votes. A rank that is left out has its parent's.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SubtreeIndices(BTreeMap<Rank, u64>);

impl SubtreeIndices {
    pub fn insert(&mut self, rank: Rank, first_index: u64) {
        self.0.insert(rank, first_index);
    }

    pub fn merge(&mut self, of_child: SubtreeIndices) {
        self.0.extend(of_child.0);
    }

    /// Leaves out the children that agree with `root`. So if all ranks agree, one entry goes up.
    pub fn prune(&mut self, root: Rank, children: &[Rank]) {
        let own = self.0.get(&root).copied();
        self.0.retain(|rank, index| Some(*index) != own || !children.contains(rank));
    }

    /// For the whole tree. Fails with the rank at which one run too many begins.
    pub fn encode(&self, topology: &Topology) -> Result<FirstIndices, Rank> {
        let ranks = if self.0.len() == 1 { 1 } else { topology.size() as u32 };
        let mut runs: Vec<(Rank, u64)> = Vec::new();
        for rank in (0..ranks).map(Rank) {
            let mut lineage = std::iter::successors(Some(rank), |&rank| topology.parent(rank));
            let index = lineage.find_map(|rank| self.0.get(&rank).copied()).unwrap_or(0);
            if runs.last().is_none_or(|&(_, last)| last != index) {
                runs.push((rank, index));
            }
        }
        let surplus = runs.get(MOST_RUNS).map_or(Rank(0), |&(rank, _)| rank);
        runs.try_into().map_err(|_| surplus)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::codec::{decode, encode};

    fn gather(topology: &Topology, rank: Rank, first_index: &impl Fn(u32) -> u64) -> SubtreeIndices {
        let (mut subtree, children) = (SubtreeIndices::default(), topology.children(rank));
        children.iter().for_each(|&child| subtree.merge(gather(topology, child, first_index)));
        subtree.insert(rank, first_index(rank.0));
        subtree.prune(rank, &children);
        subtree
    }

    #[test]
    fn the_record_has_every_ranks_first_index_wherever_the_ranks_are() {
        for topology in [Topology::new((0..1600).map(|r| r / 20)), Topology::new((0..1600).map(|r| r % 80))] {
            assert_eq!(gather(&topology, Rank(0), &|_| 1).0.len(), 1);
            for run in [1600, 1599, 333, 200] {
                let first_index = |rank: u32| u64::from(rank / run + 1) % 3;
                let all = gather(&topology, Rank(0), &first_index).encode(&topology).unwrap();
                let all: FirstIndices = decode(&encode(&all)).unwrap();
                assert!((0..1600).all(|rank| all.of(Rank(rank)) == first_index(rank)));
            }
            let too_many = gather(&topology, Rank(0), &|rank| u64::from(rank / 199));
            assert_eq!(too_many.encode(&topology), Err(Rank(8 * 199)));
        }
    }
}
