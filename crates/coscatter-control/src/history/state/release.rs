//! Which members a running job can release at once, so that processes on other stores take their seats.
//!
//! Invariant: the members that stay can begin the next epoch whatever stores the others come with. They are a quorum
//! (`quorums`), and have every block (`custody`).

use super::Epoch;
use coscatter_base::{Rank, Topology};
use std::collections::BTreeSet;

impl Epoch {
    /// Whether its other voters are a quorum.
    pub fn has_quorum_without(&self, ranks: &BTreeSet<Rank>) -> bool {
        let others = self.voters.iter().filter(|(rank, _)| !ranks.contains(rank));
        self.quorum().is_met_by(&Vec::from_iter(others.map(|(_, store)| *store)))
    }

    /// Those of the `asked` members that can go, if all members are up. The `unsound` ones may lack blocks.
    pub fn releasable(
        &self,
        topology: &Topology,
        asked: impl IntoIterator<Item = Rank>,
        unsound: &BTreeSet<Rank>,
    ) -> BTreeSet<Rank> {
        let mut released = BTreeSet::new();
        for rank in asked {
            released.insert(rank);
            let is_held =
                |owner| topology.holders(owner).any(|it| !released.contains(&it) && !unsound.contains(&it));
            let mut owners = topology.primaries(rank).into_iter().chain([rank]);
            if !(self.has_quorum_without(&released) && owners.all(is_held)) {
                released.remove(&rank);
            }
        }
        released
    }
}
