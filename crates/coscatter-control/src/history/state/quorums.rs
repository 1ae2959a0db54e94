//! Which start may go on without some of the job's stores: intersecting quorums, with joint consensus as in Raft.
//!
//! A store that a start lacks may only be cut off, and the rest of the job may be starting with it. So a start needs a
//! *quorum* of the last voters' stores, and saves its promise and its epoch in all that it holds. Until that epoch has
//! begun, some of them may lack it. So whoever adopts it before then needs the earlier quorums too. A log that has handed
//! over may have a successor which runs without any store of this start, so that one's quorum is needed as well.
//!
//! Only an operator's declaration stands in for a store. It names one epoch.
//!
//! Invariant: unless a declaration is false, of two starts that hold no store in common at most one goes on.
//! journal/two-halves.md has the rules that fail.

use super::{Epoch, Fence, Memory, Proviso, Quorum, RecoveryState};
use coscatter_base::{EpochId, LostStores, MemberInfo, Rank, Stop};
use std::collections::BTreeSet;

impl Epoch {
    /// Its voters' stores.
    pub fn quorum(&self) -> Quorum {
        Quorum { number: self.number, stores: self.voters.iter().map(|(_, store)| *store).collect() }
    }

    /// The least number that a store has promised, if its vote can count towards adopting this epoch.
    pub fn first_quorum_number(&self) -> u64 {
        self.joint.first().map_or(self.number, |quorum| quorum.number)
    }
}

impl Quorum {
    /// Whether `found` are most of its stores, or the half without the last. No two such sets are apart.
    ///
    /// Of four voters on three hosts, the last is on the host that has two. So the job can do without any one host.
    pub(super) fn is_met_by(&self, found: &[u64]) -> bool {
        let lacks_last = self.stores.last().is_some_and(|last| !found.contains(last));
        2 * found.len() + usize::from(lacks_last) > self.stores.len()
    }
}

impl RecoveryState {
    /// The recovery state of a rank that was started with this `COSCATTER_LOST`.
    pub fn declaring(mut self, lost: impl IntoIterator<Item = LostStores>) -> RecoveryState {
        self.provisos.extend(lost.into_iter().map(Proviso::DoWithout));
        self
    }

    /// The recovery state of a store that has promised these epochs, to which its log may hand over.
    pub fn expecting(mut self, successors: &[(EpochId, Quorum)]) -> RecoveryState {
        self.branches.iter_mut().for_each(|it| it.successors = successors.to_vec());
        self
    }

    /// The epoch to which this log has handed over, if it has, and its voters.
    pub(super) fn successor(&self, memory: &Memory) -> Option<&(EpochId, Quorum)> {
        let named = named_successor(memory)?;
        self.branches.iter().flat_map(|it| &it.successors).find(|(id, _)| *id == named)
    }

    /// The quorums that it takes to go on from `old`, each with those of its stores that these `holders` have.
    fn quorums(&self, old: &Epoch, memory: &Memory, holders: &[MemberInfo]) -> Vec<(Quorum, Vec<u64>)> {
        let among = |quorum: Quorum, ranks: Vec<Rank>| {
            let held = BTreeSet::from_iter(ranks.iter().filter_map(|&it| self.store_name(holders, it)));
            let found = quorum.stores.iter().copied().filter(|it| held.contains(it)).collect();
            (quorum, found)
        };
        let originals = |number| self.ranks(|it| it.promised >= number && it.origin.fence != Fence::Copied);
        let promised = |quorum: &Quorum| among(quorum.clone(), originals(quorum.number));
        let (lost, mut voters) = (self.lost_voters(old, memory, holders), originals(0));
        voters.retain(|&it| old.has_voter(it) && !lost.contains(&it));
        let all = old.joint.iter().map(promised).chain([among(old.quorum(), voters)]);
        all.chain(self.successor(memory).map(|(_, it)| promised(it))).collect()
    }

    /// Fails unless a resize has most stores of each of those quorums. No declaration helps it.
    ///
    /// A start that only `returns` ranks to a running job resizes nothing, so the half without the last is enough.
    pub(super) fn demand_majorities(
        &self,
        old: &Epoch,
        memory: &Memory,
        holders: &[MemberInfo],
        returns: bool,
    ) -> Result<(), Stop> {
        let mut quorums = self.quorums(old, memory, holders).into_iter();
        quorums
            .find(|(quorum, found)| {
                2 * found.len() <= quorum.stores.len() && !(returns && quorum.is_met_by(found))
            })
            .map_or(Ok(()), |it| Err(no_majority(it)))
    }

    /// The quorums that the epoch after `old` depends on until it has begun, without the stores that are declared lost.
    pub(super) fn demand_quorums(
        &self,
        old: &Epoch,
        memory: &Memory,
        holders: &[MemberInfo],
    ) -> Result<Vec<Quorum>, Stop> {
        // Earlier releases did not record a successor's voters. Any store that this start lacks may be among them.
        let needs_all = named_successor(memory).is_some() && self.successor(memory).is_none();
        let demand = |(quorum, found): (Quorum, Vec<u64>)| {
            if quorum.is_met_by(&found) && !(needs_all && found != quorum.stores) {
                return Ok(quorum);
            }
            match self.missing_stores(holders, old.size as usize) {
                None => Err(no_majority((quorum, found))),
                Some(stores) if self.is_declared(&stores) => Ok(Quorum { stores: found, ..quorum }),
                Some(stores) => Err(Stop::StoresMissing { stores, blocks_of: None }),
            }
        };
        let quorums = self.quorums(old, memory, holders).into_iter().map(demand);
        quorums.filter(|it| !it.as_ref().is_ok_and(|it| it.stores.is_empty())).collect()
    }
}

fn named_successor(memory: &Memory) -> Option<EpochId> {
    memory.tail.commit_state.successor().or(memory.heard.successor())
}

fn no_majority((quorum, found): (Quorum, Vec<u64>)) -> Stop {
    Stop::NoMajority { found: found.len() as u32, voters: quorum.stores.len() as u32 }
}

#[test]
fn the_voters_that_are_left_when_any_one_of_three_or_more_hosts_is_lost_are_a_quorum() {
    for hosts in 3..=6 {
        for shape in 0..4_usize.pow(hosts) {
            let ranks = |host| vec![host; 1 + shape / 4_usize.pow(host) % 4];
            let places = Vec::from_iter((0..hosts).flat_map(ranks));
            let voters = coscatter_base::Topology::new(&places).voters();
            let quorum = Quorum { number: 1, stores: voters.iter().map(|it| it.0.into()).collect() };
            for lost in 0..hosts {
                let left = quorum.stores.iter().copied().filter(|&it| places[it as usize] != lost);
                assert!(quorum.is_met_by(&Vec::from_iter(left)), "{places:?} without {lost}");
            }
        }
    }
}
